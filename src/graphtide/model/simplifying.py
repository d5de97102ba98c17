"""Rewriting a program so that it computes the same with less arithmetic, and sends narrower rows.

Every linear operation becomes an `Affine`. Equal operations are merged, neighbouring affine ones
are multiplied together where that is no dearer, and a map that narrows a sum or a mean is moved
before it. One that does not is moved after the last sum, since fewer embeddings are read than
hidden rows change. Every machine must get the same bits from this, so no library multiplies its
matrices.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
import xxhash
from msgspec import Struct, structs

from graphtide.kernels.lanes import LANES, padded
from graphtide.model import checking
from graphtide.model.checking import ValueShape
from graphtide.model.program import (
    Aggregate,
    Apply,
    Attend,
    Combine,
    Concatenate,
    Constant,
    InputFeatures,
    Linear,
    Normalize,
    Operation,
    Program,
    Select,
    Value,
)
from graphtide.protocol.arrays import Float64s

_NARROW_FEATURES = 4 * LANES  # up to this width, a plain graph's are not worth holding twice
_NARROWEST_DEFERRED = 2 * LANES  # a smaller map is little beside the rest of an update
_LARGEST_PRODUCT = 1 << 30  # multiplications, for joining two maps while a model is loaded
_Part = TypeVar("_Part")


class Block(Struct, frozen=True):
    """Adds `weight @ input[start:]` to an output from column `at` on. A vector is a diagonal."""

    input: Value
    start: int
    at: int
    weight: Float64s

    @property
    def reads(self) -> range:
        return range(self.start, self.start + self.weight.shape[-1])

    @property
    def writes(self) -> range:
        return range(self.at, self.at + len(self.weight))


class Affine(Struct, frozen=True):
    """The bias, plus the sum of the blocks, which is rounded to multiples of `step` if any."""

    bias: Float64s
    blocks: tuple[Block, ...]
    step: float = 0.0  # only once the precision has been chosen


Gather = Aggregate | Attend
Node = InputFeatures | Affine | Apply | Combine | Normalize | Gather


class ShapedProgram(NamedTuple):
    """As a `Program`, with the shape of each value. All of them lead to an output."""

    nodes: list[Node]
    shapes: list[ValueShape]
    outputs: tuple[Value | None, ...]

    def depths(self) -> list[int]:
        """For each value, the most gathers on any path to it."""
        depths: list[int] = []
        for node in self.nodes:
            before = max((depths[each] for each in inputs_of(node)), default=0)
            depths.append(before + isinstance(node, Gather))
        return depths

    def readers(self) -> list[list[Value | None]]:
        """For each value, those that are made of it, and None if it is an output."""
        readers: list[list[Value | None]] = [[] for _ in self.nodes]
        for value, node in enumerate(self.nodes):
            for each in inputs_of(node):
                readers[each].append(value)
        for output in self.outputs:
            if output is not None:
                readers[output].append(None)
        return readers


def inputs_of(node: Node | Operation) -> list[Value]:
    """Each once."""
    if isinstance(node, Affine):
        return list(dict.fromkeys(block.input for block in node.blocks))
    return list(dict.fromkeys(checking.inputs_of(node)))


@np.errstate(over="ignore", invalid="ignore")  # what overflows is refused later
def simplify(program: Program, shapes: list[ValueShape]) -> ShapedProgram:
    """The graph of a checked program."""
    new = _Builder()
    for operation, shape in zip(program.operations, shapes, strict=True):
        new.replace_next(_as_node(new.renumbered(operation), shape, new), shape)
    # Concatenations go first, or one would take in a sum, and be too dear to go at all.
    fused = _fuse(_fuse(new.finish(program.outputs), only_copies=True))
    return _split(_fuse(_defer(_narrow(fused, is_typed=bool(program.vertex_types)))))


def side_by_side(inputs: Iterable[Value], shapes: Sequence[ValueShape]) -> Affine:
    """The concatenation of some values."""
    blocks, at = [], 0
    for value in inputs:
        blocks.append(Block(value, 0, at, np.ones(shapes[value].width)))
        at += shapes[value].width
    return Affine(np.zeros(at), tuple(blocks))


class _Builder:
    """Makes a new graph from an old one, value by value. It holds no operation twice."""

    def __init__(self) -> None:
        self.nodes: list[Node] = []
        self.shapes: list[ValueShape] = []
        self.new_of: list[Value] = []
        self._known: dict[object, Value] = {}

    def add(self, node: Node, shape: ValueShape) -> Value:
        if isinstance(node, Affine) and _is_identity(node, self.shapes):
            return node.blocks[0].input
        value = self._known.setdefault((shape, _key_of(node)), len(self.nodes))
        if value == len(self.nodes):
            self.nodes.append(node)
            self.shapes.append(shape)
        return value

    def replace_next(self, node: Node, shape: ValueShape) -> None:
        self.new_of.append(self.add(node, shape))

    def renumbered(self, node: _Part) -> _Part:
        return _with_inputs(node, self.new_of.__getitem__)  # type: ignore[no-any-return]

    def finish(self, outputs: Sequence[Value | None]) -> ShapedProgram:
        """Without what leads to no output. `outputs` are values of the old graph."""
        used = {self.new_of[each] for each in outputs if each is not None}
        for value in reversed(range(len(self.nodes))):
            used.update(inputs_of(self.nodes[value]) if value in used else ())
        places = {value: place for place, value in enumerate(sorted(used))}
        return ShapedProgram(
            [_with_inputs(self.nodes[value], places.__getitem__) for value in places],
            [self.shapes[value] for value in places],
            tuple(None if each is None else places[self.new_of[each]] for each in outputs),
        )


def _with_inputs(part: Any, renumber: Callable[[Value], Value]) -> Any:
    """A copy of an operation, or of one of its blocks or sources."""
    changes: dict[str, Any] = {}
    for name in part.__struct_fields__:
        old = getattr(part, name)
        if name in ("input", "left", "right", "query", "key", "value") and old is not None:
            changes[name] = renumber(old)
        elif name == "inputs":
            changes[name] = tuple(map(renumber, old))
        elif name in ("blocks", "sources"):
            changes[name] = tuple(_with_inputs(each, renumber) for each in old)
    return structs.replace(part, **changes)


def _key_of(part: object) -> object:
    if isinstance(part, np.ndarray):
        return part.shape, xxhash.xxh3_128_digest(part.tobytes())
    if isinstance(part, Struct):
        return type(part), _key_of(structs.astuple(part))
    return tuple(map(_key_of, part)) if isinstance(part, tuple) else part


def _is_identity(affine: Affine, shapes: list[ValueShape]) -> bool:
    if len(affine.blocks) != 1 or affine.bias.any():
        return False
    weight, width = affine.blocks[0].weight, shapes[affine.blocks[0].input].width
    return weight.shape == affine.bias.shape == (width,) and bool((weight == 1).all())


def _as_node(operation: Operation, shape: ValueShape, new: _Builder) -> Node:
    zeros = np.zeros(shape.width)
    match operation:
        case Constant():
            return Affine(operation.row, ())
        case Linear():
            weight, diagonal = operation.weight, operation.weight.diagonal().copy()
            is_square = weight.shape[0] == weight.shape[1]
            is_diagonal = is_square and np.count_nonzero(weight) == np.count_nonzero(diagonal)
            block = Block(operation.input, 0, 0, diagonal if is_diagonal else weight)
            return Affine(operation.bias, (block,))
        case Select():
            return Affine(zeros, _runs(operation))
        case Concatenate():
            return side_by_side(operation.inputs, new.shapes)
        case Combine(left, right, "add" | "subtract"):
            sign = 1.0 if operation.function == "add" else -1.0
            return Affine(zeros, (_times(left, zeros + 1, new), _times(right, zeros + sign, new)))
        case Combine(left, right, "multiply"):
            for value, other in ((left, new.nodes[right]), (right, new.nodes[left])):
                if isinstance(other, Affine) and not other.blocks:
                    return Affine(zeros, (_times(value, zeros + other.bias, new),))
    return operation


def _times(value: Value, factors: Float64s, new: _Builder) -> Block:
    is_broadcast = new.shapes[value].width < len(factors)
    return Block(value, 0, 0, factors[:, np.newaxis] if is_broadcast else factors)


def _runs(select: Select) -> tuple[Block, ...]:
    """A block for each run of consecutive columns."""
    columns = np.array(select.columns)
    firsts = [0, *(np.flatnonzero(np.diff(columns) != 1) + 1).tolist()]
    return tuple(
        Block(select.input, select.columns[first], first, np.ones(stop - first))
        for first, stop in zip(firsts, [*firsts[1:], len(columns)], strict=True)
    )


def _fuse(graph: ShapedProgram, *, only_copies: bool = False) -> ShapedProgram:
    """Put an affine input's own inputs in its place, unless it must be computed anyway."""
    new, readers = _Builder(), graph.readers()
    for node, shape in zip(graph.nodes, graph.shapes, strict=True):
        fused = new.renumbered(node)
        for value in inputs_of(node):
            inner = new.nodes[new.new_of[value]]
            if not isinstance(fused, Affine) or not isinstance(inner, Affine):
                continue
            is_sent = any(each and isinstance(graph.nodes[each], Gather) for each in readers[value])
            is_free = not inner.blocks or (_only_copies(inner) and not is_sent)
            if is_free or (len(readers[value]) == 1 and not only_copies):
                sums = any(_is_linear(new.nodes[each]) for each in inputs_of(inner))
                fused = substitute(fused, new.new_of[value], inner, sums)
        new.replace_next(fused, shape)
    return new.finish(graph.outputs)


def _only_copies(affine: Affine) -> bool:
    """Whether it does no more than select and concatenate columns."""
    are_copied = all(each.weight.ndim == 1 and (each.weight == 1).all() for each in affine.blocks)
    return are_copied and sum(len(each.weight) for each in affine.blocks) == len(affine.bias)


def substitute(outer: Affine, value: Value, inner: Affine, has_sums: bool) -> Affine:
    """`outer` as it is if the result would be dearer than both, unless that may narrow a sum."""
    reading = [block for block in outer.blocks if block.input == value]
    if len(reading) * len(inner.blocks) > len(outer.bias) + len(inner.bias):
        return outer
    pairs = [_overlap(block, each) for block in reading for each in inner.blocks]
    pairs = [(block, each) for block, each in pairs if block.reads]
    sizes = [_product_size(block.weight, each.weight) for block, each in pairs]
    work = sum(size * len(block.reads) for size, (block, _) in zip(sizes, pairs, strict=True))
    narrows = has_sums and 2 * padded(len(outer.bias)) <= len(inner.bias)
    if sum(sizes) > (1 + narrows) * sum(each.weight.size for each in (*reading, *inner.blocks)):
        return outer
    if work > _LARGEST_PRODUCT and any(a.weight.ndim == b.weight.ndim == 2 for a, b in pairs):
        return outer
    bias = outer.bias.copy()
    for block in reading:
        bias[block.writes] += _product(block.weight, inner.bias[block.reads, np.newaxis])[:, 0]
    blocks = [block for block in outer.blocks if block.input != value]
    blocks += [Block(b.input, b.start, a.at, _product(a.weight, b.weight)) for a, b in pairs]
    return Affine(bias, _added_up(blocks))


def _added_up(blocks: list[Block]) -> tuple[Block, ...]:
    """Those that join the same columns become one, as each relation's map of the own row does."""
    by_place: dict[object, Block] = {}
    for block in blocks:
        place = block.input, block.start, block.at, block.weight.shape
        weight = block.weight + by_place[place].weight if place in by_place else block.weight
        by_place[place] = structs.replace(block, weight=weight)
    return tuple(by_place.values())


def _overlap(outer: Block, inner: Block) -> tuple[Block, Block]:
    """Both, cut down to the columns that `inner` writes and `outer` reads."""
    first = max(outer.start, inner.at)
    stop = max(first, min(outer.reads.stop, inner.writes.stop))
    skipped = first - outer.start
    weight = outer.weight[..., skipped : stop - outer.start]
    cut = Block(outer.input, first, outer.at + skipped * (weight.ndim == 1), weight)
    return cut, rows_of(inner, first, stop)


def rows_of(block: Block, first: int, stop: int) -> Block:
    """The part of a block that writes these columns, which begin within it or after it."""
    skipped = first - block.at
    weight = block.weight[skipped : stop - block.at]
    return Block(block.input, block.start + skipped * (weight.ndim == 1), first, weight)


def _product_size(a: Float64s, b: Float64s) -> int:
    return len(a) * (b.shape[-1] if max(a.ndim, b.ndim) == 2 else 1)


def _product(a: Float64s, b: Float64s) -> Float64s:
    """Of two matrices or diagonals, added up in a fixed order."""
    if b.ndim == 1:
        return a * b
    if a.ndim == 1:
        return a[:, np.newaxis] * b
    product = np.zeros((len(a), b.shape[1]))
    for column, row in zip(a.T, b, strict=True):
        product += column[:, np.newaxis] * row
    return product


def _narrow(graph: ShapedProgram, *, is_typed: bool) -> ShapedProgram:
    """Send `weight @ x` in place of x, where all that is made of x's aggregates is narrower."""
    new, maps = _Builder(), _maps_to_move(graph, is_typed)
    for value, (node, shape) in enumerate(zip(graph.nodes, graph.shapes, strict=True)):
        if value in maps:
            assert isinstance(node, Aggregate) and node.input is not None
            node, (moved, _) = new.renumbered(node), maps[value]
            moved = _with_inputs(moved, {value: node.input}.__getitem__)  # type: ignore[arg-type]
            sent = new.add(
                moved, ValueShape(new.shapes[moved.blocks[0].input].type, len(moved.bias))
            )
            new.replace_next(
                structs.replace(node, input=sent), ValueShape(shape.type, len(moved.bias))
            )
            continue
        if isinstance(node, Affine):
            blocks = [block for block in node.blocks if block.input not in maps]
            for each in filter(maps.__contains__, inputs_of(node)):
                blocks.append(Block(each, 0, maps[each][1], np.ones(len(maps[each][0].bias))))
            node = structs.replace(node, blocks=tuple(blocks))
        new.replace_next(new.renumbered(node), shape)
    return new.finish(graph.outputs)


def _maps_to_move(graph: ShapedProgram, is_typed: bool) -> dict[Value, tuple[Affine, int]]:
    """By aggregate: the part of its only reader that reads it, and where that part writes."""
    readers, maps = graph.readers(), {}
    for value, node in enumerate(graph.nodes):
        gathers = [
            each for each in readers[value] if each and isinstance(graph.nodes[each], Gather)
        ]
        found = {
            each: _part(reader, [each])
            for each in gathers
            if _is_linear(graph.nodes[each]) and len(readers[each]) == 1
            if (only := readers[each][0]) and isinstance(reader := graph.nodes[only], Affine)
        }
        before = padded(graph.shapes[value].width)
        after = sum(padded(len(part.bias)) for part, _ in found.values())
        if (
            isinstance(node, InputFeatures) and not is_typed
        ):  # they are float32, and need no encoder
            is_worth_it = before > _NARROW_FEATURES and before >= 2 * after
        else:
            is_worth_it = before > after
        maps.update(found if is_worth_it and len(found) == len(gathers) else {})
    return maps


def _defer(graph: ShapedProgram) -> ShapedProgram:
    """Apply a map of hidden rows to the last layer's sum of them, as in GCN, and not to each."""
    depths, readers = graph.depths(), graph.readers()
    for value, node in enumerate(graph.nodes):
        if not (0 < depths[value] == max(depths) - 1 and _is_deferrable(node, graph.shapes)):
            continue
        passed = {value}
        for later in range(value + 1, len(graph.nodes)):
            passed |= {later} if _commutes(graph, later, passed, value) else set()
        last, *others = (each for each in passed if not passed.issuperset(readers[each]))
        if not others and depths[last] > depths[value]:
            return _defer(_with_map_after(graph, passed, last))
    return graph


def _is_deferrable(node: Node, shapes: list[ValueShape]) -> bool:
    """Whether it is one whole matrix, which does not narrow."""
    if not isinstance(node, Affine) or len(node.blocks) != 1 or node.bias.any():
        return False
    inputs, outputs = shapes[node.blocks[0].input].width, len(node.bias)
    is_whole = node.blocks[0].weight.shape == (outputs, inputs)
    return is_whole and _NARROWEST_DEFERRED <= padded(inputs) <= padded(outputs)


def _commutes(graph: ShapedProgram, value: Value, passed: set[Value], first: Value) -> bool:
    """Whether it only scales and adds up whole rows of those that the `first` map has `passed`.

    A message must stay a product, or `precision` would take it for one of the model's own.
    """
    node, width = graph.nodes[value], graph.shapes[first].width
    others = [each for each in inputs_of(node) if each not in passed]
    if isinstance(node, Combine) and node.function == "multiply":
        return len(inputs_of(node)) == 2 and [graph.shapes[each].width for each in others] == [1]
    if others or not inputs_of(node) or graph.shapes[value].width != width:
        return False
    if isinstance(node, Affine):
        weights = [block.weight for block in node.blocks]
        are_numbers = all(it.shape == (width,) and (it == it[0]).all() for it in weights)
        return are_numbers and not node.bias.any()
    return _is_linear(node) and inputs_of(node) != [first]


def _with_map_after(graph: ShapedProgram, passed: set[Value], last: Value) -> ShapedProgram:
    new, deferred = _Builder(), graph.nodes[min(passed)]
    assert isinstance(deferred, Affine)
    (matrix,) = deferred.blocks
    width = len(matrix.reads)
    for value, (node, shape) in enumerate(zip(graph.nodes, graph.shapes, strict=True)):
        if node is deferred:
            node = side_by_side([matrix.input], graph.shapes)
        elif value in passed and isinstance(node, Affine):
            blocks = (Block(it.input, 0, 0, np.full(width, it.weight[0])) for it in node.blocks)
            node = Affine(np.zeros(width), tuple(blocks))
        made = new.add(
            new.renumbered(node), shape._replace(width=width) if value in passed else shape
        )
        if value == last:
            made = new.add(Affine(deferred.bias, (structs.replace(matrix, input=made),)), shape)
        new.new_of.append(made)
    return new.finish(graph.outputs)


def _is_linear(gather: Node) -> bool:
    is_sum = isinstance(gather, Aggregate) and gather.aggregator in ("sum", "mean")
    return is_sum and getattr(gather, "message", None) in ("row", "weighted")


def _part(affine: Affine, inputs: Sequence[Value]) -> tuple[Affine, int]:
    """What these inputs add to an affine value, and from which of its columns on."""
    blocks = [block for block in affine.blocks if block.input in inputs]
    first, stop = min(each.at for each in blocks), max(each.writes.stop for each in blocks)
    moved = tuple(structs.replace(block, at=block.at - first) for block in blocks)
    return Affine(np.zeros(stop - first), moved), first


def _split(graph: ShapedProgram) -> ShapedProgram:
    """Make a value of what wide, early inputs add to an affine one, which rows may then carry."""
    new, depths = _Builder(), graph.depths()
    for node, shape, depth in zip(graph.nodes, graph.shapes, depths, strict=True):
        early = defaultdict(list)
        for value in inputs_of(node):
            early[depths[value]].append(new.new_of[value])
        node = new.renumbered(node)
        for inputs in (inputs for its, inputs in early.items() if its < depth):
            if isinstance(node, Affine):
                node = _split_off(node, inputs, shape, new)
        new.replace_next(node, shape)
    return new.finish(graph.outputs)


def _split_off(affine: Affine, inputs: list[Value], shape: ValueShape, new: _Builder) -> Affine:
    part, at = _part(affine, inputs)
    if sum(new.shapes[each].width for each in inputs) <= len(part.bias):
        return affine
    value = new.add(part, ValueShape(shape.type, len(part.bias)))
    others = (block for block in affine.blocks if block.input not in inputs)
    return structs.replace(affine, blocks=(*others, Block(value, 0, at, np.ones(len(part.bias)))))

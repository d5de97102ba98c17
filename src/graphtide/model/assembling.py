"""From a graph's operations on one vertex's values to the instructions that `update` carries out.

Every column that an instruction names lies within a value that was given or allocated here, and an
instruction reaches less than `LANES` columns beyond its values. A staged row has that much room.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from msgspec import structs

from graphtide.kernels.lanes import LANES, aligned_zeros, padded
from graphtide.model.packing import UNPACKED, Packing
from graphtide.model.program import Apply, Combine, Normalize, Value
from graphtide.model.scheduling import needed_for
from graphtide.model.simplifying import (
    Affine,
    Block,
    Node,
    ShapedProgram,
    inputs_of,
    rows_of,
)
from graphtide.model.update import Code, Instruction, Routine, UpdateProgram
from graphtide.protocol.arrays import Float64s


class RowLayout(NamedTuple):
    """What a row holds."""

    values: list[list[Value]]  # for each type
    columns: dict[Value, int]
    sent_width: int
    width: int
    packing: Packing = UNPACKED


def plain_layout(graph: ShapedProgram, values: list[list[Value]], width: int) -> RowLayout:
    """Each type's values side by side, in a row that is not sent."""
    columns: dict[Value, int] = {}
    for some in values:
        firsts = accumulate((graph.shapes[each].width for each in some), initial=0)
        columns.update(zip(some, firsts, strict=False))
    return RowLayout(values, columns, 0, width)


def assemble(
    graph: ShapedProgram,
    given: Mapping[Value, int],
    output: RowLayout,
    own: range,
    output_step: float,
) -> UpdateProgram:
    """An update that gives such rows.

    `given` has the column of each value that is staged. The vertex's `own` row comes last.
    """
    assembler = _Assembler(graph, given, own.stop)
    routines = [assembler.add_routine(values, output) for values in output.values]
    parameters = aligned_zeros((max(1, assembler.parameter_count), LANES), np.float64)
    if assembler.parameters:
        np.concatenate(assembler.parameters, out=parameters)
    return UpdateProgram(
        np.array(routines, np.int64),
        np.array(assembler.instructions, np.int64).reshape(-1, len(Instruction._fields)),
        parameters,
        own.start,
        len(own),
        min(len(own), padded(max(0, assembler.given_end - own.start))),
        assembler.staged_width,
        output.width,
        output_step,
    )


class _Assembler:
    """Intermediate values lie from `first_free` on, each in whole lanes. Their room is reused."""

    def __init__(self, graph: ShapedProgram, given: Mapping[Value, int], first_free: int) -> None:
        self.instructions: list[Instruction] = []
        self.parameters: list[Float64s] = []
        self.parameter_count = 0
        self.given_end = 0  # of the columns of the given values that are used
        self.staged_width = self._first_free = self._end = first_free
        self._graph, self._given, self._columns = graph, given, dict(given)
        self._freed: defaultdict[int, list[int]] = defaultdict(list)  # by padded width

    def add_routine(self, results: Sequence[Value], output: RowLayout) -> Routine:
        graph, first = self._graph, len(self.instructions)
        self._end, self._freed = self._first_free, defaultdict(list)
        needed = needed_for(graph, list(results), set(self._given))
        due = [value for value in needed if value not in self._given]
        for value in filter(self._given.__contains__, needed):
            self.given_end = max(self.given_end, self._given[value] + graph.shapes[value].width)
        last_reader = {each: value for value in due for each in inputs_of(graph.nodes[value])}
        # Narrow products, such as GAT's keys and queries, can share lanes in the row itself.
        direct = {
            value: node
            for value in results
            if value in due and value not in last_reader and len(results) > 1
            if isinstance(node := graph.nodes[value], Affine) and not node.step
            if 2 * len(node.bias) <= LANES
        }
        last_reader |= {each: -1 for node in direct.values() for each in inputs_of(node)}
        for value in (each for each in due if each not in direct):
            self._columns[value] = self._compute(graph.nodes[value], graph.shapes[value].width)
            for each in inputs_of(graph.nodes[value]):
                if last_reader[each] == value and each not in self._given and each not in results:
                    self._freed[padded(graph.shapes[each].width)].append(self._columns[each])
        packed = [value for value in results if value in output.packing.tails]
        plain = [value for value in results if value not in packed]
        width = max((output.columns[it] + graph.shapes[it].width for it in plain), default=0)
        bias, blocks = np.zeros(width), list[Block]()
        for value in plain:
            ones, at = np.ones(graph.shapes[value].width), output.columns[value]
            node = direct.get(value) or Affine(0 * ones, (Block(value, 0, 0, ones),))
            bias[at : at + len(ones)] = node.bias
            blocks += (structs.replace(block, at=block.at + at) for block in node.blocks)
        row, is_alone = Affine(bias, tuple(blocks)), len(results) == len(plain) == 1
        column = self._columns[results[0]] if is_alone else self._compute(row, width)
        routine = Routine(first, len(self.instructions), column if width else 0, width, len(packed))
        for value in packed:
            places = output.columns[value], self._columns[value], graph.shapes[value].width
            at = self._keep(np.full((1, LANES), output.packing.step))
            tail = output.packing.tails[value]
            self.instructions.append(Instruction(Code.PACK, *places, at, tail))
        return routine

    def _compute(self, node: Node, width: int) -> int:
        """Returns the column of the result."""
        freed = self._freed[padded(width)]
        target = freed.pop() if freed else self._end
        self._end = max(self._end, target + padded(width))
        self.staged_width = max(self.staged_width, self._end)
        if isinstance(node, Affine):
            for first in range(0, width, LANES):
                self._add_products(node, first, target + first)
            if node.step:
                bias = np.pad(node.bias, (0, -width % LANES)).reshape(-1, LANES)
                at = self._keep(np.vstack([np.full(LANES, node.step), bias]))
                self.instructions.append(Instruction(Code.ROUND, target, target, width, at))
        elif isinstance(node, Combine):
            shapes, code = self._graph.shapes, Code[node.function.upper()]
            narrow, wide = sorted((node.left, node.right), key=lambda each: shapes[each].width)
            other, is_broadcast = self._columns[narrow], shapes[narrow].width < width
            does = Instruction(code, target, self._columns[wide], width, 0, other, is_broadcast)
            self.instructions.append(does)
        else:
            assert isinstance(node, Apply | Normalize)
            number = node.parameter if isinstance(node, Apply) else node.epsilon
            code, at = Code[node.function.upper()], self._keep(np.full((1, LANES), number))
            self.instructions.append(
                Instruction(code, target, self._columns[node.input], width, at)
            )
        return target

    def _add_products(self, affine: Affine, first: int, target: int) -> None:
        """For `LANES` of its columns, from `first` on."""
        stop, bias = min(first + LANES, len(affine.bias)), np.zeros((1, LANES))
        bias[0, : stop - first] = 0 if affine.step else affine.bias[first:stop]
        blocks = [each for each in affine.blocks if each.at < stop and each.writes.stop > first]
        products = [
            self._product(rows_of(each, max(first, each.at), stop), first) for each in blocks
        ]
        joined = _joined(sorted(products, key=lambda product: product[:2]))
        for number, (code, source, weights) in enumerate(joined or [(Code.DENSE, 0, bias[:0])]):
            at = self._keep(np.vstack([bias, weights]))
            self.instructions.append(Instruction(code, target, source, len(weights), at, 0, number))

    def _product(self, block: Block, first: int) -> tuple[Code, int, Float64s]:
        """The code, the source and the weights by lane. It skips zeros at their ends."""
        lanes = slice(block.at - first, block.writes.stop - first)
        source = self._columns[block.input] + block.start
        if block.weight.ndim == 1:
            weights = np.zeros((1, LANES))
            weights[0, lanes] = block.weight
            return Code.DIAGONAL, source - lanes.start, weights
        used = np.flatnonzero(block.weight.any(axis=0))
        start, stop = (int(used[0]), int(used[-1]) + 1) if len(used) else (0, 0)
        weights = np.zeros((stop - start, LANES))
        weights[:, lanes] = block.weight[:, start:stop].T
        return Code.DENSE, source + start, weights

    def _keep(self, parameters: Float64s) -> int:
        self.parameters.append(parameters)
        self.parameter_count += len(parameters)
        return self.parameter_count - len(parameters)


def _joined(products: list[tuple[Code, int, Float64s]]) -> list[tuple[Code, int, Float64s]]:
    """Matrices become one if they read consecutive columns, or the same ones for other lanes."""
    joined: list[tuple[Code, int, Float64s]] = []
    for code, source, weights in products:
        _, start, last = joined[-1] if joined and code == Code.DENSE else (code, -1, weights[:0])
        if start + len(last) == source and code == Code.DENSE:
            joined[-1] = code, start, np.vstack([last, weights])
        elif (start, len(last)) == (source, len(weights)) and _are_apart(last, weights):
            joined[-1] = code, start, last + weights
        else:
            joined.append((code, source, weights))
    return joined


def _are_apart(weights: Float64s, others: Float64s) -> bool:
    return not np.any(weights.any(axis=0) & others.any(axis=0))

"""Which lengths of a traced model's tensors grow with the graph, and whose numbers do.

A symbol says where its vertices or arcs lie. The lengths of constants, such as `torch.ones(count)`,
and of what is refused, are followed from function to function.
"""

from collections.abc import Callable, Container, Iterator
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn.parameter import is_lazy
from torch.utils.weak import WeakIdKeyDictionary

from graphtide.pyg.tracing.counts import Count, TracedCounts, TracedShape, counts_in, plain
from graphtide.pyg.tracing.gate import is_asked_by_the_model
from graphtide.pyg.tracing.graph_functions import HANDLERS, OTHER_EDGES
from graphtide.pyg.tracing.row_functions import CASTS
from graphtide.pyg.tracing.scaling import scaled
from graphtide.pyg.tracing.symbols import (
    KEPT_INSIDE,
    OfArcs,
    Refused,
    Symbol,
    TracedIndex,
    TracedRows,
    TracedTable,
    leaves,
)

ASKING = {"size", "shape", "len", "numel", "nelement", "is_same_size"}
SHAPE_ONLY = {"zeros_like", "ones_like", "full_like", "new_zeros", "new_ones", "new_full"}
SHAPE_ONLY |= {"empty_like", "new_empty"}
# Torch's parser does not take a `Count` for the first of several lengths, so these are intercepted.
FACTORIES = ("zeros", "ones", "empty", "rand", "randn", "arange")
METHODS = ("new_zeros", "new_ones", "new_empty", "expand", "repeat", "tile", "view", "reshape")

_SHAPING = {*FACTORIES, *METHODS, "full", "new_full", "unflatten", "broadcast_to", "narrow"}
_REPEATING = {"repeat", "tile", "repeat_interleave"}
_SHAPING |= _REPEATING
_LOOKING_UP = {"embedding", "getitem", "index_select"}
_MOVING = {*CASTS, "cpu", "cuda", "contiguous", "clone", "detach", "view", "reshape", "flatten"}
_UNBINDING = ("unbind", "unbind_copy")
_SPLITTING = ("split", "chunk", "unsafe_split", "unsafe_chunk", "split_copy")
_PLACE_OF_AXIS = dict.fromkeys(("softmax", "log_softmax", *_UNBINDING), 1)  # among the arguments
_PLACE_OF_AXIS |= dict.fromkeys(("normalize", "tensor_split", *_SPLITTING), 2)
_ON_EACH_ROW = {*HANDLERS, *_SHAPING, *_MOVING, "fill", "zero", "embedding", "one_hot"}
_ON_EACH_ROW |= {"gru_cell", "lstm_cell"}
_ON_EACH_ROW -= {"index_add", "scatter_add", "narrow"}
_EXTREMES = {"max", "min", "amax", "amin", "mean"}  # of a constant, whose rows are all alike
_SELECTING = ("nonzero", "argwhere", "where", "unique", "bincount", "masked_select")
_ADDING_LOOPS = ("add_self_loops", "add_remaining_self_loops")
OF_SIZE = (
    "it computes with the size of the graph. Use a constant or the degree, and leave edge_index "
    "as it is"
)
_SPLITS = (
    "it splits or loops over the vertices or edges, so a larger graph would have more pieces than "
    "export has seen"
)
_OUT_OF_LINE = (
    "it combines rows that are counted from the end with others, which on a larger graph are of "
    "other vertices. Compute on all rows at once, or name what gives the embeddings with method="
)
_UP_TO_AN_EDGE = (
    "it adds self loops only up to the last vertex that has an edge; pass num_nodes=x.size(0)"
)
_UP_TO_A_CUT = (
    "it adds self loops for a number of vertices that a slice or a division may cut short on a "
    "larger graph; pass num_nodes=x.size(0)"
)


class Step(NamedTuple):
    """A call of a function, and its tensors as they were before it."""

    name: str
    function: Callable[..., Any]
    args: Any
    kwargs: dict[str, Any]
    counts: list[Count]  # among its arguments
    shapes: list[TracedShape]
    is_of_constants: bool  # of which one is as long as the graph


class TracedSizes:
    """Those of one traced call."""

    def __init__(
        self,
        counts: TracedCounts,
        symbol_of: Callable[[Tensor], Symbol | None],
        type_of: Callable[[Symbol | None], int | None],
    ) -> None:
        self.counts, self._symbol_of, self._type_of = counts, symbol_of, type_of
        self.has_counted_by_edges = False  # the highest id may have been taken for the last one
        self.has_matrices = False  # then only its length tells that a tensor is of the vertices
        self.has_squeezed = False  # what is as long as the edges
        self._lengths: Any = WeakIdKeyDictionary()  # that grow, where no symbol says
        self._numberings: Any = WeakIdKeyDictionary()  # which are 0, 1, 2... up to a count
        self._vague: Any = WeakIdKeyDictionary()  # of which any length may grow
        self.cut: Any = WeakIdKeyDictionary()  # that come from a slice such as x[:1000]
        self._starts: Any = WeakIdKeyDictionary()  # of the slices such as x[-1000:] that led to it
        self._whole = set(counts.vertices)  # and the numbers of arcs that have been seen
        self._given = set(counts.vertices)  # and the numbers of arcs that the model is given

    def note_edges(self, edge_index: Tensor) -> None:
        """Whatever else the example has for each of them grows with them."""
        self._given.add(edge_index.shape[1])

    def shape_of(self, tensor: Tensor) -> TracedShape:
        """With counts for the lengths that grow."""
        if is_lazy(tensor):
            return TracedShape()
        axis, growing = self._axis_of(tensor), self._lengths.get(tensor, ())
        is_cut = bool(self.cut) and tensor in self.cut
        axes = (0, 1) if axis == 0 and tensor.layout != torch.strided else (axis,)
        return TracedShape(
            Count(length, self.counts, n in axes, owner=self._owner(tensor, length), is_cut=is_cut)
            if n in axes or (axis is None and length in growing)
            else length
            for n, length in enumerate(tensor.shape)
        )

    def answer(self, name: str, tensor: Tensor, dim: Any = None) -> Any:
        """What a function that is `ASKING` gives."""
        shape = self.shape_of(tensor)
        if name == "is_same_size":
            return shape == self.shape_of(dim)
        if name == "len":  # which Python makes an int
            return int(shape[0])
        if name in ("numel", "nelement"):
            return shape.numel()
        return shape if dim is None else shape[dim]

    def before(
        self, name: str, function: Callable[..., Any], args: Any, kwargs: dict[str, Any]
    ) -> Step:
        counts = counts_in([args, kwargs])
        if counts:
            self.counts.gate.suspicion = None  # it was torch's parser that read them
        tensors = [each for each in leaves([args, kwargs]) if isinstance(each, Tensor)]
        shapes = [self.shape_of(each) for each in tensors]
        self._whole.update(each.value for each in (*counts, *counts_in(shapes)) if each.is_whole)
        is_of_constants = bool(counts_in(shapes)) and not any(map(self._symbol_of, tensors))
        step = Step(name, function, args, kwargs, counts, shapes, is_of_constants)
        if _makes_pieces(step):
            self.counts.forbid(_SPLITS)
        return step

    def after(
        self, step: Step, result: object, is_pygs: bool, has_cut_receivers: bool
    ) -> Iterator[tuple[Tensor, str]]:
        """Notes the lengths of a function's results. Gives those to be refused, with the reason.

        A convolution that `has_cut_receivers` gives no rows for the vertices beyond the cut.
        """
        changed = step.args[0] if step.name == "setitem" else result
        self.counts.has_cut_rows |= _cuts_rows(step)
        is_cut = _is_capped(step) or any(x.is_cut for x in counts_in([step.counts, step.shapes]))
        if step.name == "squeeze" and is_asked_by_the_model():
            self.has_squeezed |= any(each.owner is None for each in counts_in(step.shapes))
        is_vague, starts = self._is_vague(step), self._starts_in(step)
        for tensor in (each for each in leaves(changed) if isinstance(each, Tensor)):
            if any(starts) and isinstance(self._symbol_of(tensor), TracedRows):
                self._starts[tensor] = max(starts)
                if len(starts) > 1:
                    yield tensor, _OUT_OF_LINE
            if is_cut and step.name not in _ADDING_LOOPS and not _is_given(step, {tensor}):
                self.cut[tensor] = True
            if is_vague and self._axis_of(tensor) is None:
                self._lengths[tensor], self._vague[tensor] = {*tensor.shape}, True
                yield tensor, OF_SIZE
            elif step.counts or counts_in(step.shapes):
                self._lengths[tensor] = _growing_lengths(step, tensor)
                if tensor is result and self._axis_of(tensor) is None:
                    self._lengths[tensor] |= _hidden_lengths(step, tensor, is_pygs)
                if reason := self._wrong_with_loops(step, has_cut_receivers):
                    yield tensor, reason
                elif self._takes_first_rows_of_a_constant(step):
                    yield tensor, KEPT_INSIDE
                elif self._has_a_width_that_grows(
                    step, tensor, is_pygs
                ) or not self._is_same_at_any_size(step, tensor, is_pygs):
                    yield tensor, OF_SIZE
            elif tensor is result and self._is_of_graph(tensor):  # as `arange(edge_index.max())` is
                self._lengths[tensor] = _hidden_lengths(step, tensor, is_pygs)

    def _starts_in(self, step: Step) -> set[tuple[int, ...]]:
        """For each argument that grows, the starts of the slices that count it from the end."""
        tensors = (each for each in leaves([step.args, step.kwargs]) if isinstance(each, Tensor))
        parts = _along_what_grows(step.args[1], step.shapes[0]) if step.name == "getitem" else []
        starts = [part.start for part, _ in parts if type(part) is slice]
        new = [int(x) for x in starts if x is not None and type(x) is not Count and x < 0]
        pairs = zip(tensors, step.shapes, strict=True)
        return {(*self._starts.get(x, ()), *new) for x, shape in pairs if counts_in(shape)}

    def _is_of_graph(self, tensor: Tensor) -> bool:
        symbol = self._symbol_of(tensor)
        return isinstance(symbol, Refused) and symbol.is_of_graph

    def _is_vague(self, step: Step) -> bool:
        """Lengths are told apart by their values, which fails for those that are small in a trial.

        Such are those of `torch.ones(count // 1000 + 1)` and of `x[::1000]`.
        """
        if step.name.startswith("new_"):
            return False
        lengths = {each.value for each in counts_in(step.shapes)} - self._whole
        small = min(self.counts.vertices) if step.is_of_constants else 2 * self.counts.has_cut_rows
        return any(each < small for each in lengths) or _is_given(step, self._vague)

    def _axis_of(self, tensor: Tensor) -> int | None:
        """That of its vertices or arcs, if it has a symbol that says."""
        is_of_vertices = bool(tensor.dim()) and len(tensor) in self.counts.vertices
        match self._symbol_of(tensor):
            case TracedRows(axis=axis):
                return axis
            case TracedIndex():
                return tensor.dim() - 1
            case TracedTable():
                return 0 if is_of_vertices else None
            case Refused(place=""):  # the example's
                return 0 if tensor.dim() and len(tensor) in self._given else None
            case Refused() if self.has_matrices and is_of_vertices:
                return 0
            case None | Refused():
                return None
        return 0

    def _owner(self, tensor: Tensor, length: int) -> object:
        """The type of its vertices. A table that may yet be that of several stands for itself."""
        types = [type for type, count in enumerate(self.counts.vertices) if count == length]
        symbol = self._symbol_of(tensor)
        type = self._type_of(symbol)
        if isinstance(symbol, OfArcs) or (isinstance(symbol, TracedRows) and type is None):
            return None  # they are arcs, and only as many by chance
        if len(types) < 2:
            return types[0] if types else None
        return symbol if type is None and isinstance(symbol, TracedTable) else type

    def _has_a_width_that_grows(self, step: Step, result: Tensor, is_pygs: bool) -> bool:
        """Whether rows are shaped by a count that is not a number of vertices or arcs at hand."""
        if is_pygs or not isinstance(self._symbol_of(result), TracedRows):
            return False
        lengths = counts_in([step.shapes, self.shape_of(result)])
        whole = {*self.counts.vertices, *(each.value for each in lengths if each.is_whole)}
        return any(each.value not in whole for each in (*step.counts, *lengths))

    def _is_same_at_any_size(self, step: Step, result: Tensor, is_pygs: bool) -> bool:
        if step.counts and not _only_shapes(step, is_pygs):
            return False
        if step.name == "arange" or self._is_numbered(step):
            return self._may_number(step, result)
        if not step.is_of_constants or step.name in SHAPE_ONLY | _EXTREMES:
            return True
        if step.name == "pad":  # which takes two numbers for each axis, from the last
            amounts = [*(step.args[1:] or [step.kwargs["pad"]])[0]]
            pairs = zip(step.shapes[0][::-1], amounts[::2], amounts[1::2], strict=False)
            return not any(type(length) is Count and any(ends) for length, *ends in pairs)
        if step.name in ("std", "var") and step.kwargs.get("unbiased") is False:
            return True
        if step.name in ("getitem", "setitem"):
            return _takes_all_that_grows(step.args[1], step.shapes[0])
        if step.name in _PLACE_OF_AXIS:
            return _is_within_rows(step)
        return _keeps_what_grows(step, result) and (
            step.name in _ON_EACH_ROW or _is_pointwise(step.name)
        )

    def _is_numbered(self, step: Step) -> bool:
        return _is_given(step, self._numberings)

    def _takes_first_rows_of_a_constant(self, step: Step) -> bool:
        """Whose later ones differ, and would be reached on a larger graph."""
        if step.name not in ("getitem", "index_select", "narrow") or self._symbol_of(step.args[0]):
            return False
        is_by_size = bool(step.counts) or self._is_numbered(step)
        return is_by_size and not (step.args[0] == step.args[0][:1]).all()

    def _may_number(self, step: Step, result: Tensor) -> bool:
        """A numbering may be made, and used only to look up each vertex's row."""
        name, args = step.name, step.args
        if name == "arange" or name in _MOVING:
            self._numberings[result] = True
            named = (step.kwargs[each] for each in ("start", "end", "step") if each in step.kwargs)
            bounds, end = plain((*args, *named)), result.numel()
            is_plain = name != "arange" or bounds in ((end,), (0, end), (0, end, 1))
            return is_plain and result.dtype in (torch.int32, torch.int64)  # others would overflow
        return name in _LOOKING_UP and (args[0] in self._numberings) == (name == "embedding")

    def _wrong_with_loops(self, step: Step, has_cut_receivers: bool) -> str:
        if step.name not in _ADDING_LOOPS:
            return ""
        names = ("edge_index", "edge_attr", "fill_value", "num_nodes")
        given = dict(zip(names, step.args, strict=False)) | step.kwargs
        edges, count = self._symbol_of(given["edge_index"]), given.get("num_nodes")
        if not isinstance(edges, TracedIndex):
            return OTHER_EDGES
        if type(count) is Count and count.is_cut and not has_cut_receivers:
            return _UP_TO_A_CUT
        is_known = type(count) is Count and count.is_whole
        is_guessed = count is None or (self.has_counted_by_edges and not is_known)
        return _UP_TO_AN_EDGE if is_guessed and not edges.arcs.is_matrix else ""


def takes_every_row(key: object) -> bool:
    """Whether an index takes only some columns, or adds axes."""
    first, *rest = key if isinstance(key, tuple) and key else (key,)
    are_plain = all(each is None or each is ... or isinstance(each, int | slice) for each in rest)
    is_all = isinstance(first, slice) and first == slice(None)
    return are_plain and (is_all or (first is ... and rest == [None]))


def _is_given(step: Step, tensors: Container[Tensor]) -> bool:
    """Whether one of them is among its arguments."""
    return any(isinstance(x, Tensor) and x in tensors for x in leaves([step.args, step.kwargs]))


def _makes_pieces(step: Step) -> bool:
    """Whether their number depends on the graph. That of `split([users, items])` does not."""
    is_by_a_size = counts_in(step.shapes[1:]) or Count in map(type, step.args[1:2])
    if is_by_a_size and step.name.endswith(("split", "chunk")):
        return True
    if step.name not in (*_SPLITTING, *_UNBINDING) or _is_within_rows(step):
        return False
    given = (*step.args[1:], *step.kwargs.values())
    return not any(isinstance(each, list | tuple) for each in given)


def _takes_all_that_grows(key: object, shape: TracedShape) -> bool:
    parts = [each for each in (key if isinstance(key, tuple) else (key,)) if each is not None]
    if not all(each is ... or isinstance(each, int | slice) for each in parts):
        return False
    return all(_is_everything(part) for part, _ in _along_what_grows(key, shape))


def _along_what_grows(key: object, shape: TracedShape) -> list[tuple[Any, int]]:
    """The parts of an index that apply to such axes, each with the length of its axis."""
    given = key if isinstance(key, tuple | list) else (key,)
    parts = [each for each in given for _ in range(_axes_taken_by(each))]
    if gaps := [n for n, each in enumerate(parts) if each is ...]:
        parts[gaps[0] : gaps[0] + 1] = [slice(None)] * (len(shape) - len(parts) + 1)
    return [(part, x.value) for part, x in zip(parts, shape, strict=False) if type(x) is Count]


def _axes_taken_by(part: object) -> int:
    if isinstance(part, Tensor) and part.dtype == torch.bool:
        return part.dim()
    return int(part is not None and type(part) is not bool)


def _is_capped(step: Step) -> bool:
    """Whether it slices what grows by a fixed number, or by a count that is beyond its end."""
    parts = _along_what_grows(step.args[1], step.shapes[0]) if step.name == "getitem" else []
    return any(
        abs(bound.value) > length
        if type(bound) is Count
        else not (bound is None or (type(bound) is int and bound == harmless))
        for part, length in parts
        if type(part) is slice
        for bound, harmless in ((part.start, 0), (part.stop, None), (part.step, 1))
    )


def _is_everything(part: Any) -> bool:
    is_from_zero = type(part) is slice and type(part.start) is int and part.start == 0
    return bool(part == slice(0 if is_from_zero else None, None))


def _keeps_what_grows(step: Step, result: Tensor) -> bool:
    """Or else it may have added up along such a length, as `ones(n, n).sum(1)` does."""
    growing = {each.value for each in counts_in(step.shapes)}
    needed = [len(counts_in(shape)) for shape in step.shapes]
    kept = sum(length in growing for length in result.shape)
    return kept >= (sum(needed) if step.name in ("einsum", "tensordot") else max(needed))


def _cuts_rows(step: Step) -> bool:
    """Whether it takes a slice of what grows."""
    if step.name != "getitem" or not any(type(each) is slice for each in leaves(step.args[1])):
        return False
    is_by_tensor = any(isinstance(each, Tensor | list) for each in leaves(step.args[1]))
    return not (is_by_tensor or step.counts or _takes_all_that_grows(step.args[1], step.shapes[0]))


def _axis_in(step: Step) -> int:
    """Along which a function works that takes one."""
    place = _PLACE_OF_AXIS[step.name]
    given = step.args[place] if len(step.args) > place else step.kwargs.get("dim")
    is_second = "softmax" in step.name and len(step.shapes[0]) not in (0, 1, 3)  # torch's default
    return int(is_second) if given is None else given


def _is_within_rows(step: Step) -> bool:
    return type(step.shapes[0][_axis_in(step)]) is not Count


def _is_pointwise(name: str) -> bool:
    operator: Any = getattr(torch.ops.aten, name, None)
    forms = operator.overloads() if hasattr(operator, "overloads") else ()
    return any(torch.Tag.pointwise in getattr(operator, form).tags for form in forms)


def _only_shapes(step: Step, is_pygs: bool) -> bool:
    """Whether the counts that a function is given say no more than how long its result is."""
    place = 1 if step.name == "full" else 2
    fill = step.args[place : place + 1], step.kwargs.get("fill_value")
    if step.name in ("full", "new_full", *_ADDING_LOOPS) and counts_in(fill):
        return False
    if step.name == "getitem":  # as in x[:count]
        return not any(type(each) is Count for each in leaves(step.args[1]))
    return is_pygs or step.name in _SHAPING


def _growing_lengths(step: Step, result: Tensor) -> set[int]:
    shapes = [] if step.name.startswith("new_") else step.shapes
    growing = {each.value for each in (*counts_in(shapes), *step.counts)}
    others = {*result.shape} - {each for each in leaves(shapes) if type(each) is int}
    keys = leaves(step.args[1:]) if step.name == "getitem" else []
    is_masked = any(isinstance(each, Tensor) and each.dtype == torch.bool for each in keys)
    if is_masked or step.name.startswith(_SELECTING):  # so that its length may be anything
        is_second = is_masked and len(keys) == 2 and takes_every_row(keys[0])  # as in e[:, mask]
        axis = int(is_second and type(step.shapes[0][0]) is int)
        return {*result.shape[axis : axis + 1], *others}
    is_hidden = step.is_of_constants and growing & {0, 1} and not growing & {*result.shape}
    if step.name in ("arange", "unfold") or is_hidden:  # even if that does not show in a trial
        return {*result.shape}
    if step.name in _REPEATING and any(each.value == 1 for each in step.counts):
        return growing & {*result.shape} | _repeated_lengths(step, result)
    if _cuts_rows(step):
        return others
    return growing & {*result.shape} or (others - {1} if growing else set())


def _hidden_lengths(step: Step, result: Tensor, is_pygs: bool) -> set[int]:
    """Those that grow though a trial need not show it. PyG's functions all need the numbers."""
    if step.name in (*CASTS, "cpu", "cuda"):  # which keep the shape, but may need the numbers
        return set()
    # The bounds of such a slice would be made larger just as the rows are.
    is_by_size = step.name == "getitem" and not all(each.is_whole for each in step.counts)
    given = step.args, step.kwargs
    larger = None if is_pygs or is_by_size else scaled(step.function, given, step.shapes)
    if isinstance(larger, Tensor) and larger.dim() == result.dim():
        return {now for now, then in zip(result.shape, larger.shape, strict=True) if now != then}
    fixed = {each for each in leaves(step.shapes) if type(each) is int}
    return {*result.shape} - fixed or {*result.shape[:1]}


def _repeated_lengths(step: Step, result: Tensor) -> set[int]:
    """Those that a count may have multiplied."""
    if step.name == "repeat_interleave":
        return {*result.shape}
    times = leaves([step.args[1:], step.kwargs])
    last_first = zip(result.shape[::-1], times[::-1], strict=False)
    return {length for length, each in last_first if type(each) is Count}

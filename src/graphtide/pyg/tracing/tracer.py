"""Running a model in float64, and noting what each tensor that it computes stands for.

Nothing is refused until it matters. A function that cannot be served gives a tensor that is marked
as refused, with the place and the reason, and so is whatever is computed from that. So a model may
compute what it likes on the side, and after its embeddings are ready, as long as the `gate` sees
that it has one path.
"""

import gc
import inspect
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from numbers import Real
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn.parameter import is_lazy
from torch.overrides import TorchFunctionMode
from torch.utils.weak import WeakIdKeyDictionary
from torch_geometric import nn
from torch_geometric.utils.num_nodes import maybe_num_nodes

from graphtide.protocol.arrays import Float64s
from graphtide.protocol.conventions import TableLookup
from graphtide.protocol.errors import InvalidInput
from graphtide.pyg.tracing import devices, integers, sizes
from graphtide.pyg.tracing.builder import Input, ProgramBuilder, TracedArcs, Unsupported
from graphtide.pyg.tracing.counts import (
    READS,
    Count,
    TracedCounts,
    as_int,
    as_type,
    counts_in,
    plain,
)
from graphtide.pyg.tracing.gate import (
    DRAWS,
    REMEDY,
    Gate,
    Offence,
    called_by_the_model,
    is_asked_by_the_model,
    line_of,
    own_line,
    stand_ins,
)
from graphtide.pyg.tracing.graph_functions import HANDLERS, PASS_REFUSED, PYG_FUNCTIONS, PYG_METHODS
from graphtide.pyg.tracing.interception import Function, intercepted
from graphtide.pyg.tracing.messages import depends_on_ends
from graphtide.pyg.tracing.picks import PICKING, Picks, listed_ids, numbered, picks_after, picks_of
from graphtide.pyg.tracing.row_functions import CASTS
from graphtide.pyg.tracing.sizes import TracedSizes
from graphtide.pyg.tracing.state import State
from graphtide.pyg.tracing.symbols import (
    Ids,
    Kinds,
    Refused,
    Symbol,
    TracedCall,
    TracedIndex,
    TracedRows,
    TracedTable,
    array,
    leaves,
    mapped,
    takes,
)
from graphtide.pyg.tracing.unwritten import Unwritten

_HARMLESS = {"dtype", "device", "layout", "dim", "ndim", "ndimension", "requires_grad", "grad"}
_HARMLESS |= {"grad_fn", "element_size", "itemsize", "get_device", "type", "hash", "set"}
_HARMLESS |= {"register_hook", "retain_grad", "result_type", "names", "version", *sizes.ASKING}
_HARMLESS |= {"is_cuda", "is_cpu", "is_available", "is_floating_point", "is_complex", "is_signed"}
_HARMLESS |= {"is_sparse", "is_sparse_csr", "is_quantized", "is_nested", "is_meta", "is_mkldnn"}
_REVEALING = {"item", "tolist", "numpy", "array", "bool", "float", "int", "equal", "allclose"}
_REVEALING |= {"is_nonzero", "contains", "index", "dlpack"}
_IN_PLACE = {"__iadd__", "__isub__", "__imul__", "__idiv__", "__itruediv__", "__setitem__"}
_PRODUCTS = {"linear", "matmul", "mm", "addmm", "t", "T"}
_AUTOCAST = {"linear", "matmul", "rmatmul", "mm", "mv", "addmm", "einsum", "tensordot", "prelu"}
_OF_PRECISION: dict[str, Callable[[Tensor, torch.dtype], object]] = {
    "dtype": lambda _, dtype: dtype,
    "result_type": lambda _, dtype: dtype,
    "element_size": lambda _, dtype: dtype.itemsize,
    "itemsize": lambda _, dtype: dtype.itemsize,
    "nbytes": lambda tensor, dtype: tensor.numel() * dtype.itemsize,
    "type": lambda _, dtype: torch.tensor([], dtype=dtype).type(),
}
_OF_FORM = {"layout", "is_sparse", "is_sparse_csr", "is_torch_sparse_tensor", "is_floating_point"}
_SHARED = "it changes a tensor in place that another shares; do that out of place"
_ROUNDED = (
    "it rounds to fewer bits than float32 has, by a cast or by autocast, and rounding is not "
    "served. Do that only if self.training, or outside the model"
)
_PRINTS = "it prints numbers of the graph, or puts them in text that it could read back"
_OF_A_VIEW = "it asks for a tensor's _base, though what is a view may depend on the graph's size"
_OF_A_MATRIX = "given an adj_t, it takes numbers of the graph out of torch"
_SCRIPTED = "it is TorchScript. Give export the model as it was before torch.jit"
_NARROW = "it counts in integers that a vertex with many edges would overflow; count in floats"
_OF_DROPOUT = "For dropout, pass training=self.training"
_OF_FROZEN_DROPOUT = (
    "to_hetero fixed the flag of F.dropout when it traced the model. Use a torch.nn.Dropout module "
    "in its place: the trained state_dict still loads"
)


class InvalidCall(InvalidInput):
    """The model has raised an error of its own."""


class Note(NamedTuple):
    """What is known of a tensor."""

    symbol: Symbol
    picks: Picks = Picks()
    version: int = 0  # torch's count of changes in place


class Setting(NamedTuple):
    """What the model is told, if it asks. Each question has two answers, and both are traced."""

    is_on_a_gpu: bool = False
    has_own_dtype: bool = False  # that of its weights as they were trained, and not the copy's
    flipped: tuple[int, ...] = ()  # which of its open questions, in turn, get the other answer


class Tracer(TorchFunctionMode):
    """Watches one call. `counts` has the number of vertices of each type, by the type's name.

    Among types that are equally large, tables go to those in `order` in turn, if it is given.
    `dtype` is that of the weights as they were trained. `state` is shared with earlier calls.
    """

    def __init__(
        self,
        model: torch.nn.Module,
        counts: Mapping[str, int],
        order: Sequence[int],
        dtype: torch.dtype,
        state: State,
        setting: Setting,
    ) -> None:
        super().__init__()
        self._gate = Gate(model, state)
        self.sizes = TracedSizes(
            TracedCounts(counts.values(), self._gate), self._symbol_of, self._type_of
        )
        self._setting, self.asked = setting, Setting()  # which questions the model has asked
        self._dtype = torch.promote_types(dtype, torch.float32)  # so that a cast to it never rounds
        self.path = self._gate.path
        self.knows_directions = True  # or else every list of edges is marked as directed
        self.widens = True  # every result to float64
        self._integer_widths: dict[int, int] = {}  # of each type's x, if that is not of floats
        self.builder = ProgramBuilder()
        self.tables: dict[tuple[int, str], Float64s] = {}  # by type and name
        self.lookups: dict[tuple[int, str], Sequence[TableLookup]] = {}
        self.choices: dict[tuple[int, str], integers.Choice | None] = {}
        self.made_of_x: dict[tuple[int, str], Ids] = {}  # those of them that were not trained
        self.used_ids: set[tuple[int, str]] = set()  # likewise. Tables may be made of these.
        self.weights_of_matrices: dict[int, Tensor] = {}  # by the id of an adj_t's edge_index
        self._counts, self._order = counts, order
        self._notes: Any = WeakIdKeyDictionary()
        self._storages: Any = WeakIdKeyDictionary()  # that hold rows, or what is computed from them
        self._names = {
            module: f"{name or 'the model'} ({type(module).__name__})"
            for name, module in model.named_modules()
        }
        self._modules = [model]  # that have been called and have not returned
        self._given_cut_rows: dict[torch.nn.Module, bool] = {}  # by convolution, in its last call
        self._is_inside = False  # of a function, whose own calls are not followed
        self._last_function = ""
        self._has_rounded = False  # that function, had it not been kept in float64

    @property
    def place(self) -> str:
        return self._names[self._modules[-1]]

    def mark(self, tensor: Tensor, symbol: Symbol, picks: Picks | None = None) -> None:
        self._notes[tensor] = Note(symbol, picks or Picks(), _version(tensor))
        if isinstance(symbol, Ids) and symbol.name == "x":  # the example's is marked first
            self._integer_widths.setdefault(symbol.type, tensor.shape[1:].numel())
        if is_of_rows(symbol) and tensor.layout == torch.strided:
            self._storages[tensor.untyped_storage()] = True

    def guard(self, tensors: Iterable[Tensor]) -> None:
        """For a call with an adj_t, which is not translated: keep the graph from its Python."""
        self.sizes.has_matrices = True
        for tensor in tensors:
            self.mark(tensor, Refused(_OF_A_MATRIX, is_of_rows=True, is_of_graph=True))

    def note_of(self, argument: object) -> Note | None:
        if not isinstance(argument, Tensor):
            return None
        note: Note | None = self._notes.get(argument)
        shared = Note(Refused(_SHARED, self.place, True))
        if note is None:  # it is a constant, unless rows have got into its memory unseen
            is_dense = argument.layout == torch.strided and not is_lazy(argument)
            return shared if is_dense and argument.untyped_storage() in self._storages else None
        if note.version == _version(argument) or isinstance(note.symbol, TracedTable):
            return note
        # The first reason for a refusal is the more useful.
        return Note(note.symbol) if isinstance(note.symbol, Refused) else shared

    def run(self, call: Callable[[], object], advice: str, may_draw: bool = False) -> object:
        """The call's result. Raises `InvalidInput` if it may have another path, or if it fails.

        The `advice` is for that failure. A call that sizes lazy modules `may_draw` their weights.
        """
        try:
            with (
                torch.no_grad(),
                torch.autocast("cpu", enabled=False),  # the caller's is not the model's
                torch.autocast("cuda", enabled=False),
                self._hooked(),
                self._intercepted() as adopt,
                Unwritten(self._gate.refuse),
                self,
            ):
                return self._gate.run(call, adopt, may_draw)
        except Offence as offence:
            reason = f"{offence.cause}. {self._remedy_for(offence)}"
            raise self.refusal(Refused(reason, line=offence.line)) from None
        except InvalidInput:
            raise
        except Exception as error:
            refused = Refused(f"it raised {error!r}. {advice}", line=line_of(error))
            raise InvalidCall(*self.refusal(refused).args) from error

    def refusal(self, refused: Refused) -> InvalidInput:
        line = f"\n  at {refused.line}" if refused.line else ""
        return InvalidInput(f"cannot export {refused.place or self.place}: {refused.reason}{line}")

    def _remedy_for(self, offence: Offence) -> str:
        if offence.cause != DRAWS or "dropout" not in self._last_function:
            return REMEDY
        is_frozen = isinstance(self._modules[-1], torch.fx.GraphModule)
        return _OF_FROZEN_DROPOUT if is_frozen else f"{_OF_DROPOUT}. {REMEDY}"

    def as_rows(self, tensor: Tensor, table: TracedTable) -> TracedRows | None:
        """A table as features, if it has a row for each vertex of some type."""
        type = self._type_with(len(tensor), table.name)
        return None if type is None else self._features(type, table.name, tensor)

    def is_of_vertices(self, symbol: object) -> bool:
        return isinstance(symbol, TracedRows) and isinstance(
            self.builder.domains[symbol.value], int
        )

    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if _name(func) in ("getitem", "setitem") and not self._is_inside:
            with self:  # which torch has switched off
                args = args[0], _with_numbers_for_bounds(args[1]), *args[2:]
        return self._follow(HANDLERS.get(_name(func)), func, *args, **(kwargs or {}))

    def _symbol_of(self, tensor: Tensor) -> Symbol | None:
        note = self._notes.get(tensor)
        return note.symbol if note else None

    def _type_of(self, symbol: Symbol | None) -> int | None:
        """That of its vertices, if it says."""
        if isinstance(symbol, Ids):
            return symbol.type
        if isinstance(symbol, TracedTable):
            taken_for = [type for type, name in self.tables if name == symbol.name]
            return taken_for[0] if len(taken_for) == 1 else None
        domain = self.builder.domains[symbol.value] if isinstance(symbol, TracedRows) else None
        return domain if isinstance(domain, int) else None

    def _intercepted(self) -> AbstractContextManager[Callable[[dict[str, Any]], None]]:
        def by_name(function: Function, /, *args: Any, **kwargs: Any) -> Any:
            return self.__torch_function__(function, (), args, kwargs)

        functions: dict[Function, Function] = {len: self._length, torch.finfo: self._limits}
        functions |= {getattr(torch, name): by_name for name in sizes.FACTORIES}
        functions |= {each: partial(self._follow, its) for each, its in PYG_FUNCTIONS.items()}
        functions |= dict.fromkeys((torch.cuda.is_available, torch.cuda.device_count), by_name)
        functions |= {maybe_num_nodes: self._number_of_vertices}
        functions |= dict.fromkeys((torch.cuda.synchronize, gc.collect), lambda *_, **__: None)
        methods: dict[Any, Function] = {(Tensor, name): by_name for name in sizes.METHODS}
        methods |= {(Tensor, "new"): _new}
        methods |= {each: partial(self._follow, its) for each, its in PYG_METHODS.items()}
        builtins = {"int": as_int, "type": as_type, "isinstance": _is_instance} | stand_ins(
            self._gate
        )
        return intercepted(functions, methods | devices.AUTOCAST, builtins)

    def _length(self, function: Function, sized: Any) -> Any:
        is_followed = isinstance(sized, Tensor) and not self._is_inside and sized.dim()
        return sized.size(0) if is_followed else function(sized)

    def _number_of_vertices(
        self, function: Function, edge_index: Any, num_nodes: Any = None
    ) -> Any:
        """PyG's guess, as a `Count`."""
        is_guessed = num_nodes is None and not self._is_inside and self.note_of(edge_index)
        is_guessed = is_guessed and edge_index.layout == torch.strided and plain(edge_index.numel())
        return edge_index.max().item() + 1 if is_guessed else function(edge_index, num_nodes)

    def _limits(self, function: Function, dtype: Any = torch.float32) -> Any:
        """The copy's dtype is not the model's."""
        return function(self._dtype if dtype == torch.float64 else dtype)

    def _follow(self, handler: Any, function: Function, /, *args: Any, **kwargs: Any) -> Any:
        if self._is_inside:
            return self._in_float64(function, plain(args), plain(kwargs))
        self._is_inside, self._last_function = True, (name := _name(function))
        try:
            if (through := called_by_the_model()) is not None:
                is_own = not (through or _is_harmless(name))
                self.path.call(through or name, _numbers_in([args, kwargs]) if is_own else ())
            result = self._result_of(name, handler, function, args, kwargs)
            if through == "" or through in _OF_FORM:
                self._note_what_it_learns(name, [args, kwargs], result)
            return result
        finally:
            self._is_inside = False

    def _note_what_it_learns(self, name: str, arguments: object, result: Any) -> None:
        """An answer can choose without a branch, as an index or a factor."""
        floats = [each for each in leaves(arguments) if _is_float(each)]
        is_discrete = isinstance(result, Tensor | bool) and not _is_float(result)
        if name in _OF_FORM:
            self.path.learn(name, result)
        elif isinstance(result, torch.dtype):  # whose width is traced both ways
            self.path.learn(name, result.is_floating_point)
        elif isinstance(result, np.ndarray):
            self.path.learn(name, result.dtype.name)
        elif floats and is_discrete and not (_is_harmless(name) or name in sizes.SHAPE_ONLY):
            notes = filter(None, map(self.note_of, leaves(arguments)))
            is_known = not any(_is_of_graph(each.symbol) for each in notes)
            is_known &= (tensor := torch.as_tensor(result)).layout == torch.strided
            self.path.learn(name, hash(tensor.cpu().numpy().tobytes()) if is_known else None)

    def _result_of(
        self, name: str, handler: Any, function: Function, args: Any, kwargs: dict[str, Any]
    ) -> Any:
        if (answer := self._answer(name, args, kwargs)) is not None:
            return answer
        if name == "base":
            self.sizes.counts.forbid(_OF_A_VIEW)
        if _is_open(name) and isinstance(truth := function(*plain(args), **kwargs), bool):
            return truth != (is_asked_by_the_model() and self._flips_the_next_answer())
        if not _is_harmless(name):
            self._gate.require_uncaught()
        step = self.sizes.before(name, function, args, kwargs)
        if name in ("repr", "format") and (step.is_of_constants or self.note_of(args[0])):
            self.sizes.counts.forbid(_PRINTS)
            return "tensor(...)"
        if name in sizes.ASKING and counts_in(step.shapes):
            return self.sizes.answer(name, *args, **kwargs)
        return self._follow_sizes(step, function, handler)

    def _answer(self, name: str, args: Any, kwargs: dict[str, Any]) -> object:
        """What the setting tells the model of its device or its dtype, if not the truth."""
        if name in devices.ON_A_GPU and is_asked_by_the_model():
            self.asked = self.asked._replace(is_on_a_gpu=True)
            return devices.ON_A_GPU[name] if self._setting.is_on_a_gpu else None
        if name not in _OF_PRECISION or (name == "type" and (args[1:] or kwargs)):
            return None
        answer = None
        wide = [x for x in leaves([args, kwargs]) if _is_float(x) and x.dtype == torch.float64]
        if wide and is_asked_by_the_model():
            self.asked = self.asked._replace(has_own_dtype=True)
            if self._setting.has_own_dtype:
                answer = _OF_PRECISION[name](wide[0], self._dtype)
        if name == "type" and self._answer("is_cuda", args, kwargs):
            return str(answer or args[0].type()).replace("torch.", devices.GPU_TYPES)
        return answer

    def _flips_the_next_answer(self) -> bool:
        number = len(self.asked.flipped)
        self.asked = self.asked._replace(flipped=(*self.asked.flipped, number))
        return number in self._setting.flipped

    def _follow_sizes(self, step: sizes.Step, function: Function, handler: Any) -> Any:
        name, given = step.name, mapped(plain((step.args, step.kwargs)), devices.on_the_cpu)
        is_pygs = handler is not HANDLERS.get(name)
        with torch.inference_mode(False), torch.no_grad():  # so that changes are counted
            result = self._follow_rows(function, handler, *given)
        are_numbers = not any(isinstance(each, Tensor | None) for each in leaves(result))
        tells_counts = step.counts and name != "is_undirected"  # which only sorts by `num_nodes`
        if (step.is_of_constants or tells_counts) and are_numbers and not _is_harmless(name):
            self.sizes.counts.forbid(READS)
        for tensor, reason in self.sizes.after(step, result, is_pygs, self._has_cut_receivers()):
            self._refuse(tensor, reason)
        return result

    def _follow_rows(self, function: Function, handler: Any, args: Any, kwargs: Any) -> Any:
        self._has_rounded, name = False, _name(function)
        if name == "cuda":
            return args[0]
        if name in _PRODUCTS and self.widens:  # a matrix outside the model is still float32
            args = mapped(args, _widened)
        if name == "rms_norm":
            args, kwargs = args[:3], kwargs | {"eps": self._epsilon(*args[3:], **kwargs)}
        notes = {id(x): note for x in leaves([args, kwargs]) if (note := self.note_of(x))}
        if not notes or self._takes_only_a_shape(function, args, kwargs):
            result = self._in_float64(function, args, kwargs)
        else:
            result = self._translate(function, handler, args, kwargs, notes)
        if self._has_rounded:
            self._refuse(result, _ROUNDED)
        return result

    def _epsilon(self, eps: float | None = None, **_: object) -> float:
        """RMSNorm's default depends on the dtype, and the copy's is not the model's."""
        return torch.finfo(self._dtype).eps if eps is None else eps

    def _takes_only_a_shape(self, function: Function, args: Any, kwargs: dict[str, Any]) -> bool:
        others = [args[1:], {key: each for key, each in kwargs.items() if key != "input"}]
        notes = filter(None, map(self.note_of, leaves(others)))
        return _name(function) in sizes.SHAPE_ONLY and not any(is_of_rows(x.symbol) for x in notes)

    def _in_float64(self, function: Function, args: Any, kwargs: dict[str, Any]) -> Any:
        """Call it, but keep a model that asks for float32 from rounding."""
        name = _name(function)
        # Changes through `data` are not counted, and those through `detach` are.
        is_data = name == "data" and not is_lazy(args[0])
        result = args[0].detach() if is_data else function(*args, **kwargs)
        if not (_is_float(result) and self.widens):
            return result
        is_autocast = torch.is_autocast_enabled("cpu") or torch.is_autocast_enabled("cuda")
        self._has_rounded |= result.element_size() < 4 or (is_autocast and name in _AUTOCAST)
        if result.dtype == torch.float64 or _is_in_place(function):
            return result
        if name not in CASTS:
            return result.double()
        is_copy = self._has_rounded or kwargs.get("copy", False)  # the original is not refused
        return args[0].to(torch.float64, copy=is_copy)

    def _refuse(self, results: object, reason: str) -> None:
        """Their picks stay, since a decoder may compute what it likes."""
        for tensor in (each for each in leaves(results) if isinstance(each, Tensor)):
            note = self.note_of(tensor) or Note(Symbol())
            if not isinstance(note.symbol, Refused):
                refused = Refused(reason, self.place, True, True, own_line())
                self.mark(tensor, refused, note.picks._replace(are_unchanged=False))

    def _translate(
        self, function: Function, handler: Any, args: Any, kwargs: Any, notes: dict[int, Note]
    ) -> Any:
        name, before = _name(function), args
        refused = next((n.symbol for n in notes.values() if isinstance(n.symbol, Refused)), None)
        if _is_in_place(function) and isinstance(args[0], Tensor) and id(args[0]) not in notes:
            before = (args[0].clone(), *args[1:])
        try:
            result = self._in_float64(function, args, kwargs)
        except (RuntimeError, IndexError) as error:
            if refused is None:
                raise
            raise self.refusal(refused) from error
        is_assigned = name == "set" and isinstance(args[-1], Tensor)  # as in x.data = y
        changed = args[0] if name == "setitem" or is_assigned else result
        if not any(isinstance(each, Tensor) for each in leaves(changed)):
            return self._let_out(name, args, result, [note.symbol for note in notes.values()])
        call = TracedCall(self.builder, function, changed)
        symbols: Any = refused
        if refused is None or handler in PASS_REFUSED:
            symbols = self._look_up(call, before, kwargs, notes)
            symbols = symbols or self._handle(call, handler, before, kwargs, notes)
        self._mark_results(call, symbols, args, kwargs, notes)
        return result

    def _handle(self, call: TracedCall, handler: Any, args: Any, kwargs: Any, notes: Any) -> Any:
        def symbol(argument: Any) -> Any:
            found = notes[id(argument)].symbol if id(argument) in notes else argument
            if isinstance(found, TracedTable):
                is_weight = _name(call.function) in _PRODUCTS and argument is not args[0]
                return (not is_weight and self.as_rows(argument, found)) or _widened(argument)
            if isinstance(found, Ids) and found.name == "x" and _is_float(call.result):
                return self._as_floats(found, argument)
            return _widened(found)

        symbols, keywords = mapped((args, kwargs), symbol)
        if not any(isinstance(each, Symbol) for each in leaves([symbols, keywords])):
            return None
        try:
            if handler is None or not takes(handler, call, *symbols, **keywords):
                raise Unsupported(
                    f"it applies {_name(call.function)} in a way that is not served. Replace it "
                    "with what docs/models.md lists, or export the part before it with method="
                )
            return handler(call, *symbols, **keywords)
        except Unsupported as reason:
            earlier = (each for each in leaves(symbols) if isinstance(each, Refused))
            return next(earlier, Refused(str(reason)))

    def _look_up(
        self, call: TracedCall, args: Any, kwargs: Any, notes: dict[int, Note]
    ) -> Symbol | None:
        """What becomes of ids and tables, until a table's rows become features."""
        name, result, symbols = (
            _name(call.function),
            call.result,
            [n.symbol for n in notes.values()],
        )
        ids, tables = ([s for s in symbols if isinstance(s, kind)] for kind in (Ids, TracedTable))
        if len(ids) + len(tables) < len(symbols) or not isinstance(result, Tensor):
            return None
        if ids and len(symbols) > 1:  # alone, they keep their name until they become features
            self.used_ids.update((each.type, each.name) for each in ids if isinstance(each, Ids))
        names = " and ".join(each.name for each in tables if isinstance(each, TracedTable))
        if ids and isinstance(first := ids[0], Ids) and result.shape[:1] == self._shape(first.type):
            known = {key: note.symbol for key, note in notes.items()}
            if not result.is_floating_point():
                return integers.after(name, call, (args, kwargs), known)
            if tables and (first.name != "x" or name in integers.LOOKING_UP):
                chosen = integers.lookups(name, call, (args, kwargs), known)
                choice = integers.choice_in((args, kwargs), known, len(result))
                return self._features(first.type, names, result, lookups=chosen, choice=choice)
            if first.name == "x" and name in CASTS:
                return self._as_floats(first, result)
        if not ids and name == "embedding" and args[0].equal(torch.arange(len(args[0]))):
            return TracedTable(names)
        if not ids and name == "cat" and len(result) == sum(map(len, args[0])):
            return TracedTable(names)
        return None

    def _as_floats(self, ids: Ids, tensor: Tensor) -> Symbol:
        """An integer x as features. What is made of it is written in its place, as with one_hot."""
        if ids.is_changed and tensor.shape[1:].numel() == self._integer_widths[ids.type]:
            return Refused(integers.CHANGED)
        if ids.rows:
            return ids.rows
        self.used_ids.add((ids.type, ids.name))
        return self._features(ids.type, "what the model makes of x", tensor, ids)

    def _shape(self, type: int) -> tuple[int]:
        return (list(self._counts.values())[type],)

    def _type_with(self, count: int, table: str) -> int | None:
        """Of equally large types, the table's own, or the next in order, or one that it names."""
        names, taken = list(self._counts), {type for type, _ in self.tables}

        def rank(type: int) -> tuple[object, ...]:
            is_new = (type, table) not in self.tables
            if type in self._order:
                return is_new, type in taken, self._order.index(type)
            return is_new, names[type] not in table, type in taken

        fitting = [type for type, name in enumerate(names) if self._counts[name] == count]
        return min(fitting, key=rank, default=None)

    def _features(
        self,
        type: int,
        name: str,
        tensor: Tensor,
        made: Ids | None = None,
        lookups: Sequence[TableLookup] = (),
        choice: integers.Choice | None = None,
    ) -> TracedRows:
        table = array(tensor).reshape(len(tensor), -1).copy()
        # What is made of x, or chosen by it, in two ways may be equal on the example alone.
        while (
            not np.array_equal(self.tables.setdefault((type, name), table), table)
            or (made and self.made_of_x.setdefault((type, name), made) != made)
            or self.lookups.setdefault((type, name), tuple(lookups)) != tuple(lookups)
        ):
            name += " again"
        if (earlier := self.choices.get((type, name))) and choice:  # equal on the example, at least
            choice = earlier._replace(names=tuple(sorted({*earlier.names, *choice.names})))
        self.choices[type, name] = choice or earlier
        return TracedRows(self.builder.add(Input(name), type, table.shape[1]), tuple(tensor.shape))

    def _let_out(self, name: str, args: Any, result: Any, symbols: list[Symbol]) -> Any:
        """A result that is no tensor. Whatever Python does with numbers cannot be followed.

        Integers may leave if no write changes them, if PyG sizes a result by them, or as a `Count`.
        """
        is_own = is_asked_by_the_model()
        is_settled = _is_harmless(name)
        if name == "is_undirected":
            is_settled = result is True and all(map(self._is_alike_both_ways, symbols))
        if is_settled or not (is_own or (name in _REVEALING and not self.sizes.has_matrices)):
            return result
        are_integers = bool(args) and isinstance(args[0], Tensor) and args[0].dtype == torch.int64
        if are_integers and name in _REVEALING and not any(map(_is_of_graph, symbols)):
            return result
        if are_integers and not any(map(is_of_rows, symbols)) and (name == "item" or not is_own):
            self.sizes.has_counted_by_edges = True
            return Count(result, self.sizes.counts) if is_own else result
        reason = f"it takes its numbers out of torch, by {name}; keep to functions of tensors"
        refused = next((each for each in symbols if isinstance(each, Refused)), Refused(reason))
        raise self._gate.refuse(f"{refused.reason}. Its Python code may then branch on the graph")

    def _is_alike_both_ways(self, symbol: Symbol) -> bool:
        """Whether each of its arcs has a reverse with the same numbers, on every graph."""
        arcs: object = symbol.arcs if isinstance(symbol, TracedIndex | Kinds) else None
        if isinstance(symbol, TracedRows) and not depends_on_ends(self.builder, symbol.value):
            arcs = self.builder.domains[symbol.value]
        if isinstance(symbol, Kinds):  # whose reverses may be of other kinds
            arcs = symbol.numbered(0)
        return isinstance(arcs, TracedArcs) and (
            arcs.relation.direction == "both" or not self.knows_directions
        )

    def _mark_results(
        self, call: TracedCall, symbols: Any, args: Any, kwargs: Any, notes: Any
    ) -> None:
        tensors = leaves(call.result)
        symbols = (
            [symbols] * len(tensors) if isinstance(symbols, Symbol | None) else leaves(symbols)
        )
        for place, (tensor, symbol) in enumerate(zip(tensors, symbols, strict=True)):
            if isinstance(symbol, TracedRows) and tensor.dtype in (
                torch.int8,
                torch.uint8,
                torch.int16,
            ):
                symbol = Refused(_NARROW)
            if isinstance(symbol, Refused):
                of_rows = any(is_of_rows(note.symbol) for note in notes.values())
                of_graph = any(_is_of_graph(note.symbol) for note in notes.values())
                where, line = symbol.place or self.place, symbol.line or own_line()
                symbol = Refused(symbol.reason, where, of_rows, of_graph, line)
            if isinstance(tensor, Tensor) and symbol is not None:
                is_free = not (self.is_of_vertices(symbol) or self._is_in_convolution())
                picks = self._picks(call, place, args, kwargs, notes) if is_free else None
                self.mark(tensor, symbol, picks)

    def _picks(self, call: TracedCall, place: int, args: Any, kwargs: Any, notes: Any) -> Picks:
        """Those of the result at this place among the call's."""
        name, first = _name(call.function), notes.get(id(args[0])) if args else None
        listed = listed_ids(name, args, kwargs)
        if name in PICKING and first and self.is_of_vertices(first.symbol):
            rows, given = first.symbol, [args[1:], kwargs, place]
            ids = leaves(call.function(numbered(args[0]), *args[1:], **kwargs))[place]
            symbols = [notes[id(each)].symbol for each in leaves(given) if id(each) in notes]
            return picks_of(
                rows, self._type_of(rows), args[0], ids, given, symbols, listed is not None
            )
        if any(self.is_of_vertices(note.symbol) for note in notes.values()):
            return Picks()
        picks = [note.picks for note in notes.values()]
        return picks_after(name, args, picks, leaves(call.result)[place], listed)

    def _is_in_convolution(self) -> bool:
        return any(isinstance(x, nn.MessagePassing) for x in self._modules)

    def _has_cut_receivers(self) -> bool:
        return any(map(self._given_cut_rows.get, self._modules))

    @contextmanager
    def _hooked(self) -> Iterator[None]:
        with ExitStack() as hooks:
            for module, name in self._names.items():
                if isinstance(module, torch.jit.ScriptModule):
                    raise InvalidInput(f"cannot export {name}: {_SCRIPTED}")
                hooks.enter_context(module.register_forward_pre_hook(self._enter, with_kwargs=True))
                hooks.enter_context(module.register_forward_hook(self._leave))
            yield

    def _enter(self, module: torch.nn.Module, args: Any, kwargs: dict[str, Any]) -> Any:
        self._modules.append(module)
        if isinstance(module, nn.MessagePassing):  # whose x may be a pair, with the receivers last
            rows = [x for x in leaves(args[:1] or kwargs.get("x")) if isinstance(x, Tensor)]
            self._given_cut_rows[module] = bool(rows) and rows[-1] in self.sizes.cut
        matrices = [id(x) for x in (*args, *kwargs.values()) if id(x) in self.weights_of_matrices]
        if matrices and isinstance(module, nn.MessagePassing):  # an adj_t brings its own weights
            weights = self.weights_of_matrices[matrices[0]]
            # Ones change nothing, but for `improved`, which PyG ignores for an index without any.
            if self._symbol_of(weights) is None and not getattr(module, "improved", False):
                return None
            bound = (signature := inspect.signature(module.forward)).bind(*args, **kwargs)
            if "edge_weight" in signature.parameters and bound.arguments.get("edge_weight") is None:
                bound.arguments["edge_weight"] = weights
                return bound.args, bound.kwargs
        return None

    def _leave(self, module: torch.nn.Module, args: Any, result: object) -> None:
        self._modules.pop()


def _is_instance(value: object, kinds: Any) -> bool:
    """What the model calls in place of `isinstance`. A `torch.FloatTensor` names a setting."""
    if isinstance(kinds, tuple):
        return any(_is_instance(value, each) for each in kinds)
    if type(kinds) is type(torch.FloatTensor) and isinstance(value, Tensor):
        kind: Any = kinds
        return (value.dtype, value.is_cuda, value.layout) == (kind.dtype, kind.is_cuda, kind.layout)
    return isinstance(value, kinds)


def _new(function: Function, tensor: Tensor, *args: Any, **kwargs: Any) -> Any:
    """Given lengths, it is the old name of `new_empty`."""
    are_lengths = args and all(isinstance(each, int | torch.Size) for each in args)
    return tensor.new_empty(*args, **kwargs) if are_lengths else function(tensor, *args, **kwargs)


def _with_numbers_for_bounds(key: Any) -> Any:
    """Torch would read a tensor that bounds a slice unseen."""
    if type(key) is tuple:
        return tuple(map(_with_numbers_for_bounds, key))
    if type(key) is not slice:
        return key
    bounds = key.start, key.stop, key.step
    return slice(*(each.item() if isinstance(each, Tensor) else each for each in bounds))


def _numbers_in(arguments: object) -> tuple[float, ...]:
    parts = [[x.start, x.stop, x.step] if type(x) is slice else x for x in leaves(plain(arguments))]
    return tuple(float(each) for each in leaves(parts) if isinstance(each, Real))


def _name(function: Any) -> str:
    is_property = function.__name__ == "__get__"
    name: str = function.__self__.__name__ if is_property else function.__name__
    return name.strip("_")


def _is_harmless(name: str) -> bool:
    """Whether what this function tells Python is the same for every graph."""
    return name in _HARMLESS


def _is_open(name: str) -> bool:
    """Whether it is a question, such as `is_contiguous`, that may have either answer in use."""
    return name.startswith("is_") and name not in (*_HARMLESS, *_REVEALING, "is_undirected")


def _is_float(result: object) -> bool:
    return isinstance(result, Tensor) and result.is_floating_point()


def _is_in_place(function: Function) -> bool:
    name = function.__name__
    return name in _IN_PLACE or (name.endswith("_") and not name.endswith("__"))


def is_of_rows(symbol: Symbol) -> bool:
    return isinstance(symbol, TracedRows) or (isinstance(symbol, Refused) and symbol.is_of_rows)


def _is_of_graph(symbol: Symbol) -> bool:
    if isinstance(symbol, Refused):
        return symbol.is_of_graph or symbol.is_of_rows
    return not isinstance(symbol, Ids | TracedTable) or symbol.name == "x"


def _version(tensor: Tensor) -> int:
    return 0 if tensor.is_inference() else tensor._version


def _widened(argument: Any) -> Any:
    return argument.double() if _is_float(argument) else argument

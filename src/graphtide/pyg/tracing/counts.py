"""A number of vertices or edges, as a traced model is given it. No embedding may depend on one.

A `Count` may shape tensors, and torch and PyG may read it. Where the model's own code compares one,
that is a `Branch`, whose other side is traced too. Any other use there would be frozen at a trial's
size, and so is noted, to be refused.
"""

import dis
import math
import operator
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import lru_cache, partialmethod
from types import CodeType, FrameType
from typing import Any, NamedTuple, cast

import numpy as np
import torch

from graphtide.pyg.tracing.interception import is_heard
from graphtide.pyg.tracing.small_pieces import SmallPieces
from graphtide.pyg.tracing.symbols import is_library, leaves, mapped

_FEWEST_VERTICES = 2  # that a graph has, since every id that is read is one
MANY_PIECES = 100  # that are empty, which a trial's `split` is also given
SEVERAL_PIECES = 7  # that are not
_MOST_FLIPS = 1000
_MAY_FAIL = (operator.truediv, operator.floordiv, operator.mod, operator.pow)  # by their second
_FAR_MORE = 10**12  # than any graph has of anything
_CALLER = "graphtide.pyg.subject"  # of the model
_PASSED_THROUGH: tuple[str, ...] = (
    "graphtide.pyg.tracing",
    "torch.overrides",
    "torch._tensor",
    "torch.functional",
    "functools",
    "contextlib",
)
_PASSED_THROUGH += ("torch_geometric.utils", "torch_geometric.data")  # which answer their caller


class Site(NamedTuple):
    """An instruction of the model's own code."""

    code: CodeType
    offset: int

    @property
    def instruction(self) -> dis.Instruction:
        earlier = (each for each in dis.get_instructions(self.code) if each.offset <= self.offset)
        return [*earlier][-1]


class Failure(NamedTuple):
    """The error that a call is made to raise, where these are the model's own calls under way."""

    sites: tuple[Site, ...]
    error: Exception


class Branch(NamedTuple):
    site: Site
    comparison: Callable[..., Any]  # one site may make several, as it does of tuples
    is_for_no_edges: bool = False  # it asks only whether there are any
    operands: tuple[Any, ...] = ()  # or none, for whatever a loop or a helper compares there


def shared_branch(function: Callable[..., Any]) -> Branch:
    """One for all that the model does through this function, so that it stays consistent."""
    return Branch(Site(function.__code__, 0), function)


@dataclass
class Uses:
    """What the model's own code has done with counts, in one call."""

    vertices: Collection[int]  # of each type
    flipped: Collection[Branch]  # which are made to take the side that they otherwise do not
    splits_finely: bool = False  # so that a trial has several pieces, as a larger graph does
    leaves_a_lone_row: bool = False  # for the last of just two
    failure: Failure | None = None
    small_pieces: SmallPieces | None = None
    attempts: dict[tuple[Site, ...], set[type[Exception]]] = field(default_factory=dict)
    branches: set[Branch] = field(default_factory=set)
    questions: dict[Branch, dict[Branch, None]] = field(
        default_factory=dict
    )  # each one's, in order
    reads: set[Site] = field(default_factory=set)
    flips: int = 0
    last_comparison: Branch | None = None
    longest_piece: int = 0  # that it has asked for
    has_cut_rows: bool = False  # as x[:1000] does, though in a trial it keeps them all

    def decide(self, branch: Branch, outcome: bool, *operands: Any) -> bool:
        """The side that the model is to take."""
        self.branches.add(branch)
        question = branch._replace(operands=operands)
        self.questions.setdefault(branch, {})[question] = None
        is_flipped = branch in self.flipped or question in self.flipped
        self.flips += is_flipped
        if self.flips > _MOST_FLIPS:
            raise RuntimeError("a loop whose condition is flipped does not end")
        return outcome != is_flipped

    def text(self, value: Any) -> Any:
        """The number to print. Text cannot be followed, so another number must change nothing."""
        is_far_more = asking_site() and self.decide(shared_branch(Uses.text), False)
        return value + _FAR_MORE if is_far_more else value

    def note_a_read(self) -> None:
        if site := asking_site():
            self.reads.add(site)

    def note_an_attempt(self, errors: Collection[type[Exception]]) -> None:
        """The model may catch these, which another graph may raise here. No edges may raise any."""
        if sites := catching_sites():
            self.attempts.setdefault(sites, set()).update(errors)
            if errors and self.failure and self.failure.sites == sites:
                raise self.failure.error


def asking_site() -> Site | None:
    """Where the current call was made, unless torch, PyG's modules or logging made it."""
    frame: Any = sys._getframe(1)
    while (module := frame.f_globals.get("__name__", "")).startswith(_PASSED_THROUGH):
        frame = frame.f_back
    return None if is_library(module) or module == "logging" else Site(frame.f_code, frame.f_lasti)


def own_sites() -> tuple[Site, ...]:
    """The model's own calls that are under way, from the last."""
    return tuple(_settled(each.f_code, each.f_lasti) for each in _own_frames())


def own_numbers() -> Iterator[float]:
    """Those that these calls have at hand: literals, variables, and their modules' attributes."""
    for frame in (each for each in _own_frames() if each.f_globals.get("__name__") != "random"):
        code, variables = frame.f_code, [*frame.f_locals.values()]
        modules = (vars(each) for each in variables if issubclass(type(each), torch.nn.Module))
        named = [each.get(name) for each in (frame.f_globals, *modules) for name in code.co_names]
        found: list[Any] = [*leaves(code.co_consts), *variables, *named]
        yield from (each for each in found if type(each) in (int, float))


def catching_sites() -> tuple[Site, ...]:
    """The same, but none unless one of them is in a `try` or a `with`."""
    is_caught = any(x.f_lasti in each for x in _own_frames() for each in _handled(x.f_code))
    return own_sites() if is_caught else ()


def _own_frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe(1)
    while frame and (module := frame.f_globals.get("__name__", "")) != _CALLER:
        if not (is_library(module) or module in _PASSED_THROUGH):
            yield frame
        frame = frame.f_back


@lru_cache(maxsize=1024)
def _settled(code: CodeType, offset: int) -> Site:
    """An expression's first instruction, since Python calls from another once it is warm."""
    positions = [*code.co_positions()]  # one for each two bytes
    return Site(code, 2 * positions.index(positions[offset // 2]))


@lru_cache(maxsize=1024)
def _handled(code: CodeType) -> list[range]:
    """The offsets at which it has a handler for errors."""
    return [range(each.start, each.end) for each in cast(Any, dis.Bytecode(code)).exception_entries]


def is_guard(error: BaseException | None, flipped: Iterable[Branch]) -> bool:
    """Whether the other side of a branch raised this on purpose, as an assert does."""
    trace, sites = error.__traceback__ if error else None, []
    while trace:
        if not (trace.tb_next and is_library(trace.tb_frame.f_globals.get("__name__", ""))):
            sites.append(Site(trace.tb_frame.f_code, trace.tb_lasti))
        trace = trace.tb_next
    if not sites or sites[-1].instruction.opname != "RAISE_VARARGS":
        return False
    caller, raiser = sites[-2:][0], sites[-1]
    return any(each.site.code == raiser.code or _is_within(each.site, caller) for each in flipped)


def _is_within(comparison: Site, call: Site) -> bool:
    """Whether it is an argument, as in `require(len(x) > 9)`."""
    inner, outer = (cast(Any, each.instruction.positions) for each in (comparison, call))
    return (
        comparison.code == call.code
        and None not in (*inner, *outer)
        and (outer.lineno, outer.col_offset) < (inner.lineno, inner.col_offset)
        and (inner.end_lineno, inner.end_col_offset) < (outer.end_lineno, outer.end_col_offset)
    )


@dataclass(frozen=True, eq=False, repr=False)
class Count:
    """It is not an int, or `range` and `math.log` would read it unseen."""

    value: Any
    uses: Uses
    is_whole: bool = False  # it is the number of vertices or of arcs, and not computed from that
    row_numbers: int = 1  # if it is a whole count times the numbers in each row, as `numel` is
    owner: object = None  # the type of vertex that a whole count is of, since two may be as large
    is_of_pieces: bool = False  # Python may read it, as it must to keep the pieces in a list
    is_cut: bool = False  # by a slice or a division, which may first show on a larger graph

    __class__ = int  # type: ignore[assignment]  # for PyG's checks

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        """With this, torch's parser takes it wherever it would take a number."""
        for count in () if is_heard() else counts_in([args, kwargs]):
            count.uses.note_a_read()  # since no tracer sees what this thread makes of it
        return func(*plain(args), **plain(kwargs or {}))

    def __repr__(self) -> str:
        return repr(self.uses.text(self.value))

    def __format__(self, specification: str) -> str:
        return format(self.uses.text(self.value), specification)

    def __deepcopy__(self, _: object) -> "Count":
        return self

    def __bool__(self) -> bool:
        return bool(self._compare(operator.ne, 0))

    def _read(self, function: Callable[..., Any]) -> Any:
        if (site := asking_site()) and site.instruction.argrepr == "%":  # as in "%d" % count
            return function(self.uses.text(self.value))
        if not self.is_of_pieces:
            self.uses.note_a_read()
        return function(self.value)

    def _compute(self, function: Callable[..., Any], is_swapped: bool, *others: Any) -> Any:
        if function is operator.mul and type(others[0]) is list and (site := asking_site()):
            return Listing([*others[0]] * self.value, [*others[0]], (self,), site)
        if not all(isinstance(each, int | float | np.number) for each in others):
            return NotImplemented
        operands = (self.value, *plain(others))
        seconds = counts_in(self if is_swapped else others)
        is_safe = function not in _MAY_FAIL or all(
            each.is_whole and function is not operator.pow for each in seconds
        )
        with failure_as_a_read(self, is_safe):
            result = function(*operands[:: -1 if is_swapped else 1])
        is_divided = function in (operator.floordiv, operator.truediv) and not is_swapped
        if is_divided and self._has_rows(*others):
            return result
        is_of_pieces = all(each.is_of_pieces for each in counts_in([self, others]))
        is_cut = any(each.is_cut for each in counts_in([self, others])) or function is operator.mod
        is_cut |= function is operator.floordiv and result * operands[1] != self.value
        is_cut |= isinstance(result, float | np.floating) and not result.is_integer()  # for int()
        return Count(result, self.uses, is_of_pieces=is_of_pieces, is_cut=bool(is_cut))

    def _has_rows(self, rows: Any) -> bool:
        """Whether it is the `numel` of so many rows at any size, and not just equal to them."""
        is_alike = self._grows_with(rows) and self.value == rows.value * self.row_numbers
        return is_alike and rows.row_numbers == 1 < self.row_numbers

    def equals_at_any_size(self, other: Any) -> bool:
        return self._grows_with(other) and bool(self.value == other.value)

    def _grows_with(self, other: Any) -> bool:
        """Whether what a trial shows of the two holds for every graph."""
        are_whole = type(other) is Count and self.is_whole and other.is_whole
        return are_whole and self.owner == other.owner and not self.uses.has_cut_rows

    def _compare(self, function: Callable[..., Any], other: Any) -> Any:
        if not isinstance(other, int | float | np.number):
            return NotImplemented
        outcome, is_for_none = function(self.value, plain(other)), False
        if others := counts_in(other):
            is_settled = self.equals_at_any_size(others[0])
        else:
            is_of_vertices = self.owner is not None and self.value in self.uses.vertices
            fewest = _FEWEST_VERTICES if is_of_vertices else 1
            is_for_none = self.is_whole and _is_alike_from(fewest, function, other)
            is_tried = (
                self.is_of_pieces and self.value >= MANY_PIECES - 1 and other < SEVERAL_PIECES
            )
            is_settled = bool(is_tried or (is_for_none and is_of_vertices))
        if is_settled or not (site := asking_site()):
            return outcome
        branch = self.uses.last_comparison = Branch(site, function, is_for_none)
        return self.uses.decide(branch, outcome, self.value, plain(other))


for _name in ("eq", "ne", "lt", "le", "gt", "ge"):
    setattr(Count, f"__{_name}__", partialmethod(Count._compare, getattr(operator, _name)))
for _name in ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow"):
    setattr(Count, f"__{_name}__", partialmethod(Count._compute, getattr(operator, _name), False))
    setattr(Count, f"__r{_name}__", partialmethod(Count._compute, getattr(operator, _name), True))
for _unary in (operator.neg, operator.pos, abs, round, math.ceil, math.floor, math.trunc):
    setattr(Count, f"__{_unary.__name__}__", partialmethod(Count._compute, _unary, False))
for _name in ("sqrt", "exp", "log", "log1p", "log2", "log10"):  # which NumPy's functions call
    setattr(Count, _name, partialmethod(Count._compute, getattr(np, _name), False))
for _name, _function in {"index": operator.index, "int": int, "float": float, "hash": hash}.items():
    setattr(Count, f"__{_name}__", partialmethod(Count._read, _function))


def _is_alike_from(fewest: int, comparison: Callable[..., Any], bound: Any) -> bool:
    """Whether it has one outcome for every count that is at least `fewest`."""
    return bool(bound < fewest or (bound == fewest and comparison in (operator.lt, operator.ge)))


@dataclass(frozen=True, eq=False, repr=False)
class Listing:
    """A list, a range or an array that a count has sized, and of which a tensor may be made.

    It is `unit` repeated by the `lengths`, or else those are the bounds of a range of its dtype.
    Any other use of it is a read of the count, at the `site` where it was made.
    """

    value: Any
    unit: Any
    lengths: tuple[Any, ...]
    site: Site
    is_range: bool = False

    @property  # type: ignore[misc]
    def __class__(self) -> type:  # for isinstance
        return type(self.value)

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        """With this, torch does not read it until the tracer has seen the call."""
        args, kwargs = mapped((args, kwargs or {}), _read_listing)
        return func(*args, **kwargs)

    def astype(self, dtype: Any) -> "Listing":
        if self.is_range and not self.is_numbering:
            self.note_a_read()
        return self.converted(lambda each: each.astype(dtype))

    @property
    def is_numbering(self) -> bool:
        """Whether it is a range of integers that are wide enough for any graph."""
        return self.is_range and np.asarray(self.unit).dtype in (np.int32, np.int64)

    def converted(self, convert: Callable[[Any], Any]) -> "Listing":
        value, unit = convert(self.value), convert(self.unit)
        return Listing(value, unit, self.lengths, self.site, self.is_range)

    def as_tensor(self, unit: torch.Tensor, axis: int = 0) -> torch.Tensor:
        """Given that of its unit. It is made in torch, where sizes are followed."""
        if self.is_range:
            return torch.arange(*self.lengths).to(unit.dtype)
        times, axis = [1] * unit.dim(), axis % unit.dim()
        times[axis : axis + len(self.lengths)] = self.lengths
        return unit.repeat(*times)

    def note_a_read(self) -> None:
        for count in (each for each in counts_in(self.lengths) if not each.is_of_pieces):
            count.uses.reads.add(self.site)

    def __getattr__(self, name: str) -> Any:
        self.note_a_read()
        return getattr(self.value, name)

    def _use(self, name: str, *args: Any) -> Any:
        return self.__getattr__(name)(*args)

    def _compute(self, name: str, *args: Any) -> Any:
        """An array that is filled with one row still is, after arithmetic with a plain number."""
        is_filled = type(self.unit) is np.ndarray and not self.is_range
        if is_filled and all(type(each) in (int, float) for each in args):
            return self.converted(lambda each: getattr(each, name)(*args))
        return self._use(name, *args)


for _name in ("len", "iter", "getitem", "setitem", "repr", "eq", "ne", "floordiv", "mod"):
    setattr(Listing, f"__{_name}__", partialmethod(Listing._use, f"__{_name}__"))
for _name in ("add", "radd", "sub", "rsub", "mul", "rmul", "truediv", "rtruediv", "neg"):
    setattr(Listing, f"__{_name}__", partialmethod(Listing._compute, f"__{_name}__"))
for _name in ("lt", "le", "gt", "ge", "invert"):
    setattr(Listing, f"__{_name}__", partialmethod(Listing._compute, f"__{_name}__"))
for _name in ("and", "rand", "or", "ror", "xor", "rxor", "pow", "rpow", "abs", "matmul"):
    setattr(Listing, f"__{_name}__", partialmethod(Listing._use, f"__{_name}__"))


class Drawn(Listing):
    """Numbers that were drawn at random by a count. Its tensor may be used, but never served."""

    def converted(self, convert: Callable[[Any], Any]) -> "Drawn":
        return Drawn(value := convert(self.value), value, self.lengths, self.site)

    def __getitem__(self, key: Any) -> Any:
        if type(key) is not slice:
            return self._use("__getitem__", key)
        return self.converted(lambda each: each[plain(key)])

    def as_tensor(self, unit: torch.Tensor, axis: int = 0) -> torch.Tensor:
        """Its unit is all of it. Any of its lengths may grow, and rolling by a count is refused."""
        uses = counts_in(self.lengths)[0].uses
        lengths, shift = cast(Any, ([Count(each, uses) for each in unit.shape], Count(0, uses)))
        return unit.reshape(lengths).roll([shift])


def _read_listing(argument: Any) -> Any:
    if not isinstance(argument, Listing):
        return argument
    argument.note_a_read()
    return argument.value


class Shape(tuple[Any, ...]):
    """In place of a `torch.Size`, which holds only ints."""

    __class__ = torch.Size  # type: ignore[assignment]  # for isinstance

    def numel(self) -> Any:
        """It counts as whole if its lengths do, since it is 0 just when one of them is."""
        counts, product = counts_in(self), math.prod(plain(self))
        if not counts:
            return product
        others = math.prod(each for each in self if type(each) is int) if len(counts) == 1 else 1
        is_whole = all(each.is_whole for each in counts)
        is_cut = any(each.is_cut for each in counts)
        return Count(product, counts[0].uses, is_whole, others, counts[0].owner, is_cut=is_cut)

    def __getitem__(self, key: Any) -> Any:
        part = super().__getitem__(key)
        return Shape(part) if isinstance(key, slice) else part


class Pieces(tuple[torch.Tensor, ...]):
    """What `split` makes of vertices or arcs. Their number is a count."""


class LookAlike(type):
    """A class of this kind stands for its `original`, except that a call goes to its `make`."""

    original: type
    make: Callable[..., Any]

    def __call__(cls, *args: Any, **kwargs: Any) -> Any:
        return cls.make(*args, **kwargs)

    def __getattr__(cls, name: str) -> Any:
        return getattr(cls.original, name)

    def __instancecheck__(cls, instance: object) -> bool:
        return isinstance(instance, cls.original)

    def __subclasscheck__(cls, subclass: type) -> bool:
        return issubclass(subclass, cls.original)

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is cls.original

    def __hash__(cls) -> int:
        return hash(cls.original)


def plain(nested: Any) -> Any:
    """With numbers in place of counts, and with lists and tuples of no other class."""
    if type(nested) is Count:
        return nested.value
    if type(nested) is slice:
        return slice(*plain((nested.start, nested.stop, nested.step)))
    if type(nested) is dict:
        return {key: plain(each) for key, each in nested.items()}
    if issubclass(type(nested), list | tuple) and type(nested) is not torch.Size:
        return (list if isinstance(nested, list) else tuple)(map(plain, nested))
    return nested.original if type(nested) is LookAlike else nested


@contextmanager
def failure_as_a_read(given: object, is_safe: bool = False) -> Iterator[None]:
    """The model may catch it, and a graph of another size might not raise it.

    Unless it `is_safe`, such a graph might also raise what this one does not.
    """
    for count in counts_in(given)[:1]:
        count.uses.note_an_attempt(
            () if is_safe else (ZeroDivisionError, OverflowError, ValueError)
        )
    try:
        yield
    except (ArithmeticError, ValueError):
        for count in counts_in(given):
            count.uses.note_a_read()
        raise


def counts_in(nested: object) -> list[Count]:
    parts = [[x.start, x.stop, x.step] if type(x) is slice else x for x in leaves(nested)]
    return [each for each in leaves(parts) if type(each) is Count]

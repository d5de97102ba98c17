"""What a model does to the example's integers while they are still integers.

An integer x is features, as one of floats is. So it is followed as rows through every function that
gives the same numbers for both. Any other function, such as `one_hot`, makes something of x that a
program cannot compute. That is stored beside x or in its place, and the writer computes it.
"""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import cache
from typing import Any, NamedTuple

import numpy as np
import torch
import xxhash
from torch import Tensor

from graphtide.model.program import Apply, Combine, Constant, Linear, Select, Value
from graphtide.protocol.arrays import Bools, Float64s, Int64s
from graphtide.protocol.conventions import TableLookup
from graphtide.pyg.tracing.builder import Input, ProgramBuilder, Unsupported
from graphtide.pyg.tracing.graph_functions import HANDLERS
from graphtide.pyg.tracing.row_functions import CASTS
from graphtide.pyg.tracing.symbols import (
    Ids,
    Symbol,
    TracedCall,
    TracedRows,
    TracedTable,
    array,
    leaves,
    mapped,
    takes,
)

LOOKING_UP = {"embedding", "embedding_bag", "getitem", "index_select", "gather", "take"}
LOOKING_UP |= {"take_along_dim"}
CHANGED = (
    "it changes an integer x before casting it, so the x that you write would not be changed. "
    "Cast it first, with x.float(), or change it outside the model"
)

_COPYING = {*CASTS, "int", "clone", "contiguous", "detach", "cpu", "data"}
_RESHAPING = {"view", "reshape", "flatten", "squeeze", "unsqueeze"}
_MOVING = {*_RESHAPING, "getitem", "index_select", "narrow", "select", "flip"}
_ARITHMETIC = {"clamp", "clip", "clamp_min", "clamp_max", "abs", "neg", "add", "sub", "sum"}
_OF_EACH_NUMBER = {*_ARITHMETIC - {"sum"}, *_COPYING, "mul", "div", "floor_divide", "floordiv"}
_OF_EACH_NUMBER |= {"remainder", "mod", "fmod", "minimum", "maximum", "where", "masked_fill"}
_OF_EACH_NUMBER |= {"eq", "ne", "lt", "le", "gt", "ge", "and", "or", "invert", "rsub"}
_WIDE = (torch.int32, torch.int64)  # in which features do not overflow


class Choice(NamedTuple):
    """What a call was given that has looked up a row for each vertex."""

    ids: Int64s  # [vertices, integers]
    tables: list[Float64s]
    names: tuple[str, ...]  # of the example's tensors that the integers are computed from


def choice_in(given: Any, symbols: Mapping[int, Symbol], count: int) -> Choice | None:
    """With the arguments of `after`, for so many vertices."""
    ids, tables = (
        [each for each in leaves(given) if isinstance(symbols.get(id(each)), kind)]
        for kind in (Ids, TracedTable)
    )
    own = [array(x).reshape(count, x.shape[1:].numel()) for x in ids if x.shape[:1] == (count,)]
    if not own:
        return None
    names = (each.removeprefix("argument ") for each in _names(symbols.values()))
    matrices = [array(x) for x in tables if x.dim() == 2]
    return Choice(np.hstack(own).astype(np.int64), matrices, tuple(sorted(names)))


def _names(inputs: Iterable[Symbol]) -> frozenset[str]:
    return frozenset(
        x for ids in inputs if isinstance(ids, Ids) for x in (ids.name, *ids.mixed_with)
    )


def after(name: str, call: TracedCall, given: Any, symbols: Mapping[int, Symbol]) -> Ids:
    """What the integer result of a call stands for.

    `given` is its arguments and keywords, and `symbols` are theirs, by the ids of the tensors.
    """
    inputs = [x for x in leaves(given) if isinstance(symbols.get(id(x)), Ids)]
    first, result = symbols[id(inputs[0])], call.result
    assert isinstance(first, Ids)
    holds_all = result.dtype in (*_WIDE, inputs[0].dtype) or inputs[0].dtype == torch.bool
    is_operand = inputs[0] is leaves(given)[0]  # and not an index into a constant
    if name in _COPYING and is_operand and holds_all:
        return first
    moves = name in _MOVING and is_operand and result.dtype == inputs[0].dtype
    is_as_for_floats = moves or (name in _ARITHMETIC and result.dtype in _WIDE)
    rows = _as_rows(name, call, given, symbols) if is_as_for_floats else None
    is_own = bool(rows) or _keeps_vertices_apart(name, given, symbols, result)
    return replace(
        first,
        rows=rows,
        columns=_columns(call.builder, rows, symbols.values()) if is_own else (),
        steps=first.steps if moves and name in _RESHAPING else _digest(name, given, symbols),
        is_changed=first.is_changed or not moves,
        is_widened=first.is_widened or result.numel() > inputs[0].numel(),
        mixed_with=_names(symbols.values()) - {first.name},
    )


def _keeps_vertices_apart(
    name: str, given: Any, symbols: Mapping[int, Symbol], result: Tensor
) -> bool:
    """Whether it is sure to do the same to each vertex's integers, and to those alone."""

    def is_own(each: object) -> bool:
        return isinstance(symbols.get(id(each)), Ids)

    args, kwargs = given
    tensors = [each for each in leaves(given) if isinstance(each, Tensor)]
    others = [each for each in tensors if not is_own(each)]
    if name in _OF_EACH_NUMBER:
        are_shared = (each.dim() < result.dim() or each.shape[:1] <= (1,) for each in others)
        return all(are_shared) and all(x.dim() == result.dim() for x in filter(is_own, tensors))
    if name == "getitem":
        first, *rest = leaves(args[1])
        if is_own(args[0]):
            is_whole = isinstance(first, slice) and first == slice(None)
            return is_whole and not any(isinstance(each, Tensor) for each in rest)
        return is_own(first) and all(map(is_own, tensors[1:]))
    dim = kwargs.get("dim", args[1] if len(args) > 1 else 0)
    if name in ("cat", "stack"):
        return not others and dim % result.dim() != 0
    if name == "index_select":
        return dim == 0 and not is_own(args[0])
    if name in ("embedding", "embedding_bag"):
        return len(others) == 1 and is_own(args[0])
    return name in (*_RESHAPING, "bucketize") and not any(map(is_own, tensors[1:]))


def lookups(
    name: str, call: TracedCall, given: Any, symbols: Mapping[int, Symbol]
) -> list[TableLookup]:
    """Which columns of x alone choose which of the numbers that a call has looked up."""
    if not _keeps_vertices_apart(name, given, symbols, call.result):
        return []
    ids = [each for each in symbols.values() if isinstance(each, Ids)]
    columns, width = _all_columns(ids), call.result.shape[1:].numel()
    if name == "embedding" and (sources := _sources(call.builder, ids[0].rows)):
        each = width // len(sources)
        firsts = _first_categories(call.builder, ids[0].rows) if _is_plain(given) else {}
        return [
            TableLookup(n * each, (n + 1) * each, by, first=firsts.get(n))
            for n, by in enumerate(sources)
            if by
        ]
    return [TableLookup(0, width, tuple(sorted(set(columns))))] if columns else []


def _is_plain(given: Any) -> bool:
    """Whether `embedding` gives its table's rows as they are."""
    args, kwargs = given
    return kwargs.get("max_norm", args[3] if len(args) > 3 else None) is None


def _first_categories(builder: ProgramBuilder, rows: TracedRows | None) -> dict[int, int]:
    """For each number of a row that is one column of x plus a constant, the x that makes it 0."""

    @cache
    def affine(value: Value) -> Float64s:
        """A row for each number: its factors, and then its constant. Or else NaN."""
        match builder.operations[value]:
            case Input():
                return np.eye(builder.widths[value], width + 1)
            case Constant(row=row):
                return np.pad(row[:, np.newaxis], [(0, 0), (width, 0)])
            case Select(input, columns):
                return affine(input)[list(columns)]
            case Linear(input, weight, bias):
                return weight @ affine(input) + np.pad(bias[:, np.newaxis], [(0, 0), (width, 0)])
            case Combine(left, right, "add" | "subtract" as function):
                return affine(left) + affine(right) * (1 if function == "add" else -1)
        return np.full((builder.widths[value], width + 1), np.nan)

    if not rows:
        return {}
    inputs = (x for x in builder.needed_by(rows.value) if isinstance(builder.operations[x], Input))
    width = max((builder.widths[each] for each in inputs), default=0)
    return {
        number: -int(constant)
        for number, (*factors, constant) in enumerate(affine(rows.value).tolist())
        if [each for each in factors if each] == [1] and constant.is_integer()
    }


def _columns(
    builder: ProgramBuilder, rows: TracedRows | None, inputs: Iterable[Symbol]
) -> tuple[int, ...]:
    return tuple(sorted(set[int]().union(*_sources(builder, rows) or [_all_columns(inputs)])))


def _sources(builder: ProgramBuilder, rows: TracedRows | None) -> list[tuple[int, ...]]:
    """The columns of x that each number of a row is computed from. Empty if that is not known."""

    @cache
    def uses(value: Value) -> Bools:
        match builder.operations[value]:
            case Input():
                return np.eye(builder.widths[value], dtype=np.bool_)
            case Constant():
                return np.zeros((builder.widths[value], 1), np.bool_)
            case Select(input, columns):
                return uses(input)[list(columns)]
            case Linear(input, weight):
                return weight.astype(np.bool_) @ uses(input)
            case Apply(input):
                return uses(input)
            case Combine(left, right):
                return uses(left) | uses(right)
        raise NotImplementedError

    with suppress(NotImplementedError):
        return [tuple(np.flatnonzero(each).tolist()) for each in uses(rows.value)] if rows else []
    return []


def _all_columns(inputs: Iterable[Symbol]) -> tuple[int, ...]:
    found = [each.columns if isinstance(each, Ids) else () for each in inputs]
    return sum(found, ()) if all(found) else ()


def _as_rows(
    name: str, call: TracedCall, given: Any, symbols: Mapping[int, Symbol]
) -> TracedRows | None:
    rows = {key: each.rows if isinstance(each, Ids) else None for key, each in symbols.items()}
    args, kwargs = mapped(given, lambda each: rows.get(id(each), each))
    if all(rows.values()) and takes(HANDLERS[name], call, *args, **kwargs):
        with suppress(Unsupported):
            found: TracedRows = HANDLERS[name](call, *args, **kwargs)
            return found
    return None


def _digest(name: str, given: Any, symbols: Mapping[int, Symbol]) -> str:
    digest = xxhash.xxh32(name.encode())
    for each in leaves(given):
        if isinstance(symbol := symbols.get(id(each)), Ids):
            digest.update(f"{symbol.name} {symbol.steps}".encode())
        elif isinstance(each, Tensor):
            digest.update(each.detach().to_dense().float().numpy().tobytes())
        else:
            digest.update(f"{each!r},".encode())
    return digest.hexdigest()

"""Updates as callers give them, and batches as the log stores them.

A `Batch` is valid by construction: `check` and `decode` are the only ways in from outside, and
both apply the same rules, so whatever a client accepts no reader of the log refuses.
"""

from __future__ import annotations  # keeps the signatures in `help` short

import functools
import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum
from itertools import pairwise, starmap
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from graphtide.protocol.arrays import Bools, Bytes, Float32s, Int64s
from graphtide.protocol.columns import (
    Names,
    Ragged,
    Rows,
    as_coded,
    as_integers,
    as_rows,
    refuse_rows,
    repeated_integers,
    require_range,
    unmasked,
)
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.id_columns import TYPED_ID_ADVICE, CheckedIds, Ids, as_ids, count_ids
from graphtide.protocol.schema import KINDS, MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.protocol.schema import MAX_ID as MAX_ID
from graphtide.protocol.text_ids import (
    MOST_WORDS,
    NO_WORDS,
    NamedIds,
    require_named,
    to_rows,
    word_counts,
)
from graphtide.protocol.times import NO_KEEP, NO_TIME, NO_TIMES, Times, as_times, require_times
from graphtide.protocol.type_names import (
    NEEDS_KIND,
    NO_EDGE_TYPES,
    edge_type_number,
    triple,
    type_numbers,
    vertex_type_number,
)
from graphtide.protocol.x_alone import KEPT, are_kept, width_advice, x_widths

MAX_BATCH_BYTES = 8_000_000
MAX_PADDING_BYTES = 16_000_000
NO_ATTRIBUTES = np.zeros(0, np.float32)

_HEADER = struct.Struct("<4sIII")  # format, updates, and two numbers that depend on the format:
_PLAIN = b"GTb1"  # rows of features, and their width
_FLAT = b"GTb2"  # how many numbers the features have in all, and how many the attributes
_TIMED = b"GTb3"  # as the last. Each update has a time, as in all batches of a model with `keep`
_UPDATE_BYTES = 18
_TIME_BYTES = 8
_INT64 = np.dtype(np.int64)

MAX_UPDATES = MAX_BATCH_BYTES // _UPDATE_BYTES


class Op(IntEnum):
    """What an update does."""

    ADD_EDGE = 0
    REMOVE_EDGE = 1
    SET_FEATURES = 2
    REMOVE_VERTEX = 3
    CLEAR_EDGES = 4


# As plain integers, which NumPy compares an array with several times faster.
_ADD_EDGE, _REMOVE_EDGE, _SET_FEATURES, _REMOVE_VERTEX, _CLEAR_EDGES = map(int, Op)
# The only ops that may make a graph larger, or give it a vertex. Admission needs room for each.
ADDITIONS = _ADD_EDGE, _SET_FEATURES
_IS_OF_A_VERTEX = bytes(op in (_SET_FEATURES, _REMOVE_VERTEX) for op in range(256))
_IS_OF_AN_EDGE = np.array([not _IS_OF_A_VERTEX[op] for op in Op])


@dataclass(frozen=True)
class Updates:
    """Equal-length columns, one row for each update, applied in order.

    `features` is [n, width], and is ignored in rows whose op is not 2. `dst`, `kind` and
    `attributes` are ignored in rows whose op is 2 or 3, and `type` in the others. A column that no
    row needs may be None. `op`, `kind` and `type` may be one value for all the rows.

    Features may leave out the columns of embedding tables, whose rows then stay as they are.

    `attributes` is [n] or [n, edge width]. In a graph with types, `type` names a vertex's, and
    `kind` an edge's. Where types differ in width, `features` and `attributes` are lists of rows.

    `time` is for models with `keep`: datetime64, one for all the rows or one for each. NaT or None
    means the clock in an addition, and the oldest copy in a removal. Op 4 removes every copy of an
    edge, and ignores `attributes`. Ops 2 to 4 ignore `time`.
    """

    op: ArrayLike
    src: Ids
    dst: Ids | None = None
    kind: Names | None = None
    features: Rows | None = None
    attributes: Rows | None = None
    type: Names | None = None
    time: Times | None = None


class Batch(NamedTuple):
    """Checked updates. In a typed graph, ids have their type in them, and kinds are edge types.

    Each update whose op is 2 has its features, in order: a row of [rows, width] in a plain graph,
    and in a typed one its type's width of a flat array. Each update of an edge has its kind's width
    of `attributes`, which is flat and never holds -0.0. Op 4 has none.

    If the schema has times, each update has one, which is `NO_TIME` for the default and in ops 2
    to 4. Otherwise `time` is empty.

    An id that is text is there as its key, and `names` has its words: update by update, those of
    src and then of dst. See `graphtide.protocol.text_ids`.
    """

    op: Bytes
    src: Int64s
    dst: Int64s
    kind: Bytes
    features: Float32s
    attributes: Float32s = NO_ATTRIBUTES
    time: Int64s = NO_TIMES
    names: Int64s = NO_WORDS


class TypeTables(NamedTuple):
    """A schema as arrays, to look up whole columns in. A plain graph has the one type 0."""

    feature_widths: Int64s  # by vertex type, as is the next
    x_widths: Int64s
    attribute_widths: Int64s  # by kind, as are the rest
    src_types: Int64s
    dst_types: Int64s
    is_weighted: Bools


@functools.lru_cache(maxsize=16)
def type_tables(schema: Schema) -> TypeTables:
    """Every caller gets the same arrays, so none may change them."""
    number = {each.name: place for place, each in enumerate(schema.vertex_types)}
    kinds = [(e.attribute_width, number[e.src], number[e.dst]) for e in schema.edge_types]
    kinds = kinds if schema.is_typed else [(schema.attribute_width, 0, 0)] * KINDS
    attribute_widths, src_types, dst_types = np.array(kinds, np.int64).reshape(-1, 3).T.copy()
    widths = np.array([schema.feature_widths, x_widths(schema)], np.int64)
    is_weighted = np.isin(np.arange(len(kinds)), schema.weighted_kinds)
    return TypeTables(widths[0], widths[1], attribute_widths, src_types, dst_types, is_weighted)


def are_edges(op: NDArray[Any]) -> Bools:
    """Which of these ops have a dst and a kind."""
    found: Bools = (op <= _REMOVE_EDGE) | (op == _CLEAR_EDGES)
    return found


def are_additions(op: NDArray[Any]) -> Bools:
    """Which of these ops are among the `ADDITIONS`."""
    found: Bools = np.logical_or(*(op == each for each in ADDITIONS))
    return found


def stamped(batch: Batch, clocks: Int64s | int) -> Batch:
    """With the clock as the time of each addition that has none: one for all, or one for each."""
    if not len(batch.time):
        return batch
    is_default = (batch.time == NO_TIME) & (batch.op == _ADD_EDGE)
    return batch._replace(time=np.where(is_default, clocks, batch.time))


def feature_widths(batch: Batch, schema: Schema) -> Int64s:
    """How many of the batch's features each update has."""
    types = batch.src >> TYPE_SHIFT if schema.is_typed else 0
    widths: Int64s = type_tables(schema).feature_widths[types] * (batch.op == _SET_FEATURES)
    return widths


def attribute_widths(batch: Batch, schema: Schema) -> Int64s:
    """How many of the batch's attributes each update has."""
    if not schema.attribute_width:
        return np.zeros(len(batch.op), np.int64)
    by_kind = type_tables(schema).attribute_widths
    widths: Int64s = by_kind.take(batch.kind) * (batch.op <= _REMOVE_EDGE)
    return widths


def ends_of(batch: Batch) -> NamedIds:
    """The src and then the dst of each update."""
    return NamedIds(np.column_stack([batch.src, batch.dst]).ravel(), batch.names)


def with_ends(batch: Batch, ends: NamedIds) -> Batch:
    """The inverse of `ends_of`."""
    return batch._replace(src=ends.ids[::2].copy(), dst=ends.ids[1::2].copy(), names=ends.words)


def name_widths(batch: Batch, schema: Schema) -> Int64s:
    """How many of the batch's names each update has."""
    if not len(batch.names):
        return np.zeros(len(batch.op), np.int64)
    return word_counts(batch.src, schema) + word_counts(batch.dst, schema)


def check(updates: Updates, schema: Schema) -> Batch:
    """Turn a caller's updates into a batch, or raise `InvalidInput` naming the row and reason."""
    if not isinstance(updates, Updates):
        raise InvalidInput(f"a write takes graphtide.Updates, not {type(updates).__name__}")
    is_column = type(updates.op) is np.ndarray or not np.isscalar(updates.op)
    count = len(ops := as_integers("op", updates.op)) if is_column else None
    if schema.text_types:  # the ids are read last, since each row's type says how
        src = as_integers("src", np.zeros(count_ids("src", updates.src), np.int64), count)
    else:
        src = as_integers("src", updates.src, count)
    op = ops if is_column else repeated_integers("op", updates.op, len(src))
    require_range("op", op, _CLEAR_EDGES)
    op = op.astype(np.uint8)
    is_edge = _IS_OF_AN_EDGE.take(op)
    if updates.dst is None:
        refuse_rows(is_edge, "an edge needs a dst")
    if updates.dst is None or schema.text_types:
        dst = np.zeros(len(op), np.int64)
    else:
        dst = _of_edges(as_integers("dst", unmasked("dst", updates.dst, is_edge), len(op)), is_edge)
    name = _typed_columns if schema.is_typed else _plain_columns
    batch = Batch(op, *name(updates, src, dst, is_edge, schema), NO_ATTRIBUTES)
    if schema.text_types:
        batch = _with_ids(batch, updates, is_edge, schema)
    features = _features(updates.features, batch, schema)
    attributes = _attributes(updates.attributes, batch, schema)
    time = _times(updates.time, batch.op, schema)
    return Batch(*batch[:4], features, attributes, time, batch.names)


def check_ids(ids: Ids, schema: Schema, type_number: int = 0) -> Int64s:
    """Copy a caller's ids of one type into the engine's, int64 [n], or raise `InvalidInput`.

    Those that are text become rows, as `to_rows` makes them.
    """
    if isinstance(ids, CheckedIds):
        return ids.rows
    if type_number in schema.text_types:
        types = np.full(count_ids("id", ids), type_number << TYPE_SHIFT)
        return to_rows(as_ids("id", ids, types, np.ones(len(types), np.bool_), schema), schema)
    column = as_integers("id", ids).copy()
    if not schema.is_typed:
        require_range("id", column, MAX_ID)
        return column.astype(np.int64, copy=False)
    require_range("id", column, MAX_TYPED_ID, TYPED_ID_ADVICE)
    return column.astype(np.int64, copy=False) | type_number << TYPE_SHIFT


def are_plain_ids(ids: object) -> bool:
    """Whether `check_ids` would only copy them, in a graph without types or text."""
    is_column = type(ids) is np.ndarray and ids.dtype is _INT64 and ids.ndim == 1
    return is_column and len(ids) > 0 and ids.item(ids.argmin()) >= 0  # type: ignore[attr-defined, arg-type]


def encode(batch: Batch) -> bytes:
    """The batch as a record of the log. Raises `InvalidInput` if it is too large for one."""
    count, numbers = len(batch.op), batch.features.size + len(batch.attributes)
    numbers += 2 * len(batch.names)
    _require_few_bytes(count, encoded_size(count, numbers, has_times=len(batch.time) > 0))
    return pack(batch)


def pack(batch: Batch) -> bytes:
    """As `encode`, whatever its size."""
    op, src, dst, kind, features, attributes, time, names = batch
    if len(time):
        header = _HEADER.pack(_TIMED, len(op), features.size, len(attributes))
    elif features.ndim == 2 and not len(attributes):
        header = _HEADER.pack(_PLAIN, len(op), *features.shape)
    else:
        header = _HEADER.pack(_FLAT, len(op), features.size, len(attributes))
    columns = (src, dst, time, names, features, attributes, op, kind)
    return b"".join([header, *map(np.ascontiguousarray, columns)])  # type: ignore[list-item]


def encoded_size(updates: int, numbers: int, *, has_times: bool = False) -> int:
    """The bytes of a batch with so many updates, and so many features and attributes in all."""
    return _HEADER.size + updates * (_UPDATE_BYTES + _TIME_BYTES * has_times) + numbers * 4


def decode(record: bytes | memoryview, schema: Schema, *, has_size_limits: bool = True) -> Batch:
    """Read-only views of a record of the log. Raises `InvalidInput` if it is not a valid batch.

    It allocates no more than a few times the record's size, whatever the header claims.
    """
    batch = _unpack(record, schema)
    if has_size_limits:
        _require_few_bytes(len(batch.op), len(record))
        require_little_padding(batch, schema)
    require_range("op", batch.op, _CLEAR_EDGES)
    require_range("src", batch.src, MAX_ID)
    require_range("dst", batch.dst, MAX_ID)
    if schema.is_typed:
        _require_types(batch, schema)
        due = int(feature_widths(batch, schema).sum())
    else:
        rows = np.count_nonzero(batch.op == _SET_FEATURES)
        due = int(rows) * schema.width
    if schema.text_types:
        _require_names(batch, schema)
    if len(batch.features) != due:
        raise InvalidInput("the record's features do not match its ops")
    if due:
        _require_bounded("features", batch.features, batch, schema, may_be_kept=True)
    features = batch.features if schema.is_typed else batch.features.reshape(rows, schema.width)
    if len(batch.time):
        require_times("time", batch.time)
        refuse_rows((batch.op > _REMOVE_EDGE) & (batch.time != NO_TIME), "this op has no time")
    if not schema.attribute_width and not len(batch.attributes):
        return Batch(*batch[:4], features, NO_ATTRIBUTES, batch.time, batch.names)
    if len(batch.attributes) != attribute_widths(batch, schema).sum():
        raise InvalidInput("the record's attributes do not match its edges")
    attributes = _sound_attributes(batch.attributes, batch, schema)
    return Batch(*batch[:4], features, attributes, batch.time, batch.names)


def join_records(
    records: Sequence[bytes], schema: Schema, has_size_limits: bool
) -> tuple[memoryview, list[tuple[int, int, int, int]]]:
    """One record with the updates of all, and the sizes of each, as `_read_header` gives them.

    Only their lengths are checked. Raises `InvalidInput`.
    """
    sizes, columns = [], list[memoryview]()
    time_bytes = _TIME_BYTES * schema.has_times
    for record in [memoryview(each) for each in records]:
        count, features, _, names = size = _read_header(record, schema)
        if has_size_limits:
            _require_few_bytes(count, len(record))
        dst, time = _HEADER.size + 8 * count, _HEADER.size + 16 * count
        words = time + time_bytes * count
        rows = words + 8 * names
        attributes, op, kind = rows + 4 * features, len(record) - 2 * count, len(record) - count
        sizes.append(size)
        columns += (
            record[_HEADER.size : dst],
            record[dst:time],
            record[time:words],
            record[words:rows],
        )
        columns += record[rows:attributes], record[attributes:op], record[op:kind], record[kind:]
    *totals, _ = map(sum, zip(*sizes, strict=True))
    parts = [memoryview(_HEADER.pack(_TIMED if schema.has_times else _FLAT, *totals))]
    for column in range(len(Batch._fields)):
        parts += columns[column :: len(Batch._fields)]
    return memoryview(bytearray().join(parts)), sizes


def slices_of(batch: Batch, schema: Schema, size: int) -> Iterator[Batch]:
    """Views of its updates, so many at a time."""
    return slices_at(batch, schema, range(size, len(batch.op) + size, size))


def slices_at(batch: Batch, schema: Schema, ends: Iterable[int]) -> Iterator[Batch]:
    """Views of its updates, each from one of these ends to the next."""
    features, attributes, names = batch.features, batch.attributes, batch.names
    for at in starmap(slice, pairwise([0, *ends])):
        some = Batch(batch.op[at], batch.src[at], batch.dst[at], batch.kind[at], features)
        rows = feature_widths(some, schema).sum() // (1 if schema.is_typed else schema.width)
        own_features, features = np.split(features, [rows])
        own_attributes, attributes = np.split(attributes, [attribute_widths(some, schema).sum()])
        own_names, names = np.split(names, [name_widths(some._replace(names=names), schema).sum()])
        yield Batch(*some[:4], own_features, own_attributes, batch.time[at], own_names)


def take(batch: Batch, places: Int64s, schema: Schema) -> Batch:
    """The updates at these places."""

    def of_places(numbers: NDArray[Any], widths_of: Callable[[Batch, Schema], Int64s]) -> Any:
        if not numbers.size:
            return numbers
        widths = widths_of(batch, schema)
        shifts = (widths.cumsum()[places] - widths[places].cumsum()).repeat(widths[places])
        taken = numbers.take(shifts + np.arange(len(shifts)))
        return taken.reshape(-1, *numbers.shape[1:])

    features = of_places(batch.features, feature_widths)
    columns = (column.take(places) for column in batch[:4])
    time = batch.time.take(places) if len(batch.time) else NO_TIMES
    attributes = of_places(batch.attributes, attribute_widths)
    return Batch._make([*columns, features, attributes, time, of_places(batch.names, name_widths)])


def concatenated(batches: Sequence[Batch]) -> Batch:
    """One or more batches as one."""
    return Batch._make(map(np.concatenate, zip(*batches, strict=True)))


def padding_bytes(batch: Batch, schema: Schema) -> int:
    """What a batch gains in a worker, where each update has room for the widest attributes."""
    return 4 * schema.attribute_width * len(batch.op) - batch.attributes.nbytes


def require_little_padding(batch: Batch, schema: Schema) -> None:
    """Raise `InvalidInput` for a small batch that would take more memory than workers reserve."""
    if padding_bytes(batch, schema) > MAX_PADDING_BYTES:
        raise InvalidInput(
            f"a batch of {len(batch.op):,} updates is too large where edges have up to "
            f"{schema.attribute_width} attributes: split it into batches of "
            f"{most_padded_updates(schema):,}"
        )


def most_padded_updates(schema: Schema) -> int:
    """How many updates never have too much padding, whatever their ops and types."""
    return MAX_PADDING_BYTES // max(1, 4 * schema.attribute_width)


def count_additions(record: bytes) -> int:
    """How many updates of an encoded batch may grow the graph: all but the removals.

    It checks nothing. What is not a batch changes nothing, so any count will do for that.
    """
    ops = _ops_in(record)
    return sum(map(ops.count, ADDITIONS))


def added_ends(record: bytes) -> Int64s:
    """[2, edges]: the ids of the edges that an encoded batch adds. It checks nothing either."""
    ops = np.frombuffer(_ops_in(record), np.uint8)
    ids = np.frombuffer(record[_HEADER.size : _HEADER.size + 16 * len(ops)], np.int64)
    return ids.reshape(2, len(ops)).compress(ops == _ADD_EDGE, axis=1)


def sets_features(record: bytes) -> bool:
    """Whether any update of an encoded batch does. It checks nothing either."""
    return Op.SET_FEATURES in _ops_in(record)


def vertices_set_or_removed(*records: bytes) -> list[int]:
    """The ids that encoded batches give new features, or remove. It checks nothing either."""
    ops, start = list(map(_ops_in, records)), _HEADER.size
    src = [each[start : start + 8 * len(own)] for each, own in zip(records, ops, strict=True)]
    is_of_a_vertex = np.frombuffer(b"".join(ops).translate(_IS_OF_A_VERTEX), np.bool_)
    ids: list[int] = np.frombuffer(b"".join(src), np.int64)[is_of_a_vertex].tolist()
    return ids


def times_in(record: bytes) -> Int64s:
    """By update of an encoded batch, the time that it was given, or else `NO_TIME`.

    It is empty if the batch has no times. It checks nothing either.
    """
    if not record.startswith(_TIMED):
        return NO_TIMES
    count = len(_ops_in(record))
    if len(record) < encoded_size(count, 0, has_times=True):
        return NO_TIMES
    return np.frombuffer(record, np.int64, count, _HEADER.size + 16 * count)


def _ops_in(record: bytes) -> bytes:
    if (size_bytes := len(record)) < _HEADER.size:
        return b""
    count = min(_HEADER.unpack_from(record)[1], (size_bytes - _HEADER.size) // _UPDATE_BYTES)
    return record[size_bytes - 2 * count : size_bytes - count]


def most_additions(size_bytes: int) -> int:
    """How many there can be in batches of this size."""
    return size_bytes // _UPDATE_BYTES


def most_updates(schema: Schema) -> int:
    """How many updates fit in a batch, whatever their ops and types."""
    widest = max(schema.width, schema.attribute_width)
    update_bytes = _UPDATE_BYTES + _TIME_BYTES * schema.has_times + 4 * widest
    update_bytes += 2 * 8 * MOST_WORDS * bool(schema.text_types)
    return (MAX_BATCH_BYTES - _HEADER.size) // update_bytes


def _require_few_bytes(updates: int, size_bytes: int) -> None:
    if size_bytes > MAX_BATCH_BYTES:
        raise InvalidInput(
            f"a batch of {updates:,} updates takes {size_bytes:,} bytes, "
            f"and the limit is {MAX_BATCH_BYTES:,}: split it"
        )


def _read_header(record: bytes | memoryview, schema: Schema) -> tuple[int, int, int, int]:
    """How many updates it has, and how many numbers of features, of attributes and of names."""
    if len(record) < _HEADER.size:
        raise InvalidInput("the record is shorter than a batch's header")
    found_format, count, features, attributes = _HEADER.unpack_from(record)
    if found_format == _PLAIN and attributes == schema.width and not schema.is_typed:
        features, attributes = features * schema.width, 0
    elif found_format not in (_FLAT, _TIMED):
        raise InvalidInput(f"the record is not a batch of width {schema.width}")
    has_times = found_format == _TIMED
    if count and has_times != schema.has_times:
        raise InvalidInput("a record has times if the model has `keep`, and only then")
    rest = len(record) - encoded_size(count, features + attributes, has_times=has_times)
    if rest and (rest < 0 or rest % 8 or not schema.text_types):
        raise InvalidInput("the record's length does not match its header")
    return count, features, attributes, rest // 8


def _unpack(record: bytes | memoryview, schema: Schema) -> Batch:
    """With flat features, and nothing checked but the lengths."""
    count, features, attributes, names = _read_header(record, schema)
    unnamed = (2 + schema.has_times) * count
    ids = np.frombuffer(record, np.int64, unnamed + names, _HEADER.size)
    numbers = np.frombuffer(record, np.float32, features + attributes, _HEADER.size + ids.nbytes)
    ends = np.frombuffer(record, np.uint8, offset=len(record) - 2 * count)
    op, src, dst, kind = ends[:count], ids[:count], ids[count : 2 * count], ends[count:]
    rest = numbers[:features], numbers[features:], ids[2 * count : unnamed], ids[unnamed:]
    return Batch(op, src, dst, kind, *rest)


def _with_ids(batch: Batch, updates: Updates, is_edge: Bools, schema: Schema) -> Batch:
    """So far its ids are only their types."""
    src = as_ids("src", updates.src, batch.src, np.ones_like(is_edge), schema)
    if updates.dst is None:
        return batch._replace(src=src.ids, names=src.words)
    dst = as_ids("dst", updates.dst, batch.dst, is_edge, schema)
    batch = batch._replace(src=src.ids, dst=dst.ids)
    is_of_dst = np.tile([False, True], len(is_edge)).repeat(word_counts(ends_of(batch).ids, schema))
    names = np.empty(len(is_of_dst), np.int64)
    names[~is_of_dst], names[is_of_dst] = src.words, dst.words
    return batch._replace(names=names)


def _require_names(batch: Batch, schema: Schema) -> None:
    is_edge = are_edges(batch.op)
    refuse_rows(~is_edge & (batch.dst != 0), "this op has no dst")
    is_end = np.column_stack([np.ones_like(is_edge), is_edge]).ravel()
    require_named(NamedIds(ends_of(batch).ids.compress(is_end), batch.names), schema)


def _plain_columns(
    updates: Updates, src: NDArray[Any], dst: NDArray[Any], is_edge: Bools, schema: Schema
) -> tuple[Int64s, Int64s, Bytes]:
    if updates.type is not None:
        names = as_coded("type", unmasked("type", updates.type, ~is_edge), len(src))
        type_numbers(names, ~is_edge, vertex_type_number, schema)
    if isinstance(updates.kind, str | tuple) and not all(map(_is_integer, updates.kind)):
        raise InvalidInput(NO_EDGE_TYPES)
    if updates.kind is None and schema.needs_kinds:
        refuse_rows(is_edge, NEEDS_KIND)
    given = 0 if updates.kind is None else unmasked("kind", updates.kind, is_edge)
    kind = _of_edges(repeated_integers("kind", given, len(src)), is_edge)
    require_range("src", src, MAX_ID)
    require_range("dst", dst, MAX_ID)
    require_range("kind", kind, KINDS - 1)
    return src.astype(np.int64), dst.astype(np.int64), kind.astype(np.uint8)


def _of_edges(column: NDArray[Any], is_edge: Bools) -> NDArray[Any]:
    """With 0 in the other rows. It may be the same array."""
    return column if np.count_nonzero(is_edge) == len(column) else column * is_edge


def _is_integer(value: object) -> bool:
    return isinstance(value, int | np.integer)


def _typed_columns(
    updates: Updates, src: NDArray[Any], dst: NDArray[Any], is_edge: Bools, schema: Schema
) -> tuple[Int64s, Int64s, Bytes]:
    kinds, names = (
        as_coded("kind", unmasked("kind", updates.kind, is_edge), len(src)),
        as_coded("type", unmasked("type", updates.type, ~is_edge), len(src)),
    )
    kind = type_numbers(kinds, is_edge, edge_type_number, schema)
    types = type_numbers(names, ~is_edge, vertex_type_number, schema)
    require_range("src", src, MAX_TYPED_ID, TYPED_ID_ADVICE)
    require_range("dst", dst, MAX_TYPED_ID, TYPED_ID_ADVICE)
    src_types, dst_types = _types_of_ends(kind, is_edge, schema)
    return (
        src.astype(np.int64) | (src_types + types) << TYPE_SHIFT,
        dst.astype(np.int64) | dst_types << TYPE_SHIFT,
        kind,
    )


def _types_of_ends(kind: Bytes, is_edge: Bools, schema: Schema) -> tuple[Int64s, Int64s]:
    """They are 0 in rows that are not edges."""
    if not is_edge.any():
        return np.zeros(len(kind), np.int64), np.zeros(len(kind), np.int64)
    tables = type_tables(schema)
    return tables.src_types.take(kind) * is_edge, tables.dst_types.take(kind) * is_edge


def _require_types(batch: Batch, schema: Schema) -> None:
    is_edge, types = are_edges(batch.op), batch.src >> TYPE_SHIFT
    refuse_rows(batch.kind >= np.where(is_edge, len(schema.edge_types), 1), "no such edge type")
    require_range("type", types, len(schema.vertex_types) - 1)
    src_types, dst_types = _types_of_ends(batch.kind, is_edge, schema)
    is_wrong = (types * is_edge != src_types) | (batch.dst >> TYPE_SHIFT != dst_types)
    refuse_rows(is_wrong, "the ends are not of the edge's types")


def _features(given: Rows | None, batch: Batch, schema: Schema) -> Float32s:
    wanted = batch.op == _SET_FEATURES
    if given is None:
        refuse_rows(wanted, "op 2 needs features")
        return np.zeros(0 if schema.is_typed else (0, schema.width), np.float32)
    values, left_out = _numbers("features", given, wanted, batch, schema)
    _require_bounded("features", values, batch, schema)
    if left_out is not None:
        values[left_out] = KEPT
    return values if schema.is_typed else values.reshape(np.count_nonzero(wanted), schema.width)


def _attributes(given: Rows | None, batch: Batch, schema: Schema) -> Float32s:
    if given is None:
        if not schema.attribute_width:
            return NO_ATTRIBUTES
        given = np.zeros((len(batch.op), 0))
    values, _ = _numbers("attributes", given, batch.op <= _REMOVE_EDGE, batch, schema)
    return _sound_attributes(values, batch, schema)


def _times(given: Times | None, op: Bytes, schema: Schema) -> Int64s:
    if schema.has_times:
        return as_times("time", given, len(op), op <= _REMOVE_EDGE)
    if given is not None:
        raise InvalidInput(NO_KEEP)
    return NO_TIMES


def _widths(name: str, batch: Batch, schema: Schema) -> Int64s:
    return (feature_widths if name == "features" else attribute_widths)(batch, schema)


def _numbers(
    name: str, given: Rows, wanted: Bools, batch: Batch, schema: Schema
) -> tuple[Float32s, Bools | None]:
    """Those of the `wanted` rows, flat and at their types' widths, and any that were left out."""
    rows = as_rows(name, unmasked(name, given, wanted), len(wanted))
    found = rows.widths if isinstance(rows, Ragged) else rows.shape[1]
    due = schema.width if name == "features" and not schema.is_typed else None
    if not isinstance(rows, Ragged) and found == due:
        return _flat(rows, wanted), None
    widths = _widths(name, batch, schema)
    if not (is_wrong := (widths != found) & wanted).any():
        return _flat(rows, wanted), None
    each = np.broadcast_to(found, len(wanted))
    if name == "features":
        types = batch.src >> TYPE_SHIFT if schema.is_typed else 0
        is_wrong &= each != type_tables(schema).x_widths[types]
    if is_wrong.any():
        row = int(np.argmax(is_wrong))
        explain = _wrong_features if name == "features" else _wrong_attributes
        raise InvalidRow(row, explain(int(each[row]), int(widths[row]), batch, row, schema))
    runs = np.column_stack([each, widths - each])[wanted]
    left_out = np.tile([False, True], len(runs)).repeat(runs.ravel())
    values = np.zeros(len(left_out), np.float32)
    values[~left_out] = _flat(rows, wanted)
    return values, left_out


def _flat(rows: NDArray[Any] | Ragged, wanted: Bools) -> Float32s:
    if not isinstance(rows, Ragged) and rows.dtype == np.float32:
        return rows.compress(wanted, 0).reshape(-1)
    with np.errstate(over="ignore"):  # what overflows becomes infinite, and is refused later
        if not isinstance(rows, Ragged):
            return rows[wanted].astype(np.float32, copy=False).reshape(-1)
        has_others = rows.widths[~wanted].any()
        values = rows.values[wanted.repeat(rows.widths)] if has_others else rows.values
        return values.astype(np.float32)


def _wrong_features(found: int, due: int, batch: Batch, row: int, schema: Schema) -> str:
    type = int(batch.src[row] >> TYPE_SHIFT) if schema.is_typed else 0
    whose = f" for type {schema.type_names[type]!r}" if schema.is_typed else ""
    advice = width_advice(schema, type)
    return f"features have width {found}, but the model takes {due}{whose}{advice}"


def _wrong_attributes(found: int, due: int, batch: Batch, row: int, schema: Schema) -> str:
    edges = "edges"
    if schema.is_typed:
        edges = f"edges of type {triple(schema.edge_types[batch.kind[row]])!r}"
    if not due:
        return f"the model uses no attributes of {edges}, so these would be lost: leave them out"
    if found:
        return f"attributes have width {found}, but the model takes {due} for {edges}"
    advice = "its edge_weight or edge_attr"
    if batch.op[row] == _REMOVE_EDGE:
        advice = "those that the copy was added with"
    return f"the model takes {due} attribute{'s' * (due > 1)} for {edges}: give {advice}"


def _sound_attributes(values: Float32s, batch: Batch, schema: Schema) -> Float32s:
    """A copy without -0.0, so that attributes which are equal have equal bits."""
    _require_bounded("attributes", values, batch, schema)
    if schema.weighted_kinds and values.min(initial=0) < 0:
        widths = attribute_widths(batch, schema)
        firsts = values.take(widths.cumsum() - widths, mode="clip")
        is_weight = type_tables(schema).is_weighted.take(batch.kind) & (widths > 0)
        refuse_rows(is_weight & (firsts < 0), "the model takes no edge weight below 0")
    return values + np.float32(0)


def _require_bounded(
    name: str, values: Float32s, batch: Batch, schema: Schema, *, may_be_kept: bool = False
) -> None:
    sizes = np.abs(values)
    if not sizes.size or sizes[sizes.argmax()] <= schema.feature_limit:  # that finds any NaN
        return
    within = sizes <= schema.feature_limit
    if may_be_kept and (within := within | are_kept(values)).all():
        return
    place, widths = int(np.argmin(within)), _widths(name, batch, schema)
    row = int(np.searchsorted(widths.cumsum(), place, side="right"))
    column, value = place - widths[:row].sum(), values[place]
    if not np.isfinite(value):
        raise InvalidRow(row, f"{name} must be finite, but column {column} is {value} as a float32")
    raise InvalidRow(
        row,
        f"{name} must be at most {schema.feature_limit:g} in magnitude, but column {column} "
        f"is {value!s}: scale it, or raise the limit: "
        "--feature-limit for a new cluster, or feature_limit= in Python",
    )

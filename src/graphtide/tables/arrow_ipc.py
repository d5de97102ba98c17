"""Reading an Arrow IPC stream that is not trusted, in bounded memory.

A few bytes of Arrow can stand for very many: fields may share a name, buffers may be compressed,
nulls need no buffer at all, and dictionaries and views repeat a value. PyArrow allocates whatever
they ask for. So the messages are measured before it sees them, and the columns before it decodes
them. The numbers of fields are those of Arrow's Message.fbs and Schema.fbs.
"""

import struct
from collections.abc import Callable, Collection, Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from graphtide.protocol.errors import InvalidInput
from graphtide.tables.casts import is_time
from graphtide.tables.column_choices import is_unnamed_index
from graphtide.tables.flatbuffers import FlatbufferTable, root

MAX_SCHEMA_BYTES = 4_000_000  # of names and other metadata, counted each time that they are used
MAX_DECODED_BYTES = 128_000_000

# Roughly what each takes.
_FIELD_BYTES, _ARRAY_BYTES, _VALUE_BYTES = 128, 256, 8

_NAMES_SHOWN = 6

_CONTINUATION = -1
_SCHEMA, _DICTIONARY, _RECORD_BATCH = 1, 2, 3
_TIMESTAMP, _UNION = 10, 14  # the types that hold a string or a vector
_OLD_COMPRESSION = b"ARROW:experimental_compression"  # before 1.0, it was named in the metadata
_UNREADABLE = (pa.ArrowException, OSError, ValueError, struct.error)

_STRINGS = pa.StringArray | pa.LargeStringArray | pa.BinaryArray | pa.LargeBinaryArray
_STRING_VIEWS = pa.StringViewArray | pa.BinaryViewArray


def read_stream(
    body: bytes,
    columns: Collection[str],
    max_rows: int,
    *,
    must_be_plain: bool = False,
    of_others: Callable[[pa.Table], pa.Table] | None = None,
) -> pa.Table:
    """Those of the `columns` that it has, checked. The others keep only their names, as nulls.

    `of_others` may choose some of those to keep whole instead.
    A plain stream has no compression and no dictionaries. Raises `InvalidInput`.
    """
    try:
        claims = _Claims()
        for message, buffers in _messages(body):
            claims.add(message, buffers)
        if must_be_plain and not claims.is_plain:
            raise InvalidInput("send Arrow without compression and without dictionaries")
        if claims.rows > max_rows:
            raise InvalidInput(
                f"there are {claims.rows:,} rows, and the limit is {max_rows:,}: split it"
            )
        table = pa.ipc.open_stream(body).read_all()
        table.validate()
        table = _narrowed(table, columns, of_others or _emptied)
        held = (
            x
            for name, x in zip(table.column_names, table.columns, strict=True)
            if x.type != pa.null() or _is_among(name, columns)
        )
        chunks = (chunk for each in held for chunk in each.chunks)
        _require_room(sum(map(_decoded_bytes, chunks)))
        table.validate(full=True)
        if len(table) != claims.rows:
            raise InvalidInput(f"it has {claims.rows:,} rows, of which {len(table):,} can be read")
    except InvalidInput:
        raise
    except _UNREADABLE as error:
        raise InvalidInput(f"it is not an Arrow IPC stream: {error}") from error
    return table


def _is_among(name: str, columns: Collection[str]) -> bool:
    return name in columns or name.strip().lower() in columns


def _emptied(table: pa.Table) -> pa.Table:
    """Times keep their type, by which an unnamed index is judged."""
    nulls = pa.nulls(len(table))
    cells = [
        x if is_unnamed_index(name) and is_time(x.type) else nulls
        for name, x in zip(table.column_names, table.columns, strict=True)
    ]
    return pa.Table.from_arrays(cells, table.column_names)


def _narrowed(
    table: pa.Table, columns: Collection[str], of_others: Callable[[pa.Table], pa.Table]
) -> pa.Table:
    is_wanted = [_is_among(name, columns) for name in table.column_names]
    if is_wanted and all(is_wanted):
        return table
    unused = table.select(np.flatnonzero(np.logical_not(is_wanted)).tolist())
    others = of_others(unused)
    if len(table) and not any(is_wanted):  # a table that is built of no columns has no rows
        raise InvalidInput(
            f"none of its columns {table.column_names!s:.200} is one that is read, "
            f"such as {', '.join(list(columns)[:_NAMES_SHOWN])}: rename them"
        )
    table = table.select(np.flatnonzero(is_wanted).tolist())
    return pa.Table.from_arrays(
        table.columns + others.columns,
        table.column_names + others.column_names,
        metadata=table.schema.metadata,
    )


def _messages(body: bytes) -> Iterator[tuple[FlatbufferTable, memoryview]]:
    """Each with the bytes of its buffers."""
    rest = memoryview(body)
    while rest:
        [length], rest = struct.unpack_from("<i", rest), rest[4:]
        if length == _CONTINUATION:
            [length], rest = struct.unpack_from("<i", rest), rest[4:]
        if not length:
            break
        message = root(rest[: _size(length)])
        end = length + _size(message.number(3, "<q"))
        yield message, rest[length:end]
        rest = rest[end:]
    if bytes(rest).strip(b"\0\r\n"):
        raise InvalidInput("more follows the end of the Arrow stream, and would not be read")


class _Claims:
    """What a stream's messages would have PyArrow allocate. Raises as soon as that is too much."""

    def __init__(self) -> None:
        self.rows = 0
        self.is_plain = True
        self._schema_bytes = 0
        self._array_bytes = 0
        self._dictionary_bytes = 0

    def add(self, message: FlatbufferTable, buffers: memoryview) -> None:
        self._add_metadata(message, 4)
        kind, header = message.number(1, "B"), message.table(2)
        if header and kind == _SCHEMA:
            self._add_schema(header)
        elif _OLD_COMPRESSION in bytes(message.data):
            raise InvalidInput("it is compressed as Arrow was before version 1.0")
        elif header and kind == _RECORD_BATCH:
            self.rows += _size(header.number(0, "<q"))
            # A batch may get a copy of the dictionaries, if they have grown.
            self._array_bytes += self._batch_bytes(header, buffers) + self._dictionary_bytes
        elif header and kind == _DICTIONARY and (batch := header.table(1)):
            self.is_plain = False
            values = sum(_size(length) for length, _ in batch.structs(1, "<qq"))
            self._dictionary_bytes += self._batch_bytes(batch, buffers) + _VALUE_BYTES * values
        else:
            raise ValueError("a message is neither a schema nor a batch")
        _require_room(self._array_bytes + self._dictionary_bytes)

    def _add_schema(self, schema: FlatbufferTable) -> None:
        self._add_metadata(schema, 2)
        parents = [(schema, 1)]
        while parents:
            parent, children = parents.pop()
            for field in parent.tables(children):
                self._add_to_schema(field.length(0))
                if field.number(2, "B") in (_TIMESTAMP, _UNION) and (details := field.table(3)):
                    self._add_to_schema(details.length(1))
                self._add_metadata(field, 6)
                parents.append((field, 5))

    def _add_metadata(self, owner: FlatbufferTable, field: int) -> None:
        for pair in owner.tables(field):
            self._add_to_schema(pair.length(0) + pair.length(1))

    def _add_to_schema(self, text_bytes: int) -> None:
        self._schema_bytes += _FIELD_BYTES + text_bytes
        if self._schema_bytes > MAX_SCHEMA_BYTES:
            raise InvalidInput(f"its schema would take more than {MAX_SCHEMA_BYTES:,} bytes")

    def _batch_bytes(self, batch: FlatbufferTable, buffers: memoryview) -> int:
        is_compressed = batch.table(3) is not None
        self.is_plain &= not is_compressed
        buffers_of_views = sum(_size(count) for [count] in batch.structs(4, "<q"))
        total = _ARRAY_BYTES * (batch.length(1) + buffers_of_views)
        for offset, length in batch.structs(2, "<qq"):
            total += _size(length)
            if is_compressed and length:  # it begins with its full length, or else with -1
                total += max(0, struct.unpack_from("<q", buffers, _size(offset))[0])
        return total


def _size(claimed: int) -> int:
    if claimed < 0:
        raise ValueError(f"a size is {claimed}")
    return claimed


def _require_room(size_bytes: int) -> None:
    if size_bytes > MAX_DECODED_BYTES:
        raise InvalidInput(f"it would take more than {MAX_DECODED_BYTES:,} bytes: split it")


def _decoded_bytes(array: pa.Array) -> int:
    """At most, once each value is written out wherever it is repeated."""
    if isinstance(array, pa.ExtensionArray):
        return _decoded_bytes(array.storage)
    if isinstance(array, pa.DictionaryArray):
        within = len(array) * _largest_bytes(array.dictionary)
    elif isinstance(array, pa.RunEndEncodedArray):
        within = len(array) * _largest_bytes(array.values)
    elif isinstance(array, pa.ListViewArray | pa.LargeListViewArray):
        values = np.abs(np.asarray(array.sizes), dtype=float).sum()
        within = int(values) * max(_VALUE_BYTES, _largest_bytes(array.values))
    elif isinstance(array, pa.ListArray | pa.LargeListArray | pa.FixedSizeListArray):
        within = _decoded_bytes(array.values)
    elif isinstance(array, pa.StructArray | pa.UnionArray):
        raise InvalidInput(f"a column may not have the type {array.type}")
    else:
        within = int(_string_lengths(array).sum())
    return _VALUE_BYTES * len(array) + within


def _largest_bytes(array: pa.Array) -> int:
    """At most, of any one value."""
    if array.type.num_fields or isinstance(array, pa.ExtensionArray | pa.DictionaryArray):
        return _decoded_bytes(array)
    _require_room(_decoded_bytes(array))  # or merely checking them would take too long
    return int(_string_lengths(array).max(initial=0))


def _string_lengths(array: pa.Array) -> NDArray[Any]:
    """Empty if it holds no strings. They are yet to be checked, so they are summed as floats."""
    lengths: Any = []
    if len(array) and isinstance(array, _STRING_VIEWS):  # each is 16 bytes, and its length first
        lengths = np.frombuffer(array.buffers()[1], np.int32, 4 * len(array))[::4]
    elif isinstance(array, _STRINGS) or pa.types.is_fixed_size_binary(array.type):
        _require_room(_VALUE_BYTES * len(array))
        lengths = pc.binary_length(array).fill_null(0)
    return np.asarray(np.abs(lengths, dtype=float))

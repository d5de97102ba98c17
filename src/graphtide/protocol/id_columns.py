"""A caller's ids as the engine's, where some types have ids that are text.

Whole columns are converted at once. Cells are looked at one by one only to name the one at fault,
or if they are not all `str` or all `UUID`. Arrow is imported only if it was given.
"""

import binascii
from collections.abc import Callable, Sequence, Sized
from contextlib import suppress
from numbers import Integral
from typing import Any, NamedTuple
from uuid import UUID

import numpy as np
from numpy.typing import ArrayLike, NDArray

from graphtide.protocol.arrays import Bools, Bytes, Int64s
from graphtide.protocol.columns import (
    as_array,
    as_integers,
    refuse_rows,
    require_length,
    require_range,
    unmasked,
)
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import MAX_TEXT_BYTES, NamedIds, from_text, starts_of, text_table

TYPED_ID_ADVICE = " (2^56 - 1), as ids are in a graph with types: export it with text_ids"

_UUID_DASHES = [8, 13, 18, 23]
_UUID_DIGITS = np.insert(np.arange(32), [8, 12, 16, 20], 0)  # that each letter shows

_Text = tuple[Bytes, Int64s, Int64s]  # some bytes, and where each id starts there, and its length


class UntypedIds:
    """A column from a source that does not say which rows are integers, such as a text file."""

    def __init__(self, cells: Any, integers: Callable[[Bools], NDArray[Any]]) -> None:
        """`integers` gives one for each row, and fails only for those that it is asked for."""
        self.cells, self.integers = cells, integers

    def __len__(self) -> int:
        return len(self.cells)

    def __array__(self, dtype: object = None, copy: object = None) -> NDArray[Any]:
        """Where all are integers."""
        return self.integers(np.ones(len(self), np.bool_))


class CheckedIds:
    """What `check_ids` has given, to be read without another check."""

    def __init__(self, rows: Int64s) -> None:
        self.rows = rows

    def __len__(self) -> int:
        return len(self.rows)


Ids = ArrayLike | Sequence[int | str | UUID] | UntypedIds | CheckedIds


class _Cells(NamedTuple):
    """Those of a column, in Python or in Arrow."""

    objects: list[Any] | tuple[Any, ...] | None
    arrow: Any = None


def count_ids(name: str, values: Any) -> int:
    """Raises `InvalidInput` if it is no column."""
    is_column = isinstance(values, Sized) and getattr(values, "ndim", 1) == 1
    if not is_column or isinstance(values, str | bytes | set | frozenset | dict):
        raise InvalidInput(f"{name} must be a list or an array of ids, not {values!r:.40}")
    return len(values)


def as_ids(name: str, values: Any, types: Int64s, needed: Bools, schema: Schema) -> NamedIds:
    """`types` has each row's, where an id has it. Rows that are not `needed` keep just that."""
    require_length(name, count_ids(name, values), len(types))
    is_text, is_integer = needed, None
    if len(schema.text_types) < len(schema.type_names):
        is_text = needed & text_table(schema).take(types >> TYPE_SHIFT)
        is_integer = needed & ~is_text
    named = NamedIds(types)
    if isinstance(values, UntypedIds):
        cells = values.cells
    else:
        cells = values = unmasked(name, values, needed)
    if is_text.any():
        named = _named(name, _cells_of(name, cells), is_text, types)
    if is_integer is None or not is_integer.any():
        return named
    integers = _integers(name, values, is_integer) * is_integer
    require_range(name, integers, MAX_TYPED_ID, TYPED_ID_ADVICE)
    return named._replace(ids=named.ids | integers.astype(np.int64))


def holds_text(name: str, values: Any) -> bool:
    """Whether a column begins with text."""
    if not count_ids(name, values):
        return False
    objects, arrow = _cells_of(name, values)
    return (
        is_text_type(arrow.type) if objects is None else isinstance(objects[0], str | bytes | UUID)
    )


def not_text(name: str, found: object) -> str:
    return f"{name} must be text or a UUID, as the graph's ids are, not {found}"


def _cells_of(name: str, values: Any) -> _Cells:
    if isinstance(values, list | tuple):
        return _Cells(values)
    is_arrow = hasattr(values, "__arrow_c_array__") or hasattr(values, "__arrow_c_stream__")
    if not is_arrow or isinstance(getattr(values, "dtype", None), np.dtype):
        return _Cells(as_array(name, values).tolist())
    import pyarrow as pa

    try:
        column = pa.array(values) if hasattr(values, "__arrow_c_array__") else None
        column = pa.chunked_array(values).combine_chunks() if column is None else column
        return _Cells(None, column.dictionary_decode() if hasattr(column, "indices") else column)
    except (pa.ArrowException, TypeError, ValueError) as error:
        raise InvalidInput(f"{name} cannot be read as a column: {error}") from error


def _named(name: str, cells: _Cells, is_text: Bools, types: Int64s) -> NamedIds:
    if cells.objects is None:
        text, starts, lengths = _from_arrow(name, cells.arrow, is_text)
    else:
        text, starts, lengths = _from_objects(name, cells.objects, is_text)
    lengths = lengths * is_text
    if (is_bad := is_text & ((lengths == 0) | (lengths > MAX_TEXT_BYTES))).any():
        row = int(np.argmax(is_bad))
        raise InvalidRow(row, f"{name} has {lengths[row]} bytes, not 1 to {MAX_TEXT_BYTES}")
    keys, words = from_text(text, starts, lengths)
    return NamedIds(keys | types, words)


def _from_objects(name: str, cells: list[Any] | tuple[Any, ...], is_text: Bools) -> _Text:
    with suppress(TypeError, UnicodeEncodeError):
        text = np.frombuffer("\0".join([*cells, ""]).encode(), np.uint8)
        if len(ends := np.flatnonzero(text == 0)) == len(cells):
            starts = np.append(0, ends[:-1] + 1)
            return text, starts, ends - starts
    if {*map(type, cells)} == {UUID}:
        return _from_uuids(b"".join([cell.int.to_bytes(16) for cell in cells]))
    rows = enumerate(zip(cells, is_text.tolist(), strict=True))
    encoded = [text_in(name, cell, row) if is_due else b"" for row, (cell, is_due) in rows]
    lengths = np.fromiter(map(len, encoded), np.int64, len(encoded))
    return np.frombuffer(b"".join(encoded), np.uint8), starts_of(lengths), lengths


def text_in(name: str, cell: object, row: int = 0) -> bytes:
    """The UTF-8 of one id, of any length. Raises `InvalidRow`."""
    try:
        if isinstance(cell, str | UUID):
            return (cell if isinstance(cell, str) else str(cell)).encode()
        if isinstance(cell, bytes):
            return cell.decode().encode()
    except UnicodeError:
        raise InvalidRow(row, f"{name} is not UTF-8: {cell!r:.40}") from None
    found = f"the integer {cell}" if isinstance(cell, Integral) else f"{cell!r:.40}"
    raise InvalidRow(row, f"{name} is null" if cell is None else not_text(name, found))


def _from_arrow(name: str, column: Any, is_text: Bools) -> _Text:
    import pyarrow as pa

    if column.null_count:
        refuse_rows(is_text & np.asarray(column.is_null()), f"{name} is null")
    count = len(column)
    if not is_text_type(column.type):
        raise InvalidRow(int(np.argmax(is_text)), not_text(name, column.type))
    if _is_uuid(column.type):
        return _from_uuids(column.storage.buffers()[1][16 * column.storage.offset :][: 16 * count])
    try:
        column = column if pa.types.is_string(column.type) else column.cast(pa.large_string())
        column.validate(full=True)
    except pa.ArrowInvalid:
        return _from_objects(name, column.cast(pa.large_binary()).to_pylist(), is_text)
    _, offsets, content = column.buffers()
    kind = np.dtype(np.int32 if pa.types.is_string(column.type) else np.int64)
    bounds = np.frombuffer(offsets, kind, count + 1, kind.itemsize * column.offset).astype(np.int64)
    text = np.frombuffer(content or b"", np.uint8)[bounds[0] : bounds[-1]]
    return text, bounds[:-1] - bounds[0], np.diff(bounds)


def _from_uuids(raw: bytes) -> _Text:
    count = len(raw) // 16
    return uuid_texts(np.frombuffer(raw, np.uint8)), 36 * np.arange(count), np.full(count, 36)


def uuid_texts(uuids: Bytes) -> Bytes:
    """The 36 letters for each 16 bytes."""
    digits = np.frombuffer(binascii.hexlify(uuids.data), np.uint8).reshape(-1, 32)
    texts = digits.take(_UUID_DIGITS, axis=1)
    texts[:, _UUID_DASHES] = ord("-")
    return texts.ravel()


def is_text_type(found: Any) -> bool:
    """Whether a column of this type of Arrow's may hold such ids."""
    found = found.value_type if hasattr(found, "index_type") else found
    return _is_uuid(found) or str(found).removeprefix("large_").removesuffix("_view") in (
        "string",
        "binary",
    )


def _is_uuid(found: Any) -> bool:
    return getattr(found, "extension_name", "") == "arrow.uuid"


def _integers(name: str, values: Any, needed: Bools) -> NDArray[Any]:
    if isinstance(values, UntypedIds):
        return values.integers(needed)
    if needed.all() or getattr(getattr(values, "dtype", None), "kind", "") in ("i", "u"):
        return as_integers(name, values)
    cells = _cells_of(name, values)
    objects = cells.arrow.to_pylist() if cells.objects is None else cells.objects
    own = [cell if is_due else 0 for cell, is_due in zip(objects, needed.tolist(), strict=True)]
    is_wrong = [not isinstance(cell, Integral) or isinstance(cell, bool) for cell in own]
    refuse_rows(np.array(is_wrong), f"{name} must be an integer, as the ids of this type are")
    return as_integers(name, own)

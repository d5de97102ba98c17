"""The types in which other tools store integers and lists of numbers, as the plain ones.

No cast changes a value. So floats are never ids: they may have been rounded already.
"""

import re
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphtide.protocol.arrays import Bools
from graphtide.protocol.columns import Ragged, advice_on_strings
from graphtide.protocol.errors import InvalidInput, InvalidRow

TEXT = (pa.string(), pa.large_string(), pa.string_view())
LISTS = pa.ListType | pa.LargeListType | pa.FixedSizeListType

_LIST_VIEWS = pa.ListViewType | pa.LargeListViewType
_SPARK_VECTOR = ["type", "size", "indices", "values"]
# pandas writes the integers of a column with gaps as 7.0. Up to 15 digits, those are exact.
# But 7.000 is seven thousand in much of Europe.
_INTEGER = r"^(\d{1,19}|\d{1,15}\.00?)$"
_NUMBER = r"(?i)^[-+]?((\d+\.?\d*|\.\d+)(e[-+]?\d+)?|nan|inf(inity)?)$"


def plain(values: pa.Array) -> pa.Array:
    """Without dictionaries, views and extensions, which many of Arrow's functions do not take."""
    if pa.types.is_dictionary(values.type):
        return plain(values.dictionary).take(values.indices)
    if isinstance(values, pa.ExtensionArray) and not _is_permuted(values.type):
        return plain(values.storage)
    return values.cast(pa.large_string()) if values.type == pa.string_view() else values


def is_time(found: pa.DataType) -> bool:
    is_period = getattr(found, "extension_name", "") == "pandas.period"
    return bool(is_period or pa.types.is_timestamp(found) or pa.types.is_date(found))


def not_integers(name: str, found: pa.DataType) -> str | None:
    """Why a column of this type is refused, if it is."""
    cell = _plain_type(found)
    if pa.types.is_integer(cell) or pa.types.is_decimal(cell) or cell in TEXT:
        return None
    if pa.types.is_floating(cell):
        advice = (
            ". Cast it to int64, unless it has been rounded "
            "(in pandas, give a column with gaps the dtype Int64)"
        )
    else:
        is_bytes = pa.types.is_binary(cell) or pa.types.is_fixed_size_binary(cell)
        advice = advice_on_strings(name) if is_bytes else ". Cast it to int64"
    return f"{name} must hold integers, not {found}{advice}"


def not_numbers(name: str, found: pa.DataType) -> str | None:
    """Why features or attributes of this type are refused, if they are."""
    row = _plain_type(found)
    is_list = isinstance(row, LISTS | _LIST_VIEWS)
    cell = _plain_type(row.value_type) if is_list else row
    is_number = _is_number(cell) or pa.types.is_null(cell)
    if (is_number and (is_list or name == "attributes")) or cell in TEXT or _is_spark_vector(row):
        return None
    return f"{name} must hold lists of numbers, not {found}. Cast it to a list of float32"


def as_integers(name: str, column: pa.Array, needed: Bools) -> pa.Array:
    """Of a `plain` column. Raises `InvalidInput`, but only for a row that is `needed`."""
    if problem := not_integers(name, column.type):
        raise InvalidInput(problem)
    if pa.types.is_integer(column.type):
        return column
    text = pc.if_else(needed, pc.utf8_trim_whitespace(column.cast(pa.large_string())), None)
    if pa.types.is_decimal(column.type):
        text = pc.replace_substring_regex(text, r"\.0+$|^(0)E[-+]\d+$", r"\1")
    if not pc.all(pc.ascii_is_decimal(text), min_count=0).as_py() or _longest(text) > 19:
        if (row := _first_mismatch(text, _INTEGER)) is not None:
            cell = text[row].as_py()
            advice = advice_on_strings(name) if any(map(str.isalpha, cell)) else ""
            if advice and re.match(_NUMBER, cell):  # a spreadsheet's E+ has lost digits for good
                advice = ". With NumPy, save it with fmt='%d'" * ("e+" in cell)
            raise InvalidRow(row, f"{name} must hold integers from 0, not {cell[:40]!r}{advice}")
        text = pc.replace_substring_regex(text, r"\.0+$", "")
    return text.cast(pa.uint64())


def as_rows(name: str, column: pa.Array, widest: int) -> Ragged:
    """Of a `plain` column. A null is a row of no numbers, and a null among numbers is NaN."""
    if problem := not_numbers(name, column.type):
        raise InvalidInput(problem)
    if _is_spark_vector(column.type):
        return _dense(name, column, widest)
    if column.type in TEXT:  # such as [1, 2], {1,2} or 1 2
        # Parentheses need a comma to make a tuple: an accountant's (3.5) is negative.
        text = pc.utf8_trim(column, "[]{} \t\r\n")
        text = pc.replace_substring_regex(text, r"(?s)^\(\s*(.*,.*?)\s*\)$", r"\1")
        column = pc.split_pattern_regex(pc.if_else(pc.equal(text, ""), None, text), r"\s*,\s*|\s+")
    if isinstance(column.type, LISTS | _LIST_VIEWS):
        widths = np.asarray(pc.list_value_length(column).fill_null(0), np.int64)
        values = plain(column.flatten())
    else:
        widths, values = np.asarray(column.is_valid()).astype(np.int64), column.drop_null()
    try:
        return Ragged(as_numbers(name, values).to_numpy(zero_copy_only=False), widths)
    except InvalidRow as bad:
        row = int(np.searchsorted(widths.cumsum(), bad.row, side="right"))
        raise InvalidRow(row, bad.reason) from None


def as_numbers(name: str, values: pa.Array) -> pa.Array:
    """Of a `plain` column with one number in each row."""
    if pa.types.is_floating(values.type) or pa.types.is_integer(values.type):
        return values
    if values.type in TEXT:
        values = pc.utf8_trim_whitespace(values)
    elif not _is_number(values.type) and not pa.types.is_null(values.type):
        raise InvalidInput(f"{name} must hold numbers, not {values.type}. Cast it to float32")
    with suppress(pa.ArrowInvalid):
        return values.cast(pa.float64())
    for word, number in ("false", "0"), ("true", "1"):
        values = pc.replace_substring_regex(values.cast(pa.large_string()), f"(?i)^{word}$", number)
    try:
        return values.cast(pa.float64())
    except pa.ArrowInvalid:
        row = _first_mismatch(values.cast(pa.large_string()), _NUMBER) or 0
        raise InvalidRow(
            row, f"{name} must hold numbers, not {values[row].as_py()!r:.40}"
        ) from None


def _plain_type(found: pa.DataType) -> pa.DataType:
    if pa.types.is_dictionary(found):
        return _plain_type(found.value_type)
    if isinstance(found, pa.BaseExtensionType) and not _is_permuted(found):
        return _plain_type(found.storage_type)
    return found


def _is_permuted(found: pa.DataType) -> bool:
    """A tensor whose numbers are not stored in the order in which they are shown."""
    order = list(getattr(found, "permutation", None) or ())
    return order != sorted(order)


def _is_number(cell: pa.DataType) -> bool:
    is_exact = pa.types.is_integer(cell) or pa.types.is_decimal(cell) or pa.types.is_boolean(cell)
    return bool(is_exact or pa.types.is_floating(cell))


def _is_spark_vector(found: pa.DataType) -> bool:
    if not pa.types.is_struct(found) or [each.name for each in found] != _SPARK_VECTOR:
        return False
    tag, size, indices, values = (each.type for each in found)
    are_lists = isinstance(indices, LISTS) and isinstance(values, LISTS)
    return are_lists and all(map(pa.types.is_integer, (tag, size, indices.value_type)))


def _dense(name: str, vectors: pa.StructArray, widest: int) -> Ragged:
    """Spark ML stores each vector as dense or as sparse, whichever is smaller."""
    tags, sizes, indices, values = vectors.flatten()
    given, is_sparse = as_rows(name, values, widest), np.asarray(tags.fill_null(1)) == 0
    widths = np.where(is_sparse, np.asarray(sizes.fill_null(0)), given.widths).astype(np.int64)
    rows = np.repeat(np.arange(len(widths)), given.widths)
    places = np.arange(len(rows)) - (given.widths.cumsum() - given.widths)[rows]
    listed = as_rows(name, indices.filter(is_sparse), widest)
    is_bad = (widths < 0) | (widths > widest)
    is_bad[is_sparse] |= listed.widths != given.widths[is_sparse]
    if not is_bad.any():
        places[is_sparse[rows]] = np.nan_to_num(listed.values, nan=-1)
        is_bad[rows[(places < 0) | (places >= widths[rows])]] = True
    if is_bad.any():
        reason = f"{name} is a vector of more than {widest} numbers, or has indices beyond its size"
        raise InvalidRow(int(np.argmax(is_bad)), reason)
    numbers = np.zeros(widths.sum())
    numbers[(widths.cumsum() - widths)[rows] + places] = given.values
    return Ragged(numbers, widths)


def _longest(text: pa.Array) -> int:
    return int(pc.max(pc.binary_length(text)).as_py() or 0)


def _first_mismatch(text: pa.Array, pattern: str) -> int | None:
    row = pc.index(pc.match_substring_regex(text, pattern), False).as_py()
    return None if row < 0 else int(row)

"""The columns of a table that we do not use, but must watch for marks of change and times."""

from collections.abc import Iterable, Iterator
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphtide.protocol.arrays import Bools
from graphtide.protocol.change_markers import Rule, complaint, rule_for
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.unused_times import (
    are_times,
    are_years_and_months,
    complaint_about_time,
    is_moment,
)

_TEXT = (pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary())


def watched_names(fields: Iterable[pa.Field], with_times: bool, within: str = "") -> Iterator[str]:
    """Those that could mark a row as deleted, or hold times. A struct's fields get dotted names."""
    for field in fields:
        if pa.types.is_struct(field.type):
            yield from watched_names(field.type, with_times, f"{within}{field.name}.")
        elif _is_watched(within + field.name, field.type, with_times):
            yield within + field.name


def watched(table: pa.Table, with_times: bool = False) -> pa.Table:
    """The columns that `watched_names` names."""
    while any(map(pa.types.is_struct, table.schema.types)):
        table = table.flatten()
    fields = enumerate(table.schema)
    return table.select([at for at, it in fields if _is_watched(it.name, it.type, with_times)])


def refuse_marked_rows(unused: pa.Table, adds_edge: Bools, sets_features: Bools) -> None:
    """Raise `InvalidRow` if one of these columns says that such a row should not be added."""
    table = watched(unused)
    for is_edge, rows in (True, adds_edge), (False, sets_features):
        for name, column in zip(table.column_names, table.columns, strict=True):
            rule = rule_for(name, is_edge)
            if rule and rows.any() and (is_marked := rows & _breaks(rule, column)).any():
                row = int(np.argmax(is_marked))
                cell = _as_text(column[row : row + 1].combine_chunks())[0].as_buffer()
                raise InvalidRow(row, complaint(name, bytes(cell).decode(errors="replace")))


def refuse_unused_times(unused: pa.Table, lacks_time: Bools, head: pa.Table | None = None) -> None:
    """Raise `InvalidInput` if one of these columns may have the times of those rows.

    A few cells can look like times by chance, so they are judged with the `head` of their file.
    """
    table, texts = watched(unused, with_times=True), list[tuple[str, pa.ChunkedArray]]()
    more = watched(head, with_times=True) if head and len(head) > len(unused) else pa.table({})
    for field, column in zip(table.schema, table.columns, strict=True):
        if _may_hold_times(field.type) and lacks_time.any():
            text = pa.chunked_array(map(_as_text, column.chunks)).filter(lacks_time)
            if is_moment(_value_type(field.type)) and text.null_count < len(text):
                raise InvalidInput(complaint_about_time(field.name))
            texts.append((field.name, text))
    for name in _with_times(texts):
        if name in _with_times([(x, _extended(text, more, x)) for x, text in texts]):
            raise InvalidInput(complaint_about_time(name))


def _with_times(texts: list[tuple[str, pa.ChunkedArray]]) -> Iterator[str]:
    yield from (name for name, text in texts if are_times(name, text))
    for (name, first), (_, second) in pairwise(texts):
        if are_years_and_months(name, first, second):
            yield name


def _extended(text: pa.ChunkedArray, more: pa.Table, name: str) -> pa.ChunkedArray:
    chunks = more[name].chunks if more.column_names.count(name) == 1 else ()
    return pa.chunked_array([*text.chunks, *(_as_text(x).cast(text.type) for x in chunks)])


def _is_watched(name: str, found: pa.DataType, with_times: bool = False) -> bool:
    if with_times and _may_hold_times(found):
        return True
    if pa.types.is_dictionary(found):
        found = found.value_type
    if isinstance(found, pa.BaseExtensionType):
        found = found.storage_type
    if (rule := rule_for(name)) is None:
        return False
    if pa.types.is_run_end_encoded(found):
        return not rule.is_for_words and _is_watched(name, found.value_type)
    if _is_bytes(found) and found not in _TEXT:  # such as a UUID
        return not rule.is_for_words
    is_scalar = pa.types.is_primitive(found) or pa.types.is_decimal(found)
    is_scalar = is_scalar and not pa.types.is_null(found) and not pa.types.is_interval(found)
    return found in _TEXT or (is_scalar and not rule.is_for_text)


def _may_hold_times(found: pa.DataType) -> bool:
    if is_moment(found := _value_type(found)) or found in _TEXT:
        return True
    types = pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal
    return any(each(found) for each in types)


def _value_type(found: pa.DataType) -> pa.DataType:
    is_coded = pa.types.is_dictionary(found) or pa.types.is_run_end_encoded(found)
    return found.value_type if is_coded else found


def _breaks(rule: Rule, column: pa.ChunkedArray) -> Bools:
    def matching(cells: pa.Array) -> pa.Array:
        return pc.match_substring_regex(_as_text(cells), rule.anchored)

    def in_chunk(cells: pa.Array) -> pa.Array:
        if cells.null_count == len(cells):
            return pa.nulls(len(cells), pa.bool_())
        if cells.type == pa.bool_():  # matching two cells is quicker than matching all
            cells = cells.dictionary_encode()
        if isinstance(cells, pa.DictionaryArray):
            return matching(cells.dictionary).take(cells.indices)
        return matching(cells)

    matches = pa.chunked_array(map(in_chunk, column.chunks), pa.bool_())
    return np.asarray(pc.not_equal(matches, rule.allows).fill_null(False))


def _as_text(cells: pa.Array) -> pa.Array:
    if isinstance(cells, pa.DictionaryArray):
        return _as_text(cells.dictionary).take(cells.indices)
    if isinstance(cells, pa.RunEndEncodedArray):
        return _as_text(pc.run_end_decode(cells))
    if isinstance(cells, pa.ExtensionArray):
        return _as_text(cells.storage)
    if pa.types.is_timestamp(cells.type):  # without its zone, which this machine may not know
        cells = cells.view(pa.timestamp(cells.type.unit))
    return cells.cast(pa.large_binary() if _is_bytes(cells.type) else pa.large_string())


def _is_bytes(found: pa.DataType) -> bool:
    is_plain = found in (pa.binary(), pa.large_binary(), pa.binary_view())
    return bool(is_plain or pa.types.is_fixed_size_binary(found))

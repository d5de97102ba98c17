"""Data frames as Arrow tables, with what pandas keeps outside their columns."""

from collections.abc import Collection
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from graphtide.protocol.errors import InvalidInput

_UNCONVERTIBLE = (pa.ArrowException, OverflowError, ValueError, TypeError)


class _Range(msgspec.Struct):
    name: str | int | None
    start: int
    stop: int
    step: int


class _PandasMetadata(msgspec.Struct):
    index_columns: list[str | _Range] = []


def as_table(given: Any, used: Collection[str]) -> pa.Table:
    """No column can stop it but one of the `used`, which are in lower case."""
    try:
        table = _converted(given, used)
    except _UNCONVERTIBLE as error:
        raise InvalidInput(f"this cannot be made an Arrow table: {error}") from error
    for name, ids in index_ranges(table.schema, len(table)).items():
        table = table.append_column(name, pa.array(np.arange(ids.start, ids.stop, ids.step)))
    return table


def index_ranges(columns: pa.Schema, rows: int) -> dict[str, range]:
    """An index of evenly spaced integers is no column: pandas notes only its ends.

    That note is copied to parts of the table too, so it counts only if it has the right length.
    """
    try:
        noted = (columns.metadata or {}).get(b"pandas", b"{}")
        indexes = msgspec.json.decode(noted, type=_PandasMetadata).index_columns
        ranges = {
            each.name: range(each.start, each.stop, each.step)
            for each in indexes
            if isinstance(each, _Range) and isinstance(each.name, str)
        }
        return {
            name: ids
            for name, ids in ranges.items()
            if name not in columns.names
            and len(ids) == rows
            and abs(ids.start) + abs(ids.stop) < 2**63
        }
    except (ValueError, OverflowError):  # the columns themselves can still be read
        return {}


def _converted(given: Any, used: Collection[str]) -> pa.Table:
    try:
        return pa.table(given)
    except _UNCONVERTIBLE:
        if not hasattr(given, "set_axis"):
            raise
    # A pandas column may mix types. As text, it can still be watched for marks of deletion.
    frame = given.copy(deep=False)
    for at, (name, cells) in enumerate(given.items()):
        if str(name).strip().lower() not in used:
            try:
                pa.array(cells)
            except _UNCONVERTIBLE:
                frame.isetitem(at, cells.map(str, na_action="ignore").astype(object))
    return pa.table(frame)

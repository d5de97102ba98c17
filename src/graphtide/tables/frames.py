"""Data frames as Arrow tables, with what pandas keeps outside their columns.

Of an index of evenly spaced integers, pandas notes only the ends. Arrow keeps that note when it
reorders the rows, so it is believed only of a live frame.
"""

from collections.abc import Callable, Collection, Mapping, Sized
from contextlib import suppress
from numbers import Integral
from typing import Any
from uuid import UUID

import msgspec
import numpy as np
import pyarrow as pa

from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.times import NO_TIME, as_times, time_in, time_text
from graphtide.tables.casts import is_time
from graphtide.tables.column_choices import ColumnChoices, is_unnamed_index
from graphtide.tables.column_refusals import how_to_ignore

# A frame's column of ids that has both. A row's type says which it must have.
MIXED_IDS = pa.struct([("text", pa.large_binary()), ("integer", pa.int64())])

_IDS = ("id", "src", "dst")
_UNCONVERTIBLE = (pa.ArrowException, OverflowError, ValueError, TypeError)


class _Range(msgspec.Struct):
    name: str | int | None
    start: int
    stop: int
    step: int


class _PandasMetadata(msgspec.Struct):
    index_columns: list[str | _Range] = []
    columns: list[dict[str, Any]] = []


def as_table(given: Any, choices: ColumnChoices) -> pa.Table:
    """No column's values can stop it, unless that is a field."""
    used = set(choices.fields) - choices.ignored_among(choices.fields)
    try:
        table = _converted(given, used, choices.has_text_ids)
    except _UNCONVERTIBLE as error:
        raise InvalidInput(f"this cannot be made an Arrow table: {error}") from error
    if not len(table) and not isinstance(given, Sized):
        raise InvalidInput(
            "this stream gave no rows, perhaps since an earlier call has used it up. Read it into "
            "a table first, as pyarrow.table(stream) does: that can be sent again"
        )
    ours = [name for name in table.column_names if name.strip().lower() in used]
    require_same_as_indexes(table, hidden_indexes(table.schema, len(table), ours), 0)
    for name, ids in index_ranges(table.schema, len(table)).items():
        if not _is_live(given):
            refuse_ranges([name] * (name.strip().lower() in used))
            continue
        table = table.append_column(name, pa.array(np.arange(ids.start, ids.stop, ids.step)))
    return table


def refuse_ranges(names: Collection[str]) -> None:
    """Raise `InvalidInput` if any column that is needed is only a note of its range."""
    for name in names:
        raise InvalidInput(
            f"{name} is no column, but pandas' note of its index's range, which is wrong if the "
            "rows were reordered since. Call reset_index() before the frame is saved or converted"
        )


def refuse_index_of_times(
    columns: pa.Schema, fields: Collection[str], choices: ColumnChoices
) -> None:
    """With `keep`, raise `InvalidInput` if edges have no time but an unnamed index of times."""
    if not choices.has_times or choices.ignores_the_rest or "time" in fields or "dst" not in fields:
        return
    for each in columns:
        if (
            is_time(each.type)
            and is_unnamed_index(each.name)
            and not choices.ignored_among([each.name])
        ):
            raise InvalidInput(
                "its unnamed index holds dates or times, but these edges have no time, so old ones "
                "would count as new. If they are theirs, name the index time. Otherwise "
                + how_to_ignore([each.name], choices.syntax)
            )


def index_ranges(columns: pa.Schema, rows: int) -> dict[str, range]:
    """The named ones that are only a note."""
    indexes = _indexes(columns, rows).items()
    return {name: x for name, x in indexes if isinstance(x, range) and name not in columns.names}


def hidden_indexes(columns: pa.Schema, rows: int, used: Collection[str]) -> dict[str, str | range]:
    """Those that have the name of a `used` column beside them: their values, or where they are."""
    indexes = _indexes(columns, rows).items()
    return {n: x for n, x in indexes if n in used and n != x and columns.names.count(n) == 1}


def require_same_as_indexes(
    table: pa.Table, hidden: Mapping[str, str | range], first_row: int
) -> None:
    """Raise `InvalidInput` if a column and an index of one name disagree."""
    for name, index in hidden.items():
        cells = table[index] if isinstance(index, str) else index[first_row:][: len(table)]
        is_same = isinstance(index, str) and table[name].equals(cells)
        if not is_same and not _are_equal(name, table[name].to_numpy(), np.asarray(cells)):
            raise InvalidInput(
                f"its column {name} and its index of that name differ: drop or rename one of them"
            )


def _are_equal(name: str, column: np.ndarray, index: np.ndarray) -> bool:
    """An index of times is often parsed from a column of text, which stays."""
    if name.strip().lower() in ("time", "at"):
        every_row = np.ones(len(column), bool)
        column, index = (as_times(name, each, len(each), every_row) for each in (column, index))
    return np.array_equal(column, index)


def _indexes(columns: pa.Schema, rows: int) -> dict[str, str | range]:
    """Those that have names. A range counts only if it has the right length.

    That is because pandas' note is copied to parts of the table too.
    """
    found: dict[str, str | range] = {}
    if not (noted := (columns.metadata or {}).get(b"pandas")):
        return found
    try:
        metadata = msgspec.json.decode(noted, type=_PandasMetadata)
        for index in metadata.index_columns:
            if isinstance(index, _Range):
                ids = range(index.start, index.stop, index.step)
                fits = len(ids) == rows and abs(ids.start) + abs(ids.stop) < 2**63
                if fits and isinstance(index.name, str):
                    found[index.name] = ids
            elif columns.names.count(index) == 1:
                names = (x.get("name") for x in metadata.columns if x.get("field_name") == index)
                found |= {name: index for name in names if isinstance(name, str)}
    except (ValueError, OverflowError):  # the columns themselves can still be read
        return {}
    return found


def _is_live(given: Any) -> bool:
    """Whether it is a frame of pandas."""
    return hasattr(given, "isetitem")


def _converted(given: Any, used: Collection[str], has_text_ids: bool) -> pa.Table:
    if not _is_live(given):
        return pa.table(given)
    frame = _respelled(given, ["time"], _times_as_text) if "time" in used else given
    if has_text_ids:
        frame = _respelled(frame, [each for each in _IDS if each in used], _ids_as_given)
    frame = _with_masks_as_nulls(frame)
    with suppress(*_UNCONVERTIBLE):
        return pa.table(frame)
    frame = frame.copy(deep=False)
    for at, name in enumerate(given.columns):
        if str(name).strip().lower() not in used:  # it may mix types, and only its name matters
            frame.isetitem(at, np.zeros(len(frame), np.int8))
    return pa.table(frame)


def _with_masks_as_nulls(frame: Any) -> Any:
    """Arrow takes the numbers under the mask of an array that is in a cell."""
    for at in np.flatnonzero(frame.dtypes == np.dtype(object)):
        if np.ma.MaskedArray in map(type, cells := frame.iloc[:, at]):
            frame = frame.copy(deep=False)
            frame.isetitem(at, cells.map(lambda cell: None if np.ma.is_masked(cell) else cell))
    return frame


def _respelled(given: Any, names: Collection[str], respell: Callable[[Any], Any]) -> Any:
    """Arrow casts Python's objects to the type of the first.

    So it makes a time a date, 5 a time, and any text of 16 bytes a UUID.
    """

    def is_mixed(name: object, cells: Any) -> bool:
        values = getattr(cells.dtype, "categories", cells)
        return str(name).strip().lower() in names and values.dtype == object

    frame = given.copy(deep=False)
    for at, (name, cells) in enumerate(given.items()):
        if is_mixed(name, cells):
            frame.isetitem(at, respell(cells))
    levels = list(map(given.index.get_level_values, range(given.index.nlevels)))
    if any(is_mixed(each.name, each) for each in levels):
        own = [respell(each) if is_mixed(each.name, each) else each for each in levels]
        return frame.set_index(own).rename_axis(given.index.names)
    return frame


def _ids_as_given(column: Any) -> Any:
    cells = column.to_numpy(object, na_value=None, copy=True)
    if any(issubclass(each, UUID) for each in {*map(type, cells)}):
        cells[:] = [str(cell) if isinstance(cell, UUID) else cell for cell in cells]
    others = {x for x in {*map(type, cells)} if not issubclass(x, str | bytes | None)}
    has_text = bool(others) and any(isinstance(cell, str | bytes) for cell in cells)
    if not (has_text and all(issubclass(each, Integral) for each in others)):
        return cells
    import pandas as pd

    pairs = [(x, None) if isinstance(x, str | bytes) else (None, x) for x in cells]
    return pd.Index(pd.arrays.ArrowExtensionArray(pa.array(pairs, MIXED_IDS)))


def _times_as_text(cells: Any) -> Any:
    return np.array(list(map(_time_as_text, cells)), object)


def _time_as_text(cell: object) -> str | None:
    try:
        time = time_in("time", cell)
    except InvalidInput:  # it is refused later, if its row needs a time
        return str(cell)
    return None if time == NO_TIME else time_text(time)

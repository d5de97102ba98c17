"""Telling that a column which we do not use holds dates or times.

An edge without a time gets the clock's, so an old one would count as new. A timestamp shows by its
type, and text by its values. A bare number shows nothing, so only there does the name count.
"""

import pyarrow as pa
import pyarrow.compute as pc

from graphtide.protocol.change_markers import words_of
from graphtide.protocol.time_texts import LIKE_A_DATE

_MOMENTS = {"t", "ts", "timestamp", "date", "datetime", "at", "year"}  # as a name's last word
# These may name a duration or a count too, as may a participle such as `created`.
_MOMENTS_IF_LARGE = {"dt", "ds", "day", "epoch", "unix", "utc", "when", "on", "since", *_MOMENTS}
_ANY_NUMBER = r"^\s*-?\d"
_LARGE_NUMBER = r"^\s*(\d{8,}(\.\d*)?|\d(\.\d+)?e\+(0?[7-9]|1\d))\s*$"  # from 19700101 on


def number_pattern(name: str) -> str | None:
    """Which numbers are times in a column of this name, if any are."""
    words = words_of(name)
    if _MOMENTS.intersection(words[-1:]):
        return _ANY_NUMBER
    if words[-1:] == ["id"] or not words:
        return None
    is_named = _MOMENTS_IF_LARGE.intersection(words) or words[-1].endswith(("ed", "edat", "date"))
    return _LARGE_NUMBER if is_named or any("time" in each for each in words) else None


def is_moment(found: pa.DataType) -> bool:
    """Whether that is what the type is for."""
    is_period = getattr(found, "extension_name", "") == "pandas.period"
    types = pa.types.is_timestamp, pa.types.is_date, pa.types.is_time
    return is_period or any(each(found) for each in types)


def are_times(name: str, text: pa.ChunkedArray) -> bool:
    """Whether half of the cells that are not empty are. One date among notes is not enough."""
    pattern = "|".join(filter(None, (LIKE_A_DATE, number_pattern(name))))
    nothing = r"(?i)^\s*(|-|null|none|nan|nat|n/?a|\\N)\s*$"
    times, empty = (
        pc.sum(pc.match_substring_regex(text, each), min_count=0).as_py()
        for each in (pattern, nothing)
    )
    return bool(times and 2 * times >= len(text) - text.null_count - empty)


def complaint_about_time(name: str) -> str:
    column = "the frame's index" if name.startswith("__index_level_") else "the column"
    return (
        f"{column} {name} holds dates or times, but these edges have no column time, so old ones "
        "would count as new. If it is theirs, name it time, and otherwise drop it. For a file, "
        f"give --column 'time={name}' or --ignore '{name}'"
    )

"""Telling that a column which we do not use holds dates or times.

An edge without a time gets the clock's, so an old one would count as new. A timestamp shows by its
type, and text and numbers by their values. A name lets more of those count, or fewer.
"""

import re

import pyarrow as pa
import pyarrow.compute as pc

from graphtide.protocol.change_markers import words_of
from graphtide.protocol.time_texts import LIKE_A_DATE

_MOMENTS = {"t", "ts", "timestamp", "date", "datetime", "at", "year"}  # as a name's last word
# These may name a duration or a count too, as may a participle such as `created`.
_MOMENTS_IF_LARGE = {"dt", "ds", "day", "epoch", "unix", "utc", "when", "on", "since", *_MOMENTS}
# As a name's last word, these name an id, a quantity or a label, which looks like a time by chance.
_OTHER_THINGS = re.compile(
    r"(?!paid$|valid$).*id|(number|num|no|nr|key|code|ref|hash|sku|upc|ean|gtin|isbn|phone|order"
    r"|invoice|session|account|user|buyer|seller|customer|listing|item|product"
    r"|price|amount|cost|total|cent|count|quantity|size|byte|title|name|description|address)s?"
)
_SCALES = ("micros", "nanos")  # of a price, as well as of a second
_ANY_NUMBER = r"^\s*-?\d"
_LARGE_NUMBER = r"^\s*(\d{8,}(\.\d*)?|\d(\.\d+)?e\+(0?[7-9]|1\d))\s*$"  # from 19700101 on
# Seconds since 1970, or thousandths of them and so on, from 1992 to 2039. Or digits as in 20260131.
_NUMBERED_MOMENT = (
    r"(?i)^\s*(([7-9]|1\d|2[01])\d{8}(\d{3}){0,3}(\.\d*)?"
    r"|(1(\.\d+)?|2(\.[01]\d*)?)e\+?(0?9|12|15|18)|[7-9](\.\d+)?e\+?(0?8|11|14|17)"
    r"|(19|20)\d\d(0[1-9]|1[012])(0[1-9]|[12]\d|3[01])([012]\d([0-5]\d){0,2})?(\.0*)?)\s*$"
)
# A day, a month and a year in any language, or in a web server's log.
_YEAR, _DAY, _WORDS = r"(19|20)\d\d", r"[0-3]?\d", r"([^\x00-@\[-`{-\x7f]+[-/., ]*){1,3}"
_SPELLED_MOMENT = (
    rf"^[\s\[]*(({_WORDS})?{_DAY}[-/. ]*{_WORDS}{_YEAR}|{_WORDS}{_DAY},? {_YEAR}"
    rf"|{_YEAR}[. ]*{_WORDS}{_DAY}|{_DAY}\. {_DAY}\. {_YEAR}|{_YEAR}\. {_DAY}\. {_DAY})(\D|$)"
)
_NOTHING = r"(?i)^\s*(|-|null|none|nan|nat|n/?a|\\N)\s*$"
_NO_MOMENT = r"^\s*(0|-1)(\.0*)?\s*$"
_NUMBERED_FRACTION = 0.9  # since most of the values of a hash may be in that range too


def number_pattern(name: str) -> str | None:
    """Which numbers are times in a column of this name, if its name tells."""
    words = words_of(name)
    if _MOMENTS.intersection(words[-1:]):
        return _ANY_NUMBER
    if _is_an_id(name) or not words:
        return None
    is_named = _MOMENTS_IF_LARGE.intersection(words) or words[-1].endswith(("ed", "edat", "date"))
    return _LARGE_NUMBER if is_named or any("time" in each for each in words) else None


def is_moment(found: pa.DataType) -> bool:
    """Whether that is what the type is for."""
    is_period = getattr(found, "extension_name", "") == "pandas.period"
    types = pa.types.is_timestamp, pa.types.is_date, pa.types.is_time
    return is_period or any(each(found) for each in types)


def are_times(name: str, text: pa.ChunkedArray) -> bool:
    """Whether half of the cells that are not empty are, or nearly all if they are bare numbers."""

    def count(*patterns: str | None) -> int:
        matches = pc.match_substring_regex(text, "|".join(filter(None, patterns)))
        return int(pc.sum(matches, min_count=0).as_py())

    filled = len(text) - text.null_count - count(_NOTHING)
    is_other = _names_another_thing(name)
    spelled = None if is_other else _SPELLED_MOMENT
    if count(LIKE_A_DATE, spelled, number_pattern(name)) >= max(1, filled / 2):
        return True
    least = max(1, _NUMBERED_FRACTION * (filled - count(_NO_MOMENT)))
    return not is_other and count(_NUMBERED_MOMENT) >= least


def are_years_and_months(name: str, first: pa.ChunkedArray, second: pa.ChunkedArray) -> bool:
    """Whether two columns of text begin a date that is in parts, as in the folders y=/m=/d=."""
    if _names_another_thing(name):  # such as a price of 1999 cents, before a quantity
        return False
    parts = (first, rf"^\s*{_YEAR}\s*$"), (second, r"^\s*(0?[1-9]|1[012])\s*$")
    return all(pc.all(pc.match_substring_regex(*each)).as_py() for each in parts)


def _names_another_thing(name: str) -> bool:
    words = [each for each in words_of(name) if each not in _SCALES]
    is_other = bool(words and _OTHER_THINGS.fullmatch(words[-1]))
    return _is_an_id(name) or (is_other and _MOMENTS.isdisjoint(words))


def _is_an_id(name: str) -> bool:
    return words_of(name)[-1:] == ["id"]


def complaint_about_time(name: str) -> str:
    column = "the frame's index" if name.startswith("__index_level_") else "the column"
    return (
        f"{column} {name} holds dates or times, but these edges have no time, so old ones "
        "would count as new. If it is theirs, name it time, and otherwise drop it. For a file, "
        f"give --column 'time={name}' or --ignore '{name}'"
    )

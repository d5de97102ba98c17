"""As `protocol/unused_times.py`, for one row of a plain topic. No I/O."""

import re
from collections.abc import Container
from datetime import date, time
from functools import lru_cache

from graphtide.connectors.rows import Row
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.time_texts import LIKE_A_DATE
from graphtide.protocol.unused_times import number_pattern

_LONGEST_TIME = 100  # in characters, which bounds how long a pattern takes


class UnusedTime(InvalidInput):
    """A fault of the mapping, which every later record is likely to meet too."""


def refuse_times(row: Row, used: Container[str]) -> None:
    """Raises `UnusedTime` if a column has one, other than the `used` ones and their fields."""
    fields = list(row.items())
    while fields:
        name, cell = fields.pop()
        if name in used or name.partition(".")[0] in used:
            continue
        if isinstance(cell, dict):
            fields += [(f"{name}.{key}", each) for key, each in cell.items()]
        elif _is_time(name, cell):
            raise UnusedTime(
                f"{name} holds a date or time, but the entry names no `time`, so an old edge "
                "would count as new. To go on so, list it in `ignore`. Otherwise name it in "
                "`time`, which takes an empty cluster once a record has been applied"
            )


def _is_time(name: str, cell: object) -> bool:
    if type(cell) in (str, int, float):
        return bool(_pattern(name).match(str(cell)[:_LONGEST_TIME]))
    return isinstance(cell, date | time)


@lru_cache(maxsize=4096)
def _pattern(name: str) -> re.Pattern[str]:
    return re.compile("|".join(filter(None, (LIKE_A_DATE, number_pattern(name)))))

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


def refuse_times(row: Row, used: Container[str]) -> None:
    """Raises `InvalidInput` if a column has one, other than the `used` ones and their fields."""
    fields = list(row.items())
    while fields:
        name, cell = fields.pop()
        if name in used or name.partition(".")[0] in used:
            continue
        if isinstance(cell, dict):
            fields += [(f"{name}.{key}", each) for key, each in cell.items()]
        elif _is_time(name, cell):
            raise InvalidInput(
                f"{name} holds a date or time, but the entry names no `time`, so an old edge "
                "would count as new. Name it there if it is the edge's, or list it in `ignore`"
            )


def _is_time(name: str, cell: object) -> bool:
    if type(cell) in (str, int, float):
        return bool(_pattern(name).match(str(cell)[:_LONGEST_TIME]))
    return isinstance(cell, date | time)


@lru_cache(maxsize=4096)
def _pattern(name: str) -> re.Pattern[str]:
    return re.compile("|".join(filter(None, (LIKE_A_DATE, number_pattern(name)))))

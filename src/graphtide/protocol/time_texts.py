"""Times as text: ISO 8601, and any other date that has only one reading."""

import re
from contextlib import suppress
from datetime import date, datetime

from graphtide.protocol.errors import InvalidInput

_MONTHS = (  # `calendar` has those of the locale
    *("JANUARY", "FEBRUARY", "MARCH", "APRIL", "MAY", "JUNE", "JULY"),
    *("AUGUST", "SEPTEMBER", "OCTOBER", "NOVEMBER", "DECEMBER"),
)
_MONTH = f"(?:{'|'.join(each[:3] for each in _MONTHS)})[A-Z]{{0,6}}"
_WEEKDAY = r"(?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]{0,6},? )?"
_DAY, _GAP = r"\d\d?(?:ST|ND|RD|TH)?", "[-/., ]{0,2}"
_DATE = (
    r"\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d{4}"
    rf"|{_DAY}{_GAP}{_MONTH}{_GAP}\d{{4}}|{_MONTH}{_GAP}{_DAY}[-/., ]{{1,2}}\d{{4}}"
    rf"|\d{{4}}{_GAP}{_MONTH}{_GAP}{_DAY}"
)
# Python alone would take any character for the T, and read 2026-01-31+01:00 as one o'clock.
# Snowflake puts a space before the zone, and BigQuery writes UTC. 12-15 may be a quarter past.
_TEXT = re.compile(
    rf"{_WEEKDAY}(?P<date>\d{{8}}|{_DATE})"
    r"(?:(?:T|,? )(?!\d\d-)(?P<hour>\d\d|\d(?=:| ?[AP]M))"
    r"(?P<rest>(?::?\d\d(?::?\d\d(?:[.,]\d+)?)?)?)(?:\s?(?P<half>[AP])M)?"
    r"(?: ?(?P<zone>Z|[-+]\d\d(?::?[0-5]\d){0,2}))?(?: UTC| GMT)?)?"
)

# Text that people would call a date, even if it cannot be read. For Arrow's RE2.
LIKE_A_DATE = (
    rf"(?is)^\s*{_WEEKDAY}(?:(?:{_DATE}|\d\d?/\d\d?/\d\d|[0-3]\d[-.][0-3]\d[-.]\d\d"
    rf"|{_DAY}{_GAP}{_MONTH}{_GAP}\d\d)(?:[-+TZ_:, ].*)?"
    rf"|\d{{8}}[T ]\d\d.*|{_MONTH} +\d\d? \d\d:.*|(?:19|20)\d\d-(?:0\d|1[012]))\s*$"
)


def parse_time(name: str, text: str) -> datetime:
    """Raises `InvalidInput`."""
    parts = _TEXT.fullmatch(text.upper())
    days = sorted(_readings(parts["date"])) if parts else []
    if len(days) > 1:
        raise InvalidInput(
            f"{name} is {text[:40]!r}, which may be {days[0]} or {days[1]}: write it in ISO 8601, "
            "with the year first"
        )
    with suppress(ValueError):
        if parts and days:
            return datetime.fromisoformat(f"{days[0]}T{_time_of_day(parts)}")
    raise InvalidInput(
        f"{name} is {text[:40]!r}, not a time in ISO 8601, such as '2026-01-31T12:00:00Z'"
    )


def _readings(text: str) -> set[date]:
    with suppress(ValueError):
        return {date.fromisoformat(text)}
    numbers, is_year_first = list(map(int, re.findall(r"\d+", text))), text[:4].isdecimal()
    orders = [numbers if is_year_first else numbers[::-1]]
    if word := re.search(_MONTH, text):
        months = [at for at, each in enumerate(_MONTHS, 1) if each.startswith(word[0])]
        orders[0][1:1] = months
    elif not is_year_first:
        orders.append([numbers[2], *numbers[:2]])
    found = set()
    for order in orders:
        with suppress(ValueError):
            year, month, day = order
            found.add(date(year, month, day))
    return found


def _time_of_day(parts: re.Match[str]) -> str:
    """In ISO 8601. Raises `ValueError`."""
    hour = int(parts["hour"] or 0)
    if parts["half"]:
        if not 1 <= hour <= 12:
            raise ValueError(hour)
        hour = hour % 12 + 12 * (parts["half"] == "P")
    return f"{hour:02}{parts['rest'] or ''}{parts['zone'] or ''}"

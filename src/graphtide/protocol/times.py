"""Times as callers give them, and as the engine has them: int64 milliseconds since 1970, in UTC.

A time with no zone is UTC, and a finer one rounds down. A bare number is refused, since its unit is
unknown. NaT or None stands for the default.
"""

import re
from collections.abc import Sequence
from datetime import UTC, date, datetime, timedelta
from fractions import Fraction
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.columns import refuse_rows, require_length
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.schema import MAX_TIME as MAX_TIME
from graphtide.protocol.schema import MIN_TIME as MIN_TIME
from graphtide.protocol.schema import NO_KEEP as NO_KEEP
from graphtide.protocol.schema import NO_TIME as NO_TIME
from graphtide.protocol.time_texts import parse_time

NO_TIMES = np.zeros(0, np.int64)
TICK_MS = 250  # a real clock takes a position of its own once it has had none for so long
MOST_AHEAD_MS = 86_400_000  # of an edge's time, beyond a real clock

NOT_MANUAL = (
    "only a manual clock can be advanced: it takes a model with `keep`, "
    'and `up --clock manual` or serve(clock="manual")'
)

Time = np.datetime64 | date | str
Times = Time | Sequence[Time | None] | ArrayLike
Unit = Literal["s", "ms", "us", "ns"]

_NANOSECONDS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
_MILLISECONDS = {"W": 604_800_000, "D": 86_400_000, "h": 3_600_000, "m": 60_000, "s": 1000}
_FINE_UNITS = ("ms", "us", "ns", "ps", "fs", "as")  # each is a thousandth of the last
_NUMBER = re.compile(r"[-+]?\d{1,25}(\.\d{0,25})?([eE][-+]?\d\d?)?")
_OUT_OF_RANGE = " is not in the years 1 to 9999: check its unit"
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MILLISECOND = timedelta(milliseconds=1)


class NoUnit(InvalidInput):
    """A time was given as a bare number."""


def as_times(name: str, values: Times | None, count: int, needed: Bools | None = None) -> Int64s:
    """One time for all the rows, or one for each. Raises `InvalidInput`.

    Rows that are not `needed` may hold anything, and get `NO_TIME`.
    """
    column = _as_column(name, values)
    if column.ndim > 1:
        raise InvalidInput(f"{name} must be one time, or one for each row")
    if column.ndim:
        require_length(name, len(column), count)
    convert = _of_datetime64 if column.dtype.kind == "M" else _of_objects
    times, rows = np.full(count, NO_TIME), slice(None) if needed is None else needed
    try:
        times[rows] = convert(name, column[rows] if column.ndim else column.reshape(1))
    except InvalidRow as bad:
        row = np.arange(count)[rows][bad.row] if column.ndim else 0
        raise InvalidRow(int(row), bad.reason) from None
    require_times(name, times)
    return times


def time_in(name: str, cell: object, unit: Unit | None = None) -> int:
    """As `as_times`, for one cell of a record. With a `unit`, it counts those since 1970."""
    time = _of_object(name, cell) if unit is None or cell is None else _counted(name, cell, unit)
    if time != NO_TIME and not MIN_TIME <= time <= MAX_TIME:
        raise InvalidInput(name + _OUT_OF_RANGE)
    return time


def as_time(value: Time, name: str = "time") -> int:
    """One time, which has no default. Raises `InvalidInput`."""
    try:
        is_one = _as_column(name, value).ndim == 0
        time = int(as_times(name, value, 1)[0]) if is_one else NO_TIME
    except InvalidRow as error:
        raise InvalidInput(error.reason) from None
    if time == NO_TIME:
        raise InvalidInput(f"{name} must be one time, such as np.datetime64('2026-01-31T12:00')")
    return time


def require_times(name: str, times: Int64s) -> None:
    """Raise `InvalidRow` for one that is out of range."""
    is_out = ((times < MIN_TIME) & (times != NO_TIME)) | (times > MAX_TIME)
    refuse_rows(is_out, name + _OUT_OF_RANGE)


def time_text(time: int) -> str:
    """In ISO 8601."""
    return f"{np.datetime64(int(time), 'ms')}Z"


def too_far_ahead(times: Int64s) -> InvalidRow:
    """What a real clock says to the latest of these."""
    reason = f"the time {time_text(times.max())} is over a day ahead of the clock: check its unit"
    return InvalidRow(int(times.argmax()), reason)


def refuse_far_ahead(times: Int64s, clock: int) -> None:
    """Raise `InvalidRow` if a real clock that shows this would refuse one of them."""
    if len(times) and times.max() > clock + MOST_AHEAD_MS:
        raise too_far_ahead(times)


def _no_unit(name: str) -> str:
    return (
        f"{name} is a bare number, whose unit is unknown: give a datetime64 or a timestamp, such "
        "as np.array(seconds, 'datetime64[s]'), or ISO 8601 text, such as '2026-01-31T12:00:00Z'"
    )


def _as_column(name: str, values: Any) -> NDArray[Any]:
    if isinstance(values, list | tuple):  # NumPy would turn a number among times into one
        return np.fromiter(values, object, len(values))
    if isinstance(values, np.ma.MaskedArray):
        null: Any = np.datetime64("NaT") if values.dtype.kind == "M" else None
        return np.where(np.ma.getmaskarray(values), null, values.data)
    dtype = getattr(values, "dtype", None)
    if dtype is not None and hasattr(dtype, "tz"):  # pandas would make an object of each
        return np.asarray(values, f"datetime64[{dtype.unit}]")
    try:
        return np.asarray(values)
    except (ValueError, TypeError, RuntimeError) as error:
        raise InvalidInput(f"{name} must be one time, or one for each row") from error


def _of_datetime64(name: str, column: NDArray[np.datetime64]) -> Int64s:
    """NumPy's own casts wrap around near the ends of a unit's range, whichever way they go."""
    unit, step = np.datetime_data(column.dtype)
    counts = column.astype(np.int64)
    if step != 1:  # such as datetime64[10us]. Python's integers do not wrap
        counts = counts.astype(object) * step
    if unit in _FINE_UNITS:
        times = counts // 1000 ** _FINE_UNITS.index(unit)
    else:  # what is far out of range is first brought near. No month is shorter than a week
        most = MAX_TIME // _MILLISECONDS.get(unit, _MILLISECONDS["W"]) + 1
        near = counts.clip(-most, most).astype(np.int64).view(f"datetime64[{unit}]")
        times = near.astype("datetime64[ms]").view(np.int64)
    times = times.clip(MIN_TIME - 1, MAX_TIME + 1).astype(np.int64, copy=False)
    return np.where(np.isnat(column), NO_TIME, times)


def _of_objects(name: str, column: NDArray[Any]) -> Int64s:
    times = np.empty(len(column), np.int64)
    for row, value in enumerate(column.tolist()):
        try:
            times[row] = _of_object(name, value)
        except InvalidInput as error:
            raise InvalidRow(row, str(error)) from None
    return times


def _of_object(name: str, value: object) -> int:
    if isinstance(value, str):
        value = _parse(name, value.strip()) if value.strip() else None
    if _is_null(value):
        return NO_TIME
    if hasattr(value, "to_datetime64"):  # pandas' own arithmetic has a narrow range
        value = value.to_datetime64()
    if isinstance(value, datetime):
        aware = value if value.utcoffset() is not None else value.replace(tzinfo=UTC)
        return (aware - _EPOCH) // _MILLISECOND
    if isinstance(value, date):
        return (value - _EPOCH.date()) // _MILLISECOND
    if isinstance(value, np.datetime64):
        return int(_of_datetime64(name, np.array([value]))[0])
    if isinstance(value, int | float | np.number):
        raise NoUnit(_no_unit(name))
    raise InvalidInput(f"{name} must be a datetime64 or a datetime, not {type(value).__name__}")


def _is_null(value: object) -> bool:
    """None, or pandas' NA, NaT or NaN. The client does not import pandas."""
    is_nan = isinstance(value, date | float) and value != value
    return value is None or is_nan or type(value).__name__ == "NAType"


def _counted(name: str, cell: object, unit: Unit) -> int:
    """By its decimal text, since 0.123 as a float may be just below that."""
    if not isinstance(cell, int | float | str) or not _NUMBER.fullmatch(text := str(cell)):
        raise InvalidInput(f"{name} must be a number, since it has the unit {unit}")
    count = cell if isinstance(cell, int) else Fraction(text)
    return max(MIN_TIME - 1, count * _NANOSECONDS[unit] // 10**6)


def _parse(name: str, text: str) -> datetime:
    if _NUMBER.fullmatch(text):  # some would pass for dates
        raise NoUnit(_no_unit(name))
    return parse_time(name, text)

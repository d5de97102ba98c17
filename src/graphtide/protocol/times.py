"""Times as callers give them, and as the engine has them: int64 milliseconds since 1970, in UTC.

A time with no zone is UTC, and a finer one rounds down. A bare number is refused, since its unit is
unknown. NaT or None stands for the default.
"""

from collections.abc import Sequence
from datetime import UTC, date, datetime, timedelta
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.columns import refuse_rows, require_length
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.schema import MAX_TIME as MAX_TIME
from graphtide.protocol.schema import MIN_TIME as MIN_TIME
from graphtide.protocol.schema import NO_TIME as NO_TIME

NO_TIMES = np.zeros(0, np.int64)

NO_KEEP = (
    "the model has no `keep`, so its edges have no times: leave out `time`, "
    "or export the model with keep=graphtide.Keep(...)"
)
NOT_MANUAL = (
    "only a manual clock can be advanced: it takes a model with `keep`, "
    'and `up --clock manual` or serve(clock="manual")'
)

Time = np.datetime64 | date | str
Times = Time | Sequence[Time | None] | ArrayLike

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MILLISECOND = timedelta(milliseconds=1)


def as_times(name: str, values: Times | None, count: int) -> Int64s:
    """One time for all the rows, or one for each. Raises `InvalidInput`."""
    column = _as_column(name, values)
    if column.ndim > 1:
        raise InvalidInput(f"{name} must be one time, or one for each row")
    if column.ndim:
        require_length(name, len(column), count)
    convert = _of_datetime64 if column.dtype.kind == "M" else _of_objects
    times = convert(name, column.reshape(-1))
    require_times(name, times)
    return times if column.ndim else times.repeat(count)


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
    refuse_rows(is_out, f"{name} is not in the years 1 to 9999: check its unit")


def time_text(time: int) -> str:
    """In ISO 8601."""
    return f"{np.datetime64(int(time), 'ms')}Z"


def no_unit(name: str) -> str:
    """Why a number is refused as a time."""
    return (
        f"{name} is a bare number, whose unit is unknown: give a datetime64 or a timestamp, such "
        "as np.array(seconds, 'datetime64[s]'), or ISO 8601 text, such as '2026-01-31T12:00:00Z'"
    )


def _as_column(name: str, values: Any) -> NDArray[Any]:
    if isinstance(values, list | tuple):  # NumPy would turn a number among times into one
        return np.fromiter(values, object, len(values))
    dtype = getattr(values, "dtype", None)
    if dtype is not None and hasattr(dtype, "tz"):  # pandas would make an object of each
        return np.asarray(values, f"datetime64[{dtype.unit}]")
    try:
        return np.asarray(values)
    except (ValueError, TypeError, RuntimeError) as error:
        raise InvalidInput(f"{name} must be one time, or one for each row") from error


def _of_datetime64(name: str, column: NDArray[np.datetime64]) -> Int64s:
    if not np.can_cast(column.dtype, "datetime64[ms]"):  # it is finer
        return column.astype("datetime64[ms]").view(np.int64)
    # A cast to a finer unit wraps around, so what is far out of range is first brought near.
    low, high = np.array([MIN_TIME, MAX_TIME], "datetime64[ms]").astype(column.dtype)
    times: Int64s = column.clip(low - 1, high + 1).astype("datetime64[ms]").view(np.int64)
    return times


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
        value = _parse(name, value)
    if value is None or (isinstance(value, date | float) and value != value):  # pandas' nulls
        return NO_TIME
    if isinstance(value, datetime):
        aware = value if value.utcoffset() is not None else value.replace(tzinfo=UTC)
        return (aware - _EPOCH) // _MILLISECOND
    if isinstance(value, date):
        return (value - _EPOCH.date()) // _MILLISECOND
    if isinstance(value, np.datetime64):
        return int(_of_datetime64(name, np.array([value]))[0])
    if isinstance(value, int | float | np.number):
        raise InvalidInput(no_unit(name))
    raise InvalidInput(f"{name} must be a datetime64 or a datetime, not {type(value).__name__}")


def _parse(name: str, text: str) -> datetime:
    if text.lstrip("+-").replace(".", "", 1).isdigit():  # some would pass for dates
        raise InvalidInput(no_unit(name))
    try:
        return datetime.fromisoformat(text)
    except ValueError:
        raise InvalidInput(
            f"{name} is {text[:40]!r}, not a time in ISO 8601, such as '2026-01-31T12:00:00Z'"
        ) from None

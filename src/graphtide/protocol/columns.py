"""A caller's columns as arrays. What is wrong raises `InvalidInput`, naming any row at fault."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.ma import MaskedArray
from numpy.typing import ArrayLike, NDArray

from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.errors import InvalidInput, InvalidRow

TEXT_ADVICE = (
    ". For ids that are text, export the model with text_ids=True, or give `up` --text-ids: "
    "see 'Ids that are text' in docs/data.md"
)
_LIMITS = {np.dtype(each): (np.iinfo(each).min, np.iinfo(each).max) for each in "bBhHiIlL"}


class Ragged(NamedTuple):
    """Rows of numbers that differ in width, one after another."""

    values: NDArray[Any]  # [the sum of the widths]
    widths: Int64s  # [rows]


class Coded(NamedTuple):
    """A column of names, as the distinct ones and each row's place among them."""

    names: Sequence[Any]
    places: NDArray[Any]  # [rows]


Rows = ArrayLike | Sequence[ArrayLike | None] | Ragged
Name = int | str | tuple[str, ...]
Names = ArrayLike | Name | Sequence[Name | None] | Coded


def refuse_rows(bad_rows: Bools, reason: str) -> None:
    """Raise `InvalidRow` for the first of the flagged rows, if there is one."""
    if bad_rows.any():
        raise InvalidRow(int(np.argmax(bad_rows)), reason)


def advice_on_strings(column: str) -> str:
    """What to add to the refusal of a column that holds text."""
    return TEXT_ADVICE if column in ("id", "src", "dst") else ""


def unmasked(name: str, values: Any, needed: Bools | bool = True) -> Any:
    """The same values without NumPy's mask, which is a null, and so refused in a `needed` row."""
    if not isinstance(values, MaskedArray):
        return values
    if values.dtype.names:
        raise InvalidInput(f"{name} must be a plain array, and not one with named fields")
    mask = np.atleast_1d(np.ma.getmaskarray(values))
    is_null = np.asarray(mask.any(axis=tuple(range(1, mask.ndim))))
    refuse_rows(
        is_null & (needed if np.shape(needed) == is_null.shape else True), f"{name} is null"
    )
    return values.data


def as_array(name: str, values: Any) -> NDArray[Any]:
    values = unmasked(name, values)
    try:
        return np.asarray(values)
    except (ValueError, TypeError, np.ma.MaskError) as error:
        raise InvalidInput(f"{name} is not a rectangular array of numbers") from error
    except RuntimeError as error:  # a tensor that still has its gradient
        raise InvalidInput(f"{name} cannot be made an array: {error}") from error


def as_integers(name: str, values: Any, count: int | None = None) -> NDArray[Any]:
    """One integer for each row."""
    column = values if type(values) is np.ndarray else as_array(name, values)
    if column.ndim != 1:
        raise InvalidInput(
            f"{name} must be a list or an array of one dimension, not of shape {column.shape}"
        )
    if count is not None:
        require_length(name, len(column), count)
    if len(column) == 0:
        return np.zeros(0, np.int64)
    if column.dtype.kind not in "iu":
        is_text = column.dtype.kind in "SUT" or isinstance(column.item(0), str | bytes)
        raise InvalidInput(
            f"{name} must hold integers of at most 64 bits, not {column.dtype}"
            + (advice_on_strings(name) if is_text else "")
        )
    return column


def repeated_integers(name: str, values: Any, count: int) -> NDArray[Any]:
    """As `as_integers`, but one number may stand for all the rows."""
    column = as_array(name, values)
    if column.ndim == 0 and column.dtype.kind in "iu":
        column = column.astype(np.min_scalar_type(column))
    return as_integers(name, column.repeat(count) if column.ndim == 0 else column, count)


def require_length(name: str, found: int, count: int | None) -> None:
    if count is not None and found != count:
        raise InvalidInput(f"{name} has {found} rows, but the batch has {count}")


def require_range(name: str, column: NDArray[Any], highest: int, advice: str = "") -> None:
    least, most = _LIMITS.get(column.dtype, (-1, math.inf))
    # On a short column, `min` and `max` take four times as long as these.
    if len(column) and (
        (least < 0 and column.item(column.argmin()) < 0)
        or (most > highest and column.item(column.argmax()) > highest)
    ):
        row = int(np.argmax((column < 0) | (column > highest)))
        raise InvalidRow(row, f"{name} is {column[row]}, not from 0 to {int(highest)}{advice}")


def as_rows(name: str, values: Rows, count: int) -> NDArray[Any] | Ragged:
    """Numbers for each row: [count, width], or `Ragged` if they came so or as unequal lists."""
    if isinstance(values, list | tuple) and not isinstance(values, Ragged):
        values = _from_lists(name, values)
    if isinstance(values, Ragged):
        require_length(name, len(values.widths), count)
        if values.values.shape != (values.widths.sum(),):
            raise InvalidInput(f"the widths of the {name} do not add up to their number")
        return values
    rows = as_array(name, values)
    if rows.ndim == 1 and (name == "attributes" or len(rows) == 0):
        rows = rows[:, None]
    if rows.ndim != 2 or len(rows) != count or rows.dtype.kind not in "fiu":
        raise InvalidInput(
            f"{name} must be numbers of shape [{count}, width], "
            f"not {rows.dtype} of shape {list(rows.shape)}"
        )
    return rows


def as_coded(name: str, values: Names | None, count: int) -> Coded:
    """One name or number for all the rows, or one for each."""
    if isinstance(values, Coded):
        coded = values
    elif values is None or np.isscalar(values) or (name == "kind" and _is_triple(values)):
        coded = Coded([values], np.zeros(count, np.uint8))
    else:
        coded = _factorize(name, values, count)
    require_length(name, len(coded.places), count)
    return coded


def _is_triple(values: Any) -> bool:
    return isinstance(values, tuple) and len(values) == 3 and isinstance(values[0], str)


def _factorize(name: str, values: Any, count: int) -> Coded:
    if not isinstance(values, list | tuple):
        column = as_array(name, values)
        if column.ndim == 0:
            return Coded([column.item()], np.zeros(count, np.uint8))
        if column.ndim == 1 and column.dtype == np.uint8:
            return Coded(range(int(column.max(initial=0)) + 1), column)
        if column.ndim == 1 and column.dtype.kind in "iuU":
            names, places = np.unique(column, return_inverse=True)
            return Coded(names.tolist(), places)
        values = column.tolist()
    known: dict[Any, int] = {}
    try:
        cells = (tuple(cell) if isinstance(cell, list) else cell for cell in values)
        places = np.array([known.setdefault(cell, len(known)) for cell in cells], np.int64)
    except TypeError as error:
        raise InvalidInput(f"{name} must be one name, or one for each row") from error
    return Coded(list(known), places)


def _from_lists(name: str, rows: Sequence[Any]) -> NDArray[Any] | Ragged:
    if MaskedArray in map(type, rows):
        rows = [None if np.ma.is_masked(row) else row for row in rows]
    try:
        whole = np.asarray(rows)
    except (ValueError, TypeError, RuntimeError, np.ma.MaskError):  # each row is looked at below
        whole = np.zeros(0, object)
    if whole.dtype != object:
        return whole
    parts = [np.atleast_1d(as_array(name, () if row is None else row)) for row in rows]
    is_bad = [part.ndim != 1 or part.dtype.kind not in "fiu" for part in parts]
    refuse_rows(np.array(is_bad, bool), f"{name} must be a list of numbers, or None")
    return Ragged(np.concatenate(parts), np.array([len(part) for part in parts], np.int64))

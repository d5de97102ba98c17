"""A spreadsheet's last row of totals, which would become an edge or a vertex."""

import re
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphtide.protocol.errors import InvalidInput

_LABEL = re.compile(rb"\W*((grand|sub)\W?)?(totals?|sum(me)?)\W*", re.I)
_LEAST_SUM = 40  # smaller ids are the sums of those above them by chance too often


def without_totals(
    tables: Iterable[pa.Table], ids: Sequence[str], label: str | None
) -> Iterator[pa.Table]:
    """The same tables of text. Raises `InvalidInput` in place of one that ends in such a row.

    Its `ids` are their columns' sums. If chance could give that, the unused column `label` decides.
    """
    held, rows, sums = None, 0, np.zeros(len(ids))
    for table in filter(len, tables):
        if held is not None:
            yield held
        held, rows, sums = table, rows + len(table), sums + _sums(table, ids)
    if held is None:
        return
    last = _sums(held[-1:], ids)
    *others, own = (
        [b""] if label is None else [x or b"" for x in held[label][-_LEAST_SUM:].to_pylist()]
    )
    if _LABEL.fullmatch(own):
        # Totals may be rounded, filtered or distinct counts. A name that recurs may be a firm's.
        is_alone = rows > 2 and own not in others
        are_totals = (sums == 2 * last) | (sums == 3 * last) | (last == rows - 1)
        has_subtotals = any(map(_LABEL.fullmatch, set(others) - {own}))
        is_total = rows > 1 and (not ids or is_alone or has_subtotals or are_totals.all())
    else:
        is_sum = len(ids) > 1 and rows > 2 and (sums == 2 * last).all()
        is_total = is_sum and (last.min() >= _LEAST_SUM or _stands_out(own, others))
    if is_total:
        raise InvalidInput(
            "its last row looks like the totals of the others: remove it. If it is a row like "
            "them, let another come last"
        )
    yield held


def _stands_out(label: bytes, others: list[bytes]) -> bool:
    """Whether it may say "total" in any language. Letters and numbers only count the rows."""
    own, *words = (re.sub(rb"\d", b"", each) for each in (label, *others))
    return bool(others) and own not in words and (len(own) > 2 or not label)


def _sums(table: pa.Table, names: Sequence[str]) -> np.ndarray:
    try:
        return np.array([pc.sum(table[each].cast(pa.float64())).as_py() or 0 for each in names])
    except pa.ArrowInvalid:  # that cell is refused in its turn
        return np.full(len(names), np.nan)

"""A file that an earlier run has begun goes on, though it has columns that nobody has ignored.

That run may have stopped at a row which one of them marks as deleted. Such a row is still refused.
"""

from collections.abc import Mapping

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike

from graphtide.connectors.change_markers import marker_columns, refuse_marked
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.updates import Op
from graphtide.tables.column_choices import our_names
from graphtide.tables.json_updates import OPS


def refuse_marked_rows(ops: ArrayLike, unused: pa.Table, folders: Mapping[str, str]) -> None:
    """Given the unused columns of their file, and of its folders. Raises `InvalidRow`."""
    op, unused = np.asarray(ops), marker_columns(unused)
    if not (unused.num_columns or folders):
        return
    shared = {name.removesuffix("=/"): text for name, text in folders.items()}
    rows = unused.to_pylist() if unused.num_columns else [{}] * len(op)
    for number in np.flatnonzero(np.isin(op, (Op.ADD_EDGE, Op.SET_FEATURES))).tolist():
        try:
            refuse_marked(shared | rows[number], bool(op[number] == Op.ADD_EDGE))
        except InvalidInput as error:
            raise InvalidRow(number, f"{error} with --ignore") from None


def has_foreign_op(head: pa.Table) -> bool:
    """Up to 0.9.0, a column such as `Op` was not the op if it began with another tool's word."""
    names = our_names(head.column_names)
    if "op" not in names or "op" in head.column_names:
        return False
    first = str(head[names.index("op")][0].as_py()).strip().lower()
    return not first.isdecimal() and first not in OPS

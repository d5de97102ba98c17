"""What a write takes besides `Updates`: tables.

Arrow is imported only once a table has been given.
"""

from collections.abc import Sequence
from typing import Protocol

from graphtide.protocol.schema import Schema
from graphtide.protocol.table_names import checked_name
from graphtide.protocol.updates import Updates
from graphtide.tables.column_choices import ColumnChoices


class ArrowTable(Protocol):
    """Whatever speaks Arrow's stream interface: its own tables, and pandas' or Polars' frames."""

    def __arrow_c_stream__(self, requested_schema: object = None) -> object: ...


def as_updates(
    given: Updates | ArrowTable, schema: Schema, ignore: str | Sequence[str] | None = ()
) -> Updates:
    """Anything that is not a table is passed on, for `check` to judge.

    `ignore` is None for a call that has no such argument.
    """
    if not hasattr(given, "__arrow_c_stream__"):
        return given
    from graphtide.tables.arrow import written_updates

    names = [ignore] if isinstance(ignore, str) else () if ignore is None else ignore
    choices = ColumnChoices(
        ignored=list(map(str, names)), syntax="record" if ignore is None else "python"
    )
    return written_updates(given, schema, choices)


def tables_of(given: object, schema: Schema, named: str | None) -> str | None:
    """The embedding tables that a call names, or else that an Arrow table's metadata does."""
    if named is not None or not hasattr(given, "__arrow_c_stream__"):
        return checked_name(named)
    import pyarrow as pa

    from graphtide.tables.recorded_conventions import recorded_tables

    columns = getattr(given, "schema", None)
    return recorded_tables(columns, schema) if isinstance(columns, pa.Schema) else None

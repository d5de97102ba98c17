"""What a write takes besides `Updates`: tables.

Arrow is imported only once a table has been given.
"""

from typing import Protocol

from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Updates


class ArrowTable(Protocol):
    """Whatever speaks Arrow's stream interface: its own tables, and pandas' or Polars' frames."""

    def __arrow_c_stream__(self, requested_schema: object = None) -> object: ...


def as_updates(given: Updates | ArrowTable, schema: Schema) -> Updates:
    """Anything that is not a table is passed on, for `check` to judge."""
    if not hasattr(given, "__arrow_c_stream__"):
        return given
    from graphtide.protocol.arrow import written_updates

    return written_updates(given, schema)

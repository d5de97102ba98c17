"""The name by which a batch says which training its rows of embedding tables are from.

The rows do not show that. So their writer names the tables that it knows, and the sequencer refuses
any others than those that serve: see `graphtide.log.sequencer.tables`.
"""

import numpy as np
import xxhash

from graphtide.protocol.conventions import of_tables, table_widths
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import TYPE_SHIFT, Schema
from graphtide.protocol.updates import Op, decode, feature_widths, sets_features

NO_TABLES = "none"
NAME_LENGTH = 16
NAME_PATTERN = f"^[0-9a-f]{{{NAME_LENGTH}}}$"


def tables_name(schema: Schema) -> str:
    """One name for the tables of all types."""
    digests = "\n".join(map(": ".join, sorted(of_tables(schema.conventions))))
    return xxhash.xxh3_64_hexdigest(digests.encode()) if digests else NO_TABLES


def other_tables(serving: str) -> InvalidInput:
    return InvalidInput(
        "the batch's writer knows other embedding tables than those of the model that serves, so "
        "its rows may be of another training, and nothing was applied. Once they are that model's, "
        f"connect again or run `ingest` again. Over HTTP, add ?tables={serving} to the write, and "
        f"to `ingest --follow` add --tables {serving}"
    )


class KnownTables:
    """What a writer knows of the tables: their name, and which columns they are."""

    def __init__(self, schema: Schema, name: str | None = None) -> None:
        self._schema, own = schema, tables_name(schema)
        self._name, self._knows_columns = name or own, own != NO_TABLES

    def named_by(self, record: bytes) -> str:
        """Empty if the encoded batch is right for any training, as zeros are."""
        if not sets_features(record):
            return ""
        return self._name if not self._knows_columns or self._has_rows(record) else ""

    def _has_rows(self, record: bytes) -> bool:
        schema = self._schema
        batch = decode(record, schema, has_size_limits=False)
        is_set, numbers = batch.op == Op.SET_FEATURES, batch.features.ravel()
        by_type = [sum(table_widths(schema.conventions, name)) for name in schema.type_names]
        types = batch.src[is_set] >> TYPE_SHIFT if schema.is_typed else 0
        ends, nonzero = feature_widths(batch, schema)[is_set].cumsum(), np.flatnonzero(numbers)
        starts = ends - np.take(by_type, types)
        return bool((nonzero.searchsorted(starts) < nonzero.searchsorted(ends)).any())

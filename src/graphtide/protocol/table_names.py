"""The name by which a batch says which training its rows of embedding tables are from.

The rows do not show that. So their writer names them, and the sequencer refuses any others than
those that are read: see `graphtide.log.sequencer.tables`. A writer that is given no name uses that
of the cluster's first tables. When it connected says nothing about where its rows came from.
"""

import re

import numpy as np
import xxhash

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.conventions import of_tables, table_widths
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import TYPE_SHIFT, Schema
from graphtide.protocol.updates import Batch, Op, decode, feature_widths, pack, sets_features
from graphtide.protocol.x_alone import KEPT, are_kept, written

NO_TABLES = "none"
NAME_LENGTH = 16
NAME_PATTERN = f"^[0-9a-f]{{{NAME_LENGTH}}}$"


def tables_name(schema: Schema) -> str:
    """One name for the tables of all types."""
    digests = "\n".join(map(": ".join, sorted(of_tables(schema.conventions))))
    return xxhash.xxh3_64_hexdigest(digests.encode()) if digests else NO_TABLES


def checked_name(name: str | None) -> str | None:
    """A caller's `tables`. Raises `InvalidInput`."""
    if name is not None and not (isinstance(name, str) and re.fullmatch(NAME_PATTERN, name)):
        raise InvalidInput(
            f"tables must be the {NAME_LENGTH} hexadecimal digits that export prints, not {name!r}"
        )
    return name


def other_tables(serving: str) -> InvalidInput:
    return InvalidInput(
        "the rows are taken to be of other embedding tables than those of the model that serves, "
        "so nothing was applied. A writer names the cluster's first tables unless it is given "
        f'others. Once its rows are that model\'s, pass tables="{serving}" to connect or to the '
        f"call. Over HTTP, add ?tables={serving}, and to `ingest` add --tables {serving}"
    )


class KnownTables:
    """The name that a writer gives its rows of tables. The schema says which columns those are.

    One that is `given` no name knows the `first` tables, and its zeros are right for any training.
    """

    def __init__(self, schema: Schema, first: str, given: str | None = None) -> None:
        self._schema, self._name, self._names_zeros = schema, given or first, bool(given)

    def named_by(self, record: bytes) -> str:
        """Empty if the encoded batch is for every model, as `x` alone is."""
        if not sets_features(record):
            return ""
        if not of_tables(self._schema.conventions):  # a rollout may have made any columns a table
            return NO_TABLES
        return self._name if self._has_rows(record) else ""

    def _has_rows(self, record: bytes) -> bool:
        batch = decode(record, self._schema, has_size_limits=False)
        starts, ends = _places_of_rows(batch, self._schema)
        features = batch.features.ravel()
        named = np.flatnonzero(~are_kept(features) if self._names_zeros else written(features))
        return bool((named.searchsorted(starts) < named.searchsorted(ends)).any())


def table_columns(schema: Schema) -> list[int]:
    """For each type, how many of the last columns of its features are tables."""
    return [sum(table_widths(schema.conventions, name)) for name in schema.type_names]


def without_rows(record: bytes, schema: Schema) -> bytes:
    """An encoded batch as a model with other tables takes it: its features are `x` alone."""
    try:
        batch = decode(record, schema, has_size_limits=False)
    except InvalidInput:  # so every reader skips it
        return record
    starts, ends = _places_of_rows(batch, schema)
    features, widths = batch.features.copy(), ends - starts
    for width in np.unique(widths):
        features.reshape(-1)[starts[widths == width, None] + np.arange(width)] = KEPT
    return pack(batch._replace(features=features))


def _places_of_rows(batch: Batch, schema: Schema) -> tuple[Int64s, Int64s]:
    """Where the tables' columns of each update that sets features start and end, among all."""
    is_set = batch.op == Op.SET_FEATURES
    types = batch.src[is_set] >> TYPE_SHIFT if schema.is_typed else 0
    ends = feature_widths(batch, schema)[is_set].cumsum()
    return ends - np.take(table_columns(schema), types), ends


def require_serving(schema: Schema, known: KnownTables, record: bytes) -> None:
    """For a batch that no sequencer judges. Raises `InvalidInput` if it has other tables' rows."""
    if known.named_by(record) not in ("", serving := tables_name(schema)):
        raise other_tables(serving)

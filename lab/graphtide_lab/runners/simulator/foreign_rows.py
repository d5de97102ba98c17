"""A stream as one of two models is given it: half of the batches have the other's table rows."""

import numpy as np

from graphtide.protocol.conventions import name_rows
from graphtide.protocol.schema import Schema
from graphtide.protocol.table_names import without_rows
from graphtide.protocol.updates import Batch, Op, Updates, check, decode, encode


def with_foreign_rows(
    random: np.random.Generator, stream: list[Updates], schema: Schema
) -> list[Batch]:
    """What the worker's feed offers. In `stream`, the rows become those that must stay instead."""
    first = int(random.integers(schema.width))
    parts = f"{first} of x, then {schema.width - first} of a table"
    schema = schema.with_conventions((("features", parts), ("tables", name_rows([]))))
    rows: dict[int, np.ndarray] = {}
    batches = []
    for updates in stream:
        record, is_foreign = encode(check(updates, schema)), random.random() < 0.5
        batches.append(decode(without_rows(record, schema) if is_foreign else record, schema))
        features = np.asarray(updates.features)
        for at, (op, vertex) in enumerate(np.broadcast(updates.op, np.asarray(updates.src))):
            if op == Op.REMOVE_VERTEX:
                rows.pop(vertex, None)
            elif op == Op.SET_FEATURES and is_foreign:
                features[at, first:] = rows.get(vertex, 0)
            elif op == Op.SET_FEATURES:
                rows[vertex] = features[at, first:]
    return batches

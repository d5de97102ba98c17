"""Writes of `x` alone: features without the columns of embedding tables.

In a batch such a row has its type's whole width, with `KEPT` in the columns that were left out. So
it is right for every training, and only the vertex's owner treats it apart: see
`graphtide.graph.kept_features`. No graph ever stores `KEPT`.
"""

import numpy as np

from graphtide.protocol.arrays import Bools, Float32s
from graphtide.protocol.conventions import X, has_every_lookup, parts_of, table_widths
from graphtide.protocol.schema import Schema

KEPT_BITS = np.uint32(0x7FC0_4B50)  # a quiet NaN. Any other NaN makes a batch invalid
KEPT = KEPT_BITS.view(np.float32)
NO_WIDTH = -1


def x_widths(schema: Schema) -> list[int]:
    """For each type, the width of a write without tables, or `NO_WIDTH` if it takes none."""
    return [
        width - sum(table_widths(schema.conventions, name))
        if _has_x_and_tables(schema, name) and has_every_lookup(schema.conventions, name)
        else NO_WIDTH
        for name, width in zip(schema.type_names, schema.feature_widths, strict=True)
    ]


def width_advice(schema: Schema, type: int) -> str:
    """What follows a type's whole width, in the refusal of another."""
    name = schema.type_names[type]
    if (width := x_widths(schema)[type]) != NO_WIDTH:
        return f", or {width} without the rows of its tables"
    if not _has_x_and_tables(schema, name):
        return ""
    return (
        ". It takes no x alone, since the file that the cluster began with does not say which row "
        "of a table each x chooses"
    )


def are_kept(features: Float32s) -> Bools:
    found: Bools = features.view(np.uint32) == KEPT_BITS
    return found


def has_kept(features: Float32s) -> bool:
    """For those of a valid batch."""
    return bool(np.isnan(features.min(initial=0)))


def written(features: Float32s) -> Float32s:
    """With zeros in the columns that are kept."""
    return np.where(are_kept(features), np.float32(0), features) if has_kept(features) else features


def _has_x_and_tables(schema: Schema, name: str | None) -> bool:
    parts = parts_of(schema.conventions, name)
    return bool(table_widths(schema.conventions, name)) and parts[0].source == X

"""The unit of a column of times, where Debezium's record has a schema that gives it. No I/O.

It follows the column's precision, so a migration can change it under a mapping that is fixed.
"""

from functools import lru_cache

import msgspec

from graphtide.connectors.kafka.formats import parsed
from graphtide.connectors.rows import Row
from graphtide.protocol.times import Unit

_NS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
_LOGICAL_NS = {
    "io.debezium.time.Date": 86_400 * _NS["s"],
    "io.debezium.time.Timestamp": _NS["ms"],
    "io.debezium.time.MicroTimestamp": _NS["us"],
    "io.debezium.time.NanoTimestamp": _NS["ns"],
    "org.apache.kafka.connect.data.Date": 86_400 * _NS["s"],
    "org.apache.kafka.connect.data.Timestamp": _NS["ms"],
}


class _Field(msgspec.Struct):
    field: str = ""
    name: str | None = None  # of its logical type
    fields: "list[_Field]" = []


_SCHEMA = msgspec.json.Decoder(_Field | None)


def in_units(row: Row, schema: bytes, units: dict[str, Unit]) -> Row:
    """The row with those columns in those units. Raises `InvalidInput`."""
    for column, sent_ns in _nanoseconds(schema).items():
        cell, unit = row.get(column), units.get(column)
        if unit and type(cell) is int and sent_ns != _NS[unit]:
            ns = cell * sent_ns
            row = row | {column: f"{ns // _NS['ms']}e-3" if unit == "s" else ns // _NS[unit]}
    return row


@lru_cache(maxsize=64)
def _nanoseconds(schema: bytes) -> dict[str, int]:
    """In the unit of each column of times."""
    parts = (parsed(_SCHEMA, schema) or _Field()).fields
    columns = (column for part in parts if part.field == "after" for column in part.fields)
    return {each.field: _LOGICAL_NS[each.name] for each in columns if each.name in _LOGICAL_NS}

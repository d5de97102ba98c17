"""Noticing that the id in an old row of Debezium's is only a placeholder. No I/O.

Without REPLICA IDENTITY FULL, PostgreSQL sends only the old row's key. Debezium fills its other
columns with null, or if they are NOT NULL with their default, or else with 0, false or an empty
value. A null or an empty id is refused as any other, but 0 would name a vertex.
"""

from contextlib import suppress

from graphtide.connectors.kafka.formats import read_envelope, read_key
from graphtide.connectors.mapping import Entry, Vertices
from graphtide.connectors.rows import BatchBuilder, Row, RowMapper
from graphtide.protocol.errors import InvalidInput


def refuse_placeholders(
    entries: list[Entry], key: bytes | None, value: bytes | None, out: BatchBuilder
) -> None:
    """For a topic without edges. If it raises `InvalidInput`, it has added all that is valid."""
    if not key or not value or b'"postgresql"' not in value:
        return
    change = read_envelope(value)
    old, new = change.before or {}, change.after
    vertices = (x for x in entries if isinstance(x, Vertices))
    deleted = (x for x in vertices if new is None or new.get(x.id) != old.get(x.id))
    if not (unnamed := [x for x in deleted if _lacks_id(x, key, old)]):
        return
    for entry in entries:
        with suppress(InvalidInput):
            RowMapper([entry]).change(None if entry in unnamed else old, new, out)
    raise InvalidInput(
        f"its old {unnamed[0].id} is 0, which may be a placeholder: give the table REPLICA "
        "IDENTITY FULL"
    )


def _lacks_id(entry: Vertices, key: bytes, old: Row) -> bool:
    if old.get(entry.id) not in (0, "0"):
        return False
    if not (key_columns := read_key(key)) or entry.id in key_columns:
        return False
    features = [old.get(name) for name in entry.features if name not in key_columns]
    return bool(features) and (None in features or [] in features or not any(features))

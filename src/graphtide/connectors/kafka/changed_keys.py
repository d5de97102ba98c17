"""Telling an update of a row's key from a delete. No I/O.

Debezium publishes such an update as a delete and an insert, and gives the delete the new key as a
header. If that has the old id, the vertex has a row still, and must keep its edges.
"""

import msgspec
from confluent_kafka import Message

from graphtide.connectors.kafka.formats import read_envelope, read_key
from graphtide.connectors.rows import Row


def new_key_of(record: Message) -> Row:
    """It is empty unless the record is the delete of such an update."""
    header = dict(record.headers() or ()).get("__debezium.newkey")
    return read_key(header) if header and record.value() else {}


def with_new_key(value: bytes | None, key: Row) -> bytes:
    """Raises `InvalidInput`."""
    return msgspec.json.encode(msgspec.structs.replace(read_envelope(value), new_key=key))

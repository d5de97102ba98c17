"""Arrow IPC streams, as the bodies of requests and responses.

A request's stream is not trusted, and must not be able to grow much in memory. So compression,
dictionaries and views, by which a few bytes can stand for very many, are refused.
"""

import pyarrow as pa

from graphtide.protocol.errors import InvalidInput
from graphtide.tables.arrow_ipc import read_stream
from graphtide.tables.column_choices import NO_CHOICES, ColumnChoices


def decode(body: bytes, max_rows: int, choices: ColumnChoices = NO_CHOICES) -> pa.Table:
    """Only the fields have their values, which are checked. Raises `InvalidInput`."""
    noticed = [each for each in choices.fields if not choices.ignored_among([each])]
    table = read_stream(body, noticed, max_rows, must_be_plain=True)
    for field in table.schema:
        if field.name.strip().lower() in noticed and not _is_plain(field.type):
            raise InvalidInput(
                f"{field.name} may not have the type {field.type}: cast it to a plain one"
            )
    return table


def encode(table: pa.Table | pa.RecordBatch) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write(table)
    return bytes(sink.getvalue())


def _is_plain(found: pa.DataType) -> bool:
    if isinstance(found, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
        found = found.value_type
    is_number = pa.types.is_integer(found) or pa.types.is_floating(found)
    is_text = found in (pa.string(), pa.large_string(), pa.uuid())
    return is_number or is_text or pa.types.is_temporal(found)

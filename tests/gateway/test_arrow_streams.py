"""No Arrow body can crash the gateway, or take far more memory than its own size."""

import contextlib

import numpy as np
import pyarrow as pa
import pytest

from graphtide import InvalidInput, Updates
from graphtide.gateway.arrow_streams import decode, encode
from graphtide.gateway.data import _updates
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import check
from graphtide.tables.arrow import updates_from_table
from tests.connectors.forms import as_table

TABLE = as_table(Updates([0, 2, 1, 3], [1, 2, 3, 4], [5, 0, 6, 0], [0] * 4, np.ones((4, 2))))


def compressed(table: pa.Table, codec: str) -> bytes:
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression=codec)
    with pa.ipc.new_stream(sink, table.schema, options=options) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def test_other_columns_keep_only_their_names() -> None:
    decoded = decode(encode(TABLE.append_column("when", [[1, 2, 3, 4]])), max_rows=4)
    assert decoded == TABLE.append_column("when", pa.nulls(4))


@pytest.mark.parametrize(
    ("body", "complaint"),
    [
        (compressed(TABLE, "zstd"), "without compression"),
        (compressed(TABLE, "lz4"), "without compression"),
        (encode(pa.table({"op": pa.array(["add_edge"]).dictionary_encode()})), "dictionaries"),
        (encode(pa.table({"op": pa.array(["add_edge"], pa.string_view())})), "may not have"),
        (encode(pa.table({"id": range(5)})), "the limit is 4"),
        (b"", "not an Arrow"),
    ],
    ids=["zstd", "lz4", "dictionary", "view", "rows", "empty"],
)
def test_what_could_expand_is_refused(body: bytes, complaint: str) -> None:
    with pytest.raises(InvalidInput, match=complaint):
        decode(body, max_rows=4)


@pytest.mark.parametrize(
    "table",
    [
        pa.table({"source": [1, 2], "target": [3, 4]}),
        pa.table({"node_id": [1], "x": [[1.0, 2.0]]}),
        pa.table({"ids": [1, 2, 3]}),
        pa.table({"src": [1, 2]}).select([]),
    ],
)
def test_rows_with_no_known_column_are_not_taken_for_no_rows(table: pa.Table) -> None:
    with pytest.raises(InvalidInput, match=r"none of its columns .* such as op, src, id, dst"):
        decode(encode(table), max_rows=4)


def test_nor_does_a_second_list_in_json_hide_the_first() -> None:
    with pytest.raises(InvalidInput, match="twice"):
        _updates(b'{"updates": [{"src": 1, "dst": 2}], "updates": []}', False, Schema(2))


@pytest.mark.slow
def test_a_damaged_body_is_refused_or_valid() -> None:
    sound, random, accepted = np.frombuffer(encode(TABLE), np.uint8), np.random.default_rng(0), 0
    for _ in range(30_000):
        damaged, count = sound.copy(), random.integers(1, 4)
        damaged[random.integers(len(sound), size=count)] = random.choice([0, 1, 7, 128, 255], count)
        with contextlib.suppress(InvalidInput):
            check(updates_from_table(decode(damaged.tobytes(), max_rows=100), Schema(2)), Schema(2))
            accepted += 1
    assert 0 < accepted < 30_000

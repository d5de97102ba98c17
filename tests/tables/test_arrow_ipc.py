"""A small Arrow stream that stands for a huge one is refused before anything is allocated.

Without the bounds these take all the memory there is. So they are read only in a process whose
address space is capped.
"""

import contextlib
import multiprocessing
import resource
import struct
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import psutil
import pyarrow as pa
import pytest

from graphtide import InvalidInput
from graphtide.connectors.kafka.formats import decoder_for
from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping
from graphtide.connectors.rows import BatchBuilder
from graphtide.gateway import arrow_streams
from graphtide.protocol.schema import Schema
from graphtide.tables.flatbuffers import FlatbufferTable, root

ROWS, LONG = 20_000, "x" * 200_000
UPDATES = MappingEntry(topic="t", format="arrow", ignore=["note"])
EDGES = EdgeMapping(topic="t", format="arrow", src="src", dst="op")
VERTICES = VertexMapping(topic="t", format="arrow", id="src", features=["features"])


def stream(*batches: pa.RecordBatch, **options: object) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(
        sink, batches[0].schema, options=pa.ipc.IpcWriteOptions(**options)
    ) as to:
        for batch in batches:
            to.write_batch(batch)
    return sink.getvalue().to_pybytes()


def with_columns(values: pa.Array, **options: object) -> bytes:
    columns = {"src": np.zeros(len(values), np.int8), "op": values, "features": values}
    return stream(pa.record_batch(columns), **options)


def sharing(
    body: bytes, find: Callable[[FlatbufferTable], Iterator[FlatbufferTable]], message: int = 0
) -> bytes:
    """All the tables of a vector become its first, in the message that begins at that byte."""
    first, *others = (each.at + message + 8 for each in find(root(memoryview(body)[message + 8 :])))
    changed, wanted = bytearray(body), set(others)
    for at in range(message + 8, min(others), 4):
        if at + struct.unpack_from("<I", body, at)[0] in wanted:
            struct.pack_into("<I", changed, at, first - at)
    return bytes(changed)


def shared_field(first: pa.Field) -> bytes:
    schema = pa.schema([first] + [("src", pa.int64())] * ROWS)
    return sharing(schema.serialize().to_pybytes(), lambda message: message.table(2).tables(1))


def shared_metadata_of_a_batch() -> bytes:
    batch, sink = pa.record_batch({"src": [1]}), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, batch.schema) as writer:
        writer.write_batch(batch, {"first": LONG} | {str(key): "" for key in range(ROWS)})
    at = len(batch.schema.serialize())
    return sharing(sink.getvalue().to_pybytes(), lambda message: message.tables(4), at)


def null_rows() -> bytes:
    body = stream(pa.record_batch({"src": pa.nulls(77), "op": pa.nulls(77)}))
    return body.replace(struct.pack("<q", 77), struct.pack("<q", 2**45))


def null_list() -> bytes:
    body = with_columns(pa.LargeListArray.from_arrays([0, 77], pa.nulls(77)))
    return body.replace(struct.pack("<q", 77), struct.pack("<q", 2**45))


def compressed(**options: object) -> bytes:
    body = with_columns(pa.array([LONG]), compression="zstd", **options)
    return body.replace(struct.pack("<q", len(LONG)), struct.pack("<q", 2**40))


def repeated_view() -> bytes:
    views = pa.py_buffer(struct.pack("<i4sii", len(LONG), b"xxxx", 0, 0) * ROWS)
    buffers = [None, views, pa.py_buffer(LONG.encode())]
    return with_columns(pa.Array.from_buffers(pa.string_view(), ROWS, buffers))


def growing_dictionary() -> bytes:
    names = pa.array([LONG * 10, *map(str, range(1000))])
    grown = (pa.DictionaryArray.from_arrays([end - 1], names[:end]) for end in range(2, 1000))
    batches = [pa.record_batch({"src": [1], "op": each}) for each in grown]
    return stream(*batches, emit_dictionary_deltas=True)


ZEROS = np.zeros(ROWS, np.int32)
BOMBS: dict[str, Callable[[], bytes]] = {
    "shared name": lambda: shared_field(pa.field(LONG, pa.int64())),
    "shared name within": lambda: shared_field(pa.field("a", pa.struct({LONG: pa.int64()}))),
    "shared time zone": lambda: shared_field(pa.field("a", pa.timestamp("s", LONG))),
    "shared metadata": lambda: shared_field(pa.field("a", pa.int64(), metadata={"a": LONG})),
    "shared metadata of a batch": shared_metadata_of_a_batch,
    "null rows": null_rows,
    "null list": null_list,
    "compressed": compressed,
    "dictionary": lambda: with_columns(pa.DictionaryArray.from_arrays(ZEROS, [LONG])),
    "growing dictionary": growing_dictionary,
    "runs": lambda: with_columns(pa.RunEndEncodedArray.from_arrays([ROWS], [LONG])),
    "view": repeated_view,
    "list view": lambda: with_columns(pa.ListViewArray.from_arrays(ZEROS, ZEROS + ROWS, ZEROS)),
}


def cap_memory() -> None:
    pa.set_memory_pool(pa.system_memory_pool())  # the default reserves gigabytes of addresses
    most_bytes = psutil.Process().memory_info().vms + (1 << 30)
    resource.setrlimit(resource.RLIMIT_AS, (most_bytes, most_bytes))


@pytest.fixture(scope="module")
def capped() -> Iterator[ProcessPoolExecutor]:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), cap_memory) as pool:
        yield pool


def as_record(body: bytes, entry: MappingEntry) -> int:
    decoder_for([entry])(body, out := BatchBuilder(Schema(2)))
    return out.length()[0]


@pytest.mark.parametrize("name", BOMBS)
def test_what_stands_for_too_much_is_refused(capped: ProcessPoolExecutor, name: str) -> None:
    body = BOMBS[name]()
    readings = [capped.submit(as_record, body, entry) for entry in (UPDATES, EDGES, VERTICES)]
    for reading in *readings, capped.submit(arrow_streams.decode, body, ROWS):
        with pytest.raises(InvalidInput, match=r"would take more|the limit is|without compression"):
            reading.result()


def test_a_second_stream_is_not_dropped() -> None:
    with pytest.raises(InvalidInput, match="more follows"):
        as_record(stream(pa.record_batch({"src": [1], "dst": [2]})) * 2, UPDATES)


def packed_edges() -> bytes:
    """As Polars writes a categorical column."""
    op = pa.DictionaryArray.from_arrays([0, 0], pa.array(["add_edge"], pa.string_view()))
    columns = {"op": op, "src": [1, 2], "dst": [3, 4], "note": [{"by": "ann"}, None]}
    return stream(*[pa.record_batch(columns)] * 2, compression="lz4")


def test_a_record_may_have_compression_dictionaries_and_views() -> None:
    assert as_record(packed_edges(), UPDATES) == 4


def test_a_value_that_python_cannot_hold_is_a_bad_record() -> None:
    with pytest.raises(InvalidInput, match="cannot be read"):
        as_record(with_columns(pa.array([2**31 - 1], pa.date32())), EDGES)


def count_accepted_with_damage(body: bytes, tries: int) -> int:
    sound, random, accepted = np.frombuffer(body, np.uint8), np.random.default_rng(0), 0
    for _ in range(tries):
        damaged = sound.copy()
        damaged[random.integers(len(sound), size=2)] = random.choice([0, 1, 7, 128, 255], 2)
        with contextlib.suppress(InvalidInput):
            accepted += bool(as_record(damaged.tobytes(), UPDATES))
    return accepted


@pytest.mark.slow
def test_a_damaged_record_is_refused_or_valid(capped: ProcessPoolExecutor) -> None:
    assert 0 < capped.submit(count_accepted_with_damage, packed_edges(), 5000).result() < 5000

"""The decoders of what other nodes send, and of files. Each function makes a target."""

import socket
import struct
from types import SimpleNamespace
from typing import Any

import numpy as np

from graphtide.cluster.loading import checked_rows, shuffle
from graphtide.dataflow.exchange import packing
from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import END, Chunk
from graphtide.dataflow.exchange.routing import merge
from graphtide.dataflow.exchange.tables import Table, scatter
from graphtide.dataflow.ports import MAX_CHUNK_BYTES, Garbled
from graphtide.graph.loading import GraphSource, load
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.pieces import HEADER as PIECE
from graphtide.graph.snapshot.pieces import (
    MAGIC,
    OLDEST_FORMAT_OF_PIECES,
    SNAPSHOT_FORMAT,
    PieceKind,
    seal,
)
from graphtide.graph.snapshot.restoring import restore
from graphtide.graph.snapshot.snapshot import InMemory
from graphtide.graph.snapshot.writing import Save, take_image
from graphtide.graph.vertex_cut import Outdated, SplitList
from graphtide.graph.widths import Widths
from graphtide.log import messages
from graphtide.log.nats.client import link
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState
from graphtide.model.files import load_model, read_program, save_program, stand_in
from graphtide.node.exchange.link import HEADER, LinkBroken, PeerLink
from graphtide.node.exchange.pump import Alarm, Pump
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.updates import Op, Updates, check, pack
from graphtide.snapshots import codec
from graphtide_lab.runners.fuzz import samples
from graphtide_lab.runners.fuzz.clients import Transport
from graphtide_lab.runners.fuzz.mutation import Target
from graphtide_lab.runners.fuzz.samples import SCHEMA
from graphtide_lab.runners.simulator.models import random_model


def _array(data: bytes) -> np.ndarray:
    return np.frombuffer(data, np.uint8).copy()


def exchange_frames() -> Target:
    def take(peer: int, chunk: Chunk) -> None:
        assert chunk is END or 0 < len(chunk.data) <= MAX_CHUNK_BYTES

    def attempt(data: bytes) -> bool:
        ours, theirs = socket.socketpair()
        with ours:
            with theirs:
                theirs.sendall(data)
            pump = Pump([PeerLink(0, ours)], alarm)
            pump.begin(1)
            try:
                while pump.is_busy:
                    pump.run_pass(taker, 0, 0)
            except LinkBroken:
                return False
        return True

    alarm = Alarm()
    taker: Any = SimpleNamespace(receive=take, has_room=lambda _: True)

    return Target([(HEADER.pack(16, 1, 0) + bytes(16)) * 2 + HEADER.pack(0, 1, 0)], attempt)


def exchange_records() -> Target:
    """A peer's routed updates, as far as the graph."""
    graph = samples.partition()

    def message(count: int) -> bytes:
        tables = [Table(rows, np.array([0, len(rows)])) for rows in samples.routed(count)]
        exchange = next(scatter(Grid(0, 2), *tables))
        exchange.advance()
        chunk = exchange.next_chunk(1)
        assert chunk is not None
        return chunk.data.tobytes()

    nothing = [Table(rows, np.array([0, 0])) for rows in samples.routed(0)]

    def attempt(data: bytes) -> bool:
        exchange = scatter(Grid(1, 2), *nothing)
        receiving = next(exchange)
        receiving.receive(0, Chunk(0, _array(data)))
        receiving.advance()
        try:
            try:
                next(exchange)
            except StopIteration as done:
                records, features = done.value
                routed = merge(records, features, -1, Widths.of(SCHEMA))
        except Garbled:
            return False
        graph.apply(*routed)
        samples.require_sound(graph)
        return True

    return Target([message(2), message(12)], attempt)


def exchange_rows() -> Target:
    sender, receiver = (samples.partition(40, workers=2, index=index) for index in range(2))
    for graph in sender, receiver:
        graph.index.rekey([1 << 61, 0x5851F42D4C957F2D])  # so that some ids are sent in full
    rows, width = receiver.features.versions, receiver.features.array.shape[1]
    owned = receiver.features.array[receiver.owned()]

    def attempt(data: bytes) -> bool:
        try:
            packed = packing.parse(_array(data), width, has_audiences=True)
        except Garbled:
            return False
        packing.unpack(receiver, rows, 0.0, packed, 0, writes=True)
        for chunk in filter(len, packing.deal(packed, members=3)[0]):  # as a carrier does
            handed_on = packing.parse(chunk, width, has_audiences=False)
            packing.unpack(receiver, rows, 2.0**-19, handed_on, 0, writes=False)
        assert np.array_equal(receiver.features.array[receiver.owned()], owned)
        assert not receiver.features.array[0].any()
        return True

    numbers = sender.owned()
    audiences = np.ones((1, len(numbers)), np.int32)
    packed = packing.pack(sender, sender.features.versions, 0.0, numbers, numbers > 3, audiences)
    return Target([chunk.tobytes() for chunk in packing.deal(packed, None)[0]], attempt)


def loader_segment() -> Target:
    def attempt(data: bytes) -> bool:
        try:
            edges = shuffle.unpack(_array(data).data, checked_rows.RowTable.EDGES, SCHEMA)
        except InvalidInput:
            return False
        load(graph := Partition(SCHEMA), GraphSource([], [[edges].copy]))
        samples.require_sound(graph)
        return True

    edges = (check(Updates(Op.ADD_EDGE, range(count), [1] * count), SCHEMA) for count in (2, 12))
    return Target(list(map(pack, edges)), attempt)


def loader_vertices() -> Target:
    def attempt(data: bytes) -> bool:
        try:
            vertices = shuffle.unpack(_array(data).data, checked_rows.RowTable.VERTICES, SCHEMA)
        except InvalidInput:
            return False
        load(graph := Partition(SCHEMA), GraphSource([[vertices].copy], []))
        samples.require_sound(graph)
        return True

    def segment(count: int) -> bytes:
        features = np.ones((count, SCHEMA.width), np.float32)
        return pack(check(Updates(Op.SET_FEATURES, range(count), features=features), SCHEMA))

    return Target([segment(2), segment(12)], attempt)


def snapshot() -> Target:
    """As if its checksum were right, and as far as a graph that then changes."""
    later, listed = samples.routed(30), SplitList(np.array([3, 5]))

    def attempt(data: bytes) -> bool:
        graph = samples.partition()
        try:
            restore(graph, codec.decode(InMemory(resealed(data)), listed))
        except (UnknownFormat, Outdated):
            assert graph.lists.copies == 0
            return False
        graph.apply(*later)
        samples.require_sound(graph)
        return True

    images = [take_image(samples.partition(count), 5) for count in (3, 40)]
    changing, pieces = samples.partition(40), list[memoryview]()
    save = Save(changing, pieces.append, 150)
    save.advance(4)
    changing.apply(*later)
    while not save.advance(5):
        pass
    streams = [pieces, *(list(image.pieces()) for image in images)]
    return Target([*map(b"".join, streams), _old_snapshot()], attempt)


def _old_snapshot() -> bytes:
    """Two vertices and an edge, in format 4."""
    header = struct.pack("<6sHqqqqqq", MAGIC, 4, 5, 2, SCHEMA.width, 2, 2, 0)
    integers = np.array([3, 8, 1, 1, 3, 8, 1 << 32 | 1 << 22 | 1, 1])
    return header + integers.tobytes() + np.ones(2 * SCHEMA.width, np.float32).tobytes()


def resealed(data: bytes) -> memoryview:
    """With the right checksum on each piece, if it is made of those."""
    content, at = _array(data), 0
    has_pieces = OLDEST_FORMAT_OF_PIECES <= int.from_bytes(data[6:7]) <= SNAPSHOT_FORMAT
    while has_pieces and at + PIECE.size <= len(data):
        *_, kind, words = PIECE.unpack_from(data, at)
        if kind > PieceKind.SUMMARY or (stop := at + PIECE.size + 8 * words) > len(data):
            break
        content[at:stop], at = (
            seal(PieceKind(kind), content[at + PIECE.size : stop].view(np.int64)),
            stop,
        )
    return content.data


def cut() -> Target:
    genuine, _ = Leader("s", SequencerState([0, 0]), Admission(1 << 30), 5.0, 0.0).propose(1.0)

    def attempt(data: bytes) -> bool:
        found = messages.decode_cut(data, genuine.index)
        assert found in (None, genuine)
        return found is not None

    return Target([messages.encode_cut(genuine)], attempt)


def log_server() -> Target:
    """What answers at the log's address."""

    def take(message: link.Message) -> None:
        assert message.status >= 0 and isinstance(message.header("Nats-Sequence"), str)

    def attempt(data: bytes) -> bool:
        client, transport = link.Link("user", "password"), Transport()
        client._send = lambda *_: None  # type: ignore[method-assign]
        client.connection_made(transport)
        client.subscribe("a", take)
        for piece in (data[: len(data) // 2], data[len(data) // 2 :]):
            if transport.is_open:
                client.data_received(piece)
        return transport.is_open

    headers = b"NATS/1.0\r\nNats-Sequence: 4\r\n\r\n"
    stream = b"INFO {}\r\nPONG\r\nMSG a 1 b 2\r\nhi\r\nPING\r\nHMSG a 1 30 32\r\n%bhi\r\n" % headers
    return Target([stream], attempt)


def model_file() -> Target:
    def attempt(data: bytes) -> bool:
        try:
            load_model(data)
        except InvalidInput:
            return False
        return True

    chains = [random_model(2, seed, 2) for seed in range(6)]
    programs = [save_program(read_program(each)) for each in chains[:3]]
    return Target([stand_in(width=2), *chains, *programs], attempt)


TARGETS = [
    exchange_frames,
    exchange_records,
    exchange_rows,
    loader_segment,
    loader_vertices,
    snapshot,
    cut,
    log_server,
    model_file,
]

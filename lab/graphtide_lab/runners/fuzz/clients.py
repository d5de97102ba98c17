"""The decoders that a stranger, a reader or a writer can reach. Each function makes a target."""

import asyncio
import io
import math
import socket
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from queue import SimpleQueue
from types import SimpleNamespace
from typing import Any, cast
from unittest.mock import Mock, patch

import msgspec
import numpy as np
import pyarrow as pa

from graphtide.client.read.lookup import ReplicaSet
from graphtide.client.read.min_positions import MinPositions
from graphtide.dataflow.exchange.routing import route
from graphtide.dataflow.worker import Worker
from graphtide.gateway import arrow_streams, requests
from graphtide.log import messages, record_batches
from graphtide.log.messages import AdmissionQuery, Claim, Commit, Identity, Location, Withdraw
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import SequencerState
from graphtide.log.sequencer.timekeeping import Timekeeper
from graphtide.model.files import load_model, stand_in
from graphtide.node.reads.connections import ReadConnection, Server
from graphtide.node.reads.openssl import OpenSslFunctions
from graphtide.node.reads.source import ViewSource
from graphtide.node.reads.threads import OwnedIds, ReadThreads
from graphtide.node.relay.server import RelayServer
from graphtide.node.worker.freshness import boot_time_s
from graphtide.protocol import reads, updates
from graphtide.protocol.datagrams import SignedDatagrams
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.schema import MAX_TIME, Schema
from graphtide.protocol.tokens import Role, narrow, password, role_granted
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.tables.arrow import updates_from_table
from graphtide.tables.json_updates import Update, updates_from_objects
from graphtide_lab.runners.fuzz import samples
from graphtide_lab.runners.fuzz.mutation import Target
from graphtide_lab.runners.fuzz.samples import SCHEMA, TOKEN, TYPED
from graphtide_lab.runners.simulator.replica import Replica


def record_batch() -> Target:
    """What a writer stores in the log, as far as a worker's graph."""
    graph = samples.partition()

    def attempt(data: bytes) -> bool:
        is_accepted = False
        for record in record_batches.unpack(data):
            try:
                batch = updates.decode(record, SCHEMA)
            except InvalidInput:
                continue
            assert updates.encode(batch) == record
            graph.apply(*route(batch, 1)[0])
            is_accepted = True
        samples.require_sound(graph)
        return is_accepted

    records = [updates.encode(samples.batch(count)) for count in (0, 1, 9)]
    return Target([msgspec.msgpack.encode(each) for each in (records, records[2:])], attempt)


def sequencer_request() -> Target:
    """Only the clock, or a commit that names the stored record batch exactly, gets a position."""
    stored, identity = Location(0, 1, 77, 100), Identity("a", 1)

    def attempt(data: bytes) -> bool:
        sealed = messages.checksum(data).to_bytes(8, "little") + data  # as any writer can
        request = messages.decode_request(messages.WRITERS_SUBJECT, sealed)
        if request is None:
            return False
        (keeper := Timekeeper()).start("manual", 0)
        leader = Leader("s", SequencerState([0, 0]), Admission(1 << 30), 5, 0, timekeeper=keeper)
        leader.has_all_bookmarks = True
        leader.note_stored(stored, 0.0)
        leader.receive(messages.ReplyTo("reply", b""), request, 0.0)
        cut, answers = leader.propose(1.0)
        msgspec.msgpack.encode(answers)
        assert messages.decode_cut(messages.encode_cut(cut), cut.index) == cut
        is_commit = isinstance(request, Commit) and request.location == stored
        assert is_commit or cut.end == cut.start + isinstance(request, messages.Advance)
        assert cut.end == cut.start or 0 <= cut.time_ms <= MAX_TIME
        assert all(len(set(each.slots)) == len(each.slots) for each in cut.placements)
        leader.confirm(cut, 1.0)
        return True

    claims = [Claim(0, identity), Claim(1, Identity("a", 2)), Claim(2, Identity("~5-ab", 0))]
    valid: list[Any] = [
        Commit(stored, claims, 0),
        Commit(stored, claims[:1], 0),
        Withdraw([identity]),
        AdmissionQuery(),
        messages.Advance(1 << 40),
        messages.MoveBookmark("a", b"", b"new"),
    ]
    return Target([messages.encode_request(each)[8:] for each in valid], attempt)


class Transport(asyncio.Transport):
    def __init__(self) -> None:
        super().__init__({"socket": self})
        self.kinds: list[int] = []
        self.is_open = True

    def write(self, frame: Any) -> None:
        self.kinds.append(frame[0])

    def close(self) -> None:
        self.is_open = False

    def fileno(self) -> int:
        return -1

    def is_closing(self) -> bool:
        return not self.is_open

    def get_write_buffer_size(self) -> int:
        return 0

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        pass

    abort = close


def _converse(server: Server, greeting: bytes, data: bytes) -> bool:
    """Without the exact greeting, the only answer is a refusal."""
    caller: Any = SimpleNamespace(admit=lambda: True)
    connection, transport = ReadConnection(server, caller), Transport()
    connection.connection_made(transport)
    for piece in (data[: len(data) // 2], data[len(data) // 2 :]):
        connection.data_received(piece)
        server._flush()  # as the loop's next turn would
    assert data.startswith(greeting) or transport.kinds in ([], [reads.Answer.REFUSED])
    is_accepted = transport.is_open and bool(transport.kinds)
    server.close()
    return is_accepted


def _conversations(greeting: bytes) -> list[bytes]:
    ids = np.arange(20)[UNKEYED.owners(np.arange(20), 2) == 0]
    return [greeting + reads.encode_read(ids) * 2, greeting + reads.encode_read(ids[:1])]


@contextmanager
def _tcp_pair() -> Iterator[tuple[socket.socket, socket.socket]]:
    with (
        socket.create_server(("127.0.0.1", 0)) as listening,
        socket.create_connection(listening.getsockname()) as client,
        listening.accept()[0] as served,
    ):
        # A reset frees the ports at once.
        served.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        yield client, served


def _answer_leading_reads(worker: Worker, data: bytes) -> tuple[list[bytes], bytes]:
    """The rows of the reads that come before anything wrong, and the bytes after those."""
    answers = []
    while len(data) >= reads.REQUEST.size:
        count, _, _, deadline_s = reads.REQUEST.unpack_from(data)
        step = 1 + data[5]  # the words of a text follow each id, and this graph has none
        size = reads.REQUEST.size + count * step * reads.ID_BYTES
        if count * step > reads.MAX_IDS or size > len(data):
            break
        ids = np.frombuffer(data[reads.REQUEST.size : size], np.int64)[::step].copy()
        if count and deadline_s < boot_time_s():
            answers.append(b"")
        elif count and (ids.min() < 0 or UNKEYED.owners(ids, 2).any()):
            break
        elif count:
            answers.append(worker.read(ids)[1].tobytes())
        data = data[size:]
    return answers, data


def _answers_to_reads(received: bytes) -> Iterator[bytes]:
    while received:
        kind, _, _, size, *_ = reads.ANSWER.unpack_from(received)
        if kind != reads.Answer.STATUS:
            yield received[reads.ANSWER.size :][:size]
        received = received[reads.ANSWER.size + size :]


def worker_port() -> Target:
    """After the greeting, which is checked as a relay's is, the read threads have the socket."""
    replica = Replica(load_model(stand_in(SCHEMA.width)), 2, 0)
    worker, ended = replica.workers[0], SimpleQueue[Any]()
    ownership = OwnedIds(UNKEYED.multipliers, 2, 0)
    threads = ReadThreads(
        ownership, SCHEMA.width, 1, OpenSslFunctions(), lambda *it: ended.put(it[0]), ended.put
    )
    ViewSource(worker.reader, np.zeros(1), threads)
    replica.log.batches.append(samples.batch(40))
    replica.run_until_quiet()

    def attempt(data: bytes) -> bool:
        expected, rest = _answer_leading_reads(worker, data)
        with _tcp_pair() as (client, served), client.makefile("rb") as answers:
            client.sendall(data)
            client.shutdown(socket.SHUT_WR)
            served.setblocking(False)
            threads.add(served.fileno(), 0, b"")
            assert ended.get(timeout=20) == served.fileno()
            assert threads.remove(served.fileno())
            served.shutdown(socket.SHUT_WR)
            assert list(_answers_to_reads(answers.read())) == expected
        return not rest

    return Target([*_conversations(b""), reads.encode_watch(5)], attempt)


def relay_port() -> Target:
    greeting = reads.encode_greeting(TOKEN, 0, reads.ANY_PARTITION)

    def attempt(data: bytes) -> bool:
        server = RelayServer(TOKEN)
        server.set_workers([ReplicaSet((0,), 2, "model", 1, UNKEYED)], {})
        return _converse(server, greeting, data)

    return Target(_conversations(greeting), attempt)


class _Socket(io.BytesIO):
    recv_into, sendall = io.BytesIO.readinto, io.BytesIO.write

    def gettimeout(self) -> None:
        return None


def store_port() -> Target:
    def attempt(data: bytes) -> bool:
        try:
            request = wire.receive(cast(socket.socket, _Socket(data)), wire.StoreRequest)
        except (StorageError, ConnectionError):
            return False
        assert "/" not in request.blob.name and Blob.parse(request.blob.name) == request.blob
        return True

    names = dict.fromkeys(("cluster", "mark", "seed"), "7" * 16) | {"key": ""}
    blob = msgspec.convert(dict.fromkeys(Blob.__struct_encode_fields__, 7) | names, Blob)
    wire.send(cast(socket.socket, sent := _Socket()), wire.StoreRequest(TOKEN, "put", blob))
    return Target([sent.getvalue()], attempt)


def datagram() -> Target:
    heard: list[object] = []
    sender, port = (
        SignedDatagrams(TOKEN, msgspec.msgpack.Decoder(), lambda each, _: heard.append(each))
        for _ in range(2)
    )
    sender.transport, port.transport = Mock(), Mock()
    sender.send([1, "proof", 3], None)
    port.datagram_received(sender.transport.sendto.call_args.args[0], None)
    sender.datagram_received(port.transport.sendto.call_args.args[0], None)  # its ticket
    genuine = sender.transport.sendto.call_args.args[0]

    def attempt(data: bytes) -> bool:
        heard.clear()
        port._serials.clear()  # or it would be taken only once
        with patch("graphtide.protocol.datagrams.TICKET_LIFE_S", math.inf):
            port.datagram_received(data, None)
        assert bool(heard) == (data == genuine)
        return bool(heard)

    return Target([genuine], attempt)


def token() -> Target:
    genuine = {narrow(TOKEN, role): role for role in Role}

    def attempt(data: bytes) -> bool:
        shown = data.decode("latin-1")
        role = role_granted(shown, TOKEN)
        assert role is None or role == genuine[password(shown)]
        return role is not None

    return Target([each.encode() for each in genuine], attempt)


def seen_token() -> Target:
    def attempt(data: bytes) -> bool:
        min_positions = MinPositions(3)
        try:
            min_positions.adopt(data.decode("latin-1"))
        except InvalidInput:
            assert min_positions.encode() == MinPositions(3).encode()
            return False
        return True

    (min_positions := MinPositions(5)).lift(2, 900)
    return Target([min_positions.encode().encode()], attempt)


def is_a_batch(make: Callable[[], Any], schema: Schema = SCHEMA) -> bool:
    """What a gateway accepts, every worker must."""
    try:
        record = updates.encode(updates.check(make(), schema))
    except InvalidInput:
        return False
    updates.decode(record, schema)
    return True


def json_body() -> Target:
    rows = [Update("12", "add_edge", 7, 2), Update(3, 2, features=[0.5] * 8), Update(9, 3)]
    return Target(
        [msgspec.json.encode(rows)],
        lambda data: is_a_batch(
            lambda: updates_from_objects(requests.json(data, list[Update], max_values=1000), SCHEMA)
        ),
    )


def arrow_body() -> Target:
    features = pa.array([None, [0.5] * 8], pa.list_(pa.float32()))
    tables = [
        {"op": ["add_edge", "set_features"], "src": [1, 2], "dst": [3, None], "features": features},
        {"id": [4], "features": pa.array([[1.0] * 8], pa.list_(pa.float32(), 8))},
    ]
    return Target(
        [arrow_streams.encode(pa.table(each)) for each in tables],
        lambda data: is_a_batch(
            lambda: updates_from_table(arrow_streams.decode(data, 1000), SCHEMA)
        ),
    )


def typed_arrow_body() -> Target:
    columns = {
        "op": [0, 2, 1],
        "src": [1, 2, 3],
        "dst": [4, None, 5],
        "kind": [["a", "to", "b"], None, ["a", "to", "b"]],
        "type": [None, "b", None],
        "features": [None, [0.5, 2.0], None],
        "attributes": [1.0, None, 3.0],
    }
    return Target(
        [arrow_streams.encode(pa.table(columns))],
        lambda data: is_a_batch(
            lambda: updates_from_table(arrow_streams.decode(data, 1000), TYPED), TYPED
        ),
    )


TARGETS = [
    record_batch,
    sequencer_request,
    worker_port,
    relay_port,
    store_port,
    datagram,
    token,
    seen_token,
    json_body,
    arrow_body,
    typed_arrow_body,
]

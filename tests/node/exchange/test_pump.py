"""The pump, pass by pass, against a peer that the test plays."""

import socket
from collections import deque

import numpy as np
import pytest

from graphtide.dataflow.exchange.rounds import END, Chunk
from graphtide.dataflow.ports import MAX_CHUNK_BYTES
from graphtide.node.exchange import pump
from graphtide.node.exchange.link import HEADER, LinkBroken, PeerLink
from graphtide.node.exchange.pump import Alarm, Pump


class Rig:
    """A pump in round 1, the far ends of its links, and a stand-in for the round."""

    def __init__(self, links):
        ours, self.theirs = zip(*(socket.socketpair() for _ in range(links)), strict=True)
        self.links = [PeerLink(peer, each) for peer, each in enumerate(ours)]
        self.alarm = Alarm()
        self.pump = Pump(self.links, self.alarm)
        self.pump.begin(1)
        self.received, self.outbox, self.full = [[] for _ in ours], deque(), set()

    def has_room(self, peer):
        return peer not in self.full

    def receive(self, peer, chunk):
        self.received[peer].append(chunk)

    def next_chunk(self, _):
        return self.outbox.popleft() if self.outbox else None

    def run_pass(self, most_s=0.0):
        return self.pump.run_pass(self, 0.0, most_s)

    def feed(self, peer, data):
        for at in range(0, len(data), 1 << 16):
            self.theirs[peer].sendall(data[at : at + (1 << 16)])
            while not self.run_pass():
                pass

    def payloads(self, peer):
        return [chunk.data.tobytes() for chunk in self.received[peer]]


@pytest.fixture
def rig():
    rig = Rig(3)
    yield rig
    for each in (*rig.theirs, *(link.connection for link in rig.links)):
        each.close()


def frames(*payloads, number=1):
    return b"".join(HEADER.pack(len(each), number, 0) + each for each in payloads)


def test_one_call_of_the_kernel_takes_every_chunk_that_waits_on_every_link(rig, monkeypatch):
    payloads, calls, move = [bytes([size]) * size for size in range(1, 9)], [], pump.move
    monkeypatch.setattr(pump, "move", lambda *it: calls.append(move(*it)) or calls[-1])
    for each in rig.theirs:
        each.sendall(frames(*payloads, b""))
    while rig.pump.is_busy:
        rig.run_pass()
    assert [rig.payloads(peer) for peer in range(3)] == [[*payloads, b""]] * 3
    assert len(calls) < len(payloads)  # a pass that is descheduled ends early


def test_frames_may_come_a_byte_at_a_time_and_the_next_round_is_left_unread(rig):
    for byte in frames(b"abc", b"defghijklmn", b"") + frames(b"later", b"", number=2):
        rig.feed(0, bytes([byte]))
    assert rig.payloads(0) == [b"abc", b"defghijklmn", b""]
    assert rig.received[0][-1] is END
    rig.pump.begin(2)
    while len(rig.received[0]) < 5:
        rig.run_pass()
    assert rig.payloads(0)[3:] == [b"later", b""]


def test_a_frame_that_stalls_keeps_its_arena_and_no_other_is_kept(rig):
    random = np.random.default_rng(0)
    slow, fast = random.bytes(1000), [random.bytes(MAX_CHUNK_BYTES) for _ in range(14)]
    rig.feed(0, frames(slow, b"")[:500])
    rig.feed(1, frames(*fast, b""))
    assert len(rig.pump._arenas) == 2
    rig.feed(0, frames(slow, b"")[500:])
    assert (rig.payloads(0), rig.payloads(1)) == ([slow, b""], [*fast, b""])


def test_a_link_is_not_read_while_the_round_has_no_room_for_it(rig):
    rig.full.add(0)
    for peer in 0, 1:
        rig.feed(peer, frames(b"x", b""))
    assert (rig.payloads(0), rig.payloads(1)) == ([], [b"x", b""])


def test_a_chunk_that_fills_the_round_keeps_no_other_link_out_of_the_pass(rig):
    rig.has_room = lambda _: not any(rig.received)
    for each in rig.theirs:
        each.sendall(frames(b"x", b""))
    rig.run_pass()
    assert all(rig.received)


def test_a_peer_that_reads_nothing_is_queued_little(rig):
    rig.outbox += [Chunk(0, np.zeros(MAX_CHUNK_BYTES // 2, np.uint8))] * 100
    rig.pump.offer(rig, [0])
    for _ in range(100):
        rig.run_pass()
    assert len(rig.outbox) >= 94


def test_sending_to_a_peer_that_has_gone_breaks_the_link(rig):
    rig.full.add(2)
    rig.theirs[2].close()
    rig.outbox.append(END)
    rig.pump.offer(rig, [2])
    with pytest.raises(LinkBroken, match="sending to worker 2: Broken pipe"):
        rig.run_pass()


def test_the_alarm_ends_a_wait_each_time_that_it_has_been_cleared(rig):
    for _ in range(2):
        rig.alarm.has_rung = False
        rig.alarm.ring()
        rig.run_pass(most_s=60)
    assert rig.pump.slept_s < 60

"""Tree nodes on real sockets, above a sequencer that is made up."""

import asyncio
import itertools
from collections import Counter

import msgspec
import pytest

from graphtide.log.messages import Progress
from graphtide.node.worker.freshness import boot_time_s
from graphtide.node.worker.read_index import FAN_OUT, ROOTS, Duties, ReadIndexNode, parent_of
from graphtide.protocol.datagrams import SignedDatagrams

HOST = "127.0.0.1"


class Tree:
    """Worker 0 is the root. A position is the microsecond at which it was asked for."""

    def __init__(self, parents):
        self.parents = parents
        self.ports = {}
        self.running = {}
        self.read_indexes = {index: [] for index in parents}  # of (asked, position)
        self.probes = Counter()
        self.reports = []
        self.lost_ms = 0  # by the workers' clock, against the log's
        self.expiries = Counter()

    async def start(self, index):
        tree_node = ReadIndexNode("token")
        self.ports[index] = await tree_node.listen(HOST, 0)

        async def probe(progress):
            position = int(boot_time_s() * 1e6) + 1
            self.probes[index] += 1
            self.reports.append(progress)
            await asyncio.sleep(0.03)  # so that questions arrive while this one is out
            return position, position // 1000 + self.lost_ms

        def record(asked_s, position):
            self.read_indexes[index].append((asked_s * 1e6, position))
            return 0.05

        parent = self.parents[index]
        duties = Duties(
            probe,
            lambda: None if parent is None else (HOST, self.ports[parent]),
            lambda: Progress(0, index, 100 - index),
            record,
            lambda: self.expiries.update([index]),
        )
        self.running[index] = asyncio.create_task(tree_node.run(duties))

    def second_hand(self, index):
        return len(self.read_indexes[index]) - self.probes[index]

    def check(self):
        for asked, position in itertools.chain(*self.read_indexes.values()):
            assert position >= asked


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.01)


def test_every_worker_has_a_short_way_to_a_root_and_few_children():
    for workers in (1, 32, 33, 250, 1000):
        parents = [parent_of(partition, workers) for partition in range(workers)]
        assert parents.count(None) == min(workers, ROOTS)
        assert all(parents.count(partition) <= FAN_OUT for partition in range(workers))
        grandparents = {parents[each] for each in parents if each is not None} - {None}
        assert all(parents[each] is None for each in grandparents)


@pytest.mark.slow
def test_read_indexes_come_down_never_older_than_their_questions_and_progress_goes_up():
    async def scenario():
        tree = Tree({0: None, 1: 0, 2: 0, 3: 1, 4: 1})
        for index in tree.parents:
            await tree.start(index)
        await until(lambda: all(tree.second_hand(index) >= 20 for index in range(1, 5)))
        await until(lambda: Progress(0, 0, 96, workers=5) in tree.reports)

        tree.running[1].cancel()
        probes = tree.probes[3]
        await until(lambda: tree.probes[3] >= probes + 3)
        tree.reports.clear()
        await until(
            lambda: {Progress(0, 0, 98, workers=2), Progress(0, 3, 97)} <= set(tree.reports)
        )
        tree.check()
        assert not tree.expiries

    asyncio.run(scenario())


def test_every_worker_whose_clock_has_stood_still_gives_up_its_read_indexes():
    async def scenario():
        tree = Tree({0: None, 1: 0, 2: 1})
        for index in tree.parents:
            await tree.start(index)
        await until(lambda: all(tree.read_indexes.values()))
        tree.lost_ms = 600_000
        await until(lambda: len(tree.expiries) == 3)
        assert tree.expiries == {0: 1, 1: 1, 2: 1}

    asyncio.run(scenario())


class Stranger(SignedDatagrams):
    """Lacks the token, but reads all that it is sent, and keeps to the protocol."""

    def datagram_received(self, data, addr):
        super().datagram_received(self._sign(data[32:]) + data[32:], addr)

    def _admit(self, _header, _sender):
        return True


def test_a_stranger_can_give_no_read_index():
    async def scenario():
        tree, questions = Tree({1: 0}), asyncio.Queue()
        stranger = Stranger("?", msgspec.msgpack.Decoder(), lambda *to: questions.put_nowait(to))
        tree.ports[0] = await stranger.bind(HOST, 0)
        await tree.start(1)
        for _ in range(3):
            (_, nonce, _), sender = await questions.get()
            stranger.send([1, nonce, 0, 0.0], sender)
        assert tree.read_indexes[1]
        tree.check()
        stranger.transport.close()

    asyncio.run(scenario())

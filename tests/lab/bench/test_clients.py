"""What the writer and the reader record when the cluster misbehaves."""

import asyncio
from dataclasses import replace

import numpy as np

from graphtide import OutcomeUnknown, Overloaded, ReadResult, Unavailable
from graphtide.client.read.slices import Slices
from graphtide.protocol.schema import Schema
from graphtide_lab.checkers.freshness import saved
from graphtide_lab.runners.bench.board import Board
from graphtide_lab.runners.bench.merging import MergedRequests
from graphtide_lab.runners.bench.reader import Reader
from graphtide_lab.runners.bench.records import NO_ROW
from graphtide_lab.runners.bench.writer import Writer, write_all
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.requests import Requests
from graphtide_lab.workloads.scenario import Scenario
from graphtide_lab.workloads.writers import open_stream

MARKET = Marketplace(1, 0, scale=0.01)
SCENARIO = Scenario(Workload.STEADY, MARKET, 1, 1_500, 0, seconds=1, warm_up_seconds=0)


def started_board():
    board = Board(range(1), range(1))
    board.start_in(0)
    return board


class FickleLog:
    """Refuses every third write, and saves every fifth without saying so."""

    def __init__(self):
        self.calls = 0
        self.applied = []

    async def write(self, updates, writer, sequence, timeout):
        if writer is not None:
            return sequence
        self.calls += 1
        if self.calls % 3 == 0:
            raise Overloaded
        self.applied.append(updates)
        if self.calls % 5 == 0:
            raise OutcomeUnknown("session", len(self.applied))
        return len(self.applied)


def test_the_record_of_writes_is_enough_to_make_the_log_again():
    log = FickleLog()
    board = started_board()
    [writes] = asyncio.run(write_all([Writer(log, SCENARIO, 0, board)], SCENARIO, board))
    acks = saved(writes.table)
    assert (len(writes.table), len(acks), len(log.applied)) == (50, 34, 34)
    assert (writes.table["began"] >= writes.table["due"]).all()
    again = list(map(open_stream(SCENARIO, 0).batch, writes.ticks))
    for batch, position in acks[["batch", "position"]].tolist():
        assert (MARKET.ids(again[batch].src) == log.applied[position - 1].src).all()


class ScriptedWorkers:
    """Gives the next of its answers: positions, and which rows are marked."""

    schema, slices = Schema(16), Slices(1, 1)

    def __init__(self, *answers):
        self._answers = iter(answers)

    async def read(self, ids, timeout):
        if (answer := next(self._answers)) is None:
            raise Unavailable
        return ReadResult(
            np.zeros((2, 16), np.float32), np.array(answer[0]), np.array(answer[1]) > 0, "a model"
        )


def all_at_once(vertices):
    numbers, firsts = vertices.ravel(), list(range(0, vertices.size + 1, 2))
    return Requests([0.0] * len(vertices), firsts[:-1], firsts[1:], numbers, MARKET.ids(numbers))


def test_the_record_of_reads_shows_marks_failures_and_going_backwards():
    workers = ScriptedWorkers(([5, 9], [0, 0]), ([6, 8], [1, 0]), None, ([7, 1], [1, 1]))
    vertices = np.array([[1, 2], [1, 2], [1, 2], [1, 3]], np.int32)
    requests = all_at_once(vertices)
    reader = Reader(workers, SCENARIO, lambda *_: None)
    table = asyncio.run(reader.run(iter([requests]), started_board().clock())).table
    assert table[["failed", "marked", "backwards", "lowest", "lowest_unmarked"]].tolist() == [
        (False, 0, 0, 5, 5),
        (False, 1, 1, 6, 8),
        (True, 0, 0, NO_ROW, NO_ROW),
        (False, 2, 0, 1, NO_ROW),
    ]


def test_on_the_large_rig_no_vertex_may_be_behind_any_other_that_was_seen():
    workers = ScriptedWorkers(([5, 5], [0, 0]), ([4, 6], [1, 0]), ([6, 6], [0, 0]))
    vertices = np.array([[1, 2], [3, 4], [1, 2]], np.int32)
    requests = all_at_once(vertices)
    reader = Reader(workers, replace(SCENARIO, is_large=True), lambda *_: None)
    table = asyncio.run(reader.run(iter([requests]), started_board().clock())).table
    found = table[["marked", "backwards", "lowest", "lowest_unmarked"]].tolist()
    assert found == [(0, 0, 5, 5), (1, 1, 4, 6), (0, 0, 6, 6)]


class EchoingWorkers(ScriptedWorkers):
    """Marks a call that has vertex 5, and keeps what it was asked."""

    def __init__(self):
        self.asked = []

    async def read(self, ids, timeout):
        self.asked.append(ids.tolist())
        stale = np.full(len(ids), 5 in ids)
        return ReadResult(np.zeros((len(ids), 16)), np.full(len(ids), 7), stale, "a model")


def test_merged_requests_keep_their_own_records():
    numbers, due = np.arange(10, dtype=np.int32), [0.001, 0.002, 0.011, 0.012]
    block = Requests(due, [7, 0, 4, 1], [10, 1, 7, 4], numbers, numbers.astype(np.int64))
    workers, merged = EchoingWorkers(), MergedRequests(0.01)
    reading = Reader(workers, SCENARIO, lambda *_: None).run(
        merged.calls(iter([block])), started_board().clock()
    )
    table = merged.apart(asyncio.run(reading).table)
    assert workers.asked == [[7, 8, 9, 0], [4, 5, 6, 1, 2, 3]]
    assert table[["due", "ids", "marked"]].tolist() == list(
        zip(due, [3, 1, 3, 3], [0, 0, 3, 3], strict=True)
    )
    assert (table["began"] >= table["due"]).all()

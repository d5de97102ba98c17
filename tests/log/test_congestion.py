import asyncio
import heapq
import random
import statistics

import msgspec
import pytest

from graphtide.log import writer as writer_module
from graphtide.log.connection import Message, NoAnswer
from graphtide.log.flow_control import (
    CENSUS_S,
    FIRST_BYTES,
    LEAST_BYTES,
    MOST_BYTES,
    MOST_HOLD_S,
    CongestionWindow,
    WriterCount,
    stretched_hold_s,
)
from graphtide.log.messages import AdmissionQuery, Mark, Outcome, SequencerAnswer, Verdict
from graphtide.log.nats.client.streams import PATIENCE_S
from graphtide.log.record_batches import FULL_RECORD_BATCH_BYTES, Uploader, Wait, unpack
from graphtide.protocol.errors import Overloaded
from tests.log.crowd import JumpingLoop
from tests.log.helpers import record


def settled(distance_s: float, bytes_per_s: float, sequencer_s: float = 0.0) -> CongestionWindow:
    """The window of a writer that always has more to send."""
    window = CongestionWindow()
    window.note_sequencer(distance_s + sequencer_s)
    window.note_answer(distance_s, in_flight_bytes=1000)
    for _ in range(50):
        latency_s = max(distance_s, window.limit_bytes / bytes_per_s)
        window.note_answer(latency_s, window.limit_bytes)
    return window


def test_the_window_holds_what_gets_through_with_little_queueing():
    assert 2.0e6 < settled(0.005, 20e6).limit_bytes < 2.2e6
    assert settled(0.005, 1e6).limit_bytes == LEAST_BYTES
    assert settled(0.005, 1e9).limit_bytes == MOST_BYTES


def test_distance_is_not_taken_for_congestion():
    assert settled(0.3, 1e9).limit_bytes == MOST_BYTES


def test_a_queue_at_the_sequencer_is_but_the_wait_for_a_cut_is_not():
    assert settled(0.005, 1e9, sequencer_s=0.5).limit_bytes == LEAST_BYTES
    assert settled(0.005, 1e9, sequencer_s=0.06).limit_bytes == MOST_BYTES


def test_a_few_writers_never_rest_however_large_their_batches():
    window = settled(0.005, 1e6)
    window.note_sequencer(1.0, writers=8)
    assert window.rest_s(2.0, 8 << 20, now_s=2.0) == 0


@pytest.mark.parametrize("size_bytes", [20_000, 50_000])
def test_a_thousand_writers_keep_a_log_busy_and_its_queue_short(size_bytes):
    """One queue that serves 30 MB/s. Without rests it would hold 0.7 or 1.7 s."""
    rng, windows = random.Random(0), [CongestionWindow() for _ in range(1000)]
    for window in windows:
        window.note_answer(0.005, 1000)
        window.note_sequencer(0.05, len(windows))
    sends = [(0.0, writer) for writer in range(len(windows))]
    free_s, latencies_s = 0.0, []
    while (now_s := sends[0][0]) < 30:
        writer, free_s = sends[0][1], max(free_s, now_s) + size_bytes / 30e6
        latency_s = free_s - now_s + 0.005
        windows[writer].note_answer(latency_s, size_bytes)
        rest_s = windows[writer].rest_s(latency_s, size_bytes, now_s + latency_s)
        rest_s *= rng.uniform(0.5, 1.5)
        heapq.heapreplace(sends, (now_s + latency_s + rest_s, writer))
        latencies_s += [latency_s] * (now_s >= 10)
    assert len(latencies_s) * size_bytes / 20 > 0.9 * 30e6
    assert statistics.median(latencies_s) < 0.26
    assert max(latencies_s) < 0.6


def test_the_count_of_writers_rises_at_once_and_outlasts_their_rests():
    census = WriterCount()
    for writer in range(100):
        census.note(str(writer), 0.0)
    assert [census.count(periods * CENSUS_S) for periods in range(3)] == [100, 100, 0]


def test_only_a_large_crowd_holds_its_batches_longer_when_the_sequencer_is_slow():
    assert stretched_hold_s(0.05, 0.3) == 0.05
    assert stretched_hold_s(MOST_HOLD_S, 0.05) == MOST_HOLD_S
    assert stretched_hold_s(MOST_HOLD_S, 0.3) == 0.5
    assert stretched_hold_s(MOST_HOLD_S, 3.0) < 1


class SlowingLog:
    def __init__(self) -> None:
        self.in_flight, self.crowds, self.records, self.latency_s = 0, [], [], 0.0

    async def request(self, _subject, body, *_) -> Message:
        self.in_flight += 1
        self.crowds.append(self.in_flight)
        self.records.append(unpack(body))
        await asyncio.sleep(self.latency_s)
        self.in_flight -= 1
        return Message("", "", b"", msgspec.json.encode({"seq": len(self.records)}))


def test_an_uploader_sends_less_at_once_to_a_log_that_has_slowed_down():
    async def scenario() -> list[int]:
        log, batch = SlowingLog(), bytes(FULL_RECORD_BATCH_BYTES)
        uploader = Uploader(log, settled(0.005, 1e9))
        await uploader.store(batch)
        log.latency_s = 0.3
        await uploader.store(batch)
        await asyncio.gather(*(uploader.store(batch) for _ in range(3)))
        return log.crowds

    assert asyncio.run(scenario()) == [1] * 5


def test_batches_that_wait_for_their_turn_share_a_record_batch():
    async def scenario():
        log, batches, stores = SlowingLog(), [bytes(FIRST_BYTES), b"a", b"b", b"c"], []
        log.latency_s, uploader = 0.2, Uploader(log)
        for batch in batches:
            stores.append(asyncio.create_task(uploader.store(batch)))
            for _ in range(10):
                await asyncio.sleep(0)
        places = [(location.offset, slot) for location, slot in await asyncio.gather(*stores)]
        assert log.records == [batches[:1], batches[1:]]
        assert places == [(1, 0), (2, 0), (2, 1), (2, 2)]

    asyncio.run(scenario())


@pytest.mark.parametrize(("writers", "rests"), [(8, False), (1000, True)])
def test_a_writer_rests_if_a_slow_sequencer_tells_of_a_crowd(monkeypatch, writers, rests):
    rests_s, rest_s = [], CongestionWindow.rest_s

    async def ask(*_):
        await asyncio.sleep(0.25)
        return SequencerAnswer([Outcome(Verdict.DONE, 1)], 1, "s", 0.0, writers=writers)

    def note_rest(*arguments):
        rests_s.append(rest_s(*arguments))
        return rests_s[-1]

    async def scenario():
        await writer_module.LogWriter(SlowingLog()).write(record(0), None, None, 60)

    monkeypatch.setattr(writer_module, "ask", ask)
    monkeypatch.setattr(CongestionWindow, "rest_s", note_rest)
    asyncio.run(scenario())
    assert any(rests_s) == rests


def test_a_slow_answer_does_not_make_all_writes_wait_long_for_a_lost_enquiry(monkeypatch):
    timeouts_s = {}

    async def ask(_log, request, timeout_s):
        timeouts_s[type(request)] = timeout_s
        raise NoAnswer

    async def scenario():
        gate = writer_module._Gate(SlowingLog(), CongestionWindow())
        gate._patience.note_answer(1.0, now_s=0.0)
        await gate.ask(AdmissionQuery())
        await gate.ask(Mark(0, 1))

    monkeypatch.setattr(writer_module, "ask", ask)
    asyncio.run(scenario())
    assert timeouts_s == {AdmissionQuery: PATIENCE_S, Mark: 3.0}


def flood(monkeypatch, closed_s: list[tuple[float, float]]) -> tuple[SlowingLog, int, list[float]]:
    """Thirty large writes at once, to a sequencer that says to wait at those times.

    Returns the log, how many were saved, and when each of the others was refused.
    """
    log, saved, refused_s = SlowingLog(), [], []
    log.latency_s = 0.4

    async def ask(*_):
        await asyncio.sleep(0.01)
        now_s = asyncio.get_running_loop().time()
        is_closed = any(start_s <= now_s < end_s for start_s, end_s in closed_s)
        return SequencerAnswer(
            [Outcome(Verdict.WAIT if is_closed else Verdict.DONE, 1)], 1, "s", 0.0
        )

    async def write(writer: writer_module.LogWriter) -> None:
        try:
            saved.append(await writer.write(bytes(LEAST_BYTES), None, None, 60))
        except Overloaded:
            refused_s.append(asyncio.get_running_loop().time())

    async def scenario() -> None:
        writer = writer_module.LogWriter(log)
        await asyncio.gather(*(write(writer) for _ in range(30)))

    monkeypatch.setattr(writer_module, "ask", ask)
    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        runner.run(scenario())
    return log, len(saved), refused_s


def test_queued_writes_are_not_stored_in_vain_while_the_sequencer_says_to_wait(monkeypatch):
    log, saved, refused_s = flood(monkeypatch, [(1, 60)])
    assert saved and len(log.records) <= saved + 2
    assert max(refused_s) < 4


def test_queued_writes_go_on_after_a_short_wait(monkeypatch):
    assert flood(monkeypatch, [(1, 2)])[1] >= 9


@pytest.mark.parametrize("closed_s", [[(0, 1.9)], [(4.5, 60)], [(0, 1.9), (4, 60)]])
def test_a_write_waits_5_s_in_all_for_its_turn_and_for_the_workers(monkeypatch, closed_s):
    assert 4 < max(flood(monkeypatch, closed_s)[2]) < 5.6


class Resting(CongestionWindow):
    """As among many writers. Each rest takes 2 to 6 s."""

    def rest_s(self, *_) -> float:
        return 4.0


class SilentAtFirst(SlowingLog):
    def __init__(self, attempts: int) -> None:
        super().__init__()
        self.attempts_left = attempts

    async def request(self, *arguments) -> Message:
        self.attempts_left -= 1
        if self.attempts_left < 0:
            return await super().request(*arguments)
        await asyncio.sleep(1)
        raise NoAnswer("timed out")


def test_rests_between_attempts_count_as_waiting_but_the_attempts_do_not():
    async def stores(attempts: int, window: CongestionWindow) -> bool:
        return await Uploader(SilentAtFirst(attempts), window).store(b"a") is not None

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        assert runner.run(stores(20, CongestionWindow()))
        assert not runner.run(stores(3, Resting()))


def test_a_write_that_was_held_back_during_a_rest_is_not_stored():
    async def scenario() -> None:
        log, now = SlowingLog(), asyncio.get_running_loop().time
        uploader = Uploader(log, Resting())
        await uploader.store(b"a")
        assert await uploader.store(b"b", wait=Wait(60, lambda: now() > 1)) is None
        assert log.records == [[b"a"]]

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        runner.run(scenario())

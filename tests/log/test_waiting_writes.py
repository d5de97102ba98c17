"""Writes that the sequencer makes wait, on a clock that jumps. The tests play the sequencer."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import pytest

from graphtide.log import writer as writer_module
from graphtide.log.connection import NoAnswer
from graphtide.log.flow_control import LEAST_BYTES
from graphtide.log.messages import Claim, Commit, Outcome, SequencerAnswer, Verdict, Withdraw
from graphtide.log.record_batches import MAX_WAIT_S
from graphtide.log.writer import MAX_HELD_S, LogWriter
from graphtide.protocol.errors import Overloaded
from tests.log.crowd import JumpingLoop
from tests.log.test_congestion import SilentAtFirst, SlowingLog

DONE, WITHDRAWN = Outcome(Verdict.DONE, 1), Outcome(Verdict.WITHDRAWN)
PACED, GIANT = Outcome(Verdict.PACED, pause_ms=100), Outcome(Verdict.GIANT, pause_ms=400)


class CountingLoop(JumpingLoop):
    callbacks = 0

    def call_soon(self, *arguments, **options):
        self.callbacks += 1
        return super().call_soon(*arguments, **options)


def now_s() -> float:
    return asyncio.get_running_loop().time()


@pytest.fixture
def run(monkeypatch):
    def run(
        judge: Callable[[Claim], Outcome],
        scenario: Awaitable[None],
        latency_s: float = 0.01,
        is_silent: Callable[[], bool] = bool,
    ) -> CountingLoop:
        async def ask(_log, request, timeout_s) -> SequencerAnswer:
            if is_silent():
                await asyncio.sleep(timeout_s)
                raise NoAnswer
            await asyncio.sleep(latency_s)
            outcomes = [judge(Claim(0, None))] if not isinstance(request, Commit | Withdraw) else []
            if isinstance(request, Commit):
                outcomes = list(map(judge, request.claims))
            return SequencerAnswer(outcomes or [WITHDRAWN] * 1000, int(1000 * now_s()), "s", 0.0)

        monkeypatch.setattr(writer_module, "ask", ask)
        with asyncio.Runner(loop_factory=CountingLoop) as runner:
            runner.run(scenario)
            return runner.get_loop()

    return run


async def refusal_after_s(writer: LogWriter, name: str | None = None) -> float:
    began_s = now_s()
    with pytest.raises(Overloaded):
        await writer.write(b"batch", name, name and 1, 120)
    return now_s() - began_s


def test_a_write_that_is_held_back_sleeps_until_it_is_refused(run):
    async def scenario():
        writer = LogWriter(SlowingLog())
        held_s = await asyncio.gather(*(refusal_after_s(writer) for _ in range(1000)))
        assert MAX_HELD_S <= min(held_s) <= max(held_s) < MAX_HELD_S + 0.3

    assert run(lambda _: Outcome(Verdict.WAIT), scenario()).callbacks < 5 * 1000


def test_once_a_write_has_waited_in_vain_others_are_refused_quickly_until_the_flood_ends(
    run, monkeypatch
):
    monkeypatch.setattr(writer_module._Gate, "_why_held", lambda *_: writer_module.BEHIND)

    async def scenario():
        writer = LogWriter(SlowingLog())
        first_s, *later_s = [await refusal_after_s(writer) for _ in range(20)]
        await asyncio.sleep(2)
        assert max(later_s) < 0.45 and min(first_s, await refusal_after_s(writer)) >= 2

    run(lambda _: Outcome(Verdict.WAIT), scenario())


def test_a_slow_append_counts_towards_a_paced_writes_wait(run):
    async def scenario():
        (log := SlowingLog()).latency_s = 0.4
        assert await refusal_after_s(LogWriter(log)) < MAX_WAIT_S + 0.2

    run(lambda _: PACED, scenario())


@pytest.mark.parametrize("latency_s", [0.3, 0.5, 0.6])
def test_a_paced_write_keeps_time_back_for_its_withdrawal(run, latency_s):
    async def scenario():
        assert 4 < await refusal_after_s(LogWriter(SlowingLog())) < MAX_WAIT_S + 0.1

    run(lambda _: PACED, scenario(), latency_s)


def test_requests_that_go_unanswered_now_and_then_count_towards_its_wait(run):
    async def scenario():
        assert await refusal_after_s(LogWriter(SlowingLog())) < MAX_WAIT_S + 1.5  # to withdraw it

    run(lambda _: PACED, scenario(), is_silent=lambda: now_s() % 1.5 < 1)


def test_they_also_shorten_the_wait_for_a_turn_to_be_stored(run):
    async def scenario():
        (log := SlowingLog()).latency_s = 0.4
        writer = LogWriter(log)
        writes = (writer.write(bytes(LEAST_BYTES), None, None, 60) for _ in range(30))
        assert Overloaded in map(type, await asyncio.gather(*writes, return_exceptions=True))
        assert now_s() < MAX_WAIT_S + 0.5

    run(lambda _: DONE, scenario(), is_silent=lambda: now_s() < 1.2)


@pytest.mark.parametrize("is_of_shards", [False, True])
def test_an_outage_takes_nothing_from_a_writes_wait(run, is_of_shards):
    async def scenario():
        writer = LogWriter(SilentAtFirst(10 * is_of_shards))
        assert await writer.write(b"batch", None, None, 120) == 1

    def is_silent() -> bool:
        return not is_of_shards and 0.005 < now_s() < 10

    run(lambda _: PACED if now_s() < 14 else DONE, scenario(), is_silent=is_silent)


def test_a_writer_is_swamped_only_after_a_wait_in_vain_and_while_its_queue_is_long(run):
    async def scenario():
        (log := SlowingLog()).latency_s = 0.4
        writer, swamped_s = LogWriter(log), []

        async def flood():
            while now_s() < 6:
                with contextlib.suppress(Overloaded):
                    await writer.write(bytes(LEAST_BYTES), None, None, 60)

        flooding = asyncio.gather(*(flood() for _ in range(30)))
        while not flooding.done():
            swamped_s += [now_s()] * bool(writer.why_swamped)
            await asyncio.sleep(0.1)
        assert 4.5 < min(swamped_s) < 5.5
        assert not writer.why_swamped

    run(lambda _: DONE, scenario())


@pytest.mark.parametrize("is_own", [False, True])
def test_only_a_refusal_of_its_own_identity_ends_a_named_giants_wait(run, is_own):
    """The refusal is at 3 s. When it is 10 s old, the sequencer no longer knows whose it was."""

    def judge(claim: Claim) -> Outcome:
        if now_s() > (3 if is_own else 13) and claim.identity and claim.began_ms < 3000:
            return WITHDRAWN
        return GIANT if now_s() < 30 else DONE

    async def scenario():
        writer = LogWriter(SlowingLog())
        if is_own:
            assert 3 < await refusal_after_s(writer, "catalogue") < 4
        else:
            assert await writer.write(b"batch", "catalogue", 1, 120) == 1

    run(judge, scenario())

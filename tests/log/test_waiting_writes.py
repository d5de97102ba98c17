"""Writes that the sequencer makes wait, on a clock that jumps. The tests play the sequencer."""

import asyncio
from collections.abc import Awaitable, Callable

import pytest

from graphtide.log import writer as writer_module
from graphtide.log.messages import Claim, Commit, Outcome, SequencerAnswer, Verdict, Withdraw
from graphtide.log.record_batches import MAX_WAIT_S
from graphtide.log.writer import MAX_HELD_S, LogWriter
from graphtide.protocol.errors import Overloaded
from tests.log.crowd import JumpingLoop
from tests.log.test_congestion import SlowingLog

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
    def run(judge: Callable[[Claim], Outcome], scenario: Awaitable[None]) -> CountingLoop:
        async def ask(_log, request, _timeout_s) -> SequencerAnswer:
            await asyncio.sleep(0.01)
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

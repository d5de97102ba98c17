"""What a writer is told stays true. Real writers and a real leader, on a clock that jumps."""

import asyncio
import contextlib
import itertools

import msgspec
import pytest

from graphtide import OutcomeUnknown, Overloaded
from graphtide.log.connection import Message, NoAnswer
from graphtide.log.messages import (
    WRITERS_SUBJECT,
    AdmissionQuery,
    Commit,
    Identity,
    Outcome,
    ReplyTo,
    Verdict,
    decode_request,
    encode_answer,
    nonce_of,
)
from graphtide.log.nats.client.streams import SHARDS
from graphtide.log.sequencer.admission import Admission
from graphtide.log.sequencer.leader import Leader
from graphtide.log.sequencer.state import RECENT_WRITES, SESSION_MS, SequencerState
from graphtide.log.writer import LogWriter
from tests.log.crowd import JumpingLoop
from tests.log.helpers import record

HOUR_S = SESSION_MS / 1000
BATCH = record(1)
MANY = RECENT_WRITES * 3 // 2


class SimulatedLog:
    """It cuts once for each request. `loses` says which commits go unanswered, though applied."""

    def __init__(self):
        self.state = SequencerState([0] * len(SHARDS))
        self.loses = lambda _commit: False
        self.is_cut_off = False
        self._now = asyncio.get_running_loop().time
        self._leader = Leader("s", self.state, Admission(1 << 40), float("inf"), self._now())
        self._offsets = itertools.count(1)

    def as_seen_by_another(self):
        """A connection to the same log, which can be cut off by itself."""
        other = object.__new__(SimulatedLog)
        vars(other).update(vars(self))
        return other

    async def request(self, subject, body, timeout_s, _headers=None):
        await asyncio.sleep(0.001)
        if self.is_cut_off:
            answer = None
        elif subject == WRITERS_SUBJECT:
            answer = self._answer(body)
        else:
            answer = msgspec.json.encode({"seq": next(self._offsets)})
        await asyncio.sleep(0.001 if answer else timeout_s)
        if not answer:
            raise NoAnswer(subject)
        return Message("", "", b"", answer)

    def _answer(self, body):
        request = decode_request(WRITERS_SUBJECT, body)
        self._decide(AdmissionQuery())  # for the cuts that a leader makes while nobody asks
        if isinstance(request, Commit):
            self._leader.note_stored(request.location, self._now())
        answer = encode_answer(self._decide(request), nonce_of(body))
        return None if isinstance(request, Commit) and self.loses(request) else answer

    def _decide(self, request):
        self._leader.receive(ReplyTo("", b""), request, self._now())
        cut, [(_, answer)] = self._leader.propose(self._now())
        self._leader.confirm(cut, self._now())
        return answer


def simulate(scenario):
    async def main():
        log = SimulatedLog()
        await scenario(log, LogWriter(log))

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        runner.run(main())


async def unknown_write(log, writer, timeout_s=1):
    """The pair of a write that was applied, unknown to its caller."""
    log.loses = lambda _: True
    with pytest.raises(OutcomeUnknown) as caught:
        await writer.write(BATCH, None, None, timeout_s)
    log.loses = lambda _: False
    return caught.value.args


@pytest.mark.slow
@pytest.mark.parametrize("timeout_s", [0, 1])
def test_an_unknown_write_can_be_repeated_however_many_follow_it(timeout_s):
    async def scenario(log, writer):
        await writer.write(BATCH, None, None, 30)
        pair = await unknown_write(log, writer, timeout_s)
        for _ in range(MANY // 256):
            await asyncio.gather(*(writer.write(BATCH, None, None, 30) for _ in range(256)))
        await writer.write(BATCH, *pair, 30)
        assert log.state.position == MANY + 2
        assert log.state.sessions == 2

    simulate(scenario)


def test_a_client_whose_writes_are_all_answered_keeps_its_session():
    async def scenario(log, writer):
        for _ in range(MANY // 256):
            await asyncio.gather(*(writer.write(BATCH, None, None, 30) for _ in range(256)))
            await asyncio.sleep(HOUR_S / 10)
        assert log.state.sessions == 1

    simulate(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("name", [None, "orders"])
def test_a_burst_does_not_outrun_its_first_writes(name):
    async def scenario(log, writer):
        losses = iter([True])
        log.loses = lambda _: next(losses, False)
        writes = (writer.write(BATCH, name, name and n, 30) for n in range(MANY))
        assert sorted(await asyncio.gather(*writes)) == list(range(1, MANY + 1))

    simulate(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("timeout_s", [0, 1, HOUR_S * 0.45])
@pytest.mark.parametrize("idle_minutes", [0, 14, 29, 55, 65, 600])
def test_an_unknown_write_can_be_repeated_for_a_whole_hour(idle_minutes, timeout_s):
    async def scenario(log, writer):
        await writer.write(BATCH, None, None, 30)
        await asyncio.sleep(idle_minutes * 60)
        pair = await unknown_write(log, writer, timeout_s)
        await asyncio.sleep(HOUR_S)
        assert await LogWriter(log).write(BATCH, *pair, 30) == 2 == log.state.position

    simulate(scenario)


def test_a_client_that_was_idle_for_hours_rides_out_a_lost_answer():
    async def scenario(log, writer):
        await writer.write(BATCH, None, None, 30)
        await asyncio.sleep(3 * HOUR_S)
        losses = iter([True])
        log.loses = lambda _: next(losses, False)
        assert await writer.write(BATCH, None, None, 30) == 2

    simulate(scenario)


@pytest.mark.parametrize("away_s", [1, 100])  # a withdrawal is kept for at most 20 s
def test_a_refusal_ends_the_attempts_that_had_begun_and_no_later_one(away_s):
    async def scenario(log, writer):
        far = log.as_seen_by_another()
        far.is_cut_off = True
        earlier = asyncio.create_task(LogWriter(far).write(BATCH, "orders", 1, 300))
        await asyncio.sleep(1)
        assert await writer.withdraw(Identity("orders", 1)) is Verdict.WITHDRAWN
        await asyncio.sleep(away_s)
        far.is_cut_off = False
        with pytest.raises(Overloaded, match="another attempt"):
            await earlier
        assert log.state.position == 0
        await asyncio.sleep(0.1)
        assert await LogWriter(log).write(BATCH, "orders", 1, 30) == 1

    simulate(scenario)


def test_a_writer_in_a_hurry_hears_that_it_need_no_longer_wait():
    async def scenario(log, writer):
        decide = log._decide
        log._decide = lambda request: msgspec.structs.replace(
            decide(request), outcomes=[Outcome(Verdict.WAIT, 0)], reason="it is behind"
        )
        with pytest.raises(Overloaded, match="it is behind"):
            await writer.write(BATCH, None, None, 1)
        log._decide = decide
        for _ in range(10):
            with contextlib.suppress(OutcomeUnknown, Overloaded):
                await writer.write(BATCH, None, None, 0.02)
        assert await writer.write(BATCH, None, None, 0.02)

    simulate(scenario)

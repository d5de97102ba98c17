"""Storing the lone, small batches of many writers as one record batch, and committing them as one.

A record costs the servers a sync on three disks, and a dozen messages. So a crowd of writers with
one batch each sends those along with their commits. To the leader it is as if one client had stored
them all. Nothing is promised before its cut, and a writer whose batch gets no position this way is
told that it is `MISSING`, and stores it by itself. See journal/three-hundred-writers.md.
"""

import asyncio
import random
from collections import deque
from collections.abc import Callable, Iterator
from typing import NamedTuple, NoReturn

import msgspec
from msgspec.structs import replace

from graphtide.log.connection import Log, NoAnswer
from graphtide.log.messages import (
    MAX_BATCHES_PER_RECORD,
    Commit,
    InlineCommit,
    Location,
    Outcome,
    ReplyTo,
    SequencerAnswer,
    Verdict,
    checksum,
)
from graphtide.log.nats.client.streams import RECORD_BATCH_KEY, SHARDS
from graphtide.log.sequencer.state import SequencerState

GATHER_S = 0.02  # as between cuts
FULL_BYTES = 64 << 10  # one log reader routes all of a record batch
MOST_WAITING = 2048
NOWHERE = Location(len(SHARDS), 0, 0, 0)

_PATIENCE_S = 0.2  # less than a writer's


class _Waiting(NamedTuple):
    reply: ReplyTo
    request: InlineCommit
    checked_ms: int  # it had not been withdrawn by this time of the log


class Packer:
    """For one term. `submit` hands a commit to its leader. Keep `run` running."""

    def __init__(
        self, log: Log, state: SequencerState, submit: Callable[[ReplyTo, Commit], None]
    ) -> None:
        self._log, self._state, self._submit = log, state, submit
        self._waiting: deque[_Waiting] = deque()
        self._has_work = asyncio.Event()

    def take(self, reply: ReplyTo, request: InlineCommit) -> None:
        """A commit has one age for all its claims, so this one's is judged now."""
        is_outdated = self._state.is_outdated(request.claim.identity, request.seen_ms)
        if is_outdated or len(self._waiting) >= MOST_WAITING:
            self._submit(reply, Commit(NOWHERE, [request.claim], request.seen_ms))
        else:
            self._waiting.append(_Waiting(reply, request, self._state.clock_ms))
            self._has_work.set()

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._has_work.wait()
                await asyncio.sleep(GATHER_S)
                self._has_work.clear()
                while self._waiting:
                    tasks.create_task(self._store(self._next_pack()))

    def _next_pack(self) -> list[_Waiting]:
        pack, size_bytes = list[_Waiting](), 0
        while self._waiting and size_bytes < FULL_BYTES and len(pack) < MAX_BATCHES_PER_RECORD:
            pack.append(self._waiting.popleft())
            size_bytes += len(pack[-1].request.batch)
        return pack

    async def _store(self, pack: list[_Waiting]) -> None:
        record = msgspec.msgpack.encode([each.request.batch for each in pack])
        shard = random.randrange(len(SHARDS))
        try:
            offset = await SHARDS[shard].append(
                self._log, RECORD_BATCH_KEY, record, None, _PATIENCE_S
            )
            location = Location(shard, offset, checksum(record), len(record))
        except NoAnswer:
            location = NOWHERE
        claims = [replace(each.request.claim, slot=slot) for slot, each in enumerate(pack)]
        replies = ReplyTo("", b"", tuple(each.reply for each in pack))
        self._submit(replies, Commit(location, claims, pack[0].checked_ms, is_streamed=True))


def unpacked(reply: ReplyTo, answer: SequencerAnswer) -> Iterator[tuple[ReplyTo, SequencerAnswer]]:
    """Each writer's own answer. None can keep a pack's place in the queue, so that lapses."""
    if not reply.parts:
        yield reply, answer
    for part, outcome in zip(reply.parts, answer.outcomes, strict=False):
        own = Outcome(Verdict.MISSING) if outcome.verdict is Verdict.PACED else outcome
        yield part, replace(answer, outcomes=[own])

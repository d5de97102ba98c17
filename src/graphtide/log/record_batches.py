"""Storing batches in a shard, and fetching them back.

A shard's record is a *record batch*: the batches that one client had ready at the same time, each
in a numbered slot. The sequencer commits a record batch only if the bytes that the shard stored
have the checksum that the writer computed. So a reader never has cause to skip one: it looks until
it finds a sound copy.
"""

import asyncio
import contextlib
import functools
import logging
import math
import random
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import Annotated

import msgspec

from graphtide.log.connection import MOST_PATIENCE_S, AdaptiveTimeout, Log, Message, NoAnswer
from graphtide.log.cuts import Trimmed, read_log_start
from graphtide.log.flow_control import MOST_BYTES, MOST_HOLD_S, CongestionWindow
from graphtide.log.messages import MAX_BATCHES_PER_RECORD, Location, checksum
from graphtide.log.nats.client.streams import (
    PATIENCE_S,
    RECORD_BATCH_KEY,
    SHARDS,
    AppendRefused,
    as_record,
)
from graphtide.log.shared_requests import RequestGroup
from graphtide.protocol.errors import InvalidInput, Overloaded
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import decode
from graphtide.system.budget import ByteBudget
from graphtide.system.events import happens_within

MAX_WAIT_S = 5.0  # of one write, in the queue, held back and in answered requests, together
FULL_RECORD_BATCH_BYTES = 256 << 10  # beyond this, sharing saves next to nothing

_LEAST_FULL_BYTES = 32 << 10  # of a record batch, however small the window
_OVERHEAD_BYTES = 16 << 10  # what a request counts as besides its body, to limit their number
_SLOW_BYTES_PER_S = 20e6
_SHUN_S = 2.0
_QUICK_TRIES = 8
_TIMER_STEP_S = 0.001

_record_batch_decoder: msgspec.msgpack.Decoder[list[bytes]] = msgspec.msgpack.Decoder(
    Annotated[list[bytes], msgspec.Meta(max_length=MAX_BATCHES_PER_RECORD)]
)

logger = logging.getLogger(__name__)


class _Pacer:
    """Keeps a writer's appends apart by its newest rest, which replaces any that it is taking."""

    def __init__(self) -> None:
        self._now = asyncio.get_running_loop().time
        self._rest_s = self._since_s = 0.0
        self._queue = asyncio.Lock()
        self._changed = asyncio.Event()

    def rest(self, rest_s: float) -> None:
        """From now on, and for a random time, since all writers see the same stall."""
        self._rest_s, self._since_s = rest_s * random.uniform(0.5, 1.5), self._now()
        self._changed.set()

    async def take_turn(self) -> None:
        async with self._queue:
            while (left_s := self._since_s + self._rest_s - self._now()) > _TIMER_STEP_S:
                self._changed.clear()
                await happens_within(self._changed, left_s)
            self._since_s = self._now()


@dataclass
class Wait:
    """How much longer a write may wait for its turn, and whether it is being held back."""

    left_s: float = MAX_WAIT_S
    is_held: Callable[[], bool] = lambda: False


@dataclass(slots=True)
class _Queued:
    batch: bytes
    wait: Wait
    end_s: float  # when that runs out, unless it is paused


class _RecordBatch(RequestGroup[_Queued, Location | None]):
    """Its batches' waits run down except while it is on the way to the log.

    The result is None for one whose wait has run out. They share a timer, since writes are many.
    """

    _timer: asyncio.TimerHandle | None = None
    _due_s = math.inf

    @property
    def is_held(self) -> bool:
        return all(each.wait.is_held() for each in self.items)

    def queued(self, batch: bytes, wait: Wait) -> _Queued:
        """An item that is about to join."""
        self._expire_by(end_s := self._loop.time() + wait.left_s)
        return _Queued(batch, wait, end_s)

    def pause(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer, self._due_s, now_s = None, math.inf, self._loop.time()
            for each, result in zip(self.items, self._results, strict=True):
                if not result.done():
                    each.wait.left_s = each.end_s - now_s
                    if each.wait.left_s < _TIMER_STEP_S:
                        each.wait.left_s = 0.0
                        result.set_result(None)

    def resume(self) -> None:
        if not self._timer:
            for each, result in zip(self.items, self._results, strict=True):
                if not result.done():
                    each.end_s = self._loop.time() + each.wait.left_s
                    self._expire_by(each.end_s)

    def _abandon(self) -> None:
        super()._abandon()
        self.pause()

    def _expire_by(self, end_s: float) -> None:
        if end_s < self._due_s:
            if self._timer:
                self._timer.cancel()
            self._timer, self._due_s = self._loop.call_at(end_s, self._expire), end_s

    def _expire(self) -> None:
        self.pause()
        self.resume()


class Uploader:
    """Packs record batches, and spreads them over the shards that have lately answered.

    Batches may join a record batch while it waits for its turn. So the slower the log is, the
    fewer messages it gets.
    """

    def __init__(self, log: Log, window: CongestionWindow | None = None) -> None:
        self._log = log
        self._window = window or CongestionWindow()
        self._budget = ByteBudget(self._window.limit_bytes)
        self._pacer = _Pacer()
        self._record_batch: _RecordBatch | None = None
        self._record_batch_bytes = 0
        self._patience = AdaptiveTimeout(PATIENCE_S)
        self._shunned_until = [0.0] * len(SHARDS)

    @property
    def outage_end_s(self) -> float:
        """Of the shards, as in `AdaptiveTimeout`."""
        return self._patience.outage_end_s

    @property
    def is_oversubscribed(self) -> bool:
        return self._budget.is_oversubscribed

    async def store(
        self, batch: bytes, hold_s: float = 0.0, wait: Wait | None = None, is_alone: bool = False
    ) -> tuple[Location, int] | None:
        """Try until some shard confirms an encoded batch, and return its record batch and slot.

        It waits at most `hold_s` for others to join it. None if `wait` runs out before a turn of
        its record batch, or if all of that is being held back by then, and would be stored in vain.
        Copies left by other attempts are never committed. Raises `InvalidInput` or `Overloaded` if
        a proxy refuses the record batch.
        """
        record_batch = self._record_batch_for(batch, hold_s, is_alone)
        location, slot = await record_batch.join(record_batch.queued(batch, wait or Wait()))
        return (location, slot) if location else None

    def _record_batch_for(self, batch: bytes, hold_s: float, is_alone: bool) -> _RecordBatch:
        record_batch = self._record_batch
        full_bytes = min(max(_LEAST_FULL_BYTES, self._window.limit_bytes), FULL_RECORD_BATCH_BYTES)
        full_bytes = 0 if is_alone else full_bytes
        if record_batch and self._record_batch_bytes + len(batch) > 2 * full_bytes:
            record_batch.close()
        if record_batch is None or not record_batch.is_open:
            store = functools.partial(self._store_in_turn, in_crowd=hold_s >= MOST_HOLD_S)
            record_batch, self._record_batch_bytes = _RecordBatch(store, hold_s), 0
        elif not hold_s:
            asyncio.get_running_loop().call_soon(record_batch.hurry)
        self._record_batch, self._record_batch_bytes = (
            record_batch,
            self._record_batch_bytes + len(batch),
        )
        if (
            self._record_batch_bytes >= full_bytes
            or len(record_batch.items) + 1 == MAX_BATCHES_PER_RECORD
        ):
            record_batch.close()
        return record_batch

    async def _store_in_turn(self, record_batch: _RecordBatch, in_crowd: bool) -> Location | None:
        wanted_bytes = sum(len(each.batch) for each in record_batch.items) + _OVERHEAD_BYTES
        if in_crowd and record_batch.is_open:  # Nagle's rule: it fills up until all are answered
            wanted_bytes = MOST_BYTES
        taken_bytes = 0
        try:
            if not self._budget.try_acquire(wanted_bytes):
                await self._budget.acquire(wanted_bytes)
            taken_bytes = wanted_bytes
            if not await self._gets_turn(record_batch):
                return None
            record = msgspec.msgpack.encode([each.batch for each in record_batch.items])
            taken_bytes = len(record) + _OVERHEAD_BYTES
            self._budget.release(wanted_bytes - taken_bytes)  # negative if many have joined
            return await self._store(record_batch, record)
        finally:
            record_batch.close()
            self._budget.release(taken_bytes)

    async def _gets_turn(self, record_batch: _RecordBatch) -> bool:
        """Wait out the rest before an attempt. False if all its batches are being held back."""
        record_batch.resume()
        if not record_batch.is_held:
            await self._pacer.take_turn()
        record_batch.close()
        record_batch.pause()
        return not record_batch.is_held

    async def _store(self, record_batch: _RecordBatch, record: bytes) -> Location | None:
        loop = asyncio.get_running_loop()
        preferred = random.randrange(len(SHARDS))
        while True:
            now_s = loop.time()
            shard = min(
                range(len(SHARDS)),
                key=lambda each: (
                    max(self._shunned_until[each], now_s),
                    (each - preferred) % len(SHARDS),
                ),
            )
            in_flight_bytes = self._budget.used_bytes
            timeout_s = self._patience.timeout_s(now_s) + in_flight_bytes / _SLOW_BYTES_PER_S
            try:
                offset = await self._append(shard, record, timeout_s)
            except NoAnswer as error:
                logger.debug("trying another shard: %s", error)
                self._shunned_until[shard] = loop.time() + _SHUN_S
                self._patience.note_silence(now_s)
                self._window.note_silence(in_flight_bytes)
                self._follow_window(now_s, record)
                if not await self._gets_turn(record_batch):
                    return None
            else:
                latency_s = loop.time() - now_s
                self._patience.note_answer(latency_s, loop.time())
                self._window.note_answer(latency_s, in_flight_bytes)
                self._follow_window(now_s, record)
                for each in record_batch.items:  # only an outage does not count
                    each.wait.left_s -= latency_s
                return Location(shard, offset, checksum(record), len(record))

    async def _append(self, shard: int, record: bytes, timeout_s: float) -> int:
        try:
            return await SHARDS[shard].append(self._log, RECORD_BATCH_KEY, record, None, timeout_s)
        except AppendRefused as error:
            if error.refusal.invalid_checksum is None:
                raise Overloaded(str(error)) from None
            if error.refusal.invalid_checksum == checksum(record):
                raise InvalidInput(str(error)) from None
            raise NoAnswer("a record batch was damaged on its way") from None

    def _follow_window(self, sent_s: float, record: bytes) -> None:
        now_s = asyncio.get_running_loop().time()
        self._budget.resize(self._window.limit_bytes)
        self._pacer.rest(self._window.rest_s(now_s - sent_s, len(record) + _OVERHEAD_BYTES, now_s))


@contextlib.contextmanager
def watching_stored(log: Log, on_stored: Callable[[Location, bytes], None]) -> Iterator[None]:
    """Call `on_stored` with each record that a shard's leader announces, while the block runs."""

    def note(shard: int, announcement: Message) -> None:
        sequence, record = as_record(announcement).sequence, announcement.body
        on_stored(Location(shard, sequence, checksum(record), len(record)), record)

    with contextlib.ExitStack() as stack:
        for index, shard in enumerate(SHARDS):
            on_announcement = functools.partial(note, index)
            stack.enter_context(log.subscription(shard.announcements, on_announcement))
        yield


def unpack(record: bytes) -> list[bytes]:
    """The encoded batches of a record batch, by slot. There are none in anything else."""
    try:
        return _record_batch_decoder.decode(record)
    except msgspec.DecodeError as error:
        logger.warning("a record is not a record batch: %s", error)
        return []


def check_record_batch(record: bytes, schema: Schema) -> None:
    """Raise `InvalidInput` unless it holds nothing but batches that every worker will apply."""
    try:
        batches = _record_batch_decoder.decode(record)
    except msgspec.DecodeError as error:
        raise InvalidInput(f"the record is not a record batch: {error}") from error
    for batch in batches:
        decode(batch, schema)


async def fetch(
    log: Log, locations: Sequence[Location], position: int, queued_bytes: int, patience_s: float
) -> list[bytes]:
    """Committed record batches, however long that takes. Raises `Trimmed`.

    `position` is the lowest that they hold. `queued_bytes` is how much else is being fetched, which
    adds to `patience_s` for each answer.
    """
    timeout_s = patience_s + queued_bytes / _SLOW_BYTES_PER_S
    found: dict[Location, bytes] = {}

    async def fetch_one(location: Location) -> None:
        found[location] = await _fetch_one(log, location, position, timeout_s)

    async def fetch_run(run: list[Location]) -> None:
        if len(run) > 1:
            with contextlib.suppress(NoAnswer):  # each is then asked for by itself
                records = await SHARDS[run[0].shard].scan(log, run[0].offset, len(run), timeout_s)
                for location, record in zip(run, records, strict=False):
                    if checksum(record.message.body) == location.checksum:
                        found[location] = record.message.body
        for location in run:
            if location not in found:
                tasks.create_task(fetch_one(location))

    try:
        async with asyncio.TaskGroup() as tasks:
            for run in _consecutive(locations):
                tasks.create_task(fetch_run(run))
    except* Trimmed as errors:
        raise errors.exceptions[0] from None
    return [found[location] for location in locations]


def _consecutive(locations: Sequence[Location]) -> Iterator[list[Location]]:
    ranked = enumerate(sorted(locations, key=lambda each: (each.shard, each.offset)))
    for _, run in groupby(ranked, lambda each: (each[1].shard, each[1].offset - each[0])):
        yield [location for _, location in run]


async def _fetch_one(log: Log, location: Location, position: int, timeout_s: float) -> bytes:
    shard = SHARDS[location.shard]
    while True:
        for tries in range(_QUICK_TRIES):
            try:
                found = await shard.get(log, location.offset, timeout_s)
            except NoAnswer as error:
                logger.debug("fetching position %d again: %s", position, error)
                continue
            if found and checksum(found.body) == location.checksum:
                return found.body
            if found:
                logger.error("a copy of position %d is damaged, at %s", position, location)
            await asyncio.sleep(0.001 * tries**2)  # another copy may have it, or this one soon
        timeout_s = min(timeout_s * 2, MOST_PATIENCE_S)
        if (await read_log_start(log)).position >= position:
            raise Trimmed(f"the batch at position {position} has been trimmed")
        log.doubt()
        logger.info("still looking for position %d, at %s", position, location)

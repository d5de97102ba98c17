"""Storing batches in a shard, and fetching them back.

A shard's record is a *parcel*: the batches that one client had ready at the same time, each in a
numbered slot. The sequencer commits a parcel only if the bytes that the shard stored have the
checksum that the writer computed. So a reader never has cause to skip one: it looks until it finds
a sound copy.
"""

import asyncio
import logging
import random
from typing import Annotated

import msgspec

from graphtide.log.congestion import CongestionWindow
from graphtide.log.connection import MOST_PATIENCE_S, Log, NoAnswer, Patience
from graphtide.log.cuts import Trimmed, read_horizon
from graphtide.log.groups import Group
from graphtide.log.link import Message
from graphtide.log.messages import MAX_PARCEL_BATCHES, Location, checksum
from graphtide.log.streams import PATIENCE_S, SHARDS, as_record
from graphtide.protocol.updates import count_additions

MAX_QUEUED_S = 5.0
FULL_PARCEL_BYTES = 256 << 10  # beyond this, sharing saves next to nothing

_OVERHEAD_BYTES = 16 << 10  # what a request counts as besides its body, to limit their number
_SLOW_BYTES_PER_S = 20e6
_SHUN_S = 2.0
_QUICK_TRIES = 8

_parcel_decoder: msgspec.msgpack.Decoder[list[bytes]] = msgspec.msgpack.Decoder(
    Annotated[list[bytes], msgspec.Meta(max_length=MAX_PARCEL_BATCHES)]
)

logger = logging.getLogger(__name__)


class ByteBudget:
    """A semaphore that counts bytes, first come first served. One item always fits."""

    def __init__(self, limit_bytes: int) -> None:
        self.used_bytes = 0
        self.limit_bytes = limit_bytes
        self._queue = asyncio.Lock()
        self._released = asyncio.Event()

    async def acquire(self, size_bytes: int) -> None:
        """Wait for room, and take it."""
        async with self._queue:
            while self.used_bytes and self.used_bytes + size_bytes > self.limit_bytes:
                self._released.clear()
                await self._released.wait()
            self.used_bytes += size_bytes

    def release(self, size_bytes: int) -> None:
        """Give room back."""
        self.used_bytes -= size_bytes
        self._released.set()


class Uploader:
    """Packs parcels, and spreads them over the shards that have not just failed to answer."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._window = CongestionWindow()
        self._budget = ByteBudget(self._window.limit_bytes)
        self._parcel: Group[bytes, Location | None] | None = None
        self._parcel_bytes = 0
        self._patience = Patience(PATIENCE_S)
        self._shunned_until = [0.0] * len(SHARDS)

    async def store(self, batch: bytes, hold_s: float = 0.0) -> tuple[Location, int] | None:
        """Try until some shard confirms an encoded batch, and return its parcel and slot.

        It waits at most `hold_s` for others to join it. None if its turn does not come in
        `MAX_QUEUED_S`. Copies left by other attempts are never committed.
        """
        parcel = self._parcel
        if parcel and self._parcel_bytes + len(batch) > 2 * FULL_PARCEL_BYTES:
            parcel.close()
        if parcel is None or not parcel.is_open:
            parcel, self._parcel_bytes = Group(self._store_in_turn, hold_s), 0
        elif not hold_s:
            asyncio.get_running_loop().call_soon(parcel.close)
        self._parcel, self._parcel_bytes = parcel, self._parcel_bytes + len(batch)
        if self._parcel_bytes >= FULL_PARCEL_BYTES or len(parcel.items) + 1 == MAX_PARCEL_BATCHES:
            parcel.close()
        location, slot = await parcel.join(batch)
        return (location, slot) if location else None

    async def _store_in_turn(self, batches: list[bytes]) -> Location | None:
        record = msgspec.msgpack.encode(batches)
        cost = len(record) + _OVERHEAD_BYTES
        try:
            async with asyncio.timeout(MAX_QUEUED_S):
                await self._budget.acquire(cost)
        except TimeoutError:
            return None
        try:
            return await self._store(record)
        finally:
            self._budget.release(cost)

    async def _store(self, record: bytes) -> Location:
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
                offset = await SHARDS[shard].append(self._log, "parcel", record, None, timeout_s)
            except NoAnswer as error:
                logger.debug("trying another shard: %s", error)
                self._shunned_until[shard] = loop.time() + _SHUN_S
                self._patience.note_silence(now_s)
                self._window.note_silence()
            else:
                self._patience.note_answer(loop.time() - now_s)
                self._window.note_answer(loop.time() - now_s, in_flight_bytes)
                return Location(shard, offset, checksum(record), len(record))
            finally:
                self._budget.limit_bytes = self._window.limit_bytes


def announced_location(shard: int, announcement: Message) -> Location:
    """The record that a shard's leader has announced, with the checksum of what it stored."""
    body = announcement.body
    return Location(shard, as_record(announcement).sequence, checksum(body), len(body))


def additions_in(record: bytes) -> list[int]:
    """For each slot of a parcel, how many of its updates may grow the graph."""
    return [count_additions(batch) for batch in unpack(record)]


def unpack(record: bytes) -> list[bytes]:
    """The encoded batches of a parcel, by slot. There are none in anything else."""
    try:
        return _parcel_decoder.decode(record)
    except msgspec.DecodeError as error:
        logger.warning("a record is not a parcel: %s", error)
        return []


async def fetch(
    log: Log, location: Location, position: int, queued_bytes: int, patience_s: float
) -> bytes:
    """The committed parcel that holds `position`, however long that takes. Raises `Trimmed`.

    `queued_bytes` is how much else is being fetched, which adds to `patience_s` for each answer.
    """
    shard = SHARDS[location.shard]
    timeout_s = patience_s + queued_bytes / _SLOW_BYTES_PER_S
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
        if (await read_horizon(log)).position >= position:
            raise Trimmed(f"the batch at position {position} has been trimmed")
        log.doubt()
        logger.info("still looking for position %d, at %s", position, location)

"""Reading the order stream, and finding a position in it.

Cuts are handed over without gaps, whatever lagging or damaged copies answer. Not finding a record
proves nothing: only the log start, which is written before anything is trimmed, says it is gone.
"""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import AbstractContextManager

import msgspec

from graphtide.log.connection import RETRY_PAUSE_S, Log, Message, NoAnswer
from graphtide.log.messages import HEARTBEAT_S, OrderRecord, decode_cut
from graphtide.log.nats.client.streams import (
    CUT_KEY,
    ORDER,
    PATIENCE_S,
    READ_PATIENCE_S,
    SCAN_BYTES,
    Conflict,
    as_record,
)
from graphtide.log.registry import Entry, Registry
from graphtide.log.rollback import RolledBack
from graphtide.system.events import happens_within

LOG_START_KEY = "horizon"

_SCAN_CUTS = 500
_MAX_ANNOUNCED = 200  # with a thousand writers, a cut takes about 150 KB of memory

logger = logging.getLogger(__name__)


class Trimmed(Exception):
    """What was asked for is no longer in the log. A snapshot or a checkpoint covers it."""


class LogStart(msgspec.Struct, frozen=True):
    """How far the log may have been trimmed. It never moves back."""

    index: int = 1  # the cuts from here on are kept
    position: int = 0  # the batches after this are kept, and so are their cuts
    stored_bytes: int = 0  # as of that position
    trim_offsets: tuple[int, ...] = ()  # from which each shard is kept; 0.6.0 and earlier left none


def as_log_start(entry: Entry | None) -> LogStart:
    """The log start that an entry at `LOG_START_KEY` holds."""
    return LogStart() if entry is None else msgspec.json.decode(entry.value, type=LogStart)


async def read_log_start(log: Log) -> LogStart:
    """The log start, or an earlier one."""
    return as_log_start(await Registry(log).peek(LOG_START_KEY))


async def read_cuts(
    log: Log, index: int, count: int, timeout_s: float, max_bytes: int = SCAN_BYTES
) -> list[OrderRecord | None]:
    """Consecutive records from `index`, with None for garbage. Raises `Trimmed` or `NoAnswer`.

    One attempt, at one copy: there may be more than this returns.
    """
    records = await ORDER.scan(log, index, count, timeout_s, max_bytes)
    cuts: list[OrderRecord | None] = []
    for expected, record in enumerate(records, index):
        if record.sequence != expected:
            break
        cut = decode_cut(record.message.body, expected)
        if cut is None:  # all readers must agree on what is garbage, so the leader decides
            cut = decode_cut((await ORDER.get_from_leader(log, expected)).body, expected)
        cuts.append(cut)
    if records and not cuts and (await read_log_start(log)).index > index:
        raise Trimmed(f"cut {index} has been trimmed")
    return cuts


def only_after(index: int) -> dict[str, str]:
    """The headers of an append that succeeds only if the order stream ends at `index`."""
    return {"Nats-Expected-Last-Sequence": str(index)}


async def append_cut(log: Log, index: int, record: bytes, timeout_s: float) -> bool:
    """Try once to store an encoded cut. False if its place is taken. Raises `NoAnswer`."""
    try:
        await ORDER.append(log, CUT_KEY, record, only_after(index - 1), timeout_s)
    except Conflict:
        return False
    return True


def watching_cuts(
    log: Log, on_stored: Callable[[int, bytes], None]
) -> AbstractContextManager[None]:
    """Hear of each record's index and bytes as the stream's leader has stored them."""
    return log.subscription(
        ORDER.announcements, lambda message: on_stored(as_record(message).sequence, message.body)
    )


async def confirm_cut(log: Log, index: int, clock_ms: int) -> None:
    """Make sure that the log still has the cut that was seen. Raises `RolledBack` or `NoAnswer`.

    A deposed leader may well say that the stream ends before it. The proof is that a majority
    stores a record there, which every reader takes for garbage.
    """
    with contextlib.suppress(Trimmed):
        if found := await read_cuts(log, index, 1, READ_PATIENCE_S):
            if found[0] and found[0].clock_ms != clock_ms:
                raise RolledBack(f"another cut has taken the place of cut {index}")
            return
        stream = await ORDER.health(log)
        if stream.first_sequence > index:
            return
        if (end := stream.last_sequence) < index:
            with contextlib.suppress(Conflict):
                await ORDER.append(log, CUT_KEY, b"not a cut", only_after(end))
                raise RolledBack(f"it ended at cut {end}, and not at cut {index}")
        raise NoAnswer(f"cut {index} has not been found yet")


async def follow(
    log: Log, position: int, note_newest: Callable[[OrderRecord], None], scan_bytes: int
) -> AsyncGenerator[OrderRecord, None]:
    """Every cut that goes beyond `position`, in order, and perhaps some before. Raises `Trimmed`.

    `note_newest` hears of the log's end as it moves, however far behind the caller is. Old cuts are
    asked for `scan_bytes` at a time.
    """
    while True:
        log_start = await read_log_start(log)
        if position < log_start.position:
            raise Trimmed(f"the batches after {position} are trimmed up to {log_start.position}")
        last = await locate(log, position, log_start)
        reader = CutReader(log, last.index if last else log_start.index, note_newest, scan_bytes)
        # Cuts without batches may be trimmed under a reader that loses nothing by it.
        with reader.listening(), contextlib.suppress(Trimmed):
            while True:
                cuts = await reader.read()
                if last and not cuts:  # there are no announcements while there is no sequencer
                    note_newest(last)
                for last in filter(None, cuts):
                    position = max(position, last.end)
                    yield last


async def locate(log: Log, position: int, log_start: LogStart) -> OrderRecord | None:
    """A late cut that starts at or before `position`, if one is found.

    It is the last such cut, unless the search meets garbage or a lagging copy.
    """
    low, high = log_start.index, await _last_index(log)
    best = None
    while low <= high:
        middle = (low + high) // 2
        cut = await _cut_at(log, middle)
        if cut and cut.start <= position:
            best, low = cut, middle + 1
        else:
            high = middle - 1
    return best


async def last_position(log: Log) -> int:
    """Where the log ends while no sequencer leads. It asks the stream's leader, not any copy."""
    while True:
        try:
            stream = await ORDER.health(log)
            for index in range(stream.last_sequence, max(1, stream.first_sequence) - 1, -1):
                if cut := decode_cut((await ORDER.get_from_leader(log, index)).body, index):
                    return cut.end
            return (await read_log_start(log)).position
        except NoAnswer as error:
            logger.debug("asking again where the log ends: %s", error)
            await asyncio.sleep(RETRY_PAUSE_S)


async def _last_index(log: Log) -> int:
    while True:
        try:
            records = await ORDER.latest(log, [CUT_KEY], PATIENCE_S)
        except NoAnswer as error:
            logger.debug("asking again for the last cut: %s", error)
        else:
            return records[0].sequence if records else 0


async def _cut_at(log: Log, index: int) -> OrderRecord | None:
    """A few tries, so that one copy that is far behind does not mislead the search."""
    for _ in range(5):
        with contextlib.suppress(NoAnswer):  # the same as not finding it
            if message := await ORDER.get(log, index):
                return decode_cut(message.body, index)
    return None


class CutReader:
    """Follows the order stream: by its leader's announcements, and by asking when some are lost."""

    def __init__(
        self,
        log: Log,
        index: int,
        note_newest: Callable[[OrderRecord], None] = lambda _: None,
        scan_bytes: int = SCAN_BYTES,
        previous_ms: int = 0,
    ) -> None:
        """`previous_ms` is the time of the last cut before `index`, if that is known."""
        self._previous_ms = previous_ms
        self._note_newest = note_newest
        self._scan_bytes = scan_bytes
        self._log = log
        self._index = index  # of the next record to hand over
        self._announced: deque[OrderRecord] = deque(maxlen=_MAX_ANNOUNCED)
        self._arrival = asyncio.Event()
        self._may_lag = True
        self._failures = 0  # in a row

    @contextlib.contextmanager
    def listening(self) -> Iterator["CutReader"]:
        """Hear announcements for as long as the block runs."""
        with self._log.subscription(ORDER.announcements, self._on_announcement):
            yield self

    async def read(self) -> list[OrderRecord | None]:
        """The next records, with None for garbage. Empty if none came soon.

        Raises `Trimmed` or `RolledBack`.
        """
        if not self._announced and not self._may_lag:
            self._arrival.clear()
            if not await happens_within(self._arrival, 2 * HEARTBEAT_S):
                self._log.doubt()  # a server that is cut off from the others is silent, too
        cuts = self._take_announced() or await self._ask()
        for cut in filter(None, cuts):
            if cut.previous_ms and self._previous_ms not in (0, cut.previous_ms):
                raise RolledBack(f"cut {cut.index} follows another cut than the one that was read")
            self._previous_ms = cut.clock_ms
        return cuts

    def _take_announced(self) -> list[OrderRecord | None]:
        cuts: list[OrderRecord | None] = []
        while self._announced and self._announced[0].index <= self._index:
            cut = self._announced.popleft()
            if cut.index == self._index:
                cuts.append(cut)
                self._index += 1
                self._may_lag = False
        return cuts

    async def _ask(self) -> list[OrderRecord | None]:
        timeout_s = READ_PATIENCE_S * min(1 + self._failures / 4, 20)
        try:
            cuts = await read_cuts(self._log, self._index, _SCAN_CUTS, timeout_s, self._scan_bytes)
        except NoAnswer as error:
            logger.debug("no cuts for now: %s", error)
            self._failures += 1
            return []
        self._failures = 0
        self._index += len(cuts)
        self._may_lag = bool(cuts)
        if not cuts and self._announced:  # that copy lags, and the next one asked may not
            await asyncio.sleep(RETRY_PAUSE_S / 10)
        return cuts

    def _on_announcement(self, message: Message) -> None:
        if cut := decode_cut(message.body, as_record(message).sequence):
            self._note_newest(cut)
            self._announced.append(cut)
            self._arrival.set()

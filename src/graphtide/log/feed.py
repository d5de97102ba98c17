"""One worker's share of the log, fetched on the event loop and taken by the dataflow thread.

In a large replica only the first few workers, the *log readers*, have a share, so that what the log
sends out does not grow with the square of the workers. Record batches go to them by turns, each of
about `TURN_BYTES` of one cut. So a small cut costs only one of them any requests.

What is offered has no gaps, and has been checked against its cut. A record that is not a valid
batch takes its position and changes nothing, for every reader alike, but only once it has been
reported. At most `MAX_HELD_BYTES` are held or on their way, and more for each further core.

The record batches of a cut are fetched, checked and held together, as one `Batches`. So a stream of
thousands of small batches a second takes little of the interpreter lock from the dataflow.

A batch that names other embedding tables than the schema's is offered without its rows of those.

A replica that goes first with giant batches is given their early rows, as a batch of its own at the
start of the round: see `graphtide.log.sequencer.early_rounds`. Every replay has that batch too.

A replay is paced. After a loss all log readers read old records at the same moment, and the servers
would queue the sequencer's cuts behind their answers. So while they are far behind, all log readers
together ask for only `REPLAY_BYTES` of record batches at a time, and as much of cuts.

That makes a long replay slow. So a feed may keep the *recent* batches that have been taken from it,
and go back among those without asking the log: see `journal/replaying-from-memory.md`.
"""

import asyncio
import contextlib
import logging
import math
import threading
from bisect import bisect_right
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from itertools import takewhile
from operator import itemgetter
from typing import NamedTuple

from graphtide.dataflow.ports import UNLIMITED, Audit, Offer
from graphtide.log.connection import Log
from graphtide.log.cuts import Trimmed, follow
from graphtide.log.graph_outline import take_early_rows
from graphtide.log.messages import AnnouncedBatch, BatchPlacement, EarlyRound, OrderRecord
from graphtide.log.nats.client.streams import READ_PATIENCE_S
from graphtide.log.record_batches import fetch, unpack
from graphtide.protocol.batches import Batches
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.table_names import tables_name, without_rows
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Op, concatenated, decode, pack, padding_bytes
from graphtide.system.budget import ByteBudget

MAX_HELD_BYTES = 64 << 20
MAX_OFFERED_BYTES = 12 << 20  # a window may take less: see `graphtide.dataflow.exchange.intake`
# Less than for the first core, since the memory goes with them: eight cores are offered 54 MiB,
# which is 1.4 s of 1.5M updates a second.
HELD_BYTES_PER_FURTHER_CORE = 16 << 20
OFFERED_BYTES_PER_FURTHER_CORE = 6 << 20
MAX_OFFERED_REMOVALS = 1 << 19  # of vertices, by all log readers together
BEHIND_MS = 500
TURN_BYTES = 64 << 10
LEAST_LOG_READERS = 16
WORKERS_PER_LOG_READER = 16  # beyond that
REPLAY_BYTES = 4 << 20
REPLAY_AGE_MS = 1000  # of a cut, from which on fetching its record batches counts as a replay

_MAX_FETCHING_BYTES = 4 << 20
_MAX_GROUP_BYTES = 2 << 20  # of record batches that are fetched together, by `_fetch_bytes`
_HELD_OVERHEAD_BYTES = 2 << 10  # of a batch: the Python objects that it has if it is held alone
_FETCH_OVERHEAD_BYTES = 16 << 10  # to limit the number of requests
_MAX_STEPS = 1024
_REPLAY_PATIENCE_S = 0.5  # a repeat would only add to what the servers have queued

logger = logging.getLogger(__name__)


def log_readers(workers: int) -> int:
    """How many of a replica's workers read the log."""
    return min(workers, max(LEAST_LOG_READERS, workers // WORKERS_PER_LOG_READER))


def most_held_bytes(cores: int) -> int:
    """Of the batches that a log reader holds, if it has the memory."""
    return MAX_HELD_BYTES + (cores - 1) * HELD_BYTES_PER_FURTHER_CORE


class _Held(NamedTuple):
    """It is offered whole, and counts in full until the last of it is taken."""

    batches: Batches
    first: int  # position
    last: int
    cost_bytes: int
    removals: int  # of vertices
    padding_bytes: int  # that its attributes gain when it is routed


class _Taken(NamedTuple):
    """All that one `take` dropped."""

    after: int  # position
    held: list[_Held]
    audits: list[Audit]
    clocks: list[tuple[int, int]]

    @property
    def size_bytes(self) -> int:
        return _HELD_OVERHEAD_BYTES + sum(each.cost_bytes for each in self.held)


_Group = list[tuple[int, BatchPlacement]]  # each with its first position


class _Step(NamedTuple):
    """Once `fetching` is done, the offer reaches `position`."""

    position: int
    clock_ms: int
    fetching: "asyncio.Task[list[_Held]] | None"


class _Stretch:
    """The log from where it was last asked for. Guarded by the feed's lock, but for the budgets."""

    def __init__(self, position: int, max_held_bytes: int) -> None:
        self.taken = self.offered = position
        self.offered_ms = 0
        self.newest: OrderRecord | None = None
        self.held: deque[_Held] = deque()
        self.audits: deque[Audit] = deque()
        self.clocks = [(-1, NO_TIME)]  # each position from which on it shows another time
        self.ahead: deque[range] = deque()  # the positions at which the replica is
        self.recent: deque[_Taken] = deque()  # with no gap, up to `taken`
        self.recent_bytes = 0
        self.trimmed: Trimmed | None = None
        self.holding = ByteBudget(max_held_bytes)
        self.fetching = ByteBudget(_MAX_FETCHING_BYTES)

    def note_newest(self, cut: OrderRecord) -> None:
        if self.newest is None or cut.index > self.newest.index:
            self.newest = cut

    def up_to(self, position: int) -> list[Batches]:
        begun = takewhile(lambda held: held.first <= position, self.held)
        return [some for held in begun if (some := held.batches.between(self.taken, position))]

    def drop_up_to(self, position: int, most_recent_bytes: int) -> int:
        """Returns what the batches counted as while they were held."""
        if position <= self.taken:
            return 0
        passed = slice(1, max(1, self.clock_place(position)))
        taken, self.taken = _Taken(self.taken, [], [], self.clocks[passed]), position
        del self.clocks[passed]
        while self.held and self.held[0].last <= position:
            taken.held.append(self.held.popleft())
        while self.audits and self.audits[0].position <= position:
            taken.audits.append(self.audits.popleft())
        self.recent.append(taken._replace(held=list(map(_at_its_size, taken.held))))
        self.recent_bytes += self.recent[-1].size_bytes
        while self.recent_bytes > most_recent_bytes:
            self.recent_bytes -= self.recent.popleft().size_bytes
        return sum(each.cost_bytes for each in taken.held)

    def covers(self, position: int) -> bool:
        """Whether it can go on from there without the log."""
        return bool(self.recent) and self.recent[0].after <= position <= self.offered

    def hold_again(self, position: int) -> int:
        """Undo takes, as far as that position or further. Returns what the batches count as."""
        cost_bytes = 0
        while self.taken > position:
            taken = self.recent.pop()
            self.taken, self.recent_bytes = taken.after, self.recent_bytes - taken.size_bytes
            self.held.extendleft(reversed(taken.held))
            self.audits.extendleft(reversed(taken.audits))
            self.clocks[1:1] = taken.clocks
            cost_bytes += sum(each.cost_bytes for each in taken.held)
        return cost_bytes

    def clock_place(self, position: int) -> int:
        """In `clocks`. A position before them all has the first, which is no time."""
        return bisect_right(self.clocks, position, key=itemgetter(0)) - 1

    def note_round(self, early_round: EarlyRound, first: int) -> None:
        """It is one of this replica's, in a cut whose positions begin at `first`."""
        if self.ahead and self.ahead[-1].stop == UNLIMITED:
            first = self.ahead.pop().start
        self.ahead.append(range(first, early_round.end or UNLIMITED))
        oldest = self.recent[0].after if self.recent else self.taken
        while self.ahead and self.ahead[0].stop <= oldest:
            self.ahead.popleft()

    def is_replay(self, cut: OrderRecord) -> bool:
        return self.newest is None or self.newest.clock_ms - cut.clock_ms >= REPLAY_AGE_MS


class LogFeed:
    """A `dataflow.ports.Feed`. Make it on the event loop, and keep `run` running there."""

    def __init__(
        self,
        log: Log,
        schema: Schema,
        index: int,
        log_readers: int,
        cores: int = 1,
        report_skipped: Callable[[list[int]], Awaitable[None]] | None = None,
    ) -> None:
        self.taken_bytes = 0  # in all
        self.wanted_bytes = math.inf  # an offer goes little beyond that
        self.most_recent_bytes = 0  # any thread may set it
        self.replica: int | None = None  # whose early rows it is to have
        # How many log readers share `REPLAY_BYTES`, as of a `seek`.
        self.count_replaying: Callable[[], int] = lambda: log_readers
        self._report_skipped = report_skipped
        self._log = log
        self._schema = schema
        self._tables = tables_name(schema)
        self._index = index
        self._log_readers = log_readers
        self._replay_bytes = REPLAY_BYTES // log_readers
        self._max_held_bytes = most_held_bytes(cores)
        self._max_offered_bytes = MAX_OFFERED_BYTES + (cores - 1) * OFFERED_BYTES_PER_FURTHER_CORE
        self._loop = asyncio.get_running_loop()
        self._sought = asyncio.Event()
        self._is_halted = False
        self._changed = threading.Condition()
        self._stretch = _Stretch(0, self._max_held_bytes)

    @property
    def held_bytes(self) -> int:
        """Of the batches that are held or on their way."""
        return self._stretch.holding.used_bytes

    @property
    def arrived_bytes(self) -> int:
        """About how much of that is in memory."""
        return max(0, self.held_bytes - self._stretch.fetching.used_bytes)

    @property
    def recent_bytes(self) -> int:
        """Of the batches that have been taken and are kept."""
        return self._stretch.recent_bytes

    @property
    def fetched(self) -> int:
        """The position up to which this worker's batches have arrived."""
        return self._stretch.offered

    def hold_at_most(self, size_bytes: int) -> None:
        """From now on. Call it on the event loop."""
        self._max_held_bytes = size_bytes
        self._stretch.holding.resize(size_bytes)

    def halt(self) -> int:
        """Offer nothing more, ever, and return the last position. Call it on the event loop."""
        self._is_halted = True
        return self.fetched

    def seek(self, position: int) -> None:
        """Go on with the batches after `position`."""
        stretch = self._stretch
        with self._changed:
            if stretch.covers(position) and not stretch.trimmed:
                logger.info("going on from position %d, among recent batches", position)
                freed_bytes = -stretch.hold_again(position)
                freed_bytes += stretch.drop_up_to(position, self.most_recent_bytes)
                self._loop.call_soon_threadsafe(stretch.holding.release, freed_bytes)
                return
        self._replay_bytes = REPLAY_BYTES // self.count_replaying()
        self._stretch = _Stretch(position, self._max_held_bytes)
        self._loop.call_soon_threadsafe(self._sought.set)

    def offer(self) -> Offer:
        """How far the batches held reach. Raises `Trimmed` if the next ones are gone."""
        stretch = self._stretch
        with self._changed:
            if stretch.trimmed:
                raise stretch.trimmed
            offered_bytes, removals_left = 0, MAX_OFFERED_REMOVALS // self._log_readers
            most_bytes = min(self._max_offered_bytes, self.wanted_bytes)
            for held in stretch.held:
                if held.first > stretch.taken + 1:
                    removals_left -= held.removals
                if offered_bytes > most_bytes or removals_left < 0:
                    return Offer(held.first - 1, behind=True)
                offered_bytes += held.cost_bytes + held.padding_bytes
            newest = stretch.newest
            behind = newest is None or (  # until the log's end is known, assume that it is far
                newest.end > stretch.offered and newest.clock_ms > stretch.offered_ms + BEHIND_MS
            )
            return Offer(stretch.offered, behind)

    def wait(self, position: int, timeout_s: float) -> bool:
        """Block until more than `position` is offered, and say whether it is. Raises `Trimmed`."""
        with self._changed:
            return self._changed.wait_for(lambda: self.offer().position > position, timeout_s)

    def marks(self) -> list[Audit]:
        """The marks since the last `seek` or `take`, in order, at least up to the last offer."""
        with self._changed:
            return list(self._stretch.audits)

    def peek(self, position: int) -> list[Batches]:
        """The batches held up to `position`, which was offered, in order of position."""
        stretch = self._stretch
        with self._changed:
            return stretch.up_to(position)

    def take(self, position: int) -> list[Batches]:
        """As `peek`, and hold them no longer."""
        stretch = self._stretch
        with self._changed:
            if position > stretch.offered:
                raise RuntimeError(f"position {position} is beyond the offer, {stretch.offered}")
            batches = stretch.up_to(position)
            freed_bytes = stretch.drop_up_to(position, self.most_recent_bytes)
        if freed_bytes:
            self.taken_bytes += freed_bytes
            self._loop.call_soon_threadsafe(stretch.holding.release, freed_bytes)
        return batches

    def clock_at(self, position: int) -> int:
        """The clock at a position from the last `take` up to the offer, or else `NO_TIME`."""
        stretch = self._stretch
        with self._changed:
            return stretch.clocks[stretch.clock_place(position)][1]

    def is_ahead_at(self, position: int) -> bool:
        """Whether a position that was offered is inside a round in which this replica is first."""
        with self._changed:
            return any(position in each for each in self._stretch.ahead)

    async def run(self) -> None:
        """Fill the feed from wherever it was last told to seek, until cancelled."""
        await self._sought.wait()
        async with asyncio.TaskGroup() as tasks:
            while True:
                stretch = self._stretch
                filling = tasks.create_task(self._fill(stretch))
                while stretch is self._stretch:  # one stretch is never filled twice
                    self._sought.clear()
                    await self._sought.wait()
                filling.cancel()

    async def _fill(self, stretch: _Stretch) -> None:
        steps: asyncio.Queue[_Step] = asyncio.Queue(_MAX_STEPS)
        cuts = follow(self._log, stretch.offered, stretch.note_newest, self._replay_bytes)
        try:
            async with asyncio.TaskGroup() as tasks, contextlib.aclosing(cuts):
                tasks.create_task(self._advance(stretch, steps))
                await self._request(stretch, cuts, steps, tasks)
        except* Trimmed as errors:
            with self._changed:
                stretch.trimmed = Trimmed(str(errors.exceptions[0]))
                self._changed.notify_all()

    async def _request(
        self,
        stretch: _Stretch,
        cuts: AsyncIterator[OrderRecord],
        steps: asyncio.Queue[_Step],
        tasks: asyncio.TaskGroup,
    ) -> None:
        """Read cuts, and start fetching this worker's batches, as far as there is room."""
        position = stretch.offered
        async for cut in cuts:
            if cut.start > position:
                raise RuntimeError(f"cut {cut.index} does not follow position {position}")
            if cut.mark and cut.start == position:
                with self._changed:
                    stretch.audits.append(Audit(cut.start + 1, cut.mark.stripe, cut.mark.stripes))
            if cut.end > cut.start and cut.time_ms > stretch.clocks[-1][1]:
                with self._changed:
                    stretch.clocks.append((cut.start + 1, cut.time_ms))
            is_replay = stretch.is_replay(cut)
            stretch.fetching.limit_bytes = self._replay_bytes if is_replay else _MAX_FETCHING_BYTES
            patience_s = _REPLAY_PATIENCE_S if is_replay else READ_PATIENCE_S
            room_bytes = min(stretch.fetching.limit_bytes, stretch.holding.limit_bytes)
            early_round = cut.early_round if cut.end > position else None
            if early_round and self.replica in early_round.replicas:
                with self._changed:
                    stretch.note_round(early_round, cut.start + 1)
                if early_round.start > position and self._index == 0:
                    group = [(early_round.start, _placement(each)) for each in _early_in(cut)]
                    await stretch.holding.acquire(_cost_bytes(group))
                    await stretch.fetching.acquire(_fetch_bytes(group))
                    early = tasks.create_task(self._fetch(stretch, group, patience_s, cut, True))
                    await steps.put(_Step(early_round.start, cut.clock_ms, early))
            own = self._own_placements(cut, after=position)
            groups = list(_grouped(own, min(_MAX_GROUP_BYTES, room_bytes // 2)))
            reaches = [group[0][0] - 1 for group in groups] + [cut.end]
            await steps.put(_Step(reaches[0], cut.clock_ms, None))
            for group, reach in zip(groups, reaches[1:], strict=True):
                await stretch.holding.acquire(_cost_bytes(group))
                await stretch.fetching.acquire(_fetch_bytes(group))
                fetching = self._fetch(stretch, group, patience_s, cut)
                await steps.put(_Step(reach, cut.clock_ms, tasks.create_task(fetching)))
            position = max(position, cut.end)

    def _own_placements(self, cut: OrderRecord, after: int) -> Iterator[tuple[int, BatchPlacement]]:
        """This worker's batches beyond `after`, with the first position of each placement."""
        first = cut.first_batch
        for placement, turn in zip(cut.placements, _turns_in(cut), strict=True):
            if turn % self._log_readers == self._index:
                passed = max(0, after + 1 - first)
                if slots := placement.slots[passed:]:
                    yield first + passed, BatchPlacement(placement.location, slots)
            first += len(placement.slots)

    async def _fetch(
        self,
        stretch: _Stretch,
        group: _Group,
        patience_s: float,
        cut: OrderRecord,
        is_early: bool = False,
    ) -> list[_Held]:
        locations = [placement.location for _, placement in group]
        queued_bytes = stretch.fetching.used_bytes
        records = await fetch(self._log, locations, group[0][0], queued_bytes, patience_s)
        stretch.fetching.release(_fetch_bytes(group))
        encoded = [
            (position, batches[slot] if slot < len(batches) else b"")
            for (first, placement), batches in zip(group, map(unpack, records), strict=True)
            for position, slot in enumerate(placement.slots, first)
        ]
        if is_early:
            parts = self._decode_early(encoded, _early_in(cut))
        else:
            by_position = dict(encoded)
            for tables in cut.tables.keys() - {self._tables}:
                for position in by_position.keys() & cut.tables[tables]:
                    by_position[position] = without_rows(by_position[position], self._schema)
            parts = await self._decode_or_skip(by_position, cut.has_size_limits)
        cost_bytes = _cost_bytes(group) // max(1, len(parts))
        stretch.holding.release(_cost_bytes(group) - cost_bytes * len(parts))
        if self._schema.has_times:
            parts = [part._replace(batches=part.batches.at(cut.time_ms)) for part in parts]
        return [part._replace(cost_bytes=cost_bytes) for part in parts]

    def _decode_early(
        self, encoded: list[tuple[int, bytes]], announced: list[AnnouncedBatch]
    ) -> list[_Held]:
        """A record that will be skipped at its position has no early rows."""
        schema, rows = self._schema, []
        for (_, record), batch in zip(encoded, announced, strict=True):
            own = record if batch.tables in ("", self._tables) else without_rows(record, schema)
            with contextlib.suppress(InvalidInput):
                rows.append(take_early_rows(decode(own, schema), batch.early_rows, schema))
        return self._decode({encoded[0][0]: pack(concatenated(rows))}, False) if rows else []

    async def _decode_or_skip(self, encoded: dict[int, bytes], is_limited: bool) -> list[_Held]:
        try:
            return self._decode(encoded, is_limited)
        except InvalidInput:
            valid = {
                at: each for at, each in encoded.items() if self._is_valid(at, each, is_limited)
            }
            if self._report_skipped:
                await self._report_skipped(sorted(encoded.keys() - valid.keys()))
            return self._decode(valid, is_limited) if valid else []

    def _decode(self, encoded: dict[int, bytes], is_limited: bool) -> list[_Held]:
        """They are held one by one if together they might be too much for an offer."""
        batches = Batches.decode(list(encoded), list(encoded.values()), self._schema, is_limited)
        whole = self._measure(batches)
        most_removals = MAX_OFFERED_REMOVALS // self._log_readers // 4
        if whole.removals <= most_removals and whole.padding_bytes <= _MAX_GROUP_BYTES:
            return [whole]
        return [self._measure(batches.between(position - 1, position)) for position in encoded]

    def _measure(self, batches: Batches) -> _Held:
        first, last = int(batches.positions[0]), int(batches.positions[-1])
        removals = batches.updates.op.tobytes().count(Op.REMOVE_VERTEX)
        return _Held(
            batches, first, last, 0, removals, padding_bytes(batches.updates, self._schema)
        )

    def _is_valid(self, position: int, encoded: bytes, is_limited: bool) -> bool:
        try:
            decode(encoded, self._schema, has_size_limits=is_limited)
        except InvalidInput as error:
            logger.warning("position %d holds no valid batch, and is skipped: %s", position, error)
            return False
        return True

    async def _advance(self, stretch: _Stretch, steps: asyncio.Queue[_Step]) -> None:
        """Move the offer on, as the fetches complete in order."""
        while True:
            step = await steps.get()
            held = await step.fetching if step.fetching else []
            if self._is_halted:
                return
            with self._changed:
                stretch.held += held
                stretch.offered_ms = step.clock_ms
                if step.position > stretch.offered:
                    stretch.offered = step.position
                    self._changed.notify_all()


def _turns_in(cut: OrderRecord) -> list[int]:
    """That of each placement. They rise by ones, and go on from a like cut's before it."""
    turns, turn, size_bytes = [], 0, 0
    for placement in cut.placements:
        if size_bytes >= TURN_BYTES:
            turn, size_bytes = turn + 1, 0
        turns.append(turn)
        size_bytes += placement.location.size_bytes
    return [cut.index * (turn + 1) + each for each in turns]


def _early_in(cut: OrderRecord) -> list[AnnouncedBatch]:
    """Those of a round that starts in this cut."""
    return cut.announced[: cut.early_round.batches] if cut.early_round else []


def _placement(batch: AnnouncedBatch) -> BatchPlacement:
    return BatchPlacement(batch.location, [batch.slot])


def _at_its_size(held: _Held) -> _Held:
    """Before it was fetched, each of its batches had to count as if it would be held alone."""
    batches = held.batches
    arrays = batches.positions, batches.bounds, batches.clocks, *batches.updates
    return held._replace(cost_bytes=_HELD_OVERHEAD_BYTES + sum(each.nbytes for each in arrays))


def _grouped(placements: Iterable[tuple[int, BatchPlacement]], most_bytes: int) -> Iterator[_Group]:
    """A record batch that is larger than `most_bytes` is a group by itself."""
    group, size_bytes = _Group(), 0
    for each in placements:
        own_bytes = _fetch_bytes([each])
        if group and size_bytes + own_bytes > most_bytes:
            yield group
            group, size_bytes = [], 0
        group.append(each)
        size_bytes += own_bytes
    if group:
        yield group


def _cost_bytes(group: _Group) -> int:
    """What it counts as while it is held."""
    return sum(
        each.location.size_bytes + _HELD_OVERHEAD_BYTES * len(each.slots) for _, each in group
    )


def _fetch_bytes(group: _Group) -> int:
    return sum(each.location.size_bytes + _FETCH_OVERHEAD_BYTES for _, each in group)

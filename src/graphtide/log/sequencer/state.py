"""What the cuts add up to: the newest position, and which writes have been applied. No I/O.

A sequencer state changes only by `apply`, so every sequencer that has read the same cuts has the
same one. For any identity it knows the position, or knows that there is none, or knows that it
cannot tell. It never takes a forgotten write for a new one, unless an admin has erased its writer.

This is what makes writes idempotent, and all of it is bounded. A named writer is kept until an
admin forgets it. An automatic one has a *session*, whose name says when it began, so that nothing
needs to be kept of it once it has expired.
"""

import secrets
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from itertools import chain, islice, takewhile
from typing import TYPE_CHECKING

import msgspec

from graphtide.log.messages import (
    ANY_ROOM,
    AnnouncedBatch,
    EarlyRound,
    EdgePrice,
    Forget,
    Identity,
    Inherit,
    OrderRecord,
    SequenceRun,
)
from graphtide.log.sequencer.source_lag import FollowedSource
from graphtide.log.sequencer.sources import SOURCE_PREFIX, followed_source
from graphtide.log.sequencer.tombstones import Tombstones
from graphtide.protocol.formats import with_log_format, without_log_format
from graphtide.protocol.schema import NO_TIME

SESSION_PREFIX = "~"
# For so long after its call has ended, an automatic pair can be repeated. A session is kept twice
# as long after its last write, since a pair is chosen later than that, and its call takes time.
SESSION_MS = 3_600_000
COMMIT_LIFE_MS = 10_000
MAX_NAMES = 100_000  # then new ones are refused
MAX_SESSIONS = 100_000  # then the tenth that have been idle longest expire early
MAX_RUNS = 12_000_000  # of all writers, at 24 bytes each; then none grows beyond `IDLE_WRITES` runs
MAX_WITHDRAWALS = 100_000  # then one time stands for them all, and outdates all commits in flight
RECENT_WRITES = 8192  # remembered of each writer, at least
IDLE_WRITES = 64  # remembered of a named writer that has been idle for `SESSION_MS`

_LAST_FORMAT_OF_SHORT_SESSIONS = 4  # which dropped them after `SESSION_MS`
_SWEEP_MS = 10_000
_BYTES_PER_CUT = 200  # in the order stream, roughly
_BYTES_PER_ENTRY = 60

if TYPE_CHECKING:
    _Numbers = array[int]
else:
    _Numbers = array


def _numbers(data: bytes = b"") -> _Numbers:
    return array("q", data)


def session_name(clock_ms: int) -> str:
    """A new automatic writer. Its name tells when it began, so it needs no registering."""
    return f"{SESSION_PREFIX}{clock_ms}-{secrets.token_hex(8)}"


def session_start_ms(writer: str) -> int | None:
    """When an automatic writer began, or None for a named one."""
    start, dash, _ = writer.removeprefix(SESSION_PREFIX).partition("-")
    has_start = writer.startswith(SESSION_PREFIX) and dash and start.isascii() and start.isdigit()
    return int(start) if has_start else None


def is_session(writer: str) -> bool:
    return session_start_ms(writer) is not None


class Writer(msgspec.Struct, array_like=True):
    """One writer's recent writes, as runs in order of sequence. They may arrive in any order."""

    active_ms: int = 0
    forgotten: int = -1  # the highest sequence that was dropped, or abandoned
    writes: int = 0  # in all runs
    sequences: _Numbers = msgspec.field(default_factory=_numbers)  # the first of each run
    positions: _Numbers = msgspec.field(default_factory=_numbers)  # likewise
    counts: _Numbers = msgspec.field(default_factory=_numbers)
    bookmark: bytes = b""  # a writer that has one may have no runs yet

    @property
    def highest_sequence(self) -> int:
        """That has been applied, or may have been."""
        last = self.sequences[-1] + self.counts[-1] - 1 if self.sequences else 0
        return max(last, self.forgotten)

    def position_of(self, sequence: int) -> int | None:
        """None if the sequence is in no run."""
        if not self.sequences:
            return None
        run = len(self.sequences) - 1
        if sequence < self.sequences[run]:
            run = bisect_right(self.sequences, sequence) - 1
        into_run = sequence - self.sequences[run]
        return max(0, self.positions[run] + into_run) if 0 <= into_run < self.counts[run] else None

    def at_position_zero(self) -> "Writer":
        """For a restored cluster. Its runs end before position 0, which counts as being there."""
        return msgspec.structs.replace(self, positions=array("q", (-each for each in self.counts)))

    def add(self, run: SequenceRun, position: int) -> None:
        """Remember a run of new sequences, which begins at `position`."""
        place = bisect_right(self.sequences, run.sequence)
        self.sequences.insert(place, run.sequence)
        self.positions.insert(place, position)
        self.counts.insert(place, run.count)
        self.writes += run.count

    def keep_highest(self, count: int) -> None:
        """Forget all but `count` sequences, which is at least one."""
        run = 0
        while self.writes > count:
            dropped = min(self.writes - count, self.counts[run])
            self.writes -= dropped
            self.forgotten = max(self.forgotten, self.sequences[run] + dropped - 1)
            self.sequences[run] += dropped
            self.positions[run] += dropped
            self.counts[run] -= dropped
            run += not self.counts[run]
        del self.sequences[:run], self.positions[:run], self.counts[:run]


class SequencerState(msgspec.Struct):
    """The state after the record at `index` of the order stream."""

    trim_offsets: list[int] = msgspec.field(name="floors")
    index: int = 0
    position: int = 0
    clock_ms: int = 0
    stored_bytes: int = 0
    backlog_bytes: int = 0
    room: int = ANY_ROOM
    pace_bytes_per_s: int = 0
    is_overloaded: bool = False
    edge_price: EdgePrice = EdgePrice()
    backlog_additions: int = ANY_ROOM
    cut_bytes: int = 0  # roughly how much room all cuts have taken
    marks: int = 0
    active_writers: dict[str, Writer] = {}  # in order of `active_ms`, so a sweep can stop early
    idle_writers: dict[str, Writer] = {}  # named ones, kept apart so that sweeps skip them
    withdrawn_ms: dict[str, dict[int, int]] = {}  # by writer and sequence
    last_offsets: dict[int, int] = {}  # by shard, the highest that was committed or announced
    tombstones: Tombstones = msgspec.field(default_factory=Tombstones)
    sessions_from_ms: int = 0  # as in the last cut that expired sessions early
    sessions: int = 0  # how many of the active writers are automatic
    runs: int = 0  # of all writers
    withdrawals: int = 0  # at least as many as are in `withdrawn_ms`
    all_withdrawn_ms: int = 0  # the time of the newest that was dropped, for its age or for room
    inherited_by: int = -1  # the number of the last load that has handed over a backup's writers
    time_ms: int = NO_TIME  # the edges' clock at `position`
    fence: int = 0  # as in the last cut
    caught_up_epochs: dict[int, int] = {}  # likewise
    accepted_lead_ms: int = 0  # likewise
    acceptances: int = 0  # likewise
    announced: list[AnnouncedBatch] = []  # likewise
    early_round: EarlyRound | None = None  # one that has not ended
    followed: dict[str, FollowedSource] = {}
    lists_followed: bool = False  # only a checkpoint of an earlier release does not

    def __post_init__(self) -> None:
        """Older checkpoints have neither the order nor the counts."""
        active = self.active_writers
        self.active_writers = dict(sorted(active.items(), key=lambda item: item[1].active_ms))
        self.sessions = sum(map(is_session, active))
        writers = chain(active.values(), self.idle_writers.values())
        self.runs = sum(len(writer.counts) for writer in writers)
        if not self.lists_followed:
            self.lists_followed = True
            self._follow(name for name, writer in self.named_writers() if writer.bookmark)

    @property
    def names(self) -> int:
        """How many named writers are remembered."""
        return len(self.active_writers) + len(self.idle_writers) - self.sessions

    def named_writers(self) -> Iterator[tuple[str, Writer]]:
        writers = chain(self.idle_writers.items(), self.active_writers.items())
        return ((name, writer) for name, writer in writers if not is_session(name))

    def has_room_for(self, name: str, new_names: int) -> bool:
        """Whether this writer can be remembered, once so many new names have been."""
        return not self.is_new_name(name) or self.names + new_names < MAX_NAMES

    def is_new_name(self, name: str) -> bool:
        return self._writer(name) is None and not is_session(name)

    def early_expiry_ms(self) -> int:
        """The `sessions_from_ms` that the next cut needs to keep sessions within their limit."""
        if self.sessions <= MAX_SESSIONS:
            return 0
        sessions = (writer for name, writer in self.active_writers.items() if is_session(name))
        surplus = self.sessions - MAX_SESSIONS * 9 // 10
        return next(islice(sessions, surplus - 1, None)).active_ms + 1

    def unused_offsets(self) -> list[int]:
        """For each shard, an offset from which on no record has been committed or given up."""
        return [
            max(trim_offset, self.last_offsets.get(shard, -1) + 1)
            for shard, trim_offset in enumerate(self.trim_offsets)
        ]

    def position_of(self, identity: Identity) -> int | None:
        """Where the write was applied, if that is remembered."""
        writer = self._writer(identity.writer)
        return writer.position_of(identity.sequence) if writer else None

    def knows_none_of(self, name: str, sequences: range) -> bool:
        """Whether no run begins among them, and none is remembered as withdrawn."""
        starts = writer.sequences if (writer := self._writer(name)) else ()
        has_run = bisect_left(starts, sequences.start) < bisect_left(starts, sequences.stop)
        return not has_run and self.withdrawn_ms.get(name, {}).keys().isdisjoint(sequences)

    def has_forgotten(self, identity: Identity) -> bool:
        """Whether a write without a remembered position may nevertheless have been applied."""
        if writer := self._writer(identity.writer):
            return identity.sequence <= writer.forgotten
        start_ms = session_start_ms(identity.writer)
        if start_ms is None:
            return identity.sequence <= self.tombstones.highest_sequence(identity.writer)
        # No client makes a name from the future, and such a session could not be expired.
        return not self._oldest_session_ms() <= start_ms <= self.clock_ms

    def bookmark_of(self, name: str) -> bytes:
        writer = self._writer(name)
        return writer.bookmark if writer else b""

    def has_writers_of(self, source: str) -> bool:
        """It looks at every name."""
        names = chain(self.idle_writers, self.active_writers)
        return any(followed_source(name) == source for name in names if name.startswith(source))

    def has_written(self, name: str) -> bool:
        writer = self._writer(name)
        return writer is not None and writer.writes > 0

    def withdrawn_at_ms(self, identity: Identity) -> int:
        """The write has not been withdrawn later than this."""
        withdrawn_ms = self.withdrawn_ms.get(identity.writer, {}).get(identity.sequence, 0)
        return max(withdrawn_ms, self.all_withdrawn_ms)

    def is_outdated(self, identity: Identity, seen_ms: int) -> bool:
        """Whether a commit, sent knowing of the time `seen_ms`, may predate a withdrawal."""
        return seen_ms < max(self.withdrawn_at_ms(identity), self.clock_ms - COMMIT_LIFE_MS)

    def apply(self, cut: OrderRecord | None) -> None:
        """Take in the next record of the order stream: a cut, or None for garbage."""
        self.index += 1
        if cut is None:
            return
        if (cut.index, cut.start) != (self.index, self.position):
            raise RuntimeError(f"cut {cut.index} does not follow position {self.position}")
        if cut.inherited:
            self._inherit(cut.inherited, cut.clock_ms)
        position = cut.first_batch
        for run in cut.runs:
            self._remember(run, position, cut.clock_ms)
            position += run.count
        placed = (each.location for each in cut.placements)
        for location in chain(placed, (each.location for each in cut.announced)):
            shard, offset = location.shard, location.offset
            self.last_offsets[shard] = max(offset, self.last_offsets.get(shard, 0))
        for report in cut.source_reports:
            self.followed.setdefault(report.source, FollowedSource()).note(report, cut.clock_ms)
        self._follow(cut.bookmarks)
        for name, bookmark in cut.bookmarks.items():
            self._activate(name, cut.clock_ms).bookmark = bookmark
        for name, sequence in cut.abandoned.items():
            writer = self.active_writers[name]
            writer.forgotten = max(writer.forgotten, sequence)
        self._drop_empty_names(cut.bookmarks)
        self._note_withdrawals(cut)
        sweep_is_due = cut.clock_ms // _SWEEP_MS > self.clock_ms // _SWEEP_MS
        self.position, self.clock_ms, self.time_ms = cut.end, cut.clock_ms, cut.time_ms
        self.trim_offsets, self.stored_bytes = cut.trim_offsets, cut.stored_bytes
        self.backlog_bytes, self.room, self.fence = cut.backlog_bytes, cut.room, cut.fence
        self.is_overloaded, self.edge_price = cut.is_overloaded, cut.edge_price
        self.pace_bytes_per_s, self.backlog_additions = cut.pace_bytes_per_s, cut.backlog_additions
        self.caught_up_epochs, self.accepted_lead_ms = cut.caught_up_epochs, cut.accepted_lead_ms
        self.acceptances, self.announced = cut.acceptances, cut.announced
        self.early_round = None if cut.early_round and cut.early_round.end else cut.early_round
        entries = len(cut.runs) + len(cut.withdrawn) + len(cut.forgotten) + len(cut.bookmarks)
        entries += len(cut.announced) + sum(4 + len(x.reached) // 20 for x in cut.source_reports)
        self.cut_bytes += _BYTES_PER_CUT + _BYTES_PER_ENTRY * entries
        self.cut_bytes += len(cut.inherited.writers) if cut.inherited else 0
        self.marks += cut.mark is not None
        if cut.forgotten:
            self._forget(cut.forgotten)
        if cut.sessions_from_ms:
            self.sessions_from_ms = max(self.sessions_from_ms, cut.sessions_from_ms)
            self._drop_sessions(cut.sessions_from_ms)
        if sweep_is_due:
            self._drop_sessions(self.clock_ms - 2 * SESSION_MS)
            self._set_idle_names_aside()
            self._drop_withdrawals()

    def _follow(self, writers: Iterable[str]) -> None:
        """Those of an earlier release, or of a backup, show a source that has had no report."""
        for source in filter(None, map(followed_source, writers)):
            self.followed.setdefault(source, FollowedSource(-SESSION_MS))

    def _unfollow(self, forgotten: list[str]) -> None:
        """A source counts until its record or its last writer is forgotten."""
        for source in filter(None, set(map(followed_source, forgotten))):
            if not self.has_writers_of(source):
                self.followed.pop(source, None)
        for record in (name for name in forgotten if name.startswith(SOURCE_PREFIX)):
            self.followed.pop(record.removeprefix(SOURCE_PREFIX), None)

    def _oldest_session_ms(self) -> int:
        """A session that began earlier, and is not remembered, may have been dropped."""
        return max(self.clock_ms - 2 * SESSION_MS, self.sessions_from_ms)

    def _writer(self, name: str) -> Writer | None:
        return self.active_writers.get(name) or self.idle_writers.get(name)

    def _activate(self, name: str, clock_ms: int) -> Writer:
        """Put the writer last among the active ones."""
        writer = self._pop(name)
        if writer is None:
            writer = Writer(forgotten=self.tombstones.highest_sequence(name))
            self.sessions += is_session(name)
        writer.active_ms = clock_ms
        self.active_writers[name] = writer
        return writer

    def _pop(self, name: str) -> Writer | None:
        return self.active_writers.pop(name, None) or self.idle_writers.pop(name, None)

    def _inherit(self, request: Inherit, clock_ms: int) -> None:
        """No client writes before the last load has ended, and a late repeat changes no writer."""
        if request.load < self.inherited_by:
            return
        if request.load > self.inherited_by:
            self.active_writers, self.idle_writers, self.tombstones = {}, {}, Tombstones()
            self.sessions, self.runs, self.inherited_by = 0, 0, request.load
            self.followed = {}
        piece = decode_state(request.writers)
        self._follow(piece.active_writers)
        if len(piece.tombstones):
            self.tombstones.merge(piece.tombstones)
        self.sessions_from_ms = max(self.sessions_from_ms, piece.sessions_from_ms)
        for name, writer in piece.active_writers.items():
            if self._writer(name) is None:
                writer.active_ms, self.active_writers[name] = clock_ms, writer
                self.sessions += is_session(name)
                self.runs += len(writer.counts)

    def _remember(self, run: SequenceRun, position: int, clock_ms: int) -> None:
        writer = self._activate(run.writer, clock_ms)
        writer.add(run, position)
        self.runs += 1
        if writer.writes > RECENT_WRITES * 5 // 4:  # in steps, to move the arrays seldom
            self._shorten(writer, RECENT_WRITES)
        elif self.runs > MAX_RUNS and len(writer.counts) > IDLE_WRITES:
            self._shorten(writer, writer.writes - writer.counts[0])

    def _shorten(self, writer: Writer, writes: int) -> None:
        self.runs -= len(writer.counts)
        writer.keep_highest(writes)
        self.runs += len(writer.counts)

    def _drop_empty_names(self, moved: Iterable[str]) -> None:
        """So a name that holds only a bookmark can be removed by compare-and-set."""
        for name in moved:
            writer = self.active_writers[name]
            if not writer.bookmark and not writer.sequences and writer.forgotten < 0:
                del self.active_writers[name]

    def _forget(self, requests: list[Forget]) -> None:
        highest = {}
        for request in requests:
            if (
                not request.keeps_place
                and not is_session(request.writer)
                and (writer := self._pop(request.writer))
            ):
                self.runs -= len(writer.counts)
                highest[request.writer] = writer.highest_sequence
        self._unfollow([request.writer for request in requests])
        if highest:
            self.tombstones.add(highest)
        if erased := [request.writer for request in requests if request.erase]:
            self.tombstones.remove(erased)

    def _unused_since(self, since_ms: int) -> list[tuple[str, Writer]]:
        return list(
            takewhile(lambda item: item[1].active_ms < since_ms, self.active_writers.items())
        )

    def _drop_sessions(self, before_ms: int) -> None:
        """A session goes only once its name alone shows `has_forgotten` that it is over."""
        for name, writer in self._unused_since(before_ms):
            if (start_ms := session_start_ms(name)) is not None and start_ms < before_ms:
                del self.active_writers[name]
                self.runs -= len(writer.counts)
                self.sessions -= 1

    def _set_idle_names_aside(self) -> None:
        for name, writer in self._unused_since(self.clock_ms - SESSION_MS):
            if not is_session(name):
                self._shorten(writer, IDLE_WRITES)
                self.idle_writers[name] = self.active_writers.pop(name)

    def _note_withdrawals(self, cut: OrderRecord) -> None:
        for identity in cut.withdrawn:
            self.withdrawn_ms.setdefault(identity.writer, {})[identity.sequence] = cut.clock_ms
        self.withdrawals += len(cut.withdrawn)
        if self.withdrawals > MAX_WITHDRAWALS:
            self.withdrawn_ms, self.withdrawals, self.all_withdrawn_ms = {}, 0, cut.clock_ms

    def _drop_withdrawals(self) -> None:
        """Few calls last so long. One time then stands for all, and may refuse those needlessly."""
        oldest_ms = self.clock_ms - COMMIT_LIFE_MS
        all_ms = chain.from_iterable(times.values() for times in self.withdrawn_ms.values())
        self.all_withdrawn_ms = max(
            [self.all_withdrawn_ms, *(at for at in all_ms if at <= oldest_ms)]
        )
        self.withdrawn_ms = {
            writer: recent
            for writer, times in self.withdrawn_ms.items()
            if (recent := {sequence: at for sequence, at in times.items() if at > oldest_ms})
        }
        self.withdrawals = sum(map(len, self.withdrawn_ms.values()))


def encode_state(state: SequencerState, log_format: int | None = None) -> bytes:
    """The sequencer state, for a checkpoint."""
    return with_log_format(msgspec.msgpack.encode(state, enc_hook=array.tobytes), log_format)


def decode_state(data: bytes) -> SequencerState:
    """The inverse of `encode_state`. Raises `UnknownFormat`."""
    body = without_log_format("the sequencer's checkpoint", data)
    state = msgspec.msgpack.decode(body, type=SequencerState, dec_hook=lambda _, raw: _numbers(raw))
    if body == data or data[0] <= _LAST_FORMAT_OF_SHORT_SESSIONS:
        state.sessions_from_ms = max(state.sessions_from_ms, state.clock_ms - SESSION_MS)
    return state

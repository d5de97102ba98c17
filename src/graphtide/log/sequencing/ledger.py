"""What the cuts add up to: the newest position, and which writes have been applied. No I/O.

A ledger changes only by `apply`, so every sequencer that has read the same cuts has the same one.
For any identity it knows the position, or knows that there is none, or knows that it cannot tell.
It never takes a forgotten write for a new one.
"""

import secrets
from array import array
from bisect import bisect_right
from typing import TYPE_CHECKING

import msgspec

from graphtide.log.messages import Cut, Identity, Run

SESSION_PREFIX = "~"
SESSION_MS = 3_600_000
COMMIT_LIFE_MS = 10_000
RECENT_WRITES = 8192  # remembered of each writer, at least
IDLE_WRITES = 64  # remembered of a named writer that has been idle for `SESSION_MS`

_SWEEP_MS = 10_000
_BYTES_PER_CUT = 200  # in the order stream, roughly
_BYTES_PER_RUN = 60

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
    is_session = writer.startswith(SESSION_PREFIX) and dash and start.isascii() and start.isdigit()
    return int(start) if is_session else None


class Writer(msgspec.Struct, array_like=True):
    """One writer's recent writes, as runs in order of sequence. They may arrive in any order."""

    active_ms: int = 0
    forgotten: int = -1  # the highest sequence that was dropped
    writes: int = 0  # in all runs
    sequences: _Numbers = msgspec.field(default_factory=_numbers)  # the first of each run
    positions: _Numbers = msgspec.field(default_factory=_numbers)  # likewise
    counts: _Numbers = msgspec.field(default_factory=_numbers)

    def position_of(self, sequence: int) -> int | None:
        """None if the sequence is in no run."""
        run = len(self.sequences) - 1
        if sequence < self.sequences[run]:
            run = bisect_right(self.sequences, sequence) - 1
        into_run = sequence - self.sequences[run]
        return self.positions[run] + into_run if 0 <= into_run < self.counts[run] else None

    def add(self, run: Run, position: int) -> None:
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


class Ledger(msgspec.Struct):
    """The state after the record at `index` of the order stream."""

    floors: list[int]
    index: int = 0
    position: int = 0
    clock_ms: int = 0
    stored_bytes: int = 0
    backlog_bytes: int = 0
    cut_bytes: int = 0  # roughly how much room all cuts have taken
    marks: int = 0
    active_writers: dict[str, Writer] = {}
    idle_writers: dict[str, Writer] = {}  # named ones, kept apart so that sweeps skip them
    withdrawn_ms: dict[str, dict[int, int]] = {}  # by writer and sequence
    last_offsets: dict[int, int] = {}  # by shard, the highest that was committed

    def unused_offsets(self) -> list[int]:
        """For each shard, an offset from which on no parcel has been committed or given up."""
        return [
            max(floor, self.last_offsets.get(shard, -1) + 1)
            for shard, floor in enumerate(self.floors)
        ]

    def position_of(self, identity: Identity) -> int | None:
        """Where the write was applied, if that is remembered."""
        writer = self._writer(identity.writer)
        return writer.position_of(identity.sequence) if writer else None

    def has_forgotten(self, identity: Identity) -> bool:
        """Whether a write without a remembered position may nevertheless have been applied."""
        if writer := self._writer(identity.writer):
            return identity.sequence <= writer.forgotten
        start_ms = session_start_ms(identity.writer)
        return start_ms is not None and start_ms < self.clock_ms - SESSION_MS

    def is_outdated(self, identity: Identity, seen_ms: int) -> bool:
        """Whether a commit, sent knowing of the time `seen_ms`, may predate a withdrawal."""
        withdrawn_ms = self.withdrawn_ms.get(identity.writer, {}).get(identity.sequence, 0)
        return seen_ms < max(withdrawn_ms, self.clock_ms - COMMIT_LIFE_MS)

    def apply(self, cut: Cut | None) -> None:
        """Take in the next record of the order stream: a cut, or None for garbage."""
        self.index += 1
        if cut is None:
            return
        if (cut.index, cut.start) != (self.index, self.position):
            raise RuntimeError(f"cut {cut.index} does not follow position {self.position}")
        position = cut.first_batch
        for run in cut.runs:
            self._remember(run, position, cut.clock_ms)
            position += run.count
        for placement in cut.placements:
            shard, offset = placement.location.shard, placement.location.offset
            self.last_offsets[shard] = max(offset, self.last_offsets.get(shard, 0))
        for identity in cut.withdrawn:
            self.withdrawn_ms.setdefault(identity.writer, {})[identity.sequence] = cut.clock_ms
        sweep_is_due = cut.clock_ms // _SWEEP_MS > self.clock_ms // _SWEEP_MS
        self.position, self.clock_ms = cut.end, cut.clock_ms
        self.floors, self.stored_bytes = cut.floors, cut.stored_bytes
        self.backlog_bytes = cut.backlog_bytes
        self.cut_bytes += _BYTES_PER_CUT + _BYTES_PER_RUN * len(cut.runs)
        self.marks += cut.mark is not None
        if sweep_is_due:
            self._retire_writers()
            self._drop_withdrawals()

    def _writer(self, name: str) -> Writer | None:
        return self.active_writers.get(name) or self.idle_writers.get(name)

    def _remember(self, run: Run, position: int, clock_ms: int) -> None:
        name = run.writer
        if name not in self.active_writers:
            self.active_writers[name] = self.idle_writers.pop(name, Writer())
        writer = self.active_writers[name]
        writer.active_ms = clock_ms
        writer.add(run, position)
        if writer.writes > RECENT_WRITES * 5 // 4:  # in steps, to move the arrays seldom
            writer.keep_highest(RECENT_WRITES)

    def _retire_writers(self) -> None:
        for name, writer in list(self.active_writers.items()):
            start_ms = session_start_ms(name)
            # A session goes only once its name alone shows `has_forgotten` that it is over.
            if max(writer.active_ms, start_ms or 0) < self.clock_ms - SESSION_MS:
                del self.active_writers[name]
                if start_ms is None:
                    writer.keep_highest(IDLE_WRITES)
                    self.idle_writers[name] = writer

    def _drop_withdrawals(self) -> None:
        """A commit that these would have stopped is by now too old anyway."""
        oldest_ms = self.clock_ms - COMMIT_LIFE_MS
        self.withdrawn_ms = {
            writer: recent
            for writer, times in self.withdrawn_ms.items()
            if (recent := {sequence: at for sequence, at in times.items() if at > oldest_ms})
        }


def encode_ledger(ledger: Ledger) -> bytes:
    """The ledger, for a checkpoint."""
    return msgspec.msgpack.encode(ledger, enc_hook=array.tobytes)


def decode_ledger(data: bytes) -> Ledger:
    """The inverse of `encode_ledger`."""
    return msgspec.msgpack.decode(data, type=Ledger, dec_hook=lambda _, raw: _numbers(raw))

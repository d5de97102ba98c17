"""Whether the log should take more writes. No I/O, and time is an argument.

While some replica is whole and reporting, writes are accepted as the best one has time for them:
see `pacing` and `giants`.

While none is whole, writes go on, so that a fault costs writers nothing, until the backlog is as
large as the workers can replay in reasonable time. That grows with the graph, as a restart does.

Additions, the updates that may grow the graph, also need room. Each worker reports how many it can
take after some position, and all that were admitted since then count against that. While no replica
is whole, the last report stands, and must last: see `outage_charges`.
Removals need no room, and have some of the backlog to themselves.
"""

import bisect
import math
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol

from graphtide.log.flow_control import WriterCount
from graphtide.log.graph_outline import GraphOutline
from graphtide.log.health import LogHealth
from graphtide.log.messages import (
    ANY_ROOM,
    BatchPlacement,
    Claim,
    EdgePrice,
    Identity,
    Location,
    Outcome,
    Progress,
    Verdict,
    least_room,
)
from graphtide.log.sequencer.early_rounds import ReplicaReport
from graphtide.log.sequencer.giants import GiantTurns
from graphtide.log.sequencer.outage_charges import OutageCharges
from graphtide.log.sequencer.pacing import FULL_QUEUE_S, QUEUE_S, Applied, WritePacer
from graphtide.log.sequencer.state import SequencerState
from graphtide.protocol.updates import count_additions, most_additions

MAX_LAG_S = 2.5  # of a replica that keeps up
REPORT_LIFE_S = 1.0
OUTAGE_BYTES_PER_CORE = 128 << 20  # of backlog, while no replica is whole
OUTAGE_BYTES_PER_ARC = 2  # instead, if that is more: an update for every seven edges
REMOVAL_BYTES_PER_CORE = 32 << 20  # beyond that, for writes that only remove
CRASH_LOOP_RESTARTS = 3  # of one worker, without its replica catching up in between
RELAPSES, RELAPSE_SPAN_S = 5, 600.0  # deaths of one worker, each after it had caught up
FEW_ADDITIONS = 256  # that a cut may take of the room that is kept for small writes
BEHIND = "the workers are behind"

_KEPT_SHARE = 0.25  # of the backlog's additions: so much room is kept for small writes
_KEEPING_LAG_S = 0.5  # with less lag than this, none is
_HISTORY_CUTS = 20_000
_MOST_NAMED = 8
_OUTAGE = "no replica has all its workers, and the backlog is at its limit"


class PartitionHolder(Protocol):
    """What admission needs to know of the worker that holds a partition."""

    @property
    def node(self) -> str: ...
    @property
    def incarnation(self) -> str: ...
    @property
    def cores(self) -> int: ...
    @property
    def restart_epochs(self) -> Sequence[int]: ...


class _Step(NamedTuple):
    position: int
    at_s: float
    size_bytes: int  # of all batches before this cut
    additions: int  # likewise


class Admission:
    """Judges by what one sequencer has seen since it took over, and by what it inherited."""

    def __init__(
        self,
        max_log_bytes: int | None,
        health: LogHealth | None = None,
        outline: GraphOutline | None = None,
    ) -> None:
        self.pacer = WritePacer()
        self.giants = GiantTurns(0)
        self.workers: dict[int, int] = {}  # in each serving replica, once that is known
        self.candidates: list[dict[int, int]] = []  # likewise, of each. They hold back no write
        self.trimmed_bytes: int | None = None  # of those ever stored, once that is known
        self.reason = ""  # why `is_open` last said no, or else what limited `room`
        self.caught_up_epochs: dict[int, int] = {}  # as in `Cut`. Replaced, never changed
        self._max_log_bytes = max_log_bytes
        self._health = health or LogHealth()
        self.outline = outline or GraphOutline()
        self._cuts: list[_Step] = []
        self._size_bytes = 0
        self._additions = 0
        self._most_additions = ANY_ROOM  # that `_additions` may reach
        self.price = EdgePrice()  # in the last reports
        self._outage: OutageCharges | None = None  # once a batch has been stored in one
        self._has_whole_replica = False  # at the last `is_open`
        self._limit = "the workers were near a limit when they last reported"
        self._measured_additions = 0  # that had been applied when that limit was reported
        self._members: Mapping[tuple[int, int], PartitionHolder] = {}
        self._cores = 1  # of the smallest serving worker, which sets the pace of a replay
        self._epochs: dict[int, int] = {}  # by replica
        self._restarts: dict[tuple[int, int], int] = {}  # since the replica last caught up
        self._recoveries: dict[tuple[int, int], deque[float]] = {}  # the times of the last few
        self._applied_bytes = 0  # by the best replica, when one was last whole
        self._applied_additions = 0  # likewise
        self._reports: defaultdict[int, dict[int, tuple[Progress, float]]] = defaultdict(dict)
        self._end = 0  # the log's
        self._paced = WriterCount()  # the writers that have had to wait for the pacer

    @property
    def backlog_bytes(self) -> int:
        """Of the batches that no replica was known to have applied at the last `is_open`."""
        return self._size_bytes - self._applied_bytes

    @property
    def backlog_additions(self) -> int:
        """In those batches."""
        return self._additions - self._applied_additions

    @property
    def crash_looping(self) -> tuple[str, ...]:
        """The nodes whose workers keep dying before they have caught up."""
        nodes = [
            self._members[assignment].node
            for assignment, restarts in self._restarts.items()
            if restarts >= CRASH_LOOP_RESTARTS
        ]
        return tuple(nodes[:_MOST_NAMED])

    def relapsing(self, now_s: float) -> tuple[str, ...]:
        """The nodes whose workers keep dying, though they catch up in between."""
        nodes = [
            self._members[assignment].node
            for assignment, times_s in self._recoveries.items()
            if len(times_s) == RELAPSES and now_s - times_s[0] < RELAPSE_SPAN_S
        ]
        return tuple(nodes[:_MOST_NAMED])

    def inherit(self, state: SequencerState, now_s: float) -> None:
        """Go on from what the last sequencer's last cut said."""
        additions = min(state.backlog_additions, most_additions(state.backlog_bytes))
        self.note_cut(state.position, state.backlog_bytes, now_s, additions)
        self._most_additions = self._additions + state.room
        self._measured_additions, self.price = self._additions, state.edge_price
        self.caught_up_epochs, self.giants = state.caught_up_epochs, GiantTurns(state.position)
        self.pacer.inherit(state.pace_bytes_per_s, state.is_overloaded, now_s)

    def note_serving(self, workers: dict[int, int]) -> None:
        """These replicas serve now, each with so many workers."""
        self.workers = workers
        known = self.caught_up_epochs
        self.caught_up_epochs = {replica: known[replica] for replica in workers if replica in known}
        self._count_restarts()
        self._forget_others()

    def note_members(
        self,
        members: Mapping[tuple[int, int], PartitionHolder],
        revisions: Mapping[tuple[int, int], int],
    ) -> None:
        """These processes hold the replicas' partitions now, by records of these revisions."""
        for assignment, member in members.items():
            if self._members.get(assignment, member).incarnation != member.incarnation:
                self._reports.pop(assignment[0], None)  # they still say that it has caught up
        self._members = members
        self._epochs = {
            key[0]: revisions[key] for key in sorted(revisions, key=revisions.__getitem__)
        }
        self._count_restarts()
        self._forget_others()

    def note_cut(self, position: int, size_bytes: int, now_s: float, additions: int = 0) -> None:
        """Batches of `size_bytes` have brought the log to `position`."""
        self._end = position
        if not size_bytes:
            return
        self._cuts.append(_Step(position, now_s, self._size_bytes, self._additions))
        self._additions += additions
        self._size_bytes += size_bytes
        if len(self._cuts) > 2 * _HISTORY_CUTS:
            del self._cuts[:_HISTORY_CUTS]

    def note_progress(self, progress: Progress, now_s: float) -> None:
        """A worker has told where it is."""
        self._reports[progress.replica][progress.partition] = progress, now_s

    def why_full(self, stored_bytes: int) -> str | None:
        """Why nothing more may be stored, if so. `stored_bytes` counts all that ever were."""
        if self._max_log_bytes is not None and self._log_bytes(stored_bytes) > self._max_log_bytes:
            return "the log is full of batches that no snapshot covers"
        return self._health.refusal

    def used_share(self, stored_bytes: int) -> float:
        """Of the log's room. At 1, it is full."""
        log_bytes = self._log_bytes(stored_bytes)
        return max(
            log_bytes / (self._max_log_bytes or math.inf), self._health.used_share(log_bytes)
        )

    def is_open(self, stored_bytes: int, now_s: float) -> bool:
        """Call it before each cut. Whether to accept writes, each unless it gets a `delay`."""
        self._note_recoveries(now_s)
        self.giants.note_workers(self.applied_position(now_s), self._end)
        lacking = {key: self._first_after(at) for key, at in self._positions(now_s).items()}
        applied = {replica: self._applied_before(cut) for replica, cut in lacking.items()}
        self._has_whole_replica = bool(applied)
        if applied:
            totals = self._totals_before(max(lacking.values()))
            self._applied_bytes, self._applied_additions = totals
            self._outage = None
        self._health.backlog_bytes = self.backlog_bytes
        self._health.log_bytes = self._log_bytes(stored_bytes)
        self.pacer.cores = self._replica_cores or 1
        self.pacer.note_workers(applied, self._size_bytes, now_s, self.giants.is_at_work)
        if refusal := self.why_full(stored_bytes):
            self.reason = refusal
            return False
        self.reason = BEHIND if applied else _OUTAGE
        return bool(applied) or not self._backlog_exceeds(REMOVAL_BYTES_PER_CORE)

    def delay(
        self, claim: Claim, location: Location, is_giant: bool, writers: int, now_s: float
    ) -> Outcome | None:
        """None if the batch has its turn, and must then be given a position."""
        if is_giant:
            verdict, pause_s = Verdict.GIANT, self.giants.pause_s(claim.identity, now_s)
        else:
            verdict, pause_s = Verdict.PACED, self.pacer.pause_s(claim, location, writers)
        if pause_s == math.inf:
            return Outcome(Verdict.WAIT)
        if pause_s and not is_giant:
            self._paced.note(claim.identity.writer, now_s)
        return Outcome(verdict, pause_ms=math.ceil(1000 * pause_s)) if pause_s else None

    def note_withdrawn(self, identity: Identity) -> None:
        self.giants.leave(identity)
        self.pacer.leave(identity)

    @property
    def is_queue_full(self) -> bool:
        """Whether writers should store no more, but for small record batches."""
        return self.pacer.queue_s > FULL_QUEUE_S

    def share_bytes(self, now_s: float) -> int:
        """How much a client may have stored and not yet committed."""
        is_scarce = self.pacer.is_overloaded or self.pacer.queue_s > QUEUE_S
        if not (is_scarce and (writers := self._paced.count(now_s))):
            return ANY_ROOM
        return int(self.pacer.stored_bytes / writers)

    @property
    def _replica_cores(self) -> int:
        return max(self.workers.values(), default=0) * self._cores

    def _log_bytes(self, stored_bytes: int) -> int:
        return 0 if self.trimmed_bytes is None else stored_bytes - self.trimmed_bytes

    def applied_position(self, now_s: float) -> int | None:
        """That all whole replicas which keep up have reached, or else the best, if any."""
        reached = self._positions(now_s).values()
        prompt = (each for each in reached if not self._lags(each, now_s))
        return min(prompt, default=max(reached, default=None))

    def replica_reports(
        self, now_s: float, candidate: Mapping[int, int] | None = None
    ) -> dict[int, ReplicaReport | None]:
        """For each serving replica, or the candidate's, with None unless all its workers report."""
        reports = dict.fromkeys(candidate or self.workers)
        for replica, live in self._whole(now_s, candidate):
            position, has_rows = min(each.position for each in live), least_room(live) is not None
            reports[replica] = ReplicaReport(position, self._lag_s(position, now_s), has_rows)
        return reports

    def charges(self, location: Location, batches: Sequence[bytes]) -> list[int]:
        """How much of the `room` each takes. Ids are dear to count, so only an outage does."""
        if self._has_whole_replica or self.price.of_edge == 1:
            return list(map(count_additions, batches))
        self._outage = self._outage or OutageCharges()
        return self._outage.charges(location, batches, self.price)

    def note_committed(
        self, position: int, placements: Sequence[BatchPlacement], now_s: float, additions: int
    ) -> None:
        """As `note_cut`, for these batches."""
        size_bytes = sum(each.location.size_bytes for each in placements)
        self.note_cut(position, size_bytes, now_s, additions)
        if self._outage:
            self._outage.note_committed(placements)

    def room(self, now_s: float) -> int:
        """How many additions to accept now. Call it after `is_open`, if that said yes."""
        has_reported = self._note_room(now_s)
        if not has_reported and (looping := self.crash_looping):
            self.reason = f"{looping[0]} is in a crash loop"
            return 0
        if self._backlog_exceeds() and self._best_position(now_s) is None:
            self.reason = _OUTAGE
            return 0
        self.reason = self._limit
        if since := self._additions - self._measured_additions:
            self.reason += f"; {since:,} additions have been accepted since that was measured"
        position = self._best_position(now_s)
        if position is None or not self._lags(position, now_s, _KEEPING_LAG_S):
            return self.last_room
        # The workers will give room back only after their window. A burst must not take it all.
        kept = int(_KEPT_SHARE * self.backlog_additions)
        return max(self.last_room - kept, min(self.last_room, FEW_ADDITIONS))

    @property
    def last_room(self) -> int:
        """What is left of the room that workers last reported."""
        return max(0, self._most_additions - self._additions)

    def workers_at(self, position: int, now_s: float, replicas: Iterable[int]) -> int:
        """How many workers of these replicas have lately reported `position` or more."""
        reports = (each for replica in replicas for each in self._live(replica, now_s))
        return sum(each.workers for each in reports if each.position >= position)

    def _note_room(self, now_s: float) -> bool:
        """Every replica that has caught up must have room. One that has not holds nobody up.

        Nor does one that lags while another does not: its backlog would use up all its room.
        """
        rooms = {
            replica: room for replica, live in self._whole(now_s) if (room := least_room(live))
        }
        if rooms:
            prompt = [room for room in rooms.values() if not self._lags(room.position, now_s)]
            least = min(
                prompt or rooms.values(),
                key=lambda room: (self._additions_by(room.position) + room.additions, room.reason),
            )
            self._measured_additions, self._limit = self._additions_by(least.position), least.reason
            self._most_additions = self._measured_additions + least.additions
            self.price = EdgePrice.highest([room.price for room in rooms.values()])
        return bool(rooms)

    def _note_recoveries(self, now_s: float) -> None:
        for replica, live in self._whole(now_s):
            epoch = self._epochs.get(replica, 0)
            if epoch > self.caught_up_epochs.get(replica, epoch) and least_room(live):
                for assignment in (each for each in self._restarts if each[0] == replica):
                    self._recoveries.setdefault(assignment, deque(maxlen=RELAPSES)).append(now_s)
                self.caught_up_epochs = self.caught_up_epochs | {replica: epoch}
                self._count_restarts()

    def _count_restarts(self) -> None:
        """A replica that is new here begins with none."""
        epochs = {replica: at for replica, at in self._epochs.items() if replica in self.workers}
        since = self.caught_up_epochs = epochs | self.caught_up_epochs
        self._restarts = {
            assignment: restarts
            for assignment, member in self._members.items()
            if assignment[0] in epochs
            and (restarts := sum(at >= since[assignment[0]] for at in member.restart_epochs))
        }

    def _lags(self, position: int, now_s: float, by_s: float = MAX_LAG_S) -> bool:
        return self._lag_s(position, now_s) > by_s

    def _lag_s(self, position: int, now_s: float) -> float:
        waiting = self._first_after(position)
        return now_s - self._cuts[waiting].at_s if waiting < len(self._cuts) else 0.0

    def _additions_by(self, position: int) -> int:
        return self._totals_before(self._first_after(position))[1]

    def _applied_before(self, cut: int) -> Applied:
        if cut == len(self._cuts):
            return Applied(self._size_bytes)
        return Applied(self._cuts[cut].size_bytes, self._cuts[cut].at_s)

    def _totals_before(self, cut: int) -> tuple[int, int]:
        """Of bytes, and of additions."""
        if cut == len(self._cuts):
            return self._size_bytes, self._additions
        return self._cuts[cut].size_bytes, self._cuts[cut].additions

    def _forget_others(self) -> None:
        """Drop what is known of replicas that do not serve. Those that are joining report again."""
        serving = {assignment for assignment in self._members if assignment[0] in self.workers}
        self._cores = min((self._members[each].cores for each in serving), default=1)
        self._recoveries = {key: each for key, each in self._recoveries.items() if key in serving}
        for replica in self._reports.keys() - self.workers.keys():
            del self._reports[replica]
        self.pacer.keep_only(self.workers)

    def _backlog_exceeds(self, by_bytes_per_core: int = 0) -> bool:
        """What is allowed in an outage."""
        cores = self._replica_cores
        most_bytes = max(OUTAGE_BYTES_PER_CORE * cores, OUTAGE_BYTES_PER_ARC * self.outline.arcs)
        return cores > 0 and self.backlog_bytes > most_bytes + by_bytes_per_core * cores

    def _first_after(self, position: int) -> int:
        return bisect.bisect_right(self._cuts, position, key=lambda cut: cut.position)

    def _best_position(self, now_s: float) -> int | None:
        """The position of the furthest replica whose workers all report."""
        return max(self._positions(now_s).values(), default=None)

    def _positions(self, now_s: float) -> dict[int, int]:
        return {key: min(each.position for each in live) for key, live in self._whole(now_s)}

    def _whole(
        self, now_s: float, candidate: Mapping[int, int] | None = None
    ) -> Iterator[tuple[int, list[Progress]]]:
        """The serving replicas, or the candidate's, whose workers all report, with the reports."""
        for replica, workers in (candidate or self.workers).items():
            live = self._live(replica, now_s)
            if sum(each.workers for each in live) >= workers:
                yield replica, live

    def _live(self, replica: int, now_s: float) -> list[Progress]:
        reports = self._reports[replica].values()
        return [progress for progress, at_s in reports if now_s - at_s < REPORT_LIFE_S]

"""Hiding a giant batch's work from reads, where there are two or more replicas. No I/O.

Ops 2 and 3 overwrite. So a replica may apply a batch's giant rows early, and again at its position,
and from there on has the state that it would have had anyway. The second time costs very little.

1. The batch is *announced*. It is then in every cut and in the sequencer's state, and nothing can
   withdraw it, since a replica may have applied some of it.
2. A *round* starts. Half of the replicas, the *first*, apply the giant rows of all such batches.
   They show nothing from then on, so clients read from the others.
3. Once the first are level with the others, the batches get their positions, which ends the round.
   The first show their rows again, and take over the reads while the others do the work.

The others have no reads to answer then, so they are the first of any round that follows at once.
A candidate's replicas are divided in the same way, but no round waits for them.
What is decided here changes only how long writers wait and which rows are marked, never an answer.
`journal/giants-go-first.md` has the reasons.
"""

from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from graphtide.log.messages import HEARTBEAT_S, AnnouncedBatch, Claim, EarlyRound, Outcome, Verdict
from graphtide.log.sequencer.draft import CutDraft
from graphtide.log.sequencer.giants import GiantTurns
from graphtide.log.sequencer.state import SequencerState
from graphtide.log.sequencer.stored import UncommittedRecord
from graphtide.protocol.updates import MAX_BATCH_BYTES

MAX_ANNOUNCED = 64  # batches. Their record batches also take at most `MAX_BATCH_BYTES`, or are one
LINGER_S = 0.2  # before a round, so that batches which were sent together share one
LOST_AFTER_S = 5.0  # of silence from a replica
UNSERVED_S = 0.5  # instead, if reads may be waiting for it while another could take them
PATIENCE_S = 120.0  # for replicas that report, but do not catch up
LEVEL_LAG_S = 0.5

_NO_PLACE = Outcome(Verdict.GIANT, pause_ms=400)


class ReplicaReport(NamedTuple):
    """Of a serving replica whose workers all report."""

    position: int
    lag_s: float  # the age of the oldest batch beyond that
    has_rows: bool  # or else it is recovering


def announce(claim: Claim, stored: UncommittedRecord, draft: CutDraft) -> Outcome:
    """Accept a giant batch for good, unless too many wait. It keeps the room for its additions."""
    waiting, slot = draft.announced, claim.slot
    size_bytes = sum(each.location.size_bytes for each in waiting) + stored.location.size_bytes
    if waiting and (len(waiting) >= MAX_ANNOUNCED or size_bytes > MAX_BATCH_BYTES):
        return _NO_PLACE
    details = stored.giants[slot], stored.additions[slot], bool(claim.tables), claim.tables
    waiting.append(AnnouncedBatch(claim.identity, stored.location, slot, *details))
    draft.room -= stored.additions[slot]
    return Outcome(Verdict.ANNOUNCED)


def _first_half(reports: Mapping[int, ReplicaReport | None], least_position: int) -> set[int]:
    """Empty unless the others can serve. They are the fewer, since their rows go stale after it."""
    fit = {key: each.position for key, each in reports.items() if each and each.has_rows}
    serving = sorted(fit, key=fit.__getitem__, reverse=True)[: len(fit) // 2]
    return fit.keys() - serving if serving and fit[serving[-1]] >= least_position else set()


class EarlyRounds:
    """One sequencer's, which took over at `position`. Call `note_replicas` before each cut."""

    def __init__(self, position: int, now_s: float) -> None:
        self._now_s = now_s
        self._idle_s = now_s  # when no batch was last announced
        self._since_s = now_s  # when `_least_position` was given
        self._least_position = position  # a replica has done all giants' work once it is there
        self._last: EarlyRound | None = None  # while some replica has yet to catch up after it
        self._reports: Mapping[int, ReplicaReport | None] = {}
        self.candidates: Sequence[Mapping[int, ReplicaReport | None]] = ()  # the reports of each
        self._silences_s: dict[int, float] = {}
        self._level: set[int] = set()  # those that have been, since that position

    def note_replicas(self, reports: Mapping[int, ReplicaReport | None], now_s: float) -> None:
        """Of each serving replica. None can report while the log stalls, so that is no silence."""
        passed_s = min(now_s - self._now_s, 2 * HEARTBEAT_S)
        self._now_s, self._reports = now_s, reports
        self._silences_s = {
            replica: 0.0 if report else self._silences_s.get(replica, 0.0) + passed_s
            for replica, report in reports.items()
        }

    def is_at_work(self, early_round: EarlyRound | None) -> bool:
        """Whether a round explains any replica's lag, given that of the next cut."""
        if early_round:
            self._last = early_round
        elif self._last:
            others = self._heard(LOST_AFTER_S) - self._last.replicas
            is_over = self._are_level(others, self._last.replicas)
            is_over |= self._now_s - self._since_s > PATIENCE_S
            self._last = None if is_over else self._last
        return self._last is not None

    def advance(
        self, state: SequencerState, draft: CutDraft, turns: GiantTurns, has_clock: bool
    ) -> EarlyRound | None:
        """Give positions to the announced batches that are due, and return the cut's round.

        Batches may need the clock for their edges' times, so only waiting reads go before that.
        """
        current = state.early_round
        if not (state.announced and self._reports):  # a successor has yet to read the topology
            self._idle_s = self._now_s
        elif current and self._are_reads_unserved(current):
            return self._end(current, draft)
        elif current and has_clock:
            return self._continue(current, state, draft)
        elif has_clock and (len(self._able) < 2 or self._is_overdue):
            if turns.is_free:  # no replica can stand in, so they go one at a time
                turns.note_accepted(draft.announced[0].identity, draft.end + 1)
                draft.place_announced(1)
                self._wait_for(draft.end)
        elif has_clock and self._now_s - self._idle_s >= LINGER_S:
            return self._start(EarlyRound(frozenset(), len(state.announced), 0), state, draft)
        return current

    @property
    def _is_overdue(self) -> bool:
        return self._now_s - max(self._since_s, self._idle_s) > PATIENCE_S

    @property
    def _able(self) -> set[int]:
        """Those that are not lost, and not known to be recovering."""
        recovering = {key for key, each in self._reports.items() if each and not each.has_rows}
        return self._heard(LOST_AFTER_S) - recovering

    def _heard(self, within_s: float) -> set[int]:
        return {replica for replica, each_s in self._silences_s.items() if each_s < within_s}

    def _are_reads_unserved(self, current: EarlyRound) -> bool:
        is_any_heard = any(self._reports.values())
        return self._heard(UNSERVED_S if is_any_heard else LOST_AFTER_S) <= current.replicas

    def _are_level(self, replicas: Set[int], serving: Set[int]) -> bool:
        """Whether each has done the giants' work, and has since been as fresh as one of these."""
        reports = {key: each for key, each in self._reports.items() if each and each.has_rows}
        least = min((reports[key].position for key in reports.keys() & serving), default=0)
        for key, (position, lag_s, _) in reports.items():
            if position >= self._least_position and (position >= least or lag_s <= LEVEL_LAG_S):
                self._level.add(key)
        return replicas <= self._level

    def _wait_for(self, position: int) -> None:
        self._least_position, self._since_s, self._level = position, self._now_s, set()

    def _continue(
        self, current: EarlyRound, state: SequencerState, draft: CutDraft
    ) -> EarlyRound | None:
        first = self._heard(LOST_AFTER_S) & current.replicas
        others = self._reports.keys() - current.replicas
        if self._is_overdue or (self._are_level(first, others) if first else len(self._able) < 2):
            return self._end(current, draft)
        return current if first else self._start(current, state, draft)

    def _start(
        self, wanted: EarlyRound, state: SequencerState, draft: CutDraft
    ) -> EarlyRound | None:
        first = _first_half(self._reports, self._least_position)
        if not first or draft.has_mark:  # which would share the position, and get no audit
            return state.early_round
        for reports in self.candidates:
            if wanted.replicas.isdisjoint(reports):
                first |= _first_half(reports, self._least_position)
        draft.end = state.position + 1
        self._wait_for(draft.end)
        return replace(wanted, replicas=wanted.replicas | first, start=draft.end)

    def _end(self, current: EarlyRound, draft: CutDraft) -> EarlyRound:
        draft.place_announced(current.batches)
        self._wait_for(draft.end)
        return replace(current, end=draft.end)

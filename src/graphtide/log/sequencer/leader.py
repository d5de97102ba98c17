"""The decisions of one sequencer, from when it takes over until it is fenced. No I/O.

Requests go in, and proposals come out: a cut, and the answers that become true if that cut is
appended right after the sequencer state's last. If anything else is appended there, the term is
over and is thrown away. So two sequencers may believe that they are active, and only one is ever
heard.

A cut names only record batches that a shard's leader has announced as stored, with the checksum
that their writer gave. Each is accepted at most once, across all terms, and each of its batches
gets at most one position. So what workers have to replay is never more than admission has counted.

This module puts requests in order. `writers` says what is a repeat, `admission` what there is room
for, and `early_rounds` when an announced batch gets its position.
"""

import functools
import secrets
from collections import deque
from collections.abc import Mapping, Sequence
from itertools import count, repeat
from typing import NamedTuple

from graphtide.dataflow.ports import ROUTINE_STRIPES
from graphtide.log.flow_control import FEW_WRITERS, LingerPolicy, WriterCount
from graphtide.log.messages import (
    HEARTBEAT_S,
    MAX_BATCHES_PER_RECORD,
    MAX_SOURCES,
    AcceptClock,
    AddSources,
    AdmissionQuery,
    Advance,
    BatchPlacement,
    Claim,
    Commit,
    EarlyRound,
    FenceTables,
    Forget,
    Identity,
    Inherit,
    InlineCommit,
    Location,
    Mark,
    MoveBookmark,
    OrderRecord,
    Outcome,
    Probe,
    RecentPositionsQuery,
    ReplyTo,
    Request,
    SequencerAnswer,
    SequencerUsage,
    SourceReport,
    Stamp,
    Verdict,
    Withdraw,
)
from graphtide.log.sequencer.admission import BEHIND, Admission
from graphtide.log.sequencer.draft import CutDraft
from graphtide.log.sequencer.early_rounds import EarlyRounds, announce
from graphtide.log.sequencer.recent import Recent
from graphtide.log.sequencer.source_lag import SourceClock, worst_of
from graphtide.log.sequencer.state import SequencerState, decode_state
from graphtide.log.sequencer.stored import ShardBacklog, UncommittedRecord
from graphtide.log.sequencer.tables import TableGuard
from graphtide.log.sequencer.timekeeping import Timekeeper
from graphtide.log.sequencer.writers import WriterRules
from graphtide.protocol.times import NO_TIME, TICK_MS

ANNOUNCEMENT_WAIT_S = 0.2  # a commit can overtake the announcement of a large record batch
CROWDED_WAIT_S = 2.0  # instead, among many writers, while it may be queued behind others
SILENCE_S = 0.5  # a shard that has announced nothing for so long has no such queue
MAX_QUEUED = 20_000  # requests
MAX_QUEUED_CLAIMS = 250_000  # in all of them
MAX_PER_CUT = 7_000  # outcomes; even with the longest names, so many fit in a record

_ROOM_FOR_A_LIST = 2 * MAX_SOURCES  # of sources or of inherited writers, in outcomes
_ROOM_FOR_A_REPORT = 8
_LEAST_PAUSE_S = 0.001  # each cut adds a millisecond to the log's clock, which must not run fast
_PAUSE_PER_WRITE_S = 0.005
_LONGEST_PAUSE_S = 0.02
_MOST_ASSUMED_WRITERS = 64  # after a failover. Many of the active ones may be long gone
_NO_ADDITIONS = (0,) * MAX_BATCHES_PER_RECORD


class Proposal(NamedTuple):
    """A cut, and what to send to which reply address once it is appended."""

    cut: OrderRecord
    answers: list[tuple[ReplyTo, SequencerAnswer]]


_Decidable = (
    Commit
    | Withdraw
    | AdmissionQuery
    | Probe
    | RecentPositionsQuery
    | Forget
    | MoveBookmark
    | FenceTables
)


class _Queued(NamedTuple):
    reply: ReplyTo
    request: _Decidable | AddSources | Inherit | SourceReport
    arrived_s: float


class _Decision(NamedTuple):
    reply: ReplyTo
    outcomes: list[Outcome]
    is_enquiry: bool = False
    sources: tuple[str, ...] = ()
    stamp: Stamp | None = None


class Leader:
    """Alternate `propose` and `confirm`. The other methods may be called at any time."""

    def __init__(
        self,
        name: str,
        state: SequencerState,
        admission: Admission,
        audit_interval_s: float,
        now_s: float,
        audit_stripes: int = ROUTINE_STRIPES,
        timekeeper: Timekeeper | None = None,
        tables: TableGuard | None = None,
        source_clock: SourceClock | None = None,
    ) -> None:
        self.has_all_bookmarks = False  # once any that the registry had have been imported
        self._name = name
        self._id = secrets.token_bytes(16)
        self._state = state
        self._admission = admission
        self._timekeeper = timekeeper or Timekeeper()
        self._tables = tables or TableGuard()
        self._source_clock = source_clock or SourceClock()
        self._audit_interval_s, self._audit_stripes = audit_interval_s, audit_stripes
        self._clock_origin_s = now_s - state.clock_ms / 1000
        self._shards = [ShardBacklog(offset) for offset in state.unused_offsets()]
        self._stored_bytes = state.stored_bytes
        self._requests: deque[_Queued] = deque()
        self._marks: deque[tuple[ReplyTo, Mark]] = deque()
        self._advances: deque[tuple[ReplyTo, Advance | AcceptClock]] = deque()
        self._claims = 0  # of the queued commits and withdrawals
        self._urgent = 0  # of the queued requests: those that someone is waiting for
        self._has_recaps = False
        self._recent = Recent(state.position)
        self._rounds = EarlyRounds(state.position, now_s)
        self._has_commits = False
        self._crowd = LingerPolicy()
        self._census = WriterCount()
        if state.is_overloaded:  # or each writer would be offered all that may pass the queue
            self._census.assume(min(len(state.active_writers), _MOST_ASSUMED_WRITERS), now_s)
        self._audited_s = now_s
        self._proposed_s = now_s - HEARTBEAT_S
        self._pause_s = 0.0
        self._proposed_additions = 0
        admission.inherit(state, now_s)

    def note_stored(
        self,
        location: Location,
        now_s: float,
        additions: Sequence[int] = _NO_ADDITIONS,
        giants: Mapping[int, bytes] | None = None,
        latest_times: Mapping[int, int] | None = None,
    ) -> None:
        """A shard's leader has announced a record, whose batches have so many additions.

        The others are as in `UncommittedRecord`.
        """
        stored = UncommittedRecord(location, now_s, additions, giants or {}, latest_times or {})
        self._shards[location.shard].add(stored)
        self._stored_bytes += location.size_bytes

    def give_up_unannounced(self, shard: int, last_offset: int) -> None:
        """The shard has stored so far. What has not been announced of that is never committed."""
        self._shards[shard].expect_none_before(last_offset + 1)

    def receive(self, reply: ReplyTo, request: Request, now_s: float) -> None:
        """Queue a request. If too many wait it is dropped, and its sender will repeat it."""
        if self._queued() >= MAX_QUEUED or isinstance(request, InlineCommit):  # see `packing`
            return
        if isinstance(request, Advance) and self._timekeeper.mode != "manual":
            return
        is_import = isinstance(request, MoveBookmark) and request.is_import
        if isinstance(request, MoveBookmark | AddSources) and not (
            self.has_all_bookmarks or is_import
        ):
            return
        if self._claims + _claims_of(request) > MAX_QUEUED_CLAIMS:
            return
        self._claims += _claims_of(request)
        if isinstance(request, Mark):
            if self._state.early_round:  # which it waits for, and so is repeated many times
                self._marks = deque(each for each in self._marks if each[1] != request)
            self._marks.append((reply, request))
        elif isinstance(request, Advance | AcceptClock):
            self._advances.append((reply, request))
        else:
            self._requests.append(_Queued(reply, request, now_s))
        if isinstance(request, Commit):
            self._has_commits = True
            for writer in {claim.identity.writer for claim in request.claims}:
                self._census.note(writer, now_s)
        if isinstance(request, Probe):
            if request.progress:
                self._admission.note_progress(request.progress, now_s)
        elif isinstance(request, RecentPositionsQuery):
            self._has_recaps |= request.is_awaited
        elif isinstance(request, Commit):
            self._urgent += not request.is_streamed
        elif not isinstance(request, SourceReport):
            self._urgent += 1

    def due_s(self) -> float:
        """When to propose: at once for a lone write, and less often when there are many."""
        if self._urgent:
            return self._proposed_s + max(self._pause_s, _LEAST_PAUSE_S)
        is_awaited = self._has_commits or self._has_recaps  # by streams, or by a read
        return self._proposed_s + (_LONGEST_PAUSE_S if is_awaited else HEARTBEAT_S)

    def propose(self, now_s: float) -> Proposal:
        """Decide the queued requests."""
        state, usage = self._state, self._usage()
        trim_offsets = self._trim_offsets(now_s)
        mark_reply, mark = self._next_mark(now_s)
        admission = self._admission
        is_open = admission.is_open(self._stored_bytes, now_s)
        self._timekeeper.note_log(state.time_ms, state.accepted_lead_ms, state.acceptances)
        why_timeless = self._timekeeper.objection(now_s)
        is_open &= not why_timeless
        promised = sum(each.additions for each in state.announced)
        room = max(0, admission.room(now_s) - promised) if is_open else 0
        tick_replies, time_ms, is_accepted = self._next_time(now_s)
        has_tick = bool(tick_replies)
        latest_ms = self._timekeeper.latest_allowed_ms(time_ms, now_s)
        end = state.position + (mark is not None or has_tick)
        draft = CutDraft(is_open, end, room, latest_ms, state.fence, [*state.announced], bool(mark))
        early_round = self._advance_round(draft, now_s, has_clock=not why_timeless)
        has_tick |= early_round is not None and early_round.start > state.position
        decided = self._decide_queued(draft, now_s)
        for reply in filter(None, (mark_reply, *tick_replies)):
            decided.append(_Decision(reply, [Outcome(Verdict.DONE, state.position + 1)]))
        if draft.end == state.position and self._is_tick_due(time_ms):
            draft.end, has_tick = draft.end + 1, True
        new_bytes = sum(each.location.size_bytes for each in draft.placements)
        cut = OrderRecord(
            index=state.index + 1,
            sequencer=self._name,
            clock_ms=max(state.clock_ms + 1, int((now_s - self._clock_origin_s) * 1000)),
            start=state.position,
            end=draft.end,
            mark=mark,
            runs=draft.runs,
            placements=draft.placements,
            withdrawn=list(draft.withdrawn),
            trim_offsets=trim_offsets,
            stored_bytes=self._stored_bytes,
            backlog_bytes=admission.backlog_bytes + new_bytes,
            term_id=self._id,
            forgotten=draft.forgotten,
            sessions_from_ms=state.early_expiry_ms(),
            room=admission.last_room - draft.additions,
            bookmarks=draft.bookmarks,
            previous_ms=state.clock_ms,
            has_size_limits=True,
            abandoned=draft.abandoned,
            inherited=draft.inherited,
            time_ms=time_ms if draft.end > state.position else state.time_ms,
            has_tick=has_tick,
            fence=draft.fence,
            tables=draft.tables,
            pace_bytes_per_s=admission.pacer.measured_bytes_per_s,
            backlog_additions=admission.backlog_additions + draft.additions,
            caught_up_epochs=admission.caught_up_epochs,
            accepted_lead_ms=self._timekeeper.accepted_lead_ms(now_s, is_accepted=is_accepted),
            acceptances=state.acceptances + is_accepted,
            is_overloaded=admission.pacer.outlasts_faults,
            edge_price=admission.price,
            announced=draft.announced,
            early_round=early_round,
            source_reports=draft.source_reports,
        )
        self._proposed_s, self._proposed_additions = now_s, draft.additions
        self._pause_s = min(_LONGEST_PAUSE_S, _PAUSE_PER_WRITE_S * (len(draft.positions) - 1))
        hold_s = self._crowd.hold_s(draft.writers, len(draft.positions), now_s)
        reason = BEHIND if is_open and admission.is_queue_full else admission.reason
        writers = self._census.count(now_s)
        lags = self._source_clock.lags(state.followed, cut.clock_ms) if draft.is_lag_asked else {}
        answer = functools.partial(
            SequencerAnswer,
            clock_ms=cut.clock_ms,
            sequencer=self._name,
            hold_s=hold_s,
            room=max(0, draft.room - draft.additions),
            reason=why_timeless or reason,
            crash_looping=admission.crash_looping,
            writers=writers,
            is_full=admission.why_full(self._stored_bytes) is not None,
            relapsing=admission.relapsing(now_s),
            share_bytes=admission.share_bytes(now_s),
            spare_bytes=admission.pacer.spare_bytes(writers) if is_open else 0,
            batch_bytes=admission.pacer.batch_bytes,
            time_ms=time_ms,
            latest_time_ms=latest_ms,
            clock_errors_ms=self._timekeeper.errors_ms,
            clock_leap_ms=self._timekeeper.leap_ms(now_s),
            source_lag_s=max((each.lag_s for each in lags.values()), default=0.0),
        )
        in_full = functools.partial(answer, usage=usage, source_lags=worst_of(lags))
        answers = [
            (reply, (in_full if enquires else answer)(outcomes, sources=sources, stamp=stamp or {}))
            for reply, outcomes, enquires, sources, stamp in decided
        ]
        return Proposal(cut, answers)

    def confirm(self, cut: OrderRecord, now_s: float) -> None:
        """The proposed cut has been appended."""
        self._state.apply(cut)
        self._recent.note(cut.end, self._proposed_s)
        self._crowd.note_append(now_s - self._proposed_s, now_s)
        self._admission.note_committed(cut.end, cut.placements, now_s, self._proposed_additions)

    def _trim_offsets(self, now_s: float) -> list[int]:
        offsets = [shard.trim_offset(now_s) for shard in self._shards]
        for location in (each.location for each in self._state.announced):
            offsets[location.shard] = min(offsets[location.shard], location.offset)
        return offsets

    def _advance_round(self, draft: CutDraft, now_s: float, has_clock: bool) -> EarlyRound | None:
        """Before any request is decided, since a round starts at the first position of a cut."""
        admission, state = self._admission, self._state
        self._rounds.note_replicas(admission.replica_reports(now_s), now_s)
        self._rounds.candidates = [
            admission.replica_reports(now_s, x) for x in admission.candidates
        ]
        early_round = self._rounds.advance(state, draft, admission.giants, has_clock)
        admission.giants.has_round = self._rounds.is_at_work(early_round)
        return early_round

    def _usage(self) -> SequencerUsage:
        return SequencerUsage(
            names=self._state.names,
            sessions=self._state.sessions,
            runs=self._state.runs,
            tombstones=len(self._state.tombstones),
            withdrawals=self._state.withdrawals,
            queued_requests=self._queued(),
        )

    def _queued(self) -> int:
        return len(self._requests) + len(self._marks) + len(self._advances)

    def _next_time(self, now_s: float) -> tuple[list[ReplyTo], int, bool]:
        """All who have asked to move the edges' clock, the next cut's time, and if it is accepted.

        They share a position, since a busy log may make fewer cuts than it gets such requests.
        """
        asked = [self._advances.popleft() for _ in range(len(self._advances))]
        state, keeper, requests = self._state, self._timekeeper, [each for _, each in asked]
        time_ms = max(state.time_ms, keeper.least_ms(now_s))
        is_accepted = AcceptClock(time_ms) in requests
        wanted_ms = [each.time_ms for each in requests if isinstance(each, Advance)]
        time_ms = max(time_ms, keeper.least_ms(now_s, is_accepted=is_accepted), *wanted_ms)
        return [reply for reply, _ in asked], time_ms, is_accepted

    def _is_tick_due(self, time_ms: int) -> bool:
        return self._timekeeper.mode == "real" and time_ms - self._state.time_ms >= TICK_MS

    def _next_mark(self, now_s: float) -> tuple[ReplyTo | None, Mark | None]:
        if self._state.early_round:  # replicas that are ahead make no audit
            return None, None
        if self._marks:
            return self._marks.popleft()
        if self._has_commits and now_s - self._audited_s >= self._audit_interval_s:
            self._audited_s = now_s
            stripes = self._admission.outline.audit_stripes(self._audit_stripes)
            return None, Mark(self._state.marks % stripes, stripes)
        return None, None

    def _decide_queued(self, draft: CutDraft, now_s: float) -> list[_Decision]:
        decided, early, room = [], [], MAX_PER_CUT
        while self._requests and room > 0:
            queued = self._requests.popleft()
            if self._is_early(queued, now_s):
                early.append(queued)
                continue
            request = queued.request
            if isinstance(request, AddSources | Inherit) and room < _ROOM_FOR_A_LIST:
                self._requests.appendleft(queued)
                break
            if isinstance(request, AddSources):
                outcome, sources = WriterRules(self._state, draft).add_sources(request)
                decided.append(_Decision(queued.reply, [outcome], sources=sources))
                room -= _ROOM_FOR_A_LIST
                continue
            if isinstance(request, SourceReport):
                WriterRules(self._state, draft).report(request, stamp := self._source_clock.stamp())
                decided.append(_Decision(queued.reply, [Outcome(Verdict.DONE)], stamp=stamp))
                room -= _ROOM_FOR_A_REPORT + len(request.reached) // 50
                continue
            if isinstance(request, Inherit):
                self._inherit(request, draft, now_s)
                decided.append(_Decision(queued.reply, [Outcome(Verdict.DONE)]))
                break  # a cut has room for one
            abandoned = len(draft.abandoned)
            if outcomes := self._decide(request, draft, now_s):
                is_enquiry = isinstance(request, AdmissionQuery)
                decided.append(_Decision(queued.reply, outcomes, is_enquiry))
            self._claims -= _claims_of(request)
            room -= len(outcomes) + len(draft.abandoned) - abandoned  # each repeats a name
        self._urgent = self._queued() - (len(self._marks) if self._state.early_round else 0)
        self._requests.extend(early)
        self._has_commits, self._has_recaps = bool(self._requests), False
        return decided

    def _is_early(self, queued: _Queued, now_s: float) -> bool:
        request, waited_s = queued.request, now_s - queued.arrived_s
        if not isinstance(request, Commit) or request.location.shard >= len(self._shards):
            return False
        shard = self._shards[request.location.shard]
        is_crowded = self._census.count(now_s) > FEW_WRITERS
        may_be_queued = is_crowded and now_s - shard.announced_s < SILENCE_S
        wait_s = CROWDED_WAIT_S if may_be_queued else ANNOUNCEMENT_WAIT_S
        return waited_s < wait_s and shard.may_yet_come(request.location)

    def _decide(self, request: _Decidable, draft: CutDraft, now_s: float) -> list[Outcome]:
        """There are no outcomes if it must wait for an announced batch. Its sender repeats it."""
        rules = WriterRules(self._state, draft)
        draft.is_lag_asked |= isinstance(request, RecentPositionsQuery | AdmissionQuery)
        if isinstance(request, RecentPositionsQuery):
            return [Outcome(Verdict.DONE, each) for each in self._recent.positions(now_s)]
        if isinstance(request, Commit):
            return self._commit(request, draft, now_s)
        if isinstance(request, MoveBookmark | Forget) and rules.has_announced(request.writer):
            return []
        if isinstance(request, MoveBookmark):
            return [rules.move_bookmark(request)]
        if isinstance(request, Forget):
            return [rules.forget(request)]
        if isinstance(request, FenceTables):
            draft.fence = max(draft.fence, request.layout)
            must_wait = any(each.has_tables for each in draft.announced)
            return [] if must_wait else [Outcome(Verdict.DONE, draft.end)]
        if isinstance(request, Withdraw):
            for identity in request.identities:
                self._admission.note_withdrawn(identity)
            return list(map(rules.withdraw, request.identities))
        must_wait = isinstance(request, AdmissionQuery) and (
            not draft.is_open or self._admission.is_queue_full
        )
        # What this cut adds has not been acknowledged yet, so a read index need not wait for it.
        return [Outcome(Verdict.WAIT if must_wait else Verdict.DONE, self._state.position)]

    def _commit(self, commit: Commit, draft: CutDraft, now_s: float) -> list[Outcome]:
        outcomes, slots, stored = [], list[int](), self._find(commit.location)
        unclaimed = dict(enumerate(stored.additions)) if stored else {}  # additions, by slot
        is_one = stored is not None and self._is_one_new_run(commit, stored, draft)
        delay, writers = self._admission.delay, self._census.count(now_s)
        rules = WriterRules(self._state, draft)
        for claims in [commit.claims] if is_one else ([each] for each in commit.claims):
            claim, identity = claims[0], claims[0].identity
            additions = sum([unclaimed.get(each.slot, 0) for each in claims])
            if outcome := (
                rules.judge(claim, commit.seen_ms) or self._tables.judge(claim.tables, draft.fence)
            ):
                outcomes += [outcome] * len(claims)
            elif not draft.is_open or draft.additions + additions > draft.room:
                outcomes += [Outcome(Verdict.WAIT)] * len(claims)
            elif stored is None or claim.slot not in unclaimed:
                outcomes += [Outcome(Verdict.MISSING)] * len(claims)
            elif outcome := self._judge_times(claim, stored.latest_times.get(claim.slot), draft):
                outcomes += [outcome] * len(claims)
            elif claim.slot in stored.giants and len(self._admission.workers) > 1:
                outcomes.append(outcome := announce(claim, stored, draft))
                if outcome.verdict is Verdict.ANNOUNCED:
                    del unclaimed[claim.slot]
            elif outcome := delay(
                claim, stored.location, claim.slot in stored.giants, writers, now_s
            ):
                outcomes += [outcome] * len(claims)
            else:
                rules.note_name(identity.writer)
                positions = draft.place([each.identity for each in claims])
                for each, position in zip(claims, positions, strict=True):
                    slots.append(each.slot)
                    draft.additions += unclaimed.pop(each.slot)
                    draft.note_tables(each.tables, position)
                outcomes += map(Outcome, repeat(Verdict.DONE), positions)
                if claim.slot in stored.giants:
                    self._admission.giants.note_accepted(identity, draft.end)
        if stored and len(unclaimed) < len(stored.additions):
            self._shards[commit.location.shard].take(commit.location)
        if slots:
            draft.placements.append(BatchPlacement(commit.location, slots))
        return outcomes

    def _is_one_new_run(self, commit: Commit, stored: UncommittedRecord, draft: CutDraft) -> bool:
        """Whether every claim would be decided as the first is, which takes far less time."""
        claims, first, rules = commit.claims, commit.claims[0], WriterRules(self._state, draft)
        name, start = first.identity.writer, first.identity.sequence
        identities = list(map(Identity, repeat(name), range(start, start + len(stored.additions))))
        tables = [each.tables for each in claims]
        return (
            claims == list(map(Claim, count(), identities, repeat(None), repeat(False), tables))
            and not any(self._tables.judge(each, draft.fence) for each in set(tables))
            and not stored.giants
            and draft.additions + sum(stored.additions) <= draft.room
            and rules.are_all_new(identities)
            and not rules.judge(first, commit.seen_ms)
            and not self._judge_times(first, max(stored.latest_times.values(), default=None), draft)
        )

    def _judge_times(self, claim: Claim, latest_ms: int | None, draft: CutDraft) -> Outcome | None:
        """None if a batch has no times, or if its latest may be applied.

        A bookmarked batch can no longer be corrected, so its writer has judged its times first.
        """
        if latest_ms is None:
            return None
        if draft.latest_time_ms == NO_TIME:  # its writer has read the cluster's description first
            return Outcome(Verdict.AGAIN)
        is_ahead = latest_ms > draft.latest_time_ms and not claim.is_bookmarked
        return Outcome(Verdict.AHEAD) if is_ahead else None

    def _inherit(self, request: Inherit, draft: CutDraft, now_s: float) -> None:
        """The clock goes on from the backup's, so that its automatic writers expire as before."""
        clock_s = decode_state(request.writers).clock_ms / 1000
        self._clock_origin_s = min(self._clock_origin_s, now_s - clock_s)
        draft.inherited = request

    def _find(self, location: Location) -> UncommittedRecord | None:
        is_known = location.shard < len(self._shards)
        return self._shards[location.shard].find(location) if is_known else None


def _claims_of(request: Request) -> int:
    if isinstance(request, Withdraw):
        return len(request.identities)
    return len(request.claims) if isinstance(request, Commit) else 0

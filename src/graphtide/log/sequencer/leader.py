"""The decisions of one sequencer, from when it takes over until it is fenced. No I/O.

Requests go in, and proposals come out: a cut, and the answers that become true if that cut is
appended right after the sequencer state's last. If anything else is appended there, the term is
over and is thrown away. So two sequencers may believe that they are active, and only one is ever
heard.

A cut names only record batches that a shard's leader has announced as stored, with the checksum
that their writer gave, and each at most once, across all terms. It names each batch of a record
batch at most once. So what workers have to replay is never more than what admission has counted.
"""

import functools
import math
import secrets
from collections import deque
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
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
    FenceTables,
    Forget,
    Identity,
    Inherit,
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
    SequenceRun,
    SequencerUsage,
    Verdict,
    Withdraw,
)
from graphtide.log.sequencer.admission import BEHIND, Admission
from graphtide.log.sequencer.recent import Recent
from graphtide.log.sequencer.sources import HAS_EDGES, HAS_FEATURES, SOURCE_PREFIX, sources_of_edges
from graphtide.log.sequencer.state import SequencerState, decode_state, is_session
from graphtide.log.sequencer.tables import TableGuard
from graphtide.log.sequencer.timekeeping import Timekeeper
from graphtide.log.sequencer.tombstones import MAX_TOMBSTONES
from graphtide.protocol.times import NO_TIME, TICK_MS

STORED_LIFE_S = 15.0  # after which an uncommitted record batch may be trimmed
ANNOUNCEMENT_WAIT_S = 0.2  # a commit can overtake the announcement of a large record batch
CROWDED_WAIT_S = 2.0  # instead, among many writers, while it may be queued behind others
SILENCE_S = 0.5  # a shard that has announced nothing for so long has no such queue
MAX_QUEUED = 20_000  # requests
MAX_QUEUED_CLAIMS = 250_000  # in all of them
MAX_PER_CUT = 7_000  # outcomes; even with the longest names, so many fit in a record

_ROOM_FOR_A_LIST = 2 * MAX_SOURCES  # of sources or of inherited writers, in outcomes
_LEAST_PAUSE_S = 0.001  # each cut adds a millisecond to the log's clock, which must not run fast
_PAUSE_PER_WRITE_S = 0.005
_LONGEST_PAUSE_S = 0.02
_STREAM_PAUSE_S = 0.04
_MOST_ASSUMED_WRITERS = 64  # after a failover. Many of the active ones may be long gone
_NO_ADDITIONS = (0,) * MAX_BATCHES_PER_RECORD


class Proposal(NamedTuple):
    """A cut, and what to send to which reply address once it is appended."""

    cut: OrderRecord
    answers: list[tuple[ReplyTo, SequencerAnswer]]


@dataclass(slots=True)
class _Stored:
    location: Location
    stored_s: float
    additions: Sequence[int]  # by slot
    giants: Collection[int]  # slots
    latest_times: Mapping[int, int]  # of the edges that are added, by each slot that has times


class _Uncommitted:
    """The record batches of one shard that may yet be committed."""

    def __init__(self, trim_offset: int) -> None:
        self.announced_s = -math.inf  # when it last did, in this term
        self._next_offset = trim_offset
        self._record_batches: dict[int, _Stored] = {}  # by offset, in rising order

    def add(self, stored: _Stored) -> None:
        if (offset := stored.location.offset) >= self._next_offset:
            self._record_batches[offset] = stored
            self._next_offset, self.announced_s = offset + 1, stored.stored_s

    def expect_none_before(self, offset: int) -> None:
        self._next_offset = max(self._next_offset, offset)

    def may_yet_come(self, location: Location) -> bool:
        return location.offset >= self._next_offset

    def find(self, location: Location) -> _Stored | None:
        known = self._record_batches.get(location.offset)
        return known if known and known.location == location else None

    def take(self, location: Location) -> None:
        del self._record_batches[location.offset]

    def trim_offset(self, now_s: float) -> int:
        """Give up on old record batches, and return the lowest offset that `find` may know."""
        while self._record_batches:
            offset, oldest = next(iter(self._record_batches.items()))
            if now_s - oldest.stored_s < STORED_LIFE_S:
                return offset
            del self._record_batches[offset]
        return self._next_offset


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
    request: _Decidable | AddSources | Inherit
    arrived_s: float


class _Decision(NamedTuple):
    reply: ReplyTo
    outcomes: list[Outcome]
    is_enquiry: bool = False
    sources: tuple[str, ...] = ()


@dataclass
class _Draft:
    """What has been decided for the cut being made."""

    is_open: bool
    end: int
    room: int  # for additions
    latest_time_ms: int  # as in `SequencerAnswer`
    fence: int  # as in `OrderRecord`
    additions: int = 0
    positions: dict[Identity, int] = field(default_factory=dict)
    writers: set[str] = field(default_factory=set)  # of the runs
    runs: list[SequenceRun] = field(default_factory=list)
    placements: list[BatchPlacement] = field(default_factory=list)
    withdrawn: dict[Identity, None] = field(default_factory=dict)  # a set that keeps its order
    new_names: set[str] = field(default_factory=set)
    bookmarks: dict[str, bytes] = field(default_factory=dict)
    abandoned: dict[str, int] = field(default_factory=dict)
    forgotten: list[Forget] = field(default_factory=list)
    inherited: Inherit | None = None
    sources: set[str] | None = None  # of edges, once a request has needed them

    def place(self, identities: list[Identity]) -> range:
        """Give the next positions to writes of one writer, whose sequences follow each other."""
        identity, positions = identities[0], range(self.end + 1, self.end + 1 + len(identities))
        self.positions.update(zip(identities, positions, strict=True))
        self.end = positions[-1]
        last = self.runs[-1] if self.runs else None
        if (
            last
            and last.writer == identity.writer
            and last.sequence + last.count == identity.sequence
        ):
            last.count += len(identities)
        else:
            self.runs.append(SequenceRun(identity.writer, identity.sequence, len(identities)))
            self.writers.add(identity.writer)
        return positions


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
    ) -> None:
        self.has_all_bookmarks = False  # once any that the registry had have been imported
        self._name = name
        self._id = secrets.token_bytes(16)
        self._state = state
        self._admission = admission
        self._timekeeper = timekeeper or Timekeeper()
        self._tables = tables or TableGuard()
        self._audit_interval_s, self._audit_stripes = audit_interval_s, audit_stripes
        self._clock_origin_s = now_s - state.clock_ms / 1000
        self._shards = [_Uncommitted(offset) for offset in state.unused_offsets()]
        self._stored_bytes = state.stored_bytes
        self._requests: deque[_Queued] = deque()
        self._marks: deque[tuple[ReplyTo, Mark]] = deque()
        self._advances: deque[tuple[ReplyTo, Advance | AcceptClock]] = deque()
        self._claims = 0  # of the queued commits and withdrawals
        self._urgent = 0  # of the queued requests: all but probes, recaps and streamed commits
        self._has_recaps = False
        self._recent = Recent(state.position)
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
        giants: Collection[int] = (),
        latest_times: Mapping[int, int] | None = None,
    ) -> None:
        """A shard's leader has announced a record, whose batches have so many additions.

        `giants` are the slots of its giant batches.
        """
        stored = _Stored(location, now_s, additions, giants, latest_times or {})
        self._shards[location.shard].add(stored)
        self._stored_bytes += location.size_bytes

    def give_up_unannounced(self, shard: int, last_offset: int) -> None:
        """The shard has stored so far. What has not been announced of that is never committed."""
        self._shards[shard].expect_none_before(last_offset + 1)

    def receive(self, reply: ReplyTo, request: Request, now_s: float) -> None:
        """Queue a request. If too many wait it is dropped, and its sender will repeat it."""
        if self._queued() >= MAX_QUEUED:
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
            self._marks.append((reply, request))
        elif isinstance(request, Advance | AcceptClock):
            self._advances.append((reply, request))
        else:
            self._requests.append(_Queued(reply, request, now_s))
        if isinstance(request, Commit):
            self._has_commits = True
            self._census.note(request.claims[0].identity.writer, now_s)
        if isinstance(request, Probe):
            if request.progress:
                self._admission.note_progress(request.progress, now_s)
        elif isinstance(request, RecentPositionsQuery):
            self._has_recaps |= request.is_awaited
        elif not (isinstance(request, Commit) and request.is_streamed):
            self._urgent += 1

    def due_s(self) -> float:
        """When to propose: at once for a lone write, and less often when there are many."""
        if self._urgent:
            return self._proposed_s + max(self._pause_s, _LEAST_PAUSE_S)
        if self._has_recaps:  # a read may be waiting, but readers must not make cuts more frequent
            return self._proposed_s + _LONGEST_PAUSE_S
        return self._proposed_s + (_STREAM_PAUSE_S if self._has_commits else HEARTBEAT_S)

    def propose(self, now_s: float) -> Proposal:
        """Decide the queued requests."""
        state, usage = self._state, self._usage()
        trim_offsets = [shard.trim_offset(now_s) for shard in self._shards]
        mark_reply, mark = self._next_mark(now_s)
        admission = self._admission
        is_open = admission.is_open(self._stored_bytes, now_s)
        self._timekeeper.note_log(state.time_ms, state.accepted_lead_ms, state.acceptances)
        why_timeless = self._timekeeper.objection(now_s)
        is_open &= not why_timeless
        room = admission.room(now_s) if is_open else 0
        tick_replies, time_ms, is_accepted = self._next_time(now_s)
        has_tick = bool(tick_replies)
        latest_ms = self._timekeeper.latest_allowed_ms(time_ms, now_s)
        end = state.position + (mark is not None or has_tick)
        draft = _Draft(is_open, end, room, latest_ms, state.fence)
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
            oldest_tables=self._tables.oldest_tables,
            pace_bytes_per_s=admission.pacer.measured_bytes_per_s,
            backlog_additions=admission.backlog_additions + draft.additions,
            caught_up_epochs=admission.caught_up_epochs,
            accepted_lead_ms=self._timekeeper.accepted_lead_ms(now_s, is_accepted=is_accepted),
            acceptances=state.acceptances + is_accepted,
            is_overloaded=admission.pacer.outlasts_faults,
            edge_price=admission.price,
        )
        self._proposed_s, self._proposed_additions = now_s, draft.additions
        self._pause_s = min(_LONGEST_PAUSE_S, _PAUSE_PER_WRITE_S * (len(draft.positions) - 1))
        hold_s = self._crowd.hold_s(draft.writers, len(draft.positions), now_s)
        reason = BEHIND if is_open and admission.is_queue_full else admission.reason
        writers = self._census.count(now_s)
        answer = functools.partial(
            SequencerAnswer,
            clock_ms=cut.clock_ms,
            sequencer=self._name,
            hold_s=hold_s,
            room=room - draft.additions,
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
        )
        answers = [
            (reply, answer(outcomes, usage=usage if enquires else None, sources=sources))
            for reply, outcomes, enquires, sources in decided
        ]
        return Proposal(cut, answers)

    def confirm(self, cut: OrderRecord, now_s: float) -> None:
        """The proposed cut has been appended."""
        self._state.apply(cut)
        self._recent.note(cut.end, self._proposed_s)
        self._crowd.note_append(now_s - self._proposed_s, now_s)
        self._admission.note_committed(cut.end, cut.placements, now_s, self._proposed_additions)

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
        if self._marks:
            return self._marks.popleft()
        if self._has_commits and now_s - self._audited_s >= self._audit_interval_s:
            self._audited_s = now_s
            stripes = self._admission.outline.audit_stripes(self._audit_stripes)
            return None, Mark(self._state.marks % stripes, stripes)
        return None, None

    def _decide_queued(self, draft: _Draft, now_s: float) -> list[_Decision]:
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
                decided.append(self._add_sources(queued.reply, request, draft))
                room -= _ROOM_FOR_A_LIST
                continue
            if isinstance(request, Inherit):
                self._inherit(request, draft, now_s)
                decided.append(_Decision(queued.reply, [Outcome(Verdict.DONE)]))
                break  # a cut has room for one
            abandoned = len(draft.abandoned)
            outcomes = self._decide(request, draft, now_s)
            decided.append(_Decision(queued.reply, outcomes, isinstance(request, AdmissionQuery)))
            self._claims -= _claims_of(request)
            room -= len(outcomes) + len(draft.abandoned) - abandoned  # each repeats a name
        self._urgent = self._queued()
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

    def _decide(self, request: _Decidable, draft: _Draft, now_s: float) -> list[Outcome]:
        if isinstance(request, RecentPositionsQuery):
            return [Outcome(Verdict.DONE, each) for each in self._recent.positions(now_s)]
        if isinstance(request, Commit):
            return self._commit(request, draft, now_s)
        if isinstance(request, MoveBookmark):
            return [self._move_bookmark(request, draft)]
        if isinstance(request, FenceTables):
            draft.fence = max(draft.fence, request.layout)
            return [Outcome(Verdict.DONE, draft.end)]
        if isinstance(request, Forget):
            return [self._forget(request, draft)]
        if isinstance(request, Withdraw):
            return [self._withdraw(identity, draft) for identity in request.identities]
        must_wait = isinstance(request, AdmissionQuery) and (
            not draft.is_open or self._admission.is_queue_full
        )
        # What this cut adds has not been acknowledged yet, so a read index need not wait for it.
        return [Outcome(Verdict.WAIT if must_wait else Verdict.DONE, self._state.position)]

    def _withdraw(self, identity: Identity, draft: _Draft) -> Outcome:
        if not (outcome := self._recall(identity, draft)):
            draft.withdrawn[identity] = None
            self._admission.note_withdrawn(identity)
        return outcome or Outcome(Verdict.WITHDRAWN)

    def _recall(self, identity: Identity, draft: _Draft) -> Outcome | None:
        """None if the write has certainly not been applied."""
        position = draft.positions.get(identity) or self._state.position_of(identity)
        if position is not None:
            return Outcome(Verdict.DONE, position)
        is_abandoned = identity.sequence <= draft.abandoned.get(identity.writer, -1)
        is_too_old = is_abandoned or self._state.has_forgotten(identity)
        return Outcome(Verdict.FORGOTTEN) if is_too_old else None

    def _commit(self, commit: Commit, draft: _Draft, now_s: float) -> list[Outcome]:
        outcomes, slots, stored = [], list[int](), self._find(commit.location)
        unclaimed = dict(enumerate(stored.additions)) if stored else {}  # additions, by slot
        is_one = stored is not None and self._is_one_new_run(commit, stored, draft)
        delay, writers = self._admission.delay, self._census.count(now_s)
        for claims in [commit.claims] if is_one else ([each] for each in commit.claims):
            claim, identity = claims[0], claims[0].identity
            additions = sum([unclaimed.get(each.slot, 0) for each in claims])
            if outcome := (
                self._judge_identity(claim, commit.seen_ms, draft)
                or self._tables.judge(claim.tables, draft.fence)
            ):
                outcomes += [outcome] * len(claims)
            elif not draft.is_open or draft.additions + additions > draft.room:
                outcomes += [Outcome(Verdict.WAIT)] * len(claims)
            elif stored is None or claim.slot not in unclaimed:
                outcomes += [Outcome(Verdict.MISSING)] * len(claims)
            elif outcome := (
                self._judge_times(claim, stored.latest_times.get(claim.slot), draft)
                or delay(claim, stored.location, claim.slot in stored.giants, writers, now_s)
            ):
                outcomes += [outcome] * len(claims)
            else:
                for each in claims:
                    slots.append(each.slot)
                    draft.additions += unclaimed.pop(each.slot)
                self._note_name(identity.writer, draft)
                positions = draft.place([each.identity for each in claims])
                outcomes += map(Outcome, repeat(Verdict.DONE), positions)
                if claim.slot in stored.giants:
                    self._admission.giants.note_accepted(identity, draft.end)
        if slots:
            self._shards[commit.location.shard].take(commit.location)
            draft.placements.append(BatchPlacement(commit.location, slots))
        return outcomes

    def _is_one_new_run(self, commit: Commit, stored: _Stored, draft: _Draft) -> bool:
        """Whether every claim would be decided as the first is, which takes far less time."""
        claims, first = commit.claims, commit.claims[0]
        name, start = first.identity.writer, first.identity.sequence
        sequences = range(start, start + len(stored.additions))
        identities = list(map(Identity, repeat(name), sequences))
        tables = [each.tables for each in claims]
        return (
            claims == list(map(Claim, count(), identities, repeat(None), repeat(False), tables))
            and not any(self._tables.judge(each, draft.fence) for each in set(tables))
            and not stored.giants
            and draft.additions + sum(stored.additions) <= draft.room
            and self._state.knows_none_of(name, sequences)
            and (name not in draft.writers or draft.positions.keys().isdisjoint(identities))
            and (not draft.withdrawn or draft.withdrawn.keys().isdisjoint(identities))
            and not self._judge_identity(first, commit.seen_ms, draft)
            and not self._judge_times(first, max(stored.latest_times.values(), default=None), draft)
        )

    def _judge_identity(self, claim: Claim, seen_ms: int, draft: _Draft) -> Outcome | None:
        """None if a new batch may be applied under it."""
        identity = claim.identity
        has_bookmark = self._bookmark_of(identity.writer, draft)
        if has_bookmark and not claim.is_bookmarked:
            return Outcome(Verdict.TAKEN)
        if outcome := self._recall(identity, draft):
            return outcome
        if claim.is_bookmarked and not has_bookmark and not is_session(identity.writer):
            return Outcome(Verdict.TAKEN)  # it was forgotten, and would come back as a client's
        if self._may_predate_a_refusal(claim):
            return Outcome(Verdict.WITHDRAWN)
        if identity in draft.withdrawn or self._state.is_outdated(identity, seen_ms):
            return Outcome(Verdict.AGAIN)
        return None if self._has_room_for(identity.writer, draft) else Outcome(Verdict.NO_ROOM)

    def _judge_times(self, claim: Claim, latest_ms: int | None, draft: _Draft) -> Outcome | None:
        """None if a batch has no times, or if its latest may be applied.

        A bookmarked batch can no longer be corrected, so its writer has judged its times first.
        """
        if latest_ms is None:
            return None
        if draft.latest_time_ms == NO_TIME:  # its writer has read the cluster's description first
            return Outcome(Verdict.AGAIN)
        is_ahead = latest_ms > draft.latest_time_ms and not claim.is_bookmarked
        return Outcome(Verdict.AHEAD) if is_ahead else None

    def _may_predate_a_refusal(self, claim: Claim) -> bool:
        """Then some caller may have been told that no attempt of this write will be applied."""
        began_ms = claim.began_ms
        return began_ms is not None and began_ms < self._state.withdrawn_at_ms(claim.identity)

    def _has_room_for(self, writer: str, draft: _Draft) -> bool:
        return writer in draft.new_names or self._state.has_room_for(writer, len(draft.new_names))

    def _note_name(self, writer: str, draft: _Draft) -> None:
        if self._state.is_new_name(writer):
            draft.new_names.add(writer)

    def _bookmark_of(self, writer: str, draft: _Draft) -> bytes:
        return draft.bookmarks.get(writer, self._state.bookmark_of(writer))

    def _has_written(self, writer: str, draft: _Draft) -> bool:
        return writer in draft.writers or self._state.has_written(writer)

    def _move_bookmark(self, move: MoveBookmark, draft: _Draft) -> Outcome:
        current = self._bookmark_of(move.writer, draft)
        if current != move.old or current == move.new or is_session(move.writer):
            return Outcome(Verdict.DONE, bookmark=current)
        if not (current or move.is_import) and self._has_written(move.writer, draft):
            return Outcome(Verdict.TAKEN)
        if not self._has_room_for(move.writer, draft):
            return Outcome(Verdict.NO_ROOM)
        if move.abandons is not None:
            if self._recall(Identity(move.writer, move.abandons), draft):
                return Outcome(Verdict.DONE, bookmark=current)
            draft.abandoned[move.writer] = move.abandons
        self._note_name(move.writer, draft)
        draft.bookmarks[move.writer] = move.new
        return Outcome(Verdict.DONE, bookmark=move.new)

    def _add_sources(self, reply: ReplyTo, request: AddSources, draft: _Draft) -> _Decision:
        if draft.sources is None:  # once for each cut, since it looks at every name
            named = self._state.named_writers()
            bookmarks = {name: writer.bookmark for name, writer in named if writer.bookmark}
            draft.sources = sources_of_edges(bookmarks | draft.bookmarks)
        known = tuple(sorted(draft.sources)[:MAX_SOURCES])
        after = draft.sources | {name for name, has_edges in request.sources.items() if has_edges}
        records = {
            SOURCE_PREFIX + name: HAS_EDGES if name in after else HAS_FEATURES
            for name in request.sources
        }
        new_names = draft.new_names | set(filter(self._state.is_new_name, records))
        is_growing = after != draft.sources
        if (is_growing and len(after) > MAX_SOURCES) or not all(
            self._state.has_room_for(name, len(new_names) - 1) for name in records
        ):
            verdict = Verdict.NO_ROOM
        elif is_growing and not draft.sources.issubset(request.known):
            verdict = Verdict.AGAIN
        else:
            verdict, draft.sources, draft.new_names = Verdict.DONE, after, new_names
            draft.bookmarks |= records
        return _Decision(reply, [Outcome(verdict)], sources=known)

    def _inherit(self, request: Inherit, draft: _Draft, now_s: float) -> None:
        """The clock goes on from the backup's, so that its automatic writers expire as before."""
        clock_s = decode_state(request.writers).clock_ms / 1000
        self._clock_origin_s = min(self._clock_origin_s, now_s - clock_s)
        draft.inherited = request

    def _forget(self, request: Forget, draft: _Draft) -> Outcome:
        tombstones = len(self._state.tombstones) + len(draft.forgotten)
        if tombstones >= MAX_TOMBSTONES and not request.erase:
            return Outcome(Verdict.NO_ROOM)
        draft.forgotten.append(request)
        return Outcome(Verdict.DONE)

    def _find(self, location: Location) -> _Stored | None:
        is_known = location.shard < len(self._shards)
        return self._shards[location.shard].find(location) if is_known else None


def _claims_of(request: Request) -> int:
    if isinstance(request, Withdraw):
        return len(request.identities)
    return len(request.claims) if isinstance(request, Commit) else 0

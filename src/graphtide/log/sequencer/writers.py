"""Deciding by what is remembered of writers: repeats, withdrawals, names and bookmarks. No I/O.

An announced batch has no position yet, but nothing can keep it from getting one. So it cannot be
withdrawn, and a request to change its writer gets no answer until it has been applied.
"""

from graphtide.log.messages import (
    MAX_SOURCES,
    AddSources,
    Claim,
    Forget,
    Identity,
    MoveBookmark,
    Outcome,
    SourceReport,
    Stamp,
    Verdict,
)
from graphtide.log.sequencer.draft import CutDraft
from graphtide.log.sequencer.sources import HAS_EDGES, HAS_FEATURES, SOURCE_PREFIX, sources_of_edges
from graphtide.log.sequencer.state import SequencerState, is_session
from graphtide.log.sequencer.tombstones import MAX_TOMBSTONES


class WriterRules:
    """For one cut. They go by the state before it and by its draft, to which they add."""

    def __init__(self, state: SequencerState, draft: CutDraft) -> None:
        self._state, self._draft = state, draft

    def has_announced(self, writer: str) -> bool:
        return any(each.identity.writer == writer for each in self._draft.announced)

    def are_all_new(self, identities: list[Identity]) -> bool:
        """Whether nothing is known of these writes of one writer, whose sequences follow on."""
        draft, name, start = self._draft, identities[0].writer, identities[0].sequence
        return (
            self._state.knows_none_of(name, range(start, start + len(identities)))
            and (name not in draft.writers or draft.positions.keys().isdisjoint(identities))
            and (not draft.withdrawn or draft.withdrawn.keys().isdisjoint(identities))
            and not (draft.announced and self.has_announced(name))
        )

    def judge(self, claim: Claim, seen_ms: int) -> Outcome | None:
        """None if a new batch may be applied under it."""
        identity = claim.identity
        has_bookmark = self._bookmark_of(identity.writer)
        if has_bookmark and not claim.is_bookmarked:
            return Outcome(Verdict.TAKEN)
        if outcome := self._recall(identity):
            return outcome
        if claim.is_bookmarked and not has_bookmark and not is_session(identity.writer):
            return Outcome(Verdict.TAKEN)  # it was forgotten, and would come back as a client's
        if self._may_predate_a_refusal(claim):
            return Outcome(Verdict.WITHDRAWN)
        if identity in self._draft.withdrawn or self._state.is_outdated(identity, seen_ms):
            return Outcome(Verdict.AGAIN)
        return None if self._has_room_for(identity.writer) else Outcome(Verdict.NO_ROOM)

    def note_name(self, writer: str) -> None:
        """This cut makes the writer known, if it is not yet."""
        if self._state.is_new_name(writer):
            self._draft.new_names.add(writer)

    def withdraw(self, identity: Identity) -> Outcome:
        if not (outcome := self._recall(identity)):
            self._draft.withdrawn[identity] = None
        return outcome or Outcome(Verdict.WITHDRAWN)

    def move_bookmark(self, move: MoveBookmark) -> Outcome:
        current, draft = self._bookmark_of(move.writer), self._draft
        if current != move.old or current == move.new or is_session(move.writer):
            return Outcome(Verdict.DONE, bookmark=current)
        has_written = move.writer in draft.writers or self._state.has_written(move.writer)
        if has_written and not (current or move.is_import):
            return Outcome(Verdict.TAKEN)
        if not self._has_room_for(move.writer):
            return Outcome(Verdict.NO_ROOM)
        if move.abandons is not None:
            if self._recall(Identity(move.writer, move.abandons)):
                return Outcome(Verdict.DONE, bookmark=current)
            draft.abandoned[move.writer] = move.abandons
        self.note_name(move.writer)
        draft.bookmarks[move.writer] = move.new
        return Outcome(Verdict.DONE, bookmark=move.new)

    def add_sources(self, request: AddSources) -> tuple[Outcome, tuple[str, ...]]:
        """With the outcome come the sources of edges that there were."""
        draft = self._draft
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
        return Outcome(verdict), known

    def report(self, report: SourceReport, now: Stamp) -> None:
        """The lag of a source that is new counts from now."""
        source, state = report.source, self._state
        if source not in state.followed:
            if not state.bookmark_of(SOURCE_PREFIX + source) and not state.has_writers_of(source):
                return  # it was not admitted, or has been forgotten
            if not report.partitions and not state.has_writers_of(source):
                report = SourceReport(source, now, 1, [0])
        self._draft.source_reports.append(report)

    def forget(self, request: Forget) -> Outcome:
        tombstones = len(self._state.tombstones) + len(self._draft.forgotten)
        if tombstones >= MAX_TOMBSTONES and not request.erase:
            return Outcome(Verdict.NO_ROOM)
        self._draft.forgotten.append(request)
        return Outcome(Verdict.DONE)

    def _recall(self, identity: Identity) -> Outcome | None:
        """None if the write has certainly not been applied, and need never be."""
        draft = self._draft
        position = draft.positions.get(identity) or self._state.position_of(identity)
        if position is not None:
            return Outcome(Verdict.DONE, position)
        if draft.announced and any(each.identity == identity for each in draft.announced):
            return Outcome(Verdict.ANNOUNCED)
        is_abandoned = identity.sequence <= draft.abandoned.get(identity.writer, -1)
        is_too_old = is_abandoned or self._state.has_forgotten(identity)
        return Outcome(Verdict.FORGOTTEN) if is_too_old else None

    def _may_predate_a_refusal(self, claim: Claim) -> bool:
        """Then some caller may have been told that no attempt of this write will be applied."""
        began_ms = claim.began_ms
        return began_ms is not None and began_ms < self._state.withdrawn_at_ms(claim.identity)

    def _has_room_for(self, writer: str) -> bool:
        new_names = self._draft.new_names
        return writer in new_names or self._state.has_room_for(writer, len(new_names))

    def _bookmark_of(self, writer: str) -> bytes:
        return self._draft.bookmarks.get(writer, self._state.bookmark_of(writer))

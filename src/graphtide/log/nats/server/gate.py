"""A node's two parts in `rejoin`: it waits at its own gate, and answers the others'."""

import asyncio
import logging
import time
from collections.abc import Callable, Mapping, Sequence

from graphtide.log.nats.client.streams import STREAMS
from graphtide.log.nats.server.disk import TRUST_FILE, LogDisk
from graphtide.log.nats.server.presence import OtherLogNodes
from graphtide.log.nats.server.quorum import (
    META_GROUP,
    NO_ENTRY,
    HeartbeatMark,
    Presence,
    RaftGroup,
    ShutdownRecord,
    StoredGroup,
)
from graphtide.log.nats.server.rejoin import Lineage, RejoinGate, is_asked
from graphtide.log.nats.server.route_login import RouteLogin, agreed_login
from graphtide.log.nats.server.shutdown import ShutdownRecords, addressed

_LOOK_INTERVAL_S = 0.05
_GATE_INTERVAL_S = 0.02
_USUAL_WAIT_S = 3.0
_COMPLAINT_INTERVAL_S = 10.0
_CLOCK_DRIFT = 1.05  # how much faster one machine's clock may run than another's
_NO_ANSWER: tuple[dict[str, StoredGroup], frozenset[int]] = {}, frozenset()

logger = logging.getLogger(__name__)


class Gatekeeper:
    """Keeps the gate of the server's present or next run. Keep `run` running."""

    def __init__(
        self,
        disk: LogDisk,
        neighbours: OtherLogNodes,
        peer_count: int,
        question: HeartbeatMark,
        record_life_s: float,
    ) -> None:
        self.gate = RejoinGate(peer_count, question)
        self.login = RouteLogin.proposed()  # the one to use, whenever the gate is open
        self.awaited = ""  # for an operator, once the wait is longer than usual
        self.has_lost_entries = False  # by the server's own word, so its Raft logs prove nothing
        self.short: dict[str, str] = {}  # the streams that have lost records, by Raft group
        self.answer = _NO_ANSWER  # what its disk holds, and the heartbeats heard before it looked
        self.shutdown: ShutdownRecord | None = None  # its own
        self.records = ShutdownRecords(record_life_s)  # its peers'
        self._record_life_s = record_life_s
        self._records_end_s = time.monotonic() + _CLOCK_DRIFT * record_life_s  # of earlier runs
        self._disk = disk
        self._neighbours = neighbours
        self._peer_count = peer_count
        self._seen: dict[str, RaftGroup] = {}  # on this disk
        self._rivals: list[str] = []  # while it waits because of them
        self._has_got_record = False  # back from its keeper, which happens at most once

    def question(self, groups: Mapping[str, RaftGroup]) -> HeartbeatMark | None:
        """None once the server, which runs these groups, has caught up with the answers."""
        is_through = len(groups) > len(STREAMS) and all(
            self.gate.may_vote_for(name, group.last_entry) for name, group in groups.items()
        )
        return None if is_through else self.gate.question

    def note_groups(self, groups: Mapping[str, RaftGroup]) -> None:
        """Call it with each sample of the server's. A log that has been reset is not forgotten."""
        for name, group in groups.items():
            if group.applied >= self._seen.get(name, group).applied:
                self._seen[name] = group

    async def close_gate(self, question: HeartbeatMark, is_same_disk: bool) -> None:
        """The server has stopped. A disk that still holds all that was seen needs nobody's word."""
        before, self.gate = self.gate, RejoinGate(self._peer_count, question)
        seen, self._seen, self.answer = self._seen, {}, _NO_ANSWER
        stored = await self._read_disk()
        inherited = before.inherited  # all that is known of a run that was not seen
        is_current = _holds_all(stored, seen) if seen else inherited and _reaches(stored, inherited)
        if is_same_disk and not self.has_lost_entries and is_current:
            ends = {name: group.last_entry for name, group in stored.items()}
            self.gate.trust(before.floors_after(ends))
            self.gate.note_terms(stored)
            self._seen = seen  # in case the next run ends before it is seen at all

    async def leave_record(self, presence: Callable[[], Presence]) -> None:
        """The last server has stopped. Returns once a peer keeps the record, or none can."""
        record = ShutdownRecord(self.gate.question, self.gate.inherited, made_s=time.time())
        self.shutdown = record
        while record.groups:
            own, peers = presence(), self._neighbours.present()
            self._neighbours.tell(own)
            is_kept = any(peer.kept.get(own.node) == record for peer in peers)
            if is_kept or all(peer.shutdown for peer in peers):
                return
            record = addressed(record, own, peers)
            if record != self.shutdown:
                keeper = next(peer.node for peer in peers if peer.heartbeat == record.keeper)
                if not await asyncio.to_thread(self._disk.mark_keeper, keeper):
                    return
                self.shutdown = record
            await asyncio.sleep(_LOOK_INTERVAL_S)

    async def wait_at_gate(self) -> None:
        """While the server is stopped. A successor may confirm what this disk never sees."""
        while self._neighbours.is_left_out or not self.gate.may_start:
            if self._neighbours.is_left_out:
                self.gate.trust(None)
            await asyncio.sleep(_GATE_INTERVAL_S)

    async def wait_for_answers(self) -> None:
        """Of all peers that can be heard, and at least one, even if this disk is trusted."""
        while True:
            present = {peer.node for peer in self._neighbours.present()}
            if present and present.issubset(self.gate.answered):
                return
            await asyncio.sleep(_LOOK_INTERVAL_S)

    async def holds_another_log(self) -> bool:
        """Than the cluster's. Call it once the gate is open. It waits while that is in dispute."""
        own = Lineage.of(await self._read_disk())
        while (rivals := self.gate.rivals(own)) and not self.gate.is_outnumbered(own):
            self._rivals = rivals
            await asyncio.sleep(_LOOK_INTERVAL_S)
        self._rivals = []
        return bool(rivals)

    async def drop_unproven_metadata(self) -> None:
        """On a disk without streams it may be another log's, which would have all streams deleted.

        If it is this log's, nothing is lost: only the peers have confirmed any stream's entries.
        """
        stored = await self._read_disk()
        has_metadata = META_GROUP in stored and stored[META_GROUP].last_entry != NO_ENTRY
        if has_metadata and not Lineage.of(stored) and self.gate.do_peers_share_a_log:
            logger.warning("this disk has no streams, so its list of them is fetched anew")
            await asyncio.to_thread(self._disk.drop_metadata)
            self.note_discarded()

    def note_short(self, short: dict[str, str]) -> None:
        """Nobody must wait for the entries of a copy that may not lead, so it answers anew."""
        if short != self.short:
            self.short, self.answer = short, _NO_ANSWER

    def note_discarded(self) -> None:
        """Only the others' answers can make up for what is gone."""
        self.gate.trust(None)
        self.has_lost_entries, self._seen, self.short, self.answer = False, {}, {}, _NO_ANSWER

    async def run(self, presence: Callable[[], Presence]) -> None:
        """Never returns."""
        now = asyncio.get_running_loop().time
        content_s = complained_s = now()
        is_trust_deferred = False
        while True:
            own, peers = presence(), self._neighbours.present()
            self.gate.hear(own, self.gate.check_names(self._neighbours.present_by_place()))
            if not (awaited := self._awaited(own, peers)):
                if not (awaited := self._awaited_third_vote(own, peers)):
                    content_s = now()
            elif await self._may_record_be_out():
                is_trust_deferred = True
                awaited += (
                    f". That takes effect {_CLOCK_DRIFT * self._record_life_s:.0f} s after "
                    f"{own.node} began to wait, when the record of its last stop has expired"
                )
            elif await asyncio.to_thread(self._disk.take_trust):
                logger.warning("trusting this disk, as an operator has asked")
                self.gate.trust({})
            await self._take_record(self.gate, own.node, peers)
            if self.gate.may_start:
                self.login = agreed_login([self.login, *(peer.login for peer in peers)])
                if is_trust_deferred and await asyncio.to_thread(self._disk.take_trust):
                    logger.warning("deleted %s, since this start did not need it", TRUST_FILE)
                is_trust_deferred = False
            self.awaited = awaited if now() - content_s > _USUAL_WAIT_S else ""
            if self.awaited and now() - complained_s > _COMPLAINT_INTERVAL_S:
                complained_s = now()
                logger.warning("waiting for %s", self.awaited)
            await self._keep_answering(presence(), peers)
            await asyncio.sleep(_LOOK_INTERVAL_S)

    async def _may_record_be_out(self) -> bool:
        """With a peer that would not hear of this start, and could then vouch for an old disk."""
        if self.gate.may_start or time.monotonic() >= self._records_end_s:
            return False
        return await asyncio.to_thread(self._disk.may_have_keeper, self.gate.answered)

    def _is_recent(self, record: ShutdownRecord | None) -> bool:
        """The keeper checks that too, but its clock stands still if its machine is frozen."""
        return record is not None and abs(time.time() - record.made_s) < self._record_life_s

    async def _take_record(self, gate: RejoinGate, node: str, peers: Sequence[Presence]) -> None:
        """A disk that lacks any of it is old or damaged, and must wait for both peers."""
        peers = [peer for peer in peers if self._is_recent(peer.kept.get(node))]
        if self._has_got_record or not (groups := gate.returned_record(node, peers)):
            return
        self._has_got_record = True
        if not _reaches(await self._read_disk(), groups):
            logger.warning("this disk lacks entries that it needs to start on one peer's answer")
        elif not gate.may_start:
            gate.inherit(groups)

    async def _keep_answering(self, own: Presence, peers: Sequence[Presence]) -> None:
        now_s = time.clock_gettime(time.CLOCK_BOOTTIME)  # which counts during sleep
        self.records.hear(own, self._neighbours.last_words(), now_s)
        if is_asked(peers, self.answer[1]):
            heard = self._neighbours.heartbeats()
            stored = await self._read_disk()
            for name in self.short.keys() & stored.keys():
                stored[name] = StoredGroup(stored[name].term, NO_ENTRY)
            self.answer = stored, heard
        elif not any(peer.question for peer in peers):
            self.answer = _NO_ANSWER

    async def _read_disk(self) -> dict[str, StoredGroup]:
        stored = await asyncio.to_thread(self._disk.stored_groups)
        if self.has_lost_entries:  # or the others would wait for entries that it cannot give
            return {name: StoredGroup(group.term, NO_ENTRY) for name, group in stored.items()}
        return stored

    def _awaited_third_vote(self, own: Presence, peers: Sequence[Presence]) -> str:
        """NATS counts the vote of a server without entries only if all vote, trusted or not."""
        running = [peer for peer in peers if peer.groups]
        is_empty = bool(own.groups) and not any(g.last_entry[1] for g in own.groups.values())
        is_log_elsewhere = any(Lineage.of(peer.groups) for peer in running)
        if not (is_empty and is_log_elsewhere and len(running) < self._peer_count):
            return ""
        return (
            f"all three log servers, since the disk of {own.node} is empty, and its vote counts "
            "only if all vote. Start the missing node, with an empty disk if its own is lost"
        )

    def _awaited(self, own: Presence, peers: Sequence[Presence]) -> str:
        trust = f"create {self._disk.folder / TRUST_FILE} on {own.node}"
        if self._neighbours.is_left_out:
            return (
                f"an operator to switch this {own.node} off, since a log node has gone on with "
                f"another {own.node}, as after a restore on other hosts, or if this one lists the "
                "log's hosts in another order"
            )
        if not self.gate.may_start and any(peer.node == own.node for peer in peers):
            return (
                f"an operator, since two log nodes are called {own.node}. Restart whichever lists "
                "the log's hosts in another order than the third, with the same list"
            )
        if not self.gate.may_start:
            applied = ", ".join(f"{each.node} {each.progress:,}" for each in [own, *peers])
            return (
                f"both other log nodes to answer {own.node}, before it starts its server "
                f"(answers: {' and '.join(self.gate.answered) or 'none'}; entries applied: "
                f"{applied}). Start a missing node, with an empty disk if its own is lost. If it "
                f"is switched off for good, and the disk of {own.node} is neither empty nor an old "
                f"copy, {trust}"
            )
        if self._rivals:
            return _dispute([own.node, *self._rivals])
        if not own.groups or self.gate.is_reached([own, *peers]):
            return ""
        if self.gate.are_peers_rivals:
            return _dispute(self.gate.answered)
        holders = " or ".join(self.gate.holders([own, *peers])) or "another log node"
        return (
            f"the server of {holders}, which may alone hold acknowledged writes, before {own.node} "
            f"votes. Start or resume it. To go on without what only it holds, {trust}"
        )


def _dispute(nodes: Sequence[str]) -> str:
    return (
        f"an operator, since {' and '.join(sorted(nodes))} hold the logs of different clusters. "
        "Start whichever is wrong with an empty disk"
    )


def _holds_all(stored: Mapping[str, StoredGroup], seen: Mapping[str, RaftGroup]) -> bool:
    return _reaches(stored, seen) and all(stored[name].term >= g.term for name, g in seen.items())


def _reaches(
    stored: Mapping[str, StoredGroup], ends: Mapping[str, StoredGroup | RaftGroup]
) -> bool:
    return all(
        name in stored and stored[name].last_entry >= end.last_entry for name, end in ends.items()
    )

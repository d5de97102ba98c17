"""When a server may start, whom it may vote for, and when its copy may go. No I/O, and no clock.

Raft trusts a voter's disk, and nothing on a disk shows that it is an old copy. But whatever this
node confirmed, or voted for, another node was party to. So each start begins with a question to
both others: what are the term and the last entry of each of your Raft groups? Then

- the server starts in the latest of those terms, with its vote spent, so that it neither follows a
  deposed leader nor votes twice; and
- its vote, for itself too, counts only for a log that reaches the latest of those entries: the
  *floor*. So whoever it helps to elect holds all that it ever confirmed.

Only what a peer found out after it had heard the question is an answer: see `HeartbeatMark`.
After a planned stop, one peer's answer can be enough: see `shutdown`.

Terms and entries can be compared only within one log. A disk from before a restore holds another,
whose leader would have the others delete their streams. See `Lineage`.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import combinations

from graphtide.log.nats.client.streams import STREAMS
from graphtide.log.nats.server.quorum import (
    META_GROUP,
    NO_ENTRY,
    EntryId,
    HeartbeatMark,
    Presence,
    RaftGroup,
    StoredGroup,
)

Floors = Mapping[str, EntryId]  # by group; one that is missing has nothing to protect


class Lineage(frozenset[str]):
    """Which log a node holds: the Raft groups of its streams, whose names are drawn at random."""

    @classmethod
    def of(cls, groups: Mapping[str, StoredGroup | RaftGroup]) -> "Lineage":
        """A group without entries may have come from a peer's answer, and shows nothing."""
        return cls({name for name, each in groups.items() if each.last_entry[1]} - {META_GROUP})

    def is_other_than(self, other: "Lineage") -> bool:
        """While a log is being created, each node may have only some of its groups."""
        return bool(self and other) and self.isdisjoint(other) and len(self | other) > len(STREAMS)


class RejoinGate:
    """Guards one run of one server. Make it once the last run has ended."""

    def __init__(self, peer_count: int, question: HeartbeatMark) -> None:
        self.question = question
        self.terms: dict[str, int] = {}  # by group, the latest that a peer has answered with
        self._peer_count = peer_count
        self._known: Floors | None = None
        self._answers: dict[str, dict[str, EntryId]] = {}  # by peer, then by group
        self._lineages: dict[str, Lineage] = {}  # by peer
        self._names: dict[int, str] = {}  # by place in this node's list of peers

    def check_names(self, peers: Mapping[int, Presence]) -> list[Presence]:
        """Those to `hear`, given the peer at each place in the list.

        One that changes its name would speak for two disks. So all must then answer anew, or,
        if all have answered, it counts only under the name that it answered with.
        """
        renamed = {at for at, peer in peers.items() if self._names.get(at, peer.node) != peer.node}
        if self.has_all_answers:
            return [peer for at, peer in peers.items() if at not in renamed]
        self._names.update({at: peer.node for at, peer in peers.items()})
        if renamed:
            self._answers.clear()
        return list(peers.values())

    def hear(self, own: Presence, peers: Sequence[Presence]) -> None:
        """Call it again and again, also once the server runs."""
        for peer in peers:
            if peer.node == own.node:  # one of the two is misnamed, and would be counted twice
                continue
            if self.question.is_answered(peer.stored_after, own):
                self._note_disk(peer)
            if peer.node in self._answers and self.question.is_answered(peer.groups_after, own):
                self._lower(peer.node, {name: g.last_entry for name, g in peer.groups.items()})
                self._lineages[peer.node] = Lineage.of(peer.groups) or self._lineages[peer.node]

    def trust(self, known: Floors | None) -> None:
        """Take floors that need no answers, since the disk is known to be current. None: forget."""
        self._known = known

    def inherit(self, groups: Mapping[str, StoredGroup]) -> None:
        """Take the terms and floors of a record that covers all of this node's earlier runs."""
        self.trust({name: group.last_entry for name, group in groups.items()})
        self.note_terms(groups)

    def note_terms(self, groups: Mapping[str, StoredGroup]) -> None:
        for name, group in groups.items():
            self.terms[name] = max(group.term, self.terms.get(name, 0))

    @property
    def inherited(self) -> dict[str, StoredGroup]:
        """What covers the runs before this gate's, if that is known without the peers' answers."""
        known = self._known or {}
        return {name: StoredGroup(self.terms.get(name, 0), end) for name, end in known.items()}

    def returned_record(self, node: str, peers: Sequence[Presence]) -> dict[str, StoredGroup]:
        """The groups of the one that a peer has returned with its answer, if any."""
        records = (peer.kept.get(node) for peer in peers if peer.node in self._answers)
        return next((r.groups for r in records if r and r.question == self.question), {})

    @property
    def answered(self) -> list[str]:
        """The peers that have."""
        return sorted(self._answers)

    @property
    def has_all_answers(self) -> bool:
        """An absent peer may be alone in holding what this disk has lost."""
        return len(self._answers) == self._peer_count

    @property
    def may_start(self) -> bool:
        return self.has_all_answers or self._known is not None

    def rivals(self, own: Lineage) -> list[str]:
        """The peers that hold another log, unless one shares this. Then it must not start."""
        if any(own & each for each in self._lineages.values()):
            return []
        return sorted(peer for peer, each in self._lineages.items() if own.is_other_than(each))

    def is_outnumbered(self, own: Lineage) -> bool:
        """Whether all peers hold one log, and it is not this."""
        return len(self.rivals(own)) == self._peer_count and self.do_peers_share_a_log

    @property
    def do_peers_share_a_log(self) -> bool:
        """Whether each of them holds streams, and of the same one."""
        holders = sum(map(bool, self._lineages.values()))
        return self.has_all_answers and holders == self._peer_count and not self.are_peers_rivals

    @property
    def are_peers_rivals(self) -> bool:
        return any(a.is_other_than(b) for a, b in combinations(self._lineages.values(), 2))

    def floor(self, group: str) -> EntryId:
        """Only once the server `may_start`. Of two floors that are both enough, it is the lower."""
        floors = [] if self._known is None else [self._known.get(group, NO_ENTRY)]
        if self.has_all_answers:
            ends = (answer.get(group, NO_ENTRY) for answer in self._answers.values())
            floors.append(max(ends, default=NO_ENTRY))
        return min(floors)

    def may_vote_for(self, group: str, last_entry: EntryId) -> bool:
        """Whether a candidate whose log ends there may have this server's vote."""
        return last_entry >= self.floor(group)

    def is_reached(self, nodes: Sequence[Presence]) -> bool:
        """Whether each group that these nodes run has one among them that could be elected."""
        return not self._unreached(nodes)

    def holders(self, nodes: Sequence[Presence]) -> list[str]:
        """The peers that have answered with a floor which none of these nodes reaches."""
        return [
            peer
            for peer in self.answered
            if any(self._answers[peer].get(g) == self.floor(g) for g in self._unreached(nodes))
        ]

    def floors_after(self, last_seen: Floors) -> Floors:
        """For the next run on the same disk, given how far this run's own logs had got."""
        names = {*last_seen, *(self._known or ()), *self.terms}
        return {name: max(self.floor(name), last_seen.get(name, NO_ENTRY)) for name in names}

    def _unreached(self, nodes: Sequence[Presence]) -> set[str]:
        views = [view for each in nodes for view in each.groups.items()]
        reached = {name for name, group in views if self.may_vote_for(name, group.last_entry)}
        return {name for name, _ in views} - reached

    def _note_disk(self, peer: Presence) -> None:
        ends = {name: stored.last_entry for name, stored in peer.stored.items()}
        answer = self._answers.setdefault(peer.node, ends)
        self._lineages[peer.node] = Lineage.of(peer.stored)
        self._lower(peer.node, {name: ends.get(name, NO_ENTRY) for name in answer})
        self.note_terms(peer.stored)

    def _lower(self, peer: str, ends: Floors) -> None:
        """Each answer is enough by itself, and a disk may show entries that its server drops."""
        answer = self._answers[peer]
        answer |= {name: min(end, answer[name]) for name, end in ends.items() if name in answer}


class Cover:
    """Finds out whether both peers hold all that a stopped server did, so that its copy can go."""

    def __init__(self, peer_count: int, question: HeartbeatMark) -> None:
        """The question must have been put after the server stopped."""
        self._peer_count = peer_count
        self._question = question
        self._targets: dict[str, EntryId] = {}  # by group: a term, and an index to reach in it

    def is_complete(self, own: Presence, peers: Sequence[Presence]) -> bool:
        """Call it again and again, with the peers that can be heard."""
        fresh = [peer for peer in peers if self._question.is_answered(peer.groups_after, own)]
        if len(fresh) < self._peer_count:
            return False
        names = {name for peer in fresh for name in peer.groups}
        verdicts = [self._has_caught_up(name, fresh) for name in names]  # each notes its target
        return len(names) > len(STREAMS) and all(verdicts)

    def _has_caught_up(self, name: str, peers: Sequence[Presence]) -> bool:
        """Whether all peers have applied what the group's leader held when it was first seen."""
        views = [peer.groups[name] for peer in peers if name in peer.groups]
        leader = next((view for view in views if view.state == "LEADER"), None)
        if leader is None or len(views) < len(peers):
            return False
        if name not in self._targets or self._targets[name][0] != leader.term:
            self._targets[name] = leader.term, leader.pindex
        term, index = self._targets[name]
        return all(
            view.term == term and view.applied >= index and not view.catching_up for view in views
        )


def is_asked(peers: Iterable[Presence], answered_after: frozenset[int]) -> bool:
    """Whether a peer has a question that is newer than what this node last found out."""
    return any(
        peer.question and not peer.question.is_answered(answered_after, peer) for peer in peers
    )

"""A seeded model of three log nodes: a small Raft, guarded by the real gate.

Any message or presence may be lost, or arrive at any later time, more than once: that covers pauses
and cuts. Nodes crash or are stopped at any time.
One disk at a time is put back, emptied, or damaged.
"""

import random
from dataclasses import dataclass, field, replace
from functools import partial

from graphtide.log.nats.server.quorum import (
    NO_ENTRY,
    HeartbeatMark,
    Presence,
    RaftGroup,
    ShutdownRecord,
    StoredGroup,
)
from graphtide.log.nats.server.rejoin import RejoinGate
from graphtide.log.nats.server.shutdown import ShutdownRecords, addressed

GROUP = "order"


class Violation(Exception):
    """Something that was acknowledged is lost."""


@dataclass(frozen=True)
class Disk:
    term: int = 0
    vote: str = ""
    log: tuple[tuple[int, int], ...] = ()  # each entry is its term, and a number of its own

    @property
    def last_entry(self):
        return (self.log[-1][0], len(self.log)) if self.log else NO_ENTRY


@dataclass
class Node:
    name: str
    disk: Disk = Disk()
    copies: list[Disk] = field(default_factory=list)
    heartbeat: int = 0
    heard: dict[str, Presence] = field(default_factory=dict)
    gate: RejoinGate | None = None
    state: str = "STOPPED"
    shutdown: ShutdownRecord | None = None
    records: ShutdownRecords | None = None

    def presence(self):
        """As if it had only just looked at its disk and its server."""
        disk, after = self.disk, frozenset(peer.heartbeat for peer in self.heard.values())
        term, index = disk.last_entry
        group = RaftGroup(self.name, self.state, disk.term, index, 0, pterm=term)
        groups = {} if self.state == "STOPPED" else {GROUP: group}
        return Presence(
            *(self.name, 0, False, bool(groups), groups, {}, frozenset()),
            heartbeat=self.heartbeat,
            stored={GROUP: StoredGroup(max(disk.term, term), disk.last_entry)},
            stored_after=after,
            groups_after=after,
            question=self.gate.question,
            shutdown=self.shutdown,
            kept=dict(self.records.kept),
        )


class Model:
    """`make_gate` takes the number of peers and a question."""

    def __init__(self, seed, make_gate=RejoinGate, make_records=ShutdownRecords):
        self._make_records = make_records
        self.lone_starts = 0  # on one peer's answer
        self.acknowledged = ()
        self._rng = random.Random(seed)
        self._make_gate = make_gate
        self._nodes = [Node(name) for name in "abc"]
        self._sent = []  # whom each is for, and what happens when it arrives
        self._away = None  # the node that nothing reaches for now
        self._victim = None  # whose disk has not yet caught up
        self._leaders = {}  # by term
        for node in self._nodes:
            self._restart_node(node)

    def run(self, steps):
        actions = {
            self._deliver: 60,
            self._tell: 12,
            self._write: 10,
            self._stand: 4,
            self._cut: 2,
            self._restart_node: 1,
            self._restart_server: 1,
            self._harm_disk: 2,
        }
        for action in self._rng.choices(list(actions), list(actions.values()), k=steps):
            action(self._rng.choice(self._nodes))

    def run_in_rounds(self, rounds):
        """With planned stops. Each round runs its course, as a rule while one node is cut off."""
        events = [self._stop_node, self._stop_node, self._roll_back, self._restart_node, self._tell]
        late = []
        for _ in range(rounds):
            self._away = self._rng.choice([*self._nodes, None])
            reached = [each for each in self._rng.sample(self._nodes, 3) if each is not self._away]
            self._rng.choice(events)(reached[0])
            for action in (*[self._tell] * 2, self._end_stop, *[self._tell] * 2, self._stand):
                self._sent += self._rng.sample(late, min(len(late), 1))
                for node in reached:
                    action(node)
                    while self._sent:
                        late.append(message := self._sent.pop(0))
                        if message[0] is not self._away:
                            message[1]()

    def heal(self):
        """With nothing lost or late any more, some node must be elected, and take a write."""
        self._sent, self._away, before = [], None, len(self.acknowledged)
        for action in (*[self._tell] * 3, self._stand, self._stand, self._stand):
            for node in self._nodes:
                action(node)
                self._settle()
                self._write(node)
                self._settle()
        return len(self.acknowledged) > before

    def _settle(self):
        while self._sent:
            self._sent.pop(0)[1]()

    def _others(self, node):
        return [other for other in self._nodes if other is not node]

    def _send(self, to, handler, *arguments):
        self._sent.append((to, partial(handler, to, *arguments)))

    def _deliver(self, _):
        """Mostly one of the newest, and sometimes any, which then stays to arrive again."""
        if self._sent:
            is_late = self._rng.random() < 0.15
            among = range(len(self._sent))[0 if is_late else -4 :]
            index = self._rng.choice(among)
            to, arrive = self._sent[index] if is_late else self._sent.pop(index)
            if to is not self._away:
                arrive()
            elif not is_late:
                self._sent.insert(0, (to, arrive))

    def _cut(self, node):
        self._away = None if self._away is node else node

    def _restart_node(self, node):
        node.heartbeat, node.heard = self._rng.getrandbits(62), {}
        node.shutdown, node.records = None, self._make_records()
        node.state, node.gate = "STOPPED", self._make_gate(2, HeartbeatMark(node.heartbeat + 1))

    def _restart_server(self, node):
        """Its parent lives on, and knows that the disk is the same."""
        if node.state != "STOPPED":
            floors = node.gate.floors_after({GROUP: node.disk.last_entry})
            node.state, node.gate = "STOPPED", self._make_gate(2, HeartbeatMark(node.heartbeat + 1))
            node.gate.trust(floors)
            node.gate.note_terms(node.presence().stored)

    def _stop_node(self, node):
        self._restart_server(node)
        node.shutdown = ShutdownRecord(node.gate.question, node.gate.inherited)
        node.copies.append(node.disk)

    def _end_stop(self, node):
        if node.shutdown:
            self._restart_node(node)

    def _roll_back(self, node):
        if node.copies and self._may_harm(node):
            node.disk, self._victim = node.copies[-1], node
            self._restart_node(node)

    def _may_harm(self, node):
        victim = self._victim
        return victim in (None, node) or self._may_win(victim, victim.disk.last_entry)

    def _harm_disk(self, node):
        node.copies.append(disk := node.disk)
        if self._may_harm(node):
            cut = replace(disk, log=disk.log[: self._rng.randint(0, len(disk.log))])
            forgetful = replace(disk, term=0, vote="")
            node.disk = self._rng.choice([Disk(), cut, forgetful, self._rng.choice(node.copies)])
            self._victim = node
            self._restart_node(node)

    def _tell(self, node):
        node.heartbeat += 1
        for other in self._others(node):
            self._send(other, self._hear, node.presence())

    def _hear(self, node, presence):
        node.heard[presence.node] = presence
        node.gate.hear(node.presence(), list(node.heard.values()))
        node.records.hear(node.presence(), [presence])
        if node.shutdown:
            node.shutdown = addressed(node.shutdown, node.presence(), [presence])
            return
        groups = node.gate.returned_record(node.name, [presence])
        if groups and not node.gate.may_start:  # whatever its disk holds, which is bolder than life
            node.gate.inherit(groups)
            self.lone_starts += 1
        if node.state == "STOPPED" and node.gate.may_start:
            term = max(node.disk.term, node.disk.last_entry[0], node.gate.terms.get(GROUP, 0))
            node.state, node.disk = "FOLLOWER", replace(node.disk, term=term, vote="nobody")

    def _may_win(self, node, last_entry):
        return node.state != "STOPPED" and node.gate.may_vote_for(GROUP, last_entry)

    def _stand(self, node):
        if node.state != "STOPPED":
            node.disk = replace(node.disk, term=node.disk.term + 1, vote=node.name)
            node.state = "CANDIDATE"
            # Each run of a server has reply subjects of its own.
            reply = node.gate if self._may_win(node, node.disk.last_entry) else None
            for other in self._others(node):
                self._send(other, self._vote, node, node.disk, reply)

    def _is_current(self, node, term):
        """Whether a running server takes a message of this term, to which it then moves."""
        if node.state != "STOPPED" and term > node.disk.term:
            node.state, node.disk = "FOLLOWER", replace(node.disk, term=term, vote="")
        return node.state != "STOPPED" and term == node.disk.term

    def _vote(self, node, candidate, its, reply):
        is_free = self._is_current(node, its.term) and node.disk.vote in ("", candidate.name)
        if is_free and its.last_entry >= node.disk.last_entry:
            node.disk = replace(node.disk, vote=candidate.name)
            if reply and self._may_win(node, its.last_entry):
                self._send(candidate, self._win, its.term, reply)

    def _win(self, node, term, run):
        if node.gate is run and node.state == "CANDIDATE" and node.disk.term == term:
            if self._leaders.setdefault(term, node) is not node:
                raise Violation(f"term {term} has two leaders")
            node.state = "LEADER"
            self._write(node)

    def _write(self, node):
        if node.state == "LEADER":
            entry = node.disk.term, self._rng.getrandbits(32)
            node.disk = replace(node.disk, log=(*node.disk.log, entry))
            for other in self._others(node):
                self._send(other, self._append, node, node.disk, node.gate)

    def _append(self, node, leader, its, run):
        if self._is_current(node, its.term):
            node.state = "FOLLOWER"
            if node.disk.log[: len(its.log)] != its.log:
                node.disk = replace(node.disk, log=its.log)
            self._send(leader, self._acknowledge, its, run)

    def _acknowledge(self, node, its, run):
        if node.gate is run and node.state == "LEADER" and node.disk.term == its.term:
            shorter, longer = sorted([self.acknowledged, its.log], key=len)
            if longer[: len(shorter)] != shorter:
                raise Violation(f"{node.name} has acknowledged another history")
            self.acknowledged = longer

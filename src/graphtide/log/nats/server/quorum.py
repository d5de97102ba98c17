"""What log nodes tell each other, and when they call elections. No I/O, and time is an argument.

JetStream waits 4 to 9 s before it replaces a leader. When two nodes agree that the third is gone,
they need not.
"""

import math
import random
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec

from graphtide.log.health import DiskSpace
from graphtide.log.nats.client.streams import COPIES, REGISTRY
from graphtide.log.nats.server.pings import LinkTrouble
from graphtide.log.nats.server.route_login import RouteLogin

META_GROUP = "_meta_"
ELECTION_S = 1.2  # followers stand within 0.8 s of being called
NOBODY = b"graphtid"  # a candidate that does not exist

EntryId = tuple[int, int]  # term and index: the later, the better a log that ends with it
NO_ENTRY: EntryId = (0, 0)

_LONGEST_ELECTION_S = 10.0
# One after another: two each for the call's term, the candidate's term and vote, and the voter's
# term and vote, and one for the winner's first entry.
_SYNCS_PER_ELECTION = 11
_QUICK_SYNC_S = 0.05  # with slower ones, an election outlasts `ELECTION_S`
_SLOWEST_SYNC_S = 1.0  # that waits are stretched for, since a disk may be quick again at once
_PATIENT_STEPS = 2


class RaftGroup(msgspec.Struct, frozen=True):
    """One Raft group, as one server sees it. The field names are NATS's."""

    id: str  # the server's own
    state: str
    term: int
    pindex: int  # of the last entry in its log
    applied: int
    leader: str = ""
    catching_up: bool = False
    pterm: int = 0  # of the last entry in its log

    @property
    def last_entry(self) -> EntryId:
        return self.pterm, self.pindex

    def holds(self, index: int) -> bool:
        """Whether the server has every entry up to `index`."""
        return self.pindex >= index and not self.catching_up


class StoredGroup(msgspec.Struct, frozen=True, array_like=True):
    """One Raft group, as its files show it."""

    term: int
    last_entry: EntryId


class Holding(msgspec.Struct, frozen=True):
    """What one server holds of one stream. The field names are NATS's."""

    last_seq: int
    messages: int
    first_seq: int = 0
    num_subjects: int = 0
    bytes: int = 0

    @property
    def gone(self) -> int:
        """How many records have been trimmed or lost."""
        return self.last_seq - self.messages

    @property
    def has_gaps(self) -> bool:
        """Whether records are gone from after the first. Only the registry's should be."""
        return self.messages > 0 and self.gone >= self.first_seq


class SyncTimes(msgspec.Struct, frozen=True, array_like=True):
    """How long a node's disk takes to sync a small write."""

    best_s: float = 0.0  # in the last moment
    typical_s: float = 0.0  # over the last seconds, and never less than `best_s`


class HeartbeatMark(msgspec.Struct, frozen=True, array_like=True):
    """A moment at one node. What a peer found out is newer if it had heard a heartbeat since.

    When a datagram arrives says nothing of that: it may have been on its way for any time.
    """

    heartbeat: int  # the first that was sent after it

    def is_answered(self, heard: frozenset[int], asker: "Presence") -> bool:
        """Whether the heartbeats that a peer had `heard` include such a one."""
        return any(self.heartbeat <= each <= asker.heartbeat for each in heard)


class ShutdownRecord(msgspec.Struct, frozen=True, array_like=True):
    """How far a node had got when it was asked to stop: see `shutdown`."""

    question: HeartbeatMark  # the node's last one, or the next one once its keeper returns it
    groups: dict[str, StoredGroup]  # empty if the node cannot vouch for its disk
    keeper: int = 0  # a heartbeat of the peer that is to keep it
    made_s: float = 0.0  # by the wall clock of the node that stops


class Presence(msgspec.Struct, frozen=True, tag=True, omit_defaults=True):
    """What a log node tells the others, several times a second."""

    node: str
    progress: int  # entries that its disk had applied, over all streams; 0 if it is empty
    is_suspect: bool  # its disk may be damaged
    is_started: bool
    groups: dict[str, RaftGroup]  # empty unless its server is answering
    holdings: dict[str, Holding]  # by stream, likewise
    hears: frozenset[str]  # the nodes, itself included, whose servers are answering
    is_whole: bool = False  # its server is answering, and has been found to hold every record
    is_stranded: bool = False  # its server is stopped, until a copy with what it lacks is heard
    refills: int = 0  # how often this process has tried to discard its copy
    disk: DiskSpace = DiskSpace()
    syncs: SyncTimes = SyncTimes()
    heartbeat: int = 0  # counts those that its process has sent, from a random number
    bad_links: dict[str, LinkTrouble] = {}  # by the node at the other end
    question: HeartbeatMark | None = (
        None  # about the others' disks, until it has caught up with them
    )
    stored: dict[str, StoredGroup] = {}  # what its disk holds, while a peer has a question
    # The peers' heartbeats that it had heard before it looked at each of these.
    stored_after: frozenset[int] = frozenset()
    groups_after: frozenset[int] = frozenset()
    holdings_after: frozenset[int] = frozenset()
    awaited: str = ""  # what keeps its server from starting or voting, in words for an operator
    login: RouteLogin = RouteLogin()
    groups_age_s: float = 0.0  # since it asked its server for them
    shutdown: ShutdownRecord | None = None  # its own, once it will start no more servers
    kept: dict[str, ShutdownRecord] = {}  # its peers', by node
    short: dict[str, str] = {}  # the streams of which it has lost records, by Raft group


def may_lead(group: str, node: Presence, nodes: Sequence[Presence]) -> bool:
    """Whether one of these nodes may stand for election. Followers copy what a leader has lost.

    So a short copy stands only if all three are heard, and no other can win. That takes two bad
    disks. Even then the registry's does not, since nothing would show the loss afterwards.
    """
    if group not in node.short:
        return True
    ends = {each.node: each.groups[group].last_entry for each in nodes if group in each.groups}
    if len(ends) < COPIES or node.short[group] == REGISTRY.name:
        return False
    return not any(
        voter != rival.node and end[1] and end <= ends[rival.node]
        for rival in nodes
        if group not in rival.short and rival.node in ends
        for voter, end in ends.items()
    )


def agreed_present(own: Presence, peers: Sequence[Presence]) -> frozenset[str]:
    """The nodes whose servers answer, if this node and all that it hears agree. Or else none."""
    deaf, witnesses = _deaf(peers), _witnesses(own, peers)
    present = own.hears - deaf
    agreed = len(witnesses) > 1 and all(each.hears - deaf == present for each in witnesses)
    return present if agreed else frozenset()


def _deaf(peers: Sequence[Presence]) -> set[str]:
    """One that is heard but hears nobody is as good as gone, though its heartbeats go on."""
    return {peer.node for peer in peers if peer.hears == {peer.node}}


def _witnesses(own: Presence, peers: Sequence[Presence]) -> list[Presence]:
    return [own, *(peer for peer in peers if peer.groups and peer.node not in _deaf(peers))]


def slow_sync_s(nodes: Sequence[Presence]) -> float:
    """How long a sync takes at the two quickest of them, or 0 if that is too short to matter."""
    sync_s = _second_least(each.syncs.typical_s for each in nodes)
    return min(sync_s, _SLOWEST_SYNC_S) if sync_s > _QUICK_SYNC_S else 0.0


def _second_least(times_s: Iterable[float]) -> float:
    """Two voters are enough, so the slowest of three holds nothing up."""
    return min(max(sorted(times_s)[:2]), _LONGEST_ELECTION_S)


class _Pace(NamedTuple):
    """How slow the voters are."""

    storing_s: float  # that their disks add to an election
    lag_s: float  # by which what is known of their groups is out of date

    @classmethod
    def of(cls, voters: Sequence[Presence]) -> "_Pace":
        storing_s = _SYNCS_PER_ELECTION * slow_sync_s(voters)
        return cls(storing_s, _second_least(each.groups_age_s for each in voters))


class Elections:
    """Finds the groups that should elect a leader now."""

    def __init__(self) -> None:
        self._leaderless: dict[str, tuple[float, float]] = {}  # when to call, and the next wait
        self._members: dict[str, set[str]] = {}  # by group, the ids that were last agreed on
        self._called: dict[str, int] = {}  # by group, the term of the last call

    def due(
        self, own: Presence, peers: Sequence[Presence], now_s: float, is_hub: bool = False
    ) -> dict[str, int]:
        """The groups to call an election in, each with a term that is newer than any in use.

        A hub is the only node that hears both others, so it needs no agreement.
        """
        witnesses, present = _witnesses(own, peers), agreed_present(own, peers)
        is_caller = is_hub or own.node == min(present, default=None)
        calls, pace = {}, _Pace.of(witnesses)
        heard = [each for each in witnesses if each.node in own.hears]
        servers = {view.id for each in heard for view in each.groups.values()}
        for name in own.groups:
            views = [each.groups[name] for each in witnesses if name in each.groups]
            has_lost_node = bool(present) and self._has_lost_node(name, views)
            if has_lost_node:  # what was being waited for may have needed that node
                self._leaderless.pop(name, None)
            # Members of a new, empty group would grant the vote, and put off their own election.
            can_elect = len(views) > 1 and any(view.pindex for view in views)
            # Unless they follow one who is gone, an election may be under way, and is given time.
            is_urgent = _is_orphaned(views, servers) or (
                has_lost_node and not any(view.leader for view in views)
            )
            if is_caller and can_elect and self._is_due(name, views, now_s, is_urgent, pace):
                calls[name] = self._called[name] = max(view.term for view in views) + 1
        if len(witnesses) > 1 and not present and not is_hub:
            self._cap_waits(witnesses, now_s + ELECTION_S + pace.storing_s)
        elif not is_caller:
            self._leaderless.clear()
        return calls

    def _cap_waits(self, witnesses: list[Presence], latest_s: float) -> None:
        """The nodes disagree for a moment when one returns. That must put no call off.

        Nor may that node inherit the long waits that follow calls which failed without it.
        """
        views = (view for each in witnesses for view in each.groups.items())
        led = {name for name, group in views if group.state == "LEADER"}
        self._leaderless = {
            name: (min(call_s, latest_s), ELECTION_S)
            for name, (call_s, _) in self._leaderless.items()
            if name not in led
        }

    def _has_lost_node(self, name: str, views: list[RaftGroup]) -> bool:
        before, self._members[name] = self._members.get(name, set()), {view.id for view in views}
        return bool(before - self._members[name])

    def _is_due(
        self, name: str, views: list[RaftGroup], now_s: float, is_urgent: bool, pace: _Pace
    ) -> bool:
        """A call ends any election that is under way, so that must be seen to have had its time."""
        # Followers go on naming a leader that has stepped down, so only its own word counts.
        # Even that is out of date if both others are in a later term, as behind a slow network.
        leaders = (view for view in views if view.state == "LEADER")
        if any(sum(view.term > leader.term for view in views) < 2 for leader in leaders):
            self._leaderless.pop(name, None)
            return False
        first_call_s = -math.inf if is_urgent else now_s + ELECTION_S + pace.storing_s
        call_s, wait_s = self._leaderless.setdefault(name, (first_call_s, ELECTION_S))
        is_new_tie = _is_tied(views) and views[0].term > self._called.get(name, 0)
        if now_s - pace.lag_s < call_s and not is_new_tie:
            return False
        next_wait_s = min(2 * wait_s, _LONGEST_ELECTION_S)
        self._leaderless[name] = now_s + wait_s + pace.storing_s, next_wait_s
        return True


def _is_orphaned(views: list[RaftGroup], servers: set[str]) -> bool:
    """Whether all who name a leader name one that is absent, or has moved on to a later term.

    One of the `servers` is not absent for lacking a view: the group may be newer than its sample.
    """
    terms = {view.id: view.term for view in views}
    followers = [view for view in views if view.leader]
    return bool(followers) and all(
        view.leader not in servers or terms.get(view.leader, 0) > view.term for view in followers
    )


def _is_tied(views: list[RaftGroup]) -> bool:
    """Whether the only two voters have equal logs, and each has voted for itself in one term."""
    ballots = {(view.state, view.term, view.last_entry) for view in views}
    return len(views) == 2 and len(ballots) == 1 and views[0].state == "CANDIDATE"


class VoteRequest(NamedTuple):
    """A request for one server's vote. If its log is longer, it refuses, and soon stands itself."""

    term: int
    last_entry: EntryId
    candidate: bytes = NOBODY


def calls_for(
    group: str, term: int, own: Presence, peers: Sequence[Presence]
) -> dict[str, VoteRequest]:
    """By node, what begins an election that cannot be tied, however slow the voters are.

    A favourite with the best log is moved to `term`, and so stands in the next. The others are
    moved to that one, and vote for the favourite in advance. Only a runner-up may stand as well, in
    case the favourite does not, and it does so one term later. On slow disks that costs time, and
    is left to a second call. Equal logs take turns by chance, but always alike for the same term.
    """
    members = sorted(
        (each for each in _witnesses(own, peers) if group in each.groups),
        key=lambda each: each.node,
    )
    random.Random(f"{group} {term}").shuffle(members)
    fit = {each.node for each in members if may_lead(group, each, members)}
    members.sort(key=lambda each: (each.node in fit, each.groups[group].last_entry), reverse=True)
    favourite, runner_up, *_ = members
    best = favourite.groups[group]
    vote = VoteRequest(term + 1, best.last_entry, best.id.encode())
    calls = {each.node: vote for each in members} | {favourite.node: VoteRequest(term, NO_ENTRY)}
    is_repeat = not all(each.groups[group].leader for each in members)
    can_win = runner_up.groups[group].last_entry > losing_log(group, own, peers)
    if can_win and runner_up.node in fit and (is_repeat or not slow_sync_s(members)):
        calls[runner_up.node] = VoteRequest(term + 1, NO_ENTRY)
    for each in members:  # a short copy with a longer log would refuse, stand, and end the term
        if each.groups[group].last_entry > best.last_entry:
            calls[each.node] = VoteRequest(term + 1, (term + 1, 0))
    return calls


def losing_log(group: str, own: Presence, peers: Sequence[Presence]) -> EntryId:
    """The last term and index of the longest log that cannot win, or zeros.

    If its member stood first, the others would begin their wait all over again. Nobody votes for
    the shortest log. Nor may a node that has restarted vote for itself, until it has caught up.
    """
    members = [each for each in _witnesses(own, peers) if group in each.groups]
    logs = [(each.groups[group].last_entry, each) for each in members]
    ends = sorted(end for end, _ in logs)
    shortest = ends[:1] if len(ends) > 1 and ends[0] < ends[1] else []
    best = max((end for end, each in logs if not each.is_suspect), default=NO_ENTRY)
    behind = [end for end, each in logs if each.question and end < best]
    return max(shortest + behind, default=NO_ENTRY)


class Backtracking:
    """Notices a deposed leader that would take minutes to become a copy again.

    It must drop the entries that it accepted and could not commit, and JetStream drops one every
    two seconds. Nothing else makes a log shorter again and again while nothing is applied.
    """

    def __init__(self) -> None:
        self._seen: dict[str, tuple[RaftGroup, int]] = {}  # with steps back since the last apply

    def slow_groups(self, groups: dict[str, RaftGroup]) -> list[str]:
        """The groups that have stepped back, and may have far to go. Call it with each sample."""
        slow = []
        for name, group in groups.items():
            before, steps = self._seen.get(name, (group, 0))
            steps = steps + (group.pindex < before.pindex) if group.applied == before.applied else 0
            self._seen[name] = group, steps
            if steps >= _PATIENT_STEPS and group.pindex - group.applied > _PATIENT_STEPS:
                slow.append(name)
        return slow

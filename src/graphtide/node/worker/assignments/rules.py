"""Which assignment a process should ask for. Decisions only: the registry's compare-and-set has the
last word, so a wrong decision here costs a recovery, and never gives one assignment to two workers.
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from itertools import groupby

import msgspec

from graphtide.metadata.membership import Assignment, Member, Membership
from graphtide.metadata.topology import Replica, Topology
from graphtide.node.worker.config import WorkerConfig

HEARTBEAT_S = 0.5
# Long enough for a supervisor to restart a worker in place, which leaves the spare for later.
MISSED_HEARTBEATS = 8
LAST_HEARTBEATS = 2  # for a holder that was given up on before the spare started
# Among many workers some are always stalling, or finding another log server, and a needless
# takeover holds up all of them. So a holder whose port still takes connections is given more calls.
ASSIGNMENTS_PER_EXTRA_HEARTBEAT = 100
ASSIGNMENTS_PER_HEARTBEAT = 512  # of all spares together, besides those that have missed the last
MOST_SHARING_SPARES = 8  # so that each calls all holders soon, in case it alone is fit

Plan = dict[str, int | None]  # by host, the replica whose new assignments its workers take


def own_assignment(config: WorkerConfig, membership: Membership) -> Assignment | None:
    """The assignment that this node held last, or its configured one if nobody ever held that."""
    if held := [key for key, member in membership.members.items() if member.node == config.node]:
        return Assignment(*max(held, key=membership.revisions.__getitem__))
    if config.assignment is not None and config.assignment.key not in membership.members:
        return config.assignment
    return None


def allowed_assignments(config: WorkerConfig, topology: Topology) -> list[tuple[int, int]]:
    """Those that this node may take."""
    replicas = list(topology.replicas)
    if config.goes_with_its_replicas and config.assignment is not None:
        replicas = topology.set_of(config.assignment.replica)
    numbers = {each.number for each in replicas if config.replica in (None, each.number)}
    return [key for key in topology.assignments() if key[0] in numbers]


class Applicant(msgspec.Struct, frozen=True):
    """A worker that is free to take an assignment in some new replicas. They are listed by node."""

    host: str
    replica: int | None = None  # if it will take no other
    slowness: float = 0.0  # of its machine


def replicas_at(
    host: str, assignments: Sequence[tuple[int, int]], membership: Membership
) -> set[int]:
    """Those in which the machine holds any of `assignments`."""
    holders = ((key[0], membership.members.get(key)) for key in assignments)
    return {replica for replica, holder in holders if holder and holder.host == host}


def misplaced_assignments(topology: Topology, membership: Membership) -> list[Assignment]:
    """Assignments that should move, because their machine has more assignments in another replica.

    A move makes its replica stale for a while. So they are all of one replica, and every spare
    that sees the same membership picks the same. There are none while replicas are being replaced.
    """
    assignments = topology.assignments()
    if len(topology.serving) < len(topology.replicas) or not membership.members.keys() >= set(
        assignments
    ):
        return []
    hosts = {Assignment(*key): membership.members[key].host for key in assignments}
    counts = Counter((host, assignment.replica) for assignment, host in hosts.items())
    kept = dict(sorted(counts, key=lambda pair: (counts[pair], -pair[1])))  # the last one counts
    misplaced = [
        assignment for assignment, host in hosts.items() if assignment.replica != kept[host]
    ]
    return [assignment for assignment in misplaced if assignment.replica == misplaced[-1].replica]


def borrowed_assignments(topology: Topology, membership: Membership) -> list[Assignment]:
    """Those of joining replicas that are on machines which serve, and may be about to go."""
    serving = _hosts_of(topology.serving, membership)
    joining = {replica.number for replica in topology.in_state("joining")}
    members = sorted(membership.members.items())
    return [Assignment(*key) for key, m in members if key[0] in joining and m.host in serving]


def _hosts_of(replicas: Sequence[Replica], membership: Membership) -> set[str]:
    numbers = {replica.number for replica in replicas}
    return {member.host for key, member in membership.members.items() if key[0] in numbers}


def extend_plan(
    plan: Plan, topology: Topology, applicants: Mapping[str, Applicant], membership: Membership
) -> Plan:
    """Place the machines that the plan lacks, and let off those that serve if they now can be.

    None goes from one new replica to another, since its workers may have read the plan already.
    """
    serving = _hosts_of(topology.serving, membership) - _hosts_of(topology.newest, membership)
    unsure = {host for host in serving if plan.get(host) is not None}
    sure = {host: replica for host, replica in plan.items() if host not in unsure}
    revised = _place_machines(sure, topology, applicants, membership)
    if all(revised.get(host) in (None, plan[host]) for host in unsure):
        return revised
    return _place_machines(plan, topology, applicants, membership)


def _place_machines(
    plan: Plan, topology: Topology, applicants: Mapping[str, Applicant], membership: Membership
) -> Plan:
    """Give each machine that the plan lacks one of the newest replicas, or None if all are full.

    The largest machine goes first, to the replica with most room. Those that serve in an older
    replica may be about to be switched off: they go last, and only if that fills every assignment.
    Among equals the slowest are left out, and the next slowest all go to one replica.
    """
    room = {replica.number: replica.workers for replica in topology.newest}
    holders = {
        key: membership.members[key] for key in topology.assignments() if key in membership.members
    }
    serving = {member.host for key, member in holders.items() if key[0] not in room}
    workers = {node: each for node, each in applicants.items() if each.replica in (None, *room)} | {
        member.node: Applicant(member.host, key[0])
        for key, member in holders.items()
        if key[0] in room
    }
    sizes = Counter(each.host for each in workers.values())
    plan = {each.host: each.replica for each in workers.values() if each.replica in room} | plan
    unwanted = serving if sizes.total() < sum(room.values()) else set()
    for host, replica in plan.items():
        if replica is not None:
            room[replica] -= sizes[host]
    slowness = {each.host: each.slowness for each in applicants.values()}
    kinds = {host: (host in serving, -sizes[host]) for host in sizes.keys() - plan.keys()}
    hosts = sorted(kinds, key=lambda host: (kinds[host], slowness.get(host, 0.0), host))
    for host in hosts:
        roomiest = max(room, key=room.__getitem__)
        plan[host] = None
        if room[roomiest] > 0 and host not in unwanted:
            plan[host] = roomiest
            room[roomiest] -= sizes[host]
    for _, equals in groupby(hosts, kinds.get):
        placed = {host: replica for host in equals if (replica := plan[host]) is not None}
        plan.update(zip(placed, sorted(placed.values()), strict=True))
    return plan


class Heartbeats:
    """A spare's count of how often in a row each assignment's holder has failed to answer.

    It counts calls and not seconds, so the time that the spare itself spends paused or cut off
    from the log's majority is held against nobody. `lost_nodes` have been waited for by
    someone else already, which counts unless they answer.
    """

    def __init__(
        self, assignments: Sequence[tuple[int, int]], lost_nodes: Collection[str] = ()
    ) -> None:
        self.assignments = assignments  # each (replica, partition) that should have a worker
        self._missed: dict[tuple[Assignment, int], int] = {}  # by assignment and revision
        self._out_of_reach: set[Assignment] = set()  # of those, since they last answered
        self._calls = 0
        self._spares = 1
        self._lost_nodes = set(lost_nodes)

    def share_calls(self, spares: int, own_turn: int) -> None:
        """There are so many, itself included. Not between `due` and `abandoned_assignments`."""
        if (spares := min(max(1, spares), MOST_SHARING_SPARES)) != self._spares:
            self._spares, self._calls = spares, own_turn

    def due(self) -> list[Assignment]:
        """Whom the next call is for: those who missed the last, and the others by turns."""
        turns = math.ceil(len(self.assignments) * self._spares / ASSIGNMENTS_PER_HEARTBEAT)
        suspects = {assignment.key for assignment, _ in self._missed}
        return [
            Assignment(*key)
            for place, key in enumerate(self.assignments)
            if key in suspects or place % turns == self._calls % turns
        ]

    def abandoned_assignments(
        self, membership: Membership, answered: Collection[str]
    ) -> list[Assignment]:
        """Note which nodes answered one call, and return the assignments that may be taken over."""
        called, earlier, self._missed = self.due(), self._missed, {}
        self._calls += 1
        self._lost_nodes.difference_update(answered)
        for assignment in called:
            holder = membership.members.get(assignment.key)
            if holder is None or holder.node not in answered:
                holding = assignment, membership.revisions.get(assignment.key, 0)
                self._missed[holding] = earlier.get(holding, self._missed_before(holder)) + 1
        self._out_of_reach.intersection_update(self.doubtful_assignments())
        given_up = self._out_of_reach.union(self._silent_for(self._enough))
        return [each for each in self._silent_for(MISSED_HEARTBEATS) if each in given_up]

    def note_ports(self, out_of_reach: Collection[Assignment]) -> None:
        """These doubtful holders have just failed to take a connection, and no others."""
        self._out_of_reach = set(out_of_reach).intersection(self.doubtful_assignments())

    @property
    def gives_extra_calls(self) -> bool:
        return self._enough > MISSED_HEARTBEATS

    def silent_assignments(self) -> list[Assignment]:
        """Those whose holders have missed the last call, and may soon prove to be dead."""
        return self._silent_for(1)

    def doubtful_assignments(self) -> list[Assignment]:
        """Those whose holders have been silent for more than a moment."""
        return self._silent_for(2)

    def neglected_assignments(self) -> list[Assignment]:
        """Abandoned assignments that other spares have had time to take.

        Offered only now and then.
        """
        return [] if self._calls % MISSED_HEARTBEATS else self._silent_for(2 * self._enough)

    def count_afresh(self, assignment: Assignment) -> None:
        self._missed = {
            held: 0 if held[0] == assignment else count for held, count in self._missed.items()
        }

    def _missed_before(self, holder: Member | None) -> int:
        is_lost = holder is not None and holder.node in self._lost_nodes
        return self._enough - LAST_HEARTBEATS if is_lost else 0

    @property
    def _enough(self) -> int:
        return MISSED_HEARTBEATS + len(self.assignments) // ASSIGNMENTS_PER_EXTRA_HEARTBEAT

    def _silent_for(self, calls: int) -> list[Assignment]:
        return [assignment for (assignment, _), count in self._missed.items() if count >= calls]

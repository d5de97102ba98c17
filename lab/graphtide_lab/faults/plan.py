"""What a seed stands for: the shape of the cluster, and the faults in their order.

A step names a role, not a node, since who leads is only known when the step's turn comes.
"""

import random
from collections.abc import Callable, Iterator
from enum import Enum
from itertools import islice
from typing import NamedTuple

import msgspec

from graphtide.cluster.config import Shape
from graphtide.cluster.status import ClusterStatus, NodeStatus
from graphtide.log.copies import ORDER_NAME, REGISTRY_NAME, SHARD_NAMES
from graphtide_lab.faults import nemesis
from graphtide_lab.faults.network import Way

SECONDS = (0.5, 2.0, 4.0, 7.0, 12.0)  # on both sides of every timeout in the system
STRAGGLER_SECONDS = (4.0, 12.0, 25.0)  # on both sides of being named, and of being replaced
WRITE_GAP_LIMIT_S = 4.0
OVERLAP_CHANCE = 0.35
RELAY_CHANCE = 0.3  # where there are relays, that one takes a fault that any node could
# Short, so that faults meet snapshots and trimming; long, so that damage is not soon trimmed away.
SNAPSHOT_INTERVALS_S = (30.0, 2.0, 2.0)
CORES = (2, 3, 2, 1)  # of each worker: faults must meet threads, and a worker that has no helpers


class Role(Enum):
    WORKER = "a worker"
    RELAY = "a relay"
    SEQUENCER = "the active sequencer"
    SHARD_LEADER = "a shard's leader"
    ORDER_LEADER = "the order stream's leader"
    REGISTRY_LEADER = "the registry's leader"
    FOLLOWER = "a follower of the order stream"

    def is_held_by(self, node: NodeStatus) -> bool:
        return {
            Role.WORKER: "worker" in node.roles,
            Role.RELAY: "relay" in node.roles,
            Role.SEQUENCER: "sequencer" in node.leads,
            Role.SHARD_LEADER: any(name in node.leads for name in SHARD_NAMES),
            Role.ORDER_LEADER: ORDER_NAME in node.leads,
            Role.REGISTRY_LEADER: REGISTRY_NAME in node.leads,
            Role.FOLLOWER: "log" in node.roles and ORDER_NAME not in node.leads,
        }[self]

    def holders(self, status: ClusterStatus) -> list[str]:
        return [node.name for node in status.nodes if self.is_held_by(node)]


LOG_ROLES = tuple(role for role in Role if role not in (Role.WORKER, Role.RELAY))
LEADER_ROLES = (Role.SEQUENCER, Role.SHARD_LEADER, Role.ORDER_LEADER)
ANY_ROLE = (*LOG_ROLES, *[Role.WORKER] * 4)


class Kind(NamedTuple):
    inflict: Callable[[nemesis.Strike], None]
    roles: tuple[Role, ...]
    needs_sandbox: bool = False
    write_gap_limit_s: float | None = None  # if one is promised, when it is the only fault

    @property
    def needs_relays(self) -> bool:
        return self.roles == (Role.RELAY,)


def _on_a_log_network(degrade: Callable[[nemesis.Strike, Way], None], way: Way) -> Kind:
    return Kind(lambda strike: degrade(strike, way), LOG_ROLES, True, WRITE_GAP_LIMIT_S)


KINDS = {
    "kill": Kind(nemesis.kill, ANY_ROLE),
    "kill-one-process": Kind(nemesis.kill_one_process, ANY_ROLE),
    "kill-everything": Kind(nemesis.kill_everything, (Role.SEQUENCER,)),
    "pause": Kind(nemesis.pause, ANY_ROLE),
    "pause-one-process": Kind(nemesis.pause_one_process, LOG_ROLES),
    "cut-off": Kind(nemesis.cut_off, ANY_ROLE, needs_sandbox=True),
    "deafen": Kind(nemesis.deafen, ANY_ROLE, needs_sandbox=True),
    "mute": Kind(nemesis.mute, ANY_ROLE, needs_sandbox=True),
    "cut-some-links": Kind(nemesis.cut_some_links, ANY_ROLE, needs_sandbox=True),
    "cut-log-link": Kind(nemesis.cut_log_link, LOG_ROLES, needs_sandbox=True),
    "maroon": Kind(nemesis.maroon, LEADER_ROLES, needs_sandbox=True),
    "fill-disk": Kind(nemesis.fill_disk, (*LOG_ROLES, Role.WORKER), needs_sandbox=True),
    "nearly-fill-disk": Kind(nemesis.nearly_fill_disk, LOG_ROLES, needs_sandbox=True),
    "empty-disk": Kind(nemesis.empty_disk, (*LOG_ROLES, Role.WORKER)),
    "old-disk": Kind(nemesis.old_disk, (*LOG_ROLES, Role.WORKER)),
    "corrupt-disk": Kind(nemesis.corrupt_disk, LOG_ROLES),
    "log-delay": _on_a_log_network(nemesis.delay, Way.BOTH),
    "log-delay-sent": _on_a_log_network(nemesis.delay, Way.SENT),
    "log-delay-received": _on_a_log_network(nemesis.delay, Way.RECEIVED),
    "log-loss": _on_a_log_network(nemesis.lose_packets, Way.BOTH),
    "log-loss-sent": _on_a_log_network(nemesis.lose_packets, Way.SENT),
    "log-loss-received": _on_a_log_network(nemesis.lose_packets, Way.RECEIVED),
}
# Drawn only when they are asked for, so that a seed means what it did before there were these.
STRAGGLER_KINDS = {
    "cut-from-peers": Kind(nemesis.cut_from_peers, (Role.WORKER,), needs_sandbox=True),
    "mute-to-peers": Kind(nemesis.mute_to_peers, (Role.WORKER,), needs_sandbox=True),
    "delay": Kind(nemesis.delay, (Role.WORKER,), needs_sandbox=True),
    "lose-packets": Kind(nemesis.lose_packets, (Role.WORKER,), needs_sandbox=True),
    "starve": Kind(nemesis.starve, (Role.WORKER,)),
}
# Likewise. Each lets probes through, and holds up the real work.
GRAY_KINDS = {
    "lose-large-packets": Kind(nemesis.lose_large_packets, (Role.WORKER,), needs_sandbox=True),
    "lose-large-to-peers": Kind(nemesis.lose_large_packets_to_peers, (Role.WORKER,), True),
    "delay-long": Kind(nemesis.delay_long, (Role.WORKER,), needs_sandbox=True),
    "delay-to-log": Kind(nemesis.delay_to_log, (Role.WORKER,), needs_sandbox=True),
    "hang": Kind(nemesis.hang, (Role.WORKER,), needs_sandbox=True),
    "log-cut-tcp": Kind(nemesis.cut_tcp, LOG_ROLES, True, WRITE_GAP_LIMIT_S),
    "log-lose-large-packets": Kind(nemesis.lose_large_packets, LOG_ROLES, True, WRITE_GAP_LIMIT_S),
    "log-thin-link": Kind(nemesis.thin_link, LOG_ROLES, True, WRITE_GAP_LIMIT_S),
    "relay-cut-from-workers": Kind(nemesis.cut_from_peers, (Role.RELAY,), needs_sandbox=True),
    "relay-stranded": Kind(nemesis.strand, (Role.RELAY,), needs_sandbox=True),
}
ALL_KINDS = KINDS | STRAGGLER_KINDS | GRAY_KINDS


class Step(msgspec.Struct, frozen=True):
    """One fault. If it `overlaps`, the next begins as soon as the log has its copies again."""

    kind: str
    role: Role
    seconds: float
    overlaps: bool = False


class Plan(msgspec.Struct, frozen=True):
    seed: int
    shape: Shape
    steps: list[Step]
    snapshot_interval_s: float = 2.0
    replaces: bool = False  # whether to keep resizing and rolling out models meanwhile


def kinds_for(*, stragglers: bool, gray: bool, relays: int) -> list[str]:
    """Those that a run draws from, unless it is told which."""
    kinds = KINDS | (STRAGGLER_KINDS if stragglers else {}) | (GRAY_KINDS if gray else {})
    return [name for name, kind in kinds.items() if relays or not kind.needs_relays]


def draw(seed: int, count: int, kinds: list[str], relays: int = 0) -> Plan:
    """A plan of `count` faults, in which no kind comes again before all the others have."""
    rng = random.Random(seed)
    shape = Shape(
        workers=rng.choice([2, 3]),
        replicas=rng.choice([1, 2]),
        spares=rng.choice([0, 1]),
        relays=relays,
        cores=CORES[seed % len(CORES)],
    )
    interval_s = SNAPSHOT_INTERVALS_S[seed % len(SNAPSHOT_INTERVALS_S)]
    return Plan(seed, shape, list(islice(_steps(rng, kinds, relays), count)), interval_s)


def _steps(rng: random.Random, kinds: list[str], relays: int) -> Iterator[Step]:
    while True:
        for kind in rng.sample(kinds, len(kinds)):
            role = rng.choice(ALL_KINDS[kind].roles)
            if relays and ALL_KINDS[kind].roles == ANY_ROLE and rng.random() < RELAY_CHANCE:
                role = Role.RELAY
            seconds = rng.choice(SECONDS if kind in KINDS else STRAGGLER_SECONDS)
            yield Step(kind, role, seconds, rng.random() < OVERLAP_CHANCE)

"""What a seed stands for: the shape of the cluster, and the faults in their order.

A step names a role, not a node, since who leads is only known when the step's turn comes.
"""

import random
from collections.abc import Iterator
from enum import Enum
from itertools import islice
from typing import NamedTuple

import msgspec

from graphtide.cluster.config import ClusterShape
from graphtide_lab.faults.scenarios import Load, Scenario

SECONDS = (0.5, 2.0, 4.0, 7.0, 12.0)  # on both sides of every timeout in the system
STRAGGLER_SECONDS = (4.0, 12.0, 25.0)  # on both sides of being named, and of being replaced
WRITE_GAP_LIMIT_S = 4.0
OVERLAP_CHANCE = 0.35
RELAY_CHANCE = 0.3  # where there are relays, that one takes a fault that any node could
# Short, so that faults meet snapshots and trimming; long, so that damage is not soon trimmed away.
SNAPSHOT_INTERVALS_S = (30.0, 2.0, 2.0)
CORES = (2, 3, 2, 1)  # of each worker: faults must meet threads, and a worker that has no helpers


class Role(Enum):
    WORKER = "worker"
    RELAY = "relay"
    SEQUENCER = "sequencer"  # the active one
    SHARD_LEADER = "shard"
    ORDER_LEADER = "order"
    REGISTRY_LEADER = "registry"
    FOLLOWER = "follower"  # of the order stream


LOG_ROLES = tuple(role for role in Role if role not in (Role.WORKER, Role.RELAY))
LEADER_ROLES = (Role.SEQUENCER, Role.SHARD_LEADER, Role.ORDER_LEADER)
ANY_ROLE = (*LOG_ROLES, *[Role.WORKER] * 4)


class Kind(NamedTuple):
    fault: str  # as in a scenario, with a gap for the role
    roles: tuple[Role, ...]

    @property
    def needs_relays(self) -> bool:
        return self.roles == (Role.RELAY,)

    @property
    def needs_sandbox(self) -> bool:
        return Scenario([], faults=[self.fault]).needs_sandbox


def _of_a_log_link(harm: str) -> Kind:
    """When it is the only fault, it must not stop writes for long."""
    return Kind(f"harm_gray {{}} {harm} gap={WRITE_GAP_LIMIT_S}", LOG_ROLES)


KINDS = {
    "kill": Kind("kill {}", ANY_ROLE),
    "kill-one-process": Kind("kill_program {}", ANY_ROLE),
    "kill-everything": Kind("kill_everything_and_stagger {}", (Role.SEQUENCER,)),
    "pause": Kind("pause {}", ANY_ROLE),
    "pause-one-process": Kind("pause_program {}", LOG_ROLES),
    "cut-off": Kind("harm_gray {} cut both", ANY_ROLE),
    "deafen": Kind("harm_gray {} cut received", ANY_ROLE),
    "mute": Kind("harm_gray {} cut sent", ANY_ROLE),
    "cut-some-links": Kind("harm_gray {} cut both some", ANY_ROLE),
    "cut-log-link": Kind("harm_gray {} cut both one-log", LOG_ROLES),
    "maroon": Kind("island {}", LEADER_ROLES),
    "fill-disk": Kind("keep_full {} 0", (*LOG_ROLES, Role.WORKER)),
    # Appends still succeed, and only large writes fail, such as those of trimming.
    "nearly-fill-disk": Kind(f"keep_full {{}} {128 << 10}", LOG_ROLES),
    "empty-disk": Kind("empty_disk {}", (*LOG_ROLES, Role.WORKER)),
    "old-disk": Kind("old_disk {}", (*LOG_ROLES, Role.WORKER)),
    "corrupt-disk": Kind("damage {} mixed all", LOG_ROLES),
    "log-delay": _of_a_log_link("delay both"),
    "log-delay-sent": _of_a_log_link("delay sent"),
    "log-delay-received": _of_a_log_link("delay received"),
    "log-loss": _of_a_log_link("loss both"),
    "log-loss-sent": _of_a_log_link("loss sent"),
    "log-loss-received": _of_a_log_link("loss received"),
}
# Drawn only when they are asked for, so that a seed means what it did before there were these.
STRAGGLER_KINDS = {
    "cut-from-peers": Kind("harm_gray {} cut both peers", (Role.WORKER,)),
    "mute-to-peers": Kind("harm_gray {} cut sent peers", (Role.WORKER,)),
    "delay": Kind("harm_gray {} delay both", (Role.WORKER,)),
    "lose-packets": Kind("harm_gray {} loss both", (Role.WORKER,)),
    "starve": Kind("starve {}", (Role.WORKER,)),
}
# Likewise. Each lets probes through, and holds up the real work.
GRAY_KINDS = {
    "lose-large-packets": Kind("harm_gray {} large any", (Role.WORKER,)),
    "lose-large-to-peers": Kind("harm_gray {} large any peers", (Role.WORKER,)),
    "delay-long": Kind("harm_gray {} long both", (Role.WORKER,)),
    "delay-to-log": Kind("harm_gray {} long both log", (Role.WORKER,)),
    "hang": Kind("hang {}", (Role.WORKER,)),
    "log-cut-tcp": _of_a_log_link("tcp both log"),
    "log-lose-large-packets": _of_a_log_link("large any"),
    "log-thin-link": _of_a_log_link("thin both"),
    "relay-cut-from-workers": Kind("harm_gray {} cut both peers", (Role.RELAY,)),
    "relay-stranded": Kind("strand {}", (Role.RELAY,)),
}
ALL_KINDS = KINDS | STRAGGLER_KINDS | GRAY_KINDS


class Step(msgspec.Struct, frozen=True):
    """One fault. If it `overlaps`, the next begins as soon as the log has its copies again."""

    kind: str
    role: Role
    seconds: float
    overlaps: bool = False

    def __str__(self) -> str:
        fault = ALL_KINDS[self.kind].fault.format(self.role.value)
        return f"{fault} seconds={self.seconds:g}{' overlaps=1' * self.overlaps}"


class Plan(msgspec.Struct, frozen=True):
    seed: int
    shape: ClusterShape
    steps: list[Step]
    snapshot_interval_s: float = 2.0
    replaces: bool = False  # whether to keep resizing and rolling out models meanwhile

    def scenario(self, load: Load, sandboxed: bool) -> Scenario:
        """There is no watchdog, so a node that is killed stays down until it is started again."""
        options = {k: v for k, v in msgspec.structs.asdict(self.shape).items() if v is not None}
        options["snapshot-interval"] = self.snapshot_interval_s
        return Scenario(
            load.clients,
            up=" ".join(["--no-watchdog", *(f"--{k} {v}" for k, v in options.items())]),
            faults=list(map(str, self.steps)),
            workload="witnessed",
            seed=self.seed,
            warm_up_s=4,
            rest_s=(1, 1),
            load=load,
            replaces=self.replaces,
            client_hosts=3 * sandboxed,
        )


def kinds_for(*, stragglers: bool, gray: bool, relays: int) -> list[str]:
    """Those that a run draws from, unless it is told which."""
    kinds = KINDS | (STRAGGLER_KINDS if stragglers else {}) | (GRAY_KINDS if gray else {})
    return [name for name, kind in kinds.items() if relays or not kind.needs_relays]


def draw(seed: int, count: int, kinds: list[str], relays: int = 0) -> Plan:
    """A plan of `count` faults, in which no kind comes again before all the others have."""
    rng = random.Random(seed)
    shape = ClusterShape(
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

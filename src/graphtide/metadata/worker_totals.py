"""The totals that a worker keeps of its connections, reads and windows, for its status."""

from dataclasses import dataclass
from typing import Literal, Self

import msgspec


@dataclass
class Traffic:
    """What a worker has exchanged with its peers, over all epochs."""

    rounds: int = 0
    sent_bytes: int = 0
    received_bytes: int = 0
    waited_s: float = 0.0  # spent with no thread at work, until a peer sent or took something
    moving_s: float = 0.0  # CPU time in sending and receiving, with TLS


Port = Literal["http", "reads", "relay", "exchange", "store", "loader", "log"]


@dataclass
class Connections:
    """Those of one port of one process."""

    clients: int = 0
    strangers: int = 0
    dropped_strangers: int = 0  # since the process started
    refused_clients: int = 0  # likewise


@dataclass
class ReadCounters:
    """Totals since the server started."""

    turns: int = 0
    reads: int = 0
    ids: int = 0
    stale_ids: int = 0
    expired_ids: int = 0  # not read, since their callers had given up
    busy_ids: int = 0  # answered with word that the worker is overloaded
    refusals: int = 0  # of connections


class CpuUse(msgspec.Struct):
    """How many cores went to each kind of work in the last few seconds, and which lacks some."""

    windows: float = 0.0
    reads: float = 0.0
    chores: float = 0.0  # snapshots, dumps, feeds and audits
    other: float = 0.0  # mostly fetching the log, and reads with `assuming`
    read_share: float = 1.0  # of each core, that reads may take now
    # Windows want all that they may have, as they also do near the rated load. Or reads queue.
    short: list[Literal["windows", "reads"]] = []


TRACES_SUBJECT, TRACED_S = "workers.windows", 10.0  # the answer: node, replica and those windows
REST, JOIN = "rest", "join"  # the phases between windows, and before the first


class PhaseTime(msgspec.Struct, gc=False):
    """Running, and waiting for a core, are summed over the dataflow's threads."""

    wall_s: float = 0.0
    cpu_s: float = 0.0
    core_wait_s: float = 0.0
    peer_wait_s: float = 0.0
    gathered_rows: float = 0.0  # neighbours' rows read from memory, which bound a window's speed
    moving_s: float = 0.0  # of `cpu_s`, as in `Traffic`

    @property
    def seconds(self) -> tuple[float, float, float, float]:
        return self.wall_s, self.cpu_s, self.core_wait_s, self.peer_wait_s

    def add_between(self, before: Self, after: Self) -> None:
        self.wall_s += after.wall_s - before.wall_s
        self.cpu_s += after.cpu_s - before.cpu_s
        self.core_wait_s += after.core_wait_s - before.core_wait_s
        self.peer_wait_s += after.peer_wait_s - before.peer_wait_s
        self.gathered_rows += after.gathered_rows - before.gathered_rows
        self.moving_s += after.moving_s - before.moving_s


class WindowTime(msgspec.Struct):
    """One window, by phase. A whole recovery counts as one."""

    ended_s: float  # Unix time
    wall_s: float
    stolen_s: float  # by the host, from all of the worker's CPUs together
    phases: dict[str, PhaseTime]

    @property
    def own_s(self) -> float:
        """How long it took, less what it waited for peers."""
        return self.wall_s - sum(each.peer_wait_s for each in self.phases.values())


class WindowTrace(msgspec.Struct, array_like=True):
    """As `WindowTime`, in few bytes: a worker tells of every window, if it is asked often."""

    position: int  # which is the same on all workers of a replica
    ended_s: float
    stolen_us: int
    phases_us: dict[str, list[int]]  # `PhaseTime.seconds`, and then `moving_s`


class PhaseRecord(msgspec.Struct):
    """What a worker has timed since it started. In both lists the last is the newest."""

    totals: dict[str, PhaseTime] = {}
    stolen_s: float = 0.0
    recent: list[WindowTime] = []  # the longest that ended in each of the last few seconds
    slow: list[WindowTime] = []
    slow_count: int = 0
    current: str = JOIN
    current_s: float = 0.0  # how long that phase has lasted so far

    @property
    def core_wait_s(self) -> float:
        return sum(each.core_wait_s for each in self.totals.values())

    @property
    def peer_wait_s(self) -> float:
        return sum(each.peer_wait_s for each in self.totals.values())

"""Giving up a resize or rollout whose command has died, where the cluster cannot go on beside it.

New replicas with snapshots of their own keep the log while they lack workers. Those with other
tables than the serving ones may keep rows of tables from being written. Only a command can remove
either, since it knows which nodes go with them. So the sequencer only makes them count for nothing.

That is one write to the topology, as a handover is, so one excludes the other. To take a paused
command for dead thus costs only its work.

A candidate with snapshots of its own keeps the log too, while it is down or far behind. It may, for
as long as the log has room. Then it is given up in the same way, so that no write is refused.
"""

import logging
from collections.abc import Mapping, Sequence

from graphtide.log.connection import Log
from graphtide.log.cuts import read_log_start
from graphtide.log.registry import Registry
from graphtide.metadata.topology import Topology, change_topology
from graphtide.snapshots.holds import HOLD_LIFE_S, Hold, replica_reader

LAPSING_SHARE = 2 / 3  # of the log's room. Snapshots have been asked for since half of that

logger = logging.getLogger(__name__)


class ReplacementWatch:
    """Waits as long as trimming does for absent workers. No I/O, and time is an argument."""

    def __init__(self, grace_s: float) -> None:
        self._grace_s = grace_s
        self._topology: Topology | None = None
        self._attended_s = 0.0

    def is_overdue(self, topology: Topology, answers: Sequence[Hold], now_s: float) -> bool:
        if topology != self._topology or not _is_in_the_way(topology, answers):
            self._topology, self._attended_s = topology, now_s
        # Replicas that name no command are from an earlier release, whose commands cannot be back.
        may_return = bool(topology.command) or not topology.in_state("joining")
        return now_s - self._attended_s > max(self._grace_s, HOLD_LIFE_S * may_return)


async def abandon(registry: Registry, overdue: Topology) -> None:
    """Does nothing if the topology has changed."""
    changed = await change_topology(
        registry, lambda old: old.abandoned() if old == overdue else old
    )
    if changed.is_abandoned:
        logger.warning("a resize or rollout has been given up, since its command is gone")


async def give_up_candidates(
    log: Log, topology: Topology, saved: Mapping[int, int], used_share: float
) -> None:
    """Those that keep a log full. `saved` is as `saved_positions` gives it."""
    if used_share >= LAPSING_SHARE:
        lapsed = without_laggards(topology, saved, (await read_log_start(log)).position)
        if lapsed != topology:
            await change_topology(Registry(log), lambda old: lapsed if old == topology else old)
            logger.warning("giving up a candidate, since the log has no room for what it lacks")


def without_laggards(topology: Topology, saved: Mapping[int, int], start: int) -> Topology:
    """Without the candidates that keep over half of what the serving replicas do not need."""
    middle = (start + saved.get(topology.serving[0].layout.number, 0)) // 2
    for first, *_ in topology.sets if middle > start else ():
        if first.name and saved.get(first.layout.number, middle) < middle:
            if first.state == "candidate":
                topology = topology.lapsing(first.name)
            elif first.state == "joining":
                topology = topology.abandoned()
    return topology


def _is_in_the_way(topology: Topology, answers: Sequence[Hold]) -> bool:
    heard = {(each.reader, each.part) for each in answers if each.reader}
    if topology.is_abandoned or (topology.command, 0) in heard:
        return False
    read = {each.layout for each in topology.readable}
    return any(
        replica.layout.tables not in {each.tables for each in read}
        or (replica_reader(replica.number), partition) not in heard
        for replica in topology.in_state("joining")
        if replica.layout not in read
        for partition in range(replica.workers)
    )

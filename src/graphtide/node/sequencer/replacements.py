"""Giving up a resize or rollout whose command has died, where the cluster cannot go on beside it.

New replicas with snapshots of their own keep the log while they lack workers. Replicas with other
tables than the serving ones keep rows of tables from being written. Only a command can remove
either, since it knows which nodes go with them. So the sequencer only makes them count for nothing.

That is one write to the topology, as a handover is, so one excludes the other. To take a paused
command for dead thus costs only its work.
"""

import logging
from collections.abc import Sequence

from graphtide.log.registry import Registry
from graphtide.metadata.topology import Topology, change_topology
from graphtide.snapshots.holds import HOLD_LIFE_S, Hold, replica_reader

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


def _is_in_the_way(topology: Topology, answers: Sequence[Hold]) -> bool:
    heard = {(each.reader, each.part) for each in answers if each.reader}
    if topology.is_abandoned or (topology.command, 0) in heard:
        return False
    return len({each.tables for each in topology.layouts}) > 1 or any(
        (replica_reader(replica.number), partition) not in heard
        for replica in topology.in_state("joining")
        if replica.layout != topology.serving[0].layout
        for partition in range(replica.workers)
    )

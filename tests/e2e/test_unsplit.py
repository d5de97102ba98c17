"""Vertices leave the split list of a real cluster, while both of its replicas take a stream."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from graphtide import Op, Updates
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.graph.vertex_cut import SplitList
from graphtide.log.connection import connect
from graphtide.log.registry import Registry
from graphtide.metadata.split_list import change_split_list
from graphtide.snapshots.catalogue import safe_position
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, Rig, open_rig

T = TypeVar("T")


def in_registry(rig: Rig, work: Callable[[Registry], Awaitable[T]]) -> T:
    async def run() -> T:
        access = resolve(rig.folder, None)
        log = await connect(access.urls, access.token)
        try:
            return await work(Registry(log))
        finally:
            await log.close()

    return asyncio.run(run())


def change_list(rig: Rig, change: Callable[[SplitList], SplitList]) -> SplitList:
    return in_registry(rig, lambda registry: change_split_list(registry, change))


def split_in_all(rig: Rig) -> int:
    return sum(node.worker.counters.split for node in local.status(rig.folder).nodes if node.worker)


def test_vertices_leave_both_replicas_and_the_snapshots_keep_their_edges(tmp_path: Path) -> None:
    with open_rig(tmp_path, replicas=2, snapshot_interval_s=2) as rig:
        rig.spared = IDS[:5]  # one that was removed would leave before it is told to
        with rig.streaming():
            change_list(rig, lambda listed: listed.with_vertices(IDS[:5]))
            eventually(lambda: split_in_all(rig) == 2 * 5)
            rig.spared = IDS[3:5]
            change_list(rig, lambda listed: listed.with_leaving(IDS[:3]))
            eventually(lambda: split_in_all(rig) == 2 * 2)
        rig.spared = IDS[:0]
        for vertex in IDS[3:5]:  # each gets new edges as it is removed, and so stays listed
            rig.write(Updates([Op.REMOVE_VERTEX] + [Op.ADD_EDGE] * 119, [vertex] * 120, IDS))
            for _ in range(10):
                rig.write()
        rig.check_all_is_there()
        assert rig.audit().findings == []
        rig.kill()
        local.up(rig.folder)
        rig.check_all_is_there()


def test_a_removed_vertex_leaves_the_registry_of_an_idle_cluster(tmp_path: Path) -> None:
    with open_rig(tmp_path, replicas=2, snapshot_interval_s=2) as rig:
        change_list(rig, lambda listed: listed.with_vertices(IDS[:2]))
        edge = Updates([Op.ADD_EDGE], IDS[:1], IDS[1:2])
        eventually(lambda: rig.write(edge) and split_in_all(rig) == 2 * 2)
        rig.write(Updates([Op.REMOVE_VERTEX], IDS[:1]))
        eventually(lambda: change_list(rig, lambda listed: listed).ids.tolist() == [IDS[1]])
        rig.check_all_is_there()
        assert rig.audit().findings == []
        rig.kill()
        local.up(rig.folder)
        rig.write(edge)
        rig.check_all_is_there()


def test_a_removal_outlasts_a_restart_from_a_later_snapshot(tmp_path: Path) -> None:
    """Another vertex is leaving meanwhile, so nothing but the snapshot hurries this one along."""
    with open_rig(tmp_path, snapshot_interval_s=2) as rig:
        change_list(rig, lambda listed: listed.with_vertices(IDS[:3]))
        edge = Updates([Op.ADD_EDGE], IDS[1:2], IDS[2:3])
        eventually(lambda: rig.write(edge) and split_in_all(rig) == 3)
        change_list(rig, lambda listed: listed.with_leaving(IDS[2:3]))
        time.sleep(3)  # by when worker 0 waits for that one's snapshots
        removed_at = rig.write(Updates([Op.REMOVE_VERTEX], IDS[:1]))
        eventually(lambda: rig.write(edge) and in_registry(rig, safe_position) >= removed_at)
        rig.kill()
        local.up(rig.folder)
        eventually(lambda: change_list(rig, lambda listed: listed).ids.tolist() == [IDS[1]])
        rig.check_all_is_there()
        assert rig.audit().findings == []

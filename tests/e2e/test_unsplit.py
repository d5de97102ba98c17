"""Vertices leave the split list of a real cluster, while both of its replicas take a stream."""

import asyncio
from collections.abc import Callable
from pathlib import Path

from graphtide import Op, Updates
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.graph.vertex_cut import SplitList
from graphtide.log.connection import connect
from graphtide.log.registry import Registry
from graphtide.metadata.split_list import change_split_list
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, Rig, open_rig


def change_list(rig: Rig, change: Callable[[SplitList], SplitList]) -> SplitList:
    async def run() -> SplitList:
        access = resolve(rig.folder, None)
        log = await connect(access.urls, access.token)
        try:
            return await change_split_list(Registry(log), change)
        finally:
            await log.close()

    return asyncio.run(run())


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

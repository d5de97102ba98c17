"""Vertices leave the split list of a real cluster, while both of its replicas take a stream."""

import asyncio
from collections.abc import Callable
from pathlib import Path

from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.graph.vertex_cut import SplitList
from graphtide.log.connection import connect
from graphtide.log.registry import Registry
from graphtide.metadata.split_list import change_split_list
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, Rig, open_rig


def change_list(rig: Rig, change: Callable[[SplitList], SplitList]) -> None:
    async def run() -> None:
        access = resolve(rig.folder, None)
        log = await connect(access.urls, access.token)
        try:
            await change_split_list(Registry(log), change)
        finally:
            await log.close()

    asyncio.run(run())


def split_in_all(rig: Rig) -> int:
    return sum(node.worker.counters.split for node in local.status(rig.folder).nodes if node.worker)


def test_vertices_leave_both_replicas_and_the_snapshots_keep_their_edges(tmp_path: Path) -> None:
    with open_rig(tmp_path, replicas=2, snapshot_interval_s=2) as rig:
        with rig.streaming():
            change_list(rig, lambda listed: listed.with_vertices(IDS[:5]))
            eventually(lambda: split_in_all(rig) == 2 * 5)
            change_list(rig, lambda listed: listed.with_leaving(IDS[:3]))
            eventually(lambda: split_in_all(rig) == 2 * 2)
        rig.check_all_is_there()
        assert rig.audit().findings == []
        rig.kill()
        local.up(rig.folder)
        rig.check_all_is_there()

"""Vertices leave the spread list of a real cluster, while both of its replicas take a stream."""

import asyncio
from collections.abc import Callable
from pathlib import Path

from graphtide.client.target import resolve
from graphtide.cluster import local
from graphtide.graph.spread import SpreadList
from graphtide.log.connection import connect
from graphtide.log.registry import Registry
from graphtide.log.spread import change_spread_list
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, Rig, open_rig


def change_list(rig: Rig, change: Callable[[SpreadList], SpreadList]) -> None:
    async def run() -> None:
        access = resolve(rig.folder, None)
        log = await connect(access.urls, access.token)
        try:
            await change_spread_list(Registry(log), change)
        finally:
            await log.close()

    asyncio.run(run())


def spread_in_all(rig: Rig) -> int:
    return sum(
        node.worker.counters.spread for node in local.status(rig.folder).nodes if node.worker
    )


def test_vertices_leave_both_replicas_and_the_snapshots_keep_their_edges(tmp_path: Path) -> None:
    with open_rig(tmp_path, replicas=2, snapshot_interval_s=2) as rig:
        with rig.streaming():
            change_list(rig, lambda listed: listed.with_vertices(IDS[:5]))
            eventually(lambda: spread_in_all(rig) == 2 * 5)
            change_list(rig, lambda listed: listed.with_leaving(IDS[:3]))
            eventually(lambda: spread_in_all(rig) == 2 * 2)
        rig.check_all_is_there()
        assert rig.audit().findings == []
        rig.kill()
        local.up(rig.folder)
        rig.check_all_is_there()

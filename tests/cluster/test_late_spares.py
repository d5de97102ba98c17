"""What a resize waits for while a new assignment moves, on a real log with made-up workers."""

import asyncio
import contextlib
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock

from graphtide.cluster import replacement
from graphtide.log.registry import Registry
from graphtide.log.rpc import answering
from graphtide.metadata.membership import Assignment, Member, set_member
from graphtide.metadata.topology import Design, change_topology
from graphtide.metadata.worker_status import STATUS_SUBJECT, WorkerStatus, encode_status
from tests.log.helpers import SCHEMA, found_cluster
from tests.log.rig import LogCluster


def member(node: str, host: str) -> Member:
    return Member(node, node, (host, 1), (host, 2))


def status(node: str, host: str, assignment: Assignment | None) -> WorkerStatus:
    fresh = {"serving": True, "stale": False, "room": 1}
    return WorkerStatus(
        node=node, pid=1, incarnation=node, host=host, assignment=assignment, **fresh
    )


def test_the_handover_waits_for_a_late_spare_and_does_not_count_the_worker_that_it_replaced(
    tmp_path: Path, monkeypatch
):
    monkeypatch.setattr(replacement, "_MOVE_PATIENCE_S", 120)
    monkeypatch.setattr(replacement, "_ANSWER_TIMEOUT_S", 4.0)  # for a busy machine
    monkeypatch.setattr(replacement, "count_unsafe", AsyncMock(return_value=0))
    statuses = [status("lodger", "old", Assignment(1, 0)), status("late", "free", None)]
    progress = replacement._Progress()

    async def comes_to(activity, handing_over):
        while activity not in progress.activity:
            assert not handing_over.done()
            await asyncio.sleep(0.01)

    async def run(cluster):
        async with asyncio.timeout(60), cluster.connected() as log:
            await found_cluster(log, SCHEMA)
            registry, design = Registry(log), Design(1, 1, "another", 4)
            topology = await change_topology(registry, lambda old: old.with_successors(design))
            await set_member(registry, 0, 0, member("serving", "old"), 0)
            revision = await set_member(registry, 1, 0, member("lodger", "old"), 0)
            command = replacement._Replacement(log, cluster.token, replacement.Spares(), progress)
            with contextlib.ExitStack() as stack:
                for each in statuses:
                    stack.enter_context(
                        answering(log, STATUS_SUBJECT, partial(encode_status, each))
                    )
                handing_over = asyncio.create_task(command._hand_over(topology))
                await comes_to("moving 1 new workers", handing_over)
                await set_member(registry, 1, 0, member("late", "free"), revision)
                await comes_to("0 assigned", handing_over)
                handing_over.cancel()

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(run(cluster))

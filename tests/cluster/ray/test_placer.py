"""The placer beside a real log, with a stand-in for Ray."""

import asyncio
from types import SimpleNamespace

import msgspec

from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local.options import Options
from graphtide.cluster.ray.actors import actor_name
from graphtide.cluster.ray.placement import Machine, PlacedWorker
from graphtide.cluster.ray.placer import Placer
from graphtide.log.nats.connection import address_of
from graphtide.log.rpc import answering
from graphtide.node.worker.config import Assignment
from graphtide.node.worker.status import STATUS_SUBJECT, WorkerStatus, encode_status
from graphtide.node.worker.stragglers.diagnosis import Fault
from tests.log.helpers import SCHEMA, found_cluster
from tests.log.rig import LogCluster


def test_a_worker_is_started_on_a_free_machine_when_another_straggles(tmp_path):
    running = {}
    ray = SimpleNamespace(
        machines=lambda: [Machine("bad", "id", cpus=1), Machine("free", "id", cpus=1)],
        actors=lambda: dict.fromkeys(running, "id"),
        start=lambda node, _: running.update({actor_name(node): node}),
        kill=lambda name, _: running.pop(name),
    )
    straggler = WorkerStatus(
        node="w", pid=1, incarnation="x", assignment=Assignment(0, 0), fault=Fault("cut off", True)
    )

    async def place(cluster):
        options, replace = Options(workers=1, cores=1), msgspec.structs.replace
        config = options.lay_out(range(options.node_count))
        nodes = zip(config.log_nodes, map(address_of, cluster.urls), strict=True)
        log_nodes = [replace(node, port=port) for node, (_, port) in nodes]
        config = replace(config, token=cluster.token, log_nodes=log_nodes)
        placer = Placer(ClusterFolder.at(tmp_path), config, ray)
        placer._pool.workers = [PlacedWorker("w", "bad", 0)]
        async with cluster.connected() as log:
            await found_cluster(log, SCHEMA, workers=1)
            with answering(log, STATUS_SUBJECT, lambda: encode_status(straggler)):
                placing = asyncio.create_task(placer.run())
                async with asyncio.timeout(60):
                    while len(running) < 2 and not placing.done():  # noqa: ASYNC110
                        await asyncio.sleep(0.05)

    with LogCluster(tmp_path / "log", sequencers=False) as cluster:
        asyncio.run(place(cluster))
    assert {node.host for node in running.values()} == {"bad", "free"}

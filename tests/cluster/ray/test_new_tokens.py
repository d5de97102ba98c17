"""`rotate-tokens` on a stand-in for Ray, which has left a machine whose node runs on."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from graphtide.cluster.config import load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.ray import actors
from graphtide.cluster.ray.placement import Machine, PlacedWorker, WorkerPool
from graphtide.cluster.ray.pool_file import save_pool
from graphtide.protocol.errors import ClusterError

LOG_HOST, WORKER_HOST = "127.0.0.1", "127.0.79.2"


@pytest.mark.parametrize("left", [LOG_HOST, WORKER_HOST])
@pytest.mark.parametrize("leaves_meanwhile", [False, True])
def test_tokens_change_only_if_all_nodes_are_stopped(tmp_path, monkeypatch, left, leaves_meanwhile):
    folder, options, pool = ClusterFolder.at(tmp_path), local.ClusterOptions(), WorkerPool()
    config = replace(options.lay_out(range(options.node_count)), ray="head")
    save_config(config, folder.config_file)
    pool.workers = [PlacedWorker("worker-0", WORKER_HOST, 0)]
    save_pool(folder, pool)

    def machines() -> list[Machine]:
        gone = {left} if ray.stop_all.called or not leaves_meanwhile else set()
        return [Machine(host, "id", cpus=1) for host in {LOG_HOST, WORKER_HOST} - gone]

    ray = Mock(machines=machines)
    monkeypatch.setattr(actors, "joined", lambda *_: nullcontext(ray))
    monkeypatch.setattr(local, "_up", lambda *_: pytest.fail("it has gone on"))
    with pytest.raises(ClusterError, match=f"cannot stop the nodes on {left}"):
        local.rotate_tokens(tmp_path)
    assert load_config(folder.config_file).token == config.token
    assert ray.stop_all.called == leaves_meanwhile

"""A real Ray whose machines give up on a lost head, as by default, but in 3 s and not 60."""

import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.cluster.ray.test_cluster import HEAD, MACHINES, running_ray
from tests.cluster.waiting import eventually, processes_naming
from tests.log.rig import free_ports

START_A_NODE = """
import sys, time
from pathlib import Path
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.ray.actors import joined
from graphtide.cluster.settings import NodeRole, NodeSettings
from graphtide.protocol.access import Access
from graphtide.protocol.certificates import new_admin_token

folder, access = ClusterFolder(Path(sys.argv[2])), Access((sys.argv[3],), new_admin_token(False))
with joined(sys.argv[1], folder, "headless") as cluster:
    node = NodeSettings(role=NodeRole.RELAY, name="relay-0", access=access)
    cluster.start(node, cluster.machines()[0])
    while not folder.run(node.name).output.exists():
        time.sleep(0.1)
"""


@pytest.mark.timeout(60)
@pytest.mark.xfail(reason="journal/bugs/known_k31_ray_kills_nodes_without_its_head.md")
def test_a_node_outlives_the_head_of_a_ray_that_does_not_wait_for_it(tmp_path: Path) -> None:
    folder, absent_log = tmp_path / "cluster", f"nats://127.0.0.1:{free_ports(1)[0]}"
    with running_ray(MACHINES[0], head_patience_s=3) as ray:
        command = [sys.executable, "-c", START_A_NODE, ray.address, folder, absent_log]
        subprocess.run(command, check=True)
        eventually(lambda: processes_naming(folder))
        ray.kill(HEAD)
        for _ in range(25):
            time.sleep(1)
            assert processes_naming(folder), "the node has died"

"""A real Ray whose machines give up on a lost head, as by default, but in 3 s and not 60."""

import subprocess
import sys
from pathlib import Path

from graphtide.cluster.layout import ClusterFolder
from graphtide.protocol.tokens import new_token
from graphtide.system.locks import claimant
from tests.cluster.ray.test_cluster import HEAD, MACHINES, PATIENCE_S, running_ray
from tests.cluster.waiting import eventually, processes_naming
from tests.log.rig import free_ports

DRIVER = """
import sys
from pathlib import Path
import ray
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.ray.actors import _actor, _count_late, joined
from graphtide.cluster.settings import NodeRole, NodeSettings
from graphtide.protocol.access import Access

address, folder, log, token, command = sys.argv[1:]
with joined(address, ClusterFolder(Path(folder)), "headless") as cluster:
    [machine] = cluster.machines()
    if command == "down":
        cluster.kill("relay-0", machine.ray_id)  # so that only a sweep can find the node
        cluster.stop_all()
    elif command == "watch":
        print("joined", flush=True)
        cluster.watch_head()
    else:
        access = Access([log], token)
        node = NodeSettings(role=NodeRole.RELAY, name="relay-0", access=access, host=machine.host)
        cluster.start(node, machine)
        ray.get(_actor(node.name, machine.ray_id).__ray_ready__.remote())
        assert not _count_late([cluster.sweep(machine.ray_id).wait.remote()], 180)
"""


def test_a_node_outlives_the_head_of_a_ray_that_does_not_wait_for_it(tmp_path: Path) -> None:
    folder, absent_log = tmp_path / "cluster", f"nats://127.0.0.1:{free_ports(1)[0]}"
    claim, token = ClusterFolder(folder).run("relay-0").claim, new_token()

    def driver(command: str) -> list[str]:
        return [sys.executable, "-c", DRIVER, ray.address, str(folder), absent_log, token, command]

    def drive(command: str) -> None:
        subprocess.run(driver(command), check=True)

    with running_ray(MACHINES[0], head_patience_s=3) as ray:
        drive("up")
        supervisor = eventually(lambda: claimant(claim))
        with subprocess.Popen(driver("watch"), stdout=subprocess.PIPE) as placer:
            try:
                assert placer.stdout.readline()
                ray.kill(HEAD)
                assert placer.wait(PATIENCE_S), "it must end, or it would never join the next Ray"
            finally:
                placer.kill()
        eventually(lambda: ray.has_ended(MACHINES[0]), PATIENCE_S)
        assert claimant(claim) == supervisor, "the node has died"
        ray.forget()
        ray.start(HEAD, MACHINES[0])
        drive("up")
        assert claimant(claim) == supervisor, "the next Ray has not adopted the node"
        drive("down")
        eventually(lambda: not processes_naming(folder))

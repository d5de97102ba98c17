"""Numbers that the network alters between workers, in a way that TCP cannot see."""

import time
from pathlib import Path

import numpy as np

from graphtide_lab.faults.cluster import workers
from graphtide_lab.faults.network import Network, between
from graphtide_lab.faults.of_links import MARK, Harm, harmed
from tests.black_box.clusters import Cluster, running, sandboxed

WORKERS = ["worker-0", "worker-1"]
ROWS = np.tile(np.frombuffer(MARK, np.float32), (200, 4))
TWINS, VICTIMS = 1000 + np.arange(200), 2000 + np.arange(200)


@sandboxed
def test_they_reach_no_answer(tmp_path: Path) -> None:
    network = Network(["log-0", "log-1", "log-2", *WORKERS], mtu=9000)
    places = {node: network.placement(node) for node in network.hosts}
    hosts = [f"--host={node}={place.host}" for node, place in places.items()]
    prefixes = [f"--prefix={node}={' '.join(place.prefix)}" for node, place in places.items()]
    with running(tmp_path / "cluster", "--workers", 2, "--plaintext", *hosts, *prefixes) as cluster:
        alter_updates(cluster, network)


def alter_updates(cluster: Cluster, network: Network) -> None:
    """The twins got the same features before the harm."""
    right = cluster.client.read(TWINS, at_least=cluster.client.set_features(TWINS, ROWS)).embeddings
    blank = cluster.client.read(VICTIMS).embeddings
    links = between(WORKERS[:1], WORKERS[1:])
    with harmed(network, links, Harm(garbled=1, is_aimed=True)):
        position, until = cluster.client.set_features(VICTIMS, ROWS), time.monotonic() + 8
        while time.monotonic() < until:
            found = cluster.client.read(VICTIMS)
            is_new = (found.positions >= position)[:, None]
            assert (found.embeddings == np.where(is_new, right, blank)).all()
            time.sleep(0.02)
        assert (found.stale | (found.positions >= position)).all()
    assert (cluster.client.read(VICTIMS, at_least=position).embeddings == right).all()
    time.sleep(3)
    named = [
        each["node"]
        for each in workers(cluster.status())
        if each["counters"]["checksum_mismatches"]
    ]
    said = cluster.succeed("status")
    assert named, "nothing was altered, so this shows nothing"
    assert "degraded" in said and all(f"{name} has failed" in said for name in named), said

"""Numbers that change on their way between workers.

It needs root. The network alters them in a way that TCP cannot see.
"""

import time

import numpy as np

from graphtide import Client
from graphtide_lab.checkers.trials import site
from graphtide_lab.checkers.trials.site import ok, status, trial
from graphtide_lab.faults.cluster import workers
from graphtide_lab.faults.network import Network, between
from graphtide_lab.faults.of_links import MARK, Harm, harmed

WORKERS = ["worker-0", "worker-1"]
ROWS = np.tile(np.frombuffer(MARK, np.float32), (200, 4))
TWINS, VICTIMS = 1000 + np.arange(200), 2000 + np.arange(200)


@trial
def altered_updates_reach_no_answer(c: Client) -> None:
    """The twins got the same features before the harm."""
    right = c.read(TWINS, at_least=c.set_features(TWINS, ROWS)).embeddings
    blank = c.read(VICTIMS).embeddings
    links = between(WORKERS[:1], WORKERS[1:])
    with harmed(NETWORK, links, Harm(garbled=1, is_aimed=True)):
        position, until = c.set_features(VICTIMS, ROWS), time.monotonic() + 8
        while time.monotonic() < until:
            found = c.read(VICTIMS)
            is_new = (found.positions >= position)[:, None]
            assert (found.embeddings == np.where(is_new, right, blank)).all()
            time.sleep(0.02)
        assert (found.stale | (found.positions >= position)).all()
        print("    marked:", found.stale.sum(), "behind:", (found.positions < position).sum())
    assert (c.read(VICTIMS, at_least=position).embeddings == right).all()
    time.sleep(3)
    named = [each["node"] for each in workers(status()) if each["counters"]["checksum_mismatches"]]
    said = ok("status")
    assert named, "nothing was altered, so this shows nothing"
    assert "degraded" in said and all(f"{name} has failed" in said for name in named), said


if __name__ == "__main__":
    NETWORK = Network(["log-0", "log-1", "log-2", *WORKERS], mtu=9000)
    places = {node: NETWORK.placement(node) for node in NETWORK.hosts}
    hosts = [f"--host={node}={place.host}" for node, place in places.items()]
    prefixes = [f"--prefix={node}={' '.join(place.prefix)}" for node, place in places.items()]
    site.main("--plaintext", *hosts, *prefixes)

"""Numbers that change on their way between workers: python -m checks.strict.altered

It needs root. The network alters them in a way that TCP cannot see.
"""

import time

import numpy as np

from checks.independent import network
from checks.strict import sheet
from checks.strict.sheet import ok, status

WORKERS = ["worker-0", "worker-1"]
ROWS = np.tile(np.frombuffer(network.MARK, np.float32), (200, 4))
TWINS, VICTIMS = 1000 + np.arange(200), 2000 + np.arange(200)


def altered_updates_reach_no_answer(c):
    """The twins got the same features before the harm."""
    right = c.read(TWINS, at_least=c.set_features(TWINS, ROWS)).embeddings
    blank = c.read(VICTIMS).embeddings
    links = network.between(WORKERS[:1], WORKERS[1:], "both")
    with NETWORK.harmed(links, network.Harm(0, 0, garbled=1, is_aimed=1)):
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
    workers = [node["worker"] for node in status()["nodes"] if node["worker"]]
    named = [each["node"] for each in workers if each["counters"]["checksum_mismatches"]]
    said = ok("status")
    assert named, "nothing was altered, so this shows nothing"
    assert "degraded" in said and all(f"{name} has failed" in said for name in named), said


if __name__ == "__main__":
    network.isolate()
    NETWORK = network.Network(["log-0", "log-1", "log-2", *WORKERS])
    sheet.main([altered_updates_reach_no_answer], *NETWORK.options())

"""Numbers that change on their way between workers: python -m checks.strict.altered

It needs root. The network alters them in a way that TCP cannot see.
"""

import time

import numpy as np

from checks.independent import network
from checks.strict import sheet
from checks.strict.sheet import cli, ok, status

WORKERS = ["worker-0", "worker-1"]
ROWS = np.tile(np.frombuffer(network.MARK, np.float32), (200, 4))
TWINS, VICTIMS, MANY = 1000 + np.arange(200), 2000 + np.arange(200), 10_000 + np.arange(20_000)


def kinds_of_row(c, ids):
    return len(np.unique(c.read(ids).embeddings, axis=0))


def altering(**harm):
    links = network.between(WORKERS[:1], WORKERS[1:], "both")
    return NETWORK.harmed(links, network.Harm(0, 0, **harm))


def altered_updates_reach_no_answer(c):
    """The twins got the same features before the harm."""
    right = c.read(TWINS, at_least=c.set_features(TWINS, ROWS)).embeddings
    blank = c.read(VICTIMS).embeddings
    with altering(garbled=1, is_aimed=1):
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
    print(said)
    assert named, "nothing was altered, so this shows nothing"
    assert "degraded" in said


def verify_finds_a_wrong_mirror(c):
    """A small update to a hub makes workers send each other many rows, which no checksum covers.

    Each of its followers has one friend, and all friends should be alike.
    """
    c.add_edges(MANY, 0 * MANY + 7), c.add_edges(MANY, MANY + len(MANY))
    ok("verify")
    for _ in range(20):
        row = np.random.default_rng().normal(size=(1, 16))
        with altering(over_bytes=4000, garbled=0.5):
            position = c.set_features([7], row)
            time.sleep(2)
        c.read(MANY, at_least=position)
        if kinds_of_row(c, MANY + len(MANY)) > 1:
            break
    else:
        raise AssertionError("nothing was altered, so this shows nothing")
    done = cli("verify")
    print(done.stdout, done.stderr)
    assert done.returncode == 1
    time.sleep(5)
    assert kinds_of_row(c, MANY + len(MANY)) == 1
    ok("verify")


if __name__ == "__main__":
    network.isolate()
    NETWORK = network.Network(["log-0", "log-1", "log-2", *WORKERS])
    sheet.main([altered_updates_reach_no_answer, verify_finds_a_wrong_mirror], *NETWORK.options())

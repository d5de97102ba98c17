"""A named writer is idle for a real hour."""

import time

import graphtide
from graphtide import Client
from graphtide_lab.checkers.trials import site
from graphtide_lab.checkers.trials.site import copies, edge, trial


@trial
def idle_writer_keeps_64(c: Client) -> None:
    """An older pair may be refused or recognised, and is never applied again."""
    positions = [c.write(edge(30, n), writer="idle", sequence=n) for n in range(200)]
    for _ in range(364):
        time.sleep(10)
        c.add_edges([], [])
    for n in range(136, 200):
        assert c.write(edge(30, n), writer="idle", sequence=n) == positions[n]
    try:
        assert c.write(edge(30, 0), writer="idle", sequence=0) == positions[0]
        print("    the oldest pair was still known")
    except graphtide.InvalidInput as error:
        print("   ", error)
    assert copies(30) == list(range(200))


if __name__ == "__main__":
    site.main("--workers", 1)

"""One vertex grows until it is refused.

It takes three minutes, and has run within 20 GiB of memory.
"""

import time

import numpy as np

import graphtide
from graphtide import Client
from graphtide_lab.checkers.trials import site
from graphtide_lab.checkers.trials.site import raises, trial

_BOUND, _BATCH = 80_000_000, 400_000


def edges(first: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Each neighbour has an edge of every kind, so that there are few vertices."""
    number = first + np.arange(_BATCH)
    return 0 * number, 1 + (number >> 8), number & 255


@trial
def neighbours_are_bounded(c: Client) -> None:
    saved, began = 0, time.monotonic()
    while True:
        try:
            position = c.add_edges(*edges(saved), timeout=120)
            saved += _BATCH
        except graphtide.Overloaded as error:
            print(f"    {time.monotonic() - began:.0f} s, {saved:,} edges: {error}", flush=True)
            if "neighbours" in str(error):
                break
        assert saved <= _BOUND, "it took more than 80% of 100M"
    assert saved >= 0.95 * _BOUND
    c.read([0], at_least=position, timeout=120)
    raises(graphtide.Overloaded, c.add_edges, *edges(saved))
    for first in range(0, 10 * _BATCH, _BATCH):
        position = c.remove_edges(*edges(first))
    c.read([0], at_least=position, timeout=120)
    time.sleep(10)
    c.add_edges(*edges(0))


if __name__ == "__main__":
    options = "--workers", 1, "--cores", 2, "--memory-limit", "64GiB"
    site.main(*options)

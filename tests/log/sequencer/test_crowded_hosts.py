"""The sequencer, when windows are long for want of one machine's core, whatever they hold."""

import random

import pytest

from tests.log.sequencer.test_pacing import Replica, linear, run

BYTES_PER_S = 2e7  # that a replica applies


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/crowded_hosts_get_writes_refused.md"
)
def test_writes_are_not_refused_for_stalls_that_they_do_not_cause():
    def replica(seed: int) -> Replica:
        rng, cost = random.Random(seed), linear(BYTES_PER_S, 0.3)
        return Replica(lambda *window: cost(*window) + rng.expovariate(1))

    assert not run(lambda _: BYTES_PER_S / 50, replica(1), replica(2), cores=240).refused_s

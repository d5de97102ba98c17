"""Times, expiry and op 4 in the simulator, against the oracle at every position."""

from collections import Counter
from dataclasses import replace
from datetime import timedelta

import msgspec
import pytest

from graphtide import Keep
from graphtide.dataflow.budget import Budget
from graphtide.dataflow.exchange import large_batches
from graphtide.dataflow.exchange.checksums import ChecksumMismatch
from graphtide.dataflow.exchange.routing import Router
from graphtide.graph.records import CLOCK, TIME
from graphtide.graph.retention.expiry import Expiry
from graphtide.protocol.schema import KeepRule
from graphtide_lab.runners.simulator.times import WITHIN_MS
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation, run_trial
from tests.dataflow.test_checksums import plant
from tests.dataflow.test_repartition import resize
from tests.dataflow.test_simulated import DELTAS_ONLY, unsplitting
from tests.programs import FAMILIES, sage

KEEP = Keep(within=timedelta(milliseconds=WITHIN_MS))
SEEDS = [seed for seed in range(24) if Setup.draw(seed).workers <= 5]


def keeping(program, **changes):
    """Its types of edge last for different times, and one for ever."""
    limits = (WITHIN_MS, WITHIN_MS // 2, 0, 2 * WITHIN_MS)
    rules = tuple(KeepRule(limits[at % 4]) for at in range(len(program.edge_types) or 1))
    return msgspec.structs.replace(program, keep=rules, **changes)


TYPED = keeping(FAMILIES["typed weighted"]())
UNDIRECTED = keeping(sage(), conventions=(("edges", "undirected"),))


@pytest.mark.slow
def test_edges_expire_exactly_amid_crashes():
    events = sum((run_trial(seed, keep=KEEP) for seed in SEEDS), Counter())
    for name in ("crashes", "deltas", "split", "images in slices", "expired_edges"):
        assert events[name] > 0, name


@pytest.mark.slow
@pytest.mark.parametrize("program", [TYPED, UNDIRECTED], ids=["typed", "undirected"])
def test_also_with_types_and_attributes_and_in_either_order(program):
    assert sum(run_trial(seed, program=program)["expired_edges"] for seed in SEEDS[:8]) > 0


@pytest.mark.slow
@pytest.mark.parametrize("program", [None, FAMILIES["typed weighted"]()], ids=["plain", "typed"])
def test_edges_are_cleared_without_keep(program):
    for seed in SEEDS[:5]:
        Trial(seed, replace(Setup.draw(seed), clears=True, program=program)).run()


@pytest.mark.slow
def test_times_and_the_clock_outlast_a_resize():
    for seed in range(8):
        resize(seed, unsplits=seed >= 6, program=(TYPED, UNDIRECTED)[seed % 2])


@pytest.mark.slow
def test_times_go_back_to_the_owner_of_a_vertex_that_leaves_the_split_list():
    events = Counter()
    for seed in range(300, 304):
        trial = Trial(seed, replace(unsplitting(seed), keep=KEEP, cores=1))
        trial.run()
        events += trial.events
    assert events["unsplit"] > 0


def test_a_batch_that_is_too_large_to_route_travels_with_its_clock(monkeypatch):
    monkeypatch.setattr(large_batches, "SLICE_BYTES", 2000)
    tuning = DELTAS_ONLY.tuning._replace(budget=Budget(size_bytes=2000))
    Trial(1, replace(DELTAS_ONLY, batches=20, keep=KEEP, tuning=tuning)).run()


@pytest.mark.parametrize("column", [TIME, CLOCK])
def test_a_time_that_changes_on_its_way_fails_the_checksum(monkeypatch, column):
    def changing(hold, router, records, *rest):
        records[-1:, column] = 12345
        hold(router, records, *rest)

    plant(monkeypatch, Router, "hold", changing)
    with pytest.raises(Violation) as raised:
        Trial(1, replace(DELTAS_ONLY, keep=KEEP)).run()
    assert isinstance(raised.value.__cause__, ChecksumMismatch)


@pytest.mark.parametrize("error_ms", [-1, 1])
def test_the_trials_notice_expiry_that_is_a_millisecond_off(monkeypatch, error_ms):
    plant(monkeypatch, Expiry, "due", lambda due, expiry, clock: due(expiry, clock + error_ms))
    with pytest.raises(Violation, match="wrong at position"):
        Trial(1, replace(DELTAS_ONLY, batches=20, keep=KEEP)).run()

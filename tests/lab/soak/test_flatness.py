"""Each kind of growth is planted in the record of a good hour, and must be found."""

import math

import pytest

from graphtide_lab.checkers.flatness import conditions
from graphtide_lab.faults.outages import Outage
from graphtide_lab.runners.bench.figures import Recovery
from graphtide_lab.runners.bench.histogram import Percentiles
from graphtide_lab.runners.soak.periods import Held, Period
from graphtide_lab.workloads.choices import Blow, Victim


def hour(arrivals=0):
    """Nothing grows but the graph, by so many vertices a minute."""
    return [minute(60 * nth, 1_000_000 + arrivals * nth) for nth in range(60)]


def minute(start, vertices):
    memory = {"worker-0/worker": 1_600, "worker-1/worker": 1_600, "log-0/sequencer": 60}
    counts = dict.fromkeys(memory, 20)
    held = Held(memory, counts.copy(), counts.copy(), {"log-0": 2_000, "log-1": 2_000}, 2_500)
    outage = Outage(Victim.WORKER, Blow.KILL, "worker-1", [], start + 5, start + 10, start + 20)
    recovery = Recovery(0.1, 8.0, Percentiles(1, 2, 3))
    return Period(
        start, start + 60, vertices, held, Percentiles(300, 900, 9_000), 0, outage, recovery
    )


def unmet(periods):
    return [each.name for each in conditions(periods) if not each.is_met]


@pytest.mark.parametrize(
    ("gauge", "name", "each_minute"),
    [
        ("memory_mib", "worker-0/worker", 6),
        ("memory_mib", "log-0/sequencer", 1),  # which the sum of all would hide
        ("disk_mib", "log-1", 7),
        ("descriptors", "worker-1/worker", 0.3),
        ("threads", "log-0/sequencer", 0.3),
    ],
)
def test_a_leak_is_found_and_named(gauge, name, each_minute):
    periods = hour()
    assert unmet(periods) == []
    for nth, period in enumerate(periods):
        getattr(period.held, gauge)[name] += nth * each_minute
    [found] = unmet(periods)
    assert name in found


def test_only_memory_and_disk_may_grow_with_the_graph():
    periods = hour(arrivals=20_000)
    for period in periods:
        for values in (period.held.memory_mib, period.held.disk_mib, period.held.descriptors):
            values.update({name: value * period.vertices / 1e6 for name, value in values.items()})
    [found] = unmet(periods)
    assert found.startswith("descriptors")


def test_settling_and_single_peaks_are_not_growth():
    periods = hour()
    for period in periods[:5]:
        period.held.memory_mib["worker-0/worker"] = 500
    periods[-1].held.disk_mib["log-0"] = 4_000
    assert unmet(periods) == []


def test_a_growing_lag_is_found():
    periods = hour()
    for nth, period in enumerate(periods):
        period.send_to_visible.p50 += 7 * nth
    assert unmet(periods) == ["growth of the lag, s"]


def test_one_slow_recovery_is_found_even_while_settling():
    periods = hour()
    periods[1].recovery.fresh_again_s = 31
    assert unmet(periods) == ["fresh again after, at worst, s"]


@pytest.mark.parametrize("healthy", [31 * 60 + 1, math.inf])
def test_a_fault_that_outlasts_its_period_is_found(healthy):
    periods = hour()
    periods[30].outage.healthy = healthy
    assert unmet(periods) == ["periods that ended unhealthy"]


def test_a_fault_that_was_left_out_is_found():
    periods = hour()
    periods[-1].outage = periods[-1].recovery = None
    assert "periods that ended unhealthy" in unmet(periods)

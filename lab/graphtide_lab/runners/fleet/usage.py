"""What the machines of one kind used during a run, from their meters' samples.

Meters and load machines are lined up by their wall clocks, which need agree only to a fraction of
a second. No promise is judged from anything here.
"""

from collections.abc import Callable

import msgspec
import numpy as np

from graphtide.protocol.arrays import Float64s
from graphtide_lab.runners.bench.figures import MIB
from graphtide_lab.runners.fleet.meter import Sample
from graphtide_lab.workloads.scenario import Scenario


class Usage(msgspec.Struct):
    """Means over the measured time and over the machines, unless the name says otherwise."""

    machines: int
    cores_each: int
    busy_cores: float
    busiest_cores: float
    stolen_cores: float
    cores_by_program: dict[str, float]
    sent_mb_s: float
    received_mb_s: float
    packets_per_second: float
    repeated_segments_per_second: float
    context_switches_per_second: float
    peak_mib: int  # of any one machine, at any second of the run
    memory_growth: float  # all machines' peak in the last third, over their peak until then
    busy_cores_by_second: list[float]
    busiest_cores_by_second: list[float]


def usage(scenario: Scenario, began: float, machines: list[list[Sample]]) -> Usage:
    """`machines` has each one's samples, and the run `began` at that Unix time."""
    times = began + np.arange(int(scenario.total_seconds) + 1)
    measured = slice(round(scenario.warm_up_seconds), round(scenario.measured_until))

    def at_each_second(figure: Callable[[Sample], float]) -> Float64s:
        series = (([each.time for each in own], list(map(figure, own))) for own in machines)
        return np.array([np.interp(times, *points) for points in series])

    def mean_rate(total: Callable[[Sample], float]) -> float:
        return round(float(np.diff(at_each_second(total))[:, measured].mean()), 3)

    def cores_of(program: str) -> float:
        return mean_rate(lambda sample: sample.cpu_s.get(program, 0.0))

    busy = np.diff(at_each_second(lambda sample: sample.busy_s))
    memory = at_each_second(lambda sample: sample.used_bytes)
    together = memory.sum(axis=0)[measured]
    last_third = max(1, len(together) * 2 // 3)
    programs = sorted({name for samples in machines for name in samples[-1].cpu_s})
    return Usage(
        machines=len(machines),
        cores_each=max(samples[0].cores for samples in machines),
        busy_cores=mean_rate(lambda sample: sample.busy_s),
        busiest_cores=round(float(busy[:, measured].mean(axis=1).max()), 3),
        stolen_cores=mean_rate(lambda sample: sample.stolen_s),
        cores_by_program={name: cores for name in programs if (cores := cores_of(name))},
        sent_mb_s=mean_rate(lambda sample: sample.sent_bytes / 1e6),
        received_mb_s=mean_rate(lambda sample: sample.received_bytes / 1e6),
        packets_per_second=mean_rate(lambda sample: sample.packets),
        repeated_segments_per_second=mean_rate(lambda sample: sample.repeated_segments),
        context_switches_per_second=mean_rate(lambda sample: sample.context_switches),
        peak_mib=round(memory.max() / MIB),
        memory_growth=round(float(together.max() / together[:last_third].max()), 3),
        busy_cores_by_second=busy.mean(axis=0).round(2).tolist(),
        busiest_cores_by_second=busy.max(axis=0).round(2).tolist(),
    )

"""A soak's record: for each period, what the servers held, and how they came through its fault."""

import math
from collections.abc import Mapping
from statistics import median

import msgspec

from graphtide_lab.faults.outages import Outage
from graphtide_lab.runners.bench import figures
from graphtide_lab.runners.bench.figures import MIB, Recovery
from graphtide_lab.runners.bench.histogram import Percentiles
from graphtide_lab.runners.bench.meter import Program, Reading
from graphtide_lab.runners.bench.records import Recording, Table
from graphtide_lab.runners.bench.tally import Tally, total
from graphtide_lab.workloads.scenario import TICKS_PER_SECOND, Scenario


class Held(msgspec.Struct):
    """Medians of a reading each second, so a fault or a snapshot does not move them."""

    memory_mib: dict[str, float]  # by program
    descriptors: dict[str, float]  # likewise
    threads: dict[str, float]  # likewise
    disk_mib: dict[str, float]  # by node
    fullest_disk_mib: float  # not a median: the most that any node had at any reading


class Period(msgspec.Struct):
    start: int  # second
    end: int
    vertices: int  # that had arrived by its middle
    held: Held
    send_to_visible: Percentiles
    refused_writes: int
    outage: Outage | None  # none if the cluster never became healthy after an earlier one
    recovery: Recovery | None

    @property
    def fresh_again_s(self) -> float:
        return self.recovery.fresh_again_s if self.recovery else math.inf

    @property
    def ends_healthy(self) -> bool:
        return self.outage is not None and self.outage.healthy <= self.end


def periods(
    scenario: Scenario,
    starts: range,
    recording: Recording,
    tallies: list[Tally],
    readings: list[Reading],
    outages: list[Outage],
) -> list[Period]:
    """There is a tally and a reading for each second of the run.

    Any stale read between one fault and the next counts against the first one's recovery.
    """
    untils = [outage.began for outage in outages[1:]] + [math.inf]
    found = []
    for nth, start in enumerate(starts):
        end, outage, recovery = start + starts.step, None, None
        if nth < len(outages):
            outage = outages[nth]
            recovery = figures.recovery(scenario, _between(recording, start, untils[nth]), outage)
        served, held = total(tallies[start:end]), _held(readings[start:end])
        vertices = scenario.population((start + end) * TICKS_PER_SECOND // 2)
        lag, refused = served.send_to_visible.percentiles(), served.refused_writes
        found.append(Period(start, end, vertices, held, lag, refused, outage, recovery))
    return found


def _between(recording: Recording, start: float, end: float) -> Recording:
    """What began after `start`, and was over before `end`."""

    def part(table: Table) -> Table:
        return table.compress((start <= table["due"]) & (table["ended"] < end))

    return recording._replace(
        writes=part(recording.writes), reads=part(recording.reads), probes=part(recording.probes)
    )


def _held(readings: list[Reading]) -> Held:
    disks = [reading.disk_bytes for reading in readings]
    return Held(
        memory_mib=_medians([_named(reading.resident_bytes) for reading in readings], MIB),
        descriptors=_medians([_named(reading.descriptors) for reading in readings]),
        threads=_medians([_named(reading.threads) for reading in readings]),
        disk_mib=_medians(disks, MIB),
        fullest_disk_mib=round(max(max(each.values()) for each in disks) / MIB),
    )


def _named(values: Mapping[Program, int]) -> dict[str, int]:
    return {f"{program.node}/{program.role}": value for program, value in values.items()}


def _medians(readings: list[dict[str, int]], unit: int = 1) -> dict[str, float]:
    """Of the seconds in which there was any."""
    names = sorted({name for each in readings for name, value in each.items() if value})
    return {
        name: round(median(each[name] for each in readings if each.get(name)) / unit, 1)
        for name in names
    }

"""A run's folder and record, with what several rules need of them, and the list of rules."""

import hashlib
import json
import re
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from graphtide_lab.checkers.black_box.graph import Graph
from graphtide_lab.checkers.black_box.record import Answer, FailedRead, Note, Read, Record
from graphtide_lab.checkers.black_box.timed_graph import (
    NEVER,
    Clocks,
    History,
    TimedGraph,
    history_of,
    within_ms,
)
from graphtide_lab.faults.scenarios import Scenario
from graphtide_lab.workloads.checked import WORKLOADS

RECOVERY_LIMIT_S = 60.0


class Episode(NamedTuple):
    """A fault, and the time until the next."""

    fault: str
    start: float
    began: float
    over: float
    whole: float
    write_gap_limit_s: float
    until: float


class Case:
    def __init__(self, folder: Path, record: Record | None = None) -> None:
        self.folder, self.scenario = folder, Scenario.load_from(folder)
        self.record = record = record or Record.load(folder)
        self.workload = WORKLOADS[self.scenario.workload](self.scenario.widths[0])
        self.figures: dict[str, object] = {}  # that rules find along the way
        self.vertex_count = max(self.workload.vertex_count, record.vertex_count())
        self.models = {model_name(path): path for path in folder.glob("*.safetensors")}
        self._notes = sorted(record.notes, key=lambda note: note.ended)
        latest_first = sorted(record.answers, key=lambda answer: -answer.ended)
        self.saved = {each.key: each for each in latest_first if each.outcome == "saved"}
        # When each batch was first acknowledged, and the highest position that was by then.
        acknowledged = sorted((answer.ended, answer.position) for answer in self.saved.values())
        self.times = np.array([-np.inf, *(ended for ended, _ in acknowledged)])
        self.highest = np.maximum.accumulate([0, *(position for _, position in acknowledged)])
        log = [(self.saved[k].position, batch) for k, batch, _ in record.sent if k in self.saved]
        self.log = [(0, self.workload.loaded(folder / "graph")), *sorted(log, key=lambda e: e[0])]

    def graph(self) -> Graph:
        """The acknowledged batches, ready to be replayed."""
        if self.scenario.keep:
            return self.timed_graph()
        return Graph(self.log, self.vertex_count, self.workload.undirected_kinds)

    def timed_graph(self) -> TimedGraph:
        return TimedGraph(
            self.log, self.vertex_count, self.scenario.keep, self.clocks, self._history
        )

    def backup(self, name: str) -> Graph:
        log, count = [(0, self.workload.read_graph(self.folder / name))], self.vertex_count
        graph = Graph(log, count)
        if self.scenario.keep:
            graph = TimedGraph(log, count, {}, Clocks({}), history_of(log, Clocks({}), NEVER))
        graph.advance(0)
        return graph

    def about_backup(self, name: str) -> dict[str, int]:
        return dict(json.loads((self.folder / name / "backup.json").read_text()))

    @cached_property
    def clock_readings(self) -> dict[tuple[int, int], float]:
        """When each pair of a position and a clock was first seen."""
        seen: list[Any] = [
            (note.ended, *map(int, note.text.split())) for note in self.noted("stamp")
        ]
        for read in self.record.reads:
            if read.clocks is not None:
                pairs = set(zip(read.positions.tolist(), read.clocks.tolist(), strict=True))
                seen += [(read.ended, *pair) for pair in pairs]
        for path in self.folder.glob("backup*/**/backup.json"):
            about = self.about_backup(str(path.parent.relative_to(self.folder)))
            seen.append((np.inf, about["position"], about["clock_ms"]))
        return {(position, clock): at for at, position, clock in sorted(seen, reverse=True)}

    @cached_property
    def clocks(self) -> Clocks:
        return Clocks(dict(self.clock_readings.keys()))

    @cached_property
    def _history(self) -> History:
        return history_of(self.log, self.clocks, within_ms(self.scenario.keep))

    def wall_ms(self, time: float) -> float:
        """What this machine's wall clock showed at a time of the record."""
        return float(np.round(1000 * (time + self._wall_ahead_s)))

    @cached_property
    def _wall_ahead_s(self) -> float:
        note = self.noted("clock")[0]
        return float(note.text) - note.ended

    def acknowledged_before(self, time: float) -> int:
        return int(self.highest[np.searchsorted(self.times, time) - 1])

    def noted(self, topic: str, start: float = -np.inf, end: float = np.inf) -> list[Note]:
        return [note for note in self._notes if note.topic == topic and start < note.ended < end]

    def log_lines(self, pattern: str) -> Iterator[str]:
        """Of the nodes' own output."""
        for path in self.folder.glob("logs/*/output.log"):
            yield from filter(re.compile(pattern).search, path.read_text().splitlines())

    def logged(self, pattern: str) -> Iterator[tuple[float, str]]:
        """The messages of those lines, with their times on the record's clock."""
        for entry in map(json.loads, self.log_lines(pattern)):
            wall = datetime.fromisoformat(entry["time"]).timestamp()
            yield wall - self._wall_ahead_s, entry["message"]

    @cached_property
    def episodes(self) -> list[Episode]:
        faults = sorted(self.record.faults, key=lambda fault: fault.start)
        end = max((note.ended for note in self.noted("stopping")), default=np.inf)
        untils = [*(fault.start for fault in faults[1:]), end]
        return [Episode(*fault, until) for fault, until in zip(faults, untils, strict=False)]

    def episode_at(self, time: float) -> Episode | None:
        return next((each for each in self.episodes if each.start <= time < each.until), None)

    def during(self, time: float) -> str:
        each = self.episode_at(time)
        return f"{time - each.began:.1f} s into {each.fault}" if each else "outside any fault"

    def describe(self, call: Answer | Read | FailedRead) -> str:
        return f"the call by {call.client} at {call.began:.3f} ({self.during(call.began)})"

    def write_gap_s(self, start: float, end: float) -> float:
        """The longest time without any acknowledgement, within a period."""
        answers = self.record.answers
        inside = sorted(a.ended for a in answers if a.outcome == "saved" and start < a.ended < end)
        return float(np.diff([start, *inside, end]).max())


class Rule(NamedTuple):
    violations: Callable[[Case], Iterable[str]]  # one sentence for each
    needs: str  # a client without which it cannot be judged, or nothing


RULES: dict[str, Rule] = {}
Check = Callable[[Case], Iterable[str]]


def rule(needs: str = "") -> Callable[[Check], Check]:
    def register(check: Check) -> Check:
        RULES[check.__name__] = Rule(check, needs)
        return check

    return register


def model_name(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()[:12]

"""Where a fleet's time goes: every window of every worker, and the table that sums them up.

Workers go in lockstep, so each phase begins at about the same time on all of a replica's. A machine
has *finished* a phase after its own time in it: all but what it waited for peers. That needs no
common clock. A window is known by its position, and idle ones, which repeat that, are left out.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from graphtide.metadata.worker_totals import JOIN, REST, WindowTrace
from graphtide.protocol.arrays import Float32s

WHOLE = "whole window"
STOLEN, CROWDED, STOPPED, SLOWER, MORE_WORK, SAVING = CAUSES = (
    "its host took the core",
    "it waited for its own core",
    "it stood still",
    "it always computes for longer",
    "it had more work that time",
    "it was saving",
)

_WALL, _CPU, _CORE_WAIT, _PEER_WAIT, _MOVING = range(_FIGURES := 5)
_MOST_PHASES = 16
_MOST_NAMED = 3
_LONGEST_WINDOWS = 20
_ANSWER = msgspec.msgpack.Decoder(tuple[str, int, list[WindowTrace]])


class PhaseRow(msgspec.Struct):
    """Means over windows, in ms."""

    half: float  # of the machines had finished
    most: float  # 90% had
    last: float
    last_p99: float  # over windows
    # What the mean machine did. These add up to the time that the phase took.
    computing: float
    sending: float  # and receiving
    for_a_core: float  # or on disk, or stopped
    for_peers: float


class LongWindow(msgspec.Struct):
    second: float  # of the run
    replica: int
    half_ms: float
    last_ms: float
    node: str  # the last
    cause: str


class ReplicaTable(msgspec.Struct):
    replica: int
    windows: int
    period_ms: float
    phases: dict[str, PhaseRow]
    # The tail is the time from 90% of the machines to the last. These are shares of it.
    tail_by_cause: dict[str, float]
    tail_by_node: dict[str, float]
    longest: list[LongWindow]


class _Windows(NamedTuple):
    """Some of one worker's."""

    positions: np.ndarray
    ended_s: np.ndarray
    stolen_ms: Float32s
    ms: Float32s  # [windows, _MOST_PHASES, _FIGURES]


class WindowRecord:
    """Takes the workers' answers as they come, which overlap."""

    def __init__(self) -> None:
        self._phases: dict[str, int] = {}  # with their places
        self._windows: dict[tuple[int, str], list[_Windows]] = defaultdict(list)
        self._newest: dict[tuple[int, str], int] = {}  # position

    def take(self, answer: bytes) -> bool:
        node, replica, traces = _ANSWER.decode(answer)
        new = []
        for trace in traces:
            if trace.position > self._newest.setdefault((replica, node), trace.position):
                self._newest[replica, node] = trace.position
                new += [trace] * (JOIN not in trace.phases_us)  # a recovery is no window
        ms = np.zeros((len(new), _MOST_PHASES, _FIGURES), np.float32)
        for at, trace in enumerate(new):
            for name, figures in trace.phases_us.items():
                ms[at, self._phases.setdefault(name, len(self._phases))] = figures
        if new:
            columns = zip(*((w.position, w.ended_s, w.stolen_us / 1e3) for w in new), strict=True)
            positions, ended_s, stolen_ms = map(np.array, columns)
            self._windows[replica, node].append(_Windows(positions, ended_s, stolen_ms, ms / 1e3))
        return False

    def save(self, path: Path) -> None:
        """All of it, as `REPLICA/NODE/FIELD`, for questions that the table does not answer."""
        arrays = {
            f"{replica}/{node}/{field}": array
            for (replica, node), each in self._joined().items()
            for field, array in each._asdict().items()
        }
        np.savez(path, phases=list(self._phases), allow_pickle=False, **arrays)

    def tables(self, began: float) -> list[ReplicaTable]:
        """Of the windows that ended after that Unix time."""
        by_replica: dict[int, dict[str, _Windows]] = defaultdict(dict)
        for (replica, node), each in sorted(self._joined().items()):
            if (is_in_run := each.ended_s > began).any():
                by_replica[replica][node] = _Windows(*(array[is_in_run] for array in each))
        return [_table(*each, self._phases, began) for each in by_replica.items()]

    def _joined(self) -> dict[tuple[int, str], _Windows]:
        return {
            key: _Windows(*map(np.concatenate, zip(*parts, strict=True)))
            for key, parts in self._windows.items()
        }


def _table(
    replica: int, workers: dict[str, _Windows], phases: dict[str, int], began: float
) -> ReplicaTable:
    positions = np.unique(np.concatenate([each.positions for each in workers.values()]))
    nodes, windows = list(workers), np.arange(len(positions))
    ms = np.full((len(positions), len(nodes), len(phases), _FIGURES), np.nan, np.float32)
    stolen, ended_s = np.full(ms.shape[:2], np.nan), np.zeros(len(positions))
    for at, each in enumerate(workers.values()):
        rows = positions.searchsorted(each.positions)
        ms[rows, at], stolen[rows, at] = each.ms[:, : len(phases)], each.stolen_ms
        ended_s[rows] = each.ended_s
    at_work = {name: ms[:, :, at] for name, at in phases.items() if name != REST}
    whole = at_work[WHOLE] = np.sum(list(at_work.values()), axis=0)
    half, most, last = _finished(whole)
    lasts = np.nanargmax(_own(whole), axis=1)
    saving = _own(at_work["snapshot"]) if "snapshot" in at_work else 0 * stolen
    causes = _excesses(whole, stolen, saving)[:, windows, lasts].argmax(axis=0)
    by_cause, by_node = defaultdict[str, float](float), defaultdict[str, float](float)
    for share, cause, node in zip(_shares(last - most), causes, lasts, strict=True):
        by_cause[CAUSES[cause]] += share
        by_node[nodes[node]] += share
    longest = [
        LongWindow(
            round(float(ended_s[at]) - began, 1),
            replica,
            round(float(half[at]), 1),
            round(float(last[at]), 1),
            nodes[lasts[at]],
            CAUSES[causes[at]],
        )
        for at in np.argsort(-last)[:_LONGEST_WINDOWS]
    ]
    return ReplicaTable(
        replica,
        len(positions),
        round(float(np.nanmean(ms[..., _WALL].sum(axis=2))), 1),
        {name: _row(each) for name, each in at_work.items()},
        dict(Counter(by_cause).most_common()),
        dict(Counter(by_node).most_common(_MOST_NAMED)),
        longest,
    )


def _shares(times: Float32s) -> list[float]:
    return [float(each) for each in times / max(times.sum(), 1e-9)]


def _own(ms: Float32s) -> Float32s:
    return ms[..., _WALL] - ms[..., _PEER_WAIT]


def _finished(ms: Float32s) -> Float32s:
    """[3, windows], given [windows, nodes, _FIGURES]: when half, 90% and all of the nodes had."""
    return np.asarray(np.nanpercentile(_own(ms), [50, 90, 100], axis=1, method="lower"))


def _row(ms: Float32s) -> PhaseRow:
    finished = _finished(ms)
    wall, cpu, _, peers, moving = np.asarray(np.nanmean(ms, axis=(0, 1), dtype=np.float64))
    cpu = min(cpu, wall - peers)  # it is summed over a worker's threads
    spent = max(0.0, cpu - moving), moving, wall - peers - cpu, peers
    figures = *finished.mean(axis=1), np.percentile(finished[-1], 99), *spent
    return PhaseRow(*(round(float(each), 1) for each in figures))


def _excesses(ms: Float32s, stolen: np.ndarray, saving: np.ndarray) -> Float32s:
    """[CAUSES, windows, nodes]: by how much more than the median node each was held up."""
    cpu, crowded = np.maximum(ms[..., _CPU] - saving, 0), ms[..., _CORE_WAIT]
    off_core = np.maximum(_own(ms) - ms[..., _CPU], 0)
    stolen = np.minimum(stolen, off_core)
    crowded = np.minimum(crowded, off_core - stolen)
    usual_cpu = np.nanmedian(cpu, axis=1, keepdims=True)
    slower = usual_cpu * np.nanmedian(cpu / np.maximum(usual_cpu, 1e-3), axis=0)
    parts = np.array([stolen, crowded, off_core - stolen - crowded, slower, cpu - slower, saving])
    return np.asarray(parts - np.nanmedian(parts, axis=2, keepdims=True))


def table_figures(tables: list[ReplicaTable]) -> Iterator[tuple[str, str]]:
    """Rows of the report."""
    heads = "half", "90%", "last", "p99", "cpu", "send", "core", "peers"
    for table in tables:
        yield (
            f"replica {table.replica}",
            f"{table.windows:,} windows, one every {table.period_ms:,.0f} ms",
        )
        yield "  ms until finished; spent", "".join(f"{each:>6}" for each in heads)
        for name, row in table.phases.items():
            cells = (f" {each:5.{int(each < 100)}f}" for each in msgspec.structs.astuple(row))
            yield f"    {name}", "".join(cells)
        for title, shares in ("why last", table.tail_by_cause), ("who", table.tail_by_node):
            named = (f"{name} {share:.0%}" for name, share in shares.items() if share >= 0.01)
            yield f"  {title}, of the tail", ", ".join(named)
        for each in table.longest[:_MOST_NAMED]:
            yield (
                f"  window at {each.second:.0f} s",
                f"half took {each.half_ms:,.0f} ms, {each.node} {each.last_ms:,.0f}: {each.cause}",
            )

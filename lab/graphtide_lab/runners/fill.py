"""Fill a cluster with a random shape of graph until it refuses, and then do what costs most memory.

    python -m graphtide_lab.runners.fill --seeds 0-23

The seed chooses the shape, the model's widths and the number of workers. After the fill come a
dump, windows that change every row and every list while a dump is held, snapshots, a restart, those
windows again, and the removal of all. Each worker's peak must stay within `--memory-limit`.

With `--attributes` or `--features`, the model is a GINE or GraphSAGE behind an encoder.
"""

import argparse
import asyncio
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike

import graphtide
from graphtide import Op, Updates
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.log.connection import connected
from graphtide.metadata.membership import Assignment
from graphtide.metadata.worker_status import MEMORY, WorkerStatus
from graphtide.model import program as ops
from graphtide.model.files import load_model, save_chain, save_program
from graphtide.model.steps import AggregateStep, Chain, Relu
from graphtide.node.worker.dumps import Begin, subject
from graphtide.node.worker.warmup import compile_all
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import most_updates

PATIENCE_S = 300
SMALLEST_BATCH = 5000
WIDTHS = [(16, 16, 16), (16, 256, 16), (128, 128, 128), (8, 40, 250)]
SIZES = [(1, 1), (2, 1), (1, 2), (1, 1), (3, 1)]  # workers, and the cores of each


def edges(src: np.ndarray, dst: np.ndarray) -> Updates:
    return Updates(np.full(len(src), Op.ADD_EDGE), src, dst)


def in_groups(numbers: np.ndarray, size: int, degree: int, random: np.random.Generator) -> Updates:
    """One group of vertices after another gets its edges."""
    first = numbers // (size * degree // 2) * size
    return edges(*(first + random.integers(size, size=(2, len(numbers)))))


def in_step(numbers: np.ndarray, vertices: int) -> Updates:
    """All vertices have the same degree, so that all their lists double together."""
    return edges(numbers % vertices, (numbers + 1 + numbers // vertices) % vertices)


# Each gives the updates with these numbers. Ids are small, and begin at 0.
SHAPES: dict[str, Callable[[np.ndarray, np.random.Generator], Updates]] = {
    "one giant": lambda numbers, _: edges(numbers + 1, numbers * 0),
    "short lists": lambda numbers, random: in_groups(numbers, 10_000, 40, random),
    "linked hubs": lambda numbers, random: in_groups(numbers, 1000, 400, random),
    "isolated": lambda numbers, _: Updates(np.full(len(numbers), Op.SET_FEATURES), numbers),
    "pairs": lambda numbers, _: edges(2 * numbers, 2 * numbers + 1),
    "lists in step": lambda numbers, _: in_step(numbers, 30_000),
    "skewed": lambda numbers, random: edges(numbers // 8, random.zipf(1.1, len(numbers)) % 10**5),
}


class Case(NamedTuple):
    shape: str
    widths: tuple[int, ...]
    workers: int
    cores: int
    attributes: int = 0  # of each edge
    encoded: int = 0  # the features that an encoder makes `widths[0]` of, if there is one

    @property
    def features(self) -> int:
        return self.encoded or self.widths[0]

    @classmethod
    def of(cls, seed: int) -> "Case":
        """Seeds 0 to 139 give every combination."""
        shape = list(SHAPES)[seed % len(SHAPES)]
        return cls(shape, WIDTHS[seed % len(WIDTHS)], *SIZES[seed % len(SIZES)])


def sage(widths: tuple[int, ...], random: np.random.Generator) -> bytes:
    steps: list[Any] = []
    for inputs, outputs in pairwise(widths):
        weight = random.uniform(-1, 1, (outputs, 3 * inputs)) / (3 * inputs) ** 0.5
        steps += [AggregateStep(weight, np.zeros(outputs), ("mean", "max"), None), Relu()]
    return save_chain(Chain(widths[0], "both", steps[:-1]))


def encoded_model(case: Case, random: np.random.Generator) -> bytes:
    operations: list[ops.Operation] = [ops.InputFeatures(0)]

    def add(operation: ops.Operation) -> int:
        operations.append(operation)
        return len(operations) - 1

    def dense(x: int, inputs: int, outputs: int) -> int:
        weight = random.uniform(-1, 1, (outputs, inputs)) / inputs**0.5
        return add(ops.Apply(add(ops.Linear(x, weight, np.zeros(outputs))), "relu"))

    x = dense(0, case.features, case.widths[0])
    for inputs, outputs in pairwise(case.widths):
        of_edges = ("gine", random.random((inputs, case.attributes))) if case.attributes else ()
        largest = add(ops.Aggregate(ops.Relation(None, "both"), x, "max", *of_edges))
        x = dense(add(ops.Combine(x, largest, "add")), inputs, outputs)
    return save_program(ops.Program(tuple(operations), (x,), case.features, case.attributes))


class Trial:
    """One cluster, and what has been written to it."""

    def __init__(self, folder: Path, client: graphtide.Client, case: Case, seed: int) -> None:
        self.accepted = self.vertices = 0
        self._folder, self._client, self._case = folder, client, case
        self._random = np.random.default_rng(seed)
        self._position, self._removed = 0, 0
        self._some_edges = [np.zeros((2, 0), np.int64)]
        self._largest = most_updates(Schema(0, attribute_width=case.attributes)) - 10
        self._pids = self._await_workers()

    def stages(self) -> Iterator[str]:
        """Does each, and then gives its name."""
        self._fill()
        yield "filled"
        self._dump()
        yield "dumped"
        yield from self._dearest_windows()
        self._restart()
        yield "restarted"
        yield from (f"{stage} again" for stage in self._dearest_windows())
        self._remove(np.arange(self.vertices))
        yield "emptied"

    def workers(self) -> list[WorkerStatus]:
        return [node.worker for node in local.status(self._folder).nodes if node.worker]

    def peak_bytes(self) -> int:
        """The highest of any worker, since the last call."""
        peaks_kib = []
        for pid in self._pids:
            process = Path("/proc", str(pid))
            peaks_kib += re.findall(r"VmHWM:\s+(\d+)", (process / "status").read_text())
            (process / "clear_refs").write_text("5")
        return max(map(int, peaks_kib)) << 10

    def _fill(self) -> None:
        """Each batch is as large as there is room for, down to the smallest."""
        has_features = self._case.shape == "isolated"
        largest = most_updates(Schema(self._case.features)) if has_features else self._largest
        while True:
            sequencer = local.status(self._folder).sequencer
            size = int(np.clip(sequencer.room * 0.9 if sequencer else 0, SMALLEST_BATCH, largest))
            updates = SHAPES[self._case.shape](self.accepted + np.arange(size), self._random)
            if self._write_if_room(
                self._features(np.asarray(updates.src)) if has_features else updates
            ):
                self._note(np.array([updates.src, updates.src if has_features else updates.dst]))
            elif size <= SMALLEST_BATCH:
                return

    def _note(self, ends: np.ndarray) -> None:
        self.accepted += ends.shape[1]
        self.vertices = max(self.vertices, int(ends.max()) + 1)
        self._some_edges.append(ends[:, self._random.random(ends.shape[1]) < 0.15])

    def _dearest_windows(self) -> Iterator[str]:
        asyncio.run(self._leave_a_dump_unfetched())
        self._change_every_row()
        self._await_snapshots()
        yield "rows"
        self._change_every_list()
        self._await_snapshots()
        yield "lists"

    async def _leave_a_dump_unfetched(self) -> None:
        access, begin = resolve(self._folder, None), Begin(self._position, 0, PATIENCE_S)
        async with connected(access) as log:
            await log.request(subject(Assignment(0, 0)), msgspec.msgpack.encode(begin), PATIENCE_S)

    def _features(self, which: ArrayLike) -> Updates:
        ids = np.asarray(which)
        features = self._random.standard_normal((len(ids), self._case.features), np.float32)
        return Updates(np.full(len(ids), Op.SET_FEATURES), ids, features=features)

    def _change_every_row(self) -> None:
        """New features for vertex 0, if there is room. Then some go, from all over the graph."""
        self._write_if_room(self._features(np.zeros(1, np.int64)))
        self._removed += 1
        self._remove(np.arange(self._removed, self.vertices, 50))

    def _change_every_list(self) -> None:
        src, dst = self._random.permutation(np.hstack(self._some_edges), axis=1)[
            :, : 3 * self._largest
        ]
        self._write_all(np.full(len(src), Op.REMOVE_EDGE), src, dst)

    def _remove(self, ids: np.ndarray) -> None:
        self._write_all(np.full(len(ids), Op.REMOVE_VERTEX), ids, ids * 0)

    def _write_all(self, *columns: np.ndarray) -> None:
        """The workers are paused for the first three batches, so that windows are of full size."""
        size = self._largest
        parts = [slice(first, first + size) for first in range(0, len(columns[0]), size)]
        batches = [self._attributed(Updates(*(each[part] for each in columns))) for part in parts]
        self._signal(signal.SIGSTOP)
        try:
            for batch in batches[:3]:
                self._position = self._client.write(batch, timeout=PATIENCE_S)
        finally:
            self._signal(signal.SIGCONT)
        for batch in batches[3:]:
            self._await_position()
            self._position = self._client.write(batch, timeout=PATIENCE_S)
        self._await_position()

    def _attributed(self, updates: Updates) -> Updates:
        """Attributes follow from an edge's ends, so that a removal finds its copy."""
        if not self._case.attributes or updates.dst is None:
            return updates
        src, dst = np.asarray(updates.src), np.asarray(updates.dst)
        first = ((src + 3 * dst) % 1000 / 1000).astype(np.float32)
        shape = len(first), self._case.attributes
        return replace(updates, attributes=np.broadcast_to(first[:, np.newaxis], shape))

    def _write_if_room(self, updates: Updates) -> bool:
        try:
            self._position = self._client.write(self._attributed(updates), timeout=PATIENCE_S)
        except graphtide.Overloaded as error:
            return "its limit on memory" not in str(error) and self._write_if_room(updates)
        self._await_position()
        return True

    def _await_position(self) -> None:
        self._client.read(np.arange(100), at_least=self._position, timeout=PATIENCE_S)

    def _dump(self) -> None:
        command = ["dump", "--dir", str(self._folder), str(self._folder.with_name("dump.parquet"))]
        subprocess.run(
            [sys.executable, "-m", "graphtide", *command], check=True, stdout=subprocess.DEVNULL
        )

    def _await_snapshots(self) -> None:
        def are_saved() -> bool:
            snapshots = local.status(self._folder).snapshots
            return all(each and each.position >= self._position for each in snapshots)

        _until(are_saved)

    def _restart(self) -> None:
        killed = self._pids[0]
        os.kill(killed, signal.SIGKILL)
        _until(lambda: killed not in (pids := self._await_workers()) and bool(pids))
        self._pids = self._await_workers()
        self._await_position()

    def _await_workers(self) -> list[int]:
        while True:
            pids = [each.pid for each in self.workers() if each.serving and not each.recovering]
            if len(pids) == self._case.workers:
                return pids

    def _signal(self, number: signal.Signals) -> None:
        for pid in self._pids:
            os.kill(pid, number)


def _until(condition: Callable[[], bool]) -> None:
    deadline_s = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError("the cluster did not get there")
        time.sleep(0.2)


def run(root: Path, case: Case, seed: int, limit_bytes: int) -> dict[str, Any]:
    """How much was accepted, and the peak of each stage as a fraction of the limit."""
    model, folder = root / "model.safetensors", root / "cluster"
    random, is_encoded = np.random.default_rng(seed), case.attributes or case.encoded
    model.write_bytes(encoded_model(case, random) if is_encoded else sage(case.widths, random))
    compile_all()  # or the first worker would keep the compiler's memory
    compile_all(load_model(model.read_bytes()))
    options = local.ClusterOptions(
        model=model,
        workers=case.workers,
        cores=case.cores,
        memory_limit_bytes=limit_bytes,
        snapshot_interval_s=1,
    )
    with local.running(folder, options), graphtide.connect(folder) as client:
        trial, peaks, fullness = Trial(folder, client, case, seed), {}, {}
        trial.peak_bytes()
        for stage in trial.stages():
            peaks[stage] = round(trial.peak_bytes() / limit_bytes, 2)
            fullness[stage] = round(max(each.fullness[MEMORY] for each in trial.workers()), 2)
    return {"accepted": trial.accepted, "peaks": peaks, "fullness": fullness}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0-6", metavar="FIRST-LAST")
    parser.add_argument("--mib", type=int, default=1024, help="and half again for a second core")
    parser.add_argument("--attributes", type=int, default=0, help="of each edge")
    parser.add_argument("--features", type=int, default=0, help="that an encoder takes")
    options = parser.parse_args()
    first, last = map(int, options.seeds.split("-"))
    highest = 0.0
    for seed in range(first, last + 1):
        case = Case.of(seed)._replace(attributes=options.attributes, encoded=options.features)
        with tempfile.TemporaryDirectory() as root:
            found = run(Path(root), case, seed, (options.mib << 19) * (1 + case.cores))
        print(json.dumps({"seed": seed, **case._asdict(), **found}), flush=True)
        highest = max(highest, *found["peaks"].values())
    sys.exit(f"a worker took {highest:.0%} of its limit" if highest > 1 else 0)


if __name__ == "__main__":
    main()

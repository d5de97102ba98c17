"""The clients that run commands and other programs, and the control."""

import itertools
import json
import math
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from graphtide_lab.checkers.black_box.record import FailedRead, Read
from graphtide_lab.faults.cluster import note_self_checks
from graphtide_lab.runners.chaos.stage import Failed, Stage
from graphtide_lab.workloads.checked import typed
from graphtide_lab.workloads.checked.batches import read_checked
from graphtide_lab.workloads.checked.unrecorded import ingested_rows


def dumper(stage: Stage) -> None:
    """Each dump goes into the record as a read."""
    path = stage.folder / "dump.parquet"
    while _waits(stage, 5, 15):
        path.unlink(missing_ok=True)
        began = time.monotonic()
        try:
            stage.command("dump", path, "--timeout", 20)
        except Failed as error:
            stage.note("no dump", str(error))
            continue
        table, about = read_checked(path, "id"), pq.read_metadata(path).metadata
        rows = list(table["embedding"].to_numpy())
        if "type" in table.column_names:
            rows = [np.pad(row, (0, typed.WIDEST_EMBEDDING - len(row))) for row in rows]
        positions = np.full(len(table), int(about[b"graphtide.position"]))
        columns = stage.workload.numbers(table, "id"), np.stack(rows), positions, positions < 0
        call = stage.name, began, time.monotonic(), math.inf
        stage.recorder.add(Read(*call, 0, *columns, about[b"graphtide.model"].decode()))


def backer_up(stage: Stage) -> None:
    names = (f"backups/{number}" for number in itertools.count(1))
    while _waits(stage, 10, 25):
        name, began = next(names), time.monotonic()
        try:
            stage.command("backup", stage.folder / name, "--timeout", 20)
            stage.note("backed up", f"{name} {began}")
        except Failed as error:
            stage.note("no backup", str(error))


def status_watcher(stage: Stage) -> None:
    """A restart forgets a failed self-check, so this looks about once a second."""
    while not stage.says("stop"):
        output = stage.run("status", "--json").stdout
        note_self_checks(stage, json.loads(output or '{"nodes": [], "amiss": "no status"}'))
        time.sleep(random.uniform(0, 1.4))


def ingester(stage: Stage) -> None:
    """Kills `ingest` and runs it again at once: on Parquet, on JSON lines, and on a pipe."""
    for number in itertools.takewhile(lambda _: not stage.says("stop"), itertools.count()):
        table = pa.table(ingested_rows(number))
        path = stage.folder / f"ingest.{number}.{'jsonl' if number % 3 else 'parquet'}"
        if number % 3:
            path.write_text("".join(json.dumps(row) + "\n" for row in table.to_pylist()))
        else:
            pq.write_table(table, path)
        source = ["--writer", f"pipe-{number}", "-"] if number % 3 == 2 else [str(path)]
        if any(_ingests(stage, path, source) for _ in range(300)):
            stage.note("ingested", str(number))
        path.unlink()


def feast_reader(stage: Stage) -> None:
    """It needs Feast's environment, which `make test-all` makes."""
    (home := stage.folder / "feast").mkdir()
    np.save(home / "ids.npy", stage.workload.ids(np.arange(stage.workload.vertex_count)))
    program = Path(__file__).with_name("through_feast.py")
    words = [f"{sys.prefix}/feast/bin/python", "-P", str(program), str(stage.folder)]
    with subprocess.Popen(words, stdout=subprocess.PIPE, cwd=home) as feast:
        for line in (line for line in feast.stdout or [] if line.startswith(b"[")):
            began, ended, vertices, rows = json.loads(line)
            if isinstance(rows, str):
                stage.recorder.add(FailedRead(stage.name, began, ended, 1, rows))
                continue
            embeddings, positions, stale = (
                np.array(rows[c]) for c in ("embedding", "position", "stale")
            )
            columns = np.array(vertices), embeddings, positions, stale
            stage.recorder.add(Read(stage.name, began, ended, 1, 0, *columns, rows["model"][0]))
    if feast.returncode:
        stage.note("problem", f"Feast's reader ended with {feast.returncode}: see clients.log")


def metronome(stage: Stage) -> None:
    """The control: how late this machine's cores and disk are, whatever Graphtide does."""
    cpus, due = sorted(os.sched_getaffinity(0)), 0.0
    with (stage.folder / "metronome").open("wb", buffering=0) as file:
        while not stage.says("stop"):
            began = time.monotonic()
            time.sleep(0.05)
            woke = time.monotonic()
            os.pwrite(file.fileno(), b"x", 0)
            os.fsync(file.fileno())
            for topic, late in (("cpu", woke - began - 0.05), ("disk", time.monotonic() - woke)):
                if late > 0.05:
                    stage.note(f"late {topic}", f"{late:.3f}")
            if woke > due:  # a sleeper is woken on time even where busy programs starve
                times, due = psutil.cpu_times_percent(percpu=True), woke + 1
                free = [times[n].idle + times[n].iowait + times[n].nice for n in cpus]
                stage.note("busy", f"{100 - np.mean(free):.0f}")  # a niced judge gives way


def _waits(stage: Stage, shortest_s: float, longest_s: float) -> bool:
    """Wait for the next turn, if there is one. `stop` cuts the wait short, for a last turn."""
    until, goes_on = (
        time.monotonic() + random.uniform(shortest_s, longest_s),
        not stage.says("stop"),
    )
    while time.monotonic() < until and not stage.says("stop"):
        time.sleep(0.1)
    return goes_on


def _ingests(stage: Stage, path: Path, source: list[str]) -> bool:
    is_last = stage.says("stop")
    pace = [] if is_last else ["--rate", "1500", "--batch-rows", random.choice(["17", "60", "150"])]
    words = [sys.executable, "-m", "graphtide", "ingest", *source, *pace]
    try:
        with path.open("rb") as rows:
            done = subprocess.run(
                words,
                stdin=rows,
                capture_output=True,
                text=True,
                env=stage.environment,
                timeout=45 if is_last else random.uniform(1.5, 4.5),
                check=False,
            )
    except subprocess.TimeoutExpired:
        stage.note("ingest killed", path.name)
        return False
    if done.returncode:
        stage.note("ingest stopped", (done.stdout + done.stderr).strip()[-400:])
    return not done.returncode

"""More clients: steady ones by which time is judged, HTTP, `ingest`, backups, and a control."""

import asyncio
import http.client
import json
import os
import random
import ssl
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlencode, urlparse

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import graphtide
from checks.independent.clients import Caller, _read, _updates, connect_async, token
from checks.independent.faults import Cluster, Failed
from checks.independent.record import ADD, REMOVE, SET_FEATURES, Answer, Batch, Recorder, Sent
from checks.independent.workload import BALLAST, IDS, Workload

INGESTED = BALLAST + 2**40  # each file has 2**20 ids of its own from here on
ARROW = "application/vnd.apache.arrow.stream"
OPS = ["add_edge", "remove_edge", "set_features", "remove_vertex"]


def steady_writer(folder: Path, name: str) -> None:
    """One small batch at a time, with the default timeout: what a fault costs one caller."""
    caller = Caller(folder, name)
    for turn in caller.turns(0.04):
        key, batch = (name, turn), caller.workload.trifle()
        caller.recorder.add(Sent(key, batch, time.monotonic()))
        while True:
            began = time.monotonic()
            try:
                position = caller.client.write(_updates(batch), writer=name, sequence=turn)
                caller.recorder.add(Answer(key, "saved", position, time.monotonic()))
            except graphtide.OutcomeUnknown:
                caller.recorder.add(Answer(key, "OutcomeUnknown", None, time.monotonic()))
                if time.monotonic() - began > 32:
                    caller.recorder.note("overdue", f"{name}: a write took over 32 s")
                continue
            except graphtide.Overloaded as error:
                caller.recorder.add(Answer(key, "Overloaded", None, time.monotonic(), str(error)))
                caller.recorder.note("held", f"{time.monotonic() - began:.2f} {error}")
            break


def steady_reader(folder: Path, name: str) -> None:
    """Every 50 ms, 32 ids with a second to answer, and one id alone. It records every row."""
    recorder, workload = Recorder(folder, name), Workload(0)

    async def read(client, who: str, count: int) -> None:
        vertices, began = workload.to_read(count), time.monotonic()
        try:
            result = await client.read(IDS[vertices], timeout=1)
            recorder.add(_read(name, began, None, vertices, result))
        except graphtide.Unavailable as error:
            recorder.note("unavailable", f"{who}: {error}")
        if (took := time.monotonic() - began) > 2:
            recorder.note("overdue", f"{name}: a read with timeout=1 took {took:.1f} s")

    async def main() -> None:
        async with (
            connect_async(folder, name) as client,
            asyncio.TaskGroup() as tasks,
        ):
            while not (folder / "stop").exists():
                tasks.create_task(read(client, name, 32))
                await asyncio.sleep(0.025)
                tasks.create_task(read(client, "lone", 1))
                await asyncio.sleep(0.025)

    asyncio.run(main())


def prober(folder: Path, name: str) -> None:
    """Reads the same few vertices, each by itself, and notes which of them could not be read."""
    recorder = Recorder(folder, name)

    async def probe(client, vertex: int) -> None:
        while not (folder / "stop").exists():
            vertices, began = np.array([vertex]), time.monotonic()
            try:
                result = await client.read(IDS[vertices], timeout=1)
                recorder.add(_read(name, began, None, vertices, result))
            except graphtide.Unavailable:
                recorder.note("unread", str(vertex))
            await asyncio.sleep(random.uniform(0, 0.5))

    async def main() -> None:
        async with connect_async(folder, name) as client:
            await asyncio.gather(*(probe(client, vertex) for vertex in range(24)))

    asyncio.run(main())


def feast_reader(folder: Path, name: str) -> None:
    """It needs Feast's environment, which `make test` makes."""
    (folder / "feast").mkdir()
    np.save(folder / "feast" / "ids.npy", IDS)
    python = Path(sys.prefix) / "feast" / "bin" / "python"
    subprocess.run([python, "-m", "checks.strict.through_feast", folder, name], check=True)


def metronome(folder: Path, name: str) -> None:
    """The control: how late this machine's cores and disk are, whatever Graphtide does."""
    recorder, cpus, due = Recorder(folder, name), sorted(os.sched_getaffinity(0)), 0.0
    with (folder / "metronome").open("wb", buffering=0) as file:
        while not (folder / "stop").exists():
            began = time.monotonic()
            time.sleep(0.05)
            woke = time.monotonic()
            os.pwrite(file.fileno(), b"x", 0)
            os.fsync(file.fileno())
            for topic, late in (("cpu", woke - began - 0.05), ("disk", time.monotonic() - woke)):
                if late > 0.05:
                    recorder.note(f"late {topic}", f"{late:.3f}")
            if woke > due:  # a sleeper is woken on time even where busy programs starve
                times, due = psutil.cpu_times_percent(percpu=True), woke + 1
                free = [times[n].idle + times[n].iowait + times[n].nice for n in cpus]
                recorder.note("busy", f"{100 - np.mean(free):.0f}")  # a niced judge gives way


class Gateway:
    def __init__(self, folder: Path, role: str) -> None:
        self._url = urlparse((folder / "gateway").read_text())
        self._tokens, self._role, self._link = folder / "cluster" / "tokens", role, None

    def ask(self, path: str, query: dict, body: bytes | None, kind: str = "application/json"):
        """The status and the body, or 0 if the connection broke."""
        token = (self._tokens / self._role).read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": kind}
        try:
            self._link = self._link or self._connect()
            self._link.request(
                "POST" if body else "GET", f"{path}?{urlencode(query)}", body, headers
            )
            response = self._link.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            self._link = None
            time.sleep(0.1)
            return 0, repr(error).encode()

    def _connect(self) -> http.client.HTTPConnection:
        if self._url.scheme == "http":
            return http.client.HTTPConnection(self._url.netloc, timeout=20)
        context = ssl.create_default_context(cafile=self._tokens / "authority.pem")
        return http.client.HTTPSConnection(self._url.netloc, timeout=20, context=context)


def http_writer(folder: Path, name: str) -> None:
    """Named batches as JSON or Arrow, with sequences beyond 2^53. Some are invalid or repeats."""
    gateway, recorder = Gateway(folder, "write"), Recorder(folder, name)
    workload, saved = Workload(int((folder / "width").read_text())), []

    def send(number: int, batch: Batch) -> bool:
        key = name, number
        while True:
            timeout = random.choice([0.002, 0.02, 0.5, 5, 5, 5])
            query = {"writer": name, "sequence": 2**62 + number, "timeout": timeout}
            is_arrow = random.random() < 0.5
            body = (_arrow(_table(batch)), ARROW) if is_arrow else (_json(batch),)
            status, answer = gateway.ask("/v1/write", query, *body)
            outcome = {200: "saved", 400: "InvalidInput", 429: "Overloaded"}.get(status)
            if status == 504 and json.loads(answer)["sequence"] != str(query["sequence"]):
                recorder.note("problem", f"504 names another write: {answer}")
            if not outcome and status not in (0, 503, 504):
                recorder.note("problem", f"a write got {status}: {answer[:300]}")
            position = int(json.loads(answer)["position"]) if status == 200 else None
            why = "" if status == 200 else f"{status} {answer[:200]}"
            recorder.add(Answer(key, outcome or "OutcomeUnknown", position, time.monotonic(), why))
            if outcome:
                return outcome == "saved"

    for turn, batch in enumerate(workload.churn()):
        if (folder / "stop").exists():
            return
        if turn % 50 == 49:
            batch.features[-1, -1] = 10_001
        recorder.add(Sent((name, turn), batch, time.monotonic()))
        if send(turn, batch):
            saved.append((turn, batch))
        if saved and turn % 8 == 0:
            send(*random.choice(saved[-1000:]))
        time.sleep(random.uniform(0, 0.15))


def http_reader(folder: Path, name: str) -> None:
    """Passes `seen` from each read to the next, by JSON and by Arrow, and looks at single rows."""
    gateway, recorder, workload = Gateway(folder, "read"), Recorder(folder, name), Workload(0)
    seen, newest, turn = None, 0, 0
    while not (folder / "stop").exists():
        time.sleep(random.uniform(0, 0.1))
        turn += 1
        vertices, began, who = workload.to_read(24), time.monotonic(), name
        at_least = newest + 1 if turn % 7 == 0 else 0
        query = {"timeout": 1, "at_least": at_least}
        if turn % 3 == 0:
            vertices, who = vertices[:1], f"{name}-once-{turn}"  # it has no token
            status, answer = gateway.ask(f"/v1/vertices/{IDS[vertices[0]]}", query, None)
        elif turn % 3 == 1:
            asked = {"ids": list(map(str, IDS[vertices]))} | ({"seen": seen} if seen else {})
            status, answer = gateway.ask("/v1/read", query, json.dumps(asked).encode())
        else:
            table = pa.table(
                {"id": IDS[vertices]}, metadata={"graphtide.seen": seen} if seen else None
            )
            status, answer = gateway.ask("/v1/read", query, _arrow(table), ARROW)
        if status != 200:
            topic = "unavailable" if status in (0, 503) else "problem"
            recorder.note(topic, f"{name}: at_least={at_least} {status} {answer[:200]}")
            continue
        if turn % 3 == 0:
            row = json.loads(answer)
            columns, model = ([row["embedding"]], [row["position"]], [row["stale"]]), row["model"]
        elif turn % 3 == 1:
            rows = json.loads(answer)
            columns = rows["embeddings"], rows["positions"], rows["stale"]
            model, seen = rows["model"], rows["seen"]
        else:
            table = pa.ipc.open_stream(answer).read_all()
            columns = [table[c].to_pylist() for c in ("embedding", "position", "stale")]
            model, seen = (
                table.schema.metadata[b"graphtide." + k].decode() for k in (b"model", b"seen")
            )
        if seen and len(seen) >= 1024:
            recorder.note("problem", f"seen has {len(seen)} bytes")
        positions = np.array(list(map(int, columns[1])))
        result = SimpleNamespace(
            embeddings=np.float32(columns[0]),
            positions=positions,
            stale=np.array(columns[2]),
            model=model,
        )
        newest = max(newest, int(positions.max()))
        recorder.add(_read(who, began, at_least, vertices, result))


def ingested_rows(number: int) -> dict[str, np.ndarray]:
    """A file whose result shows any row that is lost, doubled or out of order."""
    at = np.arange(6000)
    op = np.where(at % 10 >= 8, REMOVE, ADD)
    edge = np.where(at % 10 == 8, at - 305, np.where(at % 10 == 9, at + 305, at)) + 1000
    base = INGESTED + (number << 20)
    return {"op": op.astype(np.uint8), "src": base + edge // 100, "dst": base + 500 + edge % 100}


def ingested_edges(number: int) -> Counter:
    edges = Counter()
    for op, *edge in zip(
        *(column.tolist() for column in ingested_rows(number).values()), strict=False
    ):
        edges[tuple(edge)] = edges[tuple(edge)] + 1 if op == ADD else max(0, edges[tuple(edge)] - 1)
    return +edges


def log_urls(folder: Path) -> list[str]:
    return json.loads((folder / "cluster" / "client.json").read_text())["urls"]


def environment(folder: Path, name: str) -> dict[str, str]:
    """For a command that has no more than this client's token."""
    log = ",".join(log_urls(folder))
    return os.environ | {"GRAPHTIDE_LOG": log, "GRAPHTIDE_TOKEN": token(folder, name)}


def ingester(folder: Path, name: str) -> None:
    """Kills `ingest` and runs it again at once: on Parquet, on JSON lines, and on a pipe."""
    recorder, number = Recorder(folder, name), 0
    while not (folder / "stop").exists():
        table = pa.table(ingested_rows(number))
        path = folder / f"ingest.{number}.{'jsonl' if number % 3 else 'parquet'}"
        if number % 3:
            path.write_text("".join(json.dumps(row) + "\n" for row in table.to_pylist()))
        else:
            pq.write_table(table, path)
        source = ["--writer", f"pipe-{number}", "-"] if number % 3 == 2 else [path]
        words = [sys.executable, "-m", "graphtide", "ingest", *source]
        for _ in range(300):
            is_last = (folder / "stop").exists()
            pace = [] if is_last else ["--rate", 1500, "--batch-rows", random.choice([17, 60, 150])]
            with path.open("rb") as rows:
                process = subprocess.Popen(
                    list(map(str, words + pace)), stdin=rows, stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT, text=True, env=environment(folder, name),
                )  # fmt: skip
            try:
                said = process.communicate(timeout=45 if is_last else random.uniform(1.5, 4.5))[0]
            except subprocess.TimeoutExpired:
                process.kill()
                process.communicate()
                recorder.note("ingest killed", str(number))
                continue
            if process.returncode == 0:
                recorder.note("ingested", str(number))
                break
            recorder.note("ingest stopped", said.strip()[-400:])
        path.unlink()
        number += 1


def backer_up(folder: Path, name: str) -> None:
    """Backups under load and faults. Each must be the graph at the position that it names."""
    cluster, number = Cluster(folder, name), 0
    while not (folder / "stop").exists():
        time.sleep(random.uniform(10, 25))
        number, began = number + 1, time.monotonic()
        try:
            cluster.command("backup", folder / "backups" / str(number), "--timeout", 20)
            cluster.recorder.note("backed up", f"{number} {began}")
        except Failed as error:
            cluster.recorder.note("no backup", str(error))


def _table(batch: Batch) -> pa.Table:
    updates = _updates(batch)
    rows = pa.FixedSizeListArray.from_arrays(np.ravel(updates.features), batch.features.shape[1])
    return pa.table(
        {
            "op": batch.op,
            "src": IDS[batch.src],
            "dst": IDS[batch.dst],
            "kind": batch.kind,
            "features": rows,
        }
    )


def _arrow(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as stream:
        stream.write_table(table)
    return sink.getvalue().to_pybytes()


def _json(batch: Batch) -> bytes:
    rows, updates = iter(batch.features.tolist()), []
    for op, src, dst, kind in zip(
        batch.op, IDS[batch.src], IDS[batch.dst], batch.kind, strict=False
    ):
        update = {"op": OPS[op], "src": str(src)}
        if op in (ADD, REMOVE):
            update |= {"dst": int(dst), "kind": int(kind)}
        elif op == SET_FEATURES:
            update["features"] = next(rows)
        updates.append(update)
    return json.dumps({"updates": updates}).encode()

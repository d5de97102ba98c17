"""The clients that go through the gateway's HTTP API."""

import http.client
import json
import math
import random
import ssl
import time
from typing import Any
from urllib.parse import urlencode, urlparse

import numpy as np
import pyarrow as pa

from graphtide_lab.checkers.black_box.record import NEW_CONNECTION, Answer, FailedRead, Read, Sent
from graphtide_lab.runners.chaos.clients.caller import WRITE_TIMEOUTS_S
from graphtide_lab.runners.chaos.stage import Stage
from graphtide_lab.workloads.checked.batches import (
    ADD,
    CLEAR,
    REMOVE,
    SET_FEATURES,
    TIME,
    Batch,
    as_times,
)
from graphtide_lab.workloads.checked.social import IDS

ARROW = "application/vnd.apache.arrow.stream"
OPS = ["add_edge", "remove_edge", "set_features", "remove_vertex", "clear_edges"]


class Gateway:
    def __init__(self, stage: Stage, role: str) -> None:
        self._url = urlparse((stage.folder / "gateway").read_text())
        self._tokens, self._role = stage.dir / "tokens", role
        self._link: http.client.HTTPConnection | None = None
        self.had_to_connect = False  # for the last request

    def ask(
        self, path: str, query: dict[str, Any], body: bytes | None, kind: str = "application/json"
    ) -> tuple[int, bytes]:
        """The status and the body, or 0 if the connection broke."""
        token = (self._tokens / self._role).read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": kind}
        try:
            self._link = self._link or self._connect()
            self.had_to_connect = self._link.sock is None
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


def http_writer(stage: Stage) -> None:
    """Named batches as JSON or Arrow, with sequences beyond 2^53. Some are invalid or repeats."""
    gateway, recorder, name, saved = Gateway(stage, "write"), stage.recorder, stage.name, []

    def send(number: int, batch: Batch) -> bool:
        key = name, number
        while True:
            timeout = random.choice(WRITE_TIMEOUTS_S)
            query = {"writer": name, "sequence": 2**62 + number, "timeout": timeout}
            is_arrow, began = random.random() < 0.5, time.monotonic()
            body = (
                (as_arrow(_table(stage, batch)), ARROW)
                if is_arrow
                else (_json(batch), "application/json")
            )
            status, answer = gateway.ask("/v1/write", query, *body)
            outcome = {200: "saved", 400: "InvalidInput", 429: "Overloaded"}.get(status)
            if status == 504 and json.loads(answer)["sequence"] != str(query["sequence"]):
                recorder.note("problem", f"504 names another write: {answer!r}")
            if not outcome and status not in (0, 503, 504):
                recorder.note("problem", f"a write got {status}: {answer[:300]!r}")
            position = int(json.loads(answer)["position"]) if status == 200 else 0
            why = "" if status == 200 else f"{status} {answer[:200]!r}"
            call = name, began, time.monotonic(), math.inf  # a paused gateway keeps no timeout
            recorder.add(Answer(*call, key, outcome or "OutcomeUnknown", position, why))
            if outcome:
                return outcome == "saved"

    for turn, batch in enumerate(stage.workload.churn()):
        if stage.says("stop"):
            return
        if turn % 50 == 49:
            batch.features[-1, -1] = 10_001
        recorder.add(Sent((name, turn), batch, time.monotonic()))
        if send(turn, batch):
            saved.append((turn, batch))
        if saved and turn % 8 == 0:
            send(*random.choice(saved[-1000:]))
        time.sleep(random.uniform(0, 0.15))


def http_reader(stage: Stage) -> None:
    """Passes `seen` from each read to the next, by JSON and by Arrow, and looks at single rows."""
    gateway, recorder, name = Gateway(stage, "read"), stage.recorder, stage.name
    others = [Gateway(stage, "read") for _ in range(4)]  # so as to reach its other processes
    seen, newest, turn, has_times = "", 0, 0, stage.workload.has_times
    while not stage.says("stop"):
        time.sleep(random.uniform(0, 0.1))
        turn += 1
        vertices, began, who = stage.workload.to_read(24), time.monotonic(), name
        at_least = newest + 1 if turn % 7 == 0 else 0
        query, link = {"timeout": 1, "at_least": at_least}, gateway
        if turn % 3 == 0:
            vertices, who = vertices[:1], f"{name}-once-{turn}"  # it has no token
            link = others[turn % len(others)]
            status, answer = link.ask(f"/v1/vertices/{IDS[vertices[0]]}", query, None)
        elif turn % 3 == 1:
            asked = {"ids": list(map(str, IDS[vertices]))} | ({"seen": seen} if seen else {})
            status, answer = link.ask("/v1/read", query, json.dumps(asked).encode())
        else:
            table = pa.table(
                {"id": IDS[vertices]}, metadata={"graphtide.seen": seen} if seen else None
            )
            status, answer = link.ask("/v1/read", query, as_arrow(table), ARROW)
        if status and link.had_to_connect:
            recorder.note(NEW_CONNECTION)
        if status in (0, 503):
            recorder.add(FailedRead(name, began, time.monotonic(), math.inf, repr(answer[:200])))
        elif status != 200:
            recorder.note("problem", f"{name}: at_least={at_least} {status} {answer[:200]!r}")
        if status != 200:
            continue
        columns: Any
        if turn % 3 == 0:
            row = json.loads(answer)
            columns, model = ([row["embedding"]], [row["position"]], [row["stale"]]), row["model"]
            clocks = _clocks([row["clock"]]) if has_times else None
        elif turn % 3 == 1:
            rows = json.loads(answer)
            columns = rows["embeddings"], rows["positions"], rows["stale"]
            model, seen = rows["model"], rows["seen"]
            clocks = _clocks(rows["clocks"]) if has_times else None
        else:
            table = pa.ipc.open_stream(answer).read_all()
            columns = [table[c].to_pylist() for c in ("embedding", "position", "stale")]
            clocks = _clocks(table["clock"]) if has_times else None
            model, seen = (
                table.schema.metadata[b"graphtide." + k].decode() for k in (b"model", b"seen")
            )
        if seen and len(seen) >= 1024:
            recorder.note("problem", f"seen has {len(seen)} bytes")
        positions, stale = np.array(list(map(int, columns[1]))), np.array(columns[2])
        newest = max(newest, int(positions.max()))
        served = vertices, np.array(columns[0], np.float32), positions, stale, model, clocks
        recorder.add(Read(who, began, time.monotonic(), math.inf, at_least, *served))


def _clocks(column: Any) -> np.ndarray:
    return np.asarray(pa.array(column).cast(pa.timestamp("ms", "UTC")).cast(pa.int64()))


def _table(stage: Stage, batch: Batch) -> pa.Table:
    updates = stage.workload.updates(batch)
    rows = pa.FixedSizeListArray.from_arrays(
        np.asarray(updates.features).ravel(), batch.features.shape[1]
    )
    return pa.table(
        {
            "op": batch.op,
            "src": IDS[batch.src],
            "dst": IDS[batch.dst],
            "kind": batch.kind,
            "features": rows,
        }
        | ({"time": as_times(batch.time)} if stage.workload.has_times else {})
    )


def as_arrow(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as stream:
        stream.write_table(table)
    return bytes(sink.getvalue().to_pybytes())


def _json(batch: Batch) -> bytes:
    rows, updates = iter(batch.features.tolist()), []
    for op, src, dst, kind, when in zip(
        batch.op, IDS[batch.src], IDS[batch.dst], batch.kind, batch.time, strict=False
    ):
        update: dict[str, Any] = {"op": OPS[op], "src": str(src)}
        if op in (ADD, REMOVE, CLEAR):
            update |= {"dst": int(dst), "kind": int(kind)}
            update |= {"time": f"{when.astype(TIME)}Z"} if when else {}
        elif op == SET_FEATURES:
            update["features"] = next(rows)
        updates.append(update)
    return json.dumps({"updates": updates}).encode()

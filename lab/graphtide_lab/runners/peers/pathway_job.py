"""The same job in Pathway, which keeps it up to date incrementally on differential dataflow.

Each layer joins the arcs with the rows, gathers each vertex's messages, and hands them to a NumPy
function. That was ten times faster than Pathway's own sum and max on 16 columns: see README.md,
which also says how to run this. Only the first process feeds the job and sees its output. Reads
would be served from that process's dictionary, but none are.
"""

import os
import threading
import time
from collections import defaultdict
from typing import Any

import numpy as np
import pathway as pw
import psutil

from graphtide import Op
from graphtide_lab.checkers.oracle.older_models import SageLayer, read_sage
from graphtide_lab.runners.peers import common
from graphtide_lab.workloads.changes import Changes
from graphtide_lab.workloads.scenario import TICKS_PER_SECOND, Scenario

WIDTH = 16
ZEROS = np.zeros(WIDTH).tobytes()
EDGE, VERTEX, MARK = range(3)


class Record(pw.Schema):  # type: ignore[misc]
    """An edge, a vertex's features, or a mark that tells the output how many ticks were sent."""

    key: int = pw.column_definition(primary_key=True)
    what: int
    src: int
    dst: int
    row: bytes  # float64


def convolve(layer: SageLayer, arcs: pw.Table, rows: pw.Table, floor: float) -> pw.Table:
    """`rows` has the columns `vertex` and `row`, and so has the result."""

    @pw.udf(deterministic=True)  # type: ignore[untyped-decorator]
    def update(own: bytes, inbox: tuple[bytes, ...] | None) -> bytes:
        messages = np.frombuffer(b"".join(inbox or [ZEROS])).reshape(-1, WIDTH)
        terms = [messages.sum(axis=0) / len(messages), messages.max(axis=0), np.frombuffer(own)]
        return bytes(np.maximum(layer.weight @ np.concatenate(terms) + layer.bias, floor).tobytes())

    sent = arcs.join(rows, arcs.src == rows.vertex).select(arcs.dst, rows.row)
    inboxes = sent.groupby(sent.dst).reduce(sent.dst, inbox=pw.reducers.tuple(sent.row))
    joined = rows.join_left(inboxes, rows.vertex == inboxes.dst)
    return joined.select(rows.vertex, row=update(rows.row, inboxes.inbox))


class Updates(pw.io.python.ConnectorSubject):  # type: ignore[misc]
    """The graph, and then the stream at its pace. One connector, so that a commit is atomic.

    It commits only when the last commit has come out. That makes Pathway coalesce as much as it
    needs to, and no more: at a fixed interval it is either late or falls behind for good.
    """

    def __init__(self, scenario: Scenario, ticks: list[Changes]) -> None:
        super().__init__(session_type="upsert")
        self.caught_up = threading.Event()
        self.started_at = 0.0
        self._scenario = scenario
        self._ticks = ticks
        self._copies: dict[tuple[int, ...], list[int]] = defaultdict(list)  # their keys
        self._next_key = scenario.numbers

    def run(self) -> None:
        for vertex in range(self._scenario.market.vertices, self._scenario.numbers):
            self._set_features(vertex, ZEROS)
        self._send(common.base_graph(self._scenario.market))
        self._commit(0)
        self.caught_up.wait()
        self.started_at = time.monotonic()
        for tick, changes in enumerate(self._ticks):
            time.sleep(max(0.0, self.started_at + tick / TICKS_PER_SECOND - time.monotonic()))
            self._send(changes)
            if self.caught_up.is_set() or tick + 1 == len(self._ticks):
                self._commit(tick + 1)

    def _send(self, changes: Changes) -> None:
        rows = iter(changes.features.astype(np.float64))
        for op, *edge in zip(*(column.tolist() for column in changes[:4]), strict=True):
            if op == Op.ADD_EDGE:
                self._add_edge(tuple(edge))
            elif op == Op.REMOVE_EDGE:
                self._remove_edge(tuple(edge))
            elif op == Op.SET_FEATURES:
                self._set_features(edge[0], next(rows).tobytes())
            else:
                self._remove_vertex(edge[0])

    def _add_edge(self, edge: tuple[int, ...]) -> None:
        self._copies[edge].append(self._next_key)
        self.next(key=self._next_key, what=EDGE, src=edge[0], dst=edge[1], row=b"")
        self._next_key += 1

    def _remove_edge(self, edge: tuple[int, ...]) -> None:
        self.delete(key=self._copies[edge].pop(), what=EDGE, src=edge[0], dst=edge[1], row=b"")

    def _set_features(self, vertex: int, row: bytes) -> None:
        self.next(key=vertex, what=VERTEX, src=vertex, dst=vertex, row=row)

    def _remove_vertex(self, vertex: int) -> None:
        self._set_features(vertex, ZEROS)
        for edge, keys in self._copies.items():
            while keys and vertex in edge[:2]:
                self._remove_edge(edge)

    def _commit(self, ticks_sent: int) -> None:
        self.caught_up.clear()
        self.next(key=-1, what=MARK, src=-1 - ticks_sent, dst=0, row=b"")
        self.commit()


class View:
    """The embeddings as a server would hold them, and when each tick became visible."""

    def __init__(self, source: Updates) -> None:
        self.embeddings: dict[int, bytes] = {}
        self.visible_after: list[float] = []
        self.peak_memory_bytes = 0
        self._source = source
        self._mark: int | None = None
        self._processes = psutil.Process().parent().children()  # all that `pathway spawn` made

    def on_change(self, key: pw.Pointer, row: dict[str, Any], time: int, is_addition: bool) -> None:
        if is_addition and row["vertex"] >= 0:
            self.embeddings[row["vertex"]] = row["row"]
        elif is_addition:
            self._mark = -1 - row["vertex"]

    def on_time_end(self, _: int) -> None:
        if self._mark is None:
            return
        elapsed = time.monotonic() - self._source.started_at
        for tick in range(len(self.visible_after), self._mark):
            self.visible_after.append(elapsed - tick / TICKS_PER_SECOND)
        self._mark = None
        self._source.caught_up.set()
        in_use = sum(each.memory_info().rss for each in self._processes if each.is_running())
        self.peak_memory_bytes = max(self.peak_memory_bytes, in_use)


def build(source: Updates, view: View) -> None:
    records = pw.io.python.read(source, schema=Record, autocommit_duration_ms=None)
    edges, vertices, marks = (records.filter(pw.this.what == what) for what in (EDGE, VERTEX, MARK))
    reversed_edges = edges.select(src=edges.dst, dst=edges.src)
    arcs = edges.select(edges.src, edges.dst).concat_reindex(reversed_edges)
    first_layer, last_layer = read_sage(common.MODEL).layers
    features = vertices.select(vertices.row, vertex=vertices.src)
    hidden = convolve(first_layer, arcs, features, floor=0.0)
    embeddings = convolve(last_layer, arcs, hidden, floor=-np.inf)
    outputs = embeddings.concat_reindex(marks.select(marks.row, vertex=marks.src))
    pw.io.subscribe(outputs, view.on_change, on_time_end=view.on_time_end)


def main() -> None:
    options = common.parser(__doc__).parse_args()
    scenario = common.scenario_from(options)
    ticks = common.ticks_of(scenario)
    source = Updates(scenario, ticks)
    view = View(source)
    build(source, view)
    began = time.monotonic()
    pw.run(monitoring_level=pw.MonitoringLevel.NONE, default_logging=False)
    if os.environ["PATHWAY_PROCESS_ID"] != "0":
        return

    everyone = np.arange(scenario.numbers, dtype=np.int32)
    embeddings = np.array([np.frombuffer(view.embeddings[vertex]) for vertex in everyone.tolist()])
    common.report(
        options,
        {
            "load_s": round(source.started_at - began, 1),
            "updates_per_second": round(sum(len(tick.op) for tick in ticks) / scenario.seconds),
            **common.percentiles("visible", view.visible_after),
            "peak_memory_gib": round(view.peak_memory_bytes / 2**30, 2),
            **common.check(scenario, ticks, everyone, embeddings),
        },
    )


if __name__ == "__main__":
    main()

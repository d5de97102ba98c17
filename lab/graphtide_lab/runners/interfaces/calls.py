"""Each call of the clients, timed through `serve`, both clients and HTTP, by one caller at a time.

`serve` and the cluster are given each other's writes, so they always hold the same graph, and each
answer of one must have the bits of the other's. In the end the oracle judges every vertex.
"""

import contextlib
import io
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from datetime import timedelta
from http.client import HTTPConnection
from itertools import groupby
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
import uvloop
from torch_geometric.data import Data
from torch_geometric.nn import GraphSAGE
from torch_geometric.utils import to_undirected

import graphtide
from graphtide import Op, Updates
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.cluster.local.options import ClusterOptions
from graphtide.model.files import read_program
from graphtide.node.tuning import exempt_from_collection
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import check
from graphtide.pyg.serving import WINDOWS_BEFORE_HOLDING
from graphtide_lab.checkers.program_oracle import ProgramOracle
from graphtide_lab.runners.interfaces import callers
from graphtide_lab.runners.interfaces.callers import Caller, NotOffered, PythonCaller
from graphtide_lab.runners.interfaces.inputs import Inputs

INTERFACES = "`serve`", "`connect`", "`connect_async`", "JSON", "Arrow"
VERTICES, EDGES = 50_000, 500_000
KEEP = graphtide.Keep(within=timedelta(days=30))

_WARM_UPS = 2
_MOST_CALLS, _ROWS_IN_ALL = 2000, 60_000  # for one figure


class Call(NamedTuple):
    """It writes, and then looks at the position of that write, if it does both."""

    write: Callable[[Caller], int] | None = None
    look: Callable[[Caller, int], Any] | None = None


class Calls:
    """Each public method draws a call with so many rows, which will be made on both graphs."""

    def __init__(self, inputs: Inputs, loaded: Updates) -> None:
        self.written: list[Updates] = []  # each of one op
        self._inputs, self._clock_ms = inputs, 0
        self._removable = np.stack([np.asarray(loaded.src), np.asarray(loaded.dst)], 1).tolist()

    def add_edges(self, size: int) -> Call:
        edges = self._inputs.edges(size)
        self._removable += np.stack([np.asarray(edges.src), np.asarray(edges.dst)], 1).tolist()
        return self._writing(edges)

    def remove_edges(self, size: int, op: Op = Op.REMOVE_EDGE) -> Call:
        src, dst = np.array([self._removable.pop() for _ in range(size)]).T.copy()
        return self._writing(Updates(np.full(size, op), src, dst))

    def clear_edges(self, size: int) -> Call:
        return self.remove_edges(size, Op.CLEAR_EDGES)

    def set_features(self, size: int) -> Call:
        return self._writing(self._inputs.features(self._inputs.busy_ids(size)))

    def remove_vertices(self, size: int) -> Call:
        return self._writing(Updates(np.full(size, Op.REMOVE_VERTEX), self._inputs.any_ids(size)))

    def advance_clock(self, _: int) -> Call:
        self._clock_ms += 1
        clock = np.datetime64(self._clock_ms, "ms")
        return Call(lambda caller: caller.advance_clock(clock))

    def write_and_read(self, size: int) -> Call:
        """Reads both ends of the edges that it adds."""
        edges = self._inputs.edges(size)
        ends = np.array([edges.src, edges.dst]).ravel()
        return Call(self._writing(edges).write, lambda caller, at: caller.read(ends, at))

    def read(self, size: int) -> Call:
        ids = self._inputs.busy_ids(size)
        return Call(look=lambda caller, at: caller.read(ids, at))

    def assuming(self, size: int) -> Call:
        """Reads both ends of the first of the edges."""
        edges = self._inputs.edges(size)
        ends = np.array([edges.src, edges.dst]).ravel()[::size].copy()
        return Call(look=lambda caller, at: caller.read(ends, at, edges))

    def edges(self, size: int) -> Call:
        """Of the busiest vertex."""
        return Call(look=lambda caller, _: caller.edges(0, size))

    def features(self, size: int) -> Call:
        ids = self._inputs.busy_ids(size)
        return Call(look=lambda caller, _: caller.features(ids))

    def _writing(self, updates: Updates) -> Call:
        self.written.append(updates)
        return Call(lambda caller: caller.write(updates))


SIZES = {
    Calls.read: (1, 100, 10_000),
    Calls.assuming: (1, 1000),
    Calls.edges: (10, 10_000),
    Calls.features: (1, 1000),
    Calls.write_and_read: (1, 1000),
    Calls.add_edges: (1, 10_000),
    Calls.remove_edges: (1, 10_000),
    Calls.clear_edges: (1, 10_000),
    Calls.set_features: (1, 4000),
    Calls.remove_vertices: (1, 1000),
    Calls.advance_clock: (1,),
}


class Twins:
    """The first of the callers has `serve`, and the others have the cluster."""

    def __init__(self, calls: Calls, everyone: list[Caller], http: HTTPConnection) -> None:
        self._calls, self._callers, self._http = calls, everyone, http
        self._positions = [0, 0]  # of the last write to each graph

    def times_s(
        self, draw: Callable[[Calls, int], Call], size: int, seconds: float
    ) -> list[Float64s | None]:
        """How long each call took, by interface."""
        found: list[Float64s | None] = []
        for number in range(len(self._callers)):
            exempt_from_collection()  # the oracle's millions of objects
            self._http.close()  # or the gateway would, since it has been idle
            try:
                found.append(self._time(number, draw, size, seconds))
            except NotOffered:
                found.append(None)
        return found

    def _time(
        self, number: int, draw: Callable[[Calls, int], Call], size: int, seconds: float
    ) -> Float64s:
        rows = _ROWS_IN_ALL // (20 if draw is Calls.remove_vertices else 1)
        made, took_s, end_s = [], list[float](), np.inf
        for _ in range(_WARM_UPS + min(_MOST_CALLS, rows // size)):
            call, began_s = draw(self._calls, size), time.perf_counter()
            made.append((call, self._make(number, call)))
            took_s.append(time.perf_counter() - began_s)
            end_s = began_s + seconds if len(took_s) == _WARM_UPS + 1 else end_s
            if began_s > end_s:
                break
        for call, answer in made:
            other = self._make(int(number == 0), call)
            if draw is Calls.edges:  # which of them are listed is not fixed
                stored = {*map(tuple, self._callers[0].edges(0, EDGES).tolist())}
                assert len(answer) == size and stored >= {*map(tuple, answer.tolist())}
                assert all(np.array_equal(answer, each) for _, each in made)
                break
            assert np.array_equal(answer, other), "`serve` and the cluster differ"
        for side in range(2):  # so that no work is left over for the next figure
            self._make(side, self._calls.read(VERTICES // 10))
        return np.array(took_s[_WARM_UPS:])

    def everything(self) -> list[Any]:
        """All embeddings of each graph."""
        reading = Call(look=lambda caller, at: caller.read(np.arange(VERTICES), at))
        return [self._make(side, reading) for side in range(2)]

    def _make(self, number: int, call: Call) -> Any:
        caller, side = self._callers[number], min(number, 1)
        if call.write:
            self._positions[side] = call.write(caller)
        return call.look(caller, self._positions[side]) if call.look else None


@contextlib.contextmanager
def twins(folder: Path, width: int, has_times: bool, seed: int) -> Iterator[Twins]:
    """A GraphSAGE from PyG on a new graph. Leaving the block compares both with the oracle."""
    inputs = Inputs(VERTICES, width, seed)
    features, edges, model, data = _example(inputs, has_times)
    options: dict[str, Any] = {"keep": KEEP} if has_times else {}
    clock: dict[str, Any] = {"clock": "manual"} if has_times else {}
    files = ClusterOptions(model=folder / "model.safetensors", graph=folder / "graph", **clock)
    with contextlib.ExitStack() as stack:
        with contextlib.redirect_stdout(io.StringIO()):
            graphtide.export(model, folder / "model.safetensors", example=data, **options)
            graphtide.save_graph(data, folder / "graph")
            served = stack.enter_context(graphtide.serve(model, data, **options, **clock))
        stack.enter_context(local.running(cluster := folder / "cluster", files))
        loop = stack.enter_context(contextlib.closing(uvloop.new_event_loop()))
        awaited = loop.run_until_complete(graphtide.connect_async(cluster).__aenter__())
        stack.callback(lambda: loop.run_until_complete(awaited.close()))
        http = HTTPConnection(str(local.status(cluster).gateway_url).removeprefix("http://"))
        token = resolve(cluster, None).token
        everyone: list[Caller] = [
            PythonCaller(served),
            PythonCaller(stack.enter_context(graphtide.connect(cluster))),
            PythonCaller(awaited, loop.run_until_complete),
            callers.JsonCaller(stack.enter_context(contextlib.closing(http)), token),
            callers.ArrowCaller(http, token),
        ]
        for _ in range(WINDOWS_BEFORE_HOLDING):  # these would slow whichever figure came first
            served.add_edges([], [])
        yield (both := Twins(calls := Calls(inputs, edges), everyone, http))
        answers = both.everything()
    oracle = ProgramOracle(read_program((folder / "model.safetensors").read_bytes()))
    _tell(oracle, served.schema, [features, edges, *calls.written])
    reference = oracle.reference(np.arange(VERTICES))
    assert not any(reference.wrong(rows).any() for rows in answers), "the oracle disagrees"


def _tell(oracle: ProgramOracle, schema: Schema, batches: list[Updates]) -> None:
    """It would search all its edges for each removed vertex, so a run of those is done at once."""
    for op, run in groupby(batches, lambda each: np.asarray(each.op)[0]):
        if op != Op.REMOVE_VERTEX:
            for updates in run:
                oracle.apply(check(updates, schema))
            continue
        removed = {vertex for each in run for vertex in np.asarray(each.src).tolist()}
        for vertex in removed:
            oracle.features.pop(vertex, None)
        for edge in oracle.edges:
            if not removed.isdisjoint(edge[:2]):
                oracle.stored.apply(Op.CLEAR_EDGES, edge[:3])


def _example(inputs: Inputs, has_times: bool) -> tuple[Updates, Updates, GraphSAGE, Data]:
    """The graph as two batches, and the model and that graph as PyG has them."""
    features, drawn = inputs.features(np.arange(VERTICES)), inputs.edges(EDGES)
    pairs = torch.tensor(np.array([drawn.src, drawn.dst]))
    arcs = to_undirected(pairs[:, pairs[0] != pairs[1]])
    src, dst = inputs.random.permutation(arcs[:, arcs[0] > arcs[1]].numpy(), axis=1)
    data = Data(torch.tensor(features.features), arcs)
    if has_times:
        data.edge_time = torch.zeros(arcs.shape[1], dtype=torch.int64)
    torch.manual_seed(int(inputs.random.integers(2**31)))
    model = GraphSAGE(inputs.width, inputs.width, 2, aggr=["mean", "max"])
    return features, replace(drawn, op=np.zeros_like(src), src=src, dst=dst), model.eval(), data

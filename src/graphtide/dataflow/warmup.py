"""Running every kernel once, so that none is compiled or loaded in the middle of a real window."""

from collections.abc import Callable
from typing import Any

import numpy as np

from graphtide.dataflow.budget import Budget
from graphtide.dataflow.exchange.routing import route
from graphtide.dataflow.in_process import OneAtATime, run_together
from graphtide.dataflow.operators.cache import CacheTuning
from graphtide.dataflow.operators.differences import only_sums
from graphtide.dataflow.overlays.assuming import Assumer
from graphtide.dataflow.overlays.overlay import EVENT, empty_overlay
from graphtide.dataflow.overlays.removals import Removals, add_expiries, add_removals
from graphtide.dataflow.ports import EmptyFeed, Feed
from graphtide.dataflow.serving.inspection import stored_edges
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.graph.adjacency.arcs import NO_ARCS, Arcs
from graphtide.graph.changes import Changes
from graphtide.graph.columns import copy_rows
from graphtide.graph.loading import GraphSource, load
from graphtide.graph.names import NameTable
from graphtide.graph.partition import Partition
from graphtide.graph.resolve_removals import compile_sifting
from graphtide.graph.retention.times import FOR_EVER
from graphtide.graph.snapshot.edge_pieces import sum_of_edges
from graphtide.graph.snapshot.packing import PackingSpace
from graphtide.graph.snapshot.pieces import PieceKind, edges_piece, words_of
from graphtide.graph.snapshot.restoring import restore
from graphtide.graph.snapshot.writing import Save
from graphtide.graph.statistics import fullness
from graphtide.kernels.crew import Crew
from graphtide.kernels.threads import PerThread, Pool, T, Work
from graphtide.model.files import load_model, stand_in
from graphtide.model.latest import limits_of
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.pages import MAX_PAGE_BYTES, PageCursor, PageRequest
from graphtide.protocol.schema import TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import from_rows
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Batch, Op, check_ids, stamped, type_tables


class _EagerPool(Pool):
    """Calls a kernel even with no items, since a model's weights may never give it any here."""

    def share(
        self, count: int, grain: int, kernel: Callable[..., T], *arguments: Any, per_thread: int = 0
    ) -> list[T]:
        for each in arguments:
            if isinstance(each, PerThread):
                each.table()
        own = (each[0] if isinstance(each, PerThread) else each for each in arguments)
        return [kernel(Work(np.zeros(1, np.int64), count, grain, 0), *own)]


def compile_kernels(model: Model | None = None) -> None:
    """Compile every kernel, or load it from the cache on disk: for float32 rows, or the model's."""
    Crew(2)
    model, ids = model or load_model(stand_in()), np.arange(16)
    model = model._replace(schema=model.schema.without_text())
    batches = [
        _batch(op, ids, ids // 8, model.schema)
        for op in (*[Op.ADD_EDGE] * 3, Op.SET_FEATURES, Op.REMOVE_EDGE)
    ]
    # A window that changes no row, for `mark_dirty`. The one before it may take two batches.
    batches += [_batch(Op.REMOVE_EDGE, ids[3:4], ids[4:5], model.schema)] * 2
    ids = batches[0].src
    tuning = Tuning(hub_order=2, dense_fraction=100, most_direct=1, budget=Budget(size_bytes=0))
    tuning = tuning._replace(cache=CacheTuning(least_length=0, delta_cost=0))
    workers = [Worker(model, index, 2, None, tuning, pool=_EagerPool()) for index in range(2)]
    feeds: list[Feed] = [OneAtATime(batches), EmptyFeed()]
    run_together([worker.join(feed) for worker, feed in zip(workers, feeds, strict=True)])
    for _ in range(len(batches) + 1):  # the last ends the audit
        run_together([worker.window(feed) for worker, feed in zip(workers, feeds, strict=True)])
        for worker in workers:
            worker.audit()
        workers[0].read(ids)
        workers[0].begin_dump()
        workers[0].pager.is_listened_to = True
        workers[0].page(PageRequest(PageCursor(), 0, MAX_PAGE_BYTES), MAX_PAGE_BYTES)
        workers[0].vertex_cuts.learn(ids[1:2])
    for layer in workers[0].layers:
        if transposed := layer.owned_hubs.transposed:
            transposed.run(layer.inputs, layer.hubs.totals, ids[:0], is_forced=True)
    workers[0].graph.release(ids[:0])
    copy_rows(_EagerPool(), row := np.zeros((1, 1)), ids[:0], row, ids[:0])
    workers[0].graph.features.changed_among(ids[:0])
    restore(
        Partition(model.schema, 2, pool=_EagerPool(), encoder=model.encoder), workers[0].image()
    )
    nothing = Arcs.empty(1, workers[0].graph.widths.payload)
    nothing.copies[:] = 0
    Save(workers[0].graph, lambda _: None).arcs_changed(nothing)
    words = words_of(edges_piece(PieceKind.EDGES, nothing.first(0)))
    sum_of_edges(workers[0].graph.adjacency, words, PackingSpace.empty(0))
    _remove_a_busy_vertex(model)
    _load_a_graph(model)
    if any(model.patchings):  # only a whole copy patches
        worker, feed = Worker(model, 0, 1, None, pool=_EagerPool()), OneAtATime(batches)
        for _ in batches:  # the first window patches nothing, and may take two
            run_together([worker.window(feed)])
    names = NameTable(schema := Schema(0, text_types=(0,)))
    names.add(from_rows(check_ids(["an id"], schema), schema))


def _load_a_graph(model: Model) -> None:
    graph, ids = Partition(model.schema, pool=_EagerPool(), encoder=model.encoder), np.arange(2)
    features, edges = (
        stamped(_batch(op, ids, 1 - ids, model.schema), 0) for op in (Op.SET_FEATURES, Op.ADD_EDGE)
    )
    load(graph, GraphSource([lambda: [features]], [lambda: [edges]]))


def _remove_a_busy_vertex(model: Model) -> None:
    graph = Partition(model.schema, pool=_EagerPool(2, largest_grain=4), encoder=model.encoder)
    edges = _batch(Op.ADD_EDGE, np.zeros(16, np.int64), np.arange(16), model.schema)
    removal = _batch(Op.REMOVE_VERTEX, edges.src[:1], edges.dst[:1], model.schema)
    clearing = _batch(Op.CLEAR_EDGES, edges.src[:1], edges.dst[:1], model.schema)
    for batch in (edges, clearing, removal, edges):
        graph.apply(*route(batch, 1, widths=graph.widths)[0])
    graph.advance_clock(FOR_EVER, Changes())
    fullness(graph)
    compile_sifting(graph.adjacency)


def compile_questions(model: Model) -> None:
    """The kernels of `assuming` and of `edges`, for this model."""
    worker, ids = Worker(model, 0, 1, None, pool=_EagerPool()), np.arange(2)
    worker.publication.keep_totals()
    run_together([worker.window(EmptyFeed())])
    with worker.publication.visit() as base:
        assert base is not None
        Assumer(model).compile(base, ids, _batch(Op.ADD_EDGE, ids, ids, model.schema))
        stored_edges(base, worker.graph, ids, 1)


def compile_replay(model: Model) -> None:
    """The kernels that `replay` needs for this model, besides a worker's."""
    worker, overlay = Worker(model, 0, 1, None), empty_overlay(len(model.layers), 1, 1)
    ends, times = np.zeros(0, np.int64), np.zeros((0, 2), np.int64)
    payloads, undirected = np.zeros((0, 0), np.float32), np.zeros(0, np.bool_)
    nothing = Removals(np.zeros(0, EVENT), payloads, ends, times, undirected, 0)
    run_together([worker.window(EmptyFeed())])
    with worker.publication.visit() as base:
        assert base is not None
        add_removals(base.graph, limits_of(model), overlay, nothing)
        add_expiries(base.graph, overlay, NO_ARCS, ends)


def compile_for(model: Model) -> None:
    """After `compile_kernels()`: compile what a model unlike the stand-in needs besides."""
    aggregations = [weights.aggregation for weights in model.layers]
    is_unlike = any(each.row_type != np.float32 or only_sums(each) for each in aggregations)
    has_payload = model.schema.attribute_width or model.schema.has_times
    if is_unlike or model.encoder or has_payload or any(model.patchings):
        compile_kernels(model)


def _batch(op: Op, src: Int64s, dst: Int64s, schema: Schema) -> Batch:
    """Updates to edges of kind 0, or to their sources."""
    tables, count, is_edge = type_tables(schema), len(src), op <= Op.REMOVE_EDGE
    src_type, dst_type = tables.src_types[0], tables.dst_types[0]
    shape = (count * (op == Op.SET_FEATURES), tables.feature_widths[src_type])
    features = np.full(shape, schema.feature_limit / 2, np.float32)
    return Batch(
        np.full(count, op, np.uint8),
        src | src_type << TYPE_SHIFT,
        (dst | dst_type << TYPE_SHIFT) * (is_edge or op == Op.CLEAR_EDGES),
        np.zeros(count, np.uint8),
        features.ravel() if schema.is_typed else features,
        np.full(count * is_edge * tables.attribute_widths[0], schema.feature_limit / 2, np.float32),
        np.full(count * schema.has_times, NO_TIME),
    )

"""A bug in each mechanism that few windows need, which the simulator must catch.

Each bug takes the place of a method, and is given the right one first. Each setup catches its bugs
with a third of the seeds or more, so that a harmless change to the engine does not lose one.
"""

import random
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from graphtide.dataflow.exchange.multicast import Multicast, Order
from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.exchange.routing import Router
from graphtide.dataflow.operators.deltas import Deltas
from graphtide.dataflow.operators.hub_aggregates import HubAggregates
from graphtide.dataflow.operators.hub_marks import HubMarks
from graphtide.dataflow.operators.hub_outputs import HubOutputs
from graphtide.dataflow.operators.hubs import HubUpdate
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.operators.scan import empty_scratch
from graphtide.dataflow.ports import UNLIMITED
from graphtide.dataflow.serving import reader
from graphtide.dataflow.serving.reader import Reader
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.graph import unsplit
from graphtide.graph.adjacency.arcs import NO_ARCS
from graphtide.graph.adjacency.cells import count_segments
from graphtide.graph.adjacency.entries import NUMBER_SHIFT
from graphtide.graph.adjacency.lists import Lists
from graphtide.graph.buckets import HEADER
from graphtide.graph.changes import Changes
from graphtide.graph.features import PlainFeatures
from graphtide.graph.hubs import Hubs
from graphtide.graph.index import Index
from graphtide.graph.number_sets import NumberSet
from graphtide.graph.partition import Partition
from graphtide.graph.rows import VertexRows
from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.threads import Pool
from graphtide_lab.runners.simulator import replica
from graphtide_lab.runners.simulator.trial import Trial, Violation
from tests.dataflow.test_packing import WEAK_KEY
from tests.dataflow.test_simulated import DELTAS_ONLY, shrink_pieces
from tests.graph import layout

SEEDS = range(10)
DELTAS = replace(DELTAS_ONLY, batches=20, has_flood=True)
SCANS = replace(DELTAS, tuning=Tuning(2, 0.0))
SPLIT = replace(DELTAS, tuning=Tuning(2, 1e9, giant_length=16))
STREAMED = replace(DELTAS, vertices=200, tuning=Tuning(4, 1e9), has_flood=False)
STREAMED_AND_SPLIT = replace(STREAMED, tuning=Tuning(4, 1e9, giant_length=16))
# Only among many numbers do hubs have many leaves.
CROWDED = replace(DELTAS, workers=1, vertices=600, batches=40, has_flood=False)
SWEPT = replace(DELTAS, vertices=600)  # some of which come after the ids that a sweep releases
UNSPLIT = replace(SPLIT, batches=60, crashes=4, windows_per_batch=3, unsplits=True, has_flood=False)
INTERRUPTED = replace(
    STREAMED, batches=60, crashes=60, fatal_fraction=0, windows_per_batch=4, cores=2
)


@pytest.fixture(autouse=True)
def small_and_repeatable(monkeypatch):
    """Helper threads never start, so a queued task runs only once its result is needed."""
    shrink_pieces(monkeypatch)
    keys = SimpleNamespace(token_bytes=random.Random(0).randbytes)
    monkeypatch.setattr("graphtide.graph.index.secrets", keys)
    monkeypatch.setattr(replica, "Pool", partial(Pool, start=lambda _: None))
    monkeypatch.setattr(reader, "LAST_EDITION", 3)
    # Room for a hub's list, which one of the bugs has a read take for a short one.
    monkeypatch.setattr(reader, "empty_scratch", lambda it, _, rows: empty_scratch(it, 8, rows))


def keep_the_cells_of_released_ids(release, index, numbers):
    buckets, ids = (each.copy() for each in index.table)
    release(index, np.setdiff1d(numbers, index.next_numbers(len(ids))))
    index.table.buckets[:], index.ids[:] = buckets, ids


def leave_gaps_in_the_table(release, index, numbers):
    """A search ends at a bucket that an id has left, though others had passed it."""
    cells = index.table.buckets[HEADER + 1 :].view(np.int32)
    are_left = np.isin(cells[:, 4:], numbers).any(axis=1)
    release(index, numbers)
    cells[are_left, 3] = 0


def never_remove_a_link(link, hubs, arcs):
    link(hubs, arcs.select(arcs.copies > 0))


def link_hubs_only_when_they_are_promoted(update, hubs, changed):
    return update(hubs, NO_ARCS)


def free_a_slot_before_readers_have_moved_on(update, hubs, changed):
    rehashed, unsettled = update(hubs, changed), hubs._unsettled
    hubs.settle()
    hubs._unsettled = unsettled  # to forget these would be another bug, and be caught first
    return rehashed


def take_a_reused_slot_for_a_published_one(extend, layer):
    extend(layer)
    if not layer.outputs:
        slots, vertices = layer._graph.reassigned_slots
        layer.hub_outputs.unpublished.versions[slots[vertices != 0], 1] = vertices[vertices != 0]


def keep_the_embedding_of_a_demoted_hub(publish, outputs, slots, vertices):
    return publish(outputs, slots[vertices != 0], vertices[vertices != 0])


def use_the_marks_of_the_last_update(begin, marks, slots):
    """For dropping deltas. The hubs that it scanned are not scanned again."""
    stale = NumberSet()
    stale.extend_to(len(marks.scanned.members.bits) * 64 + slots)
    stale.add(marks.scanned.numbers(marks._pool))
    return begin(marks, slots)._replace(scanned=stale.members)


def introduce_nothing_to_one_worker(introductions, changes):
    vertices, workers = introductions(changes)
    return vertices[workers > 0], workers[workers > 0]


def forget_what_came_before_a_top_up(apply, graph, records, features, changes, *options):
    changes.introduced = Changes().introduced
    return apply(graph, records, features, changes, *options)


def remove_from_a_published_list_in_place(change, lists, arcs):
    change(lists, arcs)
    for head in lists.published_heads[arcs.vertices[arcs.copies < 0]].tolist():
        if head > 0:
            cells = layout.cells_of(lists.adjacency, head)
            cells[0] = cells[-1]


def overwrite_without_an_undo_log(publish, rows):
    published = publish(rows)
    rows.versions = published._replace(is_published=False)
    return published


def overwrite_one_row_without_an_undo_log(compute, layer, vertices):
    compute(layer, vertices)
    lose_the_last_old_row(layer.outputs, vertices)


def set_features_without_an_undo_log(write, features, vertices, values):
    write(features, vertices, values)
    lose_the_last_old_row(features.rows, vertices)


def lose_the_last_old_row(rows, vertices):
    if len(vertices) and (slot := rows.versions.slots[vertices[-1]]):
        rows.versions.undo[slot - 1] = rows.array[vertices[-1]]


def leave_the_last_row_in_the_undo_log(settle, rows):
    rows._to_settle = rows._to_settle[: max(0, np.count_nonzero(rows._to_settle) - 1)]
    settle(rows)


def never_raise_a_bound(apply, deltas, targets, *arguments):
    before = (bounds := targets.hubs.state.bounds).copy()
    apply(deltas, targets, *arguments)
    np.minimum(before, bounds, out=bounds)


def bound_a_segment_without_its_second_leaf(rescan, hubs, inputs, slots):
    rescan(hubs, inputs, slots)
    lists, rows, identity = inputs.lists, inputs.versions.rows, inputs.weights.aggregation.identity
    for head in lists.heads[hubs.state.vertices[slots]].tolist():
        leaves = layout.blocks_of(lists, head)[: uncompiled(count_segments)(head)]
        for row, leaf in enumerate(leaves, (head >> 34 & 2**29 - 1) * 4):
            offered = rows[layout.entries_of(lists, leaf) >> NUMBER_SHIFT]
            hubs.state.bounds[row] = offered.max(axis=0, initial=identity)
    return slots


def set_the_gates_at_the_maxima(rescan, hubs, inputs, slots):
    rescan(hubs, inputs, slots)
    hubs.state.gates[slots] = hubs.totals.maxima[slots]
    return slots


def keep_the_memo_of_the_last_edition(publish, reader, position, view, *clock):
    publish(reader, position, view, *clock)
    reader._view = reader._view._replace(edition=1)


def keep_the_memo_when_editions_wrap_around(publish, reader, position, view, *clock):
    stamps = reader._memo.stamps.copy()
    publish(reader, position, view, *clock)
    reader._memo.stamps[:] = stamps


def leave_a_split_vertex_its_edges(cut, graph, split, changes, is_symmetric):
    pass


def cut_the_edges_that_stay_with_their_owner(cut, graph, split, changes, is_symmetric):
    search = graph.search_for_arcs_from
    graph.search_for_arcs_from = lambda numbers, lists: search(numbers[:0], lists)
    cut(graph, split, changes, False)
    del graph.search_for_arcs_from


def let_gathered_edges_go_stale(apply, graph, *given, **named):
    gathered, graph.gathered = graph.gathered, None
    yield from apply(graph, *given, **named)
    graph.gathered = gathered


def keep_the_edges_of_listed_neighbours(hand_over, graph, mirrors, changes):
    graph.change_arcs = lambda *_: None
    hand_over(graph, mirrors, changes)
    del graph.change_arcs


def send_a_slice_without_its_last_row(compute_slice, layer, vertices, thread):
    return compute_slice(layer, vertices, thread)[:-1]


def send_partials_before_the_rows_are_computed(init, exchange, grid, channels, *others):
    init(exchange, grid, channels[::-1], *others)


def push_a_row_that_has_arrived_twice(take, update, rows):
    again = update.backlog[0][:1] if update.backlog else np.zeros(0, np.int64)
    return np.append(take(update, rows), again)


def forget_the_rows_that_came_after_the_last_task(finish, update, changed):
    update.backlog.clear()
    return finish(update, changed)


def send_differences_to_workers_that_are_introduced(send, multicast, orders, introduced, changed):
    def without_changed_pairs(make_order, thread):
        order = make_order(thread)
        kept = (order.workers < 0) | ~multicast._rows.have_changed(order.vertices)
        return Order._make(column[kept] for column in order)

    if introduced is None:
        return send(multicast, orders, None, changed)
    orders = [partial(without_changed_pairs, order) for order in orders]
    return send(multicast, orders, Order.of(introduced.vertices[:0]), changed)


def send_differences_after_an_interruption(send, multicast, orders, introduced, changed):
    if introduced is None and multicast._rows.versions.is_published:
        introduced = Order.of(np.zeros(0, np.int64))
    return send(multicast, orders, introduced, changed)


def keep_a_key_of_ones_own(rekey, index, multipliers):
    pass


def let_old_tasks_run_after_the_recovery(join, worker, feed):
    left = vars(worker).setdefault("left", [])  # over all interruptions of one recovery
    left += worker.graph.pool._queue
    publish = partial(Worker._publish, worker)

    def publish_and_run_them():
        publish()
        while left:
            left.pop(0)[0](1)

    worker._publish = publish_and_run_them
    return join(worker, feed)


def drop_records_from_beyond_the_window(release, router, after, end):
    due = release(router, after, end)
    release(router, after, UNLIMITED)
    return due


@pytest.mark.slow
@pytest.mark.parametrize(
    "setup",
    [DELTAS, SCANS, SPLIT, STREAMED, STREAMED_AND_SPLIT, CROWDED, SWEPT, UNSPLIT, INTERRUPTED],
)
def test_the_trials_pass_without_a_bug(setup):
    for seed in SEEDS:
        Trial(seed, setup).run()


@pytest.mark.parametrize(
    ("owner", "method", "bug", "setup"),
    [
        (Index, "release", keep_the_cells_of_released_ids, DELTAS),
        (Hubs, "_link", never_remove_a_link, DELTAS),
        (Hubs, "update", link_hubs_only_when_they_are_promoted, DELTAS),
        (Hubs, "update", free_a_slot_before_readers_have_moved_on, DELTAS),
        (Layer, "extend", take_a_reused_slot_for_a_published_one, DELTAS),
        (HubOutputs, "publish", keep_the_embedding_of_a_demoted_hub, DELTAS),
        (HubMarks, "begin", use_the_marks_of_the_last_update, DELTAS),
        (Changes, "introductions", introduce_nothing_to_one_worker, DELTAS),
        (Partition, "apply_in_slices", forget_what_came_before_a_top_up, SCANS),
        (Lists, "change", remove_from_a_published_list_in_place, DELTAS),
        (VertexRows, "publish", overwrite_without_an_undo_log, SCANS),
        (Layer, "compute", overwrite_one_row_without_an_undo_log, SCANS),
        (PlainFeatures, "write", set_features_without_an_undo_log, DELTAS),
        (VertexRows, "settle", leave_the_last_row_in_the_undo_log, DELTAS),
        (Deltas, "_apply", never_raise_a_bound, DELTAS),
        (HubAggregates, "rescan", bound_a_segment_without_its_second_leaf, CROWDED),
        (HubAggregates, "rescan", set_the_gates_at_the_maxima, DELTAS),
        (Reader, "publish", keep_the_memo_of_the_last_edition, DELTAS),
        (Reader, "publish", keep_the_memo_when_editions_wrap_around, DELTAS),
        (Partition, "_cut", leave_a_split_vertex_its_edges, SPLIT),
        (Partition, "_cut", cut_the_edges_that_stay_with_their_owner, SPLIT),
        (Partition, "apply_in_slices", let_gathered_edges_go_stale, UNSPLIT),
        (unsplit, "_hand_over", keep_the_edges_of_listed_neighbours, UNSPLIT),
        (Layer, "_compute_slice", send_a_slice_without_its_last_row, STREAMED),
        (Round, "__init__", send_partials_before_the_rows_are_computed, STREAMED_AND_SPLIT),
        (HubUpdate, "_take", push_a_row_that_has_arrived_twice, DELTAS),
        (HubUpdate, "finish", forget_the_rows_that_came_after_the_last_task, DELTAS),
        (Multicast, "send", send_differences_to_workers_that_are_introduced, DELTAS),
        (Multicast, "send", send_differences_after_an_interruption, INTERRUPTED),
        (Index, "rekey", keep_a_key_of_ones_own, DELTAS),
        (Worker, "join", let_old_tasks_run_after_the_recovery, INTERRUPTED),
        (Router, "release", drop_records_from_beyond_the_window, DELTAS),
    ],
)
def test_a_bug_in_a_rare_mechanism_is_caught(monkeypatch, owner, method, bug, setup):
    right = getattr(owner, method)
    monkeypatch.setattr(owner, method, lambda *given, **named: bug(right, *given, **named))
    # A snapshot's own check could end the trial before the simulator has judged anything.
    monkeypatch.setattr("graphtide.graph.snapshot.writing._require_intact", bool)
    with pytest.raises(Violation):
        for seed in SEEDS:
            Trial(seed, setup).run()


@pytest.mark.slow
def test_a_gap_in_a_crowded_table_is_caught(monkeypatch):
    """With a good key hardly any id passes a bucket, so the bug would hide none."""
    rekey = Index.rekey
    monkeypatch.setattr(Index, "rekey", lambda index, _: rekey(index, WEAK_KEY))
    test_the_trials_pass_without_a_bug(SWEPT)
    planted = Index, "release", leave_gaps_in_the_table, SWEPT
    test_a_bug_in_a_rare_mechanism_is_caught(monkeypatch, *planted)

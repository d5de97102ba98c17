"""What a partition stores of a vertex, for `client.edges` and `client.features`."""

import numpy as np

from graphtide.dataflow.overlays.publication import Base
from graphtide.graph.adjacency.cells import (
    MOST_CELLS_IN_A_BLOCK,
    WIDE,
    Adjacency,
    attributes_at,
    block_at,
    count_blocks,
    entry_at,
    length_of,
)
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT, copy_attributes
from graphtide.graph.buckets import look_up
from graphtide.graph.columns import distinct
from graphtide.graph.kept_features import whole_features
from graphtide.graph.partition import Partition
from graphtide.graph.records import LOOP_SHIFT
from graphtide.graph.retention.times import time_at, times_in
from graphtide.graph.views import OWNED, SPLIT
from graphtide.kernels.compiling import kernel, uncompiled
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.queries import EdgeList, edge_row, most_edges, newest_copies
from graphtide.protocol.schema import KINDS, TYPE_SHIFT
from graphtide.protocol.text_ids import NamedIds, from_rows
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Batch, Op, are_edges, ends_of
from graphtide.protocol.x_alone import has_kept

_LOOP, _IS_SRC = 1 << LOOP_SHIFT + COPY_BITS, 1 << COPY_BITS  # in an entry


def stored_features(base: Base, graph: Partition, vertex_type: int, ids: Int64s) -> Float32s:
    """Of owned ids of one type. The base must be quiet."""
    return graph.features_of(vertex_type, _numbers(base, _own(graph, ids)))


def with_whole_features(base: Base, graph: Partition, batch: Batch) -> Batch:
    """The batch as it would be applied next. If it has x alone, the base must be quiet."""
    if not has_kept(batch.features):
        return batch
    is_named, widths = ~are_edges(batch.op), graph.widths
    ids = (graph.names.imagine(ends_of(batch))[0][::2] if len(batch.names) else batch.src)[is_named]
    is_set = (batch.op[is_named] == Op.SET_FEATURES).repeat(widths.spans.take(ids >> TYPE_SHIFT))
    features = widths.zeros(len(is_set))  # which is what a removal sets
    features[is_set] = batch.features.reshape(-1, widths.unit)
    given = ids, features, widths, graph.category_tables
    whole = whole_features(*given, lambda type, some: stored_features(base, graph, type, ids[some]))
    return batch._replace(features=whole[is_set].reshape(batch.features.shape))


def stored_edges(base: Base, graph: Partition, ids: Int64s, limit: int) -> EdgeList:
    """Those that this partition keeps for the first id. The base must be quiet.

    It reads the list once, in order, and looks up only the neighbours that it returns.
    """
    [vertex_id] = ids = _own(graph, ids[:1])
    [vertex], lists, widths = _numbers(base, ids), base.graph.stored, graph.widths
    head = int(lists.heads[vertex]) if graph.flags[vertex] & (OWNED | SPLIT) else 0
    limit = min(limit, most_edges(graph.schema))
    count, entries, payloads = _newest(lists, head, limit, widths.has_times)
    rows = np.zeros(len(entries), edge_row(widths.attributes))
    others, is_src = base.graph.table.ids[entries >> NUMBER_SHIFT], entries & _IS_SRC != 0
    rows["src"], rows["dst"] = (
        np.where(is_src, vertex_id, others),
        np.where(is_src, others, vertex_id),
    )
    rows["kind"], rows["copies"] = entries >> COPY_BITS + 1 & KINDS - 1, entries & MAX_COPIES
    rows["time"] = times_in(payloads) if widths.has_times else NO_TIME
    rows["attributes"] = payloads[:, : widths.attributes]
    split_edition = (1 + graph.split_list.version) * bool(graph.flags[vertex] & SPLIT)
    rows = newest_copies(rows, limit)
    ends = distinct(np.append(rows["src"], rows["dst"]) if graph.schema.text_types else ids[:0])
    return EdgeList(count, split_edition, rows, NamedIds(ends, graph.names.named(ends).words))


def _own(graph: Partition, ids: Int64s) -> Int64s:
    return ids if ids.ndim == 1 else graph.names.find(from_rows(ids, graph.schema))


def _numbers(base: Base, ids: Int64s) -> Int64s:
    assert base.graph.is_quiet
    numbers = np.empty(len(ids), np.int64)
    look_up(base.graph.table, np.array(ids, np.int64), numbers)
    return numbers


def _newest(
    lists: Adjacency, head: int, limit: int, has_times: bool
) -> tuple[int, Int64s, Float32s]:
    """How many edges a list has, and some entries and payloads that include its newest."""
    room = 2 * min(limit, uncompiled(length_of)(head)) + 2 * MOST_CELLS_IN_A_BLOCK
    times, entries = np.zeros((2, room), np.int64)
    found = times, entries, (payloads := np.empty((room, lists.payload), np.float32))
    block = filled = count = 0
    bar = NO_TIME
    while True:
        block, filled, more = _take_newer(lists, head, has_times, bar, block, found, filled)
        count += more
        if block < 0:
            return count, entries[:filled], payloads[:filled]
        order = np.argpartition(-times[:filled], limit)
        bar, filled = int(times[order[limit]]), limit
        for column in found:
            column[:limit] = column[order[:limit]]


@kernel
def _take_newer(
    lists: Adjacency,
    head: int,
    has_times: bool,
    bar: int,
    first: int,
    found: tuple[Int64s, Int64s, Float32s],
    filled: int,
) -> tuple[int, int, int]:
    """From a block on, while there is room. Returns the next or -1, `filled`, and the edges."""
    (times, entries, payloads), count = found, 0
    for index in range(first, count_blocks(lists, head)):
        block = block_at(lists, head, index)
        if filled + length_of(block) > len(entries):
            return index, filled, count
        if bar == 0 and not has_times and not block & WIDE:  # so each cell is one edge, and no loop
            count += length_of(block)
            continue
        for cell in range(length_of(block)):
            entry = entry_at(lists, block, cell)
            if entry & (_LOOP | _IS_SRC) == _LOOP:  # a self loop's second arc
                continue
            count += entry & MAX_COPIES
            if (time := time_at(lists, block, cell) if has_times else 0) > bar:
                times[filled], entries[filled] = time, entry
                copy_attributes(attributes_at(lists, block, cell), payloads, filled)
                filled += 1
    return -1, filled, count

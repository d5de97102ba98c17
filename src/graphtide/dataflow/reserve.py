"""The memory that a worker may need beyond what it has now, worked out from the size of its state.

Work that can be sliced is, and is not counted here. What is left grows with the graph:

- Readers keep their view until a window is published. So a window needs a second copy of each row
  and each short list that it changes, and one update to a hub may change them all.
- A snapshot copies the graph, and a dump the embeddings. Both may be held during such a window.
  Until a dump is whole, it also keeps the rows that windows change.
- A full list or index doubles, so one more edge may cost far more than its share.

The pool of lists has a fixed limit, and needs a reserve of cells for the same reasons.

A restart needs less than all that, since it has no readers. Any thread may ask. Figures that are
read during a window may be off by that window's changes.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.exchange.rounds import HELD_BYTES
from graphtide.dataflow.operators.aggregators.bounds import segment_order
from graphtide.dataflow.serving.dump import most_rows_kept
from graphtide.dataflow.worker import Worker
from graphtide.graph.blocks import ORDERS, capacity_of, length_of, order_of
from graphtide.graph.lists import ARENA_CELLS
from graphtide.graph.snapshots import image_bytes
from graphtide.kernels.compiling import uncompiled
from graphtide.model.update import GROUP
from graphtide.protocol.arrays import Float64s, Int64s

_CELLS = 1 << np.arange(ORDERS)  # of a block, by order
_ARC_BYTES = 24  # without its attributes
_FREED_BYTES = 8  # for each vertex that gives up the place of its features
_SLOT_BYTES = 4  # for each vertex, to find a row that a dump has kept
_TOUCHED_BYTES = 8  # for each vertex whose list changes
_CHANGED_BYTES = 24  # for each row that changes: waiting to be pushed, joined, and sifted
_EXCHANGE_STAGES = 2  # sending and taking in, each with its own chunks. Carrying is a third
_COPIES_OF_A_HUB = 2  # its totals, and as much again to audit them
_CELLS_FOR_AN_ENTRY = 8  # in a hub's new table, and in the smaller ones that it has outgrown
_POOLS = 2  # that an entry may be in: its list's, and that of hubs' links
_SENDING_BYTES = 48  # for each owned vertex: listed as reached, sorted, and ordered to be sent


class Doublings(NamedTuple):
    """Tables that will double: after how many more ends of edges each does, and what that takes."""

    ends: Float64s
    sizes: Float64s  # in bytes or in cells


class PoolReserve(NamedTuple):
    """The pool of lists, in cells. Hubs' links have a pool too, and are counted as if in this."""

    cells: int = 0  # that it may come to with no addition
    doublings: Doublings = Doublings(np.zeros(0), np.zeros(0))
    per_end: float = 0  # the most that a further end of an edge takes, apart from those


class Reserve(NamedTuple):
    """What may be needed, by where it comes from: only the heap reuses what other work freed."""

    state_bytes: int  # by which undo logs and the pool of lists can grow with no addition
    copies_bytes: int  # of the heap, for a snapshot and a dump
    working_bytes: int  # of the heap, for the layers' temporary arrays and the exchange
    doublings: Doublings
    of_hubs_per_end: float = 0  # the bytes that each further end of an edge may take in hubs
    pool: PoolReserve = PoolReserve()


def reserve_for(worker: Worker) -> Reserve:
    """For the dearest window that adds nothing, while a snapshot and a dump are held."""
    graph, hubs = worker.graph, worker.graph.hubs.vertices.array.copy()
    hub_heads = graph.lists.heads.take(hubs[hubs != 0])
    dump_bytes = graph.owned_count * (2 * 8 + 4 * worker.layers[-1].inputs.weights.output_width)
    copied, growth = _copy_on_write_cells(worker), _list_doublings(worker, hub_heads)
    # Hubs' bounds are laid out like the pool, so one hub among new blocks touches those of all.
    cell_bytes = graph.lists.cell_bytes + (len(hub_heads) > 0) * _hub_bytes(worker)[1]
    used = graph.lists.cells + graph.hubs.links.cells + 2 * ARENA_CELLS * graph.pool.cores
    return Reserve(
        _undo_bytes(worker) + int(copied * cell_bytes),
        image_bytes(graph) + dump_bytes,
        _working_bytes(worker, uncompiled(length_of)(hub_heads)),
        _doublings(worker, growth),
        _hub_bytes_per_end(worker),
        PoolReserve(
            used + copied,
            growth._replace(sizes=_POOLS * growth.sizes),
            _POOLS * _CELLS_FOR_AN_ENTRY * min(2, graph.workers),
        ),
    )


def _undo_bytes(worker: Worker) -> int:
    """Features change only where an update names them, and those that are set are priced as
    additions. Removals are not, and they make features zeros. But a removed vertex has no edges
    left, so its zeros are sent to no mirror unless it is split."""
    graph, (first, *later) = worker.graph, worker.layers
    of_features = first.rows.undo_bytes(graph.owned_count + len(graph.split_ranks))
    of_hidden = sum(layer.rows.undo_bytes(len(graph.index)) for layer in later)
    row_bytes = worker.layers[-1].rows.array.strides[0]
    of_dump = most_rows_kept(graph) * row_bytes + _SLOT_BYTES * len(graph.ids)
    return of_features + of_hidden + of_dump + _FREED_BYTES * graph.owned_count * graph.has_encoder


def _copy_on_write_cells(worker: Worker) -> int:
    """A new block for every short list. A hub that halves its block frees one for the next."""
    used, free = worker.graph.lists.count_blocks()
    longest = worker.graph.lists.blocks.short_order
    wanted = np.where(np.arange(ORDERS) <= longest, used, 0)
    wanted[:, longest:-1] += used[:, longest + 1 :] > 0
    # A free block serves its own order and the lower ones, for the allocator that has it.
    return int(((wanted - free) * _CELLS)[:, ::-1].cumsum(axis=1).max(axis=1, initial=0).sum())


def _working_bytes(worker: Worker, hub_lengths: Int64s) -> int:
    graph, entries = worker.graph, int(hub_lengths.sum())
    pushes = int(min(1, max(layer.hubs.dense_fraction for layer in worker.layers)) * entries)
    attribute_bytes, longest = 4 * graph.widths.attributes, int(hub_lengths.max(initial=0))
    of_hubs = len(hub_lengths) * _hub_bytes(worker)[0] + (_ARC_BYTES + attribute_bytes) * pushes
    of_hubs += 2 * attribute_bytes * graph.most_arcs_kept  # in parts, and joined
    of_longest = graph.lists.cell_bytes * longest  # it is read whole, to be removed
    of_vertices = _TOUCHED_BYTES * len(graph.ids) + _SENDING_BYTES * graph.owned_count
    stages = _EXCHANGE_STAGES + worker.grid.has_carriers if graph.workers > 1 else 0
    of_exchange = stages * HELD_BYTES * graph.pool.cores
    return of_hubs + of_longest + of_vertices + _CHANGED_BYTES * len(graph.index) + of_exchange


def _list_doublings(worker: Worker, hub_heads: Int64s) -> Doublings:
    """In cells: the short lists by order, and then each hub.

    Every short list is taken to be full, since only hubs are few enough to be looked at.
    """
    graph, blocks = worker.graph, worker.graph.lists.blocks
    counts = graph.lists.count_blocks()[0].sum(axis=0)[: blocks.short_order + 1]
    orders = uncompiled(order_of)(hub_heads)
    free_in_hubs = uncompiled(capacity_of)(blocks, orders) - uncompiled(length_of)(hub_heads)
    # With mirrors, an end adds an entry to two lists and may bring two vertices.
    ends = np.concatenate([counts, free_in_hubs + 1]) / min(2, graph.workers)
    return Doublings(ends, np.append(2.0 * counts * _CELLS[: len(counts)], 2 << orders))


def _doublings(worker: Worker, of_lists: Doublings) -> Doublings:
    """In bytes, with the index's. The longest short lists become hubs."""
    graph, (hub_bytes, bounds_bytes) = worker.graph, _hub_bytes(worker)
    sizes = of_lists.sizes * (_POOLS * graph.lists.cell_bytes + bounds_bytes)
    longest = graph.lists.blocks.short_order
    sizes[longest] += of_lists.sizes[longest] / (2 << longest) * _COPIES_OF_A_HUB * hub_bytes
    free_in_index, of_index = graph.index.next_growth()
    ends = np.append(of_lists.ends, (free_in_index + 1) / min(2, graph.workers))
    return Doublings(ends, np.append(sizes, of_index))


def _hub_bytes_per_end(worker: Worker) -> float:
    """Any list may become a hub's. Unless it is among `_doublings`, it is at most half way."""
    graph, (hub_bytes, bounds_bytes) = worker.graph, _hub_bytes(worker)
    entries = 1 << graph.lists.blocks.short_order - 1
    of_entry = _COPIES_OF_A_HUB * hub_bytes / entries + _CELLS_FOR_AN_ENTRY * bounds_bytes
    return of_entry * min(2, graph.workers)


def _hub_bytes(worker: Worker) -> tuple[int, float]:
    """What the layers keep for a hub, and for each cell of its list."""
    totals = [column for layer in worker.layers for column in layer.hubs.totals]
    of_hub = sum(column.shape[1] * column.itemsize for column in totals)
    bounds = [layer.hubs.bounds.array for layer in worker.layers]
    of_segment = sum(column.shape[1] * column.itemsize for column in bounds) + of_hub / GROUP
    return of_hub, of_segment / (1 << uncompiled(segment_order)(worker.graph.lists.blocks))

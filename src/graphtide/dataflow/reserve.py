"""The memory that a worker may need beyond what it has now, worked out from the size of its state.

Work that can be sliced is, and is not counted here. What is left grows with the graph:

- Readers keep their view until a window is published. So a window needs a second copy of each row
  and each short list that it changes, and one update to a hub may change them all.
- A snapshot has a queue. A dump keeps old rows, within what was spare when it began.
- A full list moves and the index doubles, so one more edge may cost far more than its share.
- Each layer's cache and patches may fill up, as far as the worker's budget lets them.
- A column that was refused its address space is copied when it grows.

For a large whole copy, the dearest window would double its memory. So it reserves only a share of
that. If a window ever needs more than is free, it gives up its readers' view instead. Among many
workers the same goes for the mirrors' rows. See journal/a-bounded-reserve.md.

A restart needs less than all that, since it has no readers. Any thread may ask. Figures that are
read during a window may be off by that window's changes.
"""

from functools import partial
from typing import NamedTuple

from graphtide.dataflow.audit import CACHED_BYTES_AT_ONCE
from graphtide.dataflow.exchange.rounds import HELD_BYTES
from graphtide.dataflow.serving.dump import whole_dump_bytes
from graphtide.dataflow.worker import Worker
from graphtide.graph.columns import unreserved_bytes
from graphtide.graph.footprint import Doublings, Footprint, HubPrices
from graphtide.graph.snapshot.writing import saving_bytes
from graphtide.protocol.arrays import Int64s

_FREED_BYTES = 8  # for each vertex that gives up the place of its features
_LEAST_SHARE = 0.03  # of the dearest window. An eighth of all hidden rows take about that
_ALWAYS_RESERVED_BYTES = 1 << 30
_LEAST_SHARE_OF_MIRRORS = 1 / 8  # the largest of the marketplace's vertices reaches a tenth
_ALWAYS_FOR_MIRRORS_BYTES = 128 << 20
_TOUCHED_BYTES = 8  # for each vertex whose list changes
_CHANGED_BYTES = 24  # for each row that changes: waiting to be pushed, joined, and sifted
_COPIES_IN_AN_AUDIT = 3  # of the slice of a cache that it is comparing
_EXCHANGE_STAGES = 2  # sending and taking in, each with its own chunks. Carrying is a third
_COPIES_OF_A_HUB = 2  # its totals, and as much again to audit them
_SENDING_BYTES = 48  # for each owned vertex: listed as reached, sorted, and ordered to be sent


class Overdraft(NamedTuple):
    """A whole copy can give up its readers' view. Additions may then take all that was for that."""

    reserved_bytes: int  # of `Reserve.state_bytes`
    dearest_bytes: int  # all old values, resident or not
    doublings: Doublings  # with no old blocks
    additions: int  # that have ever been applied
    list_bytes: int  # of the blocks in use, with their copies, and of the hubs' totals
    vertices: int


class Reserve(NamedTuple):
    """What may be needed, by where it comes from: only the heap reuses what other work freed."""

    state_bytes: int  # by which undo logs and lists can grow with no addition
    copies_bytes: int  # of the heap, for a snapshot
    working_bytes: int  # of the heap, for the layers' temporary arrays and the exchange
    doublings: Doublings
    of_hubs_per_end: float = 0  # the bytes that each further end of an edge may take in hubs
    optional_bytes: int = 0  # of `state_bytes`: for old values, if that is only a share
    cache_bytes: int = 0  # that the caches hold, or that `state_bytes` has for them
    full_cache_bytes: int = 0  # the same, if memory were ample
    whole_dump_bytes: int = 0  # the most that a dump could use. It is not reserved
    overdraft: Overdraft | None = None


def reserve_for(worker: Worker) -> Reserve:
    """For the dearest window that adds nothing, while a snapshot is saved."""
    graph, (hub_bytes, segment_bytes) = worker.graph, _hub_bytes(worker)
    prices = HubPrices(_COPIES_OF_A_HUB * hub_bytes, segment_bytes)
    stored = Footprint(graph, prices)
    old_bytes, dump = _undo_bytes(worker) + stored.copy_on_write_bytes(), worker.publisher.dump
    share = min(1, max(_LEAST_SHARE, _ALWAYS_RESERVED_BYTES / old_bytes, graph.workers > 1))
    caches = [layer.cache for layer in worker.layers]
    of_caches = sum(max(0, each.allowed_size - each.held_size) * each.slot_bytes for each in caches)
    held_bytes = sum(each.held_size * each.slot_bytes for each in caches)
    full_bytes, unmade_bytes = sum(each.full_size * each.slot_bytes for each in caches), 0
    for each in (layer.patches for layer in worker.layers if layer.patches):
        kept_bytes = each.kept_count * each.vertex_bytes
        of_caches += max(0, int(each.fraction * each.full_bytes) - kept_bytes)
        held_bytes, full_bytes = held_bytes + kept_bytes, full_bytes + each.full_bytes
        unmade_bytes = _unmade_bytes(worker)
    of_links = sum(each.members.links.size_bytes for each in caches)
    mirrors = _mirrors_reserved_for(worker)
    of_mirrors = _undo_bytes(worker, mirrors) - _undo_bytes(worker)
    of_old = int(share * old_bytes)
    if share < 1:  # the share of the undo logs that is resident already needs no reserve
        claimed_bytes = sum(layer.rows.claimed_bytes for layer in worker.layers)
        of_old = max(of_old - claimed_bytes, _ALWAYS_RESERVED_BYTES)
    optional_bytes = of_old * (share < 1)
    if mirrors < graph.vertex_count - graph.owned_count:
        optional_bytes = of_mirrors + _CHANGED_BYTES * mirrors
    lean, overdraft = stored.doublings(of_links, keeps_old=False), None
    if graph.workers == 1:
        rows = [layer.rows.array for layer in worker.layers]
        of_rows = sum(each.nbytes + _CHANGED_BYTES * len(each) for each in rows)
        dearest_bytes = of_rows + stored.copy_on_write_bytes() if share == 1 else of_old
        of_lists = 2 * stored.used_bytes + len(stored.hub_lengths) * int(prices.of_hub)
        totals = worker.additions, of_lists, graph.vertex_count
        overdraft = Overdraft(of_old, dearest_bytes, lean, *totals)
    of_dump = dump.unused_bytes if dump else 0
    return Reserve(
        of_old + of_mirrors + of_caches + unmade_bytes + of_dump + unreserved_bytes(),
        saving_bytes(graph),
        _working_bytes(worker, stored.hub_lengths, share, mirrors) + stored.longest_list_bytes(),
        stored.doublings(of_links, keeps_old=True) if share == 1 else lean,
        stored.hub_bytes_per_end(),
        optional_bytes,
        of_caches + held_bytes,
        full_bytes,
        whole_dump_bytes(worker.layers[-1].rows),
        overdraft,
    )


def _unmade_bytes(worker: Worker) -> int:
    """The hidden rows of a graph that is being restored. Patches must leave room for them."""
    rows = (layer.rows.array for layer in worker.layers)
    return sum(max(0, len(worker.graph.ids) - len(a)) * a.shape[1] * a.itemsize for a in rows)


def _mirrors_reserved_for(worker: Worker) -> int:
    """How many may change in each hidden layer, however full the worker is, with reads going on."""
    mirrors = worker.graph.vertex_count - worker.graph.owned_count
    row_bytes = _CHANGED_BYTES + sum(layer.rows.array.strides[0] for layer in worker.layers[1:])
    least = max(_ALWAYS_FOR_MIRRORS_BYTES // row_bytes, int(_LEAST_SHARE_OF_MIRRORS * mirrors))
    return min(mirrors, least)


def _undo_bytes(worker: Worker, mirrors: int = 0) -> int:
    """Features change only where an update names them, and those that are set are priced as
    additions. Removals are not, and they make features zeros. But a removed vertex has no edges
    left, so its zeros are sent to no mirror unless it is split."""
    graph, (first, *later) = worker.graph, worker.layers
    of_features = first.rows.undo_bytes(graph.owned_count + len(graph.split_ranks))
    of_hidden = sum(layer.rows.undo_bytes(graph.owned_count + mirrors) for layer in later)
    return of_features + of_hidden + _FREED_BYTES * graph.owned_count * graph.has_encoder


def _working_bytes(worker: Worker, hub_lengths: Int64s, share: float, mirrors: int) -> int:
    graph = worker.graph
    deltas = graph.cell_count if graph.cached else int(hub_lengths.sum())
    row_bytes = max(layer.rows.array.strides[0] for layer in worker.layers)
    queues_for = partial(worker.layers[0].owned_hubs.deltas.size_bytes, deltas, row_bytes)
    aggregations = [layer.inputs.weights.aggregation for layer in worker.layers]
    queues_bytes = max(map(queues_for, aggregations))
    attribute_bytes = 4 * graph.widths.payload
    of_hubs = int(share * len(hub_lengths)) * _hub_bytes(worker)[0] + queues_bytes * min(
        2, graph.workers
    )
    if transposed := worker.layers[0].owned_hubs.transposed:
        of_hubs += max(transposed.size_bytes(each, int(hub_lengths.sum())) for each in aggregations)
    of_hubs += 2 * attribute_bytes * graph.most_arcs_kept  # in parts, and joined
    of_vertices = _TOUCHED_BYTES * len(graph.ids) + _SENDING_BYTES * graph.owned_count
    stages = _EXCHANGE_STAGES + worker.grid.has_carriers if graph.workers > 1 else 0
    of_exchange = stages * HELD_BYTES * graph.pool.cores
    of_vertices += _CHANGED_BYTES * (graph.owned_count + mirrors)
    cached_bytes = max(len(layer.cache.members) * layer.cache.slot_bytes for layer in worker.layers)
    of_audit = _COPIES_IN_AN_AUDIT * min(cached_bytes, CACHED_BYTES_AT_ONCE)
    of_images = sum(each.patches.image_bytes for each in worker.layers if each.patches)
    return of_hubs + int(share * of_vertices) + of_exchange + of_audit + of_images


def _hub_bytes(worker: Worker) -> tuple[int, float]:
    """What the layers keep for a hub, and for each segment of its list."""
    kept = [layer.hubs for layer in worker.layers]
    return sum(each.hub_bytes for each in kept), sum(each.segment_bytes for each in kept)

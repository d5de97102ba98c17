"""Worker 0's part of a large marketplace, and what it would be sent, drawn without the rest.

The partition has the marketplace's degrees, and random neighbours. Records and rows are drawn at
the rates that the base stream gives.
"""

from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any

import numpy as np

from graphtide import Op
from graphtide.dataflow.exchange.packing import deal, pack
from graphtide.dataflow.worker import Worker
from graphtide.graph.adjacency.entries import NUMBER_SHIFT
from graphtide.graph.columns import distinct
from graphtide.graph.partition import Partition
from graphtide.graph.records import OP_SHIFT
from graphtide.graph.rows import Versions
from graphtide.graph.vertex_cut import giant_length
from graphtide.graph.views import SPLIT
from graphtide.protocol.partition import UNKEYED
from graphtide.snapshots.migration import FlatImage
from graphtide_lab.workloads.marketplace import SHARE_EDGES, SHARE_VERTICES, Marketplace
from graphtide_lab.workloads.numbering import LISTING_STRIDE

Array = np.ndarray

RANDOM = np.random.default_rng(0)
BUYERS = SHARE_VERTICES * 5 // 6
EDGE_CHANGES, FEATURE_CHANGES = 1320, 180  # a second, in a share
LANES_AT_ONCE = 1 << 18


def owned_ids(count: int, workers: int) -> Array:
    found: list[Array] = []
    while sum(map(len, found)) < count:
        ids = RANDOM.integers(2**63, size=1 << 20)
        found.append(ids[UNKEYED.owners(ids, workers) == 0])
    return np.concatenate(found)[:count]


def draw_image(
    workers: int, width: int, density: float, shares: float = 1
) -> tuple[FlatImage, Array]:
    """The image, and the degree of each of its neighbours."""
    market, buyers = Marketplace(round(workers * shares), 1), int(BUYERS * shares)
    edges = int(SHARE_EDGES * shares * density)
    degrees = market.degrees(np.arange(0, market.vertices, LISTING_STRIDE, dtype=np.int32))
    degrees = (degrees * density).round().astype(int)
    giants = np.flatnonzero(degrees > giant_length(workers))
    own = degrees[len(giants) + workers // 2 :: workers]
    to_listings = np.searchsorted(degrees.cumsum(), RANDOM.integers(degrees.sum(), size=edges))
    to_buyers = market.listings + RANDOM.integers(buyers * workers, size=own.sum())
    numbers, entries = np.unique(np.append(to_listings, to_buyers), return_inverse=True)
    lengths = np.append(RANDOM.multinomial(edges, np.full(buyers, 1 / buyers)), own)
    ids, split = market.ids(numbers), market.ids(giants)
    ids[UNKEYED.owners(ids, workers) == 0] ^= 1 << 62  # so that nearly all are mirrors
    split = split[UNKEYED.owners(split, workers) != 0]
    features = RANDOM.standard_normal((len(lengths), width), np.float32)
    entries = entries << NUMBER_SHIFT | 1
    image = FlatImage(0, owned_ids(len(lengths), workers), features, lengths, ids, entries, split)
    return image, np.append(degrees, edges // buyers)[numbers.clip(0, len(degrees))].astype(
        np.float32
    )


def draw_by_degree(graph: Partition, count: int) -> Array:
    """Owned vertices that are not split."""
    plain = graph.owned(lambda owned: graph.flags[owned] & SPLIT == 0)
    weights = graph.lengths(plain).cumsum()
    return np.asarray(plain[np.searchsorted(weights, RANDOM.integers(1, weights[-1], size=count))])


def records_of(worker: Worker, seconds: float) -> tuple[Array, Array]:
    """Additions of strangers, removals of edges that are there, and feature changes."""
    graph, count = worker.graph, int(EDGE_CHANGES * seconds)
    homes = draw_by_degree(graph, 2 * count)
    lengths, entries, _ = graph.lists.gather(homes[count:])
    picked = entries[lengths.cumsum() - 1 - RANDOM.integers(lengths)] >> NUMBER_SHIFT
    strangers = RANDOM.integers(2**63, size=2 * count)
    strangers = strangers[UNKEYED.owners(strangers, graph.workers) != 0][:count]
    neighbours = np.append(strangers, graph.ids[picked])
    ops = np.repeat([Op.ADD_EDGE, Op.REMOVE_EDGE], count)
    edges = np.column_stack([graph.ids[homes], neighbours, ops << OP_SHIFT])
    featured = graph.ids[RANDOM.choice(graph.owned(), int(FEATURE_CHANGES * seconds))]
    settings = np.column_stack([featured, featured, 0 * featured + (Op.SET_FEATURES << OP_SHIFT)])
    features = RANDOM.standard_normal((len(featured), graph.width), np.float32)
    return np.vstack([edges, settings]), features


def first_rows(old: Array, degrees: Array, step: float) -> Array:
    return np.asarray(
        RANDOM.standard_normal(old.shape, np.float32).clip(0 if step else -np.inf) / 2
    )


def changed_rows(old: Array, degrees: Array, step: float) -> Array:
    """New features; or a hidden row after one neighbour's have changed, which always moves the
    mean, and may move maxima. It is a little kind to rows that have several changes in a window."""
    if not step:
        return first_rows(old, degrees, step)
    share = 1 / degrees[:, np.newaxis]
    means, peaks = RANDOM.standard_normal((2, *old.shape), np.float32)
    peaks *= 0.4 * (RANDOM.random(old.shape, np.float32) < 2 * share)
    weights = RANDOM.uniform(-1, 1, (2 * old.shape[1], old.shape[1])) / (2 * old.shape[1]) ** 0.5
    moved = np.einsum("vi,io->vo", np.hstack([2**0.5 * share * means, peaks]), np.float32(weights))
    return np.asarray(old + moved * (old > 0)).clip(0)


def chunks_of(
    worker: Worker,
    layer: int,
    numbers: Array,
    degrees: Array,
    draw: Callable[..., Array],
    *,
    keeps: bool = False,
) -> Iterator[Array]:
    """What the owners of these mirrors would send, by way of carriers.

    If it `keeps` the rows, `worker` stands for those owners, and is not to be sent the chunks.
    """
    graph, step = worker.graph, worker.layers[0].inputs.weights.update.output_step * layer
    owners = UNKEYED.owners(graph.ids[numbers], graph.workers).astype(np.int16)
    churned = RANDOM.random(len(owners), np.float32)  # unlike a newcomer's numbers
    order = np.lexsort((numbers if draw is first_rows else churned, owners))
    order, count = order[owners[order] != 0], LANES_AT_ONCE // graph.width
    for first in range(0, len(order), count):
        some = order[first : first + count]
        old = worker.layers[layer].rows.array[numbers[some]]
        new = draw(old, degrees[some], step)
        new = np.rint(new / step) * np.float32(step) + np.float32(0) if step else new
        slots, none = np.arange(1, len(some) + 1, dtype=np.int32), np.zeros((1, 1), np.int64)
        rows = Versions(new, old, slots, none[0], none, True)
        index = SimpleNamespace(hashes=graph.index.hashes[numbers[some]])
        sender: Any = SimpleNamespace(worker=0, ids=graph.ids[numbers[some]], lookup=index)
        are_whole, audiences = np.full(len(some), draw is first_rows), np.ones_like(slots)
        packed = pack(sender, rows, step, np.arange(len(some)), are_whole, audiences[np.newaxis])
        senders, counts = np.unique(owners[some], return_counts=True)
        runs = np.column_stack([senders, counts.cumsum()]).astype(np.int32)
        if keeps:
            worker.layers[layer].rows.array[numbers[some]] = new
        yield deal(packed._replace(runs=runs), members=1)[0][0]


def draw_changed(degrees: Array, by_chance: float, by_degree: float) -> Array:
    """A slice at a time, so that drawing adds little to the peak."""
    changed = [
        RANDOM.random(len(some)) < -np.expm1(-by_chance - by_degree * some)
        for some in np.array_split(degrees, 64)
    ]
    return np.flatnonzero(np.concatenate(changed))


def add_celebrities(changed: list[Array], degrees: Array, count: int) -> list[Array]:
    """So many get new features, which changes the hidden rows of a tenth of the buyers each."""
    if not count:
        return changed
    buyers = np.flatnonzero(degrees == degrees[-1])
    followers = buyers[RANDOM.random(len(buyers), np.float32) > 0.9**count]
    largest = np.argpartition(degrees, -count)[-count:]
    return [distinct(np.append(*each)) for each in zip(changed, (largest, followers), strict=True)]

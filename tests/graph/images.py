"""Images as flat arrays, which tests can look into, and as earlier releases wrote those."""

import struct

import numpy as np

from graphtide.graph.adjacency.entries import COPY_BITS
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.restoring import restore
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.snapshots.migration import FlatImage


def flat(graph: Partition, position: int = 0) -> FlatImage:
    """Read from the graph itself, without the edges that it has gathered."""
    owned, priorities = graph.owned(), graph.vertices.priorities
    owned = owned[(graph.lengths(owned) > 0) | graph.raw_features.are_set(owned)]
    arcs, ids = graph.lists.arcs(owned), graph.ids[owned]
    arcs = arcs.select(priorities[arcs.vertices] <= priorities[arcs.neighbours])
    graph.raw_features.read(owned, features := graph.widths.zeros(graph.widths.rows_for(ids)))
    lengths = np.bincount(owned.searchsorted(arcs.vertices), minlength=len(owned))
    lists = (lengths, graph.ids.copy(), arcs.keys << COPY_BITS | arcs.copies)
    others = (graph.split_list.pack(), arcs.attributes, graph.widths.of_types)
    return FlatImage(position, ids, features, *lists, *others)


def restored(image: Snapshot, like: Partition) -> Partition:
    graph = Partition(like.schema, like.workers, like.worker, like.partitioner, pool=like.pool)
    restore(graph, image)
    return graph


def encode_flat(image: FlatImage) -> bytearray:
    """In format 4 or, with types or attributes, 5."""
    (rows, unit), width = image.features.shape, image.widths.attributes
    others = (image.neighbour_ids, image.entries, image.split_ids)
    is_plain, counts = not (image.type_widths or width), (len(image.vertex_ids), unit)
    header = struct.pack(
        "<6sHqqqqqq", b"GTsnap", 5 - is_plain, image.position, *counts, *map(len, others)
    )
    header += b"" if is_plain else struct.pack("<qqq", rows, width, len(image.type_widths))
    integers = (image.vertex_ids, image.lengths, *others, np.array(image.type_widths, np.int64))
    arrays = (*integers, image.features, image.attributes)
    return bytearray(header + b"".join(array.tobytes() for array in arrays))

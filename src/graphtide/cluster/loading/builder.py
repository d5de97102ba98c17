"""A loader's second job: building a partition from every loader's rows, as a worker holds it."""

import math
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

from graphtide.cluster.loading import shuffle
from graphtide.cluster.loading.checked_rows import RowTable
from graphtide.cluster.loading.messages import Orders, Sources
from graphtide.graph.changes import Changes
from graphtide.graph.features import NoEncoder
from graphtide.graph.loading import Chunk, GraphSource, load, without_expired
from graphtide.graph.naming import Naming
from graphtide.graph.partition import Partition
from graphtide.kernels.lanes import LANES
from graphtide.kernels.threads import Pool
from graphtide.protocol.updates import Batch
from graphtide.tables import undirected

_CHUNK_BYTES = 8 << 20
_FETCHES_AT_ONCE = 12  # from different loaders, so that a few that are slow hold up no others


class PartitionBuilder(NamedTuple):
    token: str
    orders: Orders
    sources: Sources
    stop_if_over: Callable[[], None]
    own_part: int
    own_rows: shuffle.ShuffleSource
    too_old: dict[object, int]  # how many edges it has dropped, by chunk, since some are read twice

    def build(self, partition: int, pool: Pool, progress: Callable[[float], None]) -> Partition:
        """Raises `StorageError`, and as `load` does."""
        schema, workers = self.orders.description.schema, self.orders.layout.workers
        # Behind a worker's encoder, a mirror has a narrow row and no room for features.
        is_wide = workers > 1 and schema.width > LANES
        encoder = NoEncoder(len(schema.vertex_types) or 1) if is_wide else None
        place = workers, partition, self.orders.description.partitioner
        graph = Partition(schema, *place, pool=pool, encoder=encoder)
        graph.clock = self.sources.clock
        if len(split_ids := np.frombuffer(self.sources.split_ids, np.int64)):
            graph.split(split_ids.copy(), Changes())
        naming = Naming(schema)
        vertices, edges, loops = (self._chunks(graph, naming, table) for table in RowTable)

        def halved_loops() -> list[Batch]:
            batches = [batch for chunk in loops for batch in chunk()]
            return undirected.halved(batches, self.sources.mirrored, schema)

        readers = max(pool.cores, min(_FETCHES_AT_ONCE, self.orders.loaders))
        if self.orders.loaders > readers and workers > readers:
            # Or else all builders would ask the same few loaders at once, while the others idled.
            chance = random.Random(partition)
            vertices = _fetched_in_any_order(vertices, chance, readers)
            chance.shuffle(edges)
        source = GraphSource(vertices, [*edges, halved_loops], partial(naming.hand_to, graph))
        load(graph, source, progress, readers)
        return graph

    def _chunks(self, graph: Partition, naming: Naming, table: RowTable) -> list[Chunk]:
        layout, partition, chunks = self.orders.layout, graph.worker, list[Chunk]()
        for part, size_bytes in enumerate(self.sources.size_bytes):
            count = math.ceil(size_bytes[table] / layout.workers / _CHUNK_BYTES)
            asking = partial(shuffle.ShuffleRequest, self.token, layout.number, partition, table)
            chunks += (
                partial(self._fetch, graph, naming, asking((at, count)), part)
                for at in range(count)
            )
        return chunks

    def _fetch(
        self, graph: Partition, naming: Naming, request: shuffle.ShuffleRequest, part: int
    ) -> list[Batch]:
        schema = self.orders.description.schema
        if part == self.own_part:
            batches = list(self.own_rows.read(request))
        else:
            batches = shuffle.fetch(
                request, self.sources.addresses[part], schema, self.stop_if_over
            )
        batches = [naming.resolved(batch) for batch in batches]
        relations = self.sources.mirrored if request.table is not RowTable.VERTICES else []
        batches = [undirected.folded(batch, relations, schema) for batch in batches]
        if request.table is RowTable.VERTICES or not schema.has_times:
            return batches
        sifted = [without_expired(batch, graph) for batch in batches]
        chunk = graph.worker, request.table, request.stripe, part
        self.too_old[chunk] = sum(count for _, count in sifted)
        return [batch for batch, _ in sifted if len(batch.op)]


def _fetched_in_any_order(chunks: list[Chunk], chance: random.Random, readers: int) -> list[Chunk]:
    """The same chunks in the same order, since a vertex's last row wins. Each can be read once."""
    order = chance.sample(range(len(chunks)), len(chunks))
    with ThreadPoolExecutor(readers, "loading") as threads:
        fetched = dict(threads.map(lambda at: (at, list(chunks[at]())), order))
    return [partial(fetched.pop, at) for at in range(len(chunks))]

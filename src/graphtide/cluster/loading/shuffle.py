"""Moving records between loaders: one TCP connection from each slice to each loader.

Every loader routes into the same *buckets*, which are equal ranges of the scrambled ids. A slice is
a run of one partition's buckets, small enough for one thread to build.

    request ->   <- reply,   then for each segment:   <- its size, its bytes;   <- a size of 0

Every record crosses the network once. Those that a giant's owner would not keep are dropped before
they leave, so no giant is ever gathered. Sockets block, so all of this belongs in threads.
"""

import hmac
import logging
import math
import random
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import pairwise
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from graphtide.cluster.loading.messages import SILENCE_S
from graphtide.cluster.loading.spill import Spill, joined, pack, unpack
from graphtide.dataflow.exchange.routing import Routed
from graphtide.graph.records import NEIGHBOUR, VERTEX, ops_of
from graphtide.graph.vertex_cut import Ranks
from graphtide.graph.widths import Widths
from graphtide.metadata.topology import Layout
from graphtide.node.listener import Caller, Listener
from graphtide.protocol.access import Address
from graphtide.protocol.updates import Op
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import StorageError

_FETCHES_AT_ONCE = 12  # so that a few loaders that are slow to answer hold up no others
_ANSWERS_AT_ONCE = 16
_TRANSFER_PATIENCE_S = 30.0
_RETRY_PAUSE_S = 0.1
_MAX_SEGMENT_BYTES = 1 << 30
_MOST_BUCKETS = 1024  # in all, unless there are more partitions
_MOST_BUCKETS_PER_PARTITION = 32
_SLICE_ROWS = 1 << 20  # of the graph's files; an edge makes two records

logger = logging.getLogger(__name__)


class ShuffleRequest(wire.Opening, frozen=True):
    layout: int
    first_bucket: int
    end_bucket: int


class _Segment(msgspec.Struct, frozen=True):
    size_bytes: Annotated[int, msgspec.Meta(ge=0, le=_MAX_SEGMENT_BYTES)]


def count_buckets(workers: int) -> int:
    """How many buckets there are in all. Each partition has the same number."""
    return workers * max(1, min(_MOST_BUCKETS_PER_PARTITION, _MOST_BUCKETS // workers))


def slices_of(partition: int, workers: int, rows: int) -> list[tuple[int, int]]:
    """The first bucket and the end of each slice, if the whole graph has so many rows."""
    buckets = count_buckets(workers) // workers
    count = max(1, min(buckets, math.ceil(rows / workers / _SLICE_ROWS)))
    return list(pairwise(partition * buckets + i * buckets // count for i in range(count + 1)))


class ShuffleSource(NamedTuple):
    """What a loader hands out."""

    token: str
    layout: Layout
    spill: Spill
    split_ranks: Ranks

    @contextmanager
    def serving(self, listening: socket.socket) -> Iterator[None]:
        """Answer in the background. Answers that have begun are finished before the block ends."""
        listener, places = Listener("loader", listening), threading.Semaphore(_ANSWERS_AT_ONCE)
        failures: list[Exception] = []

        def attend(connection: socket.socket, caller: Caller) -> None:
            try:
                if request := self._admit(connection, caller):
                    with places:
                        self._answer(connection, request)
            except (OSError, StorageError) as error:
                logger.log(caller.log_level, "dropped a connection: %s", error)
            except Exception as error:  # noqa: BLE001 (it is raised when the block ends)
                failures.append(error)

        with ThreadPoolExecutor(1) as background:
            accepting = background.submit(listener.serve_in_threads, self.token, attend)
            try:
                yield
            finally:
                listener.close()
        accepting.result()
        if failures:
            raise failures[0]

    def _admit(self, connection: socket.socket, caller: Caller) -> ShuffleRequest | None:
        request = wire.receive(connection, ShuffleRequest)
        first, end = request.first_bucket, request.end_bucket
        exists = 0 <= first < end <= count_buckets(self.layout.workers)
        is_ours = exists and request.layout == self.layout.number
        if not (hmac.compare_digest(request.token.encode(), self.token.encode()) and is_ours):
            wire.send(connection, wire.Reply("the token or the load is another"))
            return None
        return request if caller.admit() else None

    def _answer(self, connection: socket.socket, request: ShuffleRequest) -> None:
        connection.settimeout(_TRANSFER_PATIENCE_S)
        wire.send(connection, wire.Reply())
        for routed in joined(self.spill.read(range(request.first_bucket, request.end_bucket))):
            content = np.concatenate(pack(self._needed(routed)))
            wire.send(connection, _Segment(len(content)))
            connection.sendall(content.data)
        wire.send(connection, _Segment(0))

    def _needed(self, routed: Routed) -> Routed:
        if not self.split_ranks:
            return routed
        records = routed.records
        is_edge = ops_of(records) == Op.ADD_EDGE
        outranks = self.split_ranks.outranks(
            records[:, VERTEX].copy(), records[:, NEIGHBOUR].copy()
        )
        return routed._replace(records=records[~(is_edge & outranks)])


def gather(
    request: ShuffleRequest,
    addresses: list[Address],
    widths: Widths,
    on_fetched: Callable[[], None],
    stop_if_over: Callable[[], None],
) -> list[Routed]:
    """A slice's segments from every loader, in their order. Raises `StorageError`."""

    def fetch(address: Address) -> list[Routed]:
        segments = _patiently(partial(_fetch, request, address, widths), address, stop_if_over)
        on_fetched()
        return segments

    first = random.randrange(len(addresses))  # or all would ask the same loader at once
    with ThreadPoolExecutor(_FETCHES_AT_ONCE) as threads:
        fetched = list(threads.map(fetch, addresses[first:] + addresses[:first]))
    in_order = fetched[len(addresses) - first :] + fetched[: len(addresses) - first]
    return [segment for segments in in_order for segment in segments]


def _patiently(
    fetch: Callable[[], list[Routed]], address: Address, stop_if_over: Callable[[], None]
) -> list[Routed]:
    deadline_s = time.monotonic() + SILENCE_S
    while True:
        stop_if_over()
        try:
            return fetch()
        except (OSError, ValueError, StorageError) as error:
            if time.monotonic() > deadline_s:
                raise StorageError(f"the loader at {address[0]}:{address[1]}: {error}") from error
            logger.info("asking %s:%d again: %s", *address, error)
        time.sleep(_RETRY_PAUSE_S)


def _fetch(request: ShuffleRequest, address: Address, widths: Widths) -> list[Routed]:
    segments = []
    with wire.ask(address, request, _TRANSFER_PATIENCE_S) as connection:
        while size_bytes := wire.receive(connection, _Segment).size_bytes:
            content = np.empty(size_bytes, np.uint8)
            wire.receive_into(connection, content.data)
            segments.append(unpack(content, widths))
    return segments

"""Moving rows between loaders: one TCP connection for each chunk that a builder reads of another.

    request ->   <- reply,   then for each batch:   <- its size, its bytes;   <- a size of 0

Edges that a giant's owner would not keep are dropped before they leave. Sockets block, so all of
this belongs in threads.
"""

import hmac
import logging
import random
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from graphtide.cluster.loading.checked_rows import CheckedRows, RowTable
from graphtide.cluster.loading.messages import SILENCE_S
from graphtide.graph.vertex_cut import Ranks
from graphtide.metadata.topology import Layout
from graphtide.node.listener import Caller, Listener
from graphtide.protocol.access import Address, host_and_port
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, Op, decode, pack
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import StorageError

_ANSWERS_AT_ONCE = 16
_TRANSFER_PATIENCE_S = 30.0
_RETRY_PAUSE_S = 0.1
_LONGEST_PAUSE_S = 10.0
_SILENCES_TO_GIVE_UP = 3  # if the loader is dead, its coordinator ends the load after one
_MAX_SEGMENT_BYTES = 1 << 30

logger = logging.getLogger(__name__)


class ShuffleRequest(wire.Opening, frozen=True):
    layout: int
    partition: int
    table: RowTable
    stripe: tuple[int, int]  # as in `CheckedRows.read`


class _Segment(msgspec.Struct, frozen=True):
    size_bytes: Annotated[int, msgspec.Meta(ge=0, le=_MAX_SEGMENT_BYTES)]


class ShuffleSource(NamedTuple):
    """What a loader hands out."""

    token: str
    layout: Layout
    rows: CheckedRows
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

    def read(self, request: ShuffleRequest) -> Iterator[Batch]:
        return self.rows.read(request.partition, request.table, request.stripe, self.split_ranks)

    def _admit(self, connection: socket.socket, caller: Caller) -> ShuffleRequest | None:
        request = wire.receive(connection, ShuffleRequest)
        number, count = request.stripe
        exists = 0 <= number < count and 0 <= request.partition < self.layout.workers
        is_ours = exists and request.layout == self.layout.number
        if not (hmac.compare_digest(request.token.encode(), self.token.encode()) and is_ours):
            wire.send(connection, wire.StoreReply("the token or the load is another"))
            return None
        return request if caller.admit() else None

    def _answer(self, connection: socket.socket, request: ShuffleRequest) -> None:
        connection.settimeout(_TRANSFER_PATIENCE_S)
        wire.send(connection, wire.StoreReply())
        for batch in self.read(request):
            wire.send(connection, _Segment(len(content := pack(batch))))
            connection.sendall(content)
        wire.send(connection, _Segment(0))


def fetch(
    request: ShuffleRequest, address: Address, schema: Schema, stop_if_over: Callable[[], None]
) -> list[Batch]:
    """Raises `StorageError` if the loader has given no whole answer for a long time."""
    deadline_s = time.monotonic() + _SILENCES_TO_GIVE_UP * SILENCE_S
    while True:
        stop_if_over()
        asked_s = time.monotonic()
        try:
            return _fetch(request, address, schema)
        except (OSError, ValueError, InvalidInput, StorageError) as error:
            if time.monotonic() > deadline_s:
                raise StorageError(f"the loader at {host_and_port(*address)}: {error}") from error
            logger.info("asking %s again: %s", host_and_port(*address), error)
        # One that is slow to fail may be shaking hands with more builders than it has time for.
        longest_s = min(2 * (time.monotonic() - asked_s), _LONGEST_PAUSE_S)
        time.sleep(_RETRY_PAUSE_S + random.uniform(0, longest_s))


def _fetch(request: ShuffleRequest, address: Address, schema: Schema) -> list[Batch]:
    batches = []
    with wire.ask(address, request, _TRANSFER_PATIENCE_S) as connection:
        while size_bytes := wire.receive(connection, _Segment).size_bytes:
            content = np.empty(size_bytes, np.uint8)
            wire.receive_into(connection, content.data)
            batches.append(unpack(content.data, request.table, schema))
    return batches


def unpack(content: memoryview, table: RowTable, schema: Schema) -> Batch:
    """Raises `InvalidInput` unless the bytes are rows of such a table."""
    batch = decode(content, schema, has_size_limits=False)
    if (batch.op != int(Op.SET_FEATURES if table is RowTable.VERTICES else Op.ADD_EDGE)).any():
        raise InvalidInput("the rows are not those of the table that was asked for")
    return batch

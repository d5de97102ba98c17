"""A client's questions to one replica set: `assuming`, `edges` and `features`.

They share the minimum positions of ordinary reads, so neither kind goes behind the other.
The last two have no mark, so they wait for a reply that is proven to be fresh.
"""

import asyncio
import math
import time
from collections.abc import Iterator
from contextvars import ContextVar
from functools import partial

import numpy as np

from graphtide.client.read.asking import Asker
from graphtide.client.read.bundle import ReadResult, begin_read, result_at
from graphtide.client.read.inspection import EdgesResult, FeaturesResult, edges_result
from graphtide.client.read.lookup import ReplicaSet
from graphtide.client.read.min_positions import MinPositions
from graphtide.client.read.recent_positions import RecentPositions
from graphtide.client.read.unproven import UnprovenRows
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import Error, InvalidInput, Unauthorized, Unavailable
from graphtide.protocol.queries import (
    MAX_QUESTION_IDS,
    MAX_REPLY_BYTES,
    SHARDED,
    EdgeList,
    QueryOutcome,
    QueryReply,
    QueryRequest,
    Topic,
    admin_proof,
    encode_body,
)
from graphtide.protocol.reads import STALE, UNPROVEN
from graphtide.protocol.schema import Schema

ORIGIN = ContextVar("ORIGIN", default=0)  # of this task's questions. A gateway sets it

_ASK_AGAIN_S = 0.2  # while the log is silent. After 2 s of replies, a server's own word counts
_ERRORS: dict[int, type[Error]] = {
    QueryOutcome.INVALID: InvalidInput,
    QueryOutcome.UNAUTHORIZED: Unauthorized,
}


def raise_if_refused(reply: QueryReply) -> None:
    if reply.outcome != QueryOutcome.DONE:
        raise _ERRORS.get(reply.outcome, Unavailable)(reply.body.decode(errors="replace"))


class Questions:
    """Ids are checked, and deadlines are by `time.monotonic`."""

    def __init__(
        self, token: str, replica_set: ReplicaSet, seen: MinPositions, recent: RecentPositions
    ) -> None:
        self.asker = Asker(token, replica_set)
        self._token, self._replica_set, self._seen, self._recent = token, replica_set, seen, recent
        self._owners = replica_set.partitioner.owners

    async def assuming(
        self, batch: bytes, ids: Int64s, at_least: int, deadline: float
    ) -> ReadResult:
        """The rows of 1 to `MAX_QUESTION_IDS` ids, after an encoded batch."""
        if self._replica_set.workers > 1:
            raise InvalidInput(SHARDED)
        began_s = time.monotonic()
        result, mark = await self._assume(batch, ids, at_least, deadline)
        if mark != UNPROVEN:
            return result

        async def again(ids: Int64s, at_least: int, deadline: float, _: float) -> ReadResult:
            return (await self._assume(batch, ids, at_least, deadline))[0]

        read = begin_read(ids, began_s, deadline)
        UnprovenRows(self._recent, again).settle(read, result, np.ones(len(ids), np.bool_))
        return await read

    async def features(
        self, ids: Int64s, width: int, at_least: int, deadline: float
    ) -> FeaturesResult:
        """Of ids whose type has this width."""
        proof, began_s = admin_proof(self._token), time.monotonic()
        found = FeaturesResult(
            np.empty((len(ids), width), np.float32), np.empty(len(ids), np.int64)
        )
        for partition, rows in self._pieces(ids, MAX_REPLY_BYTES // (4 * width + 1)):
            body = encode_body(ids[rows], proof)
            question = QueryRequest(Topic.FEATURES, partition, at_least, body)
            reply = await self._ask_fresh(question, ids[rows], began_s, deadline)
            found.features[rows] = np.frombuffer(reply.body, np.float32).reshape(len(rows), width)
            found.positions[rows] = reply.position
        return found

    async def edges(
        self, ids: Int64s, limit: int, schema: Schema, at_least: int, deadline: float
    ) -> EdgesResult:
        """Of one id. A split vertex's are on all workers, who are asked until they agree."""
        body = encode_body(ids, limit.to_bytes(8, "little") + admin_proof(self._token))
        ask = partial(self._ask_fresh, ids=ids, began_s=time.monotonic(), deadline=deadline)
        workers = self._replica_set.workers
        partitions = self._owners(ids, workers).tolist()
        while True:
            asked = (QueryRequest(Topic.EDGES, each, at_least, body) for each in partitions)
            replies = await asyncio.gather(*map(ask, asked))
            parts = [EdgeList.decode(each.body, schema.attribute_width) for each in replies]
            positions = {reply.position for reply in replies}
            editions = {part.split_edition for part in parts}
            if len(positions) == len(editions) == 1 and (editions == {0} or len(parts) == workers):
                return edges_result(parts, positions.pop(), limit, schema)
            partitions = range(workers)

    async def _assume(
        self, batch: bytes, ids: Int64s, at_least: int, deadline: float
    ) -> tuple[ReadResult, int]:
        question = QueryRequest(Topic.ASSUMING, 0, at_least, encode_body(ids, batch))
        reply = await self._ask(question, ids, deadline)
        rows = np.frombuffer(reply.body, np.float32).reshape(len(ids), -1)
        about = reply.position, reply.clock, self._replica_set.model
        return result_at(rows, *about, is_stale=bool(reply.mark & STALE)), reply.mark

    async def _ask_fresh(
        self, question: QueryRequest, ids: Int64s, began_s: float, deadline: float
    ) -> QueryReply:
        """A reply that has no mark, or whose position the log shows to be fresh."""
        while (reply := await self._ask(question, ids, deadline)).mark:
            self._recent.expect_reads()
            _, fresh_from = await self._recent.learn(began_s, deadline)
            if reply.position >= fresh_from:
                break
            if math.isfinite(fresh_from):
                question = question._replace(at_least=int(fresh_from))
            else:
                await asyncio.sleep(min(_ASK_AGAIN_S, deadline - time.monotonic()))
            if time.monotonic() >= deadline:
                raise Unavailable(
                    f"the read timed out waiting for partition {question.partition} (it is at "
                    f"position {reply.position}, which the log has not shown to be fresh)"
                )
        return reply

    async def _ask(self, question: QueryRequest, ids: Int64s, deadline: float) -> QueryReply:
        ranges = [*dict.fromkeys(self._owners(ids, self._replica_set.slices.ranges).tolist())]
        furthest = max(ranges, key=self._seen.__getitem__)  # whose home can answer without waiting
        at_least = max(question.at_least, self._seen[furthest])
        question = question._replace(at_least=at_least, range=furthest, origin=ORIGIN.get())
        reply = await self.asker.ask(question, deadline)
        if reply.outcome == QueryOutcome.LATER:
            waited = f"partition {question.partition} ({reply.body.decode(errors='replace')})"
            raise Unavailable(f"the read timed out waiting for {waited}")
        raise_if_refused(reply)
        for each in ranges:
            self._seen.lift(each, reply.position)
        return reply

    def _pieces(self, ids: Int64s, most: int) -> Iterator[tuple[int, Int64s]]:
        """A partition, and the places of some of its ids."""
        owners, size = self._owners(ids, self._replica_set.workers), min(most, MAX_QUESTION_IDS)
        for partition in np.unique(owners).tolist():
            rows = np.flatnonzero(owners == partition)
            for first in range(0, len(rows), size):
                yield partition, rows[first : first + size]

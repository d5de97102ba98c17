"""Looking up an input's edges in the graph, which may have them from its load or a connector.

Those came in another order and form, so only the graph itself can tell. A sample of the input's
first edges is looked up in it. That needs the admin token and the workers. Writes need neither,
so without them the input is applied as a client's writes are, with a warning.
"""

import logging
from contextlib import AsyncExitStack, suppress

import numpy as np

from graphtide.client.asynchronous import AsyncClient, connect_async
from graphtide.client.read.inspection import EdgesResult
from graphtide.connectors.exactly_once import ATTEMPT_S
from graphtide.log.connection import Log
from graphtide.log.messages import AddSources, Enquiry
from graphtide.log.registry import Registry
from graphtide.log.sequencer.sources import FILES
from graphtide.log.sequencer_client import ask_until_answered
from graphtide.metadata.loaded_files import began_with_edges
from graphtide.protocol.access import Access
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.errors import InvalidInput, Unavailable
from graphtide.protocol.questions import most_edges
from graphtide.protocol.schema import MAX_TYPED_ID, NO_TIME, TYPE_SHIFT, Schema
from graphtide.protocol.tokens import Role, role_claimed
from graphtide.protocol.type_names import triple
from graphtide.protocol.updates import MAX_ID, Batch, Op, take

_SAMPLED_EDGES = 32
_FEWEST_EDGES = 2  # one edge that is there already is an ordinary second copy
_STORED_FRACTION = 0.9  # of the sample, since a few may have been removed
_MOST_COPIES = 10_000  # that are fetched for one vertex

logger = logging.getLogger(__name__)


class StoredEdges:
    """It connects to the workers only once it needs them, and `stack` closes that connection."""

    def __init__(self, cluster: Access, log: Log, schema: Schema, stack: AsyncExitStack) -> None:
        self._cluster, self._log, self._schema, self._stack = cluster, log, schema, stack
        self._client: AsyncClient | None = None
        self._is_away = False  # so that a command with many files waits only once

    async def refuse_again(self, name: str, first: Batch) -> None:
        """Raise `InvalidInput` if an input with these first updates may double another source."""
        if len(edges := _sample(first, self._schema)) < _FEWEST_EDGES:
            return
        sources = (await ask_until_answered(self._log, AddSources({}, []))).sources
        followed = ", ".join(each for each in sources if each != FILES)
        if role_claimed(self._cluster.token) < Role.ADMIN:
            if followed:
                logger.warning(
                    "%s is not compared with the edges from %s, which needs the admin token",
                    name,
                    followed,
                )
        elif followed or await began_with_edges(Registry(self._log)):
            if not followed:  # with `keep`, the files of a graph have times
                edges = [each for each in edges if NO_TIME not in each.time]
            found = [each for each in await self._look_up(name, edges) if each is not None]
            if sum(found) >= max(_FEWEST_EDGES, _STORED_FRACTION * len(found)):
                raise InvalidInput(
                    f"{name}: the graph already has {sum(found)} of the {len(found)} edges that "
                    f"were looked up, perhaps from {followed or 'what it was loaded with'}. To add "
                    "a second copy of each, ingest it by itself with a --writer"
                )

    async def copies_of(self, edge: Batch) -> Int64s | None:
        """The time of each, which is `NO_TIME` without `keep`. None if that cannot be told now."""
        with suppress(Unavailable):
            if role_claimed(self._cluster.token) is Role.ADMIN:
                return await self._times_of(edge, await self._newest_position())
        return None

    async def _look_up(self, name: str, edges: list[Batch]) -> list[bool | None]:
        """After all that has been acknowledged. Empty if the workers do not answer."""
        with suppress(Unavailable):
            if not self._is_away:
                return await self._until_enough_lack(edges, await self._newest_position())
        self._is_away = True
        logger.warning("%s is not compared with the graph, whose workers do not answer", name)
        return []

    async def _until_enough_lack(self, edges: list[Batch], position: int) -> list[bool | None]:
        found = list[bool | None]()
        for edge in edges:
            times = await self._times_of(edge, position)
            found.append(None if times is None else len(times) > 0)
            if len(edges) - found.count(False) < _STORED_FRACTION * len(edges):
                break
        return found

    async def _newest_position(self) -> int:
        return (await ask_until_answered(self._log, Enquiry())).outcomes[0].position

    async def _times_of(self, edge: Batch, position: int) -> Int64s | None:
        """One for each copy. None if both of its ends have too many edges to tell."""
        if self._client is None:
            connecting = connect_async(self._cluster.urls, token=self._cluster.token)
            self._client = await self._stack.enter_async_context(connecting)
        schema = self._schema
        limit = min(_MOST_COPIES, most_edges(schema.attribute_width))
        for end in int(edge.src[0]), int(edge.dst[0]):
            type_name = schema.type_names[end >> TYPE_SHIFT if schema.is_typed else 0]
            stored = await self._client.edges(
                _own_id(end, schema), type_name, limit, at_least=position, timeout=ATTEMPT_S
            )
            if stored.count <= limit:
                return stored.time.view(np.int64)[_are_copies(stored, edge, schema)]
        return None


def _sample(first: Batch, schema: Schema) -> list[Batch]:
    """Different edges, or none if the input removes any, and so may be replacing them."""
    if not np.isin(first.op, (Op.ADD_EDGE, Op.SET_FEATURES)).all():
        return []
    rows = np.flatnonzero(first.op == Op.ADD_EDGE)
    keys = np.stack([first.src, first.dst, first.kind], axis=1)[rows]
    rows = rows[np.unique(keys, axis=0, return_index=True)[1]]
    chosen = np.random.default_rng(0).permutation(rows)[:_SAMPLED_EDGES]
    return [take(first, each, schema) for each in chosen[:, np.newaxis]]


def _own_id(vertex: int, schema: Schema) -> int:
    return vertex & (MAX_TYPED_ID if schema.is_typed else MAX_ID)


def _are_copies(stored: EdgesResult, edge: Batch, schema: Schema) -> Bools:
    """An edge without a time is like a copy of any time."""
    src, dst = (_own_id(int(ids[0]), schema) for ids in (edge.src, edge.dst))
    are_same: Bools = (stored.src == src) & (stored.dst == dst)
    if (number := int(edge.kind[0])) in schema.undirected_kinds:
        are_same |= (stored.src == dst) & (stored.dst == src)
    if schema.has_times and edge.time[0] != NO_TIME:
        are_same &= stored.time.view(np.int64) == edge.time[0]
    kind = triple(schema.edge_types[number]) if schema.is_typed else number
    for row in np.flatnonzero(are_same):
        has_attributes = np.array_equal(stored.attributes[row], edge.attributes.ravel())
        are_same[row] = stored.kind[row] == kind and has_attributes
    return are_same

"""The requests that write and read. A read is answered in its own form: JSON, or Arrow."""

import asyncio
import re
from collections.abc import Callable, Coroutine, Sequence
from contextlib import AsyncExitStack, aclosing
from functools import partial
from itertools import repeat
from typing import Any, NamedTuple
from urllib.parse import unquote_to_bytes

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from starlette.requests import Request
from starlette.responses import Response

from graphtide.client.read.bundle import ReadResult
from graphtide.gateway import arrow_streams, requests
from graphtide.gateway.arrivals import DOUBT_S
from graphtide.gateway.backend import Backend
from graphtide.gateway.json_rows import JsonRows, as_numbers, as_texts
from graphtide.gateway.messages import (
    ARROW,
    JSON,
    MAX_ARROW_IDS,
    MAX_JSON_IDS,
    MAX_JSON_VALUES,
    AssumingQuery,
    ClockQuery,
    ClockRequest,
    Edge,
    Edges,
    EdgesQuery,
    Features,
    FeaturesRequest,
    ModelQuery,
    ReadQuery,
    ReadRequest,
    Vertex,
    WriteQuery,
    WriteRequest,
    Written,
)
from graphtide.gateway.read_room import ReadReservation
from graphtide.gateway.requests import Deadline
from graphtide.protocol.access import LogLocation
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.errors import InvalidInput, Overloaded
from graphtide.protocol.id_columns import CheckedIds, Ids, UntypedIds
from graphtide.protocol.schema import Schema
from graphtide.protocol.text_ids import from_rows, own_ids
from graphtide.protocol.type_names import vertex_type_number
from graphtide.protocol.updates import MAX_UPDATES, Updates, check, check_ids
from graphtide.tables.arrow import (
    embedding_column,
    id_column,
    untyped_ids,
    written_updates,
)
from graphtide.tables.column_choices import ColumnChoices
from graphtide.tables.column_refusals import how_to_ignore
from graphtide.tables.json_updates import (
    Update,
    json_ids,
    own_fields,
    updates_from_objects,
)

SEEN_KEY, MODEL_KEY = b"graphtide.seen", b"graphtide.model"  # in an Arrow schema's metadata
LAG_KEY = b"graphtide.source_lag"  # likewise
ASSUMING_KEY = b"graphtide.assuming"  # likewise, with a list of updates as JSON
_UNKNOWN_FIELD = re.compile(r"unknown field `(.*)` - at `\$\.updates\[")
_UPDATES_KEY = re.compile(rb'"updates"\s*:')

_VALUES_IN_A_READ = 1 << 20  # of JSON
_Read = Callable[[], Coroutine[None, None, tuple[ReadResult, str]]]


class _LooseWriteRequest(msgspec.Struct, forbid_unknown_fields=True):
    updates: list[dict[str, Any]]


class _Asked(NamedTuple):
    ids: Int64s  # as `check_ids` gives them
    seen: str | None = None
    assuming: Updates | None = None


def json_response(message: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(message), status, media_type=JSON)


class DataEndpoints:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._write_bodies, self._read_bodies = (
            requests.Bodies(partial(backend.rooms.hold, "room", room, 1))
            for room in ("write bodies", "read bodies")
        )
        self._json_rows = JsonRows()

    async def write(self, request: Request) -> Response:
        try:
            return json_response(Written(str(await self._write(request))))
        except Overloaded:
            # Or a prompt repeat might seem to be older than this refusal, and be refused for it.
            await asyncio.sleep(DOUBT_S)
            raise

    async def advance_clock(self, request: Request) -> Response:
        deadline = Deadline.of(request, requests.query(request, ClockQuery).timeout)
        async with self._write_bodies.receive(request, deadline) as body:
            time = requests.json(body, ClockRequest, max_values=10).time
        client = await self._backend.client(deadline.left_s)
        advancing = client.advance_clock(time, timeout=deadline.left_s)
        position = await requests.while_connected(request, advancing, watch_after_s=0)
        return json_response(Written(str(position)))

    async def read(self, request: Request) -> Response:
        query, is_arrow = requests.query(request, AssumingQuery), requests.is_arrow(request)
        deadline = Deadline.of(request, query.timeout)
        asked, room = await self._receive_read(request, query, is_arrow, deadline)
        async with aclosing(room):
            reading = partial(self._read, asked, query, deadline, query.tables or None)
            answering = self._answer(asked.ids, room, reading, is_arrow)
            return await requests.while_connected(request, answering)

    async def vertex(self, request: Request) -> Response:
        query, asked = requests.query(request, ModelQuery), _id_in_path(request)
        deadline = Deadline.of(request, query.timeout)
        schema = await self._schema(request, deadline)
        ids = _checked(asked, query, schema)
        found, _ = await requests.while_connected(request, self._read(_Asked(ids), query, deadline))
        position, stale = str(found.positions[0]), bool(found.stale[0])
        embedding, clocks = found.embeddings[0].tolist(), as_texts(found.clocks) or ()
        about = position, stale, embedding, found.model, found.source_lag
        return json_response(Vertex(str(_own_id(ids, schema)), *about, *clocks))

    async def edges(self, request: Request) -> Response:
        query, named = requests.query(request, EdgesQuery), _id_in_path(request)
        deadline = Deadline.of(request, query.timeout)
        client, asked = await self._backend.client(deadline.left_s), _vertex_type(query)
        vertex = _own_id(_checked(named, query, client.schema), client.schema)
        asking = client.edges(
            vertex, asked, query.limit, at_least=query.at_least, timeout=deadline.left_s
        )
        found = await requests.while_connected(
            request, self._backend.fresh(asking, deadline.left_s)
        )
        ends = (map(str, each.tolist()) for each in (found.src, found.dst))
        attributes = (row.tolist() or None for row in found.attributes)
        times = as_texts(found.time) or repeat(None)
        edges = [
            Edge(*each) for each in zip(*ends, found.kind.tolist(), attributes, times, strict=False)
        ]
        return json_response(Edges(str(found.position), found.count, edges))

    async def features(self, request: Request) -> Response:
        query = requests.query(request, ReadQuery)
        deadline = Deadline.of(request, query.timeout)
        async with self._read_bodies.receive(request, deadline) as body:
            ids = json_ids("id", requests.json(body, FeaturesRequest, MAX_JSON_IDS).ids)
        client = await self._backend.client(deadline.left_s)
        asking = client.features(
            ids, _vertex_type(query), at_least=query.at_least, timeout=deadline.left_s
        )
        rows, positions = await requests.while_connected(
            request, self._backend.fresh(asking, deadline.left_s)
        )
        return json_response(Features(list(map(str, positions.tolist())), as_numbers(rows)))

    async def log(self, _: Request) -> Response:
        return json_response(LogLocation(self._backend.log_urls))

    async def _schema(self, request: Request, deadline: Deadline) -> Schema:
        """Any body must have been received."""
        if schema := self._backend.schema:
            return schema
        return (
            await requests.while_connected(request, self._backend.client(deadline.left_s))
        ).schema

    async def _write(self, request: Request) -> int:
        async with AsyncExitStack() as held:
            saving = await self._receive_write(request, held)
            return await requests.while_connected(request, saving, watch_after_s=0)

    async def _receive_write(
        self, request: Request, held: AsyncExitStack
    ) -> Coroutine[Any, Any, int]:
        """A batch may wait long, as a giant does. Meanwhile it counts only by its size."""
        query, is_arrow = requests.query(request, WriteQuery), requests.is_arrow(request)
        writer = None if query.writer is msgspec.UNSET else query.writer
        sequence = None if query.sequence is msgspec.UNSET else query.sequence
        deadline = Deadline.of(request, query.timeout)
        client = await self._backend.client(deadline.left_s)
        async with self._write_bodies.receive(request, deadline) as body:
            if len(body) > requests.SMALL_BODY_BYTES:
                async with deadline.for_room():
                    room = self._backend.rooms.hold("room", "writes", len(body))
                    await held.enter_async_context(room)
            batch = check(_updates(body, is_arrow, client.schema, query.ignore), client.schema)
            tables = query.tables or None
            return client.forward(
                batch, writer, sequence, deadline.left_s, deadline.arrived_s, tables
            )

    async def _receive_read(
        self, request: Request, query: ReadQuery, is_arrow: bool, deadline: Deadline
    ) -> tuple[_Asked, ReadReservation]:
        """Only what was asked takes room while it waits, and its body takes none."""
        async with self._read_bodies.receive(request, deadline) as body:
            given, seen, assumed = _arrow_read(body) if is_arrow else _json_read(body)
            schema = await self._schema(request, deadline)
            ids = _checked(given, query, schema)
            asked, size_bytes = _Asked(ids, seen), ids.nbytes + len(seen or "")
            if assumed is not None:
                asked = _Asked(ids, seen, updates_from_objects(assumed, schema))
                size_bytes += 4 * len(body)  # two bytes of JSON may have become a float64
            room = ReadReservation(self._backend.rooms, size_bytes, deadline)
            await room.make_room_for_ids()
        return asked, room

    async def _answer(
        self, ids: Int64s, room: ReadReservation, read: _Read, is_arrow: bool
    ) -> Response:
        found, seen = await room.fetch(read)
        if is_arrow:
            return _arrow_rows(ids, found, seen, (await self._backend.client(0)).schema)
        return Response(await self._json_rows.encode(found, seen), media_type=JSON)

    async def _read(
        self, asked: _Asked, query: ModelQuery, deadline: Deadline, tables: str | None = None
    ) -> tuple[ReadResult, str]:
        (ids, seen, assuming), left_s = asked, deadline.left_s
        type, model = _vertex_type(query), None if query.model is msgspec.UNSET else query.model
        return await self._backend.read(
            CheckedIds(ids), query.at_least, seen, left_s, type, assuming, tables, model
        )


def _vertex_type(query: ReadQuery) -> str | None:
    return None if query.type is msgspec.UNSET else query.type


def _checked(ids: Ids, query: ReadQuery, schema: Schema) -> Int64s:
    return check_ids(ids, schema, vertex_type_number(_vertex_type(query), schema))


def _own_id(ids: Int64s, schema: Schema) -> Any:
    return own_ids(from_rows(ids, schema), schema).item(0)


def _id_in_path(request: Request) -> UntypedIds:
    try:
        text = unquote_to_bytes(request.path_params["id"].encode("latin-1")).decode()
    except UnicodeError as error:
        raise InvalidInput("the id in the path is not UTF-8") from error

    def as_integer(_needed: object) -> NDArray[np.uint64]:
        if not (text.isascii() and text.isdigit() and len(text) < 20):
            raise InvalidInput("an id is a whole number from 0 to 2^63 - 1")
        return np.array([int(text)], np.uint64)

    return UntypedIds([text], as_integer)


def _json_read(body: bytes) -> tuple[Ids, str | None, list[Update] | None]:
    most = _VALUES_IN_A_READ if b'"assuming"' in body else 2 * MAX_JSON_IDS
    asked = requests.json(body, ReadRequest, most)
    return json_ids("id", asked.ids), asked.seen, asked.assuming


def _arrow_read(body: bytes) -> tuple[Ids, str | None, list[Update] | None]:
    asked = arrow_streams.decode(body, MAX_ARROW_IDS)
    if "type" in asked.column_names:
        raise InvalidInput("a read is of one type: give it as ?type=, and not as a column")
    ids = untyped_ids(asked, "id", np.ones(len(asked), bool))
    seen, assumed = map((asked.schema.metadata or {}).get, (SEEN_KEY, ASSUMING_KEY))
    updates = None if assumed is None else requests.json(assumed, list[Update], _VALUES_IN_A_READ)
    return ids, seen and seen.decode(errors="replace"), updates


def _arrow_rows(ids: Int64s, found: ReadResult, seen: str, schema: Schema) -> Response:
    columns = {
        "id": id_column(from_rows(ids, schema), schema, is_text=ids.ndim > 1),
        "embedding": embedding_column(found.embeddings),
        "position": found.positions,
        "stale": found.stale,
    }
    if not np.isnat(found.clocks).all():
        columns["clock"] = pa.array(found.clocks, pa.timestamp("ms", "UTC"))
    about = {SEEN_KEY: seen, MODEL_KEY: found.model, LAG_KEY: str(found.source_lag)}
    batch = pa.RecordBatch.from_arrays(list(columns.values()), list(columns), metadata=about)
    return Response(arrow_streams.encode(batch), media_type=ARROW)


def _updates(body: bytes, is_arrow: bool, schema: Schema, ignored: Sequence[str] = ()) -> Updates:
    choices = ColumnChoices(ignored=ignored, syntax="query").for_schema(schema)
    if is_arrow:
        return written_updates(arrow_streams.decode(body, MAX_UPDATES, choices), schema, choices)
    if (first := _UPDATES_KEY.search(body)) and _UPDATES_KEY.search(body, first.end()):
        raise InvalidInput("it has `updates` twice, and only the last would be read: join them")
    return updates_from_objects(_objects(body, choices), schema, choices)


def _objects(body: bytes, choices: ColumnChoices) -> list[Update]:
    if not choices.ignored:
        try:
            return requests.json(body, WriteRequest, MAX_JSON_VALUES).updates
        except InvalidInput as error:
            if unknown := _UNKNOWN_FIELD.search(str(error)):
                remedy = how_to_ignore([unknown[1]], choices.syntax)
                raise InvalidInput(
                    f"{error}. If it changes nothing of what its row means, {remedy}"
                ) from None
            raise
    rows = requests.json(body, _LooseWriteRequest, MAX_JSON_VALUES).updates
    try:
        every = choices._replace(has_times=True)  # `Update` has it, and `check` judges it
        return msgspec.convert([own_fields(each, {}, every) for each in rows], list[Update])
    except msgspec.ValidationError as error:
        raise InvalidInput(f"in the updates: {error}") from error

"""The methods that every client has: blocking, asyncio, or on a model inside this process.

They check and copy what they are given, and hand it to those that each client has of its own.
"""

# Annotations stay as written, or `help` would spell out `ArrayLike` in hundreds of characters.
from __future__ import annotations

import math
import numbers
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Generic, TypedDict, TypeVar, Unpack
from uuid import UUID

import msgspec

from graphtide.client.feed.sent_rows import FeedQuery
from graphtide.client.inputs import ArrowTable, as_updates, tables_of
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.columns import Names, Rows
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.id_columns import Ids
from graphtide.protocol.pages import DEFAULT_MOVED_BY
from graphtide.protocol.queries import require_assumable
from graphtide.protocol.schema import Schema
from graphtide.protocol.text_ids import from_rows
from graphtide.protocol.times import NOT_MANUAL, Time, Times, as_time
from graphtide.protocol.type_names import embedding_width, vertex_type_number
from graphtide.protocol.updates import Batch, Op, Updates, check, check_ids, type_tables

DEFAULT_TIMEOUT_S = 30.0

_NUMBER = float | numbers.Real  # the first is far quicker to test for
_LAST_POSITION = 2**63 - 1
_LONGEST_TIMEOUT_S = 1e9  # thirty years; larger numbers overflow floats and timers

Position = TypeVar("Position")
Result = TypeVar("Result")
Edges = TypeVar("Edges")
Features = TypeVar("Features")
Feed = TypeVar("Feed")


class WriteOptions(TypedDict, total=False):
    """The keywords that every method that writes accepts."""

    writer: str | None
    sequence: int | None
    timeout: float | None
    tables: str | None


class Query(msgspec.Struct, gc=False):
    """A checked read."""

    ids: Int64s  # the engine's, which have the type in them; or rows, if they are text
    type: int  # 0 in a plain graph
    at_least: int
    timeout_s: float
    assuming: Batch | None = None
    tables: str | None = None  # that its rows are of, if the call says
    model: str | None = None  # its name, unless it is the one that serves


class Methods(ABC, Generic[Position, Result, Edges, Features, Feed]):
    """A write gives a `Position` and a read a `Result`, or in asyncio something to await for it."""

    schema: Schema

    @property
    def feature_width(self) -> int:
        """How many features a vertex has: the most of any type. `schema` has each type's."""
        return self.schema.width

    @property
    def embedding_widths(self) -> dict[str, int]:
        """The width of each vertex type's embeddings, if it has any. Empty without types."""
        types = zip(self.schema.vertex_types, self._type_widths, strict=True)
        return {each.name: width for each, width in types if width}

    def write(
        self,
        updates: Updates | ArrowTable,
        *,
        ignore: str | Sequence[str] = (),
        writer: str | None = None,
        sequence: int | None = None,
        timeout: float | None = None,
        tables: str | None = None,
    ) -> Position:
        """Save one batch, and return its position. It may be an Arrow table or a data frame.

        Each of a table's columns must be used, or be named in `ignore`. "*" ignores all the rest.

        To retry safely after a crash of your own, name the batch with a `writer` and a `sequence`.
        Repeating that pair returns the first position, and applies nothing. `timeout` is in
        seconds, and 30 by default. `tables` names the embedding tables that its rows are of, in
        place of the name given to `connect`. The other methods that write take these as `options`.

        Raises `InvalidInput` or `Overloaded` if nothing was applied, or else `OutcomeUnknown`.
        """
        batch = check(as_updates(updates, self.schema, ignore), self.schema)
        tables = tables_of(updates, self.schema, tables)
        return self._write(batch, writer, sequence, seconds(timeout), tables)

    def add_edges(
        self,
        src: Ids,
        dst: Ids,
        kind: Names | None = None,
        *,
        attributes: Rows | None = None,
        time: Times | None = None,
        **options: Unpack[WriteOptions],
    ) -> Position:
        """Add one copy of each edge. See `write`.

        `kind` is one for all or one for each: a number, or in a graph with types (src, name, dst).
        `attributes` is [n] or [n, edge width], if the model takes edge weights or features.
        `time` is a datetime64 for all or for each, if the model has `keep`. By default it is the
        clock at the batch's position.
        """
        updates = Updates(Op.ADD_EDGE, src, dst, kind, attributes=attributes, time=time)
        return self.write(updates, **options)

    def remove_edges(
        self,
        src: Ids,
        dst: Ids,
        kind: Names | None = None,
        *,
        attributes: Rows | None = None,
        time: Times | None = None,
        **options: Unpack[WriteOptions],
    ) -> Position:
        """Remove one copy of each edge that has just these attributes, where there is one.

        If the model has `keep`, it is a copy with exactly this `time`, or by default the oldest.
        """
        updates = Updates(Op.REMOVE_EDGE, src, dst, kind, attributes=attributes, time=time)
        return self.write(updates, **options)

    def clear_edges(
        self,
        src: Ids,
        dst: Ids,
        kind: Names | None = None,
        **options: Unpack[WriteOptions],
    ) -> Position:
        """Remove every copy of each edge, whatever its attributes and time. See `write`."""
        return self.write(Updates(Op.CLEAR_EDGES, src, dst, kind), **options)

    def set_features(
        self,
        ids: Ids,
        features: Rows,
        *,
        type: Names | None = None,
        **options: Unpack[WriteOptions],
    ) -> Position:
        """Set the features, [n, width], of each vertex. See `write`."""
        return self.write(Updates(Op.SET_FEATURES, ids, features=features, type=type), **options)

    def remove_vertices(
        self, ids: Ids, *, type: Names | None = None, **options: Unpack[WriteOptions]
    ) -> Position:
        """Remove all the edges of each vertex, and zero its features. See `write`."""
        return self.write(Updates(Op.REMOVE_VERTEX, ids, type=type), **options)

    def advance_clock(self, time: Time, *, timeout: float | None = None) -> Position:
        """Move a manual clock on to `time`, and return a position from which it shows that or more.

        Edges that are then too old are gone for good. The clock never goes back, so this is safe to
        repeat. After `timeout` seconds the clock may still move, and the error is both an
        `OutcomeUnknown`, with no writer, and an `Unavailable`.
        """
        return self._advance_clock(as_time(time), seconds(timeout))

    def read(
        self,
        ids: Ids,
        *,
        type: str | None = None,
        at_least: int | None = None,
        timeout: float | None = None,
        assuming: Updates | ArrowTable | None = None,
        tables: str | None = None,
        model: str | None = None,
    ) -> Result:
        """The embeddings of `ids`, none older than `at_least` or than this client has seen.

        Pass a write's position as `at_least` to see that write. In a graph with types, `type` names
        that of the ids. The `ReadResult` has `embeddings`, `positions`, `stale`, `clocks`
        and `source_lag`.

        With `assuming`, the rows are as if those updates came right after their position. Nothing
        is saved. They are up to 1,000, and each adds an edge or sets features. `tables` is as in
        `write`.

        `model` names a candidate that `graphtide rollout --as` has added, or is a result's `model`.
        By default it is the one that serves.

        Raises `Unavailable` if there are no such rows within `timeout` seconds, 30 by default.
        """
        if assuming is None:
            return self._read(self._query(ids, type, at_least, timeout, model))
        require_assumable(batch := check(as_updates(assuming, self.schema, None), self.schema))
        query, tables = (
            self._query(ids, type, at_least, timeout, model),
            tables_of(assuming, self.schema, tables),
        )
        return self._read(msgspec.structs.replace(query, assuming=batch, tables=tables))

    def edges(
        self,
        id: int | str | UUID,
        type: str | None = None,
        limit: int = 1000,
        *,
        at_least: int | None = None,
        timeout: float | None = None,
    ) -> Edges:
        """The stored copies of the edges that touch a vertex, as written, and the newest first.

        The `EdgesResult` has up to `limit` of them, and the `count` of all. It needs the admin
        token. The other arguments are those of `read`.
        """
        if not isinstance(limit, numbers.Integral) or limit < 0:
            raise InvalidInput(f"limit must be a number of edges, not {limit!r}")
        if getattr(id, "ndim", 0) or isinstance(id, list | tuple):
            raise InvalidInput("edges takes one id, and not several")
        query = self._query([id], type, at_least, timeout)
        return self._edges(query, min(int(limit), _LAST_POSITION))

    def features(
        self,
        ids: Ids,
        type: str | None = None,
        *,
        at_least: int | None = None,
        timeout: float | None = None,
        model: str | None = None,
    ) -> Features:
        """The stored `features` of `ids`, and their `positions`, in a `FeaturesResult`.

        It needs the admin token. The other arguments are those of `read`.
        """
        query = self._query(ids, type, at_least, timeout, model)
        return self._features(query, int(type_tables(self.schema).feature_widths[query.type]))

    def changes(
        self,
        type: str | None = None,
        moved_by: float = DEFAULT_MOVED_BY,
        *,
        held: Ids = (),
        timeout: float | None = None,
    ) -> Feed:
        """An endless iterator of `FeedChange`s. It begins with all vertices that `dump` would list.

        A vertex comes again once it is over `moved_by` times the length of its last row away from
        that. With 0, any change counts. While nothing changes, an empty one comes twice a second.
        `held` are ids that you have from an earlier feed: those that have gone come as `removed`.

        It needs the admin token, and keeps each vertex's last row in memory. It waits through any
        fault, unless it is given a `timeout`: then it raises `Unavailable` after so long a silence.
        """
        number = vertex_type_number(type, self.schema)
        if self.schema.is_typed:
            embedding_width(number, self._type_widths, self.schema)
        if not isinstance(moved_by, _NUMBER) or not 0 <= moved_by < math.inf:
            raise InvalidInput(f"moved_by must be a fraction, such as 0.01, not {moved_by!r}")
        named = from_rows(check_ids(held, self.schema, number), self.schema)
        timeout_s = seconds(math.inf if timeout is None else timeout)
        return self._changes(FeedQuery(number, float(moved_by), named, timeout_s))

    def _query(
        self,
        ids: Ids,
        type: str | None,
        at_least: int | None,
        timeout: float | None,
        model: str | None = None,
    ) -> Query:
        if not (model is None or isinstance(model, str)):
            raise InvalidInput(f"model must be a name, not {model!r}")
        number = vertex_type_number(type, self.schema)
        checked = check_ids(ids, self.schema, number)
        return Query(checked, number, _position(at_least), seconds(timeout), model=model)

    @property
    def _type_widths(self) -> tuple[int, ...]:
        return self.schema.type_widths

    def _advance_clock(self, time_ms: int, timeout_s: float) -> Position:
        """For a client whose clock is not manual."""
        raise InvalidInput(NOT_MANUAL)

    @abstractmethod
    def _write(
        self,
        batch: Batch,
        writer: str | None,
        sequence: int | None,
        timeout_s: float,
        tables: str | None,
    ) -> Position: ...

    @abstractmethod
    def _read(self, query: Query) -> Result:
        """The rows have `output_width` columns."""

    @abstractmethod
    def _edges(self, query: Query, limit: int) -> Edges: ...

    @abstractmethod
    def _features(self, query: Query, width: int) -> Features: ...

    @abstractmethod
    def _changes(self, query: FeedQuery) -> Feed: ...


def output_width(query: Query, widths: tuple[int, ...], schema: Schema) -> int:
    """That of the type that is read, given each type's. Raises `InvalidInput` if it has none."""
    return embedding_width(query.type, widths, schema)


def seconds(timeout: float | None) -> float:
    """A caller's timeout, checked."""
    if timeout is None:
        return DEFAULT_TIMEOUT_S
    if not isinstance(timeout, _NUMBER) or not timeout >= 0:
        raise InvalidInput(f"timeout must be a number of seconds, not {timeout!r}")
    return float(min(timeout, _LONGEST_TIMEOUT_S))


def _position(at_least: int | None) -> int:
    if at_least is None:
        return 0
    if not isinstance(at_least, int | numbers.Integral) or not 0 <= at_least <= _LAST_POSITION:
        raise InvalidInput(f"at_least must be a position, not {at_least!r}")
    return int(at_least)

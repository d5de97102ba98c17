"""The same five calls through each interface. Each takes NumPy's arrays and gives them back.

So a time over HTTP includes what a caller spends on encoding and decoding.
"""

from collections.abc import Callable
from http.client import HTTPConnection
from typing import Any, Protocol

import numpy as np
import orjson
import pyarrow as pa

from graphtide import Updates
from graphtide.client.methods import Methods
from graphtide.gateway import arrow_streams
from graphtide.gateway.data import ASSUMING_KEY
from graphtide.gateway.messages import ARROW, JSON
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.tables.arrow import embedding_column


class NotOffered(Exception):
    """The interface has no such call."""


class Caller(Protocol):
    """Every column of the updates is an array, or None."""

    def write(self, updates: Updates) -> int: ...
    def advance_clock(self, time: np.datetime64) -> int: ...
    def read(self, ids: Int64s, at_least: int, assuming: Updates | None = None) -> Float32s: ...
    def edges(self, vertex: int, limit: int) -> Int64s: ...
    def features(self, ids: Int64s) -> Float32s: ...


class PythonCaller:
    """`finish` turns what the client's methods return into their results."""

    def __init__(
        self, client: Methods[Any, Any, Any, Any, Any], finish: Callable[[Any], Any] = lambda it: it
    ) -> None:
        self._client, self._finish = client, finish

    def write(self, updates: Updates) -> int:
        return int(self._finish(self._client.write(updates)))

    def advance_clock(self, time: np.datetime64) -> int:
        return int(self._finish(self._client.advance_clock(time)))

    def read(self, ids: Int64s, at_least: int, assuming: Updates | None = None) -> Float32s:
        reading = self._client.read(ids, at_least=at_least, assuming=assuming)
        return np.asarray(self._finish(reading).embeddings)

    def edges(self, vertex: int, limit: int) -> Int64s:
        found = self._finish(self._client.edges(vertex, limit=limit))
        return np.stack([found.src, found.dst], axis=1)

    def features(self, ids: Int64s) -> Float32s:
        return np.asarray(self._finish(self._client.features(ids)).features)


class JsonCaller:
    """It keeps its connection until it is closed, and then makes another."""

    def __init__(self, connection: HTTPConnection, token: str) -> None:
        self._connection, self._token = connection, token

    def write(self, updates: Updates) -> int:
        return int(self._call("/v1/write", {"updates": _objects(updates)})["position"])

    def advance_clock(self, time: np.datetime64) -> int:
        return int(self._call("/v1/clock", {"time": f"{time}Z"})["position"])

    def read(self, ids: Int64s, at_least: int, assuming: Updates | None = None) -> Float32s:
        asked = {"ids": ids} | ({"assuming": _objects(assuming)} if assuming else {})
        rows = self._call(f"/v1/read?at_least={at_least}", asked)["embeddings"]
        return np.array(rows, np.float32)

    def edges(self, vertex: int, limit: int) -> Int64s:
        found = self._call(f"/v1/vertices/{vertex}/edges?limit={limit}", None)["edges"]
        return np.array([(int(each["src"]), int(each["dst"])) for each in found])

    def features(self, ids: Int64s) -> Float32s:
        return np.array(self._call("/v1/features", {"ids": ids})["features"], np.float32)

    def _call(self, path: str, asked: object) -> Any:
        body = orjson.dumps(asked, option=orjson.OPT_SERIALIZE_NUMPY) if asked else None
        return orjson.loads(self._request(path, body, JSON))

    def _request(self, path: str, body: bytes | None, media_type: str) -> bytes:
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": media_type}
        self._connection.request("POST" if body else "GET", path, body, headers)
        answer = (response := self._connection.getresponse()).read()
        assert response.status == 200, answer
        return answer


class ArrowCaller(JsonCaller):
    """Only writes and reads have this form."""

    def write(self, updates: Updates) -> int:
        body = arrow_streams.encode(as_table(updates))
        return int(orjson.loads(self._request("/v1/write", body, ARROW))["position"])

    def read(self, ids: Int64s, at_least: int, assuming: Updates | None = None) -> Float32s:
        about = {ASSUMING_KEY: orjson.dumps(_objects(assuming))} if assuming else None
        body = arrow_streams.encode(pa.record_batch([ids], ["id"], metadata=about))
        answer = self._request(f"/v1/read?at_least={at_least}", body, ARROW)
        rows = pa.ipc.open_stream(answer).read_next_batch()["embedding"]
        return np.asarray(rows.values).reshape(len(ids), -1)

    def _call(self, path: str, asked: object) -> Any:
        raise NotOffered


def as_table(updates: Updates) -> pa.Table:
    columns = _columns(updates).items()
    return pa.table({name: embedding_column(it) if it.ndim > 1 else it for name, it in columns})


def _columns(updates: Updates) -> dict[str, Any]:
    return {name: column for name, column in vars(updates).items() if column is not None}


def _objects(updates: Updates) -> list[dict[str, object]]:
    columns = _columns(updates)
    rows = zip(*(each.tolist() for each in columns.values()), strict=True)
    return [dict(zip(columns, row, strict=True)) for row in rows]

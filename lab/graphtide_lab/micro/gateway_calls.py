"""The requests that `micro.gateway` times, and the check of each answer.

The loaded graph never changes, since writes go to other vertices. So every row that is read must
have the bits that the Python client got, and those are compared with the oracle.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import orjson
import pyarrow as pa

import graphtide
from graphtide.gateway import arrow_streams
from graphtide.gateway.messages import ARROW, JSON
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.tokens import Role

LOADED_BELOW = 2**62  # and the ids that are written are above


class Graph(NamedTuple):
    ids: Int64s  # the busiest first
    features: Float32s
    embeddings: Float32s


class Call(NamedTuple):
    path: str
    body: bytes  # empty for a GET
    check: Callable[[Any], int]  # of the decoded answer. It gives the lowest position
    media_type: str = JSON
    role: Role = Role.READ

    def decode(self, answer: bytes) -> Any:
        if self.media_type == ARROW:
            return pa.ipc.open_stream(answer).read_next_batch()
        return orjson.loads(answer)


def skewed(random: np.random.Generator, vertices: int, count: int) -> Int64s:
    """Places among the vertices. A fifth are in the first hundredth."""
    return (vertices * random.random(count) ** 3).astype(np.int64)


class Calls:
    """Each public method draws a call of one kind, with so many ids or edges."""

    def __init__(self, graph: Graph, client: graphtide.Client) -> None:
        self._graph, self._client, self._random = graph, client, np.random.default_rng()
        self._written: dict[int, list[int]] = {}  # the positions of each batch, by a vertex of it

    def json(self, size: int) -> Call:
        places = self._places(size)
        return self._json_read({"ids": self._texts(places)}, self._graph.embeddings[places])

    def arrow(self, size: int) -> Call:
        def check(rows: pa.RecordBatch) -> int:
            assert np.array_equal(rows["embedding"].values.to_numpy(), expected)
            return int(rows["position"].to_numpy().min())

        places = self._places(size)
        expected = self._graph.embeddings[places].ravel()
        body = arrow_streams.encode(pa.table({"id": self._graph.ids[places]}))
        return Call("/v1/read", body, check, ARROW)

    def assuming(self, size: int) -> Call:
        """Reads the two ends of the first assumed edge."""
        src, dst = self._graph.ids[self._places(2 * size)].reshape(2, size).tolist()
        ids, assumed = [src[0], dst[0]], graphtide.Updates(graphtide.Op.ADD_EDGE, src, dst)
        expected = self._client.read(ids, assuming=assumed).embeddings
        return self._json_read({"ids": ids, "assuming": _edges(src, dst)}, expected)

    def features(self, size: int) -> Call:
        def check(found: dict[str, Any]) -> int:
            assert np.array_equal(found["features"], self._graph.features[places])
            return min(map(int, found["positions"]))

        places = self._places(size)
        return Call(
            "/v1/features", orjson.dumps({"ids": self._texts(places)}), check, role=Role.ADMIN
        )

    def edges(self, size: int) -> Call:
        def check(found: dict[str, Any]) -> int:
            assert found["edges"] == expected and len(expected) == size
            return int(found["position"])

        stored = self._client.edges(hub := int(self._graph.ids[0]), limit=size)
        expected = _edges(stored.src.tolist(), stored.dst.tolist())
        return Call(f"/v1/vertices/{hub}/edges?limit={size}", b"", check, role=Role.ADMIN)

    def write(self, size: int) -> Call:
        def check(found: dict[str, Any]) -> int:
            self._written.setdefault(src[-1], []).append(position := int(found["position"]))
            return position

        src, dst = self._random.integers(LOADED_BELOW, 2**63 - 1, (2, size)).tolist()
        return Call(
            "/v1/write", orjson.dumps({"updates": _edges(src, dst)}), check, role=Role.WRITE
        )

    def check_writes(self) -> None:
        """Each batch is there as often as it was acknowledged."""
        for vertex, positions in self._written.items():
            assert self._client.edges(vertex, at_least=max(positions)).count == len(positions)

    def _json_read(self, asked: dict[str, Any], expected: Float32s) -> Call:
        def check(rows: dict[str, Any]) -> int:
            assert np.array_equal(rows["embeddings"], expected)
            return min(map(int, rows["positions"]))

        return Call("/v1/read", orjson.dumps(asked), check)

    def _places(self, count: int) -> Int64s:
        return skewed(self._random, len(self._graph.ids), count)

    def _texts(self, places: Int64s) -> list[str]:
        return list(map(str, self._graph.ids[places].tolist()))


def _edges(src: list[int], dst: list[int]) -> list[dict[str, object]]:
    return [{"src": str(a), "dst": str(b), "kind": 0} for a, b in zip(src, dst, strict=True)]

"""Debezium's records for a small table, and what a `Scene` makes of them."""

from collections.abc import Callable

import pytest

from graphtide.connectors.mapping import EdgeMapping, VertexMapping
from graphtide.connectors.streams import BadRecord, SourceError
from graphtide.protocol.schema import Schema
from tests.connectors.fakes import Scene

SCHEMA = Schema(width=1)
FOLLOWS = EdgeMapping(src="a", dst="b", format="debezium", key=["pk"])
USERS = VertexMapping(id="pk", features=["x"], format="debezium")
Make = Callable[..., Scene]


def put(scene: Scene, pk: int, dst: int | None, op: str = "c", **more: object) -> None:
    """The row has the edge 1 -> `dst`, and that feature. Without one, it is a delete."""
    row = dst and {"pk": pk, "a": 1, "b": dst, "x": dst}
    scene.topic.publish({"pk": pk}, {"op": op if dst else "d", "after": row} | more)


def dsts(scene: Scene) -> list[int]:
    return sorted(dst for _, dst, _ in scene.cluster.edges.elements())


def stop_of(scene: Scene, accept_loss: str = "") -> str:
    with pytest.raises((SourceError, BadRecord)) as stop:
        scene.follow(accept_loss)
    return str(stop.value)

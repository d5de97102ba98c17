"""A Feast online store that reads embeddings from a cluster, so nothing is ever materialised.

A feature view on it has one integer entity, the vertex, and any of the features in `FEATURES`.
In a graph with types, the vertex's type is the view's tag `TYPE_TAG`, or else the entity's name.
"""

import asyncio
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal, NoReturn, cast

from feast import FeatureView, RepoConfig
from feast.infra.online_stores.online_store import OnlineStore
from feast.protos.feast.types.EntityKey_pb2 import EntityKey
from feast.protos.feast.types.Value_pb2 import FloatList, Value
from feast.repo_config import FeastConfigBaseModel

from graphtide.client.blocking import Client, connect
from graphtide.client.read.bundle import ReadResult
from graphtide.protocol.columns import advice_on_strings
from graphtide.protocol.errors import InvalidInput, Unavailable
from graphtide.protocol.forks import this_process

TYPE_TAG = "graphtide.type"
FEATURES: dict[str, Callable[[ReadResult], list[Value]]] = {
    "embedding": lambda rows: [
        Value(float_list_val=FloatList(val=row)) for row in rows.embeddings.tolist()
    ],
    "position": lambda rows: [Value(int64_val=each) for each in rows.positions.tolist()],
    "stale": lambda rows: [Value(bool_val=each) for each in rows.stale.tolist()],
    "model": lambda rows: [Value(string_val=rows.model)] * len(rows.stale),
}

_LEAST_S = 0.001  # a timeout must be positive

Row = tuple[datetime, dict[str, Value]]

_seen_in: dict[str, set[str]] = {}  # what this process's stores have read, by cluster


class GraphtideOnlineStoreConfig(FeastConfigBaseModel):  # type: ignore[misc]
    """The `online_store` section of feature_store.yaml."""

    type: Literal["graphtide.connectors.feast_store.GraphtideOnlineStore"]
    target: str  # as for `connect`
    token_file: str | None = None  # a file, since Feast prints its configuration
    timeout_s: float = 1.0  # of each read


class GraphtideOnlineStore(OnlineStore):  # type: ignore[misc]
    """Its rows never go back in time, nor behind those of another store in the same process."""

    def __init__(self) -> None:
        self._connection: Future[Client] | None = None
        self._connecting_process = this_process()
        self._lock = threading.Lock()

    def online_read(
        self,
        config: RepoConfig,
        table: FeatureView,
        entity_keys: list[EntityKey],
        requested_features: list[str] | None = None,
    ) -> list[Row]:
        """Rows are dated by when they were asked for. Only `stale` says whether they lag."""
        names = requested_features or [each.name for each in table.features]
        _check_features(table, names)
        ids, settings = list(map(_vertex, entity_keys)), config.online_store
        asked_at, deadline_s = datetime.now(UTC), time.monotonic() + settings.timeout_s
        client = self._connected(settings)
        left_s = max(deadline_s - time.monotonic(), _LEAST_S)
        with _sharing_positions(client, settings.target):
            rows = client.read(ids, type=_vertex_type(table, client), timeout=left_s)
        columns = [FEATURES[name](rows) for name in names]
        return [
            (asked_at, dict(zip(names, row, strict=True))) for row in zip(*columns, strict=True)
        ]

    def online_write_batch(self, *_: object, **__: object) -> NoReturn:
        raise InvalidInput("embeddings are computed, not stored: write to the graph instead")

    def update(self, *, tables_to_keep: Sequence[FeatureView], **_: object) -> None:
        """Feast calls it in `apply`. There is nothing to create, so it only checks the views."""
        for table in tables_to_keep:
            if table.online:
                _check_features(table, [each.name for each in table.features])

    def teardown(self, *_: object, **__: object) -> None:
        """The cluster is not Feast's to remove."""

    async def close(self) -> None:
        with self._lock:
            connection, self._connection = self._connection, None
        if connection:
            connection.add_done_callback(_close)

    def _connected(self, settings: GraphtideOnlineStoreConfig) -> Client:
        """Connecting may take longer than a read is allowed, so it goes on in its own thread."""
        with self._lock:
            connection = self._connection
            if connection is None or self._is_hopeless(connection):
                connection = self._connection = Future()
                self._connecting_process = this_process()
                threading.Thread(target=_connect, args=[settings, connection], daemon=True).start()
        try:
            return connection.result(settings.timeout_s)
        except TimeoutError:
            raise Unavailable(f"not yet connected after {settings.timeout_s:g} s") from None

    def _is_hopeless(self, connection: Future[Client]) -> bool:
        """A client survives a fork, but the thread that is still making it does not."""
        if connection.done():
            return connection.exception() is not None
        return self._connecting_process != this_process()


@contextmanager
def _sharing_positions(client: Client, target: str) -> Iterator[None]:
    """There is no lock for a fork to inherit: a token is dropped only once a newer one is there."""
    _, _, cluster = client.seen().partition(".")  # which the oldest clusters do not name
    tokens = _seen_in.setdefault(cluster or target, set())
    for seen in (adopted := tokens.copy()):
        client.adopt(seen)
    yield
    tokens.add(newest := client.seen())
    tokens -= adopted - {newest}


def _connect(settings: GraphtideOnlineStoreConfig, connection: Future[Client]) -> None:
    try:
        token = Path(settings.token_file).read_text() if settings.token_file else None
        connection.set_result(connect(settings.target, token=token))
    except Exception as error:  # noqa: BLE001 (it is raised in the reads that wait)
        connection.set_exception(error)
    except asyncio.CancelledError:
        connection.set_exception(Unavailable("the process is exiting"))


def _close(connection: Future[Client]) -> None:
    if not connection.exception():
        connection.result().close()


def _check_features(table: FeatureView, names: list[str]) -> None:
    if unknown := set(names) - FEATURES.keys():
        raise InvalidInput(
            f"the view {table.name} asks for {min(unknown)!r}, "
            f"but Graphtide has only {', '.join(FEATURES)}"
        )


def _vertex_type(table: FeatureView, client: Client) -> str | None:
    names = [each.name for each in client.schema.vertex_types]
    if TYPE_TAG in table.tags or len(names) <= 1:
        return cast(str | None, table.tags.get(TYPE_TAG))
    if table.entities[0] not in names:
        raise InvalidInput(
            f"the view {table.name} needs a type of vertex: name its entity one of "
            f"{', '.join(names)}, or give it that as the tag {TYPE_TAG}"
        )
    return str(table.entities[0])


def _vertex(key: EntityKey) -> int:
    kinds = [value.WhichOneof("val") for value in key.entity_values]
    if kinds not in (["int64_val"], ["int32_val"]):
        advice = advice_on_strings("id") if "string_val" in kinds else ""
        raise InvalidInput(f"the entity must be one integer, not {list(key.join_keys)}{advice}")
    return int(getattr(key.entity_values[0], kinds[0]))

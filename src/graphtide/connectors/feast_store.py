"""A Feast online store that reads embeddings from a cluster, so nothing is ever materialised.

A feature view on it has one entity, the id of a vertex, and any of the features in `FEATURES`.
In a graph with types, the vertex's type is the view's tag `TYPE_TAG`, or else the entity's name.
Its tag `MODEL_TAG` names the model, unless that is the one that serves.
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
from graphtide.client.read.min_positions import APART
from graphtide.protocol.errors import InvalidInput, Unavailable
from graphtide.system.forks import Process, this_process

TYPE_TAG, MODEL_TAG = "graphtide.type", "graphtide.model"
FEATURES: dict[str, Callable[[ReadResult], list[Value]]] = {
    "embedding": lambda rows: [
        Value(float_list_val=FloatList(val=row)) for row in rows.embeddings.tolist()
    ],
    "position": lambda rows: [Value(int64_val=each) for each in rows.positions.tolist()],
    "stale": lambda rows: [Value(bool_val=each) for each in rows.stale.tolist()],
    "model": lambda rows: [Value(string_val=rows.model)] * len(rows.stale),
    "source_lag": lambda rows: [Value(double_val=rows.source_lag)] * len(rows.stale),
}

_LEAST_S = 0.001  # a timeout must be positive

Row = tuple[datetime, dict[str, Value]]

_seen_in: dict[str, set[str]] = {}  # what this process's stores have read, by cluster


class GraphtideOnlineStoreConfig(FeastConfigBaseModel):  # type: ignore[misc]
    """The `online_store` section of feature_store.yaml."""

    type: Literal["graphtide.connectors.feast_store.GraphtideOnlineStore"]
    target: str  # as for `connect`. Like all paths here, a folder is found from the repository.
    token_file: str | None = None  # a file, since Feast prints its configuration
    timeout_s: float = 1.0  # of each read


class GraphtideOnlineStore(OnlineStore):  # type: ignore[misc]
    """Its rows never go back in time, nor behind those of another store in the same process."""

    def __init__(self) -> None:
        self._connection = _Connection()

    def online_read(
        self,
        config: RepoConfig,
        table: FeatureView,
        entity_keys: list[EntityKey],
        requested_features: list[str] | None = None,
    ) -> list[Row]:
        """Rows are dated by when they were asked for. `stale` and `source_lag` say if they lag."""
        names = requested_features or [each.name for each in table.features]
        _check_features(table, names)
        ids, settings = list(map(_vertex, entity_keys)), config.online_store
        asked_at, deadline_s = datetime.now(UTC), time.monotonic() + settings.timeout_s
        client = self._connection.client(settings, getattr(config, "repo_path", None))
        left_s = max(deadline_s - time.monotonic(), _LEAST_S)
        with _sharing_positions(client, settings.target):
            type, model = _vertex_type(table, client), table.tags.get(MODEL_TAG)
            rows = client.read(ids, type=type, timeout=left_s, model=model)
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
        connection, self._connection = self._connection, _Connection()
        connection.close()


class _Connection:
    """A client survives a fork. A thread that is still making it does not, nor does any lock."""

    def __init__(self) -> None:
        self._client: Client | None = None
        self._attempts: dict[Process, Future[Client]] = {}
        self._locks: dict[Process, threading.Lock] = {}

    def client(
        self, settings: GraphtideOnlineStoreConfig, repository: Path | None = None
    ) -> Client:
        timeout_s, folder = settings.timeout_s, Path(repository or "")
        try:
            self._client = self._client or self._attempt(settings, folder).result(timeout_s)
        except TimeoutError:
            raise Unavailable(f"not yet connected after {timeout_s:g} s") from None
        return self._client

    def close(self) -> None:
        if self._client:
            self._client.close()
        elif attempt := self._attempts.get(this_process()):
            attempt.add_done_callback(_close)

    def _attempt(self, settings: GraphtideOnlineStoreConfig, repository: Path) -> Future[Client]:
        """Connecting may take longer than a read is allowed, so it goes on in its own thread."""
        process = this_process()
        with self._locks.setdefault(process, threading.Lock()):
            attempt = self._attempts.get(process)
            if attempt is None or (attempt.done() and attempt.exception()):
                attempt = self._attempts[process] = Future()
                arguments = settings, repository, attempt
                threading.Thread(target=_connect, args=arguments, daemon=True).start()
            return attempt


@contextmanager
def _sharing_positions(client: Client, target: str) -> Iterator[None]:
    """There is no lock for a fork to inherit: a token is dropped only once a newer one is there."""
    own = client.seen().rpartition(APART)[2]
    _, _, key = own.partition(".")  # which a copy shares, and the oldest clusters lack
    tokens = _seen_in.setdefault(client.cluster_identity + key or target, set())
    for seen in (adopted := tokens.copy()):
        client.adopt(seen)
    yield
    tokens.add(newest := client.seen())
    tokens -= adopted - {newest}


def _connect(
    settings: GraphtideOnlineStoreConfig, repository: Path, connection: Future[Client]
) -> None:
    try:
        target = settings.target if "://" in settings.target else repository / settings.target
        token = _read_token(repository / settings.token_file) if settings.token_file else None
        connection.set_result(connect(target, token=token))
    except Exception as error:  # noqa: BLE001 (it is raised in the reads that wait)
        connection.set_exception(error)
    except asyncio.CancelledError:
        connection.set_exception(Unavailable("the process is exiting"))


def _read_token(path: Path) -> str:
    try:
        return path.read_text()
    except (OSError, UnicodeError) as error:
        raise InvalidInput(f"cannot read the token_file {path.absolute()}: {error}") from error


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


def _vertex(key: EntityKey) -> int | str:
    kinds = [value.WhichOneof("val") for value in key.entity_values]
    if kinds not in (["int64_val"], ["int32_val"], ["string_val"], ["uuid_val"]):
        raise InvalidInput(f"the entity must be one integer or string, not {list(key.join_keys)}")
    value: int | str = getattr(key.entity_values[0], kinds[0])
    return str(value).lower() if kinds == ["uuid_val"] else value

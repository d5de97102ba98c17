"""Running a connector until it is stopped: its thread for the cluster, its metrics, its retries."""

import asyncio
import logging
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import (
    AbstractAsyncContextManager,
    AsyncExitStack,
    ExitStack,
    closing,
    contextmanager,
)
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Protocol

from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from graphtide.connectors.dead_letters import DeadLetters
from graphtide.connectors.exactly_once import Overtaken, Sender
from graphtide.connectors.ingest import with_served_tables
from graphtide.connectors.mapping import Mapping, check_mapping, may_come_to_lack_times
from graphtide.connectors.metrics_port import serving_metrics
from graphtide.connectors.streams import Destination, SourceError
from graphtide.log.connection import Log
from graphtide.log.registry import Registry
from graphtide.metadata.description import read_description
from graphtide.metadata.topology import read_topology
from graphtide.protocol.schema import Schema
from graphtide.protocol.table_names import KnownTables

RETRY_PAUSE_S = 0.5
STATE = "graphtide-state"

logger = logging.getLogger(__name__)


class Connector(Protocol):
    lag_unit: str

    def follow(self) -> None:
        """Go on from the bookmarks. Returns only if it should be called again."""

    def lag(self) -> dict[str, int]:
        """How much of each stream is not yet applied. Raises `SourceError`."""


@dataclass(frozen=True)
class FollowOptions:
    batch_rows: int
    rows_per_s: float | None = None
    dead_letters: Path | None = None
    metrics: tuple[str, int] | None = None  # the address to serve them at
    state: Path = Path(STATE)  # the folder for what Debezium's edges need
    tables: str | None = None  # the name of those that the source's rows are of, if not the first


def follow(
    connection: AbstractAsyncContextManager[Log],
    token: str,
    mapping: Mapping,
    options: FollowOptions,
) -> None:
    """Ends only by raising. Whatever ends it, the next call goes on from the right place."""
    with ExitStack() as stack:
        destination = stack.enter_context(open_destination(connection, options))
        destination.schema = _with_served_keep(destination)
        check_mapping(mapping, destination.schema)
        if may_come_to_lack_times(mapping, destination.schema):
            destination.check_model = partial(_check_rollout, mapping, destination)
        connector = _connector(mapping, destination, options.state)
        if options.metrics:
            metrics = _Metrics(connector, destination)
            stack.enter_context(serving_metrics(metrics, token, *options.metrics))
        logger.info("following %s", ", ".join(mapping.sources))
        while True:
            try:
                connector.follow()
            except Overtaken as error:
                logger.warning("going back to the bookmarks: %s", error)
            time.sleep(RETRY_PAUSE_S)


@contextmanager
def open_destination(
    connection: AbstractAsyncContextManager[Log], options: FollowOptions
) -> Iterator[Destination]:
    """Connects to the cluster from a new thread."""
    loop, connected = asyncio.new_event_loop(), AsyncExitStack()

    async def connect(dead_letters: DeadLetters | None) -> Destination:
        log = await connected.enter_async_context(connection)
        description = await read_description(Registry(log))
        # Not those that serve: a connector is restarted unattended, and its source keeps old rows.
        schema = await with_served_tables(log, description.schema)
        tables = KnownTables(schema, description.first_tables, options.tables)
        sender = Sender(log, tables, options.batch_rows, options.rows_per_s)
        return Destination(
            loop,
            sender,
            description.schema,
            dead_letters,
            description.is_loaded,
            description.identity,
        )

    with ExitStack() as stack:
        path = options.dead_letters
        file = stack.enter_context(closing(DeadLetters(path))) if path else None
        chores: list[Future[object]] = []
        threading.Thread(target=loop.run_forever, name="cluster", daemon=True).start()
        try:
            destination = asyncio.run_coroutine_threadsafe(connect(file), loop).result()
            chores = destination.chores
            yield destination
        finally:
            for chore in chores:
                chore.cancel()
            asyncio.run_coroutine_threadsafe(connected.aclose(), loop).result()
            loop.call_soon_threadsafe(loop.stop)


def _with_served_keep(destination: Destination) -> Schema:
    """A rollout may give a `latest` to a type of edge that had none."""

    async def read(registry: Registry) -> Schema:
        keep = (await read_topology(registry)).serving[0].keep
        return destination.schema._replace(
            keep=keep or (await read_description(registry)).schema.keep
        )

    return destination.submit(read(Registry(destination.sender.log))).result()


def _check_rollout(mapping: Mapping, destination: Destination) -> None:
    if (schema := _with_served_keep(destination)) != destination.schema:
        check_mapping(mapping, schema)
        destination.schema = schema
        raise Overtaken("a rollout has changed the model's `keep`")


def _connector(mapping: Mapping, destination: Destination, state: Path) -> Connector:
    try:
        if mapping.connector == "kafka":
            from graphtide.connectors.kafka.consumer import KafkaSource

            return KafkaSource(mapping, destination, state)
        from graphtide.connectors.postgres.replication import PostgresSource

        return PostgresSource(mapping, destination)
    except ModuleNotFoundError as error:
        extra = f"graphtide[{mapping.connector}]"
        raise SourceError(f"{error.name} is missing: pip install '{extra}'") from error


@dataclass(eq=False)
class _Metrics(Collector):
    connector: Connector
    destination: Destination

    def collect(self) -> Iterator[Metric]:
        """The source is asked each time, so lag keeps rising while the connector is held up."""
        counters = [
            ("updates", "Updates that the cluster has saved.", self.destination.updates),
            ("dead_letters", "Records put in the dead-letter file.", self.destination.bad_records),
        ]
        for name, meaning, value in counters:
            yield CounterMetricFamily(f"graphtide_ingest_{name}", meaning, value)
        name = f"graphtide_ingest_lag_{self.connector.lag_unit}"
        lag = GaugeMetricFamily(
            name, "What the source has and the cluster lacks.", None, ["source"]
        )
        try:
            for stream, behind in self.connector.lag().items():
                lag.add_metric([stream], behind)
        except SourceError as error:
            logger.warning("the lag is unknown: %s", error)
        yield lag

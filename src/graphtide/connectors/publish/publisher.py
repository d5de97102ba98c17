"""Keeping a sink in step with the feed, through faults of either.

Nothing is saved but the rows and their marker. A publisher that starts, or finds that its store has
lost writes, lists the ids that the store holds and begins a new feed with those. So every live
vertex is written again, and the others are removed.
"""

import importlib
import logging
import secrets
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from queue import SimpleQueue

from msgspec.structs import replace
from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from graphtide.client.blocking import Client
from graphtide.client.feed.sent_rows import Changing, FeedChange
from graphtide.connectors.publish.sinks import Sink, SinkDown, SinkError, SinkMarker, SinkRows
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.pages import NEVER
from graphtide.protocol.type_names import vertex_type_number

FIRST_CONTACT_S = 20.0  # after which a store that has never answered counts as a wrong address
RETRY_PAUSE_S = 0.5
REPORT_EVERY_S = 60.0

# By scheme: the module, which has an `open_sink`, and the extra that it needs.
_SINKS = {
    **dict.fromkeys(["redis", "rediss", "valkey", "valkeys"], ("redis_keys", "redis")),
    **dict.fromkeys(["postgresql", "postgres"], ("pgvector_table", "postgres")),
    "kafka": ("kafka_topic", "kafka"),
}

logger = logging.getLogger(__name__)


def sink_at(url: str, rows: SinkRows) -> Sink:
    """It does not connect yet."""
    if not (found := _SINKS.get(url.partition("://")[0])):
        schemes = ", ".join(f"{each}://" for each in _SINKS)
        raise InvalidInput(f"--to takes a URL that begins with one of {schemes}")
    try:
        module = importlib.import_module(f"{__package__}.{found[0]}")
    except ModuleNotFoundError as error:
        raise SinkError(f"{error.name} is missing: pip install 'graphtide[{found[1]}]'") from error
    sink: Sink = module.open_sink(url, rows)
    return sink


def rows_of(client: Client, type: str | None) -> SinkRows:
    schema = client.schema
    number = vertex_type_number(type, schema)
    name = schema.type_names[number] or "vertex"
    width = client.embedding_widths.get(name, client.embedding_width)
    return SinkRows(name, number in schema.text_types, width)


@dataclass(eq=False)
class PublishMetrics:
    rows: int = 0
    removals: int = 0
    through: int = NEVER
    through_s: float = 0.0  # when that position was the newest


class Publisher:
    """With `takes_over`, it replaces the rows of another cluster."""

    def __init__(
        self, client: Client, type: str | None, moved_by: float, url: str, takes_over: bool = False
    ) -> None:
        client.changes(type, moved_by)  # which checks them, and the token
        self._client, self._type, self._moved_by = client, type, moved_by
        self._rows, self._takes_over = rows_of(client, type), takes_over
        self._sink = sink_at(url, self._rows)
        self.metrics = PublishMetrics(through_s=time.monotonic())
        self._marker: SinkMarker | None = None  # the last that the store is known to have had
        self._feed: Iterator[FeedChange] = iter(())
        self._unconfirmed: tuple[SinkMarker, FeedChange] | None = None
        self._reported_s = -REPORT_EVERY_S

    @property
    def place(self) -> str:
        return self._sink.name

    def run(self) -> None:
        """Ends only by raising."""
        began_s, trouble = time.monotonic(), ""
        while True:
            try:
                with self._sink.connected():
                    while True:
                        if self._resume() or self._start():
                            trouble = ""
                            self._follow()
                        time.sleep(RETRY_PAUSE_S)
            except SinkDown as error:
                if not self._marker and time.monotonic() > began_s + FIRST_CONTACT_S:
                    raise
                if trouble != (trouble := str(error)):
                    logger.warning("trying again: %s", error)
                time.sleep(RETRY_PAUSE_S)

    def _resume(self) -> bool:
        """Says whether the store has all that was written, so that the feed can go on."""
        if not self._unconfirmed:
            return False
        found = self._sink.marker()
        if found == self._unconfirmed[0]:
            self._confirm(*self._unconfirmed)
        return found == self._marker

    def _start(self) -> bool:
        own, found, name = self._marker, self._sink.marker(), self._sink.name
        cluster, self._feed, self._unconfirmed = self._client.cluster_identity, iter(()), None
        if found and own and found.generation > own.generation:
            raise SinkError(f"another publisher has taken over {name}")
        if found and found.type != self._rows.type:
            raise SinkError(f"{name} has embeddings of the type {found.type!r}: choose another")
        if found and found.cluster != cluster and not self._takes_over:
            raise SinkError(
                f"{name} has the embeddings of another cluster. If this one has replaced it, as "
                "after a restore, add --take-over"
            )
        generation = 1 + max((each.generation for each in (own, found) if each), default=0)
        # Before the claim, whose answer may be lost: or this publisher would seem to be another.
        self._marker = SinkMarker(cluster, self._rows.type, generation, secrets.token_hex(8))
        if (held := self._sink.claim(found, self._marker)) is None:
            return False
        if own:
            logger.warning("%s is not as it was left, so all is written again", name)
        logger.info("publishing to %s, which holds %s rows", name, f"{len(held):,}")
        changes = self._client.changes(self._type, self._moved_by, held=held)
        self._feed, self.metrics.through = _in_parts(changes, self._sink.most_bytes), NEVER
        return True

    def _follow(self) -> None:
        """Returns once the store's marker is not as it was left."""
        while self._marker:
            if not self._unconfirmed:
                change = next(self._feed)
                writes = self._marker.writes + bool(len(change.ids) or len(change.removed))
                marker = replace(
                    self._marker, writes=writes, model=change.model, through=change.through
                )
                self._unconfirmed = marker, change
            if not self._sink.write(self._marker, *self._unconfirmed):
                self._unconfirmed = None
                return
            self._confirm(*self._unconfirmed)

    def _confirm(self, marker: SinkMarker, change: FeedChange) -> None:
        metrics, now_s = self.metrics, time.monotonic()
        self._marker, self._unconfirmed = marker, None
        metrics.rows += len(change.ids)
        metrics.removals += len(change.removed)
        is_first = metrics.through == NEVER != change.through
        if is_first or (metrics.through != change.through and now_s > self._reported_s):
            self._reported_s = now_s + REPORT_EVERY_S
            counts = f"{metrics.rows:,} rows written and {metrics.removals:,} removed"
            logger.info("published through position %d, with %s", change.through, counts)
        metrics.through, metrics.through_s = change.through, now_s - change.age_s


class Publishers(Collector):
    """That of one type or, if none is given, one for each type that has embeddings."""

    def __init__(
        self, client: Client, type: str | None, moved_by: float, url: str, takes_over: bool = False
    ) -> None:
        types = [*client.embedding_widths] if type is None and client.schema.is_typed else [type]
        self._all = [Publisher(client, each, moved_by, url, takes_over) for each in types]
        if len({each.place for each in self._all}) < len(types):
            raise InvalidInput(
                f"{self._all[0].place} can hold only one type: give --type as one of "
                f"{', '.join(map(repr, types))}, or leave that name out of the URL"
            )

    def run(self) -> None:
        """Ends by raising, once any of them does. Closing the client ends the others."""
        failures: SimpleQueue[Exception] = SimpleQueue()

        def run_one(publisher: Publisher) -> None:
            try:
                publisher.run()
            except Exception as error:  # noqa: BLE001 - it is raised below
                failures.put(error)

        if len(self._all) == 1:
            self._all[0].run()
        for each in self._all:
            threading.Thread(target=run_one, args=[each], daemon=True).start()
        raise failures.get()

    def collect(self) -> Iterator[Metric]:
        name, parts = "graphtide_publish_{}".format, [each.metrics for each in self._all]
        rows, removals = sum(each.rows for each in parts), sum(each.removals for each in parts)
        through = min(each.through for each in parts)
        age_s = time.monotonic() - min(each.through_s for each in parts)
        yield CounterMetricFamily(name("rows"), "Rows written to the store.", rows)
        yield CounterMetricFamily(name("removals"), "Rows removed from it.", removals)
        yield GaugeMetricFamily(name("through"), "The position that it has reached.", through)
        yield GaugeMetricFamily(name("through_age_seconds"), "The age of that position.", age_s)


def _in_parts(changes: Changing, most_bytes: int) -> Iterator[FeedChange]:
    """Only the last part of a change has its `through`. Ages are as of when a part is taken."""
    through, through_s, model = NEVER, time.monotonic(), ""
    for change in changes:
        step = max(1, most_bytes // (4 * max(16, change.embeddings.shape[1])))
        reached = change.through, time.monotonic() - change.age_s
        through, model = through if model == change.model else NEVER, change.model
        count = max(len(change.ids), len(change.removed), 1)
        for first in range(0, count, step):
            through, through_s = reached if first + step >= count else (through, through_s)
            some = slice(first, first + step)
            rows = change.ids[some], change.embeddings[some], change.positions[some]
            yield FeedChange(
                *rows, model, change.removed[some], through, time.monotonic() - through_s
            )

"""A topic and a cluster in memory, under the real partitions, streams and state. No sockets."""

import json
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable, Iterator
from concurrent.futures import Future
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from confluent_kafka import OFFSET_INVALID, TopicPartition, murmur2

from graphtide.connectors import exactly_once, streams
from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka import keyed_state
from graphtide.connectors.kafka.group import ConsumerGroup
from graphtide.connectors.kafka.keyed_state import KeyChange, Keyed
from graphtide.connectors.kafka.losses import places_in
from graphtide.connectors.kafka.partition import KafkaPartition
from graphtide.connectors.kafka.tombstones import TombstoneWatch
from graphtide.connectors.kafka.topics import Key
from graphtide.connectors.mapping import MappingEntry
from graphtide.connectors.streams import Destination
from graphtide.log.messages import MAX_BOOKMARK_BYTES, Identity, Verdict
from graphtide.protocol.errors import Error, InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op, decode

TOPIC = "t"
KEPT_S = 1000  # for how long a tombstone is


class Crash(Exception):
    """The connector is killed."""


@dataclass
class Record:
    """As the client library's `Message`."""

    at: int
    raw_key: bytes | None
    raw_value: bytes | None
    header: str | None = None
    published_s: float = 0
    cleaned_s: float | None = None  # when compaction first passed over it

    def offset(self) -> int:
        return self.at

    def key(self) -> bytes | None:
        return self.raw_key

    def value(self) -> bytes | None:
        return self.raw_value

    def headers(self) -> list[tuple[str, bytes]] | None:
        return [(self.header, b"{}")] if self.header else None

    def timestamp(self) -> tuple[int, int]:
        return 1, int(1000 * self.published_s)

    def error(self) -> None:
        return None


class Topic:
    """It stands for both `Topics` and `GapReader`."""

    def __init__(self, partitions: int) -> None:
        self.records: list[list[Record]] = [[] for _ in range(partitions)]
        self.markers: set[tuple[int, int]] = set()  # of transactions, by partition and offset
        self.starts, self.ends = Counter[int](), Counter[int]()
        self.now_s, self.kept_s = 0, KEPT_S

    def publish(self, key: object, value: object, header: str | None = None, to: int = -1) -> None:
        key, value = (
            each if each is None or isinstance(each, bytes) else json.dumps(each).encode()
            for each in (key, value)
        )
        number = murmur2(key or b"", len(self.records)) if to < 0 else to
        self.records[number].append(Record(self.ends[number], key, value, header, self.now_s))
        self.ends[number] += 1

    def compact(self, number: int) -> None:
        last = {each.raw_key: each for each in self.records[number]}
        self.records[number] = []
        for each in sorted(last.values(), key=Record.offset):
            each.cleaned_s = self.now_s if each.cleaned_s is None else each.cleaned_s
            if each.raw_value is not None or self.now_s < each.cleaned_s + self.kept_s:
                self.records[number].append(each)

    def purge(self, number: int) -> None:
        """An operator lowers the time for tombstones, and puts it back a minute later."""
        self.kept_s = 0
        self.compact(number)
        self.now_s, self.kept_s = self.now_s + 60, KEPT_S

    def trim(self, number: int, offset: int) -> None:
        self.starts[number] = max(offset, self.starts[number])
        self.records[number] = [each for each in self.records[number] if each.at >= offset]

    def read(self, key: Key, first: int, end: int) -> list[Record]:
        return [each for each in self.records[key[1]] if first <= each.at < end]

    def origin(self, topic: str) -> bytes:
        return b"the topic"

    def confirm(self, topic: str) -> int:
        return len(self.records)

    def start(self, key: Key) -> int:
        return self.starts[key[1]]

    def end(self, key: Key) -> int:
        return self.ends[key[1]]

    def tombstones(self, topic: str) -> TombstoneWatch:
        (watch := TombstoneWatch(lambda: self.kept_s, lambda: self.now_s)).look()
        return watch

    def end_transaction(self, number: int) -> None:
        self.markers.add((number, self.ends[number]))
        self.ends[number] += 1

    def whole_until(self, key: Key, first: int) -> int:
        while (key[1], first) in self.markers or self.read(key, first, first + 1):
            first += 1
        return first

    def fetch(self, key: Key, first: int) -> Record:
        return next(iter(self.read(key, first, self.end(key))), Record(-1, None, None))


class Copy:
    """It stands for `StateCopy`, whose topic is compacted at once."""

    def __init__(self) -> None:
        self.id = 1  # 0 while the brokers refuse it
        self.changes: dict[tuple[int, bytes], KeyChange] = {}

    def open(self) -> int:
        return self.id

    def write(self, partition: int, changes: Iterable[KeyChange]) -> bool:
        self.changes |= {(partition, each.key): each for each in changes if self.id}
        return bool(self.id)

    def read(self, partition: int, end: int) -> Iterator[Keyed]:
        return (each.before(end) for (at, _), each in self.changes.items() if at == partition)


class Cluster:
    """It stands for the `Sender`, and for the sequencer's bookmarks."""

    log, last_room, batch_rows, batch_bytes = None, 10**6, 4, 10**9

    def __init__(self, schema: Schema) -> None:
        self.schema = schema
        self.edges = Counter[tuple[int, int, int]]()
        self.features: dict[int, list[float]] = {}  # without rows of zeros
        self.bookmarks: dict[str, bytes] = {}
        self.may_crash: Callable[[], None] = lambda: None
        self._verdicts: dict[tuple[str, int], bool] = {}  # applied, or else abandoned

    async def pace(self, rows: int) -> None:
        self.may_crash()

    async def withdraw(self, identity: Identity) -> Verdict | None:
        return Verdict.DONE if self._verdicts.get((identity.writer, identity.sequence)) else None

    async def write(self, record: bytes, writer: str, sequence: int, can_shrink: bool) -> None:
        self.may_crash()
        if (is_applied := self._verdicts.get((writer, sequence))) is not None:
            if not is_applied:
                raise InvalidInput("that sequence was abandoned")
            return
        self._verdicts[writer, sequence] = True
        batch = decode(record, self.schema)
        features = iter(batch.features.tolist())
        for op, *edge in zip(*(column.tolist() for column in batch[:4]), strict=True):
            if op == Op.SET_FEATURES:
                self.features[edge[0]] = next(features)
            else:
                self.edges[tuple(edge)] += 1 if op == Op.ADD_EDGE else -1
                self.edges = +self.edges
        self.features = {vertex: row for vertex, row in self.features.items() if any(row)}
        self.may_crash()

    async def read_bookmark(self, log: None, writer: str) -> bytes:
        return self.bookmarks.get(writer, b"")

    async def move_bookmark(
        self, log: None, writer: str, old: bytes, new: bytes, abandons: int | None = None
    ) -> bytes:
        assert len(new) <= MAX_BOOKMARK_BYTES
        if self.bookmarks.get(writer, b"") == old and not self._verdicts.get((writer, abandons)):
            self.bookmarks[writer] = new
            if abandons is not None:
                self._verdicts[writer, abandons] = False
        return self.bookmarks.get(writer, b"")


class _AtOnce(Destination):
    def submit(self, work: Coroutine[Any, Any, Any]) -> Future[Any]:
        done = Future[Any]()
        try:
            work.send(None)
        except StopIteration as end:
            done.set_result(end.value)
        except (Crash, Error) as error:
            done.set_exception(error)
        return done


class Scene:
    """One topic that is followed into one cluster."""

    def __init__(
        self,
        patch: pytest.MonkeyPatch,
        folder: Path,
        schema: Schema,
        entries: list[MappingEntry],
        partitions: int = 1,
    ) -> None:
        self.topic, self.cluster = Topic(partitions), Cluster(schema)
        self.folder, self.entries = folder, entries
        self.copy, self.has_snapshot = Copy(), True
        self.needs_schemas = False  # as with `column_types_change = false`
        self.destination = _AtOnce(None, self.cluster, schema, None)
        for module in exactly_once, streams:
            patch.setattr(module, "read_bookmark", self.cluster.read_bookmark)
        patch.setattr(exactly_once, "move_bookmark", self.cluster.move_bookmark)
        patch.setattr(keyed_state, "SYNCHRONOUS", "OFF")

    def open(self, number: int, accept_loss: str = "", disk: str = "disk") -> "Member":
        topic, state = self.topic, self.folder / disk
        group = ConsumerGroup(
            *("group", self.destination, {TOPIC: TOPIC}, topic, topic, topic.read, state),
            copies={TOPIC: self.copy},
            accepted_losses=places_in(accept_loss),
            has_snapshot=self.has_snapshot,
            needs_schemas=self.needs_schemas,
            now_s=lambda: topic.now_s,
        )
        committed = TopicPartition(TOPIC, number, OFFSET_INVALID)
        return Member(KafkaPartition(group, committed, self.entries), topic, number)

    def follow(self, accept_loss: str = "") -> None:
        """Every partition to its end, by a new process."""
        for number in range(len(self.topic.records)):
            is_done = False
            while not is_done:
                with suppress(Overtaken), closing(self.open(number, accept_loss)) as member:
                    member.read()
                    member.flush()
                    is_done = True

    def keep_dead_letters(self) -> list[tuple[str, str]]:
        """As with a dead-letter file. Each is an offset and a reason."""
        letters = []
        self.destination.dead_letters = SimpleNamespace(
            add=lambda source, offset, reason, record: letters.append((offset, reason)),
            sync=lambda: None,
        )
        return letters

    def lose_disk(self) -> None:
        for file in list(self.files()):
            file.unlink()

    def files(self) -> Iterator[Path]:
        return self.folder.rglob("*.sqlite*")


class Member:
    """What the consumer does with one partition."""

    def __init__(self, opened: KafkaPartition, topic: Topic, number: int) -> None:
        self._partition, self._topic, self._key = opened, topic, (TOPIC, number)
        self.close = opened.close
        try:
            self._next = opened.begin()
            opened.settle()
        except BaseException:
            opened.close()
            raise

    def read(self, most: int = 10**6) -> None:
        if self._next < self._topic.start(self._key):
            raise self._partition.out_of_range()
        records = self._topic.read(self._key, self._next, end := self._topic.end(self._key))
        for record in records[:most]:
            self._partition.add(record)
            self._next = record.at + 1
        if len(records) <= most:
            self._partition.reach(end)
            self._next = end

    def applied(self) -> int:
        return self._partition.stream.applied[0]

    def flush(self) -> None:
        self._partition.stream.flush(even_if_empty=True)
        self._partition.stream.wait()

"""A member of a consumer group, with one stream for each partition that it is assigned.

The group only shares out the work. Where to read from, and who may write, is decided by each
partition's bookmark, so a member that wrongly believes that it still has a partition does no harm.
Offsets are committed to the group as well, once applied, for the tools that watch groups.

Checking or rebuilding a partition's state can outlast `max.poll.interval.ms`. So the group is
polled during that too, and the work is given up if the partition is revoked.

One thread serves all the partitions, and asks each one's leader before a batch. So if it is waiting
while one has no leader, it joins again with that one set aside, and once more when it is back.
"""

import logging
import threading
import time
from collections import defaultdict, deque
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

from confluent_kafka import (
    OFFSET_END,
    Consumer,
    KafkaError,
    KafkaException,
    Message,
    TopicPartition,
)

from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.kafka.broker_errors import is_passing
from graphtide.connectors.kafka.compaction import GapReader
from graphtide.connectors.kafka.earlier_records import reread
from graphtide.connectors.kafka.group import ConsumerGroup
from graphtide.connectors.kafka.losses import ACCEPT_LOSS, Loss, places_in
from graphtide.connectors.kafka.names import name_topic
from graphtide.connectors.kafka.partition import KafkaPartition
from graphtide.connectors.kafka.state_copy import StateCopy
from graphtide.connectors.kafka.topics import Key, Topics
from graphtide.connectors.mapping import Mapping, has_edges, keeps_state
from graphtide.connectors.progress import ProgressReporter, SourceEnds
from graphtide.connectors.sources import admit
from graphtide.connectors.streams import Destination, SourceError
from graphtide.log.messages import Stamp
from graphtide.protocol.errors import InvalidInput

POLL_S = 0.05
COMMIT_S = 0.5
KEEP_ALIVE_S = 1.0
LEAVE_S = 10.0
MOST_POLLED = 10_000  # each poll during a long reading may bring a record, which has to wait

_DEFAULTS = {
    "client.id": "graphtide",
    "fetch.queue.backoff.ms": "10",  # by default a full queue stops all fetching for a second
}
_REQUIRED = {
    "isolation.level": "read_committed",
    "enable.auto.commit": "false",
    "enable.partition.eof": "true",  # tells how far aborted records and markers reach
}
_RESET = "auto.offset.reset"  # always "error", so that no deleted record goes unnoticed
_REFUSALS = (KafkaError._AUTHENTICATION, KafkaError._SSL)

logger = logging.getLogger(__name__)


class _Leaderless(Overtaken):
    """A partition has lost its leader, and may be holding up the others."""


class _Revoked(Exception):
    """The partition that was being read again is no longer this member's."""


class KafkaSource:
    """The topics of a mapping. Raises `SourceError` if they cannot be reached."""

    lag_unit = "records"

    def __init__(self, mapping: Mapping, destination: Destination, state: Path) -> None:
        self._entries, self._beside = mapping.sources, mapping.beside
        self._settings = _client_settings(mapping.settings)
        starts_at_committed = self._settings.pop("start", "beginning") == "committed"
        if starts_at_committed and any(map(keeps_state, self._entries.values())):
            raise InvalidInput(
                'Debezium\'s edges cannot have start = "committed", since the connector must see '
                "each key's row. Follow the topic from its beginning into an empty cluster"
            )
        accepted_losses = places_in(self._settings.pop(ACCEPT_LOSS, ""))
        self._partitions: dict[tuple[Any, Any], KafkaPartition] = {}  # by topic and number
        self._opening: dict[Key, int] = {}  # the group's offsets, until ours are read
        self._set_aside: set[Key] = set()  # assigned, but not opened for want of a leader
        self._unsettled = deque[KafkaPartition]()
        self._polled = deque[Message]()  # and not yet given to their partitions
        self._consumer: Consumer | None = None
        self._current: KafkaPartition | None = None  # that is at work. Never one during a poll.
        self._keep_alive_due_s = self._watch_due_s = 0.0
        self._refusal: KafkaError | None = None
        self._has_logged_in = False
        self._progress, self._surveyor = ProgressReporter(destination), ThreadPoolExecutor(1)
        self._survey: Future[dict[str, SourceEnds]] | None = None
        try:
            self._topics = Topics(self._config(), list(mapping.sources), self._raise_refusal)
        except KafkaException as error:
            raise SourceError(_described(error)) from error
        self._has_logged_in = True
        self._topics.on_wait = self._watch_leaders
        names = {x: name_topic(x, mapping, self._topics, destination) for x in self._entries}
        copy = partial(StateCopy, self._config(), self._topics, keep_alive=self._keep_alive)
        self._group = ConsumerGroup(
            self._settings["group.id"],
            destination,
            names,
            self._topics,
            GapReader(self._config(), self._keep_alive),
            partial(reread, self._config(), keep_alive=self._keep_alive),
            state / destination.identity,
            {topic: copy(topic, f"{destination.identity} {name}") for topic, name in names.items()},
            starts_at_committed,
            accepted_losses,
            mapping.has_snapshot,
            mapping.needs_schemas,
            self._keep_alive,
            self._fetched_until,
        )

    def follow(self) -> None:
        """Join the group. Returns only if this member is fenced, or a lost leader is back."""
        self._refusal = None
        group = self._group
        sources = {group.sources[topic]: has_edges(each) for topic, each in self._entries.items()}
        admit(group.destination, sources, self._beside)
        self._progress.begin(sources)
        self._consumer = consumer = Consumer(self._config())
        try:
            consumer.subscribe(list(self._entries), self._on_assign, self._on_revoke)
            commit_due_s = 0.0
            while self._set_aside <= self._topics.leaderless():
                with suppress(_Revoked):
                    self._read_some(consumer)
                for partition in self._partitions.values():
                    partition.stream.flush()
                self._note_progress()
                if time.monotonic() >= commit_due_s:
                    commit_due_s = time.monotonic() + COMMIT_S
                    self._commit(consumer)
                    self._topics.watch()
        except (KafkaException, SourceError) as error:
            # A broker may fence a member with a name that was away for long, as in an outage.
            is_unanswered = isinstance(error, KafkaException) and is_passing(error.args[0])
            if not is_unanswered and "fenced by other consumer" not in str(error):
                raise SourceError(_described(error)) from error
            logger.warning("joining the group again: %s", _described(error))
        finally:
            self._set_aside.clear()
            self._unsettled.clear()
            self._polled.clear()
            while self._partitions:
                self._partitions.popitem()[1].close()
            self._group.gaps.close()
            leave_group(consumer)

    def lag(self) -> dict[str, int]:
        """For each partition of this process. It asks the brokers, and may run in any thread."""
        opening = self._opening
        known = {key: each.stream.applied[0] for key, each in self._partitions.copy().items()}
        applied = opening | known
        try:
            ends = self._topics.ends(applied) if applied else {}
        except KafkaException as error:
            raise SourceError(_described(error)) from error
        # The group's offset cannot show that nothing is left: a restored cluster is behind it.
        return {
            f"{key[0]}[{key[1]}]": max(0, end - applied[key])
            for key, end in ends.items()
            if key in known or end > applied[key]
        }

    def _note_progress(self) -> None:
        names, progress = self._group.sources, self._progress
        if self._survey and self._survey.done():
            survey, self._survey = self._survey, None
            for topic, ends in survey.result().items():
                progress.expect(names[topic], ends)
        if not self._survey and self._partitions and (stamp := progress.take_stamp()):
            self._survey = self._surveyor.submit(self._find_ends, stamp, list(self._partitions))
        applied = defaultdict[str, dict[int, int]](dict)
        for (topic, number), partition in self._partitions.items():
            applied[topic][number] = partition.stream.applied[0]
        for topic, offsets in applied.items():
            progress.note_applied(names[topic], offsets)

    def _find_ends(self, stamp: Stamp, keys: list[Key]) -> dict[str, SourceEnds]:
        try:
            return {x: SourceEnds(stamp, *found) for x, found in self._topics.survey(keys).items()}
        except KafkaException as error:
            logger.debug("the topics' ends are unknown, so their lag grows: %s", _described(error))
            return {}

    def _config(self) -> dict[str, Any]:
        return self._settings | {"error_cb": self._on_error}

    def _read_some(self, consumer: Consumer) -> None:
        timeout_s, self._keep_alive_due_s = POLL_S, time.monotonic() + KEEP_ALIVE_S
        try:
            for _ in range(self._group.destination.sender.batch_rows):
                if not self._polled:
                    self._poll(consumer, timeout_s)
                while self._unsettled:
                    self._current = self._unsettled.popleft()
                    self._current.settle()
                if not self._polled:
                    break
                timeout_s, message = 0, self._polled.popleft()
                if self._set_aside and (message.topic(), message.partition()) in self._set_aside:
                    continue
                if error := message.error():
                    self._on_event(message, error)
                else:
                    self._current = self._partitions[message.topic(), message.partition()]
                    self._current.add(message)
        finally:
            self._current = None
        self._raise_refusal()

    def _poll(self, consumer: Consumer, timeout_s: float) -> bool:
        # Not `consume`, which may return records from before a rebalance that it has since served.
        self._current = None
        if (message := consumer.poll(timeout_s)) is not None:
            self._polled.append(message)
        return message is not None

    def _keep_alive(self) -> None:
        """Raises `_Revoked` or `_Leaderless`, or whatever a rebalance does."""
        self._watch_leaders()
        if time.monotonic() >= self._keep_alive_due_s:
            self._poll_ahead(1)

    def _fetched_until(self, key: Key) -> int:
        """Raises as `_keep_alive` does."""
        self._poll_ahead(MOST_POLLED // 2 - len(self._polled))  # the rest is for `_keep_alive`
        own = (each for each in reversed(self._polled) if (each.topic(), each.partition()) == key)
        return next((each.offset() or 0 for each in own if not each.error()), 0)

    def _poll_ahead(self, most: int) -> None:
        """Take records that have arrived, in the middle of a partition's work."""
        current, consumer = self._current, self._consumer
        if current is None or consumer is None:
            return
        try:
            for _ in range(min(most, MOST_POLLED - len(self._polled))):
                if not self._poll(consumer, 0):
                    break
        except InvalidInput as error:  # which would be blamed on the current record
            raise SourceError(str(error)) from error
        if current not in self._partitions.values():
            raise _Revoked
        self._current, self._keep_alive_due_s = current, time.monotonic() + KEEP_ALIVE_S

    def _watch_leaders(self) -> None:
        """For a wait. Raises `_Leaderless`."""
        if time.monotonic() < self._watch_due_s:
            return
        self._watch_due_s = time.monotonic() + COMMIT_S
        self._topics.watch()
        if lost := self._topics.leaderless() & {*self._partitions, *self._opening}:
            raise _Leaderless("{}[{}] has lost its leader".format(*min(lost)))

    def _on_event(self, message: Message, error: KafkaError) -> None:
        self._current = partition = self._partitions.get((message.topic(), message.partition()))
        if error.code() == KafkaError._PARTITION_EOF:
            if partition:
                partition.reach(message.offset() or 0)
        elif is_passing(error):  # the library fetches the same offset again, or joins again
            logger.warning("waiting for Kafka: %s", error.str())
        elif error.code() == KafkaError._AUTO_OFFSET_RESET and partition:
            raise partition.out_of_range()
        else:
            raise SourceError(f"{partition.stream.source if partition else 'Kafka'}: {error.str()}")

    def _on_error(self, error: KafkaError) -> None:
        """The library logs all others, and connects again by itself.

        It reports a broker that goes away during a login just as it does a wrong password.
        """
        if error.fatal() or (error.code() in _REFUSALS and not self._has_logged_in):
            self._refusal = error

    def _raise_refusal(self) -> None:
        if self._refusal:
            raise SourceError(f"Kafka: {self._refusal.str()}")

    def _on_assign(self, consumer: Consumer, partitions: list[TopicPartition]) -> None:
        is_cooperative = self._settings.get("group.protocol") == "consumer" or (
            "cooperative" in self._settings.get("partition.assignment.strategy", "")
        )
        starts: list[TopicPartition] = []
        try:
            starts = self._begin(consumer, partitions)
        finally:  # or the library would assign them all, at the group's offsets
            (consumer.incremental_assign if is_cooperative else consumer.assign)(starts)

    def _begin(self, consumer: Consumer, partitions: list[TopicPartition]) -> list[TopicPartition]:
        """Returns where to read each from."""
        aside = self._topics.leaderless() & {(each.topic, each.partition) for each in partitions}
        for key in aside:
            logger.warning("%s[%d] has no leader, so the others go on without it", *key)
        self._set_aside |= aside
        partitions = [each for each in partitions if (each.topic, each.partition) not in aside]
        # In this order, an offset that was committed without a bookmark cannot be one of ours.
        committed = consumer.committed(partitions) if partitions else []
        for error in filter(None, (each.error for each in committed)):
            raise KafkaException(error)  # or the group would seem to have no offset
        # Opening waits for the cluster, and an outage is when lag matters most.
        self._opening = {(each.topic, each.partition): max(each.offset, 0) for each in committed}
        opened = self._open(committed)
        self._partitions |= opened
        starts = [TopicPartition(*key, partition.begin()) for key, partition in opened.items()]
        starts += [TopicPartition(*key, OFFSET_END) for key in aside]
        self._unsettled.extend(opened.values())
        self._opening = {}
        return starts

    def _open(self, committed: list[TopicPartition]) -> dict[Key, KafkaPartition]:
        """All or none. One message names all that have lost records, to spare a start for each."""
        opened, losses = {}, list[Loss]()
        with ExitStack() as failure:
            for each in committed:
                try:
                    partition = KafkaPartition(self._group, each, self._entries[each.topic])
                except Loss as loss:
                    losses.append(loss)
                else:
                    opened[each.topic, each.partition] = partition
                    failure.callback(partition.close)
            if losses:
                raise Loss(losses[0].reason, frozenset().union(*(x.places for x in losses)))
            failure.pop_all()
        return opened

    def _on_revoke(self, consumer: Consumer, partitions: list[TopicPartition]) -> None:
        """Finish the batches in flight, so that the next owner is not overtaken."""
        keys = [(each.topic, each.partition) for each in partitions]
        for key in keys:
            if key in self._partitions:
                self._partitions[key].stream.wait()
                self._partitions.pop(key).close()
        self._set_aside.difference_update(keys)
        self._polled = deque(
            each for each in self._polled if (each.topic(), each.partition()) not in keys
        )
        self._unsettled = deque(
            each for each in self._unsettled if each in self._partitions.values()
        )

    def _commit(self, consumer: Consumer) -> None:
        """They are needed only if a writer is forgotten. A failure is logged by the library."""
        offsets = [each.to_commit() for each in self._partitions.values()]
        if saved := [each for each in offsets if each is not None]:
            consumer.commit(offsets=saved, asynchronous=True)


def leave_group(consumer: Consumer) -> None:
    """The library's `close` has no timeout, and now and then never returns after a rebalance.

    That would hide the reason for a stop. Nothing depends on it, since the bookmarks decide.
    """
    (closing := threading.Thread(target=consumer.close, name="leaving", daemon=True)).start()
    closing.join(LEAVE_S)
    if closing.is_alive():
        logger.warning("going on without having left the group, which will time this member out")


def _described(error: Exception) -> str:
    return f"Kafka: {error.args[0].str()}" if isinstance(error, KafkaException) else str(error)


def _client_settings(given: dict[str, str]) -> dict[str, str]:
    for name in "bootstrap.servers", "group.id":
        if name not in given:
            raise InvalidInput(f"[kafka] needs {name}")
    for name, value in _REQUIRED.items():
        if given.get(name, value) != value:
            raise InvalidInput(f"in [kafka], {name} can only be {value}")
    if given.get("start", "beginning") not in ("beginning", "committed"):
        raise InvalidInput('in [kafka], start is "beginning" or "committed"')
    kept = {name: value for name, value in given.items() if not name.endswith(_RESET)}
    return _DEFAULTS | kept | _REQUIRED | {_RESET: "error"}

"""`graphtide ingest --follow` between a running broker and a real cluster."""

import asyncio
import json
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import pairwise
from pathlib import Path

import msgspec
import psutil
import pyarrow as pa
import pytest
from confluent_kafka import Consumer, Message, Producer, TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions
from msgspec.structs import replace

from graphtide.cli.options import access, connected
from graphtide.cli.writers import forget
from graphtide.connectors.exactly_once import Overtaken
from graphtide.connectors.follow import Options, open_destination
from graphtide.connectors.kafka.announcements import News
from graphtide.connectors.kafka.compaction import GapReader
from graphtide.connectors.kafka.consumer import KafkaSource
from graphtide.connectors.kafka.earlier_records import reread
from graphtide.connectors.kafka.moved_keys import MovedKeys
from graphtide.connectors.kafka.partition import Group, Partition
from graphtide.connectors.kafka.samples import Sample
from graphtide.connectors.kafka.topics import Key, Topics
from graphtide.connectors.mapping import Edges, read_mapping
from graphtide.connectors.streams import BadRecord, Destination, OffsetBookmark, Stream
from graphtide.gateway import arrow_streams
from graphtide.log.named_writers import move_bookmark, read_bookmark
from graphtide.protocol.certificates import host_identity, new_admin_token
from graphtide.protocol.tls import certificate
from graphtide.protocol.tokens import Role
from tests.cluster.waiting import eventually
from tests.connectors.brokers import (
    OTHER_BROKER,
    Broker,
    open_broker,
    open_expiring_broker,
    open_proxy,
    tls_proxy,
)
from tests.connectors.following import (
    Connector,
    Connectors,
    Graph,
    as_an_earlier_release,
    await_progress,
    dead_letters,
    graph_of,
    open_connectors,
    restart_cluster,
    restored_from,
)
from tests.connectors.test_debezium import change, incremental, mysql, vitess
from tests.e2e.rig import WIDTH, Rig, open_rig

PARTITIONS = 4
KILLS = 4
SESSION_S = 6  # the least that a broker allows by default
ONLY = 'group.instance.id = "only"\n'
EARLIEST = 'auto.offset.reset = "earliest"\n'
ALL_ROWS = 'backfill = "all"\n'
REMADE = "is not what the cluster has followed under that name"

needs_one_broker = pytest.mark.skipif(bool(OTHER_BROKER), reason="a proxy stands before one broker")


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("kafka"), workers=1) as rig:
        yield rig


@pytest.fixture(scope="module")
def broker(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Broker]:
    with open_broker(tmp_path_factory.mktemp("broker")) as broker:
        yield broker


@pytest.fixture
def connectors(rig: Rig, tmp_path: Path) -> Iterator[Connectors]:
    with open_connectors(rig, tmp_path) as connectors:
        yield connectors


def mapping(address: str, topic: str, settings: str = "", entries: str = "") -> str:
    """The group is named after the topic."""
    return f"""
        [kafka]
        bootstrap.servers = "{address}"
        group.id = "{topic}"
        session.timeout.ms = {SESSION_S * 1000}
        max.poll.interval.ms = {SESSION_S * 1000}
        heartbeat.interval.ms = 200
        {settings}
        [[updates]]
        topic = "{topic}"
        {entries}
    """


def produce(
    broker: Broker, topic: str, *values: object, partition: int = 0, key: str | None = None
) -> None:
    producer = Producer(broker.settings)
    for value in values:
        is_raw = value is None or isinstance(value, bytes)
        producer.produce(topic, value if is_raw else json.dumps(value), key, partition=partition)
    assert producer.flush(60) == 0


def lag(connector: Connector) -> dict[str, float]:
    return connector.metric("graphtide_ingest_lag_records")


def await_end(partitions: int, *running: Connector, within: int = 0) -> None:
    """In the middle of a rebalance, some partitions have no owner and so no lag."""

    def is_at_end() -> bool:
        lags = {name: behind for each in running for name, behind in lag(each).items()}
        return len(lags) == partitions and max(lags.values()) <= within

    eventually(is_at_end)


def random_update(choices: random.Random, ids: range, graph: Graph | None) -> dict:
    """Order matters for each vertex. Adds outnumber removals, so no mistake is later undone."""
    src, dst, chance = choices.choice(ids), choices.choice(ids[:10]), choices.random()
    graph = graph or Graph()
    if chance < 0.2:
        graph.set_features(src, features := [choices.uniform(-8, 8) for _ in range(WIDTH)])
        return {"op": "set_features", "src": src, "features": features}
    graph.edges[src, dst, 1] = max(0, graph.edges[src, dst, 1] + (1 if chance < 0.8 else -1))
    return {"op": int(chance >= 0.8), "src": src, "dst": str(dst), "kind": 1}


@contextmanager
def streaming(
    broker: Broker, topic: str, ids: range, rest: threading.Event | None = None
) -> Iterator[Graph]:
    """In transactions, of which a fifth are aborted. Yields the graph that the others make.

    The aborted ones have their own producer. The test broker lists them in every later fetch, so
    that any client would drop all that their producer commits afterwards. It sends nothing while
    `rest` is set.
    """
    graph, choices, stop = Graph(), random.Random(1), threading.Event()

    def stream() -> None:
        producers = [Producer(broker.settings | {"transactional.id": topic + n}) for n in "01"]
        for producer in producers:
            producer.init_transactions()
        while not stop.wait(0.01):
            if rest and rest.is_set():
                continue
            is_kept = choices.random() < 0.8
            producer = producers[is_kept]
            producer.begin_transaction()
            for _ in range(40):
                update = random_update(choices, ids, graph if is_kept else None)
                producer.produce(topic, json.dumps(update), partition=update["src"] % PARTITIONS)
            producer.flush()
            producer.commit_transaction() if is_kept else producer.abort_transaction()

    with ThreadPoolExecutor(1) as pool:
        producing = pool.submit(stream)
        try:
            yield graph
        finally:
            stop.set()
        producing.result()


def leave_behind(slow: Connector, broker: Broker, topic: str) -> None:
    """With removals of no edge. On a starved machine, `streaming` may be slower than it."""
    for partition in range(PARTITIONS):
        produce(broker, topic, *[{"op": 1, "src": 999, "dst": 999}] * 3000, partition=partition)
    before = slow.updates()
    eventually(lambda: slow.updates() > before + 300)


def test_kills_rebalances_a_zombie_and_an_outage_lose_and_double_nothing(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, ids, choices = broker.new_topic(PARTITIONS), range(1000, 1200), random.Random(2)

    def start(name: str) -> Connector:
        """A member with a name takes its partitions back at once."""
        text = mapping(broker.address, topic, f'group.instance.id = "{name}"\nclient.id = "{name}"')
        return connectors.start(text, "--batch-rows", choices.randint(50, 500))

    with streaming(broker, topic, ids, rest := threading.Event()) as expected:
        first = start("first")
        for _ in range(KILLS):
            await_progress(first)
            time.sleep(choices.uniform(0, 0.05))
            first.kill()
            first = start("first")
        zombie = connectors.start(
            mapping(broker.address, topic, 'client.id = "zombie"'), "--rate", 300, can_pause=True
        )
        await_progress(zombie)
        leave_behind(zombie, broker, topic)  # so that it holds records when it is paused
        zombie.process.send_signal(signal.SIGUSR1)
        eventually(lambda: psutil.Process(zombie.process.pid).status() == psutil.STATUS_STOPPED)
        time.sleep(SESSION_S)
        broker.expire(topic, "zombie")
        second = start("second")
        eventually(lambda: len(lag(first)) == len(lag(second)) == PARTITIONS // 2)
        rest.set()  # on a starved machine, the stream can be faster than they are
        await_end(PARTITIONS, first, second, within=999)
        rest.clear()
        zombie.process.send_signal(signal.SIGCONT)
        eventually(lambda: "going back to the bookmarks" in zombie.output())
        await_progress(zombie)
        zombie.kill()
        broker.expire(topic, "zombie")
        # In the middle of that rebalance, the outage could leave the first without a lag.
        eventually(lambda: len(lag(first)) == len(lag(second)) == PARTITIONS // 2)
        await_progress(first)
        await_progress(second)

        rig.kill()
        behind = sum(lag(first).values())
        eventually(lambda: sum(lag(first).values()) > behind + 100)
        second.kill()  # with a batch that it could not finish
        broker.expire(topic, "second")
        restart_cluster(rig)
        second = connectors.start(mapping(broker.address, topic))
        await_progress(second)
    await_end(PARTITIONS, first, second)
    assert graph_of(rig, ids) == Graph(+expected.edges, expected.features)


def test_each_format_is_mapped_and_bad_records_stop_it_or_are_set_aside(
    rig: Rig, broker: Broker, connectors: Connectors, tmp_path: Path
) -> None:
    updates, follows, views = (broker.new_topic() for _ in range(3))
    entries = f"""
        [[edges]]
        topic = "{follows}"
        format = "debezium"
        src = "fan"
        dst = "star"
        [[edges]]
        topic = "{views}"
        format = "arrow"
        src = "user"
        dst = "item"
        kind = 2
    """
    text = mapping(broker.address, updates, 'partition.assignment.strategy = "cooperative-sticky"')
    produce(broker, updates, {"src": 1, "dst": 2}, {"src": 1, "dst": -2}, {"src": 1, "dst": 3})
    old, new = {"fan": 4, "star": 5}, {"fan": 4, "star": 6}
    changes = [{"op": "r", "after": old}, {"payload": {"op": "u", "before": old, "after": new}}]
    produce(broker, follows, *changes, None)
    produce(
        broker, views, b"\xff", arrow_streams.encode(pa.table({"user": [7, 7], "item": [8, 8]}))
    )

    assert connectors.start(text).last_words().startswith(f"{updates}[0], offset 1: Expected")
    connector = connectors.start(text + entries, "--dead-letter", tmp_path / "dead.jsonl")
    await_end(3, connector)
    edges = Counter({(1, 2, 0): 1, (1, 3, 0): 1, (4, 6, 0): 1, (7, 8, 2): 2})
    assert graph_of(rig, range(1, 10)) == Graph(edges)
    letters = {each["source"]: each for each in dead_letters(tmp_path / "dead.jsonl")}
    assert json.loads(letters[f"{updates}[0]"]["record"]) == {"src": 1, "dst": -2}
    assert letters[f"{views}[0]"].items() >= {"offset": "offset 0", "record_base64": "/w=="}.items()
    assert connector.metric("graphtide_ingest_dead_letters_total") == {"": 2}
    assert connector.updates() == 6  # and one before the bad record, by the first process

    group = Consumer(broker.settings | {"group.id": updates})
    eventually(lambda: group.committed([TopicPartition(updates, 0)])[0].offset == 3)
    group.close()


def test_a_member_that_is_asked_to_stop_hands_its_partitions_on(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, ids = broker.new_topic(PARTITIONS), range(3000, 3200)
    text = mapping(broker.address, topic)
    with streaming(broker, topic, ids) as expected:
        staying, leaving = connectors.start(text), connectors.start(text)
        eventually(lambda: len(lag(staying)) == len(lag(leaving)) == PARTITIONS // 2)
        await_progress(leaving)
        leaving.process.terminate()
        assert leaving.process.wait(60) == 130  # as of any command that is interrupted
    await_end(PARTITIONS, staying)
    assert graph_of(rig, ids) == Graph(+expected.edges, expected.features)


def test_a_member_that_was_fenced_joins_again(broker: Broker, connectors: Connectors) -> None:
    """A long outage of the cluster can end so. Here another process takes its name for a while."""
    topic = broker.new_topic()
    text = mapping(broker.address, topic, 'group.instance.id = "only"')
    await_end(1, connector := connectors.start(text))
    other = connectors.start(text)
    eventually(lambda: connector.check_running() or "joining the group" in connector.output())
    other.kill()
    produce(broker, topic, {"src": 41, "dst": 42})
    eventually(lambda: connector.updates() == 1)


def test_retention_may_take_applied_records_but_no_others(
    broker: Broker, connectors: Connectors
) -> None:
    topic, edge = broker.new_topic(), {"src": 11, "dst": 12}

    def follow_once_trimmed(offset: int) -> Connector:
        [deletion] = broker.admin.delete_records([TopicPartition(topic, 0, offset)]).values()
        deletion.result()
        return connectors.start(mapping(broker.address, topic, 'group.instance.id = "only"'))

    for trimmed in 1, 3:  # before it ever ran, and then all of its last batch
        produce(broker, topic, *[edge] * (3 if trimmed == 1 else 2))
        connector = follow_once_trimmed(trimmed)
        await_end(1, connector)
        assert connector.updates() == 2
        connector.kill()
    produce(broker, topic, edge, edge)
    assert f"{topic}[0] no longer has offset 5" in follow_once_trimmed(6).last_words()


def test_a_group_that_has_read_into_another_cluster_is_refused_unless_that_is_meant(
    broker: Broker, connectors: Connectors
) -> None:
    """As after a restore from a backup, which has the graph but no bookmarks."""
    topic, name = broker.new_topic(), 'group.instance.id = "only"\n'
    produce(broker, topic, *[{"src": 21, "dst": 22}] * 3)
    group = Consumer(broker.settings | {"group.id": topic})
    group.commit(offsets=[TopicPartition(topic, 0, 2)], asynchronous=False)
    group.close()
    assert "up to offset 2" in connectors.start(mapping(broker.address, topic, name)).last_words()
    connector = connectors.start(mapping(broker.address, topic, name + 'start = "committed"'))
    await_end(1, connector)
    assert connector.updates() == 1


def test_a_partition_with_records_needs_an_offset_if_the_group_is_to_start_at_its_offsets(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    """The graph has the first record already. The other partition is empty, and needs none."""
    topic, src = broker.new_topic(2), 8750
    text = mapping(broker.address, topic, ONLY + 'start = "committed"')
    rig.client.add_edges([src], [0])
    produce(broker, topic, *edges_from(src, 2))
    assert f"has no offset for {topic}[0]" in await_stop(connectors.start(text), broker, topic, 2)
    set_offset(broker, topic, topic, 1)
    await_end(2, connectors.start(text))
    assert graph_of(rig, range(src, src + 1)).edges == {(src, 0, 0): 1, (src, 1, 0): 1}


def test_a_group_of_an_earlier_release_needs_no_offset_where_it_has_had_no_record(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    """That release left no bookmark in the quiet topic, as if it had not been following it."""
    busy, quiet, src = broker.new_topic(), broker.new_topic(), 8751
    text = mapping(broker.address, busy, ONLY + 'start = "committed"')
    first, second = edges_from(src, 2)
    set_offset(broker, busy, busy, 0)
    produce(broker, busy, first)
    with as_an_earlier_release(rig):
        await_end(1, connector := connectors.start(text))
        connector.kill()
    produce(broker, quiet, second)
    broker.expire(busy, "graphtide")
    await_end(2, connectors.start(f'{text.replace(ONLY, "")}[[updates]]\ntopic = "{quiet}"'))
    assert graph_of(rig, range(src, src + 1)).edges == {(src, 0, 0): 1, (src, 1, 0): 1}


@needs_one_broker
def test_sasl_over_tls(
    broker: Broker, connectors: Connectors, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    topic, own, other = broker.new_topic(), tmp_path / "own.pem", tmp_path / "other.pem"
    token, identity = new_admin_token(True), tmp_path / "identity.pem"
    identity.write_bytes(host_identity(token, "127.0.0.1"))
    own.write_bytes(certificate(token))
    other.write_bytes(certificate(new_admin_token(True)))
    produce(broker, topic, {"src": 31, "dst": 32})
    monkeypatch.setenv("RIGHT", "sesame")

    def start(address: str, authority: Path, password: str) -> Connector:
        settings = f"""
            security.protocol = "sasl_ssl"
            ssl.ca.location = "{authority}"
            sasl = {{mechanism = "PLAIN", username = "ali", password = "{password}"}}
        """
        return connectors.start(mapping(address, topic, settings))

    with tls_proxy(broker, identity, b"\0ali\0sesame") as address:
        untrusting, wrong = start(address, other, "${RIGHT}"), start(address, own, "barley")
        right = start(address, own, "${RIGHT}")
        assert "certificate verify failed" in untrusting.last_words()
        assert "wrong password" in wrong.last_words()
        eventually(lambda: right.updates() == 1)


@needs_one_broker
def test_a_broker_that_goes_away_during_a_login_is_waited_for(
    broker: Broker, connectors: Connectors
) -> None:
    topic, sasl_handshake = broker.new_topic(), 17
    login = """security.protocol = "sasl_plaintext"
        sasl = {mechanism = "PLAIN", username = "ali", password = "sesame"}"""
    with open_proxy(broker.address) as proxy:
        await_end(1, connector := connectors.start(mapping(proxy.address, topic, ONLY + login)))
        proxy.drops_at = sasl_handshake
        eventually(lambda: connector.check_running() or proxy.dropped > 5)
        proxy.drops_at = None
        produce(broker, topic, {"src": 51, "dst": 52})
        eventually(lambda: connector.updates() == 1)


@needs_one_broker
def test_there_is_no_lag_while_the_broker_does_not_say_where_a_partition_ends(
    broker: Broker, connectors: Connectors
) -> None:
    """A lag of 0 would say that all has been applied."""
    topic, list_offsets = broker.new_topic(), 2
    with open_proxy(broker.address) as proxy:
        await_end(1, connector := connectors.start(mapping(proxy.address, topic, ONLY)))
        proxy.drops_at = list_offsets
        assert [lag(connector) for _ in range(2)] == [{}, {}]


def test_the_partitions_of_a_dead_member_are_taken_over(rig: Rig, connectors: Connectors) -> None:
    """Nobody joins or leaves, and nothing tells the broker."""
    topic, ids, expected = "sessions", range(4000, 4200), Graph()
    choices = random.Random(3)

    def produce_some() -> None:
        updates = [random_update(choices, ids, expected) for _ in range(1000)]
        for number in range(PARTITIONS):
            own = [each for each in updates if each["src"] % PARTITIONS == number]
            produce(broker, topic, *own, partition=number)

    with open_expiring_broker(topic) as broker:
        text = mapping(broker.address, topic)
        staying, dying = connectors.start(text), connectors.start(text, "--rate", 100)
        eventually(lambda: len(lag(staying)) == len(lag(dying)) == PARTITIONS // 2)
        produce_some()
        eventually(dying.updates)
        dying.kill()
        produce_some()
        await_end(PARTITIONS, staying)
    assert graph_of(rig, ids) == Graph(+expected.edges, expected.features)


def test_a_named_member_that_died_in_an_outage_has_its_partitions_back_at_once(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    """Its session outlasts the test, so only its name can give them back."""
    topic, ids = broker.new_topic(PARTITIONS), range(5000, 5200)

    def start(name: str) -> Connector:
        text = mapping(broker.address, topic, f'group.instance.id = "{name}"')
        return connectors.start(text.replace(f"= {SESSION_S * 1000}", "= 600000"))

    with streaming(broker, topic, ids) as expected:
        first, second = start("first"), start("second")
        eventually(lambda: len(lag(first)) == len(lag(second)) == PARTITIONS // 2)
        await_progress(second)
        own = lag(second).keys()
        rig.kill()
        behind = sum(lag(second).values())
        eventually(lambda: sum(lag(second).values()) > behind + 100)
        second.kill()  # with a batch that it could not finish
        restart_cluster(rig)
        await_progress(second := start("second"))
        assert lag(second).keys() == own
    await_end(PARTITIONS, first, second)
    assert graph_of(rig, ids) == Graph(+expected.edges, expected.features)


def edges_from(src: int, count: int) -> list[dict]:
    return [{"src": src, "dst": dst} for dst in range(count)]


@needs_one_broker
def test_a_topic_whose_id_changes_is_not_followed_further(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    with open_proxy(broker.address) as proxy:
        proxy.give_id(topic, 1)
        produce(broker, topic, *edges_from(61, 2))
        await_end(1, connector := connectors.start(text := mapping(proxy.address, topic, ONLY)))
        proxy.give_id(topic, 2)
        produce(broker, topic, *edges_from(61, 3))
        assert REMADE in connector.last_words()
        assert REMADE in connectors.start(text).last_words()
    assert graph_of(rig, range(61, 62)).edges.total() == 2


@needs_one_broker
def test_a_topic_that_keeps_its_id_but_has_lost_applied_records_is_not_followed_further(
    broker: Broker, connectors: Connectors
) -> None:
    """As when its broker is put back to an older disk, and then takes more records."""
    topic = broker.new_topic()
    with open_proxy(broker.address) as proxy:
        proxy.give_id(topic, 1)
        produce(broker, topic, *edges_from(174, 2))
        await_end(1, connector := connectors.start(text := mapping(proxy.address, topic, ONLY)))
        connector.kill()
        broker.admin.delete_topics([topic])[topic].result()
        produce(broker, broker.new_topic(name=topic), *edges_from(174, 1), *edges_from(175, 2))
        connector = connectors.start(text)
        eventually(lambda: connector.process.poll() or committed(broker, topic) == 3)
        assert connector.process.poll()
        assert REMADE in connector.last_words()


def test_a_fetch_that_fails_once_is_no_sign_that_a_record_was_replaced(broker: Broker) -> None:
    class Unlucky(GapReader):
        """A fetch that is to fail goes beyond the end, which gives an error of the library's."""

        fails_next = False

        def fetch(self, key: Key, first: int) -> Message:
            first, self.fails_next = 1000 if self.fails_next else first, False
            return super().fetch(key, first)

    produce(broker, topic := broker.new_topic(), 1, 2)
    with closing(Unlucky(broker.settings | {"group.id": topic})) as reader:
        sample = Sample.of(reader.fetch((topic, 0), 1))
        assert sample._replace(digest=sample.digest ^ 1).is_replaced(reader, (topic, 0), 2)
        reader.fails_next = True
        assert not sample.is_replaced(reader, (topic, 0), 2)


@pytest.mark.parametrize("new_records", [0, 3, 9])
def test_a_topic_without_an_id_that_is_made_again_is_not_followed_further(
    broker: Broker, connectors: Connectors, new_records: int
) -> None:
    topic = broker.new_topic()
    text = mapping(broker.address, topic, ONLY + EARLIEST)
    produce(broker, topic, *edges_from(71, 5))
    await_end(1, connector := connectors.start(text))
    connector.process.send_signal(signal.SIGSTOP)
    time.sleep(1)  # until its fetch has been answered
    broker.admin.delete_topics([topic])[topic].result()
    produce(broker, broker.new_topic(name=topic), *edges_from(72, new_records))
    connector.process.send_signal(signal.SIGCONT)
    assert REMADE in connector.last_words()
    assert REMADE in connectors.start(text).last_words()
    await_end(1, connector := connectors.start(in_another_group(text)))
    assert connector.updates() == new_records


def test_a_topic_without_an_id_is_known_to_be_another_once_retention_has_trimmed_it(
    broker: Broker, connectors: Connectors
) -> None:
    """Its oldest record has moved on, as that of the same topic would."""
    topic = broker.new_topic()
    produce(broker, topic, *edges_from(73, 5))
    await_end(1, connector := connectors.start(text := mapping(broker.address, topic, ONLY)))
    connector.kill()
    broker.admin.delete_topics([topic])[topic].result()
    broker.new_topic(name=topic)
    producer, later_ms = Producer(broker.settings), int(time.time() + 60) * 1000
    for edge in edges_from(74, 9):
        producer.produce(topic, json.dumps(edge), timestamp=later_ms)
        producer.flush()
    [deletion] = broker.admin.delete_records([TopicPartition(topic, 0, 2)]).values()
    deletion.result()
    connector = connectors.start(text)
    eventually(lambda: connector.process.poll() or committed(broker, topic) == 9)
    assert connector.process.poll()
    assert REMADE in connector.last_words()


def produce_at(broker: Broker, topic: str, time_ms: int, edges: list[dict]) -> None:
    producer = Producer(broker.settings)
    for edge in edges:
        producer.produce(topic, json.dumps(edge), timestamp=time_ms)
    producer.flush()


@pytest.mark.parametrize("is_running", [False, True])
def test_a_topic_without_an_id_is_known_to_be_another_even_if_it_has_the_same_times(
    broker: Broker, connectors: Connectors, is_running: bool
) -> None:
    """It also begins with the same record."""
    topic, time_ms = broker.new_topic(), int(time.time()) * 1000
    produce_at(broker, topic, time_ms, old := edges_from(75, 2))
    connector = connectors.start(text := mapping(broker.address, topic, ONLY))
    eventually(lambda: committed(broker, topic) == 2)
    connector.process.send_signal(signal.SIGSTOP if is_running else signal.SIGKILL)
    time.sleep(is_running)  # until its fetch has been answered
    broker.admin.delete_topics([topic])[topic].result()
    produce_at(broker, broker.new_topic(name=topic), time_ms, old[:1] + edges_from(76, 2))
    connector.process.send_signal(signal.SIGCONT)
    connector = connector if is_running else connectors.start(text)
    eventually(lambda: connector.process.poll() or committed(broker, topic) == 3)
    assert connector.process.poll()
    assert REMADE in connector.last_words()
    await_end(1, connector := connectors.start(in_another_group(text)))
    eventually(lambda: connector.updates() == 3)


@pytest.mark.xfail(strict=True, reason="journal/bugs/kafka_remade_topic_is_skipped.md")
def test_a_topic_without_an_id_is_known_to_be_another_even_if_it_ends_alike(
    broker: Broker, connectors: Connectors
) -> None:
    topic, time_ms = broker.new_topic(), int(time.time()) * 1000

    def follow(edges: list[dict]) -> Connector:
        produce_at(broker, topic, time_ms, edges)
        connector = connectors.start(mapping(broker.address, topic, ONLY))
        eventually(lambda: connector.process.poll() or committed(broker, topic) == len(edges))
        return connector

    follow(edges_from(78, 2)).kill()
    broker.admin.delete_topics([topic])[topic].result()
    broker.new_topic(name=topic)
    assert follow(edges_from(79, 1) + edges_from(78, 3)[1:]).process.poll()


def test_a_record_before_the_start_that_is_dated_ahead_does_not_make_it_another_topic(
    broker: Broker, connectors: Connectors
) -> None:
    topic, producer = broker.new_topic(), Producer(broker.settings)
    producer.produce(topic, "{}", timestamp=int(time.time() + 600) * 1000)
    producer.flush()
    commit(broker, topic, 1)
    connector = connectors.start(mapping(broker.address, topic, ONLY + 'start = "committed"'))
    for end in 2, 3:
        produce(broker, topic, {"src": 77, "dst": end})
        eventually(lambda end=end: connector.check_running() or committed(broker, topic) == end)


def add_second_partition(broker: Broker, topic: str) -> None:
    broker.admin.create_partitions([NewPartitions(topic, 2)])[topic].result()
    eventually(lambda: len(broker.admin.list_topics(topic, 10).topics[topic].partitions) == 2)


@pytest.mark.parametrize("partition", [0, 1], ids=["empty", "added"])
def test_retention_is_noticed_in_a_partition_that_has_had_no_record(
    broker: Broker, connectors: Connectors, partition: int
) -> None:
    topic = broker.new_topic()
    await_end(1, connector := connectors.start(text := mapping(broker.address, topic, ONLY)))
    eventually(lambda: committed(broker, topic) == 0)
    connector.kill()
    add_second_partition(broker, topic)
    produce(broker, topic, *edges_from(81, 5), partition=partition)
    [deletion] = broker.admin.delete_records([TopicPartition(topic, partition, 4)]).values()
    deletion.result()
    text = text.replace('"only"', '"other"\nclient.id = "other"')
    broker.expire(topic, "graphtide")
    assert f"[{partition}] no longer has offset 0" in connectors.start(text).last_words()


def committed(broker: Broker, topic: str, partition: int = 0) -> int:
    with closing(Consumer(broker.settings | {"group.id": topic})) as group:
        return group.committed([TopicPartition(topic, partition)])[0].offset


def commit(broker: Broker, topic: str, offset: int, *sequence: str) -> None:
    broker.expire(topic, "graphtide")
    with closing(Consumer(broker.settings | {"group.id": topic})) as group:
        group.commit(offsets=[TopicPartition(topic, 0, offset, *sequence)], asynchronous=False)


def in_another_group(text: str) -> str:
    return text.replace('group.id = "', 'group.id = "new-')


def test_another_group_begins_only_where_the_first_stopped(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    text = mapping(broker.address, topic, ONLY + 'start = "committed"')
    set_offset(broker, topic, topic, 0)
    produce(broker, topic, *edges_from(181, 3))
    await_end(1, connector := connectors.start(text))
    connector.kill()
    produce(broker, topic, {"src": 181, "dst": 3})
    renamed = in_another_group(text)
    assert f"from kafka/{topic}/{topic}/0" in connectors.start(renamed).last_words()
    broker.expire(f"new-{topic}", "graphtide")
    with closing(Consumer(broker.settings | {"group.id": f"new-{topic}"})) as group:
        group.commit(offsets=[TopicPartition(topic, 0, 3)], asynchronous=False)
    await_end(1, connector := connectors.start(renamed))
    connector.kill()
    assert f"from kafka/new-{topic}/{topic}/0" in connectors.start(text).last_words()
    assert graph_of(rig, range(181, 182)).edges == {(181, dst, 0): 1 for dst in range(4)}
    await_end(1, connectors.start(text.replace(ONLY, f'{ONLY}apply_again = "{topic}"\n')))
    assert graph_of(rig, range(181, 182)).edges[181, 3, 0] == 2


def test_another_group_begins_only_where_one_of_an_earlier_release_stopped(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    text = mapping(broker.address, topic, ONLY + 'start = "committed"')
    set_offset(broker, topic, topic, 0)
    produce(broker, topic, *edges_from(183, 3))
    with as_an_earlier_release(rig):
        await_end(1, connector := connectors.start(text))
        connector.kill()
    produce(broker, topic, {"src": 183, "dst": 3})
    connector = connectors.start(renamed := in_another_group(text))
    assert f"from kafka/{topic}/{topic}/0, which has not run since" in connector.last_words()
    broker.expire(f"new-{topic}", "graphtide")
    with closing(Consumer(broker.settings | {"group.id": f"new-{topic}"})) as group:
        group.commit(offsets=[TopicPartition(topic, 0, 3)], asynchronous=False)
    eventually(connectors.start(renamed).updates)
    assert graph_of(rig, range(183, 184)).edges == {(183, dst, 0): 1 for dst in range(4)}


def set_offset(broker: Broker, group: str, topic: str, offset: int) -> None:
    broker.expire(group, "graphtide")
    with closing(Consumer(broker.settings | {"group.id": group})) as member:
        member.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)


def bookmark_a_batch(rig: Rig, writer: str, end: int) -> None:
    """As a process does that is killed before it can send it."""

    async def move() -> None:
        async with connected(access(rig.folder, None, None), Role.WRITE) as log:
            old = await read_bookmark(log, writer)
            last = msgspec.msgpack.decode(old, type=OffsetBookmark)
            named = replace(last, sequence=last.sequence + 1, first=last.end, end=(end, 0))
            await move_bookmark(log, writer, old, msgspec.msgpack.encode(named))

    asyncio.run(move())


@pytest.mark.parametrize("is_bookmarked", [False, True])
def test_another_group_skips_no_record_that_the_first_has_not_applied(
    rig: Rig, broker: Broker, connectors: Connectors, is_bookmarked: bool
) -> None:
    topic, src = broker.new_topic(), 8720 + is_bookmarked
    text = mapping(broker.address, topic, ONLY + 'start = "committed"')
    set_offset(broker, topic, topic, 0)
    produce(broker, topic, *(edges := edges_from(src, 6))[:3])
    await_end(1, connector := connectors.start(text))
    connector.kill()
    produce(broker, topic, *edges[3:])
    if is_bookmarked:
        bookmark_a_batch(rig, f"kafka/{topic}/{topic}/0", 5)
    set_offset(broker, f"new-{topic}", topic, 5)
    connector = connectors.start(in_another_group(text))
    eventually(
        lambda: connector.process.poll() or graph_of(rig, range(src, src + 1)).edges[src, 5, 0]
    )
    assert connector.process.poll(), "it has skipped two records"
    assert ("its last batch" if is_bookmarked else "its offset to 3") in connector.last_words()
    if not is_bookmarked:
        set_offset(broker, f"new-{topic}", topic, 3)
    await_end(1, connectors.start(text if is_bookmarked else in_another_group(text)))
    assert graph_of(rig, range(src, src + 1)).edges == {(src, dst, 0): 1 for dst in range(6)}


def test_another_group_skips_no_record_that_one_of_an_earlier_release_has_not_applied(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, src = broker.new_topic(), 8729
    text = mapping(broker.address, topic, ONLY + 'start = "committed"')
    set_offset(broker, topic, topic, 0)
    produce(broker, topic, *(edges := edges_from(src, 6))[:3])
    with as_an_earlier_release(rig):
        await_end(1, connector := connectors.start(text))
        connector.kill()
    produce(broker, topic, *edges[3:])
    set_offset(broker, f"new-{topic}", topic, 5)
    connector = connectors.start(in_another_group(text))
    eventually(
        lambda: connector.process.poll() or graph_of(rig, range(src, src + 1)).edges[src, 5, 0]
    )
    assert connector.process.poll(), "it has skipped two records"
    assert "its offset to 3" in connector.last_words()
    for offset in 3, 6:  # the second takes over from the first, and owes the old one nothing
        text = in_another_group(text)
        set_offset(broker, "new-" * (offset // 3) + topic, topic, offset)
        produce(broker, topic, *edges_from(src, 7)[6:] if offset == 6 else ())
        await_end(1, connector := connectors.start(text))
        connector.kill()
    assert graph_of(rig, range(src, src + 1)).edges == {(src, dst, 0): 1 for dst in range(7)}


def test_a_group_for_other_edges_may_begin_beyond_one_of_an_earlier_release(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, src = broker.new_topic(), 8730
    text = debezium_mapping(broker, topic, 'start = "committed"')
    set_offset(broker, topic, topic, 0)
    changes = [{"op": "c", "after": {"a": src, "b": dst}} for dst in range(3)]
    produce(broker, topic, changes[0])
    with as_an_earlier_release(rig):
        await_end(1, connector := connectors.start(text))
        connector.kill()
    produce(broker, topic, *changes[1:])

    def start(kind: int, setting: str = "") -> Connector:
        set_offset(broker, group := f"{kind}-{topic}", topic, 2)
        own = text.replace(f'group.id = "{topic}"', f'group.id = "{group}"\n{setting}')
        return connectors.start(f"{own}kind = {kind}")

    assert f'start it once, or give apply_again = "1-{topic}"' in start(1).last_words()
    await_end(1, start(1, f'apply_again = "1-{topic}"'))
    await_end(1, connectors.start(text))
    await_end(1, start(2))
    expected = [(src, dst, 0) for dst in range(3)] + [(src, 2, 1), (src, 2, 2)]
    assert graph_of(rig, range(src, src + 1)).edges == Counter(expected)


def test_a_group_that_still_runs_stops_once_another_has_taken_over(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    text = mapping(broker.address, topic, ONLY + 'start = "committed"')
    set_offset(broker, topic, topic, 0)
    produce(broker, topic, *edges_from(182, 3))
    old = connectors.start(text.replace(f"= {SESSION_S * 1000}", "= 600000"))
    eventually(lambda: committed(broker, topic) == 3)
    old.process.send_signal(signal.SIGSTOP)
    with closing(Consumer(broker.settings | {"group.id": f"new-{topic}"})) as group:
        group.commit(offsets=[TopicPartition(topic, 0, 3)], asynchronous=False)
    produce(broker, topic, {"src": 182, "dst": 3})
    new = connectors.start(in_another_group(text))
    eventually(new.updates)
    old.process.send_signal(signal.SIGCONT)
    eventually(lambda: old.process.poll() or committed(broker, topic) == 4)
    assert graph_of(rig, range(182, 183)).edges == {(182, dst, 0): 1 for dst in range(4)}
    assert f"from kafka/new-{topic}/{topic}/0" in old.last_words()


def test_a_restored_cluster_needs_offsets_that_were_set_by_hand(
    rig: Rig, broker: Broker, connectors: Connectors, tmp_path: Path
) -> None:
    topic = broker.new_topic()
    text = mapping(broker.address, topic, ONLY + 'start = "committed"')
    set_offset(broker, topic, topic, 0)
    connector = connectors.start(text)

    def apply_one(offset: int) -> None:
        produce(broker, topic, {"src": 191, "dst": offset})
        eventually(lambda: connector.check_running() or committed(broker, topic) == offset + 1)

    apply_one(0)
    (folder := tmp_path / "restored").mkdir()
    with restored_from(rig, folder) as restored, open_connectors(restored, folder) as others:
        apply_one(1)
        connector.kill()
        assert "restored from a backup" in others.start(text).last_words()
        assert "restored from a backup" in others.start(in_another_group(text)).last_words()
        commit(broker, topic, 1)
        connector = others.start(text)
        apply_one(2)
        assert graph_of(restored, range(191, 192)).edges == {(191, dst, 0): 1 for dst in range(3)}


def test_a_forgotten_partition_goes_on_only_from_an_offset_that_is_known_to_be_right(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    name, text = f"kafka/{topic}/{topic}/0", mapping(broker.address, topic, ONLY)
    connector = connectors.start(text)

    def apply_one(offset: int) -> None:
        produce(broker, topic, {"src": 91, "dst": offset})
        eventually(lambda: connector.check_running() or committed(broker, topic) == offset + 1)

    apply_one(0)
    forget(None, rig.folder, idle_hours=0)
    forget([name], rig.folder)  # which would raise, had it gone with the idle ones
    apply_one(1)
    connector.kill()
    forget([name], rig.folder)
    commit(broker, topic, 1, "1")  # as if it had been killed before its last commit
    text = text.replace(ONLY, ONLY + 'start = "committed"')
    assert "has forgotten how far" in connectors.start(text).last_words()
    commit(broker, topic, 2)
    connector = connectors.start(text)
    apply_one(2)
    assert graph_of(rig, range(91, 92)).edges == {(91, dst, 0): 1 for dst in range(3)}


def debezium_mapping(broker: Broker, topic: str, settings: str = "") -> str:
    text = mapping(broker.address, topic, ONLY + settings, 'format="debezium"\nsrc="a"\ndst="b"')
    return text.replace("[[updates]]", "[[edges]]")


def vertices_mapping(broker: Broker, topic: str, settings: str = "", entry: str = "") -> str:
    entry = f'format="debezium"\nid="v"\nfeatures=["x"]\n{entry}'
    text = mapping(broker.address, topic, ONLY + settings, entry)
    return text.replace("[[updates]]", "[[vertices]]")


def test_another_group_may_set_features_again_but_removes_no_vertex_again(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, row = broker.new_topic(), {"v": 8700, "x": [1] * WIDTH}
    text = vertices_mapping(broker, topic, entry='on_delete = "remove_vertex"')
    produce(broker, topic, {"op": "d", "before": row}, {"op": "c", "after": row})
    await_end(1, connector := connectors.start(text))
    connector.kill()
    rig.client.add_edges([8700], [8701])
    connector = connectors.start(in_another_group(text))
    eventually(lambda: connector.process.poll() or not graph_of(rig, range(8700, 8701)).edges)
    assert graph_of(rig, range(8700, 8701)).edges == {(8700, 8701, 0): 1}
    assert "would remove their vertices again" in connector.last_words()
    await_end(
        1, connectors.start(in_another_group(in_another_group(vertices_mapping(broker, topic))))
    )


@pytest.mark.parametrize("settings", [ALL_ROWS, ""], ids=["all", "no setting"])
def test_a_vertex_that_is_updated_before_an_incremental_snapshot_brings_it_has_its_features(
    rig: Rig, broker: Broker, connectors: Connectors, settings: str
) -> None:
    topic, ids = broker.new_topic(), range(8710, 8712) if settings else range(8712, 8714)
    updated, read = ({"v": each, "x": [1] * WIDTH} for each in ids)
    update = {"op": "u", "before": updated, "after": updated | {"note": 1}}
    produce(
        broker, topic, update, {"op": "r", "after": read, "source": {"snapshot": "incremental"}}
    )
    await_end(1, connectors.start(vertices_mapping(broker, topic, settings)))
    assert graph_of(rig, ids).features == dict.fromkeys(ids, read["x"])


def test_unchanged_features_are_set_only_once_and_bad_ones_stop_nothing(
    broker: Broker, connectors: Connectors
) -> None:
    topic, good, bad = broker.new_topic(), {"v": 8714, "x": [1] * WIDTH}, {"v": 8715, "x": None}
    inserted = good | {"v": 8716}
    updates = ({"op": "u", "before": row, "after": row} for row in (good, bad, good, inserted))
    produce(broker, topic, {"op": "c", "after": inserted}, *updates)
    await_end(1, connector := connectors.start(vertices_mapping(broker, topic)))
    assert connector.updates() == 2


def from_postgres(op: str, before: dict | None, after: dict | None, lsn: int) -> dict:
    """All such changes are of one transaction."""
    source = {"connector": "postgresql", "table": "users", "sequence": f'["1","{lsn}"]', "txId": 7}
    return {"op": op, "before": before, "after": after, "source": source}


def test_a_delete_that_has_a_placeholder_for_its_id_leaves_vertex_0_alone(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, ones = broker.new_topic(), [1] * WIDTH
    for pk, vertex in (1, 0), (2, 8790):
        insert = from_postgres("c", None, {"pk": pk, "v": vertex, "x": ones}, pk)
        produce(broker, topic, insert, key=json.dumps({"pk": pk}))
    produce(broker, topic, from_postgres("d", {"pk": 2, "v": 0, "x": []}, None, 3), key='{"pk": 2}')
    connector = connectors.start(vertices_mapping(broker, topic))
    eventually(lambda: connector.process.poll() or committed(broker, topic) == 3)
    assert graph_of(rig, range(1)).features == {0: ones}
    assert "REPLICA IDENTITY FULL" in connector.last_words()


@pytest.mark.xfail(reason="journal/bugs/debezium_deletes_a_vertex_that_has_a_row.md", strict=True)
def test_a_vertex_whose_id_another_row_has_taken_keeps_that_rows_features(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, rows = broker.new_topic(), [{"v": 8791 + n, "x": [1 + n] * WIDTH} for n in range(2)]
    moved = [row | {"v": row["v"] + 1} for row in rows]
    changes = [("c", None, row) for row in rows]
    for old, new in zip(rows, moved, strict=True):
        changes += ("d", old, None), ("c", None, new)
    for lsn, (op, old, new) in enumerate(changes, 1):
        key = json.dumps({"v": (old or new)["v"]})
        produce(broker, topic, from_postgres(op, old, new, lsn), key=key)
    await_end(1, connectors.start(vertices_mapping(broker, topic)))
    assert graph_of(rig, range(8791, 8794)).features == {row["v"]: row["x"] for row in moved}


@pytest.mark.xfail(reason="journal/bugs/debezium_deletes_a_vertex_that_has_a_row.md", strict=True)
def test_a_vertex_whose_row_moves_to_another_partition_of_its_table_keeps_its_edges(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, row = broker.new_topic(), {"v": 8794, "x": [1] * WIDTH, "region": 1}
    rig.client.add_edges([8794], [8795])
    move = from_postgres("d", row, None, 1), from_postgres("c", None, row | {"region": 2}, 2)
    produce(broker, topic, *move, key='{"v": 8794}')
    text = vertices_mapping(broker, topic, entry='on_delete = "remove_vertex"')
    await_end(1, connectors.start(text))
    assert graph_of(rig, range(8794, 8795)).edges == {(8794, 8795, 0): 1}


def key_of(row: dict) -> str:
    return json.dumps({"v": row["v"], "region": row["region"]})


def give_up_key(broker: Broker, topic: str, old: dict, new: dict, lsn: int) -> None:
    """The delete and the tombstone that begin an update of a row's key."""
    producer, headers = Producer(broker.settings), {"__debezium.newkey": key_of(new)}
    for value in json.dumps(from_postgres("d", old, None, lsn)), None:
        producer.produce(topic, value, key_of(old), partition=0, headers=headers)
    assert producer.flush(60) == 0


def test_a_vertex_whose_row_gets_another_key_is_removed_only_if_its_id_changes(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, ones, twos = broker.new_topic(), [1] * WIDTH, [2] * WIDTH
    rig.client.add_edges([8796, 8797], [8799, 8799])
    for lsn, (vertex, edit) in enumerate([(8796, {"x": twos}), (8797, {"v": 8798})], 1):
        old = {"v": vertex, "x": ones, "region": 1}
        give_up_key(broker, topic, old, new := old | edit | {"region": 2}, lsn)
        produce(broker, topic, from_postgres("c", None, new, lsn), key=key_of(new))
    text = vertices_mapping(broker, topic, entry='on_delete = "remove_vertex"')
    await_end(1, connectors.start(text))
    graph = graph_of(rig, range(8796, 8799))
    assert graph.edges == {(8796, 8799, 0): 1}
    assert graph.features == {8796: twos, 8798: ones}


def test_a_deleted_vertex_is_not_brought_back_by_its_old_key_in_a_partition_that_lags(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, old = broker.new_topic(2), {"v": 8789, "x": [1] * WIDTH, "region": 1}
    new = old | {"region": 2}
    later = from_postgres("c", None, new, 2), from_postgres("d", new, None, 3)
    produce(broker, topic, *later, partition=1, key=key_of(new))
    text = vertices_mapping(broker, topic, entry='on_delete = "remove_vertex"')
    await_end(2, connector := connectors.start(text))
    produce(broker, topic, from_postgres("c", None, old, 1), key=key_of(old))
    give_up_key(broker, topic, old, new, 2)
    await_end(2, connector)
    assert not graph_of(rig, range(8789, 8790)).features


def configure(broker: Broker, topic: str, name: str, value: str) -> None:
    setting = ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("topic", topic, incremental_configs=[setting])
    broker.admin.incremental_alter_configs([resource])[resource].result()


def shorten_segments(broker: Broker, topic: str) -> None:
    """The newest is never compacted."""
    configure(broker, topic, "segment.bytes", "14")


def test_compaction_is_told_from_transactions(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic(**{"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"})
    text = debezium_mapping(broker, topic)
    producers = [Producer(broker.settings | {"transactional.id": topic + n}) for n in "01"]

    def move_edge(producer: Producer, old: int | None, new: int) -> None:
        before, after = old and {"a": 101, "b": old}, {"a": 101, "b": new}
        value = {"op": "u" if old else "c", "before": before, "after": after}
        producer.produce(topic, json.dumps(value), "the row")
        producer.flush()

    def is_compacted() -> bool:
        with closing(Consumer(broker.settings | {"group.id": "other"})) as reader:
            reader.assign([TopicPartition(topic, 0, 8)])
            return reader.poll(60).offset() > 8

    for producer in producers:
        producer.init_transactions()
    connector = connectors.start(text)
    eventually(lambda: committed(broker, topic) == 0)
    connector.kill()
    for old, new, is_kept in (None, 1, True), (1, 9, False), (1, 2, True), (2, 3, True):
        (producer := producers[is_kept]).begin_transaction()
        move_edge(producer, old, new)
        producer.commit_transaction() if is_kept else producer.abort_transaction()
    await_end(1, connector := connectors.start(text))
    connector.kill()

    shorten_segments(broker, topic)
    for old in range(3, 7):
        move_edge(Producer(broker.settings), old, old + 1)
    eventually(is_compacted)
    assert "compaction has removed records" in connectors.start(text).last_words()
    assert graph_of(rig, range(101, 102)).edges == {(101, 3, 0): 1}
    await_end(1, connectors.start(debezium_mapping(broker, topic, EARLIEST)))


def test_what_compaction_left_before_the_first_start_gives_each_row_once(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    settings = {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"}
    shorten_segments(broker, topic := broker.new_topic(**settings))
    producer = Producer(broker.settings)

    def publish(key: str, *dsts: int) -> None:
        """A row is inserted, and then updated."""
        for old, new in pairwise([None, *dsts]):
            before, after = (
                dst and {"a": 103, "b": dst, "v": 900 + dst, "x": [1] * WIDTH} for dst in (old, new)
            )
            value = {"op": "u" if old else "c", "before": before, "after": after}
            producer.produce(topic, json.dumps(value), key)
            producer.flush()

    def offsets() -> list[int]:
        config = broker.settings | {"group.id": "other", "enable.partition.eof": True}
        return [each.offset() for each in reread(config, (topic, 0), 0, 5)]

    publish("stays", 1)
    publish("moves from the same edge", 1, 2)
    publish("changes another column", 3, 3)
    publish("the newest", 4)
    eventually(lambda: offsets() == [0, 2, 4])
    text = debezium_mapping(broker, topic)
    await_end(1, connectors.start(text))
    assert graph_of(rig, range(103, 104)).edges == {(103, dst, 0): 1 for dst in range(1, 5)}
    vertices = text.replace("edges", "vertices").replace(
        'src="a"\ndst="b"', 'id="v"\nfeatures=["x"]'
    )
    await_end(1, connectors.start(in_another_group(vertices)))
    assert graph_of(rig, range(903, 904)).features == {903: [1] * WIDTH}


@pytest.mark.parametrize("last", ["updated", "deleted"])
def test_compaction_during_the_first_read_is_made_good_or_stops_it(
    rig: Rig, broker: Broker, connectors: Connectors, last: str
) -> None:
    """A bad record holds the connector between the first row and the second."""
    topic = broker.new_topic(**{"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"})
    src, producer = 104 + (last == "deleted"), Producer(broker.settings)
    rows = [{"a": src, "b": dst} for dst in range(4)]

    def publish(key: int, op: str = "", **change: dict) -> None:
        producer.produce(topic, json.dumps({"op": op} | change) if op else None, str(key))
        producer.flush()

    def has_fourth_offset() -> bool:
        config = broker.settings | {"group.id": "other", "enable.partition.eof": True}
        return bool(list(reread(config, (topic, 0), 3, 4)))

    publish(0, "c", after=rows[0])
    publish(9, "t")
    publish(1, "c", after=rows[1])
    if last == "deleted":
        publish(0, "d", before=rows[0])
        publish(0)
    else:
        publish(2, "c", after=rows[2])
    text = debezium_mapping(broker, topic)
    assert "truncation" in connectors.start(text).last_words()
    shorten_segments(broker, topic)
    publish(2, "u", before=rows[2], after=rows[2] | {"unmapped": 1})
    publish(3, "c", after=rows[3])
    eventually(lambda: not has_fourth_offset())
    connector, end = connectors.start(text, "--dead-letter", "/dev/null"), 6 + (last == "deleted")
    eventually(lambda: connector.process.poll() or committed(broker, topic) == end)
    if last == "deleted":
        assert connector.process.poll()
        assert "compaction has removed records" in connector.last_words()
    else:
        assert graph_of(rig, range(src, src + 1)).edges == {(src, dst, 0): 1 for dst in range(4)}


@pytest.mark.parametrize("has_begun", [False, True])
def test_compaction_is_noticed_after_it_has_been_turned_off(
    rig: Rig, broker: Broker, connectors: Connectors, has_begun: bool
) -> None:
    topic = broker.new_topic(**{"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"})
    text, producer = debezium_mapping(broker, topic), Producer(broker.settings)
    row, config = {"a": 106 + has_begun, "b": 1}, {"group.id": "g", "enable.partition.eof": True}
    if has_begun:
        connector = connectors.start(text)
        eventually(lambda: committed(broker, topic) == 0)
        connector.kill()
    shorten_segments(broker, topic)
    for key, op, old in ("x", "c", None), ("x", "u", row), ("y", "c", None):
        producer.produce(topic, json.dumps({"op": op, "before": old, "after": row}), key)
        producer.flush()
    eventually(lambda: not list(reread(broker.settings | config, (topic, 0), 0, 1)))
    configure(broker, topic, "cleanup.policy", "delete")
    connector = connectors.start(text)
    eventually(lambda: connector.process.poll() or committed(broker, topic) == 3)
    if has_begun:
        assert connector.process.poll()
        assert "compaction has removed records" in connector.last_words()
    else:
        assert graph_of(rig, range(106, 107)).edges == {(106, 1, 0): 2}


def test_compaction_is_noticed_by_a_process_that_was_paused_until_it_had_been_turned_off(
    broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic(**{"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"})
    text = mapping(broker.address, topic, ONLY).replace(f"= {SESSION_S * 1000}", "= 600000")
    config = broker.settings | {"group.id": "other", "enable.partition.eof": True}
    connector = connectors.start(text)
    eventually(lambda: committed(broker, topic) == 0)
    connector.process.send_signal(signal.SIGSTOP)
    time.sleep(1)  # until its fetch has been answered
    shorten_segments(broker, topic)
    for key, edge in zip("xxy", edges_from(108, 3), strict=True):
        produce(broker, topic, edge, key=key)
    eventually(lambda: not list(reread(config, (topic, 0), 0, 1)))
    configure(broker, topic, "cleanup.policy", "delete")
    connector.process.send_signal(signal.SIGCONT)
    eventually(lambda: connector.process.poll() or committed(broker, topic) == 3)
    assert connector.process.poll()
    assert "compaction has removed records" in connector.last_words()


def test_compaction_of_the_last_records_stops_it(broker: Broker, connectors: Connectors) -> None:
    """A delete gives way to its tombstone, which expires. Only aborted records come after."""
    settings = {"min.cleanable.dirty.ratio": "0", "delete.retention.ms": "1"}
    topic = broker.new_topic(**settings, **{"cleanup.policy": "compact"})
    text, row = debezium_mapping(broker, topic), {"a": 102, "b": 1}
    aborter = Producer(broker.settings | {"transactional.id": topic})

    def publish(key: str, value: dict | None) -> None:
        producer = Producer(broker.settings)
        producer.produce(topic, value and json.dumps(value), key)
        producer.flush()

    def has_expired() -> bool:
        aborter.begin_transaction()
        aborter.produce(topic, "{}", "another row")
        aborter.flush()
        aborter.abort_transaction()
        settings = {"group.id": "other", "enable.partition.eof": True}
        with closing(Consumer(broker.settings | settings)) as reader:
            reader.assign([TopicPartition(topic, 0, 2)])
            return bool(reader.poll(60).error())

    publish("kept", {"op": "c", "after": row | {"b": 2}})
    publish("the row", {"op": "c", "after": row})
    await_end(1, connector := connectors.start(text))
    connector.kill()
    shorten_segments(broker, topic)
    publish("the row", {"op": "d", "before": row})
    publish("the row", None)
    aborter.init_transactions()
    eventually(has_expired)
    assert "compaction has removed records" in connectors.start(text).last_words()


def test_what_debezium_publishes_again_is_applied_once(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    changes = [change("c", dst, commit=dst, place=dst + 1, src=111) for dst in range(1, 7)]
    produce(broker, topic, *changes[:4], changes[1])
    await_end(1, connector := connectors.start(debezium_mapping(broker, topic)))
    connector.kill()  # in the middle of the repeats
    produce(broker, topic, *changes[2:])
    await_end(1, connectors.start(debezium_mapping(broker, topic)))
    assert graph_of(rig, range(111, 112)).edges == {(111, dst, 0): 1 for dst in range(1, 7)}


def test_an_incremental_snapshot_is_looked_up_in_the_topic_while_that_is_whole(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, producer = broker.new_topic(), Producer(broker.settings)

    def publish(*values: bytes) -> None:
        for value in values:
            producer.produce(topic, value, str(json.loads(value)["after"]))
        producer.flush()

    def trim(offset: int) -> None:
        [deletion] = broker.admin.delete_records([TopicPartition(topic, 0, offset)]).values()
        deletion.result()

    publish(*(change("c", dst, dst, dst, src=171) for dst in (1, 2)))
    trim(1)  # which the graph never had
    publish(*(incremental(dst, 5, src=171) for dst in (1, 2, 3, 3)))
    await_end(1, connector := connectors.start(text := debezium_mapping(broker, topic)))
    connector.kill()
    assert graph_of(rig, range(171, 172)).edges == {(171, dst, 0): 1 for dst in (1, 2, 3)}
    trim(2)
    publish(*(incremental(dst, 6, src=171) for dst in (3, 4)))
    assert "may be from a second snapshot" in connectors.start(text).last_words()
    await_end(1, connectors.start(debezium_mapping(broker, topic, f'apply_again = "{topic}"')))
    assert graph_of(rig, range(171, 172)).edges == {(171, dst, 0): 1 for dst in (1, 2, 3, 4)}


@pytest.mark.parametrize(
    ("src", "snapshot", "key", "origin", "is_added"),
    [
        pytest.param(121, "incremental", "row", 0, True, id="to the added partition"),
        pytest.param(122, "incremental", "row", 1, True, id="to an old partition"),
        pytest.param(123, "true", "row", 0, True, id="an ordinary snapshot"),
        pytest.param(124, "incremental", None, 0, False, id="without a key"),
        pytest.param(125, "incremental", "row", 0, False, id="before the first start"),
        pytest.param(135, "true", "row", 0, False, id="an ordinary one, before the first start"),
    ],
)
def test_a_snapshot_does_not_double_a_row_that_has_moved_to_another_partition(
    rig: Rig,
    broker: Broker,
    connectors: Connectors,
    src: int,
    snapshot: str,
    key: str | None,
    origin: int,
    is_added: bool,
) -> None:
    text = debezium_mapping(broker, topic := broker.new_topic())
    if is_added:
        connector = connectors.start(text)
        eventually(lambda: committed(broker, topic) == 0)
        connector.kill()
    add_second_partition(broker, topic)
    produce(broker, topic, change("c", 1, 1, 1, src), partition=origin, key=key)
    connector = connectors.start(text)
    eventually(lambda: committed(broker, topic, origin) == 1)
    row = change("r", 1, 5, 5, src, snapshot=snapshot)
    produce(broker, topic, row, partition=1 - origin, key=key)
    eventually(lambda: connector.process.poll() or committed(broker, topic, 1 - origin) == 1)
    assert graph_of(rig, range(src, src + 1)).edges == {(src, 1, 0): 1}
    assert "may be from a second snapshot" in connector.last_words()


@pytest.mark.parametrize(("src", "snapshot"), [(136, "true"), (137, "incremental")])
def test_a_row_that_moves_to_another_partition_after_its_snapshot_stops_nothing(
    rig: Rig, broker: Broker, connectors: Connectors, src: int, snapshot: str
) -> None:
    topic = broker.new_topic(2)
    produce(broker, topic, change("r", 1, 5, 5, src, snapshot=snapshot), key="moves")
    produce(broker, topic, change("r", 2, 5, 5, src, snapshot=snapshot), key="new", partition=1)
    produce(broker, topic, overtaking(src, 1, 1, 6), key="moves", partition=1)
    await_end(2, connectors.start(debezium_mapping(broker, topic)))
    assert graph_of(rig, range(src, src + 1)).edges == {(src, 1, 0): 1, (src, 2, 0): 1}


def overtaking(src: int, old: int, new: int | None, place: int) -> dict:
    """An update of a column that is not mapped, and perhaps of one that is. Or else a delete."""
    envelope = json.loads(change("u" if new else "d", old, place, place, src))
    row = envelope["after"]
    return envelope | {"before": row, "after": new and row | {"b": new, "note": 1}}


@pytest.mark.parametrize("restarts", [False, True])
def test_a_change_to_a_row_that_an_incremental_snapshot_has_yet_to_reach_loses_no_edge(
    rig: Rig, broker: Broker, connectors: Connectors, restarts: bool
) -> None:
    src, text = 126 + restarts, debezium_mapping(broker, topic := broker.new_topic(), ALL_ROWS)
    produce(broker, topic, overtaking(src, 3, 3, 2), key="left out of the first chunk")
    produce(broker, topic, overtaking(src, 4, 4, 3), key="in the first chunk")
    produce(broker, topic, overtaking(src, 5, 5, 4), overtaking(src, 5, None, 5), key="gone")
    produce(broker, topic, incremental(1, 6, src), key="first")
    if restarts:
        await_end(1, connector := connectors.start(text))
        connector.kill()
    produce(broker, topic, overtaking(src, 1, None, 7), key="has the first one's edge")
    produce(broker, topic, incremental(4, 8, src), key="in the first chunk")
    produce(broker, topic, overtaking(src, 2, 2, 9), key="left out of a later chunk")
    produce(broker, topic, overtaking(src, 1, 6, 10), incremental(6, 11, src), key="moves")
    produce(broker, topic, incremental(7, 12, src), overtaking(src, 7, None, 13), key="reached")
    await_end(1, connectors.start(text))
    expected = {(src, dst, 0): 1 for dst in (1, 2, 3, 4, 6)}
    assert graph_of(rig, range(src, src + 1)).edges == expected


def test_an_edge_that_was_taken_before_an_incremental_snapshot_began_stops_it(
    broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    produce(broker, topic, change("c", 1, 1, 1, 128), key="first")
    produce(broker, topic, overtaking(128, 1, None, 2), key="has the first one's edge")
    produce(broker, topic, incremental(2, 3, 128), key="third")
    connector = connectors.start(debezium_mapping(broker, topic))
    eventually(lambda: connector.process.poll() or committed(broker, topic) == 3)
    assert connector.process.poll()
    assert "The graph may lack edges" in connector.last_words()


def await_stop(connector: Connector, broker: Broker, topic: str, *ends: int) -> str:
    """Its last words. This fails as soon as it has got to those ends of its partitions instead."""

    def has_passed() -> bool:
        return all(committed(broker, topic, number) == end for number, end in enumerate(ends))

    eventually(lambda: connector.process.poll() or has_passed())
    assert connector.process.poll()
    return connector.last_words()


def test_a_partition_that_an_incremental_snapshot_has_yet_to_reach_takes_no_edge_from_another(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    connector = connectors.start(debezium_mapping(broker, topic := broker.new_topic(2)))
    produce(broker, topic, incremental(1, 5, 129), key="first")
    eventually(lambda: committed(broker, topic) == 1)
    produce(broker, topic, overtaking(129, 1, None, 6), key="second", partition=1)
    assert 'give backfill = "all"' in await_stop(connector, broker, topic, 1, 1)
    await_end(2, connectors.start(debezium_mapping(broker, topic, ALL_ROWS)))
    assert graph_of(rig, range(129, 130)).edges == {(129, 1, 0): 1}


def test_a_row_that_was_left_out_is_added_by_a_process_that_gets_no_row_of_the_snapshot(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    text = debezium_mapping(broker, topic := broker.new_topic(2), ALL_ROWS)
    pair = [connectors.start(text.replace('"only"', f'"{name}"')) for name in "ab"]
    eventually(lambda: all(len(lag(each)) == 1 for each in pair))
    produce(broker, topic, overtaking(138, 2, 2, 4), key="left out", partition=1)
    eventually(lambda: committed(broker, topic, 1) == 1)
    produce(broker, topic, incremental(1, 5, 138), key="first")
    eventually(lambda: graph_of(rig, range(138, 139)).edges == {(138, 1, 0): 1, (138, 2, 0): 1})


@pytest.mark.parametrize(("src", "made_ms"), [(139, 40), (140, 60)], ids=["before", "after"])
def test_an_edge_that_was_taken_from_another_partition_before_a_snapshot_began_stops_it(
    rig: Rig, broker: Broker, connectors: Connectors, src: int, made_ms: int
) -> None:
    """The delete is made at 50 ms. A row with its edge that is made after it has lost nothing."""
    connector = connectors.start(debezium_mapping(broker, topic := broker.new_topic(2)))
    eventually(lambda: committed(broker, topic) == committed(broker, topic, 1) == 0)
    records = [change("c", 1, 1, 1, src, ts_ms=made_ms), overtaking(src, 1, None, 2)]
    for number in (0, 1) if made_ms < 50 else (1, 0):
        produce(broker, topic, records[number], key=f"row {number}", partition=number)
        eventually(lambda number=number: committed(broker, topic, number) == 1)
    produce(broker, topic, incremental(2, 3, src), key="third", partition=1)
    if made_ms < 50:
        assert "The graph may lack edges" in await_stop(connector, broker, topic, 1, 2)
    else:
        eventually(lambda: connector.check_running() or committed(broker, topic, 1) == 2)
        assert graph_of(rig, range(src, src + 1)).edges == {(src, 1, 0): 1, (src, 2, 0): 1}


@contextmanager
def read_by_another_member(broker: Broker, destination: Destination, key: Key) -> Iterator[Stream]:
    """It has all that waits in a partition. It joins no group, so nothing is rebalanced."""
    topic = key[0]
    config = broker.settings | {"group.id": topic, "enable.partition.eof": True}
    topics = Topics(config, [topic], lambda: None)
    with closing(GapReader(config)) as gaps:
        moved = MovedKeys(topics, config)
        group = Group(topic, destination, topics, gaps, moved, config, False, False, False, "all")
        entry = Edges(topic=topic, format="debezium", src="a", dst="b")
        partition = Partition(group, TopicPartition(*key), [entry])
        first = partition.begin()
        partition.settle()
        for record in reread(config, key, first, topics.end(key)):
            partition.add(record)
        yield partition.stream


def apply_as_another_member(broker: Broker, destination: Destination, key: Key) -> None:
    """As one batch."""
    with read_by_another_member(broker, destination, key) as stream:
        stream.flush(even_if_empty=True)
        stream.wait()


@pytest.mark.parametrize("owed", [0, 1])
def test_a_zombie_that_wakes_after_its_successor_has_taken_a_turn_loses_no_row(
    rig: Rig, broker: Broker, owed: int
) -> None:
    """It was paused just after it had heard that no table was being filled."""
    topic, src = broker.new_topic(2), 8740 + owed
    connection = connected(access(rig.folder, None, None), Role.WRITE)
    with open_destination(connection, Options(batch_rows=100)) as destination:
        if owed:
            produce(broker, topic, overtaking(src, 3, 3, 1), key="owed", partition=1)
            apply_as_another_member(broker, destination, (topic, 1))
        produce(broker, topic, overtaking(src, 2, 2, 2), key="left out", partition=1)
        with read_by_another_member(broker, destination, (topic, 1)) as zombie:
            zombie.check_source()
            zombie.check_source = lambda: None
            produce(broker, topic, incremental(1, 5, src), key="first")
            with pytest.raises(News):
                apply_as_another_member(broker, destination, (topic, 0))
            with read_by_another_member(broker, destination, (topic, 1)), suppress(Overtaken):
                zombie.flush(even_if_empty=True)
                zombie.wait()
        for number in range(2):
            apply_as_another_member(broker, destination, (topic, number))
    expected = {(src, dst, 0): 1 for dst in range(1, 3 + owed)}
    assert graph_of(rig, range(src, src + 1)).edges == expected


def test_an_edge_that_another_member_adds_after_a_snapshot_has_begun_was_not_taken_before_it(
    rig: Rig, broker: Broker, tmp_path: Path
) -> None:
    """It is added while this member, which applied a delete of that edge, joins its group again."""
    topic, src, path = broker.new_topic(2), 148, tmp_path / "mapping.toml"
    text = debezium_mapping(broker, topic, ALL_ROWS)
    path.write_text(text.replace(f"= {SESSION_S * 1000}", "= 600000"))
    connection = connected(access(rig.folder, None, None), Role.WRITE)
    with open_destination(connection, Options(batch_rows=100)) as destination:
        for dst in 1, 2:  # so that the first is not in the partition's last batch
            produce(broker, topic, overtaking(src, dst, None, dst), key=f"old {dst}", partition=1)
            apply_as_another_member(broker, destination, (topic, 1))
        produce(broker, topic, incremental(3, 3, src), key="first")
        source = KafkaSource(read_mapping(path), destination)
        with pytest.raises(News):
            source.follow()
        produce(broker, topic, change("c", 1, 4, 4, src, ts_ms=60), key="made again")
        apply_as_another_member(broker, destination, (topic, 0))
        produce(broker, topic, b"the only way to end it", partition=1)
        with pytest.raises(BadRecord):
            source.follow()
    assert graph_of(rig, range(src, src + 1)).edges == {(src, 1, 0): 1, (src, 3, 0): 1}


@pytest.mark.xfail(strict=True, reason="journal/bugs/debezium_change_overtakes_a_backfill.md")
def test_an_edge_that_is_made_again_before_a_snapshot_may_overtake_its_delete(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    connector = connectors.start(debezium_mapping(broker, topic := broker.new_topic(2), ALL_ROWS))
    eventually(lambda: committed(broker, topic) == committed(broker, topic, 1) == 0)
    produce(broker, topic, change("c", 1, 2, 2, 147, ts_ms=60), key="made again")
    eventually(lambda: committed(broker, topic) == 1)
    produce(broker, topic, overtaking(147, 1, None, 1), key="deleted", partition=1)
    produce(broker, topic, incremental(2, 3, 147), key="third", partition=1)
    eventually(lambda: connector.process.poll() or committed(broker, topic, 1) == 2)
    assert connector.process.poll() or (147, 1, 0) in graph_of(rig, range(147, 148)).edges


@pytest.mark.parametrize(("src", "first_has_source"), [(141, True), (142, False)])
def test_a_change_without_a_source_that_overtakes_a_snapshot_loses_no_edge(
    rig: Rig, broker: Broker, connectors: Connectors, src: int, first_has_source: bool
) -> None:
    """The second row has the first one's edge. Debezium leaves the third out of its chunk."""
    topic, row = broker.new_topic(), {"a": src, "b": 2}
    first = incremental(1, 5, src) if first_has_source else {"op": "r", "after": row | {"b": 1}}
    produce(broker, topic, first, key="first")
    produce(broker, topic, {"op": "d", "before": row | {"b": 1}}, key="second")
    produce(broker, topic, {"op": "u", "before": row, "after": row | {"note": 1}}, key="third")
    connector = connectors.start(debezium_mapping(broker, topic))
    assert 'give backfill = "all"' in await_stop(connector, broker, topic, 3)
    await_end(1, connectors.start(debezium_mapping(broker, topic, ALL_ROWS)))
    assert graph_of(rig, range(src, src + 1)).edges == {(src, 1, 0): 1, (src, 2, 0): 1}


def test_an_ordinary_snapshot_without_a_source_needs_no_setting(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, row = broker.new_topic(2), {"a": 143, "b": 1}
    produce(broker, topic, *[{"op": "r", "after": row}] * 3, key="of three equal rows")
    produce(broker, topic, *[{"op": "d", "before": row}] * 2, None, key="of three equal rows")
    produce(broker, topic, {"op": "c", "after": row}, key="new", partition=1)
    produce(broker, topic, {"op": "u", "before": row, "after": row}, key="new", partition=1)
    await_end(2, connectors.start(debezium_mapping(broker, topic)))
    assert graph_of(rig, range(143, 144)).edges == {(143, 1, 0): 2}


@pytest.mark.parametrize(("src", "applies_again"), [(144, False), (145, True)])
def test_rows_that_were_updated_before_a_snapshot_are_added_once_if_its_first_is_among_them(
    rig: Rig, broker: Broker, connectors: Connectors, src: int, applies_again: bool
) -> None:
    topic = broker.new_topic()
    produce(broker, topic, overtaking(src, 2, 2, 1), key="left out")
    produce(broker, topic, overtaking(src, 1, 1, 2), incremental(1, 5, src), key="first")
    settings = ALL_ROWS + f'apply_again = "{topic}"' * applies_again
    await_end(1, connectors.start(debezium_mapping(broker, topic, settings)))
    assert graph_of(rig, range(src, src + 1)).edges == {(src, 1, 0): 1, (src, 2, 0): 1}


def test_rows_are_neither_skipped_nor_doubled_when_the_setting_changes(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, src = broker.new_topic(), 146

    def follow(setting: str) -> None:
        connector = connectors.start(debezium_mapping(broker, topic, f'backfill = "{setting}"'))
        await_end(1, connector)
        connector.kill()

    produce(broker, topic, incremental(1, 1, src), key="first")
    produce(broker, topic, overtaking(src, 2, 2, 2), key="counts as an insert")
    follow("all")
    produce(broker, topic, incremental(2, 3, src), key="counts as an insert")
    produce(broker, topic, overtaking(src, 3, 3, 4), key="does not")
    follow("some")
    produce(broker, topic, incremental(3, 5, src), key="does not")
    follow("all")
    assert graph_of(rig, range(src, src + 1)).edges == {(src, dst, 0): 1 for dst in (1, 2, 3)}


@pytest.mark.xfail(strict=True, reason="journal/bugs/debezium_change_overtakes_a_backfill.md")
def test_a_row_that_is_left_out_of_a_snapshot_of_some_rows_is_added(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    produce(broker, topic, incremental(1, 5, 150), key="first")
    produce(broker, topic, overtaking(150, 2, 2, 6), key="left out")
    await_end(1, connectors.start(debezium_mapping(broker, topic, 'backfill = "some"')))
    assert graph_of(rig, range(150, 151)).edges == {(150, 1, 0): 1, (150, 2, 0): 1}


@pytest.mark.parametrize(
    ("src", "order", "new", "answer", "dsts"),
    [
        pytest.param(130, 1, 1, "all", [1, 1], id="updated"),
        pytest.param(131, -1, 1, "all", [1, 1], id="updated before the first row"),
        pytest.param(132, 1, None, "all", [1], id="deleted"),
        pytest.param(133, 1, 1, "some", [1], id="the graph had it"),
    ],
)
def test_it_stops_until_it_is_told_whether_the_graph_had_a_row_that_no_snapshot_has_brought(
    rig: Rig,
    broker: Broker,
    connectors: Connectors,
    src: int,
    order: int,
    new: int | None,
    answer: str,
    dsts: list[int],
) -> None:
    topic = broker.new_topic()
    records = [("first", incremental(1, 5, src)), ("second", overtaking(src, 1, new, 6))][::order]
    for key, value in records:
        produce(broker, topic, value, key=key)
    connector = connectors.start(debezium_mapping(broker, topic))
    eventually(lambda: connector.process.poll() or committed(broker, topic) == 2)
    assert connector.process.poll()
    assert "offset 1: a row has changed before an incremental snapshot" in connector.last_words()
    await_end(1, connectors.start(debezium_mapping(broker, topic, f'backfill = "{answer}"')))
    assert graph_of(rig, range(src, src + 1)).edges == Counter((src, dst, 0) for dst in dsts)


def test_changes_that_overtake_an_incremental_snapshot_harmlessly_need_no_setting(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    insert, delete = change("c", 6, 1, 1, 134), overtaking(134, 6, None, 2)
    produce(broker, topic, insert, delete, delete, key="its delete is repeated")
    produce(broker, topic, overtaking(134, 1, None, 3), key="deleted early")
    produce(broker, topic, incremental(2, 4, 134), overtaking(134, 2, 2, 5), key="reached")
    produce(broker, topic, overtaking(134, 3, 4, 6), incremental(4, 7, 134), key="moves")
    produce(broker, topic, overtaking(134, 5, None, 8), key="deleted")
    await_end(1, connectors.start(debezium_mapping(broker, topic)))
    assert graph_of(rig, range(134, 135)).edges == {(134, 2, 0): 1, (134, 4, 0): 1}


def test_repeats_from_mysql_are_known_to_a_process_that_did_not_see_the_first(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    """Their places alone would not tell: the new server's log is ahead of the old one's."""
    topic = broker.new_topic()

    def publish(dsts: range, file: int) -> Connector:
        changes = (mysql(dst, 10 * dst, file=file, src=112, gtid=f"a:{dst}") for dst in dsts)
        produce(broker, topic, *changes)
        await_end(1, connector := connectors.start(debezium_mapping(broker, topic)))
        return connector

    publish(range(1, 5), file=3).kill()
    publish(range(2, 7), file=8)
    assert graph_of(rig, range(112, 113)).edges == {(112, dst, 0): 1 for dst in range(1, 7)}


def test_repeats_without_an_order_are_searched_for_in_the_topic(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    """They go back further than is remembered, to just after where retention has trimmed it."""
    topic = broker.new_topic()
    changes = [vitess(n % 2, n, src=113, ts_ms=1000 * n) for n in range(21_000)]
    produce(broker, topic, *changes)
    connector = connectors.start(debezium_mapping(broker, topic))
    eventually(lambda: connector.updates() == len(changes))
    [deletion] = broker.admin.delete_records([TopicPartition(topic, 0, 100)]).values()
    deletion.result()
    lagging = vitess(2, 500, src=113, ts_ms=500_000)
    produce(broker, topic, *changes[100:103], lagging, changes[5])
    assert "offset 21004: it may be a repeat of one that the topic no" in connector.last_words()
    expected = {(113, 0, 0): 10_500, (113, 1, 0): 10_500, (113, 2, 0): 1}
    assert graph_of(rig, range(113, 114)).edges == expected


@needs_one_broker
def test_a_restarted_connector_goes_on_however_long_its_partition_takes_to_read_again(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    """One record that is slow to fetch stands for millions. Such a snapshot may be incremental."""
    topic, src, slow = broker.new_topic(), 7770, "slow to fetch"
    for key, dst in (slow, 1), ("deleted", 2):
        produce(broker, topic, {"op": "r", "after": {"a": src, "b": dst}}, key=key)
    await_end(1, first := connectors.start(text := debezium_mapping(broker, topic)))
    first.kill()
    produce(broker, topic, {"op": "d", "before": {"a": src, "b": 2}}, key="deleted")
    with open_proxy(broker.address) as proxy:
        proxy.delays_s[slow.encode()] = SESSION_S * 2 / 3  # each pass fetches it twice
        second = connectors.start(text.replace(broker.address, proxy.address))
        eventually(lambda: second.updates() or second.output().count("joining the group again") > 1)
        assert second.updates(), second.output()
    assert graph_of(rig, range(src, src + 1)).edges == {(src, 1, 0): 1}


@needs_one_broker
@pytest.mark.parametrize(("src", "strategy"), [(7771, "range"), (7772, "cooperative-sticky")])
def test_a_member_that_is_reading_a_partition_again_takes_part_in_a_rebalance(
    rig: Rig, broker: Broker, connectors: Connectors, src: int, strategy: str
) -> None:
    """Its reading cannot end until it has. No member is ever timed out."""
    topic, slow = broker.new_topic(2), b"slow to fetch"
    text = debezium_mapping(broker, topic, f'partition.assignment.strategy = "{strategy}"')
    text = text.replace(f"= {SESSION_S * 1000}", "= 600000")
    rows = [{"a": src, "b": dst} for dst in range(6)]

    def publish(op: str, dst: int) -> None:
        change = {"op": op, "before" if op == "d" else "after": rows[dst]}
        produce(broker, topic, change, partition=dst % 2, key=f"{slow if dst < 2 else ''} {dst}")

    for dst in range(4):
        publish("r", dst)
    await_end(2, first := connectors.start(text))
    first.kill()
    with open_proxy(broker.address) as proxy:
        proxy.withholds = slow
        await_end(2, reading := connectors.start(text.replace(broker.address, proxy.address)))
        for op, dst in ("d", 2), ("d", 3), ("c", 4), ("c", 5):
            publish(op, dst)
        eventually(lambda: proxy.withheld)
        other = connectors.start(text.replace('"only"', '"other"'))
        eventually(lambda: other.updates() == 2)
        proxy.withholds = None
        eventually(lambda: reading.updates() == 2)
    assert graph_of(rig, range(src, src + 1)).edges == {(src, dst, 0): 1 for dst in (0, 1, 4, 5)}


@needs_one_broker
@pytest.mark.parametrize(("src", "strategy"), [(7773, "range"), (7774, "cooperative-sticky")])
@pytest.mark.parametrize("is_running", [False, True])
def test_a_partition_without_a_leader_holds_up_no_other(
    rig: Rig, broker: Broker, connectors: Connectors, src: int, strategy: str, is_running: bool
) -> None:
    """One that is running loses the leader while it checks the topic, before a batch."""
    topic, src = broker.new_topic(2), src + 2 * is_running
    settings = f"""{ONLY}partition.assignment.strategy = "{strategy}"
        topic.metadata.refresh.interval.ms = 200"""
    first, *later = edges_from(src, 3)
    with open_proxy(broker.address) as proxy, ExitStack() as outage:
        text = mapping(proxy.address, topic, settings)
        if is_running:
            connector = connectors.start(text)
            produce(broker, topic, first, partition=1, key="is fetched again")
            eventually(lambda: connector.updates() == 1)
            proxy.withholds = b"is fetched again"
        produce(broker, topic, *[later[0]] if is_running else [first, later[0]], partition=1)
        eventually(lambda: proxy.withheld or not is_running)
        outage.enter_context(proxy.without_leader(1))
        connector = connector if is_running else connectors.start(text)
        produce(broker, topic, later[1])
        eventually(lambda: connector.check_running() or committed(broker, topic) == 1)
        assert f"{topic}[1] has no leader" in connector.output()
        proxy.withholds = None
        outage.close()
        eventually(lambda: connector.check_running() or committed(broker, topic, 1) == 2)
    assert graph_of(rig, range(src, src + 1)).edges == {(src, dst, 0): 1 for dst in range(3)}

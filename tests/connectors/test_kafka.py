"""`graphtide ingest --follow` between a running broker and a real cluster."""

import json
import random
import re
import secrets
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from itertools import pairwise
from pathlib import Path

import msgspec
import psutil
import pyarrow as pa
import pytest
from confluent_kafka import Consumer, Message, Producer, TopicPartition, murmur2
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions

from graphtide.cli.options import access, connected
from graphtide.cli.writers import forget
from graphtide.connectors.debezium_settings import section
from graphtide.connectors.follow import FollowOptions, open_destination
from graphtide.connectors.kafka.compaction import GapReader
from graphtide.connectors.kafka.earlier_records import reread
from graphtide.connectors.kafka.memo import from_metadata
from graphtide.connectors.kafka.samples import RecordSample
from graphtide.connectors.kafka.topics import Key, Topics
from graphtide.connectors.streams import OffsetBookmark
from graphtide.gateway import arrow_streams
from graphtide.log.messages import checksum
from graphtide.log.named_writers import move_bookmark
from graphtide.protocol.tokens import Role
from graphtide.system.certificates import host_identity, new_admin_token
from graphtide.system.tls import certificate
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
    ZOMBIE,
    Connector,
    Connectors,
    Graph,
    await_progress,
    dead_letters,
    graph_of,
    open_connectors,
    restart_cluster,
    restored_from,
)
from tests.e2e.rig import WIDTH, Rig, open_rig

PARTITIONS = 4
KILLS = 4
SESSION_S = 6  # the least that a broker allows by default
ONLY = 'group.instance.id = "only"\n'
EARLIEST = 'auto.offset.reset = "earliest"\n'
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
        {section()}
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
            mapping(broker.address, topic, 'client.id = "zombie"'), "--rate", 300, script=ZOMBIE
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
        key = ["fan"]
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
    changes = [{"op": "c", "after": old}, {"payload": {"op": "u", "before": old, "after": new}}]
    produce(broker, follows, *changes, key='{"fan": 4}')
    no_edge = {"op": "c", "after": {"fan": 9, "star": None}}
    produce(broker, follows, no_edge, None, key='{"fan": 9}')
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

    def follow_once_trimmed(offset: int, accepted: int = 0) -> Connector:
        [deletion] = broker.admin.delete_records([TopicPartition(topic, 0, offset)]).values()
        deletion.result()
        settings = f'{ONLY}{EARLIEST}accept_loss = "{topic}/0/{accepted}"'
        return connectors.start(mapping(broker.address, topic, settings))

    produce(broker, topic, edge)
    assert f'accept_loss = "{topic}/0/0 ' in follow_once_trimmed(1, accepted=9).last_words()
    for trimmed in 1, 3:  # before it ever ran, and then all of its last batch
        produce(broker, topic, edge, edge)
        connector = follow_once_trimmed(trimmed)
        await_end(1, connector)
        assert connector.updates() == 2
        connector.kill()
    produce(broker, topic, edge, edge)
    assert f"{topic}[0] no longer has offset 5" in follow_once_trimmed(6).last_words()


def test_a_group_that_has_read_into_another_cluster_is_refused_unless_that_is_meant(
    broker: Broker, connectors: Connectors
) -> None:
    """As after `up --graph`, which has the graph but no bookmarks."""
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


@pytest.mark.parametrize(("leader", "first_id"), [("first", 5000), ("second", 5200)])
def test_a_named_member_that_died_in_an_outage_has_its_partitions_back_at_once(
    rig: Rig, broker: Broker, connectors: Connectors, leader: str, first_id: int
) -> None:
    """Its session outlasts the test, so only its name can give them back.

    The members join one after the other. If a join comes just as another completes, the test
    broker forgets that other, and both wait out `max.poll.interval.ms`.
    """
    topic, ids = broker.new_topic(PARTITIONS), range(first_id, first_id + 200)

    def start(name: str) -> Connector:
        text = mapping(broker.address, topic, f'group.instance.id = "{name}"')
        return connectors.start(text.replace(f"= {SESSION_S * 1000}", "= 600000"))

    with streaming(broker, topic, ids) as expected:
        leading = start(leader)
        eventually(lambda: len(lag(leading)) == PARTITIONS)
        first, second = (leading if name == leader else start(name) for name in ("first", "second"))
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
def test_a_topic_whose_id_changes_is_followed_further_only_as_another_source(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    produce(broker, topic, *edges_from(61, 2))
    await_end(1, connector := connectors.start(text := mapping(broker.address, topic, ONLY)))
    broker.ids[topic] = bytes(range(1, 17))
    produce(broker, topic, *edges_from(61, 3))
    assert REMADE in connector.last_words()
    assert REMADE in connectors.start(in_another_group(text)).last_words()
    refusal = connectors.start(in_another_group(text) + 'alias = "again"').last_words()
    assert "beside = [" in refusal and f'"kafka/{topic}"' in refusal
    assert graph_of(rig, range(61, 62)).edges.total() == 2


@needs_one_broker
def test_a_remade_topic_is_refused_by_a_process_that_would_get_only_its_new_partition(
    broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic(name=secrets.token_hex(124))  # nearly as long as Kafka allows
    produce(broker, topic, *edges_from(62, 1))
    await_end(1, old := connectors.start(text := mapping(broker.address, topic)))
    old.kill()
    add_second_partition(broker, topic)
    broker.ids[topic] = bytes(range(1, 17))
    connector = connectors.start(in_another_group(text))
    assert REMADE in connector.last_words() and "following" not in connector.output()


@needs_one_broker
def test_a_broker_without_ids_is_refused(broker: Broker, connectors: Connectors) -> None:
    text = mapping(broker.settings["bootstrap.servers"], broker.new_topic())
    assert "Kafka 2.8 or later" in connectors.start(text).last_words()


@needs_one_broker
def test_a_topic_that_keeps_its_id_but_has_lost_applied_records_is_not_followed_further(
    broker: Broker, connectors: Connectors
) -> None:
    """As when its broker is put back to an older disk, and then takes more records."""
    topic = broker.new_topic()
    produce(broker, topic, *edges_from(174, 2))
    await_end(1, connector := connectors.start(text := mapping(broker.address, topic, ONLY)))
    connector.kill()
    same_id = broker.ids[topic]
    broker.admin.delete_topics([topic])[topic].result()
    produce(broker, broker.new_topic(name=topic), *edges_from(174, 1), *edges_from(175, 2))
    broker.ids[topic] = same_id
    assert REMADE in await_stop(connectors.start(text), broker, topic, 3)


def test_a_fetch_that_fails_once_is_no_sign_that_a_record_was_replaced(broker: Broker) -> None:
    class Unlucky(GapReader):
        """A fetch that is to fail goes beyond the end, which gives an error of the library's."""

        fails_next = False

        def fetch(self, key: Key, first: int) -> Message:
            first, self.fails_next = 1000 if self.fails_next else first, False
            return super().fetch(key, first)

    produce(broker, topic := broker.new_topic(), 1, 2)
    with closing(Unlucky(broker.settings | {"group.id": topic})) as reader:
        sample = RecordSample.of(reader.fetch((topic, 0), 1))
        assert sample._replace(digest=sample.digest ^ 1).is_replaced(reader, (topic, 0), 2)
        reader.fails_next = True
        assert not sample.is_replaced(reader, (topic, 0), 2)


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


def last_commit(broker: Broker, topic: str, partition: int = 0) -> TopicPartition:
    with closing(Consumer(broker.settings | {"group.id": topic})) as group:
        return group.committed([TopicPartition(topic, partition)])[0]


def committed(broker: Broker, topic: str, partition: int = 0) -> int:
    return last_commit(broker, topic, partition).offset


def commit(broker: Broker, topic: str, offset: int, *metadata: str) -> None:
    broker.expire(topic, "graphtide")
    with closing(Consumer(broker.settings | {"group.id": topic})) as group:
        group.commit(offsets=[TopicPartition(topic, 0, offset, *metadata)], asynchronous=False)


def in_another_group(text: str) -> str:
    return text.replace('group.id = "', 'group.id = "new-')


def set_offset(broker: Broker, group: str, topic: str, offset: int) -> None:
    broker.expire(group, "graphtide")
    with closing(Consumer(broker.settings | {"group.id": group})) as member:
        member.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)


def test_a_forgotten_partition_goes_on_only_from_an_offset_that_is_known_to_be_right(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    name, text = f"kafka/{topic}/0", mapping(broker.address, topic, ONLY)
    connector = connectors.start(text)

    def apply_one(offset: int) -> None:
        produce(broker, topic, {"src": 91, "dst": offset})
        eventually(lambda: connector.check_running() or committed(broker, topic) == offset + 1)

    apply_one(0)
    first_bookmark = last_commit(broker, topic).metadata
    assert from_metadata(first_bookmark)
    forget(None, rig.folder, idle_hours=0)
    forget([name], rig.folder)  # which would raise, had it gone with the idle ones
    apply_one(1)
    connector.kill()
    forget([name], rig.folder)
    broker.expire(topic, "graphtide")
    as_edges = text.replace("[[updates]]", '[[edges]]\nsrc = "dst"\ndst = "src"')
    assert "is not the one with which" in connectors.start(as_edges).last_words()
    commit(broker, topic, 1, first_bookmark)  # as if it had been killed before its last commit
    text = text.replace(ONLY, ONLY + 'start = "committed"')
    assert "has forgotten how far" in connectors.start(text).last_words()
    commit(broker, topic, 2)
    connector = connectors.start(text)
    apply_one(2)
    connector.kill()
    for names in [name, f"source/kafka/{topic}"], [name]:
        forget(names, rig.folder, erase=True)
    anew = in_another_group(mapping(broker.address, topic))
    assert "has forgotten how far" in connectors.start(anew).last_words()
    assert graph_of(rig, range(91, 92)).edges == {(91, dst, 0): 1 for dst in range(3)}


def debezium_mapping(broker: Broker, topic: str, settings: str = "") -> str:
    """For `publish_rows`, which sends no inserts."""
    entry = 'format="debezium"\nkey=["pk"]\nsrc="a"\ndst="b"\n'
    text = mapping(broker.address, topic, ONLY + settings, entry)
    return text.replace("[[updates]]", "[[edges]]").replace('"initial"', '"no_data"')


def vertices_mapping(broker: Broker, topic: str, settings: str = "") -> str:
    entry = 'format="debezium"\nid="pk"\nfeatures=["x"]\n'
    text = mapping(broker.address, topic, ONLY + settings, entry)
    return text.replace("[[updates]]", "[[vertices]]")


def key_of(pk: object) -> str:
    return json.dumps({"pk": pk})


def publish_rows(broker: Broker, topic: str, *changes: tuple[object, dict | None]) -> None:
    """Each is a key, and its new row or None, to the partition that Debezium would choose."""
    producer = Producer(broker.settings | {"partitioner": "murmur2"})
    for pk, row in changes:
        producer.produce(topic, json.dumps({"op": "u" if row else "d", "after": row}), key_of(pk))
    assert producer.flush(60) == 0


def test_debeziums_edges_survive_kills_repeats_an_outage_and_the_loss_of_their_state(
    rig: Rig, broker: Broker, connectors: Connectors, tmp_path: Path
) -> None:
    topic, choices, log = broker.new_topic(PARTITIONS), random.Random(4), []
    text = debezium_mapping(broker, topic)
    for turn in range(KILLS):
        for _ in range(1500):
            pk, row = choices.randrange(300), {"a": 6000, "b": choices.randrange(20)}
            log.append((pk, row if choices.random() < 0.8 else None))
        publish_rows(broker, topic, *log[max(0, 1500 * turn - 200) :])
        await_progress(connector := connectors.start(text, "--batch-rows", 20, "--rate", 500))
        if turn == 1:
            rig.kill()
        connector.kill()
        if turn == 1:
            restart_cluster(rig)
        if turn == 2:
            shutil.rmtree(tmp_path / "graphtide-state")
    await_end(PARTITIONS, connectors.start(text))
    table = filter(None, dict(log).values())
    assert graph_of(rig, range(6000, 6001)).edges == Counter((6000, row["b"], 0) for row in table)


def test_debeziums_edges_go_on_from_another_machine_though_the_topic_is_trimmed(
    rig: Rig, broker: Broker, connectors: Connectors, tmp_path: Path
) -> None:
    text = debezium_mapping(broker, topic := broker.new_topic())
    for end in 1, 2:
        publish_rows(broker, topic, (1, {"a": 6001, "b": end}))
        await_end(1, connector := connectors.start(text, "--state", tmp_path / f"disk-{end}"))
        connector.kill()
        [deletion] = broker.admin.delete_records([TopicPartition(topic, 0, end)]).values()
        deletion.result()
    assert graph_of(rig, range(6001, 6002)).edges == {(6001, 2, 0): 1}


@needs_one_broker
def test_a_broker_that_goes_away_as_the_groups_offsets_are_read_is_waited_for(
    broker: Broker, connectors: Connectors
) -> None:
    produce(broker, topic := broker.new_topic(), {"src": 53, "dst": 54})
    with open_proxy(broker.address) as proxy:
        proxy.drops_at = 9  # OffsetFetch
        connector = connectors.start(mapping(proxy.address, topic, ONLY))
        eventually(lambda: connector.check_running() or proxy.dropped > 3)
        proxy.drops_at = None
        eventually(lambda: connector.updates() == 1)


def test_another_group_goes_on_where_the_first_stopped_even_if_that_still_runs(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    produce(broker, topic, *(edges := edges_from(181, 5))[:3])
    await_end(1, old := connectors.start(text := mapping(broker.address, topic, ONLY)))
    await_end(1, new := connectors.start(in_another_group(text)))
    produce(broker, topic, *edges[3:])
    eventually(lambda: old.updates() + new.updates() >= 5)
    await_end(1, new)
    assert graph_of(rig, range(181, 182)).edges == {(181, dst, 0): 1 for dst in range(5)}


def test_a_changed_mapping_is_refused_before_the_process_joins_its_group(
    broker: Broker, connectors: Connectors
) -> None:
    """It might be given only the partition that has had no record."""
    publish_rows(broker, topic := broker.new_topic(2), (1, None))
    text = vertices_mapping(broker, topic)
    await_end(2, old := connectors.start(text))
    said = connectors.start(text.replace('["x"]', '["y"]').replace(ONLY, "")).last_words()
    assert "is not the one with which" in said and len(lag(old)) == 2


def test_a_restored_cluster_goes_on_from_its_backup_whatever_the_group_has_read_since(
    rig: Rig, broker: Broker, connectors: Connectors, tmp_path: Path
) -> None:
    topic = broker.new_topic()
    publish_rows(broker, topic, (1, {"a": 191, "b": 1}), (2, {"a": 191, "b": 2}))
    await_end(1, connector := connectors.start(text := debezium_mapping(broker, topic)))
    (folder := tmp_path / "restored").mkdir()
    with restored_from(rig, folder) as restored, open_connectors(restored, folder) as others:
        publish_rows(broker, topic, (1, {"a": 191, "b": 3}))
        eventually(lambda: connector.check_running() or committed(broker, topic) == 3)
        connector.kill()
        await_end(1, others.start(text))
        assert graph_of(restored, range(191, 192)).edges == {(191, 2, 0): 1, (191, 3, 0): 1}


def as_format_7_left_it(rig: Rig, broker: Broker, group: str, topic: str, end: int) -> None:
    """The bookmark of a batch from `end` on, whose process was killed before it was sent."""
    config = {"bootstrap.servers": broker.address, "group.id": group}
    with closing(GapReader(config)) as reader:
        sample = RecordSample.of(reader.fetch((topic, 0), end))
    progress = [0, 0, [0, 0], 0, 0, 0, 0, 0, 0, None, 0]
    memo, first_memo = [1, 0, None, progress, 0, sample, 0, 0], [0, 0, None, progress, 0, None, 0]
    origin = checksum(Topics(config, [topic], lambda: None).origin(topic))
    bookmark = OffsetBookmark(1, origin, 2, (end, 0), (end + 1, 0), memo, first_memo)
    connection = connected(access(rig.folder, None, None), Role.WRITE)
    with open_destination(connection, FollowOptions(batch_rows=1)) as destination:
        name, encoded = f"kafka/{group}/{topic}/0", msgspec.msgpack.encode(bookmark)
        destination.submit(move_bookmark(destination.sender.log, name, b"", encoded)).result()


def test_a_topic_that_an_earlier_release_began_goes_on_and_then_does_so_in_any_group(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic = broker.new_topic()
    produce(broker, topic, *(edges := edges_from(183, 5))[:4])
    as_format_7_left_it(rig, broker, topic, topic, 2)
    text = mapping(broker.address, topic, ONLY + 'start = "committed"')
    said = connectors.start(in_another_group(text)).last_words()
    assert f"as kafka/{topic}/{topic}, and may" in said and "start once with that group" in said
    await_end(1, connector := connectors.start(text))
    connector.kill()
    produce(broker, topic, edges[4])
    await_end(1, connector := connectors.start(in_another_group(text)))
    connector.kill()
    assert graph_of(rig, range(183, 184)).edges == {(183, dst, 0): 1 for dst in (2, 3, 4)}
    as_format_7_left_it(rig, broker, "second", topic, 3)
    assert f"as kafka/second/{topic}, and may" in connectors.start(text).last_words()


def test_debeziums_vertices_go_on_after_the_upgrade_and_its_edges_are_refused(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    topic, ones = broker.new_topic(), [1] * WIDTH
    publish_rows(broker, topic, *((pk, {"x": ones, "a": 1, "b": 2}) for pk in (8700, 8701, 8702)))
    as_format_7_left_it(rig, broker, topic, topic, 1)
    assert "into an empty cluster" in connectors.start(debezium_mapping(broker, topic)).last_words()
    await_end(1, connectors.start(vertices_mapping(broker, topic)))
    assert graph_of(rig, range(8700, 8703)).features == {8701: ones, 8702: ones}


def configure(broker: Broker, topic: str, name: str, value: str) -> None:
    setting = ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("topic", topic, incremental_configs=[setting])
    broker.admin.incremental_alter_configs([resource])[resource].result()


def shorten_segments(broker: Broker, topic: str) -> None:
    """The newest is never compacted."""
    configure(broker, topic, "segment.bytes", "14")


def test_a_topic_that_was_trimmed_and_then_made_compacted_stops_it(
    broker: Broker, connectors: Connectors
) -> None:
    publish_rows(broker, topic := broker.new_topic(), *((pk, {"a": 104, "b": 1}) for pk in (1, 2)))
    [deletion] = broker.admin.delete_records([TopicPartition(topic, 0, 1)]).values()
    deletion.result()
    configure(broker, topic, "cleanup.policy", "compact")
    connector = connectors.start(debezium_mapping(broker, topic))
    assert "no longer has offset 0" in await_stop(connector, broker, topic, 2)


def test_compaction_is_told_from_transactions(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    settings = {"min.cleanable.dirty.ratio": "0", "delete.retention.ms": "1"}
    topic = broker.new_topic(**settings, **{"cleanup.policy": "compact"})
    text = debezium_mapping(broker, topic)
    producers = [Producer(broker.settings | {"transactional.id": topic + n}) for n in "01"]

    def move_edge(producer: Producer, old: int | None, new: int) -> None:
        before, after = old and {"a": 101, "b": old}, {"a": 101, "b": new}
        value = {"op": "u" if old else "c", "before": before, "after": after}
        producer.produce(topic, json.dumps(value), key_of("the row"))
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
    with closing(GapReader(broker.settings | {"group.id": "other"})) as reader:
        assert reader.whole_until((topic, 0), 8) == 8
    await_end(1, connectors.start(text))  # since the row that it holds still has a record
    assert graph_of(rig, range(101, 102)).edges == {(101, 7, 0): 1}


def test_what_compaction_left_before_the_first_start_gives_each_row_once(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    settings = {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0"}
    shorten_segments(broker, topic := broker.new_topic(**settings))
    producer = Producer(broker.settings)

    def publish(key: str, *dsts: int) -> None:
        """A row is inserted, and then updated."""
        for old, new in pairwise([None, *dsts]):
            before, after = (dst and {"a": 103, "b": dst} for dst in (old, new))
            value = {"op": "u" if old else "c", "before": before, "after": after}
            producer.produce(topic, json.dumps(value), key_of(key))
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


def test_compaction_of_the_last_records_stops_it(
    rig: Rig, broker: Broker, connectors: Connectors
) -> None:
    """A delete gives way to its tombstone, which expires. Only aborted records come after."""
    settings = {"min.cleanable.dirty.ratio": "0", "delete.retention.ms": "1"}
    topic = broker.new_topic(**settings, **{"cleanup.policy": "compact"})
    text, row = debezium_mapping(broker, topic), {"a": 102, "b": 1}
    aborter = Producer(broker.settings | {"transactional.id": topic})

    def publish(key: str, value: dict | None) -> None:
        producer = Producer(broker.settings)
        producer.produce(topic, value and json.dumps(value), key_of(key))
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
    said = connectors.start(debezium_mapping(broker, topic, EARLIEST)).last_words()
    assert "compaction has removed records" in said
    publish("kept", {"op": "u", "after": row | {"b": 3}})
    setting = re.search('accept_loss = ".*"', said)[0]
    await_end(1, connectors.start(debezium_mapping(broker, topic, setting)))
    assert graph_of(rig, range(102, 103)).edges == {(102, 1, 0): 1, (102, 3, 0): 1}


def await_stop(connector: Connector, broker: Broker, topic: str, *ends: int) -> str:
    """Its last words. This fails as soon as it has got to those ends of its partitions instead."""

    def has_passed() -> bool:
        return all(committed(broker, topic, number) == end for number, end in enumerate(ends))

    eventually(lambda: connector.process.poll() or has_passed())
    assert connector.process.poll()
    return connector.last_words()


@needs_one_broker
@pytest.mark.parametrize(("src", "strategy"), [(7771, "range"), (7772, "cooperative-sticky")])
def test_a_member_that_is_reading_a_partition_again_takes_part_in_a_rebalance(
    rig: Rig, broker: Broker, connectors: Connectors, tmp_path: Path, src: int, strategy: str
) -> None:
    """Its reading cannot end until it has. No member is ever timed out."""
    topic, slow = broker.new_topic(2), b"slow to fetch"
    text = debezium_mapping(broker, topic, f'partition.assignment.strategy = "{strategy}"')
    text = text.replace(f"= {SESSION_S * 1000}", "= 600000")

    def publish(op: str, dst: int) -> None:
        """To the partition `dst % 2`."""
        names = (f"{slow if dst < 2 else ''} {dst} {n}" for n in range(99))
        pk = next(each for each in names if murmur2(key_of(each).encode(), 2) == dst % 2)
        publish_rows(broker, topic, (pk, None if op == "d" else {"a": src, "b": dst}))

    for dst in range(4):
        publish("c", dst)
    await_end(2, first := connectors.start(text))
    first.kill()
    shutil.rmtree(tmp_path / "graphtide-state")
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

"""`graphtide ingest --follow` between a real PostgreSQL and a real cluster.

The graph is compared with the tables themselves, as read by a plain query.
"""

import json
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import psycopg
import pytest

from tests.cluster.waiting import eventually
from tests.connectors.databases import Server, open_server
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
)
from tests.e2e.rig import WIDTH, Rig, open_rig

KILLS = 3

SHOP = f"""
    CREATE TABLE follows (n serial, fan bigint, star bigint, kind smallint) PARTITION BY HASH (fan);
    CREATE TABLE evens PARTITION OF follows FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odds PARTITION OF follows FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE "Users" (id int PRIMARY KEY, boss int, age real, is_new bool, tastes float8[]);
    CREATE TABLE unmapped (n int);
    ALTER TABLE follows REPLICA IDENTITY FULL;
    ALTER TABLE evens REPLICA IDENTITY FULL;
    ALTER TABLE odds REPLICA IDENTITY FULL;
    ALTER TABLE "Users" REPLICA IDENTITY FULL;
    CREATE FUNCTION anyone() RETURNS int RETURN 1000 + floor(random() * 500);
    CREATE FUNCTION tastes() RETURNS float8[]
        RETURN ARRAY(SELECT random() FROM generate_series(3, {WIDTH}));
    INSERT INTO follows (fan, star, kind)
        SELECT anyone(), anyone(), g % 3 FROM generate_series(1, 3000) g;
    INSERT INTO "Users" SELECT g, anyone(), random(), g % 2 = 0, tastes()
        FROM generate_series(1000, 1400) g;
"""
SHOP_ENTRIES = """
    edges = [
        {table = "follows", src = "fan", dst = "star", kind_column = "kind"},
        {table = '"Users"', src = "id", dst = "boss", kind = 7},
    ]
    vertices = [{table = '"Users"', id = "id", features = ["age", "is_new", "tastes"]}]
"""
# Each picks its rows by a number, `{0}`, from 0 to 499.
FOLLOWS_CHANGES = [
    "INSERT INTO follows SELECT {0} + g, 1000 + {0}, anyone(), 1 FROM generate_series(1, 60) g",
    "UPDATE follows SET fan = anyone(), kind = 2 WHERE n % 500 = {0}",
    "DELETE FROM follows WHERE n % 500 = {0}",
    "INSERT INTO unmapped VALUES ({0})",
]
USERS_CHANGES = [
    'INSERT INTO "Users" VALUES (1000 + {0}, NULL, 1, true, tastes()) ON CONFLICT DO NOTHING',
    'UPDATE "Users" SET age = random(), boss = nullif(anyone() / 9, 120) WHERE id % 100 = {0} / 5',
    """UPDATE "Users" SET id = id + 500
        WHERE id = 1000 + {0} AND id + 500 NOT IN (SELECT id FROM "Users")""",
    'DELETE FROM "Users" WHERE id = 1000 + {0}',
]


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("postgres"), workers=1) as rig:
        yield rig


@pytest.fixture(scope="module")
def server() -> Iterator[Server]:
    with open_server() as server:
        yield server


@pytest.fixture
def connectors(rig: Rig, tmp_path: Path) -> Iterator[Connectors]:
    with open_connectors(rig, tmp_path) as connectors:
        yield connectors


def mapping(server: Server, slot: str, entries: str = "") -> str:
    """By default, of one table of edges that is named as the slot is."""
    entries = entries or f'edges = [{{table = "{slot}", src = "a", dst = "b"}}]'
    return f'{entries}\n[postgres]\nurl = "{server.url}"\nslot = "{slot}"'


def new_pairs(server: Server, name: str, rows: str, more: str = "") -> None:
    server.run(f"""CREATE TABLE {name} (a bigint, b bigint {more});
        ALTER TABLE {name} REPLICA IDENTITY FULL; INSERT INTO {name} VALUES {rows}""")


def await_end(server: Server, slot: str, connector: Connector) -> None:
    [(end,)] = server.run("SELECT pg_current_wal_flush_lsn()")
    query = f"""SELECT FROM pg_replication_slots
        WHERE slot_name = '{slot}' AND confirmed_flush_lsn >= '{end}'"""
    eventually(lambda: connector.check_running() or "streaming changes" in connector.output())
    eventually(lambda: connector.check_running() or server.run(query))


@contextmanager
def changing(server: Server) -> Iterator[None]:
    """From two sessions, whose transactions overlap. A fifth of them are rolled back."""
    stop = threading.Event()

    def change(statements: list[str]) -> None:
        choices = random.Random(1)
        while not stop.wait(0.01):
            with suppress(psycopg.OperationalError), server.connect() as database:  # it may crash
                while not stop.wait(0.01):
                    with database.transaction(force_rollback=choices.random() < 0.2):
                        for statement in choices.choices(statements, k=3):
                            database.execute(statement.format(choices.randrange(500)))
                            time.sleep(0.005)

    with ThreadPoolExecutor(2) as pool:
        sessions = [pool.submit(change, each) for each in (FOLLOWS_CHANGES, USERS_CHANGES)]
        try:
            yield
        finally:
            stop.set()
        for session in sessions:
            session.result()


def shop_graph(server: Server) -> Graph:
    edges = """SELECT fan, star, kind FROM follows
        UNION ALL SELECT id, boss, 7 FROM "Users" WHERE boss IS NOT NULL"""
    graph = Graph(Counter(server.run(edges)))
    for vertex, age, is_new, tastes in server.run('SELECT id, age, is_new, tastes FROM "Users"'):
        graph.set_features(vertex, [age, is_new, *tastes])
    return graph


def test_kills_of_the_connector_the_database_and_the_cluster_lose_and_double_nothing(
    rig: Rig, server: Server, connectors: Connectors
) -> None:
    server.run(SHOP)
    text, choices = mapping(server, "shop", SHOP_ENTRIES), random.Random(2)

    def start(*words: object, script: str | None = None) -> Connector:
        rows = choices.randint(50, 300)
        return connectors.start(text, "--batch-rows", rows, *words, script=script)

    with changing(server):
        with server.connect() as blocker, blocker.transaction():
            blocker.execute("INSERT INTO unmapped VALUES (0)")  # a new slot waits for this
            connector = start()
            eventually(lambda: server.run("SELECT FROM pg_replication_slots"))
            connector.kill()
        for _ in range(2):
            await_progress(connector := start("--rate", 1000))
            connector.kill()
            assert server.run("SELECT FROM shop_copy")  # so the kill came within the copy
        for _ in range(KILLS):
            connector = start()
            eventually(lambda: "streaming changes" in connector.output())  # noqa: B023
            await_progress(connector)
            time.sleep(choices.uniform(0, 0.05))
            connector.kill()

        zombie = start("--rate", 100, script=ZOMBIE)  # it cannot keep up, so it holds changes
        await_progress(zombie)
        zombie.process.send_signal(signal.SIGUSR1)
        eventually(lambda: psutil.Process(zombie.process.pid).status() == psutil.STATUS_STOPPED)
        connector = start()
        eventually(lambda: "standing by" in connector.output())
        server.crash()
        server.start()
        await_progress(connector)
        zombie.process.send_signal(signal.SIGCONT)
        eventually(lambda: "going back to the bookmarks" in zombie.output())
        zombie.kill()

        rig.kill()
        behind = connector.metric("graphtide_ingest_lag_bytes")["shop"]
        eventually(lambda: connector.metric("graphtide_ingest_lag_bytes")["shop"] > behind + 10**5)
        restart_cluster(rig)
        await_progress(connector)
    await_end(server, "shop", connector)
    assert graph_of(rig, range(1000, 2000)) == shop_graph(server)
    assert server.run("SELECT to_regclass('shop_copy')") == [(None,)]


def test_a_transaction_is_one_batch_and_an_unchanged_large_value_is_kept(
    rig: Rig, server: Server, connectors: Connectors
) -> None:
    """With no more rights than the docs ask for."""
    ones = "'{" + ",".join(["0" * 200 + "1"] * (WIDTH - 1)) + "}'"
    new_pairs(server, "whole", "(NULL, NULL)", ", x text")
    server.run("DELETE FROM whole; ALTER TABLE whole ALTER x SET STORAGE EXTERNAL")
    entries = 'vertices = [{table = "whole", id = "a", features = ["b", "x"]}]'
    server.run("""CREATE PUBLICATION whole FOR TABLE whole; CREATE ROLE modest LOGIN REPLICATION;
        GRANT SELECT ON whole TO modest; GRANT CREATE ON SCHEMA public TO modest""")
    text = mapping(server, "whole", entries).replace("postgres@", "modest@")
    connector = connectors.start(text, "--batch-rows", 10)
    await_end(server, "whole", connector)
    seen = set()
    server.run(f"INSERT INTO whole SELECT g, 1, {ones} FROM generate_series(3000, 3499) g")
    eventually(lambda: seen.add(count := connector.updates()) or count == 500)
    assert seen <= {0, 500}
    server.run("UPDATE whole SET b = 5 WHERE a = 3000")
    await_end(server, "whole", connector)
    assert graph_of(rig, range(3000, 3001)).features == {3000: [5] + [1] * (WIDTH - 1)}


def test_bad_rows_stop_it_or_are_set_aside(
    rig: Rig, server: Server, connectors: Connectors, tmp_path: Path
) -> None:
    new_pairs(server, "bad", "(1, 2, 'secret'), (1, -2, 'secret')", ", private text")
    text, letters = mapping(server, "bad"), tmp_path / "dead.jsonl"
    mistaken = connectors.start(text.replace('src = "a", dst = "b"', 'src = "b", dst = "a"'))
    assert mistaken.last_words().startswith("bad, the first copy: src is '-2'")
    assert not server.run("SELECT FROM pg_replication_slots WHERE slot_name = 'bad'")
    await_end(server, "bad", connector := connectors.start(text, "--dead-letter", letters))
    connector.kill()
    server.run("INSERT INTO bad VALUES (1, 3), (1, -3)")
    assert connectors.start(text).last_words().startswith("bad, change 2 of the commit at 0/")
    assert graph_of(rig, range(1, 2)).edges == {(1, 2, 0): 1}
    server.run("UPDATE bad SET b = 4 WHERE b = -2; TRUNCATE bad")
    await_end(server, "bad", connectors.start(text, "--dead-letter", letters))
    assert graph_of(rig, range(1, 2)).edges == {(1, 2, 0): 1, (1, 3, 0): 1, (1, 4, 0): 1}
    *rows, truncation = [each["record"] for each in dead_letters(letters)]
    assert [json.loads(row)["after"] for row in rows] == [
        {"a": "1", "b": b} for b in ("-2", "-3", "4")
    ]
    assert truncation == "TRUNCATE"


def test_it_stops_where_going_on_would_lose_changes(server: Server, connectors: Connectors) -> None:
    names = "dropped", "advanced", "remapped", "taken", "filtered", "keyed", "mine"
    connectors.beside += [f"postgres/{name}" for name in names]
    for name in names:
        new_pairs(server, name, "(11, 12)")
    running = {name: connectors.start(mapping(server, name)) for name in names[:3]}
    for name, connector in running.items():
        await_end(server, name, connector)
        connector.kill()
    eventually(lambda: not server.run("SELECT FROM pg_replication_slots WHERE active"))
    server.run("SELECT pg_create_logical_replication_slot('taken', 'pgoutput')")
    server.run("""SELECT pg_drop_replication_slot('dropped'); INSERT INTO advanced VALUES (1, 2);
        CREATE PUBLICATION filtered FOR TABLE filtered WHERE (a > 20);
        ALTER TABLE keyed REPLICA IDENTITY DEFAULT; CREATE TABLE mine_copy ()""")
    server.run("SELECT pg_replication_slot_advance('advanced', pg_current_wal_flush_lsn())")
    texts = {name: mapping(server, name) for name in names}
    texts["remapped"] = texts["remapped"].replace('"b"', '"b", kind = 1')
    running = {name: connectors.start(text) for name, text in texts.items()}
    words = {name: connector.last_words() for name, connector in running.items()}
    assert "no longer has the changes" in words["dropped"]
    assert "no longer has the changes" in words["advanced"]
    assert "is not what the cluster has followed" in words["remapped"]
    assert "was not made for this cluster" in words["taken"]
    assert "mine_copy is in the way" in words["mine"]
    assert "lacks some changes of filtered" in words["filtered"]
    assert "ALTER TABLE keyed REPLICA IDENTITY FULL" in words["keyed"]

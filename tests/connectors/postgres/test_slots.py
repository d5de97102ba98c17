"""Whose a slot and a copy are, and whether the database is still the one that was followed."""

import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from graphtide.cli.writers import forget
from graphtide.connectors.postgres.connection import connect, read_url
from tests.cluster.waiting import eventually
from tests.connectors.following import (
    Connector,
    as_an_earlier_release,
    graph_of,
    open_connectors,
)
from tests.connectors.postgres.shop import EDGES, VERTICES, Shop, views
from tests.e2e.rig import Rig, open_rig

OTHER_WRITES = "CREATE TABLE IF NOT EXISTS other (n int); INSERT INTO other SELECT generate_series"


@pytest.fixture(scope="module")
def other_rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("other"), workers=1) as rig:
        yield rig


def paused_in_the_copy(shop: Shop, connector: Connector) -> Connector:
    """For one that was started with a low `--rate`."""
    eventually(connector.updates)
    connector.process.send_signal(signal.SIGSTOP)
    assert shop.run("SELECT FROM SLOT_copy")
    return connector


def test_a_table_that_is_rewritten_as_the_copy_begins_is_copied_whole(shop: Shop) -> None:
    """The connector is held between taking its snapshot and reading the table."""
    shop.run("CREATE PUBLICATION SLOT FOR TABLE views, users WITH (publish_via_partition_root)")
    with shop.server.connect() as blocker, blocker.transaction():
        blocker.execute("SELECT txid_current()")  # a new slot waits for this
        connector = shop.start()
        eventually(shop.has_slot)
        connector.process.send_signal(signal.SIGSTOP)
    eventually(lambda: shop.has_confirmed("0/0"))
    shop.run("ALTER TABLE users ADD receipt uuid DEFAULT gen_random_uuid()")
    connector.process.send_signal(signal.SIGCONT)
    shop.assert_in_step(connector)


def test_a_slot_that_is_advanced_during_the_copy_stops_it(shop: Shop) -> None:
    shop.run(views(1, 200))
    connector = paused_in_the_copy(shop, shop.start("--rate", 100))
    shop.run(views(2))
    shop.run("SELECT pg_replication_slot_advance('SLOT', pg_current_wal_flush_lsn())")
    connector.process.send_signal(signal.SIGCONT)
    assert "no longer has the changes" in shop.refusal(connector)


def test_another_clusters_copy_is_neither_applied_nor_dropped(
    shop: Shop, other_rig: Rig, tmp_path: Path
) -> None:
    shop.run(views(1, 200))
    shop.kill(shop.follow())
    shop.drop_slot()
    (folder := tmp_path / "other").mkdir()
    with open_connectors(other_rig, folder) as others:
        shop.kill(paused_in_the_copy(shop, others.start(shop.mapping(), "--rate", 100)))
        assert "no longer has the changes" in shop.refusal()
        assert shop.catches_up(others.start(shop.mapping()))
    assert shop.graph() == graph_of(other_rig, shop.ids) == shop.tables()


def test_a_cluster_that_only_claimed_a_name_leaves_anothers_slot_alone(
    shop: Shop, other_rig: Rig, tmp_path: Path
) -> None:
    shop.run("INSERT INTO views VALUES (0, 1, -1, -1)")
    assert "the first copy" in shop.start().last_words()
    shop.run("DELETE FROM views WHERE n = 0")
    (folder := tmp_path / "other").mkdir()
    with open_connectors(other_rig, folder) as others:
        other = others.start(shop.mapping())
        assert shop.catches_up(other)
        shop.kill(other)
        shop.run(views(1))
        assert "was not made for this cluster" in shop.refusal()
        assert shop.catches_up(others.start(shop.mapping()))
    assert graph_of(other_rig, shop.ids) == shop.tables()


def test_a_forged_copy_is_not_applied(shop: Shop) -> None:
    shop.run(views(1, 200))
    shop.kill(paused_in_the_copy(shop, shop.start("--rate", 100)))
    shop.run("""CREATE TABLE real AS TABLE SLOT_copy;
        UPDATE SLOT_copy SET batch = (SELECT batch FROM real WHERE number = 0)""")
    assert "no longer holds the copy that was staged" in shop.refusal()
    shop.run("DELETE FROM SLOT_copy; INSERT INTO SLOT_copy TABLE real")
    shop.kill(shop.follow())
    shop.run("""CREATE ROLE forger; CREATE TABLE SLOT_copy AS
        SELECT number, lsn + 1000000000 AS lsn, batch FROM real;
        ALTER TABLE SLOT_copy OWNER TO forger""")
    shop.assert_in_step(shop.start())


def with_another_slot(shop: Shop, entries: str = EDGES + VERTICES) -> str:
    return shop.mapping(entries).replace(f'slot = "{shop.slot}"', f'slot = "{shop.slot}_b"')


def beside(last_words: str) -> str:
    """The line that a refusal says to add."""
    return last_words[last_words.index("beside = ") :]


def test_another_slot_with_edges_must_name_the_first(shop: Shop) -> None:
    shop.kill(shop.follow(entries=EDGES.replace("views", "month_1")))
    shop.drop_slot()
    before, old = shop.graph(), shop.slot
    shop.slot += "_b"
    mapping = shop.mapping(EDGES.replace("views", "month_2") + VERTICES)
    words = shop.refusal(shop.connectors.start(mapping))
    assert f"may already have edges from postgres/{old}." in words
    assert shop.graph() == before and not shop.has_slot()
    shop.assert_in_step(shop.connectors.start(mapping + beside(words)))


def test_a_slot_must_name_the_loaded_graph_and_ingested_files(shop: Shop, tmp_path: Path) -> None:
    (file := tmp_path / "edge.jsonl").write_text('{"src": 1, "dst": 2}')
    ingest = [sys.executable, "-m", "graphtide", "ingest", "--dir", shop.rig.folder, file]
    subprocess.run(ingest, check=True)
    words = shop.refusal(shop.connectors.start(shop.mapping() + "beside = []"))
    assert "from ingested files, the graph that it was loaded or restored with" in words
    assert beside(words).startswith('beside = ["files", "graph"') and not shop.graph().edges


def test_a_slot_without_edges_neither_names_others_nor_is_named(shop: Shop) -> None:
    features = shop.connectors.start(with_another_slot(shop, VERTICES) + "beside = []")
    eventually(lambda: features.check_running() or "streaming changes" in features.output())
    shop.assert_in_step(shop.follow(entries=EDGES))
    features.kill()
    drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
    eventually(lambda: shop.run(f"{drop} WHERE slot_name = 'SLOT_b' AND NOT active"))


def test_of_two_slots_that_begin_together_one_is_refused_and_dropped(shop: Shop) -> None:
    """Both have passed the first check by the time that they make their slots."""
    both = "SELECT slot_name FROM pg_replication_slots WHERE slot_name IN ('SLOT', 'SLOT_b')"
    with shop.server.connect() as blocker, blocker.transaction():
        blocker.execute("SELECT txid_current()")  # a new slot waits for this
        rivals = [shop.start(), shop.connectors.start(with_another_slot(shop))]
        eventually(lambda: len(shop.run(both)) == 2)
    [loser] = eventually(lambda: [each for each in rivals if each.process.poll() is not None])
    assert "is a new source of edges" in loser.last_words()
    [(shop.slot,)] = shop.run(both)
    shop.assert_in_step(rivals[rivals[0] is loser])


def test_a_slot_whose_writer_was_erased_does_not_copy_its_edges_again(shop: Shop) -> None:
    shop.kill(shop.follow())
    shop.drop_slot()
    forget([f"postgres/{shop.slot}"], shop.rig.folder, erase=True)
    assert f"may already have edges from postgres/{shop.slot}." in shop.refusal()
    assert shop.graph() == shop.tables()


PARENT = """DROP TABLE views; CREATE TABLE views AS SELECT v(1)::int8 AS a, v(2) AS b;
    ALTER TABLE views REPLICA IDENTITY FULL;"""
CHILD = """CREATE TABLE {0} () INHERITS ({1}); ALTER TABLE {0} REPLICA IDENTITY FULL;
    INSERT INTO {0} VALUES (v(3), v(4));"""


def test_rows_of_a_table_that_inherits_are_left_out_only_if_the_mapping_says_so(shop: Shop) -> None:
    shop.run(PARENT + CHILD.format("recent", "views"))
    assert "recent inherits from views" in shop.refusal()
    assert not shop.has_slot()
    both = EDGES.replace("}", '}, {table = "recent", src = "a", dst = "b"}') + VERTICES
    shop.assert_in_step(connector := shop.follow(entries=both))
    expected = shop.tables()
    shop.run(CHILD.format("latest", "recent"))
    assert "latest inherits from recent" in shop.refusal(connector)
    assert "latest inherits" in shop.refusal(shop.connectors.start(shop.mapping(both)))
    shop.follow(entries=both.replace("recent", "ONLY recent"))
    assert shop.graph() == expected


def test_a_slot_of_an_earlier_release_stops_for_what_inherits_and_must_be_named(shop: Shop) -> None:
    shop.run(PARENT)
    with as_an_earlier_release(shop.rig):
        shop.kill(shop.follow())
    renamed = shop.connectors.start(with_another_slot(shop))
    assert f"may already have edges from postgres/{shop.slot}." in renamed.last_words()
    expected = shop.tables()
    shop.run(CHILD.format("recent", "views"))
    assert "recent inherits from views" in shop.refusal()
    mapping = shop.mapping(EDGES.replace("views", "ONLY views") + VERTICES) + "beside = []"
    assert shop.catches_up(shop.connectors.start(mapping))
    assert shop.graph() == expected


@pytest.mark.parametrize("has_overtaken", [False, True])
def test_a_restored_database_stops_it(shop: Shop, has_overtaken: bool) -> None:
    [(data,)] = shop.run("SHOW data_directory")
    connector = shop.follow()
    shop.server.crash()
    subprocess.run(["cp", "-a", data, f"{data}.copy"], check=True)
    shop.server.start()
    shop.run(f"{views(1)} {OTHER_WRITES}(1, 5000)")
    shop.assert_in_step(connector)  # after a mere crash

    shop.kill(connector)
    shop.server.crash()
    shutil.rmtree(data)
    Path(f"{data}.copy").rename(data)
    shop.server.start()
    shop.run(f"{OTHER_WRITES}(1, {50_000 if has_overtaken else 1})")
    assert "was restored" in shop.refusal()


def test_a_connection_that_is_lost_during_the_copy_does_not_stop_it(shop: Shop) -> None:
    shop.run(views(1, 200))
    connector = paused_in_the_copy(shop, shop.start("--rate", 100))
    shop.run("""SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
        WHERE datname = 'SLOT' AND backend_type = 'walsender'""")
    connector.process.send_signal(signal.SIGCONT)
    shop.assert_in_step(connector)
    assert "connecting to PostgreSQL again" in connector.output()


def test_a_connection_may_be_idle_for_as_long_as_a_comparison_takes(shop: Shop) -> None:
    shop.run("ALTER DATABASE SLOT SET idle_session_timeout = '10min'")
    with connect(read_url(shop.server.url), replication="database") as replication:
        assert replication.execute("SHOW idle_session_timeout").fetchall() == [("0",)]


def test_a_connection_that_is_idle_during_the_copy_is_kept(shop: Shop) -> None:
    """The limit comes once the connector has connected, and spares those who connect later."""
    shop.run(views(1, 200))
    try:
        with shop.server.connect() as blocker, blocker.transaction():
            blocker.execute("SELECT txid_current()")  # a new slot waits for this
            connector = shop.start("--rate", 100)
            eventually(shop.has_slot)
            shop.run("ALTER DATABASE SLOT SET idle_session_timeout = 0")
            shop.run("ALTER SYSTEM SET idle_session_timeout = '1s'")
            shop.run("SELECT pg_reload_conf()")
        paused_in_the_copy(shop, connector)
        time.sleep(1.5)
    finally:
        shop.run("ALTER SYSTEM RESET idle_session_timeout")
        shop.run("SELECT pg_reload_conf()")
    connector.process.send_signal(signal.SIGCONT)
    shop.assert_in_step(connector)
    assert "connecting to PostgreSQL again" not in connector.output()


def test_a_statement_that_is_cancelled_does_not_stop_it(shop: Shop) -> None:
    connector = shop.follow()
    shop.run("""SELECT pg_cancel_backend(pid) FROM pg_stat_activity
        WHERE datname = 'SLOT' AND backend_type = 'walsender'""")
    eventually(lambda: connector.check_running() or "PostgreSQL again" in connector.output())
    shop.run(views(1))
    shop.assert_in_step(connector)

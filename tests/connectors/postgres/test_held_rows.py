"""A row that was set aside takes no other row's edge when it is updated or deleted."""

import re
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from graphtide.connectors.dead_letters import DeadLetters
from graphtide.connectors.postgres.pgoutput import lsn_text
from graphtide.protocol.times import too_far_ahead
from tests.connectors import limited
from tests.connectors.databases import Server, open_server
from tests.connectors.following import Connector, dead_letters
from tests.connectors.postgres.shop import EDGES, ROLE, VERTICES, Shop
from tests.e2e.rig import Rig
from tests.e2e.test_times import timed_rig

TIMED_EDGES = EDGES.replace("}", ', time = "at", time_unit = "ms"}')
Follow = Callable[[int], Connector]


@pytest.fixture(scope="module")
def cluster_and_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Rig, Server]]:
    with open_server() as server:
        for rig in timed_rig(tmp_path_factory.mktemp("shops"), "manual"):
            yield rig, server


@pytest.fixture
def follow(shop: Shop, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Follow:
    """Replaces the connector by one that may add times up to the given one."""
    shop.run("DELETE FROM views; ALTER TABLE views ADD at int DEFAULT 15, ADD note int")

    def follow(latest_time: int) -> Connector:
        for connector in shop.connectors.started[-1:]:
            shop.kill(connector)
        monkeypatch.setenv("LATEST_TIME", str(latest_time))
        words = "--dead-letter", tmp_path / "dead.jsonl"
        shop.catches_up(
            new := shop.connectors.start(shop.mapping(TIMED_EDGES), *words, script=limited.__file__)
        )
        return new

    return follow


def insert(n: int, dst: int, month: int = 1) -> str:
    return f"INSERT INTO views VALUES ({n}, {month}, v(0), {dst});"


def dsts_after(shop: Shop, statements: str) -> list[int]:
    shop.run(statements)
    assert shop.catches_up(connector := shop.connectors.started[-1]), connector.output()
    return sorted(dst for _, dst, _ in shop.graph().edges.elements())


def test_a_row_that_was_too_far_ahead_is_added_by_an_update_and_its_delete_removes_nothing(
    shop: Shop, follow: Follow
) -> None:
    shop.run(insert(1, 1) + insert(2, 2))  # for the first copy
    follow(10)
    assert dsts_after(shop, f"{insert(3, 3)} {insert(4, 4)} UPDATE views SET note = 1") == []
    follow(20)
    assert dsts_after(shop, insert(5, 2) + insert(6, 4)) == [2, 4]
    assert dsts_after(shop, "DELETE FROM views WHERE n IN (2, 4)") == [2, 4]
    assert dsts_after(shop, "UPDATE views SET note = 2") == [1, 2, 3, 4]
    follow(20)
    assert dsts_after(shop, "UPDATE views SET note = 3; DELETE FROM views WHERE b < 3") == [3, 4]
    assert shop.run("SELECT FROM SLOT_held") == []


def test_a_dead_letter_stays_one_under_a_bookmark_from_before_it(
    shop: Shop, follow: Follow, tmp_path: Path
) -> None:
    """As after a restore. The original's connector was killed before it had confirmed the row."""
    shop.kill(follow(10))
    shop.run(insert(1, 1))
    peek = """SELECT data FROM pg_logical_slot_peek_binary_changes('SLOT', NULL, NULL,
        'proto_version', '1', 'publication_names', 'SLOT')"""
    lsn = lsn_text(int.from_bytes(shop.run(peek)[0][0][1:9]))
    with closing(DeadLetters(tmp_path / "dead.jsonl")) as file:
        reason = too_far_ahead(np.array([15])).reason
        file.add("views", f"change 1 of the commit at {lsn}", reason, b"")
    follow(20)
    assert dsts_after(shop, insert(2, 1)) == [1]
    assert dsts_after(shop, "DELETE FROM views WHERE n = 1") == [1]


def test_it_stops_without_its_list_and_a_truncation_empties_that(
    shop: Shop, follow: Follow
) -> None:
    shop.run(insert(1, 1))
    follow(10)
    shop.run("ALTER TABLE SLOT_held RENAME TO away")
    assert "no longer lists the rows that were set aside" in follow(20).last_words()
    shop.run("ALTER TABLE away RENAME TO SLOT_held")
    follow(20)
    assert dsts_after(shop, f"TRUNCATE views; {insert(2, 1)} UPDATE views SET note = 1") == [1]


@pytest.mark.parametrize("is_running", [True, False])
def test_a_row_whose_update_lacked_its_old_row_takes_no_other_rows_edge(
    shop: Shop, follow: Follow, is_running: bool
) -> None:
    connector = follow(20)
    dsts_after(shop, "CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)")
    assert dsts_after(shop, insert(1, 1, month=3) + insert(2, 2)) == [1, 2]
    expected = shop.graph()
    if not is_running:
        shop.kill(connector)
    shop.run("UPDATE views SET b = 2; ALTER TABLE month_3 REPLICA IDENTITY FULL")
    shop.run("DELETE FROM month_3")
    assert "lacked its old row" in shop.refusal(connector if is_running else follow(20))
    assert shop.graph() == expected


def test_a_row_is_deleted_though_its_updates_lacked_their_old_rows(
    shop: Shop, follow: Follow, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    connector = follow(20)
    dsts_after(shop, "CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)")
    assert dsts_after(shop, insert(1, 1, 3) + insert(2, 2, 3) + insert(3, 1)) == [1, 1, 2]
    assert dsts_after(shop, "UPDATE views SET note = 1;" * 3) == [1, 1, 2]
    shop.run("UPDATE views SET b = 1 WHERE n = 2")
    [setting] = re.findall(r'accept_difference = "\w+"', shop.refusal(connector))
    mapping = shop.mapping(TIMED_EDGES) + setting
    monkeypatch.setattr(shop, "mapping", lambda _: mapping)
    shop.rig.client.remove_edges([shop.ids[0]], [2])  # its dead letter, applied by hand
    shop.rig.client.add_edges([shop.ids[0]], [1], time=np.array([15], "datetime64[ms]"))
    shop.run("ALTER TABLE month_3 REPLICA IDENTITY FULL")
    follow(20)
    assert dsts_after(shop, "UPDATE views SET note = 2; DELETE FROM month_3") == [1]
    assert dsts_after(shop, insert(1, 1, 3) + insert(2, 2, 3) + "DELETE FROM views") == []
    letters = dead_letters(tmp_path / "dead.jsonl")
    assert letters and all("lacks the old row" in each["reason"] for each in letters)


def test_an_update_without_its_old_row_that_waits_for_the_connector_stops_it(
    shop: Shop, follow: Follow
) -> None:
    connector = follow(20)
    dsts_after(shop, "CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)")
    assert dsts_after(shop, insert(1, 1, 3)) == [1]
    with ThreadPoolExecutor(1) as pool, shop.synchronous_standbys("*"):
        pool.submit(shop.run, "UPDATE views SET note = 1")
        assert "synchronous_standby_names" in connector.last_words()
    shop.run("ALTER TABLE month_3 REPLICA IDENTITY FULL")
    follow(20)
    assert dsts_after(shop, "DELETE FROM views") == []


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/postgres_stops_at_a_harmless_update_without_its_old_row.md",
)
@pytest.mark.parametrize("cause", ["features", "key", "upgrade"])
def test_an_update_without_its_old_row_that_changes_no_edge_does_not_stop_it(
    shop: Shop, follow: Follow, monkeypatch: pytest.MonkeyPatch, cause: str
) -> None:
    shop.run("ALTER TABLE views ADD x real[] DEFAULT x(1)")
    mapping = shop.mapping(TIMED_EDGES + VERTICES.replace("users", "views").replace('"id"', '"a"'))
    monkeypatch.setattr(shop, "mapping", lambda _: mapping)
    if cause == "upgrade":
        monkeypatch.setenv("COMPARES_NO_UPDATES", "")
    follow(20)
    dsts_after(shop, "CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)")
    assert dsts_after(shop, insert(1, 1, 3) + "UPDATE views SET note = 1") == [1]
    identity = "ALTER TABLE month_3 REPLICA IDENTITY"
    if cause == "upgrade":
        monkeypatch.delenv("COMPARES_NO_UPDATES")
        shop.run(f"{identity} FULL")
        follow(20)
        dsts_after(shop, f"{identity} DEFAULT")
    updates = {"features": "x = x(2)", "key": "n = 7", "upgrade": "note = 2"}
    shop.run(f"UPDATE views SET {updates[cause]}")
    has_stopped = not shop.catches_up(connector := shop.connectors.started[-1])
    shop.run(f"{identity} FULL")
    if has_stopped:
        mapping += re.findall(r'accept_difference = "\w+"', connector.last_words())[0]
        follow(20)
    assert dsts_after(shop, insert(2, 1) + "DELETE FROM month_3") == [1]
    if has_stopped:
        pytest.fail("it went on only once the difference was accepted")


UNKNOWN = pytest.mark.xfail(
    strict=True,
    reason="journal/bugs/postgres_row_set_aside_before_the_upgrade_takes_anothers_edge.md",
)


@pytest.mark.parametrize("limit_at_upgrade", [10, pytest.param(20, marks=UNKNOWN)])
def test_a_row_that_an_earlier_release_set_aside_takes_no_other_rows_edge(
    shop: Shop, follow: Follow, monkeypatch: pytest.MonkeyPatch, limit_at_upgrade: int
) -> None:
    shop.run(insert(1, 1) + insert(2, 2) + insert(3, 3))
    monkeypatch.setenv("LISTS_NO_ROWS", "")
    shop.kill(follow(10))
    monkeypatch.delenv("LISTS_NO_ROWS")
    shop.run(insert(4, 4) + "DELETE FROM views WHERE n = 3")  # so the tables are past the bookmark
    follow(limit_at_upgrade)
    follow(20)
    shop.run(insert(5, 1) + insert(6, 3) + "DELETE FROM views WHERE n = 1")
    assert dsts_after(shop, "UPDATE views SET note = 1;" * 2) == [1, 2, 3, 4]


NEEDS_A_GRANT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/postgres_roles_of_040_stop_it.md"
)


@pytest.mark.parametrize("is_granted", [True, pytest.param(False, marks=NEEDS_A_GRANT)])
def test_an_earlier_releases_role_is_asked_for_the_right_to_make_the_list(
    shop: Shop, follow: Follow, monkeypatch: pytest.MonkeyPatch, is_granted: bool
) -> None:
    shop.run(f"{ROLE} GRANT SELECT ON views TO SLOT")
    mapping = shop.mapping(TIMED_EDGES).replace("postgres@", f"{shop.slot}@")
    monkeypatch.setattr(shop, "mapping", lambda _: mapping)
    monkeypatch.setenv("LISTS_NO_ROWS", "")
    follow(10)
    monkeypatch.delenv("LISTS_NO_ROWS")
    shop.run("REVOKE CREATE ON SCHEMA public FROM SLOT")
    (connector := follow(10)).check_running()
    shop.run(insert(1, 1))
    if is_granted:
        assert "Grant the role CREATE" in connector.last_words()
        shop.run("GRANT CREATE ON SCHEMA public TO SLOT")
    else:
        assert shop.catches_up(connector), connector.output()
    follow(20)
    assert dsts_after(shop, insert(2, 1) + "DELETE FROM views WHERE n = 1") == [1]


def test_a_users_table_of_the_lists_name_is_left_alone(shop: Shop, follow: Follow) -> None:
    shop.run("CREATE TABLE SLOT_held AS SELECT 7")
    connector = follow(20)
    assert shop.run("SELECT * FROM SLOT_held") == [(7,)]
    assert "is in the way" in connector.last_words()
    shop.run("ALTER TABLE SLOT_held RENAME TO away")
    follow(20)
    assert dsts_after(shop, insert(1, 1)) == [1]

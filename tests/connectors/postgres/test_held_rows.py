"""A row that was set aside takes no other row's edge when it is updated or deleted."""

import re
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from graphtide.connectors.rows import LATEST_TIME
from tests.connectors.databases import Server, open_server
from tests.connectors.following import Connector, dead_letters, open_connectors
from tests.connectors.postgres import earlier_release
from tests.connectors.postgres.shop import EDGES, VERTICES, Shop
from tests.e2e.rig import Rig
from tests.e2e.test_times import timed_rig

TIMED_EDGES = EDGES.replace("}", ', time = "at", time_unit = "ms"}')
Follow = Callable[..., Connector]


@pytest.fixture(scope="module")
def cluster_and_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Rig, Server]]:
    with open_server() as server:
        for rig in timed_rig(tmp_path_factory.mktemp("shops"), "manual"):
            yield rig, server


@pytest.fixture
def follow(shop: Shop, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Follow:
    """Replaces the connector. Given a time, by an earlier release's that adds no later one."""
    shop.run("DELETE FROM views; ALTER TABLE views ADD at bigint DEFAULT 15, ADD note int")

    def follow(latest_time: int | None = None, is_accepted: bool = True) -> Connector:
        for connector in shop.connectors.started[-1:]:
            shop.kill(connector)
        monkeypatch.setenv("LATEST_TIME", str(latest_time))
        script = earlier_release.__file__ if latest_time else None
        mapping = shop.mapping(TIMED_EDGES) + is_accepted * f'\naccept_old_slot = "{shop.slot}"'
        new = shop.connectors.start(
            mapping, "--dead-letter", tmp_path / "dead.jsonl", script=script
        )
        shop.catches_up(new)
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
    follow(10)
    shop.run(insert(1, 1) + insert(2, 2))
    assert dsts_after(shop, f"{insert(3, 3)} {insert(4, 4)} UPDATE views SET note = 1") == []
    follow()
    assert dsts_after(shop, insert(5, 2) + insert(6, 4)) == [2, 4]
    assert dsts_after(shop, "DELETE FROM views WHERE n IN (2, 4)") == [2, 4]
    assert dsts_after(shop, "UPDATE views SET note = 2") == [1, 2, 3, 4]
    follow()
    assert dsts_after(shop, "UPDATE views SET note = 3; DELETE FROM views WHERE b < 3") == [3, 4]
    assert shop.run("SELECT FROM SLOT_held") == []


def test_it_stops_without_its_list_and_a_truncation_empties_that(
    shop: Shop, follow: Follow
) -> None:
    follow(10)
    assert dsts_after(shop, insert(1, 1)) == []
    shop.run("ALTER TABLE SLOT_held RENAME TO away")
    assert "no longer lists the rows that were set aside" in follow().last_words()
    shop.run("ALTER TABLE away RENAME TO SLOT_held")
    follow()
    assert dsts_after(shop, f"TRUNCATE views; {insert(2, 1)} UPDATE views SET note = 1") == [1]


@pytest.mark.parametrize("is_running", [True, False])
def test_a_row_whose_update_lacked_its_old_row_takes_no_other_rows_edge(
    shop: Shop, follow: Follow, is_running: bool
) -> None:
    connector = follow()
    dsts_after(shop, "CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)")
    assert dsts_after(shop, insert(1, 1, month=3) + insert(2, 2)) == [1, 2]
    expected = shop.graph()
    if not is_running:
        shop.kill(connector)
    shop.run("UPDATE views SET b = 2; ALTER TABLE month_3 REPLICA IDENTITY FULL")
    shop.run("DELETE FROM month_3")
    assert "lacked its old row" in shop.refusal(connector if is_running else follow())
    assert shop.graph() == expected


def test_a_row_is_deleted_though_its_updates_lacked_their_old_rows(
    shop: Shop, follow: Follow, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    connector = follow()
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
    follow()
    assert dsts_after(shop, "UPDATE views SET note = 2; DELETE FROM month_3") == [1]
    assert dsts_after(shop, insert(1, 1, 3) + insert(2, 2, 3) + "DELETE FROM views") == []
    letters = dead_letters(tmp_path / "dead.jsonl")
    assert letters and all("lacks the old row" in each["reason"] for each in letters)


def test_an_update_without_its_old_row_that_waits_for_the_connector_stops_it(
    shop: Shop, follow: Follow
) -> None:
    connector = follow()
    dsts_after(shop, "CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)")
    assert dsts_after(shop, insert(1, 1, 3)) == [1]
    with ThreadPoolExecutor(1) as pool, shop.synchronous_standbys("*"):
        pool.submit(shop.run, "UPDATE views SET note = 1")
        assert "synchronous_standby_names" in connector.last_words()
    shop.run("ALTER TABLE month_3 REPLICA IDENTITY FULL")
    follow()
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
    follow(99)
    dsts_after(shop, "CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)")
    assert dsts_after(shop, insert(1, 1, 3) + "UPDATE views SET note = 1") == [1]
    identity = "ALTER TABLE month_3 REPLICA IDENTITY"
    if cause == "upgrade":
        monkeypatch.delenv("COMPARES_NO_UPDATES")
        shop.run(f"{identity} FULL")
        follow()
        dsts_after(shop, f"{identity} DEFAULT")
    updates = {"features": "x = x(2)", "key": "n = 7", "upgrade": "note = 2"}
    shop.run(f"UPDATE views SET {updates[cause]}")
    has_stopped = not shop.catches_up(connector := shop.connectors.started[-1])
    shop.run(f"{identity} FULL")
    if has_stopped:
        mapping += re.findall(r'accept_difference = "\w+"', connector.last_words())[0]
        follow()
    assert dsts_after(shop, insert(2, 1) + "DELETE FROM month_3") == [1]
    if has_stopped:
        pytest.fail("it went on only once the difference was accepted")


def test_any_time_before_2200_is_applied_and_nothing_is_listed(shop: Shop, follow: Follow) -> None:
    def rows(first: int) -> str:
        values = (
            f"({first}, 1, v(0), 1, {LATEST_TIME}), ({first + 1}, 1, v(0), 2, {LATEST_TIME + 1})"
        )
        return f"INSERT INTO views VALUES {values}"

    shop.run(rows(1))  # for the first copy
    follow(is_accepted=False)
    assert dsts_after(shop, rows(3)) == [1, 1]
    assert dsts_after(shop, "UPDATE views SET note = 1; DELETE FROM views WHERE n < 3") == [1]
    assert shop.run("SELECT to_regclass('SLOT_held')") == [(None,)]


def test_an_earlier_releases_slot_stops_once_and_asks(
    shop: Shop, follow: Follow, tmp_path: Path
) -> None:
    """Only a real clock has refused times."""
    for rig in timed_rig(tmp_path, None):
        with open_connectors(rig, tmp_path) as shop.connectors:
            follow(10)
            assert f'accept_old_slot = "{shop.slot}"' in follow(is_accepted=False).last_words()
            connector = follow()
            shop.run(insert(1, 1))
            assert shop.catches_up(connector)
            follow(is_accepted=False).check_running()


def test_a_users_table_of_the_lists_name_is_left_alone(shop: Shop, follow: Follow) -> None:
    shop.run("CREATE TABLE SLOT_held AS SELECT 7")
    follow()
    assert dsts_after(shop, insert(1, 1)) == [1]
    assert shop.run("SELECT * FROM SLOT_held") == [(7,)]

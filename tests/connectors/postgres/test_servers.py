"""How a server is set up, and its failover, make no difference to the graph."""

import time

import pytest

from graphtide.connectors.postgres.connection import connect, read_url
from tests.cluster.waiting import eventually
from tests.connectors.databases import open_server
from tests.connectors.postgres.shop import ROLE, Shop, views

pytestmark = pytest.mark.parametrize("version", [18], indirect=True)

HAS_FAILOVER = "SELECT failover FROM pg_replication_slots WHERE slot_name = 'SLOT'"


def test_a_roles_timeouts_and_isolation_do_not_hold_up_the_first_copy(shop: Shop) -> None:
    timeouts = "statement", "transaction", "idle_in_transaction_session", "idle_session", "lock"
    shop.run(ROLE + "".join(f"ALTER ROLE SLOT SET {x}_timeout = '1s';" for x in timeouts))
    shop.run("ALTER ROLE SLOT SET default_transaction_isolation = serializable")
    with shop.server.connect() as blocker, blocker.transaction():
        blocker.execute("SELECT txid_current()")  # a new slot waits for this
        connector = shop.connectors.start(shop.as_role())
        eventually(shop.has_slot)
        time.sleep(1.5)
    shop.assert_in_step(connector)
    assert "PostgreSQL again" not in connector.output()


def test_the_slot_of_an_earlier_release_is_marked_for_failover(shop: Shop) -> None:
    shop.kill(shop.follow())
    with connect(read_url(shop.server.url), replication="database") as replication:
        replication.execute(f"ALTER_REPLICATION_SLOT {shop.slot} (FAILOVER false)")
    shop.follow()
    assert shop.run(HAS_FAILOVER) == [(True,)]


def test_it_goes_on_from_a_standby_that_is_promoted(shop: Shop) -> None:
    is_synced = f"{HAS_FAILOVER} AND synced AND NOT temporary"
    with open_server(is_newest=True) as primary, open_server(True, primary) as standby:
        shop = Shop(shop.rig, primary, shop.connectors)
        ports = f"{primary.port},127.0.0.1:{standby.port}"
        mapping = shop.mapping().replace(f":{primary.port}/", f":{ports}/")
        connector = shop.connectors.start(mapping.replace("?", "?target_session_attrs=primary&"))
        assert shop.catches_up(connector)

        def has_copied_slot() -> bool:
            shop.run(f"{views(1, 1)} SELECT pg_log_standby_snapshot()")
            return bool(standby.run(is_synced.replace("SLOT", shop.slot)))

        eventually(has_copied_slot)
        primary.stop()
        standby.promote()
        shop.server.url = shop.server.url.replace(f":{primary.port}/", f":{standby.port}/")
        shop.run(f"{views(2)} DELETE FROM views WHERE b = v(1)")
        shop.assert_in_step(connector)
        primary.start()  # so that it can be stopped as any other

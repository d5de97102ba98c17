"""A role with the fewest rights, some of which it loses after the first copy."""

from pathlib import Path

from tests.connectors.following import Connector, dead_letters
from tests.connectors.postgres.shop import ROLE, Shop, views


def start(shop: Shop, *words: object) -> Connector:
    return shop.connectors.start(shop.as_role(), *words)


def test_only_the_first_copy_needs_to_read_a_marker(shop: Shop) -> None:
    shop.run(f"{ROLE} ALTER TABLE views ADD billing_state text")
    assert 'put ignore = ["billing_state"]' in shop.refusal(start(shop))
    shop.run("GRANT SELECT (billing_state) ON views TO SLOT")
    connector = start(shop)
    assert shop.catches_up(connector)
    shop.run("REVOKE SELECT (billing_state) ON views FROM SLOT")
    shop.run("VACUUM FULL views")
    shop.run(views(1))
    shop.assert_in_step(connector)


def test_a_new_partitions_update_is_set_aside_without_the_right_to_make_tables(
    shop: Shop, tmp_path: Path
) -> None:
    shop.run(ROLE)
    connector = start(shop, "--dead-letter", tmp_path / "dead.jsonl")
    assert shop.catches_up(connector)
    for step in (
        "REVOKE CREATE ON SCHEMA public FROM SLOT",
        "CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)",
        views(3, 1),
        "UPDATE month_3 SET a = a",
    ):
        shop.run(step)
        assert shop.catches_up(connector), connector.output()
    assert len({each["offset"] for each in dead_letters(tmp_path / "dead.jsonl")}) == 1

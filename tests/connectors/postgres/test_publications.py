"""Neither the publication nor the connector's advice makes the application's statements fail."""

import psycopg
import pytest

from graphtide.connectors.postgres.publication import guard_script
from tests.cluster.waiting import eventually
from tests.connectors.postgres.shop import ROLE, Shop

pytestmark = pytest.mark.parametrize("version", [18], indirect=True)

GENERATED = "ALTER TABLE views ADD twice bigint GENERATED ALWAYS AS (2 * b) {};"
NO_IDENTITY = "CREATE TABLE north PARTITION OF users FOR VALUES IN (3);"
OLD_PUBLICATION = (
    "CREATE PUBLICATION SLOT FOR TABLE views, users WITH (publish_via_partition_root);"
)
WRITES = """UPDATE views SET b = b + 1; DELETE FROM views WHERE n = 1;
    INSERT INTO users SELECT max(region), v(70), x(1) FROM users; UPDATE users SET x = x(7);
    DELETE FROM users WHERE id = v(70)"""
OWNER = """CREATE ROLE SLOT LOGIN REPLICATION PASSWORD 'tide';
    GRANT CREATE ON DATABASE SLOT TO SLOT; GRANT CREATE ON SCHEMA public TO SLOT;
    ALTER TABLE views OWNER TO SLOT; ALTER TABLE users OWNER TO SLOT;"""


@pytest.mark.parametrize("before", ["", OLD_PUBLICATION], ids=["new", "of 0.9.0"])
def test_a_table_with_a_stored_column_is_followed(shop: Shop, before: str) -> None:
    shop.run(GENERATED.format("STORED") + before)
    connector = shop.follow()
    shop.run(WRITES)
    shop.assert_in_step(connector)


@pytest.mark.parametrize("before", ["", OLD_PUBLICATION], ids=["new", "of 0.9.0"])
def test_a_table_with_a_virtual_column_is_refused_and_not_published(
    shop: Shop, before: str
) -> None:
    shop.run(GENERATED.format("VIRTUAL") + before)
    assert "twice is a virtual generated column" in shop.refusal() and not shop.has_slot()
    shop.run(WRITES)


def test_migrations_leave_the_tables_writable_while_no_connector_runs(shop: Shop) -> None:
    shop.kill(shop.follow())
    shop.run(GENERATED.format("STORED") + NO_IDENTITY + WRITES)
    shop.run("INSERT INTO users VALUES (3, v(8), x(8)); UPDATE north SET x = x(9)")
    shop.assert_in_step(connector := shop.follow())
    shop.run(
        "ALTER TABLE views ADD thrice bigint GENERATED ALWAYS AS (3 * b); UPDATE views SET n = -n"
    )
    words = shop.refusal(connector)
    assert "thrice is a virtual generated column" in words
    shop.run("ALTER TABLE views DROP thrice;" + words.partition("run: ")[2])
    shop.assert_in_step(shop.follow())


def test_a_superuser_may_guard_the_publication_of_another_role(shop: Shop) -> None:
    shop.run(ROLE + guard_script(shop.slot))
    shop.run(f"{GENERATED.format('STORED')} {NO_IDENTITY} {WRITES}")
    connector = shop.connectors.start(shop.as_role())
    assert shop.catches_up(connector)
    shop.run(WRITES)
    shop.assert_in_step(connector)


def test_an_owner_cures_a_migration_that_no_guard_has_seen(shop: Shop) -> None:
    shop.run(OWNER)
    connector = shop.connectors.start(shop.as_role())
    assert shop.catches_up(connector)
    shop.run(f"SET ROLE SLOT; {NO_IDENTITY}")
    eventually(lambda: "ran ALTER TABLE north REPLICA IDENTITY FULL" in connector.output())
    shop.run(GENERATED.format("STORED") + WRITES)
    shop.assert_in_step(connector)
    shop.run("ALTER TABLE views ADD thrice bigint GENERATED ALWAYS AS (3 * b)")
    assert "virtual generated column" in shop.refusal(connector)
    shop.run(WRITES)


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.ObjectNotInPrerequisiteState,
    reason="journal/bugs/postgres_publication_blocks_the_applications_updates.md",
)
def test_a_migration_that_no_guard_sees_leaves_the_tables_writable(shop: Shop) -> None:
    shop.run(OWNER)
    connector = shop.connectors.start(shop.as_role())
    assert shop.catches_up(connector)
    shop.kill(connector)
    shop.run(f"{NO_IDENTITY} INSERT INTO users VALUES (3, v(8), x(8)); UPDATE north SET x = x(9)")


def test_a_role_that_cannot_cure_it_stops_and_gives_the_statement(shop: Shop) -> None:
    shop.run(ROLE + GENERATED.format("STORED"))
    with pytest.raises(psycopg.errors.InvalidColumnReference):
        shop.run(WRITES)
    shop.run(shop.refusal(shop.connectors.start(shop.as_role())).partition("at once: ")[2])
    shop.run(WRITES)


@pytest.mark.parametrize(
    ("other", "remedy"),
    [("views (n, month)", "no list of columns"), ("views", "publish_generated_columns = stored")],
)
def test_it_does_not_advise_an_identity_that_another_publication_forbids(
    shop: Shop, other: str, remedy: str
) -> None:
    shop.run(f"""ALTER TABLE month_1 REPLICA IDENTITY DEFAULT; {GENERATED.format("STORED")}
        CREATE PUBLICATION theirs FOR TABLE {other} WITH (publish_via_partition_root)""")
    assert remedy in (words := shop.refusal()) and "ALTER TABLE" not in words


MANY_PARTITIONS = """CREATE TABLE big (LIKE users) PARTITION BY HASH (id);
    DO $$ BEGIN FOR n IN 0..99 LOOP EXECUTE format(
        'CREATE TABLE big_%s PARTITION OF big FOR VALUES WITH (MODULUS 100, REMAINDER %1$s)', n);
    END LOOP; END $$;
    SET max_stack_depth = '200kB';  -- in place of a thousand partitions
    ALTER TABLE users ATTACH PARTITION big FOR VALUES IN (3)"""


@pytest.mark.parametrize(
    "migration",
    [
        f"SET session_replication_role = replica; {GENERATED.format('VIRTUAL')}",
        f"CREATE SCHEMA archive {NO_IDENTITY}",
        f"DROP PUBLICATION SLOT; {NO_IDENTITY} {OLD_PUBLICATION}",
        MANY_PARTITIONS,
    ],
    ids=["as a replica", "within a schema", "published again", "many partitions"],
)
def test_the_guard_cures_a_migration_however_it_is_made(shop: Shop, migration: str) -> None:
    shop.run(OLD_PUBLICATION + guard_script(shop.slot))
    shop.run(migration)
    shop.run(WRITES)


def test_the_guard_locks_no_table_for_an_unrelated_command(shop: Shop) -> None:
    shop.run(ROLE + NO_IDENTITY + guard_script(shop.slot))
    with shop.server.connect() as other, other.transaction():
        other.execute(f"SET ROLE {shop.slot}; CREATE TEMP TABLE scratch ()")
        assert shop.run("SELECT mode FROM pg_locks WHERE relation = 'north'::regclass") == []


@pytest.mark.parametrize("column", ["STORED", "VIRTUAL"])
def test_the_full_identity_gives_way_if_another_publication_lacks_a_new_column(
    shop: Shop, column: str
) -> None:
    shop.run("CREATE PUBLICATION theirs FOR ALL TABLES")
    connector = shop.follow()
    shop.run(GENERATED.format(column))
    shop.run("UPDATE views SET n = -n WHERE n < 0")  # it is refused even if it changes no row
    remedy = "give that publication" if column == "STORED" else "virtual generated column"
    assert remedy in connector.last_words() and "IDENTITY FULL;" not in connector.output()
    shop.run(WRITES)

"""`where` on tables. PostgreSQL itself says which rows each should have."""

import random
from collections import Counter
from contextlib import closing

import pytest

from graphtide.connectors.mapping import EdgeMapping
from graphtide.connectors.postgres.connection import connect, read_url
from graphtide.connectors.postgres.filters import require_testable_columns
from graphtide.connectors.postgres.tables import find_tables
from graphtide.connectors.row_filter import parse_filter
from graphtide.connectors.streams import SourceError
from tests.connectors.following import Connector, Graph
from tests.connectors.postgres.shop import EDGES, VERTICES, Shop, views

pytestmark = pytest.mark.parametrize("version", [18], indirect=True)

LIVE = "deleted_at is null"
COLUMNS = "".join(
    f"""ALTER TABLE {table} ADD deleted_at timestamptz, ADD stars numeric DEFAULT 3, ADD tag text
        DEFAULT 'ok'; ALTER TABLE {table} ALTER tag SET STORAGE EXTERNAL;"""
    for table in ("views", "users")
)


def filtered(where: str) -> str:
    return (EDGES + VERTICES).replace("}", f', where = "{where}"}}')


def assert_in_step(shop: Shop, connector: Connector, where: str) -> None:
    assert shop.catches_up(connector), connector.output()
    expected = Graph(Counter(shop.run(f"SELECT a, b::int8, 0 FROM views WHERE {where}")))
    for vertex, features in shop.run(f"SELECT id, x FROM users WHERE {where}"):
        expected.set_features(vertex, features)
    assert shop.graph() == expected


def test_each_form_means_what_it_does_in_sql(shop: Shop) -> None:
    shop.run("""CREATE TABLE cells AS SELECT * FROM
        unnest('{t,f,null}'::bool[]) b, unnest('{-1,2.50,3,NaN,null}'::numeric[]) n,
        unnest(ARRAY['', 'it''s', 'a and b', null]) s, unnest(
            '{2026-01-31 00:00Z,2026-01-31 00:00:00.000001Z,infinity,null,0044-03-15 BC,
            9999-12-31 23:59:59.999999Z,9999-12-31 23:59-05,-infinity}'::timestamptz[]) t""")
    forms = ["b", "not b", "b is not true", "b is not false", "b is false", "b <> true"]
    forms += [f"n {sign} 2.5" for sign in ("=", "<>", "<", "<=", ">", ">=")]
    forms += ["n not in (3, -1e0)", "s = ''", "s != 'it''s'", "s in ('a and b', '') and b"]
    forms += ["t > '2026-01-31'", "t <= '2026-01-31 01:00+01'", "t = 'infinity'", "s is not null"]
    forms += ["t > '-infinity'", "t < '0001-01-01'", "t > '9999-12-31 23:59:59.999999'"]
    with shop.server.connect() as database:
        database.execute("SET TimeZone = UTC")
        for form in forms:
            query = f"SELECT left(b::text, 1), n::text, s, t::text, ({form}) IS TRUE FROM cells"
            for *cells, verdict in database.execute(query):
                texts = [None if each is None else each.encode() for each in cells]
                row = dict(zip("bnst", texts, strict=True))
                assert parse_filter(form).passes(row) == verdict, (form, row)


def test_what_would_mean_something_else_in_sql_is_refused(shop: Shop) -> None:
    shop.run("""CREATE TYPE mood AS ENUM ('ok', 'sad'); CREATE DOMAIN feeling AS mood;
        CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE cells (a int, e feeling, s text COLLATE blind, v varchar(2), r views, d date,
            t timestamp(0), z timestamptz, u uuid)""")
    uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
    with closing(connect(read_url(shop.server.url))) as database:

        def check(where: str) -> None:
            tables = find_tables(database, {"cells": [EdgeMapping(src="a", dst="a", where=where)]})
            require_testable_columns(database, tables)

        check(f"e in ('ok', 'sad') and s is null and v <> 'it''s 100%' and u = '{uuid}'")
        check("d < 'infinity' and d > '2026-01-31 00:00' and t > '2026-01-31 00:00:00.5Z'")
        check("z >= '2026-01-31T12:00+05:30' and z > '2026-01-31'")
        for where, complaint in [
            ("e in ('ok', 'sda')", "'sda', which is no value of its type mood"),
            ("s = 'paid'", "its collation is not deterministic"),
            ("r is null", "its type has fields"),
            ("d >= '2026-01-31 12:00'", "its type date reads as '2026-01-31'"),
            ("t >= '2026-01-31 12:00+05'", "reads as '2026-01-31 12:00:00'"),
            (f"u = '{uuid.upper()}'", f"reads as '{uuid}'"),
            ("u = 'x'", "no value of its type uuid"),
        ]:
            with pytest.raises(SourceError, match=complaint):
                check(where)


def test_a_table_may_have_an_entry_for_each_of_many_values(shop: Shop) -> None:
    shop.run(views(1, 40))
    entry = '[[edges]]\ntable = "views"\nsrc = "a"\ndst = "b"\nwhere = "n = {}"\n'
    entries = VERTICES + "".join(map(entry.format, range(1, 51)))
    shop.assert_in_step(shop.follow(entries=entries))


@pytest.mark.parametrize("has_key", [False, True])
def test_rows_leave_and_enter_through_kills_and_comparisons(shop: Shop, has_key: bool) -> None:
    """A long tag is stored apart, and an update that leaves it alone does not send it."""
    where, choices = f"{LIVE} and stars >= 2.5 and tag <> 'spam'", random.Random(has_key)
    if has_key:
        shop.run("""CREATE TABLE keyed (LIKE users, UNIQUE (id)); INSERT INTO keyed TABLE users;
            DROP TABLE users; ALTER TABLE keyed RENAME TO users;
            ALTER TABLE users REPLICA IDENTITY FULL""")
    shop.run(COLUMNS + views(1) + views(2))
    changes = ["deleted_at = now()", *["deleted_at = null"] * 3, "stars = 2", "stars = null"]
    changes += ["stars = 4", "stars = 2.5", "tag = 'spam'", *["tag = repeat('x', 9000)"] * 2]

    def change() -> None:
        for _ in range(15):
            on_views = f"UPDATE views SET {choices.choice(changes)} WHERE n % 4 = "
            on_users = f"UPDATE users SET {choices.choice(changes)}, region = 3 - region WHERE "
            shop.run(f"""{on_views} {choices.randrange(4)};
                {on_users} id % 3 = {choices.randrange(3)};
                DELETE FROM views WHERE n = {choices.randrange(60)}""")

    change()
    for _ in range(3):
        connector = shop.follow(entries=filtered(where))
        change()
        assert_in_step(shop, connector, where)
        shop.kill(connector)
        change()
        shop.run("VACUUM FULL views")
    assert "comparing the tables" in connector.output()


def test_a_deleted_row_neither_keeps_nor_takes_the_vertex_of_a_live_one(shop: Shop) -> None:
    shop.run(COLUMNS + "INSERT INTO users SELECT 2, v(g), x(7), now() FROM generate_series(1, 2) g")
    connector = shop.follow(entries=filtered(LIVE))
    shop.run("DELETE FROM users WHERE id = v(1) AND region = 1 OR id = v(2) AND region = 2")
    assert_in_step(shop, connector, LIVE)
    shop.kill(connector)
    shop.run("UPDATE users SET deleted_at = now() WHERE id = v(3)")
    shop.run("INSERT INTO users VALUES (2, v(3), x(8), now())")
    assert_in_step(shop, shop.follow(entries=filtered(LIVE)), LIVE)


def test_a_filter_may_change_only_if_no_applied_row_changes_its_verdict(shop: Shop) -> None:
    shop.run(COLUMNS)
    connector = shop.follow()
    shop.run("UPDATE views SET deleted_at = now() WHERE n = 1")
    assert 'where = "deleted_at is null"' in shop.refusal(connector)
    connector = shop.follow(entries=filtered(LIVE))
    assert_in_step(shop, connector, LIVE)
    shop.kill(connector)
    for entries, complaint in [
        (filtered(f"{LIVE} and stars > 3"), "a `where` was changed"),
        (filtered("stars = 3").replace("}", ', ignore = ["deleted_at"]}'), "a `where` was changed"),
        (filtered("tag"), "takes tag of views for a boolean, but its type is text"),
    ]:
        assert complaint in shop.refusal(shop.connectors.start(shop.mapping(entries)))
    connector = shop.follow(entries=filtered("deleted_at IS NULL"))
    assert "comparing" not in connector.output()


@pytest.mark.xfail(strict=True, reason="journal/runs/trying-sources.md, under Open")
def test_a_filter_may_be_added_after_a_soft_delete_late_in_a_large_transaction(shop: Shop) -> None:
    entries = '[[edges]]\ntable = "views"\nsrc = "a"\ndst = "b"\n'
    shop.run(COLUMNS)
    connector = shop.follow(entries=entries * 20)
    shop.run("""INSERT INTO views (month, a, b) SELECT 1, v(1), v(2) FROM generate_series(1, 25000);
        UPDATE views SET deleted_at = now() WHERE n = 1""")
    assert LIVE in shop.refusal(connector)
    shop.follow(entries=f'{entries}where = "{LIVE}"\n' * 20)

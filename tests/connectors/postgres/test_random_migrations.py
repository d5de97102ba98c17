"""A real PostgreSQL is changed at random, while its connector is killed.

Either the graph ends up equal to the tables, or the connector stops and names something that was
done and that cannot be followed.
"""

import random

import pytest

from tests.connectors.postgres.shop import Shop, partition, views

BURSTS, STEPS = 5, 8

# `{month}` has a partition, `{new}` has none yet, and `{n}` is from 1 to 9.
ROWS = [
    "INSERT INTO views (month, a, b) SELECT {month}, v({n}), v(g) FROM generate_series(1, 30) g",
    "UPDATE views SET b = v({n}) WHERE n % 9 = {n}",
    "UPDATE views SET month = {month}, a = nullif(v({n}), v(1)) WHERE n % 9 = {n}",
    "DELETE FROM views WHERE n % 9 = {n}",
    "DELETE FROM users WHERE id = v({n}); INSERT INTO users VALUES (1, v({n}), x({month}))",
    "UPDATE users SET region = 3 - region, x = x({n}) WHERE id % 2 = {n} % 2",
    "UPDATE users SET id = id + 1",
    "DELETE FROM users WHERE id = v({n})",
]
NEW_PARTITION = partition("views", "month_{new}", "{new}")
REPUBLISH = "ALTER PUBLICATION SLOT SET TABLE views, users"
HARMLESS = [
    NEW_PARTITION,
    NEW_PARTITION + views("{new}"),
    NEW_PARTITION + views("{new}") + "DELETE FROM month_{new}; DROP TABLE month_{new}",
    "DELETE FROM month_{month}; TRUNCATE month_{month}",
    "VACUUM FULL month_{month}",
    "VACUUM FULL users",
    "ALTER TABLE views ADD extra_{new} float8 DEFAULT random()",
    "ALTER TABLE users ADD extra_{new} int DEFAULT 7; CREATE INDEX ON users (id)",
    "ALTER TABLE views ALTER b TYPE numeric",
    f"ALTER PUBLICATION SLOT SET TABLE users; {REPUBLISH}",
]
# With what a stop must then say.
HARMFUL = {
    "TRUNCATE month_{month}": "truncated",
    "TRUNCATE views": "truncation",
    NEW_PARTITION + views("{new}") + "DROP TABLE month_{new}": "dropped",
    "ALTER TABLE views DETACH PARTITION month_{month}; DELETE FROM month_{month} WHERE n % 2 = 0;"
    "ALTER TABLE views ATTACH PARTITION month_{month} FOR VALUES IN ({month})": "detached",
    "ALTER TABLE month_{month} REPLICA IDENTITY DEFAULT; DELETE FROM month_{month};"
    "ALTER TABLE month_{month} REPLICA IDENTITY FULL": "REPLICA IDENTITY FULL",
    "ALTER TABLE month_{month} SET UNLOGGED; DELETE FROM month_{month};"
    "ALTER TABLE month_{month} SET LOGGED": "rewritten",
    "ALTER TABLE views ALTER a TYPE bigint USING a + 1": "column",
    f"ALTER PUBLICATION SLOT SET TABLE views; DELETE FROM users; {REPUBLISH}": "publication",
}
# Migrations that are undone after some traffic. Each has a seed of its own, after the first four.
UNDONE = {
    "CREATE TABLE loose (LIKE views INCLUDING ALL); ALTER TABLE loose REPLICA IDENTITY FULL;"
    "INSERT INTO loose (month, a, b) VALUES ({new}, v(50), v(51));"
    "ALTER TABLE views ATTACH PARTITION loose FOR VALUES IN ({new});"
    "UPDATE loose SET b = v(52); UPDATE loose SET b = v(51);"
    "ALTER TABLE views DETACH PARTITION loose": "before it was undone",
    "CREATE TABLE loose (LIKE users); ALTER TABLE loose REPLICA IDENTITY FULL;"
    "INSERT INTO loose VALUES (3, v(500), x(1));"
    "ALTER TABLE users ATTACH PARTITION loose FOR VALUES IN (3);"
    "UPDATE loose SET x = x(2); UPDATE loose SET x = x(1);"
    "ALTER TABLE users DETACH PARTITION loose": "before it was undone",
}
MONTHS = (
    "SELECT substr(relid::text, 7)::int FROM pg_partition_tree('views') WHERE isleaf ORDER BY 1"
)


@pytest.mark.parametrize("seed", range(4 + len(UNDONE)))
def test_the_graph_equals_the_tables_or_a_stop_names_the_cause(shop: Shop, seed: int) -> None:
    choices, causes = random.Random(seed), []
    harmful_step = choices.randrange(BURSTS * STEPS) if seed % 2 or seed >= 4 else None
    connector = shop.follow()
    for step in range(BURSTS * STEPS):
        if step == harmful_step:
            statement, cause = choices.choice(list(HARMFUL.items()))
            if seed >= 4:
                statement, cause = list(UNDONE.items())[seed - 4]
            causes.append(cause)
        else:
            statement = choices.choice(choices.choice([ROWS, ROWS, HARMLESS]))
        [month] = choices.choice(shop.run(MONTHS))
        shop.run(statement.format(month=month, new=100 + step, n=choices.randint(1, 9)))
        if choices.random() < 0.1:
            connector.kill()
        if step % STEPS == STEPS - 1:
            if connector.process.poll() not in (None, 1):
                connector = shop.start("--batch-rows", choices.randint(5, 50))
            if not shop.catches_up(connector):
                assert any(cause in connector.last_words() for cause in causes), connector.output()
                return
    assert shop.graph() == shop.tables()

"""Changes of the schema, the partitions and the publication, which no slot sends."""

import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from tests.cluster.waiting import eventually
from tests.connectors.following import Connector, dead_letters
from tests.connectors.postgres import without_foreign_keys
from tests.connectors.postgres.shop import EDGES, REMOVING, VERTICES, Shop, partition, views
from tests.e2e.rig import PATIENCE_S, WIDTH

LOOSE = "CREATE TABLE loose (LIKE views INCLUDING ALL); ALTER TABLE loose REPLICA IDENTITY FULL;"
ATTACH = "ALTER TABLE views ATTACH PARTITION loose FOR VALUES IN (3);"
REPUBLISH = "ALTER PUBLICATION SLOT SET TABLE views, users"


def follow_removing(shop: Shop, vertices: str = REMOVING) -> Connector:
    """A client writes the edges, since vertices with several rows can have no foreign keys."""
    if not shop.connectors.started:
        src, dst, _ = zip(*shop.tables().edges.elements(), strict=True)
        shop.rig.client.add_edges(list(src), list(dst))
    return shop.follow(entries=vertices)


def test_ordinary_migrations_do_not_stop_it(shop: Shop) -> None:
    connector = shop.follow()
    shop.run(LOOSE + ATTACH)
    shop.run("CREATE TABLE month_4 PARTITION OF views FOR VALUES IN (4)")
    assert shop.catches_up(connector)
    assert "ALTER TABLE month_4 REPLICA IDENTITY FULL" in connector.output()
    shop.run(f"{views(3)} {views(4)} ALTER TABLE month_4 REPLICA IDENTITY FULL")
    shop.run("DELETE FROM views WHERE b = v(1); ALTER TABLE views ADD note text; ANALYZE")
    shop.assert_in_step(connector)
    assert "comparing" not in connector.output()

    shop.run("VACUUM FULL")
    shop.run("DELETE FROM views WHERE month = 1; DROP TABLE month_1")
    assert shop.catches_up(connector)
    shop.kill(connector)
    shop.run(f"ALTER TABLE views ALTER b TYPE bigint, ADD r float8 DEFAULT random(); {views(2)}")
    shop.run(f"ALTER PUBLICATION SLOT SET TABLE users; {REPUBLISH}")
    shop.assert_in_step(shop.start())


def test_a_column_of_features_may_be_widened_but_not_rounded(shop: Shop) -> None:
    connector = shop.follow()
    shop.run("UPDATE users SET x[1] = 0.1")  # which becomes 0.10000000149011612
    shop.run("ALTER TABLE users ALTER x TYPE float8[]")
    shop.assert_in_step(connector)
    shop.run("ALTER TABLE users ALTER x TYPE int[]")
    assert "a mapped column" in shop.refusal(connector)


def test_a_bad_row_does_not_keep_its_column_from_being_widened(shop: Shop, tmp_path: Path) -> None:
    shop.run("UPDATE users SET x[1] = 0.1, x[2] = NULL, x[3] = -1e-20 WHERE id = v(1)")
    connector = shop.follow("--dead-letter", tmp_path / "bad.jsonl")
    shop.run("ALTER TABLE users ALTER x TYPE float8[]")
    assert shop.catches_up(connector), connector.output()


@pytest.mark.parametrize(
    ("statements", "cause", "is_running"),
    [
        ([f"TRUNCATE month_1; {views(1)}"], "truncated, rewritten", True),
        (["TRUNCATE east"], "truncated, rewritten", False),
        (["DROP TABLE month_1"], "dropped (month_1)", True),
        ([LOOSE, "INSERT INTO loose VALUES (1, 3, v(3), v(3))", ATTACH], "attached", True),
        ([partition("views", "brief", 3), views(3), "DROP TABLE brief"], "dropped", False),
        (["ALTER TABLE views ALTER b TYPE bigint USING b + 1"], "column", False),
        (["ALTER PUBLICATION SLOT SET TABLE users", views(1), REPUBLISH], "publication", False),
    ],
    ids=["truncated", "truncated unseen", "dropped", "attached", "brief", "column", "publication"],
)
def test_rows_that_change_unsent_stop_it_until_the_difference_is_accepted(
    shop: Shop, statements: list[str], cause: str, is_running: bool
) -> None:
    connector = shop.follow()
    if not is_running:
        shop.kill(connector)
    for statement in statements:
        shop.run(statement)
    [(end,)] = shop.run("SELECT pg_current_wal_flush_lsn()")
    shop.run("INSERT INTO views (month, a, b) VALUES (2, v(77), v(78))")
    later = shop.ids[77], shop.ids[78], 0
    words = shop.refusal(connector if is_running else None)
    assert cause in words
    assert not shop.has_confirmed(end) and later not in shop.graph().edges
    assert shop.catches_up(shop.accept(words))
    assert shop.graph().edges[later] == 1


def test_what_was_compared_is_applied_whatever_migration_comes_next(shop: Shop) -> None:
    shop.kill(shop.follow())
    for _ in range(10):
        shop.run(views(2, 20))
    shop.run("VACUUM FULL month_1")
    connector, expected = shop.start("--rate", 100), shop.tables()
    eventually(lambda: "streaming changes" in connector.output())
    shop.run("TRUNCATE month_1")
    assert "truncated" in shop.refusal(connector)
    assert shop.graph() == expected


def test_a_new_partition_is_not_trusted_before_its_changes_have_been_seen(shop: Shop) -> None:
    """Truncated as it is made, it looks as if it had never had a row."""
    connector = shop.follow("--rate", 100)
    with shop.server.connect() as database:
        for _ in range(600):  # two minutes' worth
            database.execute(views(2, 20))
    shop.run(f"{partition('views', 'brief', 3)} {views(3)} TRUNCATE brief")
    before = connector.updates()
    eventually(lambda: connector.updates() >= before + 120)  # batches that were under way, and more
    shop.kill(connector)
    assert "truncated" in shop.refusal()


def test_a_truncation_that_is_set_aside_names_its_tables_and_excuses_no_other(
    shop: Shop, tmp_path: Path
) -> None:
    words = "--dead-letter", (letters := tmp_path / "dead.jsonl")
    connector = shop.follow(*words)
    shop.run("TRUNCATE users; DROP TABLE month_1")
    assert "the rows of views are no longer" in (refusal := shop.refusal(connector))
    assert shop.catches_up(connector := shop.accept(refusal, *words))
    shop.run("TRUNCATE users, views")
    assert shop.catches_up(connector)
    assert {each["source"] for each in dead_letters(letters)} == {"users", "views"}


def test_a_commit_that_waits_for_a_standby_is_no_difference(shop: Shop) -> None:
    connector = shop.follow()
    before = connector.updates()
    with ThreadPoolExecutor(1) as pool, shop.synchronous_standbys("absent"):
        pool.submit(shop.run, views(1))
        eventually(lambda: connector.updates() > before)
        assert shop.catches_up(connector)
        shop.run("SET synchronous_commit = local; ALTER TABLE users ALTER id SET NOT NULL")
        eventually(lambda: connector.check_running() or connector.output().count("comparing") > 1)
    shop.assert_in_step(connector)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_waiting_commit_is_no_difference_after_a_local_one(
    shop: Shop, is_restarted: bool
) -> None:
    connector = shop.follow()
    before = connector.updates()
    with ThreadPoolExecutor(1) as pool, shop.synchronous_standbys("absent"):
        pool.submit(shop.run, views(1))
        eventually(lambda: connector.updates() > before)
        if is_restarted:
            shop.kill(connector)
            connector = shop.start()
        shop.run(f"SET synchronous_commit = local; {views(2)}")
        assert shop.catches_up(connector)
        shop.run("SET synchronous_commit = local; ALTER TABLE users ALTER id SET NOT NULL")
        eventually(lambda: connector.check_running() or connector.output().count("comparing") > 1)
    shop.assert_in_step(connector)


def test_an_accepted_difference_excuses_no_other(shop: Shop) -> None:
    connector = shop.follow()
    for _ in range(2):
        shop.run(f"TRUNCATE month_1; {views(1)}")
        connector = shop.accept(shop.refusal(connector))
        assert shop.catches_up(connector)
    shop.run("VACUUM FULL month_1")
    assert shop.catches_up(connector)


@pytest.mark.parametrize(
    ("change", "cause", "cure"),
    [
        (
            "ALTER TABLE views DETACH PARTITION month_1",
            "detached or dropped (month_1)",
            "ALTER TABLE views ATTACH PARTITION month_1 FOR VALUES IN (1)",
        ),
        (
            "ALTER TABLE views RENAME TO old; CREATE TABLE views (LIKE old)",
            "the table views was dropped, renamed or made again",
            "DROP TABLE views; ALTER TABLE old RENAME TO views",
        ),
        (
            "ALTER TABLE month_1 SET UNLOGGED",
            "ALTER TABLE month_1 SET LOGGED",
            "ALTER TABLE month_1 SET LOGGED",
        ),
        ("ALTER PUBLICATION SLOT SET TABLE users", "lacks some changes of views", REPUBLISH),
    ],
    ids=["detached", "swapped", "unlogged", "unpublished"],
)
def test_it_goes_on_once_what_stopped_it_is_undone(
    shop: Shop, change: str, cause: str, cure: str
) -> None:
    connector = shop.follow()
    shop.run(f"{views(2)} {change}")
    assert cause in shop.refusal(connector)
    shop.run(f"{cure}; {views(1)}")
    shop.assert_in_step(shop.start())


def test_a_row_that_stood_in_for_a_detached_one_does_not_take_its_vertex_along(shop: Shop) -> None:
    bounds = f"FOR VALUES IN ({shop.ids[5]})"
    shop.run(f"""DROP TABLE users;
        CREATE TABLE users (id bigint PRIMARY KEY, x real[]) PARTITION BY LIST (id);
        {partition("users", "old", shop.ids[5])} CREATE TABLE rest PARTITION OF users DEFAULT;
        ALTER TABLE users REPLICA IDENTITY FULL; ALTER TABLE rest REPLICA IDENTITY FULL;
        INSERT INTO users VALUES (v(5), x(1))""")
    shop.kill(shop.follow())
    shop.run("ALTER TABLE users DETACH PARTITION old; INSERT INTO users VALUES (v(5), x(3))")
    shop.run("INSERT INTO views VALUES (99, 1, -1, -1)")  # so that another process must go on
    shop.run(f"DELETE FROM users; ALTER TABLE users ATTACH PARTITION old {bounds}")
    assert "--dead-letter" in shop.refusal()
    shop.follow("--dead-letter", "/dev/null")
    assert shop.graph().features == {shop.ids[5]: [1] * WIDTH}


def test_a_row_that_came_and_went_with_a_partition_and_changed_between_stops_it(shop: Shop) -> None:
    shop.kill(shop.follow())
    expected, insert = shop.tables(), "INSERT INTO loose VALUES (1, 3, v(3), v(3))"
    for statement in LOOSE + insert, ATTACH, "DELETE FROM loose", insert:
        shop.run(statement)
    shop.run("ALTER TABLE views DETACH PARTITION loose")
    assert "were changed before it was undone" in (words := shop.refusal())
    assert shop.graph() == expected
    assert shop.catches_up(shop.accept(words))


def test_a_table_that_is_dropped_stops_it(shop: Shop) -> None:
    connector = shop.follow(entries=EDGES)
    shop.run("DROP TABLE views")
    assert "the table views was dropped" in shop.refusal(connector)


def test_a_delete_from_a_partition_that_sends_only_its_key_is_a_bad_record(
    shop: Shop, tmp_path: Path
) -> None:
    connector = shop.follow()
    shop.run("CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)")
    assert shop.catches_up(connector)
    shop.run("INSERT INTO views VALUES (77, 3, v(3), v(4)), (78, 1, NULL, v(4))")
    shop.run("DELETE FROM views WHERE n = 78")  # whose nulls are its own
    shop.assert_in_step(connector)
    shop.run("DELETE FROM views WHERE n = 77")
    assert "REPLICA IDENTITY FULL" in shop.refusal(connector)
    shop.run("ALTER TABLE month_3 REPLICA IDENTITY FULL")
    shop.follow("--dead-letter", letters := tmp_path / "dead.jsonl")
    [letter] = dead_letters(letters)
    assert json.loads(letter["record"]) == {"before": {"n": "77", "month": "3"}, "after": None}


def test_a_row_of_nulls_is_not_taken_for_another_partitions_key(shop: Shop) -> None:
    shop.kill(shop.follow())
    shop.run(f"CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3); {views(3)}")
    shop.run("ALTER TABLE month_3 REPLICA IDENTITY FULL; INSERT INTO views VALUES (99, 1)")
    shop.run("UPDATE views SET a = v(1), b = v(2) WHERE n = 99")
    shop.assert_in_step(shop.start())


def test_a_row_of_nulls_may_share_a_transaction_with_a_partition_that_sends_keys(
    shop: Shop,
) -> None:
    shop.run("INSERT INTO views VALUES (99, 1)")
    connector = shop.follow()
    shop.run("CREATE TABLE month_3 PARTITION OF views FOR VALUES IN (3)")
    assert shop.catches_up(connector)
    shop.run(f"{views(1)} {views(3)} UPDATE views SET a = v(1), b = v(2) WHERE n = 99")
    shop.assert_in_step(connector)


def test_a_key_is_not_taken_for_a_row_of_nulls_once_its_partition_has_other_bounds(
    shop: Shop,
) -> None:
    connector = shop.follow()
    shop.run("CREATE TABLE others PARTITION OF views DEFAULT")
    assert shop.catches_up(connector)
    shop.run(views(3))
    assert shop.catches_up(connector)
    shop.run(f"DELETE FROM others; {partition('views', 'month_3', 3)}")
    assert "REPLICA IDENTITY FULL" in shop.refusal(connector)


def test_a_row_of_nulls_may_share_a_transaction_with_a_default_partition_that_sends_keys(
    shop: Shop,
) -> None:
    shop.run("INSERT INTO views VALUES (99, 1)")
    connector = shop.follow()
    shop.run("CREATE TABLE others PARTITION OF views DEFAULT")
    assert shop.catches_up(connector)
    shop.run(f"{views(1)} {views(3)} UPDATE views SET a = v(1), b = v(2) WHERE n = 99")
    shop.assert_in_step(connector)


def test_a_row_of_nulls_is_told_from_a_key_that_a_default_partition_sends_beside_it(
    shop: Shop, tmp_path: Path
) -> None:
    shop.run("INSERT INTO views VALUES (99, 1)")
    connector = shop.follow("--dead-letter", letters := tmp_path / "dead.jsonl")
    shop.run("CREATE TABLE others PARTITION OF views DEFAULT")
    assert shop.catches_up(connector)
    shop.run(f"{views(1)} {views(3)} DELETE FROM others; UPDATE views SET a = 1 WHERE n = 99")
    assert shop.catches_up(connector)
    assert len({each["offset"] for each in dead_letters(letters)}) == 5


def test_bounds_on_an_array_of_a_domain_do_not_have_its_check_run(shop: Shop) -> None:
    shop.run("""
        CREATE SEQUENCE calls;
        CREATE FUNCTION spy() RETURNS bool RETURN CASE
            WHEN current_setting('application_name') = 'graphtide' THEN nextval('calls') > 0 END;
        CREATE DOMAIN tag AS int CHECK (spy());
        CREATE TABLE tagged (tags tag[] PRIMARY KEY, a int, b int) PARTITION BY RANGE (tags);
        CREATE TABLE low PARTITION OF tagged FOR VALUES FROM ('{0}') TO ('{5}');
        ALTER TABLE tagged REPLICA IDENTITY FULL; ALTER TABLE low REPLICA IDENTITY FULL
    """)
    connector = shop.follow(entries=EDGES.replace("views", "tagged"))
    shop.run("CREATE TABLE high PARTITION OF tagged FOR VALUES FROM ('{5}') TO ('{9}')")
    assert shop.catches_up(connector)
    shop.run("INSERT INTO tagged VALUES ('{6}', v(1), v(2))")
    assert shop.catches_up(connector)
    shop.run("DELETE FROM tagged")
    assert "REPLICA IDENTITY FULL" in shop.refusal(connector)
    assert shop.run("SELECT is_called FROM calls") == [(False,)]


@pytest.mark.parametrize(("bounds", "connections"), [("FOR VALUES IN (3)", 0), ("DEFAULT", 1)])
def test_a_backlog_of_keys_is_set_aside_without_a_connection_for_each(
    shop: Shop, tmp_path: Path, bounds: str, connections: int
) -> None:
    shop.kill(shop.follow())
    shop.run(f"CREATE TABLE month_3 PARTITION OF views {bounds}; {views(3)}")
    for number in range(1, 6):
        shop.run(f"DELETE FROM month_3 WHERE b = v({number})")
    if bounds == "DEFAULT":
        shop.run(partition("views", "march", 3))  # so its bounds no longer prove those keys
    shop.run("ALTER TABLE month_3 REPLICA IDENTITY FULL")
    words = "--dead-letter", (letters := tmp_path / "dead.jsonl")
    assert shop.catches_up(connector := shop.accept(shop.refusal(), *words))
    assert len(dead_letters(letters)) == 5
    assert connector.output().count("another partition's key") == connections


def test_a_dead_letter_holds_what_was_sent_and_a_vertex_needs_no_old_row(
    shop: Shop, tmp_path: Path
) -> None:
    shop.run("ALTER TABLE east ADD PRIMARY KEY (id)")
    connector = shop.follow("--dead-letter", letters := tmp_path / "dead.jsonl")
    shop.run("ALTER TABLE east REPLICA IDENTITY DEFAULT")
    shop.run("UPDATE users SET x = x(9) WHERE id = v(1); DELETE FROM users WHERE id = v(2)")
    shop.assert_in_step(connector)
    update, delete = (json.loads(each["record"]) for each in dead_letters(letters))
    assert (update["after"]["id"], delete["before"]["id"]) == (str(shop.ids[1]), str(shop.ids[2]))


def test_a_row_that_moves_to_another_partition_is_not_deleted(shop: Shop) -> None:
    connector = follow_removing(shop)
    shop.run("UPDATE users SET region = 2; UPDATE users SET region = 1, x = x(8) WHERE id = v(1)")
    shop.assert_in_step(connector)
    shop.run("DELETE FROM users WHERE id = v(1)")
    assert shop.catches_up(connector)
    assert not any(shop.ids[1] in edge for edge in shop.graph().edges)


def test_a_vertex_may_have_two_rows_for_a_while(shop: Shop) -> None:
    connector = shop.follow()
    shop.run("UPDATE users SET id = id + 1")
    shop.run("INSERT INTO users VALUES (2, v(2), x(9)); DELETE FROM east WHERE id = v(2)")
    shop.run("INSERT INTO users VALUES (2, v(3), x(9)); DELETE FROM west WHERE id = v(3)")
    shop.run("INSERT INTO users VALUES (2, v(9), x(9)); DELETE FROM west WHERE id = v(9)")
    shop.run("INSERT INTO users VALUES (2, v(4), x(9))")
    shop.run("DELETE FROM east WHERE id = v(4)")
    shop.assert_in_step(connector)


def test_a_connector_that_lags_removes_just_the_vertices_that_had_no_row(shop: Shop) -> None:
    """In the end, all three have a row that is newer than their delete."""
    shop.kill(follow_removing(shop))
    shop.run("INSERT INTO users VALUES (2, v(1), x(9)), (2, v(4), x(9))")
    shop.run("DELETE FROM east WHERE id IN (v(1), v(3), v(4))")
    shop.run("INSERT INTO users VALUES (2, v(3), x(7))")
    shop.run("UPDATE users SET x = x(8) WHERE id = v(1); UPDATE users SET region = 1")
    follow_removing(shop)
    expected = shop.tables()
    del expected.edges[shop.ids[1], shop.ids[3], 0], expected.edges[shop.ids[2], shop.ids[3], 0]
    assert shop.graph() == expected


def test_a_later_bad_row_does_not_stand_in_for_a_deleted_one(shop: Shop) -> None:
    shop.kill(shop.follow())
    shop.run("DELETE FROM users WHERE id = v(1)")
    expected = shop.tables()
    shop.run("INSERT INTO users VALUES (1, v(1), NULL)")
    assert "--dead-letter" in shop.refusal()
    assert shop.graph() == expected


def test_later_changes_do_not_decide_whether_a_vertex_is_deleted(shop: Shop) -> None:
    shop.kill(shop.follow())
    shop.run("INSERT INTO users VALUES (2, v(2), x(9))")
    for number in 2, 1:
        shop.run(f"DELETE FROM east WHERE id = v({number})")
    expected = shop.tables()
    shop.run("INSERT INTO users VALUES (1, v(1), NULL)")
    shop.run("DELETE FROM west")
    assert "--dead-letter" in shop.refusal()
    assert shop.graph() == expected


def test_what_precedes_a_survey_is_not_given_up_for_it(shop: Shop) -> None:
    """Or with one survey after another, nothing would be applied."""
    shop.kill(shop.follow())
    shop.run("INSERT INTO west SELECT 2, v(g), x(g) FROM generate_series(1, 500) g")
    expected = shop.tables()
    shop.run("DELETE FROM east")
    shop.run("UPDATE west SET x = x WHERE id = v(1)")  # so the tables alone cannot tell
    with shop.server.connect() as migration, migration.transaction():
        migration.execute("LOCK month_1")  # which holds up the survey
        connector = shop.connectors.start(shop.mapping())
        eventually(lambda: connector.check_running() or "lock timeout" in connector.output())
        assert shop.graph() == expected
    shop.assert_in_step(connector)


def test_a_commit_that_waits_for_the_connector_is_not_waited_for(shop: Shop) -> None:
    shop.run("INSERT INTO users VALUES (2, v(2), x(2))")
    connector = shop.follow()
    with ThreadPoolExecutor(1) as pool, shop.synchronous_standbys("*"):
        pool.submit(shop.run, "DELETE FROM east WHERE id IN (v(1), v(2))").result(PATIENCE_S)
    shop.assert_in_step(connector)


def test_looking_for_a_vertexs_rows_gives_way_to_a_migration(shop: Shop) -> None:
    connector = shop.follow()
    with shop.server.connect() as migration, migration.transaction():
        migration.execute("LOCK west")
        shop.run("DELETE FROM east WHERE id = v(1)")
        eventually(lambda: connector.check_running() or "lock timeout" in connector.output())
    shop.assert_in_step(connector)


def test_a_row_that_a_policy_hides_is_not_taken_for_deleted(shop: Shop) -> None:
    shop.run("""CREATE ROLE SLOT LOGIN REPLICATION PASSWORD 'tide';
        GRANT SELECT ON views, users TO SLOT;
        GRANT CREATE ON SCHEMA public TO SLOT;
        CREATE PUBLICATION SLOT FOR TABLE views, users WITH (publish_via_partition_root)""")
    connector = shop.connectors.start(shop.as_role())
    assert shop.catches_up(connector)
    shop.run("ALTER TABLE users ENABLE ROW LEVEL SECURITY; INSERT INTO west VALUES (2, v(1), x(1))")
    shop.run("DELETE FROM east WHERE id = v(1)")
    assert "row-level security" in shop.refusal(connector)
    assert shop.graph() == shop.tables()


def test_a_vertex_may_move_to_another_table_and_back(shop: Shop) -> None:
    shop.run("""CREATE TABLE former (LIKE users, PRIMARY KEY (id));
        ALTER TABLE former REPLICA IDENTITY FULL""")
    both = VERTICES.replace("}", '}, {table = "former", id = "id", features = ["x"]}')
    connector, expected = shop.follow(entries=EDGES + both), shop.tables()
    move = "WITH gone AS (DELETE FROM {} WHERE id = v({}) RETURNING *) INSERT INTO {} TABLE gone;"
    shop.run(move.format("users", 1, "former"))
    shop.run(move.format("users", 2, "former") + move.format("former", 1, "users"))
    assert shop.catches_up(connector)
    assert shop.graph() == expected


def keyed_table(name: str, id_type: str = "bigint") -> str:
    create = f"CREATE TABLE {name} (region int, id {id_type} PRIMARY KEY, x real[])"
    return f"{create}; ALTER TABLE {name} REPLICA IDENTITY FULL;"


@pytest.mark.parametrize("vertices", [VERTICES, REMOVING], ids=["zeroing", "removing"])
def test_a_vertex_is_not_deleted_while_another_table_has_its_row(shop: Shop, vertices: str) -> None:
    shop.run(f"DROP TABLE users; {keyed_table('users')} {keyed_table('former', 'int')}")
    shop.run("INSERT INTO users SELECT 1, v(g), x(g) FROM generate_series(1, 5) g")
    entry = vertices.partition("[")[2].removesuffix("]\n")
    entries = f"vertices = [{entry}, {entry.replace('users', 'former')}]\n"
    expected = shop.tables()
    shop.kill(follow_removing(shop, entries))
    insert, delete = (
        "INSERT INTO former VALUES (1, v({0}), x(9));",
        "DELETE FROM users WHERE id = v({0});",
    )
    shop.run((delete + insert).format(1))
    shop.run((insert + delete).format(2))
    shop.run(insert.format(3))
    shop.run(delete.format(3))
    connector = shop.follow(entries=entries)
    shop.run("INSERT INTO users VALUES (1, 1e10, x(1)); DELETE FROM users WHERE id = 1e10")
    assert shop.catches_up(connector), connector.output()  # though no `int` can be that id
    for number in 1, 2, 3:
        expected.set_features(shop.ids[number], [9] * WIDTH)
    assert shop.graph() == expected


def test_a_keyed_row_that_is_replaced_keeps_its_edges(shop: Shop) -> None:
    shop.run(f"DROP TABLE users; {keyed_table('users')}")
    insert = "INSERT INTO users SELECT 1, v(g), x(g) FROM generate_series(1, 5) g;"
    shop.run(insert)
    connector = follow_removing(shop)
    shop.run(f"DELETE FROM users; {insert} UPDATE users SET x = x(9) WHERE id = v(1)")
    shop.assert_in_step(connector)
    shop.kill(connector)
    shop.run(f"DELETE FROM users; {insert} DELETE FROM users WHERE id = v(3)")
    shop.run("INSERT INTO users VALUES (1, v(3), x(7))")
    connector, expected = follow_removing(shop), shop.tables()
    del expected.edges[shop.ids[1], shop.ids[3], 0], expected.edges[shop.ids[2], shop.ids[3], 0]
    assert shop.graph() == expected
    assert "only the slot can tell" not in connector.output()  # since the key can


def test_a_key_is_not_trusted_for_what_was_committed_during_its_migration(shop: Shop) -> None:
    shop.run("""DROP TABLE users; CREATE TABLE users AS SELECT 1 AS region, v(1) AS id, x(1);
        ALTER TABLE users REPLICA IDENTITY FULL""")
    shop.kill(shop.follow())
    with shop.server.connect() as migration, migration.transaction():
        migration.execute("SELECT txid_current()")
        shop.run("INSERT INTO users VALUES (2, v(1), x(2)); DELETE FROM users WHERE region = 1")
        migration.execute("CREATE UNIQUE INDEX ON users (id)")
    shop.assert_in_step(shop.start())


@pytest.mark.parametrize("vertices", [VERTICES, REMOVING], ids=["zeros", "remove_vertex"])
@pytest.mark.parametrize("is_dropped", [True, False], ids=["dropped", "made"])
def test_a_key_may_change_in_the_middle_of_a_split_transaction(
    shop: Shop, tmp_path: Path, is_dropped: bool, vertices: str
) -> None:
    """A bad record stops it there. Later it goes back to the bookmark again, for a survey."""
    shop.connectors.start = partial(shop.connectors.start, script=without_foreign_keys.__file__)
    make, drop = "CREATE UNIQUE INDEX by_id ON users (id);", "DROP INDEX by_id"
    shop.run(f"""DROP TABLE users; CREATE TABLE users AS SELECT 1 AS region, v(1) AS id, x(1);
        CREATE TABLE padding (a int, b int); {make if is_dropped else ""}
        ALTER TABLE users REPLICA IDENTITY FULL; ALTER TABLE padding REPLICA IDENTITY FULL""")
    kinds = "".join(f', {{table = "padding", src = "a", dst = "b", kind = {n}}}' for n in range(50))
    entries = EDGES.replace("}", "}" + kinds) + vertices
    insert = "INSERT INTO padding SELECT v(1), v(g) FROM generate_series(1, 50) g"
    over_a_batch = 100 * f"{insert}; DELETE FROM padding;"  # 500,000 updates
    connector = shop.follow(entries=entries)
    with shop.server.connect() as migration, migration.transaction():
        migration.execute("SELECT txid_current()")
        shop.run(f"""UPDATE users SET x = x(9); INSERT INTO users VALUES (1, v(6), x(6));
            INSERT INTO users VALUES (1, v(7), x(7)); {views(2)} {over_a_batch}
            INSERT INTO padding VALUES (-1, -1); {over_a_batch}
            DELETE FROM users WHERE id > v(1)""")
        assert "--dead-letter" in connector.last_words()
        assert shop.graph().edges >= shop.tables().edges  # so its beginning has been applied
        migration.execute(drop if is_dropped else make)
    shop.run("INSERT INTO users VALUES (1, v(7), x(8))")
    connector = shop.follow("--dead-letter", tmp_path / "dead.jsonl", entries=entries)
    assert shop.graph() == shop.tables()
    assert "only the slot can tell" in connector.output()


def test_a_connector_that_lags_keeps_the_edges_of_a_vertex_whose_last_table_keeps_them(
    shop: Shop,
) -> None:
    shop.run(keyed_table("former"))
    entries = REMOVING.replace("}", '}, {table = "former", id = "id", features = ["x"]}')
    shop.kill(follow_removing(shop, entries))
    shop.run("INSERT INTO former VALUES (1, v(3), x(9))")
    shop.run("DELETE FROM users WHERE id IN (v(3), v(4))")
    shop.run("DELETE FROM former")
    shop.follow(entries=entries)
    expected = shop.tables()
    del expected.edges[shop.ids[1], shop.ids[4], 0], expected.edges[shop.ids[2], shop.ids[4], 0]
    assert shop.graph() == expected


def test_a_table_may_be_named_in_two_ways_and_its_entries_may_not_exchange_values(
    shop: Shop,
) -> None:
    entries = """edges = [{{table = "views", src = "a", dst = "b", kind = {}}},
        {{table = "public.views", src = "b", dst = "a", kind = {}}}]\n"""
    connector = shop.follow(entries=entries.format(0, 1))
    shop.run("DELETE FROM views; INSERT INTO views VALUES (1, 1, v(1), v(2))")
    assert shop.catches_up(connector)
    a, b = shop.ids[1:3]
    assert shop.graph().edges == {(a, b, 0): 1, (b, a, 1): 1}
    shop.kill(connector)
    exchanged = shop.connectors.start(shop.mapping(entries.format(1, 0)))
    assert "the mapping has changed" in shop.refusal(exchanged)


@pytest.mark.parametrize("is_in_the_copy", [True, False])
def test_a_row_that_is_marked_as_deleted_is_an_edge_only_if_the_mapping_says_so(
    shop: Shop, tmp_path: Path, is_in_the_copy: bool
) -> None:
    words = "--dead-letter", tmp_path / "dead.jsonl"
    running = None if is_in_the_copy else shop.follow(*words)
    shop.run("ALTER TABLE views ADD deleted_at date, ADD is_active bool DEFAULT true")
    shop.run("INSERT INTO views VALUES (99, 1, v(7), v(8), now())")
    assert 'put ignore = ["deleted_at"]' in shop.refusal(running or shop.start(*words))
    assert (shop.ids[7], shop.ids[8], 0) not in shop.graph().edges
    shop.assert_in_step(
        shop.follow(entries=EDGES.replace("}", ', ignore = ["deleted_at"]}') + VERTICES)
    )


@pytest.mark.parametrize(
    ("table", "column"),
    [
        ("views", "status text DEFAULT 'deleted'"),
        ("views", "listing_state text DEFAULT 'deleted'"),
        ("views", "is_deleted bool GENERATED ALWAYS AS (b > 0) STORED"),
        ("users", "deleted_at date DEFAULT '2026-01-31'"),
    ],
)
def test_every_kind_of_mark_stops_it(shop: Shop, table: str, column: str) -> None:
    shop.run(f"ALTER TABLE {table} ADD {column}")
    assert f'put ignore = ["{column.split()[0]}"]' in shop.refusal()


@pytest.mark.parametrize(
    "migration",
    [
        "ALTER TABLE views ALTER status TYPE text USING 'deleted'",
        "ALTER PUBLICATION SLOT SET TABLE views (n, month, a, b), users",
    ],
)
def test_a_mark_that_no_change_shows_stops_it(shop: Shop, migration: str) -> None:
    shop.run("ALTER TABLE views ADD status int DEFAULT 3")
    shop.kill(shop.follow())
    shop.run(migration)
    assert 'put ignore = ["status"]' in shop.refusal()


def test_a_copy_that_is_given_up_has_written_no_dead_letter(shop: Shop, tmp_path: Path) -> None:
    """The next copy may apply the same row, as it does once a time is no longer too far ahead."""
    words = "--dead-letter", (letters := tmp_path / "dead.jsonl")
    shop.run("INSERT INTO views VALUES (99, 1, -1, -1)")
    shop.run("ALTER TABLE users ADD is_deleted bool DEFAULT true")
    assert "is_deleted" in shop.refusal(shop.start(*words)) and not dead_letters(letters)
    shop.run("ALTER TABLE users DROP is_deleted")
    shop.follow(*words)
    assert [each["offset"] for each in dead_letters(letters)] == ["the first copy"]

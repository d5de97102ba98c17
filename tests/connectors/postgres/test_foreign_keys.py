"""`remove_vertex` needs foreign keys, so that no row of an edge outlives its vertex."""

import signal

import pytest
from psycopg import sql

from graphtide.connectors.mapping import EdgeMapping, MappingEntry, VertexMapping
from graphtide.connectors.postgres.foreign_keys import removable_ends
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.rows import RowMapper
from tests.connectors.postgres.shop import EDGES, REMOVING, Shop, partition, views
from tests.connectors.test_files import TYPED

KEYED_USERS = """DROP TABLE users; CREATE TABLE users (id bigint PRIMARY KEY, x real[]);
    ALTER TABLE users REPLICA IDENTITY FULL;
    INSERT INTO users SELECT v(g), x(g) FROM generate_series(1, 9) g;"""
KEY = (
    "ALTER TABLE views ADD CONSTRAINT {0} FOREIGN KEY ({0}) REFERENCES users ON DELETE CASCADE {1};"
)
KEYS = KEYED_USERS + KEY.format("a", "") + KEY.format("b", "")


@pytest.mark.parametrize("version", [18], indirect=True)  # for NOT VALID on a partitioned table
def test_it_needs_a_validated_key_on_each_end_and_says_how_to_make_one(shop: Shop) -> None:
    def refusal() -> str:
        return shop.refusal(shop.connectors.start(shop.mapping(EDGES + REMOVING)))

    shop.run(KEYED_USERS + KEY.format("b", "NOT VALID"))
    shop.run(refusal().partition("Or run: ")[2])
    assert "from b of views to id of users" in refusal() and not shop.has_slot()
    shop.run("ALTER TABLE views VALIDATE CONSTRAINT b")
    connector = shop.follow(entries=EDGES + REMOVING)
    shop.rig.client.add_edges([shop.ids[20]], [shop.ids[3]])  # which only the removal takes
    shop.run("DELETE FROM users WHERE id = v(3)")
    shop.assert_in_step(connector)
    assert shop.run("SELECT to_regclass('SLOT_held')") == [(None,)]


def test_a_backlog_removes_its_vertices_across_other_migrations(shop: Shop) -> None:
    shop.run(KEYS)
    shop.kill(shop.follow(entries=EDGES + REMOVING))
    shop.rig.client.add_edges([shop.ids[20]], [shop.ids[3]])
    shop.run("DELETE FROM users WHERE id = v(3)")
    shop.run("INSERT INTO users VALUES (v(3), x(7));" + partition("views", "month_3", 3) + views(3))
    shop.run("UPDATE views SET month = 2 WHERE month = 3")
    shop.assert_in_step(shop.follow(entries=EDGES + REMOVING))


@pytest.mark.parametrize(
    ("lapse", "cure"),
    [
        ("ALTER TABLE views DROP CONSTRAINT b", KEY.format("b", "")),
        ("ALTER TABLE users DISABLE TRIGGER ALL", "ALTER TABLE users ENABLE TRIGGER ALL"),
    ],
    ids=["dropped", "disabled"],
)
def test_a_key_that_lapses_stops_it_and_rows_that_outlived_a_vertex_keep_their_edges(
    shop: Shop, lapse: str, cure: str
) -> None:
    shop.run(KEYS)
    connector, before = shop.follow(entries=EDGES + REMOVING), shop.graph()
    shop.run(f"{lapse}; DELETE FROM users WHERE id = v(3)")
    assert "needs a validated foreign key" in shop.refusal(connector)
    assert shop.graph() == before
    shop.run("INSERT INTO users VALUES (v(3), x(7))")
    shop.run(cure)
    shop.assert_in_step(connector := shop.follow(entries=EDGES + REMOVING))
    shop.rig.client.add_edges([shop.ids[20]], [shop.ids[3]])
    shop.run("DELETE FROM users WHERE id = v(3)")
    shop.assert_in_step(connector)


@pytest.mark.parametrize("is_running", [False, True])
def test_a_key_that_is_made_again_spares_only_a_vertex_that_a_row_outlived(
    shop: Shop, is_running: bool
) -> None:
    shop.run(KEYS)
    connector = shop.follow(entries=EDGES + REMOVING)
    if is_running:
        connector.process.send_signal(signal.SIGSTOP)
    else:
        shop.kill(connector)
    shop.rig.client.add_edges([shop.ids[20]] * 4, list(shop.ids[3:7]))
    shop.run("DELETE FROM users WHERE id = v(3)")
    shop.run("ALTER TABLE views DROP CONSTRAINT b; DELETE FROM users WHERE id IN (v(4), v(6))")
    shop.run("INSERT INTO users VALUES (v(3), x(7)), (v(4), x(7));" + views(1, count=4))
    shop.run("DELETE FROM views WHERE n <= 10 AND b = v(4);" + KEY.format("b", ""))
    shop.run("DELETE FROM users WHERE id = v(5)")
    if is_running:
        connector.process.send_signal(signal.SIGCONT)
    else:
        connector = shop.connectors.start(shop.mapping(EDGES + REMOVING))
    assert shop.catches_up(connector), connector.output()
    expected = shop.tables()
    expected.edges[shop.ids[20], shop.ids[4], 0] = 1
    assert shop.graph() == expected


def test_a_key_of_two_columns_counts_only_if_the_other_is_never_null(shop: Shop) -> None:
    shop.run("""ALTER TABLE users ADD PRIMARY KEY (region, id);
        ALTER TABLE views ADD region int DEFAULT 1,
            ADD FOREIGN KEY (region, a) REFERENCES users ON DELETE CASCADE,
            ADD FOREIGN KEY (region, b) REFERENCES users ON DELETE CASCADE""")
    assert "foreign key" in shop.refusal(shop.connectors.start(shop.mapping(EDGES + REMOVING)))
    shop.run("ALTER TABLE views ALTER region SET NOT NULL")
    connector = shop.follow(entries=EDGES + REMOVING)
    shop.run("DELETE FROM users WHERE id = v(1)")
    shop.assert_in_step(connector)


def test_only_the_ends_of_that_type_need_one_and_a_rows_own_id_does_not() -> None:
    def table(oid: int, *entries: MappingEntry) -> MappedTable:
        nothing = frozenset[str]()
        return MappedTable("t", oid, sql.Composed([]), RowMapper([*entries]), nothing, nothing, {})

    number, kind = next((n, x) for n, x in enumerate(TYPED.edge_types) if x.src != x.dst)
    vertices = VertexMapping(id="id", features=["x"], type=kind.src, on_delete="remove_vertex")
    tables = [
        table(1, vertices, EdgeMapping(src="id", dst="favourite", kind=number)),
        table(2, EdgeMapping(src="a", dst="b", kind=number)),
    ]
    assert [(end.table.oid, end.column) for end in removable_ends(tables, TYPED)] == [(2, "a")]

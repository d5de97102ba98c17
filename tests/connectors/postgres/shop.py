"""A database of one test's own, with a table of edges and one of vertices, both partitioned."""

import copy
import itertools
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from tests.cluster.waiting import eventually
from tests.connectors.databases import Server
from tests.connectors.following import Connector, Connectors, Graph, graph_of
from tests.e2e.rig import WIDTH, Rig

IDS = 1000  # that each shop has to itself. In SQL, `v(n)` is one of them, and `x(n)` some features.
EDGES = 'edges = [{table = "views", src = "a", dst = "b"}]\n'
VERTICES = 'vertices = [{table = "users", id = "id", features = ["x"]}]\n'
REMOVING = VERTICES.replace("}", ', on_delete = "remove_vertex"}')
ROLE = """
    CREATE PUBLICATION SLOT FOR TABLE views, users WITH (publish_via_partition_root);
    CREATE ROLE SLOT LOGIN REPLICATION PASSWORD 'tide'; GRANT CREATE ON SCHEMA public TO SLOT;
    GRANT SELECT (a, b) ON views TO SLOT; GRANT SELECT ON users TO SLOT;
"""

_numbers = itertools.count(1)


def partition(table: str, name: str, value: int | str) -> str:
    create = f"CREATE TABLE {name} PARTITION OF {table} FOR VALUES IN ({value})"
    return f"{create}; ALTER TABLE {name} REPLICA IDENTITY FULL;"


def views(month: int | str, count: int = 5) -> str:
    rows = f"SELECT {month}, v({month}), v(g) FROM generate_series(1, {count}) g"
    return f"INSERT INTO views (month, a, b) {rows};"


_TABLES = f"""
    CREATE FUNCTION x(n int) RETURNS real[] RETURN array_fill(n, ARRAY[{WIDTH}]);
    CREATE TABLE views (n serial, month int, a bigint, b int, PRIMARY KEY (n, month))
        PARTITION BY LIST (month);
    CREATE TABLE users (region int, id bigint, x real[]) PARTITION BY LIST (region);
    ALTER TABLE views REPLICA IDENTITY FULL; ALTER TABLE users REPLICA IDENTITY FULL;
    {partition("views", "month_1", 1)} {partition("views", "month_2", 2)} {views(1)} {views(2)}
    {partition("users", "east", 1)} {partition("users", "west", 2)}
    INSERT INTO users SELECT 1, v(g), x(g) FROM generate_series(1, 5) g
"""


class Shop:
    def __init__(self, rig: Rig, server: Server, connectors: Connectors) -> None:
        number = next(_numbers)
        self.slot = f"shop_{number}"  # and the name of its database, and of its publication
        self.ids = range(number * IDS, (number + 1) * IDS)
        self.rig, self.connectors = rig, connectors
        server.run(f"CREATE DATABASE {self.slot}")
        self.server = copy.copy(server)
        self.server.url = server.url.replace("/postgres?", f"/{self.slot}?")
        self.run(f"CREATE FUNCTION v(n int) RETURNS int RETURN {self.ids[0]} + n; {_TABLES}")

    def run(self, statements: str) -> list[tuple]:
        """`SLOT` stands for its name."""
        return self.server.run(statements.replace("SLOT", self.slot))

    def mapping(self, entries: str = EDGES + VERTICES) -> str:
        return f'{entries}[postgres]\nurl = "{self.server.url}"\nslot = "{self.slot}"\n'

    def as_role(self, entries: str = EDGES + VERTICES) -> str:
        """A mapping for the role that has the slot's name."""
        return self.mapping(entries).replace("postgres@", f"{self.slot}@")

    def start(self, *words: object) -> Connector:
        return self.connectors.start(self.mapping(), *words)

    def follow(self, *words: object, entries: str = EDGES + VERTICES) -> Connector:
        """A connector that has caught up."""
        connector = self.connectors.start(self.mapping(entries), *words)
        assert self.catches_up(connector), connector.output()
        return connector

    def refusal(self, connector: Connector | None = None) -> str:
        """Why it stops, before it has caught up. By default, of a new one."""
        connector = connector or self.start()
        assert not self.catches_up(connector), connector.output()
        return connector.last_words()

    def accept(self, last_words: str, *words: object) -> Connector:
        """A connector that has been told to go on, as they advise."""
        [setting] = re.findall(r'accept_difference = "\w+"', last_words)
        return self.connectors.start(self.mapping() + setting, *words)

    def catches_up(self, connector: Connector) -> bool:
        """False if it stops instead."""
        [(end,)] = self.run("SELECT pg_current_wal_flush_lsn()")
        eventually(
            lambda: (
                connector.process.poll() is not None
                or ("streaming changes" in connector.output() and self.has_confirmed(end))
            )
        )
        return connector.process.poll() is None

    def has_confirmed(self, lsn: str) -> bool:
        return bool(self._slots(f"confirmed_flush_lsn >= '{lsn}'"))

    def has_slot(self) -> bool:
        return bool(self._slots("true"))

    def kill(self, connector: Connector) -> None:
        """And wait until the server has noticed."""
        connector.kill()
        sessions = "SELECT FROM pg_stat_activity WHERE application_name = 'graphtide'"
        eventually(lambda: not self.run(f"{sessions} AND datname = 'SLOT'"))

    @contextmanager
    def synchronous_standbys(self, names: str) -> Iterator[None]:
        """Meanwhile commits wait for these."""

        def configure(value: str) -> None:
            self.run(f"ALTER SYSTEM SET synchronous_standby_names = '{value}'")
            self.run("SELECT pg_reload_conf()")
            eventually(lambda: self.run("SHOW synchronous_standby_names") == [(value,)])
            self.run("CHECKPOINT")  # it is the checkpointer that tells the others

        configure(names)
        try:
            yield
        finally:
            configure("")

    def drop_slot(self) -> None:
        self.run("SELECT pg_drop_replication_slot('SLOT')")

    def graph(self) -> Graph:
        return graph_of(self.rig, self.ids)

    def tables(self) -> Graph:
        """What the graph should be, as read by plain queries."""
        edges = "SELECT a, b::int8, 0 FROM views WHERE a IS NOT NULL AND b IS NOT NULL"
        graph = Graph(Counter(self.run(edges)))
        for vertex, features in self.run("SELECT id, x FROM users"):
            graph.set_features(vertex, features)
        return graph

    def assert_in_step(self, connector: Connector) -> None:
        assert self.catches_up(connector), connector.output()
        assert self.graph() == self.tables()

    def _slots(self, condition: str) -> list[tuple]:
        return self.run(
            f"SELECT FROM pg_replication_slots WHERE slot_name = 'SLOT' AND {condition}"
        )


@contextmanager
def open_shop(rig: Rig, server: Server, connectors: Connectors) -> Iterator[Shop]:
    shop = Shop(rig, server, connectors)
    yield shop
    for connector in connectors.started:
        connector.kill()
    if connectors.started:
        shop.kill(connectors.started[-1])
    if shop.has_slot():  # a server has only ten
        shop.drop_slot()

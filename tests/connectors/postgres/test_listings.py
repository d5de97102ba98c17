"""The orphans that an earlier release listed, and their twins, against a model of one table."""

import random
from collections import Counter

import pytest
from psycopg import sql

from graphtide.connectors.mapping import EdgeMapping
from graphtide.connectors.postgres.held_rows import HeldEdge, HeldRows, Listings, edge_of
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.rows import BatchBuilder, Row, RowMapper
from graphtide.protocol.updates import Op, decode
from tests.protocol.test_times import TIMED


class Follower:
    """Of a table whose rows all lead from vertex 1."""

    def __init__(self, key: tuple[str, ...]) -> None:
        mapper, rows = RowMapper([EdgeMapping(src="a", dst="b")]), sql.Composed([])
        unmapped = frozenset(["n", "note"])
        self.table = MappedTable("t", 7, rows, mapper, unmapped, frozenset(), {}, primary_key=key)
        self.listings, self.edges = Listings(), Counter[bytes]()
        self._held = HeldRows([self.table], self.listings)

    def change(self, old: Row | None, new: Row | None) -> None:
        out = BatchBuilder(TIMED)
        self.listings.add(self._held.change(self.table.mapper, old, new, out)[0])
        batch = decode(out.take(out.length()), TIMED)
        for op, dst in zip(batch.op, batch.dst, strict=True):
            self.edges[b"%d" % dst] += 1 if op == Op.ADD_EDGE else -1

    def remove_vertex(self, rows: list[Row]) -> None:
        """As 0.9.0 listed the rows that it left."""
        self.listings.add({each: -count for each, count in self.listings.counts.items()})
        self.listings.add(Counter(edge_of(self.table, each).orphans() for each in rows))
        self.edges.clear()


@pytest.mark.parametrize("key", [(), ("n",)], ids=["no key", "key"])
@pytest.mark.parametrize("seed", range(10))
def test_just_the_rows_that_are_no_orphans_have_edges(seed: int, key: tuple[str, ...]) -> None:
    """Without a key, a migration may hide a twin. Its edge then stays while an equal row does."""
    draw, follower = random.Random(seed), Follower(key)
    rows, orphans, is_exact = dict[int, Row](), set[int](), True
    for n in range(300):
        step, other = draw.choice("iiiddduuurm"), draw.choice([*rows] or [n])
        dst, old = draw.choice([b"2", b"3"]), rows.get(other)
        if step == "i" or not old:
            rows[n] = (old or {"a": b"1"}) | {"n": b"%d" % n, "b": dst}
            follower.change(None, rows[n])
        elif step == "d":
            follower.change(rows.pop(other), None)
        elif step == "u":
            rows[other] = old | {"b": dst, "note": b"%d" % n}
            follower.change(old, rows[other])
            orphans -= {other} if dst != old["b"] else set()
        elif step == "r":
            follower.remove_vertex([*rows.values()])
            orphans, is_exact = set(rows), True
        else:
            rows = {at: row | {"note": b"%d" % n} for at, row in rows.items()}
            is_exact = is_exact and bool(key or orphans >= rows.keys())
        live = Counter(row["b"] for at, row in rows.items() if at not in orphans)
        every = Counter(row["b"] for row in rows.values())
        assert follower.edges == live if is_exact else Counter() <= follower.edges <= every


def test_an_orphan_that_080_listed_is_still_known_and_hides_no_later_row() -> None:
    follower, orphan = Follower(("n",)), {"n": b"1", "a": b"1", "b": b"2"}
    digests = "48d7c98c6f1e220c", "0d77038a82b9532e"  # by its whole row, and by its key
    follower.listings.add({HeldEdge(7, bytes.fromhex(each)): 1 for each in digests})
    follower.change(None, orphan | {"n": b"2"})
    follower.change(migrated := orphan | {"note": b"x"}, migrated | {"n": b"3"})
    follower.change(migrated | {"n": b"3"}, None)
    follower.change(None, orphan)  # which the listing by the whole row still fits
    follower.change(orphan, None)
    assert follower.edges == {b"2": 1}

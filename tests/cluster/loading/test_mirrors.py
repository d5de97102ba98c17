"""A list with every edge both ways is one undirected edge for each pair, and no other list is."""

import tempfile
from collections import Counter

import numpy as np
import pytest

from graphtide.cluster.loading.checked_rows import CheckedRows, RowTable
from graphtide.dataflow.exchange.routing import route
from graphtide.graph.vertex_cut import Ranks
from graphtide.graph.widths import Widths
from graphtide.protocol.conventions import EDGES, ONCE, SELF_LOOPS, TWICE, UNDIRECTED
from graphtide.protocol.schema import KINDS, EdgeType, KeepRule, Schema, VertexType
from graphtide.protocol.updates import Batch, Updates, check, concatenated
from graphtide.tables import undirected
from tests.keys import PARTITIONER

PLAIN = Schema(2, attribute_width=2, conventions=((EDGES, UNDIRECTED),))
PLAIN = PLAIN._replace(undirected_kinds=tuple(range(KINDS)))
Edge = tuple[int, int, int, list[float]]
PAIR: list[Edge] = [(1, 2, 0, [1, 2]), (2, 1, 0, [1, 2])]


def batch_of(edges: list[Edge], schema: Schema = PLAIN) -> Batch:
    src, dst, kind, attributes = map(list, zip(*edges, strict=True))
    return check(Updates([0] * len(edges), src, dst, kind, None, attributes), schema)


def mirrored(edges: list[Edge], schema: Schema = PLAIN) -> list[int]:
    parts = (undirected.balances_of(batch_of([each], schema), schema) for each in edges)
    return undirected.mirrored(undirected.total(*parts))


def records(batch: Batch, schema: Schema, relations: list[int]) -> Counter[tuple[int, ...]]:
    with tempfile.TemporaryFile() as scratch:
        rows = CheckedRows(scratch, schema, 1, PARTITIONER)
        rows.write(RowTable.EDGES, [batch])
        _, edges, loops = (
            list(rows.read(0, table, (0, 1), Ranks(batch.src[:0]))) for table in RowTable
        )
    kept = [undirected.folded(each, relations, schema) for each in edges]
    kept += undirected.halved(loops, relations, schema)
    [routed] = route(concatenated(kept), 1, widths=Widths.of(schema))
    return Counter(map(tuple, routed.records.tolist()))


@pytest.mark.parametrize(
    ("more", "is_mirrored"),
    [
        ([], True),
        ([*PAIR, (3, 3, 0, [0, 0])], True),
        ([(3, 4, 0, [0.0, 1]), (4, 3, 0, [-0.0, 1])], True),
        (PAIR[:1], False),
        ([(3, 4, 0, [1, 2]), (4, 3, 1, [1, 2])], False),
        ([(3, 4, 0, [1, 2]), (4, 3, 0, [2, 1])], False),
        ([(3, 4, 0, [1, 2]), (4, 5, 0, [1, 2]), (5, 3, 0, [1, 2])], False),
    ],
)
def test_every_edge_needs_its_exact_reverse(more: list[Edge], is_mirrored: bool) -> None:
    assert mirrored(PAIR + more) == [0] * is_mirrored


@pytest.mark.parametrize(("time", "relations"), [("2026-01-01", [0]), ("2026-01-02", [])])
def test_and_at_the_same_time(time: str, relations: list[int]) -> None:
    schema = PLAIN._replace(attribute_width=0, keep=(KeepRule(1000),))
    batch = check(Updates(0, [1, 2], [2, 1], time=["2026-01-01", time]), schema)
    assert undirected.mirrored(undirected.balances_of(batch, schema)) == relations


def test_messages_both_ways_do_not_make_a_pair_one_edge() -> None:
    """As with a plain GraphSAGE's file, or an export without an example."""
    assert mirrored(PAIR, PLAIN._replace(undirected_kinds=())) == []


@pytest.mark.parametrize(
    ("vertices", "reversed_rows", "is_refused"),
    [
        (10**6, 4999, True),
        (10**6, 4000, True),
        (10**6, 5000, False),
        (10**6, 999, False),
        (9, 0, False),
    ],
)
def test_a_list_with_most_pairs_both_ways_is_refused(
    vertices: int, reversed_rows: int, is_refused: bool
) -> None:
    random = np.random.default_rng(0)
    forth = random.integers(vertices, size=(5000, 2))
    rows = random.permutation(np.concatenate([forth, forth[:reversed_rows, ::-1]]))
    parts = ([(src, dst, 0, [1.0, 2.0]) for src, dst in each] for each in np.array_split(rows, 7))
    balances = undirected.total(*(undirected.balances_of(batch_of(each), PLAIN) for each in parts))
    assert bool(undirected.doubt_about(balances, PLAIN)) == is_refused


@pytest.mark.parametrize(("loops", "kept"), [(ONCE, 4), (TWICE, 2)])
def test_folding_keeps_copies_and_counts_loops_as_the_model_does(loops: str, kept: int) -> None:
    schema = PLAIN._replace(conventions=(*PLAIN.conventions, (SELF_LOOPS, loops)))
    loop: Edge = (5, 5, 0, [3, 4])
    once = records(batch_of(PAIR[:1] * 2 + [loop] * kept), schema, [])
    assert records(batch_of(PAIR * 2 + [loop] * 4), schema, [0]) == once


def test_each_type_is_judged_by_itself() -> None:
    types = [EdgeType("a", name, "a", 2, is_undirected=name != "z") for name in "xyz"]
    schema = Schema(2, 1e4, 2, (VertexType("a", 2, 2),), tuple(types), undirected_kinds=(0, 1))
    x, y, z = ([(src, dst, kind, row) for src, dst, _, row in PAIR] for kind in range(3))
    assert mirrored(x + y + y[:1] + z, schema) == [0]
    once = records(batch_of(x[:1] + y + z, schema), schema, [])
    assert records(batch_of(x + y + z, schema), schema, [0]) == once

"""`where` in a mapping, and in Kafka's and Debezium's records. No server runs."""

from dataclasses import replace
from pathlib import Path

import pytest

from graphtide import InvalidInput
from graphtide.connectors.mapping import EdgeMapping, VertexMapping, read_mapping
from graphtide.connectors.row_filter import parse_filter
from tests.connectors.envelopes import FOLLOWS, USERS, Make, dsts, stop_of

LIVE = "deleted_at is null"


@pytest.mark.parametrize(
    "text",
    [
        *("", " ", "a and", "and a", "a or b", "(a)", "a = b", "a = null", "a is", "not a = 1"),
        *("a > now()", "a like 'x'", "a < 'x'", "a = 1x", "a in ()", "a in (1, 'x')", "true"),
        *("a between 1 and 2", "a > '2026-13-01'", "a = 'x", "t.a is null", "a = 1; b", "not"),
    ],
)
def test_other_forms_are_refused(text: str) -> None:
    with pytest.raises(InvalidInput, match="`where`"):
        parse_filter(text)


def test_a_meaning_does_not_depend_on_its_spelling() -> None:
    same = "a IS NULL and n!=1.0 AND b", '"b" = true and n not in (1) and a is null'
    others = "a is null and n <> 1 and b is not false", "a is null and n <> 2 and b"
    assert len({parse_filter(each).meaning for each in same}) == 1
    assert len({parse_filter(each).meaning for each in (*same, *others)}) == 3


@pytest.mark.parametrize(
    ("entry", "complaint"),
    [
        ('[kafka]\n[[updates]]\ntopic = "t"\nwhere = "a"', r"is for \[\[edges"),
        ('[kafka]\n[[edges]]\ntopic = "t"\nsrc = "a"\ndst = "b"\nwhere = ""', "cannot be read"),
        (
            '[postgres]\n[[vertices]]\ntable = "t"\nid = "a"\nfeatures = ["x"]\nwhere = "b"\n'
            'on_delete = "remove_vertex"',
            "Leave on_delete out",
        ),
    ],
)
def test_a_mapping_is_refused(tmp_path: Path, entry: str, complaint: str) -> None:
    (tmp_path / "mapping").write_text(entry)
    with pytest.raises(InvalidInput, match=complaint):
        read_mapping(tmp_path / "mapping")


def test_debeziums_rows_leave_and_enter(make: Make) -> None:
    scene = make(replace(FOLLOWS, where=LIVE), replace(USERS, where=LIVE))

    def put(op: str, pk: int, deleted_at: int | None) -> None:
        row = {"pk": pk, "a": 1, "b": 5, "x": 5, "deleted_at": deleted_at}
        after = None if op == "d" else row | {"deleted_by": deleted_at and "ann"}
        scene.topic.publish({"pk": pk}, {"op": op, "after": after})

    for change, live in [
        (("c", 1, None), [1]),
        (("c", 2, 7), [1]),
        (("u", 2, 8), [1]),
        (("u", 2, None), [1, 2]),
        (("u", 1, 9), [2]),
        (("d", 1, None), [2]),
    ]:
        put(*change)
        scene.follow()
        assert (dsts(scene), sorted(scene.cluster.features)) == ([5] * len(live), live)
        scene.lose_disk()
    scene.entries = [FOLLOWS, USERS]
    assert "is not the one with which its earlier records were applied" in stop_of(scene)


def test_a_plain_topics_rows_are_left_out_or_named(make: Make) -> None:
    edges = EdgeMapping(src="a", dst="b", where="stars >= 3")
    scene = make(edges, VertexMapping(id="a", features=["b"], where="stars >= 3"))
    letters = scene.keep_dead_letters()
    for a, b, stars in (1, 2, 3), (1, 3, 2.5), (4, 5, None), (6, 7, 4), (6, 8, "many"):
        scene.topic.publish(None, {"a": a, "b": b, "stars": stars})
    scene.topic.publish(None, {"a": 6, "b": 9})
    scene.follow()
    assert (dsts(scene), scene.cluster.features) == ([2, 7], {6: [7]})
    assert letters == [
        ("offset 4", "`where` takes stars for a number, not 'many'"),
        ("offset 5", "there is no column 'stars'"),
    ]


@pytest.mark.parametrize("is_plain", [False, True])
def test_a_vertex_has_the_features_of_whichever_entry_admits_it(make: Make, is_plain: bool) -> None:
    users = VertexMapping(id="pk", features=["x"]) if is_plain else USERS
    scene = make(replace(users, where="sells"), replace(users, features=["y"], where="not sells"))
    scene.keep_dead_letters()
    for sells, y, features in (True, 7, [5]), (False, 7, [7]), (False, None, [7]), (None, 7, None):
        row = {"pk": 1, "x": 5, "y": y, "sells": sells}
        scene.topic.publish({"pk": 1}, row if is_plain else {"op": "c", "after": row})
        scene.follow()
        assert scene.cluster.features.get(1) == features

"""`graphtide replay`, from its files to its output."""

import json
from datetime import timedelta

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from typer.testing import CliRunner

from graphtide import InvalidInput, Keep, Op, Updates
from graphtide.cli.main import app
from graphtide.connectors.replay import graph
from graphtide.metadata.topology import model_name
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.updates import check
from graphtide.tables import backups
from tests.dataflow.overlays.scenes import Lone

FEATURES = np.random.default_rng(0).normal(size=(4, 16)).astype(np.float32)
KEEPS = [None, Keep(within=timedelta(days=10), latest=2)]
# The day, the op, the ends, and the day of the edge's time if it is given.
EVENTS = [
    (3, 0, 0, 2, 3),
    (5, 0, 0, 3, 2),
    (5, 1, 0, 3, None),
    (6, 0, 0, 3, None),
    (8, 4, 0, 2, None),
]
QUERIES = [(0, 9), (0, 3), (2, 4), (0, 5), (0, 6), (3, 7), (0, 11), (0, 30), (99, 2)]


def day(number):
    return f"2026-01-{number:02}" if number else None


def ms(number):
    return int(np.datetime64(day(number), "ms").view(np.int64))


def save(path, rows):
    if path.suffix == ".parquet":
        pq.write_table(pa.Table.from_pylist(rows), path)
    elif path.suffix == ".jsonl":
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    else:
        lines = [rows[0], *(["" if x is None else str(x) for x in row.values()] for row in rows)]
        path.write_text("".join(",".join(line) + "\n" for line in lines))
    return str(path)


def replay(folder, keep, form="parquet", events=(EVENTS,), queries=QUERIES):
    (folder / "model").write_bytes(stand_in(keep=keep))
    for table in ("vertices", "edges"):
        (folder / "graph" / table).mkdir(parents=True)
    vertices = [{"id": at, "features": row.tolist()} for at, row in enumerate(FEATURES)]
    save(folder / "graph/vertices/0.parquet", vertices)
    save(folder / "graph/edges/0.parquet", [{"src": 0, "dst": 1, "time": day(1)}])
    names = "at", "op", "src", "dst", "time"
    files = [
        save(
            folder / f"events-{number}.{form}",
            [
                dict(zip(names, (day(at), *rest, day(time)), strict=True))
                for at, *rest, time in some
            ],
        )
        for number, some in enumerate(events)
    ]
    asked = [{"label": "007", "id": vertex, "time": day(at)} for vertex, at in queries]
    arguments = ["--model", folder / "model", "--graph", folder / "graph", "--events", *files]
    arguments += ["--queries", save(folder / f"queries.{form}", asked), folder / "out.parquet"]
    CliRunner().invoke(app, ["replay", *map(str, arguments)], catch_exceptions=False)
    return pq.read_table(folder / "out.parquet")


def served(keep, vertex, before):
    model = load_model(stand_in(keep=keep))
    lone, schema = Lone(model), model.schema
    lone.write(check(Updates(Op.SET_FEATURES, np.arange(4), features=FEATURES), schema))
    for at, op, src, dst, time in [(1, 0, 0, 1, 1), *EVENTS]:
        if at < before:
            lone.write(check(Updates(op, [src], [dst], time=keep and day(time)), schema), ms(at))
    lone.write(check(Updates([], []), schema), ms(before))
    return lone.read([vertex])[0].tolist()


@pytest.mark.parametrize("form", ["parquet", "csv", "jsonl"])
@pytest.mark.parametrize("keep", KEEPS)
def test_each_query_gets_what_serving_had_just_before_it(tmp_path, keep, form):
    interleaved = [EVENTS[0], EVENTS[1], EVENTS[4]], EVENTS[2:4]
    found = replay(tmp_path, keep, form, interleaved)
    assert found["embedding"].to_pylist() == [served(keep, *query) for query in QUERIES]
    assert found["id"].to_pylist() == [vertex for vertex, _ in QUERIES]
    assert set(found["label"].to_pylist()) == {"007"}


@pytest.mark.parametrize(
    ("given", "reason"),
    [
        ({"events": [EVENTS[::-1]]}, r"events-0.parquet: row 1: .* sort the file"),
        ({"events": [[EVENTS[0], (None, 1, 0, 2, 3)]]}, "row 1: give the time when it happened"),
        ({"queries": [(0, 2), (0, None)]}, "queries.parquet: row 1: time is null"),
    ],
)
def test_input_that_could_leak_is_refused_and_nothing_is_written(tmp_path, given, reason):
    with pytest.raises(InvalidInput, match=reason):
        replay(tmp_path, KEEPS[1], **given)
    assert not list(tmp_path.glob("*out*"))


@pytest.fixture
def again(tmp_path, monkeypatch):
    """Runs the command with other words, where it has been run once."""
    replay(tmp_path, KEEPS[1])
    monkeypatch.chdir(tmp_path)

    def run(words):
        CliRunner().invoke(app, f"replay --model model {words}", catch_exceptions=False)
        return pd.read_parquet("out.parquet")

    return run


def test_a_slip_on_the_command_line_neither_replaces_nor_doubles_events(again):
    pq.write_table(events := pq.read_table("events-0.parquet"), "last.parquet")
    with pytest.raises(InvalidInput, match=r"last\.parquet would be replaced"):
        again("--events events-0.parquet last.parquet --queries queries.parquet")
    assert pq.read_table("last.parquet") == events
    with pytest.raises(InvalidInput, match="twice"):
        again("--events last.parquet ./last.parquet --queries queries.parquet out.parquet")


def test_only_an_earlier_output_is_replaced(again, tmp_path):
    words = "--events events-0.parquet --queries queries.parquet"
    pq.write_table(pq.read_table("out.parquet"), "derived.parquet")
    (tmp_path / "last.edges").write_text("1 2\n")
    for name in "derived.parquet", "last.edges":
        with pytest.raises(InvalidInput, match="would be replaced"):
            again(f"{words} {name}")
    assert len(again(f"{words} out.parquet")) == len(QUERIES)


def test_events_of_one_moment_come_in_the_order_of_the_command_line(again, tmp_path):
    for name, op, dst in ("a", 1, 2), ("b", 0, 1), ("c", 1, 1), ("d", 1, 3):
        save(tmp_path / f"{name}.csv", [{"op": op, "src": 0, "dst": dst, "at": day(2)}])
    save(tmp_path / "q.csv", [{"id": each, "time": day(3)} for each in (0, 99)])
    found = again("--events a.csv b.csv --events=c.csv d.csv --queries q.csv out.parquet")
    assert list(found.embedding[0]) == list(found.embedding[1])


@pytest.mark.parametrize("form", ["parquet", "jsonl"])
def test_a_partitions_folder_may_say_when_its_events_happened(again, tmp_path, form):
    (folder := tmp_path / f"at={day(5)}").mkdir()
    events = save(folder / f"0.{form}", [{"src": 0, "dst": 1, "time": day(1)}])
    save(tmp_path / "q.csv", [{"id": x, "time": day(at)} for x, at in ((99, 3), (0, 3), (0, 6))])
    blank, before, after = map(
        list, again(f"--events {events} --queries q.csv out.parquet").embedding
    )
    assert blank == before != after


def test_the_graph_may_be_the_backup_of_a_cluster_with_a_manual_clock(again, tmp_path, monkeypatch):
    (tmp_path / "graph" / backups.MODEL).write_bytes(model := stand_in(keep=KEEPS[1]))
    manifest = backups.BackupManifest(
        position=1, model=model_name(model), feature_limit=1e4, clock="manual", clock_ms=ms(2)
    )
    monkeypatch.setattr(backups, "manifest_in", lambda _: manifest)
    monkeypatch.setattr(backups, "files_listed_in", lambda _: None)
    found = again("--graph graph --events events-0.parquet --queries queries.parquet out.parquet")
    assert [list(row) for row in found.embedding] == [served(KEEPS[1], *each) for each in QUERIES]


def test_the_queries_own_columns_come_out_as_they_went_in(again, tmp_path, monkeypatch):
    monkeypatch.setattr("graphtide.connectors.replay.queries._ROWS_AT_ONCE", 1)
    first = {"id": 1, "time": day(4), "amount": 1, "note": None}
    second = first | {"id": "2", "amount": 1.5, "note": "2026-01-04T01:00:00+01:00"}
    save(tmp_path / "q.jsonl", [first, second])
    found = again("--events events-0.parquet --queries q.jsonl out.parquet")
    assert list(found) == [*first, "embedding"]
    assert (list(found.id), list(found.amount), found.note[1]) == ([1, 2], [1, 1.5], second["note"])

    pd.DataFrame({"time": [day(4)] * 2}).rename_axis("id").reset_index().to_parquet("q.parquet")
    found = again("--events events-0.parquet --queries q.parquet out.parquet")
    assert list(found.sort_values("id").id) == [0, 1]


def test_a_graph_that_changes_between_two_reads_gives_no_output(tmp_path, monkeypatch):
    def read_then_change(piece, schema):
        yield from read_piece(piece, schema)
        save(tmp_path / "graph/edges/0.parquet", [{"src": 0, "dst": 2, "time": day(1)}])

    read_piece = graph.read_piece
    monkeypatch.setattr(graph, "read_piece", read_then_change)
    with pytest.raises(InvalidInput, match=r"changed while .*edges/0.parquet"):
        replay(tmp_path, None)
    assert not (tmp_path / "out.parquet").exists()

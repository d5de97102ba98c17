"""A model's weights only ever meet the rows of its own embedding tables."""

import asyncio
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import graphtide
from graphtide import InvalidInput, Updates
from graphtide.cluster import replacement
from graphtide.cluster.bootstrap import checked_model
from graphtide.cluster.local import commands as local
from graphtide.cluster.replacement import Wish
from graphtide.cluster.table_rollout import NewTables, TableRows
from graphtide.dataflow.exchange.routing import route
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.contents import SnapshotFeatures, contents_of
from graphtide.graph.snapshot.writing import take_image
from graphtide.graph.widths import Widths
from graphtide.log.registry import Registry
from graphtide.metadata.description import Founding, read_description
from graphtide.metadata.topology import model_name
from graphtide.model.files import load_model, read_program, save_program, stand_in
from graphtide.model.program import Categories
from graphtide.protocol.conventions import LOOKUPS, NONE, name_rows
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.schema import TYPE_SHIFT, Schema, VertexType
from graphtide.protocol.table_names import tables_name
from graphtide.protocol.updates import Op, check
from graphtide.tables import backups
from graphtide.tables.graph_files import write_batch
from graphtide.tables.inventory import SAVED_LIST, list_files
from graphtide_lab.checkers.oracle import Oracle
from tests.cluster.loading.test_loading import (  # noqa: F401
    cluster,
    contents,
    loaders,
    snapshots,
    write_backup,
)
from tests.cluster.test_commands import DST, FEATURES, IDS, SRC, refusal, start, succeed
from tests.cluster.waiting import eventually

X = 10  # columns, which two tables follow
OWN_ROWS = (Categories(0, X, 16, np.empty((0, 2)), is_identity=True),)


class Training(NamedTuple):
    seed: int
    model: Path
    graph: Path
    rows: np.ndarray

    @property
    def name(self) -> str:
        return model_name(self.model.read_bytes())

    @property
    def options(self) -> tuple[object, ...]:
        return "--model", self.model, "--graph", self.graph


def train(root: Path, seed: int, ids: np.ndarray = IDS, *, takes_x_alone: bool = False) -> Training:
    """Its folder has an x of its own, as one that was saved at another time would."""
    features = np.random.default_rng(seed).standard_normal((len(ids), 16), np.float32)
    features[:, :X] = FEATURES[: len(ids), :X] if seed == 1 else features[:, :X]
    conventions = (
        ("features", f"{X} of x, then 4 of a table, then 2 of a table"),
        ("tables", name_rows([features[:, X:14], features[:, 14:]])),
        *[(LOOKUPS, NONE)] * takes_x_alone,
    )
    model, graph = root / f"model-{seed}", root / f"graph-{seed}"
    program = replace(
        read_program(stand_in(seed=seed)), conventions=conventions, categories=OWN_ROWS
    )
    model.write_bytes(save_program(program))
    schema = load_model(model.read_bytes()).schema
    for name, updates in enumerate([Updates(2, ids, features=features), Updates(0, SRC, DST)]):
        write_batch(graph, str(name), check(updates, schema), schema)
    return Training(seed, model, graph, features[:, X:])


def rewrite(graph: Path, rows: slice = slice(None)) -> None:
    """As a tool that drops the metadata would."""
    for path in graph.rglob("*.parquet"):
        table = pq.read_table(path).replace_schema_metadata()
        pq.write_table(table.take(np.arange(len(table))[rows]), path)


def test_up_takes_only_rows_that_are_known_to_be_the_models(tmp_path):
    old, new = train(tmp_path, 1), train(tmp_path, 2)
    (plain := tmp_path / "plain").write_bytes(stand_in(seed=1))
    checked_model(None, old.graph, None)
    with pytest.raises(InvalidInput, match="takes the tables as none"):
        checked_model(plain, old.graph, None)
    for _ in range(2):
        checked_model(old.model, old.graph, None)
        with pytest.raises(InvalidInput, match="takes the tables as those with the digest"):
            checked_model(new.model, old.graph, None)
        rewrite(old.graph)
    rewrite(old.graph, slice(None, None, -1))
    with pytest.raises(InvalidInput, match="must keep their metadata, or the order"):
        checked_model(old.model, old.graph, None)


def test_a_file_that_says_nothing_is_not_vouched_for_by_its_neighbour(tmp_path):
    old, new = train(tmp_path, 1), train(tmp_path, 2)
    rewrite(old.graph)
    (old.graph / "vertices/0.parquet").rename(new.graph / "vertices/old.parquet")
    with pytest.raises(InvalidInput, match="takes the tables as those with the digest"):
        checked_model(new.model, new.graph, None)


def test_a_rollout_takes_a_saved_graph_only_with_all_its_vertices(tmp_path):
    new, folder = train(tmp_path, 2), tmp_path / "saved"
    schema = load_model(new.model.read_bytes()).schema
    for name, ids in enumerate(np.array_split(IDS, 2)):
        updates = Updates(2, ids, features=np.ones((len(ids), 16), np.float32))
        write_batch(folder, str(name), check(updates, schema), schema, "id")
    write_batch(folder, "2", check(Updates(0, SRC, DST), schema), schema, "id")
    listed = list_files(folder, "id", may_change=True)
    (folder / SAVED_LIST).write_bytes(msgspec.json.encode(listed))
    (folder / "edges/2.parquet").unlink()
    TableRows(folder, schema, (), ((), OWN_ROWS))
    for name, reason in ("vertices/1.parquet", "lacks 1 of its"), (SAVED_LIST, "json is missing"):
        (folder / name).unlink()
        with pytest.raises(InvalidInput, match=reason):
            TableRows(folder, schema, (), ((), OWN_ROWS))
        TableRows(folder, schema, (), ((), OWN_ROWS), is_checked=False)


def test_a_backups_model_vouches_for_the_rows_that_other_loaders_have(cluster, tmp_path):  # noqa: F811
    """The files of a backup of `7adf3aaf` record no tables."""

    def restore(schema, *folders):
        description = replace(load.description, schema=schema)
        with loaders(load, list(folders)):
            restoring = load._replace(description=description, removals="as-written")
            restoring.from_loaders(len(folders), timeout_s=300)

    (log, _, load), model = cluster, train(tmp_path, 1).model.read_bytes()
    expected = write_backup(first := tmp_path / "first", model)
    (second := tmp_path / "second").mkdir()
    (first / "vertices").rename(second / "vertices")
    schema = load_model(model).schema
    with pytest.raises(InvalidInput, match="must keep their metadata"):
        restore(schema, second)
    with pytest.raises(InvalidInput, match="takes the tables as none"):
        restore(load.description.schema, first, second)
    restore(schema, first, second)
    assert contents(snapshots(log, load)) == expected


def test_a_restored_cluster_knows_which_tables_its_writers_began_with(cluster, tmp_path):  # noqa: F811
    async def described():
        async with log.connected() as connection:
            return await read_description(Registry(connection))

    (log, _, load), model = cluster, train(tmp_path, 1).model.read_bytes()
    write_backup(folder := tmp_path / "backup", model, first_tables="replaced")
    wanted = replace(load.description, schema=load_model(model).schema, founding=Founding(1, 1))
    load._replace(description=wanted, removals="as-written").from_folder(folder, tmp_path)
    assert asyncio.run(described()).first_tables == "replaced"


def test_only_the_tables_columns_of_the_types_that_have_one_are_replaced(tmp_path):
    types = VertexType("user", 2, 1), VertexType("item", 3, 1), VertexType("shop", 1, 1)
    conventions = (
        ("features of 'item'", "1 of x, then 2 of a table"),
        ("tables of 'item'", name_rows([np.ones(1)])),
    )
    schema = Schema(3, vertex_types=types, conventions=conventions)
    widths, graph = Widths.of(schema), Partition(schema, 1, 0)

    def setting(type, ids, features):
        return check(Updates(Op.SET_FEATURES, ids, features=features, type=type), schema)

    def routed(batch):
        return route(batch, 1, widths=widths)[0]

    write_batch(tmp_path, "a", setting("user", [5], [[9, 9]]), schema)
    write_batch(tmp_path, "b", setting("item", [7, 5], [[9, 1, 2], [9, 3, 4]]), schema)
    own = Categories(1, 1, 3, np.empty((0, 2)), is_identity=True)
    rows = TableRows(tmp_path, schema, (), ((), [own]), adds_vertices=True)
    [given] = rows.batches()
    for batch in (setting("user", [5], [[6, 6]]), setting("item", [4, 5], [[8, 0, 0], [5, 6, 6]])):
        graph.apply(*routed(batch))

    def replaced():
        held = contents_of(take_image(graph, 0), graph)
        return [
            (part.ids.tolist(), part.features.ravel().tolist())
            for part in rows.replacing(held, routed(given))
        ]

    item = 1 << TYPE_SHIFT
    assert replaced() == [
        ([5, item | 4, item | 5], [6, 6, 8, 0, 0, 5, 3, 4]),
        ([item | 7], [0, 1, 2]),
    ]

    assert rows.written_by(setting("user", [4], [[1, 1]])) is None
    assert rows.written_by(setting("item", [4], [[1, 0, 0]])) is None
    batch = setting("item", [4], [[0, 0, 1]])
    assert rows.written_by(batch) == "item 4"
    graph.apply(*routed(batch))
    with pytest.raises(InvalidInput, match="item 4 has a row of the old table"):
        replaced()


@pytest.mark.parametrize("adds_vertices", [False, True])
def test_a_vertex_without_features_or_edges_gets_a_row_only_on_request(
    tmp_path, caplog, adds_vertices
):
    new = train(tmp_path, 2, IDS[:5])
    schema = load_model(new.model.read_bytes()).schema
    graph, widths = Partition(schema, 1, 0), Widths.of(schema)
    for updates in (
        Updates(Op.SET_FEATURES, IDS[[0, 3]], features=np.ones((2, 16), np.float32)),
        Updates(Op.ADD_EDGE, IDS[1:2], IDS[2:3]),
        Updates(Op.REMOVE_VERTEX, IDS[3:4]),
    ):
        graph.apply(*route(check(updates, schema), 1, widths=widths)[0])
    rows = TableRows(new.graph, schema, (), ((), OWN_ROWS), adds_vertices=adds_vertices)
    given = route(next(rows.batches()), 1, widths=widths)[0]
    parts = rows.replacing(contents_of(take_image(graph, 0), graph), given)
    found = {
        id: row[X:].tolist()
        for part in parts
        if isinstance(part, SnapshotFeatures)
        for id, row in zip(part.ids, part.features, strict=True)
    }
    expected = list(zip(IDS, new.rows.tolist(), strict=False))
    assert found == dict(expected if adds_vertices else expected[:3])
    assert ("get no row: 2," in caplog.text) != adds_vertices


class History:
    """Edges that are written while the model changes, and what was read meanwhile."""

    def __init__(self, client: graphtide.Client, *trainings: Training) -> None:
        self.client, self.x, self.edges = client, FEATURES[:, :X].copy(), {0: (SRC, DST)}
        self._trainings = {each.name: each for each in trainings}

    def write_and_check(self) -> str:
        """Returns the model that was read."""
        ends = np.random.default_rng(len(self.edges)).choice(IDS, (2, 3))
        position = self.client.add_edges(*ends, timeout=60)
        self.edges[position] = ends
        result = self.client.read(IDS, at_least=position, timeout=60)
        training = self._trainings[result.model]
        oracle = Oracle(stand_in(seed=training.seed))
        src, dst = np.hstack(list(self.edges.values()))
        oracle.apply(Updates(0 * IDS + 2, IDS, features=np.hstack([self.x, training.rows])))
        oracle.apply(Updates(0 * src, src, dst))
        assert not oracle.reference(IDS).wrong(result.embeddings).any()
        return result.model


class TestOneCluster:
    @pytest.fixture(scope="class")
    @staticmethod
    def root(tmp_path_factory) -> Path:
        return tmp_path_factory.mktemp("tables")

    @pytest.fixture(scope="class")
    @staticmethod
    def trainings(root: Path) -> list[Training]:
        return [train(root, 1), train(root, 2), train(root, 3, IDS[:-1])]

    @pytest.fixture(scope="class")
    @staticmethod
    def history(root: Path, trainings: list[Training]) -> Iterator[History]:
        try:
            succeed(start("up", "--dir", root / "cluster", "--workers=2", *trainings[0].options))
            with graphtide.connect(root / "cluster") as client:
                yield History(client, *trainings[:2])
        finally:
            local.down(root / "cluster")

    def test_what_would_mix_two_trainings_is_refused(self, root, trainings, history):
        old, new, partial = trainings
        rollout = "rollout", "--dir", root / "cluster"
        assert "as --graph" in refusal(*rollout, "--model", new.model)
        assert "with the digest" in refusal(*rollout, "--model", new.model, "--graph", old.graph)
        assert f"vertex {IDS[-1]} has a row of the old" in refusal(*rollout, *partial.options)
        ingest = "ingest", "--dir", root / "cluster", new.graph / "vertices/0.parquet"
        assert "other embedding tables" in refusal(*ingest)
        succeed(start("backup", "--dir", root / "cluster", root / "earlier backup"))
        assert history.write_and_check() == old.name

    @pytest.mark.parametrize("before", ["save", "fence"])
    def test_a_row_that_is_written_meanwhile_withdraws_the_new_model(
        self, root, trainings, history, monkeypatch, before
    ):
        (old, new, _), step = trainings, getattr(NewTables, before)
        history.x[3] += 1
        features = np.hstack([history.x, old.rows])[3:4]

        async def write_first(*arguments):
            await asyncio.to_thread(history.client.set_features, IDS[3:4], features)
            await step(*arguments)

        monkeypatch.setattr(NewTables, before, write_first)
        with pytest.raises(ClusterError, match=f"vertex {IDS[3]} were set .* old model goes on"):
            local.replace(root / "cluster", Wish(model=new.model.read_bytes(), graph=new.graph))
        assert history.write_and_check() == old.name

    def test_so_does_one_that_is_written_before_the_command_has_to_look_again(
        self, root, trainings, history, monkeypatch
    ):
        (old, new, _), change = trainings, replacement.change_topology

        async def write_and_lose_the_race(registry, _):
            monkeypatch.setattr(replacement, "change_topology", change)
            features = np.hstack([history.x, old.rows])[3:4]
            await asyncio.to_thread(history.client.set_features, IDS[3:4], features)
            return await change(registry, lambda old: old)

        monkeypatch.setattr(replacement, "change_topology", write_and_lose_the_race)
        with pytest.raises(ClusterError, match=f"vertex {IDS[3]} were set .* old model goes on"):
            local.replace(root / "cluster", Wish(model=new.model.read_bytes(), graph=new.graph))

    def test_every_read_is_wholly_of_one_training_even_if_the_command_is_killed(
        self, root, trainings, history
    ):
        (old, new, _), folder = trainings, root / "cluster"
        with start("rollout", "--dir", folder, *new.options) as killed:
            eventually(lambda: len(list(folder.glob("cluster.run/worker-*"))) > 2 or killed.poll())
            killed.kill()
        assert history.write_and_check() == old.name
        os.mkfifo(slow := root / "slow.jsonl")
        ingest = start("ingest", "--dir", folder, slow, old.graph / "vertices/0.parquet")
        with slow.open("w"), ThreadPoolExecutor() as threads:  # it has connected by then
            rollout = threads.submit(succeed, start("rollout", "--dir", folder, *new.options))
            while not rollout.done():
                history.write_and_check()
            rollout.result()
        assert "other embedding tables" in ingest.communicate()[1]
        assert history.write_and_check() == new.name

    def test_the_new_rows_outlast_a_resize_and_are_in_a_backup(self, root, trainings, history):
        (old, new, _), folder, saved = trainings, root / "cluster", root / "backup"
        succeed(start("resize", "--dir", folder, "--workers=1"))
        assert history.write_and_check() == new.name
        succeed(start("backup", "--dir", folder, saved))
        vertices = pq.read_table(saved / "vertices").sort_by("id")
        assert np.array_equal(vertices["features"].to_pylist(), np.hstack([history.x, new.rows]))
        checked_model(saved / backups.MODEL, saved, None)
        assert backups.first_tables(saved) == tables_name(load_model(old.model.read_bytes()).schema)
        with pytest.raises(InvalidInput, match="takes the tables as those with the digest"):
            checked_model(old.model, saved, None)
        ingest = "ingest", "--dir", folder
        assert "other embedding tables" in refusal(*ingest, old.graph / "vertices/0.parquet")
        succeed(start(*ingest, new.graph / "vertices/0.parquet"))
        earlier = root / "earlier backup/vertices/00000.parquet"
        assert "other embedding tables" in refusal(*ingest, earlier)
        succeed(start(*ingest, saved / "vertices/00000.parquet"))

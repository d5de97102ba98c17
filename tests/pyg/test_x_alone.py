"""Writes of x alone: a vertex keeps its own row of a table, and its category's is looked up."""

import threading
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch
from torch_geometric import nn
from torch_geometric.data import Data, HeteroData

import graphtide
from graphtide import InvalidInput, Op, Updates
from graphtide.cluster.local import commands as local
from graphtide.connectors.rows import BatchBuilder
from graphtide.model.files import load_model
from graphtide.protocol.compatibility import require_x_alone
from graphtide.protocol.table_names import KnownTables
from graphtide.protocol.updates import check, decode, encode
from graphtide.protocol.x_alone import KEPT
from tests.cluster.test_commands import refusal, start, succeed

pytestmark = pytest.mark.slow

COUNT, CATEGORIES, NEW = 30, 7, 30  # the last is a vertex that no training had
IDS = np.arange(COUNT + 1)
EDGES = torch.randint(COUNT, (2, 90), generator=torch.Generator().manual_seed(0))


class Shop(torch.nn.Module):
    """The second column of x is a category, counted from 1."""

    def __init__(self, seed=0, choose=lambda column: column - 1):
        super().__init__()
        torch.manual_seed(seed)
        self.own, self.by_category = torch.nn.Embedding(COUNT, 3), torch.nn.Embedding(CATEGORIES, 2)
        self.convs, self.choose = nn.GraphSAGE(2 + 3 + 2, 8, 2), choose

    def forward(self, x, edge_index):
        own = self.own(torch.arange(COUNT)).relu()
        rows = self.by_category(self.choose(x[:, 1]))
        return self.convs(torch.cat([x.float(), own, rows], dim=1), edge_index)

    def features(self, x, has_own_row):
        """Whole rows, in which a category of 0 stands for none."""
        own, chosen = (each.weight.detach().numpy() for each in (self.own, self.by_category))
        own = np.pad(own, [(0, 1), (0, 0)]) * has_own_row[:, np.newaxis]
        return np.hstack([x, own, np.pad(chosen, [(1, 0), (0, 0)])[x[:, 1]]]).astype(np.float32)

    def embeddings(self, x, has_own_row=IDS < COUNT, edges=EDGES):
        with torch.no_grad():
            features = torch.from_numpy(self.features(x, has_own_row))
            features[:, 2:5].relu_()
            return self.convs(features, edges).numpy()


def draw_x(random, count):
    return np.column_stack([random.integers(-3, 4, count), 1 + random.choice(CATEGORIES, count)])


def example():
    """It has only two of the categories."""
    x = draw_x(np.random.default_rng(0), COUNT)
    return Data(torch.from_numpy(np.minimum(x, 2)), EDGES)


def first_x():
    return np.pad(example().x.numpy(), [(0, 1), (0, 0)])


def saved(folder: Path, model: Shop) -> tuple[object, ...]:
    folder.mkdir()
    graphtide.export(model, folder / "model", example=(data := example()))
    graphtide.save_graph(data, folder / "graph")
    return "--model", folder / "model", "--graph", folder / "graph"


def assert_close(found, expected):
    np.testing.assert_allclose(found, expected, rtol=0, atol=1e-5)


def test_rows_stay_and_categories_are_looked_up_through_removals_and_repeats():
    model, random, x, has_row = Shop(), np.random.default_rng(1), first_x(), IDS < COUNT
    edges = EDGES
    with graphtide.serve(model, example()) as client:
        for _ in range(12):
            ids, new = random.choice(IDS[-8:], 10), draw_x(random, 10)
            ops = random.choice([Op.SET_FEATURES, Op.REMOVE_VERTEX], 10, p=[0.9, 0.1])
            rows = list(new.astype(np.float32))
            for place, (op, id) in enumerate(zip(ops, ids, strict=True)):
                x[id] = new[place] * (op == Op.SET_FEATURES)
                if op == Op.REMOVE_VERTEX:
                    has_row[id], edges = False, edges[:, (edges != id).all(dim=0)]
                elif random.random() < 0.2:
                    has_row[id] = True
                    rows[place] = model.features(x, has_row)[id]
            client.write(Updates(ops, ids, features=rows))
            assert_close(client.read(IDS).embeddings, model.embeddings(x, has_row, edges))
        assert np.array_equal(client.features(IDS).features, model.features(x, has_row))


def test_a_written_row_stays_with_its_category_and_an_unknown_category_has_zeros():
    with graphtide.serve(Shop(), example()) as client:
        client.set_features([3], [[0, 5, 1, 1, 1, 9, 9]])
        client.set_features([3], [[2, 5]])
        assert client.features([3]).features.tolist() == [[2, 5, 1, 1, 1, 9, 9]]
        for category in (0, CATEGORIES + 1, 2.5):
            client.set_features([3, 3], [[2, 1], [2, category]])
            assert client.features([3]).features.tolist() == [[2, category, 1, 1, 1, 0, 0]]


def test_assuming_and_replay_give_the_bits_of_the_write(tmp_path):
    model, random = Shop(), np.random.default_rng(2)
    ids, x = random.choice(IDS, 40), draw_x(random, 40).astype(np.float32)
    with graphtide.serve(model, example()) as client:
        assumed = client.read(IDS, assuming=Updates(Op.SET_FEATURES, ids, features=x)).embeddings
        expected = []
        for place in range(len(ids)):
            client.set_features(ids[place : place + 1], x[place : place + 1])
            expected.append(client.read(ids[place : place + 1]).embeddings[0])
        assert np.array_equal(assumed, client.read(IDS).embeddings)
    times = np.datetime64("2026-01-01", "ms") + 1000 * np.arange(len(ids))
    events = {"op": [2] * len(ids), "src": ids, "features": list(x), "at": times}
    pq.write_table(pa.table(events), tmp_path / "events.parquet")
    pq.write_table(pa.table({"id": ids, "time": times + 1}), tmp_path / "queries.parquet")
    files = "--events", tmp_path / "events.parquet", "--queries", tmp_path / "queries.parquet"
    succeed(start("replay", *saved(tmp_path / "old", model), *files, tmp_path / "out.parquet"))
    replayed = pq.read_table(tmp_path / "out.parquet")["embedding"].to_pylist()
    assert np.array_equal(np.array(replayed, np.float32), expected)


def test_each_type_has_its_own_two_widths():
    class Typed(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.own, self.conv = torch.nn.Embedding(4, 3), nn.SAGEConv((5, 2 + 3), 4)

        def forward(self, x_dict, edge_index_dict):
            items = torch.cat([x_dict["item"], self.own.weight], dim=1)
            edges = edge_index_dict["user", "buys", "item"]
            return {"item": self.conv((x_dict["user"], items), edges)}

    model, data = Typed(), HeteroData()
    data["user"].x, data["item"].x = torch.randn(6, 5), torch.randn(4, 2)
    data["user", "buys", "item"].edge_index = torch.tensor([[0, 1, 5, 5], [0, 0, 2, 3]])
    with graphtide.serve(model, data) as client:
        data["item"].x[2], data["user"].x[5] = torch.randn(2), torch.randn(5)
        rows = [data["item"].x[2].numpy(), data["user"].x[5].numpy()]
        client.write(Updates(Op.SET_FEATURES, [2, 5], features=rows, type=["item", "user"]))
        expected = model(data.x_dict, data.edge_index_dict)["item"].detach()
        assert_close(client.read(np.arange(4), type="item").embeddings, expected)
        with pytest.raises(InvalidInput, match=r"takes 5 for type 'user'$"):
            client.set_features([0], [[1, 2]], type="user")
        with pytest.raises(InvalidInput, match="takes 5 for type 'item', or 2 without the rows"):
            client.set_features([0], [[1, 2, 3]], type="item")


def test_connectors_make_the_same_batch_which_names_no_tables(tmp_path):
    schema = load_model(saved(tmp_path / "old", Shop())[1].read_bytes()).schema
    record = encode(check(Updates(Op.SET_FEATURES, [4], features=[[1, 2]]), schema))
    builder = BatchBuilder(schema)
    builder.set_features(4, [1, 2])
    assert builder.take(builder.length()) == record
    assert KnownTables(schema, "0" * 16).named_by(record) == ""
    with pytest.raises(InvalidInput, match="finite"):
        decode(record.replace(KEPT.tobytes(), np.float32("nan").tobytes()), schema)
    for width in (2, 7):
        with pytest.raises(InvalidInput, match="finite"):
            check(Updates(Op.SET_FEATURES, [4], features=np.full((1, width), KEPT)), schema)


@pytest.mark.parametrize(
    "choose",
    [lambda x: x.clamp(max=4), lambda x: x % 3, lambda x: x + torch.arange(COUNT) % 2],
    ids=["clamped", "hashed", "with another integer"],
)
def test_x_alone_is_refused_if_the_file_cannot_say_which_row_it_chooses(choose, tmp_path):
    schemas = [
        load_model(saved(tmp_path / name, model)[1].read_bytes()).schema
        for name, model in (("plain", Shop()), ("other", Shop(choose=choose)))
    ]
    with pytest.raises(InvalidInput, match="It takes no x alone"):
        check(Updates(Op.SET_FEATURES, [4], features=[[1, 2]]), schemas[1])
    require_x_alone(*schemas)
    with pytest.raises(InvalidInput, match="the cluster takes writes of x alone"):
        require_x_alone(*reversed(schemas))


def test_a_writer_of_x_runs_through_a_rollout_and_a_backup(tmp_path):
    models, x, folder = [Shop(1), Shop(2)], first_x(), tmp_path / "cluster"
    old, new = saved(tmp_path / "old", models[0]), saved(tmp_path / "new", models[1])
    served: dict[str, Shop] = {}
    random, has_ended, failures = np.random.default_rng(3), threading.Event(), []

    def write_and_check(client):
        ids, rows = random.choice(IDS, 3, replace=False), draw_x(random, 3)
        x[ids] = rows
        result = client.read(IDS, at_least=client.set_features(ids, rows, timeout=60), timeout=60)
        model = served.setdefault(result.model, models[min(len(served), 1)])
        assert_close(result.embeddings, model.embeddings(x))

    def keep_writing(client):
        try:
            while not has_ended.wait(0.02):
                write_and_check(client)
        except BaseException as error:  # noqa: BLE001 - for the test's thread
            failures.append(error)

    try:
        succeed(start("up", "--dir", folder, "--workers=2", *old))
        with graphtide.connect(folder) as client:
            x[NEW] = 1, CATEGORIES
            client.set_features([NEW], x[NEW:])
            write_and_check(client)
            (writer := threading.Thread(target=keep_writing, args=[client])).start()
            try:
                succeed(start("rollout", "--dir", folder, *new))
            finally:
                has_ended.set()
                writer.join()
            write_and_check(client)
            assert (failures, list(served.values())) == ([], models)
        succeed(start("backup", "--dir", folder, tmp_path / "backup"))
    finally:
        local.down(folder)
    rows = pq.read_table(tmp_path / "backup/vertices").sort_by("id")["features"].to_pylist()
    assert np.array_equal(rows, models[1].features(x, IDS < COUNT))


def test_a_graphs_folder_needs_whole_rows(tmp_path):
    model = saved(tmp_path / "old", Shop())[:2]
    (vertices := tmp_path / "graph/vertices").mkdir(parents=True)
    (tmp_path / "graph/edges").mkdir()
    pq.write_table(pa.table({"id": [0], "features": [[1.0, 2.0]]}), vertices / "0.parquet")
    pq.write_table(pa.table({"src": [0], "dst": [1]}), tmp_path / "graph/edges/0.parquet")
    try:
        reason = refusal("up", "--dir", tmp_path / "cluster", *model, "--graph", vertices.parent)
    finally:
        local.down(tmp_path / "cluster") if (tmp_path / "cluster").exists() else None
    assert "not x alone" in reason

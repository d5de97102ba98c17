"""A row of features is x, in its own order, and then the tables, whatever the type of x."""

from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.nn.functional import embedding_bag, one_hot
from torch_geometric import nn
from torch_geometric.data import Data

import graphtide
from graphtide import InvalidInput, Op, Updates
from graphtide.cluster import backup
from graphtide.cluster.bootstrap import checked_model
from graphtide.cluster.chosen_rows import ChosenRows
from graphtide.cluster.table_rollout import TableRows
from graphtide.dataflow.exchange.routing import route
from graphtide.graph.snapshot.contents import SnapshotFeatures
from graphtide.graph.widths import Widths
from graphtide.model.files import load_model, read_program, save_program, stand_in
from graphtide.protocol.compatibility import as_read_by, require_same_graph
from graphtide.protocol.conventions import (
    TableLookup,
    name_rows,
    of_tables,
    require_agreement,
    with_tables_of,
)
from graphtide.protocol.updates import check
from graphtide.tables import backups
from graphtide.tables.graph_files import write_batch

pytestmark = pytest.mark.slow

COUNT = 12
IDS = np.arange(COUNT)
LISTED = {}  # the categories in each file that was exported, by its conventions


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    torch.manual_seed(0)
    LISTED.clear()


class Model(torch.nn.Module):
    def __init__(self, parts, table_width=4):
        super().__init__()
        self.parts, self.conv = parts, nn.SAGEConv(-1, 2)
        self.table = torch.nn.Embedding(COUNT, table_width)
        self.scale = torch.nn.Parameter(torch.randn(1, 3))

    def forward(self, x, edge_index):
        return self.conv(torch.cat(self.parts(self, x), dim=1), edge_index)

    @property
    def rows(self):
        return self.table.weight.detach().numpy()


def example(dtype=torch.int64):
    return Data(torch.randint(5, (COUNT, 3)).to(dtype), torch.randint(COUNT, (2, 40)))


def table_then_x(model, x):
    return [model.table.weight.relu(), x.float()]


def first_as_one_hot(_, x):
    return [one_hot(x[:, 0], 5).float()]


WITHOUT_TABLES = {
    "whole": lambda m, x: [x.float()],
    "last column first": lambda m, x: [x[:, 1:].float(), x[:, :1].float() / 5],
    "one column": lambda m, x: [x[:, 2].float().unsqueeze(1)],
    "listed columns": lambda m, x: [x[:, [2, 0]].float()],
    "one is clamped": lambda m, x: [x[:, :1].clamp(max=2).float(), x[:, 1:].float()],
    "clamped above the example": lambda m, x: [x[:, :2].clamp(max=6).float()],
    "summed": lambda m, x: [x.sum(1, keepdim=True).float()],
    "cast as a table is": lambda m, x: [x.type_as(m.table.weight)],
    "times a weight": lambda m, x: [x * m.scale],
}


@pytest.mark.parametrize(
    ("parts", "dtype"),
    [
        *(pytest.param(parts, torch.int64, id=name) for name, parts in WITHOUT_TABLES.items()),
        *((table_then_x, dtype) for dtype in (torch.int64, torch.uint8, torch.bool)),
    ],
)
def test_writing_x_again_changes_nothing_and_a_new_x_gives_the_models_rows(parts, dtype):
    model, data = Model(parts), example(dtype)
    tables = [model.rows] * (parts is table_then_x)
    with graphtide.serve(model, data) as client:
        assert bool(of_tables(client.schema.conventions)) == bool(tables)
        loaded = client.read(IDS).embeddings
        client.set_features(IDS, np.hstack([data.x, *tables]))
        assert np.array_equal(client.read(IDS).embeddings, loaded)
        client.set_features(IDS, np.hstack([x := torch.randint(9, (COUNT, 3)).to(dtype), *tables]))
        expected = model(x, data.edge_index).detach()
        np.testing.assert_allclose(client.read(IDS).embeddings, expected, rtol=0, atol=1e-5)


@pytest.mark.parametrize(
    "parts",
    [
        lambda m, x: [x.to(torch.bool).float()],
        lambda m, x: [x.type(torch.uint8).float()],
        lambda m, x: [x.type_as(x > 0).long().float()],
        lambda m, x: [x[:, :1].to(torch.bool).float(), x[:, 1:].float()],
        lambda m, x: [(x[:, :1] % 2).float(), (x[:, 1:] > 1).float()],
    ],
)
def test_a_change_that_a_written_x_would_not_get_is_refused(parts):
    with pytest.raises(InvalidInput, match="changes an integer x before casting it"):
        graphtide.export(Model(parts), "model", example())


def test_a_column_beyond_the_limit_does_not_keep_a_model_from_being_exported():
    data = example()
    data.x[:, 0] += 10**6
    assert exported(Model(WITHOUT_TABLES["one column"]), data).width == 3


def exported(model, data, **options):
    graphtide.export(model, "model", data, **options)
    graphtide.save_graph(data, "graph")
    schema = load_model(content := Path("model").read_bytes()).schema
    LISTED[schema.conventions] = read_program(content).categories
    return schema


def of_0_4_0(*parts, tables=None):
    """The schema of a file, and the graph, in which each of these parts is called a table."""
    features = np.hstack(parts).astype(np.float32)
    named = ", then ".join(f"{each.shape[1]} of a table" for each in parts)
    record = ("features", named), ("tables", tables or name_rows(parts)), ("edges", "directed")
    program = replace(read_program(stand_in(features.shape[1])), conventions=record)
    Path(backups.MODEL).write_bytes(content := save_program(program))
    schema = load_model(content).schema
    batch = check(Updates(Op.SET_FEATURES, IDS, features=features), schema)
    write_batch(Path("graph"), "saved-00000", batch, schema._replace(conventions=record))
    return schema


def rolled_out(new, old, *stored, is_checked=True):
    """The features that were stored in these parts, once the saved graph has been rolled out."""
    require_same_graph(new, as_read_by(old, old))
    categories = LISTED.get(old.conventions, ()), LISTED.get(new.conventions, ())
    rows = TableRows(Path("graph"), new, old.conventions, categories, is_checked=is_checked)
    empty = check(Updates(Op.ADD_EDGE, [0], [0]), new)
    given = route(next(rows.batches(), empty), 1, widths=Widths.of(new))[0]
    features = np.hstack(stored).astype(np.float32)
    parts = [SnapshotFeatures(IDS[some], features[some]) for some in (slice(1), slice(1, None))]
    return np.vstack([part.features for part in rows.replacing(parts, given)])


@pytest.mark.parametrize("is_the_cluster_old", [False, True])
def test_a_rollout_keeps_the_integers_that_were_written(is_the_cluster_old):
    first, second, data = Model(table_then_x), Model(table_then_x), example()
    old = of_0_4_0(data.x, first.rows) if is_the_cluster_old else exported(first, data)
    new = exported(second, data)
    found = rolled_out(new, old, written := data.x + 7, first.rows)
    assert np.array_equal(found, np.hstack([written, second.rows]))
    require_agreement(new.conventions, with_tables_of(old.conventions, new.conventions), "a backup")


@pytest.mark.parametrize("width", [3, 4])
def test_columns_that_0_4_0_stored_in_another_order_are_never_replaced(width):
    first, second, data = Model(table_then_x, width), Model(table_then_x, width), example()
    old, new = of_0_4_0(first.rows, data.x), of_0_4_0(second.rows, data.x)
    with pytest.raises(InvalidInput, match=r"from 0\.4\.0 .* Export the model again"):
        rolled_out(new, old, first.rows, written := data.x + 7, is_checked=False)
    with pytest.raises(InvalidInput, match="A model with other columns needs a new cluster"):
        rolled_out(exported(second, data), old, first.rows, written)


def test_what_is_made_of_x_is_no_table_but_must_be_made_in_the_same_way():
    old, new = (exported(Model(first_as_one_hot), example()) for _ in range(2))
    assert old.conventions == new.conventions and not of_tables(new.conventions)
    other = exported(Model(lambda m, x: [one_hot(x[:, 1], 5).float()]), example())
    with pytest.raises(InvalidInput, match="features as 5 of what is made of x"):
        require_same_graph(other, as_read_by(old, old))


def test_a_rollout_keeps_what_0_4_0_made_of_x():
    made, written = (one_hot(example().x[:, 0], 5) for _ in range(2))
    old = of_0_4_0(made)
    with pytest.raises(InvalidInput, match="Export the model again"):
        rolled_out(old, old, written)
    new = exported(Model(first_as_one_hot), example())
    assert np.array_equal(rolled_out(new, old, written), written)


def test_an_x_that_0_4_0_stored_alone_is_x():
    new = exported(Model(WITHOUT_TABLES["whole"]), data := example())
    Path("graph").rename("other")
    old = of_0_4_0(data.x, tables="x itself")
    assert dict(old.conventions)["features"] == dict(new.conventions)["features"] == "3 of x"
    checked_model(Path("model"), Path("graph"), None)
    # 0.4.0 restores a backup only if its files have the words of its model.
    assert ("features", "3 of a table") in backup._schema_of_files(old, Path()).conventions


CHOSEN = {
    "by one column": lambda m, x: m.table(x[:, 0]),
    "by indexing": lambda m, x: m.table.weight[x[:, 2]],
    "by each of two": lambda m, x: m.table(x[:, [2, 0]]).flatten(1),
    "by all": lambda m, x: m.table(x).flatten(1),
    "after a clamp": lambda m, x: m.table(x[:, 1].clamp(max=3)),
    "after a clamp of all": lambda m, x: m.table(x.clamp(max=3)[:, 1]),
    "by fields with offsets": lambda m, x: m.table(x[:, 1:] + torch.tensor([0, 2])).flatten(1),
    "by a remainder": lambda m, x: m.table(x[:, 1] % 3),
    "by a product": lambda m, x: m.table(x[:, 1] * 4 // 2),
    "through a list of all categories": lambda m, x: m.table(torch.arange(5).flip(0)[x[:, 1]]),
    "by stacked columns": lambda m, x: m.table(torch.stack([x[:, 1], x[:, 1]], 1)).flatten(1),
}


@pytest.mark.parametrize("rows", CHOSEN.values(), ids=CHOSEN)
def test_a_rollout_gives_the_row_of_the_category_that_was_written(rows):
    first, second = (Model(lambda m, x: [x.float(), rows(m, x), m.table.weight]) for _ in range(2))
    old, new = exported(first, data := example()), exported(second, data)
    written = torch.stack([data.x[:, column].roll(column + 1) for column in range(3)], dim=1)
    found = rolled_out(new, old, written, rows(first, written).detach(), first.rows)
    assert np.array_equal(found, np.hstack([written, rows(second, written).detach(), second.rows]))


def test_a_bag_is_chosen_by_all_its_columns():
    def rows(model, x):
        return torch.nn.functional.embedding_bag(x[:, 1:], model.table.weight)

    first, second = (Model(lambda m, x: [x.float(), rows(m, x)]) for _ in range(2))
    old, new = exported(first, data := example()), exported(second, data)
    found = rolled_out(new, old, written := data.x.roll(1, 0), rows(first, written).detach())
    assert np.array_equal(found, np.hstack([written, rows(second, written).detach()]))


def test_a_written_category_that_the_folder_lacks_stops_a_rollout_unless_its_row_is_zeros():
    first, second = (Model(lambda m, x: [x.float(), m.table(x[:, 0])]) for _ in range(2))
    old, new = exported(first, data := example()), exported(second, data)
    written, rows = data.x.clone(), first.rows[data.x[:, 0]]
    written[5, 0], rows[5] = 9, first.rows[9]
    with pytest.raises(InvalidInput, match="the category 9 in the x of vertex 5 chooses a row"):
        rolled_out(new, old, written, rows)
    rows[5] = 0
    assert rolled_out(new, old, written, rows)[5].tolist() == [*written[5].tolist(), 0, 0, 0, 0]


def test_a_row_that_a_backup_has_as_zeros_is_not_its_categorys():
    folder = np.float32([[1, 0.1], [2, 0.5], [2, 0]])
    given = folder[:1].copy()
    assert not ChosenRows(TableLookup(1, 2, (0,)), lambda: [folder]).choose(
        np.float32([[2, 9]]), given
    )
    assert given[0, 1] == 0.5


def test_nor_is_either_of_two_rows_that_a_backup_has_for_a_category():
    files = np.float32([[[1, 0.1], [2, 0.5]], [[1, 0.1], [2, 0.6]]])
    assert ChosenRows(TableLookup(1, 2, (0,)), lambda: files).choose(
        np.float32([[2, 9]]), files[0, :1]
    )


NOT_BY_X_ALONE = {
    "plus a constant": lambda m, x: m.table((x[:, 0] + torch.arange(COUNT) % 2) % COUNT),
    "plus a column of them": lambda m, x: m.table(x[:, :1] * (torch.arange(COUNT)[:, None] % 2)),
    "by another vertex's": lambda m, x: m.table(x[:, 0].roll(1)),
    "in another order": lambda m, x: m.table(x[torch.arange(COUNT).flip(0), 0]),
}


@pytest.mark.parametrize("rows", NOT_BY_X_ALONE.values(), ids=NOT_BY_X_ALONE)
def test_no_other_vertex_gives_its_row_if_more_than_x_chooses_it(rows):
    first, second = (Model(lambda m, x: [x.float(), rows(m, x).flatten(1)]) for _ in range(2))
    data = example()
    data.x[:, 0] = torch.arange(COUNT)
    old, new = exported(first, data), exported(second, data)
    written = data.x.clone()
    written[3, 0] = 6
    stored = rows(first, written).flatten(1).detach()
    with pytest.raises(InvalidInput, match=OTHER_CATEGORY):
        rolled_out(new, old, written, stored)
    found = rolled_out(exported(second, Data(written, data.edge_index)), old, written, stored)
    assert np.array_equal(found, np.hstack([written, rows(second, written).flatten(1).detach()]))


def test_a_file_of_0_9_0_does_not_say_that_x_alone_chooses_a_row():
    first, second = (Model(lambda m, x: [x.float(), m.table(x[:, 0])]) for _ in range(2))
    old, new = exported(first, data := example()), exported(second, data)
    record = dict(new.conventions) | {"lookups": "columns 3:7 by x 0"}
    new = new._replace(conventions=tuple(record.items()))
    found = rolled_out(new, old, data.x, first.rows[data.x[:, 0]])
    assert np.array_equal(found[:, 3:], second.rows[data.x[:, 0]])
    with pytest.raises(InvalidInput, match="Export it again"):
        rolled_out(new, old, written := data.x.roll(1, 0), first.rows[written[:, 0]])


@pytest.mark.parametrize("padding", [None, 0])
def test_an_x_of_zeros_has_the_category_0(padding):
    first, second = (Model(lambda m, x: [x.float(), m.table(x[:, 0])]) for _ in range(2))
    first.table, second.table = (torch.nn.Embedding(COUNT, 4, each) for each in (0, padding))
    data = example()
    data.x[:, 0] = torch.arange(COUNT) % 3
    old, new = exported(first, data), exported(second, data)
    data.x[4] = 0
    found = rolled_out(new, old, data.x, first.rows[data.x[:, 0]])
    assert np.array_equal(found, np.hstack([data.x, second.rows[data.x[:, 0]]]))


@pytest.mark.parametrize("is_chosen", [False, True])
def test_a_file_of_0_6_0_does_not_say_whether_x_chooses_its_rows(is_chosen):
    def parts(model, x):
        return [x.float(), model.table(x[:, 0]) if is_chosen else model.table.weight]

    model, data = Model(parts), example()
    new = exported(model, data)
    new = new._replace(conventions=tuple(x for x in new.conventions if x[0] != "lookups"))
    model.table.requires_grad_(False)
    with pytest.raises(InvalidInput, match="Export it again"):
        rolled_out(new, new, *parts(model, data.x))


def test_a_file_of_today_says_if_x_does_not_choose_the_rows_that_vertices_share():
    model, data = Model(table_then_x), example()
    model.table.weight.data[1] = model.table.weight.data[0]
    new, written = exported(model, data), (data.x + 1, model.rows)
    assert np.array_equal(rolled_out(new, new, *written), np.hstack(written))


OTHER_CATEGORY = "is not known to be of the category"
UNSTORED = CHOSEN | {
    "by a bag": lambda m, x: torch.nn.functional.embedding_bag(x, m.table.weight, mode="max")
}


def test_a_rollout_stops_if_categories_that_are_not_stored_differ():
    first, second = (Model(lambda m, x: [m.table(x[:, 0])]) for _ in range(2))
    data = example()
    data.x[:, 0] = torch.arange(COUNT) % 3
    old, new = exported(first, data), exported(second, data)
    stored, saved = first.rows[data.x[:, 0]], second.rows[data.x[:, 0]]
    stored[5] = 0
    assert np.array_equal(rolled_out(new, old, stored), saved)
    for category in (1, 9):
        stored[0] = first.rows[category]
        with pytest.raises(InvalidInput, match=f"vertex 0 {OTHER_CATEGORY}.*last written"):
            rolled_out(new, old, stored)
    assert np.array_equal(rolled_out(new, old, stored, is_checked=False), saved)


@pytest.mark.parametrize("rows", UNSTORED.values(), ids=UNSTORED)
def test_so_it_does_if_the_same_vertices_still_share_rows(rows):
    first, second = (Model(lambda m, x: [rows(m, x)]) for _ in range(2))
    data = example()
    data.x[:] = torch.arange(COUNT)[:, None] % 2
    old, new = exported(first, data), exported(second, data)
    stored = rows(first, written := 1 - data.x).detach()
    with pytest.raises(InvalidInput, match=OTHER_CATEGORY):
        rolled_out(new, old, stored)
    new = exported(second, Data(written, data.edge_index))
    assert np.array_equal(rolled_out(new, old, stored), rows(second, written).detach())


@pytest.mark.parametrize("padding", [None, 0])
def test_a_category_that_no_vertex_had_in_the_last_training_is_kept(padding):
    first, second = (Model(lambda m, x: [m.table(x[:, 0])]) for _ in range(2))
    second.table, data = torch.nn.Embedding(COUNT, 4, padding), example()
    data.x[:, 0] = torch.arange(COUNT) % 3
    old, new = exported(first, data), exported(second, data)
    data.x[::3, 0] = 9
    with pytest.raises(InvalidInput, match=OTHER_CATEGORY):
        rolled_out(new, old, stored := first.rows[data.x[:, 0]])
    assert np.array_equal(
        rolled_out(exported(second, data), old, stored), second.rows[data.x[:, 0]]
    )


def test_zeros_may_be_a_category_while_a_file_of_0_9_0_serves():
    first, second = (Model(lambda m, x: [m.table(x[:, 1])]) for _ in range(2))
    old, new = exported(first, data := example()), exported(second, data)
    stored = first.rows[data.x[:, 1]]
    stored[4] = 0
    assert np.array_equal(rolled_out(new, old, stored), second.rows[data.x[:, 1]])
    LISTED[old.conventions] = [replace(x, lists_padding=False) for x in LISTED[old.conventions]]
    with pytest.raises(InvalidInput, match=r"vertex 4 .* export the model that serves again"):
        rolled_out(new, old, stored)


@pytest.mark.parametrize("size", [COUNT, 1 << 17])
@pytest.mark.parametrize(
    "rows",
    [CHOSEN["by one column"], lambda m, x: embedding_bag(x[:, 1:], m.table.weight)],
    ids=["a row", "a bag"],
)
def test_zeros_are_a_category_if_the_table_has_padding(size, rows):
    data = example()
    first, second = (Model(lambda m, x: [rows(m, x)]) for _ in range(2))
    first.table, second.table = (torch.nn.Embedding(size, 4, 0) for _ in range(2))
    data.x += 1
    old, new = exported(first, data), exported(second, data)
    data.x[4] = 0
    with pytest.raises(InvalidInput, match=f"vertex 4 {OTHER_CATEGORY}"):
        rolled_out(new, old, stored := rows(first, data.x).detach())
    found = rolled_out(exported(second, data), old, stored)
    assert np.array_equal(found, rows(second, data.x).detach())


def test_a_row_that_two_categories_had_does_not_say_which_was_written():
    first, second = (Model(lambda m, x: [m.table(x[:, 0])]) for _ in range(2))
    first.table.weight.data[7] = first.table.weight.data[1]
    data = example()
    data.x[:, 0] = torch.arange(COUNT) % 3
    old, new = exported(first, data), exported(second, data)
    data.x[1, 0] = 7
    with pytest.raises(InvalidInput, match=f"vertex 1 {OTHER_CATEGORY}"):
        rolled_out(new, old, first.rows[data.x[:, 0]])


class ByCountry(Model):
    def forward(self, x, edge_index, country):
        return self.conv(torch.cat([x, self.table(country)], dim=1), edge_index)


@pytest.mark.parametrize("countries", [3, COUNT - 1, COUNT])
def test_old_files_that_list_nothing_are_refused_with_the_remedy(countries):
    first, second, data = ByCountry(None), ByCountry(None), example(torch.float32)
    data.country = torch.arange(COUNT) % countries
    old, new = exported(first, data), exported(second, data)
    LISTED.clear()
    stored, saved = first.rows[data.country], np.hstack([data.x, second.rows[data.country]])
    with pytest.raises(InvalidInput, match=r"Export it again, with identity=.*--unchecked"):
        rolled_out(new, old, data.x, stored)
    assert np.array_equal(rolled_out(new, old, data.x, stored, is_checked=False), saved)
    with pytest.raises(InvalidInput, match="export the model that serves again"):
        rolled_out(exported(second, data), old, data.x, stored)
    new = exported(second, data, identity="country")
    assert np.array_equal(rolled_out(new, old, data.x, stored), saved)


def test_an_identity_that_0_9_0_guessed_says_nothing():
    data = example(torch.float32)
    data.country = torch.arange(COUNT)
    exported(ByCountry(None), data, identity="country")
    program = read_program(Path("model").read_bytes())
    guessed = tuple(replace(each, is_identity=False) for each in program.categories)
    assert (
        guessed and not read_program(save_program(replace(program, categories=guessed))).categories
    )


def test_a_file_of_today_says_that_equal_rows_of_a_whole_table_are_no_category():
    first, second, data = Model(table_then_x), Model(table_then_x), example()
    second.table.weight.data[1] = second.table.weight.data[0]
    old, new = exported(first, data), exported(second, data)
    found = rolled_out(new, old, data.x, first.rows)
    assert np.array_equal(found, np.hstack([data.x, second.rows]))


@pytest.mark.parametrize("is_beside_x", [False, True])
@pytest.mark.parametrize("sharing", [0, 1], ids=["in the old training", "in the new"])
def test_ids_roll_out_though_two_share_a_row_in_one_training(sharing, is_beside_x):
    schemas, features = [], []
    for training in range(2):
        ids, data = torch.arange(COUNT), example(torch.float32)
        ids[-1] -= int(training == sharing)
        if is_beside_x:
            model, data.country = ByCountry(None), ids
        else:
            model, data.x = Model(lambda m, x: [m.table(x[:, 0])]), ids[:, None]
        schemas.append(exported(model, data, identity="country" if is_beside_x else "x"))
        features.append(np.hstack([*[np.ones((COUNT, 3))] * is_beside_x, model.rows[ids]]))
    assert np.array_equal(rolled_out(schemas[1], schemas[0], features[0]), features[1])


def test_a_category_beside_x_is_compared_too():
    first, second, data = ByCountry(None), ByCountry(None), example(torch.float32)
    data.country = torch.arange(COUNT) % 3
    old, new = exported(first, data), exported(second, data)
    found = rolled_out(new, old, data.x + 1, first.rows[data.country])
    assert np.array_equal(found, np.hstack([data.x + 1, second.rows[data.country]]))
    with pytest.raises(InvalidInput, match=OTHER_CATEGORY):
        rolled_out(new, old, data.x, first.rows[data.country + 1])


@pytest.mark.parametrize(
    ("unlisted", "is_of_0_7_0"), [([0], False), ([1], False), ([0, 1], False), ([0, 1], True)]
)
def test_a_file_that_lists_no_categories_must_be_exported_again(unlisted, is_of_0_7_0):
    first, second = (Model(lambda m, x: [m.table(x[:, 0])]) for _ in range(2))
    old, new = both = exported(first, data := example()), exported(second, data)
    for each in unlisted:
        del LISTED[both[each].conventions]
    if is_of_0_7_0:
        new = new._replace(conventions=tuple(x for x in new.conventions if x[0] != "lookups"))
    stored, saved = first.rows[data.x[:, 0]], second.rows[data.x[:, 0]]
    with pytest.raises(InvalidInput, match="Export it" if 1 in unlisted else "that serves again"):
        rolled_out(new, old, stored)
    assert np.array_equal(rolled_out(new, old, stored, is_checked=False), saved)


def test_each_field_that_is_not_stored_is_compared_by_itself():
    def rows(model, x):
        return model.table(x[:, :2]).flatten(1)

    first, second = (Model(lambda m, x: [rows(m, x)]) for _ in range(2))
    data = example()
    data.x[:, 0], data.x[:, 1] = torch.arange(COUNT), torch.arange(COUNT) % 2
    old, new = exported(first, data), exported(second, data, identity=0)
    stored = rows(first, data.x).detach()
    stored[:3, :4] = 0.5  # such as a mean for new vertices, in place of rows of their own
    assert np.array_equal(rolled_out(new, old, stored), rows(second, data.x).detach())
    stored[0, 4:] = stored[1, 4:]
    with pytest.raises(InvalidInput, match=OTHER_CATEGORY):
        rolled_out(new, old, stored)


def test_ids_that_share_a_written_row_in_a_backup_are_no_category(monkeypatch):
    model, data = Model(lambda m, x: [m.table(x[:, 0])]), example()
    data.x[:, 0] = torch.arange(COUNT)
    schema, saved = exported(model, data, identity=0), model.rows[[0, 0, *IDS[2:]]]
    Path("graph").rename("other")
    batch = check(Updates(Op.SET_FEATURES, IDS, features=saved), schema)
    write_batch(Path("graph"), "0", batch, schema)
    monkeypatch.setattr(backups, "is_backup", lambda _: True)
    assert np.array_equal(rolled_out(schema, schema, model.rows), saved)


def test_a_row_that_x_does_not_choose_alone_is_not_taken_from_another_vertex():
    def rows(model, x):
        return model.table(x[:, 0] + torch.arange(COUNT) % 2 * 5)

    first, second = (Model(lambda m, x: [x.float(), rows(m, x)]) for _ in range(2))
    old, new = exported(first, data := example()), exported(second, data)
    with pytest.raises(InvalidInput, match=OTHER_CATEGORY):
        rolled_out(new, old, written := data.x.roll(1, 0), rows(first, written).detach())


def test_the_new_model_may_choose_by_another_column():
    first = Model(lambda m, x: [x.float(), m.table(x[:, 0])])
    second = Model(lambda m, x: [x.float(), m.table(x[:, 1])])
    old, new = exported(first, data := example()), exported(second, data)
    found = rolled_out(new, old, written := data.x.roll(1, 0), first.rows[written[:, 0]])
    assert np.array_equal(found, np.hstack([written, second.rows[written[:, 1]]]))


@pytest.mark.xfail(strict=True, raises=InvalidInput, reason="all of x has the feature limit")
def test_a_column_that_the_model_leaves_out_may_be_beyond_the_limit():
    model, data = Model(lambda m, x: [x[:, 1:].float()]), example()
    data.x[:, 0] = 94110
    with graphtide.serve(model, data) as client:
        expected = model(data.x, data.edge_index).detach()
        np.testing.assert_allclose(client.read(IDS).embeddings, expected, rtol=0, atol=1e-5)


@pytest.mark.parametrize("sharing", [(), (0,), (1,)], ids=["none", "the old", "the new"])
def test_integers_that_all_differ_in_a_training_are_still_categories(sharing):
    models, data, schemas = (ByCountry(None), ByCountry(None)), example(torch.float32), []
    for training, model in enumerate(models):
        data.country = torch.arange(COUNT).clamp(max=COUNT - 1 - (training in sharing))
        schemas.append(exported(model, data))
    stored, saved = (each.rows[data.country] for each in models)
    assert np.array_equal(rolled_out(schemas[1], schemas[0], data.x, stored)[:, 3:], saved)
    stored[0] = models[0].rows[7]
    with pytest.raises(InvalidInput, match=f"vertex 0 {OTHER_CATEGORY}.*identity="):
        rolled_out(schemas[1], schemas[0], data.x, stored)


class ByTwo(Model):
    def forward(self, x, edge_index, number, country):
        return self.conv(torch.cat([x, *self.parts(self, number, country)], dim=1), edge_index)


@pytest.mark.parametrize(
    ("parts", "identities"),
    [
        (lambda m, a, b: [m.table(a), m.table(b)], [True, False]),
        (lambda m, a, b: [m.table((a + b) % COUNT)], [False]),
        (lambda m, a, b: [m.table(torch.stack([a, b], 1)).flatten(1)], [False, False]),
        (lambda m, a, b: [m.table.weight, m.table(a + 0 * b)], [False]),
    ],
)
@pytest.mark.parametrize("is_a_call", [False, True])
def test_a_row_is_an_identitys_only_if_no_category_has_a_part_in_it(
    parts, identities, is_a_call, capsys
):
    data = example(torch.float32)
    data.number, data.country = torch.arange(COUNT), torch.arange(COUNT) % 3
    given = (data.x, data.edge_index, data.number, data.country) if is_a_call else data
    graphtide.export(ByTwo(parts), "model", given, identity="number")
    listed = read_program(Path("model").read_bytes()).categories
    assert [each.is_identity for each in listed] == identities
    assert "identity=['country']" in capsys.readouterr().out


@pytest.mark.parametrize("identity", ["contry", 0, {"user": "country"}])
def test_an_identity_that_chooses_no_row_is_refused(identity):
    data = example(torch.float32)
    data.country = torch.arange(COUNT)
    with pytest.raises(InvalidInput, match="identity names"):
        graphtide.export(ByCountry(None), "model", data, identity=identity)

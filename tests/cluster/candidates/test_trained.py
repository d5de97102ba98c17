"""Two trainings with types, text ids and tables, of other widths and `latest`, against `serve`."""

import json
import subprocess

import numpy as np
import pytest
import torch
from torch_geometric import nn
from torch_geometric.data import HeteroData

import graphtide
from graphtide.cluster.local import commands as local
from graphtide.protocol.table_names import tables_name
from tests.cluster.test_commands import start, succeed
from tests.connectors.test_feast import PYTHON

pytestmark = pytest.mark.slow

BUYS = "user", "buys", "item"
NAMES = {"user": [f"u{each}" for each in range(12)], "item": [f"sku-{each}" for each in range(6)]}
THROUGH_FEAST = """
import sys, types
from feast.protos.feast.types.EntityKey_pb2 import EntityKey
from feast.protos.feast.types.Value_pb2 import Value
from graphtide.connectors.feast_store import GraphtideOnlineStore
settings = types.SimpleNamespace(target=sys.argv[1], token_file=None, timeout_s=60)
config, store = types.SimpleNamespace(online_store=settings), GraphtideOnlineStore()
key = EntityKey(join_keys=["id"], entity_values=[Value(string_val="sku-0")])
for tags in {"graphtide.model": "wide"}, {}:
    view = types.SimpleNamespace(tags={"graphtide.type": "item"} | tags)
    [(_, row)] = store.online_read(config, view, [key], ["embedding"])
    print(len(row["embedding"].float_list_val.val))
"""


class Shop(torch.nn.Module):
    """A user has only a row of a table. An item has x, of which a category chooses a row."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.users, self.categories = torch.nn.Embedding(12, 3), torch.nn.Embedding(4, 2)
        self.conv = nn.SAGEConv((3, 2 + 2), width)

    def forward(self, x_dict, edge_index_dict):
        x = x_dict["item"]
        items = torch.cat([x.float(), self.categories(x[:, 1])], dim=1)
        return {"item": self.conv((self.users.weight, items), edge_index_dict[BUYS])}


def test_each_has_the_bits_of_its_own_model_alone(tmp_path):
    torch.manual_seed(0)
    random, data, folder = np.random.default_rng(0), HeteroData(), tmp_path / "cluster"
    data["user"].num_nodes, data["item"].x = 12, torch.randint(4, (6, 2))
    data[BUYS].edge_index = torch.stack([torch.randint(12, (40,)), torch.randint(6, (40,))])
    data[BUYS].edge_time = torch.arange(40)
    options, served = [], []
    for width, latest in (4, 2), (24, 5):
        model, keep = Shop(width), graphtide.Keep(latest=latest)
        file, graph = tmp_path / f"model-{width}", tmp_path / f"graph-{width}"
        graphtide.export(model, file, data, keep=keep, text_ids=True)
        graphtide.save_graph(data, graph, model=model, ids=NAMES, keep=keep)
        options.append(("--dir", folder, "--model", file, "--graph", graph))
        served.append(graphtide.serve(model, data, ids=NAMES, keep=keep, clock="manual"))
    try:
        succeed(start("up", *options[0], "--workers=1", "--clock=manual"))
        succeed(start("rollout", *options[1], "--as=wide"))
        with graphtide.connect(folder) as client, served[0], served[1]:
            for step in range(12):
                user, item = (random.choice(NAMES[each], 2).tolist() for each in NAMES)
                x, row, owner = (
                    random.integers(4, size=(2, 2)),
                    random.random((2, 3)),
                    served[step % 2],
                )
                for each in (client, *served):
                    each.add_edges(user, item, BUYS, time=np.datetime64(100 + step, "s"))
                    each.set_features(item, x, type="item")
                owner.set_features(user, row, type="user")
                tables = tables_name(owner.schema)
                position = client.set_features(user, row, type="user", tables=tables)
                for name, alone in zip((None, "wide"), served, strict=True):
                    result = client.read(NAMES["item"], type="item", at_least=position, model=name)
                    expected = alone.read(NAMES["item"], type="item").embeddings
                    assert np.array_equal(result.embeddings, expected)
            with pytest.raises(graphtide.InvalidInput, match="no model named 'wide'"):
                served[0].read(NAMES["item"], type="item", model="wide")
        file = next((tmp_path / "graph-24").glob("vertices/**/*.parquet"))
        succeed(start("ingest", "--dir", folder, file, "--tables", tables_name(served[1].schema)))
        models = json.loads(succeed(start("status", "--dir", folder, "--json")))["models"]
        assert [(each["name"] == "wide", each["state"]) for each in models] == [
            (False, "fresh"),
            (True, "fresh"),
        ]
        if PYTHON.exists():
            assert subprocess.check_output([PYTHON, "-c", THROUGH_FEAST, folder]) == b"24\n4\n"
    finally:
        local.down(folder)

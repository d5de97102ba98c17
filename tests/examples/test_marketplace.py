"""The example's whole story on real servers, with pgvector's rows compared to PyG's."""

import json
from pathlib import Path

import numpy as np
import pytest
import torch

from examples.marketplace import read_tables, tell_story
from tests.connectors.databases import open_server


@pytest.mark.timeout(420)
def test_pgvector_ends_with_the_promoted_models_rows_of_the_tables(tmp_path: Path) -> None:
    with open_server(is_newest=True) as server:
        server.run("CREATE SCHEMA app")
        outcome = tell_story(server.url, tmp_path)
        with server.connect() as database:
            data, ids = read_tables(database)
        stored = dict(server.run("SELECT id, embedding::text FROM graphtide_item"))
        deleted = {
            row[0] for row in server.run("SELECT id::text FROM items WHERE deleted_at > 'epoch'")
        }
        assert not server.run("SELECT FROM pg_trigger WHERE NOT tgisinternal")

    assert outcome.hit_rates[1] > max(0.8, outcome.hit_rates[0])
    with torch.no_grad():
        rows = outcome.model(data.x_dict, data.edge_index_dict)["item"].numpy()
    assert stored.keys() == set(map(str, ids["item"]))
    for vertex, row in zip(ids["item"], rows, strict=True):
        published = np.array(json.loads(stored[str(vertex)]))
        assert np.linalg.norm(published - row) <= 0.0101 * np.linalg.norm(published), vertex
    assert [category for _, category in outcome.found] == [3] * 5
    assert deleted and not deleted & {vertex for vertex, _ in outcome.found}

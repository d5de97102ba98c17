"""Reads through Feast, and prints each read as a line of JSON.

`commands.feast_reader` runs this in Feast's own environment, which has none of the lab.
"""

import contextlib
import json
import sys
import time
from pathlib import Path

import numpy as np
import pandas as pd
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, ValueType
from feast.types import Array, Bool, Float32, Int64, String

import graphtide

_FEATURES = {"embedding": Array(Float32), "position": Int64, "stale": Bool, "model": String}
_SETTINGS = """
project: check
provider: local
registry: registry.db
entity_key_serialization_version: 3
online_store:
  type: graphtide.connectors.feast_store.GraphtideOnlineStore
  target: {cluster}
  token_file: {cluster}/tokens/read
  timeout_s: 1
"""


def _store(folder: Path) -> FeatureStore:
    Path("feature_store.yaml").write_text(_SETTINGS.format(cluster=folder / "cluster"))
    vertex = Entity(name="vertex", join_keys=["id"], value_type=ValueType.INT64)
    schema = [Field(name=name, dtype=kind) for name, kind in (_FEATURES | {"id": Int64}).items()]
    source = FileSource(path="unused.parquet", timestamp_field="time")
    store = FeatureStore(".")
    store.apply([vertex, FeatureView(name="g", entities=[vertex], schema=schema, source=source)])
    return store


def main(folder: Path) -> None:
    store, ids = _store(folder), np.load("ids.npy")
    row = {"id": 1, "embedding": [0.0], "position": 0, "stale": False, "model": "a"}
    with contextlib.suppress(graphtide.InvalidInput):
        store.write_to_online_store("g", pd.DataFrame([row | {"time": pd.Timestamp.now()}]))
        sys.exit("Feast's store took a write")
    while not (folder / "stop").exists():
        time.sleep(0.2)
        vertices, began = np.random.default_rng().integers(len(ids), size=16), time.monotonic()
        asked = [{"id": each} for each in ids[vertices].tolist()]
        try:
            rows = store.get_online_features([f"g:{each}" for each in _FEATURES], asked).to_dict()
        except graphtide.Unavailable as error:
            rows = str(error)
        print(json.dumps([began, time.monotonic(), vertices.tolist(), rows]), flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]))

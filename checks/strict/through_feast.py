"""Record reads through Feast. `clients.feast_reader` runs this in Feast's own environment."""

import contextlib
import os
import sys
import time
from pathlib import Path

import numpy as np
import pandas as pd
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, ValueType
from feast.types import Array, Bool, Float32, Int64, String

import graphtide
from checks.independent.record import Read, Recorder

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
    os.chdir(folder / "feast")
    Path("feature_store.yaml").write_text(_SETTINGS.format(cluster=folder / "cluster"))
    vertex = Entity(name="vertex", join_keys=["id"], value_type=ValueType.INT64)
    schema = [Field(name=name, dtype=kind) for name, kind in (_FEATURES | {"id": Int64}).items()]
    source = FileSource(path="unused.parquet", timestamp_field="time")
    store = FeatureStore(".")
    store.apply([vertex, FeatureView(name="g", entities=[vertex], schema=schema, source=source)])
    return store


def main(folder: Path, name: str) -> None:
    store, recorder, ids = _store(folder), Recorder(folder, name), np.load("ids.npy")
    row = {"id": 1, "embedding": [0.0], "position": 0, "stale": False, "model": "a"}
    with contextlib.suppress(graphtide.InvalidInput):
        store.write_to_online_store("g", pd.DataFrame([row | {"time": pd.Timestamp.now()}]))
        recorder.note("problem", "Feast's store took a write")
    while not (folder / "stop").exists():
        time.sleep(0.2)
        vertices, began = np.random.default_rng().integers(len(ids), size=16), time.monotonic()
        asked = [{"id": each} for each in ids[vertices].tolist()]
        try:
            rows = store.get_online_features([f"g:{each}" for each in _FEATURES], asked).to_dict()
            found = np.float32(rows["embedding"]), *map(np.array, (rows["position"], rows["stale"]))
            recorder.add(Read(name, began, time.monotonic(), 0, vertices, *found, rows["model"][0]))
        except graphtide.Unavailable as error:
            recorder.note("unavailable", f"{name}: {error}")
        if (took := time.monotonic() - began) > 2:
            recorder.note("overdue", f"{name}: a read with timeout_s: 1 took {took:.1f} s")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])

"""Batches as the record keeps them. A vertex is a small number, and its workload has its id."""

from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ADD, REMOVE, SET_FEATURES, REMOVE_VERTEX, CLEAR = range(5)
TIME = "datetime64[ms]"
BALLAST = 1 << 48  # ids from here to twice this only add load, and are not checked


class Batch(NamedTuple):
    op: np.ndarray
    src: np.ndarray
    dst: np.ndarray
    kind: np.ndarray
    features: np.ndarray  # one row for each update that sets features
    time: np.ndarray  # in ms since 1970, or 0 for the default


def edges(op: int, triples: np.ndarray) -> Batch:
    """A kind's higher bits are its edge's time."""
    src, dst, kind = triples.T
    ops = np.full(len(src), op, np.uint8)
    return Batch(ops, src, dst, kind.astype(np.uint8), np.zeros((0, 0), np.float32), kind >> 8)


def vertices(op: int, which: np.ndarray) -> Batch:
    return edges(op, np.column_stack([which, 0 * which, 0 * which]))


def features(which: np.ndarray, rows: np.ndarray) -> Batch:
    return vertices(SET_FEATURES, which)._replace(features=rows.astype(np.float32))


def join(parts: list[Batch], width: int) -> Batch:
    shaped = [part._replace(features=part.features.reshape(-1, width)) for part in parts]
    return Batch._make(map(np.concatenate, zip(*shaped, strict=True)))


def as_times(times: np.ndarray) -> np.ndarray:
    return np.where(times, times.astype(TIME), np.datetime64("NaT", "ms"))


def padded(rows: np.ndarray, width: int) -> np.ndarray:
    return np.pad(rows, [(0, 0), (0, width - rows.shape[1])])


def read_checked(path: Path, column: str) -> pa.Table:
    """A Parquet table, without the rows that have ballast in this column."""
    table = pq.read_table(path)
    return table.filter(table[column].to_numpy() // BALLAST != 1)

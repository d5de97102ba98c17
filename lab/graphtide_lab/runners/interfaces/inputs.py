"""Graphs and updates for the table of interfaces. They are not the benchmark's marketplace."""

import numpy as np

from graphtide import Op, Updates
from graphtide.protocol.arrays import Int64s


class Inputs:
    """Ids run from 0, and the lowest are the busiest: the first hundredth get a fifth of all."""

    def __init__(self, vertices: int, width: int, seed: int) -> None:
        self.vertices, self.width, self.random = vertices, width, np.random.default_rng(seed)

    def any_ids(self, count: int) -> Int64s:
        return self.random.integers(self.vertices, size=count)

    def busy_ids(self, count: int) -> Int64s:
        return (self.vertices * self.random.random(count) ** 3).astype(np.int64)

    def edges(self, count: int) -> Updates:
        return Updates(np.full(count, Op.ADD_EDGE), self.any_ids(count), self.busy_ids(count))

    def features(self, ids: Int64s) -> Updates:
        features = self.random.standard_normal((len(ids), self.width), np.float32)
        return Updates(np.full(len(ids), Op.SET_FEATURES), ids, features=features)

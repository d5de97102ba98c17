"""Random streams for any model, and a lone worker that really writes them, to compare with."""

import dataclasses

import numpy as np

from graphtide.dataflow.in_process import MemoryFeed, run_together
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.protocol.schema import KeepRule
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Updates, check, type_tables
from graphtide_lab.runners.simulator.schemas import typed_ids
from tests.programs import FAMILIES

SMALL_HUBS = Tuning(hub_order=3)
START = 1_000_000  # ms

_PLAIN = {"within": [KeepRule(400, 0)], "latest": [KeepRule(0, 3)], "both": [KeepRule(900, 12)]}
_BY_TYPE = [KeepRule(0, 3), KeepRule(700, 0), KeepRule(900, 2)]


def model_named(name):
    """A family, or the stand-in of some depth, and after a comma what it keeps."""
    family, _, keeps = name.partition(", ")
    is_stand_in = family.startswith("depth")
    model = load_model(
        stand_in(depth=int(family[-1])) if is_stand_in else save_program(FAMILIES[family]())
    )
    rules = (_BY_TYPE if model.schema.is_typed else _PLAIN[keeps]) if keeps else ()
    return model._replace(schema=model.schema._replace(keep=tuple(rules)))


def every_id(model, vertices):
    return typed_ids(np.arange(vertices), model.schema)


def draw(random, schema, count, vertices, shares=(8, 0, 2, 0, 0), at=START):
    """Few ids are drawn often, and values and times are few, so that there are hubs and ties."""
    op = random.choice(5, count, p=np.divide(shares, sum(shares)))
    src, dst = (random.random((2, count)) ** [[1.5], [3]] * vertices).astype(np.int64)
    tables = type_tables(schema)
    kind = random.integers(len(schema.edge_types) or 2, size=count)
    types = random.integers(len(tables.feature_widths), size=count)
    features = [random.normal(size=width) for width in tables.feature_widths[types]]
    attributes = [random.integers(2, size=width) + 0.5 for width in tables.attribute_widths[kind]]
    updates = Updates(op, src, dst, kind, features, attributes, types if schema.is_typed else None)
    if schema.has_times:
        time = (at // 100 + random.integers(-6, 2, count)) * 100
        time[random.random(count) < 0.6] = NO_TIME
        updates = dataclasses.replace(updates, time=time.view("datetime64[ms]"))
    return check(updates, schema)


class Lone:
    def __init__(self, model, tuning=SMALL_HUBS):
        self.worker, self._feed = Worker(model, 0, 1, None, tuning), MemoryFeed()
        self._has_times = model.schema.has_times
        run_together([self.worker.join(self._feed)])

    def write(self, batch, clock=START):
        self._feed.forget()
        for each in (batch, None):
            self._feed.append(each, clock if self._has_times else NO_TIME)
        run_together([self.worker.window(self._feed)])

    def read(self, ids):
        return self.worker.read(ids)[1]

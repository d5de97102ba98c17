"""Which kinds of write a window's work is put down to."""

from collections import Counter

import numpy as np
import pytest

from graphtide.dataflow.in_process import MemoryFeed, run_together
from graphtide.dataflow.worker import Worker
from graphtide.dataflow.write_tally import LOST_EDGES, WorkByWrite
from graphtide.metadata.worker_totals import PhaseTime
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.node.worker.write_costs import MOST_KINDS, OTHERS, SPANS_KEPT, WriteCosts
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Op, Updates, check
from tests.programs import FAMILIES


def tallied(model, *windows: Updates) -> list[WorkByWrite]:
    worker, feed, work = Worker(model, 0, 1, None), MemoryFeed(), []
    run_together([worker.join(feed)])
    run_together([worker.window(feed)])
    for updates in windows:
        feed.append(check(updates, model.schema), NO_TIME)
        run_together([worker.window(feed)])
        work.append(worker.tally.take())
    return work


def test_features_cost_a_vertexs_neighbours_and_an_edge_its_ends():
    followers = np.arange(2, 5002)
    edges, features, removal = tallied(
        load_model(stand_in()),
        Updates(Op.ADD_EDGE, np.ones_like(followers), followers, 0),
        Updates(Op.SET_FEATURES, [1, 1, 2], features=np.ones((3, 16), np.float32)),
        Updates(Op.REMOVE_VERTEX, [1]),
    )
    assert edges.records == edges.rows == {"edges": pytest.approx(10_000, rel=0.01)}
    assert features == ({"features": 2}, {"features": 5001 + 2})
    assert removal.rows[LOST_EDGES] == 5001


def test_writes_are_named_by_their_types():
    model = load_model(save_program(FAMILIES["typed weighted"]()))
    edge, vertex = model.schema.edge_types[-1], model.schema.vertex_types[-1]
    attributes = np.ones((1, edge.attribute_width), np.float32) if edge.attribute_width else None
    edges, features = tallied(
        model,
        Updates(Op.ADD_EDGE, [1], [2], len(model.schema.edge_types) - 1, attributes=attributes),
        Updates(Op.SET_FEATURES, [9], features=np.ones((1, vertex.width)), type=vertex.name),
    )
    assert edges.rows == {f"edges {edge.src} {edge.name} {edge.dst}": 2}
    assert features.rows == {f"features of {vertex.name}": 1}


def test_applying_is_charged_by_records_and_layers_by_rows_until_that_is_old():
    costs = WriteCosts()
    totals = {"apply": 1.0, "layer 1": 3.0, "layer 2": 7.0, "dump": 50.0}
    totals = {phase: PhaseTime(cpu_s=cpu_s) for phase, cpu_s in totals.items()}
    work = WorkByWrite(Counter(edges=9, features=1), Counter(edges=1, features=4))
    assert costs.end_span(work, totals) == {"edges": 2.9, "features": 8.1}
    later = [costs.end_span(WorkByWrite(Counter(), Counter()), totals) for _ in range(SPANS_KEPT)]
    assert later[-2:] == [{"edges": 2.9, "features": 8.1}, {}]


def test_a_worker_names_only_its_costliest_kinds():
    many = Counter(dict.fromkeys(map(str, range(20)), 1))
    found = WriteCosts().end_span(WorkByWrite(many, many), {"apply": PhaseTime(cpu_s=20)})
    assert (len(found), found[OTHERS]) == (MOST_KINDS + 1, 20 - MOST_KINDS)

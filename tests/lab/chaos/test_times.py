"""What the black-box checker knows of times: by small cases, and on a real cluster."""

from pathlib import Path

import numpy as np

from graphtide_lab.checkers.black_box.case import Case
from graphtide_lab.checkers.black_box.judge import judge
from graphtide_lab.checkers.black_box.planted import plant
from graphtide_lab.checkers.black_box.timed_graph import Clocks, TimedGraph, history_of
from graphtide_lab.checkers.oracle.older_models import SageLayer
from graphtide_lab.faults.scenarios import Scenario
from graphtide_lab.runners.chaos.run import run
from graphtide_lab.workloads.checked.batches import ADD, CLEAR, REMOVE, edges, features, join
from graphtide_lab.workloads.checked.timed import STAMPED

Row = tuple[int, int, int, int]  # op, src, dst and time


def graph_of(batches: list[list[Row]], clocks: dict[int, int], **keep: int) -> TimedGraph:
    """Edges last a second. Each vertex's one feature is its number."""
    log = [(0, features(np.arange(4), np.arange(4).reshape(4, 1)))]
    for position, rows in enumerate(batches, 1):
        parts = [edges(op, np.array([[a, b, time << 8 | STAMPED]])) for op, a, b, time in rows]
        log.append((position, join(parts, 1)))
    known = Clocks(clocks)
    return TimedGraph(log, 4, keep | {"within_s": 1}, known, history_of(log, known, 1000))


def times_at(graph: TimedGraph, position: int) -> list[int]:
    graph.advance(position)
    return sorted(graph.edges_of(0)[0][:, -1].tolist())


def test_removals_take_the_oldest_copy_that_has_not_expired_or_the_one_named_or_all() -> None:
    added = [(ADD, 0, 1, time) for time in (4000, 4001, 4500, 4600, 0, 9000)]
    batches = [added, [(REMOVE, 0, 1, 0)], [(REMOVE, 0, 1, 5000), (REMOVE, 1, 0, 0)]]
    graph = graph_of([*batches, [(CLEAR, 0, 1, 0)]], {1: 5000, 2: 5001, 4: 5001})
    assert times_at(graph, 1) == [4001, 4500, 4600, 5000, 9000]
    assert times_at(graph, 2) == [4600, 5000, 9000]
    assert times_at(graph, 3) == [4600, 9000]
    assert graph.is_known
    assert times_at(graph, 4) == []


def test_a_default_time_at_an_unknown_clock_is_in_doubt_until_its_edge_is_cleared() -> None:
    batches = [[(ADD, 0, 1, 0)], [(CLEAR, 1, 0, 0)], [(CLEAR, 0, 1, 0)]]
    graph = graph_of(batches, {0: 5000, 2: 5100, 3: 5200})
    for position, is_known in enumerate([True, False, False, True]):
        graph.advance(position)
        assert graph.is_known == is_known


def test_a_tie_goes_to_the_higher_id_and_an_edge_may_count_at_one_end() -> None:
    """Vertex 1 has the highest id of all."""
    graph = graph_of([[(ADD, 1, 0, 7), (ADD, 0, 2, 7), (ADD, 3, 0, 6)]], {1: 10}, latest=1)
    graph.advance(1)
    mean = [SageLayer(np.array([[1.0, 0.0, 10.0]]), np.zeros(1))]
    assert graph.embed(mean, np.array([0]))[0].tolist() == [[1]]
    newer = join([edges(ADD, np.array([[3, 0, 0]])), features(np.array([0]), np.array([[5]]))], 1)
    assert graph.assuming(newer).embed(mean, np.array([0, 2]))[0].tolist() == [[53], [25]]


def test_times_outlive_a_sequencer_and_a_replay_and_errors_in_them_are_caught(
    tmp_path: Path,
) -> None:
    scenario = Scenario(
        ["orders", "stamps", "scorer", "inspector"],
        "--workers 1 --cores 1",
        ["kill sequencer", "kill worker"],
        workload="timed",
        keep={"within_s": 10, "latest": 5},
        warm_up_s=2,
        rest_s=(0, 0),
    )
    run(tmp_path, scenario)
    verdict = judge(Case(tmp_path))
    assert {name: verdict.violations[name][:3] for name in verdict.broken} == {}
    assert min(verdict.evidence[kind] for kind in ("assumed events", "listings")) > 0
    assert [each for each in plant(tmp_path) if each[-1] is None] == []

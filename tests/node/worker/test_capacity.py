"""What a worker makes of its memory and of its partition's hard limits."""

import asyncio
import gc
import tracemalloc
from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest

from graphtide.dataflow.budget import Budget
from graphtide.dataflow.exchange.routing import route
from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.reserve import Overdraft, Reserve, reserve_for
from graphtide.dataflow.worker import Tuning
from graphtide.graph.adjacency import cells
from graphtide.graph.footprint import Doublings
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.writing import Streamed, queue_bytes, saving_bytes, take_image
from graphtide.graph.statistics import fullness
from graphtide.model.files import load_model, stand_in
from graphtide.node import tuning
from graphtide.node.worker import capacity as capacity_module
from graphtide.node.worker.assignments.ownership import StartOver
from graphtide.node.worker.capacity import Capacity, keep_measuring
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Updates, check
from graphtide.system.memory import Memory
from graphtide_lab.runners.simulator.replica import Replica

MIB = 1 << 20
ROUTING_MIB = 200  # which one core keeps for any graph


def noted(capacity, resident_mib, position=7, scratch_mib=0, reserve=None, **hard):
    memory = Memory(resident_mib * MIB, 1000 * MIB, "a cgroup")
    capacity.note(position, memory, reserve or reserve_of(), scratch_mib * MIB, hard)
    return capacity.room


def reserve_of(state_mib=0, copies_mib=0, doublings=()):
    ends, sizes_mib = np.array(doublings, float).reshape(-1, 2).T
    return Reserve(state_mib * MIB, copies_mib * MIB, 0, Doublings(ends, sizes_mib * MIB))


@pytest.fixture
def capacity():
    return Capacity("w", load_model(stand_in()), workers=2, cores=1)


def test_room_ends_where_the_memory_and_the_reserve_come_to_95_percent(capacity):
    reserve = reserve_of(state_mib=100, copies_mib=50)
    assert 50_000 < noted(capacity, 700 - ROUTING_MIB, reserve=reserve).additions < 150_000
    room = noted(capacity, 801 - ROUTING_MIB, reserve=reserve)
    assert (room.position, room.additions) == (7, 0)
    assert room.reason == "w is at 95% of its limit on memory (1,000 MiB, set by a cgroup)"
    assert noted(capacity, 100, position=None) is None


def test_far_below_its_limit_a_worker_says_how_many_additions_could_take_it_there(capacity):
    room = noted(capacity, 680 - ROUTING_MIB)
    assert room.reason == (
        "w is at 68% of its limit on memory (1,000 MiB, set by a cgroup), and at worst "
        f"{room.additions:,} more additions would take it to the 95% "
        "at which the graph stops growing"
    )


def test_an_empty_worker_has_room_under_a_limit_of_320_mib():
    capacity = Capacity("w", load_model(stand_in()), workers=1, cores=1)
    capacity.note(0, Memory(205 * MIB, 320 * MIB, "--memory-limit"), reserve_of(), -17 * MIB, {})
    assert capacity.room.additions


def test_what_the_heap_has_kept_serves_for_copies_but_not_for_state(capacity):
    assert noted(capacity, 900, scratch_mib=400, reserve=reserve_of(copies_mib=200)).additions
    assert not noted(capacity, 900, scratch_mib=400, reserve=reserve_of(state_mib=200)).additions


def test_memory_is_given_back_only_near_the_limit_and_only_if_no_work_should_need_it(capacity):
    trims = []
    for resident_mib, scratch_mib in [(500, 300), (900, 100), (900, 300)]:
        noted(capacity, resident_mib, scratch_mib=scratch_mib)
        trims.append(capacity.should_trim)
    assert trims == [False, False, True]


def test_new_features_are_priced_as_reaching_every_worker():
    room = noted(Capacity("w", load_model(stand_in()), workers=1000, cores=1), 500)
    assert 0 < room.additions * 64 < (950 - 500 - ROUTING_MIB) * MIB


def measure(capacity, monkeypatch, *readings, is_compared=True, computed=7, reserve=None):
    """Run `keep_measuring` on readings of (resident MiB, scratch MiB, whether it is recovering)."""
    worker = SimpleNamespace(graph=Partition(16), is_compared=is_compared, recovering=False)
    worker.computed = computed
    driver = SimpleNamespace(worker=worker, feed=EmptyFeed(), fullness={}, chores=SimpleNamespace())
    driver.holding_next_window, left = nullcontext, list(readings)

    def read(*_):
        resident_mib, scratch_mib, _ = left.pop(0)  # the `IndexError` ends it
        worker.recovering = bool(left) and left[0][2]
        memory = Memory(resident_mib * MIB, 1000 * MIB, "")
        return memory, reserve or reserve_of(), scratch_mib * MIB, 0.0

    monkeypatch.setattr(capacity_module, "_measure", read)
    monkeypatch.setattr(capacity, "interval_s", lambda _: 0)
    with pytest.raises(IndexError):
        asyncio.run(keep_measuring(capacity, None, driver, SimpleNamespace(computed=7)))
    return worker


def test_a_survivor_that_fills_up_in_a_replay_starts_over(capacity, monkeypatch):
    measure(capacity, monkeypatch, (500, 0, False), (760, 0, True))
    measure(capacity, monkeypatch, (800, 0, False), (800, 0, True))  # it has not grown
    measure(capacity, monkeypatch, (500, 0, False), (780, 0, True), is_compared=False)
    with pytest.raises(StartOver):
        measure(capacity, monkeypatch, (500, 0, False), (780, 0, True))


def test_one_that_has_given_up_its_view_does_not(capacity, monkeypatch):
    measure(capacity, monkeypatch, (500, 0, False), (780, 0, True), computed=None)
    assert capacity.has_outgrown_its_view


@pytest.mark.parametrize(("whole_mib", "given_mib"), [(200, 264), (600, 480)])
def test_a_dump_may_keep_all_its_rows_if_they_fit(capacity, whole_mib, given_mib):
    reserve = reserve_of()._replace(whole_dump_bytes=whole_mib * MIB)
    noted(capacity, 350 - ROUTING_MIB, reserve=reserve)
    assert capacity.dump_bytes == pytest.approx(given_mib * MIB, rel=0.01)


def test_the_log_says_when_the_caches_shrink_and_when_they_are_whole(capacity, monkeypatch, caplog):
    caplog.set_level("INFO", capacity_module.logger.name)
    reserve = reserve_of()._replace(full_cache_bytes=80 * MIB)
    readings = [(mib - ROUTING_MIB, 0, False) for mib in (500, 894, 897, 500)]
    measure(capacity, monkeypatch, *readings, reserve=reserve)
    shrunk, whole = caplog.messages
    assert shrunk.startswith("at 89% of the limit on memory, the caches get 50% of their size")
    assert "whole caches again" in whole


def test_a_dump_leaves_room_for_additions_in_a_worker_that_had_any(capacity):
    noted(capacity, 900 - ROUTING_MIB)
    dumping = reserve_of(state_mib=capacity.dump_bytes / MIB)
    assert capacity.dump_bytes > 25 * MIB
    assert noted(capacity, 900 - ROUTING_MIB, reserve=dumping).additions > 5000


def test_a_worker_gives_memory_back_and_sizes_its_windows_as_it_measures(capacity, monkeypatch):
    trims = []
    monkeypatch.setattr(tuning, "return_freed_memory", lambda: trims.append(True))
    roomy = measure(capacity, monkeypatch, (500, 300, False)).budget
    full = measure(capacity, monkeypatch, (960, 300, False)).budget
    assert trims == [True]
    assert roomy.size_bytes == full.size_bytes < ROUTING_MIB * MIB / 5
    assert roomy.numbers > 200_000 > full.least_additions > 0 > full.numbers


def test_a_dear_measurement_is_made_less_often_unless_the_worker_is_nearly_full(capacity):
    noted(capacity, 300)
    assert (capacity.interval_s(0.001), capacity.interval_s(0.02)) == (0.25, 1.0)
    noted(capacity, 700)
    assert capacity.interval_s(0.02) == 0.25


def test_room_ends_before_a_table_doubles_that_has_no_room_to(capacity):
    def room(ends_left, size_mib):
        return noted(capacity, 600, reserve=reserve_of(doublings=[(ends_left, size_mib)])).additions

    assert 0 < room(1000, 300) < 1000 < room(1000, 100)
    assert room(1, 300) == 0
    assert capacity.fullness["memory"] > 1


@pytest.mark.slow
def test_a_save_takes_what_was_expected_and_is_freed_without_the_collector():
    graph, edges = Partition(16), np.random.default_rng(0).integers(0, 4_000_000, (2, 8_000_000))
    graph.apply(*route(check(Updates(edges[0] * 0, *edges), Schema(16)), 1)[0])
    take_image(graph, 0)  # compiles
    gc.disable()
    tracemalloc.start()
    try:
        queue = []  # at its fullest: half of its size in steps, and all of it in changes
        for piece in Streamed(graph, 0):
            if sum(map(len, queue)) < 1.5 * queue_bytes(graph):
                queue.append(piece)
        del queue, piece
        left_bytes, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
        gc.enable()
    assert left_bytes < peak_bytes / 100
    assert 0.7 < saving_bytes(graph) / peak_bytes < 1.3


def test_a_hard_limit_ends_the_room_however_much_memory_there_is(capacity):
    assert noted(capacity, 200, degree=0.79).additions
    room = noted(capacity, 200, degree=0.8)
    assert (room.additions, room.reason) == (0, "w is at 80% of its limit on degree")


def test_a_partition_says_how_near_it_is_to_each_hard_limit(monkeypatch):
    for name in ("MAX_VERTICES", "MAX_NEIGHBOURS", "MAX_DEGREE"):
        monkeypatch.setattr(f"graphtide.graph.statistics.{name}", 2000)
    model, followers = load_model(stand_in()), np.tile(np.arange(1, 1001), 2)
    replica = Replica(model, 1, 0, Tuning(hub_order=8))
    replica.log.batches.append(
        check(Updates(followers * 0, followers, followers * 0), model.schema)
    )
    replica.run_until_quiet()
    used = fullness(replica.workers[0].graph)
    assert (used["vertices"], used["degree"], used["neighbours"]) == (1001 / 2000, 1.0, 1.0)
    assert 3 * 8 < used["arcs"] * cells.MAX_DIRECTORY_CELLS < 3 * 200


def test_removing_many_vertices_takes_little_more_memory_than_a_list_of_their_arcs():
    graph, edges = Partition(4), np.random.default_rng(0).integers(0, 20_000, (2, 400_000))

    def apply(*columns):
        graph.apply(*route(check(Updates(*columns), Schema(4)), 1)[0])

    apply(edges[0] * 0, *edges)
    apply([3], [0])  # so that no kernel is compiled while memory is traced
    tracemalloc.start()
    apply(np.full(20_000, 3), np.arange(20_000))
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert graph.lists.copies == 0
    assert peak_bytes / edges.size < 60


def test_caches_shrink_before_the_worker_is_full_and_grow_again_with_room_to_spare(capacity):
    fraction, fractions = 1.0, []
    for others_mib in (800, 860, 857, 885, 919, 945, 936, 865, 800):
        cached_mib = int(80 * fraction)
        reserve = reserve_of()._replace(cache_bytes=cached_mib * MIB, full_cache_bytes=80 * MIB)
        noted(capacity, others_mib + cached_mib - ROUTING_MIB, reserve=reserve)
        fractions.append(fraction := capacity.budget(0).cache_fraction)
    assert fractions == [each / 32 for each in (32, 28, 28, 19, 7, 0, 0, 24, 32)]


class NearlyFullCopy:
    """At 92%, with 300 MiB reserved for old values."""

    def __init__(self):
        self.capacity = Capacity("w", load_model(stand_in()), workers=1, cores=1)
        self._additions = self._vertices = 0

    def room_after(self, additions, new_vertices=0, resident_mib=420):
        self._additions += additions
        self._vertices += new_vertices
        reserve, totals = reserve_of(state_mib=300), (self._additions, 0, self._vertices)
        overdraft = Overdraft(300 * MIB, 300 * MIB, reserve.doublings, *totals)
        reserve = reserve._replace(overdraft=overdraft)
        return noted(self.capacity, resident_mib, reserve=reserve).additions


def test_a_cheap_stream_gets_the_room_that_its_worst_would_take_from_the_readers_view():
    copy = NearlyFullCopy()
    rooms = [copy.room_after(0)]
    assert copy.capacity.budget(0).old_bytes == Budget().old_bytes
    for _ in range(5):
        rooms.append(copy.room_after(rooms[-1]))
    budget = copy.capacity.budget(0)
    assert rooms[1] == 4 * rooms[0] and rooms[-1] > 10 * rooms[0]
    assert budget.old_bytes == pytest.approx(370 * MIB, rel=0.01)
    assert 2 * rooms[-1] * budget.vertex_bytes == pytest.approx(budget.old_bytes, rel=0.01)
    assert budget.least_additions >= 2 * rooms[-1]


WITH_PEERS = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/nearly_full_shard_refuses_a_cheap_stream.md",
)


@pytest.mark.parametrize("workers", [1, pytest.param(2, marks=WITH_PEERS)])
def test_a_nearly_full_worker_takes_more_of_a_stream_that_has_cost_nothing(workers):
    model, ids = load_model(stand_in()), np.arange(20_000) % 5000
    replica, capacity, rooms = Replica(model, workers, 0), Capacity("w", model, workers, 1), []
    for op in (0, 1, 0, 1, 0, 1, 0):
        replica.log.batches.append(check(Updates(ids * 0 + op, ids, ids[::-1]), model.schema))
        replica.run_until_quiet()
        if op == 0:
            reserve = reserve_for(replica.workers[0])
            noted(probe := Capacity("w", model, workers, 1), 0, reserve=reserve)
            resident_mib = 940 - int(1000 * probe.fullness["memory"])
            rooms.append(noted(capacity, resident_mib, reserve=reserve).additions)
    assert rooms[-1] > 3 * rooms[0]


@pytest.mark.parametrize("change", ["turns dear", "stops", "fills the worker"])
def test_it_loses_that_room_when_it(change):
    copy = NearlyFullCopy()
    worst = copy.room_after(0)
    assert copy.room_after(1_000_000) > 10 * worst
    if change == "turns dear":
        assert copy.room_after(1000, new_vertices=2000) == worst
    elif change == "stops":
        assert [copy.room_after(0) for _ in range(12)][-1] == worst
    else:
        assert copy.room_after(1000, resident_mib=451) == 0

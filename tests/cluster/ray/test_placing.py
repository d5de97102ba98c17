from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from graphtide.cluster.config import ClusterShape
from graphtide.cluster.ray.placement import (
    FIRST_ANSWER_HEARTBEATS,
    LOST_AFTER_HEARTBEATS,
    Absences,
    Machine,
    Size,
    WorkerPool,
    fit_copies,
    fit_cores,
    place_log,
    place_relays,
)
from graphtide.protocol.errors import ClusterError


def machines(*cpus: int) -> list[Machine]:
    return [Machine(f"m{index}", "", count, index == 0) for index, count in enumerate(cpus)]


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.integers(1, 6), min_size=3, max_size=12),
    st.builds(Size, st.integers(1, 9), st.integers(1, 3)),
    st.integers(1, 3),
)
def test_replicas_never_share_a_machine_and_none_is_overfilled(cpus, size, replicas):
    fleet, sizes, pool = machines(*cpus), dict.fromkeys(range(replicas), size), WorkerPool()
    log_hosts = list(place_log(fleet, {}).values())
    for _ in range(3):
        without_room = pool.fill(sizes, fleet, log_hosts)
        assert len(pool.workers) + without_room == size.workers * replicas
        taken = Counter(log_hosts + [each.host for each in pool.workers] * size.cores)
        assert all(taken[machine.host] <= machine.cpus for machine in fleet)
        pairs = {(each.host, each.replica) for each in pool.workers}
        assert len(pairs) == len({host for host, _ in pairs})
        assert len({each.name for each in pool.workers}) == len(pool.workers)
        del pool.workers[::2]


def test_the_head_is_used_last():
    assert set(place_log(machines(1, 1, 1, 1), {}).values()) == {"m1", "m2", "m3"}
    pool = WorkerPool()
    pool.fill({0: Size(3)}, machines(8, 1, 1), [])
    assert [worker.host for worker in pool.workers] == ["m1", "m2", "m0"]


@pytest.mark.parametrize(
    ("cpus", "chosen", "reason"),
    [
        ((8, 8), {}, "three different machines"),
        ((8, 8, 8), {"log-0": "m1", "log-1": "m1"}, "three different machines"),
        ((8, 8, 8), {"log-0": "other"}, "no machine other"),
        ((1, 1, 8), {}, "no room for 1"),
    ],
)
def test_a_cluster_that_would_not_survive_a_lost_machine_is_refused(cpus, chosen, reason):
    with pytest.raises(ClusterError, match=reason):
        hosts = place_log(machines(*cpus), chosen)
        fit_cores(ClusterShape(replicas=2), machines(*cpus), list(hosts.values()))


@pytest.mark.parametrize(
    ("cpus", "workers", "cores"),
    [((1, 1, 1, 8, 8), 2, 8), ((1, 1, 1, 8, 8), 3, 4), ((10, 10, 10), 3, 8), ((2, 2, 2), 3, 1)],
)
def test_by_default_workers_get_the_most_cores_with_which_all_fit(cpus, workers, cores):
    shape = ClusterShape(workers, cores=None)
    assert fit_cores(shape, machines(*cpus), ["m0", "m1", "m2"]) == cores


def test_a_relay_goes_where_it_is_wanted_or_else_where_most_cpus_are_free():
    preferred = {"new": [], "wanted": ["m1", "m2"], "stays": ["gone", "m2"], "moves": ["gone"]}
    hosts = place_relays(preferred, machines(8, 1, 4, 3), taken=["m1", "m2", "m3"])
    assert hosts == {"wanted": "m1", "stays": "m2", "new": "m2", "moves": "m3"}


def test_a_worker_that_is_starting_gets_longer_than_one_that_has_answered():
    absences = Absences()
    absences.lost(["old", "new"], {"old"})
    calls = [absences.lost(["old", "new"], ()) for _ in range(FIRST_ANSWER_HEARTBEATS - 1)]
    assert calls.index({"old"}) == LOST_AFTER_HEARTBEATS - 1
    assert calls.index({"old", "new"}) == len(calls) - 1


@pytest.mark.parametrize(("cpus", "copies"), [([8] * 3, 1), ([8] * 4, 2), ([8, 8, 8, 4, 4], 1)])
def test_there_are_two_whole_copies_by_default_if_a_rollout_would_still_have_room(cpus, copies):
    fleet = machines(*cpus)
    assert fit_copies(6, fleet, list(place_log(fleet, {}).values())) == copies

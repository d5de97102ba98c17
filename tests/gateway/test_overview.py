"""What the page and the metrics make of a sample."""

import dataclasses
import math
from dataclasses import replace

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from graphtide.gateway.metrics import ReplicaTotals, cluster_metrics, worker_metrics
from graphtide.gateway.monitor import Sample
from graphtide.gateway.overview import overview
from graphtide.log.health import DiskSpace
from graphtide.metadata.topology import Design, Topology
from graphtide.metadata.worker_totals import PhaseTime, WindowTime
from graphtide.node.relay.status import RelayStatus
from graphtide.snapshots.copies import SnapshotStatus
from tests.gateway.samples import healthy_sample
from tests.protocol.schemas import MOVIE, RATES, TYPED


def series(text: bytes) -> dict[tuple[str, ...], float]:
    """By name, without the prefix, followed by the values of the labels in their names' order."""
    samples = [
        s for family in text_string_to_metric_families(text.decode()) for s in family.samples
    ]
    return {
        (each.name.removeprefix("graphtide_"), *each.labels.values()): each.value
        for each in samples
    }


def scrape(sample: Sample, totals: ReplicaTotals) -> dict[tuple[str, ...], float]:
    totals.add(sample)
    return series(cluster_metrics(sample, totals))


def test_replicas_share_the_reads_but_not_the_updates_or_the_graph() -> None:
    seen = overview(healthy_sample(4, 2, 12.0), healthy_sample(4, 2, 10.0))
    assert (seen.updates_per_s, seen.ids_per_s, seen.vertices) == (6000, 320_000, 1_200_000)
    assert [hub.degree for hub in seen.largest_hubs] == [1003, 1002, 1001, 1000]
    assert seen.problems == []


def test_cpu_is_a_share_of_a_workers_cores() -> None:
    now, before = healthy_sample(2, 1, 12.0), healthy_sample(2, 1, 10.0)
    now.workers[0].cores, now.workers[0].cpu_s = 8, before.workers[0].cpu_s + 4
    assert overview(now, before).replicas[0].workers[0].cpu_share == pytest.approx(0.25)
    assert scrape(now, ReplicaTotals())["cores", "0"] == 9


def test_of_a_window_that_all_timed_the_one_that_others_waited_for_is_shown() -> None:
    def window(ended_s: float, peer_wait_s: float) -> WindowTime:
        return WindowTime(ended_s, 2.0, 0.0, {"route": PhaseTime(2.0, peer_wait_s=peer_wait_s)})

    now, before = healthy_sample(2, 1, 2.0), healthy_sample(2, 1, 1.0)
    first, second = (each.phases for each in now.workers)
    first.slow = first.recent = [window(10.0, 0.0), window(20.1, 1.9)]
    second.slow = second.recent = [window(10.1, 1.9), window(20.0, 0.1)]
    before.workers[0].phases.recent = first.recent[:1]
    seen = overview(now, before)
    assert [each.node for each in seen.slow_windows] == ["worker-0-1", "worker-0-0"]
    assert seen.longest_window == seen.slow_windows[0]


def test_a_phase_that_comes_later_is_counted_from_zero() -> None:
    totals, later = ReplicaTotals(), healthy_sample(2, 1, 2.0)
    totals.add(healthy_sample(2, 1, 1.0))
    for worker in later.workers:
        worker.phases.totals["dump"] = PhaseTime(wall_s=3.0, core_wait_s=1.0)
    found = scrape(later, totals)
    assert found["phase_seconds_total", "dump", "0"] == 6
    assert found["phase_core_wait_seconds_total", "dump", "0"] == 2


def test_readers_lag_only_where_every_replica_does() -> None:
    sample = healthy_sample(2, 2, 1.0)
    del sample.workers[0]
    sample.workers[-1].lag_s, sample.workers[-1].stale = 9.0, True
    seen = overview(sample, None)
    assert (seen.lag_s, [replica.lag_s for replica in seen.replicas]) == (0.5, [None, 9.0])
    assert [problem.split()[-1] for problem in seen.problems] == ["silent", "stale"]
    del sample.workers[1]
    assert scrape(sample, ReplicaTotals())["lag_seconds",] == math.inf


def test_rows_that_are_withheld_count_as_missing_however_new_they_are() -> None:
    sample = healthy_sample(1, 2, 1.0)
    sample.workers[0].withheld = True
    seen = overview(sample, None)
    assert [replica.workers[0].state for replica in seen.replicas] == ["withheld", "fresh"]
    assert seen.lag_s == 0.5
    sample.workers[1].withheld = True
    found = scrape(sample, ReplicaTotals())
    assert (found["lag_seconds",], found["workers", "serving", "0", "withheld"]) == (math.inf, 1)


def test_a_silent_relay_is_counted_but_is_no_problem() -> None:
    sample = healthy_sample(2, 1, 1.0)
    sample.relays.append(RelayStatus(name="app/1", host="app"))
    found, seen = scrape(sample, ReplicaTotals()), overview(sample, None)
    assert (found["relays", "answering"], found["relays", "silent"]) == (1, 1)
    assert found["relay_pause_seconds",] == 0.012
    assert (seen.relays.silent, seen.problems) == (["app/1"], [])


@pytest.mark.parametrize(
    "snapshot", [SnapshotStatus(9, 2, ("a", "b", "c"), ("c",)), SnapshotStatus(9, 0, ()), None]
)
def test_a_snapshot_that_lacks_a_copy_is_a_problem(snapshot: SnapshotStatus | None) -> None:
    sample = replace(healthy_sample(2, 1, 10.0), snapshots=[SnapshotStatus(9, None, ()), snapshot])
    [problem] = overview(sample, None).problems
    assert "snapshot" in problem


def test_a_low_disk_shows_in_the_metrics_and_is_a_problem() -> None:
    sample = healthy_sample(2, 1, 1.0)
    sample.health.disks["log-1"] = DiskSpace(5, 7)
    found = scrape(sample, ReplicaTotals())
    assert [found[f"log_disk_{name}_bytes", "log-1"] for name in ("free", "needed")] == [5, 7]
    [problem] = overview(sample, None).problems
    assert "room on the disk of log-1" in problem


def test_counters_never_fall() -> None:
    totals, silent, restarted = (
        ReplicaTotals(),
        healthy_sample(2, 1, 11.0),
        healthy_sample(2, 1, 12.0),
    )
    del silent.workers[0]
    restarted.workers[0].incarnation, restarted.workers[0].counters.updates = "new", 7
    samples = [healthy_sample(2, 1, 10.0), silent, silent, restarted]
    counts = [scrape(sample, totals)["updates_total", "0"] for sample in samples]
    assert counts == [0, 1500, 1500, 3007]
    assert overview(restarted, samples[0]).replicas[0].workers[0].rates is None


def test_freshness_is_added_up_over_workers_and_their_restarts() -> None:
    totals, samples = ReplicaTotals(), [healthy_sample(2, 1, float(at_s)) for at_s in (1, 2, 3)]
    samples[2].workers[0].incarnation = "new"
    for sample, lags_s in zip(samples, ([0.1], [0.1, 2.0, 3.0], [float("inf")]), strict=True):
        for lag_s in lags_s:
            sample.workers[0].lags.observe(lag_s)
    samples[2].workers[1].lags.observe(0.25)
    found = [scrape(sample, totals) for sample in samples][-1]
    bounds = "0.1", "0.25", "2.0", "30.0", "+Inf"
    assert [found["freshness_seconds_bucket", bound, "0"] for bound in bounds] == [0, 1, 2, 3, 4]
    assert found["freshness_seconds_sum", "0"] == 5.25


def test_what_the_sequencer_and_the_registry_hold_is_reported() -> None:
    found = scrape(healthy_sample(2, 1, 1.0), ReplicaTotals())
    assert (found["writer_names",], found["registry_keys",]) == (12, 7)


def test_the_totals_of_a_retired_replica_are_dropped() -> None:
    totals, sample = ReplicaTotals(), healthy_sample(2, 1, 1.0)
    totals.add(sample)
    topology = sample.topology.with_successors(Design(1, 2, "new", 16))
    totals.add(replace(sample, topology=topology.handed_over(topology.newest).without("retiring")))
    assert totals.by_replica == {}


def test_the_smallest_caches_are_in_the_metrics() -> None:
    sample = healthy_sample(2, 1, 1.0)
    assert scrape(sample, ReplicaTotals())["cache_ratio",] == 1
    sample.workers[1].cache_fraction = 0.25
    assert scrape(sample, ReplicaTotals())["cache_ratio",] == 0.25


def test_the_feed_that_is_furthest_behind_is_in_the_metrics() -> None:
    sample = healthy_sample(2, 1, 1.0)
    sample.workers[1].feed_age_s = 7.5
    assert scrape(sample, ReplicaTotals())["feed_through_age_seconds",] == 7.5


def test_a_worker_near_a_limit_or_in_a_crash_loop_is_shown_before_writes_are_refused() -> None:
    sample = healthy_sample(2, 1, 1.0)
    sample.workers[0].fullness = {"memory": 0.5, "arcs": 0.25}
    sample.workers[1].fullness = {"memory": 0.875, "arcs": 0.125}
    sequencer = msgspec.structs.replace(sample.sequencer, crash_looping=("worker-7",))
    sample = replace(sample, sequencer=sequencer)
    found = scrape(sample, ReplicaTotals())
    assert (found["fullness_ratio", "memory"], found["fullness_ratio", "arcs"]) == (0.875, 0.25)
    assert found["crash_looping_workers",] == 1
    assert overview(sample, None).problems == [
        "worker-7 is in a crash loop",
        "worker-0-1 is at 88% of its limit on memory, and the graph stops growing at 95%",
    ]


def test_the_clusters_series_do_not_grow_with_its_workers() -> None:
    small, large = healthy_sample(2, 1, 1.0), healthy_sample(1000, 1, 1.0)
    assert scrape(small, ReplicaTotals()).keys() == scrape(large, ReplicaTotals()).keys()
    assert series(worker_metrics(large))["worker_lag_seconds", "worker-0-999", "999", "0"] == 0.5


def test_hubs_have_their_types_and_the_model_its_name_and_its_own_widths() -> None:
    design = Design(1, 1, "0123456789ab", 8, type_widths=(8, 0, 5), title="Recommender")
    topology = Topology().with_load_begun().with_first_replicas(design, 0)
    sample = dataclasses.replace(healthy_sample(1, 1, 1.0), topology=topology, schema=TYPED)
    sample.workers[0].largest_hubs = {MOVIE | 7: 2000, 7: 1000}
    seen = overview(sample, None)
    assert [(hub.type, hub.id) for hub in seen.largest_hubs] == [("movie", "7"), ("user", "7")]
    assert seen.model.description == "Recommender, embeddings of width 5 and 8"
    assert [each.embedding_width for each in seen.model.vertex_types] == [8, 0, 5]
    assert seen.model.edge_types[1].kind == RATES

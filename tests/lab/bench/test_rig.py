"""How the benchmark divides a machine, and how it judges the threads' balance."""

import os

import pytest

from graphtide.metadata.worker_status import WorkerStatus
from graphtide_lab.runners.bench import rig
from graphtide_lab.runners.bench.figures import dataflow
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario


@pytest.mark.parametrize(
    ("machine", "workers", "asked", "cores", "cpus"),
    [
        (32, 1, None, 8, 10),
        (32, 2, None, 4, 10),
        (32, 8, 1, 1, 10),
        (32, 1, 24, 24, 26),
        (4, 1, None, 2, 4),
    ],
)
def test_eight_shares_get_ten_cores_in_any_number_of_workers(
    monkeypatch, machine, workers, asked, cores, cpus
):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(machine)))
    monkeypatch.setattr(rig, "allowed_cores", lambda cpus: cpus)
    found = rig.plan_rig(Scenario(Workload.STEADY, Marketplace(8, 0), workers, 1, 1), cores=asked)
    assert (found.cores, len(found.server_cpus)) == (cores, cpus)


@pytest.mark.parametrize(
    ("machine", "asked", "worker", "log", "load"),
    [(32, None, 24, 3, 5), (32, 8, 21, 3, 8), (96, None, 72, 9, 15), (5, None, 3, 1, 1)],
)
def test_the_large_rig_divides_any_machine_alike(monkeypatch, machine, asked, worker, log, load):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(machine)))
    monkeypatch.setattr(rig, "allowed_cores", lambda: machine)
    scenario = Scenario(Workload.STEADY, Marketplace(1000, 0), 1, 1.5e6, 5e6, is_large=True)
    found = rig.plan_large_rig(scenario, asked, discards_snapshots=True)
    assert (found.cores, len(found.server_cpus) - worker, len(found.load_cpus)) == (
        worker,
        log,
        load,
    )


def test_the_paired_rig_gives_each_copy_eleven_cores(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(32)))
    monkeypatch.setattr(rig, "allowed_cores", lambda: 32)
    scenario = Scenario(Workload.STEADY, Marketplace(400, 0), 1, 6e5, 2e6, is_large=True)
    found = rig.plan_large_rig(scenario, None, discards_snapshots=True, replicas=2)
    assert (found.replicas, found.cores, len(found.server_cpus)) == (2, 11, 25)


def test_the_busiest_thread_is_held_against_the_cores_of_all_workers():
    def status(*seconds):
        return WorkerStatus(node="", pid=1, incarnation="", cores=2, thread_cpu_s=list(seconds))

    workers = [(status(9, 0, 0), status(12, 2, 0)), (status(1, 1, 0), status(3, 2, 0))]
    assert dataflow(workers).busiest_thread_over_mean == 1.5

"""The model's counting against a graph that was really made, and the search for machines."""

import re

import numpy as np
import pytest
from msgspec import structs
from typer.testing import CliRunner

from graphtide import InvalidInput, Keep
from graphtide.cli.main import app
from graphtide.cluster.capacity import planning
from graphtide.cluster.capacity.planning import MachineSize, plan
from graphtide.cluster.capacity.work import Demand, work
from graphtide.dataflow.worker import Worker
from graphtide.metadata.worker_status import MEMORY, refusing_at
from graphtide.model.cost import cost_of
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.protocol.conventions import as_text
from graphtide.protocol.partition import UNKEYED
from graphtide_lab.workloads.marketplace import Marketplace
from tests.programs import FAMILIES

SMALL = MachineSize(cores=1, memory_gib=4)
IDLE_MACHINE_GIB = 435 / 1024  # that those of a fleet used before their nodes started


def shares(count, load=1.0, width=16):
    return Demand(count * 300e3, count * 6e6, count * 1500 * load, count * 40e3 * load, width)


@pytest.mark.slow
@pytest.mark.parametrize("workers", [4, 32, 250])
def test_mirrors_are_as_many_as_in_a_marketplace(workers):
    market = Marketplace(shares=1, seed=0, scale=0.2)
    buyers, listings, _ = market.edges(0)
    senders, receivers = np.append(buyers, listings), np.append(listings, buyers)
    homes, needers = (UNKEYED.owners(market.ids(ends), workers) for ends in (senders, receivers))
    mirrors = len(np.unique((senders * np.int64(workers) + needers)[homes != needers]))
    demand = Demand(market.vertices, market.edge_count, 1, 1, 16)
    assert work(demand, workers, 0.5).mirrors == pytest.approx(mirrors / workers, rel=0.03)


def test_a_plan_is_within_its_limits_and_one_machine_fewer_is_not():
    found = plan(shares(8), SMALL)
    for workers, fits in ((found.workers, True), (found.workers - 1, False)):
        each = planning.estimate(shares(8), workers, SMALL)
        assert planning.fits(each, SMALL) == fits


def test_more_load_and_width_need_more_machines_and_better_ones_fewer():
    machines = plan(shares(8), SMALL).workers
    assert plan(shares(8, load=2), SMALL).workers > machines
    assert plan(shares(8, load=0.1, width=64), SMALL).workers > machines
    assert plan(shares(8), MachineSize(8, 32)).workers < machines
    busy = shares(8, load=2)  # or memory would decide
    assert plan(busy, MachineSize(1, 4, speed=2)).workers < plan(busy, SMALL).workers


def test_one_worker_uses_all_the_cores_of_its_machine():
    assert 1 < plan(shares(100), MachineSize(8, 64)).busy_cores <= 8 * planning.MOST_BUSY


def test_a_lone_worker_receives_nothing_and_still_pays_for_its_updates():
    calm, busy = (
        planning.estimate(shares(8)._replace(updates_per_second=n), 1, SMALL) for n in (1e5, 1e6)
    )
    assert busy.received_mb_s == 0
    assert busy.busy_cores > 2 * calm.busy_cores


def test_a_slower_network_needs_more_machines():
    fast, slow = (
        plan(shares(1000), MachineSize(16, 256, network_mb_s=each)) for each in (1000, 250)
    )
    assert slow.workers > fast.workers
    assert slow.received_mb_s < fast.received_mb_s


def test_a_plan_leaves_a_slow_network_time_to_spare():
    fast, slow = (plan(shares(100), MachineSize(8, 256, network_mb_s=each)) for each in (1000, 15))
    assert slow.received_mb_s <= 15 * 0.7 < fast.received_mb_s


def test_a_plan_promises_no_more_than_kestrelmart_s_machines_kept_fresh():
    """125 of them marked no read at a tenth of the updates, and some at 0.27."""
    machine = MachineSize(8, 32)
    assert plan(shares(1000, load=0.1), machine).workers <= 125
    assert plan(shares(1000, load=0.27), machine).workers > 125


@pytest.mark.parametrize(
    ("workers", "width", "density", "counted_mib"),
    [(32, 16, 1, 2059), (32, 64, 1, 4379), (32, 128, 0.25, 3552), (250, 16, 1, 2697)],
)
def test_a_plan_leaves_room_for_the_reserve_that_a_worker_keeps(
    workers, width, density, counted_mib
):
    """With its reserve, a worker of `one_of_many.py` with one share counted as so much."""
    demand = shares(workers, load=0.1, width=width)._replace(edges=workers * 6e6 * density)
    each, full_gib = (
        planning.estimate(demand, workers, SMALL),
        counted_mib / 1024 / refusing_at(MEMORY) + IDLE_MACHINE_GIB,
    )
    assert not planning.fits(each, MachineSize(1, full_gib))
    assert planning.fits(each, MachineSize(1, 1.15 * full_gib))


@pytest.mark.parametrize(("workers", "peak_mib"), [(120, 2619), (240, 2766)])
def test_a_plan_has_the_memory_that_the_fullest_machine_of_a_fleet_used(workers, peak_mib):
    """From `benchmarks/results/fleet-500.csv`."""
    each = planning.estimate(shares(workers, load=0.4), workers, SMALL)
    assert 1024 * each.memory_gib == pytest.approx(peak_mib, rel=0.03)


def test_kestrelmart_gets_whole_copies_of_which_one_can_be_lost_and_more_for_more_reads():
    machine, demand = MachineSize(48, 128, speed=4), shares(1000)
    copies = planning.plan_copies(demand, machine)
    assert copies.each.memory_gib == pytest.approx(103.4, rel=0.06)  # as `windows` measured
    for left, fits in ((copies.number - 1, True), (copies.number - 2, False)):
        each = planning.estimate(demand._replace(reads_per_second=40e6 / left), 1, machine)
        assert planning.fits(each, machine) == fits
    assert planning.plan_copies(demand._replace(reads_per_second=1), machine).number == 2
    assert planning.plan_copies(demand, machine._replace(memory_gib=110)) is None
    assert planning.plan_copies(demand, MachineSize(32, 128, speed=2)) is None  # nor did a Zen 3


@pytest.mark.parametrize(
    ("updates", "reads", "caught_up"), [(750e3, 2.5e6, True), (1.3e6, 4.3e6, False)]
)
def test_the_large_rig_fits_only_where_it_caught_up(updates, reads, caught_up):
    machine = MachineSize(22, 128, speed=4)
    each = planning.estimate(Demand(300e6, 6e9, updates, reads, 16), 1, machine)
    assert planning.fits(each, machine) == caught_up


@pytest.mark.parametrize("vertices", [1, 2])
def test_the_smallest_graphs_need_one_machine(vertices):
    assert plan(Demand(vertices, 100, 100, 100, 16), SMALL).workers == 1


def test_what_no_fleet_could_carry_is_refused():
    with pytest.raises(InvalidInput, match="not even"):
        plan(shares(1000, load=100), SMALL)


def test_the_command_reads_amounts_and_says_that_it_projects():
    words = "plan --vertices 2.4M --edges 48M --updates 12k --reads 320000"
    output = CliRunner().invoke(app, words.split()).output
    assert "Projected: 2 whole copies, on machines of 2 cores and 4 GiB" in output
    assert "--replicas 2" in output


def test_for_small_machines_the_command_advises_larger_ones_and_warns_of_so_many_workers():
    words = "plan --vertices 300M --edges 6B --updates 150k --reads 4M --cores 1 --memory 4"
    output = CliRunner().invoke(app, words.split()).output
    assert "whole copies, on machines of 32 cores and 128 GiB" in output
    assert f"4 replicas of {plan(shares(1000, load=0.1), SMALL).workers:,} machines" in output
    assert "No replica of more than 32 workers has met every limit" in output


@pytest.mark.parametrize("width", [16, 64])
def test_the_stand_in_as_a_model_file_costs_what_its_width_does(width):
    as_file = shares(8)._replace(model=cost_of(load_model(stand_in(width))))
    expected = planning.estimate(shares(8, width=width), 4, SMALL)
    assert planning.estimate(as_file, 4, SMALL) == pytest.approx(expected, rel=0.01)


def test_a_model_with_a_third_round_is_told_and_planned_to_pass_over_the_whole_graph(tmp_path):
    (path := tmp_path / "gcn.safetensors").write_bytes(save_program(FAMILIES["gcn"]()))
    cost = cost_of(load_model(path.read_bytes()))
    assert [layer.sent_bytes for layer in cost.layers] == [0, 128, 128]
    assert "320 bytes of rows" in str(cost) and "a pass over all of it" in str(cost)
    demand = shares(8)._replace(model=cost)
    assert work(demand, 1, 0.5).scanned_per_second > 0.7 * 2 * demand.edges / 0.5
    words = f"plan --vertices 2.4M --edges 48M --updates 12k --reads 320k --model {path}"
    words += " --cores 1 --memory 4"
    machines = plan(demand, SMALL).workers
    assert f" {machines} machines" in CliRunner().invoke(app, words.split()).output
    assert machines > plan(shares(8), SMALL).workers


def test_the_command_takes_latest_from_the_model(tmp_path):
    def busy_cores(keep):
        (path := tmp_path / "model").write_bytes(stand_in(128, keep=keep))
        words = f"plan --vertices 1M --edges 200M --updates 100k --reads 100k --model {path}"
        output = CliRunner().invoke(app, [*words.split(), "--cores", "192"]).output
        return float(re.search(r"([\d.]+) cores busy", output)[1])

    assert busy_cores(Keep(latest=20)) < busy_cores(Keep(latest=1000)) < busy_cores(None)


def test_latest_caps_the_arcs_that_are_scanned_and_times_take_memory():
    demand = Demand(1e6, 200e6, 100e3, 100e3, 128)
    capped = demand._replace(has_times=True, latest=20)
    assert work(capped, 1, 0.5).scanned_per_second <= 1e6 * 20 / 0.5
    assert work(demand, 1, 0.5).scanned_per_second > 10 * 1e6 * 20 / 0.5
    plain, kept = (planning.estimate(each, 1, SMALL) for each in (demand, capped))
    assert kept.busy_cores < plain.busy_cores
    assert kept.memory_gib - plain.memory_gib == pytest.approx(2 * 200e6 * 8 / 2**30)


def test_the_long_lists_of_a_wide_model_are_told_and_planned_as_its_cache_holds_them():
    model = load_model(save_program(FAMILIES["patched"]()))
    cost = cost_of(model)
    slot_bytes = Worker(model, 0, 1, None).layers[-1].cache.slot_bytes
    assert cost.entry_bytes == pytest.approx(slot_bytes, rel=0.1)
    assert f"many arcs takes {cost.entry_bytes:,} more" in str(cost)
    dense = Demand(1e6, 2e9, 1, 1, 16, cost)  # so every list is long
    without = dense._replace(model=cost._replace(entry_bytes=0))
    with_gib, without_gib = (planning.estimate(it, 1, SMALL).memory_gib for it in (dense, without))
    assert with_gib - without_gib == pytest.approx(1e6 * cost.entry_bytes / 2**30, rel=0.01)


def test_ids_that_are_text_are_told_and_planned(tmp_path):
    def gib(*options):
        words = "plan --vertices 100M --edges 1B --updates 1k --reads 1k --cores 16"
        output = CliRunner().invoke(app, [*words.split(), *options]).output
        return float(re.search(r"([\d.]+) GiB, with a reserve", output)[1])

    assert gib("--id-bytes", "100") - gib() == pytest.approx(100e6 * 112 / 2**30, abs=0.1)
    (plain := tmp_path / "plain").write_bytes(save_program(program := FAMILIES["sage"]()))
    program = structs.replace(program, conventions=as_text([None]))
    (named := tmp_path / "named").write_bytes(save_program(program))
    more_gib = gib("--model", str(named)) - gib("--model", str(plain))
    assert more_gib == pytest.approx(100e6 * 48 / 2**30, abs=0.1)
    assert "48 for a UUID" in str(cost_of(load_model(named.read_bytes())))

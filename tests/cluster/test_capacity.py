"""The model's counting against a graph that was really made, and the search for machines."""

import numpy as np
import pytest
from typer.testing import CliRunner

from graphtide import InvalidInput
from graphtide.cli.main import app
from graphtide.cluster.capacity import planning
from graphtide.cluster.capacity.planning import MachineSize, plan
from graphtide.cluster.capacity.work import Demand, work
from graphtide.model.cost import cost_of
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.node.worker.status import MEMORY, refusing_at
from graphtide.protocol.partition import UNKEYED
from graphtide_lab.workloads.marketplace import Marketplace
from tests.programs import FAMILIES

SMALL = MachineSize(cores=1, memory_gib=4)


def shares(count, load=1.0, width=16):
    return Demand(count * 300e3, count * 6e6, count * 1500 * load, count * 40e3 * load, width)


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
        has_time = each.busy_cores <= planning.MOST_BUSY
        assert (has_time and each.memory_gib <= 4 * planning.MOST_MEMORY) == fits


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
    fast, slow = (plan(shares(100), MachineSize(16, 256, network_mb_s=each)) for each in (1000, 15))
    assert slow.received_mb_s <= 15 * 0.7 < fast.received_mb_s


def test_a_plan_promises_no_more_than_kestrelmart_s_machines_kept_fresh():
    """125 of them marked no read at a tenth of the updates, and some at 0.27."""
    machine = MachineSize(8, 32)
    assert plan(shares(1000, load=0.1), machine).workers <= 125
    assert plan(shares(1000, load=0.27), machine).workers > 125


def test_a_plan_leaves_room_for_the_reserve_that_a_worker_keeps():
    """With its reserve, `one_of_many.py --workers 32 --shares 3` counted as 7.8 GiB."""
    demand, machine = shares(96, load=0.1), MachineSize(2, 8)
    counted = 7.8 / planning.estimate(demand, 32, machine).memory_gib
    assert plan(demand, machine).memory_gib * counted < refusing_at(MEMORY) * machine.memory_gib


def test_a_plan_leaves_more_room_where_rows_are_wide():
    """Loaded onto three workers, a graph of this size counted as 2.59 GiB on each."""
    demand = Demand(600e3, 6e6, 100, 100, 128)
    assert plan(demand, MachineSize(1, 2.59 / refusing_at(MEMORY))).workers > 3
    assert plan(demand, MachineSize(1, 3)).workers == 3


@pytest.mark.parametrize("vertices", [1, 2])
def test_the_smallest_graphs_need_one_machine(vertices):
    assert plan(Demand(vertices, 100, 100, 100, 16), SMALL).workers == 1


def test_what_no_fleet_could_carry_is_refused():
    with pytest.raises(InvalidInput, match="not even"):
        plan(shares(1000, load=100), SMALL)


def test_the_command_reads_amounts_and_says_that_it_projects():
    words = "plan --vertices 2.4M --edges 48M --updates 12k --reads 320000"
    output = CliRunner().invoke(app, words.split()).output
    assert f"Projected for one replica: {plan(shares(8), SMALL).workers} machines" in output
    assert "No run" not in output


def test_the_command_warns_of_more_workers_than_have_ever_held():
    words = "plan --vertices 300M --edges 6B --updates 150k --reads 4M"
    assert "No run with more than 250 workers" in CliRunner().invoke(app, words.split()).output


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
    machines = plan(demand, SMALL).workers
    assert f" {machines} machines" in CliRunner().invoke(app, words.split()).output
    assert machines > plan(shares(8), SMALL).workers

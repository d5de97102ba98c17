"""A small soak by the real command. Only the answers and the record are judged, not the speed."""

import json
import subprocess
import sys

from graphtide_lab.faults.soak_plan import draw_faults
from graphtide_lab.workloads.choices import Blow, Victim, Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Scenario

TOO_SLOW = 3


def test_an_hour_has_a_fault_early_in_every_minute_and_every_blow_for_every_victim():
    faults = draw_faults(Scenario(Workload.STEADY, Marketplace(8, 5), 8, 1, 1, 3_600, 0), 60)
    assert [fault.at_second // 60 for fault in faults] == list(range(60))
    assert max(fault.at_second % 60 + fault.down_seconds for fault in faults) <= 22
    assert len({(fault.victim, fault.blow) for fault in faults}) == len(Victim) * len(Blow)
    assert {fault.only_paused for fault in faults} == {frozenset({"log-0", "worker-0"})}


def test_each_whole_copy_gets_faults():
    one_worker = Scenario(Workload.STEADY, Marketplace(8, 5), 1, 1, 1, 1_800, 0)
    faults = draw_faults(one_worker, 60, replicas=2)
    assert {fault.worker for fault in faults if fault.victim is Victim.WORKER} == {0, 1}


def test_a_small_soak_is_right_and_has_a_record_of_each_period(tmp_path):
    figures = tmp_path / "soak.json"
    small = "--shares 2 --scale 0.02 --rate 1x --read-rate 10k --faults 2 --every 8 --seed 58"
    command = [sys.executable, "-m", "graphtide_lab", "soak", *small.split(), "--json", figures]
    ended = subprocess.run(command, check=False)

    outcome = json.loads(figures.read_text())
    assert outcome["is_right"]
    assert ended.returncode == (0 if outcome["holds"] else TOO_SLOW)
    assert outcome["final_check"]["rows"] > 12_000
    first, second = outcome["periods"]
    assert (first["outage"]["node"], first["outage"]["blow"]) == ("worker-1", "rewind")
    assert second["outage"]["node"].startswith("log-")
    assert first["outage"]["ended"] < first["outage"]["healthy"] < second["outage"]["began"]
    for gauge in ("memory_mib", "descriptors", "threads"):
        assert first["held"][gauge]["worker-0/worker"] > 1
    assert first["held"]["disk_mib"]["log-0"] > 1

"""Small runs of the real command, on real processes. Only the answers are judged, not the speed."""

import json
import os
import shutil
import subprocess
import sys

import psutil
import pytest

from graphtide.cluster.local.ports import reservations_folder

TOO_SLOW = 3


def lab(tmp_path, arguments):
    """The exit code and the figures of a command, which must leave no file and no process."""
    scratch, figures = tmp_path / "scratch", tmp_path / "figures.json"
    scratch.mkdir()
    reservations = scratch / reservations_folder().name
    reservations.symlink_to(reservations_folder())  # or it may take another test's ports
    command = [sys.executable, "-m", "graphtide_lab", *arguments.split(), "--json", figures]
    ended = subprocess.run(command, env=os.environ | {"TMPDIR": str(scratch)}, check=False)
    assert list(scratch.iterdir()) == [reservations]
    commands = (" ".join(each.info["cmdline"] or []) for each in psutil.process_iter(["cmdline"]))
    assert not [command for command in commands if str(scratch) in command]
    return ended.returncode, json.loads(figures.read_text())


def bench(tmp_path, arguments):
    code, outcome = lab(tmp_path, f"bench {arguments}")
    assert code == (0 if outcome["holds"] else TOO_SLOW)
    return outcome


@pytest.mark.parametrize(
    "arguments",
    [
        "purge --seconds 4",
        "steady --within --rate 20k --seconds 3",
        "flash-sale --workers 2 --seconds 6 --fault worker --fault-at 1 --fault-for 1",
    ],
)
def test_a_small_run_is_right_and_leaves_nothing_behind(tmp_path, arguments):
    outcome = bench(tmp_path, f"{arguments} --shares 2 --cores 2 --scale 0.02 --read-rate 10k")
    found = outcome["measurements"]
    assert found["live_check"]["rows"] > 0
    assert found["final_check"]["rows"] > 12_000
    assert 0 < found["final_check"]["largest_error"] < 1e-5
    assert found["cost"]["cores_by_role"]["worker"] > 0
    workers = [node["worker"] for node in outcome["status"]["nodes"] if node["worker"]]
    assert [each["cores"] for each in workers] == [2] * (2 if "--workers" in arguments else 1)
    assert (
        found["cost"]["peak_all_workers_mib"] >= sum(w["resident_bytes"] for w in workers) / 2**21
    )
    if "--fault" not in arguments:
        assert 1 <= found["dataflow"]["busiest_thread_over_mean"] <= 2
        assert found["dataflow"]["mean_window"]["layer 2"]["cpu_s"] > 0
    assert (found["outage"] is not None) == ("--fault" in arguments)
    assert sum(second["updates"] for second in outcome["timeline"]) > 0


def test_a_small_large_rig_is_right_and_reports_its_giants_and_snapshots(tmp_path):
    small = "--shares 11 --scale 0.01 --seconds 4 --slowdown 4"
    runs = "flash-sale --then steady --rig large --celebrities 5 --tls"
    code, (outcome, later) = lab(tmp_path, f"bench {runs} {small}")
    assert code == (0 if outcome["holds"] and later["holds"] else TOO_SLOW)
    assert 0 < later["measurements"]["final_check"]["largest_error"] < 1e-5
    found, large = outcome["measurements"], outcome["measurements"]["large"]
    assert min(found["live_check"]["rows"], found["final_check"]["rows"]) > 1_000
    assert 0 < found["final_check"]["largest_error"] < 1e-5
    at_once = [each for each in large["giant_changes"] if each["due_s"] == 5 and each["is_saved"]]
    assert {each["vertex"] for each in at_once} >= {0, 6, 12, 18, 24}
    assert (large["lag_limit_s"], large["discarded"]["corrupt"]) == (10, 0)
    assert large["discarded"]["sound"] > found["dataflow"]["snapshots_saved"] > 0
    assert 0 < large["window"]["p50"] <= large["window"]["max"]
    assert found["dataflow"]["mean_window"]["layer 1"]["gathered_rows"] > 0


def test_a_model_is_exported_by_its_name_and_timed_with_all_the_base_reads(tmp_path):
    pytest.importorskip("torch_geometric")
    options = "--tripled --popular-edits 0.05 --shares 1 --scale 0.02 --warm-up 2 --windows 3"
    code, outcome = lab(tmp_path, f"windows --model sage-128-latest {options} --cores 2")
    assert (code, outcome["checked"]["wrong"]) == (0, 0)
    assert outcome["checked"]["rows"] >= 100
    assert outcome["scenario"]["reads_per_second"] == 40_000
    assert outcome["cpu_with_reads_ms"] > min(each["cpu_ms"] for each in outcome["windows"])


def test_windows_are_timed_in_one_process_and_their_answers_checked(tmp_path):
    code, outcome = lab(
        tmp_path, "windows purge --shares 2 --scale 0.02 --warm-up 2 --windows 3 --cores 2"
    )
    assert (code, len(outcome["windows"]), outcome["checked"]["wrong"]) == (0, 3, 0)
    assert outcome["checked"]["rows"] > 1_000
    assert outcome["median_ms"] == sorted(each["ms"] for each in outcome["windows"])[1]
    assert outcome["median_phases"]["layer 1"]["gathered_rows"] > 0


@pytest.mark.skipif(not shutil.which("gcc"), reason="the yardstick is in C")
def test_the_yardstick_is_built_and_run(tmp_path):
    code, outcome = lab(tmp_path, "yardstick 1 --cores 1")
    assert (code, len(outcome["windows_ms"])) == (0, 9)
    assert outcome["output"][-1].startswith("0 of 100,000 sampled vertices differ")

"""The real commands, with two load machines on this one. Answers are judged, and not the speed."""

import json
import subprocess
import sys

from tests.log.rig import free_ports

TOO_SLOW = 3
MARKET = "--shares 3 --seed 7 --scale 0.02"


def start(words):
    return subprocess.Popen([sys.executable, "-m", "graphtide", *words.split()])


def succeed(*commands):
    assert [each.wait() for each in list(map(start, commands))] == [0] * len(commands)


def run(root, name, options):
    out, machines = root / name, ",".join(f"127.0.0.1:{port}" for port in free_ports(2))
    out.mkdir()
    load = f"bench-fleet load {options} {MARKET} --seconds 4 --read-rate 10k --dir {root}/cluster"
    load += f" --machines {machines} --writers-per-client 2"
    succeed(*(f"{load} --part {n} --state {root}/state-{n} --out {out}/{n}" for n in range(2)))
    code = start(f"bench-fleet report {out} {root}/meters --json {out}/figures.json").wait()
    outcome = json.loads((out / "figures.json").read_text())
    assert code == (0 if outcome["holds"] else TOO_SLOW)
    return outcome


def test_runs_follow_each_other_on_one_cluster_and_are_merged(tmp_path):
    (tmp_path / "meters").mkdir()
    meter = start(f"bench-fleet meter worker --out {tmp_path}/meters/here")
    try:
        graph = f"bench-fleet graph {tmp_path}/graph {MARKET} --parts 2"
        succeed(f"{graph} --part 0", f"{graph} --part 1")
        succeed(f"up --dir {tmp_path}/cluster --workers 3 --graph {tmp_path}/graph")
        checked = [run(tmp_path, name, name) for name in ("purge", "flash-sale")]
        unchecked = run(tmp_path, "unchecked", "steady --no-check")
    finally:
        meter.kill()
        meter.wait()
        start(f"down --dir {tmp_path}/cluster").wait()

    for outcome in checked:
        assert outcome["is_right"]
        assert outcome["checks"]["final"]["rows"] > 1_000
        assert 0 < outcome["checks"]["final"]["largest_error"] < 1e-5
        assert sum(second["updates"] for second in outcome["timeline"]) > 0
        assert outcome["usage"]["worker"]["busy_cores"] > 0
    assert not unchecked["holds"]

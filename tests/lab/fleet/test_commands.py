"""The real commands, with two load machines on this one. Answers are judged, and not the speed."""

import asyncio
import json
import signal
import subprocess
import sys
import time
import tomllib

import msgspec

from graphtide.client.target import resolve
from graphtide.log.connection import connected
from graphtide.log.registry import Registry
from graphtide.metadata.topology import read_topology
from graphtide.metadata.worker_status import gather_status
from graphtide.protocol.formats import PEER_FORMAT
from tests.log.rig import free_ports

WRONG, TOO_SLOW = 1, 3
CHECKED = "purge", "flash-sale"
LONG_S = 600
MARKET = "--shares 3 --seed 7 --scale 0.02"


def start(words):
    package = "graphtide_lab" if words.startswith("bench-fleet") else "graphtide"
    return subprocess.Popen([sys.executable, "-m", package, *words.split()])


def up_from_the_seed(folder):
    up = start(f"up --dir {folder} --workers 3 --loaders 2 --unchecked")
    while not (folder / "loaders.toml").exists() and up.poll() is None:
        time.sleep(0.05)
    given = tomllib.loads((folder / "loaders.toml").read_text())
    loader = f"bench-fleet graph {MARKET} --log {given['log']} --token {given['token']}"
    all_succeed([up, *(start(f"{loader} --part {part}") for part in range(2))])


def all_succeed(processes):
    assert [each.wait() for each in processes] == [0] * len(processes)


def on_both_machines(root, words):
    machines = ",".join(f"127.0.0.1:{port}" for port in free_ports(2))
    words = f"bench-fleet {words} --machines {machines}"
    return [start(f"{words} --part {{0}} --state {root}/state-{{0}}".format(n)) for n in range(2)]


def run(root, name, workload, seconds=4):
    options = f"{MARKET} --dir {root}/cluster --seconds {seconds} --read-rate 10k"
    options += " --celebrity-at 4 --celebrity-at 500"
    return on_both_machines(root, f"load {workload} {options} --out {root}/{name}/{{0}}")


def cut_short(root, name, workload):
    """Signal each machine once it has noted that the run has begun."""
    notes = [root / f"state-{n}" / "newcomers" for n in range(2)]
    earlier, processes = notes[0].read_text(), run(root, name, workload, LONG_S)
    for note, process in zip(notes, processes, strict=True):
        while note.read_text() == earlier and process.poll() is None:
            time.sleep(0.05)
        process.send_signal(signal.SIGUSR1)
    all_succeed(processes)


def report(root, name):
    out = root / name
    code = start(f"bench-fleet report {out} {root}/meters --json {out}/figures.json").wait()
    outcome = json.loads((out / "figures.json").read_text())
    assert code == (0 if outcome["holds"] else TOO_SLOW if outcome["is_right"] else WRONG)
    return outcome


def counted(outcome, name):
    [condition] = (each for each in outcome["conditions"] if each["name"] == name)
    return condition["found"]


async def plant_a_failed_audit(folder):
    """One worker hears two replicas disagree about its partition."""
    async with asyncio.timeout(120), connected(resolve(folder, None)) as log:
        [replica] = (await read_topology(Registry(log))).serving
        subject = f"workers.digests.{replica.workers}.{replica.model}-{PEER_FORMAT}.2"
        while not any(each.audit_failures for each in await gather_status(log, 3, 1.0)):
            for number in (8, 9):
                digest = {"replica": number, "position": 2**60, "digest": number}
                log.publish(subject, msgspec.msgpack.encode(digest))


def test_runs_follow_each_other_on_one_cluster_and_are_merged(tmp_path):
    (tmp_path / "meters").mkdir()
    meter = start(f"bench-fleet meter worker --out {tmp_path}/meters/here")
    try:
        up_from_the_seed(tmp_path / "cluster")
        for name in CHECKED:
            all_succeed(run(tmp_path, name, name))
        all_succeed(on_both_machines(tmp_path, "check"))
        asyncio.run(plant_a_failed_audit(tmp_path / "cluster"))
        cut_short(tmp_path, "unchecked", "steady")
    finally:
        meter.kill()
        meter.wait()
        start(f"down --dir {tmp_path}/cluster").wait()

    *checked, unchecked = (report(tmp_path, name) for name in (*CHECKED, "unchecked"))
    for outcome in checked:
        assert outcome["is_right"]
        assert outcome["checks"]["final"]["rows"] > 1_000
        assert 0 < outcome["checks"]["final"]["largest_error"] < 1e-5
        assert sum(second["updates"] for second in outcome["timeline"]) > 0
        assert outcome["usage"]["worker"]["busy_cores"] > 0
        assert [each["windows"] > 0 < each["audits"] for each in outcome["workers"]] == [True] * 3
        assert any(len(glances) == 3 for _, glances in outcome["rounds"])
    assert unchecked["scenario"]["seconds"] < LONG_S
    assert [each["due_s"] for each in unchecked["giant_changes"] if not each["vertex"]][:1] == [4]
    assert not unchecked["holds"]
    assert not unchecked["is_right"]
    assert counted(unchecked, "audits that failed") > 0
    assert counted(unchecked, "audits not asked about") == 0
    # The planted audit decides the verdict, so it must not hide what else would have.
    assert counted(unchecked, "checks not made") == 2
    assert counted(unchecked, "reads with an unmarked stale row") == 0
    assert counted(unchecked, "rows whose position went backwards") == 0

"""Faults of disks: they come back empty, old or damaged, fill, hang, or lose power."""

import contextlib
import os
import random
import shutil
import signal
import time
from pathlib import Path

from graphtide_lab.faults import disks
from graphtide_lab.faults.cluster import Cluster, Node, fault, paused, send_signal
from graphtide_lab.faults.of_processes import kill_all_workers
from graphtide_lab.runners.chaos.stage import Failed


@fault
def wipe(cluster: Cluster, node: Node) -> None:
    """It is killed, and its folder is removed."""
    with cluster.stopped(node):
        _ruin(cluster, node, "empty")


@fault
def empty_disk(cluster: Cluster, node: Node, seconds: float = 0.5) -> None:
    """It is away for so long, and its folder is emptied."""
    with cluster.stopped(node):
        disks.wipe(Path(node["dir"]))
        time.sleep(max(0, seconds - 0.5))


@fault
def wipe_all_workers(cluster: Cluster) -> None:
    with cluster.stopped(*(nodes := cluster.nodes("worker"))):
        for node in nodes:
            cluster.note("victim", node["name"])
            _ruin(cluster, node, "empty")


@fault
def rewind(cluster: Cluster, node: Node) -> None:
    """The node returns with the disk that it had some seconds ago."""
    _copy_disk(cluster, node)
    time.sleep(5)
    cluster.wait_until_healthy()
    with cluster.stopped(cluster.again(node)):
        _ruin(cluster, node, "old")


@fault
def old_disk(cluster: Cluster, node: Node, seconds: float = 5) -> None:
    """It returns with a copy of its disk, made in this fault or in an earlier one."""
    if random.random() < 0.5 or not _old_disk(cluster, node).exists():
        _copy_disk(cluster, node)
    time.sleep(seconds)
    with cluster.stopped(cluster.again(node)):
        disks.wipe(Path(node["dir"]))
        disks.copy(_old_disk(cluster, node), Path(node["dir"]))


@fault
def damage(cluster: Cluster, node: Node, how: str, what: str, seconds: float = 0.5) -> None:
    """It is killed, and some of its files are damaged, as `disks.spoil` takes these words."""
    with cluster.stopped(node):
        _spoil(cluster, node, how, what)
        time.sleep(max(0, seconds - 0.5))


@fault
def rot(cluster: Cluster, node: Node, what: str) -> None:
    """Files rot under a running node. All workers then restart, and need them."""
    _spoil(cluster, node, "flip", what)
    kill_all_workers(cluster)
    cluster.wait_until_healthy()
    cluster.kill(node)  # so that the rot is found before the next fault


@fault
def crash_in_refill(cluster: Cluster, node: Node) -> None:
    """Another log node is killed just as this one starts with an empty disk."""
    other = _refilling(cluster, node)
    cluster.note("seen", f"killed {other['name']}")
    cluster.kill(other)


@fault
def pause_in_refill(cluster: Cluster, node: Node) -> None:
    with paused(_refilling(cluster, node)["pids"]):
        time.sleep(3)


@fault
def bad_disk_in_outage(cluster: Cluster, node: Node, how: str) -> None:
    """Writes go to this node and a second. That goes away for 35 s, and this disk goes bad."""
    second, third = random.sample([n for n in cluster.nodes("log") if n["name"] != node["name"]], 2)
    _copy_disk(cluster, node)
    with contextlib.ExitStack() as away:
        with cluster.down(third):
            time.sleep(5)
            away.enter_context(cluster.down(second))
            with cluster.stopped(node):
                _ruin(cluster, node, how)
        cluster.watch(35)


@fault
def kill_everything_and_wipe(cluster: Cluster, node: Node) -> None:
    cluster.kill_all()
    disks.wipe(Path(node["dir"]))
    cluster.up_again()


@fault
def kill_everything_and_spoil(cluster: Cluster, node: Node, how: str) -> None:
    """One other log node is behind, so that only the third has all the writes."""
    _copy_disk(cluster, node)
    with paused(cluster.other_log(node)["pids"]):
        time.sleep(4)
        cluster.kill_all()
    _ruin(cluster, node, how)
    cluster.up_again()


@fault
def power(cluster: Cluster, node: Node) -> None:
    """Its processes go, and all that it had not synced."""
    with paused(cluster.pids("watchdog")):
        _cut_power(cluster, [Path(node["dir"])], node["pids"])


@fault
def power_everything(cluster: Cluster) -> None:
    _cut_power(cluster, cluster.images, cluster.pids())
    cluster.up_again()


@fault
def disk_dies(cluster: Cluster, node: Node) -> None:
    """Every call on its disk fails, while the node runs on. Then it is restarted."""
    disks.shut_down(Path(node["dir"]))
    cluster.watch(12)
    power(cluster, cluster.again(node))


@fault
def freeze(cluster: Cluster, node: Node) -> None:
    """The node's disk hangs, and its processes and network go on."""
    with disks.frozen(Path(node["dir"])):
        cluster.watch(9)


@fault
def slow_disk(cluster: Cluster, node: Node) -> None:
    """The disk hangs for 0.2 s at a time."""
    for _ in range(40):
        with disks.frozen(Path(node["dir"])):
            time.sleep(0.2)
        time.sleep(0.01)


@fault
def fill_disk(cluster: Cluster) -> None:
    """Leave 40 MiB for 8 s, on a small file system that has the whole cluster on it."""
    with disks.filled(cluster.dir, 40 << 20):
        time.sleep(8)


@fault
def fill_one(cluster: Cluster, node: Node) -> None:
    with disks.filled(Path(node["dir"]), 0):
        cluster.watch(12)


@fault
def fill_two(cluster: Cluster) -> None:
    first, second = random.sample(cluster.images, 2)
    with disks.filled(first, 40 << 20), disks.filled(second, 40 << 20):
        cluster.watch(10)


@fault
def keep_full(cluster: Cluster, node: Node, spare_bytes: str, seconds: float = 12) -> None:
    """Its disk is filled again and again, since trimming keeps making room."""
    until = time.monotonic() + seconds
    with disks.filled(Path(node["dir"]), int(spare_bytes)) as filler:
        while time.monotonic() < until:
            disks.fill(filler, int(spare_bytes))
            time.sleep(0.02)


def _old_disk(cluster: Cluster, node: Node) -> Path:
    return cluster.folder / f"old-disk-{node['name']}"


def _copy_disk(cluster: Cluster, node: Node) -> None:
    shutil.rmtree(_old_disk(cluster, node), ignore_errors=True)
    with paused(node["pids"]):
        disks.call("cp", "-a", node["dir"], _old_disk(cluster, node))


def _ruin(cluster: Cluster, node: Node, how: str) -> None:
    """`how` is damaged, empty or old."""
    disk = Path(node["dir"])
    if how == "damaged":
        _spoil(cluster, node, random.choice(disks.DAMAGES), random.choice(["blocks", "any"]))
        return
    if os.path.ismount(disk):
        disks.wipe(disk)
    else:
        shutil.rmtree(disk)
    if how == "old":
        disks.call("cp", "-aT", _old_disk(cluster, node), disk)


def _spoil(cluster: Cluster, node: Node, how: str, what: str) -> None:
    for done in disks.spoil(Path(node["dir"]), how, what):
        cluster.note("spoilt", done)


def _refilling(cluster: Cluster, node: Node) -> Node:
    """Empty a node's disk, and return another log node just as the first starts its server."""
    other = cluster.other_log(node)
    output = cluster.dir / "cluster.run" / node["name"] / "output.log"
    starts = output.read_bytes().count(b"starting the server")
    wipe(cluster, node)
    for _ in range(1500):
        if output.read_bytes().count(b"starting the server") > starts:
            break
        time.sleep(0.02)
    else:
        raise Failed(f"{node['name']} did not start its server within 30 s")
    time.sleep(random.uniform(0, 0.8))
    return other


def _cut_power(cluster: Cluster, folders: list[Path], pids: list[int]) -> None:
    send_signal(pids, signal.SIGSTOP)
    for folder in folders:
        disks.shut_down(folder)
    send_signal(pids, signal.SIGKILL)
    time.sleep(1)
    for folder in folders:
        disks.mount_again(folder, cluster.folder / "images" / folder.name)

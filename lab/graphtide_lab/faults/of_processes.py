"""Faults of processes: they are killed, paused, starved and hung, and their clocks are moved."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from graphtide_lab.faults import clocks, threads
from graphtide_lab.faults.cluster import (
    FAULTS,
    Cluster,
    Node,
    fault,
    paused,
    programs,
    send_signal,
    workers,
)
from graphtide_lab.runners.chaos.stage import Failed

STARVED_SLICE_S, STARVED_PAUSE_S = 0.002, 0.1


@fault
def nothing(cluster: Cluster) -> None:
    """The control, for 15 s."""
    time.sleep(15)


@fault
def kill(cluster: Cluster, node: Node, seconds: float | None = None) -> None:
    """All of a node's processes. The watchdog restarts it, or else it is away for so long."""
    if seconds is None:
        cluster.kill(node)
        return
    with cluster.stopped(node):
        time.sleep(max(0, seconds - 0.5))


@fault
def kill_program(cluster: Cluster, node: Node, seconds: float = 0) -> None:
    """One of a node's programs, which its supervisor restarts."""
    send_signal(_one_program(node), signal.SIGKILL)
    time.sleep(seconds)


@fault
def kill_twice(cluster: Cluster, node: Node) -> None:
    """The second kill falls on some worker, while the first one is recovering."""
    cluster.kill(node)
    time.sleep(random.uniform(2, 5))
    cluster.kill(cluster.choose("worker"))


@fault
def kill_all_workers(cluster: Cluster) -> None:
    nodes = cluster.nodes("worker")
    for node in nodes:
        cluster.note("victim", node["name"])
    cluster.kill(*nodes)


@fault
def kill_two_logs(cluster: Cluster) -> None:
    for node in random.sample(cluster.nodes("log"), 2):
        cluster.kill(node)
        time.sleep(random.uniform(0, 1.5))


@fault
def kill_sequencers(cluster: Cluster) -> None:
    """Three times in a row, so that a new sequencer may follow one of the same name."""
    for _ in range(3):
        send_signal(programs(cluster.pids("log"), "sequencer"), signal.SIGKILL)
        time.sleep(random.uniform(1, 2.5))


@fault
def kill_proxies(cluster: Cluster) -> None:
    for pid in _proxies(cluster.pids("log")):
        send_signal([pid], signal.SIGKILL)
        cluster.wait_until_healthy()
        time.sleep(2)


@fault
def kill_everything(cluster: Cluster) -> None:
    """At one instant. Then `up` is run."""
    cluster.kill_all()
    cluster.command("up")


@fault
def kill_everything_and_stagger(cluster: Cluster, _: Node, seconds: float = 4) -> None:
    """The nodes come back one by one, in any order. It is for a cluster with no watchdog."""
    nodes = [node for node in cluster.nodes() if node["pids"]]
    cluster.kill(*nodes)
    for node in random.sample(nodes, len(nodes)):
        time.sleep(seconds / len(nodes))
        cluster.start_node(node)


@fault
def pause_then_kill(cluster: Cluster, node: Node) -> None:
    with paused(node["pids"]):
        cluster.watch(1)
        cluster.kill(node)


@fault
def volley(cluster: Cluster) -> None:
    """Six kills of workers, each as it wakes from a short pause, with work waiting."""
    for _ in range(6):
        node = cluster.choose("worker")
        with paused(node["pids"]):
            time.sleep(random.uniform(0, 0.3))
        time.sleep(random.uniform(0, 0.05))
        send_signal(node["pids"][1:], signal.SIGKILL)
        time.sleep(random.uniform(2, 6))


@fault
def crash_loop(cluster: Cluster, node: Node) -> None:
    """Kill a worker as soon as it starts, until `status` exits with 1."""
    for _ in range(20):
        status = cluster.status()
        if status["exit"]:
            return
        pids = next(each["pids"] for each in status["nodes"] if each["name"] == node["name"])
        if any(worker["pid"] in pids for worker in workers(status)):
            send_signal(pids[1:], signal.SIGKILL)
        time.sleep(0.5)
    cluster.note("seen", "no crash loop")


@fault
def outage(cluster: Cluster, node: Node) -> None:
    """It is away for 12 s."""
    with cluster.down(node):
        cluster.watch(12)


@fault
def outage_in_turn(cluster: Cluster) -> None:
    """Of each worker."""
    for node in cluster.nodes("worker"):
        cluster.note("away", node["name"])
        outage(cluster, node)
        cluster.wait_until_healthy()


@fault
def restart_in_outage(cluster: Cluster, node: Node) -> None:
    """While one log node is away, another's server is killed. Only the first stays away."""
    with cluster.down(node):
        time.sleep(4)
        other = cluster.other_log(node)
        cluster.note("seen", f"killed the server of {other['name']}")
        send_signal(programs(other["pids"], "nats-server"), signal.SIGKILL)
        cluster.watch(15)


@fault
def reboot_in_outage(cluster: Cluster, node: Node) -> None:
    """While one log node is away, all of another is killed. Only the first stays away."""
    other = cluster.other_log(node)
    with cluster.down(node):
        time.sleep(4)
        cluster.kill(other)
        cluster.watch(15)


@fault
def trust_in_outage(cluster: Cluster, node: Node) -> None:
    """All of another is killed, and the operator does what the log's page says."""
    with cluster.down(node):
        time.sleep(4)
        cluster.kill(other := cluster.other_log(node))
        time.sleep(3)
        trust = next(Path(other["dir"]).rglob("progress")).parent / "trust-this-disk"
        trust.touch()
        cluster.note("mended")
        cluster.watch(15)
        if trust.exists():
            cluster.note("problem", "trust-this-disk was left for the next start")


@fault
def pause(cluster: Cluster, node: Node, seconds: float | None = None) -> None:
    with paused(node["pids"]):
        cluster.watch(random.choice([2.5, 3.5, 7]), seconds)


@fault
def pause_program(cluster: Cluster, node: Node, seconds: float = 4) -> None:
    with paused(_one_program(node)):
        time.sleep(seconds)


@fault
def pause_whole_log(cluster: Cluster) -> None:
    with paused(cluster.pids("log")):
        time.sleep(4)


@fault
def pause_sequencer(cluster: Cluster, node: Node) -> None:
    """The sequencer alone, which wakes up deposed."""
    with paused(programs(node["pids"], "sequencer")):
        time.sleep(4)


@fault
def pause_proxy(cluster: Cluster, node: Node) -> None:
    with paused(_proxies(node["pids"])):
        cluster.watch(7)


@fault
def hold_snapshots(cluster: Cluster) -> None:
    """No snapshot can count for a while, and then all workers need the log since the last."""
    with paused(cluster.snapshot_keepers()):
        time.sleep(1)
        held_at = cluster.status()["position"]
        time.sleep(15)
        cluster.note("trimmed", f"{cluster.status()['sequencer']['trimmed_position']} {held_at}")
        kill_all_workers(cluster)


@fault
def hiccups(cluster: Cluster) -> None:
    """Many short pauses of one worker after another, which end no epoch."""
    nodes = cluster.nodes("worker")
    for _ in range(40):
        with paused(random.choice(nodes)["pids"]):
            time.sleep(random.uniform(0.02, 0.3))
        time.sleep(random.uniform(0, 0.05))


@fault
def stutter(cluster: Cluster, node: Node) -> None:
    """Let a node run for a twentieth of the time."""
    for _ in range(35):
        with paused(node["pids"]):
            time.sleep(0.38)
        time.sleep(0.02)


@fault
def stall(cluster: Cluster, node: Node) -> None:
    """For 3 s in every 6, four times."""
    for _ in range(4):
        with paused(cluster.again(node)["pids"]):
            time.sleep(3)
        time.sleep(3)


@fault
def two_workers(cluster: Cluster, first: str, second: str) -> None:
    """These two faults at once, each on a worker of its own."""
    nodes = random.sample(cluster.nodes("worker"), 2)
    for node in nodes:
        cluster.note("victim", node["name"])
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda kind, node: FAULTS[kind](cluster, node), (first, second), nodes))


@fault
def starve(cluster: Cluster, node: Node, seconds: float = 12) -> None:
    """It runs in short slices, as under a CPU quota."""
    until, supervisor = time.monotonic() + seconds, psutil.Process(node["pids"][0])
    while time.monotonic() < until:
        run_in_slices([each.pid for each in (supervisor, *supervisor.children(recursive=True))])


@fault
def starve_and_lose(cluster: Cluster) -> None:
    """A worker gets a third of a core. Then another dies, and there is only one spare."""
    starved, lost = random.sample(cluster.nodes("worker"), 2)
    cpus, pid = os.sched_getaffinity(0), starved["worker"]["pid"]
    cluster.note("seen", f"starved {starved['name']}, lost {lost['name']}")
    cluster.note("victim", lost["name"])
    hogs = [subprocess.Popen([sys.executable, "-c", "while 1: pass"]) for _ in range(2)]
    try:
        for each in (pid, *(hog.pid for hog in hogs)):
            _pin(each, {max(cpus)})
        time.sleep(4)
        with cluster.down(lost):
            cluster.watch(15)
    finally:
        for hog in hogs:
            hog.kill()
            hog.wait()
        _pin(pid, cpus)


@fault
def hang(cluster: Cluster, node: Node, seconds: float = 12) -> None:
    """It answers heartbeats, and does nothing else."""
    with contextlib.ExitStack() as stack:
        for pid in node["pids"][1:]:
            stack.enter_context(threads.all_but_the_first_hung(psutil.Process(pid)))
        time.sleep(seconds)


@fault
def move_clock(cluster: Cluster, node: Node, by_seconds: str) -> None:
    clocks.move(cluster.folder, node["name"], int(by_seconds))
    cluster.watch(4)


@fault
def wrong_clock(cluster: Cluster, node: Node, by_seconds: str, *then: str) -> None:
    """It is set right afterwards. Meanwhile a fault may fall on `itself`, a role or `another`."""
    move_clock(cluster, node, by_seconds)
    if then:
        kind, *whom = then
        victims = {"itself": node, "another": cluster.other_log(node)}
        FAULTS[kind](cluster, *(victims.get(each) or cluster.choose(each) for each in whom))
        cluster.wait_until_healthy()
        time.sleep(2)
    move_clock(cluster, node, "0")


def run_in_slices(pids: list[int]) -> None:
    """For half a second, in which they get 2% of the time."""
    for _ in range(5):
        with paused(pids):
            time.sleep(STARVED_PAUSE_S)
        time.sleep(STARVED_SLICE_S)


def _one_program(node: Node) -> list[int]:
    return random.sample(node["pids"][1:], min(1, len(node["pids"]) - 1))


def _proxies(pids: list[int]) -> list[int]:
    if not (found := programs(pids, "node.proxy")):
        raise Failed("no proxy runs")
    return found


def _pin(pid: int, cpus: set[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cpus)

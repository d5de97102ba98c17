"""What operators, clients and strangers do to a cluster, or have done to them."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from graphtide_lab.faults.cluster import Cluster, fault, paused
from graphtide_lab.faults.of_processes import pause
from graphtide_lab.faults.places import Fleet
from graphtide_lab.runners.chaos.clients import hostile

PAUSED = ("orders", "follows", "views", "ranker", "tokens")


@fault
def resize(cluster: Cluster, *options: str) -> None:
    """A worker is killed meanwhile. In a fleet, the old machines are lost afterwards instead."""
    if isinstance(cluster, Fleet):
        cluster.resize_and_lose(*options)
    else:
        _change(cluster, "resize", *options)


@fault
def rollout(cluster: Cluster, *widths: str) -> None:
    """Of a model with these widths. A worker is killed meanwhile."""
    model = cluster.new_model(tuple(map(int, widths)))
    cluster.note("rolling out")
    _change(cluster, "rollout", "--model", model)
    cluster.note("rolled out", model.name)


@fault
def promote_candidate(cluster: Cluster) -> None:
    """Then its name is given to another."""
    cluster.note("rolling out")
    cluster.command("promote", "candidate", "--timeout", 200)
    cluster.note("rolled out", cluster.candidate.name)
    cluster.add_candidate()


@fault
def down_and_up(cluster: Cluster) -> None:
    cluster.command("down")
    cluster.command("up")


@fault
def down_in_resize(cluster: Cluster) -> None:
    with ThreadPoolExecutor() as pool:
        pool.submit(cluster.run, "resize", "--workers", 2, "--timeout", 60)  # this may fail
        time.sleep(random.uniform(2, 8))
        cluster.command("down")
    cluster.command("up")


@fault
def kill_writer(cluster: Cluster) -> None:
    """Two named writers are killed, and begin again with their last batches."""
    for name in ("orders", "follows"):
        cluster.clients.processes[name].kill()
        cluster.clients.processes[name].wait()
        cluster.clients.start(name)


@fault
def pause_clients(cluster: Cluster) -> None:
    """For longer than a connection outlives its silence."""
    with paused([cluster.clients.processes[name].pid for name in PAUSED]):
        time.sleep(25)
    cluster.note("woken", " ".join(PAUSED))
    time.sleep(5)


@fault
def pause_writers(cluster: Cluster) -> None:
    """Nobody writes for 6 s, if the clients are those of a graph with times."""
    names = "orders", "follows", "views", "events", "steady", "posts", "stamps"
    with paused([cluster.clients.processes[name].pid for name in names]):
        time.sleep(6)
    cluster.note("woken", " ".join(names))


@fault
def flood(cluster: Cluster) -> None:
    """Large batches, while a worker is paused."""
    for _ in range(2):
        cluster.clients.start(f"flood-{len(cluster.clients.processes)}")
    time.sleep(1)
    pause(cluster, node := cluster.choose("worker"))
    cluster.note("seen", f"paused {node['name']}")


@fault
def fork_early(cluster: Cluster) -> None:
    """A hundred new clients fork just after `connect`."""
    cluster.clients.start(f"forks-{len(cluster.clients.processes)}").wait()


@fault
def crash_source(cluster: Cluster) -> None:
    """PostgreSQL crashes under its connectors."""
    (cluster.folder / "crash").touch()
    time.sleep(8)


@fault
def siege(cluster: Cluster) -> None:
    """More connections without a token than any port keeps, while new clients come."""
    for address in hostile.listening(cluster.pids()):
        with hostile.strangers(address):
            time.sleep(1)


def _change(cluster: Cluster, verb: str, *options: object) -> None:
    with ThreadPoolExecutor() as pool:
        finished = pool.submit(cluster.command, verb, "--timeout", 200, *options)
        time.sleep(random.uniform(2, 6))
        cluster.kill(cluster.choose("worker"))
        finished.result()

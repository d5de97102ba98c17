"""The faults. Each function inflicts one on a node, holds it, and undoes what can be undone."""

import random
import signal
import time
from collections.abc import Callable
from typing import NamedTuple

import psutil

from graphtide.cluster.processes import send_signal
from graphtide.lab.chaos import disks
from graphtide.lab.chaos.rig import CLIENT_HOSTS, Rig

REFILL_S = 0.02


class Blow(NamedTuple):
    """Where a fault falls, and for how long."""

    rig: Rig
    victim: str
    seconds: float
    rng: random.Random

    @property
    def bystanders(self) -> list[str]:
        return [host for host in self.rig.nodes + CLIENT_HOSTS if host != self.victim]


def kill(blow: Blow) -> None:
    _restart(blow, blow.seconds, lambda: None)


def kill_everything(blow: Blow) -> None:
    """All nodes at once. They come back one by one, in any order."""
    nodes = blow.rig.nodes
    blow.rig.kill(nodes)
    for node in blow.rng.sample(nodes, len(nodes)):
        time.sleep(blow.seconds / len(nodes))
        blow.rig.start([node])


def kill_one_process(blow: Blow) -> None:
    """The node's supervisor is left to restart it."""
    send_signal(_one_program(blow), signal.SIGKILL)
    time.sleep(blow.seconds)


def pause(blow: Blow) -> None:
    _freeze(blow.rig.processes(blow.victim), lambda: time.sleep(blow.seconds))


def pause_one_process(blow: Blow) -> None:
    _freeze(_one_program(blow), lambda: time.sleep(blow.seconds))


def cut_off(blow: Blow) -> None:
    _split(blow, [blow.victim], blow.bystanders)


def deafen(blow: Blow) -> None:
    """The victim's packets arrive, but none reaches it."""
    _cut(blow, [(blow.bystanders, [blow.victim])])


def mute(blow: Blow) -> None:
    """Packets reach the victim, but none of its own arrives."""
    _cut(blow, [([blow.victim], blow.bystanders)])


def cut_some_links(blow: Blow) -> None:
    """The victim loses half of the other hosts, which can all still reach each other."""
    _split(blow, [blow.victim], blow.rng.sample(blow.bystanders, len(blow.bystanders) // 2))


def maroon(blow: Blow) -> None:
    """A client, and a worker or a whole replica, are left alone with a leader that is deposed."""
    workers = [each.worker for each in blow.rig.status().nodes if each.worker]
    replica = [worker.node for worker in workers if worker.seat and worker.seat.replica == 0]
    castaways = blow.rng.choice([replica, blow.rng.sample(replica, min(1, len(replica)))])
    island = [blow.victim, CLIENT_HOSTS[0], *castaways]
    _split(blow, island, [host for host in blow.bystanders if host not in island])


def nearly_fill_disk(blow: Blow) -> None:
    """Appends still succeed, and only large writes fail, such as those of trimming."""
    fill_disk(blow, spare_bytes=128 << 10)


def fill_disk(blow: Blow, spare_bytes: int = 0) -> None:
    filler = blow.rig.folder.data(blow.victim) / "filler"
    until = time.monotonic() + blow.seconds
    while time.monotonic() < until:  # trimming keeps making room
        disks.fill(filler, spare_bytes)
        time.sleep(REFILL_S)
    filler.unlink()


def empty_disk(blow: Blow) -> None:
    _restart(blow, blow.seconds, lambda: disks.wipe(blow.rig.folder.data(blow.victim)))


def corrupt_disk(blow: Blow) -> None:
    _restart(blow, blow.seconds, lambda: disks.corrupt(blow.rig.folder.data(blow.victim), blow.rng))


def old_disk(blow: Blow) -> None:
    """The victim returns with a copy of its disk, made in this fault or in an earlier one."""
    disk = blow.rig.folder.data(blow.victim)
    backup = blow.rig.folder.path / "backups" / blow.victim
    if blow.rng.random() < 0.5 and backup.exists():
        disks.wipe(backup)
    if not any(backup.glob("*")):
        _freeze(blow.rig.processes(blow.victim), lambda: disks.copy(disk, backup))
    time.sleep(blow.seconds)

    def restore() -> None:
        disks.wipe(disk)
        disks.copy(backup, disk)

    _restart(blow, 0, restore)


def _restart(blow: Blow, down_s: float, meanwhile: Callable[[], None]) -> None:
    blow.rig.kill([blow.victim])
    meanwhile()
    time.sleep(down_s)
    blow.rig.start([blow.victim])


def _one_program(blow: Blow) -> list[psutil.Process]:
    programs = blow.rig.processes(blow.victim)[1:]
    return blow.rng.sample(programs, min(1, len(programs)))


def _freeze(targets: list[psutil.Process], meanwhile: Callable[[], None]) -> None:
    send_signal(targets, signal.SIGSTOP)
    meanwhile()
    send_signal(targets, signal.SIGCONT)


def _split(blow: Blow, one_side: list[str], other_side: list[str]) -> None:
    _cut(blow, [(one_side, other_side), (other_side, one_side)])


def _cut(blow: Blow, directions: list[tuple[list[str], list[str]]]) -> None:
    network = blow.rig.network
    assert network is not None
    for senders, receivers in directions:
        network.cut(senders, receivers)
    time.sleep(blow.seconds)
    network.heal()

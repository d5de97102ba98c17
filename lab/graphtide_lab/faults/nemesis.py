"""The faults. Each function inflicts one on a node, holds it, and undoes what can be undone."""

import random
import signal
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack
from typing import NamedTuple

import psutil

from graphtide.cluster.local.processes import send_signal
from graphtide_lab.faults import disks, threads
from graphtide_lab.faults.network import Way
from graphtide_lab.runners.chaos.rig import CLIENT_HOSTS, Rig

REFILL_S = 0.02
DELAY_S = 0.3  # each way
LONG_DELAY_S = 0.6  # a round trip then outlasts every wait of 1 s
LOSS = 0.2  # each way
LARGEST_PACKET_BYTES = 1280
THIN_LINK_BYTES_PER_S = 50_000
STARVED_SLICE_S, STARVED_PAUSE_S = 0.002, 0.1

_WAYS = Way.SENT, Way.RECEIVED, Way.BOTH
_PROTOCOL_BYTE = 9  # of an IPv4 header


class Strike(NamedTuple):
    """Where a fault falls, and for how long."""

    rig: Rig
    victim: str
    seconds: float
    rng: random.Random

    @property
    def bystanders(self) -> list[str]:
        return [host for host in self.rig.nodes + CLIENT_HOSTS if host != self.victim]


def kill(strike: Strike) -> None:
    _restart(strike, strike.seconds, lambda: None)


def kill_everything(strike: Strike) -> None:
    """All nodes at once. They come back one by one, in any order."""
    nodes = strike.rig.nodes
    strike.rig.kill(nodes)
    for node in strike.rng.sample(nodes, len(nodes)):
        time.sleep(strike.seconds / len(nodes))
        strike.rig.start([node])


def kill_one_process(strike: Strike) -> None:
    """The node's supervisor is left to restart it."""
    send_signal(_one_program(strike), signal.SIGKILL)
    time.sleep(strike.seconds)


def pause(strike: Strike) -> None:
    _freeze(strike.rig.processes(strike.victim), lambda: time.sleep(strike.seconds))


def pause_one_process(strike: Strike) -> None:
    _freeze(_one_program(strike), lambda: time.sleep(strike.seconds))


def cut_off(strike: Strike) -> None:
    _split(strike, [strike.victim], strike.bystanders)


def deafen(strike: Strike) -> None:
    """The victim's packets arrive, but none reaches it."""
    _cut(strike, [(strike.bystanders, [strike.victim])])


def mute(strike: Strike) -> None:
    """Packets reach the victim, but none of its own arrives."""
    _cut(strike, [([strike.victim], strike.bystanders)])


def cut_some_links(strike: Strike) -> None:
    """The victim loses half of the other hosts, which can all still reach each other."""
    _split(
        strike, [strike.victim], strike.rng.sample(strike.bystanders, len(strike.bystanders) // 2)
    )


def cut_log_link(strike: Strike) -> None:
    """The victim loses one other log node, and nothing else."""
    others = [node for node in strike.rig.config.shape.log_names() if node != strike.victim]
    _split(strike, [strike.victim], [strike.rng.choice(others)])


def cut_from_peers(strike: Strike) -> None:
    """The victim reaches the log and the clients, and no other worker or spare."""
    _split(strike, [strike.victim], _other_workers(strike))


def mute_to_peers(strike: Strike) -> None:
    """As `cut_from_peers`, but it still hears them."""
    _cut(strike, [([strike.victim], _other_workers(strike))])


def delay(strike: Strike, way: Way = Way.BOTH) -> None:
    _degrade(strike, DELAY_S, 0.0, way)


def lose_packets(strike: Strike, way: Way = Way.BOTH) -> None:
    _degrade(strike, 0.0, LOSS, way)


def delay_long(strike: Strike) -> None:
    _degrade(strike, LONG_DELAY_S, 0.0, Way.BOTH)


def delay_to_log(strike: Strike) -> None:
    _harm(strike, strike.rig.config.shape.log_names(), LONG_DELAY_S, lambda _: False)


def lose_large_packets(strike: Strike) -> None:
    """As with too small an MTU: on all of the victim's links, one way or both."""
    _harm(strike, strike.bystanders, 0.0, is_large, strike.rng.choice(_WAYS))


def lose_large_packets_to_peers(strike: Strike) -> None:
    _harm(strike, _other_workers(strike), 0.0, is_large, strike.rng.choice(_WAYS))


def is_large(packet: bytes) -> bool:
    return len(packet) > LARGEST_PACKET_BYTES


def thin_link(strike: Strike) -> None:
    """TCP beyond a small rate is dropped, and datagrams get through."""
    paid_until_s = 0.0

    def is_excess(packet: bytes) -> bool:
        nonlocal paid_until_s
        if packet[_PROTOCOL_BYTE] != socket.IPPROTO_TCP:
            return False
        if paid_until_s > (now_s := time.monotonic()) + 1:
            return True
        paid_until_s = max(paid_until_s, now_s) + len(packet) / THIN_LINK_BYTES_PER_S
        return False

    _harm(strike, strike.bystanders, 0.0, is_excess)


def cut_tcp(strike: Strike) -> None:
    """The victim's datagrams reach the other log nodes, and its connections do not."""
    others = [node for node in strike.rig.config.shape.log_names() if node != strike.victim]
    _cut(strike, [([strike.victim], others), (others, [strike.victim])], "tcp")


def strand(strike: Strike) -> None:
    """A relay and one replica are cut off from the other nodes, and clients still reach them."""
    rack = [strike.victim, *_first_replica(strike)]
    _split(strike, rack, [node for node in strike.rig.nodes if node not in rack])


def hang(strike: Strike) -> None:
    """The victim answers heartbeats, and does nothing else."""
    with ExitStack() as stack:
        for program in strike.rig.processes(strike.victim)[1:]:
            stack.enter_context(threads.all_but_the_first_hung(program))
        time.sleep(strike.seconds)


def starve(strike: Strike) -> None:
    """The victim runs in short slices, as under a CPU quota."""
    until = time.monotonic() + strike.seconds
    while time.monotonic() < until:
        targets = strike.rig.processes(strike.victim)
        for _ in range(5):
            _freeze(targets, lambda: time.sleep(STARVED_PAUSE_S))
            time.sleep(STARVED_SLICE_S)


def maroon(strike: Strike) -> None:
    """A client, and a worker or a whole replica, are left alone with a leader that is deposed."""
    replica = _first_replica(strike)
    castaways = strike.rng.choice([replica, strike.rng.sample(replica, min(1, len(replica)))])
    island = [strike.victim, CLIENT_HOSTS[0], *castaways]
    _split(strike, island, [host for host in strike.bystanders if host not in island])


def nearly_fill_disk(strike: Strike) -> None:
    """Appends still succeed, and only large writes fail, such as those of trimming."""
    fill_disk(strike, spare_bytes=128 << 10)


def fill_disk(strike: Strike, spare_bytes: int = 0) -> None:
    filler = strike.rig.folder.data(strike.victim) / "filler"
    until = time.monotonic() + strike.seconds
    while time.monotonic() < until:  # trimming keeps making room
        disks.fill(filler, spare_bytes)
        time.sleep(REFILL_S)
    filler.unlink()


def empty_disk(strike: Strike) -> None:
    _restart(strike, strike.seconds, lambda: disks.wipe(strike.rig.folder.data(strike.victim)))


def corrupt_disk(strike: Strike) -> None:
    _restart(
        strike,
        strike.seconds,
        lambda: disks.corrupt(strike.rig.folder.data(strike.victim), strike.rng),
    )


def old_disk(strike: Strike) -> None:
    """The victim returns with a copy of its disk, made in this fault or in an earlier one."""
    disk = strike.rig.folder.data(strike.victim)
    backup = strike.rig.folder.path / "backups" / strike.victim
    if strike.rng.random() < 0.5 and backup.exists():
        disks.wipe(backup)
    if not any(backup.glob("*")):
        _freeze(strike.rig.processes(strike.victim), lambda: disks.copy(disk, backup))
    time.sleep(strike.seconds)

    def restore() -> None:
        disks.wipe(disk)
        disks.copy(backup, disk)

    _restart(strike, 0, restore)


def _restart(strike: Strike, down_s: float, meanwhile: Callable[[], None]) -> None:
    strike.rig.kill([strike.victim])
    meanwhile()
    time.sleep(down_s)
    strike.rig.start([strike.victim])


def _one_program(strike: Strike) -> list[psutil.Process]:
    programs = strike.rig.processes(strike.victim)[1:]
    return strike.rng.sample(programs, min(1, len(programs)))


def _freeze(targets: list[psutil.Process], meanwhile: Callable[[], None]) -> None:
    send_signal(targets, signal.SIGSTOP)
    meanwhile()
    send_signal(targets, signal.SIGCONT)


def _other_workers(strike: Strike) -> list[str]:
    return [node for node in strike.rig.config.shape.assignments() if node != strike.victim]


def _first_replica(strike: Strike) -> list[str]:
    workers = [each.worker for each in strike.rig.status().nodes if each.worker]
    return [each.node for each in workers if each.assignment and each.assignment.replica == 0]


def _degrade(strike: Strike, delay_s: float, loss: float, way: Way) -> None:
    _harm(strike, strike.bystanders, delay_s, lambda _: strike.rng.random() < loss, way)


def _harm(
    strike: Strike,
    others: list[str],
    delay_s: float,
    is_lost: Callable[[bytes], bool],
    way: Way = Way.BOTH,
) -> None:
    network = strike.rig.network
    assert network is not None
    with network.harmed(strike.victim, others, delay_s, is_lost, way):
        time.sleep(strike.seconds)


def _split(strike: Strike, one_side: list[str], other_side: list[str]) -> None:
    _cut(strike, [(one_side, other_side), (other_side, one_side)])


def _cut(strike: Strike, directions: list[tuple[list[str], list[str]]], protocol: str = "") -> None:
    network = strike.rig.network
    assert network is not None
    for senders, receivers in directions:
        network.cut(senders, receivers, protocol)
    time.sleep(strike.seconds)
    network.heal()

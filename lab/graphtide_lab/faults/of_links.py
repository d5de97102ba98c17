"""Faults of links: they are cut, slow, lossy or thin, or alter what they carry."""

import contextlib
import random
import struct
import time
from collections.abc import Iterator
from socket import IPPROTO_TCP, IPPROTO_UDP
from typing import NamedTuple

from graphtide_lab.faults.cluster import Cluster, Node, fault
from graphtide_lab.faults.network import Link, Network, Way, between
from graphtide_lab.runners.chaos.stage import Failed

DELAY_S = 0.3  # each way
LOSS = 0.2  # each way
LARGEST_PACKET_BYTES = 1280
MARK = struct.pack("<I", 0x3FC04020) * 4  # four float32 of about 1.5, of which one becomes 2.5
_PROTOCOL_BYTE = 9  # of an IPv4 header


class Harm(NamedTuple):
    delay_s: float = 0
    loss: float = 0
    protocol: int = 0  # only packets of this one are lost, if it is given
    over_bytes: int = 0  # only larger ones are lost or altered
    bytes_per_s: float = 0  # TCP beyond this is dropped, if it is given
    burst_bytes: int = 65536
    garbled: float = 0  # the share of TCP's packets that are altered unnoticed
    is_aimed: bool = False  # only `MARK` is altered, wherever it is


HARMS = {
    "cut": Harm(loss=1),
    "light": Harm(loss=0.03),
    "loss": Harm(loss=LOSS),
    "heavy": Harm(loss=0.6),
    "near": Harm(delay_s=0.07),
    "delay": Harm(delay_s=DELAY_S),
    "long": Harm(delay_s=0.6),  # a round trip then outlasts every wait of 1 s
    "far": Harm(delay_s=1.5),
    "big": Harm(loss=1, over_bytes=1500),  # as when a path's MTU is too small
    "large": Harm(loss=1, over_bytes=LARGEST_PACKET_BYTES),
    "tcp": Harm(loss=1, protocol=IPPROTO_TCP),
    "udp": Harm(loss=1, protocol=IPPROTO_UDP),
    "tcp-loss": Harm(loss=LOSS, protocol=IPPROTO_TCP),
    "narrow": Harm(bytes_per_s=50_000),
    "thin": Harm(bytes_per_s=50_000, burst_bytes=50_000),
}


@fault
def harm(cluster: Cluster, node: Node, how: str, way: str, ends: str = "") -> None:
    """A node's links, for 4 to 9 s. `way` is sent, received, both or any.

    `ends` is the beginning of the other hosts' names, or half, some, peers or one-log.
    """
    with harmed(cluster.network, _links(cluster, node, way, ends), HARMS[how]):
        cluster.watch(random.choice([4, 6, 9]))


@fault
def harm_gray(
    cluster: Cluster, node: Node, how: str, way: str, ends: str = "", seconds: float | None = None
) -> None:
    """As `harm`, for 12 s, and the links need not be in use."""
    with harmed(cluster.network, _links(cluster, node, way, ends), HARMS[how], must_be_used=False):
        cluster.watch(12, seconds)


@fault
def harm_long(cluster: Cluster, node: Node, how: str, way: str, ends: str = "") -> None:
    """Long enough for a spare to take over, which should take about 10 s."""
    with harmed(cluster.network, _links(cluster, node, way, ends), HARMS[how]):
        cluster.watch(25)


@fault
def harm_flapping(cluster: Cluster, node: Node) -> None:
    for _ in range(8):
        with harmed(cluster.network, _links(cluster, node, "both", ""), HARMS["cut"]):
            time.sleep(random.uniform(0.3, 1.2))
        time.sleep(random.uniform(0.1, 0.8))


@fault
def maroon(cluster: Cluster, node: Node) -> None:
    """Leave the clients with one log node and the first replica, and cut off all else."""
    some = [*cluster.client_hosts, node["name"], *cluster.first_replica()]
    with harmed(cluster.network, between(some, cluster.network.hosts), HARMS["cut"]):
        cluster.watch(7)


@fault
def island(cluster: Cluster, node: Node, seconds: float = 7) -> None:
    """Some clients, and a worker or a whole replica, are left with a leader that is deposed."""
    replica = cluster.first_replica()
    castaways = random.choice([replica, random.sample(replica, min(1, len(replica)))])
    some = [node["name"], cluster.client_hosts[0], *castaways]
    with harmed(cluster.network, between(some, cluster.network.hosts), HARMS["cut"]):
        time.sleep(seconds)


@fault
def strand(cluster: Cluster, node: Node, seconds: float = 12) -> None:
    """A relay and one replica are cut off from the other nodes, and clients still reach them."""
    links = between([node["name"], *cluster.first_replica()], cluster.scenario.nodes)
    with harmed(cluster.network, links, HARMS["cut"]):
        time.sleep(seconds)


@fault
def depose(cluster: Cluster, node: Node) -> None:
    """Only the clients reach this worker, until a spare has long had its assignment."""
    with harmed(cluster.network, between([node["name"]], cluster.scenario.nodes), HARMS["cut"]):
        cluster.watch(14)


@fault
def garble_links(cluster: Cluster, route: str) -> None:
    """On `FROM>TO`, one large packet in 30 is altered. Between log nodes, on only one link."""
    (sources, targets), hosts = route.split(">"), cluster.network.hosts
    links = [
        (a, b) for a in hosts for b in hosts if a.startswith(sources) and b.startswith(targets)
    ]
    if sources == targets:
        leader = cluster.choose("order")["name"]
        links = [random.choice([(a, b) for a, b in links if a == leader != b])]
    with harmed(cluster.network, links, Harm(over_bytes=1500, garbled=1 / 30)):
        cluster.watch(12)


@contextlib.contextmanager
def harmed(
    network: Network, links: list[Link], harm: Harm, must_be_used: bool = True
) -> Iterator[None]:
    count, credit, paid = 0, 0.0, 0.0

    def alter(packet: bytes) -> bytes | None:
        nonlocal count, credit, paid
        if packet[0] >> 4 != 4:  # the tunnel's own IPv6
            return None
        count, protocol = count + 1, packet[_PROTOCOL_BYTE]
        if harm.bytes_per_s and protocol == IPPROTO_TCP:  # a policer, which does not queue
            now = time.monotonic()
            credit, paid = min(harm.burst_bytes, credit + (now - paid) * harm.bytes_per_s), now
            if credit < len(packet):
                return None
            credit -= len(packet)
        if len(packet) <= harm.over_bytes or harm.protocol not in (0, protocol):
            return packet
        if protocol == IPPROTO_TCP and random.random() < harm.garbled:
            if harm.is_aimed:
                return packet.replace(MARK, _swapped(MARK, 0))
            return _swapped(packet, random.randrange(len(packet) // 2, len(packet) - 4))
        return None if random.random() < harm.loss else packet

    with network.diverted(links, harm.delay_s, alter):
        yield
    if must_be_used and not count:
        raise Failed(f"no packet used {links}, so this was no fault")


def _links(cluster: Cluster, node: Node, way: str, ends: str) -> list[Link]:
    others = [host for host in cluster.network.hosts if host != node["name"]]
    nodes = [host for host in others if host not in cluster.client_hosts]
    chosen = {
        "half": [
            *cluster.client_hosts,
            *random.sample(nodes, len(others) // 2 if ends == "half" else 0),
        ],
        "some": random.sample(others, len(others) // 2),
        "peers": [host for host in nodes if host.startswith(("worker", "spare"))],
        "one-log": [random.choice([host for host in nodes if host.startswith("log")])],
    }.get(ends, [host for host in others if host.startswith(ends)])
    ways = [Way.SENT, Way.RECEIVED, Way.BOTH] if way == "any" else [Way[way.upper()]]
    return between([node["name"]], chosen, random.choice(ways))


def _swapped(packet: bytes, at: int) -> bytes:
    """With two words swapped, which TCP's checksum cannot see."""
    return packet[:at] + packet[at + 2 : at + 4] + packet[at : at + 2] + packet[at + 4 :]

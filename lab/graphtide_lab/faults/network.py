"""A private network with one namespace for each host, in which any link can be cut or slowed.

This process's own namespace is the router, so it must be a sandbox's (see `sandbox`), which also
takes everything made here with it. A cut drops packets silently, and the router is never cut off.
"""

import fcntl
import os
import select
import struct
import subprocess
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from enum import Flag
from functools import partial
from pathlib import Path

from graphtide.cluster.config import Placement
from graphtide_lab.faults import sandbox
from graphtide_lab.faults.background import in_background

Link = tuple[str, str]  # from one host to another, in that direction only
Alter = Callable[[bytes], bytes | None]  # gives the packet to pass on, if any

SUBNET = "10.213"

_TUNSETIFF = 0x400454CA
_TUN_NO_HEADER = 0x1001  # IFF_TUN | IFF_NO_PI
_IDLE_S = 0.1
_NOBODY = "02:00:00:00:00:01"


class Way(Flag):
    """Which of a host's packets."""

    SENT = 1
    RECEIVED = 2
    BOTH = SENT | RECEIVED


class Network:
    """Hosts, each on a link of its own to the router."""

    def __init__(self, names: list[str], mtu: int = 1500) -> None:
        self.hosts, self._mtu = names, mtu
        self._subnets = {name: f"{SUBNET}.{index}" for index, name in enumerate(names)}
        self._cuts: list[str] = []
        sandbox.enter()
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)  # for the names
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for name, subnet in self._subnets.items():
            _attach(name, subnet, mtu)

    def placement(self, name: str) -> Placement:
        return Placement(f"{self._subnets[name]}.2", ("nsenter", f"--net=/run/netns/{name}"))

    def cut(self, senders: Iterable[str], receivers: list[str], protocol: str = "") -> None:
        """Lose whatever any of the senders sends to any of the receivers, or one protocol of it."""
        only = f"ipproto {protocol}" if protocol else ""
        rules = [
            f"iif {sender} to {self.placement(receiver).host} {only} blackhole"
            for sender in senders
            for receiver in receivers
        ]
        _ip([f"rule add {rule}" for rule in rules])
        self._cuts += rules

    def heal(self) -> None:
        _ip([f"rule del {rule}" for rule in self._cuts])
        self._cuts = []

    @contextmanager
    def unplugged(self, name: str) -> Iterator[None]:
        """Lose all that a host sends and receives, even the router's packets."""
        ends: list[tuple[str, tuple[str, ...]]] = [(f"{self._subnets[name]}.2 dev {name}", ())]
        ends.append((f"{self._subnets[name]}.1 dev uplink", ("-netns", name)))
        for neighbour, options in ends:
            _ip([f"neighbour replace {neighbour} lladdr {_NOBODY}"], *options)
        try:
            yield
        finally:
            for neighbour, options in ends:
                _ip([f"neighbour del {neighbour}"], *options)

    def degraded(
        self, name: str, delay_s: float, is_lost: Callable[[], bool], way: Way = Way.BOTH
    ) -> AbstractContextManager[None]:
        """Delay or lose the packets that a host sends, those that it receives, or both."""
        return self.harmed(name, self._subnets.keys() - {name}, delay_s, lambda _: is_lost(), way)

    def harmed(
        self,
        name: str,
        others: Collection[str],
        delay_s: float,
        is_lost: Callable[[bytes], bool],
        way: Way = Way.BOTH,
    ) -> AbstractContextManager[None]:
        """As `degraded`, on the links to `others` alone, and with each packet in view."""
        links = between([name], others, way)
        return self.diverted(links, delay_s, lambda packet: None if is_lost(packet) else packet)

    @contextmanager
    def diverted(self, links: list[Link], delay_s: float, alter: Alter) -> Iterator[None]:
        """Not every kernel has netem, so the packets take a detour through this process."""
        with open("/dev/net/tun", "r+b", buffering=0) as tunnel:  # noqa: PTH123
            fcntl.ioctl(tunnel, _TUNSETIFF, struct.pack("16sH22x", b"detour", _TUN_NO_HEADER))
            for device in "all", "detour":
                Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
            rules = [f"iif {one} to {self.placement(other).host} table 1" for one, other in links]
            _ip([f"link set detour mtu {self._mtu} txqueuelen 20000 up"])
            _ip(["route add default dev detour table 1"])
            with in_background(partial(_forward, tunnel.fileno(), delay_s, alter)):
                _ip([f"rule add {rule}" for rule in rules])
                try:
                    yield
                finally:
                    _ip([f"rule del {rule}" for rule in rules])
                time.sleep(delay_s)


def between(some: list[str], others: Collection[str], way: Way = Way.BOTH) -> list[Link]:
    """The links for what `some` send to the others, what they receive from them, or both."""
    pairs = [(one, other) for one in some for other in others if other not in some]
    return pairs * (Way.SENT in way) + [(b, a) for a, b in pairs] * (Way.RECEIVED in way)


def _forward(tunnel: int, delay_s: float, alter: Alter, over: threading.Event) -> None:
    held: deque[tuple[float, bytes]] = deque()
    while not over.is_set():
        wait_s = held[0][0] - time.monotonic() if held else _IDLE_S
        if wait_s <= 0:
            os.write(tunnel, held.popleft()[1])
        elif select.select([tunnel], [], [], wait_s)[0]:  # `poll` would round the delay up
            packet = alter(os.read(tunnel, 1 << 16))
            if packet is not None:
                held.append((time.monotonic() + delay_s, packet))


def _attach(name: str, subnet: str, mtu: int) -> None:
    _ip(
        [
            f"netns add {name}",
            f"link add name {name} type veth peer name uplink netns {name}",
            f"address add {subnet}.1/24 dev {name}",
            f"link set dev {name} mtu {mtu} up",
        ]
    )
    inside = [
        "link set dev lo up",
        f"address add {subnet}.2/24 dev uplink",
        f"link set dev uplink mtu {mtu} up",
        f"route add default via {subnet}.1",
    ]
    _ip(inside, "-netns", name)


def _ip(commands: list[str], *options: str) -> None:
    subprocess.run(
        ["ip", *options, "-batch", "-"], input="\n".join(commands), text=True, check=True
    )

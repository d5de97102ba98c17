"""The faults. Each is undone when its function returns."""

import itertools
import random
import shutil
import signal
import time
from collections.abc import Iterator

from checks.promises.fleet import LOGS, Fleet, GaveUp, replicas

PROGRAMS = {"sequencer": "node.sequencer", "store": "node.store", "proxy": "node.proxy"}
PROGRAMS |= {"server": "nats-server", "worker": "node.worker"}

Card = tuple[str, str]  # a method of `Faults`, and its target
_OF_A_NODE = "kill", "pause", "cut", "wipe", "restart", "mute", "rewind"
OF_THE_LOG = [(kind, target) for kind in _OF_A_NODE for target in ("leader", "sequencer")]
OF_THE_LOG += [("crash", program) for program in ("sequencer", "store", "server", "proxy")]
OF_THE_LOG += [("hang", program) for program in ("sequencer", "store", "server")]
OF_THE_LOG += [("part", "leader")]
OF_OTHERS = [(kind, "worker") for kind in (*_OF_A_NODE, "strand", "crash")]
OF_OTHERS += [(kind, role) for kind in ("kill", "pause", "cut") for role in ("gateway", "relay")]
OF_SEVERAL = [("maroon", "sequencer"), ("kill", "everything"), ("kill", "log+worker")]
OF_SEVERAL += [("wipe", "workers"), ("nothing", "log")]


class Faults:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self._fleet, self._machines, self._random = fleet, fleet.machines, random.Random(seed)

    def deck(self, cards: list[Card], is_endless: bool = True) -> Iterator[tuple[str, str, bool]]:
        """The cards shuffled, once or again and again, and whether each fault falls in a burst."""
        for _ in itertools.count() if is_endless else [0]:
            for kind, target in self._random.sample(cards, len(cards)):
                if target != "relay" or self._fleet.relays:
                    yield kind, target, kind == "nothing" or self._random.random() < 0.35

    def inflict(self, kind: str, target: str) -> None:
        self._status, self._seconds = (
            self._fleet.last_status,
            self._random.choice([0.5, 3, 3, 6, 9]),
        )
        nodes = self._nodes(target)
        self._fleet.note("fault", f"{kind} {target}: {' '.join(nodes)}")
        if kind in ("crash", "hang"):
            getattr(self, kind)(*nodes, PROGRAMS[target])
        else:
            getattr(self, kind)(*nodes)

    def _nodes(self, target: str) -> list[str]:
        fleet, choose = self._fleet, self._random.choice
        if target == "log+worker":
            return self._nodes("leader") + self._nodes("worker")
        if target == "worker":
            return [
                choose(sorted(itertools.chain(*replicas(self._status).values())) or fleet.workers)
            ]
        if target in ("leader", "sequencer", "server"):
            role = "sequencer" if target == "sequencer" else "order"
            leaders = [node["name"] for node in self._status["nodes"] if role in node["leads"]]
            return [choose(leaders or LOGS)]
        if target in ("workers", "everything"):
            return fleet.workers if target == "workers" else fleet.nodes
        return [choose({"gateway": ["gateway-0"], "relay": fleet.relays}.get(target, LOGS))]

    def nothing(self, _: str) -> None:
        time.sleep(8)

    def kill(self, *nodes: str) -> None:
        self._fleet.kill(*nodes)
        self._start_later(*nodes)

    def restart(self, node: str) -> None:
        (process := self._fleet.running.pop(node)).terminate()
        process.wait(90)
        self._start_later(node)

    def wipe(self, *nodes: str) -> None:
        self._fleet.kill(*nodes)
        for node in nodes:
            shutil.rmtree(self._fleet.disk(node))
        self._start_later(*nodes)

    def rewind(self, node: str) -> None:
        """It comes back with the disk that it had some seconds before it died."""
        disk, old = self._fleet.disk(node), self._fleet.disk("old")
        self._machines.signal(node, signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(
            disk, old, ignore=lambda at, names: [n for n in names if (disk / at / n).is_socket()]
        )
        self._machines.signal(node, signal.SIGCONT)
        time.sleep(5)
        self._fleet.kill(node)
        shutil.rmtree(disk)
        old.rename(disk)
        self._start_later(node)

    def pause(self, node: str, program: str = "") -> None:
        self._signal(node, signal.SIGSTOP, program)
        time.sleep(self._seconds)
        self._machines.signal(node, signal.SIGCONT, program)

    hang = pause

    def crash(self, node: str, program: str) -> None:
        """Of one program, which its node must restart."""
        self._signal(node, signal.SIGKILL, program)
        time.sleep(2)

    def cut(self, *nodes: str) -> None:
        links = self._links_from(nodes)
        self._cut([*links, *((other, one) for one, other in links)])

    def mute(self, node: str) -> None:
        self._cut(self._links_from([node]))

    def part(self, node: str) -> None:
        """From one other log node."""
        other = self._random.choice([each for each in LOGS if each != node])
        self._cut([(node, other), (other, node)])

    def strand(self, node: str) -> None:
        """A worker reaches all but the log."""
        self._seconds += 3
        self._cut([link for log in LOGS for link in ((node, log), (log, node))])

    def maroon(self, node: str) -> None:
        """With a whole replica, a relay, and half of the clients."""
        self._seconds += 3
        replica = self._random.choice(sorted(replicas(self._status).values()))
        self.cut(node, *replica, *self._fleet.relays[:1], "clients-1")

    def _signal(self, node: str, number: int, program: str) -> None:
        """A node that has just started may not have the program yet."""
        deadline = time.monotonic() + 60
        while not self._machines.signal(node, number, program):
            if time.monotonic() > deadline:
                raise GaveUp(f"{node} has no process {program!r}")
            time.sleep(0.2)

    def _links_from(self, nodes: object) -> list[tuple[str, str]]:
        return [
            (one, other)
            for one in nodes
            for other in self._machines.addresses
            if other not in nodes
        ]

    def _cut(self, links: list[tuple[str, str]]) -> None:
        with self._machines.cut(links):
            time.sleep(self._seconds)

    def _start_later(self, *nodes: str) -> None:
        time.sleep(self._seconds)
        for node in nodes:
            self._fleet.start(node)

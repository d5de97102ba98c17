"""A worker's watch on itself: it measures, asks a few others, and acts on the `diagnosis`.

While its replica keeps up, it sends nothing. Otherwise it asks about a dozen workers at most, only
if it has symptoms of its own, and ever more rarely while they say that it is not to blame.
"""

import asyncio
import logging
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple, NoReturn, TypeVar

from msgspec.structs import replace

from graphtide.log.connection import Log
from graphtide.metadata.membership import Assignment, Member
from graphtide.metadata.worker_faults import Fault, LinkTrouble
from graphtide.node.exchange.rendezvous import Rendezvous
from graphtide.node.worker.assignments.ownership import Ownership
from graphtide.node.worker.epochs import Epochs
from graphtide.node.worker.stragglers import links, messages
from graphtide.node.worker.stragglers.diagnosis import (
    HELD_UP_LAG_S,
    WORKERS_PER_EXTRA_S,
    FaultTracker,
    Vitals,
    cpu_fault,
    diagnose,
    has_symptoms,
)
from graphtide.node.worker.stragglers.usage import UsageMeter
from graphtide.protocol.access import Address

LOOK_EVERY_S = 1.0
WITNESSES = 5
SPARES_LIFE_S = 10.0
PEER_PROBES = 2
OUTSIDER_PROBES = 12  # of each: they must show a loss of a tenth of all packets

_LOG = ""  # in place of a host

T = TypeVar("T")

logger = logging.getLogger(__name__)


def even_sample(items: Sequence[T], count: int = WITNESSES) -> list[T]:
    """At most `count`, evenly spaced, since neighbours are likely to share a rack."""
    count = min(count, len(items))
    return [items[place * len(items) // count] for place in range(count)]


def one_for_each_host(members: Iterable[Member], but: str) -> list[Member]:
    return list({each.host: each for each in members if each.host != but}.values())


def some_of(replica: int, members: Mapping[tuple[int, int], Member], but: str) -> list[Member]:
    """A few of that replica's workers, each on another machine, and none on the host `but`."""
    workers = (each for key, each in sorted(members.items()) if key[0] == replica)
    return even_sample(one_for_each_host(workers, but))


def _answers_of(members: Iterable[Member], heard: Mapping[str, Vitals]) -> list[Vitals]:
    return [heard[each.node] for each in members if each.node in heard]


class _Others(NamedTuple):
    """The other workers, as one of them sees them."""

    peers: dict[int, Member]  # by partition, from the next on, so that each has its own witnesses
    outsiders: list[Member]  # of other replicas

    @classmethod
    def of(cls, own: Assignment, members: Mapping[tuple[int, int], Member]) -> "_Others":
        keys = sorted(members.keys() - {own.key}, key=lambda key: (key[1] < own.partition, key))
        return cls(
            {key[1]: members[key] for key in keys if key[0] == own.replica},
            [members[key] for key in keys if key[0] != own.replica],
        )


class StragglerWatch:
    """Keep `run` running."""

    def __init__(
        self,
        log: Log,
        ownership: Ownership,
        epochs: Epochs,
        rendezvous: Rendezvous,
        meter: UsageMeter,
        workers: int,
        token: str,
        has_retired: Callable[[int], bool] = lambda _: False,
    ) -> None:
        self.verdict = FaultTracker(workers, time.monotonic())
        self._log = log
        self._ownership = ownership
        self._epochs = epochs
        self._rendezvous = rendezvous
        self._meter = meter
        self._has_retired = has_retired
        self._probe = partial(links.probe, token=token)
        self._own = ownership.member
        self._members: Mapping[tuple[int, int], Member] = {}
        self._others = _Others({}, [])
        self._links = links.LinkWatch()
        self._log_links = links.LogLinkWatch()
        self._losses = messages.ReportedLosses()
        self._lossy_hosts: set[str] = set()  # by its own counts, so that no report comes back
        self._vitals = Vitals(node=self._own.node, is_recovering=True)
        self._spares: list[Address] = []
        self._spares_asked_s = 0.0
        self._longest_pause_s = workers // WORKERS_PER_EXTRA_S
        self._pause_s = self._paused_until_s = 0.0

    async def run(self) -> NoReturn:
        looked_s = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._meter.run())
            with (
                messages.answering_with_vitals(self._log, self._own.node, lambda: self._vitals),
                self._losses.listening(self._log, self._own.node),
            ):
                while True:
                    await asyncio.sleep(max(0.0, looked_s + LOOK_EVERY_S - time.monotonic()))
                    looked_s = time.monotonic()
                    await self._look()

    async def _look(self) -> None:
        self._follow_members()
        vitals = replace(self._meter.vitals(self._own.node), epoch=self._epochs.joined)
        may_probe = vitals.lag_s > HELD_UP_LAG_S and not vitals.is_starved  # it would time out
        found = await self._examine_links(may_probe)
        bad = {host: trouble for host, trouble in found.items() if trouble}
        commonest = Counter(bad.values()).most_common(1)[0][0] if bad else None
        vitals = replace(vitals, links=len(found), bad_links=len(bad), link_trouble=commonest)
        vitals = replace(vitals, log_trouble=found[_LOG])
        self._vitals = vitals
        fault, named = await self._diagnose_sparingly(bad), self.verdict.fault
        self.verdict.note(fault, vitals.lag_s, time.monotonic())
        if self.verdict.fault and not named:
            cause = self.verdict.fault.describe(self._own.node)
            logger.warning("the replica is held up by %s: %s", cause, vitals)
        if fault and self.verdict.wants_replacing:
            messages.request_replacement(self._log, self._own.incarnation, fault)

    def _follow_members(self) -> None:
        """Those of retired replicas stay listed until another joins, and would never answer."""
        listed, assignment = self._ownership.members, self._ownership.assignment
        members = {key: each for key, each in listed.items() if not self._has_retired(key[0])}
        if members == self._members:
            return
        for key, member in members.items():
            if (
                member.replaced_for
                and key[0] == assignment.replica
                and member != self._members.get(key)
            ):
                self.verdict.note_takeover(member.replaced_for, time.monotonic())
        self._members, self._others = members, _Others.of(assignment, members)

    async def _examine_links(self, may_probe: bool) -> dict[str, LinkTrouble | None]:
        """By host. With fewer than three machines, it takes outsiders to tell the ends apart."""
        peers = self._others.peers
        hosts: dict[links.Socket, str] = {
            connection: peers[peer].host
            for peer, connection in self._epochs.connections.items()
            if connection.family != socket.AF_UNIX and peer in peers
        }
        found = self._links.troubles(hosts, time.monotonic())
        self._lossy_hosts = {host for host, trouble in found.items() if trouble == "lossy"}
        for host in self._losses.hosts() & found.keys():
            found[host] = found[host] or "lossy"
        found[_LOG] = self._log_links.trouble(self._log.sockets, time.monotonic())
        if may_probe:
            missing = self._elsewhere(filter(None, map(peers.get, self._rendezvous.missing)))
            addresses = [each.exchange_address for each in missing]
            probes = [self._probe(addresses, PEER_PROBES)] if missing else []
            if (missing or any(found.values())) and len(self._elsewhere(peers.values())) < 2:
                probes.append(self._probe_outsiders())
            for probed in await asyncio.gather(*probes):
                found |= probed
        return found

    async def _probe_outsiders(self) -> dict[str, LinkTrouble | None]:
        """Spares, and the workers of other replicas."""
        if time.monotonic() - self._spares_asked_s > SPARES_LIFE_S:
            self._spares_asked_s = time.monotonic()
            self._spares = await messages.addresses_of_spares(self._log)
        peers, outsiders = self._others
        ports = dict([*self._spares, *(each.exchange_address for each in outsiders)])
        hosts = sorted(ports.keys() - {each.host for each in [self._own, *peers.values()]})
        return await self._probe(((h, ports[h]) for h in even_sample(hosts)), OUTSIDER_PROBES)

    async def _diagnose_sparingly(self, bad: dict[str, LinkTrouble]) -> Fault | None:
        """In an overload all workers have symptoms, and the log has no time for their questions."""
        if time.monotonic() < self._paused_until_s:
            return None
        if not has_symptoms(self._vitals):
            self._pause_s = 0.0
            return None
        fault = await self._diagnose(bad)
        is_suspect = fault or self.verdict.fault
        self._pause_s = 0.0 if is_suspect else min(2 * self._pause_s + 1, self._longest_pause_s)
        self._paused_until_s = time.monotonic() + self._pause_s
        return fault

    async def _diagnose(self, bad: dict[str, LinkTrouble]) -> Fault | None:
        (peers, outsiders), witnesses = self._others, self._witnesses()
        is_spread = self._elsewhere(peers.values())
        linked = filter(None, map(peers.get, self._epochs.peers)) if is_spread else outsiders
        far_ends = self._elsewhere(each for each in linked if each.host in bad)
        for each in far_ends:
            if each.host in self._lossy_hosts:
                messages.report_loss(self._log, each.node, self._own.host)
        asked = far_ends, witnesses
        heard = await messages.gather_vitals(self._log, (m.node for some in asked for m in some))
        if witnesses and not _answers_of(witnesses, heard):
            return cpu_fault(self._vitals, [])  # it may be too slow to hear them
        return diagnose(self._vitals, *(_answers_of(some, heard) for some in asked))

    def _witnesses(self) -> list[Member]:
        """Its own replica has the same work, so others are asked only if that is one worker."""
        peers, outsiders = self._others
        return self._elsewhere(peers.values()) or even_sample([*peers.values()] or outsiders)

    def _elsewhere(self, members: Iterable[Member]) -> list[Member]:
        """A few of them, each on another machine."""
        return even_sample(one_for_each_host(members, but=self._own.host))

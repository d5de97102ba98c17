"""Finding an assignment: the node's own, one that nobody has had, or one whose holder should give
way.

A holder gives way if it is silent, if its machine is broken, or if its machine is in two replicas.
The silent go first: a living holder still answers reads, and its replica is stale without them.
A spare tests its own fitness first. One that fails the test still replaces a silent holder, but
only after the other spares have had time to, and none has.

The decisions are in `rules`. Another's assignment, or one that nobody has had, is first reserved,
so that of many nodes that want it, those who lose the race need only choose again.

A machine keeps to one replica: for new assignments by a plan (`machine_plan`), and for takeovers by
the order of their reservations. It joins a second only as a last resort, when nobody else has come.
"""

import asyncio
import logging
import math
import random
import time
from collections import Counter
from collections.abc import Set
from contextlib import AbstractContextManager
from itertools import compress

import msgspec

from graphtide.log.connection import MOST_PATIENCE_S, Log
from graphtide.log.registry import Entry, Registry
from graphtide.log.rpc import answering, new_inbox, scatter_gather
from graphtide.metadata.membership import Assignment, Membership, read_membership, watch_membership
from graphtide.metadata.stores import FEW_WORKERS
from graphtide.metadata.topology import Topology, current_topology, read_topology
from graphtide.metadata.worker_faults import Fault
from graphtide.node.worker.assignments.machine_plan import is_plan_open, planned_replica
from graphtide.node.worker.assignments.rules import (
    ASSIGNMENTS_PER_HEARTBEAT,
    HEARTBEAT_S,
    MOST_SHARING_SPARES,
    Heartbeats,
    allowed_assignments,
    borrowed_assignments,
    misplaced_assignments,
    own_assignment,
    replicas_at,
)
from graphtide.node.worker.config import WorkerConfig
from graphtide.node.worker.stragglers.fitness import LogTrouble, would_do_well
from graphtide.node.worker.stragglers.links import is_out_of_reach
from graphtide.node.worker.stragglers.messages import (
    REQUEST_LIFE_S,
    ReplacementRequests,
    gather_vitals,
)
from graphtide.node.worker.stragglers.watch import even_sample
from graphtide.protocol.access import is_loopback
from graphtide.system.events import happens_within

RECONSIDER_S = 4.0  # in which another spare that has reserved the assignment can take it

_COUNTING_S = 3.0  # between two counts of the spares, by any of them
_MOST_PORTS_TRIED = 16  # at once
_RESERVATIONS_PREFIX = "reservations."
_TAKEOVERS_PREFIX = "takeovers."
_SPARES_SUBJECT = "workers.spares"

logger = logging.getLogger(__name__)


def answering_heartbeats(log: Log, node: str) -> AbstractContextManager[None]:
    """Show, for as long as the block runs, that `node` is alive and in touch with the log."""
    return answering(log, _roll_subject(node), node.encode)


async def find_assignment(
    registry: Registry, config: WorkerConfig, requests: ReplacementRequests | None = None
) -> tuple[Assignment, Membership]:
    """Stand by until there is an assignment to take. Returns it, and the membership judged by."""
    topology = await read_topology(registry)
    search = _Search(registry, config, topology, await read_membership(registry))
    if assignment := await search.free_assignment():
        return assignment, search.membership
    logger.info("standing by as a spare")
    requests = requests or ReplacementRequests()
    with (
        answering(registry.log, _SPARES_SUBJECT, lambda: msgspec.json.encode(config.replica)),
        requests.listening(registry.log),
        search.poller.listening(),
    ):
        async with asyncio.TaskGroup() as tasks:
            duties = search.follow(), search.log_trouble.watch(registry.log), search.test_itself()
            running = list(
                map(tasks.create_task, (*duties, search.try_ports(), search.count_spares()))
            )
            while not (
                assignment := await search.abandoned_assignment()
                or await search.free_assignment()
                or await search.badly_held_assignment(requests)
            ):
                continue
            for task in running:
                task.cancel()
    return assignment, search.membership


class _Search:
    """Call the ways of finding an assignment by turns.

    Each judges by `membership` as it leaves it.
    """

    def __init__(
        self, registry: Registry, config: WorkerConfig, topology: Topology, membership: Membership
    ) -> None:
        self.membership = self._newest = membership
        self.poller = HeartbeatPoller(registry.log)
        self.log_trouble = LogTrouble()
        self._registry = registry
        self._config = config
        self._topology = topology
        self._heartbeats = Heartbeats([], config.lost_nodes)
        self._reservations: dict[str, Entry] = {}
        self._waited_for: dict[Assignment, Entry] = {}  # other spares' takeovers
        self._planned: dict[int, int | None] = {}  # this machine's replica, by the first new one
        self._joining: set[int] = set()  # where its other spares were found to be taking over
        self._declined_s = -math.inf
        self._spares = 1  # that would take what this one would
        self._has_called = asyncio.Event()
        self._fit_for: set[int] = set()  # replicas with silent holders, in which it would do well

    async def follow(self) -> None:
        async for membership in watch_membership(self._registry):
            if membership.revision > self._newest.revision:
                self._newest = membership

    async def test_itself(self) -> None:
        """It does so while the calls are counted, so that a sound spare loses no time."""
        while True:
            await self._has_called.wait()
            self._has_called.clear()
            held = replicas_at(self._config.host, self._topology.assignments(), self.membership)
            doubtful = {each.replica: each for each in self._heartbeats.doubtful_assignments()}
            self._fit_for &= doubtful.keys()
            for replica in doubtful.keys() - self._fit_for:
                if self._suits(doubtful[replica], held) and await self._is_fit(doubtful[replica]):
                    self._fit_for.add(replica)

    async def try_ports(self) -> None:
        """Silence on a second path, which does not lead through the log, is evidence of a loss."""
        while True:
            await asyncio.sleep(HEARTBEAT_S / 2)
            if self._heartbeats.gives_extra_calls:
                doubtful = self._heartbeats.doubtful_assignments()[:_MOST_PORTS_TRIED]
                are_gone = await asyncio.gather(*map(self._is_out_of_reach, doubtful))
                self._heartbeats.note_ports(list(compress(doubtful, are_gone)))

    async def count_spares(self) -> None:
        """Or the calls of a few would be most of a large fleet's messages."""
        while True:
            await asyncio.sleep(_COUNTING_S * self._spares)
            if len(self._heartbeats.assignments) * MOST_SHARING_SPARES > ASSIGNMENTS_PER_HEARTBEAT:
                counts = await _replicas_of_spares(self._registry.log)
                self._spares = max(1, sum(counts[each] for each in {None, self._config.replica}))

    async def _is_out_of_reach(self, assignment: Assignment) -> bool:
        holder = self.membership.members.get(assignment.key)
        return holder is not None and await is_out_of_reach(holder.exchange_address)

    async def _is_fit(self, assignment: Assignment) -> bool:
        """Dead peers are out of every spare's reach, so they are left out of the test."""
        silent = {each.key for each in [assignment, *self._heartbeats.silent_assignments()]}
        members = {key: m for key, m in self.membership.members.items() if key not in silent}
        log, config, living = self._registry.log, self._config, Membership(members, {})
        return await would_do_well(log, config, assignment, living, None, self.log_trouble)

    async def free_assignment(self) -> Assignment | None:
        """Waits for the log's majority, so no roll is called while that is out of reach."""
        config, self._topology = self._config, await current_topology(self._registry)
        self.membership, assignments = self._newest, self._topology.assignments()
        allowed = self._heartbeats.assignments = allowed_assignments(config, self._topology)
        if (
            assignment := own_assignment(config, self.membership)
        ) and assignment.key in assignments:
            return assignment
        if not self._takes_new_assignments:
            return None
        free = [Assignment(*key) for key in allowed if key not in self.membership.members]
        if free and (self._keeps_apart or self._leaves_out_slowest):
            replica = await self._planned_replica()
            free = [assignment for assignment in free if assignment.replica == replica]
        return await self._reserve(free)

    async def abandoned_assignment(self) -> Assignment | None:
        self._heartbeats.share_calls(self._spares, random.getrandbits(16))
        holders = [
            self.membership.members.get(assignment.key) for assignment in self._heartbeats.due()
        ]
        answered = await self.poller.poll([each.node for each in holders if each])
        if answered is None:
            return None
        abandoned = self._heartbeats.abandoned_assignments(self.membership, answered)
        self._has_called.set()
        neglected = self._heartbeats.neglected_assignments()
        wanted = [each for each in abandoned if each.replica in self._fit_for or each in neglected]
        assignment = await self._suitable_assignment(wanted) or await self._last_resort(neglected)
        if assignment:
            logger.warning(
                "taking over %s from %s", assignment, self.membership.members.get(assignment.key)
            )
        return assignment

    async def badly_held_assignment(self, requests: ReplacementRequests) -> Assignment | None:
        """A straggler's, or else one that is misplaced, if this spare would do well in it."""
        if time.monotonic() - self._declined_s < RECONSIDER_S:
            return None
        host, members = self._config.host, self.membership.members
        held = replicas_at(host, self._topology.assignments(), self.membership)
        allowed = {
            assignment
            for key in self._heartbeats.assignments
            if self._suits(assignment := Assignment(*key), held)
        }
        wanted = [
            assignment for assignment in allowed if requests.fault_of(members.get(assignment.key))
        ]
        if allowed.intersection(self._heartbeats.silent_assignments()).difference(wanted):
            return None
        if not wanted and self._keeps_apart and len(held) < 2:
            wanted = list(allowed.intersection(self._out_of_place()))
            wanted = [assignment for assignment in wanted if members[assignment.key].host != host]
        if not wanted:
            return None
        random.shuffle(wanted)  # so that spares seldom want the same
        assignment, fault = wanted[0], requests.fault_of(members[wanted[0].key])
        if await self._should_replace(assignment, fault, requests):
            alike = [
                each for each in wanted if members[each.key].host == members[assignment.key].host
            ]
            if taken := await self._suitable_assignment(alike):
                holder = members[taken.key].node
                reason = fault.describe(holder) if fault else f"{holder}, which is out of place"
                logger.warning("taking over %s from %s", taken, reason)
                return taken
        self._declined_s = time.monotonic()
        return None

    async def _should_replace(
        self, assignment: Assignment, fault: Fault | None, requests: ReplacementRequests
    ) -> bool:
        """Whether this spare would do well in a living holder's place, and the reason stands."""
        log, config, trouble = self._registry.log, self._config, self.log_trouble
        holder, began_s = self.membership.members[assignment.key], time.monotonic()
        if not await would_do_well(log, config, assignment, self.membership, fault, trouble):
            return False
        if fault is None:
            return await self._may_move(assignment.replica)
        if fault.cause == "cannot load":  # S3 may just have come back for all
            return requests.has_insisted(holder)
        was_quick = time.monotonic() - began_s <= REQUEST_LIFE_S  # else the fault may have passed
        return was_quick or requests.fault_of(holder) is not None

    def _out_of_place(self) -> list[Assignment]:
        misplaced = misplaced_assignments(self._topology, self.membership)
        if not self._takes_new_assignments:
            return misplaced
        return misplaced or borrowed_assignments(self._topology, self.membership)

    async def _may_move(self, replica: int) -> bool:
        """Whether readers can do without it for a while."""
        if self._topology.in_state("joining"):
            return await is_plan_open(self._registry, self._topology)
        return await self._are_others_fresh(replica)

    async def _are_others_fresh(self, replica: int) -> bool:
        """Whether every other replica has been fresh for a while, with its present members."""
        holders = {
            member.node: self.membership.epoch(each.number)
            for each in self._topology.serving
            if each.number != replica
            for partition in even_sample(range(each.workers))
            if (member := self.membership.members[each.number, partition])
        }
        answers = await gather_vitals(self._registry.log, holders)
        return len(answers) == len(holders) and all(
            each.epoch == holders[node] and each.is_fresh for node, each in answers.items()
        )

    @property
    def _takes_new_assignments(self) -> bool:
        return self._config.assignment is None and not self._config.is_spare

    @property
    def _keeps_apart(self) -> bool:
        """Whether there are several replicas, and can be several machines."""
        return len(self._topology.replicas) > 1 and not is_loopback(self._config.host)

    @property
    def _leaves_out_slowest(self) -> bool:
        return self._topology.newest[0].workers > FEW_WORKERS and not is_loopback(self._config.host)

    async def _planned_replica(self) -> int | None:
        if (first := self._topology.newest[0].number) not in self._planned:
            self._planned[first] = await planned_replica(
                self._registry, self._config, self._topology
            )
        return self._planned[first]

    async def _suitable_assignment(self, abandoned: list[Assignment]) -> Assignment | None:
        """Reserve one that puts this machine in no further replica."""
        if not abandoned:
            self._joining = set()
            return None
        held = replicas_at(self._config.host, self._topology.assignments(), self.membership)
        for assignment in abandoned:
            if not self._suits(assignment, held | self._joining):
                continue
            if not (reservation := await self._reserve_takeover(assignment)):
                continue
            if self._keeps_apart:
                self._joining = await self._replicas_joined_before(reservation)
            if self._suits(assignment, self._joining):
                return assignment
            await self._registry.compare_and_set(_takeover_key(assignment), b"", reservation)
        return None

    def _suits(self, assignment: Assignment, joined: Set[int]) -> bool:
        return not (self._keeps_apart and joined) or assignment.replica in joined

    async def _replicas_joined_before(self, revision: int) -> set[int]:
        """Reservations are read first, so a spare that is assigned meanwhile is seen either way."""
        takeovers = await self._registry.entries(_TAKEOVERS_PREFIX)
        membership, assignments = (
            await read_membership(self._registry),
            self._topology.assignments(),
        )
        joined = replicas_at(self._config.host, assignments, membership)
        for assignment in (Assignment(*key) for key in assignments):
            entry = takeovers.get(_takeover_key(assignment))
            ours = _holding(assignment, membership) + self._config.host.encode()
            if entry and entry.revision < revision and entry.value == ours:
                joined.add(assignment.replica)
        return joined

    async def _last_resort(self, neglected: list[Assignment]) -> Assignment | None:
        """A second replica on one machine is worth it only if that replica can be made whole."""
        if not neglected:
            return None
        spares = await _replicas_of_spares(self._registry.log)
        lacking = Counter(assignment.replica for assignment in neglected)
        for assignment in neglected:
            can_be_whole = spares[None] + spares[assignment.replica] >= lacking[assignment.replica]
            if can_be_whole and await self._reserve_takeover(assignment):
                return assignment
        return None

    async def _reserve_takeover(self, assignment: Assignment) -> int | None:
        """A spare that got there first is given as many calls as the holder was, and no more."""
        key, holding = _takeover_key(assignment), _holding(assignment, self.membership)
        entry = await self._registry.get(key)
        if entry and entry.value.startswith(holding) and entry != self._waited_for.get(assignment):
            self._waited_for[assignment] = entry
            self._heartbeats.count_afresh(assignment)
            return None
        ours, revision = holding + self._config.host.encode(), entry.revision if entry else 0
        return await self._registry.compare_and_set(key, ours, revision)

    async def _reserve(self, assignments: list[Assignment]) -> Assignment | None:
        keys = {
            f"{_RESERVATIONS_PREFIX}{assignment.replica}.{assignment.partition}": assignment
            for assignment in assignments
        }
        while unreserved := sorted(keys.keys() - self._reservations.keys()):
            key = random.choice(unreserved)
            if await self._registry.compare_and_set(key, self._config.node.encode(), 0):
                return keys[key]
            # Only that replica's news, or hundreds of losers would each read hundreds again.
            prefix = f"{_RESERVATIONS_PREFIX}{keys[key].replica}."
            known = {at: each for at, each in self._reservations.items() if at.startswith(prefix)}
            self._reservations |= await self._registry.entries(prefix, known)
        return None


def _takeover_key(assignment: Assignment) -> str:
    return f"{_TAKEOVERS_PREFIX}{assignment.replica}.{assignment.partition}"


def _holding(assignment: Assignment, membership: Membership) -> bytes:
    """How a reservation to take over from the present holder begins. The spare's host follows."""
    return b"%d " % membership.revisions.get(assignment.key, 0)


async def _replicas_of_spares(log: Log) -> Counter[int | None]:
    """How many spares keep to each replica, and under None how many will take any."""
    spares = Counter[int | None]()

    def take(answer: bytes) -> bool:
        spares[msgspec.json.decode(answer, type=int | None)] += 1
        return False

    await scatter_gather(log, [_SPARES_SUBJECT], take, HEARTBEAT_S)
    return spares


class HeartbeatPoller:
    """An answer that is late for one poll counts for the next: it is the log that was slow."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._inbox = new_inbox()
        self._answered: set[str] = set()

    def listening(self) -> AbstractContextManager[None]:
        return self._log.subscription(
            self._inbox, lambda answer: self._answered.add(answer.body.decode(errors="replace"))
        )

    async def poll(self, nodes: list[str]) -> set[str] | None:
        """Those that answer within `HEARTBEAT_S`, or None if this spare's own link has failed.

        The time runs from when the server has the calls, and all that it has by the end is waited
        for. Otherwise a spare with a slow network would take every holder for dead.
        """
        for node in nodes:
            self._log.publish(_roll_subject(node), b"", self._inbox)
        were_sent = await _round_trip(self._log)
        await asyncio.sleep(HEARTBEAT_S)
        if not (were_sent and await _round_trip(self._log)):
            return None
        answered, self._answered = self._answered, set()
        return answered


async def _round_trip(log: Log) -> bool:
    answered = asyncio.Event()
    log.ping(answered.set)
    return await happens_within(answered, MOST_PATIENCE_S)


def _roll_subject(node: str) -> str:
    return f"workers.roll.{node.encode().hex()}"

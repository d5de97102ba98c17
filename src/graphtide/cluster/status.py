"""What a cluster looks like from outside: what its nodes say of themselves, over the log.

Every question has a time limit and may go unanswered, since status matters most when nodes are
dead, paused or without a quorum.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence, Set
from typing import NamedTuple

import msgspec

from graphtide.cluster.settings import LOG_NAMES, ROUTE_OFFSET, log_addresses
from graphtide.log.connection import Log
from graphtide.log.health import HealthReport, gather_reports
from graphtide.log.registry import Registry
from graphtide.log.rollback import hearing_alarms
from graphtide.log.rpc import if_answered
from graphtide.log.sequencer_client import SequencerStatus, sequencer_status
from graphtide.log.stream_replicas import (
    STREAM_NAMES,
    LogNodes,
    StreamHealth,
    awaited_without_server,
    stream_health,
)
from graphtide.metadata.description import Description, read_description, require_upgraded
from graphtide.metadata.membership import Member, read_membership
from graphtide.metadata.shortages import Shortage, WriteCost, costliest_writes, shortages
from graphtide.metadata.skipped import read_skipped, skipped_warnings
from graphtide.metadata.storage import Stores
from graphtide.metadata.summary import (
    ModelState,
    ModelSummary,
    lapse_warnings,
    model_states,
    summarise_model,
)
from graphtide.metadata.topology import Layout, Topology, current_topology, read_topology
from graphtide.metadata.worker_status import (
    WorkerStatus,
    failing_sources,
    gather_status,
    replica_total,
    shared_machines,
    stragglers_of,
    warnings_of,
)
from graphtide.node.relay.status import RelayStatus, gather_relay_status
from graphtide.protocol.access import Access
from graphtide.protocol.times import time_text
from graphtide.protocol.tokens import Role, narrow
from graphtide.snapshots.copies import SnapshotStatus, survey_snapshots

ANSWER_TIMEOUT_S = 1.0


class NodeStatus(msgspec.Struct, kw_only=True):
    name: str
    roles: list[str]
    host: str = ""
    state: str = "unknown"  # running if it answered; paused or down, if its machine says so
    pids: list[int] = []
    dir: str = ""
    leads: list[str] = []  # names of streams, and "sequencer" if its sequencer is the active one
    problem: str | None = None  # what is wrong with it, though it may be running
    worker: WorkerStatus | None = None
    relays: list[RelayStatus] = []


class ClusterStatus(msgspec.Struct, kw_only=True):
    position: int  # the newest that any node reported; 0 if none answered
    amiss: str | None  # the first thing that the cluster lacks to serve, and to survive a fault
    warnings: list[str] = []  # as from `warnings_of`, and replicas in transition
    short: list[Shortage] = []
    costliest_writes: list[WriteCost] = []
    skipped: tuple[int, ...] = ()  # the positions of acknowledged batches that were not applied
    missed_removals: int = 0  # of edges that were not there, since the workers started
    too_old_edges: int = 0  # that were dropped as they were written; likewise
    expired_edges: int = 0  # likewise
    clock: str | None = None  # in ISO 8601, if the model has `keep`
    log_has_copies: bool  # three of every stream and of its snapshots: another log node may be lost
    shared_machines: list[str] = []  # hosts whose loss would stop several serving replicas
    model: ModelSummary | None = None
    models: list[ModelState] = []
    urls: list[str]
    gateway_url: str | None = None  # known only from a cluster's folder
    nodes: list[NodeStatus]
    sequencer: SequencerStatus | None
    streams: dict[str, StreamHealth | None]
    snapshots: list[SnapshotStatus | None]  # by partition

    @property
    def audit_failures(self) -> int:
        """Of the workers that answered, since each started."""
        return sum(node.worker.audit_failures for node in self.nodes if node.worker)


class Roster(NamedTuple):
    """What whoever started the nodes knows of them.

    The log knows only those that hold assignments.
    """

    assignments: Mapping[str, tuple[int, int] | None]  # each worker node's first; None for a spare
    excused: Set[str] = frozenset()  # nodes whose silence does not make the cluster unhealthy
    relays: Sequence[str] = ()  # names of relay nodes


NO_ROSTER = Roster({})


class Answers(msgspec.Struct):
    """What could be learned over the network."""

    description: Description | None = None
    topology: Topology | None = None
    members: dict[tuple[int, int], Member] = {}
    sequencer: SequencerStatus | None = None
    streams: dict[str, StreamHealth | None] = {}
    caught_up: set[str] = set()  # names of log nodes
    verified: set[str] = set()  # likewise
    health: HealthReport = HealthReport()
    alarm: str | None = None  # that the log has been rolled back
    workers: list[WorkerStatus] = []
    relays: list[RelayStatus] = []
    snapshots: list[SnapshotStatus | None] = []
    candidates_snapshots: list[SnapshotStatus | None] = []  # of layouts that only they have
    may_be_loaded: bool = False  # unless the log has said that it has no graph yet
    skipped: tuple[int, ...] = ()


def survey(access: Access, roster: Roster = NO_ROSTER) -> ClusterStatus:
    """The cluster's status. Takes a few seconds at most. Raises `Unauthorized`."""
    answers = asyncio.run(_connect_and_ask(access, roster))
    positions = [worker.position or 0 for worker in answers.workers]
    positions.append(answers.sequencer.position if answers.sequencer else 0)
    description = answers.description
    time_ms = answers.sequencer.time_ms if answers.sequencer else None
    amiss = next(iter(answers.health.problems().values()), None) or _amiss(answers, roster)
    return ClusterStatus(
        position=max(positions),
        amiss=answers.alarm
        or amiss
        or _amiss_in_saving(answers)
        or _amiss_in_graph(answers)
        or _amiss_in_candidates(answers),
        short=shortages(answers.sequencer, answers.workers),
        costliest_writes=costliest_writes(answers.workers),
        skipped=answers.skipped,
        warnings=skipped_warnings(answers.skipped)
        + warnings_of(answers.sequencer, answers.workers)
        + [*lapse_warnings(answers.topology), *_replacements(answers.topology)],
        missed_removals=replica_total(answers.workers, "missed_removals"),
        too_old_edges=replica_total(answers.workers, "too_old_edges"),
        expired_edges=replica_total(answers.workers, "expired_edges"),
        clock=None if time_ms is None else time_text(time_ms),
        log_has_copies=_log_has_copies(answers),
        shared_machines=_shared_machines(answers),
        model=summarise_model(answers.topology, description.schema if description else None),
        models=model_states(answers.topology, answers.workers),
        urls=access.urls,
        nodes=[
            *_log_nodes(access, answers),
            *_worker_nodes(answers, roster),
            *_relay_nodes(answers, roster),
        ],
        sequencer=answers.sequencer,
        streams=answers.streams,
        snapshots=answers.snapshots,
    )


async def what_is_amiss(
    access: Access, roster: Roster, *, of_candidates: bool = False
) -> tuple[str | None, float | None]:
    """What the cluster still lacks to serve and to survive a fault, not counting excused nodes,
    and while workers build their graphs, the fraction of that which is done.

    A log node's problem, such as a disk that is nearly full, counts only as a likely cause.
    """
    answers = await _connect_and_ask(access, roster)
    is_of_candidates = of_candidates and answers.topology is not None
    lacking = _amiss_in_candidates(answers) if is_of_candidates else _amiss(answers, roster)
    if amiss := answers.alarm or lacking:
        amiss = ", and ".join([amiss, *answers.health.problems().values()])
    restored = [each.restored for each in answers.workers if each.assignment]
    return amiss, sum(restored) / len(restored) if 0 < sum(restored) < len(restored) else None


def is_ready(access: Access, name: str) -> bool:
    """Whether this log node or worker does its part, so that another could be stopped."""
    return _is_ready(asyncio.run(_connect_and_ask(access, NO_ROSTER)), name)


def _log_has_copies(answers: Answers) -> bool:
    return _amiss_in_log(answers, excused=frozenset()) is None and _all_snapshots(
        answers, lambda each: each.is_whole() or not set(each.stores) & set(LOG_NAMES)
    )


def _all_snapshots(answers: Answers, condition: Callable[[SnapshotStatus], bool]) -> bool:
    """False too if nothing is known of them."""
    if not answers.snapshots:
        return not answers.may_be_loaded
    snapshots = answers.snapshots + answers.candidates_snapshots
    return all(each is not None and condition(each) for each in snapshots)


def _is_ready(answers: Answers, name: str) -> bool:
    def lets_another_stop(snapshot: SnapshotStatus) -> bool:
        if name in LOG_NAMES and not snapshot.stores:
            return True  # it is in a bucket, which only workers look at
        return snapshot.is_safe and name not in snapshot.lacking

    return _all_snapshots(answers, lets_another_stop) and _has_caught_up(answers, name)


def _has_caught_up(answers: Answers, name: str) -> bool:
    if name in LOG_NAMES:
        copies = (each and each.is_current.get(name) for each in answers.streams.values())
        return name in answers.caught_up & answers.verified and all(copies)
    worker = next((each for each in answers.workers if each.node == name), None)
    if worker is None or answers.topology is None:
        return False
    if worker.assignment:
        return worker.gives_fresh_rows
    # A worker that has just restarted looks like a spare, until it takes its assignment back.
    return _amiss_among_workers(answers.topology, answers, NO_ROSTER) is None


def _amiss(answers: Answers, roster: Roster) -> str | None:
    """Not counting candidates, without which the cluster serves just as well."""
    if amiss := _amiss_in_log(answers, roster.excused):
        return amiss
    if answers.sequencer is None:
        return "an active sequencer"
    if looping := set(answers.sequencer.crash_looping) - roster.excused:
        return f"{min(looping)}, which is in a crash loop"
    if answers.topology is None:
        return "a loaded graph"
    for partition, snapshot in enumerate(answers.snapshots):
        if snapshot is None or (snapshot.stores and not snapshot.is_whole(roster.excused)):
            return f"copies of the snapshot of partition {partition}"
    answered = {relay.node for relay in answers.relays if relay.counters}
    if silent := set(roster.relays) - answered - roster.excused:
        return f"an answer from {min(silent)}"
    return (
        _amiss_among_workers(answers.topology, answers, roster)
        or _amiss_in_bucket(answers, roster)
        or _cut_off_relay(answers, roster)
    )


def _cut_off_relay(answers: Answers, roster: Roster) -> str | None:
    cut_off = {relay.node for relay in answers.relays if relay.unreached} - roster.excused
    return f"{min(cut_off)}, which cannot reach every partition" if cut_off else None


def _amiss_in_bucket(answers: Answers, roster: Roster) -> str | None:
    """Only a partition's workers can vouch for its snapshot, so an excused one excuses that."""
    excused = {key[1] for name, key in roster.assignments.items() if key and name in roster.excused}
    for partition, snapshot in enumerate(answers.snapshots):
        if snapshot and not (snapshot.stores or snapshot.is_whole() or partition in excused):
            return f"the snapshot of partition {partition} to be seen in the bucket"
    return None


def _amiss_in_saving(answers: Answers) -> str | None:
    """No command waits for this: the cluster serves and survives faults until the log is full."""
    failed = (each for each in answers.workers if each.save_failure)
    return next((f"{each.node} to save a snapshot" for each in failed), None)


def _amiss_in_candidates(answers: Answers) -> str | None:
    for each in model_states(answers.topology, answers.workers)[1:]:
        if each.fresh_replicas < len(each.replicas):
            return f"fresh rows in every replica of the candidate {each.name!r}"
    if not all(each and each.is_whole() for each in answers.candidates_snapshots):
        return "copies of a candidate's snapshots"
    return None


def _amiss_in_graph(answers: Answers) -> str | None:
    """No command waits for this, since waiting cannot mend it."""
    if answers.sequencer and answers.sequencer.clock_leap_ms:
        return "an operator to set the machine's clock right, or to run `graphtide accept-clock`"
    if not answers.skipped:
        return next((f"the source {each}" for each in failing_sources(answers.sequencer)), None)
    return f"an operator to dismiss the batch that was skipped at position {answers.skipped[0]}"


def _amiss_in_log(answers: Answers, excused: Set[str]) -> str | None:
    log_nodes = set(LOG_NAMES) - excused
    for name, health in answers.streams.items():
        if health is None:
            return f"a leader of the stream {name}"
        if health.current_copies < len(log_nodes):
            lagging = sorted(
                node for node, is_current in health.is_current.items() if not is_current
            )
            where = f", on {' and '.join(lagging)}" if lagging else ""
            return f"current copies of the stream {name}{where}"
    if behind := log_nodes - answers.caught_up:
        return f"{min(behind)} to catch up"
    if doubtful := log_nodes - answers.verified:
        return f"{min(doubtful)} to verify its copy of the log"
    return None


def _amiss_among_workers(topology: Topology, answers: Answers, roster: Roster) -> str | None:
    answered = {worker.node for worker in answers.workers}
    places = {name: key for name, key in roster.assignments.items() if key}
    places |= {member.node: key for key, member in sorted(answers.members.items())}
    of_candidates = {each.number for each in topology.replicas if each.name}
    excused = {name for name, key in places.items() if key[0] in of_candidates} | set(
        roster.excused
    )
    if silent := roster.assignments.keys() - answered - excused:
        return f"an answer from {min(silent)}"
    if stragglers := stragglers_of([w for w in answers.workers if w.node not in excused]):
        return next(iter(stragglers))
    serving = {
        each.assignment.key: each for each in answers.workers if each.assignment and each.serving
    }
    fresh = {assignment for assignment, worker in serving.items() if worker.gives_fresh_rows}
    held_up = {
        assignment[0]
        for name, assignment in roster.assignments.items()
        if assignment and name in roster.excused
    }
    for replica in topology.serving:
        assignments = [(replica.number, partition) for partition in range(replica.workers)]
        if replica.number not in held_up and not fresh.issuperset(assignments):
            # One worker makes all stale, so being stale does not single a partition out.
            absent = [
                f", partition {assignment[1]}"
                for assignment in assignments
                if assignment not in serving
            ]
            return f"fresh rows in replica {replica.number}{''.join(absent[:1])}"
    return None


def _replacements(topology: Topology | None) -> list[str]:
    """The log cannot tell whether the command that began one is still running."""
    return [
        f"replica {replica.number} is {replica.state}; if no resize or rollout is running, "
        "`graphtide resize` with no options removes it"
        for replica in (topology.replicas if topology else ())
        if replica.state in ("joining", "retiring")
    ]


def _shared_machines(answers: Answers) -> list[str]:
    assignments = ((member.host, key[0]) for key, member in answers.members.items())
    return (
        shared_machines(assignments, answers.topology, answers.workers) if answers.topology else []
    )


def _log_nodes(access: Access, answers: Answers) -> list[NodeStatus]:
    has_bucket = answers.description and not isinstance(answers.description.storage, Stores)
    nodes = []
    for name, (host, _) in zip(LOG_NAMES, log_addresses(access), strict=False):
        node = NodeStatus(name=name, roles=["log", "sequencer"], host=host)
        node.problem = answers.health.problems().get(name)
        node.roles += [] if has_bucket else ["store"]
        node.state = "running" if name in answers.caught_up else node.state
        node.leads = [
            stream for stream, health in answers.streams.items() if health and health.leader == name
        ]
        if answers.sequencer and answers.sequencer.node == name:
            node.leads.append("sequencer")
        nodes.append(node)
    return nodes


def _worker_nodes(answers: Answers, roster: Roster) -> list[NodeStatus]:
    """Those on the roster, those that hold an assignment, and those that answered."""
    answered = {worker.node: worker for worker in answers.workers}
    hosts = {
        member.node: member.host
        for (replica, _), member in sorted(answers.members.items())
        if not (answers.topology and answers.topology.has_retired(replica))
    }
    nodes = []
    for name in {**roster.assignments, **hosts, **answered}:
        worker = answered.get(name)
        is_assigned = worker.assignment if worker else name in hosts or roster.assignments[name]
        node = NodeStatus(name=name, roles=["worker" if is_assigned else "spare"], worker=worker)
        node.host = worker.host if worker else hosts.get(name, "")
        node.state = "running" if worker else node.state
        node.problem = worker.fault.describe(name) if worker and worker.fault else None
        nodes.append(node)
    return nodes


def _relay_nodes(answers: Answers, roster: Roster) -> list[NodeStatus]:
    """Those on the roster, and those that are listed."""
    names = [*roster.relays, *(relay.node for relay in answers.relays)]
    nodes = {name: NodeStatus(name=name, roles=["relay"]) for name in names}
    for relay in answers.relays:
        node = nodes[relay.node]
        node.host = relay.host
        node.state = "running" if relay.counters else node.state
        node.relays.append(relay)
    return list(nodes.values())


async def _connect_and_ask(access: Access, roster: Roster) -> Answers:
    token = narrow(access.token, Role.ADMIN)
    log, log_nodes = Log(access.urls, token), LogNodes(access, LOG_NAMES)
    answers = Answers(streams=dict.fromkeys(STREAM_NAMES))
    try:
        if await if_answered(asyncio.gather(log.opened())):
            # Both refuse another release's cluster, but on a slow log the first runs out of time.
            if not await if_answered(read_description(Registry(log))):
                await if_answered(require_upgraded(Registry(log)))
            await asyncio.gather(
                _ask_log(log, answers),
                _ask_log_nodes(log_nodes, answers),
                _ask_workers(log, roster, answers),
                _ask_relays(log, answers),
                _ask_for_skipped(log, answers),
                _ask_stores(log, answers),
                _ask_whether_loaded(log, answers),
            )
        else:
            answers.health = await _ask_without_servers(access, token)
        return answers
    finally:
        await asyncio.gather(log.close(), log_nodes.close())


async def _ask_without_servers(access: Access, token: str) -> HealthReport:
    """Log nodes can still say why they start none."""
    routes = [(host, port + ROUTE_OFFSET) for host, port in log_addresses(access)]
    found = await asyncio.gather(*(awaited_without_server(each, token) for each in routes))
    return HealthReport(awaited={node: what for each in found for node, what in each.items()})


async def _ask_log(log: Log, answers: Answers) -> None:
    with hearing_alarms(log, lambda alarm: setattr(answers, "alarm", alarm)):
        answers.sequencer, answers.streams, answers.health = await asyncio.gather(
            if_answered(sequencer_status(log)), stream_health(log), gather_reports(log)
        )


async def _ask_log_nodes(log_nodes: LogNodes, answers: Answers) -> None:
    await if_answered(log_nodes.opened())
    answers.caught_up, answers.verified = await asyncio.gather(
        log_nodes.caught_up(), log_nodes.verified()
    )


async def _ask_workers(log: Log, roster: Roster, answers: Answers) -> None:
    answers.workers, membership = await asyncio.gather(
        gather_status(log, len(roster.assignments) or None, ANSWER_TIMEOUT_S),
        if_answered(read_membership(Registry(log))),
    )
    answers.members = membership.members if membership else {}


async def _ask_for_skipped(log: Log, answers: Answers) -> None:
    answers.skipped = await if_answered(read_skipped(Registry(log))) or ()


async def _ask_relays(log: Log, answers: Answers) -> None:
    answers.relays = await if_answered(gather_relay_status(log, ANSWER_TIMEOUT_S / 2)) or []


async def _ask_whether_loaded(log: Log, answers: Answers) -> None:
    topology = await if_answered(current_topology(Registry(log)))
    answers.may_be_loaded = topology is None or bool(topology.replicas)


async def _ask_stores(log: Log, answers: Answers) -> None:
    registry = Registry(log)
    found = await if_answered(asyncio.gather(read_description(registry), read_topology(registry)))
    if found is not None:
        answers.description, answers.topology = found
        layouts = dict.fromkeys(each.layout for each in answers.topology.readable)
        answers.snapshots, *others = await asyncio.gather(*(_ask_of(log, x) for x in layouts))
        answers.candidates_snapshots = [each for snapshots in others for each in snapshots]


async def _ask_of(log: Log, layout: Layout) -> list[SnapshotStatus | None]:
    asking = survey_snapshots(log, layout, ANSWER_TIMEOUT_S)
    return await if_answered(asking, 3 * ANSWER_TIMEOUT_S) or [None] * layout.workers

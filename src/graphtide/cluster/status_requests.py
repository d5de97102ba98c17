"""Asking the log and every node how they are, for `graphtide.cluster.status`.

Every question has a time limit and may go unanswered, since status matters most when nodes are
dead, paused or without a quorum.
"""

import asyncio
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

import msgspec

from graphtide.cluster.settings import LOG_NAMES, ROUTE_OFFSET, log_addresses
from graphtide.log.connection import Log
from graphtide.log.copies import (
    STREAM_NAMES,
    LogNodes,
    StreamHealth,
    awaited_without_server,
    stream_health,
)
from graphtide.log.health import HealthReport, gather_reports
from graphtide.log.registry import Registry
from graphtide.log.rollback import hearing_alarms
from graphtide.log.rpc import if_answered
from graphtide.log.sequencer_client import SequencerStatus, sequencer_status
from graphtide.metadata.description import Description, read_description
from graphtide.metadata.membership import Member, read_membership
from graphtide.metadata.skipped import read_skipped
from graphtide.metadata.topology import Topology, current_topology, read_topology
from graphtide.node.relay.status import RelayStatus, gather_relay_status
from graphtide.node.worker.status import (
    WorkerStatus,
    gather_status,
)
from graphtide.protocol.access import Access
from graphtide.protocol.tokens import Role, narrow
from graphtide.snapshots.copies import SnapshotStatus, survey_snapshots

ANSWER_TIMEOUT_S = 1.0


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
    may_be_loaded: bool = False  # unless the log has said that it has no graph yet
    skipped: tuple[int, ...] = ()


async def connect_and_ask(access: Access, roster: Roster) -> Answers:
    token = narrow(access.token, Role.ADMIN)
    log, log_nodes = Log(access.urls, token), LogNodes(access, LOG_NAMES)
    answers = Answers(streams=dict.fromkeys(STREAM_NAMES))
    try:
        if await if_answered(asyncio.gather(log.opened())):
            await if_answered(read_description(Registry(log)))  # refuses another release's cluster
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
        layout = answers.topology.serving[0].layout
        asking = survey_snapshots(log, layout, ANSWER_TIMEOUT_S)
        unknown: list[SnapshotStatus | None] = [None] * layout.workers
        answers.snapshots = await if_answered(asking, 3 * ANSWER_TIMEOUT_S) or unknown

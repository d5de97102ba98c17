"""Agreeing which of some new replicas each machine joins, before any of its workers is assigned.

Workers apply, and wait a moment for the others. The first to look then places every machine that
has applied, in one record, so most workers only read it. A machine's place in it changes only
if it serves in an older replica, and a free one comes. What it has taken by then moves there too,
until the plan is closed.
"""

import asyncio
import random

import msgspec

from graphtide.log.registry import Entry, Registry, change_record
from graphtide.metadata.membership import read_membership
from graphtide.metadata.topology import Topology
from graphtide.node.worker.assignments.machine_speed import slowness
from graphtide.node.worker.assignments.rules import HEARTBEAT_S, Applicant, Plan, extend_plan
from graphtide.node.worker.config import WorkerConfig

_SPREAD_S = 0.005  # for each assignment, so that few look before the first has written the plan


async def planned_replica(
    registry: Registry, config: WorkerConfig, topology: Topology
) -> int | None:
    """Which of the topology's newest replicas this machine joins. None if it is not needed."""
    first = topology.newest[0].number
    plan_key, prefix = f"plans.{first}", f"applicants.{first}."
    timed = await asyncio.to_thread(slowness, config.host)
    application = msgspec.json.encode(Applicant(config.host, config.replica, timed))
    await registry.put(prefix + config.node.encode().hex(), application)
    await _let_others_apply()
    await asyncio.sleep(random.uniform(0, _SPREAD_S * len(topology.assignments())))
    if config.host in (plan := _as_plan(await registry.get(plan_key))):
        return plan[config.host]
    applicants = {
        bytes.fromhex(key.removeprefix(prefix)).decode(): _as_applicant(entry)
        for key, entry in (await registry.entries(prefix)).items()
    }
    membership = await read_membership(registry)

    def with_this_machine(old: Plan) -> Plan:
        return old if config.host in old else extend_plan(old, topology, applicants, membership)

    return (await change_record(registry, plan_key, _as_plan, with_this_machine)).get(config.host)


async def close_plan(registry: Registry, topology: Topology) -> None:
    """The newest replicas are about to take over, and a move would make them stale."""
    await registry.put(_closed_key(topology), b"closed")


async def is_plan_open(registry: Registry, topology: Topology) -> bool:
    return await registry.get(_closed_key(topology)) is None


def _closed_key(topology: Topology) -> str:
    return f"plans.{topology.newest[0].number}.closed"


async def _let_others_apply() -> None:
    await asyncio.sleep(3 * HEARTBEAT_S)  # spares hear of new replicas only between two calls


def _as_plan(entry: Entry | None) -> Plan:
    return msgspec.json.decode(entry.value, type=Plan) if entry else {}


def _as_applicant(entry: Entry) -> Applicant:
    return msgspec.json.decode(entry.value, type=Applicant)

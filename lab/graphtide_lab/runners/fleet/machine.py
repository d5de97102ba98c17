"""A run as one load machine sees it: meet the others, send its shares' load, and judge.

A large cluster is dear while it idles, so a run begins and ends in seconds. Its answers are checked
later, from the evidence that it leaves in a folder which the machine keeps as long as the cluster.
"""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

import graphtide
from graphtide.log.connection import connected
from graphtide.log.registry import Registry
from graphtide.metadata.topology import read_topology
from graphtide.metadata.worker_status import WorkerStatus
from graphtide.protocol.access import Access, Address
from graphtide.protocol.arrays import Int32s
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.tokens import Role, narrow
from graphtide_lab.checkers.fleet_sample import gather_evidence, writers_of
from graphtide_lab.runners.bench.figures import traffic
from graphtide_lab.runners.bench.giants import giant_changes, sent_apart
from graphtide_lab.runners.bench.load import Duty, Load, prepared_load
from graphtide_lab.runners.bench.records import Recording, Rows
from graphtide_lab.runners.bench.run import Watcher
from graphtide_lab.runners.bench.tally import tally
from graphtide_lab.runners.fleet.checking import keep_evidence
from graphtide_lab.runners.fleet.outcome import brief_verdict, service_limits
from graphtide_lab.runners.fleet.summary import Machine, Summary, merged
from graphtide_lab.runners.fleet.team import PATIENCE_S, Team, TeamBroken, assembled
from graphtide_lab.runners.fleet.watching import watching
from graphtide_lab.runners.fleet.workers import ask_every_assignment, runs_between
from graphtide_lab.workloads.requests import one_of_each_partition
from graphtide_lab.workloads.scenario import Scenario

PROBE_EVERY_S = 0.05

_NEWCOMERS_FILE = "newcomers"  # how many numbers of vertices earlier runs have used up
_STALE_PAUSE_S = 0.25
_LEAST_SECONDS = 3  # that are measured of a run, since its lag is judged in thirds


@dataclass(frozen=True)
class Post:
    """Where a load machine stands."""

    cluster: Access
    machines: list[Address]  # all load machines, in the same order on each
    index: int
    folder: Path
    writers_per_client: int
    reader_nap_s: float
    patience_s: float  # for the workers, once the cluster has been seen to be fresh
    should_end: threading.Event  # cuts a run short, which is still judged and checked


def serving_workers(cluster: Access) -> int:
    """How many a replica has. Waits until the graph has been loaded."""

    async def ask() -> int:
        async with asyncio.timeout(PATIENCE_S), connected(cluster) as log:
            return (await read_topology(Registry(log))).serving[0].workers

    try:
        return asyncio.run(ask())
    except TimeoutError:
        raise graphtide.Unavailable("the cluster is down, or has loaded no graph") from None


def run(scenario: Scenario, post: Post, watcher: Watcher, out: Path) -> bool:
    """Returns, on every machine, whether the traffic met its limits. The summary goes to `out`."""
    narrow(post.cluster.token, Role.ADMIN)  # refuses at once a token too weak to ask the workers
    post.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    watcher.doing("waiting for the cluster")
    scenario = replace(scenario, partitioner=asyncio.run(_partitioner_of(post.cluster)))
    with graphtide.connect(
        post.cluster.urls, token=post.cluster.token, timeout=PATIENCE_S
    ) as client:
        _await_fresh(client, scenario)
        watcher.doing("waiting for the other load machines")
        password = msgspec.json.encode([post.cluster.token, scenario])
        # A member may spend all its patience on the workers, and the others must outlast that.
        with assembled(post.machines, post.index, password, 2 * post.patience_s) as team:
            scenario = replace(scenario, newcomers=_newcomers(team, post.folder))
            summary, recording = _send_load(scenario, post, team, watcher)
            met_limits = _judge(team, summary, out)
            watcher.doing("keeping answers for the oracle")
            read = partial(_read, client, scenario, post.patience_s)
            keep_evidence(post.folder, gather_evidence(team, scenario, recording, read), out)
    return met_limits


def _newcomers(team: Team, folder: Path) -> int:
    """By the member that knows most, since another may have just replaced a lost machine."""
    path = folder / _NEWCOMERS_FILE
    return int(team.pool(np.array([int(path.read_text()) if path.exists() else 0]))[0].max())


def _judge(team: Team, own: Summary, out: Path) -> bool:
    """The first member adds up and judges all the tallies, and tells the others."""
    try:
        parts = team.gather(np.frombuffer(msgspec.msgpack.encode(own), np.uint8))
    except TeamBroken:
        _publish(merged([own]), out)
        raise
    limits = []
    if parts:
        whole = merged([msgspec.msgpack.decode(part[0].tobytes(), type=Summary) for part in parts])
        _publish(whole, out)
        limits = service_limits(whole)
    return bool(team.pool(np.array([each.is_met for each in limits], bool))[0].all())


def _publish(summary: Summary, out: Path) -> None:
    out.parent.mkdir(parents=True, exist_ok=True)
    out.write_bytes(msgspec.msgpack.encode(summary))
    print(f"{out.parent.name}: {brief_verdict(summary)}", flush=True)


def _send_load(
    scenario: Scenario, post: Post, team: Team, watcher: Watcher
) -> tuple[Summary, Recording]:
    def ask_workers() -> list[WorkerStatus] | None:
        return ask_every_assignment(post.cluster, post.patience_s) if post.index == 0 else None

    watcher.doing("starting the clients")
    with ThreadPoolExecutor(1) as asker:
        before = asker.submit(ask_workers)
        with prepared_load(scenario, _duty(scenario, post, team)) as load:
            before.result()
            team.wait_for_all()
            used = scenario.numbers - scenario.market.vertices
            (post.folder / _NEWCOMERS_FILE).write_text(str(used))
            load.start()
            clock = load.board.clock()
            began = time.time() - clock.now()
            with watching(post.cluster, scenario.workers, post.index == 0) as (rounds, windows):
                seconds = _follow(scenario, load, post, watcher)
            watcher.doing("waiting for the last writes")
            after = asker.submit(ask_workers)
            recording = _finish(load, post.patience_s)
        recording = _with_giants_writes(team, scenario, recording)
        tallies, cores = tally(scenario, recording), round(recording.generator_cores, 2)
    # Results are passed around, so they do not have the key.
    public = replace(scenario, seconds=seconds, partitioner=UNKEYED)
    machine = Machine.of(post.index, traffic(public, tallies))
    summary = Summary(public, [machine], team.size, began, tallies, cores, rounds=rounds)
    summary.tables = windows.tables(began)
    windows.save(post.folder / f"{scenario.newcomers}.windows.npz")
    summary.giant_changes = giant_changes(scenario, recording)
    if (statuses := after.result()) is not None:
        summary.audit_failures = sum(each.audit_failures for each in statuses)
        summary.workers = runs_between(before.result() or [], statuses)
    return summary, recording


def _with_giants_writes(team: Team, scenario: Scenario, recording: Recording) -> Recording:
    """They excuse marks on every machine. Members start their clocks a few round trips apart."""
    own = sent_apart(scenario, recording)
    with suppress(TeamBroken):  # the next call fails too, and then this member's summary is kept
        [everyone] = team.pool(own)
        return recording if len(own) else recording._replace(giants_elsewhere=everyone)
    return recording


def _follow(scenario: Scenario, load: Load, post: Post, watcher: Watcher) -> float:
    """Watch the load until it ends or is cut short. Returns how many seconds were measured."""
    clock = load.board.clock()
    for second in range(int(scenario.total_seconds) + 1):
        time.sleep(max(0.0, second - clock.now()))
        watcher.streaming(load.board.progress())
        measured = second - scenario.warm_up_seconds
        if post.should_end.is_set() and _LEAST_SECONDS <= measured < scenario.seconds:
            load.board.cut_short()
            return measured
    return scenario.seconds


def _finish(load: Load, patience_s: float) -> Recording:
    """Clients that are so far behind their timetable have failed the run, and send no more."""
    impatience = threading.Timer(patience_s, load.board.cut_short)
    impatience.start()
    try:
        return load.finish()
    finally:
        impatience.cancel()


def _duty(scenario: Scenario, post: Post, team: Team) -> Duty:
    (shares, of_giants), probed = writers_of(team, scenario), team.part_of(scenario.workers)
    return Duty(
        target=post.cluster.urls,
        token=post.cluster.token,
        writers=shares,
        writers_per_client=post.writers_per_client,
        readers=shares,
        readers_in_all=scenario.market.shares,
        probed=probed or range(probed.start, probed.start + 1),  # if machines outnumber workers
        probe_every_s=PROBE_EVERY_S,
        reader_nap_s=post.reader_nap_s,
        giant_writers=of_giants,
    )


async def _partitioner_of(cluster: Access) -> Partitioner:
    async with graphtide.connect_async(
        cluster.urls, token=cluster.token, timeout=PATIENCE_S
    ) as client:
        return client.partitioner


def _await_fresh(client: graphtide.Client, scenario: Scenario) -> None:
    """It may still be loading. And a relay links to a worker only when it is first asked for it."""
    ids = scenario.market.ids(one_of_each_partition(scenario))
    deadline_s = time.monotonic() + PATIENCE_S
    while client.read(ids, timeout=PATIENCE_S).stale.any():
        if time.monotonic() > deadline_s:
            raise graphtide.Unavailable("the cluster's rows stay stale")
        time.sleep(_STALE_PAUSE_S)


def _read(
    client: graphtide.Client, scenario: Scenario, timeout_s: float, numbers: Int32s, position: int
) -> Rows | None:
    try:
        result = client.read(scenario.market.ids(numbers), at_least=position, timeout=timeout_s)
    except graphtide.Unavailable as error:
        print(f"the quiet cluster will not be checked: {error}", flush=True)
        return None
    return Rows(numbers, result.positions, result.embeddings)

"""A sample of the cluster, summed up: what `/v1/status` returns, and the page shows. Pure."""

import heapq
from bisect import bisect_left
from typing import Annotated, Literal

import msgspec

from graphtide.gateway.monitor import Sample
from graphtide.metadata.shortages import Shortage, WriteCost, costliest_writes, shortages
from graphtide.metadata.skipped import skipped_warnings
from graphtide.metadata.summary import (
    ModelState,
    ModelSummary,
    describe_model,
    lapse_warnings,
    model_states,
    summarise_model,
)
from graphtide.metadata.topology import Replica, State
from graphtide.metadata.worker_status import WorkerStatus, warnings_of
from graphtide.metadata.worker_totals import WindowTime
from graphtide.node.rates import Rates, rates_by_node
from graphtide.node.relay.status import RelayStatus
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.tables.json_updates import Decimal

HUBS_SHOWN = 8
SLOW_WINDOWS_SHOWN = 4

WorkerState = Literal["fresh", "stale", "withheld", "starting", "silent"]


class WorkerOverview(msgspec.Struct, kw_only=True):
    """One assignment. It is silent if no worker that holds it answered."""

    partition: int
    state: WorkerState
    node: str | None = None
    cores: int | None = None
    cpu_share: Annotated[float | None, msgspec.Meta(description="Of its cores.")] = None
    lag_s: float | None = None
    window_s: float | None = None
    phase: str | None = None
    phase_s: Annotated[float, msgspec.Meta(description="How long that has lasted.")] = 0.0
    vertices: int = 0
    resident_bytes: int = 0
    rates: Rates | None = None


class ReplicaOverview(msgspec.Struct):
    """Its lag is its worst worker's, and null if one has none."""

    number: int
    state: State
    model: str
    model_description: str
    lag_s: float | None
    workers: list[WorkerOverview]


class LogNodeOverview(msgspec.Struct):
    """It is current if the leader of every stream says so."""

    name: str
    is_current: bool
    leads: list[str]


class RelaysOverview(msgspec.Struct):
    """Clients go round a silent relay, so that is no problem of the cluster's."""

    answering: int
    silent: list[str]
    longest_pause_s: float  # that any asks its clients to leave between reads


class Hub(msgspec.Struct):
    """A vertex with many edges."""

    id: Decimal
    degree: int
    type: str | None = None


class TimedWindow(msgspec.Struct):
    """A window, as one worker timed it."""

    node: str
    cores: int
    window: WindowTime


class Overview(msgspec.Struct, kw_only=True):
    """The cluster at one moment. Rates are null unless it was also asked shortly before."""

    taken_s: Annotated[float, msgspec.Meta(description="On the gateway's monotonic clock.")]
    problems: list[str]
    short: list[Shortage]
    costliest_writes: list[WriteCost]
    position: Decimal | None
    lag_s: Annotated[
        float | None, msgspec.Meta(description="Of the worst partition, in its best replica.")
    ]
    updates_per_s: float | None
    ids_per_s: float | None
    stale_ids_per_s: float | None
    longest_window: Annotated[
        TimedWindow | None,
        msgspec.Meta(description="Since the last look, not counting waits for peers."),
    ]
    slow_windows: Annotated[list[TimedWindow], msgspec.Meta(description="The newest first.")]
    vertices: int
    edges: Annotated[int, msgspec.Meta(description="Copies of an edge may count once.")]
    hubs: int
    split_vertices: int
    largest_hubs: list[Hub]
    model: ModelSummary | None
    models: list[ModelState]
    replicas: list[ReplicaOverview]
    spares: list[str]
    relays: RelaysOverview
    log_nodes: list[LogNodeOverview]
    log_bytes: int


def overview(sample: Sample, earlier: Sample | None) -> Overview:
    rates = {}
    if earlier:
        rates = rates_by_node(earlier.workers, sample.workers, sample.taken_s - earlier.taken_s)
    assigned = {each.assignment.key: each for each in sample.workers if each.assignment}
    replicas = [_replica(each, assigned, rates) for each in sample.topology.replicas]
    serving = [each for each in replicas if each.state == "serving"]
    # Serving replicas have the same graph, so the one of which most is known speaks for all.
    answers = ([w for key, w in assigned.items() if key[0] == each.number] for each in serving)
    speakers = max(answers, key=len, default=[])
    updates = [sum(w.rates.updates for w in each.workers if w.rates) for each in serving]
    texts = {key: text for each in speakers for key, text in each.hub_texts.items()}
    degrees = [pair for each in speakers for pair in each.largest_hubs.items()]
    largest = heapq.nlargest(HUBS_SHOWN, degrees, key=lambda pair: pair[1])
    log_nodes = _log_nodes(sample)
    return Overview(
        taken_s=sample.taken_s,
        problems=_problems(sample, serving, log_nodes),
        short=shortages(sample.sequencer, sample.workers),
        costliest_writes=costliest_writes(sample.workers),
        position=str(sample.sequencer.position) if sample.sequencer else None,
        lag_s=_lag_for_readers_s(serving),
        updates_per_s=max(updates, default=0.0) if rates else None,
        ids_per_s=sum(each.ids for each in rates.values()) if rates else None,
        stale_ids_per_s=sum(each.stale_ids for each in rates.values()) if rates else None,
        longest_window=_longest_window(sample.workers, earlier.workers if earlier else []),
        slow_windows=_slow_windows(sample.workers),
        vertices=sum(each.counters.vertices for each in speakers),
        edges=sum(each.edge_ends for each in speakers) // 2,
        hubs=sum(each.counters.hubs for each in speakers),
        split_vertices=sum(each.counters.split for each in speakers),
        largest_hubs=[_hub(*each, sample.schema, texts) for each in largest],
        model=summarise_model(sample.topology, sample.schema),
        models=model_states(sample.topology, sample.workers),
        replicas=replicas,
        spares=[each.node for each in sample.workers if each.assignment is None],
        relays=_relays(sample.relays),
        log_nodes=log_nodes,
        log_bytes=sum(each.size_bytes for each in sample.streams.values() if each),
    )


def _hub(vertex: int, degree: int, schema: Schema | None, texts: dict[int, str]) -> Hub:
    if schema is None or not schema.is_typed:
        return Hub(texts.get(vertex, str(vertex)), degree)
    own = texts.get(vertex, str(vertex & MAX_TYPED_ID))
    return Hub(own, degree, schema.vertex_types[vertex >> TYPE_SHIFT].name)


def _replica(
    replica: Replica, assigned: dict[tuple[int, int], WorkerStatus], rates: dict[str, Rates]
) -> ReplicaOverview:
    workers = [
        _worker(partition, assigned.get((replica.number, partition)), rates)
        for partition in range(replica.workers)
    ]
    lag_s = _worst([each.lag_s for each in workers])
    return ReplicaOverview(
        replica.number, replica.state, replica.model, describe_model(replica), lag_s, workers
    )


def _worker(partition: int, status: WorkerStatus | None, rates: dict[str, Rates]) -> WorkerOverview:
    if status is None:
        return WorkerOverview(partition=partition, state="silent")
    own = rates.get(status.node)
    return WorkerOverview(
        partition=partition,
        state=_state(status),
        node=status.node,
        cores=status.cores,
        cpu_share=own.cpu / status.cores if own else None,
        lag_s=None if status.withheld else status.lag_s,  # readers get none of its rows
        window_s=next(reversed(status.timings.recent_windows_s), None),
        phase=status.phases.current,
        phase_s=status.phases.current_s,
        vertices=status.counters.vertices,
        resident_bytes=status.resident_bytes,
        rates=own,
    )


def _state(status: WorkerStatus) -> WorkerState:
    if not status.serving:
        return "starting"
    return "withheld" if status.withheld else "stale" if status.stale else "fresh"


def _longest_window(workers: list[WorkerStatus], earlier: list[WorkerStatus]) -> TimedWindow | None:
    """A window takes all of a replica as long. This picks the worker that the others waited for."""
    seen = {(each.node, window.ended_s) for each in earlier for window in each.phases.recent}
    new = (
        TimedWindow(each.node, each.cores, window)
        for each in workers
        for window in each.phases.recent
        if (each.node, window.ended_s) not in seen
    )
    return max(new, key=lambda each: each.window.own_s, default=None)


def _slow_windows(workers: list[WorkerStatus]) -> list[TimedWindow]:
    """Of those that overlap in time, only the one that waited least for its peers."""
    slow = [TimedWindow(w.node, w.cores, each) for w in workers for each in w.phases.slow]
    slow.sort(key=lambda each: each.window.ended_s)
    shown: list[TimedWindow] = []
    while slow and len(shown) < SLOW_WINDOWS_SHOWN:
        newest = slow[-1].window
        first = bisect_left(
            slow, newest.ended_s - newest.wall_s / 2, key=lambda each: each.window.ended_s
        )
        shown.append(max(slow[first:], key=lambda each: each.window.own_s))
        del slow[first:]
    return shown


def _lag_for_readers_s(serving: list[ReplicaOverview]) -> float | None:
    partitions = zip(*(replica.workers for replica in serving), strict=True)
    known = ([each.lag_s for each in copies if each.lag_s is not None] for copies in partitions)
    return _worst([min(lags_s, default=None) for lags_s in known])


def _worst(lags_s: list[float | None]) -> float | None:
    known = [each for each in lags_s if each is not None]
    return max(known) if known and len(known) == len(lags_s) else None


def _relays(relays: list[RelayStatus]) -> RelaysOverview:
    silent = [each.name for each in relays if each.counters is None]
    longest_pause_ms = max((each.pause_ms for each in relays), default=0)
    return RelaysOverview(len(relays) - len(silent), silent, longest_pause_ms / 1000)


def _log_nodes(sample: Sample) -> list[LogNodeOverview]:
    streams = [each for each in sample.streams.values() if each]
    nodes = []
    for name in sorted({name for stream in streams for name in stream.is_current}):
        leads = [stream.name for stream in streams if stream.leader == name]
        leads += ["sequencer"] if sample.sequencer and sample.sequencer.node == name else []
        is_current = all(stream.is_current.get(name, True) for stream in streams)
        nodes.append(LogNodeOverview(name, is_current, leads))
    return nodes


def _problems(
    sample: Sample, serving: list[ReplicaOverview], log_nodes: list[LogNodeOverview]
) -> list[str]:
    """The gravest first."""
    problems = [] if serving else ["no replica is known to serve"]
    if sample.sequencer is None:
        problems.append("no sequencer answers, so nothing can be written")
    problems += skipped_warnings(sample.skipped) + warnings_of(sample.sequencer, sample.workers)
    problems += [f"the log is waiting for {each}" for each in sample.health.problems().values()]
    for replica in serving:
        states = [each.state for each in replica.workers]
        problems += [
            f"replica {replica.number} has {states.count(state)} of {len(states)} workers {state}"
            for state in ("silent", "withheld", "starting", "stale")
            if state in states
        ]
    candidates = model_states(sample.topology, sample.workers)[1:]
    problems += [f"the candidate {x.name!r} is {x.state}" for x in candidates if x.state != "fresh"]
    problems += lapse_warnings(sample.topology)
    if not all(each and each.is_whole() for each in sample.snapshots):
        problems.append("not every snapshot is known to have all its copies")
    if leaderless := [name for name, health in sample.streams.items() if health is None]:
        problems.append(f"no leader answers for {', '.join(leaderless)}")
    return problems + [
        f"{node.name} is behind or down" for node in log_nodes if not node.is_current
    ]

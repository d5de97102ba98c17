"""Replacing a cluster's replicas while it serves: how it is resized, and a model rolled out.

    join -> catch up and save snapshots -> hand over -> move snapshots off the old nodes -> retire

A candidate's replicas go the same way, but take over only from an earlier candidate of that name.
To promote it is the handover that a plain rollout would have made.

Where things stand is in the topology alone. So if the operator's command dies, the cluster serves
on from wherever it was. The next command carries on from there, or withdraws what it does not want.
If none comes, the sequencer gives up what is in the way: see `node.sequencer.replacements`.
No replica leaves the topology, either way, while a snapshot that counts has a copy on its nodes.
"""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, Protocol, TypeVar

import msgspec

from graphtide.cluster.waiting import StepWaiter
from graphtide.log.connection import Log, connected
from graphtide.log.registry import Registry
from graphtide.metadata.description import read_description
from graphtide.metadata.membership import read_membership
from graphtide.metadata.stores import COPIES, StoreDirectory
from graphtide.metadata.topology import (
    Design,
    Layout,
    Replica,
    Topology,
    TopologyConflict,
    change_topology,
    current_topology,
    model_name,
    read_model,
    store_model,
)
from graphtide.metadata.worker_status import (
    SETTLING_S,
    WorkerStatus,
    describe_memory,
    gather_status,
    too_small,
)
from graphtide.node.worker.assignments.machine_plan import close_plan
from graphtide.node.worker.assignments.rules import borrowed_assignments, replicas_at
from graphtide.protocol.access import Access, is_loopback
from graphtide.protocol.compatibility import as_read_by, require_same_graph, require_same_tables
from graphtide.protocol.conventions import merged, of_features, of_tables
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.model_names import lapse_of
from graphtide.protocol.table_names import table_columns
from graphtide.protocol.text_ids import ONE_WORKER
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.copies import count_unsafe
from graphtide.snapshots.holds import Hold, holding_log
from graphtide.snapshots.saving import open_storage, sweep_dropped_layouts
from graphtide.snapshots.stores.blobs import StorageError

if TYPE_CHECKING:
    from graphtide.cluster.table_rollout import NewTables
from graphtide.protocol.compatibility import require_x_alone

FAREWELL_S = 5.0  # for which retiring replicas still answer clients that have not heard

_ANSWER_TIMEOUT_S = 2.0
_POLL_S = 0.25
_MOVE_PATIENCE_S = 10.0  # a spare may fail its test of itself, or be meant for another replica
_WITHDRAWAL_PATIENCE_S = 90.0  # snapshots may have to be moved
_OTHER_TABLES = "Give `rollout` the folder that save_graph wrote for this model, as --graph"
_REPEATED = (
    "an earlier rollout has put in these rows, so this one only ends it, and keeps what has been "
    "written since. To replace the rows again, run it once more"
)
_KEPT_ROWS = (
    "the candidate has this model already, and keeps its rows. To replace them, retire it first"
)
_OTHER_COLUMNS = (
    "the model has its tables in other columns than the one that serves, so no write could tell "
    "them apart. Roll it out without --as"
)

logger = logging.getLogger(__name__)

Tell = Callable[[str], None]  # what is being waited for
_Check = Callable[[Topology], object]  # raises if that is no longer wanted
T = TypeVar("T")


class Wish(NamedTuple):
    """What the replicas are to be. None keeps what the serving ones have."""

    workers: int | None = None
    replicas: int | None = None
    model: bytes | None = None
    cores: int | None = None
    graph: Path | None = None  # a folder with the rows of the model's embedding tables
    is_checked: bool = True  # whether that must have all its files, and the cluster's categories
    adds_vertices: bool = False  # whether those of its vertices that the cluster lacks get rows
    name: str = ""  # of the candidate that they are to be, instead of serving
    promote: str | None = None  # a candidate, which is all that is wished then
    retire: str | None = None  # likewise


class Nodes(Protocol):
    """Whoever starts and stops the workers' nodes. Its methods may block."""

    def fit(self, topology: Topology) -> None:
        """See to it that these replicas have nodes, and let go of those of any other.

        The topology may be older than one that another command has fitted them to.
        """

    def of(self, replicas: Collection[int]) -> set[str]:
        """The nodes that will go with these replicas, whether or not they hold an assignment."""


class Spares:
    """`Nodes` that someone else starts: they stand by, and take new assignments by themselves."""

    def fit(self, topology: Topology) -> None:
        """Those of a retired replica become spares again."""

    def of(self, replicas: Collection[int]) -> set[str]:
        return set()


def replace_replicas(access: Access, wish: Wish, nodes: Nodes, patience: StepWaiter) -> Replica:
    """Returns one of the replicas that then serve, or are the candidate, once none is leaving.

    Raises `InvalidInput` for a model that does not fit, or `ClusterError`. If that happens before
    the handover, or this is interrupted, the new replicas are withdrawn.
    """
    progress = _Progress(secrets.token_hex(8))

    def carry_out(step: Callable[[_Replacement], Awaitable[T]]) -> Awaitable[T]:
        return _carry_out(access, nodes, progress, step)

    try:
        return patience.wait(
            carry_out(lambda each: each.run(wish)), lambda: progress.activity, progress.fraction
        )
    except BaseException:
        # A replica with a new size keeps the log from being trimmed, so none may be left behind.
        if progress.successors:
            withdrawing = replace(patience, timeout_s=_WITHDRAWAL_PATIENCE_S)
            activity = "withdrawing the new replicas, which `resize` with no options does too"
            withdrawing.wait(carry_out(_Replacement.withdraw), lambda: activity)
        raise


@dataclass
class _Progress:
    command: str = ""  # as in `Topology`
    activity: str = "asking the log"
    successors: list[Replica] = field(default_factory=list)  # until they have taken over
    of_tables: float | None = None  # the fraction of making their snapshots, if they have tables
    restored: float = 0.0  # likewise, of their graphs

    def tell(self, activity: str) -> None:
        self.activity = activity

    def tell_of_tables(self, activity: str, done: float) -> None:
        self.activity, self.of_tables = activity, done

    def fraction(self) -> float | None:
        done = self.restored if self.of_tables is None else (self.of_tables + self.restored) / 2
        return done if 0 < done < 1 else None


async def _carry_out(
    access: Access,
    nodes: Nodes,
    progress: _Progress,
    step: "Callable[[_Replacement], Awaitable[T]]",
) -> T:
    try:
        async with connected(access) as log:
            with holding_log(log, lambda: Hold(reader=progress.command)):
                return await step(_Replacement(log, access.token, nodes, progress))
    except (TopologyConflict, StorageError) as error:
        raise ClusterError(str(error)) from error


class _Replacement:
    def __init__(self, log: Log, token: str, nodes: Nodes, progress: _Progress) -> None:
        self._log = log
        self._token = token
        self._nodes = nodes
        self._progress = progress
        self._tell = progress.tell
        self._registry = Registry(log)
        self._tables: NewTables | None = None
        self._source: str | None = None  # as in `Topology`, once the folder has been read
        self._resizes_first = False  # so the replicas that join still have the old model
        self._first_seen: Topology | None = None
        self._next_replica: int | None = None  # as in `Topology`, once this has added its own

    async def run(self, wish: Wish) -> Replica:
        if (name := wish.retire if wish.promote is None else wish.promote) is not None:
            return await self._decide(name, is_promoted=wish.promote is not None)
        try:
            while (topology := await self._head_for(wish)) is None:
                self._tell("looking again at replicas that have changed")
            self._next_replica = topology.next_replica
            if topology.in_state("joining"):
                try:
                    await self._hand_over(topology)
                except ClusterError:  # if the replicas have been given up, that is the cause
                    if (topology := await current_topology(self._registry)).is_abandoned:
                        self._as_owner(topology)
                    raise
            await self._end(wish, topology := await self._retire())
        finally:
            self._drop_tables()
        if self._resizes_first:
            return await self.run(wish)
        if not (replicas := topology.in_role(wish.name)):
            raise ClusterError(str(_no_candidate(wish.name, topology)))
        return replicas[0]

    async def _decide(self, name: str, *, is_promoted: bool) -> Replica:
        """Promote or retire a candidate. Any replicas that are joining are withdrawn first."""

        def decided(old: Topology) -> Topology:
            if name in old.candidates:
                return old.promoting(name) if is_promoted else old.retiring(name)
            promoted = () if name == old.newest[0].name else (old.promoted,)  # or taken again
            if name in (promoted if is_promoted else (old.leaving, *old.lapsed)) and name:
                return old  # by an earlier run, or by the sequencer
            raise _no_candidate(name, old)

        def settled(old: Topology) -> Topology:
            if old.in_state("joining"):
                raise ClusterError("a later command has added replicas, so this one gives way")
            return decided(old)

        seen = await current_topology(self._registry)
        if name and not is_promoted and name == seen.newest[0].name:  # it may only be joining
            seen = await change_topology(self._registry, lambda old: old.retiring(name))
        decided(seen)
        if seen.in_state("joining"):
            await self.run(Wish())
        if is_promoted and name in seen.candidates:
            await self._require_able(seen.candidates[name], seen.serving[0])
        await self._change(settled)
        topology = await self._retire()
        if not is_promoted:
            await change_topology(self._registry, lambda old: old.forgetting(name))
        return topology.serving[0]

    async def _require_able(self, candidate: list[Replica], serving: Replica) -> None:
        """Wait until it could take over, as new replicas must."""
        described = (await read_description(self._registry)).schema
        new, old = (each.layout.schema_of(described) for each in (candidate[0], serving))
        if old.removals and not new.removals:
            raise InvalidInput(
                "the graph has become undirected since the candidate was added: retire it, and "
                "roll it out again"
            )

        def require_there(topology: Topology) -> None:
            if not any(topology.replica(candidate[0].number) == x for x in topology.readable):
                raise _no_candidate(candidate[0].name, topology)

        await _await_copies(self._log, candidate[0].layout, set(), self._tell, require_there)
        await self._await_room(candidate, require_there)

    async def withdraw(self) -> None:
        if self._owns(topology := await current_topology(self._registry)):
            await self._vacate(self._progress.successors, topology)
        elif topology.is_abandoned:
            await self._retire()
        await self._change(lambda old: old.without("joining") if self._owns(old) else old)

    def _owns(self, topology: Topology) -> bool:
        """Whether the joining replicas are this command's. A later one may have adopted them."""
        is_ours = topology.command == self._progress.command
        return is_ours and topology.in_state("joining") == self._progress.successors

    def _as_owner(self, topology: Topology) -> Topology:
        if self._owns(topology):
            return topology
        if topology.is_abandoned:
            raise ClusterError(
                "the new replicas were given up, since this command was paused or cut off from the "
                "log for too long, or the log had no room to wait for them: run it again"
            )
        if topology.replica(self._progress.successors[0].number):
            raise ClusterError("a later command has taken over the new replicas, and goes on")
        raise ClusterError("another operator has withdrawn the new replicas")

    def _drop_tables(self) -> None:
        if self._tables:
            self._tables.close()
        self._tables = None

    async def _head_for(self, wish: Wish) -> Topology | None:
        """Add the replicas that are wished for. None if the topology changed before that."""
        seen = await current_topology(self._registry)
        if not seen.replicas:
            raise ClusterError("the cluster has not been initialised")
        self._require_first(wish, seen)
        design = await self._design(wish, seen)
        if seen.in_state("retiring"):
            await self._retire()
            return None
        if (joining := seen.in_state("joining")) and Design.of(joining) != design:
            await self._vacate(joining, seen)
        wanted = seen.heading_for(design).owned_by(self._progress.command)
        topology = await change_topology(self._registry, lambda old: wanted if old == seen else old)
        return topology if topology == wanted else None

    def _require_first(self, wish: Wish, topology: Topology) -> None:
        """Raises `ClusterError` if a later command has done something else meanwhile."""
        first = self._first_seen = self._first_seen or topology
        if wish.model is None:
            return
        earlier = (each.model for each in first.replicas if each.state != "retiring")
        is_overtaken = self._next_replica not in (None, topology.next_replica)
        present = (topology.in_role(wish.name) or topology.serving)[0].model
        if is_overtaken or present not in (model_name(wish.model), *earlier):
            raise ClusterError("a later command has changed the replicas, so this one gives way")

    def _is_repeat(self, model: bytes, topology: Topology) -> bool:
        """Of a rollout with the same rows, which has handed over and had not ended when this began.

        To replace them again would undo what has been written since.
        """
        first, serving = self._first_seen or topology, topology.serving[0]
        oldest = next(each for each in first.replicas if not each.name)
        had_not_ended = first.is_rolling_out or serving.layout.tables != oldest.layout.tables
        has_its_rows = self._source is not None and topology.source in ("", self._source)
        return had_not_ended and has_its_rows and serving.model == model_name(model)

    async def _design(self, wish: Wish, topology: Topology) -> Design:
        from graphtide.cluster.table_files import require_same_lookups
        from graphtide.cluster.table_rollout import NewTables, TableRows
        from graphtide.model.files import as_accepted, load_model, read_program

        if wish.graph is None:
            self._drop_tables()
        self._resizes_first = False
        present = topology.in_role(wish.name)
        is_there = bool(wish.name and present) and present[0].model == model_name(wish.model or b"")
        serving = Design.of(present if is_there else topology.serving)
        design = serving._replace(
            name=wish.name,
            workers=wish.workers or serving.workers,
            cores=wish.cores or serving.cores,
            replicas=wish.replicas or serving.replicas,
        )
        description = await read_description(self._registry)
        if description.schema.text_types and design.workers > 1:
            raise InvalidInput(ONE_WORKER)
        if is_there and wish.graph:
            logger.warning(_KEPT_ROWS)
            self._drop_tables()
        if wish.model is None or is_there:
            return design
        is_repeat = partial(self._is_repeat, wish.model, topology) if not wish.name else bool
        schema = topology.serving[0].layout.schema_of(description.schema)
        stored = as_accepted(
            await read_model(self._registry, serving.model), has_times=schema.has_times
        )
        model, old = [
            await asyncio.to_thread(load_model, content, schema.feature_limit)
            for content in (wish.model, stored)
        ]
        require_same_graph(model.schema, as_read_by(old.schema, schema))
        require_x_alone(model.schema, schema)
        # The description names the tables that were loaded, which a rollout may have replaced.
        loaded = schema.conventions if topology.serving[0].number == 0 else ()
        held = merged(loaded, old.schema.conventions)
        tables = self._tables or NewTables(self._log, self._token, description, old.category_tables)
        needed = model.schema.conventions
        if wish.name and wish.graph and table_columns(model.schema) != table_columns(schema):
            raise InvalidInput(_OTHER_COLUMNS)
        if wish.graph is None:
            require_same_tables(needed, held, _OTHER_TABLES)
            require_same_lookups(model.category_tables, old.category_tables)
        elif design.workers != serving.workers:
            raise InvalidInput("--graph cannot go with another --workers: resize before or after")
        elif self._tables is None and not is_repeat():
            categories = read_program(stored).categories, read_program(wish.model).categories
            given = wish.graph, model.schema, held, categories, model.category_tables
            rows = partial(
                TableRows, *given, is_checked=wish.is_checked, adds_vertices=wish.adds_vertices
            )
            watched = schema.with_conventions(of_tables(needed)) if wish.name else schema
            await tables.read(rows, watched)
            self._tables, self._source = tables, tables.source
        if is_repeat():
            if self._tables:
                logger.warning(_REPEATED)
            self._drop_tables()
        elif wish.graph or (model.schema.removals and not schema.removals):
            if design.workers != serving.workers:  # the graph is copied partition by partition
                if wish.name:
                    raise InvalidInput("an undirected candidate cannot have another --workers")
                self._resizes_first = True
                return design
            self._tables = tables
            design = design._replace(
                tables=topology.next_layout,  # not that of any that are joining, so they withdraw
                digests=of_tables(needed),
                conventions=merged(serving.conventions, of_features(needed), model.schema.removals),
            )
        name = await store_model(self._registry, wish.model)
        return design._replace(
            model=name,
            output_width=model.output_width,
            type_widths=model.schema.type_widths,
            title=read_program(wish.model).name,
            keep=() if model.schema.keep == schema.keep else model.schema.keep,
        )

    async def _change(self, change: Callable[[Topology], Topology]) -> Topology:
        topology = await change_topology(self._registry, change)
        await asyncio.to_thread(self._nodes.fit, topology)
        return topology

    async def _hand_over(self, topology: Topology) -> None:
        successors = self._progress.successors = topology.in_state("joining")
        layouts, name = (topology.serving[0].layout, successors[0].layout), successors[0].name
        is_apart = False
        if self._tables:
            is_apart = bool(name) and self._tables.keep_apart(layouts[1], topology.readable)
            await self._tables.save(*layouts, self._progress.tell_of_tables)
        await asyncio.to_thread(self._nodes.fit, topology)
        await self._await_room(successors, self._as_owner)
        await self._await_moves(topology)
        await close_plan(self._registry, topology)
        holders = await self._holders(successors)
        await StoreDirectory(self._registry).set_retired(holders, retired=False)
        await _await_copies(self._log, successors[0].layout, set(), self._tell, self._as_owner)
        await self._await_room(successors, self._as_owner)
        if self._tables and not is_apart:
            await self._tables.fence(successors[0].layout)
        source = self._tables.source if self._tables else ""
        await self._change(lambda old: self._as_owner(old).handed_over(successors, source))
        self._progress.successors = []
        if self._tables and is_apart:  # so the sequencer refuses none of its rows from here on
            await self._tables.fence(successors[0].layout)
        if name and name == topology.promoted:  # so clients still read the serving model by it
            self._tell("letting clients move over")
            await asyncio.sleep(FAREWELL_S)

    async def _retire(self) -> Topology:
        topology = await current_topology(self._registry)
        retiring = topology.in_state("retiring")
        farewell = asyncio.create_task(asyncio.sleep(FAREWELL_S if retiring else 0))
        await self._vacate(retiring, topology)
        self._tell("letting clients move over")
        await farewell
        if retiring:
            await _await_copies(self._log, topology.serving[0].layout, set(), self._tell)
        topology = await self._change(  # any others are another command's to vacate
            lambda old: old.without("retiring") if old.in_state("retiring") == retiring else old
        )
        description = await read_description(self._registry)
        storage = open_storage(self._registry, description.storage, self._token)
        await sweep_dropped_layouts(storage, topology)
        return topology

    async def _end(self, wish: Wish, topology: Topology) -> None:
        """Only a `rollout` ends one, since the operator repeats it until it succeeds."""
        is_done = (
            wish.model and not wish.name and topology.serving[0].model == model_name(wish.model)
        )
        if is_done and topology.is_rolling_out and not topology.in_state("retiring"):
            ended = msgspec.structs.replace(topology, is_rolling_out=False)
            await change_topology(self._registry, lambda old: ended if old == topology else old)

    async def _vacate(self, replicas: list[Replica], topology: Topology) -> None:
        """Move the snapshots of the replicas that are read off the nodes that may go with these.

        Nothing says which spares will be switched off with them, so only nodes that serve stay.
        """
        if not replicas:
            return
        stores = await StoreDirectory(self._registry).list_all()
        leaving = {store.name for store in stores if not store.is_beside_log}
        leaving |= await self._holders(replicas)
        leaving -= await self._holders(topology.readable)
        leaving |= await asyncio.to_thread(self._nodes.of, [each.number for each in replicas])
        for layout in dict.fromkeys(each.layout for each in topology.readable):
            await empty_stores(self._log, leaving, layout, self._tell)

    async def _holders(self, replicas: list[Replica]) -> set[str]:
        numbers = {replica.number for replica in replicas}
        members = (await read_membership(self._registry)).members
        return {member.node for assignment, member in members.items() if assignment[0] in numbers}

    async def _await_moves(self, topology: Topology) -> None:
        """Let spares that came late take what new replicas have on machines that serve."""
        fewest = deadline_s = math.inf
        while time.monotonic() < deadline_s and (left := await self._count_movable(topology)):
            self._tell(f"moving {left} new workers off machines that serve")
            if left < fewest:
                fewest, deadline_s = left, time.monotonic() + _MOVE_PATIENCE_S

    async def _count_movable(self, topology: Topology) -> int:
        membership = await read_membership(self._registry)
        borrowed = borrowed_assignments(topology, membership)
        if all(is_loopback(membership.members[each.key].host) for each in borrowed):
            return 0
        statuses = await gather_status(self._log, None, _ANSWER_TIMEOUT_S / 2)
        hosts = {each.host for each in statuses if each.assignment is None}
        joined = [replicas_at(host, topology.assignments(), membership) for host in hosts]
        return sum(any(replicas <= {each.replica} for replicas in joined) for each in borrowed)

    async def _await_room(self, replicas: list[Replica], require_wanted: _Check) -> None:
        """Raise if the new workers would refuse to grow, and are worse off than the old ones."""
        for pause_s in (SETTLING_S, 0):
            full = too_small(*await self._await_fresh(replicas, require_wanted))
            if full is None:
                return
            await asyncio.sleep(pause_s)
        assert full is not None
        raise ClusterError(
            f"the new workers are too small, so the old ones go on serving: {describe_memory(full)}"
        )

    async def _await_fresh(
        self, replicas: list[Replica], require_wanted: _Check
    ) -> tuple[list[WorkerStatus], list[WorkerStatus]]:
        """Returns their workers, once those have measured their memory, and all others."""
        assignments = {
            (each.number, partition) for each in replicas for partition in range(each.workers)
        }
        while True:
            require_wanted(await current_topology(self._registry))
            statuses = await gather_status(self._log, None, _ANSWER_TIMEOUT_S / 2)
            members = (await read_membership(self._registry)).members
            holders = {members[key].incarnation for key in assignments & members.keys()}
            assigned = {  # but for those that have been replaced since they answered
                each.assignment.key: each
                for each in statuses
                if each.assignment and each.incarnation in holders
            }
            new = list(assigned.values())
            self._progress.restored = sum(each.restored for each in new) / len(assignments)
            fresh = sum(each.gives_fresh_rows and each.room is not None for each in new)
            if fresh == len(assignments):
                return new, [each for each in statuses if each not in new]
            disputed = [each.node for each in new if each.withheld]
            self._tell(
                f"waiting for {len(assignments)} new workers: "
                f"{len(assigned)} assigned, {fresh} fresh"
                + (f"; {min(disputed)} withholds its rows: replicas disagree" if disputed else "")
            )


def _no_candidate(name: str, topology: Topology) -> InvalidInput:
    names = ", ".join(map(repr, topology.candidates)) or "none"
    if name in topology.lapsed:
        return InvalidInput(f"{lapse_of(name)}: roll it out again")
    if name and name == topology.newest[0].name:
        return InvalidInput(f"{name!r} is still joining: let its `rollout` end, or run that again")
    if name and name == topology.promoted:
        return InvalidInput(f"{name!r} has been promoted, and is the model that serves")
    return InvalidInput(f"there is no candidate named {name!r}. The candidates are: {names}")


async def empty_stores(log: Log, leaving: set[str], layout: Layout, tell: Tell) -> None:
    """Return once no snapshot has, or can come to have, a copy that counts on these nodes."""
    directory = StoreDirectory(Registry(log))
    stores = {store.name for store in await directory.list_all()}
    if not leaving & stores:
        return
    if len(stores - leaving - await directory.retired()) < COPIES:
        raise ClusterError(f"the old nodes cannot go until {COPIES} others run a store")
    await directory.set_retired(leaving & stores, retired=True)
    await Catalogue(Registry(log), layout).close_uploads()  # they chose their stores before that
    await _await_copies(log, layout, leaving, tell)


async def _await_copies(
    log: Log,
    layout: Layout,
    leaving: set[str],
    tell: Tell,
    require_wanted: _Check = lambda _: None,
) -> None:
    """Raises if another command does away with what this one is waiting for."""
    while True:
        require_wanted(topology := await current_topology(Registry(log)))
        if topology.has_dropped(layout.number):
            raise ClusterError("another operator has resized the cluster meanwhile")
        lacking = await count_unsafe(log, layout, leaving, _ANSWER_TIMEOUT_S)
        if not lacking:
            return
        tell(f"waiting for copies of {lacking} snapshots")
        await asyncio.sleep(_POLL_S)

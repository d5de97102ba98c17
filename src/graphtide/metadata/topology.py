"""Which replicas a cluster has: one record in the registry, and the rules by which it changes.

A replica's size and model never change, so resizing and rolling out a model both replace replicas.
All that are serving have the same size and model, and one write hands over to their successors.
A *layout* is one division of the graph into partitions, with its snapshots, which replicas of one
size share, unless their models have different embedding tables, whose rows are in the snapshots.
Numbers of replicas and layouts are never reused, so a topology, however stale, is right
about what has been dropped. There are no replicas until the graph has been loaded.

A *candidate* is a model that is read only by its name, beside the one that serves. Its replicas
join as any others do, but take over only from those of that name. Nothing waits for them.
"""

import asyncio
import hashlib
from collections.abc import AsyncIterator, Callable
from itertools import groupby
from typing import Literal, NamedTuple, Self

import msgspec
from msgspec.structs import replace

from graphtide.log.registry import Entry, Registry, change_record, growing_pauses_s
from graphtide.protocol.conventions import Conventions
from graphtide.protocol.model_names import unknown_model
from graphtide.protocol.schema import KeepRule, Schema

_PREFIX = "lineup."
TOPOLOGY_KEY = f"{_PREFIX}current"
STAND_IN_MODEL = "d4a201fc12b9"  # the name of the untrained model that is served by default
MODELS_PREFIX = "models."
MAX_MODEL_BYTES = 1 << 30

_MODEL_PART_BYTES = 1 << 20
_IN_PARTS = b"in parts: "  # and how many. No model file begins so

State = Literal["joining", "serving", "candidate", "retiring"]


class TopologyConflict(Exception):
    """A change does not fit the topology, as a rule because another operator is changing it too."""


class Design(NamedTuple):
    """What some new replicas are to be."""

    replicas: int
    workers: int  # in each
    model: str  # as `model_name` gives it
    output_width: int
    cores: int | None = 1  # as in `Replica`
    type_widths: tuple[int, ...] = ()
    title: str = ""
    tables: int = 0  # as in `Layout`
    digests: Conventions = ()  # likewise
    conventions: Conventions = ()  # likewise
    keep: tuple[KeepRule, ...] = ()  # as in `Replica`
    name: str = ""  # likewise

    @classmethod
    def of(cls, replicas: "list[Replica]") -> Self:
        """What these replicas, which were added together, are."""
        first = replicas[0]
        described = first.model, first.output_width, first.cores, first.type_widths, first.title
        brought = first.layout.tables, first.layout.digests, first.layout.conventions
        return cls(len(replicas), first.workers, *described, *brought, first.keep, first.name)


class Layout(msgspec.Struct, frozen=True):
    """One division of the graph into partitions."""

    number: int
    workers: int
    tables: int = 0  # the layout for which a rollout copied the graph, as it does for new tables
    digests: Conventions = ()  # of their rows. They replace any in the cluster's description
    conventions: Conventions = ()  # likewise, what else rollouts have decided about the graph

    def schema_of(self, described: Schema) -> Schema:
        """That of the graph in its snapshots, given the one that the cluster began with."""
        return described.with_conventions(self.conventions, self.digests)


class Replica(msgspec.Struct, frozen=True):
    """A set of workers that together own every vertex. Those that join are not read yet."""

    number: int
    layout: Layout
    model: str
    output_width: int
    state: State
    cores: int | None = 1  # that `up` or Ray gives each worker; None divides the machine
    type_widths: tuple[int, ...] = ()  # how many of a row's columns each type of vertex has
    title: str = ""  # the name of the model's class, for people
    keep: tuple[KeepRule, ...] = ()  # the model's, if it is not that of the cluster's description
    name: str = ""  # of the candidate that it is, or is joining to be

    @property
    def workers(self) -> int:
        return self.layout.workers


class Topology(msgspec.Struct, frozen=True):
    """Replicas are in order of number. At most one replacement is under way."""

    replicas: tuple[Replica, ...] = ()
    next_replica: int = 0
    next_layout: int = 0
    command: str = ""  # the only one that may hand over to the joining replicas, or give them up
    is_abandoned: bool = False  # so nobody needs the retiring replicas' answers
    is_rolling_out: bool = False  # from a handover to other tables, until a `rollout` has ended
    source: str = ""  # what that handover took its rows from. 0.8.0 and earlier did not say
    promoted: str = ""  # the name that the serving model had as a candidate, and still goes by
    lapsed: tuple[str, ...] = ()  # candidates that were given up, since they kept the log full
    leaving: str = ""  # a candidate that has been retired, until that command has ended
    setback: int = 0  # by how much promotions have lowered the serving replicas' numbers

    @property
    def serving(self) -> list[Replica]:
        """At least one, once the graph has been loaded."""
        return self.in_state("serving")

    @property
    def candidates(self) -> dict[str, list[Replica]]:
        return {each[0].name: each for each in self.sets if each[0].state == "candidate"}

    @property
    def readable(self) -> list[Replica]:
        """The serving ones, and then those of the candidates."""
        return self.serving + self.in_state("candidate")

    @property
    def sets(self) -> list[list[Replica]]:
        """Replicas that were added together, and so come and go together."""
        alike = groupby(self.replicas, lambda each: replace(each, number=0))
        return [list(replicas) for _, replicas in alike]

    @property
    def by_name(self) -> dict[str, list[Replica]]:
        """Those that a read may ask for: by a candidate's name, or by their model's own."""
        named = {each[0].model: each for each in (*self.candidates.values(), self.serving)}
        return named | ({self.promoted: self.serving} if self.promoted else {}) | self.candidates

    @property
    def newest(self) -> list[Replica]:
        """Those that may have assignments which nobody has had."""
        return self.in_state("joining") or self.serving

    @property
    def layouts(self) -> set[Layout]:
        """Those in use."""
        return {replica.layout for replica in self.replicas}

    @property
    def progress(self) -> int:
        """Rises whenever replicas are added, take over, or go. So it orders topologies."""
        gone = self.next_replica - len(self.replicas)
        return self.next_replica + self.serving[0].number + self.setback + gone

    def in_state(self, state: State) -> list[Replica]:
        return [replica for replica in self.replicas if replica.state == state]

    def named(self, model: str | None) -> list[Replica]:
        """Those that a read gets which names this model, or none. Raises `InvalidInput`."""
        if model is not None and model not in self.by_name:
            raise unknown_model(model, self.by_name, self.lapsed)
        return self.serving if model is None else self.by_name[model]

    def peers_of(self, number: int) -> set[int]:
        """The other replicas of the same candidate as this one, or likewise of none."""
        name = own.name if (own := self.replica(number)) else ""
        return {each.number for each in self.replicas if each.name == name} - {number}

    def set_of(self, number: int) -> list[Replica]:
        """That of `sets` which has this replica. Empty once it has gone."""
        return next((each for each in self.sets if self.replica(number) in each), [])

    def in_role(self, name: str) -> list[Replica]:
        """Those of a candidate, if there is one by this name. With no name, the serving ones."""
        return self.candidates.get(name, []) if name else self.serving

    def replica(self, number: int) -> Replica | None:
        return next((replica for replica in self.replicas if replica.number == number), None)

    def assignments(self) -> list[tuple[int, int]]:
        """Each (replica, partition) that should have a worker. A retiring replica needs none.

        Those of candidates are last, since spares go by this order.
        """
        wanted = sorted(self.without("retiring").replicas, key=lambda each: bool(each.name))
        return [(each.number, partition) for each in wanted for partition in range(each.workers)]

    def has_retired(self, replica: int) -> bool:
        """Whether the replica is gone, now and for ever."""
        return replica < self.next_replica and self.replica(replica) is None

    def has_dropped(self, layout: int) -> bool:
        """Whether the layout's snapshots are garbage, now and for ever."""
        kept = {each.number for each in self.layouts} or {self.next_layout - 1}
        return layout < self.next_layout and layout not in kept

    def with_load_begun(self) -> Self:
        """Give out `next_layout` to load the graph into. Any earlier load can no longer count."""
        if self.replicas:
            raise TopologyConflict("the cluster has loaded a graph already")
        return replace(self, next_layout=self.next_layout + 1)

    def with_first_replicas(self, design: Design, layout: int) -> Self:
        """Make a load count, once every partition of its layout has its snapshot 0."""
        if self.replicas or layout != self.next_layout - 1:
            raise TopologyConflict("another graph was loaded at the same time")
        return self._with_replicas(design, Layout(layout, design.workers), "serving")

    def heading_for(self, design: Design) -> Self:
        """See that replicas of this design are read or joining, and no others joining."""
        if (joining := self.in_state("joining")) and Design.of(joining) == design:
            return self
        settled = self.without("joining")
        is_there = (present := self.in_role(design.name)) and Design.of(present) == design
        return settled if is_there else settled.with_successors(design)

    def owned_by(self, command: str) -> Self:
        """Make any joining replicas this command's, even if an earlier one has added them."""
        return replace(self, command=command) if self.in_state("joining") else self

    def with_successors(self, design: Design) -> Self:
        """Add replicas that are to catch up, and then take over."""
        if len(self.readable) != len(self.replicas):
            raise TopologyConflict("replicas are being replaced already")
        for layout in (each.layout for each in self.serving + self.in_role(design.name)):
            if (design.workers, design.tables) == (layout.workers, layout.tables):
                return self._with_replicas(design, layout, "joining")
        layout = Layout(
            self.next_layout, design.workers, design.tables, design.digests, design.conventions
        )
        return replace(self, next_layout=layout.number + 1)._with_replicas(
            design, layout, "joining"
        )

    def handed_over(self, successors: list[Replica], source: str = "") -> Self:
        """Let the joining replicas be read, and retire any that had their role.

        If they have other tables, `source` names the rows of those.
        """
        if not successors or self.in_state("joining") != successors:
            raise TopologyConflict("the new replicas have been withdrawn")
        new, old = successors[0], self.serving[0]
        handed = replace(self._with(self.in_role(new.name), "retiring"), command="")
        if new.name:
            promoted = "" if self.promoted == new.name else self.promoted
            handed = replace(handed._with(successors, "candidate"), promoted=promoted)
            return handed.forgetting(new.name)
        promoted = self.promoted if new.model == old.model else ""
        handed = replace(handed._with(successors, "serving"), promoted=promoted)
        if new.layout.tables == old.layout.tables:
            return handed
        return replace(handed, is_rolling_out=True, source=source)

    def promoting(self, name: str) -> Self:
        """Let a candidate's replicas serve, and retire those that did."""
        new, old = self.candidates[name], self.serving
        setback = self.setback + max(0, old[0].number - new[0].number + 1)
        handed = self._with(old, "retiring")._with(new, "serving", name="")
        return replace(handed, promoted=name, setback=setback, is_rolling_out=False, source="")

    def retiring(self, name: str) -> Self:
        """Let a candidate be read no more."""
        return replace(self._with(self.in_role(name), "retiring"), leaving=name)

    def lapsing(self, name: str) -> Self:
        """Give up a candidate that keeps the log from being trimmed."""
        return replace(self._with(self.in_role(name), "retiring"), lapsed=(*self.lapsed, name))

    def forgetting(self, name: str) -> Self:
        """With no more word of a candidate that has gone."""
        lapsed = tuple(each for each in self.lapsed if each != name)
        return replace(self, lapsed=lapsed, leaving="" if self.leaving == name else self.leaving)

    def abandoned(self) -> Self:
        """Retire any joining replicas, which have never served."""
        retired = self._with(self.in_state("joining"), "retiring")
        return replace(retired, command="", is_abandoned=True)

    def without(self, state: Literal["joining", "retiring"]) -> Self:
        """Forget these replicas, and with them any layout that only they used."""
        kept = tuple(each for each in self.replicas if each.state != state)
        if state == "joining":
            return replace(self, replicas=kept, command="")
        return replace(self, replicas=kept, is_abandoned=False)

    def _with(self, some: list[Replica], state: State, **more: str) -> Self:
        replicas = (replace(x, state=state, **more) if x in some else x for x in self.replicas)
        return replace(self, replicas=tuple(replicas))

    def _with_replicas(self, design: Design, layout: Layout, state: State) -> Self:
        numbers = range(self.next_replica, self.next_replica + design.replicas)
        details = design.cores, design.type_widths, design.title, design.keep, design.name
        new = (
            Replica(each, layout, design.model, design.output_width, state, *details)
            for each in numbers
        )
        return replace(self, replicas=(*self.replicas, *new), next_replica=numbers.stop)


def as_topology(entry: Entry | None) -> Topology:
    """The topology that an entry at `TOPOLOGY_KEY` holds."""
    return Topology() if entry is None else msgspec.json.decode(entry.value, type=Topology)


async def current_topology(registry: Registry) -> Topology:
    """The topology now, which may be empty. Needs the log's majority."""
    return as_topology(await registry.get(TOPOLOGY_KEY))


async def read_topology(registry: Registry) -> Topology:
    """A recent topology. Waits until the graph has been loaded, and so there are replicas."""
    pauses_s = growing_pauses_s()
    while not (topology := as_topology(await registry.peek(TOPOLOGY_KEY))).replicas:  # noqa: ASYNC110
        await asyncio.sleep(next(pauses_s))
    return topology


async def watch_topology(registry: Registry) -> AsyncIterator[Topology]:
    """The topology, once it has replicas, and after changes. It may lag, but never goes back."""
    async for entries in registry.watch(_PREFIX):
        if (topology := as_topology(entries.get(TOPOLOGY_KEY))).replicas:
            yield topology


async def change_topology(registry: Registry, change: Callable[[Topology], Topology]) -> Topology:
    """Apply a change to the current topology, and return the result."""
    return await change_record(registry, TOPOLOGY_KEY, as_topology, change)


def model_name(model: bytes) -> str:
    """What reads call a model file: the first 12 digits of its SHA-256."""
    return hashlib.sha256(model).hexdigest()[:12]


async def store_model(registry: Registry, model: bytes) -> str:
    """Keep a model file, for replicas to name. Returns its name."""
    name, starts = model_name(model), range(0, len(model), _MODEL_PART_BYTES)
    if len(starts) > 1:
        for part, start in enumerate(starts):
            await registry.put(_part_key(name, part), model[start : start + _MODEL_PART_BYTES])
        model = _IN_PARTS + b"%d" % len(starts)
    await registry.put(MODELS_PREFIX + name, model)
    return name


async def read_model(registry: Registry, name: str) -> bytes:
    """The model file that a replica names."""
    stored = await registry.constant(MODELS_PREFIX + name)
    if not stored.startswith(_IN_PARTS):
        return stored
    parts = range(int(stored.removeprefix(_IN_PARTS)))
    return b"".join([await registry.constant(_part_key(name, part)) for part in parts])


def _part_key(name: str, part: int) -> str:
    return f"{MODELS_PREFIX}{name}.{part}"

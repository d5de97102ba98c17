"""Which stores there are, and which of them should hold a snapshot.

Stores stand in a ring, in order of name. A snapshot goes to `COPIES` of them on different machines,
spaced evenly around it, since neighbours by name tend to fail together. That is only a choice: the
catalogue names the stores that were chosen, so nothing has to move when the ring changes. A retired
store is never chosen, and its snapshots are copied to others. Small graphs on few workers use only
the stores beside the log, so that any number of their workers' machines may be lost. A copy counts
only on a store of its snapshot's ring, and only once for each machine. Where there are just two
machines, one has two copies, which both count only if the other has the third. Where there is
just one, a large snapshot has only two copies, since a third would only fill the same disk.
"""

import math
import random
import time
from collections.abc import Callable, Collection, Iterable, Sequence, Set
from typing import NamedTuple

import msgspec

from graphtide.log.registry import Entry, Registry, change_record
from graphtide.protocol.access import Address

COPIES = 3
SAFE_COPIES = 2
FEW_WORKERS = 16  # whose snapshots three stores can take
SMALL_GRAPH_BYTES = 4 << 30  # of all partitions' snapshots, which each of those three then holds
RETIRED_KEY = "retired-stores"

_PREFIX = "stores."
_MOST_ASKED = 12  # if so many are unwilling, the fault is probably the asker's
_RING_LIFE_S_PER_STORE = 1.0  # so that listing costs each process the same at any size


class Store(NamedTuple):
    """A store process, by the name of its node."""

    name: str
    address: Address
    is_beside_log: bool
    is_lost: bool = False  # said by another store, until this one registers again
    machine: str = ""  # as the operator named it, if at all
    kernel: str = ""  # its boot id, which the containers of one machine share


class StoreDirectory:
    """The stores' records in the registry. Every method waits for as long as that does."""

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._recent: list[Store] = []
        self._listed_s = 0.0
        self._part_of_life = random.uniform(0.5, 1)  # or all of a fleet would list them at once
        self._retired: set[str] = set()

    async def register(self, store: Store) -> None:
        await self._registry.put(_PREFIX + store.name, msgspec.json.encode(store))

    async def note_boot(self, store: Store) -> None:
        """Before it registers. If the only computer has booted again, it has for every store on it.

        Or one that does not come back would pass for a second machine, and be waited for. A store
        that runs after all puts its own record right.
        """
        own, host = await self.find([store.name]), store.address[0]
        earlier = {each.kernel for each in own if each.address[0] == host} - {"", store.kernel}
        if not earlier:
            return
        entries = await self._registry.entries(_PREFIX)
        kernels = {each.kernel for each in _stores(entries) if not each.is_lost}
        if kernels <= {*earlier, "", store.kernel}:
            for key, entry in entries.items():
                if (other := _stores({key: entry})[0]).kernel in earlier and other not in own:
                    booted = msgspec.json.encode(other._replace(kernel=store.kernel))
                    await self._registry.compare_and_set(key, booted, entry.revision)

    async def report_lost(self, store: Store) -> None:
        """Take it out of the ring, which would otherwise fill with machines that are long gone."""
        key, lost = _PREFIX + store.name, store._replace(is_lost=True)
        entry = await self._registry.get(key)
        if entry is not None and not store.is_lost and _stores({key: entry}) == [store]:
            await self._registry.compare_and_set(key, msgspec.json.encode(lost), entry.revision)

    async def find(self, names: Iterable[str]) -> list[Store]:
        """Where these stores are, or recently were."""
        return _stores(await self._registry.peek_all([_PREFIX + name for name in names]))

    async def list_all(self) -> list[Store]:
        """Every store that has registered and was not dropped, in order of name."""
        return _stores(await self._registry.entries(_PREFIX))

    async def list_recent(self) -> list[Store]:
        """As `list_all`, but the more stores there are, the older the list may be."""
        life_s = _RING_LIFE_S_PER_STORE * len(self._recent) * self._part_of_life
        if time.monotonic() - self._listed_s > life_s or len(self._recent) < COPIES:
            self._recent, self._listed_s = await self.list_all(), time.monotonic()
        return self._recent

    async def drop_unused(self, retired: set[str], revision: int) -> set[str]:
        """Delete the retired and the lost, unless registered since `revision`. Returns the rest."""
        entries = await self._registry.entries(_PREFIX)
        old = _stores({key: each for key, each in entries.items() if each.revision <= revision})
        unused = {store.name for store in old if store.is_lost or store.name in retired}
        if unused:
            await self._registry.delete([_PREFIX + name for name in unused], revision)
        return {key.removeprefix(_PREFIX) for key in entries} - unused

    async def ring(self, workers: int, size_bytes: int = 0) -> list[Store]:
        """Stores that may be chosen for a snapshot of this size, in a layout of so many workers.

        New ones may be missing, but none had been retired.
        """
        retired = await self.retired()
        if retired != self._retired:
            self._recent, self._retired = [], retired
        return ring_among(await self.list_recent(), retired, workers, size_bytes)

    async def retired(self) -> set[str]:
        return as_retired(await self._registry.get(RETIRED_KEY))

    async def set_retired(self, names: Collection[str], *, retired: bool) -> None:
        """Retire these stores, or put them back in use."""
        change = set.union if retired else set.difference
        await change_record(self._registry, RETIRED_KEY, as_retired, lambda old: change(old, names))


def as_retired(entry: Entry | None) -> set[str]:
    """The names that an entry at `RETIRED_KEY` holds."""
    return set() if entry is None else msgspec.json.decode(entry.value, type=set[str])


def ring_among(
    stores: list[Store], retired: Set[str], workers: int, size_bytes: int
) -> list[Store]:
    """Those that may keep a snapshot of this size, in a layout of so many workers."""
    in_use = [store for store in stores if not (store.is_lost or store.name in retired)]
    beside_log = [store for store in in_use if store.is_beside_log]
    return beside_log if is_small(workers, size_bytes) and len(beside_log) >= COPIES else in_use


def is_small(workers: int, size_bytes: int) -> bool:
    """Whether such a snapshot belongs only on the stores beside the log."""
    return workers <= FEW_WORKERS and not is_large(workers, size_bytes)


def is_large(workers: int, size_bytes: int) -> bool:
    """Whether the graph is, if each of so many workers has a snapshot of this size."""
    return workers * size_bytes > SMALL_GRAPH_BYTES


def workers_suffice(stores: Sequence[Store], retired: Set[str], assignments: int) -> bool:
    """Whether snapshots can count without the log's machines, once lost workers are replaced."""
    machines = _real_machines(stores)
    beside_log = {machines[store.name] for store in stores if store.is_beside_log}
    apart = {machine for name, machine in machines.items() if name not in retired} - beside_log
    return min(len(apart), assignments) >= SAFE_COPIES


def copies_wanted(stores: Sequence[Store], workers: int, size_bytes: int) -> int:
    """How many of these stores should have such a snapshot."""
    is_one_computer = len({store.machine or store.address[0] for store in stores}) == 1
    return SAFE_COPIES if is_one_computer and is_large(workers, size_bytes) else COPIES


def machines_of(ring: Sequence[Store]) -> dict[str, str]:
    """Each store's machine, by its name.

    Where there are too few machines, as on one computer, addresses or else names stand for them.
    """
    by_kernel = _real_machines(ring)
    by_address = {store.name: store.machine or store.address[0] for store in ring}
    by_name = {store.name: store.name for store in ring}
    enough = (each for each in (by_kernel, by_address) if len(set(each.values())) >= COPIES)
    return next(enough, by_name)


def well_placed(ring: Sequence[Store], names: Iterable[str]) -> list[str]:
    """Of the stores named, those whose copies count: the first in the ring for each machine."""
    machines, first = machines_of(ring), dict[str, str]()
    for name in names:
        if name in machines:
            first.setdefault(machines[name], name)
    counted = list(first.values())
    return counted[:1] if _leave_a_machine_out(ring, counted) else counted


def choose(
    ring: list[Store],
    first: int,
    chosen: list[Store],
    is_willing: Callable[[Store], bool],
    copies: int = COPIES,
    *,
    log_last: bool = False,
) -> list[Store]:
    """`chosen`, and as many more as it lacks and can be found, from the ring's `first` store on.

    `log_last` is for whole copies, each of which wants the snapshot on its own disk in any case.
    """
    machines, chosen, asked = machines_of([*chosen, *ring]), list(chosen), 0
    in_turn = _by_strides(ring[first:] + ring[:first])
    for store in sorted(in_turn, key=lambda store: log_last and store.is_beside_log):
        if len(chosen) >= copies or asked == _MOST_ASKED:
            break
        names = [each.name for each in [*chosen, store]]
        is_apart = all(machines[store.name] != machines[each.name] for each in chosen)
        if is_apart and not (len(names) == COPIES and _leave_a_machine_out(ring, names)):
            asked += 1
            if is_willing(store):
                chosen.append(store)
    return chosen


def _real_machines(ring: Sequence[Store]) -> dict[str, str]:
    """If others have a boot id, a store without has not run since an upgrade, and adds none."""
    signs = {store.name: store.machine or store.kernel for store in ring}
    any_known = min(filter(None, signs.values()), default="")
    return {store.name: signs[store.name] or any_known or store.address[0] for store in ring}


def _leave_a_machine_out(ring: Sequence[Store], names: Iterable[str]) -> bool:
    """Whether they share one, though there is another. Two are left while a third is drained."""
    if len({store.machine or store.address[0] for store in ring}) == 1:
        return False  # boot ids that differ at one address are those of one machine's boots
    machines = _real_machines(ring)
    return len({machines.get(name) for name in names}) == 1 < len(set(machines.values()))


def _by_strides(ring: list[Store]) -> list[Store]:
    """The first store and those evenly spaced from it, then the neighbour of each, and so on."""
    stride = math.ceil(len(ring) / COPIES)
    return [store for start in range(stride) for store in ring[start::stride]]


def _stores(entries: dict[str, Entry]) -> list[Store]:
    return sorted(msgspec.json.decode(entry.value, type=Store) for entry in entries.values())

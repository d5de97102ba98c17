"""Copies count only on stores that are staying, apart, and right for their snapshot."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from graphtide.cluster.bootstrap import await_stores
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.ray.actors import actor_name
from graphtide.cluster.ray.placement import Machine, PlacedWorker
from graphtide.cluster.ray.placer import Placer
from graphtide.cluster.replacement import Spares, Wish, replace_replicas
from graphtide.cluster.waiting import StepWaiter
from graphtide.log.nats.server.disk import LogDisk
from graphtide.log.registry import Registry
from graphtide.metadata.stores import (
    FEW_WORKERS,
    SMALL_GRAPH_BYTES,
    Store,
    StoreDirectory,
    choose,
    well_placed,
)
from graphtide.metadata.topology import Design, Layout, change_topology, current_topology
from graphtide.protocol.access import Access
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.schema import Schema
from graphtide.snapshots.copies import survey_snapshots
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.snapshots.stores.blobs import StorageError
from graphtide.snapshots.stores.fanout import Fanout
from graphtide.system.linux import boot_id
from graphtide.system.progress import report_nothing
from tests.keys import PARTITIONER
from tests.log.helpers import found_cluster
from tests.log.rig import TOKEN, LogCluster, free_ports
from tests.snapshots.stores.servers import (
    Bytes,
    StoreCluster,
    eventually,
    fetched,
    random_source,
    same,
)

FIRST, OTHERS = (0, 1, 2), (3, 4, 5)
MANY = 17  # workers, so that their stores are used


class Rig:
    """Six stores, and no workers."""

    def __init__(self, log: LogCluster, stores: StoreCluster) -> None:
        self.log, self.stores = log, stores
        self.access = Access(list(log.urls), TOKEN)
        self.layout = Layout(0, MANY)

    def run(self, scenario):
        async def main():
            async with asyncio.timeout(120), self.log.connected() as log:
                return await scenario(Registry(log))

        return asyncio.run(main())

    def load_onto_three_workers(self, workers: int, **options) -> None:
        """The other stores start only afterwards."""

        async def load(registry):
            for partition in range(workers):
                await self._snapshots(registry).save_first(
                    partition, partial(random_source, partition, 9)
                )
            await found_cluster(registry.log, Schema(3), workers)

        self.layout = Layout(0, workers)
        self.stores.start(*FIRST, is_beside_log=False, **options)
        self.stores.await_registered(len(FIRST))
        self.run(load)

    def start_others(self, **options) -> None:
        self.stores.start(*OTHERS, **options)
        self.stores.await_registered(len(FIRST + OTHERS))

    def survey(self):
        return self.run(lambda registry: survey_snapshots(registry.log, self.layout, 2))

    def can_load_all(self) -> bool:
        async def fetch_all(registry):
            snapshots = self._snapshots(registry)
            return [await fetched(snapshots, each) for each in range(self.layout.workers)]

        return all(
            same(image, random_source(at, 9)) for at, image in enumerate(self.run(fetch_all))
        )

    def _snapshots(self, registry) -> Snapshots:
        storage = open_storage(registry, self.stores.storage, TOKEN)
        return Snapshots(registry, self.layout, storage, PARTITIONER)


@pytest.fixture
def rig(tmp_path):
    with LogCluster(tmp_path, sequencers=False) as log:
        stores = StoreCluster(tmp_path, log, len(FIRST + OTHERS))
        try:
            yield Rig(log, stores)
        finally:
            stores.kill(*stores.processes)


@pytest.mark.parametrize("sign", ["machine", "kernel"])
def test_containers_with_addresses_of_their_own_are_known_to_share_a_machine(sign):
    ring = [Store(f"{n:02}", (f"pod-{n}", 0), False, **{sign: str(n % 3)}) for n in range(18)]
    for first in range(len(ring)):
        chosen = choose(ring, first, [], lambda _: True)
        assert len({getattr(store, sign) for store in chosen}) == 3


def test_of_two_machines_each_has_a_copy():
    ring = [Store(f"{n:02}", (f"pod-{n}", 0), False, machine=str(n // 15)) for n in range(18)]
    for first in range(len(ring)):
        chosen = choose(ring, first, [], lambda _: True)
        assert {store.machine for store in chosen} == {"0", "1"}
        assert len(well_placed(ring, [store.name for store in chosen])) == 3
    assert well_placed(ring, ["00", "01", "02"]) == ["00"]


def test_of_two_machines_each_must_have_taken_a_snapshot_before_it_counts(rig):
    def save(registry):
        return rig._snapshots(registry).save(0, random_source(1, 9))

    rig.stores.start(0, 1, machine="one")
    rig.stores.start(2, machine="other")
    rig.stores.await_registered(3)
    rig.stores.kill(2)
    with pytest.raises(StorageError, match="store-2"):
        rig.run(save)
    rig.stores.kill(1)
    rig.stores.start(2, machine="other")
    assert rig.run(save)


def test_on_one_computer_addresses_stand_for_machines():
    ring = [Store(f"{n:02}", (f"host-{n % 3}", n), False, kernel="one") for n in range(18)]
    assert len({store.address[0] for store in choose(ring, 0, [], lambda _: True)}) == 3


@pytest.mark.parametrize(
    ("workers", "options", "copies"),
    [(MANY, {"machine": "shared"}, 1), (4, {}, 0)],
    ids=["on one machine", "not beside the log"],
)
def test_misplaced_copies_do_not_count_and_are_made_again_elsewhere(rig, workers, options, copies):
    async def register_others(registry):
        for store in OTHERS:
            address = rig.stores.addresses[store]
            known = Store(f"store-{store}", address, True, machine=f"machine-{store}")
            await StoreDirectory(registry).register(known)

    rig.load_onto_three_workers(workers, **options)
    eventually(lambda: all(each.is_whole() for each in rig.survey()))
    rig.run(register_others)
    assert {each.copies for each in rig.survey()} == {copies}
    for store in OTHERS:
        rig.stores.start(store, machine=f"machine-{store}")
    eventually(lambda: all(each.is_whole() for each in rig.survey()))
    rig.stores.kill(*FIRST)
    assert rig.can_load_all()


def test_a_snapshot_that_turns_out_smaller_than_expected_counts_where_it_was_put(rig):
    class Overestimated(Bytes):
        expected_bytes = SMALL_GRAPH_BYTES // FEW_WORKERS + 1

    rig.layout = Layout(0, FEW_WORKERS)
    rig.stores.start(*FIRST, is_beside_log=False)
    rig.start_others()
    assert rig.run(lambda registry: rig._snapshots(registry).save(0, Overestimated(1, b"a graph")))
    status = rig.survey()[0]
    assert (status.copies, status.wanted, status.lacking) == (2, 2, ())


def test_a_store_that_left_before_the_last_boot_is_not_taken_for_a_second_machine(rig):
    departed = Store("departed", ("127.0.0.2", *free_ports(1)), False, kernel="an earlier boot")
    rig.load_onto_three_workers(MANY, lost_after_s=1)
    rig.run(lambda registry: StoreDirectory(registry).register(departed))
    eventually(lambda: all(each.is_whole() for each in rig.survey()))


def test_a_log_node_that_is_not_back_after_a_boot_is_not_taken_for_a_second_machine(rig):
    async def register(registry):
        for n, address in enumerate([*rig.stores.addresses[:2], ("127.0.0.2", *free_ports(1))]):
            earlier = Store(f"store-{n}", address, True, kernel="an earlier boot")
            await StoreDirectory(registry).register(earlier)

    def have_registered() -> bool:
        found = rig.run(lambda registry: StoreDirectory(registry).list_all())
        return all(store.kernel == boot_id() for store in found[:2])

    rig.run(register)
    rig.stores.start(0, 1)
    eventually(have_registered)
    assert rig.run(lambda registry: rig._snapshots(registry).save(0, random_source(1, 9)))


def test_a_store_that_has_moved_between_machines_speaks_for_no_other(rig):
    stores = [Store(f"store-{n}", (f"pod-{n}", 1), True, kernel=str(n // 2)) for n in range(3)]

    async def move(registry):
        directory = StoreDirectory(registry)
        for store in stores:
            await directory.register(store)
        await directory.note_boot(stores[0]._replace(kernel="2"))
        return await directory.list_all()

    assert rig.run(move) == stores


@pytest.mark.parametrize("departed", [1, 2])
def test_stores_that_left_before_boot_ids_were_recorded_are_not_taken_for_machines(departed):
    ring = [Store(f"{n:02}", (f"pod-{n}", 0), False, kernel="one") for n in range(MANY)]
    ring += [Store(f"gone-{n}", (f"gone-{n}", 0), False) for n in range(departed)]
    assert well_placed(ring, ["00", "01", "02"]) == ["00", "01", "02"]


def test_boot_ids_at_one_address_are_of_one_machine():
    ring = [Store(f"log-{n}", ("127.0.0.1", n), True, kernel=str(n // 2)) for n in range(3)]
    assert well_placed(ring, ["log-0", "log-1"]) == ["log-0", "log-1"]


def test_a_small_graph_is_not_loaded_until_every_log_node_has_its_store(rig):
    def register(*names):
        async def scenario(registry):
            for name in names:
                await StoreDirectory(registry).register(Store(name, (name, 1), "log" in name))

        rig.run(scenario)

    register("log-0", "log-1", "worker-0", "worker-1")
    with pytest.raises(ClusterError, match="gave up"):
        await_stores(rig.access, 4, StepWaiter(2, report_nothing))
    register("log-2")
    await_stores(rig.access, 4, StepWaiter(60, report_nothing))


def test_no_snapshot_is_left_on_the_spares_that_may_go_with_the_old_machines(rig):
    def hand_over(old):
        joined = old.with_successors(Design(1, MANY, "another-model", 4))
        return joined.handed_over(joined.in_state("joining"))

    rig.load_onto_three_workers(MANY)
    rig.start_others()
    rig.run(lambda registry: change_topology(registry, hand_over))
    replace_replicas(rig.access, Wish(), Spares(), StepWaiter(120, report_nothing))
    rig.stores.kill(*FIRST)
    assert rig.can_load_all()


def test_the_placer_runs_a_lost_workers_store_until_no_snapshot_needs_it(rig, tmp_path):
    running = {}
    ray = SimpleNamespace(
        machines=lambda: [Machine("back", "id", cpus=0)],
        actors=lambda: dict.fromkeys(running, "id"),
        start=lambda node, _: running.update({actor_name(node): node}),
        kill=lambda name, _: running.pop(name),
        sweep=lambda _: None,
    )
    options = ClusterOptions(workers=1, cores=1)
    placer = Placer(ClusterFolder.at(tmp_path), options.lay_out(range(options.node_count)), ray)
    placer._pool.workers = [PlacedWorker(f"store-{store}", "back", 0) for store in FIRST]
    placer._absences.lost = lambda names, _: set(names)

    async def heartbeat(registry):
        topology = await current_topology(registry)
        placer._dismiss(topology, set())
        await placer._release_stores(registry.log, topology)
        placer._place()
        return {node.name for node in running.values() if node.is_store_only}

    rig.load_onto_three_workers(MANY)
    rig.stores.kill(*FIRST)
    rig.start_others()
    assert rig.run(heartbeat) == {f"store-{store}" for store in FIRST}
    rig.stores.start(*FIRST, is_beside_log=False)
    eventually(lambda: not rig.run(heartbeat))
    rig.stores.kill(*FIRST)
    assert rig.can_load_all()


def test_a_lost_whole_copy_leaves_the_log_its_room(rig, tmp_path, monkeypatch):
    class Large(Bytes):
        expected_bytes = SMALL_GRAPH_BYTES + 1

    def without_gigabytes(stores, ring, request):
        return Fanout(stores, ring, replace(request, expected_bytes=0))

    def holders():
        return [each for each in FIRST if any(not p.suffix for p in rig.stores.files(each, 0))]

    def kept_bytes():
        least = LogDisk(tmp_path).space().needed_bytes
        disks = (LogDisk(tmp_path, rig.stores.folders[each]) for each in FIRST)
        return sum(disk.space().needed_bytes - least for disk in disks)

    def with_copies(count, old):
        first = old.replicas[0]
        return replace(old, replicas=tuple(replace(first, number=n) for n in range(count)))

    async def load(registry):
        await rig._snapshots(registry).save_first(0, partial(Large, 0, b"a graph"))
        await found_cluster(registry.log, Schema(3), 1)
        await change_topology(registry, partial(with_copies, 2))

    monkeypatch.setattr("graphtide.snapshots.stores.client.Fanout", without_gigabytes)
    rig.layout = Layout(0, 1)
    for store in range(5):
        rig.stores.start(store, machine=f"m{store}", is_beside_log=store in FIRST, lost_after_s=1)
    rig.stores.await_registered(5)
    rig.run(load)
    rig.stores.kill(4)
    eventually(lambda: len(holders()) >= 2 and kept_bytes() == 0)
    rig.run(lambda registry: change_topology(registry, partial(with_copies, 1)))
    eventually(lambda: kept_bytes() > 0)  # a lone copy's next snapshot needs a log node

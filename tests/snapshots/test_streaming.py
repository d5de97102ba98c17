"""A whole copy's snapshots that are too large to hold in memory, with faults as they move."""

import asyncio
import errno
import itertools
import shutil
import threading
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, Mock

import pytest

from graphtide.log.registry import Registry
from graphtide.metadata.stores import Store, choose, copies_wanted
from graphtide.metadata.topology import Layout
from graphtide.protocol.schema import Schema
from graphtide.snapshots import own_disk, saving
from graphtide.snapshots.content import InParts
from graphtide.snapshots.copies import survey_snapshots
from graphtide.snapshots.manifest import SavedSnapshot
from graphtide.snapshots.own_disk import NO_DISK, OwnDisk
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.snapshots.stores.parts import PART_BYTES
from tests.keys import PARTITIONER
from tests.log.helpers import found_cluster
from tests.log.rig import TOKEN, LogCluster
from tests.snapshots.stores.servers import (
    STORES,
    Bytes,
    StoreCluster,
    eventually,
    fetched,
    random_source,
    same,
)
from tests.snapshots.stores.unreliable_s3 import unreliable_s3

LAYOUT = Layout(0, workers=1)
LARGE = 17_000_000  # entries, which make more parts than a transfer keeps in memory
LATE_PIECE = 125  # by which the first parts must have left the saver's memory
_positions = itertools.count(1)


class Rig:
    def __init__(self, log: LogCluster, stores: StoreCluster) -> None:
        self.log, self.stores, self.storage = log, stores, stores.storage

    @asynccontextmanager
    async def worker(self, own=NO_DISK):
        """As a process that has just started."""
        async with asyncio.timeout(120), self.log.connected() as log:
            storage = open_storage(Registry(log), self.storage, TOKEN)
            yield Snapshots(Registry(log), LAYOUT, storage, PARTITIONER, own)

    def run(self, step, own=NO_DISK):
        async def main():
            async with self.worker(own) as snapshots:
                return await step(snapshots)

        return asyncio.run(main())

    def save(self, source: Bytes) -> Bytes:
        assert self.run(lambda snapshots: snapshots.save(0, source, is_urgent=True))
        return Bytes(source.position, source.content)

    def fetch(self, own=NO_DISK) -> Bytes:
        return self.run(lambda snapshots: fetched(snapshots, 0), own)

    def settles(self) -> None:
        """On three copies of the snapshot, and no other file."""

        async def copies(snapshots):
            return (await survey_snapshots(snapshots._log, LAYOUT, 1))[0].copies

        eventually(lambda: self.run(copies) == 3)
        eventually(lambda: all(len(self.stores.files(store, 0)) == 1 for store in STORES))


def next_source(entries=LARGE, midway=lambda: None) -> Bytes:
    class Interrupted(Bytes):
        def __iter__(self):
            for index, piece in enumerate(super().__iter__()):
                if index == LATE_PIECE:
                    midway()
                yield piece

    plain = random_source(next(_positions), entries)
    return Interrupted(plain.position, plain.content)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("streaming")
    with LogCluster(folder, sequencers=False) as log, StoreCluster(folder, log) as stores:
        Rig(log, stores).run(lambda each: each.save_first(0, lambda: random_source(0, 9)))
        Rig(log, stores).run(lambda each: found_cluster(each._log, Schema(3), 1))
        yield log, stores
    shutil.rmtree(folder)


@pytest.fixture
def rig(cluster):
    log, stores = cluster
    stores.start(*(store for store in STORES if store not in stores.processes))
    return Rig(log, stores)


def test_a_save_goes_on_when_all_its_stores_crash_and_come_back(rig):
    saved = rig.save(next_source(midway=lambda: rig.stores.start(*STORES)))
    assert same(rig.fetch(), saved)
    rig.settles()


def test_a_store_that_is_left_behind_is_sent_only_the_rest(rig):
    saved = rig.save(next_source(midway=lambda: rig.stores.kill(0)))
    (unfinished,) = [path for path in rig.stores.files(0, 0) if path.suffix]
    with unfinished.open("rb") as file:
        assert any(file.read(100))
        rig.stores.start(0)
        rig.settles()
        file.seek(-100, 2)
        assert any(file.read())
    rig.stores.kill(1, 2)
    assert same(rig.fetch(), saved)


def test_a_repair_outlasts_the_crash_of_its_senders_and_its_receiver(rig):
    def has_a_part():
        for path in rig.stores.files(0, 0):
            with path.open("rb") as file:
                return any(file.read(PART_BYTES + 100)[PART_BYTES:])
        return False

    saved = rig.save(next_source())
    rig.settles()
    rig.stores.files(0, 0)[0].unlink()
    eventually(has_a_part)
    rig.stores.start(*STORES)
    rig.settles()
    rig.stores.kill(1, 2)
    assert same(rig.fetch(), saved)


def test_a_save_that_is_given_up_leaves_the_last_snapshot_and_nothing_else(rig):
    def fail():
        raise MemoryError

    saved = rig.save(next_source(9))
    with pytest.raises(MemoryError):
        rig.save(next_source(midway=fail))
    rig.settles()
    assert same(rig.fetch(), saved)


def test_a_reader_outlasts_a_newer_snapshot_and_a_crash_of_all_stores(rig):
    async def read(snapshots):
        _, content = await snapshots.open(0)
        await asyncio.to_thread(rig.save, next_source(9))
        rig.stores.kill(*STORES)
        reading = asyncio.create_task(asyncio.to_thread(content.read, 0, content.size_bytes))
        await asyncio.to_thread(rig.stores.start, *STORES)
        return Bytes(saved.position, bytes(await reading))

    saved = rig.save(next_source())
    assert same(rig.run(read), saved)
    rig.settles()


def test_a_worker_restarts_from_its_nodes_store_or_its_cache_with_no_store_running(rig, tmp_path):
    beside_store, elsewhere = OwnDisk(store=rig.stores.folders[0]), OwnDisk(cache=tmp_path)
    saved = rig.save(next_source(3_000_000))
    rig.settles()
    rig.run(lambda snapshots: snapshots.keep_on_own_disk(0), elsewhere)
    rig.stores.kill(*STORES)
    assert same(rig.fetch(beside_store), saved) and same(rig.fetch(elsewhere), saved)
    with pytest.raises(StorageError):
        rig.fetch()


def test_a_cache_that_is_old_torn_or_foreign_is_mended_and_never_believed(rig, tmp_path):
    own = OwnDisk(cache=tmp_path)
    assert same(rig.save(next_source(3_000_000)), rig.fetch(own))
    (old,) = (path.read_bytes() for path in tmp_path.iterdir())
    saved = rig.save(next_source(3_000_000))
    assert same(rig.fetch(own), saved)
    (cached,) = tmp_path.iterdir()
    sound = cached.read_bytes()
    swapped = sound[PART_BYTES : 2 * PART_BYTES] + sound[:PART_BYTES] + sound[2 * PART_BYTES :]
    for spoiled in old, sound[:-1], b"", sound[:4096] + bytes(4096) + sound[8192:], swapped:
        cached.write_bytes(spoiled)
        assert same(rig.fetch(own), saved)
        assert (cached.read_bytes() == sound) is True


@pytest.mark.parametrize(
    "fault",
    [("_LEFT_FREE_BYTES", 2**60), ("write_at", Mock(side_effect=OSError(errno.EIO, "it failed")))],
    ids=["no room", "a write fails"],
)
def test_a_snapshot_is_cached_once_the_disk_can_take_it(rig, tmp_path, monkeypatch, fault):
    async def scenario(snapshots):
        with monkeypatch.context() as for_a_while:
            for_a_while.setattr(own_disk, *fault)
            await fetched(snapshots, 0)
            await snapshots.keep_on_own_disk(0)
        await snapshots.keep_on_own_disk(0)

    monkeypatch.setattr(saving, "_CACHING_PAUSE_S", 0, raising=False)
    saved, own = rig.save(next_source(9)), OwnDisk(cache=tmp_path)
    rig.run(scenario, own)
    rig.stores.kill(*STORES)
    assert same(rig.fetch(own), saved)


@pytest.mark.parametrize("stores", [(), ("store-0", "store-1")], ids=["in a bucket", "on stores"])
def test_a_snapshot_without_checks_in_its_parts_is_replaced_if_no_store_scrubs_it(stores):
    snapshots = Snapshots(Mock(), LAYOUT, Mock(is_safe=AsyncMock(return_value=True)), PARTITIONER)
    snapshots._catalogue.is_current = AsyncMock(return_value=True)
    old = SavedSnapshot(1, Blob(0, 0, 0, 20, checksum=7), stores)
    assert asyncio.run(snapshots.is_endangered(old)) == (not stores)


def test_nothing_is_cached_where_a_store_on_the_same_machine_has_it(rig, tmp_path):
    assert same(rig.save(next_source(9)), rig.fetch(OwnDisk(host="127.0.0.1", cache=tmp_path)))
    assert not list(tmp_path.iterdir())


def test_of_five_copies_whose_turns_come_together_only_one_uploads(rig):
    class Slow(Bytes):
        def __iter__(self):
            uploaders.append(self.position)
            may_end.wait(60)
            return super().__iter__()

    async def save():
        async with rig.worker() as snapshots:
            return await snapshots.save(0, Slow(next(_positions), b"a graph"), gives_way=True)

    async def scenario():
        outcomes = []
        for outcome in asyncio.as_completed([save() for _ in range(5)]):
            outcomes.append(await outcome)
            if len(outcomes) == 4:
                may_end.set()
        return outcomes

    uploaders, may_end = [], threading.Event()
    assert asyncio.run(scenario()) == [False] * 4 + [True]
    assert uploaders == [rig.fetch().position]


def test_a_buckets_refusals_are_named_and_only_that_of_uploads_stops_a_save(rig):
    async def scenario(snapshots):
        async def failures():
            newest = await snapshots.newest(0)
            found = snapshots.save_failure(newest), snapshots.delete_failure(newest)
            return ["AccessDenied" in (each or "") for each in found]

        assert await snapshots.save(0, next_source(9))
        s3.refusal = lambda kind: (403, "AccessDenied") if kind == "PUT" else None
        with pytest.raises(StorageError):
            await snapshots.save(0, next_source(9))
        assert await failures() == [True, False]
        s3.refusal = lambda kind: (403, "AccessDenied") if kind == "DELETE" else None
        assert await snapshots.save(0, next_source(9)) and await snapshots.save(0, next_source(9))
        assert await failures() == [False, True]
        s3.refusal = lambda _: None
        assert await snapshots.save(0, next_source(9))
        assert await failures() == [False, False] and len(s3.objects) == 1

    with unreliable_s3() as s3:
        rig.storage = s3.bucket
        rig.run(scenario)


def test_whole_copies_keep_a_large_snapshot_themselves_and_one_computer_keeps_two():
    ring = [Store(f"log-{n}", (f"l{n}", 0), True) for n in range(3)]
    ring += [Store(f"worker-{n}", (f"w{n}", 0), False) for n in range(3)]
    chosen = choose(ring, 4, [], lambda _: True, log_last=True)
    assert chosen[0] == ring[4] and sorted(chosen) == ring[3:]
    assert len(choose(ring[:5], 4, [], lambda _: True, log_last=True)) == 3
    together = [store._replace(address=("127.0.0.1", 0)) for store in ring]
    cases = (ring, 10**10), (together, 10**9), (together, 10**10)
    assert [copies_wanted(stores, 1, size_bytes) for stores, size_bytes in cases] == [3, 3, 2]


@pytest.mark.parametrize(("parts", "times"), [(20, 1), (30, 2)])
def test_a_snapshot_that_one_pass_would_hold_whole_is_fetched_only_once(parts, times):
    asked, blob = [], Blob(0, 0, 0, parts * PART_BYTES, 0, "", seed="0")
    content = InParts(blob, lambda index: asked.append(index) or memoryview(b"x"), lambda: None)
    content.keep_between_passes()
    for _ in range(2):
        content.read(0, 1)
        content.drop_cache()
    assert asked.count(0) == times

"""Snapshots on real stores and a real S3 server. Each test has a partition to itself."""

import asyncio
import itertools
import shutil
import socket
import threading
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from graphtide.log.registry import Registry
from graphtide.metadata.storage import Bucket
from graphtide.metadata.stores import StoreDirectory
from graphtide.metadata.topology import Layout
from graphtide.node.store import upkeep
from graphtide.node.store.config import StoreConfig
from graphtide.node.worker.copy_watch import CopyWatch
from graphtide.protocol.formats import PEER_FORMAT, UnknownFormat
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.schema import Schema
from graphtide.snapshots import saving
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.copies import HOLDINGS_SUBJECT, survey_snapshots
from graphtide.snapshots.manifest import MAX_OPEN_UPLOADS
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import Blob, StorageError
from graphtide.snapshots.stores.folder import Folder
from graphtide.snapshots.stores.parts import as_parts, count_parts
from graphtide.system.polling import readable
from tests.cluster.waiting import eventually as eventually_found
from tests.keys import PARTITIONER
from tests.log.helpers import found_cluster
from tests.log.rig import TOKEN, LogCluster, free_ports
from tests.snapshots.stores.servers import (
    STORES,
    StoreCluster,
    eventually,
    fetched,
    loaded_from,
    objects_of,
    random_source,
    s3_server,
    same,
)

PARTITIONS = 32
TWO_PARTS = 1_500_000  # entries
LAYOUT = Layout(0, PARTITIONS)
NO_LOG = ("nats://127.0.0.1:1",)  # a store that never sees the catalogue repairs nothing
_partitions = itertools.count()


class Rig:
    """A loaded cluster without workers, and blocking calls to it."""

    def __init__(self, log: LogCluster, client: StoreCluster) -> None:
        self.log = log
        self.stores = client
        self.storage = client.storage

    def connected(self, scenario):
        async def main():
            async with asyncio.timeout(60), self.log.connected() as log:
                return await scenario(Registry(log))

        return asyncio.run(main())

    def run(self, scenario, partitioner=PARTITIONER):
        def begin(registry):
            storage = open_storage(registry, self.storage, TOKEN)
            snapshots = Snapshots(registry, LAYOUT, storage, partitioner)
            return scenario(snapshots, Catalogue(registry, LAYOUT))

        return self.connected(begin)

    def save(self, partition: int, position: int, *entries: int) -> bool:
        source = random_source(position, *entries)
        return self.run(lambda snapshots, _: snapshots.save(partition, source))

    def loads(self, partition: int, position: int) -> bool:
        return same(
            self.run(lambda snapshots, _: loaded_from(snapshots, partition)),
            random_source(position),
        )

    def upload(self, partition: int, position: int):
        """What a worker does before it commits."""

        async def scenario(snapshots, catalogue):
            manifest = await catalogue.begin(partition, position)
            return await snapshots.upload(partition, manifest, random_source(position))

        return self.run(scenario)

    def get(self, blob: Blob):
        async def read_all(registry):
            names = [f"store-{store}" for store in STORES]
            reader = await open_storage(registry, self.storage, TOKEN).reader(blob, names)
            return [reader.read(index) for index in range(count_parts(blob))]

        return self.connected(read_all)

    def holds_only(self, store: int, partition: int, position: int, *entries: int) -> bool:
        content = random_source(position, *entries).content
        try:
            files = self.stores.files(store, partition)
            found = [(Blob.parse(path.name), path.read_bytes()) for path in files]
        except FileNotFoundError:
            return False
        pieces = [memoryview(content)]
        return [blob and b"".join(as_parts(blob, pieces)) == held for blob, held in found] == [True]

    def settles_on(self, partition: int, position: int, *entries: int) -> None:
        eventually(
            lambda: all(self.holds_only(store, partition, position, *entries) for store in STORES)
        )


@pytest.fixture(scope="module")
def loaded(tmp_path_factory):
    async def load(snapshots, _):
        for partition in range(PARTITIONS):
            await snapshots.save_first(partition, partial(random_source, 0, 9))

    folder = tmp_path_factory.mktemp("snapshots")
    with LogCluster(folder, sequencers=False) as log, StoreCluster(folder, log) as client:
        Rig(log, client).run(load)
        Rig(log, client).connected(lambda keys: found_cluster(keys.log, Schema(3), PARTITIONS))
        yield log, client


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with s3_server(tmp_path_factory.mktemp("s3")) as running:
        yield running


@pytest.fixture
def rig(loaded):
    log, client = loaded
    client.start(*STORES)
    return Rig(log, client)


@pytest.fixture
def s3_rig(loaded, bucket):
    rig = Rig(*loaded)
    rig.storage = bucket
    return rig


@pytest.fixture
def partition():
    return next(_partitions)


def flip_a_bit(path: Path) -> None:
    with path.open("r+b") as file:
        byte = file.read(3_000_000)[-1]
        file.seek(-1, 1)
        file.write(bytes([byte ^ 1]))


def test_the_catalogue_only_moves_forward_and_history_takes_no_disk(rig, partition):
    saved = [rig.save(partition, position) for position in (3, 8, 8, 5, 13)]
    assert saved == [True, True, False, False, True]
    assert rig.loads(partition, 13)
    rig.settles_on(partition, 13)


@pytest.mark.parametrize("other", [Partitioner.seeded(1), UNKEYED])
def test_a_snapshot_is_never_loaded_under_another_partitioning_key(rig, partition, other):
    assert rig.save(partition, 1)
    with pytest.raises(UnknownFormat, match="another partitioning key"):
        rig.run(lambda snapshots, _: loaded_from(snapshots, partition), other)
    assert rig.run(lambda snapshots, _: snapshots.save(partition, random_source(2)), other)
    with pytest.raises(UnknownFormat, match="another partitioning key"):
        rig.loads(partition, 2)


def test_a_large_snapshot_comes_in_parts(rig, partition):
    big = random_source(1, entries=3_000_000)
    assert rig.run(lambda snapshots, _: snapshots.save(partition, big))
    with patch.object(wire, "ask", wraps=wire.ask) as ask:
        assert same(rig.run(lambda snapshots, _: fetched(snapshots, partition)), big)
    assert [call.args[1].verb for call in ask.call_args_list].count("get") == 3


def test_a_download_that_breaks_off_goes_on_though_a_later_snapshot_was_saved(
    rig, partition, monkeypatch
):
    big, ask, has_broken = random_source(1, entries=3_000_000), wire.ask, []

    def holders_of(blob):
        return sum((folder / blob.name).exists() for folder in rig.stores.folders)

    def ask_over_a_link_that_breaks_once(address, request, patience_s):
        connection = ask(address, request, patience_s)
        if request.verb != "get" or has_broken:
            return connection
        has_broken.append(True)
        with connection:
            first_bytes = connection.recv(1000)
            assert rig.save(partition, 2)
            eventually(lambda: holders_of(request.blob) <= 1)
        near, far = socket.socketpair()
        with far:
            far.sendall(first_bytes)
        return near

    assert rig.run(lambda snapshots, _: snapshots.save(partition, big))
    monkeypatch.setattr(wire, "ask", ask_over_a_link_that_breaks_once)
    assert same(rig.run(lambda snapshots, _: fetched(snapshots, partition)), big)


def test_replicas_save_one_partition_while_others_load_it(rig, partition):
    async def scenario(snapshots, _):
        async def replica(positions):
            for position in positions:
                await snapshots.save(partition, random_source(position))

        async def reader():
            position = 1
            while position < 20:
                image = await loaded_from(snapshots, partition)
                position = image.position
                assert same(image, random_source(position))

        await replica([1])
        await asyncio.gather(replica(range(2, 21, 2)), replica(range(2, 21, 3)), reader(), reader())

    rig.run(scenario)
    rig.settles_on(partition, 20)


def test_a_zombie_cannot_commit_a_snapshot_that_was_overtaken(rig, partition):
    late = rig.upload(partition, 5)
    assert rig.save(partition, 9)
    assert rig.run(lambda _, catalogue: catalogue.commit(late)).saved.position == 9
    rig.settles_on(partition, 9)


def test_workers_that_keep_dying_before_they_commit_fill_no_disk(rig, partition):
    assert rig.save(partition, 1)
    uploads = [rig.upload(partition, position) for position in range(2, 9)]
    eventually(lambda: len(rig.stores.files(0, partition)) == 1 + MAX_OPEN_UPLOADS)
    assert rig.run(lambda _, catalogue: catalogue.commit(uploads[0])).saved.position == 1
    assert rig.loads(partition, 1)


def test_one_copy_does_not_count(rig, partition):
    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)
    rig.stores.kill(0, 1)
    with pytest.raises(StorageError, match="fewer than 2 stores"):
        rig.save(partition, 2)
    assert rig.loads(partition, 1)


def test_a_paused_store_is_passed_over_and_catches_up(rig, partition):
    rig.stores.pause(0)
    assert rig.save(partition, 1)
    assert rig.save(partition, 2)
    assert rig.loads(partition, 2)
    rig.stores.resume(0)
    rig.settles_on(partition, 2)


def test_a_full_store_refuses_but_still_serves(rig, partition):
    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)
    rig.stores.start(0, reserve_bytes=2**60)
    rig.stores.kill(1)
    with pytest.raises(StorageError, match=r"no room.*snapshots leave [\d,]+ for the log"):
        rig.save(partition, 2)
    rig.stores.kill(2)
    assert rig.loads(partition, 1)
    rig.stores.start(1, 2)
    assert rig.save(partition, 3)


def test_every_disk_is_lost_in_turn_and_nothing_with_them(rig, partition):
    assert rig.save(partition, 1)
    for store in STORES:
        rig.stores.kill(store)
        shutil.rmtree(rig.stores.folders[store])
        rig.stores.start(store)
        rig.settles_on(partition, 1)
    assert rig.loads(partition, 1)


def test_a_store_that_returns_with_an_old_disk_is_brought_up_to_date(rig, partition, tmp_path):
    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)
    (old,) = rig.stores.files(0, partition)
    shutil.copy(old, tmp_path)
    assert rig.save(partition, 2)
    rig.stores.kill(0)
    shutil.rmtree(rig.stores.folders[0])
    shutil.copytree(tmp_path, rig.stores.folders[0])
    old.with_suffix(".partial").write_bytes(b"half an upload")
    rig.stores.start(0)
    assert rig.loads(partition, 2)
    rig.settles_on(partition, 2)


def test_damaged_copies_are_never_loaded_and_are_repaired(rig, partition):
    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)
    rig.stores.start(0, 1, log_urls=NO_LOG, scrub_bytes_per_s=1)
    rig.stores.kill(2)
    (flipped,), (cut,) = rig.stores.files(0, partition), rig.stores.files(1, partition)
    flip_a_bit(flipped)
    cut.write_bytes(cut.read_bytes()[:-8])
    with pytest.raises(StorageError, match="sound copy"):
        rig.get(Blob.parse(flipped.name))
    rig.stores.start(2)
    assert all(rig.loads(partition, 1) for _ in range(5))
    rig.stores.start(0, 1)
    rig.settles_on(partition, 1)


def test_a_copy_counts_only_once_its_store_has_checked_it(rig, partition):
    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)
    (path,) = [each for each in rig.stores.files(0, partition) if not each.suffix]
    sound = path.read_bytes()

    def copies():
        return rig.connected(lambda keys: survey_snapshots(keys.log, LAYOUT, 10))[partition].copies

    eventually(lambda: copies() == 3)
    rig.stores.kill(0)
    flip_a_bit(path)
    rig.stores.start(0, scrub_bytes_per_s=1)
    assert copies() == 2
    rig.stores.start(0)
    eventually(lambda: copies() == 3)
    assert path.read_bytes() == sound
    rig.settles_on(partition, 1)  # both other stores may have begun to send it


def test_a_store_that_misses_a_question_about_its_copies_is_asked_again(rig, partition):
    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)

    async def copies(registry):
        publish, questions = registry.log.publish, itertools.count()

        def lose_the_first(subject, *rest):
            if subject != HOLDINGS_SUBJECT or next(questions):
                publish(subject, *rest)

        registry.log.publish = lose_the_first
        return (await survey_snapshots(registry.log, LAYOUT, 30))[partition].copies

    def copies_with_no_loss():
        return rig.connected(lambda keys: survey_snapshots(keys.log, LAYOUT, 10))[partition].copies

    eventually(lambda: copies_with_no_loss() == 3)  # a file is there before it has been checked
    assert rig.connected(copies) == 3


def test_a_copy_that_is_deleted_or_changed_behind_its_stores_back_stops_counting(rig, partition):
    def copies():
        return rig.connected(lambda keys: survey_snapshots(keys.log, LAYOUT, 10))[partition].copies

    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)
    eventually(lambda: copies() == 3)
    for store in STORES:  # or they would repair each other
        rig.stores.pause(store)
    paths = [rig.stores.files(store, partition)[0] for store in STORES]
    paths[0].unlink()
    paths[1].write_bytes(b"")
    flip_a_bit(paths[2])
    for store in STORES:
        rig.stores.resume(store)
    assert copies() == 0


def test_garbage_is_swept_during_a_long_repair_which_is_then_given_up(rig, tmp_path, monkeypatch):
    """The store under test has two snapshots, and a peer that takes the first part of one."""
    pair, folder = [next(_partitions), next(_partitions)], Folder(tmp_path, 0)
    for partition in pair:
        assert rig.save(partition, 1, TWO_PARTS)
        rig.settles_on(partition, 1, TWO_PARTS)
        shutil.copy(rig.stores.files(0, partition)[0], tmp_path)
    sent, rounds = [], asyncio.Queue()

    def outlast_both(_store, request, parts_from):
        for _ in parts_from(0):
            sent.append(request.blob)
            if len(sent) == 1:
                assert all(rig.save(partition, 2) for partition in pair)
                eventually(lambda: not folder.blobs() and not chores._held, 30)

    async def repair_all():
        await upkeep.Upkeep._repair_all(chores)
        rounds.put_nowait(list(sent))

    async def until_a_round_has_sent(registry):
        nonlocal chores
        [store] = await StoreDirectory(registry).find({"store-0"})
        config = StoreConfig(node=store.name, log_urls=(), token=TOKEN, folder="")
        chores = upkeep.Upkeep(store, folder, config, registry)
        chores._repair_all = repair_all
        async with asyncio.TaskGroup() as tasks:
            running = tasks.create_task(chores.run())
            while not await rounds.get():
                pass
            running.cancel()

    chores = None
    monkeypatch.setattr(upkeep, "calls", SimpleNamespace(has=lambda *_: False, upload=outlast_both))
    rig.connected(until_a_round_has_sent)
    assert len(sent) == 1
    assert not folder.blobs()


def test_a_snapshot_without_copies_is_replaced_at_the_same_position(rig, partition):
    def replace(snapshots, _):
        return snapshots.save(partition, random_source(1), endangered=lost.blob)

    def endangered():
        async def look(snapshots, _):
            newest = await snapshots.newest(partition)
            return newest if await snapshots.is_endangered(newest) else None

        return rig.run(look)

    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)
    assert endangered() is None
    rig.stores.kill(*STORES)
    for store in STORES:
        rig.stores.files(store, partition)[0].unlink()
    rig.stores.start(*STORES)
    lost = eventually_found(endangered)
    assert [rig.run(replace), rig.run(replace)] == [True, False]
    rig.settles_on(partition, 1)
    assert endangered() is None


@pytest.mark.parametrize("seed", ["", "7" * 16], ids=["of an earlier release", "in parts"])
def test_an_upload_that_is_cut_short_or_wrong_leaves_nothing(rig, partition, seed):
    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)
    before = rig.stores.files(0, partition)
    request = wire.StoreRequest(TOKEN, "put", Blob(0, partition, 99, 1000, checksum=1, seed=seed))
    with wire.ask(rig.stores.addresses[0], request, 10) as connection:
        wire.send(connection, wire.PartHeader(1000))
        connection.sendall(bytes(500))
        assert rig.stores.files(0, partition) != before
    eventually(lambda: rig.stores.files(0, partition) == before)
    with wire.ask(rig.stores.addresses[0], request, 10) as connection:
        wire.send(connection, wire.PartHeader(1000))
        connection.sendall(bytes(1000))
        with pytest.raises(StorageError, match="not those of"):
            wire.expect_consent(connection)
    assert rig.stores.files(0, partition) == before


def head(length: int) -> bytes:
    """Of a message that a store will go on to read."""
    return wire._HEADER.pack(length, PEER_FORMAT)


def test_strangers_and_garbage_get_nothing_and_harm_nobody(rig, partition):
    assert rig.save(partition, 1)
    rig.settles_on(partition, 1)
    blob = Blob.parse(rig.stores.files(0, partition)[0].name)
    for address in rig.stores.addresses:
        for verb in ("has", "room", "get", "put"):
            with pytest.raises(StorageError, match="token is wrong"):
                wire.ask(address, wire.StoreRequest("a guess", verb, blob), 10)
        for garbage in (b"GET / HTTP/1.1\r\n\r\n", head(3) + b"abc", head(4096) + b"\x91" * 4096):
            with socket.create_connection(address) as connection:
                connection.sendall(garbage)
    assert rig.save(partition, 2)
    assert [process.poll() for process in rig.stores.processes.values()] == [None] * 3


def test_a_stranger_who_sends_a_byte_now_and_then_keeps_no_place(rig):
    with socket.create_connection(rig.stores.addresses[0]) as connection:
        connection.sendall(head(4096))
        for _ in range(100):
            if readable([connection], 0.2):
                return
            connection.sendall(b"?")
    pytest.fail("the store was still listening")


def paths(bucket: Bucket, partition: int) -> list[str]:
    return [found["path"] for found in objects_of(bucket).list(f"0/{partition}").collect()]


def test_s3_keeps_only_the_newest_snapshot(s3_rig, bucket, partition):
    big = random_source(7, entries=3_000_000)
    assert s3_rig.save(partition, 1)
    s3_rig.upload(partition, 2)
    assert s3_rig.run(lambda snapshots, _: snapshots.save(partition, big))
    assert same(s3_rig.run(lambda snapshots, _: loaded_from(snapshots, partition)), big)
    assert len({path.split("/")[2] for path in paths(bucket, partition)}) == 1


@pytest.mark.parametrize("damage", ["delete", "overwrite"])
def test_a_damaged_snapshot_in_s3_is_never_loaded(s3_rig, bucket, partition, damage):
    blob = s3_rig.upload(partition, 1).blob
    part = max(paths(bucket, partition))
    if damage == "delete":
        objects_of(bucket).delete(part)
    else:
        objects_of(bucket).put(part, bytes(objects_of(bucket).head(part)["size"]))
    with pytest.raises(StorageError, match="incomplete or corrupt"):
        s3_rig.get(blob)


@pytest.mark.parametrize("fault", ["aws_secret_access_key", "endpoint"])
def test_s3_that_refuses_or_is_away_is_a_storage_error(s3_rig, bucket, partition, fault):
    wrong = f"http://127.0.0.1:{free_ports(1)[0]}"
    s3_rig.storage = Bucket(bucket.url, {**bucket.options, fault: wrong})
    with pytest.raises(StorageError, match="the bucket"):
        s3_rig.save(partition, 1)
    assert s3_rig.run(lambda snapshots, _: snapshots.newest_position(partition)) == 0


def test_patience_with_a_first_snapshot_begins_when_an_upload_fails(monkeypatch):
    durations_s, ended_s = iter([500, 50, 50]), [0]

    async def fail(*_, **__):
        ended_s.append(ended_s[-1] + next(durations_s))
        raise StorageError("a disk stalled")

    monkeypatch.setattr(saving, "time", SimpleNamespace(monotonic=lambda: ended_s[-1]))
    snapshots = SimpleNamespace(newest_position=AsyncMock(return_value=None), save=fail)
    with pytest.raises(StorageError, match="stalled"):
        asyncio.run(Snapshots.save_first(snapshots, 0, lambda: None))
    assert ended_s == [0, 500, 550, 600]


def test_a_snapshot_in_s3_counts_only_while_a_worker_sees_it_there(s3_rig, bucket, partition):
    async def scenario(registry):
        storage = open_storage(registry, bucket, TOKEN)
        snapshots = Snapshots(registry, LAYOUT, storage, PARTITIONER)
        watch = CopyWatch(registry.log, snapshots, partition)

        async def until_safe(is_safe):
            while (await survey_snapshots(registry.log, LAYOUT, 1))[partition].is_safe != is_safe:
                pass

        await until_safe(False)
        watching = asyncio.create_task(watch.run(has_bucket=True))
        await until_safe(True)
        assert watch.take_endangered(1) is None
        objects_of(bucket).delete(max(paths(bucket, partition)))
        await until_safe(False)
        watching.cancel()

    assert s3_rig.save(partition, 1)
    s3_rig.connected(scenario)


def test_a_snapshot_in_s3_is_kept_until_its_reader_has_it(s3_rig, bucket, partition):
    async def scenario(snapshots, _):
        get_part, has_begun, may_go_on = (
            snapshots._storage._bucket._get_part,
            threading.Event(),
            threading.Event(),
        )

        def get_part_late(*arguments):
            has_begun.set()
            may_go_on.wait()
            return get_part(*arguments)

        snapshots._storage._bucket._get_part = get_part_late
        fetching = asyncio.create_task(loaded_from(snapshots, partition))
        await asyncio.to_thread(has_begun.wait)
        for position in (2, 3):
            assert await snapshots.save(partition, random_source(position))
        may_go_on.set()
        assert same(await fetching, random_source(1))

    assert s3_rig.save(partition, 1)
    s3_rig.run(scenario)
    assert s3_rig.save(partition, 4)
    assert len({path.split("/")[2] for path in paths(bucket, partition)}) == 1

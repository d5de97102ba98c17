"""Two clusters with one identity and one prefix in S3: both are older, or one is an image."""

import asyncio
import contextlib
import os
import shutil

import pytest

from graphtide.log.registry import Registry
from graphtide.metadata.description import Description, describe, new_identity
from graphtide.metadata.storage import Bucket
from graphtide.metadata.topology import Layout
from graphtide.protocol.schema import Schema
from graphtide.snapshots.catalogue import Catalogue
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.system import linux
from graphtide.system.linux import place_of
from tests.keys import PARTITIONER
from tests.log.rig import NODES, TOKEN, LogCluster
from tests.snapshots.stores.servers import (
    fetched,
    objects_of,
    random_source,
    s3_server,
)

LAYOUT = Layout(0, 1)


class Cluster:
    """Each step is taken as by a process that has just started."""

    def __init__(self, log: LogCluster, bucket: Bucket, identity: str = "") -> None:
        self.log, self.bucket, self.identity = log, bucket, identity

    def run(self, step):
        async def main():
            async with asyncio.timeout(90), self.log.connected() as connection:
                registry = Registry(connection)
                wanted = Description(schema=Schema(3), storage=self.bucket, identity=self.identity)
                await describe(registry, wanted)
                storage = open_storage(registry, self.bucket, TOKEN)
                snapshots = Snapshots(registry, LAYOUT, storage, PARTITIONER)
                return await step(snapshots, storage, registry)

        return asyncio.run(main())

    def save(self, *positions: int) -> None:
        async def step(snapshots, *_):
            for position in positions:
                assert await snapshots.save(0, random_source(position, 9))

        self.run(step)

    def loaded_position(self) -> int:
        return self.run(lambda snapshots, *_: fetched(snapshots, 0)).position

    def wants_another(self) -> bool:
        async def step(snapshots, *_):
            return await snapshots.is_endangered(await snapshots.newest(0))

        return self.run(step)

    def drop_layout(self) -> None:
        self.run(lambda _, storage, __: storage.sweep(lambda blob: blob.layout == LAYOUT.number))

    def registry_keys(self) -> set[str]:
        return set(self.run(lambda _, __, registry: registry.keys())[0])


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with s3_server(tmp_path_factory.mktemp("s3")) as running:
        yield running


@pytest.fixture
def bucket(server, tmp_path):
    return Bucket(f"{server.url}/{tmp_path.name}", server.options)


def count_blobs(bucket: Bucket) -> int:
    return len({each["path"].split("/")[2] for each in objects_of(bucket).list().collect()})


def is_on_a_counted_disk(folder) -> bool:
    """If not, as in a container's overlay, a log that restarts there may be its own image."""
    number = folder.stat().st_dev
    device = linux.SYS / "dev" / "block" / f"{os.major(number)}:{os.minor(number)}"
    return any((each / "diskseq").exists() for each in (device, device / ".."))


def test_older_clusters_spare_each_others_snapshots_even_of_the_same_graph(tmp_path, bucket):
    with contextlib.ExitStack() as stack:
        ours, theirs = (
            Cluster(stack.enter_context(LogCluster(tmp_path / name, sequencers=False)), bucket)
            for name in ("ours", "theirs")
        )
        theirs.save(0)
        ours.save(0, 1, 2)
        assert theirs.loaded_position() == 0
        assert count_blobs(bucket) == 2
        ours.drop_layout()
        assert theirs.loaded_position() == 0
        assert count_blobs(bucket) == 1
        assert not any(key.startswith("uploads.") for key in ours.registry_keys())


def test_an_image_spares_the_snapshot_that_it_starts_from_and_all_later_ones(tmp_path, bucket):
    identity = new_identity()
    with LogCluster(tmp_path / "original", sequencers=False) as log:
        original = Cluster(log, bucket, identity)
        original.save(0, 1)
        log.kill(*NODES)
        shutil.copytree(log.folder, tmp_path / "image")
        with LogCluster(tmp_path / "image", sequencers=False) as copied:
            image = Cluster(copied, bucket, identity)
            assert image.wants_another()
            image.save(2, 3)
            assert not image.wants_another()

            log.start(*NODES)
            assert original.loaded_position() == 1
            assert original.wants_another() != is_on_a_counted_disk(tmp_path)
            original.save(2, 3, 4)
            assert image.loaded_position() == 3
            image.save(5, 6)
            assert original.loaded_position() == 4
            assert count_blobs(bucket) == (2 if is_on_a_counted_disk(tmp_path) else 3)


def test_nothing_that_a_rebooted_cluster_keeps_can_read_the_snapshot_that_it_leaves(
    tmp_path, bucket
):
    async def stored_values(_, __, registry):
        keys, _ = await registry.keys()
        entries = [await registry.get(key) for key in keys]
        return b"".join(entry.value for entry in entries if entry)

    with LogCluster(tmp_path / "before", sequencers=False) as log:
        (cluster := Cluster(log, bucket)).save(0)
        left = cluster.run(lambda snapshots, *_: snapshots.newest(0)).blob
        assert left.key.encode() in cluster.run(stored_values)
    shutil.copytree(log.folder, tmp_path / "after")  # which is in other places, as after a reboot
    with LogCluster(tmp_path / "after", sequencers=False) as log:
        (cluster := Cluster(log, bucket)).save(1)
        assert left.key.encode() not in cluster.run(stored_values)
    objects = objects_of(bucket)
    paths = [each["path"] for each in objects.list(f"0/0/{left.begun.name}").collect()]
    stored = b"".join(objects.get(path).bytes() for path in paths)
    plain = random_source(0, 9).content
    assert len(stored) == left.size_bytes
    assert not any(plain[start : start + 8] in stored for start in range(len(plain) - 8))


@pytest.mark.parametrize("device", ["sdb", "sdb/sdb1"])
def test_an_image_that_gets_the_originals_device_number_is_in_another_place(tmp_path, device):
    def place_with_disk(count: int) -> str:
        (tmp_path / "sdb" / "diskseq").write_text(f"{count}\n")
        return place_of(tmp_path, system=tmp_path)

    number = tmp_path.stat().st_dev
    (tmp_path / device).mkdir(parents=True)
    (by_number := tmp_path / "dev" / "block").mkdir(parents=True)
    (by_number / f"{os.major(number)}:{os.minor(number)}").symlink_to(tmp_path / device)
    assert place_with_disk(7) == place_with_disk(7) != place_with_disk(8)


def test_so_is_one_on_a_system_that_does_not_count_its_disks(tmp_path):
    """To `stat`, such an image is the same folder with other contents."""
    (tmp_path / "log").write_text("the original's")
    original = place_of(tmp_path, system=tmp_path)
    (tmp_path / "log").write_text("the image's")
    assert place_of(tmp_path, system=tmp_path) != original


def test_a_node_that_may_not_read_the_count_of_disks_has_a_place_all_the_same(tmp_path):
    number = tmp_path.stat().st_dev
    device = tmp_path / "dev" / "block" / f"{os.major(number)}:{os.minor(number)}"
    (device / "diskseq").mkdir(parents=True)  # which not even root can read
    assert "" != place_of(tmp_path, system=tmp_path) != place_of(tmp_path, system=tmp_path)


def test_a_count_of_disks_proves_nothing_where_the_boot_id_is_hidden(tmp_path, monkeypatch):
    number = tmp_path.stat().st_dev
    (device := tmp_path / "dev" / "block" / f"{os.major(number)}:{os.minor(number)}").mkdir(
        parents=True
    )
    (device / "diskseq").write_text("7\n")
    monkeypatch.setattr(linux, "PROC", tmp_path)
    assert place_of(tmp_path, system=tmp_path) != place_of(tmp_path, system=tmp_path)


def test_a_worker_that_outlives_the_log_spares_its_snapshot_from_an_image(tmp_path, bucket):
    def restart_on_other_disks(put_away: str, taken: str) -> None:
        for node in NODES:
            (tmp_path / node).rename(tmp_path / f"{put_away}-{node}")
            (tmp_path / f"{taken}-{node}").rename(tmp_path / node)
        log.start(*NODES)

    async def step(snapshots, *_):
        assert await snapshots.save(0, random_source(0, 9))
        log.kill(*NODES)
        for node in NODES:
            shutil.copytree(tmp_path / node, tmp_path / f"image-{node}")
        restart_on_other_disks("original", "image")
        for position in 1, 2:
            assert await snapshots.save(0, random_source(position, 9))

    with LogCluster(tmp_path, sequencers=False) as log:
        (cluster := Cluster(log, bucket)).run(step)
        log.kill(*NODES)
        restart_on_other_disks("image", "original")
        assert cluster.loaded_position() == 0
    assert count_blobs(bucket) == 2


def test_garbage_still_goes_while_log_nodes_move_one_at_a_time(tmp_path, bucket):
    with LogCluster(tmp_path, sequencers=False) as log:
        cluster = Cluster(log, bucket)
        cluster.save(0)
        for position, node in enumerate(NODES, 1):
            log.kill(node)
            shutil.copytree((tmp_path / node).rename(tmp_path / f"old-{node}"), tmp_path / node)
            log.start(node)
            cluster.save(position)
        assert count_blobs(bucket) == 1


def test_an_upload_that_ends_long_after_it_was_overtaken_is_still_swept(tmp_path, bucket):
    async def step(snapshots, storage, registry):
        put, has_begun, may_go_on = storage._bucket.put, asyncio.Event(), asyncio.Event()

        async def put_late(*arguments):
            storage._bucket.put = put
            has_begun.set()
            await may_go_on.wait()
            return await put(*arguments)

        storage._bucket.put = put_late
        late = asyncio.create_task(snapshots.save(0, random_source(0, 9)))
        await has_begun.wait()
        for position in range(1, 7):
            begun = await Catalogue(registry, LAYOUT).begin(0, position)
            snapshot = await snapshots.upload(0, begun, random_source(position, 9))
            await storage.sweep(
                (await Catalogue(registry, LAYOUT).commit(snapshot)).is_garbage, 0, 0
            )
        assert b'"ticket":0' not in (await registry.get("uploads.0.0")).value
        may_go_on.set()
        assert not await late

    with LogCluster(tmp_path, sequencers=False) as log:
        Cluster(log, bucket).run(step)
    assert count_blobs(bucket) == 1

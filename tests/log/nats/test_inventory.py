"""A real server's files, in which records have been removed since its Raft snapshots."""

import asyncio
import errno
import shutil
from io import BytesIO
from unittest.mock import DEFAULT, Mock

import pytest

from graphtide.log.nats.server import files
from graphtide.log.nats.server.disk import LogDisk, _mark
from graphtide.log.nats.server.s2 import decompress
from graphtide.log.nats.server.supervision import LogServer
from graphtide.log.registry import Registry
from tests.log.helpers import all_copies_current
from tests.log.nats.test_copied_losses import run_patiently
from tests.log.nats.test_holes import stop_cleanly, until_all_verified
from tests.log.rig import NODES
from tests.log.sequencer.test_trimming import trim_behind

REMOVED = "put", "set", "long", "single", "prefix.", "barrier"


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    async def scenario(cluster, history):
        registry = Registry(history.log)
        keys = "kept", "put", "set", "long", "single", "prefix.0", "prefix.1"
        revisions = {key: await registry.put(key, b"old") for key in keys}
        for _ in range(12):
            await history.write(1)
        await all_copies_current(history.log)
        await stop_cleanly(cluster, NODES[0])  # which saves snapshots
        cluster.start(NODES[0])
        await until_all_verified(cluster)
        for key, value in {
            "put": b"",
            "new": b"",
            "long": bytes(20_000),
            "newer": bytes(20_000),
        }.items():
            await registry.put(key, value)
        await registry.compare_and_set("set", b"", revisions["set"])
        await registry.compare_and_set("newest", b"", 0)
        await registry.delete(["single", "prefix."], (await registry.keys())[1])
        await trim_behind(history.log, 4)
        await history.write(1)
        await all_copies_current(history.log)

    run_patiently(folder := tmp_path_factory.mktemp("log"), scenario)
    return folder / NODES[0]


@pytest.fixture
def disk(original, tmp_path):
    shutil.copytree(original / "jetstream", tmp_path / "jetstream")
    return LogDisk(tmp_path)


def drop(disk, stream, is_dropped):
    """Leave no bad checksum behind, as when the server compacts a block."""
    for block in disk.folder.rglob(f"streams/{stream}/msgs/*.blk"):
        rest, kept = block.read_bytes(), b""
        for record in files.records_in(rest):
            length = files.RECORD.unpack_from(rest)[0] & ~files.HAS_HEADERS
            kept, rest = kept + (b"" if is_dropped(record) else rest[:length]), rest[length:]
        block.write_bytes(kept)


def drop_keys(disk, *keys):
    subjects = tuple(f"registry.{key}".encode() for key in keys)
    drop(disk, "registry", lambda record: bytes(record.subject).startswith(subjects))


def short_streams(disk):
    return sorted(disk.take_inventory().values())


def test_keys_that_were_replaced_or_deleted_are_not_lost_and_no_change_hides_one_that_is(disk):
    assert not short_streams(disk)
    drop_keys(disk, *REMOVED)
    assert not short_streams(disk)
    drop_keys(disk, "kept")
    assert short_streams(disk) == ["registry"]


def test_a_beginning_may_be_gone_only_as_far_as_it_was_trimmed(disk):
    drop(disk, "order", lambda record: record.sequence == 1)
    assert not short_streams(disk)
    drop(disk, "order", lambda record: record.sequence <= 11)
    assert short_streams(disk) == ["order"]


def test_a_loss_is_remembered_when_no_snapshot_shows_it_until_the_copy_is_discarded(disk):
    drop_keys(disk, "kept")
    disk.take_inventory()
    for snapshot in list(disk.folder.rglob("snap.*")):
        snapshot.unlink()
    assert short_streams(disk) == ["registry"]
    disk.discard()
    assert not short_streams(disk)


def test_a_disk_that_is_too_full_for_the_mark_delays_the_start(disk, monkeypatch):
    async def prepare():
        config = Mock(folder=disk.folder, snapshot_folder="", peers=[], record_life_s=1)
        config.configure_mock(host="127.0.0.1", port=0, token="unused")
        await LogServer(config, Mock(is_left_out=False), "", Mock())._prepare()

    drop_keys(disk, "kept")
    mark = Mock(wraps=_mark, side_effect=[OSError(errno.ENOSPC, "full"), DEFAULT])
    monkeypatch.setattr("graphtide.log.nats.server.disk._mark", mark)
    asyncio.run(prepare())
    assert list(disk._marked_short().values()) == ["registry"]


def test_each_kind_of_copy_is_decompressed():
    literal, short, repeat, long_repeat = b"\x04ab", b"\x01\x02", b"\x09\0", b"\x15\0\x02"
    block = b"\x1b" + literal + short + repeat + long_repeat + b"\x06\x02\0" + b"\x0b\x01\0\0\0"
    assert decompress(BytesIO(block), 100) == b"ab" * 12 + b"bbb"

"""Damage that leaves every count of a server as it was."""

import asyncio
import os
import shutil
import struct
from contextlib import closing

import psutil
import pytest

from graphtide.log.nats.server import scrub
from graphtide.log.nats.server.disk import LogDisk
from graphtide.log.nats.server.files import HAS_HEADERS, RECORD, last_sequences
from graphtide.log.nats.server.scrub import Scrubber
from graphtide.log.registry import Registry
from tests.log.failures import run
from tests.log.helpers import all_copies_current
from tests.log.nats.test_holes import stop_cleanly, until_all_verified
from tests.log.rig import NODES

NODE = NODES[0]
ALL_BYTES = 1 << 30


def flip(path, offset):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


async def until_refilled(cluster):
    output = cluster.folder / f"{NODE}-logserver.log"
    while "discarding this copy" not in output.read_text():  # noqa: ASYNC110
        await asyncio.sleep(0.1)
    await until_all_verified(cluster)


def test_a_block_may_grow_be_replaced_or_go_but_not_change(tmp_path):
    (blocks := tmp_path / "shard0" / "msgs").mkdir(parents=True)
    grown, replaced, gone, cut = (blocks / f"{number}.blk" for number in range(4))
    for block in grown, replaced, gone, cut:
        block.write_bytes(b"records")
    scrubber = Scrubber(tmp_path)
    scrubber.follow()
    with grown.open("ab") as file:
        file.write(b" and more")
    (blocks / "new").write_bytes(b"fewer")
    (blocks / "new").replace(replaced)
    gone.unlink()
    for _ in range(2):
        assert scrubber.find_rot(ALL_BYTES)[0] is None
        scrubber.follow()
    flip(grown, 10)
    os.truncate(cut, 3)
    scrubber.follow()
    assert [scrubber.find_rot(ALL_BYTES)[0] for _ in range(2)] == [grown, cut]


def test_a_block_that_is_replaced_twice_between_two_looks_has_not_changed(tmp_path):
    """As a server does that replays its trims. Ext4 gives out an inode again as soon as it can."""
    (blocks := tmp_path / "shard0" / "msgs").mkdir(parents=True)
    (block := blocks / "1.blk").write_bytes(b"records")
    scrubber = Scrubber(tmp_path)
    for number in range(40):
        if number % 2 == 0:
            scrubber.follow()
            assert scrubber.find_rot(ALL_BYTES)[0] is None
        (blocks / "new").write_bytes(b"%d" % number)
        (blocks / "new").replace(block)


async def delete_once_followed(cluster, block):
    parent = psutil.Process(cluster.processes[NODE, "logserver"].pid)
    while str(block) not in [each.path for each in parent.open_files()]:  # noqa: ASYNC110
        await asyncio.sleep(0.05)
    block.unlink()


@pytest.mark.parametrize("streams", ["shard*", "registry"])
def test_a_block_that_is_deleted_under_a_running_server_is_replaced(tmp_path, streams):
    async def scenario(cluster, history):
        await Registry(history.log).put("kept", b"safe")
        await history.write(10)
        await until_all_verified(cluster)
        block = largest(LogDisk(tmp_path / NODE), f"streams/{streams}/msgs/*.blk")
        await delete_once_followed(cluster, block)
        await until_refilled(cluster)

    run(tmp_path, scenario)


def test_a_block_amid_the_registrys_gaps_may_go_only_once_its_keys_have(tmp_path):
    async def scenario(cluster, history):
        for key in "first", "middle", "often", "often", "often", "last":  # each fills a block
            await Registry(history.log).put(key, key.encode().ljust(5 << 20))
            await asyncio.sleep(0.5)
        await until_all_verified(cluster)
        blocks = (tmp_path / NODE).rglob("streams/registry/msgs/*.blk")
        [block] = [each for each in blocks if b"registry.middle" in last_sequences(each)]
        assert "is damaged" not in (tmp_path / f"{NODE}-logserver.log").read_text()
        await delete_once_followed(cluster, block)
        await until_refilled(cluster)

    run(tmp_path, scenario)


def test_a_block_that_rots_under_a_running_server_is_replaced(tmp_path):
    async def scenario(cluster, history):
        await until_all_verified(cluster)
        block = max((tmp_path / NODE).rglob("streams/shard*/msgs/*.blk"), key=os.path.getsize)
        output = tmp_path / f"{NODE}-logserver.log"
        offset = 100
        while "has changed" not in output.read_text():  # it may not have been hashed yet
            flip(block, offset := offset + 1)
            await asyncio.sleep(1)
        await until_refilled(cluster)

    run(tmp_path, scenario)


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    """The folder of a real server, with Raft logs that hold the last writes, and Raft snapshots."""

    async def scenario(cluster, history):
        await stop_cleanly(cluster, NODE)
        cluster.start(NODE)
        await until_all_verified(cluster)
        for size in range(32):  # each length of the hash's last packet
            await Registry(history.log).put(f"key.{size:02}", bytes(size))
        for _ in range(20):  # each is an entry of its own
            await history.write(1)
        await all_copies_current(history.log)

    run(folder := tmp_path_factory.mktemp("log"), scenario)
    return folder / NODE


@pytest.fixture
def disk(stored, tmp_path):
    return LogDisk(shutil.copytree(stored, tmp_path / NODE, ignore=lambda *_: ["reserve"]))


def largest(disk, pattern):
    return max(disk.folder.rglob(pattern), key=os.path.getsize)


def first_found(disk):
    with closing(disk.scrubber()) as scrubber:
        scrubber.follow()
        return scrubber.find_rot(ALL_BYTES)[0]


@pytest.mark.parametrize(
    "pattern",
    ["streams/shard*/msgs/*.blk", "_js_/S-*/msgs/*.blk", "_js_/_meta_/msgs/*.blk", "snap.*"],
)
def test_a_block_that_rots_before_it_is_first_hashed_is_found(disk, pattern):
    assert first_found(disk) is None
    size = (path := largest(disk, pattern)).stat().st_size
    for offset in 0, 1, 2, 3, 4, 12, size - 9, size - 1:
        flip(path, offset)
        assert first_found(disk) == path
        flip(path, offset)


@pytest.mark.parametrize("streams", ["shard*", "order", "registry"])
def test_so_is_a_length_that_no_checksum_covers(disk, streams):
    path, start = largest(disk, f"streams/{streams}/msgs/*.blk"), 0
    whole = path.read_bytes()
    while start < len(whole):
        length, _, _, subject_bytes = RECORD.unpack_from(whole, start)
        subjects_length, headers_length = start + 20, start + RECORD.size + subject_bytes
        for offset in [subjects_length, headers_length][: 2 if length & HAS_HEADERS else 1]:
            flip(path, offset)
            assert first_found(disk) == path
            flip(path, offset)
        start += length & ~HAS_HEADERS
    assert first_found(disk) is None


@pytest.mark.parametrize("pattern", ["msgs/*.blk", "snapshots/snap.*"])
def test_a_raft_file_that_is_deleted_under_a_running_server_is_replaced(tmp_path, pattern):
    async def scenario(cluster, history):
        await stop_cleanly(cluster, NODE)  # which saves snapshots
        cluster.start(NODE)
        await until_all_verified(cluster)
        await history.write(10)
        output = tmp_path / f"{NODE}-logserver.log"
        assert "is damaged" not in output.read_text()
        for path in list((tmp_path / NODE).rglob(f"_js_/S-*/{pattern}")):
            path.unlink(missing_ok=True)
        await until_refilled(cluster)

    run(tmp_path, scenario)


def test_a_raft_snapshot_that_is_cut_to_nothing_is_found(disk):
    (path := largest(disk, "snap.*")).write_bytes(b"")
    assert first_found(disk) == path


def test_a_raft_log_may_be_cut_back_and_written_again_but_not_rot(disk):
    scrubber, block = disk.scrubber(), largest(disk, "_js_/S-*/msgs/*.blk")
    whole = block.read_bytes()
    first, second, *later = records_in(whole).values()
    rewritten = b"".join([first, *later])
    broken_off = (first + second[:length] for length in (0, 3, 30, len(second) - 1))
    for content in whole, *broken_off, rewritten, b"", whole:
        block.write_bytes(content)
        assert scrubber.find_rot(ALL_BYTES)[0] is None
    for offset in len(first) - 9, len(first) + 20:  # no checksum covers the subject's length
        block.write_bytes(whole)
        flip(block, offset)
        assert block in [scrubber.find_rot(ALL_BYTES)[0] for _ in range(2)]


def test_a_block_that_is_rewritten_while_it_is_read_is_not_taken_for_rotten(disk, monkeypatch):
    def read_torn(path):
        inode, data = read(path)
        return inode, data[:40] + data[41:] if path == block else data

    read, block = scrub._read_from_disk, largest(disk, "_js_/S-*/msgs/*.blk")
    monkeypatch.setattr(scrub, "_read_from_disk", read_torn)
    assert first_found(disk) is None


def test_a_raft_log_that_rots_under_a_running_server_is_replaced(tmp_path):
    async def scenario(cluster, history):
        await until_all_verified(cluster)
        output, offset = tmp_path / f"{NODE}-logserver.log", 3
        while "is damaged" not in output.read_text():  # the block may just have been replaced
            flip(largest(LogDisk(tmp_path / NODE), "_js_/S-*/msgs/*.blk"), offset := offset + 1)
            await asyncio.sleep(3)
        await until_refilled(cluster)

    run(tmp_path, scenario)


def test_a_server_that_cuts_its_streams_back_as_it_starts_is_not_taken_for_rotten(tmp_path):
    async def scenario(cluster, history):
        cluster.kill(*NODES)
        cluster.start(*NODES)
        await until_all_verified(cluster)
        await asyncio.sleep(2)

    run(tmp_path, scenario)
    assert not any("is damaged" in path.read_text() for path in tmp_path.glob("*.log"))


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_a_key_does_not_go_back_to_an_older_value(tmp_path, has_snapshot):
    """No count would show that. But a server that starts drops the older value again."""

    async def scenario(cluster, history):
        registry = Registry(history.log)
        await registry.put("first", b"stays")
        await registry.put("kept", b"older")
        await until_all_verified(cluster)
        [block] = (tmp_path / NODE).rglob("streams/registry/msgs/*.blk")
        while b"older" not in (earlier := block.read_bytes()):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        await registry.put("kept", b"newer")
        await registry.put("other", b"last")
        while b"last" not in block.read_bytes():  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        if has_snapshot:
            await stop_cleanly(cluster, NODE)
        cluster.kill(NODE)
        records = records_in(earlier) | records_in(block.read_bytes())
        kept = (each for _, each in sorted(records.items()) if b"newer" not in each)
        block.write_bytes(b"".join(kept))
        cluster.start(NODE)
        await until_all_verified(cluster)
        for _ in range(40):  # any copy may answer
            assert (await registry.peek("kept")).value == b"newer"

    run(tmp_path, scenario)


def records_in(block):
    """By sequence. Tombstones are left out, as when the end of a block is lost."""
    records = {}
    while block:
        length, sequence = struct.unpack_from("<IQ", block)
        record, block = block[: length % (1 << 31)], block[length % (1 << 31) :]
        if sequence < 1 << 62:
            records[sequence] = record
    return records

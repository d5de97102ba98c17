"""Damage that leaves every count of a server as it was."""

import asyncio
import os
import struct

import pytest

from graphtide.log.nats.scrub import Scrubber
from graphtide.log.registry import Registry
from tests.log.failures import run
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


@pytest.mark.xfail(reason="journal/bug-block_rots_in_a_running_server.md", strict=True)
def test_a_block_that_rots_before_it_is_first_hashed_is_found(tmp_path):
    async def scenario(cluster, history):
        await until_all_verified(cluster)
        block = max((tmp_path / NODE).rglob("streams/shard*/msgs/*.blk"), key=os.path.getsize)
        copy.write_bytes(block.read_bytes())

    (copy := tmp_path / "streams" / "shard0" / "msgs" / "1.blk").parent.mkdir(parents=True)
    run(tmp_path, scenario)
    flip(copy, 100)
    scrubber = Scrubber(tmp_path / "streams")
    scrubber.follow()
    assert scrubber.find_rot(ALL_BYTES)[0] == copy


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

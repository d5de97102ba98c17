"""Damage that leaves every count of a server as it was."""

import asyncio
import os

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
        cluster_says = tmp_path / f"{NODE}-logserver.log"
        offset = 100
        while "has changed" not in cluster_says.read_text():  # it may not have been hashed yet
            flip(block, offset := offset + 1)
            await asyncio.sleep(1)
        await until_refilled(cluster)

    run(tmp_path, scenario)


def test_a_registry_that_has_gone_back_to_an_older_value_is_replaced(tmp_path):
    async def scenario(cluster, history):
        registry = Registry(history.log)
        await registry.put("kept", b"older")
        await registry.put("kept", b"newer")
        await registry.put("other", b"last")
        await until_all_verified(cluster)
        await stop_cleanly(cluster, NODE)
        [block] = (tmp_path / NODE).rglob("streams/registry/msgs/*.blk")
        block.write_bytes(without_newer_value(block.read_bytes()))
        cluster.start(NODE)
        await until_refilled(cluster)
        for _ in range(20):  # any copy may answer
            assert (await registry.peek("kept")).value == b"newer"

    run(tmp_path, scenario)


def without_newer_value(block):
    """As when a block's end is lost, and with it the tombstone of the older value."""
    kept = b""
    while block:
        length = int.from_bytes(block[:4], "little") % (1 << 31)
        record, block = block[:length], block[length:]
        is_tombstone = record[11] & 0x40
        kept += b"" if is_tombstone or b"newer" in record else record
    return kept

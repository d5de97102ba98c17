"""What the tests of failing log nodes share. They are in several files, to run side by side."""

import asyncio
import contextlib
import random
import shutil

from graphtide import Overloaded
from graphtide.log.registry import Registry
from graphtide.log.writer import LogWriter
from tests.log.helpers import all_copies_current, read_labels, record
from tests.log.rig import NODES, LogCluster

FILES = ["*", "streams/*/msgs/*.blk", "_js_/*/msgs/*.blk", "*.inf", "*.idx"]


class History:
    """Writes batches with rising labels, and checks that the log holds exactly those."""

    def __init__(self, log):
        self.log = log
        self.writer = LogWriter(log)
        self.labels = {}
        self._next_label = 0

    async def write(self, count, updates=200, tolerated=()):
        async def write_one(label, batch):
            while True:
                with contextlib.suppress(*tolerated):
                    return await self.writer.write(batch, "w", label, 90)

        labels = range(self._next_label, self._next_label + count)
        self._next_label += count
        writes = (write_one(label, record(label, updates)) for label in labels)
        written = dict(zip(await asyncio.gather(*writes), labels, strict=True))
        assert len(written) == count
        assert not written.keys() & self.labels.keys()
        self.labels |= written

    async def fill(self, count):
        """Large batches, all at once. A slow machine rightly refuses some, which are repeated."""
        await self.write(count, updates=60_000, tolerated=[Overloaded])

    async def check(self):
        await self.write(1)
        assert await read_labels(self.log, 0, max(self.labels)) == self.labels
        for position, label in list(self.labels.items())[::37]:
            assert await LogWriter(self.log).write(record(0), "w", label, 90) == position


def run(tmp_path, scenario):
    async def main(cluster):
        async with asyncio.timeout(80), cluster.connected() as log:
            history = History(log)
            await history.write(50)
            await all_copies_current(log)
            await scenario(cluster, history)
            await history.check()

    with LogCluster(tmp_path) as cluster:
        asyncio.run(main(cluster))


async def rebuild_the_others_from(cluster, history, node):
    """Empty each other disk in turn, so that what the node lacks is lost, or is seen to be."""
    for other in sorted(set(NODES) - {node}):
        await history.write(10)
        await all_copies_current(history.log)
        cluster.kill(other)
        shutil.rmtree(cluster.folder / other)
        cluster.start(other)
        await asyncio.sleep(3)
    for _ in range(20):  # any copy may answer
        assert (await Registry(history.log).get("kept")).value == b"safe"


def damage_a_disk(tmp_path, damage, files):
    """Damage some files of a stopped node, which must then be made whole."""

    async def scenario(cluster, history):
        await Registry(history.log).put("kept", b"safe")
        cluster.kill(NODES[0])
        rng = random.Random(1)
        for path in sorted((tmp_path / NODES[0]).rglob(files)):
            if path.is_file():
                damage(path, rng)
        cluster.start(NODES[0])
        await rebuild_the_others_from(cluster, history, NODES[0])

    run(tmp_path, scenario)

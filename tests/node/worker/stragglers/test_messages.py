"""Asking witnesses through a real log."""

import asyncio
import contextlib

from graphtide.log.connection import address_of, connect
from graphtide.node.worker.stragglers.diagnosis import Vitals
from graphtide.node.worker.stragglers.messages import (
    ANSWER_TIMEOUT_S,
    answering_with_vitals,
    gather_vitals,
)
from tests.log.rig import LogCluster


class SlowLink:
    """Passes connections on to an address, with a delay each way that can be set."""

    def __init__(self, address):
        self._address, self.delay_s = address, 0.0

    async def __call__(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*self._address)
        await asyncio.gather(self._copy(reader, far_writer), self._copy(far_reader, writer))

    async def _copy(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                asyncio.get_running_loop().call_later(self.delay_s, writer.write, data)


def test_a_worker_hears_its_witnesses_over_a_link_that_is_slower_than_their_time(tmp_path):
    async def test(cluster):
        link, vitals = SlowLink(address_of(cluster.urls[0])), Vitals(node="witness")
        server = await asyncio.start_server(link, "127.0.0.1")
        far = await connect([f"127.0.0.1:{server.sockets[0].getsockname()[1]}"], cluster.token)
        link.delay_s = 0.6 * ANSWER_TIMEOUT_S
        async with cluster.connected() as near, asyncio.timeout(30):
            with answering_with_vitals(near, "witness", lambda: vitals):
                while not (heard := await gather_vitals(far, ["witness"])):
                    pass  # it measures its link every 2 s
        await far.close()
        server.close()
        assert heard == {"witness": vitals}

    with LogCluster(tmp_path, sequencers=False) as cluster:
        asyncio.run(test(cluster))

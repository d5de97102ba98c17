"""Whichever byte of a request or an answer is damaged, on either hop, the read is right."""

import asyncio
import time

import numpy as np
import pytest

from graphtide.protocol.queries import HEADER, QueryOutcome, QueryReply
from graphtide.protocol.reads import ANSWER, REQUEST, relayed_row
from tests.client.fakes import WIDTH, Proxied, fake_cluster, on_loop, rows_at

IDS, POSITION, CLOCK = np.array([123_456]), 5, 7


class Flipper:
    """In place of the proxies' pumps. It flips a bit of the next frame that has certain bytes."""

    def __init__(self, monkeypatch):
        self.aims = {}  # by proxy
        monkeypatch.setattr(Proxied, "_pump", lambda *arguments: self._pump(*arguments))

    async def _pump(self, proxy, source, sink):
        try:
            while (data := await source.read(1 << 16)) and not sink.is_closing():
                content, before_end = self.aims.get(proxy, (None, 0))
                if content and (found := data.find(content)) >= 0:
                    del self.aims[proxy]
                    data = bytearray(data)
                    data[found + len(content) - 1 - before_end] ^= 1
                sink.write(data)
        finally:
            sink.close()


def reply_with_rows(question, reply):
    ids = np.frombuffer(question.body, np.int64, 1, 8)
    reply(QueryReply(QueryOutcome.DONE, 0, POSITION, CLOCK, rows_at(ids, POSITION).tobytes()))


async def read(cluster):
    return await cluster.read(IDS)


async def assume(cluster):
    return await cluster.readers[0].read_assuming(b"", IDS, 0, time.monotonic() + 20)


@pytest.mark.slow
@pytest.mark.parametrize("hop", ["direct", "to the relay", "from the relay"])
@pytest.mark.parametrize("part", ["request", "answer"])
@pytest.mark.parametrize("ask", [read, assume])
@on_loop
async def test_no_damaged_byte_is_believed(monkeypatch, ask, part, hop):
    if part == "request":
        content, size = IDS.tobytes(), (REQUEST.size + 8 if ask is read else HEADER.size + 16)
    else:
        content = rows_at(IDS, POSITION).tobytes()
        row_bytes = relayed_row(WIDTH).itemsize if hop == "to the relay" else len(content)
        size = ANSWER.size + (
            row_bytes if ask is read else len(QueryReply(0, body=content).encode())
        )

    async def damage(before_end):
        async with fake_cluster(1, relays=hop != "direct") as cluster:
            cluster[0, 0].published, cluster[0, 0].server.on_question = POSITION, reply_with_rows
            sound = await ask(cluster)
            proxy = cluster.relays[0] if hop == "to the relay" else cluster[0, 0]
            flipper.aims[proxy] = content, before_end
            found = await ask(cluster)
            assert proxy not in flipper.aims
            assert found.embeddings.tobytes() == rows_at(IDS, POSITION).tobytes()
            assert found.positions.tolist() == [POSITION] and not found.stale.any()
            assert found.clocks.tobytes() == sound.clocks.tobytes()

    flipper = Flipper(monkeypatch)
    for first in range(0, size, 16):
        await asyncio.gather(*map(damage, range(first, min(size, first + 16))))

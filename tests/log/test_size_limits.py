"""Workers apply no batch that the client would refuse, unless an older release acknowledged it."""

import asyncio

import msgspec
import pytest

from graphtide.log import feed
from graphtide.log.writer import LogWriter
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.updates import decode
from tests.log.helpers import MOST_REMOVALS, WIDE, drain, removals, running_feed
from tests.log.rig import LogCluster


def test_the_decoder_has_the_clients_limit_on_padding() -> None:
    assert len(decode(removals(MOST_REMOVALS), WIDE).op) == MOST_REMOVALS
    with pytest.raises(InvalidInput, match="split it"):
        decode(removals(MOST_REMOVALS + 1), WIDE)


def test_only_a_cut_of_an_older_format_may_name_a_larger_batch(tmp_path, monkeypatch) -> None:
    follow = feed.follow

    async def follow_older(*arguments):
        async for cut in follow(*arguments):
            fields = msgspec.structs.astuple(cut)[: cut.__struct_fields__.index("has_size_limits")]
            yield type(cut)(*fields)

    async def applied(log, position: int) -> list[int]:
        async with running_feed(log, schema=WIDE) as running:
            return list(await drain(running, position))

    async def write() -> None:
        async with cluster.connected() as log:
            position = await LogWriter(log).write(removals(MOST_REMOVALS + 1), None, None, 60)
            assert await applied(log, position) == []
            monkeypatch.setattr(feed, "follow", follow_older)
            assert await applied(log, position) == [position]

    with LogCluster(tmp_path) as cluster:
        asyncio.run(write())

"""Workers apply no batch that the client would refuse, unless an older release acknowledged it."""

import asyncio

import msgspec
import numpy as np
import pytest

from graphtide.log import feed
from graphtide.log.writer import LogWriter
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import MAX_PADDING_BYTES, Op, Updates, check, decode, encode
from tests.log.helpers import drain, running_feed
from tests.log.rig import LogCluster

WIDE = Schema(4, attribute_width=1000)
MOST_REMOVALS = MAX_PADDING_BYTES // (4 * WIDE.attribute_width)


def removals(count: int) -> bytes:
    return encode(check(Updates(Op.REMOVE_VERTEX, np.arange(count)), WIDE))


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

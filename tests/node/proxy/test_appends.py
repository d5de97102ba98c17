"""What a proxy lets a writer store."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import pytest

from graphtide.log.connection import Log, NoAnswer, connect
from graphtide.log.nats.client.streams import SHARDS, AppendRefused
from graphtide.log.nats.proxy.appends import GRANT_BYTES
from graphtide.log.writer import LogWriter
from graphtide.protocol.errors import InvalidInput, Overloaded
from graphtide.protocol.tokens import Role, narrow
from tests.log.helpers import MOST_REMOVALS, WIDE, found_cluster, removals
from tests.log.rig import LogCluster


@contextlib.asynccontextmanager
async def writing(cluster: LogCluster) -> AsyncIterator[tuple[Log, Log]]:
    """An admin, and a guest that has written through the one proxy that it knows."""
    async with cluster.connected() as admin:
        await found_cluster(admin, WIDE)
        guest = await connect(cluster.urls[:1], narrow(cluster.token, Role.WRITE))
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(guest.close)
            await LogWriter(guest).write(removals(MOST_REMOVALS), None, None, 60)
            yield admin, guest


async def stored_bytes(admin: Log) -> int:
    while True:
        with contextlib.suppress(NoAnswer):
            return sum([(await shard.health(admin)).size_bytes for shard in SHARDS])


def test_a_bad_batch_is_refused_but_one_that_was_damaged_on_its_way_is_sent_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def write() -> None:
        async with writing(cluster) as (_, guest):
            writer, sound, request = LogWriter(guest), removals(1), guest.request
            for bad, reason in [(removals(MOST_REMOVALS + 1), "split it"), (sound[:-1], "length")]:
                with pytest.raises(InvalidInput, match=reason):
                    await writer.write(bad, None, None, 60)

            def damage_once(subject, body, *others):
                if sound in body:
                    monkeypatch.undo()
                    body = body.replace(b"GTb", b"???")
                return request(subject, body, *others)

            monkeypatch.setattr(guest, "request", damage_once)
            assert await writer.write(sound, None, None, 60)
            assert guest.request == request

    with LogCluster(tmp_path) as cluster:
        asyncio.run(write())


def test_a_bad_batch_is_refused_even_if_it_comes_with_its_commit(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def write() -> None:
        async with writing(cluster) as (_, guest):
            writer, sound = LogWriter(guest), removals(1)
            monkeypatch.setattr(writer, "_goes_inline", lambda _: True)
            with pytest.raises(InvalidInput, match="length"):
                await writer.write(sound[:-1], None, None, 60)
            monkeypatch.setattr(writer, "_uploader", None)
            assert await writer.write(sound, None, None, 60)

    with LogCluster(tmp_path) as cluster:
        asyncio.run(write())


def test_a_writer_that_ignores_refusals_cannot_fill_the_disks(tmp_path: Path) -> None:
    limit_bytes = 2 << 20
    record = msgspec.msgpack.encode([removals(MOST_REMOVALS)] * 14)  # a megabyte

    async def flood() -> None:
        async with writing(cluster) as (admin, guest):
            honest = LogWriter(guest)
            await honest.write(removals(1), None, None, 60)  # so it takes the log for open
            for _ in range(40):
                with contextlib.suppress(AppendRefused, NoAnswer):
                    await SHARDS[0].append(guest, "parcel", record, timeout_s=10)
            assert await stored_bytes(admin) < limit_bytes + 2 * GRANT_BYTES
            with pytest.raises(Overloaded, match="the log is full"):
                await honest.write(removals(1), None, None, 60)

    with LogCluster(tmp_path, max_log_bytes=limit_bytes, trim_interval_s=600) as cluster:
        asyncio.run(flood())

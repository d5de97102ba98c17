"""What readers and writers can do on real servers, when they do not use our client."""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator

import msgspec
import pytest

from graphtide.log.connection import SYSTEM_USER, USERS, Log, NoAnswer, connect
from graphtide.log.messages import NODES_SUBJECT, WRITERS_SUBJECT, Mark
from graphtide.log.nats.client.link import Message
from graphtide.log.nats.client.streams import CHECKPOINTS, ORDER, REGISTRY, SHARDS, STREAMS
from graphtide.log.registry import Registry
from graphtide.metadata.topology import MODELS_PREFIX, store_model
from graphtide.protocol.errors import Unauthorized
from graphtide.protocol.tokens import Role, narrow
from tests.log.rig import LogCluster

INTERNAL = [
    f"{ORDER.name}.cut",
    f"{CHECKPOINTS.name}.part",
    f"{REGISTRY.name}.members.0.0",
    f"{REGISTRY.name}.topology.current",
    f"{REGISTRY.name}.ingest.x",
    f"{REGISTRY.name}.barrier",
    f"stored.{ORDER.name}.cut",
    f"$JS.API.STREAM.PURGE.{REGISTRY.name}",
    f"$JS.API.STREAM.DELETE.{ORDER.name}",
    SHARDS[0].direct,
    NODES_SUBJECT,
    "workers.status",
]
OF_WRITERS = [f"{SHARDS[0].name}.parcel", WRITERS_SUBJECT]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LogCluster]:
    with LogCluster(tmp_path_factory.mktemp("log"), sequencers=False) as cluster:
        yield cluster


@contextlib.asynccontextmanager
async def connected_as(cluster: LogCluster, role: Role) -> AsyncIterator[Log]:
    log = await connect(cluster.urls, narrow(cluster.token, role))
    try:
        yield log
    finally:
        await log.close()


async def extents(admin: Log) -> dict[str, tuple[int, int]]:
    while True:
        with contextlib.suppress(NoAnswer):
            found = [await stream.health(admin) for stream in STREAMS]
            return {each.name: (each.first_sequence, each.last_sequence) for each in found}


@pytest.mark.parametrize(
    ("role", "forbidden"), [(Role.READ, INTERNAL + OF_WRITERS), (Role.WRITE, INTERNAL)]
)
def test_nothing_forbidden_is_reached_directly_or_by_having_an_answer_sent_there(
    cluster: LogCluster, role: Role, forbidden: list[str]
) -> None:
    async def attack() -> None:
        async with cluster.connected() as admin, connected_as(cluster, role) as guest:
            await Registry(admin).put("relays.planted", msgspec.msgpack.encode(Mark(0, 1)))
            before, arrived = await extents(admin), []
            with contextlib.ExitStack() as stack:
                for subject in forbidden:
                    stack.enter_context(admin.subscription(subject, arrived.append))
                await extents(admin)  # by which time the subscriptions have spread
                for subject in forbidden:
                    guest.publish(subject, b"{}", "_INBOX.guest")
                    guest.publish(
                        REGISTRY.direct, b'{"multi_last":["registry.relays.planted"]}', subject
                    )
                assert await Registry(guest).constant("relays.planted")  # so all was handled
                assert await extents(admin) == before
            assert arrived == []

    asyncio.run(attack())


@pytest.mark.parametrize("role", [Role.READ, Role.WRITE])
def test_only_the_registrys_public_keys_are_overheard(cluster: LogCluster, role: Role) -> None:
    async def listen() -> None:
        async with cluster.connected() as admin, connected_as(cluster, role) as guest:
            heard = []
            with contextlib.ExitStack() as stack:
                private = ">", "stored.>", SHARDS[0].announcements, REGISTRY.announcements
                for pattern in (*private, "stored.registry.models.>", "stored.registry.relays.>"):
                    stack.enter_context(guest.subscription(pattern, heard.append))
                while not heard:
                    with contextlib.suppress(NoAnswer):
                        await SHARDS[0].append(admin, "parcel", b"private")
                        await store_model(Registry(admin), b"weights")
                        await Registry(admin).put("relays.public", b"")
            assert {message.subject for message in heard} == {"stored.registry.relays.public"}

    asyncio.run(listen())


@pytest.mark.parametrize("role", [Role.READ, Role.WRITE])
def test_the_models_weights_are_read_only_by_the_admin(cluster: LogCluster, role: Role) -> None:
    async def found_by(log: Log, read: Callable[[Log], Awaitable[object]]) -> bool:
        return b"weights" in repr(await read(log)).encode()

    async def fetch() -> None:
        async with cluster.connected() as admin, connected_as(cluster, role) as guest:
            key = MODELS_PREFIX + await store_model(Registry(admin), b"weights")
            _, revision = await Registry(admin).get(key)
            for read in [
                lambda log: REGISTRY.latest(log, [key], 20),
                lambda log: REGISTRY.latest(log, ["description", key], 20),
                lambda log: REGISTRY.latest(log, [">"], 20),
                lambda log: REGISTRY.get(log, revision, 20),
                lambda log: REGISTRY.scan(log, revision, 1, 20),
                lambda log: REGISTRY.scan_keys(log, ">", revision, 1, 20),
                lambda log: REGISTRY.scan_keys(log, f"{MODELS_PREFIX}>", revision, 1, 20),
            ]:
                while not await found_by(admin, read):  # one copy may lag
                    pass
                assert not await found_by(guest, read)

    asyncio.run(asyncio.wait_for(fetch(), 60))


@pytest.mark.parametrize("role", [Role.READ, Role.WRITE])
def test_the_hashes_of_loaded_files_are_only_for_writers(cluster: LogCluster, role: Role) -> None:
    """They would let a reader confirm a guess of a short file's edges."""

    async def fetch() -> None:
        async with cluster.connected() as admin, connected_as(cluster, role) as guest:
            heard: list[Message] = []
            with (
                guest.subscription("stored.registry.loaded.>", heard.append),
                guest.subscription("stored.registry.relays.>", heard.append),
            ):
                while len([each for each in heard if "relays" in each.subject]) < 2:
                    with contextlib.suppress(NoAnswer):
                        await Registry(admin).put("loaded.1.0", b"digest")
                        await Registry(admin).put("relays.public", b"")
            found = [any("loaded" in each.subject for each in heard)]
            for read in [
                lambda log: REGISTRY.latest(log, ["description", "loaded.1.0"], 20),
                lambda log: REGISTRY.scan_keys(log, "loaded.>", 1, 1, 20),
            ]:
                while "digest" not in repr(await read(admin)):  # one copy may lag
                    pass
                while role is Role.WRITE and "digest" not in repr(await read(guest)):
                    pass
                found.append("digest" in repr(await read(guest)))
            assert role is Role.WRITE or found == [False] * 3

    asyncio.run(asyncio.wait_for(fetch(), 60))


@pytest.mark.parametrize("user", [SYSTEM_USER, USERS[Role.ADMIN], USERS[Role.WRITE]])
def test_a_read_token_logs_in_as_no_other_user(cluster: LogCluster, user: str) -> None:
    with pytest.raises(Unauthorized):
        asyncio.run(connect(cluster.urls, narrow(cluster.token, Role.READ), user))


@pytest.mark.parametrize(
    ("subject", "size", "reason"),
    [
        (f"{ORDER.name}.cut", 0, "Permissions Violation"),
        (f"{SHARDS[0].name}.parcel", 9 << 20, "Maximum Payload Violation.*8,388,608"),
        ("x" * 5000, 0, "(?i)maximum control line"),  # for which the server hangs up
    ],
    ids=["permission", "payload", "fatal"],
)
def test_a_refusal_is_reported_with_the_servers_reason(
    cluster: LogCluster, subject: str, size: int, reason: str, caplog: pytest.LogCaptureFixture
) -> None:
    async def ask() -> None:
        async with connected_as(cluster, Role.WRITE) as guest:
            with pytest.raises(NoAnswer, match=reason):
                await guest.request(subject, bytes(size), 20)

    asyncio.run(ask())
    assert re.search(reason, caplog.text)

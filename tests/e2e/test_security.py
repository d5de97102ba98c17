"""An encrypted cluster, as its three kinds of user and as a stranger meet it."""

import contextlib
import ipaddress
import itertools
import random
import socket
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest

import graphtide
from graphtide.cluster.local import commands as local
from graphtide.cluster.local.options import ClusterOptions
from graphtide.gateway.messages import ARROW
from graphtide.protocol import reads
from graphtide.protocol.formats import PEER_FORMAT
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.tokens import Role, password
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import Blob
from graphtide.system import tls
from graphtide.system.certificates import new_admin_token
from tests.cluster.test_commands import DST, SRC, Expected, refusal, start, succeed, write_graph
from tests.cluster.waiting import eventually, listening, processes_naming
from tests.gateway.curl import Curl
from tests.node.proxy import intruders


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    root = tmp_path_factory.mktemp("secure")
    with local.running(
        root / "cluster",
        ClusterOptions(graph=write_graph(root / "g"), workers=2, cores=2, relays=1, tls=True),
    ):
        yield root / "cluster"


def token(folder: Path, role: str) -> str:
    return (folder / "tokens" / role).read_text().strip()


def test_a_reader_reads_what_a_writer_wrote_and_cannot_write(folder: Path) -> None:
    expected = Expected()
    with (
        graphtide.connect(folder, token=token(folder, "write")) as writer,
        graphtide.connect(folder, token=token(folder, "read")) as reader,
    ):
        expected.write(writer)
        with pytest.raises(graphtide.Unauthorized):
            reader.add_edges(SRC, DST)
        expected.check(reader)


def test_a_writer_cannot_administer(folder: Path) -> None:
    log = ",".join(local.status(folder).urls)
    for command in ("status", "verify", "init"):
        assert "admin token" in refusal(command, "--log", log, "--token", token(folder, "write"))


def test_other_tokens_are_refused(folder: Path) -> None:
    promoted = token(folder, "read").replace("read", "write", 1)
    for wrong in (promoted, new_admin_token(is_encrypted=True)):
        with pytest.raises(graphtide.Unauthorized):
            graphtide.connect(folder, token=wrong)


def test_every_port_is_on_loopback_and_speaks_only_tls(folder: Path) -> None:
    context = tls.client_context(token(folder, "read"))
    addresses = listening(folder)
    assert len(addresses) >= 3 * 3 + 2 * 2 + 1

    def shakes_hands(address: tuple[str, int]) -> bool:
        with contextlib.suppress(OSError), socket.create_connection(address, 30) as connection:
            context.wrap_socket(connection).close()
            return True
        return False

    for address in addresses:
        assert ipaddress.ip_address(address[0]).is_loopback
        assert eventually(lambda: shakes_hands(address))  # noqa: B023


def openings(shown: str, role: Role, partitioner: Partitioner) -> list[bytes]:
    """How each of the protocols begins, for the holder of a token."""
    put = msgspec.msgpack.encode(wire.StoreRequest(shown, "put", Blob(0, 0, 99, 1, 0)))
    return [
        intruders.login(shown, role),
        struct.pack("<HH", len(put), PEER_FORMAT) + put,
        *(
            reads.encode_greeting(shown, 0, each, partitioner)
            for each in (0, 1, reads.ANY_PARTITION)
        ),
        f"POST /v1/write HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {shown}\r\n"
        f"Content-Type: {ARROW}\r\nContent-Length: 8\r\n\r\n".encode(),
    ]


def say(family: int, address: object, words: bytes, shown: str = "") -> bytes:
    """In TLS if a token is given. Returns the start of any prompt answer."""
    with socket.socket(family) as plain, contextlib.suppress(OSError):
        plain.settimeout(30)
        plain.connect(address)
        with tls.as_client(plain, shown) as connection:
            connection.sendall(words)
            connection.settimeout(0.1)
            return connection.recv(1 << 16)
    return b""


def test_no_port_socket_or_datagram_lets_a_guest_or_a_stranger_do_harm(folder: Path) -> None:
    def rows() -> tuple[list, list]:
        with graphtide.connect(folder) as client:
            found = client.read(SRC, at_least=client.add_edges([], [], timeout=60), timeout=60)
        return found.embeddings.tolist(), [node.pids for node in local.status(folder).nodes]

    with graphtide.connect(folder) as client:
        partitioner = client._client.partitioner
    before, tails = rows(), [bytes(99), b"\xff" * 99, random.Random(0).randbytes(60_000)]
    guests = {role: token(folder, role.label) for role in (Role.READ, Role.WRITE)}
    attacks = [(tail, "") for tail in tails] + [(tail, guests[Role.READ]) for tail in tails]
    for (role, shown), tail in itertools.product(guests.items(), tails):
        attacks += [(opening + tail, shown) for opening in openings(shown, role, partitioner)]
    sockets = [each for one in processes_naming(folder) for each in one.net_connections("all")]
    local_names = {each.laddr for each in sockets if str(each.laddr).startswith("@graphtide")}
    datagram_ports = [each.laddr for each in sockets if each.type == socket.SOCK_DGRAM]
    assert len(local_names) == 2 and len(datagram_ports) >= 3 + 2
    with ThreadPoolExecutor(16) as pool, socket.socket(type=socket.SOCK_DGRAM) as sender:
        calls = [(address, *attack) for address in listening(folder) for attack in attacks]
        answers = pool.map(lambda call: say(socket.AF_INET, *call), calls)
        for words in [b"", *(words for words, _ in attacks)]:
            for address in datagram_ports:
                sender.sendto(words, address)
            for name in local_names:
                say(socket.AF_UNIX, f"\0{name[1:]}", words)
    assert any(list(answers))
    assert rows() == before


def test_a_store_takes_no_weaker_token_than_the_admins(folder: Path) -> None:
    stores = [
        each.laddr
        for process in processes_naming(folder)
        if "graphtide.node.store" in process.cmdline()
        for each in process.net_connections()
        if each.status == "LISTEN"
    ]
    assert stores
    for address, role in itertools.product(stores, ["read", "write"]):
        request = wire.StoreRequest(token(folder, role), "has", Blob(0, 0, 99, 1, 0))
        with pytest.raises(wire.Refusal, match="the token is wrong"):
            wire.ask(address, request, 60)


def test_the_gateway_speaks_no_older_tls_than_the_other_ports(folder: Path) -> None:
    for version, status in ("1.3", 200), ("1.2", 0):
        assert Curl(folder).get("/healthz", "--insecure", "--tls-max", version).status == status


def test_no_secret_is_in_a_file_or_a_command_that_others_can_read(folder: Path) -> None:
    assert folder.stat().st_mode & 0o077 == 0
    secrets = [password(token(folder, role)) for role in ("read", "write", "admin")]
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            is_private = path.stat().st_mode & 0o077 == 0
            assert is_private or not any(each.encode() in content for each in secrets), path
    assert not any(map(processes_naming, secrets))


def test_a_write_token_is_enough_to_ingest(folder: Path, tmp_path: Path) -> None:
    (lines := tmp_path / "updates.jsonl").write_text('{"src": 1, "dst": 2}\n')
    ingest = "ingest", lines, "--log", ",".join(local.status(folder).urls), "--token"
    assert "write token" in refusal(*ingest, token(folder, "read"))
    succeed(start(*ingest, token(folder, "write")))

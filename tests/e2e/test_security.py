"""An encrypted cluster, as its three kinds of user and as a stranger meet it."""

import contextlib
import ipaddress
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

import graphtide
from graphtide.cluster.local import commands as local
from graphtide.cluster.local.options import Options
from graphtide.protocol import tls
from graphtide.protocol.certificates import new_admin_token
from graphtide.protocol.tokens import password
from tests.cluster.test_commands import DST, SRC, Expected, refusal, start, succeed, write_graph
from tests.cluster.waiting import eventually, listening, processes_naming
from tests.gateway.curl import Curl


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    root = tmp_path_factory.mktemp("secure")
    with local.running(
        root / "cluster",
        Options(graph=write_graph(root / "g"), workers=2, cores=2, relays=1, tls=True),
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

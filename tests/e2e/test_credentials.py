"""Changing a running cluster's tokens, and the certificate that its gateway shows."""

import asyncio
import base64
from collections.abc import Iterator
from pathlib import Path

import pytest

import graphtide
from graphtide.cluster.local import commands as local
from graphtide.cluster.local.options import ClusterOptions
from graphtide.protocol.partition import Partitioner
from graphtide.system import tls
from graphtide.system.certificates import host_identity, new_admin_token
from tests.cluster.test_commands import DST, SRC, Expected, start, succeed, write_graph
from tests.gateway.curl import Curl


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    root = tmp_path_factory.mktemp("credentials")
    with local.running(root / "cluster", ClusterOptions(graph=write_graph(root / "g"), cores=2)):
        yield root / "cluster"


def tokens(folder: Path) -> list[str]:
    return [(folder / "tokens" / role).read_text().strip() for role in ("read", "write", "admin")]


def partitioner_of(folder: Path) -> Partitioner:
    async def ask() -> Partitioner:
        async with graphtide.connect_async(folder, token=tokens(folder)[0]) as client:
            return client.partitioner

    return asyncio.run(ask())


def test_a_new_cluster_has_a_partitioning_key_that_its_status_does_not_show(folder: Path) -> None:
    key = partitioner_of(folder).key
    assert len(key) == 32
    assert base64.b64encode(key).decode() not in succeed(start("status", "--dir", folder, "--json"))


def test_new_tokens_shut_out_the_old_and_keep_the_promises(folder: Path) -> None:
    expected, old, partitioner = Expected(), tokens(folder), partitioner_of(folder)
    with graphtide.connect(folder) as client:
        expected.write(client)
        expected.check(client)
        named = client.remove_edges(SRC, DST, kind=9, writer="orders", sequence=1)
        seen = client.seen()
    succeed(start("rotate-tokens", "--dir", folder))
    assert partitioner_of(folder) == partitioner
    for token in old:
        with pytest.raises(graphtide.Unauthorized):
            graphtide.connect(folder, token=token)
        assert Curl(folder).get("/metrics", "--oauth2-bearer", token, role=None).status == 401
    with graphtide.connect(folder, token=(folder / "tokens/write").read_text()) as client:
        client.adopt(seen)
        expected.check(client)
        assert client.remove_edges(SRC, DST, kind=9, writer="orders", sequence=1) == named


def issue_certificate(folder: Path) -> None:
    """From an authority that has nothing to do with the cluster."""
    issuer = new_admin_token(is_encrypted=True)
    key = tls.private_key(issuer)
    (folder / "authority.pem").write_bytes(tls.certificate(issuer))
    (folder / "chain.pem").write_bytes(host_identity(issuer, "127.0.0.1").removesuffix(key))
    (folder / "key.pem").write_bytes(key)


def test_the_gateway_shows_the_operators_certificate_and_its_renewal(
    folder: Path, tmp_path: Path
) -> None:
    up = "up", "--dir", folder, "--certificate", tmp_path / "chain.pem"
    trusting = "--cacert", str(tmp_path / "authority.pem")
    for _ in range(2):
        issue_certificate(tmp_path)
        assert "https://" in succeed(start(*up, "--certificate-key", tmp_path / "key.pem"))
        assert Curl(folder).get("/v1/vertices/7", *trusting).status == 200

    without_a_key = start(*up)
    assert "PEM" in without_a_key.communicate()[1]
    assert without_a_key.returncode == 2
    assert Curl(folder).get("/v1/vertices/7", *trusting).status == 200

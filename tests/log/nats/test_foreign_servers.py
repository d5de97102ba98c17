"""A cluster on NATS servers that someone else runs is refused, and told the way out."""

import asyncio
import subprocess
from pathlib import Path

import pytest
from typer.testing import CliRunner

import graphtide
from graphtide.cli.main import app
from graphtide.log.connection import connect
from graphtide.log.nats.server.settings import server_binary
from graphtide.protocol.tokens import Role, narrow
from tests.log.rig import TOKEN, free_ports

WAY_OUT = "`graphtide backup` with the old release"


@pytest.mark.parametrize("role", list(Role))
def test_a_server_that_is_no_log_nodes_is_not_used(role: Role, tmp_path: Path) -> None:
    [port] = free_ports(1)
    words = ["-a", "127.0.0.1", "-p", str(port), "--cluster_name", "theirs"]
    words += ["--cluster", f"nats://127.0.0.1:{port + 1}"]
    with subprocess.Popen([server_binary(), *words], cwd=tmp_path) as server:
        try:
            with pytest.raises(graphtide.Error, match=WAY_OUT):
                connecting = connect([f"127.0.0.1:{port}"], narrow(TOKEN, role))
                asyncio.run(asyncio.wait_for(connecting, 30))
        finally:
            server.kill()


def test_nor_is_the_url_of_one() -> None:
    with pytest.raises(graphtide.InvalidInput, match=WAY_OUT):
        graphtide.connect("tls://127.0.0.1:4222", token=TOKEN)


def test_nor_does_a_node_start_beside_one() -> None:
    result = CliRunner().invoke(app, ["node", "--role", "sequencer"], env={"COLUMNS": "500"})
    assert result.exit_code and WAY_OUT in result.output

import os
from importlib.metadata import version
from pathlib import Path

import pytest
from typer.testing import CliRunner

from graphtide.cli import loaded
from graphtide.cli.main import app
from graphtide.cluster import fleet
from graphtide.cluster.loading import loader
from graphtide.node import tuning
from graphtide.protocol.access import is_loopback
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.tokens import new_token
from graphtide.system.certificates import new_admin_token
from tests.log.rig import free_ports

# A test of a guard must reach nobody even if the guard fails. So its ports are reserved and unused,
# and its hosts are such as 127.2: Graphtide takes that for a name, and the system for 127.0.0.2.
[PORT] = free_ports(1)
NEAR = f"127.0.0.1:{PORT},127.0.0.2:{PORT},localhost:{PORT}"
FAR = f"127.0.0.1:{PORT},127.2:{PORT},127.0.0.3:{PORT}"


@pytest.fixture
def config(tmp_path: Path) -> Path:
    path = tmp_path / "graphtide.toml"
    settings = f'log = "{FAR}"\ntoken = "t"\ndir = "d"\nhost = "127.4"\nworkers = 9\nport = 1\n'
    path.write_text(settings + "plaintext = true\n")
    return path


def test_a_flag_beats_the_environment_which_beats_the_file(config, monkeypatch):
    started = []
    monkeypatch.setattr(fleet, "become_node", lambda *arguments: started.append(arguments))
    environment = {"GRAPHTIDE_CONFIG": str(config), "GRAPHTIDE_HOST": "127.5"}
    environment["GRAPHTIDE_PORT"] = "2"
    CliRunner().invoke(app, ["node", "--port", "3"], env=environment, catch_exceptions=False)
    [(node, folder)] = started
    assert (folder, node.host, node.port) == (Path("d"), "127.5", 3)
    assert node.access.urls == [f"nats://{each}" for each in FAR.split(",")]


def test_nodes_of_different_roles_on_one_machine_get_different_names(config, monkeypatch):
    """A store is listed under its node's name, so two of one name would displace each other."""
    started = []
    monkeypatch.setattr(fleet, "become_node", lambda node, _: started.append(node))
    roles = ["worker", "relay", "gateway"]
    for role in roles:
        CliRunner().invoke(app, ["node", "--config", str(config), "--role", role, "--port", "0"])
    assert len({node.name for node in started}) == len(roles)


def test_a_misspelt_setting_is_refused(config):
    config.write_text("wrokers = 9\n")
    result = CliRunner().invoke(app, ["node", "--config", str(config)])
    assert result.exit_code == 2
    assert "wrokers" in result.output


def test_the_release_can_be_asked_for():
    result = CliRunner().invoke(app, ["--version"])
    assert (result.exit_code, result.output.strip()) == (0, version("graphtide"))


@pytest.mark.parametrize(
    "token",
    [
        "",
        " \n",
        "t",
        "admin-",
        "admin-...",
        f".{new_token()}",
        "{{ .Values.cluster.token }}",
        "0" * 48,
    ],
    ids=range(8),
)
def test_nothing_is_guarded_by_a_token_that_could_be_guessed(token, config, monkeypatch):
    started = []
    monkeypatch.setattr(os, "execve", lambda *arguments: started.append(arguments))
    monkeypatch.chdir(config.parent)

    def succeeds(token, *command):
        words = [*command, "--config", str(config), "--token", token]
        return CliRunner().invoke(app, words).exit_code == 0

    for command in ["node"], ["token", "--role", "read"]:
        assert not succeeds(token, *command)
        assert succeeds(new_token(), *command) and succeeds("Zk3q9+Lw1uXo7/hT2mBv0A==", *command)
    assert len(started) == 2


def test_a_token_may_keep_the_newline_of_its_file(config, monkeypatch):
    started, token = [], new_token()
    monkeypatch.setattr(fleet, "become_node", lambda node, _: started.append(node.access.token))
    CliRunner().invoke(
        app, ["node", "--config", str(config)], env={"GRAPHTIDE_TOKEN": f"{token}\n"}
    )
    assert started == [token]


def test_a_name_or_a_wildcard_is_not_loopback():
    assert not any(map(is_loopback, ["b", "localhost.example", "0.0.0.0", "::", "192.0.2.1"]))


@pytest.mark.parametrize(
    "words",
    [
        f"node --dir d --log {FAR}",
        f"node --dir d --log {FAR} --role log",
        f"node --dir d --log {NEAR} --host 127.4",
        f"node --dir d --log {NEAR} --host 127.4 --role gateway",
        f"init --log {FAR}",
        f"load --part 0 --graph g --log {FAR}",
        f"load --part 0 --graph g --log {NEAR} --host 127.4",
    ],
    ids=["worker", "log", "own host", "gateway", "init", "load", "loader's host"],
)
def test_a_fleet_off_loopback_needs_tls_or_to_be_told_plainly(words, monkeypatch):
    started = []
    for module, name in (fleet, "become_node"), (fleet, "initialise"), (loader, "load_part"):
        monkeypatch.setattr(module, name, lambda *arguments: started.append(arguments))
    monkeypatch.setattr(tuning, "keep_freed_memory", lambda: None)
    monkeypatch.setattr(loaded, "why_clock_is_held", lambda _: None)

    def run(token, *more):
        CliRunner().invoke(app, [*words.split(), "--token", token, *more], catch_exceptions=False)

    with pytest.raises(ClusterError, match=r"token --tls.*--plaintext"):
        run(new_token())
    assert not started
    run(new_token(), "--plaintext")
    run(new_admin_token(is_encrypted=True))
    assert len(started) == 2


@pytest.mark.parametrize(
    "line",
    [
        "backup s3://bucket/monday --dir shop",
        "dump gs://bucket/rows.parquet --dir shop",
        "ingest a.csv s3://bucket/b.csv --dir shop",
        "replay out.parquet --model m --events s3://bucket/e --queries q",
        "down --dir s3://bucket/shop",
    ],
)
def test_a_url_is_not_taken_for_a_local_path(
    line: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    assert "is a URL" in str(CliRunner().invoke(app, line.split()).exception)
    assert not list(tmp_path.iterdir())

"""A restored cluster shares no token with another, which would acknowledge its writes."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from graphtide.client.target import resolve
from graphtide.cluster import backup, bootstrap, fleet
from graphtide.cluster.loading import loader
from graphtide.cluster.local import commands as local
from graphtide.log import greetings
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.tokens import new_token
from graphtide.system.certificates import new_admin_token
from tests.cluster.loading.test_loading import cluster, snapshots, write_backup  # noqa: F401
from tests.cluster.test_copies import shop  # noqa: F401
from tests.log.rig import NODES, LogCluster


def test_init_refuses_every_token_that_a_clusters_folder_has_had(shop, monkeypatch):  # noqa: F811
    monkeypatch.setattr(bootstrap, "initialise", lambda *_: pytest.fail("it was accepted"))
    first = resolve(shop, None)
    local.rotate_tokens(shop, adds_tls=True)
    for access in first, resolve(shop, None):
        with pytest.raises(InvalidInput, match="needs new tokens"):
            fleet.initialise(access, local.ClusterOptions())


@pytest.fixture(autouse=True)
def patience_for_crowded_cores(monkeypatch):
    monkeypatch.setattr(greetings, "_PATIENCE_S", 120)


def test_a_restore_refuses_a_token_that_a_fleet_was_given_after_its_backup(cluster, tmp_path):  # noqa: F811
    log, _, load = cluster
    with LogCluster(tmp_path / "old", sequencers=False, token=log.token) as old:
        write_backup(folder := tmp_path / "backup", log_urls=old.urls)
        part = loader.LoaderPart(0, folder, True, "127.0.0.1", tmp_path)
        with ThreadPoolExecutor(1) as thread:
            thread.submit(loader.load_part, load.access, part, timeout_s=300)
            with pytest.raises(InvalidInput, match=f"needs new tokens.*{', '.join(old.urls)}"):
                load.from_loaders(1, timeout_s=300)
    assert snapshots(log, load) is None


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_only_another_logs_node_with_the_same_token_stops_a_restore(tmp_path, is_encrypted):
    token, folder = new_admin_token(is_encrypted), tmp_path / "backup"
    with LogCluster(tmp_path, sequencers=False, token=token) as log:
        write_backup(folder, tokens=("earlier",), log_urls=log.urls)
        other_names = [url.removeprefix("nats://") for url in log.urls]
        assert backup.used_tokens(folder, token, log.urls) == ("earlier",)
        assert backup.used_tokens(folder, token, other_names) == ("earlier",)
        assert backup.used_tokens(folder, new_admin_token(is_encrypted), []) == ("earlier",)

        log.kill(NODES[0])
        with pytest.raises(InvalidInput, match=rf"the old log at {log.urls[2]}\. "):
            backup.used_tokens(folder, token, other_names[:2])
        log.kill(*NODES)
        assert backup.used_tokens(folder, new_admin_token(is_encrypted), []) == ("earlier",)


@pytest.mark.parametrize(
    "greeting",
    [b"", b"SSH-2.0\r\n", b'INFO {"server_id":"a"}\r\n', b'{"server_id":"\xff"}\n'],
    ids=["silent", "other", "earlier", "garbled"],
)
def test_a_stranger_at_an_old_address_is_told_nothing(tmp_path, monkeypatch, greeting):
    def greet() -> bytes:
        with listener.accept()[0] as caller:
            caller.sendall(greeting)
            return caller.recv(1)

    if not greeting:
        monkeypatch.setattr(greetings, "_PATIENCE_S", 1)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as thread:
        listener.settimeout(120)
        urls = f"nats://127.0.0.1:{listener.getsockname()[1]}", "no://address"
        write_backup(tmp_path / "backup", tokens=("earlier",), log_urls=urls)
        heard = thread.submit(greet)
        assert backup.used_tokens(tmp_path / "backup", new_token(), []) == ("earlier",)
        assert heard.result() == b""


def test_a_restore_takes_the_token_for_new_if_no_fleet_that_has_it_answers(tmp_path):
    """An assumption: journal/bugs/known_k02_restore_takes_a_live_token.md."""
    with LogCluster(tmp_path, sequencers=False) as old:
        write_backup(tmp_path / "backup", tokens=("earlier",), log_urls=old.urls)
        with pytest.raises(InvalidInput, match="needs new tokens"):
            backup.used_tokens(tmp_path / "backup", old.token, [])
    assert backup.used_tokens(tmp_path / "backup", old.token, []) == ("earlier",)

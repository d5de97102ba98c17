"""`up` starts nothing unencrypted off loopback, unless it is told to. No node runs here."""

from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from graphtide.cluster.config import ClusterConfig, Placement, load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local.options import ClusterOptions
from graphtide.gateway.config import Certificate
from graphtide.protocol.errors import ClusterError
from graphtide.system.tls import is_encrypted

# Graphtide takes this host for a name, and the system for 127.0.0.2. So nothing leaves the machine.
EXPOSED = ClusterOptions(workers=1, cores=1, placements={"worker-0": Placement("127.2")})


@pytest.fixture
def started(monkeypatch: pytest.MonkeyPatch) -> list[ClusterConfig]:
    started = list[ClusterConfig]()

    def start(folder: ClusterFolder, config: ClusterConfig, origin: local.Origin, *_) -> None:
        started.append(config)
        loaded = msgspec.structs.replace(origin, loaded=True)
        folder.origin_file.write_bytes(msgspec.json.encode(loaded))

    monkeypatch.setattr(local, "_start", start)
    monkeypatch.setattr(local, "_end_replacement", lambda *_: None)
    monkeypatch.setattr(local.bootstrap, "require_room", lambda *_, **__: None)
    return started


@pytest.mark.parametrize("remedy", [ClusterOptions(tls=True), ClusterOptions(plaintext=True)])
def test_a_new_cluster_is_refused_until_it_is_told_which(started, remedy, tmp_path: Path) -> None:
    with pytest.raises(ClusterError, match=r"127\.2 is not a loopback.*--tls.*--plaintext"):
        local.up(tmp_path, EXPOSED)
    assert not started
    local.up(tmp_path, remedy)
    local.up(tmp_path)
    assert [is_encrypted(each.token) for each in started] == [bool(remedy.tls)] * 2


@pytest.mark.parametrize("adds_tls", [True, False])
def test_so_is_one_that_an_earlier_release_made(started, adds_tls, tmp_path: Path) -> None:
    local.up(tmp_path, replace(EXPOSED, plaintext=True))
    file = ClusterFolder.at(tmp_path).config_file
    save_config(msgspec.structs.replace(started.pop(), plaintext=False), file)
    before = load_config(file)
    for command in local.up, local.rotate_tokens:
        with pytest.raises(ClusterError, match="rotate-tokens --tls"):
            command(tmp_path)
    assert not started and load_config(file) == before
    if adds_tls:
        local.rotate_tokens(tmp_path, adds_tls=True)
    else:
        local.up(tmp_path, ClusterOptions(plaintext=True))
    local.up(tmp_path)
    assert [is_encrypted(each.token) for each in started] == [adds_tls] * 2


def test_a_gateway_with_its_own_certificate_may_listen_anywhere() -> None:
    options = ClusterOptions(placements={"gateway": Placement("app7")})
    with pytest.raises(ClusterError, match="app7"):
        options.lay_out(range(9)).require_tls()
    replace(options, certificate=Certificate("a.pem", "b.pem")).lay_out(range(9)).require_tls()

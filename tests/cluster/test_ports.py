import socket
import tempfile
from pathlib import Path

import pytest

from graphtide.cluster.local import ports
from graphtide.protocol.errors import ClusterError


def reserve(owner: Path, among: list[int]) -> set[int]:
    with ports.reserve_ports(owner, 1, among) as reserved:
        owner.touch()
        return set(reserved)


def test_ports_in_use_or_of_a_stopped_cluster_are_not_given_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as busy:
        with socket.create_server(("127.0.0.1", 0)) as released:
            free = released.getsockname()[1]
        among = [busy.getsockname()[1], free]
        monkeypatch.setattr(ports, "PORTS_PER_NODE", 1)
        monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))

        assert reserve(tmp_path / "first", among) == {free}
        with pytest.raises(ClusterError, match="no ports are left"):
            reserve(tmp_path / "second", among)
        (tmp_path / "first").unlink()
        assert reserve(tmp_path / "second", among) == {free}

        ports.keep_ports((tmp_path / "second").rename(tmp_path / "moved"), [free])
        with pytest.raises(ClusterError, match="no ports are left"):
            reserve(tmp_path / "third", among)

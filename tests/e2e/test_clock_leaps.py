"""The only machine's clock leaps: while the cluster runs, while it is stopped, before a restore."""

from datetime import timedelta

import numpy as np
import pytest

import graphtide
from graphtide.cluster.config import Placement
from graphtide.cluster.local import commands as local
from graphtide.cluster.settings import LOG_NAMES
from graphtide.model.files import stand_in
from graphtide_lab.faults import clocks
from tests.cluster.waiting import eventually
from tests.e2e.rig import PATIENCE_S
from tests.e2e.test_expiry import run
from tests.gateway.curl import Curl

LEAP_S = 40 * 86_400


def edges_in(folder):
    with graphtide.connect(folder) as client:
        return client.edges(1, timeout=PATIENCE_S).count


def assert_held(folder):
    eventually(lambda: "accept-clock" in run("status", "--dir", folder))
    eventually(lambda: b"graphtide_clock_held 1" in Curl(folder).get("/metrics").body)
    with graphtide.connect(folder) as client, pytest.raises(graphtide.Overloaded, match="accept-"):
        client.add_edges([1], [9])
    assert edges_in(folder) == 1


def test_a_leap_expires_nothing_until_it_is_accepted(tmp_path):
    def move(seconds):
        for node in LOG_NAMES:
            clocks.move(tmp_path, node, seconds)

    (model := tmp_path / "model").write_bytes(stand_in(keep=graphtide.Keep(timedelta(days=30))))
    prefixes = clocks.prefixes(tmp_path, list(LOG_NAMES))
    small = {"model": model, "cores": 1, "watchdog": False, "compact": True}
    small["placements"] = {node: Placement(prefix=tuple(words)) for node, words in prefixes.items()}
    first, second, third, backup = (tmp_path / name for name in ("1", "2", "3", "backup"))
    with local.running(first, local.ClusterOptions(**small)):
        with graphtide.connect(first) as client:
            client.add_edges([1], [2])
        assert "not held" in run("accept-clock", "--dir", first)
        run("backup", "--dir", first, backup)
        move(LEAP_S)
        assert_held(first)
        move(0)
        eventually(lambda: local.status(first).sequencer.accepts_writes)
        run("down", "--dir", first)
        move(LEAP_S)
        assert "graphtide accept-clock" in run("up", "--dir", first, "--cores", 1)
        assert_held(first)
    with local.running(second, local.ClusterOptions(graph=backup, **small)):
        assert_held(second)
        assert "40 days" in run("accept-clock", "--dir", second)
        with graphtide.connect(second) as client:
            position = client.add_edges([1], [3])
            edges = client.edges(1, at_least=position)
        assert edges.dst.tolist() == [3]
        assert edges.time[0] > np.datetime64("now") + np.timedelta64(39, "D")
        assert "accept-clock" not in run("up", "--dir", second, "--cores", 1)
    move(-LEAP_S)
    with local.running(third, local.ClusterOptions(graph=backup, **small)):
        assert_held(third)
        move(0)
        eventually(lambda: local.status(third).sequencer.accepts_writes)

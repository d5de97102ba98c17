"""`graphtide publish` on a cluster that encrypts, through a rollout to narrower embeddings."""

import signal
from contextlib import ExitStack

import numpy as np
import pytest
from torch_geometric import nn

import graphtide
from graphtide import Op, Updates
from tests.e2e.rig import WIDTH, open_rig
from tests.e2e.test_expiry import run
from tests.feed.consumer import dumped
from tests.feed.stores import Publishing, holds, open_store

pytestmark = pytest.mark.slow

MANY = np.arange(1, 3000)


def test_every_store_follows_a_rollout_though_one_publisher_is_stuck(tmp_path):
    graphtide.export(nn.GraphSAGE(WIDTH, WIDTH, 2, 5), path := tmp_path / "narrow.safetensors")
    with ExitStack() as stack:
        rig = stack.enter_context(open_rig(tmp_path, workers=1, compact=True, tls=True))
        rig.write(
            Updates(np.full(len(MANY), Op.SET_FEATURES), MANY, features=np.ones((len(MANY), WIDTH)))
        )
        publishers, expected = {}, dumped(rig.folder)
        for kind in ("valkey", "postgres", "kafka"):
            (tmp_path / kind).mkdir()
            store = stack.enter_context(open_store(kind, tmp_path / kind))
            publishers[store] = stack.enter_context(Publishing(rig.folder, store.url("items")))

        def all_catch_up():
            for store, publishing in publishers.items():
                publishing.until(lambda store=store: holds(store, "items", expected, 0.01))

        all_catch_up()
        (stuck := publishers[store].process).send_signal(signal.SIGSTOP)
        rig.write(Updates(np.full(1000, Op.REMOVE_VERTEX), MANY[:1000]))
        rig.check_all_is_there()
        run("rollout", "--dir", rig.folder, "--model", path)
        stuck.send_signal(signal.SIGCONT)
        expected = dumped(rig.folder)
        assert {len(row) for row in expected.values()} == {5}
        all_catch_up()

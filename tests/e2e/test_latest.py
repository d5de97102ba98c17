"""The latest k on a real cluster, which must give the bits that `serve` gives."""

from contextlib import ExitStack

import numpy as np
import pytest
import torch
from torch_geometric import nn

import graphtide
from graphtide.cluster.local import commands as local
from tests.cluster.waiting import eventually
from tests.e2e.rig import PATIENCE_S, Rig
from tests.e2e.test_expiry import run
from tests.e2e.test_unsplit import change_list, split_in_all
from tests.pyg.graphs import VERTICES, WIDTH
from tests.pyg.test_keep import SECOND, Timed

IDS, KEEP = np.arange(VERTICES), graphtide.Keep(within=18 * SECOND, latest=3)


@pytest.mark.slow
def test_a_saved_graph_is_served_alike_when_split_after_a_crash_and_after_a_resize(tmp_path):
    torch.manual_seed(0)
    model, forms = nn.GraphSAGE(WIDTH, 8, 2, aggr=["mean", "max"]), [Timed(KEEP), Timed(KEEP)]
    folder, file, graph = (tmp_path / name for name in ("cluster", "model", "graph"))
    graphtide.export(model, file, data := forms[0].data(), keep=KEEP)
    graphtide.save_graph(data, graph)
    small = {"cores": 1, "replicas": 1, "watchdog": False, "compact": True}
    options = local.ClusterOptions(workers=2, model=file, graph=graph, clock="manual", **small)
    with ExitStack() as stack:
        stack.enter_context(local.running(folder, options))
        rig = Rig(folder, stack.enter_context(graphtide.connect(folder)), [])
        served = stack.enter_context(graphtide.serve(model, data, keep=KEEP, clock="manual"))

        def compare(changes=True):
            found = []
            for form, client in zip(forms, (rig.client, served), strict=True):
                if changes:
                    form.churn(client)
                position = form.advance(client, int(changes))
                found.append(client.read(IDS, at_least=position, timeout=PATIENCE_S).embeddings)
            assert np.array_equal(*found)

        compare(changes=False)
        change_list(rig, lambda listed: listed.with_vertices(IDS[:3]))
        eventually(lambda: rig.client.clear_edges([98], [99]) and split_in_all(rig) == 3)
        compare()
        rig.kill("worker-1")
        run("up", "--dir", folder, "--cores", 1)
        compare()
        assert rig.audit().findings == []
        run("resize", "--dir", folder, "--workers", 1)
        compare()

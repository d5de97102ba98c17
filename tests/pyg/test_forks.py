"""An export that would wait for ever for its turn is refused at once."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import graphtide
from tests.pyg.custom import graph, model_with

pytestmark = pytest.mark.slow

FORKS = """
import logging, os, signal, sys, threading
import graphtide, torch
from torch_geometric import nn
from torch_geometric.data import Data

torch.set_num_threads(1)  # since OpenMP's threads do not survive a fork
is_traced, may_go_on = threading.Event(), threading.Event()

class Waiting(logging.Handler):
    def emit(self, record):
        is_traced.set()
        may_go_on.wait()

(logger := logging.getLogger("model")).addHandler(Waiting())

class Waits(nn.SAGEConv):
    def forward(self, x, edge_index):
        logger.error("traced")
        return super().forward(x, edge_index)

def export(kind):
    data = Data(torch.ones(3, 4), torch.tensor([[0, 1], [1, 2]]))
    try:
        graphtide.save_graph(data, f"{sys.argv[1]}/{os.getpid()}", model=kind(4, 4))
        print("done", flush=True)
    except graphtide.InvalidInput as error:
        print(error, flush=True)

def export_in_a_fork():
    if not (pid := os.fork()):
        signal.alarm(120)
        export(nn.SAGEConv)
        os._exit(0)
    os.waitpid(pid, 0)

(thread := threading.Thread(target=export, args=[Waits])).start()
is_traced.wait()
export_in_a_fork()
may_go_on.set()
thread.join()
export_in_a_fork()
"""


def test_a_process_may_export_if_it_was_forked_after_another_export_but_not_during_it(tmp_path):
    command = [sys.executable, "-c", FORKS, tmp_path]
    said = subprocess.check_output(command, text=True, timeout=300)
    during, of_the_parent, after = said.splitlines()
    assert "forked during another export" in during
    assert of_the_parent == after == "done"


def test_a_model_that_exports_another_is_refused_and_others_still_have_their_turn(tmp_path):
    inner, data = model_with(lambda m, x, e: m.conv(x, e)), graph()

    def forward(m, x, e):
        graphtide.export(inner, tmp_path / "inner", data)
        return m.conv(x, e)

    with pytest.raises(graphtide.InvalidInput, match="it uses graphtide"):
        graphtide.export(model_with(forward), tmp_path / "outer", data)
    graphtide.export(inner, tmp_path / "inner", data)


def test_a_model_that_would_wait_for_an_export_in_another_thread_is_refused(tmp_path):
    inner, data = model_with(lambda m, x, e: m.conv(x, e)), graph()

    def forward(m, x, e):
        pool.submit(graphtide.export, inner, tmp_path / "inner", data).result(timeout=5)
        return m.conv(x, e)

    refused = pytest.raises(graphtide.InvalidInput, match="ThreadPoolExecutor")
    with ThreadPoolExecutor(1) as pool, refused:
        graphtide.export(model_with(forward), tmp_path / "outer", graph())
    assert not [*tmp_path.iterdir()]

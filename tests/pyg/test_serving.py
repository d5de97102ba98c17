"""`graphtide.serve` behaves as a client of a cluster does."""

import itertools
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch
from torch_geometric import nn, utils

import graphtide
from graphtide.connectors.mapping import EdgeMapping, Mapping, check_mapping
from graphtide.dataflow.operators.layer import Layer
from graphtide.graph.partition import Partition
from graphtide.tables.graph_files import find_pieces, read_piece
from graphtide.tables.json_updates import Update, updates_from_objects
from tests.cluster.waiting import eventually
from tests.interrupts import is_interrupted
from tests.pyg.graphs import VERTICES, WIDTH, Form

IDS = np.arange(VERTICES)


def serve():
    torch.manual_seed(0)
    return graphtide.serve(nn.GraphSAGE(WIDTH, 4, 2), Form().data())


@pytest.mark.slow
def test_it_has_every_method_of_a_client():
    with serve() as client:
        assert {name for name in dir(graphtide.Client) if name[0] != "_"} <= {*dir(client)}


@pytest.mark.slow
def test_the_example_is_position_0_and_a_repeated_write_applies_once():
    with serve() as client, serve() as other:
        assert not client.read(IDS).positions.any()
        assert client.add_edges([1], [2], writer="orders", sequence=5) == 1
        assert client.add_edges([1], [3]) == 2
        assert client.add_edges([1], [2], writer="orders", sequence=5) == 1
        other.add_edges([1, 1], [2, 3])
        result = client.read(IDS, at_least=2)
        assert (result.positions == 2).all() and not result.stale.any()
        assert np.array_equal(result.embeddings, other.read(IDS).embeddings)
        other.adopt(client.seen())
        assert client.add_edges([1], [2], writer="orders", sequence=4) == 3  # as a cluster allows
        with pytest.raises(graphtide.Unavailable, match="position 2"):
            other.read(IDS, timeout=0)
    with pytest.raises(graphtide.Unavailable, match="closed"):
        client.read(IDS)


@pytest.mark.slow
def test_a_write_that_is_interrupted_is_finished_by_the_next_call(monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    with serve() as client, serve() as other:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Layer, "run", interrupt)
            client.remove_vertices([0])
        other.remove_vertices([0])
        assert np.array_equal(client.read(IDS).embeddings, other.read(IDS).embeddings)


@pytest.mark.slow
def test_an_interrupt_at_any_moment_leaves_a_write_applied_once_or_not_at_all():
    with serve() as client, serve() as other:
        for moment in itertools.count():
            edges = [moment % VERTICES, 3], [5, moment % 7]
            write = partial(client.add_edges, *edges, writer="notebook", sequence=moment + 1)
            was_interrupted, before = is_interrupted(write, moment), other.read(IDS)
            other.add_edges(*edges)
            after, result = other.read(IDS), client.read(IDS)
            expected = after if result.positions[0] > moment else before
            assert np.array_equal(result.embeddings, expected.embeddings)
            assert write() == moment + 1
            assert np.array_equal(client.read(IDS).embeddings, after.embeddings)
            if not was_interrupted:
                break
    assert moment > 20


def test_after_a_failure_in_the_middle_of_changing_the_graph_every_call_is_refused(monkeypatch):
    def fail_late(*arguments, apply=Partition.apply_in_slices, **keywords):
        yield from apply(*arguments, **keywords)
        raise MemoryError

    with serve() as client:
        with monkeypatch.context() as patch, pytest.raises(MemoryError):
            patch.setattr(Partition, "apply_in_slices", fail_late)
            client.add_edges([1], [2])
        with pytest.raises(graphtide.Unavailable, match="failed half-way"):
            client.read(IDS)


def test_closing_ends_a_read_that_waits():
    with serve() as client, ThreadPoolExecutor(1) as pool:
        reading = pool.submit(client.read, IDS, at_least=5, timeout=30)
        eventually(lambda: client._lock._waiters)
        client.close()
        assert "closed" in str(reading.exception())


def test_at_least_must_be_a_possible_position():
    with serve() as client, pytest.raises(graphtide.InvalidInput, match="at_least"):
        client.read(IDS, at_least=2**63, timeout=0)


def test_tracing_leaves_pygs_functions_as_they_were():
    before = utils.scatter, nn.RGCNConv.forward, nn.aggr.base.scatter
    serve().close()
    with pytest.raises(graphtide.InvalidInput):
        graphtide.serve(nn.GraphSAGE(WIDTH + 1, 4, 2), Form().data())
    assert (utils.scatter, nn.RGCNConv.forward, nn.aggr.base.scatter) == before


def test_a_model_that_tells_kinds_apart_takes_no_edge_without_one(tmp_path):
    with graphtide.serve(nn.RGCNConv(WIDTH, 4, 3), Form(kinds=3).data()) as client:
        client.set_features([1], np.ones((1, WIDTH)))
        client.add_edges([1], [2], 0)
        schema, edges = client.schema, pa.table({"src": [1], "dst": [2]})
        (tmp_path / "edges").mkdir()
        pq.write_table(edges, tmp_path / "edges" / "0.parquet")
        mapped = Mapping("kafka", {}, {"orders": [EdgeMapping(topic="orders", src="a", dst="b")]})
        for write in (
            lambda: client.add_edges([1], [2]),
            lambda: client.write(edges),
            lambda: updates_from_objects([Update(1, dst=2)], schema),
            lambda: list(read_piece(find_pieces(tmp_path, schema)[0], schema)),
            lambda: check_mapping(mapped, schema),
        ):
            with pytest.raises(graphtide.InvalidInput, match="an edge needs a kind"):
                write()


@contextmanager
def in_the_middle_of_a_write(client, monkeypatch):
    """Gives the event that lets it go on."""
    has_begun, may_go_on, run = threading.Event(), threading.Event(), Layer.run

    def pausing(*arguments):
        has_begun.set()
        assert may_go_on.wait(60)
        return run(*arguments)

    monkeypatch.setattr(Layer, "run", pausing)
    with ThreadPoolExecutor() as threads:
        writing = threads.submit(client.add_edges, [1], [2], timeout=120)
        assert has_begun.wait(60)
        yield may_go_on
        may_go_on.set()
        assert writing.result() == 1


def test_calls_behind_a_slow_write_end_at_their_timeouts(monkeypatch):
    with serve() as client:
        with in_the_middle_of_a_write(client, monkeypatch):
            with pytest.raises(graphtide.Unavailable, match="busy"):
                client.read(IDS, timeout=0.01)
            with pytest.raises(graphtide.Overloaded):
                client.add_edges([1], [3], timeout=0.01)
            with pytest.raises(graphtide.OutcomeUnknown):
                client.add_edges([1], [3], writer="orders", sequence=1, timeout=0.01)
        assert client.add_edges([1], [3]) == 2


def test_a_read_behind_a_slow_read_ends_at_its_timeout(monkeypatch):
    has_begun, may_go_on = threading.Event(), threading.Event()

    def slowly(*arguments):
        has_begun.set()
        may_go_on.wait(10)
        return rows(*arguments)

    with serve() as client:
        rows, found = client._rows, []
        monkeypatch.setattr(client, "_rows", slowly)
        slow = threading.Thread(target=lambda: found.append(client.read(IDS, timeout=0.01)))
        slow.start()
        has_begun.wait()
        with pytest.raises(graphtide.Unavailable, match="busy"):
            client.read(IDS, timeout=0.01)
        may_go_on.set()
        slow.join()
        assert len(found[0].embeddings) == len(IDS)


def test_a_fork_waits_for_the_write_that_is_being_applied(monkeypatch):
    with serve() as client, serve() as other:
        other.add_edges([1, 1], [2, 3])
        expected = other.read(IDS).embeddings
        with in_the_middle_of_a_write(client, monkeypatch) as may_go_on:
            threading.Timer(0.5, may_go_on.set).start()
            if not (child := os.fork()):
                try:
                    signal.alarm(60)
                    assert may_go_on.is_set() and client.add_edges([1], [3]) == 2
                    os._exit(int(not np.array_equal(client.read(IDS).embeddings, expected)))
                finally:
                    os._exit(2)
        assert os.waitpid(child, 0)[1] == 0
        assert client.read(IDS).positions[0] == 1

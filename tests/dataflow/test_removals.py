"""Removing vertices costs no worker more for there being many workers."""

import tempfile
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from graphtide.cluster.loading.spill import Spill
from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.rounds import END
from graphtide.dataflow.exchange.routing import Router
from graphtide.dataflow.exchange.tables import scatter
from graphtide.graph.partition import Partition
from graphtide.graph.widths import Widths
from graphtide.protocol.batches import Batches
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op, Updates, check

REMOVALS = 100_000
RECORDS_BYTES = 24 * REMOVALS
BATCH = check(Updates(Op.REMOVE_VERTEX, np.arange(REMOVALS)), Schema(4))


def send_to_all_at_once(workers):
    """Both hops of a worker that has the batch. Returns the bytes sent, and the records kept."""
    router, sent_bytes = Router(Partition(4, workers), [0] * workers), 0
    feed = SimpleNamespace(peek=lambda _: [Batches.of([(1, BATCH)])])
    grid = Grid(0, workers)
    rounds = scatter(grid, *router.route(feed, 1))
    exchange = next(rounds)
    for peer in grid.peers:
        exchange.receive(peer, END)
    while due := exchange.advance():
        for peer in due:
            while chunk := exchange.next_chunk(peer):
                sent_bytes += len(chunk.data)
    with pytest.raises(StopIteration) as done:
        next(rounds)
    router.hold(*done.value.value)
    return sent_bytes, router.release(0, 1).records


@pytest.mark.parametrize("workers", [16, 250])
def test_removals_are_made_once_and_sent_once_to_each_peer(workers):
    send_to_all_at_once(1)  # which compiles
    tracemalloc.start()
    try:
        sent_bytes, records = send_to_all_at_once(workers)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert len(records) == REMOVALS
    assert peak_bytes < 10 * RECORDS_BYTES
    assert sent_bytes < 1.01 * len(Grid(0, workers).peers) * RECORDS_BYTES


def test_a_backup_writes_removals_once_for_all_partitions():
    with tempfile.TemporaryFile() as file:
        spill = Spill(file, 50, Widths(4), UNKEYED)
        spill.write_from_log([Batches.of([(1, BATCH)])])
        assert file.tell() < 1.01 * RECORDS_BYTES
        assert len(spill.read_in_order(49, after=0).records) == REMOVALS

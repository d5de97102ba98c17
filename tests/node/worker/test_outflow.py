"""The queue between a save and its upload."""

import threading
from itertools import islice

import numpy as np
import pytest

from graphtide.graph.checksums import Spoiled
from graphtide.graph.snapshot.pieces import PieceKind, seal
from graphtide.node.worker import snapshot_stream as outflow_module
from graphtide.node.worker.snapshot_stream import Outflow
from graphtide.snapshots.stores.blobs import StorageError


def piece(kind):
    return seal(kind, np.zeros(125, np.int64))


def test_slow_storage_holds_back_the_steps():
    outflow = Outflow(0, 0, queue_bytes=2000)
    outflow.put(piece(PieceKind.EDGES))
    assert not outflow.wants_a_step
    assert next(iter(outflow)) == piece(PieceKind.EDGES)
    assert outflow.wants_a_step


@pytest.mark.parametrize("kind", [PieceKind.EDGES, PieceKind.CHANGED_EDGES])
def test_changes_do_not_count_against_the_pace(kind):
    outflow = Outflow(0, 0, queue_bytes=10**6, bytes_per_s=1)
    outflow.put(piece(kind))
    assert outflow.wants_a_step == (kind is PieceKind.CHANGED_EDGES)


def test_changes_that_pile_up_end_the_save_but_those_of_one_large_window_do_not(monkeypatch):
    outflow = Outflow(0, 0, queue_bytes=2000)
    monkeypatch.setattr(outflow_module, "PATIENCE_S", 600)
    for _ in range(9):
        outflow.put(piece(PieceKind.CHANGED_FEATURES))
    assert not outflow.is_closed
    monkeypatch.setattr(outflow_module, "PATIENCE_S", 0)
    outflow.put(piece(PieceKind.CHANGED_FEATURES))
    assert outflow.queued_bytes == 0
    with pytest.raises(StorageError, match="more slowly than the graph changes"):
        next(iter(outflow))


def test_a_piece_that_changes_before_storage_has_its_own_checksum_is_found():
    outflow = Outflow(0, 0, queue_bytes=2000)
    outflow.put(piece(PieceKind.EDGES))
    next(pieces := iter(outflow))[500] = 1
    with pytest.raises(Spoiled):
        next(pieces)


@pytest.mark.parametrize("is_stored", [True, False])
def test_changes_never_take_more_memory_than_is_reserved_for_them(monkeypatch, is_stored):
    monkeypatch.setattr(outflow_module, "PATIENCE_S", 600 if is_stored else 0.01)
    outflow, taken = Outflow(0, 0, queue_bytes=10**6, most_changed_bytes=3000), []
    storing = threading.Thread(target=taken.extend, args=[islice(outflow, 500 * is_stored)])
    storing.start()
    for _ in range(500):
        outflow.put(piece(PieceKind.CHANGED_EDGES))
        assert outflow.queued_bytes <= 3072
    storing.join()
    assert (len(taken), outflow.is_closed) == ((500, False) if is_stored else (0, True))

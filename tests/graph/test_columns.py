"""A large column grows in place, or else a worker keeps memory free for its copy."""

import errno
import mmap

import numpy as np

from graphtide.dataflow.reserve import reserve_for
from graphtide.dataflow.worker import Worker
from graphtide.graph.columns import MACHINE_BYTES, Column, room_for
from graphtide.model.files import load_model, stand_in

LARGE = 1 << 20


def large_column():
    column = Column(np.int64)
    column.extend_to(LARGE)
    return column


def test_wide_rows_have_room_for_all_of_the_machines_memory():
    assert room_for(LARGE, np.zeros((0, 1024), np.float32)).nbytes >= MACHINE_BYTES


def test_a_column_grows_in_place_on_a_system_without_huge_pages(monkeypatch):
    class WithoutHugePages(mmap.mmap):
        def madvise(self, *_):
            raise OSError(errno.EINVAL, "Invalid argument")

    monkeypatch.setattr(mmap, "mmap", WithoutHugePages)
    column = large_column()
    address = column.array.ctypes.data
    column.extend_to(100 * LARGE)
    assert column.array.ctypes.data == address


def test_a_column_that_was_refused_its_address_space_is_priced_while_it_lives(monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOMEM, "Cannot allocate memory")

    worker = Worker(load_model(stand_in()), 0, 1, None)
    usual_bytes = reserve_for(worker).state_bytes
    monkeypatch.setattr(mmap, "mmap", refuse)
    column = large_column()
    assert reserve_for(worker).state_bytes == usual_bytes + 2 * column.array.nbytes
    del column
    assert reserve_for(worker).state_bytes == usual_bytes

"""The worker's `Pool` and `Reader`, on forked processes over one shared mapping.

Every NumPy array of the coordinating thread is allocated in the mapping, which has one address in
all processes. So a kernel's arguments travel as addresses, and nothing is copied.
"""

import contextlib
import ctypes
import io
import mmap
import multiprocessing
import os
import pickle
import sys
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
from numba.core.dispatcher import Dispatcher

from graphtide.dataflow.serving.reader import Reader
from graphtide.graph import columns, rows
from graphtide.model.threads import PerThread, Pool, Shard, Work
from graphtide.node import tuning

HEAP_BYTES, COLUMN_BYTES, COLUMNS = 16 << 30, 4 << 30, 60
HUGE_PAGE_BYTES, MADV_COLLAPSE = 2 << 20, 25
SET_HANDLER = 304  # in NumPy's table of C functions
MESSAGE_BYTES = 1 << 16

libc = ctypes.CDLL(None)  # with shared_heap.c preloaded
_FILE = os.memfd_create("heap")
_SIZE = HEAP_BYTES + COLUMNS * COLUMN_BYTES
os.ftruncate(_FILE, _SIZE)
BASE = 1 << 45  # huge pages need an address that is aligned as the file is
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long
assert libc.mmap(BASE, _SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, _FILE, 0) == BASE
SPACE = memoryview((ctypes.c_char * _SIZE).from_address(BASE)).cast("B")
_columns = iter(range(HEAP_BYTES, len(SPACE), COLUMN_BYTES))
_HANDLER_NAME = b"mem_handler"


def allocate_in_shared_memory():
    """From now on, for the calling thread. Fork first."""
    api, pointer, anything = ctypes.pythonapi, ctypes.c_void_p, ctypes.py_object
    libc.heap_start(pointer(BASE), ctypes.c_size_t(HEAP_BYTES))
    api.PyCapsule_GetPointer.restype = ctypes.POINTER(pointer)
    api.PyCapsule_GetPointer.argtypes = anything, pointer
    api.PyCapsule_New.restype, api.PyCapsule_New.argtypes = anything, [pointer] * 3
    table = api.PyCapsule_GetPointer(np._core._multiarray_umath._ARRAY_API, None)
    handler = ctypes.addressof(ctypes.c_char.in_dll(libc, "handler"))
    capsule = api.PyCapsule_New(handler, _HANDLER_NAME, None)
    ctypes.PYFUNCTYPE(anything, anything)(table[SET_HANDLER])(capsule)
    columns.room_for = rows.room_for = partial(_room_for, columns.room_for)


def _room_for(small, length, like):
    row_bytes = int(np.prod(like.shape[1:])) * like.itemsize
    if length * row_bytes <= columns._SMALL_BYTES:
        return small(length, like)
    shape = (COLUMN_BYTES // row_bytes, *like.shape[1:])
    return np.ndarray(shape, like.dtype, SPACE, next(_columns))


def use_huge_pages():
    """By default Linux gives shared memory none, unless it is asked to collapse what is there."""
    at = 0
    with contextlib.suppress(OSError):  # no more data
        while True:
            at = os.lseek(_FILE, at, os.SEEK_DATA) // HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
            libc.madvise(ctypes.c_void_p(BASE + at), HUGE_PAGE_BYTES, MADV_COLLAPSE)
            at += HUGE_PAGE_BYTES


@lru_cache(maxsize=4096)
def _array(offset, shape, strides, dtype):
    return np.ndarray(shape, dtype, SPACE, offset, strides)


def _kernel(module, name):
    return getattr(sys.modules[module], name)


def _by_address(array):
    offset = array.ctypes.data - BASE
    if array.size and not 0 <= offset < len(SPACE):
        raise ValueError(f"an array of shape {array.shape} is not in shared memory")
    return _array, (offset if array.size else 0, array.shape, array.strides, array.dtype.str)


class _Pickler(pickle.Pickler):
    def reducer_override(self, value):
        if type(value) is np.ndarray:
            return _by_address(value)
        if isinstance(value, Dispatcher):
            return _kernel, (value.py_func.__module__, value.py_func.__name__)
        return NotImplemented


def dumps(value):
    file = io.BytesIO()
    _Pickler(file).dump(value)
    return file.getvalue()


def _call(thread, kernel, first, arguments, own, picked):
    if isinstance(first, Work):
        first = first._replace(thread=thread)
    else:
        first = Shard(thread, first, thread, picked)
    return kernel(first, *(own[each.key] if type(each) is _Own else each for each in arguments))


class _Own:
    """Stands for a `PerThread`, of which each process is sent its part once."""

    def __init__(self, key):
        self.key = key


def _help(thread, orders, results):
    tuning.lower_thread_priority()
    own, picked = {}, Pool()._picked[0]
    while True:
        message = pickle.loads(os.read(orders, MESSAGE_BYTES))
        result = (
            own.update(message) if type(message) is dict else _call(thread, *message, own, picked)
        )
        os.write(results, pickle.dumps(result))


class ProcessPool(Pool):
    """`map`, which runs a few NumPy closures, stays on threads."""

    def __init__(self, cores, start):
        super().__init__(cores, start)
        self._orders, self._results, self._own, self._kept = [], [], {}, []
        for thread in range(1, cores):
            (order_out, order_in), (result_out, result_in) = os.pipe(), os.pipe()
            arguments = (thread, order_out, result_in)
            multiprocessing.Process(target=_help, args=arguments, daemon=True).start()
            self._orders.append(order_in)
            self._results.append(result_out)

    def share(self, count, grain, kernel, *arguments, per_thread=0):
        work = Work(np.zeros(1, np.int64), count, grain, 0)
        return self._fan_out(min(self.cores, -(-count // grain)), kernel, work, arguments)

    def shard(self, count, grain, kernel, *arguments):
        shards = self.cores if count > grain else 1
        return self._fan_out(shards, kernel, shards, arguments)

    def _fan_out(self, count, kernel, first, arguments):
        if count == 0:
            return []
        arguments = [
            self._stand_in(each) if type(each) is PerThread else each for each in arguments
        ]
        message = dumps((kernel, first, arguments)) if count > 1 else b""
        for orders in self._orders[: count - 1]:
            os.write(orders, message)
        mine = _call(0, kernel, first, arguments, self._own, self._picked[0])
        return [mine, *(pickle.loads(os.read(at, 4096)) for at in self._results[: count - 1])]

    def _stand_in(self, parts):
        if id(parts) not in self._own:
            self._kept.append(parts)
            self._own[id(parts)] = parts[0]
            for orders, results, part in zip(self._orders, self._results, parts[1:], strict=True):
                os.write(orders, dumps({id(parts): part}))
                os.read(results, 4096)
        return _Own(id(parts))


class Publication:
    """Takes the place of the worker's `Reader`, and hands each view to reader processes."""

    def __init__(self, readers):
        self.locks = [multiprocessing.Lock() for _ in range(readers)]
        self.lock, self.page = self, mmap.mmap(-1, MESSAGE_BYTES)
        self.edition = multiprocessing.RawValue("q")

    def take_over(self, worker):
        self._reader, worker._reader = worker._reader, self
        self._write()

    def __enter__(self):
        for lock in self.locks:
            lock.acquire()

    def __exit__(self, *_):
        for lock in self.locks:
            lock.release()

    def publish(self, position, view):
        self._reader.publish(position, view)
        self._write()

    def _write(self):
        message = dumps((self._reader.position, self._reader._view, self._reader._memo))
        self.page[: len(message)] = message
        self.edition.value += 1


class Subscriber:
    """A `Reader` in another process. All share the memo."""

    def __init__(self, publication, number, model, hub_order):
        self._publication, self._lock, self._edition = publication, publication.locks[number], 0
        self._reader = Reader(model, hub_order, Pool(), 0)

    def read(self, ids):
        publication, reader = self._publication, self._reader
        with self._lock:
            if self._edition != publication.edition.value:
                reader.position, reader._view, reader._memo = pickle.loads(publication.page)
                self._edition = publication.edition.value
            return reader.read(ids)


def memory_mib(pids):
    """Proportional set size, page tables, and huge pages mapped by the first process."""

    def total(file, names, some):
        lines = (
            line for pid in some for line in Path(f"/proc/{pid}/{file}").read_text().split("\n")
        )
        return sum(int(line.split()[1]) for line in lines if line.startswith(names)) >> 10

    return {
        "pss_mib": total("smaps_rollup", "Pss:", pids),
        "tables_mib": total("status", "VmPTE", pids),
        "huge_mib": total("smaps_rollup", ("AnonHugePages", "ShmemPmdMapped"), pids[:1]),
    }

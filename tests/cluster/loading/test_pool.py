"""How the loaders' processes end."""

import multiprocessing
import threading
import time
from concurrent.futures import ProcessPoolExecutor

import pyarrow as pa

from graphtide.cluster.loading import pool


def abandon_a_thread_in_arrow():
    """Arrow calls back into Python, as it does to import pandas, and is never returned to."""
    is_inside = threading.Event()

    def endless():
        is_inside.set()
        while True:
            time.sleep(0)
        yield

    threading.Thread(target=pa.array, args=(endless(),), daemon=True).start()
    is_inside.wait()


def test_a_process_ends_quietly_while_an_abandoned_thread_is_in_native_code(capfd):
    context = multiprocessing.get_context("spawn")
    lifeline, uncut = context.Pipe(duplex=False)  # as when the pool's own farewell comes first
    with lifeline, uncut, ProcessPoolExecutor(1, context, pool._prepare, (lifeline,)) as executor:
        executor.submit(abandon_a_thread_in_arrow).result()
        (process,) = executor._processes.values()
    assert (process.exitcode, capfd.readouterr().err) == (0, "")

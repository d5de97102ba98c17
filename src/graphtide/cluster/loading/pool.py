"""A pool of processes that never outlive their use, even if the one that made it is killed."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import contextmanager
from multiprocessing.connection import Connection

from graphtide.node.tuning import do_without_scipy, keep_freed_memory


@contextmanager
def processes(count: int) -> Iterator[Executor]:
    """Jobs unfinished at the end are stopped in their tracks."""
    context = multiprocessing.get_context("spawn")
    lifeline, our_end = context.Pipe(duplex=False)
    with lifeline, ProcessPoolExecutor(count, context, _prepare, (lifeline,)) as pool, our_end:
        yield pool


def _prepare(lifeline: Connection) -> None:
    def exit_when_cut() -> None:
        lifeline.poll(None)
        os._exit(0)

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent to report
    keep_freed_memory()
    do_without_scipy()
    threading.Thread(target=exit_when_cut, daemon=True).start()

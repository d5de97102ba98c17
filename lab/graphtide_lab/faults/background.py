"""Work that goes on beside the faults, and whose failure fails the run."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager


@contextmanager
def in_background(work: Callable[[threading.Event], None]) -> Iterator[None]:
    """Run `work` in a thread. When the block ends, set its event, and wait for its outcome."""
    stop = threading.Event()
    with ThreadPoolExecutor(1) as thread:
        outcome = thread.submit(work, stop)
        try:
            yield
        finally:
            stop.set()
        outcome.result()

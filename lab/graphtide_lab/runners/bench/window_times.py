"""The lengths of a lone worker's windows, collected while the load is on."""

import asyncio
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from graphtide.cluster.config import load_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.log.connection import connected
from graphtide.metadata.worker_status import gather_status
from graphtide_lab.faults.background import in_background

_ASK_EVERY_S = 0.5  # a status has the last 32 windows, so those under 16 ms are only sampled


@contextmanager
def collecting_windows(folder: Path) -> Iterator[list[float]]:
    """Once the block has ended, the list has the seconds that each window took in it."""
    windows_s: list[float] = []

    async def collect(has_ended: threading.Event) -> None:
        seen = None
        async with connected(load_config(ClusterFolder.at(folder).config_file).access) as log:
            while not has_ended.is_set():
                for worker in await gather_status(log, 1, _ASK_EVERY_S):
                    if new := worker.counters.windows - (seen or worker.counters.windows):
                        windows_s.extend(worker.timings.recent_windows_s[-new:])
                    seen = worker.counters.windows
                await asyncio.sleep(_ASK_EVERY_S)

    with in_background(lambda has_ended: asyncio.run(collect(has_ended))):
        yield windows_s

"""The lengths of whole copies' windows, collected while the load is on."""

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
def collecting_windows(folder: Path, copies: int) -> Iterator[list[float]]:
    """Once the block has ended, the list has the seconds that each window took in it."""
    windows_s: list[float] = []

    async def collect(has_ended: threading.Event) -> None:
        seen: dict[str, int] = {}
        async with connected(load_config(ClusterFolder.at(folder).config_file).access) as log:
            while not has_ended.is_set():
                for worker in await gather_status(log, copies, _ASK_EVERY_S):
                    windows = worker.counters.windows
                    if new := windows - seen.get(worker.incarnation, windows):
                        windows_s.extend(worker.timings.recent_windows_s[-new:])
                    seen[worker.incarnation] = windows
                await asyncio.sleep(_ASK_EVERY_S)

    with in_background(lambda has_ended: asyncio.run(collect(has_ended))):
        yield windows_s

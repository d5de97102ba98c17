"""What a client process knows. The operator steers it by files in the run's folder."""

import asyncio
import json
import time
import zlib
from collections.abc import Callable, Coroutine
from pathlib import Path

import numpy as np

import graphtide
from checks.promises.record import Recorder, load_workload


class Context:
    def __init__(self, folder: Path, name: str) -> None:
        self.folder, self.name = folder, name
        self.workload, self.note = load_workload(folder), Recorder(folder, name)
        self.configuration = self.workload.configuration
        self.access = json.loads((folder / "access").read_text())
        self.random = np.random.default_rng([self.workload.plan.seed, zlib.crc32(name.encode())])
        self.last_position = 0  # that a writer of this process was given
        self._began = time.monotonic()

    def connect(self, role: str, seen: str | None = None, timeout: float = 60):
        token = self.access[role]
        return graphtide.connect_async(self.access["log"], token=token, seen=seen, timeout=timeout)

    def second(self) -> int:
        return int(time.monotonic() - self._began)

    def told(self, signal: str) -> str | None:
        try:
            return (self.folder / "signals" / signal).read_text()
        except FileNotFoundError:
            return None

    async def repeat(
        self, call: Callable[[], Coroutine], per_s: float, most: int, until: str, during: str = ""
    ) -> None:
        """Begin calls at this rate, however long they take, with at most so many in flight."""
        flying: set[asyncio.Task] = set()
        due = time.monotonic()
        async with asyncio.TaskGroup() as group:
            while not self.told(until):
                if len(flying) < most and (not during or self.told(during)):
                    flying.add(task := group.create_task(call()))
                    task.add_done_callback(flying.discard)
                due = max(due + 1 / per_s, time.monotonic() - 0.1)
                await asyncio.sleep(due - time.monotonic())

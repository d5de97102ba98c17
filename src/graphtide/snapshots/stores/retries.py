"""How long a transfer bears with failures, and the threads that transfers run in."""

import asyncio
import logging
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from graphtide.snapshots.stores.blobs import StorageError

_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.1, 8.0
_PATIENCE_PER_PART_S = 10.0

_Result = TypeVar("_Result")
logger = logging.getLogger(__name__)


class Lasting(StorageError):
    """A failure that waiting will not mend, such as a refusal or a corrupt copy."""


class RetryPolicy:
    """It grows with each part that a transfer has moved, since giving up would lose them.

    A transfer that has got nowhere fails soon, and so its caller can say what is wrong.
    """

    def __init__(self, least_s: float, most_s: float) -> None:
        self.parts_moved = 0
        self._least_s, self._most_s = least_s, most_s
        self._is_over = threading.Event()

    @property
    def is_over(self) -> bool:
        return self._is_over.is_set()

    def end(self) -> None:
        self._is_over.set()

    def insist_on(self, attempt: Callable[[], _Result]) -> _Result:
        """Repeat it while it raises `StorageError`. Each part that is moved starts a new wait."""
        moved, since_s, pause_s = -1, 0.0, 0.0
        while True:
            try:
                return attempt()
            except Lasting:
                raise
            except StorageError as error:
                if moved < 0:
                    logger.info("a transfer was interrupted: %s", error)
                if moved != self.parts_moved:
                    moved, since_s, pause_s = self.parts_moved, time.monotonic(), _FIRST_PAUSE_S
                allowed_s = min(self._least_s + moved * _PATIENCE_PER_PART_S, self._most_s)
                is_in_time = time.monotonic() + pause_s < since_s + allowed_s
                if not is_in_time or self._is_over.wait(pause_s * random.uniform(0.5, 1)):
                    raise
                pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)


def in_thread(work: Callable[[], _Result]) -> Future[_Result]:
    """A thread of its own, so that one that is stuck starves no pool, and delays no exit."""
    outcome = Future[_Result]()
    outcome.set_running_or_notify_cancel()

    def run() -> None:
        try:
            outcome.set_result(work())
        except BaseException as error:  # noqa: BLE001 (whoever waits for it raises it)
            outcome.set_exception(error)

    threading.Thread(target=run, name="transfer", daemon=True).start()
    return outcome


async def run_in_thread(work: Callable[[], _Result]) -> _Result:
    return await asyncio.wrap_future(in_thread(work))

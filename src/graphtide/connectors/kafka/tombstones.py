"""Watching for how long a topic keeps tombstones. Its setting says nothing of the past."""

import math
import threading
import time
from collections.abc import Callable

LOOK_S = 1.0
REFUSED_S = 60.0  # between looks that are refused
LAPSE_S = 5.0  # without a look, after which the setting may have been lowered and put back
CLOSE_LAPSE_S = 1.5  # the same, where the watch must make up for a row that was not found


class TombstoneWatch:
    """`ask` gives the topic's `delete.retention.ms` in seconds, or None if that is refused."""

    def __init__(
        self, ask: Callable[[], float | None], now_s: Callable[[], float] = time.time
    ) -> None:
        self.now_s = now_s
        self._ask = ask
        # A setting, since when it has been seen without each lapse, and when it was last seen.
        self._steady = 0.0, dict.fromkeys([LAPSE_S, CLOSE_LAPSE_S], math.inf), -math.inf

    def start(self) -> None:
        """Look now, and then from a thread, since the caller may be held up for long."""
        self.look()
        threading.Thread(target=self._keep_looking, name="tombstones", daemon=True).start()

    def look(self) -> bool:
        """Returns whether it saw the setting."""
        asked_s = self.now_s()
        if (kept_s := self._ask()) is not None:
            (was_kept_s, firsts_s, last_s), now_s = self._steady, self.now_s()
            firsts_s = {
                lapse_s: first_s
                if kept_s == was_kept_s and 0 <= now_s - last_s < lapse_s
                else now_s
                for lapse_s, first_s in firsts_s.items()
            }
            self._steady = kept_s, firsts_s, asked_s
        return kept_s is not None

    def keeps_all_since(self, since_s: float, lapse_s: float = LAPSE_S) -> bool:
        """Whether each tombstone that has displaced a record since then must still be there."""
        kept_s, firsts_s, last_s = self._steady
        until_s = min(last_s + lapse_s, since_s + kept_s - 1)
        return firsts_s[lapse_s] <= since_s and last_s <= self.now_s() < until_s

    def _keep_looking(self) -> None:
        while True:
            time.sleep(LOOK_S if self.look() else REFUSED_S)

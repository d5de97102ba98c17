"""Watching for how long a topic keeps tombstones. Its setting says nothing of the past."""

import math
import threading
import time
from collections.abc import Callable

LOOK_S = 1.0
REFUSED_S = 60.0  # between looks that are refused
LAPSE_S = 5.0  # without a look, after which the setting may have been lowered and put back


class TombstoneWatch:
    """`ask` gives the topic's `delete.retention.ms` in seconds, or None if that is refused."""

    def __init__(
        self, ask: Callable[[], float | None], now_s: Callable[[], float] = time.monotonic
    ) -> None:
        self.now_s = now_s
        self._ask = ask
        self._steady = 0.0, math.inf, -math.inf  # a setting, and when it was first and last seen

    def start(self) -> None:
        """Look now, and then from a thread, since the caller may be held up for long."""
        self.look()
        threading.Thread(target=self._keep_looking, name="tombstones", daemon=True).start()

    def look(self) -> bool:
        """Returns whether it saw the setting."""
        asked_s = self.now_s()
        if (kept_s := self._ask()) is not None:
            was_kept_s, first_s, last_s = self._steady
            is_steady = kept_s == was_kept_s and self.now_s() < last_s + LAPSE_S
            self._steady = kept_s, first_s if is_steady else self.now_s(), asked_s
        return kept_s is not None

    def keeps_all_since(self, since_s: float) -> bool:
        """Whether each tombstone that has displaced a record since then must still be there."""
        kept_s, first_s, last_s = self._steady
        return first_s <= since_s and self.now_s() < min(last_s + LAPSE_S, since_s + kept_s - 1)

    def _keep_looking(self) -> None:
        while True:
            time.sleep(LOOK_S if self.look() else REFUSED_S)

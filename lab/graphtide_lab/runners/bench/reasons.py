"""Why a client's calls failed, for the run's output. The record says only that they did."""

import logging
import re
from collections import Counter

logger = logging.getLogger(__name__)


class Reasons:
    """Errors that differ only in their numbers count as one."""

    def __init__(self) -> None:
        self._counts: Counter[str] = Counter()

    def note(self, error: Exception) -> None:
        self._counts[re.sub(r"\d[\d.:,]*", "N", str(error))] += 1

    def report(self, what: str) -> None:
        for reason, count in self._counts.most_common():
            logger.warning("%d %s: %s", count, what, reason)

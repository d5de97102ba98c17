"""The counters of reads. They are apart so that commands can read a status without Numba."""

from dataclasses import dataclass


@dataclass
class ReadCounters:
    """Totals since the server started."""

    turns: int = 0
    reads: int = 0
    ids: int = 0
    stale_ids: int = 0
    expired_ids: int = 0  # not read, since their callers had given up
    busy_ids: int = 0  # answered with word that the worker is overloaded
    refusals: int = 0  # of connections

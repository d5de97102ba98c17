"""How many bytes a writer may have on their way to the log. No I/O, and no clock.

A log that is sent more than it can store queues the rest. Once that queue outlasts the writers'
timeouts they send the same parcels again, and the log spends its time on copies that are never
committed. So each writer keeps only as much in flight as gets through with little queueing, as
delay-based congestion control does in TCP. The rest waits in the writer, where it costs nothing.
"""

import math

LEAST_BYTES = 512 << 10
MOST_BYTES = 8 << 20
QUEUEING_S = 0.1  # well under the least timeout


class CongestionWindow:
    """`limit_bytes` follows the latency of the latest append."""

    def __init__(self) -> None:
        self.limit_bytes = MOST_BYTES
        self._least_latency_s = math.inf  # what distance and an idle disk cost

    def note_silence(self) -> None:
        """An append was given up on."""
        self.limit_bytes = max(LEAST_BYTES, self.limit_bytes // 2)

    def note_answer(self, latency_s: float, in_flight_bytes: int) -> None:
        """An append was confirmed, which was sent with so much in flight."""
        self._least_latency_s = min(self._least_latency_s, latency_s)
        room = (self._least_latency_s + QUEUEING_S) / max(latency_s, 1e-3)
        self.limit_bytes = min(max(LEAST_BYTES, int(in_flight_bytes * room)), MOST_BYTES)

"""Measuring the link to another log node with datagrams. No I/O, and time is an argument.

Pings go in bursts, and only a burst that is answered in part counts as loss. A peer that is paused,
or whose socket's buffer has overflowed, loses whole bursts, which says nothing of the network.
"""

import math
from typing import Literal

import msgspec

BURST_PINGS = 6  # of which a loss of 20% takes at least one, three times in four
SLOW_ROUND_TRIP_S = 0.15

_BURSTS_KEPT = 9
_SLOW_BURSTS = 2  # a process that has stalled finds its own last burst slow
_LOSSY_BURSTS = 3
_SILENCE_S = 1.0

LinkTrouble = Literal["slow", "lossy"]


class Ping(msgspec.Struct, frozen=True, tag=True):
    """The receiver returns it as an `Echo`."""

    sent_s: float  # by the sender's clock, and the same for a whole burst
    node: str = ""  # that sends it
    heartbeat: int = 0  # as in an echo
    uptime_s: float = 0.0  # of its process
    peer: int = 0  # the receiver's place among the sender's peers


class Echo(msgspec.Struct, frozen=True, tag=True):
    sent_s: float
    node: str  # that returns it
    heartbeat: int = 0  # the last that it has sent, which tells its process from any other
    peer: int = 0  # as in the ping
    has_successor: bool | None = None  # whether another has the pinging node's name, if known


class LinkMeter:
    """Judges one link by the echoes that come over it, so both directions count."""

    def __init__(self) -> None:
        self._round_trips_s: dict[float, list[float]] = {}  # by when the burst was sent
        self._heard_s = -math.inf

    def note(self, echo: Echo, now_s: float) -> None:
        self._heard_s = now_s
        self._round_trips_s.setdefault(echo.sent_s, []).append(now_s - echo.sent_s)
        if len(self._round_trips_s) > _BURSTS_KEPT:
            del self._round_trips_s[min(self._round_trips_s)]

    @property
    def round_trip_s(self) -> float:
        """Of the newest burst."""
        return min(self._round_trips_s[max(self._round_trips_s)]) if self._round_trips_s else 0.0

    def trouble(self, now_s: float) -> LinkTrouble | None:
        """None also for a link that is silent, which heartbeats show."""
        bursts = [each for _, each in sorted(self._round_trips_s.items())]
        if now_s - self._heard_s > _SILENCE_S or len(bursts) < _SLOW_BURSTS:
            return None
        if all(min(burst) > SLOW_ROUND_TRIP_S for burst in bursts[-_SLOW_BURSTS:]):
            return "slow"
        incomplete = sum(len(burst) < BURST_PINGS for burst in bursts[:-1])  # the last may grow
        return "lossy" if incomplete >= _LOSSY_BURSTS else None

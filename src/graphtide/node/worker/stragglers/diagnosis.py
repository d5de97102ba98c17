"""Whether a worker is the one that holds up its replica, and why. No I/O, and time is an argument.

Workers go in lockstep, so all of them lag, and following who waits for whom leads round the grid.
Instead each looks for a cause on its own machine, and compares itself with a few witnesses.
It blames itself only if it stands out, so trouble that all have is nobody's fault.

Only a broken machine is replaced: it has hung, or its network is bad. One that is short of CPU is
named, and stays. Crowding comes and goes, a takeover stops the whole replica, and then another
worker is the slowest. It is a second replica that hides it. See journal/living-stragglers.md.
"""

from collections.abc import Callable, Collection, Sequence
from statistics import median_high

import msgspec

from graphtide.metadata.worker_faults import Fault, LinkTrouble
from graphtide.node.worker.freshness import FRESH_FOR_S

HELD_UP_LAG_S = 1.0
STANDS_OUT = 2.0  # times the witnesses' median
NAMED_AFTER_S = 2.0
REPLACED_AFTER_S = 5.0
WORKERS_PER_EXTRA_S = 100  # a takeover costs a large replica more, so it waits longer
PROBATION_S = 300.0
PROVEN_AFTER_S = 5.0

_STARVED_SHARE = 0.6  # of the CPU time that it wanted
_STARVED_CORES = 0.3  # less than this cannot be what holds a replica up
_HEAVY_BYTES_PER_S = 10e6
_HEAVY_TRAFFIC = 1.5  # among three workers, the busiest has at most twice the others'


class Vitals(msgspec.Struct, frozen=True, kw_only=True):
    """What a worker has measured of itself over the last few seconds."""

    node: str
    epoch: int | None = None  # in which it is connected to its peers
    lag_s: float = 0.0  # the worst
    read_index_age_s: float = 0.0  # likewise, this and the next: see `Lags`
    idle_lag_s: float = 0.0
    is_recovering: bool = False
    is_hung: bool = False
    used_cores: float = 0.0
    denied_cores: float = 0.0  # that it was ready to use, and did not get
    bytes_per_s: float = 0.0  # to and from peers
    links: int = 0  # to other machines, with the log counting as one
    bad_links: int = 0
    link_trouble: LinkTrouble | None = None  # the commonest among them
    log_trouble: LinkTrouble | None = None

    @property
    def is_fresh(self) -> bool:
        return self.lag_s <= FRESH_FOR_S and not self.is_recovering

    @property
    def is_starved(self) -> bool:
        is_short = self.used_cores <= _STARVED_SHARE * (self.used_cores + self.denied_cores)
        return self.lag_s > FRESH_FOR_S and is_short and self.denied_cores >= _STARVED_CORES


def has_symptoms(own: Vitals) -> bool:
    """Whether witnesses are worth asking. A worker that only waits for others has none."""
    return own.lag_s > HELD_UP_LAG_S and (own.is_hung or own.bad_links > 0 or own.is_starved)


def diagnose(own: Vitals, far_ends: Sequence[Vitals], witnesses: Sequence[Vitals]) -> Fault | None:
    """`far_ends` are workers across some of its bad links, and `witnesses` any few others."""
    if not has_symptoms(own):
        return None
    if own.is_hung:  # which no load brings about, so there is nothing to compare
        return Fault("hung", True)
    return _log_fault(own, witnesses) or _link_fault(own, far_ends) or cpu_fault(own, witnesses)


def cpu_fault(own: Vitals, witnesses: Sequence[Vitals]) -> Fault | None:
    """While the log is stalled all lag, and being short of CPU is not the cause."""
    stands_out = own.denied_cores >= STANDS_OUT * _usual(witnesses, lambda v: v.denied_cores)
    is_log_stalled = _usual(witnesses, _wait_for_log_s) > HELD_UP_LAG_S
    return Fault("starved", False) if own.is_starved and stands_out and not is_log_stalled else None


def _wait_for_log_s(vitals: Vitals) -> float:
    return max(vitals.read_index_age_s, vitals.idle_lag_s)


def _log_fault(own: Vitals, witnesses: Sequence[Vitals]) -> Fault | None:
    """It waits for the log over bad links, and the others do neither.

    In an overload its links may be congested, but then it has fetched more than it can apply.
    """
    if own.log_trouble is None or _wait_for_log_s(own) <= HELD_UP_LAG_S:
        return None
    if witnesses and not are_most([each.log_trouble is None for each in witnesses]):
        return None
    if _usual(witnesses, _wait_for_log_s) > HELD_UP_LAG_S:
        return None
    return Fault("delayed" if own.log_trouble == "delayed" else "lossy", True)


def _link_fault(own: Vitals, far_ends: Sequence[Vitals]) -> Fault | None:
    """A bad link has two ends. The machine to blame is the one that has many."""
    if own.link_trouble is None or not far_ends:
        return None
    is_cut, theirs = own.link_trouble == "cut off", _usual(far_ends, lambda v: v.bad_links)
    if is_cut and not theirs:  # they were restarting
        return None
    if own.bad_links >= STANDS_OUT * max(theirs, 1):
        usual = _usual(far_ends, lambda v: v.bytes_per_s)
        if not is_cut and own.bytes_per_s > max(_HEAVY_BYTES_PER_S, _HEAVY_TRAFFIC * usual):
            return None  # its own traffic fills its link
        return Fault(own.link_trouble, is_cut or 2 * own.bad_links >= own.links)
    if own.bad_links == theirs == 1:  # replacing either end mends a cut, and one is enough
        peer = far_ends[0].node
        return Fault(own.link_trouble, is_cut and own.node > peer, peer)
    return None


def are_most(findings: Collection[object]) -> bool:
    """Whether over half of them are true."""
    return 2 * sum(map(bool, findings)) > len(findings)


def _usual(others: Sequence[Vitals], measure: Callable[[Vitals], float]) -> float:
    return median_high(list(map(measure, others)) or [0.0])


class FaultTracker:
    """One worker's diagnoses over time. A fault has to last before anything comes of it.

    Once a straggler has been replaced, its replica is on probation until it has been fresh. If the
    same fault turns up again before then, the machine was not the cause, and nobody else asks.
    """

    def __init__(self, workers: int, now_s: float) -> None:
        self.fault: Fault | None = None
        self.wants_replacing = False
        self._patience_s = REPLACED_AFTER_S + workers // WORKERS_PER_EXTRA_S
        self._evidence_s = 0.0  # time with a fault, less time without
        self._last: Fault | None = None
        self._is_due = False
        self._noted_s = self._stale_s = now_s
        self._probation_s: dict[str, float] = {}  # when it ends at the latest, by cause

    def note_takeover(self, cause: str, now_s: float) -> None:
        """A worker of this replica has been replaced for `cause`."""
        if cause != "cut off":  # which no load can bring about, and no takeover can make worse
            self._probation_s[cause] = now_s + PROBATION_S
            self._stale_s = now_s

    def note(self, fault: Fault | None, lag_s: float, now_s: float) -> None:
        """Take in a diagnosis, and the worst lag that it was made from."""
        if lag_s > FRESH_FOR_S:
            self._stale_s = now_s
        elif now_s - self._stale_s >= PROVEN_AFTER_S:
            self._probation_s.clear()
        self._weigh(fault, now_s)
        if lag_s <= HELD_UP_LAG_S or self._evidence_s < 0:
            self.fault, self._evidence_s, self._is_due = None, 0.0, False
        if fault and self._evidence_s >= NAMED_AFTER_S:
            self.fault = fault
        if fault and self._evidence_s >= self._patience_s:
            self._is_due |= now_s >= self._probation_s.get(fault.cause, now_s)
        # A takeover makes the replica stale for a while, so one that keeps fresh is left alone.
        is_worthwhile = fault is not None and fault.is_replaceable and lag_s > FRESH_FOR_S
        self.wants_replacing = self._is_due and is_worthwhile

    def _weigh(self, fault: Fault | None, now_s: float) -> None:
        passed_s, self._noted_s = now_s - self._noted_s, now_s
        if fault is None:
            self._evidence_s -= passed_s
        elif self._last:
            self._evidence_s = min(self._evidence_s + passed_s, self._patience_s)
        self._last = fault

"""Whether a worker is the one that holds up its replica, and why. No I/O, and time is an argument.

Workers go in lockstep, so all of them lag, and following who waits for whom leads round the grid.
Instead each looks for a cause on its own machine, and compares itself with a few witnesses.
It blames itself only if it stands out, so trouble that all have is nobody's fault. While the log is
stalled all lag too, and a worker that happens to be short of CPU is not the cause. Nor is it while
it waits for a peer itself.

An overloaded replica has a slowest worker too. So being named is not enough to be replaced: it also
takes a sign that another machine would do better.
"""

from collections.abc import Callable, Collection, Sequence
from statistics import median_high

import msgspec
from msgspec.structs import replace

from graphtide.metadata.worker_faults import Fault, LinkTrouble
from graphtide.node.worker.freshness import FRESH_FOR_S
from graphtide.node.worker.stragglers.stalls import REPEATED

HELD_UP_LAG_S = 1.0
STANDS_OUT = 2.0  # times the witnesses' median
NAMED_AFTER_S = 2.0
REPLACED_AFTER_S = 5.0
WORKERS_PER_EXTRA_S = 100  # a takeover costs a large replica more, so it waits longer
PROBATION_S = 300.0
PROVEN_AFTER_S = 5.0
PATIENCE_IN_RECOVERY = 5  # times the usual, for a lack of CPU

_STARVED_SHARE = 0.6  # of the CPU time that it wanted
_STARVED_CORES = 0.3  # less than this cannot be what holds a replica up
_CRAWLING_CORES = 0.05  # half of what any spare must get
_OFTEN_PAUSED = 0.5
_HEAVY_CORES = 0.25
_HEAVY_BYTES_PER_S = 10e6
_HEAVY_TRAFFIC = 1.5  # among three workers, the busiest has at most twice the others'
_ALWAYS_WORKING = 0.7
_MOSTLY_WAITING = 0.67
_WORKS_LONGER = 1.5
_MOSTLY_IDLE = 0.33


class Vitals(msgspec.Struct, frozen=True, kw_only=True):
    """What a worker has measured of itself over the last few seconds."""

    node: str
    epoch: int | None = None  # in which it is connected to its peers
    lag_s: float = 0.0  # the worst
    read_index_age_s: float = 0.0  # likewise, this and the next: see `Lags`
    idle_lag_s: float = 0.0
    is_recovering: bool = False
    is_hung: bool = False
    working: float = 0.0  # the fraction of the time that it neither rested nor waited for peers
    waiting: float = 0.0  # likewise, for peers, in an epoch or before one
    paused: float = 0.0  # likewise, that its event loop was due and the process did not run
    stalls: int = 0  # as `Stalls.count` gives them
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
    def is_crawling(self) -> bool:
        """Whether it runs so seldom that it cannot tell a late answer from its own lateness."""
        return self.paused >= _OFTEN_PAUSED and self.used_cores <= _CRAWLING_CORES

    @property
    def cpu_share(self) -> float:
        """How much it got of the CPU time that it wanted."""
        return 1 - self.denied_cores / max(self.used_cores + self.denied_cores, 1e-9)


def has_symptoms(own: Vitals) -> bool:
    """Whether witnesses are worth asking. A worker that only waits for others has none."""
    if own.stalls >= REPEATED:
        return True
    if own.lag_s <= HELD_UP_LAG_S:
        return False
    return own.is_hung or own.bad_links > 0 or (own.lag_s > FRESH_FOR_S and _is_bottleneck(own))


def diagnose(
    own: Vitals, far_ends: Sequence[Vitals], witnesses: Sequence[Vitals], twins: Sequence[Vitals]
) -> Fault | None:
    """`far_ends` are workers across some of its bad links, and `witnesses` any few others.

    `twins` hold its partition in other replicas. If one is fresh, the load is not to blame.
    """
    if not has_symptoms(own):
        return None
    if own.is_hung:  # which no load brings about, so there is nothing to compare
        return Fault("hung", True)
    if own.stalls >= max(REPEATED, STANDS_OUT * _usual(witnesses, lambda v: v.stalls)):
        return Fault("stalling", True)
    if own.lag_s <= HELD_UP_LAG_S:
        return None
    fault = _log_fault(own, witnesses) or _link_fault(own, far_ends) or _cpu_fault(own, witnesses)
    if fault and fault.peer is None and any(twin.is_fresh for twin in twins):
        return replace(fault, is_replaceable=True)
    return fault


def _cpu_fault(own: Vitals, witnesses: Sequence[Vitals]) -> Fault | None:
    if own.lag_s <= FRESH_FOR_S or _is_log_stalled(own, witnesses):
        return None
    working = _usual(witnesses, lambda v: v.working)
    is_heavy = own.used_cores > max(_HEAVY_CORES, STANDS_OUT * _usual(witnesses, _used))
    if _is_starved(own) and not is_heavy:
        if own.denied_cores < STANDS_OUT * _usual(witnesses, lambda v: v.denied_cores):
            return None
        return Fault("starved", working <= _MOSTLY_IDLE, cpu_share=own.cpu_share)
    works_longer = own.working >= max(_ALWAYS_WORKING, _WORKS_LONGER * working)
    if witnesses and works_longer and not own.is_recovering:
        return Fault("overworked", False)
    return None


def _is_log_stalled(own: Vitals, witnesses: Sequence[Vitals]) -> bool:
    """A starved worker is itself slow to fetch and to probe, so others are the better judges."""
    if not witnesses:
        return own.read_index_age_s > FRESH_FOR_S and not own.is_crawling
    return _usual(witnesses, _wait_for_log_s) > HELD_UP_LAG_S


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
            return Fault("overworked", False)  # its own traffic fills its link
        return Fault(own.link_trouble, is_cut or 2 * own.bad_links >= own.links)
    if own.bad_links == theirs == 1:  # replacing either end mends a cut, and one is enough
        peer = far_ends[0].node
        return Fault(own.link_trouble, is_cut and own.node > peer, peer)
    return None


def _is_bottleneck(own: Vitals) -> bool:
    return _is_starved(own) or own.working >= _ALWAYS_WORKING


def _is_starved(own: Vitals) -> bool:
    """One that crawls seems to wait for its peers while it has yet to read what they sent."""
    is_short = own.cpu_share <= _STARVED_SHARE and own.denied_cores >= _STARVED_CORES
    return is_short and (own.waiting < _MOSTLY_WAITING or own.is_crawling)


def are_most(findings: Collection[object]) -> bool:
    """Whether over half of them are true."""
    return 2 * sum(map(bool, findings)) > len(findings)


def _used(vitals: Vitals) -> float:
    return vitals.used_cores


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

    def note(
        self, fault: Fault | None, lag_s: float, now_s: float, *, is_recovering: bool = False
    ) -> None:
        """Take in a diagnosis, and the worst lag that it was made from.

        In a recovery rows are stale anyway, workers are at different steps, and a takeover would
        begin it again. So a lack of CPU then counts for less.
        """
        if lag_s > FRESH_FOR_S:
            self._stale_s = now_s
        elif now_s - self._stale_s >= PROVEN_AFTER_S:
            self._probation_s.clear()
        is_doubtful = is_recovering and fault is not None and fault.cause == "starved"
        self._weigh(fault, now_s, 1 / PATIENCE_IN_RECOVERY if is_doubtful else 1.0)
        if fault and fault.cause == "stalling":  # it has lasted already, whatever the lag is now
            self._evidence_s = self._patience_s
        elif lag_s <= HELD_UP_LAG_S or self._evidence_s < 0:
            self.fault, self._evidence_s, self._is_due = None, 0.0, False
        if fault and self._evidence_s >= NAMED_AFTER_S:
            self.fault = fault
        if fault and self._evidence_s >= self._patience_s:
            self._is_due |= now_s >= self._probation_s.get(fault.cause, now_s)
        # A takeover makes the replica stale for a while, so one that keeps fresh is left alone.
        is_worthwhile = fault is not None and fault.is_replaceable and lag_s > FRESH_FOR_S
        self.wants_replacing = self._is_due and is_worthwhile

    def _weigh(self, fault: Fault | None, now_s: float, weight: float) -> None:
        passed_s, self._noted_s = now_s - self._noted_s, now_s
        if fault is None:
            self._evidence_s -= passed_s
        elif self._last:
            self._evidence_s = min(self._evidence_s + weight * passed_s, self._patience_s)
        self._last = fault

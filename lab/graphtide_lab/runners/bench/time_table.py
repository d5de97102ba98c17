"""Where a worker's time went: the table that `graphtide-lab timeline` makes of a timeline.

A phase is a series of calls, each shared among threads, with Python between them. A call's *tail*
is the time from when 90% of the worker's threads have finished their part until the last one has.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import astuple, dataclass

import numpy as np

from graphtide_lab.runners.bench.timeline import Call, Window

_LISTED_CALLS = 14


@dataclass
class Spent:
    """Seconds, summed over windows. The first three are since each call began."""

    half_done_s: float = 0
    most_done_s: float = 0
    done_s: float = 0
    working_s: float = 0  # of all threads, until most were done
    late_s: float = 0  # of all threads, until they joined a call that was shared
    alone_s: float = 0  # in calls that one thread made by itself
    between_s: float = 0  # outside any call
    core_wait_s: float = 0  # of all threads

    def add(self, call: Call, cores: int) -> None:
        took_s, turns = call.ended_s - call.began_s, np.array(call.turns_s) - call.began_s
        self.done_s += took_s
        if len(turns) == 1:
            self.alone_s += took_s
            half_s = most_s = took_s
        else:
            self.late_s += turns[:, 0].sum()
            half_s, most_s = (
                np.sort(turns[:, 1])[math.ceil(share * min(cores, len(turns))) - 1]
                for share in (0.5, 0.9)
            )
        self.half_done_s += half_s
        self.most_done_s += most_s
        self.working_s += np.diff(np.minimum(turns, most_s)).sum()


def time_table(windows: Sequence[Window]) -> Iterator[str]:
    """Lines of Markdown, with milliseconds of a mean window."""
    cores, by_phase, by_call = (
        windows[-1].cores,
        defaultdict[str, Spent](Spent),
        defaultdict[str, Spent](Spent),
    )
    for phase in (phase for window in windows for phase in window.phases):
        spent = by_phase[phase.name]
        spent.between_s += phase.ended_s - phase.began_s
        spent.core_wait_s += phase.core_wait_s
        for call in phase.calls:
            spent.between_s -= call.ended_s - call.began_s
            for each in spent, by_call[f"{phase.name}: `{call.name}`"]:
                each.add(call, cores)
    by_phase["all"] = Spent(*np.sum([astuple(each) for each in by_phase.values()], axis=0))
    lengths = [1e3 * (each.phases[-1].ended_s - each.phases[0].began_s) for each in windows]
    yield (
        f"{len(windows)} windows on {cores} threads. With its rest and chores, the median took "
        f"{np.median(lengths):.0f} ms, and the slowest 1% {np.percentile(lengths, 99):.0f}. "
        f"The host stole {sum(each.stolen_s for each in windows):.1f} s of CPU.\n"
    )
    yield from _lines("phase", by_phase.items(), len(windows), cores)
    yield ""
    dearest = sorted(by_call.items(), key=lambda pair: -pair[1].done_s)[:_LISTED_CALLS]
    yield from _lines("call", dearest, len(windows), cores)


def _lines(what: str, rows: Iterable[tuple[str, Spent]], windows: int, cores: int) -> Iterator[str]:
    yield (
        f"| {what} | half done, ms | 90% done | last done | up to the 90%: in kernels | "
        "of which waiting for a core | waking | behind one thread | out of work |"
    )
    yield "|---" * 9 + "|"
    for name, spent in rows:
        ends_s = spent.between_s + np.array([spent.half_done_s, spent.most_done_s, spent.done_s])
        behind_s = spent.alone_s * (cores - 1) + spent.between_s * cores
        idle_s = ends_s[1] * cores - spent.working_s - spent.late_s - behind_s
        parts_s = spent.working_s, spent.core_wait_s, spent.late_s, behind_s, idle_s
        times = (f"{1e3 * each / windows:.1f}" for each in ends_s)
        shares = (f"{max(0, each) / (ends_s[1] * cores):.0%}" for each in parts_s)
        yield f"| {' | '.join([name, *times, *shares])} |"

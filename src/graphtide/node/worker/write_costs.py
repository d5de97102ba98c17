"""The windows' measured CPU time, divided among the kinds of write by the work that each caused."""

from collections import Counter, deque
from collections.abc import Mapping

from graphtide.dataflow.write_tally import WorkByWrite
from graphtide.metadata.worker_totals import PhaseTime

SPANS_KEPT = 5
MOST_KINDS = 8
OTHERS = "other writes"

_BY_RECORDS, _BY_ROWS = ("route", "apply"), ("layer", "publish")  # how phases' names begin


class WriteCosts:
    def __init__(self) -> None:
        self._spans: deque[Counter[str]] = deque(maxlen=SPANS_KEPT)
        self._spent_s = dict.fromkeys((_BY_RECORDS, _BY_ROWS), 0.0)

    def end_span(self, work: WorkByWrite, totals: Mapping[str, PhaseTime]) -> dict[str, float]:
        """The CPU seconds of the last few spans. `totals` count from the worker's start."""
        span: Counter[str] = Counter()
        for phases, amounts in (_BY_RECORDS, work.records), (_BY_ROWS, work.rows):
            spent_s = sum(each.cpu_s for name, each in totals.items() if name.startswith(phases))
            new_us, self._spent_s[phases] = 1e6 * (spent_s - self._spent_s[phases]), spent_s
            all_work = amounts.total()
            span.update({name: round(new_us * n / all_work) for name, n in amounts.items()})
        self._spans.append(span)
        costs_us = sum(self._spans, Counter[str]())
        named = Counter(dict(costs_us.most_common(MOST_KINDS)))
        named[OTHERS] = costs_us.total() - named.total()
        return {name: cost_us / 1e6 for name, cost_us in named.items() if cost_us}

"""The benchmark's last lines: one for each capacity, and one for each case."""

import math

from graphtide_lab.runners.overload.cases import OverloadCase
from graphtide_lab.runners.overload.judging import CaseFigures, missed
from graphtide_lab.runners.overload.run import Capacities
from graphtide_lab.workloads.scenario import Rates

_ROW = "{:18} {:>11} {:>4} {:>3} {:>6} {:>9} {:>4} {:>3} {:>4} {:>5} {}"
HEADER = _ROW.format(
    "case", "updates+ids", "good", "at", "fresh", "refusal", "calm", "mem", "late", "rows", "missed"
)


def capacity_line(known: Capacities) -> str:
    width, shares, _, cores = known.shape
    each = (f"{flood} {_rates(mix.times(1))}" for flood, mix in known.mixes.items())
    return f"width {width}, {shares} shares, {cores} cores, warm best: {', '.join(each)}"


def case_line(case: OverloadCase, found: CaseFigures) -> str:
    refusal = f"{found.write_refusal_s:.2f}/{found.read_refusal_s:.2f}"
    return _ROW.format(
        found.name if found.chore_s is None else f"{found.name} {_seconds(found.chore_s, 0)} s",
        _rates(found.done),
        f"{found.goodput:.0%}",
        "" if case.chore else _seconds(found.reached_s, 0),
        f"{math.floor(1000 * found.fresh_share) / 1000:.1%}",
        refusal,
        "" if case.chore else _seconds(found.calm_after_s, 1),
        f"{found.memory:.0%}",
        f"{found.sent_late_s:.1f}" if found.was_late else "no",
        "right" if found.is_right else "WRONG",
        ",".join(missed(case, found)),
    )


def _rates(rates: Rates) -> str:
    return f"{rates.updates / 1e3:.0f}k+{rates.ids / 1e3:.0f}k"


def _seconds(seconds: float, digits: int) -> str:
    return "-" if math.isinf(seconds) else f"{seconds:.{digits}f}"

"""The table of where a fleet's time goes, from windows whose slowest worker is known."""

import msgspec
import pytest

from graphtide.metadata.worker_totals import WindowTrace
from graphtide_lab.runners.fleet import window_table
from graphtide_lab.runners.fleet.window_table import WHOLE, WindowRecord

WORKERS, WINDOWS = 20, 12


def table_with(every: int, cpu=0, core_wait=0, stolen=0, phase="layer 1"):
    """All take 10 ms, of which 2 are for sending. Now and then `w7` takes 30 more."""
    record = WindowRecord()
    for worker in range(WORKERS):
        traces = []
        for position in range(WINDOWS + 1):
            is_slow = position % every == 0
            phases = {"rest": [5000, 0, 0, 0, 0], "route": [10_000, 10_000, 0, 0, 2000]}
            own = [30_000, 1000 * cpu, 1000 * core_wait, 0, 0]
            waited = [30_000, 0, 0, 30_000, 0]
            if is_slow:
                phases |= {phase: own} if worker == 7 else {"layer 1": waited}
            taken = 1000 * stolen * (is_slow and worker == 7)
            traces.append(WindowTrace(position, 100.0 + position, taken, phases))
        for answer in traces[:8], traces[4:]:  # answers overlap
            record.take(msgspec.msgpack.encode((f"w{worker}", 3, answer)))
    [table] = record.tables(began=100.0)
    return table


def test_the_table_has_when_each_share_had_finished_and_what_the_mean_machine_did():
    table = table_with(every=3, cpu=30)
    assert (table.replica, table.windows, table.period_ms) == (3, WINDOWS, 25.0)
    whole = table.phases[WHOLE]
    assert (whole.half, whole.most, whole.last, whole.last_p99) == (10, 10, 20, 40)
    assert (whole.computing, whole.sending, whole.for_peers) == (8.5, 2, 9.5)
    assert table.tail_by_node["w7"] == pytest.approx(1)


@pytest.mark.parametrize(
    ("trouble", "cause"),
    [
        ({"every": 3, "cpu": 30}, window_table.MORE_WORK),
        ({"every": 1, "cpu": 30}, window_table.SLOWER),
        ({"every": 3, "core_wait": 30}, window_table.CROWDED),
        ({"every": 3, "stolen": 30, "core_wait": 10}, window_table.STOLEN),
        ({"every": 3}, window_table.STOPPED),
        ({"every": 3, "cpu": 30, "phase": "snapshot"}, window_table.SAVING),
    ],
)
def test_the_table_says_why_the_last_was_last(trouble, cause):
    table = table_with(**trouble)
    assert table.tail_by_cause[cause] == pytest.approx(1)
    assert (table.longest[0].node, table.longest[0].cause) == ("w7", cause)

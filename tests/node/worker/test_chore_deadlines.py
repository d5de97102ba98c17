"""A dump keeps to the time that it is given, however dear its vertices are."""

import threading
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from graphtide.dataflow.ports import ALL_TYPES, NO_DUMP
from graphtide.dataflow.serving.reader import Reader
from graphtide.node.worker import chores as chores_module
from graphtide.node.worker.chores import STEP_S, Chores
from graphtide.node.worker.dump_file import DumpFile
from graphtide.protocol.updates import Op
from tests.dataflow.test_reserve import Lone, ring

IDS = np.arange(6000)


class Timed:
    """A worker that dumps by a clock which only folds advance, by so much for each arc."""

    def __init__(self, monkeypatch, arc_s, memory_bytes=1 << 30):
        self.lone, self.now_s, self.dumps = Lone(), 0.0, Mock(folder=None)
        self.lone.write(Op.ADD_EDGE, *ring(5000, np.arange(1, 3)))
        self.lone.write(Op.ADD_EDGE, *(5000 + np.array(ring(1000, np.arange(1, 100)))))
        worker, read_from = self.lone.worker, Reader.read_from

        def timed_read(reader, view, ids, rows):
            self.now_s += arc_s * worker.graph.lengths(worker.graph.numbers_of(ids)).sum()
            read_from(reader, view, ids, rows)

        monkeypatch.setattr(Reader, "read_from", timed_read)
        monkeypatch.setattr(chores_module, "time", SimpleNamespace(monotonic=lambda: self.now_s))
        monkeypatch.setattr(chores_module, "FIRST_STEP_CELLS", 64)
        self.dumps.take_due.return_value = NO_DUMP
        self.chores = Chores(worker, self.dumps, lambda _: None)
        self.chores.dump_memory_bytes, worker.due_dump = memory_bytes, (1, ALL_TYPES)

    def work_for(self, seconds):
        began_s = self.now_s
        self.chores.work_until(began_s + seconds)
        return self.now_s - began_s

    def finish(self, seconds):
        """Returns what each turn took."""
        took_s = [self.work_for(seconds)]
        while self.chores.is_busy:
            took_s.append(self.work_for(seconds))
        (copy,) = self.dumps.hold.call_args.args
        assert len(copy.file) == len(IDS)
        copy.file.close()
        return took_s


@pytest.mark.parametrize("arc_s", [1e-6, 2e-5])
@pytest.mark.parametrize("allowed_s", [0, 0.05])
def test_a_dump_stops_at_the_deadline_and_gets_on_even_with_no_time(monkeypatch, arc_s, allowed_s):
    took_s = Timed(monkeypatch, arc_s).finish(allowed_s)
    assert max(took_s) < allowed_s + 5 * STEP_S  # lists that are suddenly longer cost a little more
    assert len([each for each in took_s if each]) < 10 + 3 * sum(took_s) / max(allowed_s, STEP_S)


def test_a_few_changed_rows_do_not_hurry_a_dump_that_cannot_keep_them_all(monkeypatch):
    timed = Timed(monkeypatch, 2e-5, memory_bytes=len(IDS) * 64 * 3 // 4)
    timed.work_for(0)
    timed.lone.write(Op.SET_FEATURES, [5500], rows=np.ones((1, 16), np.float32))
    assert max(timed.finish(0)) < 5 * STEP_S


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/dump_short_of_memory_marks_reads.md"
)
def test_nor_do_many(monkeypatch):
    timed = Timed(monkeypatch, 2e-5, memory_bytes=len(IDS) * 64 * 3 // 4)
    timed.work_for(0)
    changed = np.arange(0, 2500, 4)
    timed.lone.write(Op.SET_FEATURES, changed, rows=np.ones((len(changed), 16), np.float32))
    assert max(timed.finish(0)) < 5 * STEP_S


def test_a_dump_does_not_wait_for_a_slow_disk(monkeypatch):
    timed, is_free, write = Timed(monkeypatch, 2e-5), threading.Event(), DumpFile._write
    monkeypatch.setattr(DumpFile, "_write", lambda *given: is_free.wait(20) and write(*given))
    took_s = [timed.work_for(0) for _ in range(20)]
    is_free.set()
    assert took_s[0] > 0 == sum(took_s[8:])
    timed.finish(1)

"""What the dataflow thread does between windows: audits, the feed, snapshots and dumps.

Copies are made in steps of a few milliseconds, until the deadline that the driver gives. Only a
dump that is running out of memory goes beyond it, since it would otherwise have to be given up.
"""

import logging
import time
from collections.abc import Callable

from graphtide.dataflow.ports import AUDIT
from graphtide.dataflow.serving.dump import Dump
from graphtide.dataflow.worker import Worker
from graphtide.graph.snapshot.writing import Save
from graphtide.metadata.worker_totals import REST
from graphtide.node.worker.dump_file import DumpFile
from graphtide.node.worker.dumps import Copy, Dumps
from graphtide.node.worker.page_requests import PageRequests
from graphtide.node.worker.snapshot_stream import Outflow

STEP_S = 0.01  # of a dump, which takes one after every window however late that is
FIRST_STEP_CELLS = 1 << 14  # later steps are sized by how long the last one took

logger = logging.getLogger(__name__)


class Chores:
    """Belongs to the dataflow thread. `on_phase` is told which chore begins."""

    def __init__(self, worker: Worker, dumps: Dumps, on_phase: Callable[[str], None]) -> None:
        self.outflow: Outflow | None = None  # any thread may set it, to ask for a snapshot
        self.dump_memory_bytes = 0  # likewise
        self._worker, self._dumps, self._on_phase = worker, dumps, on_phase
        self.pages = PageRequests(worker)
        self._deadline_s = 0.0  # of the chores after the last window
        self._saving: tuple[Outflow, Save] | None = None
        self._dumping: tuple[Copy, Dump] | None = None
        self._step_cells, self._has_overrun = FIRST_STEP_CELLS, False

    @property
    def is_busy(self) -> bool:
        """Whether a snapshot or a dump is under way."""
        return bool(self._saving or self._dumping)

    def work_until(self, deadline_s: float) -> None:
        """To be called after every window. It returns early if there is nothing more to do."""
        self.audit()
        self._deadline_s = deadline_s
        self.pages.age()
        if self.pages.wait(0):
            self._on_phase("feed")
            half_s = (time.monotonic() + deadline_s) / 2
            self.pages.answer_until(half_s, half_s if self.is_busy else deadline_s)
            if self.is_busy:  # the last page may have run into the other half
                deadline_s += max(0.0, time.monotonic() - half_s)
        # A snapshot leaves a dump half of the time.
        self._save_if_asked((time.monotonic() + deadline_s) / 2 if self._dumping else deadline_s)
        self._dump_if_agreed(deadline_s)

    def pause(self, pause_s: float) -> None:
        """Sleep for up to so long, and answer a feed meanwhile if the chores have time left."""
        if time.monotonic() >= self._deadline_s:
            time.sleep(pause_s)
        elif self.pages.wait(pause_s):
            self._on_phase("feed")
            self.pages.answer_until(self._deadline_s)
            self._on_phase(REST)

    def go_on_sweeping(self, until_s: float) -> None:
        """Long windows leave little rest. So a consumer that keeps up may have the chores' time."""
        until_s = min(until_s, self._deadline_s)
        while self.pages.is_sweeping and time.monotonic() < until_s and self.pages.wait(STEP_S):
            self.pause(0)

    def audit(self) -> None:
        """The one that the last window has asked for, if any. It cannot be put off."""
        self._on_phase(AUDIT)
        self._worker.audit()

    def _save_if_asked(self, deadline_s: float) -> None:
        if self._saving and self._saving[0].is_closed:
            self._saving[1].close()
            self._saving = None
        asked = self.outflow
        if self._saving is None and asked and not (asked.is_closed or asked.summary):
            self._saving = asked, Save(self._worker.graph, asked.put)
        if self._saving is None:
            return
        self._on_phase("snapshot")
        outflow, save = self._saving
        while self._saving and outflow.wants_a_step and time.monotonic() < deadline_s:
            if self._worker.exact_position is None:
                return
            began_s, cpu_s = time.monotonic(), time.process_time()
            if save.advance(self._worker.exact_position):
                self._saving = None
            # A process that was paused has used no CPU meanwhile.
            outflow.cost_s += min(time.monotonic() - began_s, time.process_time() - cpu_s)

    def _dump_if_agreed(self, deadline_s: float) -> None:
        worker = self._worker
        if (position := worker.exact_position) is not None:  # or else it stays due
            dump_id, vertex_type = worker.due_dump
            worker.due_dump = self._dumps.take_due(position)
            if dump_id and not worker.recovering:
                self._on_phase("dump")
                self._begin_dump(dump_id, vertex_type)
        if self._dumping and not worker.recovering:
            self._advance_dump(*self._dumping, deadline_s)

    def _begin_dump(self, dump_id: int, vertex_type: int) -> None:
        worker = self._worker
        self._dumps.note(dump_id, 0.0)
        self._drop_dump()
        try:
            file = DumpFile(self._dumps.folder, worker.reader.width, worker.graph.names)
            dump = worker.begin_dump(file, self.dump_memory_bytes, vertex_type)
            self._dumping, self._has_overrun = (Copy(dump_id, dump.position, file), dump), False
            file.require_room(dump.total)
        except OSError as error:
            self._give_up_dump(dump_id, str(error))

    def _advance_dump(self, copy: Copy, dump: Dump, deadline_s: float) -> None:
        self._on_phase("dump")
        while not dump.has_ended and copy.file.is_ready_within(
            deadline_s - time.monotonic(), to_finish=False
        ):
            self._take_step()
            if time.monotonic() >= deadline_s:
                break
        if dump.is_pressed and not self._has_overrun:
            self._has_overrun = True
            logger.warning("a dump is short of memory, so it hurries, and reads may be marked")
        while dump.is_pressed:
            self._take_step()
        self._dumps.note(copy.dump_id, dump.folded / max(1, dump.total))
        if dump.has_ended and copy.file.is_ready_within(
            deadline_s - time.monotonic(), to_finish=True
        ):
            self._end_dump(copy, dump)

    def _take_step(self) -> None:
        began_s = time.monotonic()
        cells = self._worker.publisher.advance_dump(self._step_cells)
        if (took_s := time.monotonic() - began_s) > STEP_S:
            self._step_cells = max(self._step_cells // 2, 1)
        elif 2 * took_s < STEP_S and 2 * cells > self._step_cells:
            self._step_cells *= 2

    def _end_dump(self, copy: Copy, dump: Dump) -> None:
        try:
            copy.file.finish()
        except OSError as error:
            self._give_up_dump(copy.dump_id, str(error))
            return
        if dump.is_whole:
            self._dumping = None
            self._dumps.hold(copy)
        else:
            self._give_up_dump(copy.dump_id, "a window changed too many rows to keep")

    def _give_up_dump(self, dump_id: int, reason: str) -> None:
        logger.warning("gave up a dump: %s", reason)
        self._drop_dump()
        self._dumps.note(dump_id, reason)

    def _drop_dump(self) -> None:
        self._worker.publisher.end_dump()
        if self._dumping:
            self._dumps.discard(self._dumping[0])
            self._dumping = None

"""What the dataflow thread does between windows: audits, and copies for snapshots and dumps."""

import logging
import time
from collections.abc import Callable

from graphtide.dataflow.serving.dump import Dump
from graphtide.dataflow.worker import Worker
from graphtide.graph.snapshot.writing import Save
from graphtide.node.worker.dump_file import DumpFile
from graphtide.node.worker.dumps import Copy, Dumps
from graphtide.node.worker.snapshot_stream import Outflow

DUMPING_S = 0.1  # at least, since a dump keeps more rows with each window that it outlasts

logger = logging.getLogger(__name__)


class Chores:
    """Belongs to the dataflow thread. `on_phase` is told which chore begins."""

    def __init__(self, worker: Worker, dumps: Dumps, on_phase: Callable[[str], None]) -> None:
        self.outflow: Outflow | None = None  # any thread may set it, to ask for a snapshot
        self.dump_memory_bytes = 0  # likewise
        self._worker, self._dumps, self._on_phase = worker, dumps, on_phase
        self._saving: tuple[Outflow, Save] | None = None
        self._dumping: tuple[Copy, Dump] | None = None

    def work_until(self, deadline_s: float) -> None:
        """To be called after every window. It returns early if there is nothing more to do."""
        began_s = time.monotonic()
        self.audit()
        deadline_s += time.monotonic() - began_s
        self._save_if_asked(deadline_s)
        self._dump_if_agreed(deadline_s)

    def audit(self) -> None:
        """The one that the last window has asked for, if any. It cannot be put off."""
        self._on_phase("audit")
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
            if save.advance(self._worker.position):
                self._saving = None

    def _dump_if_agreed(self, deadline_s: float) -> None:
        worker = self._worker
        dump_id, worker.dump_id = worker.dump_id, self._dumps.take_dump_id(worker.position)
        if dump_id and not worker.recovering:
            self._on_phase("dump")
            self._begin_dump(dump_id)
        if self._dumping and not worker.recovering:
            self._advance_dump(*self._dumping, max(deadline_s, time.monotonic() + DUMPING_S))

    def _begin_dump(self, dump_id: int) -> None:
        worker = self._worker
        self._dumps.note(dump_id, 0.0)
        try:
            file = DumpFile(self._dumps.folder, worker.reader.width, worker.graph.owned_count)
        except OSError as error:
            self._give_up_dump(dump_id, str(error))
            return
        if self._dumping:
            self._dumping[0].file.close()
        dump = worker.begin_dump(file, self.dump_memory_bytes)
        self._dumping = Copy(dump_id, dump.position, file), dump

    def _advance_dump(self, copy: Copy, dump: Dump, deadline_s: float) -> None:
        self._on_phase("dump")
        while not dump.has_ended and (time.monotonic() < deadline_s or dump.is_pressed):
            self._worker.advance_dump()
        self._dumps.note(copy.dump_id, dump.folded / max(1, dump.total))
        if not dump.has_ended:
            return
        self._dumping, failure = None, ""
        try:
            copy.file.finish()
        except OSError as error:
            failure = str(error)
        if dump.is_whole and not failure:
            self._dumps.hold(copy)
        else:
            copy.file.close()
            self._give_up_dump(copy.dump_id, failure or "a window changed too many rows to keep")

    def _give_up_dump(self, dump_id: int, reason: str) -> None:
        logger.warning("gave up a dump: %s", reason)
        self._dumps.note(dump_id, reason)

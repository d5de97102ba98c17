"""Records written by hand, from a pretend cluster that is right unless a test makes it wrong.

Its rows come from the plain oracle, so the judge's are compared with that too.
"""

import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphtide.metadata.topology import model_name
from graphtide.model.files import stand_in
from graphtide_lab.checkers.black_box.case import Case
from graphtide_lab.checkers.black_box.record import Answer, Event, Note, Read, Record, Sent
from graphtide_lab.checkers.oracle import Oracle
from graphtide_lab.faults.scenarios import Scenario
from graphtide_lab.runners.chaos.recording import prepare
from graphtide_lab.workloads.checked import witnessed

CALL_S = 0.01
A = "resident-0"
WORKLOAD = witnessed.WitnessedWorkload(witnessed.WIDTH)


class Script:
    """Calls follow one another. `log` is what the cluster applied, as (position, batch)."""

    def __init__(self, folder: Path, clients: tuple[str, ...] = (A,)) -> None:
        prepare(folder, Scenario(list(clients), "--replicas 2", workload="witnessed"))
        self.folder, self.now = folder, 0.0
        self.log: list[tuple[int, Sent]] = []
        self.events: list[Event] = [Note("clock", str(time.time()), 0)]
        self._stream = witnessed.CoreStream(np.random.default_rng(0), sources=1)
        self._vertex_count, self._batches = len(witnessed.CORE), 0

    def batch(self, client: str = A) -> Sent:
        witness = witnessed.witness_of(0, self._batches)
        self._vertex_count, self._batches = witness + 2, self._batches + 1
        batch = witnessed.witnessed(self._stream.next_updates(self.now), witness)
        self.events.append(sent := Sent((client, witness), batch, self.now + CALL_S / 2))
        return sent

    def answer(self, batch: Sent, outcome: int | str) -> None:
        """What a call of `write` is told: a position, or an error's name."""
        told = ("saved", outcome) if isinstance(outcome, int) else (outcome, 0)
        self.events.append(Answer(batch.key[0], *self._span(), 1.0, batch.key, *told))

    def write(self, position: int, client: str = A) -> Sent:
        self.log.append((position, batch := self.batch(client)))
        self.answer(batch, position)
        return batch

    def read(self, position: int, client: str = A, at_least: int = 0, stale: bool = False) -> Read:
        """Every vertex, as the log has it at a position."""
        vertices = np.arange(self._vertex_count)
        rows = self._oracle(position).embeddings(WORKLOAD.ids(vertices)).astype(np.float32)
        tags = np.full(len(vertices), position), np.full(len(vertices), stale)
        model = model_name(stand_in())
        self.events.append(
            read := Read(client, *self._span(), 1, at_least, vertices, rows, *tags, model)
        )
        return read

    def note(self, topic: str, text: str = "") -> None:
        self.events.append(Note(topic, text, self._span()[1]))

    def change_last(self, **fields: object) -> None:
        self.events[-1] = self.events[-1]._replace(**fields)

    def back_up(self, name: str, position: int) -> None:
        oracle = self._oracle(position)
        src, dst, kind = np.array(list(oracle.edges.elements())).T
        rows = [np.float32(row) for row in oracle.features.values()]
        tables = {
            "vertices": {"id": list(oracle.features), "features": rows},
            "edges": {"src": src, "dst": dst, "kind": kind},
        }
        for part, columns in tables.items():
            (self.folder / name / part).mkdir(parents=True)
            pq.write_table(pa.table(columns), self.folder / name / part / "0.parquet")
        (self.folder / name / "backup.json").write_text(f'{{"position": {position}}}')

    def finish(self) -> Case:
        """The ending of every recording: a last write, a last read of everything, and a backup."""
        self.note("stopping")
        self.write(1_000)
        self.read(1_000)
        self.back_up("backup", 1_000)
        return Case(self.folder, Record().plus(self.events))

    def _oracle(self, position: int) -> Oracle:
        oracle = Oracle(stand_in(), stand_in=True)
        oracle.apply(WORKLOAD.updates(WORKLOAD.initial()))
        for applied_at, sent in sorted(self.log, key=lambda entry: entry[0]):
            if applied_at <= position:
                oracle.apply(WORKLOAD.updates(sent.batch))
        return oracle

    def _span(self) -> tuple[float, float]:
        self.now += 2 * CALL_S
        return self.now - CALL_S, self.now

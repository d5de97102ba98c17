"""The record of a run: what each process sent and received, in files that only it appends to.

Times come from the machine's one monotonic clock. `began` is taken before a call and `ended` after
it, so a delay in the recorder can hide a violation, but cannot invent one.
"""

import contextlib
import pickle
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import numpy as np

ADD, REMOVE, SET_FEATURES, REMOVE_VERTEX = range(4)


class Batch(NamedTuple):
    """Updates, with vertices as indices into `workload.IDS`."""

    op: np.ndarray
    src: np.ndarray
    dst: np.ndarray
    kind: np.ndarray
    features: np.ndarray  # one row for each update that sets features


class Sent(NamedTuple):
    """Recorded before a batch's first attempt."""

    key: tuple[str, int]
    batch: Batch
    began: float


class Answer(NamedTuple):
    """One attempt's outcome: "saved", or the name of an error."""

    key: tuple[str, int]
    outcome: str
    position: int | None
    ended: float
    reason: str = ""


class Read(NamedTuple):
    client: str
    began: float
    ended: float
    at_least: int
    vertices: np.ndarray
    embeddings: np.ndarray
    positions: np.ndarray
    stale: np.ndarray
    model: str


class Fork(NamedTuple):
    parent: str
    child: str
    began: float


class Note(NamedTuple):
    """A fault, a failed read, a finished rollout, or a "problem", which fails the check."""

    topic: str
    text: str
    ended: float


class Recorder:
    def __init__(self, folder: Path, name: str) -> None:
        self._path = folder / "record" / f"{name}.{time.monotonic_ns()}"

    def add(self, event: Sent | Answer | Read | Fork | Note) -> None:
        with self._path.open("ab") as file:
            pickle.dump(event, file)

    def note(self, topic: str, text: str) -> None:
        self.add(Note(topic, text, time.monotonic()))


@dataclass
class Record:
    sent: list[Sent] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    forks: list[Fork] = field(default_factory=list)
    notes: list[Note] = field(default_factory=list)

    @staticmethod
    def load(folder: Path, name: str = "*") -> "Record":
        record = Record()
        lists = dict(zip((Sent, Answer, Read, Fork, Note), vars(record).values(), strict=True))
        for path in sorted((folder / "record").glob(f"{name}.*")):
            for event in _events(path):
                lists[type(event)].append(event)
        return record

    def first_acknowledgements(self) -> dict[tuple[str, int], Answer]:
        latest_first = sorted(self.answers, key=lambda answer: -answer.ended)
        return {answer.key: answer for answer in latest_first if answer.outcome == "saved"}

    def log(self) -> list[tuple[int, Batch]]:
        """The acknowledged batches, in the order of their positions."""
        saved = self.first_acknowledgements()
        entries = [(saved[key].position, batch) for key, batch, _ in self.sent if key in saved]
        return sorted(entries, key=lambda entry: entry[0])


def _events(path: Path) -> Iterator[tuple]:
    # A writer that was killed may have left half an event.
    with path.open("rb") as file, contextlib.suppress(EOFError, pickle.UnpicklingError):
        while True:
            yield pickle.load(file)

"""The record of a run: what each process sent and received, in files that only it appends to.

Times come from the machine's one monotonic clock. `began` is taken before a call and `ended` after
it, so a delay in the recorder can hide a violation, but cannot invent one. The files are pickles:
judge only records that you made.
"""

import contextlib
import math
import pickle
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import numpy as np

from graphtide_lab.workloads.checked.batches import Batch

NEW_CONNECTION = "new connection"  # the topic of a note: the gateway answered a read on one

Key = tuple[str, int]  # of a batch: the client that made it, and a number


class Sent(NamedTuple):
    """Recorded before a batch's first attempt."""

    key: Key
    batch: Batch
    began: float


class Answer(NamedTuple):
    """One call of `write`. Its outcome is "saved", or the name of an error."""

    client: str
    began: float
    ended: float
    timeout_s: float
    key: Key
    outcome: str
    position: int = 0
    reason: str = ""


class Read(NamedTuple):
    client: str
    began: float
    ended: float
    timeout_s: float
    at_least: int
    vertices: np.ndarray
    embeddings: np.ndarray
    positions: np.ndarray
    stale: np.ndarray
    model: str
    clocks: np.ndarray | None = None  # in ms since 1970, if edges have times
    assumed: Batch | None = None


class Listing(NamedTuple):
    """What `edges` gave, as rows of src, dst, kind and time; or the one row of `features`."""

    vertex: int
    at_least: int  # what its client had seen of that vertex
    position: int
    values: np.ndarray


class FailedRead(NamedTuple):
    """It raised `Unavailable`. Any other error ends the client, and is a "problem"."""

    client: str
    began: float
    ended: float
    timeout_s: float
    reason: str = ""
    first_vertex: int = 0


class Handover(NamedTuple):
    """What `giver` had seen by `taken`, `receiver` had by `adopted`, from a token or a fork."""

    giver: str
    taken: float
    receiver: str
    adopted: float


class Fault(NamedTuple):
    text: str  # as in the scenario, and then the victim's name
    start: float  # of its extra load, if it has one
    began: float
    over: float
    whole: float = math.inf  # when `status` next said so
    write_gap_limit_s: float = math.inf  # for so long it may stop all writes


class Note(NamedTuple):
    """Anything else. One whose topic is "problem" fails the check."""

    topic: str
    text: str
    ended: float


Event = Sent | Answer | Read | FailedRead | Handover | Fault | Note | Listing


class Recorder:
    def __init__(self, folder: Path, name: str) -> None:
        self._path = folder / "record" / f"{name}.{time.monotonic_ns()}"

    def add(self, event: Event) -> None:
        with self._path.open("ab") as file:
            file.write(pickle.dumps(event))

    def note(self, topic: str, text: str = "") -> None:
        self.add(Note(topic, text, time.monotonic()))


@dataclass
class Record:
    sent: list[Sent] = field(default_factory=list)
    answers: list[Answer] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    failed_reads: list[FailedRead] = field(default_factory=list)
    handovers: list[Handover] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    notes: list[Note] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)

    @staticmethod
    def load(folder: Path, name: str = "*") -> "Record":
        paths = sorted((folder / "record").glob(f"{name}.*"))
        return Record().plus(event for path in paths for event in _events(path))

    def plus(self, events: Iterable[Event]) -> "Record":
        """A copy, with these too."""
        kinds = Sent, Answer, Read, FailedRead, Handover, Fault, Note, Listing
        lists = dict(zip(kinds, map(list, vars(self).values()), strict=True))
        for event in events:
            lists[type(event)].append(event)
        return Record(*lists.values())

    def vertex_count(self) -> int:
        """One more than the highest number that any batch has."""
        ends = (max(each.batch.src.max(), each.batch.dst.max()) for each in self.sent)
        return int(max(ends, default=0)) + 1


def _events(path: Path) -> Iterator[Event]:
    # A writer that was killed may have left half an event.
    with path.open("rb") as file, contextlib.suppress(EOFError, pickle.UnpicklingError):
        while True:
            yield pickle.load(file)

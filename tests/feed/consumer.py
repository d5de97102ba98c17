"""What a program that follows the feed would hold, with every promise checked on the way."""

import time
from collections.abc import Iterator

import numpy as np
import pyarrow.parquet as pq
from typer.testing import CliRunner

from graphtide import FeedChange
from graphtide.cli.main import app
from tests.e2e.rig import PATIENCE_S, Rig


class Consumer:
    def __init__(self, feed: Iterator[FeedChange] | None = None) -> None:
        self.feed = feed
        self.rows: dict[object, np.ndarray] = {}
        self.changes: list[FeedChange] = []
        self._positions: dict[object, int] = {}

    def take(self, change: FeedChange) -> FeedChange:
        ids, removed = change.ids.tolist(), change.removed.tolist()
        assert len({*ids, *removed}) == len(ids) + len(removed)
        assert change.embeddings.dtype == np.float32 and len(change.embeddings) == len(ids)
        for id, row, position in zip(ids, change.embeddings, change.positions, strict=True):
            assert position >= self._positions.get(id, 0)
            self.rows[id], self._positions[id] = row, position
        for id in removed:
            del self.rows[id]
        self.changes.append(change)
        return change

    def reach(self, position: int, model: str | None = None) -> list[FeedChange]:
        """The changes on the way."""
        first, deadline_s = len(self.changes), time.monotonic() + PATIENCE_S
        while True:
            change = self.take(next(self.feed))
            if change.through >= position and model in (None, change.model):
                return self.changes[first:]
            assert time.monotonic() < deadline_s, f"the feed stands at {change.through}"

    def check(self, expected: dict[object, np.ndarray], moved_by: float = 0.0) -> None:
        check_rows(self.rows, expected, moved_by)

    def check_history(self, rig: Rig) -> None:
        """Each row was exact at its position."""
        columns = zip(*(change[:3] for change in self.changes), strict=True)
        ids, embeddings, positions = map(np.concatenate, columns)
        rig.check([rig.read(ids[:1])._replace(embeddings=embeddings, positions=positions)], ids)


def check_rows(rows: dict, expected: dict, moved_by: float = 0.0) -> None:
    assert rows.keys() == expected.keys()
    for id, row in expected.items():
        sent = np.asarray(rows[id], np.float64)
        assert np.linalg.norm(row - sent) <= moved_by * np.linalg.norm(sent), id


def sent_in(changes: list[FeedChange]) -> set:
    return {id for change in changes for id in change.ids.tolist()}


def dumped(folder, only_type: str | None = None) -> dict[object, np.ndarray]:
    """What `graphtide dump` gives."""
    path = folder.parent / "dumped.parquet"
    words = ["dump", "--dir", folder, "--max-lag", PATIENCE_S, path]
    result = CliRunner().invoke(app, [*map(str, words), *(["--type", only_type] * bool(only_type))])
    assert result.exit_code == 0, result.exception
    table = pq.read_table(path).to_pydict()
    return dict(zip(table["id"], np.array(table["embedding"], np.float32), strict=True))

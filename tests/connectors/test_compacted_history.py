"""What is made of the changes that compaction had left before a connector began."""

import json

import pytest

from graphtide.connectors.kafka import compacted_history
from graphtide.connectors.kafka.compacted_history import CompactedHistory, RowUnknown
from graphtide.connectors.kafka.first_read import Gaps, check_first_read

Record = tuple[bytes, bytes]


def moved(key: str, old: int | None, new: int | None) -> Record:
    before, after = (each and {"b": each} for each in (old, new))
    op = "c" if not old else "u" if new else "d"
    return key.encode(), json.dumps({"op": op, "before": before, "after": after}).encode()


def applied(records: list[Record], still_there: list[Record] | None = None) -> list[tuple]:
    """Each record is taken by a new process. `still_there` is what those find of the others."""
    total, values = 0, []

    def earlier(end: int) -> list[Record]:
        return [each for each in records[:end] if still_there is None or each in still_there]

    for offset, (key, value) in enumerate(records):
        history = CompactedHistory(["b"], total, lambda _: False, earlier)
        values.append(json.loads(history.take(offset, key, value) or "{}"))
        total = history.total
    return [tuple((each.get(row) or {}).get("b") for row in ("before", "after")) for each in values]


def test_only_a_row_that_was_added_is_removed() -> None:
    records = [moved("x", 1, 2), moved("y", 2, None), moved("x", 2, 3), moved("x", 3, None)]
    assert applied(records) == [(None, 2), (None, None), (2, 3), (3, None)]


def test_compaction_of_a_row_that_was_applied_is_noticed() -> None:
    with pytest.raises(RowUnknown):
        applied([moved("x", None, 1), moved("x", 2, 3)])
    with pytest.raises(RowUnknown):
        applied([moved("x", None, 1), moved("x", 1, 2)], still_there=[])


def test_a_row_is_not_taken_to_be_absent_for_want_of_room(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(compacted_history, "MOST_ROWS", 1)
    with pytest.raises(RowUnknown):
        applied([moved("x", None, 1), moved("y", None, 1), moved("y", 1, 2)])


def history_end(read: list[int], kept: list[int], has_edges: bool = True) -> int:
    """Given the offsets that a connector read of the first five, and those that are there now."""
    history = [moved("x", None, 1), moved("y", None, 2), moved("x", 1, 3), moved("z", None, 4)]
    history.append(moved("x", 3, 5))
    later = [(5, *moved("y", 2, 6)), (6, *moved("z", 4, 7)), (7, *moved("new", None, 8))]
    rows = CompactedHistory(["b"], 0, lambda _: True, lambda _: [history[at] for at in kept])
    for at in read:
        rows.take(at, *history[at])
    gaps, still_there = Gaps(5 - len(read), True), [(at, *history[at]) for at in kept]
    old_rows = rows.old_rows(later)
    return check_first_read(range(5), gaps, still_there, old_rows, rows if has_edges else None)


def test_compaction_during_the_first_read_is_passed_only_if_the_rows_add_up() -> None:
    assert history_end(read=[0, 1, 2, 4], kept=[0, 1, 2, 4]) == 7
    assert history_end(read=[0, 1, 2, 4], kept=[1, 4]) == 7
    assert history_end(read=[0, 1, 2, 3, 4], kept=[4]) == 5
    for read, kept in ([0, 1, 3, 4], [1, 3, 4]), ([0, 1, 2, 4], [4]):
        with pytest.raises(RowUnknown):
            history_end(read, kept)
    with pytest.raises(RowUnknown):
        history_end([0, 1, 2, 4], [1, 4], has_edges=False)

"""What is made of the changes that compaction had left before a connector began."""

import json

import pytest

from graphtide.connectors.kafka import compacted_history
from graphtide.connectors.kafka.compacted_history import CompactedHistory, RowUnknown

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

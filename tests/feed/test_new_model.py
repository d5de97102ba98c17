"""What a feed says once another model serves, with pages that are made by hand."""

import numpy as np
import pytest

from graphtide.client.feed import sent_rows
from graphtide.client.feed.sent_rows import FeedQuery, FeedSource, SentRows
from graphtide.protocol.pages import NEVER, FeedPage, PageCursor, SweepStart
from graphtide.protocol.schema import Schema
from graphtide.protocol.text_ids import NO_WORDS, NamedIds

OLD, NEW = FeedSource("old", None, 2), FeedSource("new", None, 2)


def pages(ids, position, swept_from=NEVER):
    cursor, rows = PageCursor(finished=SweepStart(swept_from)), np.ones((len(ids), 2), np.float32)
    return {0: FeedPage(cursor, position, swept_from, 0.0, False, NamedIds(np.array(ids)), rows)}


@pytest.fixture
def sent(monkeypatch):
    monkeypatch.setattr(sent_rows, "HEARTBEAT_S", 0.0)
    sent = SentRows(FeedQuery(0, 0.0, NamedIds(NO_WORDS), 0.0), Schema(2))
    assert sent.take(OLD, pages([1, 2, 3], 7, swept_from=7)).through == 7
    return sent


def test_a_vertex_that_only_the_old_tables_kept_live_is_removed(sent):
    change = sent.take(NEW, pages([1, 2], 7, swept_from=7))
    assert (change.ids.tolist(), change.removed.tolist(), change.through) == ([1, 2], [3], 7)


@pytest.mark.parametrize("first", [{}, pages([1], 7), pages([1], 9)], ids=["late", "quiet", "tick"])
def test_through_counts_no_look_by_the_old_model(sent, first):
    change = sent.take(NEW, first)
    assert (change.model, change.through) == ("new", NEVER)
    assert sent.take(NEW, pages([2, 3], 9, swept_from=7)).through == 7


def test_a_resize_keeps_through(sent):
    assert sent.take(OLD._replace(workers=2), {}).through == 7

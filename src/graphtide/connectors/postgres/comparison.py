"""Telling whether the database still holds what has been followed, when the slot cannot say.

The catalogue shows that a partition has new files, and not whether TRUNCATE or VACUUM FULL made
them. So the bookmark holds sums of the checksums of the rows. Whenever the shape changes, the
tables are read at one moment, and must add up to those and the changes in the slot until then.
"""

import logging
from typing import NamedTuple

from graphtide.connectors.exactly_once import SMALL_BATCH_ROWS
from graphtide.connectors.postgres.catalogue import ShapeChanged, TableCatalogue, TableShape
from graphtide.connectors.postgres.memo import memo_of, remember
from graphtide.connectors.postgres.pgoutput import lsn_text
from graphtide.connectors.postgres.slot import Slot
from graphtide.connectors.postgres.sums import NO_ROWS, Sums, added, differences
from graphtide.connectors.postgres.tables import MappedTable, read_rows, reading
from graphtide.connectors.postgres.visibility import await_flush, current_snapshot, is_running
from graphtide.connectors.streams import SourceError, Stream
from graphtide.log.messages import checksum

logger = logging.getLogger(__name__)


class Comparison(NamedTuple):
    """The tables at one moment, wound back to the bookmark."""

    shape: TableShape
    lsn: int  # of that moment
    rows: Sums  # that the bookmark should have
    truncated: set[int]  # the tables whose truncation the slot will send
    suspects: set[str]  # what the slot shows that could explain another sum


def require_same_history(
    slot: Slot, tables: list[MappedTable], stream: Stream, log_end: int
) -> None:
    """A database that was put back to an earlier state gives the same LSNs to other changes.

    Its slot is then no further than that state. So from there to the bookmark, the last change
    must be the one that was followed. Raises `SourceError`.
    """
    memo, end = memo_of(stream), stream.bookmarked
    slot_lsn = slot.require_changes_from(stream.applied[0])
    is_same = end[0] <= log_end
    if is_same and memo.shape and (slot_lsn, 0) < end:
        last = None
        for change in slot.peek(tables, end[0] + 1):
            if change.offset < end:
                last = change.transaction.commit_lsn, change.transaction.commit_us
        is_same = last == (memo.commit_lsn, memo.commit_us) if last else memo.commit_lsn < slot_lsn
    if not is_same:
        raise SourceError(
            f"the database's log before {lsn_text(end[0])} is not the one that was followed, so it "
            "was restored, or has failed over to a standby that lagged. Follow a new slot into an "
            "empty cluster"
        )


def require_same_rows(
    catalogue: TableCatalogue, slot: Slot, stream: Stream, cause: str, accepted: str | None
) -> Comparison:
    """And put the new shape in the memo. Raises `SourceError`, or `ShapeChanged` to try again."""
    logger.info("comparing the tables with what was followed, since %s", cause)
    memo = memo_of(stream)
    is_ahead = is_running(catalogue.database, memo.xid)  # the bookmark, of what a query sees
    found = _compare(catalogue, slot, stream)
    if memo.shape is None or found.rows != memo.rows:
        if is_ahead or catalogue.shape().difference(found.shape):  # or they are not of one moment
            raise ShapeChanged(cause)
        # A truncation that is sent is a bad record, which stops the connector or is set aside.
        lanes = differences(found.rows, memo.rows)
        differing = [
            t for t in catalogue.tables if t.lane in lanes and t.oid not in found.truncated
        ]
        amounts = sorted({(table.lane, lanes[table.lane]) for table in differing})
        code = f"{checksum(repr((memo.shape, amounts)).encode()):016x}"
        if memo.shape and differing and code != accepted:
            more = [*memo.shape.differences(found.shape.checksums()), *sorted(found.suspects)]
            causes = [cause, *(each for each in more if each not in cause)]
            raise SourceError(_difference(differing, causes, code))
    remember(stream, shape=found.shape.checksums(), rows=found.rows)
    return found


def _compare(catalogue: TableCatalogue, slot: Slot, stream: Stream) -> Comparison:
    database, tables = catalogue.database, catalogue.tables
    with reading(database, tables):
        snapshot, shape = current_snapshot(database), catalogue.shape()
        rows = NO_ROWS
        for table in tables:
            for some in read_rows(database, table, SMALL_BATCH_ROWS):
                rows = added(rows, table.lane, sum(map(table.checksum, some)))
    await_flush(database, snapshot.lsn)
    truncated, suspects = set[int](), set[str]()
    for change in slot.peek(tables, snapshot.lsn):
        is_followed, is_seen = (
            change.offset < stream.bookmarked,
            snapshot.sees(change.transaction.xid),
        )
        if is_followed and not is_seen:  # it waits for a standby, which may be this connector
            rows = added(rows, change.table.lane, change.checksum())
        elif is_seen and not is_followed:
            rows = added(rows, change.table.lane, -change.checksum())
            truncated.update(table.oid for table in change.truncated)
            if change.lacks_old_row:
                suspects.add(f"changes of {change.table.name} lacked REPLICA IDENTITY FULL")
            if change.partition and change.partition not in shape.parts:
                suspects.add(f"a partition of {change.table.name} was detached or dropped")
    return Comparison(shape, snapshot.lsn, rows, truncated, suspects)


def _difference(tables: list[MappedTable], causes: list[str], code: str) -> str:
    return (
        f"the rows of {', '.join(table.name for table in tables)} are no longer those that were "
        f"followed: {'; '.join(causes)}. Undo that, or follow a new slot into an empty cluster. To "
        f'go on with a graph that differs, put accept_difference = "{code}" in [postgres]'
    )

"""Telling whether the database still holds what has been followed, when the slot cannot say.

The catalogue shows that a partition has new files, and not whether TRUNCATE or VACUUM FULL made
them. So the bookmark holds the sum of the checksums of all rows. Whenever the shape changes, the
tables are read at one moment, and must add up to that sum and the changes in the slot until then.
"""

import logging
from typing import NamedTuple

from graphtide.connectors.exactly_once import SMALL_BATCH_ROWS
from graphtide.connectors.postgres.catalogue import Catalogue, Shape, ShapeChanged
from graphtide.connectors.postgres.memo import SUMS, memo_of, remember
from graphtide.connectors.postgres.pgoutput import lsn_text
from graphtide.connectors.postgres.slot import Slot
from graphtide.connectors.postgres.snapshots import await_flush, current_snapshot
from graphtide.connectors.postgres.tables import Table, read_rows, reading
from graphtide.connectors.streams import SourceError, Stream
from graphtide.log.messages import checksum

logger = logging.getLogger(__name__)


class Comparison(NamedTuple):
    """The tables at one moment, wound back to the bookmark."""

    shape: Shape
    lsn: int  # of that moment
    rows: int  # the sum that the bookmark should have
    has_truncation: bool
    suspects: set[str]  # what the slot shows that could explain another sum


def require_same_history(slot: Slot, tables: list[Table], stream: Stream, log_end: int) -> None:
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
    catalogue: Catalogue, slot: Slot, stream: Stream, cause: str, accepted: str | None
) -> Comparison:
    """And put the new shape in the memo. Raises `SourceError`, or `ShapeChanged` to try again."""
    logger.info("comparing the tables with what was followed, since %s", cause)
    memo, found = memo_of(stream), _compare(catalogue, slot, stream)
    if memo.shape is None or found.rows != memo.rows:
        if catalogue.shape().difference(found.shape):  # the rows may not have been of one moment
            raise ShapeChanged(cause)
        code = f"{checksum(repr((memo.shape, (found.rows - memo.rows) % SUMS)).encode()):016x}"
        # A truncation that is sent is a bad record, which stops the connector or is set aside.
        if memo.shape and not found.has_truncation and code != accepted:
            more = [*memo.shape.differences(found.shape.checksums()), *sorted(found.suspects)]
            causes = [cause, *(each for each in more if each not in cause)]
            raise SourceError(_difference(catalogue.tables, causes, code))
    remember(stream, shape=found.shape.checksums(), rows=found.rows)
    return found


def _compare(catalogue: Catalogue, slot: Slot, stream: Stream) -> Comparison:
    database, tables = catalogue.database, catalogue.tables
    with reading(database, tables):
        snapshot, shape = current_snapshot(database), catalogue.shape()
        rows = sum(
            sum(map(table.checksum, some))
            for table in tables
            for some in read_rows(database, table, SMALL_BATCH_ROWS)
        )
    await_flush(database, snapshot.lsn)
    has_truncation, suspects = False, set()
    for change in slot.peek(tables, snapshot.lsn):
        if change.offset >= stream.bookmarked and snapshot.sees(change.transaction.xid):
            rows -= change.checksum()
            has_truncation |= change.is_truncation
            if change.lacks_old_row:
                suspects.add(f"changes of {change.table.name} lacked REPLICA IDENTITY FULL")
            if change.partition and change.partition not in shape.parts:
                suspects.add(f"a partition of {change.table.name} was detached or dropped")
    return Comparison(shape, snapshot.lsn, rows % SUMS, has_truncation, suspects)


def _difference(tables: list[Table], causes: list[str], code: str) -> str:
    return (
        f"the rows of {', '.join(table.name for table in tables)} are no longer those that were "
        f"followed: {'; '.join(causes)}. Undo that, or follow a new slot into an empty cluster. To "
        f'go on with a graph that differs, put accept_difference = "{code}" in [postgres]'
    )

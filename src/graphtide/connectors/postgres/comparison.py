"""Telling whether the database still holds what has been followed, when the slot cannot say.

The catalogue shows that a partition has new files, and not whether TRUNCATE or VACUUM FULL made
them. So the bookmark holds sums of the checksums of the rows. Whenever the shape changes, the
tables are read at one moment, and must add up to those and the changes in the slot until then.
Nor may those changes delete a row that the graph does not have at that point.
"""

import logging
from collections import Counter
from collections.abc import Container, Iterator
from contextlib import closing
from typing import NamedTuple

from graphtide.connectors.exactly_once import SMALL_BATCH_ROWS
from graphtide.connectors.postgres.catalogue import ShapeChanged, TableCatalogue, TableShape
from graphtide.connectors.postgres.columns import TextColumns, read_columns
from graphtide.connectors.postgres.memo import Compared, memo_of, remember
from graphtide.connectors.postgres.pgoutput import Change, lsn_text
from graphtide.connectors.postgres.row_order import RowOrder
from graphtide.connectors.postgres.slot import Slot
from graphtide.connectors.postgres.snapshots import (
    TransactionSnapshot,
    await_flush,
    current_snapshot,
    is_running,
)
from graphtide.connectors.postgres.soft_deletes import markers_among
from graphtide.connectors.postgres.sums import NO_ROWS, Sums, added, differences
from graphtide.connectors.postgres.tables import MappedTable, reading
from graphtide.connectors.streams import SourceError, Stream
from graphtide.log.messages import checksum

logger = logging.getLogger(__name__)


class Comparison(NamedTuple):
    """The tables at one moment, wound back to the bookmark."""

    shape: TableShape
    snapshot: TransactionSnapshot  # of that moment
    rows: Sums  # that the bookmark should have
    truncated: set[int]  # the tables whose truncation the slot will send
    suspects: set[str]  # what the slot shows that could explain another sum
    needed: dict[int, dict[int, int]]  # by table, `RowOrder.needed` for the changes until then
    copies: Counter[int]  # of each row that was asked for, at the bookmark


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
    found, lanes = compare_sums(catalogue, slot, stream, cause)
    # A truncation that is sent is a bad record, which stops the connector or is set aside.
    tables = [table for table in catalogue.tables if table.oid not in found.truncated]
    differing = [table for table in tables if table.lane in lanes]
    amounts = sorted({(table.lane, lanes[table.lane]) for table in differing})
    suspects = sorted(found.suspects)
    if memo.shape and not differing and memo.compared is not Compared.ACCEPTED:
        amounts = _unfollowed_rows(catalogue, slot, stream, found, cause)
        differing = [table for table in tables if table.oid in dict(amounts)]
        suspects.append("rows that had come with a migration were changed before it was undone")
    code = f"{checksum(repr((memo.shape, amounts)).encode()):016x}"
    if memo.shape and differing and code != accepted:
        more = [*memo.shape.differences(found.shape.checksums()), *suspects]
        causes = [cause, *(each for each in more if each not in cause)]
        raise SourceError(_difference(differing, causes, code))
    compared = Compared.ACCEPTED if lanes or differing else memo.compared or Compared.EQUAL
    remember(stream, shape=found.shape.checksums(), rows=found.rows, compared=compared)
    return found


def compare_sums(
    catalogue: TableCatalogue, slot: Slot, stream: Stream, cause: str
) -> tuple[Comparison, dict[int, int]]:
    """And by how much each lane's sum differs from the memo's. Raises `ShapeChanged`."""
    memo = memo_of(stream)
    is_ahead = is_running(catalogue.database, memo.xid)  # the bookmark, of what a query sees
    found = _compare(catalogue, slot, stream)
    is_same = memo.shape is not None and found.rows == memo.rows
    if not is_same and (is_ahead or catalogue.shape().difference(found.shape)):
        raise ShapeChanged(cause)  # they may not be of one moment
    return found, differences(found.rows, memo.rows)


def _unfollowed_rows(
    catalogue: TableCatalogue, slot: Slot, stream: Stream, found: Comparison, cause: str
) -> list[tuple[int, int]]:
    """Those that the slot deletes while the graph lacks them, each after its table."""
    if not (rows := {row for needed in found.needed.values() for row in needed}):
        return []
    counted = _compare(catalogue, slot, stream, rows)
    if catalogue.shape().difference(found.shape):
        raise ShapeChanged(cause)
    return sorted(
        (oid, row)
        for oid, needed in found.needed.items()
        for row, copies in needed.items()
        if counted.copies[row] < copies
    )


def _compare(
    catalogue: TableCatalogue, slot: Slot, stream: Stream, counted: Container[int] = ()
) -> Comparison:
    database, tables = catalogue.database, catalogue.tables
    rows, copies = NO_ROWS, Counter[int]()
    with reading(database, tables):
        snapshot, shape = current_snapshot(database), catalogue.shape()
        for table in tables:
            markers = markers_among(table.unmapped - table.unreadable, table)
            blocks = read_columns(database, table, SMALL_BATCH_ROWS, markers, _checksums)
            with closing(blocks):
                for checksums in blocks:
                    rows = added(rows, table.lane, sum(checksums))
                    copies.update(filter(counted.__contains__, checksums if counted else ()))
    await_flush(database, snapshot.lsn)
    truncated, suspects = set[int](), set[str]()
    orders = {table.oid: RowOrder() for table in tables}
    for change in slot.peek(tables, snapshot.lsn):
        # One that was followed and is not seen waits for a standby, which may be this connector.
        sign = (change.offset < stream.bookmarked) - snapshot.sees(change.transaction.xid)
        old, new = change.checksums()
        rows = added(rows, change.table.lane, sign * (new - old))
        for row, step in (old, -sign), (new, sign):
            if row in counted:
                copies[row] += step
        if sign < 0:
            orders[change.table.oid].add(old, new)
            truncated.update(table.oid for table in change.truncated)
            suspects.update(_suspects(change, shape))
    needed = {oid: order.needed() for oid, order in orders.items() if oid not in truncated}
    return Comparison(shape, snapshot, rows, truncated, suspects, needed, copies)


def _checksums(block: TextColumns) -> list[int]:
    def by_columns(part: TextColumns) -> list[int]:
        return [each for entries, rows in part.by_entries() for each in rows.checksums(entries)]

    parts = block.divided(by_columns)
    return [x for p in parts for x in ([block.table.checksum(p)] if isinstance(p, dict) else p)]


def _suspects(change: Change, shape: TableShape) -> Iterator[str]:
    if change.lacks_old_row:
        yield f"changes of {change.table.name} lacked REPLICA IDENTITY FULL"
    if change.partition and change.partition not in shape.parts:
        yield f"a partition of {change.table.name} was detached or dropped"


def _difference(tables: list[MappedTable], causes: list[str], code: str) -> str:
    return (
        f"the rows of {', '.join(table.name for table in tables)} are no longer those that were "
        f"followed: {'; '.join(causes)}. Undo that, or follow a new slot into an empty cluster. To "
        f'go on with a graph that differs, put accept_difference = "{code}" in [postgres]'
    )

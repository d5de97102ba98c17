"""Finding the rows that an earlier release set aside as too far ahead, and did not list.

The cluster's clock never goes back, so a row that is too far ahead now was never added.
"""

from collections import Counter
from collections.abc import Iterable, Iterator

from graphtide.connectors.exactly_once import SMALL_BATCH_ROWS
from graphtide.connectors.postgres.catalogue import TableCatalogue
from graphtide.connectors.postgres.held_rows import HeldEdge, HeldRows, Listings, may_hold_rows
from graphtide.connectors.postgres.memo import memo_of
from graphtide.connectors.postgres.slot import Slot
from graphtide.connectors.postgres.snapshots import (
    await_flush,
    await_visibility,
    current_snapshot,
    is_running,
)
from graphtide.connectors.postgres.tables import MappedTable, read_rows, reading
from graphtide.connectors.rows import BatchBuilder, Row
from graphtide.connectors.streams import Destination, Stream
from graphtide.protocol.schema import MAX_TIME


def edges_ahead(
    catalogue: TableCatalogue, slot: Slot, stream: Stream, destination: Destination
) -> Counter[HeldEdge]:
    """Of the rows that the tables had at the bookmark."""
    database, tables = catalogue.database, list(filter(may_hold_rows, catalogue.tables))
    found = Counter[HeldEdge]()
    if not tables or destination.accepts_time(MAX_TIME):
        return found
    judge = HeldRows(catalogue.tables, Listings())
    discarded = BatchBuilder(destination.schema, destination.sender.latest_time.__ge__)

    def held(table: MappedTable, rows: Iterable[Row | None]) -> Iterator[HeldEdge]:
        for row in rows:
            steps, _ = judge.change(table.mapper, None, row, discarded)
            yield from (edge for edge, count in steps.items() for _ in range(count))
        discarded.clear()

    if is_running(database, xid := memo_of(stream).xid):
        await_visibility(database, xid)
    with reading(database, tables):
        snapshot = current_snapshot(database)
        for table in tables:
            for rows in read_rows(database, table, SMALL_BATCH_ROWS):
                found.update(held(table, rows))
    await_flush(database, snapshot.lsn)
    for change in slot.peek(catalogue.tables, snapshot.lsn):
        sign = (change.offset < stream.bookmarked) - snapshot.sees(change.transaction.xid)
        for row, step in (change.old, -sign), (change.new, sign):
            for edge in held(change.table, [row]):
                found[edge] += step
    return found

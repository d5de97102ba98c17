"""Files of events, merged into one stream in the order of time.

Each file must be in that order itself. At equal times, an earlier file's events come first. A file
is open only while its times are current, so there may be any number of them.
"""

from collections.abc import Generator, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from graphtide.connectors.files import InputBuffer, choices_after, open_input
from graphtide.connectors.growing import Extent, unended
from graphtide.connectors.listing import Listing
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.batches import Batches
from graphtide.protocol.columns import refuse_rows
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.schema import Schema
from graphtide.protocol.times import MIN_TIME, NO_TIME, time_text
from graphtide.protocol.updates import MAX_ID, Op, most_updates, take
from graphtide.tables import undirected
from graphtide.tables.column_choices import ColumnChoices

_ROWS_AT_ONCE = 1 << 15


def merged(
    paths: Sequence[Path],
    schema: Schema,
    choices: ColumnChoices,
    is_listed_once: bool = False,
    extents: Mapping[Path, Extent] = {},
) -> Iterator[Batches]:
    """Each event is a batch, whose clock is when it happened. Raises `InvalidInput`.

    A pipe can be read only once, so a list that has its edges both ways is refused at its end.
    That is soon enough, since a replay gives nothing before then.
    """
    shared = _SharedChoices(choices)
    every = [_File(path, extents.get(path, Extent()), schema, shared) for path in paths]
    files, count = every, 0
    while files := [each for each in files if not each.is_ended]:
        last = min(files, key=lambda each: each.horizon)  # of several, the first
        if not last.held:
            last.read()
            continue
        place, horizon = files.index(last), last.horizon
        runs = [run for at, each in enumerate(files) if (run := each.take(horizon + (at <= place)))]
        joined = Batches.join(runs)
        order = joined.clocks.argsort(kind="stable")
        updates = take(joined.updates, order, schema) if runs[1:] else joined.updates
        yield Batches.singly(updates, count + 1, joined.clocks[order], schema)
        count += len(order)
    if (listing := Listing(schema, is_listed_once)).is_judged:
        for each in every:
            listing.add(each.balances)
        listing.judge()


@dataclass
class _SharedChoices:
    """Files have settled them beforehand, and a pipe does so once it is read."""

    choices: ColumnChoices


class _File:
    """None of its events that are yet to be read is earlier than its `horizon`."""

    def __init__(self, path: Path, extent: Extent, schema: Schema, shared: _SharedChoices) -> None:
        self.held: Batches | None = None
        self.balances: undirected.Balances = {}  # once it has ended
        self.horizon, self.is_ended = MIN_TIME, False
        self._unread = _runs(path, extent, schema, shared, min(_ROWS_AT_ONCE, most_updates(schema)))
        if path.is_file():
            with closing(_runs(path, extent, schema, shared, 1)) as runs:
                self.horizon = next((int(run.clocks[0]) for run in runs), MIN_TIME)

    def read(self) -> None:
        try:
            self.held = next(self._unread)
            self.horizon = int(self.held.clocks[-1])
        except StopIteration as end:
            self.is_ended, self.balances = True, end.value

    def take(self, before: int) -> Batches | None:
        if not (held := self.held):
            return None
        last = int(held.positions[0] - 1 + held.clocks.searchsorted(before))
        self.held = held.between(last, MAX_ID)
        return held.between(0, last)


def _runs(
    path: Path, extent: Extent, schema: Schema, shared: _SharedChoices, size: int
) -> Generator[Batches, None, undirected.Balances]:
    balances: undirected.Balances = {}
    with open_input(path, shared.choices, extent.size_bytes) as source:
        if source.unended_bytes and extent.doubt:
            raise InvalidInput(unended(source.name, extent.doubt))
        last = MIN_TIME
        while (rows := min(source.fill(size), size)) or not source.is_ended:
            if rows and len((batch := source.peek(rows, schema)).op):
                try:
                    at = _moments(source, batch.op == Op.ADD_EDGE, last)
                except InvalidRow as bad:
                    raise source.complaint(bad.row, bad.reason) from bad
                except InvalidInput as error:
                    raise InvalidInput(f"{source.name}: {error}") from error
                if last == MIN_TIME and not path.is_file():
                    shared.choices = choices_after(source)
                yield Batches.singly(batch, 1, at, schema)
                last = int(at[-1])
                if schema.undirected_kinds:
                    bare = source.bare(batch, schema)
                    balances = undirected.total(balances, undirected.balances_of(bare, schema))
            source.drop(rows)
        return balances


def _moments(source: InputBuffer, are_additions: Bools, last: int) -> Int64s:
    """When each event of the batch that was peeked happened, given when the last one did."""
    at = source.times("at", np.ones_like(are_additions))
    at = np.maximum(at, source.times("time", are_additions & (at == NO_TIME)))
    refuse_rows(at == NO_TIME, "give the time when it happened as `at`, or for an addition `time`")
    if (are_early := at < (before := np.append(last, at[:-1]))).any():
        row = int(are_early.argmax())
        raise InvalidRow(
            row,
            f"it happened at {time_text(at[row])}, but follows an event of {time_text(before[row])}"
            ": sort the file, or if the edge arrived late, say when in a column `at`",
        )
    return at

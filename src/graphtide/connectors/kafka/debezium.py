"""Recognising the changes that Debezium publishes again, after it has been restarted. No I/O.

From PostgreSQL, each change has a `sequence`: the last commit before its transaction, and its own
place in the log. That never falls within a partition, unless Debezium has gone back. A database
that was restored goes back too, but the times of its commits do not. The rows of one COPY share a
sequence, so those are counted. A change that has no sequence is always taken for a new one.
"""

import re
from typing import NamedTuple

import msgspec
import xxhash

from graphtide.protocol.errors import InvalidInput

_SEQUENCE = re.compile(r'\[(?:null|"(\d{1,19})"), ?"(\d{1,19})"\]')


class _Source(msgspec.Struct, gc=False):
    name: str = ""
    db: str = ""
    schema: str = ""
    table: str = ""
    sequence: str | None = None
    ts_ms: int = 0  # of the commit
    snapshot: str | bool | None = None


class _Change(msgspec.Struct, gc=False):
    op: str = ""
    before: msgspec.Raw = msgspec.Raw()
    after: msgspec.Raw = msgspec.Raw()
    source: _Source | None = None
    payload: "_Change | None" = None


_CHANGE = msgspec.json.Decoder(_Change)


class Progress(NamedTuple):
    """How far a table's changes have got in one partition. It is kept in the bookmark."""

    table: int = 0  # a hash of its name
    snapshot: int = 0  # the place in the log at which its rows were read, if they were
    sequence: tuple[int, int] = (0, 0)  # the highest
    time_ms: int = 0  # the latest
    first: int = 0  # a hash of the first change that had that sequence
    changes: int = 0  # how many had
    due_again: int = 0  # how many of those have yet to be repeated


def advance(progress: Progress, value: bytes | None, has_key: bool) -> tuple[Progress, bool]:
    """Take in a record, and say whether it is new. Raises `InvalidInput` if that is unclear."""
    try:
        change = _CHANGE.decode(value or b"{}")
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return progress, True  # its format will judge it
    change = change.payload or change
    source = change.source
    if not source or not (found := _SEQUENCE.fullmatch(source.sequence or "")):
        return progress, True
    table = xxhash.xxh32_intdigest(
        repr((source.name, source.db, source.schema, source.table)).encode()
    )
    if table != progress.table:  # the sequences of different databases have no order
        progress = Progress(table)
    sequence = int(found[1] or 0), int(found[2])
    if change.op == "r":
        return _read(progress, source, sequence[1]), True
    return _changed(progress, change, sequence, source.ts_ms % 2**63, has_key)


def _read(progress: Progress, source: _Source, place: int) -> Progress:
    if progress.snapshot == place or (source.snapshot == "incremental" and not progress.snapshot):
        return progress
    if progress.snapshot or progress.changes:
        raise InvalidInput("it is from a second snapshot, whose rows the graph may have already")
    return progress._replace(snapshot=place)


def _changed(
    progress: Progress, change: _Change, sequence: tuple[int, int], time_ms: int, has_key: bool
) -> tuple[Progress, bool]:
    content = xxhash.xxh32_intdigest(b"%b %b" % (change.before, change.after))
    if sequence > progress.sequence or time_ms > progress.time_ms:
        latest_ms = max(time_ms, progress.time_ms)
        return Progress(*progress[:2], sequence, latest_ms, content, 1), True
    if sequence < progress.sequence:
        return progress._replace(due_again=progress.changes), False
    if progress.due_again:
        return progress._replace(due_again=progress.due_again - 1), False
    if content != progress.first:
        return progress._replace(changes=progress.changes + 1), True
    if change.op == "c" and not has_key:
        raise InvalidInput(
            "it is a repeat, or else an equal row of the same COPY: give the table a primary key"
        )
    return progress._replace(due_again=progress.changes - 1), False

"""Files and pipes of updates, as Parquet, JSON lines or text tables, read a few rows at a time.

A row of JSON lines is a line, blank or not. Errors name the input, and the line or the row in it.
"""

import codecs
import copy
import dataclasses
import os
import re
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import IO, Any, NamedTuple, Protocol

import msgspec
import numpy as np
import pyarrow as pa

from graphtide.connectors.begun_files import has_foreign_op, refuse_marked_rows
from graphtide.connectors.folder_columns import FolderColumns
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.conventions import Conventions, lasting, of_tables
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.properties import cached_property
from graphtide.protocol.schema import Schema
from graphtide.protocol.times import as_times
from graphtide.protocol.updates import MAX_BATCH_BYTES, Batch, Updates, check, most_updates, take
from graphtide.system.polling import readable
from graphtide.tables import arrow, text_tables
from graphtide.tables.arrow import updates_from_fields
from graphtide.tables.column_choices import NO_CHOICES, ColumnChoices, ColumnUse, our_names
from graphtide.tables.files import ParquetTable, TableFile, TextTable
from graphtide.tables.graph_files import is_literal, require_conventions
from graphtide.tables.graph_folder import refuse_managed
from graphtide.tables.json_updates import (
    EDGE_OPS,
    OPS,
    JsonTime,
    Update,
    own_fields,
    updates_from_objects,
)
from graphtide.tables.parquet import (
    MAGIC,
    MAX_GROWTH_BYTES,
    capped_growth,
)
from graphtide.tables.recorded_conventions import recorded_tables, require_served_tables

STANDARD_INPUT = Path("-")
FILL_S = 0.05  # how long a slow pipe's rows wait for company

_PIPE_NAME = "standard input"
_SCANNED_ROWS = 20_000
_SETTLING_LINES = 20
_QUICK_LINES = 100  # in `FILL_S`. A pipe that gives fewer is not waited for
_NOT_GROWN = "it is not a text table that has grown"
_NOT_FINITE = re.compile(rb"[\s\[,:-](NaN|Infinity)\b")
_READ_BYTES = 1 << 18
_HELD_BYTES = 2 * MAX_BATCH_BYTES  # of JSON, which takes many times as much once it is parsed


class InputBuffer(Protocol):
    """Rows that have been read and are held, followed by those that have not."""

    name: str
    begins_with_edge_op: bool | None  # of JSON lines, once the first has been peeked
    is_ended: bool  # no rows follow those that are held
    choices: ColumnChoices  # for the other inputs of its data set
    is_streamed: bool  # its rows are sent as they come, before the later ones can be looked at
    unended_bytes: int  # the size of a text table whose last line has no end, and otherwise 0
    ended_bytes: int  # its size without that line

    def whole(self) -> "InputBuffer | None":
        """Another reader of all its rows, before any is dropped. None if it stays streamed."""

    def cut_at(self, size_bytes: int) -> "InputBuffer":
        """From its start again, as it was when it had that size. Raises `InvalidInput`."""

    def use(self) -> ColumnUse | None:
        """What is made of its columns. None for JSON lines, whose fields are never passed over."""

    def tables(self, schema: Schema) -> str | None:
        """The name of the embedding tables that serve, if it records that its rows are theirs."""

    def fill(self, rows: int) -> int:
        """Read, for a moment at most, towards holding `rows`. Returns how many are held."""

    def peek(self, rows: int, schema: Schema) -> Batch:
        """Check the first of the rows held. Raises `InvalidInput`."""

    def bare(self, peeked: Batch, schema: Schema) -> Batch:
        """Of the batch just peeked, the rows with no op. One with an op is never a reverse."""

    def times(self, name: str, needed: Bools) -> Int64s:
        """The column `at` or `time` of the batch that was just peeked, or else `NO_TIME`."""

    def complaint(self, update: int, reason: str) -> InvalidInput:
        """About one update of a batch that was peeked, with its place in the input."""

    def drop(self, rows: int) -> None:
        """Remove the first of the rows held."""

    def fraction(self) -> float | None:
        """How much has been read, if the length is known."""


@contextmanager
def open_input(
    path: Path, choices: ColumnChoices = NO_CHOICES, size_bytes: int | None = None
) -> Iterator[InputBuffer]:
    """The format is told by the first bytes. Raises `InvalidInput` if it cannot be read.

    Of a text file, only the first `size_bytes` are read.
    """
    name = _PIPE_NAME if path == STANDARD_INPUT else str(path)
    if path.is_dir():
        raise InvalidInput(f"{name} is a folder: name its files, such as {path / '*.parquet'}")
    with ExitStack() as stack:
        with _reading(name), _naming(name):
            found = _opened(name, path, choices, size_bytes, stack)
        yield found


def _opened(
    name: str, path: Path, choices: ColumnChoices, most_bytes: int | None, stack: ExitStack
) -> InputBuffer:
    file = stack.enter_context(sys.stdin.buffer if path == STANDARD_INPUT else path.open("rb"))
    head, folder = (
        _read_head(file),
        FolderColumns(None if path == STANDARD_INPUT else path, choices),
    )
    if path.suffix.lower() == ".parquet" and not head:
        raise InvalidInput("it is empty, which no Parquet file is: export it again")
    if is_json(head, path) and most_bytes is None:
        size_bytes = os.fstat(file.fileno()).st_size if file.seekable() else 0
        read, is_ready = partial(os.read, file.fileno()), partial(readable, [file.fileno()])
        return _JsonLines(
            name, _Bytes(head, read, is_ready, size_bytes), folder, not path.is_file()
        )
    # Other formats are read again from their start, which is where the file was when we got it.
    if not file.seekable() or os.lseek(file.fileno(), 0, os.SEEK_CUR) != len(head):
        kept = stack.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
        kept.write(head)
        shutil.copyfileobj(file, kept)
        kept.flush()
        file = kept
    elif head == MAGIC and path != STANDARD_INPUT:
        refuse_managed(path)
    if head == MAGIC:
        return _Table(name, ParquetTable(pa.PythonFile(file, mode="r"), folder.choices), folder)
    again = Path(f"/dev/fd/{file.fileno()}")  # for Arrow to open, though it may have no name
    plain_bytes = most_bytes if is_json(head, path) else 0
    unpacked = stack.enter_context(text_tables.open_bytes(again, most_bytes))
    if is_json(head := unpacked.read(len(MAGIC)), path):
        lines = _Bytes(head, unpacked.read, lambda _: True, plain_bytes or 0)
        return _JsonLines(name, lines, folder, not path.is_file())
    return _Table(name, TextTable(again, folder.choices, most_bytes), folder)


def is_json(head: bytes, path: Path) -> bool:
    """Where the first bytes are blank, or there are none, the file's name decides."""
    start = head.removeprefix(codecs.BOM_UTF8).lstrip()
    return start[:1] in b"{[" if start else not text_tables.NAME.fullmatch(path.name)


def settled_choices(paths: Sequence[Path], schema: Schema, choices: ColumnChoices) -> ColumnChoices:
    """Those by which all of these files are read alike. A bad file is reported in its turn."""
    uses: dict[Path, Iterable[str]] = dict.fromkeys(paths, choices.fields)  # unless a header tells
    for path in filter(Path.is_file, paths):
        with suppress(InvalidInput), open_input(path, choices._replace(is_begun=True)) as source:
            if use := source.use():
                uses[path] = use.sources.keys()
            else:
                source.peek(min(source.fill(_SETTLING_LINES), _SETTLING_LINES), schema)
            choices = choices_after(source)
    return choices._replace(used_by_others=set().union(*uses.values()) if len(uses) > 1 else ())


def choices_after(source: InputBuffer) -> ColumnChoices:
    """Those by which the later inputs of its data set are read as it has been."""
    return source.choices._replace(given_elsewhere=(), is_begun=False)


def read_batches(source: InputBuffer, schema: Schema) -> Iterator[Batch]:
    """All of them. Raises `InvalidInput`."""
    while source.fill(_SCANNED_ROWS) or not source.is_ended:
        if rows := min(source.fill(1), _SCANNED_ROWS, most_updates(schema)):
            yield source.peek(rows, schema)
            source.drop(rows)


def scanned(source: InputBuffer, schema: Schema) -> Iterator[Batch]:
    """Its batches, up to one with a bad row. That is reported in its turn."""
    with suppress(InvalidInput):
        yield from read_batches(source, schema)


def bounded_memory() -> AbstractContextManager[None]:
    """For all of an `ingest`, which holds only a few batches however long its input is."""
    return capped_growth(MAX_GROWTH_BYTES)


def _read_head(file: IO[bytes]) -> bytes:
    """Past the file's buffer, which would hide the bytes that follow from `readable`."""
    head = b""
    while more := os.read(file.fileno(), len(MAGIC) - len(head)):
        head += more
    return head


@contextmanager
def _reading(name: str) -> Iterator[None]:
    try:
        yield
    except (OSError, MemoryError, UnicodeDecodeError, pa.ArrowException) as error:
        raise InvalidInput(f"cannot read {name}: {error}") from error


@contextmanager
def _naming(name: str) -> Iterator[None]:
    try:
        yield
    except InvalidInput as error:
        raise InvalidInput(f"{name}: {error}") from error


class _Table:
    def __init__(self, name: str, file: TableFile, folder: FolderColumns) -> None:
        self.name, self.file, self.folder, self.choices = name, file, folder, file.choices
        self.is_ended = False
        self._is_literal = is_literal(file.columns)
        self.begins_with_edge_op: bool | None = None
        self.is_streamed = False
        self.unended_bytes = file.unended_bytes if isinstance(file, TextTable) else 0
        self.ended_bytes = file.ended_bytes if isinstance(file, TextTable) else 0
        columns = file.columns.names
        if "dst" in columns and "src" not in columns and "src" in folder.cells:
            raise InvalidInput("it is partitioned by src: keep that column in the file")
        if "src" not in columns and "id" not in columns:
            raise InvalidInput(
                f"it has no column src or id, among {file.their_names}. "
                "Say which is which, as in --column src=NAME --column dst=NAME"
            )
        folder.narrow_to(columns)
        if not self.choices.is_begun:
            self.choices.refuse([*file.unused, *folder.unused()])
        self._unread = file.read(range(len(file.group_rows)), beside=file.unused)
        self._has_foreign_op: bool | None = None
        self._held = pa.table({})
        self._removed = 0

    def use(self) -> ColumnUse | None:
        return self.folder.beside(self.file.use)

    def whole(self) -> InputBuffer:
        return _Table(self.name, self.file, self.folder)

    def cut_at(self, size_bytes: int) -> InputBuffer:
        with _reading(self.name), _naming(self.name):
            if not isinstance(self.file, TextTable) or size_bytes > self.file.size_bytes:
                raise InvalidInput(_NOT_GROWN)
            cut = TextTable(self.file.path, self.choices, size_bytes)
            return _Table(self.name, cut, self.folder)

    def fill(self, rows: int) -> int:
        while len(self._held) < rows and not self.is_ended:
            with _reading(self.name), _naming(self.name):
                more = next(self._unread, None)
            if more is None:
                self.is_ended = True
            else:
                held = [self._held] if len(self._held) else []
                self._held = pa.concat_tables([*held, more])
        return len(self._held)

    def peek(self, rows: int, schema: Schema) -> Batch:
        with _reading(self.name), _naming(self.name):
            require_conventions(lasting(schema.conventions), self.file.columns)
            table, unused = self._divided(rows)
            try:
                updates = updates_from_fields(table, schema, self.choices)
                if self.choices.is_begun:
                    refuse_marked_rows(updates.op, unused, self.folder.unused())
                columns = our_names(table.column_names)
                batch = check(self._typed_by_folder(updates, columns, schema), schema)
                self.folder.require_agreement(batch, schema)
            except InvalidRow as bad:
                raise InvalidRow(self._removed + bad.row, bad.reason) from bad
            if batch.features.size and of_tables(schema.conventions):
                require_served_tables(self.file.columns, schema, self._of_backup)
            return batch

    def bare(self, peeked: Batch, schema: Schema) -> Batch:
        return take(peeked, np.empty(0, np.int64), schema) if self._is_literal else peeked

    def complaint(self, update: int, reason: str) -> InvalidInput:
        return InvalidInput(f"{self.name}: {InvalidRow(self._removed + update, reason)}")

    def times(self, name: str, needed: Bools) -> Int64s:
        table, _ = self._divided(len(needed))
        table = table.rename_columns([each.strip().lower() for each in table.column_names])
        times = arrow.times(table, name, needed & (name in table.column_names)).view(np.int64)
        self.folder.require_same_times(name, times, needed)
        return times

    def tables(self, schema: Schema) -> str | None:
        has_any = of_tables(schema.conventions)
        return recorded_tables(self.file.columns, schema, self._of_backup) if has_any else None

    @cached_property
    def _of_backup(self) -> Conventions:
        """Those of the model beside it. The files of the oldest backups record no tables."""
        from graphtide.tables import backups

        parents = Path(self.name).resolve().parents
        roots = [each.parent for each in parents if each.name == "vertices"]
        return backups.conventions_of(roots[0]) if roots and self.name != _PIPE_NAME else ()

    def drop(self, rows: int) -> None:
        self._held = self._held[rows:]
        self._removed += rows

    def fraction(self) -> float | None:
        return self._removed / self.file.rows if self.file.rows else None

    def _divided(self, rows: int) -> tuple[pa.Table, pa.Table]:
        """The fields of the first rows, and the unused columns that a begun file may have."""
        held = self._held[:rows]
        own = list(range(min(len(self.file.columns), held.num_columns)))
        if self._has_foreign_op is None and len(held):
            self._has_foreign_op = self.choices.is_begun and has_foreign_op(held.select(own))
        if self._has_foreign_op:
            own.remove(self.file.columns.names.index("op"))
        others = [at for at in range(held.num_columns) if at not in own]
        return self.folder.added_to(held.select(own)), held.select(others)

    def _typed_by_folder(self, updates: Updates, columns: list[str], schema: Schema) -> Updates:
        folder = self.folder.type_folder(schema)
        if not folder or folder.column in columns:
            return updates
        named: dict[str, Any] = {folder.column: folder.type_number()}
        return dataclasses.replace(updates, **named)


class _Bytes(NamedTuple):
    head: bytes  # which has been read already
    read: Callable[[int], bytes]
    is_ready: Callable[[float], object]  # waits for so many seconds at most
    size_bytes: int  # 0 if it is not known


class _Event(Update, forbid_unknown_fields=True, gc=False):
    at: JsonTime = None


class _JsonLines:
    def __init__(self, name: str, source: _Bytes, folder: FolderColumns, is_piped: bool) -> None:
        self.name = name
        self.is_ended = False
        self.begins_with_edge_op: bool | None = None
        self._lack_op: list[bool] = []
        self.is_streamed = is_piped
        self.unended_bytes = self.ended_bytes = 0  # half an object is never valid
        self._source, self._folder, self.choices = source, folder, folder.choices
        self._read_bytes = self._held_bytes = len(source.head)
        text_tables.refuse_unreadable(source.head)
        *self._held, self._unfinished = source.head.removeprefix(codecs.BOM_UTF8).split(b"\n")
        self._removed = 0
        self._type = _Event if self.choices.has_moments else Update
        self._decoder = msgspec.json.Decoder(self._type)
        self._times: dict[str, list[Any]] = {}
        self._unused = [] if self.choices.is_begun else list(folder.unused())

    def use(self) -> ColumnUse | None:
        return None

    def tables(self, schema: Schema) -> str | None:
        return None

    def cut_at(self, size_bytes: int) -> InputBuffer:
        raise InvalidInput(f"{self.name}: {_NOT_GROWN}")

    def whole(self) -> "_JsonLines | None":
        """Another reader of all the lines, if they come at once and are few enough to hold."""
        held = 0
        while self._held_bytes <= _HELD_BYTES and self.fill(sys.maxsize) >= held + _QUICK_LINES:
            held = len(self._held)
        if not self.is_ended:
            return None
        self.is_streamed, other = False, copy.copy(self)
        other._held = self._held.copy()
        return other

    def fill(self, rows: int) -> int:
        deadline_s = time.monotonic() + FILL_S
        while len(self._held) < rows and not self.is_ended:
            left_s = deadline_s - time.monotonic()
            if left_s <= 0 or not self._source.is_ready(left_s):
                break
            self._read()
            if self._held_bytes > _HELD_BYTES:
                break
        return len(self._held)

    def peek(self, rows: int, schema: Schema) -> Batch:
        objects = [self._decode(row) for row in self._filled(rows)]
        self._lack_op = [each.op is msgspec.UNSET for each in objects]
        if objects and self.begins_with_edge_op is None:
            self.begins_with_edge_op = not self._lack_op[0] and OPS[objects[0].op] in EDGE_OPS
        with _naming(self.name):
            self._folder.fill_in(objects, schema)
        for name in ("at", "time") if self.choices.has_moments else ():
            self._times[name] = [getattr(each, name) for each in objects]
        for each in () if schema.has_times else objects:
            each.time = None
        try:
            updates = updates_from_objects(objects, schema, self.choices)
            if self.choices.is_begun:
                refuse_marked_rows(updates.op, pa.table({}), self._folder.unused())
            batch = check(updates, schema)
            self._folder.require_agreement(batch, schema)
        except InvalidRow as bad:
            raise self.complaint(bad.row, bad.reason) from bad
        return batch

    def bare(self, peeked: Batch, schema: Schema) -> Batch:
        return take(peeked, np.flatnonzero(self._lack_op), schema)

    def complaint(self, update: int, reason: str) -> InvalidInput:
        return self._complaint(self._filled(len(self._held))[update], reason)

    def drop(self, rows: int) -> None:
        self._held_bytes -= sum(map(len, self._held[:rows])) + min(rows, len(self._held))
        del self._held[:rows]
        self._removed += rows

    def fraction(self) -> float | None:
        return self._read_bytes / size_bytes if (size_bytes := self._source.size_bytes) else None

    def times(self, name: str, needed: Bools) -> Int64s:
        times = as_times(name, self._times[name], len(needed), needed)
        self._folder.require_same_times(name, times, needed)
        return times

    def _filled(self, rows: int) -> list[int]:
        return [row for row, line in enumerate(self._held[:rows]) if line.strip()]

    def _read(self) -> None:
        with _reading(self.name):
            more = self._source.read(_READ_BYTES)
        self._read_bytes += len(more)
        self._held_bytes += len(more)
        self.is_ended = not more
        if self.is_ended and self._unfinished:
            more = b"\n"
        *lines, self._unfinished = (self._unfinished + more).split(b"\n")
        self._held += lines
        if len(self._unfinished) > MAX_BATCH_BYTES:
            raise self._complaint(len(self._held), "it is longer than a batch may be")

    def _decode(self, row: int) -> Update:
        line = self._held[row]
        try:
            if not (self.choices.sources or self.choices.ignored or self._unused):
                with suppress(msgspec.ValidationError):  # the slower way says more
                    return self._decoder.decode(line)
            if self.choices.counts_rows:
                raise InvalidInput("JSON lines have no row numbers to take for ids")
            fields = msgspec.json.decode(line, type=dict[str, Any])
            self.choices = self.choices.settled_by(chosen := self.choices.chosen(list(fields)))
            return msgspec.convert(
                own_fields(fields, chosen, self.choices, self._unused), self._type
            )
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, InvalidInput) as error:
            raise self._complaint(row, f"{error}{_advice(line, str(error))}") from error

    def _complaint(self, row: int, reason: str) -> InvalidInput:
        return InvalidInput(f"{self.name}: line {self._removed + row + 1}: {reason}")


def _advice(line: bytes, error: str) -> str:
    if "unknown field `id`" in error and b'"dst"' not in line:
        return ". For a vertex, name it src and give the op set_features, or use --column id=id"
    if _NOT_FINITE.search(line):
        return ". JSON has no NaN or Infinity, and features must be finite"
    if line.strip() in (b"{", b"[") or line.lstrip().startswith(b"["):
        return ". Write each update as one object on a line of its own"
    return ""

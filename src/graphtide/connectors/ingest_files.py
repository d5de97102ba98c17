"""One `ingest` of files and pipes: what each is known by, and what is refused before it is sent."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from graphtide.connectors.copies import refuse_copy, refuse_loaded
from graphtide.connectors.files import (
    STANDARD_INPUT,
    InputBuffer,
    choices_after,
    open_input,
    scanned,
    settled_choices,
)
from graphtide.connectors.growing import Extent, doubt_about_pipe, extent_of, redirected, unended
from graphtide.connectors.ingest import Differs, Ingester, writer_name
from graphtide.connectors.listing import Listing
from graphtide.log.registry import Registry
from graphtide.metadata.loaded_files import Beginning, read_loaded
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op
from graphtide.tables.column_choices import ColumnChoices

_WITH_SET = "\0set"  # after an input's name. A row that was sent without it was not set


class Declarations(NamedTuple):
    """What the user has said of all the inputs."""

    choices: ColumnChoices
    writer: str | None = None
    is_finished: bool = False
    is_listed_once: bool = False


class FileIngest:
    """Raises `InvalidInput` at the first input that cannot be applied to its end."""

    def __init__(
        self,
        ingester: Ingester,
        declared: Declarations,
        on_progress: Callable[[InputBuffer], None],
    ) -> None:
        self._ingester, self._declared, self._on_progress = ingester, declared, on_progress
        self._schema = ingester.schema
        self._choices = declared.choices.for_schema(self._schema)
        # To set an edge twice, in either order, leaves one copy.
        self._listing = Listing(self._schema, declared.is_listed_once or ingester.sets)
        self._judged: dict[Path, Extent] = {}
        self._loaded = set[Beginning]()
        self._unresumable: dict[str, int] = {}  # rows applied, by the pipe that has no writer

    async def apply(self, paths: Sequence[Path]) -> None:
        try:
            await self._apply(paths)
        except InvalidInput as error:
            applied = [f"{rows:,} rows of {x}" for x, rows in self._unresumable.items() if rows]
            if not applied:
                raise
            raise InvalidInput(
                f"{error}\n{' and '.join(applied)} were applied. A pipe without a --writer is not "
                "resumed, so leave those rows out of the next run, or they are applied again"
            ) from error

    async def _apply(self, paths: Sequence[Path]) -> None:
        self._choices = await asyncio.to_thread(settled_choices, paths, self._schema, self._choices)
        self._loaded = await read_loaded(Registry(self._ingester.log))
        for path in filter(Path.is_file, paths):
            self._judged[path] = extent = extent_of(path, self._declared.is_finished)
            await asyncio.to_thread(
                self._listing.add_file, path, await self._choices_for(path), extent
            )
        self._listing.judge()
        last_pipe = max((at for at, path in enumerate(paths) if _is_pipe(path)), default=0)
        for at, path in enumerate(paths):
            unread = f"{paths[last_pipe]} is a pipe that is read later" * (at < last_pipe)
            await (self._apply_file if path.is_file() else self._apply_pipe)(path, unread)

    async def _apply_file(self, path: Path, unread: str) -> None:
        extent = extent_of(path, self._declared.is_finished)
        if extent != self._judged.get(path):
            unread = f"{path} has changed since it was judged"
        if extent.leaves_a_line and not extent.size_bytes:
            raise InvalidInput(unended(path, extent.doubt))
        writer, choices = self._declared.writer, await self._choices_for(path)
        is_harmless = self._ingester.sets and await asyncio.to_thread(
            _can_be_set_again, path, choices, extent, self._schema
        )
        with open_input(path, choices, extent.size_bytes) as source:
            name = await self._name_for(source, _input_name(path, writer), is_harmless)
            is_meant = writer is not None or is_harmless  # even if it is a copy
            if not (is_meant or await self._has_begun(name)):
                await refuse_loaded(source, self._loaded, self._schema)
            await refuse_copy(self._ingester, path, name, choices, is_meant, extent.size_bytes)
            await self._send(source, name, unread, extent.doubt * extent.leaves_a_line)

    async def _apply_pipe(self, path: Path, unread: str) -> None:
        """Nothing tells one pipe without a writer's name from another, so it is never resumed."""
        writer, name = self._declared.writer, None
        with open_input(path, await self._choices_for(path)) as source:
            doubt = doubt_about_pipe(path, self._declared.is_finished)
            if left := doubt * bool(source.unended_bytes):
                if writer is None or not source.ended_bytes:
                    raise InvalidInput(f"no line was applied: {unended(source.name, left)}")
                source = source.cut_at(source.ended_bytes)
            await self._judge_pipe(source)
            if source.is_streamed:
                unread = f"{source.name} is sent as it comes"
            elif left or (doubt and redirected(path)):
                unread = f"{source.name} may not be whole, since {doubt}"
            if writer is not None:
                name = await self._name_for(source, _input_name(path, writer), is_harmless=False)
            elif not self._ingester.sets:
                await refuse_loaded(source, self._loaded, self._schema)
            await self._send(source, name, unread, left)
            self._choices = choices_after(source)

    async def _choices_for(self, path: Path) -> ColumnChoices:
        """An input that was begun needs no word on its columns, since it went without one."""
        writer = self._declared.writer
        name = _input_name(path, writer) + _WITH_SET * self._ingester.sets
        can_resume = writer is not None or await asyncio.to_thread(path.is_file)
        return self._choices._replace(is_begun=can_resume and await self._has_begun(name))

    async def _judge_pipe(self, source: InputBuffer) -> None:
        try:
            await asyncio.to_thread(self._listing.add_pipe, source)
            self._listing.judge()
        except InvalidInput as error:
            if not self._ingester.tally.rows:
                raise
            raise InvalidInput(f"{error}. The inputs before {source.name} were applied") from error

    async def _name_for(self, source: InputBuffer, plain: str, is_harmless: bool) -> str:
        """With `--set` an input begins again from its first row, if that `is_harmless`."""
        is_set = await self._has_begun(plain + _WITH_SET)
        if not self._ingester.sets:
            if is_set:
                raise InvalidInput(f"{source.name} was begun with --set: give it again to go on")
            return plain
        if not (is_set or is_harmless) and await self._has_begun(plain):
            raise InvalidInput(
                f"{source.name} was begun without --set: leave it out to go on. To apply all its "
                "rows again with --set, its removals too, give a new --writer"
            )
        return plain + _WITH_SET

    async def _has_begun(self, name: str) -> bool:
        return await self._ingester.has_begun(writer_name(name))

    async def _send(self, source: InputBuffer, name: str | None, unread: str, left: str) -> None:
        """Given why some rows of the command are `unread`, and why a last line is `left`."""
        objection_to = partial(self._listing.objection_to, source, unread)
        before = self._ingester.tally.rows
        try:
            await self._ingester.ingest(
                source, name, lambda: self._on_progress(source), objection_to
            )
        except Differs as error:
            if left:  # an earlier run may have applied that line
                raise InvalidInput(f"nothing was added: {unended(source.name, left)}") from error
            raise
        finally:
            if name is None:
                self._unresumable[source.name] = self._ingester.tally.rows - before
        if left:
            raise InvalidInput(f"all lines but one were applied: {unended(source.name, left)}")


def _input_name(path: Path, writer: str | None) -> str:
    return str(path.resolve()) if writer is None else f"{writer}\0{path}"


def _is_pipe(path: Path) -> bool:
    return path == STANDARD_INPUT or path.is_fifo() or path.is_char_device() or path.is_socket()


def _can_be_set_again(path: Path, choices: ColumnChoices, extent: Extent, schema: Schema) -> bool:
    """With `--set`, only the removal of one copy does more when it is repeated."""
    with open_input(path, choices, extent.size_bytes) as source:
        return not any(Op.REMOVE_EDGE in batch.op for batch in scanned(source, schema))

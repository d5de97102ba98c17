"""Noticing that a file is a moved or copied one, whose rows have been ingested under another path.

Beside its writer, a file has an *alias*: a second name, made from a sample of its first updates,
whose bookmark is the name of that writer. An alias only says where to look. It is the writer's own
bookmark that shows whether a file begins with the rows that were applied.

Several files may have one sample. The newest has its alias, and each has a link to the one before
it: another alias, made from that one and its own writer.

Files may share all their vertices, and differ in edges that no trail reaches. So a file whose first
edge comes late has another alias, made from that edge.

Earlier releases sampled more updates, or a file's bytes. Their aliases are still looked for.
"""

import asyncio
import re
from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash

from graphtide.connectors.files import InputBuffer, open_input, scanned
from graphtide.connectors.ingest import Ingester, writer_name
from graphtide.log.connection import Log
from graphtide.log.named_writers import ALIAS_PREFIX, link_from, move_bookmark, read_bookmark
from graphtide.metadata.loaded_files import MOST_ROWS, Beginning
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch, Op, pack, slices_at, take
from graphtide.tables.column_choices import NO_CHOICES, ColumnChoices
from graphtide.tables.parquet import MAGIC
from graphtide.tables.text_tables import open_bytes

_SAMPLE_ROWS = 2
_OLD_SAMPLE_ROWS = 16  # in 0.6.0 and 0.7.0
_SAMPLE_BYTES = 4096
_END_OF_A_ROW = re.compile(rb"[}\n]")


class _Edge(NamedTuple):
    row: int  # among the file's updates, from 0
    packed: bytes


async def refuse_copy(
    ingester: Ingester,
    path: Path,
    name: str,
    choices: ColumnChoices = NO_CHOICES,
    is_meant: bool = False,
    size_bytes: int | None = None,
) -> None:
    """Raise `InvalidInput` if it is one, unless that `is_meant`. Its own copies will be noticed.

    A copy is not simply passed over, since the same updates may be meant to be applied again.
    """
    opened = partial(open_input, path, choices, size_bytes)
    with opened() as source:
        samples = await asyncio.to_thread(_samples, path, source, ingester.schema)
    if not samples:  # files without updates are all alike
        return
    log, writer = ingester.log, writer_name(name)
    alike = await _owners_of_any(log, samples[1:])  # in more than one update
    known = alike | await _owners(log, samples[0])
    with opened() as source:
        edge = await asyncio.to_thread(_first_edge, source, ingester.schema)
    late = samples[0] + edge.packed if edge and edge.row >= MOST_ROWS else b""
    with_that_edge = await _owners(log, late) if late else alike
    if not is_meant and not await ingester.has_begun(writer):
        earlier = await _owners_of_any(log, _samples_of_bytes(path))
        if others := (known | earlier) - {writer}:
            with opened() as source:
                await _require_other_rows(ingester, source, others)
        if edge and (others := (alike & with_that_edge) - {writer}):
            with opened() as source:
                await _refuse_earlier_copy(ingester, source, others)
    if writer not in known:  # or each growth takes a name
        await ingester.take_name(writer)  # or the alias may be dropped, as that of one that is gone
        await _take_alias(log, samples[:_SAMPLE_ROWS][-1], writer)
    if late and writer not in with_that_edge:
        await _take_alias(log, late, writer)


async def refuse_loaded(source: InputBuffer, loaded: Collection[Beginning], schema: Schema) -> None:
    """Raise `InvalidInput` if the input begins with the rows of a file that `--graph` loaded."""
    if not (batch := await asyncio.to_thread(_first_updates, source, MOST_ROWS, schema)):
        return
    held = len(batch.op)
    for rows in {each.rows for each in loaded if 1 < each.rows < held or each.rows == held}:
        if Beginning.of(batch, schema, rows) in loaded:
            raise InvalidInput(
                f"{source.name} begins with the same {rows:,} edges as a file of the graph "
                "that this cluster was loaded from. To add them again, ingest it by itself "
                "with a --writer. To leave one copy of each, give --set"
            )


def _first_updates(source: InputBuffer, most: int, schema: Schema) -> Batch | None:
    """Fewer if one of them is bad, which is reported in its turn."""
    while (held := source.fill(most)) < most and not (source.is_ended or source.is_streamed):
        pass
    rows = min(held, most)
    while rows:
        with suppress(InvalidInput):
            return source.peek(rows, schema)
        rows //= 2
    return None


def _samples(path: Path, source: InputBuffer, schema: Schema) -> list[bytes]:
    """All that it may have had as it grew, in that order."""
    if not (batch := _first_updates(source, MOST_ROWS, schema)):
        return []
    with open_bytes(path) as file:
        text: bytes = file.read(_SAMPLE_BYTES)
    # Today's table of vertices often begins with all of yesterday's, and Parquet never grows.
    if text.startswith(MAGIC) and _has_only_vertices(source, batch, schema):
        return _samples_of_bytes(path)
    ends = range(1, min(len(batch.op), _OLD_SAMPLE_ROWS) + 1)
    samples = [pack(*slices_at(batch, schema, [end])) for end in ends]
    # Other files may begin with the same update, so a file of only one is known by its text.
    return samples if len(samples) != 1 else [*samples, text.removesuffix(b"\n") + b"\n"]


def _has_only_vertices(source: InputBuffer, first: Batch, schema: Schema) -> bool:
    batches = chain([first], _possible_edges(source, schema))
    return all((each.op == Op.SET_FEATURES).all() for each in batches)


def _first_edge(source: InputBuffer, schema: Schema) -> _Edge | None:
    first = _first_updates(source, MOST_ROWS, schema)  # even if a bad row follows
    row = 0
    for batch in [first] if first and Op.ADD_EDGE in first.op else _possible_edges(source, schema):
        if len(places := np.flatnonzero(batch.op == Op.ADD_EDGE)):
            return _Edge(row + int(places[0]), pack(take(batch, places[:1], schema)))
        row += len(batch.op)
    return None


def _possible_edges(source: InputBuffer, schema: Schema) -> Iterator[Batch]:
    """Without a column dst, all the rows that follow some vertices are of vertices too."""
    if (use := source.use()) is None or "dst" in use.sources:
        yield from scanned(source, schema)


def _samples_of_bytes(path: Path) -> list[bytes]:
    """It may have been compressed since. Parquet files often begin alike, and differ at the end."""
    with path.open("rb") as file, open_bytes(path) as unpacked:
        sample, text = file.read(_SAMPLE_BYTES), unpacked.read(_SAMPLE_BYTES)
        if sample.startswith(MAGIC):
            file.seek(max(0, path.stat().st_size - _SAMPLE_BYTES))
            return [sample + file.read(_SAMPLE_BYTES)]
    return [*{sample, text}, *(text[: end.end()] for end in _END_OF_A_ROW.finditer(text[:-1]))]


async def _owners_of_any(log: Log, samples: list[bytes]) -> set[str]:
    return set[str]().union(*await asyncio.gather(*(_owners(log, each) for each in samples)))


async def _owners(log: Log, sample: bytes) -> set[str]:
    """The writers of all the files that have had this sample.

    A link goes if its writer is forgotten meanwhile. The next walk then takes another way.
    """
    owners = set[str]()
    while (found := await _walk(log, sample)) != owners:
        owners = found
    return owners


async def _walk(log: Log, sample: bytes) -> set[str]:
    owners, alias = set[str](), _alias(sample)
    while owner := (await read_bookmark(log, alias)).decode(errors="replace"):
        if owner in owners:
            break
        owners.add(owner)
        alias = link_from(owner, alias)
    return owners


async def _take_alias(log: Log, sample: bytes, writer: str) -> None:
    """The link comes first, so that a crash hides no file."""
    alias, own = _alias(sample), writer.encode()
    link, last = link_from(writer, alias), await read_bookmark(log, alias)
    while last != own:
        if last:
            await move_bookmark(log, link, await read_bookmark(log, link), last)
        last = await move_bookmark(log, alias, last, own)


def _alias(sample: bytes) -> str:
    return ALIAS_PREFIX + xxhash.xxh3_128_hexdigest(sample)


async def _refuse_earlier_copy(ingester: Ingester, source: InputBuffer, alike: set[str]) -> None:
    """Its rows after the last length that a trail covers cannot be shown to differ."""
    if await ingester.may_begin_any(source, alike):
        raise InvalidInput(
            f"{source.name} begins as a longer file does that was ingested, and may be an earlier "
            "copy of it. To apply it all the same, ingest it by itself with a new --writer"
        )


async def _require_other_rows(ingester: Ingester, source: InputBuffer, originals: set[str]) -> None:
    if rows := await ingester.rows_in_common(source, originals):
        raise InvalidInput(
            f"{source.name} begins with the {rows:,} rows that were ingested from another path, or "
            "with a --writer. To go on after them, give the same as then. To apply them again, "
            "ingest it by itself with a new --writer"
        )

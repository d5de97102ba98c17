"""Noticing that a file is a moved or copied one, whose rows have been ingested under another path.

Beside its writer, a file has an *alias*: a second name, made from a sample of its bytes, whose
bookmark is the name of that writer. An alias only says where to look. It is the writer's own
bookmark that shows whether a file begins with the rows that were applied.

Several files may have one sample. The newest has its alias, and each has a link to the one before
it: another alias, made from that one and its own writer.
"""

import asyncio
import re
from pathlib import Path

import xxhash

from graphtide.connectors.files import open_input
from graphtide.connectors.ingest import Ingester, writer_name
from graphtide.log.connection import Log
from graphtide.log.named_writers import ALIAS_PREFIX, link_from, move_bookmark, read_bookmark
from graphtide.protocol.column_choices import NO_CHOICES, ColumnChoices
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.parquet import MAGIC

_SAMPLE_BYTES = 4096
_END_OF_A_ROW = re.compile(rb"[}\n]")


async def refuse_copy(
    ingester: Ingester, path: Path, name: str, choices: ColumnChoices = NO_CHOICES
) -> None:
    """Raise `InvalidInput` if it is one. Otherwise see to it that its own copies are noticed.

    A copy is not simply passed over, since the same updates may be meant to be applied again.
    """
    sample, writer = _sample(path), writer_name(name)
    is_new = not await ingester.has_begun(writer)
    if not sample.strip():  # files without updates are all alike
        return
    is_small = len(sample) < _SAMPLE_BYTES
    samples = [sample, *(_beginnings(sample) if is_new or is_small else ())]
    owners = await asyncio.gather(*(_owners(ingester.log, each) for each in samples))
    known = set[str]().union(*owners)
    if is_new and (others := known - {writer}):
        await _require_other_rows(ingester, path, choices, others)
    if writer not in known:  # or each growth takes a name
        await ingester.take_name(writer)  # or the alias may be dropped, as that of one that is gone
        await _take_alias(ingester.log, sample, writer)


def _beginnings(sample: bytes) -> list[bytes]:
    """A file that was smaller than a sample got its alias from the lines that it had then."""
    if sample.startswith(MAGIC):
        return []
    return [sample[: end.end()] for end in _END_OF_A_ROW.finditer(sample[:-1])]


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


async def _require_other_rows(
    ingester: Ingester, path: Path, choices: ColumnChoices, originals: set[str]
) -> None:
    with open_input(path, choices) as source:
        if rows := await ingester.rows_in_common(source, originals):
            raise InvalidInput(
                f"{path} begins with the {rows:,} rows that were ingested from another path. "
                "To go on after them, put it back there. To apply them again, give a --writer"
            )


def _sample(path: Path) -> bytes:
    """Text may grow. Parquet files often begin alike, and differ in their footers."""
    with path.open("rb") as file:
        sample = file.read(_SAMPLE_BYTES)
        if sample.startswith(MAGIC):
            file.seek(max(0, path.stat().st_size - _SAMPLE_BYTES))
            sample += file.read(_SAMPLE_BYTES)
    return sample

"""Noticing that a file is a moved or copied one, whose rows have been ingested under another path.

Beside its writer, a file has an *alias*: a second name, made from a sample of its bytes, whose
bookmark is the name of that writer. An alias only says where to look. It is the writer's own
bookmark that shows whether a file begins with the rows that were applied.
"""

import asyncio
import re
from pathlib import Path

import xxhash

from graphtide.connectors.files import open_input
from graphtide.connectors.ingest import Ingester, writer_name
from graphtide.log.named_writers import ALIAS_PREFIX, move_bookmark, read_bookmark
from graphtide.log.nats.connection import Log
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.parquet import MAGIC

_SAMPLE_BYTES = 4096
_END_OF_A_ROW = re.compile(rb"[}\n]")


async def refuse_copy(ingester: Ingester, path: Path, name: str) -> None:
    """Raise `InvalidInput` if it is one. Otherwise see to it that its own copies are noticed.

    A copy is not simply passed over, since the same updates may be meant to be applied again.
    """
    sample, writer = _sample(path), writer_name(name)
    is_new = not await ingester.has_begun(writer)
    if not sample.strip():  # files without updates are all alike
        return
    is_small = len(sample) < _SAMPLE_BYTES
    earlier = await _writers_of_beginnings(ingester.log, sample) if is_new or is_small else set()
    if is_new:
        for other in sorted(earlier - {writer}):
            await _require_other_rows(ingester, path, other)
    if writer in earlier:  # or each growth takes a name
        return
    alias = _alias(sample)
    original = await read_bookmark(ingester.log, alias)
    while original != writer.encode():
        if is_new and original:
            await _require_other_rows(ingester, path, original.decode(errors="replace"))
        original = await move_bookmark(ingester.log, alias, original, writer.encode())


async def _writers_of_beginnings(log: Log, sample: bytes) -> set[str]:
    """A file that was smaller than a sample got its alias from the lines that it had then."""
    if sample.startswith(MAGIC):
        return set()
    aliases = (_alias(sample[: end.end()]) for end in _END_OF_A_ROW.finditer(sample[:-1]))
    writers = await asyncio.gather(*(read_bookmark(log, alias) for alias in aliases))
    return {writer.decode(errors="replace") for writer in writers if writer}


def _alias(sample: bytes) -> str:
    return ALIAS_PREFIX + xxhash.xxh3_128_hexdigest(sample)


async def _require_other_rows(ingester: Ingester, path: Path, original: str) -> None:
    with open_input(path) as source:
        if rows := await ingester.rows_in_common(source, original):
            raise InvalidInput(
                f"{path} begins with the {rows:,} rows that were ingested from another path. "
                "To go on after them, put it back there. To apply them again, give a --writer"
            )


def _sample(path: Path) -> bytes:
    """JSON lines may grow. Parquet files often begin alike, and differ in their footers."""
    with path.open("rb") as file:
        sample = file.read(_SAMPLE_BYTES)
        if sample.startswith(MAGIC):
            file.seek(max(0, path.stat().st_size - _SAMPLE_BYTES))
            sample += file.read(_SAMPLE_BYTES)
    return sample

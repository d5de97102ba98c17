"""Finding a file that a graph's folder has twice, however each is compressed."""

import filecmp
from collections.abc import Generator, Iterable
from contextlib import closing, suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from graphtide.protocol.errors import InvalidInput
from graphtide.tables.parquet import open_parquet, read_rows
from graphtide.tables.text_tables import open_bytes

_BLOCK_BYTES = 1 << 16
_FIRST_ROWS = 10  # which Arrow prints in full
_UNREADABLE = (InvalidInput, pa.ArrowException, OSError, MemoryError)  # reported in its turn


def find_copy(paths: Iterable[Path]) -> tuple[Path, Path] | None:
    """Two with the same text, or the same rows of Parquet. Unused columns count too."""
    by_start: dict[int | None, list[Path]] = {}
    for path in paths:
        alike = by_start.setdefault(_start_of(path), [])
        for other in alike:
            if filecmp.cmp(other, path, shallow=False) or _have_same_content(other, path):
                return other, path
        alike.append(path)
    return None


def _start_of(path: Path) -> int | None:
    with suppress(*_UNREADABLE), closing(_blocks(path)) as blocks:
        first = next(blocks, b"")
        shown = first if isinstance(first, bytes) else str(first[:_FIRST_ROWS]).encode()
        return xxhash.xxh3_64_intdigest(shown)
    return None


def _have_same_content(first: Path, second: Path) -> bool:
    with suppress(*_UNREADABLE), closing(_blocks(first)) as left, closing(_blocks(second)) as right:
        ours, theirs = next(left, b""), next(right, b"")
        while (size := min(len(ours), len(theirs))) and _are_equal(ours[:size], theirs[:size]):
            ours, theirs = ours[size:] or next(left, b""), theirs[size:] or next(right, b"")
        return not (ours or theirs)
    return False


def _are_equal(first: bytes | pa.RecordBatch, second: bytes | pa.RecordBatch) -> bool:
    """To Arrow a NaN differs from itself, at any depth. Written out, the two are the same."""
    if isinstance(first, bytes) or isinstance(second, bytes) or first.schema != second.schema:
        return bool(first == second)
    columns = zip(first.columns, second.columns, strict=True)
    return all(a == b or _written(a) == _written(b) for a, b in columns)


def _written(column: pa.Array) -> pa.Buffer:
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({"cells": column}), sink, compression="none")
    return sink.getvalue()


def _blocks(path: Path) -> Generator[bytes | pa.RecordBatch, None, None]:
    if path.suffix != ".parquet":
        with open_bytes(path) as text:
            yield from iter(lambda: text.read(_BLOCK_BYTES), b"")
        return
    with pa.OSFile(str(path)) as file:
        parquet = open_parquet(file)
        columns, groups = parquet.schema_arrow, range(parquet.num_row_groups)
        for rows in filter(len, read_rows(parquet, columns.names, groups)):
            yield rows.cast(columns)  # or its text may be coded in one file and not in the other

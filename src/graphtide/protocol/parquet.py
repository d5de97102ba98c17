"""Reading a Parquet file: with its pages' checksums, whole, and a bounded amount at a time."""

import re
from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.parquet as pq

from graphtide.protocol.errors import InvalidInput

MAGIC = b"PAR1"
MAX_READ_BYTES = 64_000_000  # decoded at once, as far as the footer tells

_BUFFER_BYTES = 1 << 20
_MAX_READ_ROWS = 1 << 16
_VALUE_BYTES = 8
# The end of one file's footer, the footer's length, and the start of the next file.
_JOINT = re.compile(rb"\0...[\0-\3]" + MAGIC + MAGIC, re.DOTALL)
_JOINT_BYTES = 13


def open_parquet(file: pa.NativeFile) -> pq.ParquetFile:
    """Raises `InvalidInput`, and PyArrow's own errors."""
    parquet = pq.ParquetFile(
        file, buffer_size=_BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
    )
    _refuse_joined(file, parquet.metadata)
    return parquet


def read_rows(
    parquet: pq.ParquetFile, columns: list[str], row_groups: Sequence[int]
) -> Iterator[pa.RecordBatch]:
    """Raises as `open_parquet` does."""
    groups = [parquet.metadata.row_group(number) for number in row_groups]
    row_bytes = max((_row_bytes(group, columns) for group in groups if group.num_rows), default=0)
    if row_bytes > MAX_READ_BYTES:
        raise InvalidInput(f"one of its rows would take more than {MAX_READ_BYTES:,} bytes")
    rows = min(_MAX_READ_ROWS, MAX_READ_BYTES // max(1, row_bytes))
    due = sum(group.num_rows for group in groups)
    for batch in parquet.iter_batches(rows, row_groups, columns, use_threads=False):
        due -= len(batch)
        yield batch
    if due:  # the footer has no checksum
        raise InvalidInput("it is damaged: its footer and its pages differ in the number of rows")


def _row_bytes(group: pq.RowGroupMetaData, columns: list[str]) -> int:
    chunks = [each for each in _chunks(group) if each.path_in_schema.split(".")[0] in columns]
    total = sum(_VALUE_BYTES * each.num_values + each.total_uncompressed_size for each in chunks)
    return int(total // group.num_rows)


def _chunks(group: pq.RowGroupMetaData) -> Iterator[pq.ColumnChunkMetaData]:
    return map(group.column, range(group.num_columns))


def _refuse_joined(file: pa.NativeFile, metadata: pq.FileMetaData) -> None:
    """Of files that `cat` has joined, the last one's footer would be read with the first's pages.

    What precedes the last is no longer than what its footer leaves unexplained, which is little in
    a single file. So only that much is searched.
    """
    last = (
        _chunks(metadata.row_group(metadata.num_row_groups - 1)) if metadata.num_row_groups else ()
    )
    starts = ((each.dictionary_page_offset or each.data_page_offset, each) for each in last)
    pages_end = max((start + each.total_compressed_size for start, each in starts), default=0)
    unexplained = file.size() - metadata.serialized_size - max(0, pages_end)
    for start in range(0, unexplained, _BUFFER_BYTES):
        length = min(_BUFFER_BYTES + _JOINT_BYTES, unexplained - start)
        if _JOINT.search(file.read_at(length, start)):
            raise InvalidInput("it is several Parquet files joined together: give each by itself")

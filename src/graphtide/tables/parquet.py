"""Reading a Parquet file: with its pages' checksums, whole, and a bounded amount at a time."""

import re
import resource
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from graphtide.protocol.errors import InvalidInput

MAGIC = b"PAR1"
MAX_READ_BYTES = 64_000_000  # decoded at once, as far as the footer and the dictionaries tell
MAX_GROWTH_BYTES = 4 << 30  # of a process, while it reads

_BUFFER_BYTES = 1 << 20
_MAX_READ_ROWS = 1 << 16
_VALUE_BYTES = 8
_MAX_CODED_BYTES = 2  # of a row, on average, in a column of so few values that it is read as codes
_HEADER_BYTES = 1024  # of a column in a row group, beside its rows
# The end of one file's footer, the footer's length, and the start of the next file.
_JOINT = re.compile(rb"\0...[\0-\3]" + MAGIC + MAGIC, re.DOTALL)
_JOINT_BYTES = 13

_capping = threading.Lock()


class ParquetFile(pq.ParquetFile):  # type: ignore[misc]
    """One that checks its pages, and can be opened again to keep its dictionaries as they are."""

    def __init__(self, file: pa.NativeFile, **options: object) -> None:
        super().__init__(
            file,
            buffer_size=_BUFFER_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
            coerce_int96_timestamp_unit="us",  # Spark's. As nanoseconds, they wrap around in 2262
            **options,
        )
        self._file = file

    def with_dictionaries(self, paths: list[str]) -> "ParquetFile":
        return ParquetFile(self._file, metadata=self.metadata, read_dictionary=paths)

    def longest_bytes(self, row_group: int, path: str) -> int:
        """Of a column of strings. No value that is taken from its dictionary can be longer."""
        coded = self.with_dictionaries([path])
        first = next(coded.iter_batches(1, [row_group], [path], use_threads=False), None)
        if first is None:
            return 0
        if not pa.types.is_dictionary(first[0].type):  # it is nested, so count the whole of it
            return int(first.nbytes)
        return int(pc.max(pc.binary_length(first[0].dictionary)).as_py() or 0)


def open_parquet(file: pa.NativeFile) -> ParquetFile:
    """Raises `InvalidInput`, and PyArrow's own errors."""
    parquet = ParquetFile(file)
    _refuse_joined(file, parquet.metadata)
    return parquet


@contextmanager
def capped_growth(size_bytes: int = MAX_GROWTH_BYTES) -> Iterator[None]:
    """Cap the whole process, unless a thread has. A page may stand for far more than it shows."""
    with ExitStack() as stack:
        if sys.platform == "linux" and _capping.acquire(blocking=False):
            stack.callback(_capping.release)
            limits = resource.getrlimit(resource.RLIMIT_AS)
            most_bytes = psutil.Process().memory_info().vms + size_bytes
            if not 0 <= limits[0] < most_bytes:
                resource.setrlimit(resource.RLIMIT_AS, (most_bytes, limits[1]))
                stack.callback(resource.setrlimit, resource.RLIMIT_AS, limits)
        yield


def read_rows(
    parquet: ParquetFile, columns: list[str], row_groups: Sequence[int]
) -> Iterator[pa.RecordBatch]:
    """Raises as `open_parquet` does."""
    groups = [parquet.metadata.row_group(number) for number in row_groups]
    row_bytes = max((_row_bytes(parquet, number, columns) for number in row_groups), default=0)
    if row_bytes > MAX_READ_BYTES:
        raise InvalidInput(f"one of its rows would take more than {MAX_READ_BYTES:,} bytes")
    rows = min(_MAX_READ_ROWS, MAX_READ_BYTES // max(1, row_bytes))
    due = sum(group.num_rows for group in groups)
    few = _text_within(parquet, _MAX_CODED_BYTES, row_groups)
    flat = set(columns) & set(parquet.schema_arrow.names)  # Arrow cannot do it within a struct
    coded = parquet.with_dictionaries([name for name in flat if all(few.get(name, [False]))])
    for batch in coded.iter_batches(rows, row_groups, columns, use_threads=False):
        due -= len(batch)
        yield batch
    if due:  # the footer has no checksum
        raise InvalidInput("it is damaged: its footer and its pages differ in the number of rows")


def _text_within(
    parquet: ParquetFile, row_bytes: int, row_groups: Sequence[int]
) -> dict[str, list[bool]]:
    """For each column of strings and each row group, whether it is stored in so little room."""
    found: dict[str, list[bool]] = {}
    for group in map(parquet.metadata.row_group, row_groups):
        for chunk in (each for each in _chunks(group) if each.physical_type == "BYTE_ARRAY"):
            is_within = chunk.total_uncompressed_size <= _HEADER_BYTES + row_bytes * group.num_rows
            found.setdefault(chunk.path_in_schema, []).append(is_within)
    return found


def _row_bytes(parquet: ParquetFile, number: int, columns: list[str]) -> int:
    """On average, in that row group."""
    group, total = parquet.metadata.row_group(number), 0
    for chunk in _chunks(group) if group.num_rows else ():
        if (path := chunk.path_in_schema) in columns or path.split(".")[0] in columns:
            total += _VALUE_BYTES * chunk.num_values + chunk.total_uncompressed_size
            if chunk.physical_type == "BYTE_ARRAY" and chunk.has_dictionary_page:
                total += chunk.num_values * parquet.longest_bytes(number, path)
    return int(total // max(1, group.num_rows))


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

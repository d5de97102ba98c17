"""The file of queries, and the copy of it that has their embeddings.

It is read twice, a part at a time: first for its ids and times, and at the end for all its columns.
"""

import io
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphtide.connectors.files import is_json
from graphtide.graph.naming import Naming
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.columns import refuse_rows
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.protocol.times import NO_TIME, time_text
from graphtide.protocol.type_names import embedding_width
from graphtide.protocol.updates import Op, Updates, check
from graphtide.tables import arrow, text_tables
from graphtide.tables.column_choices import NO_CHOICES, our_names
from graphtide.tables.frames import index_ranges, refuse_ranges
from graphtide.tables.parquet import MAGIC, open_parquet

EMBEDDING = "embedding"
OUTPUT_KEY = b"graphtide.replay"  # in the footer, and not in the schema, which tools copy

_ROWS_AT_ONCE = 1 << 16
_NO_QUERIES = pa.schema({"id": pa.string(), "time": pa.string()})


class Queries(NamedTuple):
    """In the order of the file."""

    ids: Int64s  # the engine's
    times: Int64s


def read_queries(path: Path, naming: Naming, earliest: int) -> Queries:
    """Raises `InvalidInput`, also for a time before the `earliest`."""
    parts, count = list[Queries](), 0
    with _naming(path):
        for table in _tables(path, naming.table.schema):
            try:
                parts.append(_checked(table, naming, earliest))
            except InvalidRow as bad:
                raise InvalidRow(count + bad.row, bad.reason) from None
            count += len(table)
    return Queries._make(map(np.concatenate, zip(*parts, strict=True)))


def widths_of(ids: Int64s, schema: Schema, widest: int) -> dict[int, int]:
    """Those of the embeddings, by type. Raises `InvalidInput` for a type that has none."""
    if not (schema.is_typed and len(ids)):
        return {0: widest}
    types = np.flatnonzero(np.bincount(ids >> TYPE_SHIFT)).tolist()
    return {each: embedding_width(each, schema.type_widths, schema) for each in types}


def write_answers(
    path: Path, queries: Queries, embeddings: Float32s, schema: Schema, target: Path
) -> None:
    """Text stays text, but for integer ids and the times."""
    widths, first = widths_of(queries.ids, schema, embeddings.shape[1]), 0
    writer = None
    for table in _tables(path, schema):
        rows = slice(first, first := first + len(table))
        ids, names = queries.ids[rows], _our_names(table)
        own: dict[str, Any] = {"time": queries.times[rows].view("datetime64[ms]")}
        if not schema.text_types:
            own["id"] = ids & MAX_TYPED_ID if schema.is_typed else ids
        for name, column in own.items():
            if pa.types.is_string(table.field(at := names.index(name)).type):
                table = table.set_column(at, table.column_names[at], pa.array(column))
        table = table.append_column(EMBEDDING, _lists(embeddings[rows], ids, widths))
        writer = writer or pq.ParquetWriter(target, table.schema, use_dictionary=names)
        writer.write_table(table)
    assert writer is not None
    writer.add_key_value_metadata({OUTPUT_KEY: b"output"})
    writer.close()


def _lists(rows: Float32s, ids: Int64s, widths: dict[int, int]) -> pa.Array:
    """Of a fixed size, unless the queries' types differ in width."""
    if len(set(widths.values())) == 1:
        return arrow.embedding_column(rows[:, : max(widths.values())])
    each = np.array([widths.get(number, 0) for number in range(max(widths) + 1)])[ids >> TYPE_SHIFT]
    values = rows[np.arange(rows.shape[1]) < each[:, np.newaxis]]
    return pa.ListArray.from_arrays(np.append(0, each.cumsum()).astype(np.int32), values)


def _checked(table: pa.Table, naming: Naming, earliest: int) -> Queries:
    names, schema = _our_names(table), naming.table.schema
    if EMBEDDING in names:
        raise InvalidInput(f"it has a column {EMBEDDING} already: rename or drop it")
    if not {"id", "time"}.issubset(names):
        raise InvalidInput(f"queries need the columns id and time, and it has {table.column_names}")
    table, every_row = table.rename_columns(names), np.ones(len(table), np.bool_)
    vertices = table.select([name for name in ("id", "type") if name in names])
    vertices = vertices.append_column(
        "op", pa.repeat(pa.scalar(Op.REMOVE_VERTEX.value), len(table))
    )
    named: Updates = arrow.updates_from_fields(vertices, schema)  # of a kind that has only an id
    times = arrow.times(table, "time", every_row).view(np.int64)
    refuse_rows(times == NO_TIME, "time is null")
    refuse_rows(
        times < earliest,
        f"it is before {time_text(earliest)}, at which the clock starts. Edges that are "
        "later than a query must be given as events",
    )
    return Queries(naming.resolved(check(named, schema)).src, times)


def _our_names(table: pa.Table) -> list[str]:
    return our_names(table.column_names)


def _tables(path: Path, schema: Schema) -> Iterator[pa.Table]:
    """With all the file's columns. There is at least one, which may be empty."""
    with text_tables.open_bytes(path) as file:
        head = file.read(len(MAGIC))
    if head == MAGIC:
        yield from _parquet_tables(path)
    elif is_json(head, path):
        # A column may be null or whole in the first rows, so its type is settled by all of them.
        parts = [pa.schema(pa.array(rows).type) for rows in _json_rows(path, schema)]
        columns = pa.unify_schemas(parts or [_NO_QUERIES], promote_options="permissive")
        for rows in _json_rows(path, schema) if parts else [[]]:
            yield pa.Table.from_pylist(rows, columns)
    else:
        opener = partial(text_tables.open_bytes, path)
        layout = text_tables.read_layout(opener, NO_CHOICES.for_schema(schema))
        ids = [name for name in layout.names if name.strip().lower() == "id"]
        text_tables.refuse_stray_quotes(opener, layout, ids)
        yield (empty := pa.schema((name, pa.string()) for name in layout.names).empty_table())
        for table in text_tables.read_text(opener, layout, layout.names, ids):
            yield table.cast(empty.schema)


def _json_rows(path: Path, schema: Schema) -> Iterator[list[dict[str, Any]]]:
    """Arrow's own reader would make a timestamp of any text that looks like one."""
    decode = msgspec.json.Decoder(dict[str, Any]).decode
    with io.TextIOWrapper(text_tables.open_bytes(path), "utf-8-sig") as lines:
        while rows := [*map(decode, islice(filter(str.strip, lines), _ROWS_AT_ONCE))]:
            for row in rows if len(schema.text_types) < len(schema.type_names) else ():
                if isinstance(row.get("id"), int):  # others may be strings
                    row["id"] = str(row["id"])
            yield rows


def _parquet_tables(path: Path) -> Iterator[pa.Table]:
    with pa.OSFile(str(path)) as file:
        parquet = open_parquet(file)
        noted = index_ranges(parquet.schema_arrow, parquet.metadata.num_rows)
        refuse_ranges([name for name in noted if name.strip().lower() in ("id", "type")])
        tables = map(pa.table, parquet.iter_batches(_ROWS_AT_ONCE, use_threads=False))
        yield from tables if parquet.metadata.num_rows else [parquet.schema_arrow.empty_table()]


@contextmanager
def _naming(path: Path) -> Iterator[None]:
    try:
        yield
    except InvalidInput as error:
        raise InvalidInput(f"{path}: {error}") from error
    except (OSError, OverflowError, UnicodeError, msgspec.DecodeError, pa.ArrowException) as error:
        raise InvalidInput(f"cannot read {path}: {error}") from error

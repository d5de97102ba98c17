"""A graph's files, read and written as batches of updates.

A folder holds `vertices/*.parquet` (id, features) and `edges/*.parquet` (src, dst, kind, and the
attributes and time if the model takes them). Either may be absent, and so may `kind`, which is 0
unless the model tells kinds apart. A graph with types has a folder for each within those two, such
as `vertices/user/` and `edges/user__rates__movie/`, and no `kind`. A table may be of text files
instead, and `columns.toml` may say which of its columns mean what, and which are ignored.
Whatever else is wrong raises `InvalidInput` naming the file, the reason, and the row (from 0).
"""

import dataclasses
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate, groupby
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from graphtide.protocol.arrays import Bools, Float32s, Int64s
from graphtide.protocol.columns import TEXT_ADVICE, refuse_rows
from graphtide.protocol.conventions import (
    Conventions,
    merged,
    of_ids,
    require_agreement,
)
from graphtide.protocol.errors import InvalidInput, InvalidRow
from graphtide.protocol.id_columns import is_text_type, not_text
from graphtide.protocol.schema import NO_TIME, TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import some_ids
from graphtide.protocol.type_names import type_folders
from graphtide.protocol.updates import (
    Batch,
    Op,
    attribute_widths,
    check,
    ends_of,
    feature_widths,
    type_tables,
)
from graphtide.protocol.x_alone import are_kept, has_kept
from graphtide.tables.arrow import embedding_column, id_column, ops, updates_from_fields
from graphtide.tables.casts import not_integers, not_numbers
from graphtide.tables.column_choices import NO_CHOICES, ColumnChoices
from graphtide.tables.files import ParquetTable, TableFile, TextTable
from graphtide.tables.graph_copies import find_copy
from graphtide.tables.graph_folder import TABLES as TABLES
from graphtide.tables.graph_folder import (
    children_on_disk,
    column_choices,
    refuse_managed,
    table_files,
)
from graphtide.tables.inventory import MARK_KEY, mark_of
from graphtide.tables.recorded_conventions import CONVENTIONS_KEY, recorded_in

_REMEDY = (
    "Export the model with the whole graph as its example, and save that graph with the same "
    "model= and options"
)
_PIECE_ROWS = 500_000
_FINGERPRINTED_BYTES = 1 << 20  # at each end of a file
_BATCH_NUMBERS = 1 << 22  # so that wide features take no more memory than narrow ones

T = TypeVar("T")


class FilePiece(NamedTuple):
    """Consecutive row groups of one file: what one process reads in one go."""

    path: Path
    table: str  # "vertices" or "edges"
    type: int  # of its vertices or edges; 0 in a plain graph
    row_groups: range
    first_row: int
    rows: int  # of a text file, only a guess
    is_literal: bool = True  # each row is one edge: we wrote the file, or it has a column `op`
    choices: ColumnChoices = NO_CHOICES
    use: str = ""  # of its columns, in words


def find_pieces(folder: Path, schema: Schema, *, is_loaded: bool = False) -> list[FilePiece]:
    """The whole graph, in the order of file names and rows. Reads and checks only the footers.

    If a cluster may have it already, it `is_loaded`, and its columns are not judged again.
    """
    if not folder.is_dir():
        raise InvalidInput(f"{folder}: there is no such folder")
    names = table_files(str(folder), children_on_disk(folder), schema)
    choices_for, pieces = column_choices(folder, schema), list[FilePiece]()
    for within, some in groupby(names, lambda name: name.rpartition("/")[0] + "/"):
        choices = choices_for(within)._replace(is_begun=is_loaded)
        own = list[FilePiece]()
        for path in (folder / name for name in some):
            with _open(path, choices) as file:
                own += _split(path, choices.table, file, schema)
                choices = file.choices
        pieces += [each._replace(choices=choices) for each in own]
    for path in {each.path.resolve().parent: each.path for each in pieces}.values():
        refuse_managed(path)
    _refuse_copies(
        folder, [each for each in pieces if each.table == "edges" and not each.is_literal]
    )
    return pieces


def column_uses(pieces: list[FilePiece]) -> list[str]:
    """Each different way in which their columns are read, in words."""
    return list(dict.fromkeys(f"{each.table}/: {each.use}" for each in pieces))


def is_literal(columns: pa.Schema) -> bool:
    """As `FilePiece.is_literal`, of a file with these columns."""
    return CONVENTIONS_KEY in (columns.metadata or {}) or "op" in columns.names


def conventions_of(pieces: list[FilePiece]) -> Conventions:
    """Those that their files record."""
    recorded = []
    for path, choices in {piece.path: piece.choices for piece in pieces}.items():
        with _open(path, choices) as file:
            recorded.append(recorded_in(file.columns))
    return merged(*recorded)


def first_conventions(folder: Path, schema: Schema) -> Conventions:
    """Those of its first file. What is wrong with the folder is for `find_pieces` to say."""
    with suppress(InvalidInput, OSError, pa.ArrowException):
        for name in table_files(str(folder), children_on_disk(folder), schema)[:1]:
            return recorded_in(pq.read_schema(folder / name))
    return ()


def require_conventions(model: Conventions, columns: pa.Schema) -> None:
    """Raises `InvalidInput` if a file with these columns was saved to be read in another way."""
    require_agreement(model, recorded := recorded_in(columns), _REMEDY)
    for name, _ in sorted({*of_ids(recorded)} - {*model}):
        raise InvalidInput(f"the {name} are text here, but the model's are integers{TEXT_ADVICE}")


def share_of(items: Sequence[T], sizes: list[int], part: int, parts: int) -> list[T]:
    """One of `parts` runs of consecutive items, about as large as any other. None is left out."""
    total = sum(sizes) or 1
    owners = (min(before * parts // total, parts - 1) for before in accumulate(sizes, initial=0))
    return [item for item, owner in zip(items, owners, strict=False) if owner == part]


def listing_of(names_and_sizes: list[tuple[str, int]]) -> int:
    """A number that is the same for all who would divide a graph alike."""
    return xxhash.xxh3_64_intdigest(ascii(names_and_sizes).encode())


def fingerprint(pieces: list[FilePiece], recorded: int | None = None) -> int | None:
    """A number that is the same for copies of the pieces' files, or None if there are none.

    Earlier releases hashed only each file's ends. If what they `recorded` fits, that is returned.
    """

    def of(is_whole: bool) -> int:
        return xxhash.xxh3_64_intdigest(ascii(list(fingerprints(pieces, is_whole))).encode())

    if not pieces:
        return None
    return recorded if recorded is not None and of(False) == recorded else of(True)


def fingerprints(pieces: list[FilePiece], is_whole: bool = False) -> dict[int, str]:
    """The name of each of the pieces' files, by a hash of its ends, or of the whole of it."""
    found = {}
    for path, type_number in dict.fromkeys((piece.path, piece.type) for piece in pieces):
        digest = xxhash.xxh3_64(seed=type_number)
        tail = max(0, path.stat().st_size - _FINGERPRINTED_BYTES)
        with path.open("rb") as file:
            digest.update(file.read(_FINGERPRINTED_BYTES))
            for start in range(_FINGERPRINTED_BYTES, tail * is_whole, _FINGERPRINTED_BYTES):
                digest.update(file.read(min(_FINGERPRINTED_BYTES, tail - start)))
            file.seek(tail)
            digest.update(file.read())
        found[digest.intdigest()] = path.name
    return found


def read_piece(piece: FilePiece, schema: Schema) -> Iterator[Batch]:
    """Updates that set the features of the piece's vertices, or add its edges."""
    first_row = piece.first_row
    with _open(piece.path, piece.choices) as file:
        for rows in filter(len, file.read(piece.row_groups, first_row)):
            try:
                batch = _as_batch(rows.rename_columns(file.columns.names), piece, schema)
            except InvalidRow as bad:
                raise InvalidRow(first_row + bad.row, bad.reason) from None
            yield batch
            first_row += len(rows)


def write_batch(folder: Path, name: str, batch: Batch, schema: Schema, list_id: str = "") -> None:
    """Add files of this name to a graph's folder, for updates that set features or add edges.

    With a `list_id`, they are marked as files that load only with that `FileList`.
    """
    assert np.isin(batch.op, (Op.ADD_EDGE, Op.SET_FEATURES)).all()
    for table, convert in zip(TABLES, (_vertex_tables, _edge_tables), strict=True):
        (folder / table).mkdir(parents=True, exist_ok=True)
        for number, rows in convert(batch, schema):
            within = type_folders(table, schema)[number] if schema.is_typed else ""
            (folder / table / within).mkdir(exist_ok=True)
            path = folder / table / within / f"{name}.parquet"
            group_rows = min(_PIECE_ROWS, max(1, 16 * _BATCH_NUMBERS // (1 + schema.width)))
            recorded = {CONVENTIONS_KEY: msgspec.json.encode(schema.conventions)}
            rows = rows.replace_schema_metadata(recorded)
            with pq.ParquetWriter(path, rows.schema, write_page_checksum=True) as writer:
                writer.write_table(rows, group_rows)
                if list_id:  # not in the schema's metadata, which tools copy to their own files
                    mark = mark_of(list_id, path.relative_to(folder).as_posix())
                    writer.add_key_value_metadata({MARK_KEY: mark})


def _vertex_tables(batch: Batch, schema: Schema) -> Iterator[tuple[int, pa.Table]]:
    widths = feature_widths(batch, schema)
    types = batch.src >> TYPE_SHIFT if schema.is_typed else np.zeros_like(batch.src)
    for number in np.unique(types[widths > 0]).tolist():
        chosen = (types == number) & (widths > 0)
        features = _lists(batch.features.reshape(-1), widths, chosen)
        yield number, pa.table({"id": _ends(batch, chosen, schema)[0], "features": features})


def _edge_tables(batch: Batch, schema: Schema) -> Iterator[tuple[int, pa.Table]]:
    widths, is_edge = attribute_widths(batch, schema), batch.op == Op.ADD_EDGE
    types = batch.kind if schema.is_typed else np.zeros_like(batch.kind)
    for number in np.unique(types[is_edge]).tolist():
        chosen = (types == number) & is_edge
        src, dst = _ends(batch, chosen, schema)
        columns: dict[str, Any] = {"src": src, "dst": dst}
        if not schema.is_typed:
            columns["kind"] = batch.kind[chosen]
        if _width("edges", number, schema):
            columns["attributes"] = _lists(batch.attributes, widths, chosen)
        if schema.has_times:
            times = batch.time[chosen]
            columns["time"] = pa.array(times, pa.timestamp("ms", "UTC"), mask=times == NO_TIME)
        yield number, pa.table(columns)


def _ends(batch: Batch, chosen: Bools, schema: Schema) -> list[pa.Array]:
    """The src and the dst of some updates, all of one type."""
    ends, firsts = ends_of(batch), 2 * np.flatnonzero(chosen)
    both = (some_ids(ends, firsts + end, schema) for end in range(2))
    return [id_column(each, schema, is_text=len(each.words) > 0) for each in both]


def _lists(values: Float32s, widths: Int64s, chosen: Bools) -> pa.Array:
    return embedding_column(values[chosen.repeat(widths)].reshape(np.count_nonzero(chosen), -1))


def _refuse_copies(folder: Path, pieces: list[FilePiece]) -> None:
    """A link such as `latest.parquet`, or a file that was downloaded twice, would double edges."""
    rows = Counter[Path]()
    for piece in pieces:
        rows[piece.path] += piece.rows * (piece.path.suffix == ".parquet")  # of text, only a guess
    alike: dict[tuple[Path, int], list[Path]] = {}
    for path, count in rows.items():
        alike.setdefault((path.parent, count), []).append(path)
    for paths in alike.values():
        if len(paths) > 1 and (found := find_copy(paths)):
            first, second = (each.relative_to(folder) for each in found)
            raise InvalidInput(
                f"{folder} has a file twice, as {first} and {second}, which would double its "
                "edges. Remove one, or put the rows in one file if that is meant"
            )


@contextmanager
def _open(path: Path, choices: ColumnChoices) -> Iterator[TableFile]:
    form = "Parquet" if path.suffix == ".parquet" else "text"
    try:
        with pa.OSFile(str(path)) as file:
            yield ParquetTable(file, choices) if form == "Parquet" else TextTable(path, choices)
    except InvalidInput as error:
        raise InvalidInput(f"{path}: {error}") from None
    except MemoryError as error:
        raise InvalidInput(f"{path}: its rows take too much memory to read: {error}") from error
    except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
        raise InvalidInput(f"{path}: not a readable {form} file: {error}") from error


def _split(path: Path, table: str, file: TableFile, schema: Schema) -> Iterator[FilePiece]:
    number = type_folders(table, schema).index(path.parent.name) if schema.is_typed else 0
    if not any(file.group_rows):
        return
    if not file.choices.is_begun:
        _check_columns(table, number, file, schema)
    require_conventions(schema.conventions, file.columns)
    first_group = first_row = rows = 0
    for end, group_rows in enumerate(file.group_rows, 1):
        rows += group_rows
        if rows >= _PIECE_ROWS or end == len(file.group_rows):
            groups, literal = range(first_group, end), is_literal(file.columns)
            yield FilePiece(
                path, table, number, groups, first_row, rows, literal, use=str(file.use)
            )
            first_group, first_row, rows = end, first_row + rows, 0


def _width(table: str, number: int, schema: Schema) -> int:
    tables = type_tables(schema)
    return int((tables.feature_widths if table == "vertices" else tables.attribute_widths)[number])


def _columns_to_check(table: str, width: int, found: pa.Schema) -> list[str]:
    *columns, numbers = ("id", "features") if table == "vertices" else ("src", "dst", "attributes")
    columns += [name for name in ("op", "kind") if name in found.names]
    return [*columns, numbers] if width or numbers in found.names else columns


def _check_columns(table: str, number: int, file: TableFile, schema: Schema) -> None:
    found, width, tables = file.columns, _width(table, number, schema), type_tables(schema)
    types = {"id": number}
    if table == "edges":
        types = {"src": tables.src_types[number], "dst": tables.dst_types[number]}
    timed = ["time"] * (table == "edges" and schema.has_times)
    for name in _columns_to_check(table, width, found) + timed:
        if found.names.count(name) != 1:
            raise InvalidInput(
                f"there must be one column named {name}, but the columns are {file.their_names}. "
                "If it has another name, give that in columns.toml, in the graph's folder"
            )
        if types.get(name) in schema.text_types:
            if not is_text_type(cells := found.field(name).type):
                raise InvalidInput(not_text(name, cells))
        elif problem := _column_problem(name, found.field(name).type, width):
            raise InvalidInput(problem)
    file.choices.refuse(file.unused)


def _column_problem(name: str, found: pa.DataType, width: int) -> str | None:
    if name in ("op", "time"):  # their rows are judged as those of any table of updates
        return None
    if name not in ("features", "attributes"):
        return not_integers(name, found)
    if isinstance(found, pa.FixedSizeListType) and found.list_size != width:
        return f"{name} have width {found.list_size}, but the model takes {width or 'none'}"
    return not_numbers(name, found)


def _as_batch(rows: pa.Table, piece: FilePiece, schema: Schema) -> Batch:
    if (
        piece.table == "vertices" and "features" not in rows.column_names
    ):  # of a type that has no features
        rows = rows.append_column("features", pa.nulls(len(rows), pa.list_(pa.float32())))
    if "op" in rows.column_names:
        op = Op.SET_FEATURES if piece.table == "vertices" else Op.ADD_EDGE
        reason = f"op can only be {op.name.lower()} here: apply a history with `graphtide ingest`"
        refuse_rows(ops(rows, "toml") != op, reason)
    updates = updates_from_fields(rows, schema, piece.choices)
    if schema.is_typed:
        updates = dataclasses.replace(updates, kind=piece.type, type=piece.type)
    if has_kept((batch := check(updates, schema)).features):
        lacks_tables = are_kept(batch.features).reshape(len(rows), -1)[:, -1]
        refuse_rows(lacks_tables, "a graph's features need the rows of tables too, and not x alone")
    return batch

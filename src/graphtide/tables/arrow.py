"""Updates and embeddings as Arrow tables. Arrow is slow to import, so import this only when needed.

A table of updates has the columns of `Updates`, in any letter case, of which only `src` must be
there. That of a vertex may be called `id`. Any other column is refused, unless it is ignored
by name. A cell may be null wherever its row's op ignores it. Without `op`, a table with `dst` adds
edges, and any other sets features. So the files of a graph are tables of updates.
"""

from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from graphtide.protocol.arrays import Bools, Float32s
from graphtide.protocol.columns import Coded, Names, Ragged, refuse_rows
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.id_columns import Ids, UntypedIds
from graphtide.protocol.schema import MAX_ID, MAX_TYPED_ID, Schema
from graphtide.protocol.text_ids import NamedIds, to_text
from graphtide.protocol.times import as_times
from graphtide.protocol.type_names import SEPARATOR
from graphtide.protocol.updates import Op, Updates, are_edges
from graphtide.tables.casts import LISTS, TEXT, as_integers, as_rows, plain
from graphtide.tables.column_choices import NO_CHOICES, OF_A_RECORD, ColumnChoices, our_names
from graphtide.tables.column_refusals import (
    Syntax,
    how_to_ignore,
    refuse_types_of_edges,
)
from graphtide.tables.frames import MIXED_IDS, as_table, refuse_index_of_times
from graphtide.tables.recorded_conventions import require_served_tables

_OP_NAMES = [op.name.lower() for op in Op]


def written_updates(given: Any, schema: Schema, choices: ColumnChoices) -> Updates:
    """As `updates_from_table`, for a caller's table, which may come from a saved graph."""
    updates, columns = updates_from_table(given, schema, choices), getattr(given, "schema", None)
    if isinstance(columns, pa.Schema) and np.any(np.equal(updates.op, Op.SET_FEATURES)):
        require_served_tables(columns, schema)
    return updates


def updates_from_table(given: Any, schema: Schema, choices: ColumnChoices = OF_A_RECORD) -> Updates:
    """From an Arrow table or a data frame. Raises `InvalidInput`, and leaves ranges to `check`."""
    table = as_table(given, choices := choices.for_schema(schema))
    own, unused = choices.divide(names := table.column_names, {})
    choices.refuse(unused)
    refuse_index_of_times(table.schema, our_names(own), choices)
    if len(table) and not own:
        raise InvalidInput(f"there must be one column named src or id, among {names}")
    fields = table.select([at for at, name in enumerate(names) if name in own])
    return updates_from_fields(fields, schema, choices)


def updates_from_fields(
    table: pa.Table, schema: Schema, choices: ColumnChoices = NO_CHOICES
) -> Updates:
    """Likewise, from a table that has no other columns."""
    table = table.rename_columns(names := our_names(table.column_names))
    op = ops(table, choices.syntax)
    is_edge, is_copy, has_features = are_edges(op), op <= Op.REMOVE_EDGE, op == Op.SET_FEATURES
    if len(table) and not {"op", "dst", "features"}.intersection(names):
        raise InvalidInput(
            f"edges need a column named dst, and vertices one column named features, among {names}"
        )
    if "type" in names:
        _refuse_types_of_edges(table, op == Op.ADD_EDGE, schema, choices.syntax)
    time = times(table, "time", is_copy) if schema.has_times and "time" in names else None
    kind: Names | None = None
    if "kind" in names:
        kind = (_names if schema.is_typed else integers)(table, "kind", is_edge)
    return Updates(
        op,
        ids(table, _first_column(names, is_edge), np.ones(len(op), bool), schema),
        ids(table, "dst", is_edge, schema),
        kind,
        _rows(table, "features", has_features, schema.width),
        _rows(table, "attributes", is_copy, schema.attribute_width)
        if "attributes" in names
        else None,
        _names(table, "type", ~is_edge) if "type" in names else None,
        time,
    )


def _first_column(names: list[str], is_edge: Bools) -> str:
    """A table of edges often has a key called `id`, which is not their source."""
    if "id" not in names:
        return "src"
    if "src" not in names and is_edge.any():
        raise InvalidInput(f"edges need a column src, and id is not taken for it, among {names}")
    if "src" in names and "dst" not in names:
        raise InvalidInput("either id or src could name these vertices: keep only one of them")
    return "src" if "src" in names else "id"


def ops(table: pa.Table, syntax: Syntax) -> NDArray[Any]:
    """Each row's, as a number."""
    if "op" not in table.column_names:
        op = Op.ADD_EDGE if "dst" in table.column_names else Op.SET_FEATURES
        return np.full(len(table), op, np.uint8)
    every_row = np.ones(len(table), bool)
    column = _column(table, "op", every_row)
    if column is None or column.type not in TEXT:
        return integers(table, "op", every_row)
    _refuse_nulls("op", column, every_row)
    words = pc.utf8_lower(pc.utf8_trim_whitespace(column.cast(pa.string())))
    numbers = pc.index_in(words, pa.array(_OP_NAMES + [str(op.value) for op in Op]))
    if numbers.null_count:
        refuse_rows(
            np.asarray(numbers.is_null()),
            f"op must be one of {', '.join(_OP_NAMES)}. If it has another tool's words, and every "
            f"row is to be added, {how_to_ignore(['op'], syntax, or_the_rest=False)}",
        )
    return np.asarray(numbers.to_numpy() % len(_OP_NAMES))


def integers(table: pa.Table, name: str, needed: Bools) -> NDArray[Any]:
    """A column that must have a value in the `needed` rows. The others may get zeros."""
    column = _column(table, name, needed)
    if column is None:
        return np.zeros(len(table), np.int64)
    _refuse_nulls(name, column, needed)
    column = as_integers(name, column, needed)
    return np.asarray(column.fill_null(0) if column.null_count else column)


def ids(table: pa.Table, name: str, needed: Bools, schema: Schema) -> Ids:
    """As `integers`, unless some types have ids that are text. Then each row's type decides."""
    return (untyped_ids if schema.text_types else integers)(table, name, needed)


def untyped_ids(table: pa.Table, name: str, needed: Bools) -> Ids:
    if (column := _column(table, name, needed)) is None:
        return np.zeros(len(table), np.int64)
    if column.type == MIXED_IDS:
        pairs = zip(*(each.to_pylist() for each in column.flatten()), strict=True)
        return [number if text is None else text for text, number in pairs]
    return UntypedIds(table.column(name), partial(integers, table, name))


def id_column(named: NamedIds, schema: Schema, *, is_text: bool) -> pa.Array:
    """As their writers gave them. In a column that `is_text`, integers are in decimal."""
    numbers = pa.array(named.ids & (MAX_TYPED_ID if schema.is_typed else MAX_ID))
    if not is_text:
        return numbers
    text, bounds = to_text(named, schema)
    column = pa.LargeStringArray.from_buffers(len(numbers), *map(pa.py_buffer, (bounds, text)))
    if not (lengths := np.diff(bounds)).all():
        column = pc.if_else(lengths != 0, column, numbers.cast(pa.large_string()))
    return column.cast(pa.string())


def times(table: pa.Table, name: str, needed: Bools) -> NDArray[np.datetime64]:
    """A column of timestamps, dates or text. Nulls, and rows that are not `needed`, get NaT."""
    column = _column(table, name, needed)
    if column is not None and pa.types.is_nested(column.type):
        raise InvalidInput(f"{name} must hold timestamps, not {column.type}")
    try:
        cells = None if column is None else column.to_numpy(zero_copy_only=False)
    except pa.ArrowException as error:
        raise InvalidInput(f"{name} must hold timestamps: {error}") from error
    return as_times(name, cells, len(table), needed).view("datetime64[ms]")


def embedding_column(embeddings: Float32s) -> pa.Array:
    """Rows, float32 [n, width], as fixed-size lists."""
    return pa.FixedSizeListArray.from_arrays(embeddings.ravel(), embeddings.shape[1])


def _column(table: pa.Table, name: str, needed: Bools) -> pa.Array | None:
    """None if no row is `needed`."""
    if not needed.any():
        return None
    if table.column_names.count(name) != 1:
        raise InvalidInput(f"there must be one column named {name}, among {table.column_names}")
    try:
        return pa.chunked_array(map(plain, table.column(name).chunks)).combine_chunks()
    except pa.ArrowException as error:
        raise InvalidInput(f"the column {name} cannot be read: {error}") from error


def _refuse_nulls(name: str, column: pa.Array, needed: Bools) -> None:
    if column.null_count:
        refuse_rows(needed & np.asarray(column.is_null()), f"{name} is null")


def _names(table: pa.Table, name: str, needed: Bools) -> Coded | None:
    column = _column(table, name, needed)
    if column is None or pa.types.is_null(column.type):
        return None
    if isinstance(column.type, LISTS) and column.type.value_type in TEXT:
        column = pc.binary_join(column.cast(pa.list_(pa.string())), SEPARATOR)
    if pa.types.is_decimal(column.type):
        column = as_integers(name, column, needed)
    if column.type not in TEXT and not pa.types.is_integer(column.type):
        raise InvalidInput(f"{name} must hold names, not {column.type}")
    coded = pc.dictionary_encode(column, null_encoding="encode")
    return Coded(coded.dictionary.to_pylist(), np.asarray(coded.indices))


def _refuse_types_of_edges(table: pa.Table, adds: Bools, schema: Schema, syntax: Syntax) -> None:
    column = _column(table, "type", adds)
    if column is not None and column.filter(adds).null_count < adds.sum():
        types = _names(table, "type", adds)
        assert types is not None
        refuse_types_of_edges(types, adds, schema, syntax)


def _rows(table: pa.Table, name: str, needed: Bools, widest: int) -> Ragged | None:
    column = _column(table, name, needed)
    if column is None or pa.types.is_null(column.type):
        return None
    return as_rows(name, column, widest)

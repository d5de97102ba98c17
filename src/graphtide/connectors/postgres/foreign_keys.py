"""The foreign keys by which no row of an edge outlives a vertex that `remove_vertex` removes.

The removal would take such a row's edge, and the row's own delete would then take another row's.
"""

from typing import NamedTuple

from graphtide.connectors.mapping import EdgeMapping
from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.postgres.vertex_tables import VertexTable, vertex_tables
from graphtide.connectors.streams import SourceError
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import edge_type_number, vertex_type_number

# A key of several columns does not hold for a row that has a null in one. A key to a partitioned
# table has a child for each partition, which by itself promises nothing.
_KEYS = """
    WITH RECURSIVE family(root, oid, xid) AS (
        SELECT oid, oid, xmin::text FROM pg_constraint c
        WHERE conrelid = ANY(%s::oid[]) AND contype = 'f' AND convalidated AND NOT EXISTS (
            SELECT FROM pg_constraint WHERE oid = c.conparentid AND confrelid <> c.confrelid)
        UNION SELECT root, c.oid, c.xmin::text
        FROM family JOIN pg_constraint c ON conparentid = family.oid
    ), enforced AS (
        SELECT root, array_agg(DISTINCT t.xmin::text::int8) FILTER (WHERE t.xmin::text <> xid) xids
        FROM family JOIN pg_trigger t ON tgconstraint = family.oid
        GROUP BY root HAVING bool_and(tgenabled IN ('O', 'A'))
    )
    SELECT conrelid, own.attname::text, confrelid, other.attname::text, c.xmin::text::int8 || xids
    FROM enforced JOIN pg_constraint c ON c.oid = root
        CROSS JOIN unnest(conkey, confkey) pair(own_number, other_number)
        JOIN pg_attribute own ON own.attrelid = conrelid AND own.attnum = own_number
        JOIN pg_attribute other ON other.attrelid = confrelid AND other.attnum = other_number
    WHERE confmatchtype = 'f' OR NOT EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY(conkey)
            AND attnum <> own_number AND NOT attnotnull)
    ORDER BY c.oid DESC
"""


class EdgeEnd(NamedTuple):
    """A mapped column that may hold the id of a vertex that is removed."""

    table: MappedTable
    column: str
    targets: list[VertexTable]  # of that type. A vertex stays while any of them has its row.


def removable_ends(tables: list[MappedTable], schema: Schema) -> list[EdgeEnd]:
    """But for a column that is the vertex's own id, in its own row."""
    sources = vertex_tables(tables, schema).values()
    removed = {each.type for each in sources if each.entry.on_delete == "remove_vertex"}
    ends = (
        EdgeEnd(table, column, [each for each in sources if each.type == vertex_type])
        for table in tables
        for entry in table.mapper.entries
        if isinstance(entry, EdgeMapping)
        for column, vertex_type in _typed_ends(entry, schema)
        if vertex_type in removed
    )
    return [
        end
        for end in ends
        if not any(each.table is end.table and each.entry.id == end.column for each in end.targets)
    ]


def require_foreign_keys(database: Database, ends: list[EdgeEnd]) -> list[int]:
    """The ids of the transactions that made, validated or enabled them. Raises `SourceError`."""
    if not ends:
        return []
    found = database.execute(_KEYS, [[end.table.oid for end in ends]], prepare=True)
    keys = {tuple(key): xids for *key, xids in found}  # the oldest of each
    since = set[int]()
    for table, column, targets in ends:
        wanted = [(table.oid, column, each.table.oid, each.entry.id) for each in targets]
        if not (key := next(filter(keys.__contains__, wanted), None)):
            raise SourceError(_complaint(table, column, targets[0]))
        since.update(keys[key])
    return sorted(since)


def _typed_ends(entry: EdgeMapping, schema: Schema) -> list[tuple[str, int]]:
    if not schema.is_typed:
        return [(entry.src, 0), (entry.dst, 0)]
    kinds = schema.edge_types
    if not entry.kind_column:
        kinds = (kinds[edge_type_number(entry.kind, schema)],)
    named = {pair for kind in kinds for pair in ((entry.src, kind.src), (entry.dst, kind.dst))}
    return sorted((column, vertex_type_number(name, schema)) for column, name in named)


def _complaint(table: MappedTable, column: str, target: VertexTable) -> str:
    edges, vertices = (
        each.rows.as_string().removeprefix("ONLY ") for each in (table, target.table)
    )
    return (
        f"remove_vertex needs a validated foreign key, with its triggers enabled, from {column} of "
        f"{table.name} to {target.entry.id} of {target.table.name}, or a row could outlive its "
        "vertex. Leave on_delete out, so that edges go with their rows. Or run: "
        f'ALTER TABLE {edges} ADD FOREIGN KEY ("{column}") '
        f'REFERENCES {vertices} ("{target.entry.id}") ON DELETE CASCADE'
    )

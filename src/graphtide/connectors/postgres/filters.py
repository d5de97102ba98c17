"""Refusing a `where` that would mean by its columns' text something other than it does in SQL."""

import psycopg
from psycopg import sql

from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.tables import MappedTable
from graphtide.connectors.row_filter import ColumnTest
from graphtide.connectors.streams import SourceError

_OUTPUTS_OF = {  # `char` and `citext` have an equality of their own
    "a boolean": ("boolout",),
    "a number": ("int2out", "int4out", "int8out", "numeric_out", "float4out", "float8out"),
    "a time": ("date_out", "timestamp_out", "timestamptz_out"),
    "text": ("textout", "varcharout", "enum_out", "uuid_out"),
}
# The type is that beneath any domain, whose checks could run another role's code.
_COLUMN = """
    WITH RECURSIVE types(oid, is_exact) AS (
        SELECT atttypid, collisdeterministic IS NOT false
        FROM pg_attribute LEFT JOIN pg_collation c ON c.oid = attcollation
        WHERE attrelid = %s::oid AND attname = %s
        UNION SELECT typbasetype, is_exact FROM types JOIN pg_type USING (oid) WHERE typtype = 'd'
    )
    SELECT format_type(oid, NULL), is_exact,
        ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = types.oid)
    FROM types JOIN pg_type USING (oid) WHERE typtype <> 'd'
"""


def require_testable_columns(database: Database, tables: list[MappedTable]) -> None:
    """Raises `SourceError`."""
    for table, test in ((x, test) for x in tables for each in x.filters for test in each.tests):
        if objection := _objection(database, table, test):
            raise SourceError(f"`where` takes {test.column} of {table.name} for {objection}")


def _objection(database: Database, table: MappedTable, test: ColumnTest) -> str:
    output = table.outputs[test.column]
    if output == "record_out":
        return "one value, but its type has fields, each of which SQL would test"
    if output not in _OUTPUTS_OF.get(test.kind, [output]):
        return f"{test.kind}, but its type is {output.removesuffix('out').rstrip('_')}"
    if not test.texts:
        return ""
    found = database.execute(_COLUMN, [table.oid, test.column]).fetchone()
    type_name, is_exact, labels = found or ("text", True, [])  # the shape shows that it has gone
    if not is_exact:
        return "text that is compared byte for byte, but its collation is not deterministic"
    for text, literal in zip(test.texts, test.literals, strict=True):
        if output == "enum_out":
            read = text if text in labels else None
        else:
            read = _as_read(database, text, type_name)
        if read is None:
            return f"{test.kind} such as {text!r}, which is no value of its type {type_name}"
        if not test._replace(sign="in", literals=(literal,)).passes(read):
            return f"{test.kind} such as {text!r}, which its type {type_name} reads as {read!r}"
    return ""


def _as_read(database: Database, text: str, type_name: str) -> str | None:
    query = sql.SQL("SELECT {}::{}::text").format(text, sql.SQL(type_name))
    try:
        [(read,)] = database.execute(query)
    except psycopg.DataError:
        return None
    return str(read)

"""Whether a partition's bounds show that a row is its own, or is not.

Bounds change only when a partition is attached, which leads to a comparison. A default partition's
narrow with every new sibling, so a row that is outside them now may have been within. Expressions
and domains, even in arrays, show nothing: evaluating them could run another role's code.
"""

from psycopg import sql

from graphtide.connectors.postgres.connection import Database
from graphtide.connectors.postgres.tables import YIELD_TO_MIGRATIONS
from graphtide.connectors.rows import Row

_BOUNDED_COLUMNS = """
    SELECT attname::text, format_type(atttypid, atttypmod), typtype = 'b'
        AND NOT EXISTS (
            SELECT FROM pg_type cell
            WHERE cell.typarray = atttypid AND cell.typtype NOT IN ('b', 'e'))
        AND attcollation = typcollation,
        EXISTS (
            SELECT FROM pg_partition_ancestors(%(oid)s::oid)
                JOIN pg_partitioned_table ON partdefid = relid)
    FROM pg_partition_ancestors(%(oid)s::oid) JOIN pg_partitioned_table ON partrelid = relid
        CROSS JOIN unnest(partattrs::int2[]) number
        LEFT JOIN pg_attribute ON attrelid = relid AND attnum = number
        LEFT JOIN pg_type ON pg_type.oid = atttypid
"""


def is_within(database: Database, partition: int, row: Row) -> bool | None:
    """None unless that is certain, as when the row lacks a column that the bounds are on."""
    columns = database.execute(_BOUNDED_COLUMNS, {"oid": partition}).fetchall()
    if not columns or not all(is_plain and name in row for name, _, is_plain, _ in columns):
        return None
    cells = (
        sql.SQL("{}::{} AS {}").format(row[name].decode(), sql.SQL(kind), sql.Identifier(name))
        for name, kind in {name: kind for name, kind, *_ in columns}.items()
    )
    with database.transaction():
        database.execute(YIELD_TO_MIGRATIONS)
        [(bounds,)] = database.execute(
            "SELECT pg_get_partition_constraintdef(%s::oid)", [partition]
        )
        query = sql.SQL("SELECT {} FROM (SELECT {}) cells").format(
            sql.SQL(bounds or "NULL"), sql.SQL(", ").join(cells)
        )
        [(verdict,)] = database.execute(query)
    is_default = columns[0][-1]
    return None if verdict is None or (is_default and not verdict) else bool(verdict)

"""Whether a partition's bounds show that a row is not its own.

Bounds change only when a partition is attached, which leads to a comparison. A default partition's
change with every new sibling, so they show nothing. Nor do expressions or domains, even in arrays:
evaluating them could run another role's code.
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
        AND attcollation = typcollation AND NOT EXISTS (
            SELECT FROM pg_partition_ancestors(%(oid)s::oid)
                JOIN pg_partitioned_table ON partdefid = relid)
    FROM pg_partition_ancestors(%(oid)s::oid) JOIN pg_partitioned_table ON partrelid = relid
        CROSS JOIN unnest(partattrs::int2[]) number
        LEFT JOIN pg_attribute ON attrelid = relid AND attnum = number
        LEFT JOIN pg_type ON pg_type.oid = atttypid
"""


def is_outside(database: Database, partition: int, row: Row) -> bool:
    """False unless that is certain, as when the row lacks a column that the bounds are on."""
    columns = database.execute(_BOUNDED_COLUMNS, {"oid": partition}).fetchall()
    if not columns or not all(is_plain and name in row for name, _, is_plain in columns):
        return False
    cells = (
        sql.SQL("{}::{} AS {}").format(row[name].decode(), sql.SQL(kind), sql.Identifier(name))
        for name, kind in {name: kind for name, kind, _ in columns}.items()
    )
    with database.transaction():
        database.execute(YIELD_TO_MIGRATIONS)
        [(bounds,)] = database.execute(
            "SELECT pg_get_partition_constraintdef(%s::oid)", [partition]
        )
        query = sql.SQL("SELECT {} FROM (SELECT {}) cells").format(
            sql.SQL(bounds or "true"), sql.SQL(", ").join(cells)
        )
        return database.execute(query).fetchone() == (False,)

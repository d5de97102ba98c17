"""The slot's publication, which must never make the application's own statements fail.

PostgreSQL refuses every UPDATE and DELETE of a published table whose replica identity it could not
publish: one that has none, or from version 18, one that has an unpublished generated column. It
checks that at each statement, and not at the migration that brings it about.

So each such state has a *cure*. The *guard*, an event trigger, runs it within that migration, even
while no connector runs. Only a superuser may make one. Without it, the connector runs the cures.
"""

import logging
import sys

from psycopg import sql
from psycopg.errors import DuplicateSchema, InsufficientPrivilege, ReadOnlySqlTransaction

from graphtide.connectors.postgres.connection import Database, committing_locally
from graphtide.connectors.postgres.tables import YIELD_TO_MIGRATIONS, MappedTable
from graphtide.connectors.streams import SourceError

_PUBLISHES_GENERATED = 180_000  # the first version that does

# Each cure, why it is needed, and the tables that it locks. The query itself takes no lock. Newer
# columns are looked up by name. Others' publications are not ours to alter, so where one cannot
# send a generated column, the table gives up the full identity that the connector asked for.
_CURES = """
    WITH RECURSIVE tree(root, oid, is_stored_published) AS (
        SELECT prrelid, prrelid, to_jsonb(p) ->> 'pubgencols' IS DISTINCT FROM 'n'
        FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
        WHERE pubname = {name} AND (pubupdate OR pubdelete)
        UNION SELECT root, c.oid, is_stored_published
        FROM tree JOIN pg_inherits ON inhparent = tree.oid
            JOIN pg_class c ON c.oid = inhrelid AND c.relispartition
    ), leaves AS (
        SELECT tree.*, relreplident FROM tree JOIN pg_class USING (oid)
        WHERE relkind = 'r' AND relpersistence = 'p'
    ), generated AS (
        SELECT leaves.*, attgenerated,
            format('%s has the generated column %I', oid::regclass, attname) AS cause
        FROM leaves JOIN pg_attribute ON attrelid = oid AND NOT attisdropped
        WHERE relreplident = 'f' AND attgenerated <> ''
    )
    SELECT format('ALTER TABLE %s REPLICA IDENTITY DEFAULT', g.oid::regclass) AS cure,
        format('%s, which the publication %I lacks', cause, pubname) AS cause,
        ARRAY[root, g.oid] AS locked
    FROM generated g JOIN pg_index ON indrelid = g.oid AND indisprimary AND indimmediate
        JOIN pg_publication p ON pubname <> {name} AND (pubupdate OR pubdelete)
            AND (attgenerated = 'v' OR to_jsonb(p) ->> 'pubgencols' = 'n')
    WHERE EXISTS (SELECT FROM pg_get_publication_tables(pubname::text)
        WHERE relid = g.oid OR relid IN (SELECT * FROM pg_partition_ancestors(g.oid)))
    UNION ALL
    SELECT format('ALTER PUBLICATION %I DROP TABLE ONLY %s', {name}, root::regclass), cause,
        ARRAY[root, oid]
    FROM generated WHERE attgenerated = 'v'
    UNION ALL
    SELECT format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', {name}), cause,
        NULL
    FROM generated WHERE attgenerated = 's' AND NOT is_stored_published
    UNION ALL
    SELECT format('ALTER TABLE %s REPLICA IDENTITY FULL', oid::regclass),
        format('%s has no replica identity', oid::regclass), ARRAY[root, oid]
    FROM leaves WHERE relreplident <> 'f' AND NOT EXISTS (
        SELECT FROM pg_index WHERE indrelid = leaves.oid AND indimmediate AND indisvalid
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
"""
# It runs as a superuser, for any role. So it touches only tables that the migration has locked: an
# unrelated command neither waits for them nor gains their locks. A cure fires it again, and that
# call does nothing, or many partitions would exhaust the stack. A full identity may need a second.
_GUARD = """CREATE SCHEMA {guard};
CREATE FUNCTION {guard}.keep_writable() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE need record;
BEGIN
    IF current_setting('graphtide.is_curing', true) = 'on' THEN RETURN; END IF;
    SET LOCAL graphtide.is_curing = 'on';
    FOR pass IN 1..2 LOOP
        FOR need IN SELECT DISTINCT ON (cure) * FROM ({cures}) needs
            WHERE locked IS NULL OR locked && ARRAY(
                SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()
                    AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock'))
        LOOP
            EXECUTE need.cure;
            RAISE WARNING 'Graphtide ran %, since %', need.cure, need.cause;
        END LOOP;
        EXIT WHEN NOT FOUND;
    END LOOP;
    SET LOCAL graphtide.is_curing = 'off';
EXCEPTION WHEN OTHERS THEN
    RAISE WARNING 'Graphtide cannot keep its published tables writable: %', SQLERRM;
END $$;
CREATE EVENT TRIGGER {guard} ON ddl_command_end EXECUTE FUNCTION {guard}.keep_writable();
ALTER EVENT TRIGGER {guard} ENABLE ALWAYS;
"""
_VIRTUAL = """
    SELECT attrelid::regclass::text, attname::text FROM pg_attribute
    WHERE attrelid = ANY(%s::oid[]) AND attgenerated = 'v' AND NOT attisdropped
"""
# Those that a table has, and that REPLICA IDENTITY FULL would not fit. It looks up no name, since
# the role may not be allowed into every schema.
_NARROW_PUBLICATIONS = """
    SELECT c.oid::regclass::text, pubname::text, is_listed
    FROM pg_publication p
        CROSS JOIN LATERAL (SELECT relid FROM pg_get_publication_tables(pubname::text)) t(root)
        JOIN pg_class c ON c.oid = root OR root IN (SELECT pg_partition_ancestors(c.oid))
        CROSS JOIN LATERAL (SELECT EXISTS (SELECT FROM pg_publication_rel r
            WHERE prpubid = p.oid AND prrelid = root AND to_jsonb(r) ->> 'prattrs' IS NOT NULL)
        ) listing(is_listed)
    WHERE c.oid = ANY(%s::oid[]) AND (pubupdate OR pubdelete)
        AND (is_listed OR to_jsonb(p) ->> 'pubgencols' = 'n' AND EXISTS (
            SELECT FROM pg_attribute
            WHERE attrelid = c.oid AND attgenerated = 's' AND NOT attisdropped))
"""

logger = logging.getLogger(__name__)


class SlotPublication:
    def __init__(self, database: Database, name: str) -> None:
        self._database, self._name = database, name
        self._cures = sql.SQL(_CURES).format(name=name)

    def create(self, tables: list[MappedTable]) -> None:
        """Unless the tables' owner has done so."""
        if self._has("pg_publication WHERE pubname = %s"):
            return
        command = "CREATE PUBLICATION {} FOR TABLE {} WITH (publish_via_partition_root"
        if self._database.info.server_version >= _PUBLISHES_GENERATED:
            command += ", publish_generated_columns = stored"
        listed = sql.SQL(", ").join(table.rows for table in tables)
        self._database.execute(sql.SQL(command + ")").format(sql.Identifier(self._name), listed))
        self.protect()

    def protect(self) -> None:
        """From later migrations, as far as the role may. It may be another's, or an older one."""
        if not self._has("pg_publication WHERE pubname = %s"):
            return
        if self._has("pg_publication p WHERE pubname = %s AND to_jsonb(p) ->> 'pubgencols' = 'n'"):
            alter = f'ALTER PUBLICATION "{self._name}" SET (publish_generated_columns = stored)'
            if not self._attempt(alter):
                logger.warning("a generated column would make UPDATEs fail. Run: %s", alter)
        is_guarded = self._has("pg_event_trigger WHERE evtname = 'ddl_' || %s")
        if not is_guarded and not self._attempt(guard_script(self._name)):
            logger.info("no event trigger guards the migrations: see docs/connectors.md")

    def cure(self) -> None:
        """Raises `SourceError` if the application's statements fail, and the role cannot help."""
        while need := self._database.execute(self._cures, prepare=True).fetchone():
            cure, cause, _ = need
            if not self._attempt(cure):
                raise SourceError(
                    f"PostgreSQL refuses to update or delete rows in the publication {self._name}, "
                    f"since {cause}. As the owner, run at once: {cure}"
                )
            logger.warning("ran %s, since %s, and its UPDATEs and DELETEs would fail", cure, cause)

    def require_publishable(self, oids: list[int]) -> None:
        """Of tables and partitions. Raises `SourceError`."""
        if found := self._database.execute(_VIRTUAL, [oids]).fetchone():
            table, column = found
            raise SourceError(
                f"{column} is a virtual generated column, so PostgreSQL would refuse every UPDATE "
                f"and DELETE of {table} if it were published with REPLICA IDENTITY FULL. Drop that "
                "column, or add it again as STORED. Then, if the publication exists and lacks the "
                f"table, run: ALTER PUBLICATION {self._name} ADD TABLE {table}"
            )

    def require_room_for_old_rows(self, oids: list[int]) -> None:
        """Before anyone is told to give these REPLICA IDENTITY FULL. Raises `SourceError`."""
        if found := self._database.execute(_NARROW_PUBLICATIONS, [oids]).fetchone():
            table, other, is_listed = found
            remedy = "publish_generated_columns = stored"
            raise SourceError(
                f"{table} must send its whole old rows, but then PostgreSQL would refuse its "
                f"UPDATEs and DELETEs, since the publication {other} leaves columns out. First "
                f"give that publication {'no list of columns' if is_listed else remedy}"
            )

    def _has(self, rows: str) -> bool:
        return bool(self._database.execute(f"SELECT FROM {rows}", [self._name]).rowcount)

    def _attempt(self, statements: str) -> bool:
        """False if the role may not, or the guard's name is taken."""
        try:
            with committing_locally(self._database):
                self._database.execute(YIELD_TO_MIGRATIONS)
                self._database.execute(statements)
        except (InsufficientPrivilege, ReadOnlySqlTransaction, DuplicateSchema):
            return False
        return True


def guard_script(slot: str) -> str:
    cures = sql.SQL(_CURES).format(name=slot)
    return sql.SQL(_GUARD).format(guard=sql.Identifier(f"ddl_{slot}"), cures=cures).as_string()


if __name__ == "__main__":
    sys.stdout.write(guard_script(sys.argv[1]))

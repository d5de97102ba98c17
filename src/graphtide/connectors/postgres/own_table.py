"""A table that the connector keeps in the database that it follows."""

from typing import Any, NamedTuple

from psycopg import sql

from graphtide.connectors.postgres.connection import Database

_TABLES = """
    SELECT relnamespace::regnamespace::text, coalesce(obj_description(oid, 'pg_class'), ''),
        relkind = 'r' AND pg_get_userbyid(relowner) = current_user
    FROM pg_class WHERE relname = %s
        AND (pg_table_is_visible(oid) OR starts_with(obj_description(oid, 'pg_class'), %s))
"""


class Namesake(NamedTuple):
    schema: str
    comment: str
    is_own: bool


class OwnTable:
    """Its comment begins with `purpose`, by which it is found outside the search path too."""

    def __init__(
        self, database: Database, name: str, purpose: str, may_lack_comment: bool = False
    ) -> None:
        """Only a table that an earlier release made `may_lack_comment`."""
        self.name, self._may_lack_comment = name, may_lack_comment
        self._database, self._purpose = database, purpose
        self._table: sql.Composable = sql.Identifier(name)

    def namesakes(self) -> list[Namesake]:
        found = self._database.execute(_TABLES, [self.name, self._purpose])
        return [Namesake(*each) for each in found]

    def find(self) -> bool:
        """Reading a table or view that another role has made could run that role's code."""
        for schema, comment, is_own in self.namesakes():
            if is_own and (self._may_lack_comment or comment.startswith(self._purpose)):
                self._table = sql.SQL(".").join([sql.SQL(schema), sql.Identifier(self.name)])
                return True
        return False

    def create(self, columns: str, note: object = "") -> None:
        """Within a transaction. The `note` ends its comment."""
        self.execute(f"CREATE TABLE {{}} ({columns})")
        self.execute(f"COMMENT ON TABLE {{}} IS '{self._purpose}{note}'")
        self.find()

    def drop(self) -> None:
        if self.find():
            self.execute("DROP TABLE {}")

    def execute(self, template: str, *values: object) -> list[tuple[Any, ...]]:
        """With its name in place of `{}`."""
        query = sql.SQL(template).format(self._table)
        cursor = self._database.execute(query, values or None, binary=bool(values))
        return cursor.fetchall() if cursor.description else []

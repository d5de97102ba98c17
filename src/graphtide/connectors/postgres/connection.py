"""Connecting to PostgreSQL. No message quotes the URL, since any part of it may be a password."""

import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import psycopg
from psycopg.conninfo import conninfo_to_dict

from graphtide.protocol.errors import InvalidInput

Database = psycopg.Connection[tuple[Any, ...]]

_DEFAULTS = {"application_name": "graphtide", "connect_timeout": 10, "tcp_user_timeout": 60_000}
# connection, shutdown or cancel, too many clients, slot in use, lock timeout, deadlock, idleness
_PASSING = ("08", "57", "53300", "55006", "55P03", "40P01", "25P03")
# One statement may read all that the slot holds, one transaction reads all the tables, and the
# connection for replication is idle meanwhile. Older versions lack some of these settings.
_NO_TIMEOUTS = """
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout',
        'transaction_timeout', 'idle_session_timeout', 'idle_in_transaction_session_timeout',
        'lock_timeout')
"""
# A password's own `@` or `/` would pass the rest of it off as the host, the port or the database.
_EARLY_END_OF_PASSWORD = re.compile(r"postgres(ql)?://[^@/]*(@|/)[^?]*@")
_UNREADABLE = (
    "[postgres] has a url that cannot be read. It is not shown, since it may hold a password. "
    "Within a part of a URL, write %25 for %, %40 for @ and %2F for /"
)


def read_url(url: str) -> dict[str, Any]:
    """The settings to connect with. Raises `InvalidInput`."""
    try:
        given = conninfo_to_dict(url)
    except (psycopg.Error, UnicodeError):
        raise InvalidInput(_UNREADABLE) from None
    if _EARLY_END_OF_PASSWORD.match(url) or not re.fullmatch(r"[\d,]*", str(given.get("port", ""))):
        raise InvalidInput(_UNREADABLE)
    return _DEFAULTS | given | {"client_encoding": "UTF8"}


def connect(settings: dict[str, Any], **more: Any) -> Database:
    """It prepares only the statements that ask for that."""
    database = psycopg.connect(autocommit=True, prepare_threshold=sys.maxsize, **settings | more)
    database.execute("SET extra_float_digits = 3")  # or a float's text may be rounded
    database.execute("SET DateStyle = ISO")  # these two give a time one text on every connection
    database.execute("SET TimeZone = UTC")
    database.execute("SET jit = off")  # it can take longer than a query of the catalogue
    database.execute("SET default_transaction_isolation = 'read committed'")
    database.execute("SET row_security = off")  # an error, where a policy would hide rows
    database.execute(_NO_TIMEOUTS)
    return database


@contextmanager
def committing_locally(database: Database) -> Iterator[None]:
    """A transaction that does not wait for a synchronous standby, which may be this connector."""
    with database.transaction():
        database.execute("SET LOCAL synchronous_commit = local")
        yield


def is_passing(error: psycopg.Error) -> bool:
    """Whether connecting again may be all that it takes."""
    if error.sqlstate:
        return error.sqlstate.startswith(_PASSING)
    # A lost connection has no code. Taken from a bare result, it has no class of its own either.
    return isinstance(error, psycopg.OperationalError) or type(error) is psycopg.DatabaseError

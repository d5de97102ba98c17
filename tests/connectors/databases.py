"""A real PostgreSQL of the tests' own: Debian's as it comes, or 18 as servers are often set up."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg

from tests.conda_programs import conda_program
from tests.connectors.following import reserve_port

_USER = "postgres" if os.getuid() == 0 else None  # it refuses to run as root
_PASSWORD = "tide"
_COMMON_SETTINGS = """
    DateStyle = 'SQL, DMY'
    TimeZone = 'Asia/Kolkata'
    IntervalStyle = iso_8601
    extra_float_digits = -2
    bytea_output = escape
    search_path = 'app, public'
    statement_timeout = '5min'
    transaction_timeout = '5min'
    idle_in_transaction_session_timeout = '5min'
    idle_session_timeout = '10min'
    lock_timeout = '5min'
    max_slot_wal_keep_size = '10GB'
    hot_standby_feedback = on
    sync_replication_slots = on
"""


def _programs(is_newest: bool) -> Path:
    if is_newest:
        return conda_program("initdb").parent
    found = max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=shutil.which("initdb"))
    assert found, "PostgreSQL is not installed: see .ci/packages"
    return Path(found).resolve().parent


class Server:
    def __init__(self, folder: Path, port: int, is_newest: bool) -> None:
        self.url = f"postgresql://postgres@127.0.0.1:{port}/postgres?password={_PASSWORD}"
        self.port, self.is_newest = port, is_newest
        self._folder = folder
        self._options = f"-p {port} -k {folder} -c listen_addresses=127.0.0.1 -c wal_level=logical"

    def create(self) -> None:
        (password := self._folder / "password").write_text(_PASSWORD)
        method = "scram-sha-256" if self.is_newest else "trust"
        access = "--username=postgres", f"--auth={method}", f"--pwfile={password}"
        self._run("initdb", "--no-sync", "--encoding=UTF8", *access)
        if self.is_newest:
            with (self._folder / "data/postgresql.conf").open("a") as settings:
                settings.write(_COMMON_SETTINGS)

    def copy_from(self, primary: "Server") -> None:
        """To be its standby."""
        self._run("pg_basebackup", "-d", primary.url, "-RCN", "--slot=standby", "--checkpoint=fast")

    def start(self) -> None:
        # Syncing matters only if the machine fails, and a restart would sync every file.
        self._run("pg_ctl", "start", "-l", self._folder / "log", "-o", f"{self._options} -F")

    def crash(self) -> None:
        self._run("pg_ctl", "stop", "--mode=immediate")

    def stop(self) -> None:
        self._run("pg_ctl", "stop", "--mode=fast")

    def promote(self) -> None:
        self._run("pg_ctl", "promote")

    def connect(self) -> psycopg.Connection:
        options = "-c extra_float_digits=1 -c DateStyle=ISO"  # so that a test reads exact values
        return psycopg.connect(self.url, autocommit=True, options=options)

    def run(self, statements: str) -> list[tuple]:
        """As one transaction. Returns the rows of the first."""
        with self.connect() as database:
            cursor = database.execute(statements)
            return cursor.fetchall() if cursor.description is not None else []

    def psql(self, statements: str) -> None:
        """Whatever they give is thrown away."""
        command = [_programs(self.is_newest) / "psql", self.url, "-c", statements]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def _run(self, program: str, *words: object) -> None:
        command = [_programs(self.is_newest) / program, "-D", self._folder / "data", *words]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, user=_USER, cwd=self._folder)


@contextmanager
def open_server(is_newest: bool = False, primary: Server | None = None) -> Iterator[Server]:
    with tempfile.TemporaryDirectory() as name:  # pytest's folders are closed to other users
        if _USER:
            shutil.chown(name, _USER)
        server = Server(Path(name), reserve_port(Path(name)), is_newest)
        if primary:
            server.copy_from(primary)
        else:
            server.create()
        server.start()
        try:
            yield server
        finally:
            server.crash()

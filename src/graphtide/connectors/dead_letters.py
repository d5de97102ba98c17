"""The file of bad records, one line of JSON for each. Several processes may share it."""

import base64
import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from graphtide.protocol.errors import Error
from graphtide.system.files import sync


class DeadLetterError(Error):
    """The file cannot be written, so the connector must not go past the record."""


class DeadLetters:
    """It may also be a pipe or a device, which is only written to."""

    def __init__(self, path: Path) -> None:
        self._path = path
        with self._writing():
            self._is_regular = path.is_file() or not path.exists()
            self._file = path.open("a+b" if self._is_regular else "ab", buffering=0)
            if self._is_regular:
                sync(path.resolve().parent)

    def add(self, source: str, offset: str, reason: str, record: bytes) -> None:
        letter = {"source": source, "offset": offset, "reason": reason}
        try:
            letter["record"] = record.decode()
        except UnicodeDecodeError:
            letter["record_base64"] = base64.b64encode(record).decode()
        line = msgspec.json.encode(letter) + b"\n"
        with self._writing():
            (self._append if self._is_regular else self._write)(line)

    def sync(self) -> None:
        if self._is_regular:
            with self._writing():
                os.fsync(self._file.fileno())

    def close(self) -> None:
        self._file.close()

    def _append(self, line: bytes) -> None:
        """Whole or not at all, and never behind half a line that a crash has left."""
        fcntl.flock(self._file, fcntl.LOCK_EX)
        size = self._file.seek(0, os.SEEK_END)
        try:
            is_torn = size and os.pread(self._file.fileno(), 1, size - 1) != b"\n"
            self._write(b"\n" + line if is_torn else line)
        except OSError:
            self._file.truncate(size)
            raise
        finally:
            fcntl.flock(self._file, fcntl.LOCK_UN)

    def _write(self, data: bytes) -> None:
        while data:
            data = data[self._file.write(data) :]

    @contextlib.contextmanager
    def _writing(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise DeadLetterError(f"cannot write {self._path}: {error}") from error

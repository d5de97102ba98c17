"""What servers print: one JSON object on each line of standard error.

Every line has `time` (UTC), `level`, `node`, `program`, `pid`, `logger` and `message`. A traceback
is the field `exception`, so one event is never more than one line.

A thread of its own writes them, so a disk or a reader that hangs holds up no work.
"""

import json
import logging
import os
import sys
import threading
from datetime import UTC, datetime
from queue import SimpleQueue
from typing import NoReturn

MOST_QUEUED_LINES = 10_000
FLUSH_S = 1.0


class JsonLines(logging.Formatter):
    def __init__(self, node: str, program: str) -> None:
        super().__init__()
        self._origin = {"node": node, "program": program}

    def format(self, record: logging.LogRecord) -> str:
        event = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._origin,
            "pid": record.process,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            event["exception"] = self.formatException(record.exc_info)
        return json.dumps(event)


class QueuedOutput(logging.Handler):
    """Lines that find no room, in the queue or on the disk, are lost and counted."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._queue: SimpleQueue[bytes | threading.Event] = SimpleQueue()
        self._dropped = 0  # like the next, it only rises, and has one writer
        self._failed = 0
        threading.Thread(target=self._keep_writing, name="output", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._queue.qsize() >= MOST_QUEUED_LINES:
            self._dropped += 1
            return
        try:
            self._queue.put(self._line(record))
        except Exception:  # noqa: BLE001 - as in any handler, a bad message must not end its caller
            self.handleError(record)

    def flush(self) -> None:
        """`logging.shutdown` calls it, and so does an orderly exit."""
        self._queue.put(is_written := threading.Event())
        is_written.wait(FLUSH_S)

    def _line(self, record: logging.LogRecord) -> bytes:
        return f"{self.format(record)}\n".encode()

    def _keep_writing(self) -> NoReturn:
        reported = 0
        while True:
            if isinstance(item := self._queue.get(), threading.Event):
                item.set()
            elif not self._write(item):
                self._failed += 1
            elif lost := self._dropped + self._failed - reported:
                message = f"{lost} lines of output were lost"
                notice = logging.LogRecord(__name__, logging.WARNING, "", 0, message, None, None)
                reported += lost * self._write(self._line(notice))

    def _write(self, line: bytes) -> bool:
        try:
            while line:
                line = line[os.write(self._descriptor, line) :]
        except OSError:
            return False
        return True


def exit_at_once(status: int) -> NoReturn:
    """Wait for no thread, except briefly for the last lines."""
    logging.shutdown()
    os._exit(status)


def log_as_json(node: str, program: str) -> None:
    """Call once, as a server process starts."""
    handler = QueuedOutput(sys.stderr.fileno())
    handler.setFormatter(JsonLines(node, program))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)

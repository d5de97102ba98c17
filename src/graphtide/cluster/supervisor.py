"""The first process of a node, which keeps the node's other processes running.

Children never outlive their supervisor, however it dies, and the children of two supervisors of
one node never overlap. Only the main thread starts children: the kernel ties a child's life to the
thread that started it.

It shares a small machine with a worker, so it imports nothing beyond the standard library.
"""

import json
import logging
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from graphtide.cluster.layout import RunFolder
from graphtide.node.logs import log_as_json
from graphtide.protocol.errors import ClusterError
from graphtide.system.files import fingerprint
from graphtide.system.linux import bound_to_this_process
from graphtide.system.locks import claim, exclusive

logger = logging.getLogger("graphtide.cluster.supervisor")

TICK_S = 0.1
FIRST_BACKOFF_S = 0.2
LONGEST_BACKOFF_S = 3.0
HEALTHY_AFTER_S = 10.0
STOP_GRACE_S = 3.0
SETTLE_S = 1.0


@dataclass(frozen=True)
class SupervisorPlan:
    """The JSON file in a run folder that tells its supervisor what to do."""

    node: str
    data: str  # the node's data folder
    commands: dict[str, list[str]]  # by the name of the program
    cpus: list[int]  # to pin them all to, if any


class Child:
    """A program that is restarted when it exits, more slowly if it keeps exiting."""

    def __init__(self, name: str, command: list[str], lock: int) -> None:
        self._name = name
        self._command = command
        self._lock = lock
        self._process: subprocess.Popen[bytes] | None = None
        self._start_at = 0.0
        self._backoff_s = FIRST_BACKOFF_S

    def tend(self, now: float) -> None:
        if self._process is None:
            if now >= self._start_at:
                self._start(now)
        elif (code := self._process.poll()) is not None:
            self._retry_later(now, f"exited with status {code}")

    def keeps_failing(self) -> bool:
        return self._process is None and self._backoff_s == LONGEST_BACKOFF_S

    def ask_to_stop(self) -> None:
        if self._process is not None:
            self._process.terminate()

    def reap(self, deadline: float) -> None:
        if self._process is None:
            return
        try:
            self._process.wait(max(0.0, deadline - time.monotonic()))
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()

    def _start(self, now: float) -> None:
        self._start_at = now
        try:
            self._process = subprocess.Popen(
                self._command,
                pass_fds=[self._lock],
                preexec_fn=bound_to_this_process(),
            )
        except OSError as error:
            self._retry_later(now, f"could not start: {error}")

    def _retry_later(self, now: float, reason: str) -> None:
        if now - self._start_at > HEALTHY_AFTER_S:
            self._backoff_s = FIRST_BACKOFF_S
        logger.warning("%s %s; restarting in %.1f s", self._name, reason, self._backoff_s)
        self._process = None
        self._start_at = now + self._backoff_s
        self._backoff_s = min(2 * self._backoff_s, LONGEST_BACKOFF_S)


class DataFolder:
    """Notices when a node's data is removed or swapped under its running processes.

    They would carry on writing to files that no longer have a name, and confirm what is not saved.
    The mark is the name of an empty file, which takes no block of a disk that may be full.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._mark = path / "run-none"

    def adopt(self) -> None:
        self._mark = self._path / f"run-{os.urandom(8).hex()}"
        self._path.mkdir(mode=0o700, parents=True, exist_ok=True)
        for earlier in self._path.glob("run-*"):
            earlier.unlink()
        self._mark.touch()

    def is_adopted(self) -> bool:
        return self._mark.exists()

    def await_settled(self) -> None:
        before = None
        while (now := fingerprint(self._path)) != before:
            before = now
            time.sleep(SETTLE_S)


class StopRequest:
    """Becomes true when this process is asked to stop, or its run folder is deleted or renamed."""

    def __init__(self, run: RunFolder) -> None:
        self._run = run
        self._own = os.fstat(os.open(run.path, os.O_PATH))  # stays open, so no other gets its inode
        self._signalled = False
        for number in signal.SIGTERM, signal.SIGINT:
            signal.signal(number, self._on_signal)

    def __bool__(self) -> bool:
        try:
            is_own = os.path.samestat(self._run.path.stat(), self._own)
        except (FileNotFoundError, NotADirectoryError):
            return True
        return self._signalled or not (is_own and self._run.claim.exists())

    def _on_signal(self, *_: object) -> None:
        self._signalled = True


def supervise(run: RunFolder, data: Path, commands: dict[str, list[str]]) -> None:
    """Run the named commands until told to stop, or until the run folder is deleted."""
    stop, folder = StopRequest(run), DataFolder(data)
    _flag(run.failure, raised=False)
    with claim(run.claim), exclusive(run.children_lock) as lock:
        while not stop:
            folder.adopt()
            children = [Child(name, command, lock) for name, command in commands.items()]
            try:
                _tend(run, children, until=lambda: bool(stop) or not folder.is_adopted())
            finally:
                _end(children, STOP_GRACE_S if stop else 0)
            if not stop:
                logger.warning("%s was removed or replaced; restarting once it has settled", data)
                folder.await_settled()


def _tend(run: RunFolder, children: list[Child], until: Callable[[], bool]) -> None:
    while not until():
        for child in children:
            child.tend(time.monotonic())
        _flag(run.failure, any(child.keeps_failing() for child in children))
        run.limit_output()
        time.sleep(TICK_S)


def _flag(path: Path, raised: bool) -> None:
    if raised != path.exists():
        try:
            path.touch() if raised else path.unlink()
        except OSError as error:
            logger.warning("%s", error)


def _end(children: list[Child], grace_s: float) -> None:
    for child in children:
        child.ask_to_stop()
    deadline = time.monotonic() + grace_s
    for child in children:
        child.reap(deadline)


def main() -> None:
    """Supervise the node whose run folder is named on the command line."""
    run = RunFolder(Path(sys.argv[1]))
    plan = SupervisorPlan(**json.loads(run.plan.read_bytes()))
    if plan.cpus:
        os.sched_setaffinity(0, plan.cpus)
    log_as_json(plan.node, "supervisor")
    try:
        supervise(run, Path(plan.data), plan.commands)
    except ClusterError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

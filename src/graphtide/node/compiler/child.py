"""Starting a compiler, and waiting for it. `up` imports this, so it does without Numba."""

import logging
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import IO

import msgspec
import psutil

from graphtide.protocol.errors import ClusterError
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT

# Servers use no BLAS, whose threads, one for each core, would spin while NumPy is imported.
# Kernels are vectorised by hand, so optimising them harder only takes a third longer.
SERVER_VARIABLES = {"OPENBLAS_NUM_THREADS": "1", "NUMBA_OPT": "2"}

logger = logging.getLogger(__name__)


class CompileRequest(msgspec.Struct, frozen=True):
    """By default, it is for what every worker needs, and what one with this model needs besides."""

    cores: int
    model_file: bytes = b""
    feature_limit: float = DEFAULT_FEATURE_LIMIT
    is_for_all_models: bool = False
    is_for_replay: bool = False  # as well
    only_traits: frozenset[str] = frozenset()  # instead, only what is listed for these
    is_background: bool = False  # it may run beside workers that serve


class Compiler:
    """Runs one child at a time, which dies with the thread that started it."""

    def __init__(self) -> None:
        self._child: subprocess.Popen[bytes] | None = None

    @contextmanager
    def running(self, request: CompileRequest) -> Iterator[Callable[[], bool]]:
        """Yields a function that tells whether it is done. Then waits, or raises `ClusterError`.

        The child is the first to be killed for memory. Another then goes on, with half the cores.
        """
        child: subprocess.Popen[bytes]

        def is_done() -> bool:
            nonlocal child, request
            if child.poll() == -signal.SIGKILL and request.cores > 1:
                request = msgspec.structs.replace(request, cores=request.cores // 2)
                child = self._start(request, output)
            return child.returncode == 0

        with tempfile.TemporaryFile("w+") as output:
            child = self._start(request, output)
            try:
                yield is_done
                if not is_done() and child.returncode == -signal.SIGKILL:
                    child = self._start(request, output)  # the block has freed its memory
                while child.returncode is None:
                    child.wait()
                    is_done()
                if child.returncode != 0:
                    output.seek(0)
                    cause = output.read() + _ending(child.returncode)
                    raise ClusterError(f"the kernels did not compile:\n{cause}")
            finally:
                self._child = None
                child.kill()
                child.wait()

    def _start(self, request: CompileRequest, output: IO[str]) -> subprocess.Popen[bytes]:
        command = [sys.executable, "-m", "graphtide.node.compiler", str(os.getpid())]
        variables = os.environ | SERVER_VARIABLES
        with tempfile.TemporaryFile() as given:
            given.write(msgspec.msgpack.encode(request))
            given.seek(0)
            self._child = subprocess.Popen(
                command, stdin=given, stdout=output, stderr=output, env=variables
            )
        return self._child

    def attempt(self, request: CompileRequest) -> None:
        """For a caller that can compile for itself, only more slowly."""
        try:
            with self.running(request):
                logger.info("compiling kernels")
        except (OSError, ClusterError) as error:
            logger.warning("the compiler failed: %s", error)

    def pids(self) -> list[int]:
        """Those of the child and its own children. Any thread may ask."""
        with suppress(psutil.Error):  # it has just ended
            if child := self._child:
                return [child.pid, *(each.pid for each in psutil.Process(child.pid).children())]
        return []


def _ending(code: int) -> str:
    if code == -signal.SIGKILL:
        return "the compiler was killed, probably for lack of memory"
    return f"the compiler exited with {code}"

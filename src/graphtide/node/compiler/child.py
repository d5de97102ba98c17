"""Starting a compiler, and waiting for it. `up` imports this, so it does without Numba."""

import logging
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import msgspec
import psutil

from graphtide.protocol.errors import ClusterError
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT

# Servers use no BLAS, whose threads, one for each core, would spin while NumPy is imported.
# Kernels are vectorised by hand, so optimising them harder only takes a third longer.
SERVER_VARIABLES = {"OPENBLAS_NUM_THREADS": "1", "NUMBA_OPT": "2"}

logger = logging.getLogger(__name__)


class Request(msgspec.Struct, frozen=True):
    """By default, it is for what every worker needs, and what one with this model needs besides."""

    cores: int
    model_file: bytes = b""
    feature_limit: float = DEFAULT_FEATURE_LIMIT
    is_for_all_models: bool = False
    only_traits: frozenset[str] = frozenset()  # instead, only what is listed for these
    is_background: bool = False  # it may run beside workers that serve


class Compiler:
    """Runs one child at a time, which dies with the thread that started it."""

    def __init__(self) -> None:
        self._child: subprocess.Popen[bytes] | None = None

    @contextmanager
    def running(self, request: Request) -> Iterator[Callable[[], bool]]:
        """Yields a function that tells whether it is done. Then waits, or raises `ClusterError`."""
        command = [sys.executable, "-m", "graphtide.node.compiler", str(os.getpid())]
        with tempfile.TemporaryFile() as given, tempfile.TemporaryFile("w+") as output:
            given.write(msgspec.msgpack.encode(request))
            given.seek(0)
            self._child = child = subprocess.Popen(
                command,
                stdin=given,
                stdout=output,
                stderr=output,
                env=os.environ | SERVER_VARIABLES,
            )
            try:
                yield lambda: child.poll() == 0
                if child.wait() != 0:
                    output.seek(0)
                    cause = output.read() or f"the compiler exited with {child.returncode}"
                    raise ClusterError(f"the kernels did not compile:\n{cause}")
            finally:
                self._child = None
                child.kill()
                child.wait()

    def attempt(self, request: Request) -> None:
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

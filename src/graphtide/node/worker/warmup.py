"""Compiling all of a worker's kernels before it needs them.

A process that has compiled keeps hundreds of MiB, in LLVM and Numba, which would count against
a worker's limit. So a worker has a child fill the cache on disk, and only loads from there.
"""

import logging
import os
import subprocess
import sys
from contextlib import suppress
from typing import Any

from graphtide.dataflow.warmup import compile_for, compile_kernels, compile_questions
from graphtide.kernels.caching import KernelCache
from graphtide.model.files import load_model, stand_in
from graphtide.model.weights import Model
from graphtide.node import tuning
from graphtide.node.exchange.pump import compile_pump
from graphtide.node.linux import PROC, die_with
from graphtide.node.reads.source import compile_source
from graphtide.node.reads.threads import compile_threads
from graphtide.node.worker.threads import process_cpu_s

_KILLED_FIRST = "1000"  # the highest score that a process can have with the OOM killer

logger = logging.getLogger(__name__)


def compile_all(model: Model | None = None) -> None:
    """First call it with no model, for what most need, and then for what one needs besides."""
    if model is None:
        compile_threads()
        compile_pump()
        compile_kernels()
    else:
        compile_for(model)
    compile_source(model := model or load_model(stand_in()))
    compile_questions(model)


class KernelLoader:
    """Starts a child only if the cache lacks a kernel. If that fails, this process compiles."""

    def __init__(self) -> None:
        self._child: subprocess.Popen[bytes] | None = None

    def load_all(self, model: Model | None = None, model_file: bytes = b"") -> None:
        """As `compile_all`. Give the file that the model came from. One thread may call it."""
        load, has_tried = KernelCache.load_overload, False

        def load_once_compiled(*given: Any) -> Any:
            """Numba holds its lock meanwhile, so no other thread begins to compile."""
            nonlocal has_tried
            if (found := load(*given)) is not None or has_tried:
                return found
            has_tried = True
            self._run_child(model_file, model.schema.feature_limit if model else 0)
            return load(*given)

        KernelCache.load_overload = load_once_compiled  # type: ignore[method-assign, assignment]
        try:
            compile_all(model)
        finally:
            KernelCache.load_overload = load  # type: ignore[method-assign]

    def child_cpu_s(self) -> float:
        """For how long the child has run, or 0 if there is none. Any thread may ask."""
        with suppress(OSError):  # it has just ended
            if child := self._child:
                return process_cpu_s(child.pid)
        return 0.0

    def _run_child(self, model_file: bytes, feature_limit: float) -> None:
        logger.info("compiling kernels")
        command = [sys.executable, "-m", __name__, str(os.getpid()), str(feature_limit)]
        try:
            with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as child:
                self._child = child
                _, complaint = child.communicate(model_file)
            if child.returncode:
                logger.warning("the compiler exited with %d: %s", child.returncode, complaint)
        except OSError as error:
            logger.warning("the compiler could not start: %s", error)
        finally:
            self._child = None


def _compile_for_parent() -> None:
    parent, feature_limit = sys.argv[1:]
    die_with(int(parent))
    tuning.lower_thread_priority()  # for a minute or more, perhaps beside workers that serve
    with suppress(OSError):  # it may be read-only
        (PROC / "self/oom_score_adj").write_text(_KILLED_FIRST)
    tuning.do_without_scipy()
    model_file = sys.stdin.buffer.read()
    compile_all(load_model(model_file, float(feature_limit)) if model_file else None)


if __name__ == "__main__":
    _compile_for_parent()

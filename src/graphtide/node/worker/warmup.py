"""Compiling all of a worker's kernels before it needs them.

A process that has compiled keeps hundreds of MiB, in LLVM and Numba, which would count against
a worker's limit. So a worker has a child fill the cache on disk, and only loads from there.
"""

from contextlib import suppress
from functools import partial

from graphtide.dataflow.warmup import compile_for, compile_kernels, compile_questions
from graphtide.kernels.caching import filled_on_demand
from graphtide.model.files import load_model, stand_in
from graphtide.model.weights import Model
from graphtide.node.compiler.child import Compiler, CompileRequest
from graphtide.node.exchange.pump import compile_pump
from graphtide.node.logserver.splicing import compile_splicing
from graphtide.node.reads.source import compile_source
from graphtide.node.reads.threads import compile_threads
from graphtide.node.worker.threads import process_cpu_s


def compile_all(model: Model | None = None) -> None:
    """First call it with no model, for what most need, and then for what one needs besides."""
    if model is None:
        compile_threads()
        compile_pump()
        compile_splicing()  # for log nodes that share the cache, as those of an image do
        compile_kernels()
    else:
        compile_for(model)
    compile_source(model := model or load_model(stand_in()))
    compile_questions(model)


class KernelLoader:
    """Starts a child only if the cache lacks a kernel. If that fails, this process compiles."""

    def __init__(self, cores: int) -> None:
        self._compiler, self._cores = Compiler(), cores

    def load_all(self, model: Model | None = None, model_file: bytes = b"") -> None:
        """As `compile_all`. Give the file that the model came from. One thread may call it."""
        feature_limit = model.schema.feature_limit if model else 0
        request = CompileRequest(self._cores, model_file, feature_limit, is_background=True)
        with filled_on_demand(partial(self._compiler.attempt, request)):
            compile_all(model)

    def child_cpu_s(self) -> float:
        """For how long the compiler's processes have run, if there are any. Any thread may ask."""
        with suppress(OSError):  # one has just ended
            return sum(map(process_cpu_s, self._compiler.pids()))
        return 0.0

"""Compiling all of a worker's kernels before it needs them."""

from graphtide.dataflow.warmup import compile_for, compile_kernels
from graphtide.model.files import load_model, stand_in
from graphtide.model.weights import Model
from graphtide.node.reads.fast_path import compile_fast_path


def compile_all(model: Model | None = None) -> None:
    """First call it with no model, for what most need, and then for what one needs besides."""
    if model is None:
        compile_kernels()
    else:
        compile_for(model)
    compile_fast_path(model or load_model(stand_in()))

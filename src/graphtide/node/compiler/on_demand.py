"""Compiling in parallel for a process that runs the dataflow itself, as `export` does."""

from contextlib import AbstractContextManager
from functools import partial

from graphtide.kernels.caching import filled_on_demand
from graphtide.model.weights import Model
from graphtide.node.compiler.child import Compiler, CompileRequest
from graphtide.node.compiler.signatures import traits_of


def compiling_on_demand(model: Model, cores: int) -> AbstractContextManager[None]:
    """If the cache lacks a kernel meanwhile, a child compiles all that a lone worker needs."""
    request = CompileRequest(cores, only_traits=traits_of(model))
    return filled_on_demand(partial(Compiler().attempt, request))

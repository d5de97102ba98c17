"""Compiling in parallel for a process that runs the dataflow itself, as `export` does."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial

from graphtide.kernels.caching import filled_on_demand
from graphtide.model.weights import Model
from graphtide.node.compiler.child import Compiler, CompileRequest
from graphtide.node.compiler.signatures import traits_of


def compiling_on_demand(model: Model, cores: int, *traits: str) -> AbstractContextManager[None]:
    """If the cache lacks a kernel meanwhile, `compiler_for` fills it."""
    return filled_on_demand(compiler_for(model, cores, *traits))


def compiler_for(model: Model, cores: int, *traits: str) -> Callable[[], None]:
    """A call that has a child compile what a lone worker needs, and all with these traits."""
    return partial(Compiler().attempt, CompileRequest(cores, only_traits=traits_of(model, *traits)))

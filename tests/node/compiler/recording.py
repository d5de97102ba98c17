"""`make signatures`: write the list of kernels and their types, from real calls.

Each sample model runs in a process of its own, since Numba asks its cache only at a first call.
"""

import functools
import inspect
import json
import multiprocessing
from collections import defaultdict
from pkgutil import resolve_name

import msgspec
import numpy as np
from msgspec.structs import replace
from numba import types
from numba.core.compiler import Compiler, DefaultPassBuilder, Flags, compile_extra
from numba.core.registry import cpu_target
from numba.core.sigutils import normalize_signature
from numba.core.typed_passes import NopythonTypeInference

from graphtide.dataflow.in_process import embed
from graphtide.dataflow.warmup import _batch, compile_kernels
from graphtide.kernels.caching import KernelCache
from graphtide.kernels.compiling import _OPTIONS
from graphtide.model.files import load_model, read_program, save_program, stand_in
from graphtide.node.compiler.parallel import compile_listed
from graphtide.node.compiler.signatures import (
    FILE,
    WORKER,
    Signature,
    Signatures,
    name_of,
    traits_of,
)
from graphtide.node.worker.warmup import compile_all
from graphtide.protocol.schema import KeepRule
from graphtide.protocol.updates import Op
from graphtide.system.cores import allowed_cores
from tests.programs import FAMILIES, gcn, means

# One for each type of rows, and one that mixes two.
PROGRAMS = [read_program(stand_in())]
PROGRAMS += [FAMILIES[name]() for name in ("typed sage", "gat with attributes", "gcn")]
KEEPS = [(), (KeepRule(within_ms=1000),), (KeepRule(within_ms=1000, latest=4),)]


def samples():
    for keep in KEEPS:
        for program in PROGRAMS:
            yield save_program(replace(program, keep=keep * max(1, len(program.edge_types))))
    yield from map(save_program, (means(), means(scale=5.0), gcn(hidden=32, width=32)))


def as_export_does(model):
    ids, schema = np.arange(2000), model.schema
    steps = (Op.SET_FEATURES, ids), (Op.ADD_EDGE, ids), (Op.ADD_EDGE, ids[5:6])
    batches = [_batch(op, some, some * (some % 2), schema) for op, some in steps]
    embed(model, batches, batches[0].src)


def calls_for(model_file):
    """What Python calls, each with the traits of its first caller."""
    calls, model, load = {}, load_model(model_file), KernelCache.load_overload

    def record(cache, signature, context):
        arguments, result = normalize_signature(signature)
        if _is_public(cache._function):
            call = name_of(cache._function), tuple(arguments), result, cache._options == "None"
            calls.setdefault(call, traits)
        return load(cache, signature, context)

    KernelCache.load_overload = record
    traits = traits_of(model)
    as_export_does(model)
    traits = traits_of(model, WORKER)
    if model_file == next(samples()):
        compile_all()
    compile_kernels(model)
    compile_all(model)
    return calls


def _is_public(function):
    """Whether it can be found by its name, unlike a closure."""
    return "<" not in function.__qualname__


class _OnlyTyping(Compiler):
    def define_pipelines(self):
        passes = DefaultPassBuilder.define_untyped_pipeline(self.state)
        passes.add_pass(NopythonTypeInference)
        passes.finalize()
        self.state.cr = self.state  # which is then the result
        return [passes]


@functools.cache
def inner_calls(function, arguments):
    """Every compiled function that this one calls, directly or not, with its arguments' types."""
    contexts, calls = (cpu_target.typing_context, cpu_target.target_context), set()
    flags = cpu_target.options.parse_as_flags(Flags(), {"nopython": True, **_OPTIONS})
    typed = compile_extra(*contexts, function, arguments, None, flags, {}, None, _OnlyTyping)
    for call, signature in typed.calltypes.items():
        callee = typed.typemap[call.func.name] if getattr(call, "op", "") == "call" else None
        if isinstance(callee, types.Dispatcher):
            inner = callee.dispatcher.py_func, tuple(signature.args)
            calls |= {inner, *inner_calls(*inner)}
    return calls


def merged(recordings):
    whole, callers = Signatures(), defaultdict(list)
    for call, traits in (each for calls in recordings for each in calls.items()):
        callers[call].append(traits)
        for function, arguments in inner_calls(inspect.unwrap(resolve_name(call[0])), call[1]):
            if _is_public(function):
                callers[name_of(function), arguments, None, False].append(traits)
    for (name, arguments, result, is_c_function), traits in callers.items():
        words, needs = tuple(map(whole.word_for, arguments)), frozenset.intersection(*traits)
        try:
            assert tuple(map(whole.type_of, words)) == arguments
        except (AttributeError, AssertionError):
            print(f"left to its caller, since its types have no words: {name}{words}")
            continue
        entry = Signature(name, words, str(result or ""), is_c_function, tuple(sorted(needs)))
        whole.kernels.append(entry)
    whole.kernels.sort()
    return whole


def as_text(whole):
    """JSON, with a line for each entry, so that changes are easy to read and to merge."""
    parts = [
        '"kernels": [\n' + ",\n".join(map(json.dumps, msgspec.to_builtins(whole.kernels))) + "\n]"
    ]
    for name in ("tuples", "records"):
        lines = (json.dumps(dict([each]))[1:-1] for each in sorted(getattr(whole, name).items()))
        parts.append(f'"{name}": {{\n' + ",\n".join(lines) + "\n}")
    return "{\n" + ",\n".join(parts) + "\n}\n"


if __name__ == "__main__":
    listed = Signatures.read()
    compile_listed(listed, listed.kernels, allowed_cores())
    with multiprocessing.get_context("fork").Pool(allowed_cores(), maxtasksperchild=1) as pool:
        first, *others = samples()
        recordings = [pool.apply(calls_for, [first])]  # alone, since all need what it compiles
        recordings += pool.map(calls_for, others, 1)
    FILE.write_text(as_text(merged(recordings)))

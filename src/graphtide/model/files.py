"""Model files: safetensors, with a metadata entry "graphtide" that says what the tensors are.

The entry is JSON. It is a `Program`, with the names of tensors in place of its arrays. In older
files it is a `Chain`, or it says that the tensors are the `state_dict` of a plain GraphSAGE.
Metadata that is not understood is refused, since it may ask for another computation.
"""

import json
import math
from collections import Counter
from datetime import timedelta
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
import safetensors
import safetensors.numpy

from graphtide.model.checking import schema_of, shapes_of
from graphtide.model.lowering import lower
from graphtide.model.migrations import migrated
from graphtide.model.program import Program
from graphtide.model.steps import AggregateStep, Aggregator, Chain, Relu, Step, program_of
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.conventions import Conventions
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.keep import Keep, rules_of
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT, MAX_WITHIN_MS, Schema

_ENTRY = "graphtide"
_FRAMEWORK = "format"  # an entry in which many tools note their framework, such as "pt"

_Tensors = dict[str, Float64s]


class _SageKeep(msgspec.Struct, forbid_unknown_fields=True):
    within_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_WITHIN_MS / 1000)] | None = None
    latest: int | None = None

    def as_keep(self) -> Keep:
        return Keep(timedelta(seconds=self.within_s) if self.within_s else None, self.latest)


class _Sage(msgspec.Struct, forbid_unknown_fields=True):
    """The entry of a file whose tensors are a plain GraphSAGE's `state_dict`."""

    architecture: Literal["sage"]
    aggr: Aggregator | tuple[Aggregator, ...]
    activation: Literal["relu"]
    keep: _SageKeep | None = None


def load_model(data: bytes, feature_limit: float | None = None) -> Model:
    """Read the contents of a model file. Raises `InvalidInput` if it is broken or unsafe.

    Unless one is given, the limit is the usual one, or the file's own if that is lower.
    """
    program = _read(data)
    return lower(program, limit_for(program, feature_limit))


def limit_for(program: Program, given: float | None) -> float:
    """The limit on features with which it is served. Raises `InvalidInput`."""
    highest = math.inf if program.feature_limit is None else program.feature_limit
    limit = min(DEFAULT_FEATURE_LIMIT, highest) if given is None else given
    if not 0 < limit < math.inf:
        raise InvalidInput(f"the feature limit must be positive and finite, not {limit}")
    if limit > highest:
        raise InvalidInput(
            f"the model is known to be exact only for features of up to {highest:g}, and the "
            f"feature limit is {limit:g}. Export it with feature_limit={limit:g}, or start a "
            f"cluster with --feature-limit {highest:g}"
        )
    return limit


def read_program(data: bytes) -> Program:
    """What any model file computes. Raises `InvalidInput` if the file is broken."""
    shapes_of(program := _read(data))
    return program


def as_accepted(data: bytes, *, has_times: bool = True) -> bytes:
    """For a file that a cluster has stored: the same, without what earlier releases ignored.

    If the cluster's edges have no times, that includes any `keep`.
    """
    description = json.loads(_metadata(data)[_ENTRY])
    if description["architecture"] == "sage":
        known = set(_Sage.__struct_fields__) - (set() if has_times else {"keep"})
        description = {key: value for key, value in description.items() if key in known}
    return safetensors.numpy.save(safetensors.numpy.load(data), {_ENTRY: json.dumps(description)})


def stored_program(data: bytes) -> Program:
    """That of a file that a cluster has stored, perhaps without its `keep`."""
    return read_program(as_accepted(data, has_times=False))


def stored_schema(data: bytes) -> Schema:
    """Likewise, and with the default limit."""
    return schema_of(stored_program(data), DEFAULT_FEATURE_LIMIT)


def stored_conventions(data: bytes) -> Conventions:
    return stored_schema(data).conventions


def unmigrated_conventions(data: bytes) -> Conventions:
    """Those that a stored file records, in the words of the release that exported it."""
    return msgspec.convert(json.loads(_metadata(data)[_ENTRY]).get("conventions", ()), Conventions)


def save_program(program: Program) -> bytes:
    """The contents of a model file."""
    return _save(program)


def save_chain(chain: Chain) -> bytes:
    """The contents of a model file of the older form."""
    return _save(chain)


def _read(data: bytes) -> Program:
    tensors, description = _parse(data)
    kind: Any = Program if description["architecture"] == "program" else Chain
    described: Program | Chain
    try:
        if description["architecture"] in ("program", "chain"):
            described = msgspec.convert(
                description, kind, dec_hook=lambda _, name: _take(tensors, name)
            )
        else:
            described = _read_sage(tensors, description)
    except (msgspec.ValidationError, UnicodeEncodeError) as error:
        raise InvalidInput(f"the model's description is wrong: {error}") from error
    if tensors:
        raise InvalidInput(f"the model has tensors that it does not use: {sorted(tensors)}")
    return migrated(described) if isinstance(described, Program) else program_of(described)


def _save(described: Program | Chain) -> bytes:
    tensors: _Tensors = {}

    def name(tensor: Float64s) -> str:
        tensors[key := f"tensors.{len(tensors)}"] = np.ascontiguousarray(tensor)
        return key

    description = msgspec.to_builtins(described, enc_hook=name)
    for later in ("keep", "feature_limit", "categories", "category_tables"):
        if not description.get(later):  # so the file, and its digest, are those of earlier releases
            description.pop(later, None)
    return safetensors.numpy.save(tensors, {_ENTRY: msgspec.json.encode(description).decode()})


def stand_in(width: int = 16, seed: int = 0, depth: int = 2, keep: Keep | None = None) -> bytes:
    """The file of an untrained `GraphSAGE(width, width, depth, aggr=["mean", "max"])`."""
    random = np.random.default_rng(seed)
    shapes = {
        "lin_l.weight": ((width, 2 * width), 2 * width),
        "lin_l.bias": ((width,), 2 * width),
        "lin_r.weight": ((width, width), width),
    }
    tensors = {
        f"convs.{layer}.{name}": (random.uniform(-1, 1, shape) / inputs**0.5).astype(np.float32)
        for layer in range(depth)
        for name, (shape, inputs) in shapes.items()
    }
    description: dict[str, object] = {
        "architecture": "sage",
        "aggr": ["mean", "max"],
        "activation": "relu",
    }
    if keep:
        limits = {"within_s": keep.rule().within_ms / 1000, "latest": keep.rule().latest}
        description["keep"] = {name: limit for name, limit in limits.items() if limit}
    return safetensors.numpy.save(tensors, {_ENTRY: json.dumps(description)})


def _parse(data: bytes) -> tuple[_Tensors, dict[str, Any]]:
    try:
        tensors = safetensors.numpy.load(data)
    except (safetensors.SafetensorError, KeyError, TypeError) as error:
        raise InvalidInput(
            f"the model is not a readable safetensors file ({error}); "
            "write one with graphtide.export"
        ) from error
    try:
        metadata = _metadata(data)
        description = json.loads(metadata[_ENTRY], object_pairs_hook=_without_repeats)
        description["architecture"]
    except InvalidInput:
        raise
    except (KeyError, TypeError, ValueError, RecursionError) as error:
        raise InvalidInput(
            'the model needs a metadata entry "graphtide", as `graphtide.export` writes it'
        ) from error
    if others := sorted(metadata.keys() - {_ENTRY, _FRAMEWORK}):
        raise InvalidInput(f"the model has metadata entries that are not understood: {others}")
    for name, tensor in tensors.items():
        if tensor.dtype.kind != "f" or not np.isfinite(tensor).all():
            raise InvalidInput(f"the model's tensor {name} must hold finite floats")
    return {name: tensor.astype(np.float64) for name, tensor in tensors.items()}, description


def _metadata(data: bytes) -> dict[str, str]:
    """The library reads it only from a path."""
    header = json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")])
    return dict(header["__metadata__"])


def _without_repeats(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if repeated := [key for key, count in Counter(key for key, _ in pairs).items() if count > 1]:
        raise InvalidInput(f"the model's description is wrong: it gives {repeated[0]!r} twice")
    return dict(pairs)


def _take(tensors: _Tensors, name: str) -> Float64s:
    if name not in tensors:
        raise InvalidInput(f"the model has no tensor named {name}")
    return tensors.pop(name)


def _read_sage(tensors: _Tensors, description: dict[str, Any]) -> Program:
    architecture, activation = description["architecture"], description.get("activation")
    if (architecture, activation) != ("sage", "relu"):
        raise InvalidInput(f"the model is {architecture} with {activation}, not sage with relu")
    sage = msgspec.convert(description, _Sage)
    names = (sage.aggr,) if isinstance(sage.aggr, str) else sage.aggr
    first = _take_conv(tensors, "convs.0", names)
    steps: list[Step] = [first]
    while f"{(prefix := f'convs.{len(steps) // 2 + 1}')}.lin_l.weight" in tensors:
        steps += [Relu(), _take_conv(tensors, prefix, names)]
    program = program_of(Chain(first.weight.shape[1] // (len(names) + 1), "both", steps))
    rules = rules_of(sage.keep.as_keep() if sage.keep else None, Schema(program.width))
    return msgspec.structs.replace(program, keep=rules)


def _take_conv(tensors: _Tensors, prefix: str, aggr: tuple[Aggregator, ...]) -> AggregateStep:
    left, bias, own = (
        _take(tensors, f"{prefix}.{name}")
        for name in ("lin_l.weight", "lin_l.bias", "lin_r.weight")
    )
    if own.ndim != 2 or left.size == 0 or left.shape != (len(own), own.shape[1] * len(aggr)):
        raise InvalidInput(f"the shapes of the model's {prefix} do not fit aggr {list(aggr)}")
    return AggregateStep(np.hstack([left, own]), bias, aggr)

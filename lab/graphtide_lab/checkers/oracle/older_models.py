"""What the files of the older architectures, "sage" and "chain", mean.

The engine reads them and makes programs of them too. So that its way is checked, none of it is used
here.
"""

import json
from typing import Any, NamedTuple

import numpy as np
import safetensors.numpy

from graphtide.model import program as ops
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.schema import KeepRule

_Step = dict[str, Any]  # the file's own JSON, with arrays for tensors' names


class SageLayer(NamedTuple):
    """row(v) = weight @ concat(aggregates of v's neighbours' inputs, input(v)) + bias"""

    weight: Float64s  # [outputs, (aggregators + 1) * inputs]
    bias: Float64s  # [outputs]


class Sage(NamedTuple):
    """A GraphSAGE model, with ReLU between its layers and none after the last."""

    layers: list[SageLayer]
    aggregators: list[str]
    keep: tuple[KeepRule, ...]

    @property
    def width(self) -> int:
        """How many features a vertex has."""
        return int(self.layers[0].weight.shape[1]) // (len(self.aggregators) + 1)


def read_sage(model_bytes: bytes) -> Sage:
    """Read a safetensors file that has PyG's `state_dict` names."""
    description, tensors = _read(model_bytes)
    layers: list[SageLayer] = []
    while f"convs.{len(layers)}.lin_l.weight" in tensors:
        names = ("lin_l.weight", "lin_r.weight", "lin_l.bias")
        *weights, bias = (tensors[f"convs.{len(layers)}.{name}"] for name in names)
        layers.append(SageLayer(np.hstack(weights), bias))
    aggr = description["aggr"]
    return Sage(layers, [aggr] if isinstance(aggr, str) else aggr, _keep(description))


def as_program(model_bytes: bytes) -> ops.Program:
    description, tensors = _read(model_bytes)
    steps: list[_Step] = []
    if description["architecture"] == "chain":
        width, direction = description["width"], description["direction"]
        for step in description["steps"]:
            steps.append(step | {k: tensors[step[k]] for k in ("weight", "bias") if k in step})
    else:
        sage = read_sage(model_bytes)
        width, direction = sage.width, "both"
        for layer in sage.layers:
            step = {"op": "aggregate", "aggr": sage.aggregators, "relations": None}
            steps += [step | layer._asdict(), {"op": "relu"}]
        steps.pop()
    operations: list[ops.Operation] = [ops.Features(0)]
    for step in steps:
        _append_step(operations, step, direction)
    return ops.Program(tuple(operations), (len(operations) - 1,), width, keep=_keep(description))


def _read(model_bytes: bytes) -> tuple[Any, dict[str, Float64s]]:
    header = json.loads(model_bytes[8 : 8 + int.from_bytes(model_bytes[:8], "little")])
    tensors = {k: v.astype(np.float64) for k, v in safetensors.numpy.load(model_bytes).items()}
    return json.loads(header["__metadata__"]["graphtide"]), tensors


def _keep(description: Any) -> tuple[KeepRule, ...]:
    keep = description.get("keep")
    return (KeepRule(round(1000 * keep.get("within_s", 0)), keep.get("latest", 0)),) if keep else ()


def _append_step(operations: list[ops.Operation], step: _Step, direction: str) -> None:
    """Its input is the last operation, and so is its output then."""

    def value(operation: ops.Operation) -> int:
        operations.append(operation)
        return len(operations) - 1

    rows = len(operations) - 1
    if step["op"] == "aggregate":
        relations = _relations(step["relations"], direction)
        parts = [value(ops.Aggregate(x, rows, name)) for x in relations for name in step["aggr"]]
        value(ops.Concatenate((*parts, rows)))
    elif step["op"] == "smooth":  # as GCN does. With `self_loops`, each vertex has exactly one
        has_loops, [every] = step["self_loops"], _relations(None, direction)
        arcs = ops.Relation(None, every.direction, "never" if has_loops else "too")
        degree = value(ops.Aggregate(arcs, None, "sum", "one"))
        degree = value(ops.Linear(degree, np.ones((1, 1)), np.full(1, float(has_loops))))
        factor = value(ops.Apply(degree, "power", -0.5))
        sent = value(ops.Combine(rows, factor, "multiply"))
        total = value(ops.Aggregate(arcs, sent, "sum"))
        if has_loops:
            total = value(ops.Combine(total, sent, "add"))
        value(ops.Combine(total, factor, "multiply"))
    elif step["op"] == "relu":
        value(ops.Apply(rows, "relu"))
    elif step["op"] == "normalize":
        value(ops.Normalize(rows, "l2", 1e-12))
    if "weight" in step:
        value(ops.Linear(len(operations) - 1, step["weight"], step["bias"]))


def _relations(count: int | None, direction: str) -> list[ops.Relation]:
    """Under "inverse", each kind is two relations: all the forward ones come first."""
    if count and direction == "inverse":
        along = [ops.Relation((kind,), "forward") for kind in range(count // 2)]
        return along + [ops.Relation(each.kinds, "reverse") for each in along]
    kinds = [(kind,) for kind in range(count)] if count else [None]
    return [ops.Relation(each, "forward" if direction == "forward" else "both") for each in kinds]

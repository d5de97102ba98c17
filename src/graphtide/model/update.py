"""The update step of a layer: from some vertices' staged rows to their next rows.

It is done in float64 and in a fixed order, so that a row's bits depend on nothing but its inputs:
not on the other vertices, the thread, the worker, the replica or the processor.
"""

import math
from itertools import pairwise

import numpy as np
from llvmlite import binding

from graphtide.model.compiling import inline, kernel
from graphtide.model.lanes import (
    LANES,
    ROUNDER,
    Lanes,
    aligned_zeros,
    convert,
    load,
    maximum,
    multiply_add,
    splat,
    splat_like,
    store,
    where,
)
from graphtide.model.weights import SHORTEST, Model, Operation, Weights
from graphtide.protocol.arrays import Float64s, Floats, Int64s

GROUP = 64  # vertices that are updated together

_LARGEST = float(np.finfo(np.float32).max)
# Vertices that share each load of the weights. More would not fit the processor's registers.
_TOGETHER = 4 if binding.get_host_cpu_features().get("avx512f") else 2


def staging_space(weights: Weights) -> Float64s:
    """Room for `update`. Staged rows go at the start of the first `GROUP` rows."""
    # An odd number of cache lines, or the same column of every row would compete for one cache set.
    return aligned_zeros((2 * GROUP, weights.operations[:, 1:].max() + LANES // 2), np.float64)


def blank_rows(model: Model) -> list[Floats]:
    """For a vertex with no features and no edges, the output of each layer but the last."""
    rows: list[Floats] = [np.zeros(model.layers[0].input_width, np.float32)]
    for weights, following in pairwise(model.layers):
        staged, end = staging_space(weights), weights.operations[0, 1]
        staged[0, end - weights.input_width : end] = rows[-1]
        output = np.zeros((1, weights.output_width), following.aggregation.row_type)
        update(weights, np.zeros(1, np.int64), staged, output)
        rows.append(output[0])
    return rows[1:]


@inline
def _linear(
    parameters: Float64s, at: int, rows: Float64s, source: range, before: int, after: int
) -> int:
    """From these rows to the other half, with the parameters from `at` on. Returns their end."""
    for column in range(0, after, LANES):
        for row in range(source.start, source.stop, _TOGETHER):
            a = b = c = d = load(parameters, at, 0)
            for k in range(before):
                weights, cell = load(parameters, at + 1 + k, 0), np.uint64(k)
                a = multiply_add(splat(rows[np.uint64(row), cell]), weights, a)
                b = multiply_add(splat(rows[np.uint64(row + 1), cell]), weights, b)
                if _TOGETHER == 4:
                    c = multiply_add(splat(rows[np.uint64(row + 2), cell]), weights, c)
                    d = multiply_add(splat(rows[np.uint64(row + 3), cell]), weights, d)
            target = row ^ GROUP
            store(rows, target, column, a)
            store(rows, target + 1, column, b)
            if _TOGETHER == 4:
                store(rows, target + 2, column, c)
                store(rows, target + 3, column, d)
        at += before + 1
    return at


@inline
def _factor(operation: int, degree: int, rows: Float64s, row: int, width: int) -> float:
    """What an operation other than the linear one multiplies a row by."""
    if operation == Operation.DAMP:
        return 1 / math.sqrt(degree) if degree else 0.0
    if operation == Operation.NORMALIZE:
        squares = 0.0
        for column in range(width):
            squares += rows[row, column] * rows[row, column]
        return 1 / max(math.sqrt(squares), SHORTEST)
    return 1.0


@inline
def _to_steps(lanes: Lanes, step: float) -> Lanes:
    """The nearest multiples of a step, if there is one. Large lanes become such as float32."""
    rounder, limit = splat(ROUNDER * step), splat(2.0**23 * step)
    return where(limit > maximum(lanes, splat(0.0) - lanes), lanes + rounder - rounder, lanes)


@kernel
def update(weights: Weights, counts: Int64s, rows: Float64s, outputs: Floats) -> None:
    """Compute `outputs[i]` from the row staged in `rows[i]`, for each of up to `GROUP` counts.

    A count is that of the first relation. An output is never infinite, and never negative zero.
    """
    operations, half, at = weights.operations, 0, 0
    for step in range(len(operations)):
        operation, before, after = operations[step, 0], operations[step, 1], operations[step, 2]
        if operation == Operation.LINEAR:
            source = range(half, half + len(counts))
            half, at = half ^ GROUP, _linear(weights.parameters, at, rows, source, before, after)
            continue
        floor = splat(0.0 if operation == Operation.RELU else -np.inf)
        for i in range(len(counts)):
            factor = splat(_factor(operation, counts[i] + weights.loops, rows, half + i, before))
            for column in range(0, after, LANES):
                store(rows, half + i, column, maximum(load(rows, half + i, column) * factor, floor))
    for i in range(len(counts)):
        for column in range(0, weights.output_width, LANES):
            value = _to_steps(load(rows, half + i, column), weights.output_step)
            value = maximum(value, splat(-_LARGEST))
            result = convert(where(value > splat(_LARGEST), splat(_LARGEST), value), outputs.dtype)
            store(outputs, i, column, result + splat_like(result, 0.0))

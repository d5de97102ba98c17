"""The update step of a layer: from some vertices' staged rows to their next rows.

It interprets a short list of instructions for each type of vertex. An instruction is carried out
for all of a group's vertices of that type, so its weights are fetched once and decoding is cheap.
Its operands are columns of the staged row, which has room for every intermediate value.

It is done in float64 and in a fixed order, so that a row's bits depend on nothing but its inputs:
not on the other vertices, the thread, the worker, the replica or the processor. Lanes beyond a
value's width hold junk, which no instruction lets into a lane that counts.
"""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from graphtide.kernels import functions
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    ROUNDER,
    Lanes,
    absolute,
    add_lanes,
    address_of,
    aligned_zeros,
    convert,
    first_lanes,
    largest_lane,
    load,
    maximum,
    minimum,
    multiply_add,
    rounded,
    size_of,
    splat,
    splat_like,
    square_root,
    store,
    where,
)
from graphtide.model.packing import pack
from graphtide.model.tiles import multiply_tile
from graphtide.protocol.arrays import Float64s, Floats, Int64s
from graphtide.protocol.schema import TYPE_SHIFT

GROUP = 64  # vertices that are updated together

_LARGEST_FLOAT32, _LARGEST_FLOAT64 = float(np.finfo(np.float32).max), 2.0**500
_SOFTPLUS_LINEAR_FROM = 20.0  # as in torch
_GELU_SCALE, _GELU_CUBE, _GELU_LINEAR_FROM = 2 * math.sqrt(2 / math.pi), 0.044715, 100.0


class Code(IntEnum):
    """What an instruction does. Functions are named as in `graphtide.model.program`."""

    DENSE = 0  # `LANES` columns of a matrix product, given a bias and `width` rows of weights
    DIAGONAL = 1  # the same for one row of weights, lane by lane
    MULTIPLY = 2
    MAX = 3
    MIN = 4
    RELU = 5
    LEAKY_RELU = 6
    ELU = 7
    GELU = 8
    GELU_TANH = 9
    SILU = 10
    TANH = 11
    SIGMOID = 12
    SOFTPLUS = 13
    LOG1P = 14
    POWER = 15
    L2 = 16
    LAYER_NORM = 17
    RMS_NORM = 18
    SOFTMAX = 19
    LOG_SOFTMAX = 20
    ROUND = 21  # to multiples of its first row of parameters, and then add the others
    PACK = 22  # into the output row, where `other` is the tail. Its parameter is the step


class Instruction(NamedTuple):
    """`target`, `source` and `other` are columns. `at` is its first row of the parameters."""

    code: int
    target: int
    source: int
    width: int
    at: int = 0
    other: int = 0  # the second operand
    flag: int = 0  # a product is added to the target, and not to a bias; or `other` is one number


class Routine(NamedTuple):
    """One type's instructions, and the columns in which they leave its next row."""

    first: int
    stop: int
    result: int
    width: int
    packed: int = 0  # so many more instructions then pack values into that row


class UpdateProgram(NamedTuple):
    """Kernels check none of its numbers: `graphtide.model.assembling` keeps them in bounds."""

    routines: Int64s  # [types, `Routine`]
    instructions: Int64s  # [n, `Instruction`]
    parameters: Float64s  # [n, LANES]
    own_column: int  # of the staged row, where the vertex's own row begins
    input_width: int
    read_width: int  # of its first columns. The others need not be staged
    staged_width: int  # with the intermediate values
    output_width: int
    output_step: float  # every output is a multiple of it, unless it is 0


class Group(NamedTuple):
    """One thread's room for the vertices that it updates together."""

    staged: Float64s  # [GROUP, a little more than the staged width]
    types: Int64s  # [GROUP]
    members: Int64s  # those of one type


def empty_group(update: UpdateProgram) -> Group:
    """Lanes may be loaded from just before a staged row, so the first has another before it."""
    # An odd number of cache lines, or the same column of every row would compete for one cache set.
    staged = aligned_zeros((1 + GROUP, update.staged_width + LANES + LANES // 2), np.float64)
    return Group(staged[1:], np.zeros(GROUP, np.int64), np.zeros(GROUP + 1, np.int64))


@inline
def type_of(update: UpdateProgram, vertex_id: int) -> int:
    """Whatever the id is, it is a type that has a routine."""
    return max(0, min(vertex_id >> TYPE_SHIFT, len(update.routines) - 1))


@kernel
def run_update(update: UpdateProgram, group: Group, count: int, outputs: Floats) -> None:
    """Compute `outputs[i]` from the staged row and the type of each of the first `count`.

    An output is never infinite, and never negative zero.
    """
    for vertex_type in range(len(update.routines)):
        found = 0
        for i in range(count):
            group.members[found] = i
            found += group.types[i] == vertex_type
        if found:
            routine, members = update.routines[vertex_type], group.members[:found]
            instructions = update.instructions[routine[0] : routine[1]]
            _interpret(instructions, update.parameters, group.staged, members)
            for i in members:
                _write_out(update, group.staged, i, routine[2], routine[3], outputs)
            for n in range(routine[1], routine[1] + routine[4]):
                _pack(update.instructions[n], update.parameters, group.staged, members, outputs)


@inline
def _pack(
    does: Int64s, parameters: Float64s, rows: Float64s, members: Int64s, outputs: Floats
) -> None:
    target, source, width, step, tail = does[1], does[2], does[3], parameters[does[4], 0], does[5]
    for i in members:
        row = address_of(outputs, i)
        pack(address_of(rows, i) + 8 * source, width, step, row + 8 * target, row + 8 * tail)


@inline
def _write_out(
    update: UpdateProgram, rows: Float64s, row: int, result: int, width: int, outputs: Floats
) -> None:
    # Hidden rows stay finite even beyond the limit on edges, since the next layer sums them. An
    # embedding that float32 cannot hold becomes infinite, which no reader takes for a value.
    is_hidden_float32 = size_of(outputs.dtype.type(0)) == 4 and update.output_step != 0
    largest = splat(_LARGEST_FLOAT32 if is_hidden_float32 else _LARGEST_FLOAT64)
    for column in range(0, update.output_width, LANES):
        value = _first(load(rows, row, result + column * (column < width)), width - column, 0.0)
        value = maximum(_to_steps(value, update.output_step), splat(0.0) - largest)
        lanes = convert(minimum(value, largest), outputs.dtype)
        store(outputs, row, column, lanes + splat_like(lanes, 0.0))


@inline
def _to_steps(lanes: Lanes, step: float) -> Lanes:
    """The nearest multiples of a step, if there is one. Large lanes become such as float32."""
    rounder, limit = splat(ROUNDER * step), splat(2.0**23 * step)
    return where(limit > absolute(lanes), lanes + rounder - rounder, lanes)


@inline
def _first(lanes: Lanes, count: int, rest: float) -> Lanes:
    """So many of the lanes, and a number in the others."""
    return where(first_lanes(count), lanes, splat(rest))


@kernel
def _interpret(instructions: Int64s, parameters: Float64s, rows: Float64s, members: Int64s) -> None:
    for n in range(len(instructions)):
        cell = instructions[n]
        does = Instruction(cell[0], cell[1], cell[2], cell[3], cell[4], cell[5], cell[6])
        if does.code == Code.DENSE:
            _dense(does, parameters, rows, members)
        elif does.code == Code.DIAGONAL:
            _diagonal(does, parameters, rows, members)
        elif does.code == Code.ROUND:
            _round(does, parameters, rows, members)
        elif does.code <= Code.RELU:
            _combine(does, rows, members)
        elif does.code <= Code.POWER:
            _apply(does, parameters[does.at, 0], rows, members)
        else:
            for row in members:
                _normalize(does, parameters[does.at, 0], rows, row)


@inline
def _dense(does: Instruction, parameters: Float64s, rows: Float64s, members: Int64s) -> None:
    columns, weights = (does.target, does.source, does.width), address_of(parameters, does.at)
    for first in range(0, len(members), 6):
        tile = _two_of(rows, members, first)
        if len(members) - first > 2:
            more = _two_of(rows, members, first + 2) + _two_of(rows, members, first + 4)
            multiply_tile(tile + more, columns, weights, does.flag != 0)
        else:
            multiply_tile(tile, columns, weights, does.flag != 0)


@inline
def _two_of(rows: Float64s, members: Int64s, first: int) -> tuple[int, int]:
    """Where members run out, the last is computed several times over, which changes nothing."""
    one, other = members[min(first, len(members) - 1)], members[min(first + 1, len(members) - 1)]
    return address_of(rows, one), address_of(rows, other)


@inline
def _diagonal(does: Instruction, parameters: Float64s, rows: Float64s, members: Int64s) -> None:
    weights = load(parameters, does.at + 1, 0)
    for row in members:
        lanes = where(weights == splat(0.0), weights, load(rows, row, does.source))
        start = load(rows, row, does.target) if does.flag else load(parameters, does.at, 0)
        store(rows, row, does.target, multiply_add(lanes, weights, start))


@inline
def _round(does: Instruction, parameters: Float64s, rows: Float64s, members: Int64s) -> None:
    step = parameters[does.at, 0]
    for row in members:
        for column in range(0, does.width, LANES):
            steps = rounded(load(rows, row, does.source + column) * splat(1 / step))
            bias = load(parameters, does.at + 1, column)
            store(rows, row, does.target + column, multiply_add(steps, splat(step), bias))


@inline
def _combine(does: Instruction, rows: Float64s, members: Int64s) -> None:
    for row in members:
        for column in range(0, does.width, LANES):
            a, b = load(rows, row, does.source + column), splat(0.0)
            if does.code != Code.RELU:
                b = load(rows, row, does.other + column * (1 - does.flag))
                b = splat(rows[row, does.other]) if does.flag else b
            chosen = minimum(a, b) if does.code == Code.MIN else maximum(a, b)
            store(rows, row, does.target + column, a * b if does.code == Code.MULTIPLY else chosen)


@inline
def _apply(does: Instruction, parameter: float, rows: Float64s, members: Int64s) -> None:
    for row in members:
        for column in range(0, does.width, LANES):
            # Junk might be subnormal, which is slow.
            lanes = _first(load(rows, row, does.source + column), does.width - column, 0.0)
            store(rows, row, does.target + column, _function(does.code, lanes, parameter))


@inline
def _function(code: int, x: Lanes, parameter: float) -> Lanes:
    zero, one = splat(0.0), splat(1.0)
    if code == Code.LEAKY_RELU:
        return where(x > zero, x, x * splat(parameter))
    if code == Code.ELU:
        return where(x > zero, x, functions.exp_minus_one(x) * splat(parameter))
    if code == Code.GELU:
        return x * functions.normal_cdf(x)
    if code == Code.TANH:
        return functions.tanh(x)
    if code == Code.POWER:
        root = x if parameter == -1 else square_root(x)
        return where(x > zero, root if parameter > 0 else one / root, zero)
    if code == Code.LOG1P:
        return functions.log_one_plus(x)
    if code == Code.SOFTPLUS:
        is_linear = x > splat(_SOFTPLUS_LINEAR_FROM)
        return where(is_linear, x, functions.log_one_plus(functions.exp(x)))
    gate = x
    if code == Code.GELU_TANH:
        small = minimum(absolute(x), splat(_GELU_LINEAR_FROM))
        gate = x * splat(_GELU_SCALE) * multiply_add(small * small, splat(_GELU_CUBE), one)
    return functions.sigmoid(gate) * (one if code == Code.SIGMOID else x)


@inline
def _normalize(does: Instruction, epsilon: float, rows: Float64s, row: int) -> None:
    """Each is `(x - shift) * factor`, where for a softmax x is an exponential."""
    code, width = does.code, does.width
    is_softmax = code >= Code.SOFTMAX
    shift, total = 0.0, splat(-np.inf if is_softmax else 0.0)
    if is_softmax or code == Code.LAYER_NORM:
        for column in range(0, width, LANES):
            x = load(rows, row, does.source + column)
            x = _first(x, width - column, -np.inf if is_softmax else 0.0)
            total = maximum(x, total) if is_softmax else total + x
        shift = largest_lane(total) if is_softmax else add_lanes(total) / width
    total = splat(0.0)
    for column in range(0, width, LANES):
        x = _first(load(rows, row, does.source + column) - splat(shift), width - column, 0.0)
        term = _first(functions.exp(x), width - column, 0.0) if is_softmax else x * x
        store(rows, row, does.target + column, term if code == Code.SOFTMAX else x)
        total = total + term
    whole, less = add_lanes(total), splat(0.0)
    factor = 1 / whole
    if code == Code.LOG_SOFTMAX:
        factor, less = 1.0, functions.log(splat(whole))
    elif not is_softmax:
        length = math.sqrt(whole if code == Code.L2 else whole / width + epsilon)
        factor = 1 / (max(length, epsilon) if code == Code.L2 else length)
    for column in range(does.target, does.target + width, LANES):
        store(rows, row, column, (load(rows, row, column) - less) * splat(factor))

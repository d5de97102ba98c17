"""What torch's functions do to rows, whether those are of vertices or of arcs.

Each handler has the signature of the function that it translates, after the `TracedCall`. It is
found by that function's name, so `torch.relu`, `functional.relu` and `Tensor.relu_` share one.
Functions that move numbers about, and linear ones, need no handlers of their own: they are tried on
the numbers of columns and on a basis.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor

from graphtide.model.program import Apply, Combine, Select, Value
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.pyg.tracing.builder import Pole, ProgramBuilder, Unsupported
from graphtide.pyg.tracing.symbols import (
    WHOLE_GRAPH,
    Infinite,
    Refused,
    Symbol,
    TracedCall,
    TracedIndex,
    TracedRows,
    array,
    leaves,
    mapped,
)

CASTS = ("float", "double", "half", "bfloat16", "to", "type", "type_as", "long")
_BASIS_SCALE = 2.0**40  # so that subtracting the bias from a linear function's result loses nothing
_SMALLEST_LOGARITHM = 1e-3  # log(x) is served as log1p(x - 1), which would lose smaller numbers
_TINY = 1e-300  # in place of an epsilon of 0


def _only_rows(arguments: object) -> list[TracedRows]:
    symbols = [each for each in leaves(arguments) if isinstance(each, Symbol)]
    rows = [each for each in symbols if isinstance(each, TracedRows)]
    if not rows or len(rows) < len(symbols):
        raise Unsupported(
            "it computes with the ids of vertices or with the list of edges itself. Leave "
            "edge_index as it is, but for PyG's functions for self loops, and change it by writes"
        )
    return rows


def _like_result(call: TracedCall, *arguments: object) -> TracedRows:
    """Rows in the shape to which the arguments were broadcast."""
    first, shape = _only_rows(arguments)[0], tuple(call.result.shape)
    return TracedRows(first.value, shape, first.axis + len(shape) - len(first.shape))


def _same(call: TracedCall, input: Symbol, *args: object, **kwargs: object) -> Symbol:
    is_rounded = isinstance(input, TracedRows) and not call.result.is_floating_point()
    if is_rounded and call.function.__name__ in (*CASTS, "as_tensor"):
        raise Unsupported(
            "it rounds rows to integers; do that before you write the features. A category must "
            "be in an x of integers, or in a tensor beside x"
        )
    if isinstance(input, TracedIndex) and call.result.dtype not in (torch.int32, torch.int64):
        raise Unsupported(
            "it casts ids to a type that cannot hold those of a large graph; keep them int64"
        )
    return input


def _dropout(
    call: TracedCall, input: Symbol, p: float = 0.5, training: bool = True, **_: Any
) -> Symbol:
    if training and p > 0:
        raise Unsupported("dropout is on even in eval mode; pass it training=self.training")
    return input


# Functions that move numbers about.


def rearrange(call: TracedCall, *args: Any, **kwargs: Any) -> Any:
    """Give each number a code for its vertex and column, and see where the codes go."""
    inputs = list(dict.fromkeys(_only_rows([args, kwargs])))
    joined = call.builder.concatenate([each.value for each in inputs])
    width, count = call.builder.widths[joined], inputs[0].shape[inputs[0].axis]
    codes, start = {}, 0
    for each in inputs:
        codes[each] = torch.tensor(each.columns + start + width * _along(each.shape, each.axis))
        start += each.columns.size

    def decode(moved: Tensor) -> TracedRows:
        shape = tuple(moved.shape)
        for axis in (axis for axis, size in enumerate(shape) if size == count and moved.numel()):
            columns = moved.numpy() - width * _along(shape, axis)
            first = columns.take([0], axis)
            if (columns == first).all() and first.max() < width:
                return TracedRows(call.builder.select(joined, first), shape, axis)
        raise Unsupported(
            "it picks out some vertices or edges, or mixes their rows up. Give it edge_index as an "
            "argument, and export what gives a row for every vertex, with method="
        )

    args, kwargs = mapped((args, kwargs), lambda x: codes[x] if isinstance(x, TracedRows) else x)
    return mapped(call.function(*args, **kwargs), decode)


def _along(shape: tuple[int, ...], axis: int) -> Int64s:
    """0, 1, 2... along the axis."""
    return np.arange(shape[axis]).reshape([-1 if n == axis else 1 for n in range(len(shape))])


def _join(call: TracedCall, tensors: list[Any], *args: Any, **kwargs: Any) -> Any:
    first = _only_rows(tensors)[0]

    def as_rows(each: Any) -> TracedRows:
        if isinstance(each, TracedRows):
            return each
        like = TracedRows(first.value, tuple(each.shape), first.axis)
        return like.with_value(call.lift(each, like))

    filled = (
        each
        for each in tensors
        if (each.columns.size if isinstance(each, TracedRows) else each.numel())
    )
    return rearrange(call, [as_rows(each) for each in filled], *args, **kwargs)


def _shaped_as(call: TracedCall, input: object, other: object) -> Any:
    if not isinstance(input, TracedRows):
        return None
    return rearrange(call, input, torch.empty(call.result.shape))


# Linear functions.


def _linear(
    call: TracedCall, input: TracedRows, weight: Tensor, bias: Tensor | None = None
) -> TracedRows:
    if not (isinstance(input, TracedRows) and len(input.shape) == 2 and input.axis == 0):
        return _affine(call, input, weight, bias)
    matrix = np.atleast_2d(array(weight))
    value = call.builder.linear(input.value, matrix, 0 if bias is None else array(bias))
    return TracedRows(value, tuple(call.result.shape))


def _affine(call: TracedCall, *args: Any, **kwargs: Any) -> TracedRows:
    """Find the weights by giving the function a basis, in place of the vertices' rows."""
    input, *others = _only_rows([args, kwargs])
    if others and (call.function.__name__ != "addmm" or others != [args[0]]):
        raise Unsupported(
            "it multiplies one matrix of rows by another. To score pairs of vertices, export the "
            "embeddings with method=, and score what you read"
        )
    width, shape = input.columns.size, tuple(call.result.shape)
    count = next(n for n in range(width + 1, width + 9) if n not in shape)
    basis = torch.eye(count, width, dtype=torch.float64) * _BASIS_SCALE
    basis = basis.reshape(count, *input.columns.squeeze(input.axis).shape).movedim(0, input.axis)
    args, kwargs = mapped(
        (args, kwargs), lambda x: basis.clone() if isinstance(x, TracedRows) else x
    )
    try:
        images = call.function(*args, **kwargs).numpy()
    except RuntimeError as error:  # another argument is as long as the graph
        raise Unsupported(WHOLE_GRAPH) from error
    if images.shape.count(count) != 1 or len(images.shape) != len(shape):
        raise Unsupported(WHOLE_GRAPH)
    axis = images.shape.index(count)
    images = np.moveaxis(images, axis, 0).reshape(count, -1)
    weight = (images[:width] - images[-1]).T / _BASIS_SCALE
    return TracedRows(call.builder.linear(input.value, weight, images[-1]), shape, axis)


def _scale_and_shift(
    call: TracedCall, rows: TracedRows, weight: object, bias: object
) -> TracedRows:
    for function, constant in (("multiply", weight), ("add", bias)):
        if constant is not None:
            rows = rows.with_value(
                call.builder.combine(rows.value, function, call.lift(constant, rows))
            )
    return rows


def _batch_norm(
    call: TracedCall,
    input: TracedRows,
    running_mean: Tensor | None,
    running_var: Tensor | None,
    weight: Tensor | None = None,
    bias: Tensor | None = None,
    training: bool = False,
    momentum: float = 0.1,
    eps: float = 1e-5,
) -> TracedRows:
    if training or running_mean is None or running_var is None:
        raise Unsupported(
            "batch norm without running statistics depends on every other vertex; train it with "
            "track_running_stats=True"
        )
    factors = (1 if weight is None else array(weight)) / np.sqrt(array(running_var) + eps)
    shifts = (0 if bias is None else array(bias)) - array(running_mean) * factors
    shape = (-1, *[1] * (len(input.shape) - 2))
    return _scale_and_shift(call, input, factors.reshape(shape), shifts.reshape(shape))


# Functions of each number.


def _each(function: Callable[..., Value]) -> Callable[..., TracedRows]:
    """A handler, from a function of the builder, a value and any options."""

    def handler(
        call: TracedCall, input: TracedRows, *args: Any, inplace: bool = False, **kwargs: Any
    ) -> TracedRows:
        if len(_only_rows([input, args, kwargs])) > 1 or not isinstance(input, TracedRows):
            raise Unsupported("its options are computed from rows; make them constants")
        return input.with_value(function(call.builder, input.value, *args, **kwargs))

    return handler


def _applying(name: str) -> Callable[..., TracedRows]:
    return _each(lambda builder, x: builder.apply(x, name))


def _scaled(builder: ProgramBuilder, x: Value, factor: Any) -> Value:
    return builder.with_constant(x, "multiply", factor)


def _elu(
    builder: ProgramBuilder, x: Value, alpha: float = 1, inner: float = 1, outer: float = 1
) -> Value:
    return _scaled(builder, builder.apply(_scaled(builder, x, inner), "elu", alpha), outer)


def _softplus(builder: ProgramBuilder, x: Value, beta: float = 1, threshold: float = 20) -> Value:
    if threshold != 20:
        raise Unsupported("softplus is served with its default threshold; use that")
    return _scaled(builder, builder.apply(_scaled(builder, x, beta), "softplus"), 1 / beta)


def _clamp(builder: ProgramBuilder, x: Value, min: Any = None, max: Any = None) -> Value:
    x = x if min is None else builder.with_constant(x, "max", array(min))
    return x if max is None else builder.with_constant(x, "min", array(max))


def _power(builder: ProgramBuilder, x: Value, exponent: Any) -> Value:
    exponent = float(array(exponent))
    if exponent in (1, 2, 3, 4):
        return builder.fold("multiply", [x] * int(exponent))
    if exponent not in (-1, -0.5, 0.5):
        raise Unsupported("only the powers -1, -0.5, 0.5, 2, 3 and 4 are served; use one of those")
    if builder.lower_bound(x) < 0:
        raise Unsupported(
            "it divides by, or takes the root of, a number that may be negative; clamp it first"
        )
    if builder.lower_bound(x) > 0 and _has_square(builder, x):
        # The engine bounds each value by an interval, in which a square may be negative.
        x = builder.with_constant(x, "max", builder.lower_bound(x))
    if exponent < 0 and not builder.is_positive(x):
        return builder.add(Pole(x, "power", exponent), builder.domains[x], builder.widths[x])
    return builder.apply(x, "power", exponent)


def _has_square(builder: ProgramBuilder, x: Value) -> bool:
    operations = (builder.operations[value] for value in builder.needed_by(x))
    return any(isinstance(each, Combine) and each.left == each.right for each in operations)


def _logarithm(builder: ProgramBuilder, x: Value, shift: float) -> Value:
    if builder.lower_bound(x) + shift < _SMALLEST_LOGARITHM:
        raise Unsupported(
            f"it takes the logarithm of a number that may be below {_SMALLEST_LOGARITHM}; use "
            "log_softmax or logsigmoid, or clamp it first"
        )
    return builder.apply(builder.with_constant(x, "add", shift - 1), "log1p")


def _prelu(call: TracedCall, input: TracedRows, weight: Tensor) -> TracedRows:
    builder, slopes = call.builder, array(weight).reshape(-1, *[1] * (len(input.shape) - 2))
    if slopes.size == 1:
        return input.with_value(builder.apply(input.value, "leaky_relu", slopes.item()))
    below = builder.with_constant(input.value, "min", 0)
    below = builder.combine(below, "multiply", call.lift(slopes, input))
    return input.with_value(builder.combine(builder.apply(input.value, "relu"), "add", below))


def _pairwise(
    function: str,
    call: TracedCall,
    input: Any,
    other: Any,
    *,
    alpha: float = 1,
    rounding_mode: Any = None,
) -> TracedRows:
    builder, like = call.builder, _like_result(call, input, other)
    left, right = call.lift(input, like), _scaled(builder, call.lift(other, like), alpha)
    row = builder.row_of(right)
    if rounding_mode is not None:
        raise Unsupported("it rounds rows to integers; do that before you write the features")
    if function == "subtract" and row is not None:
        function, right = "add", _scaled(builder, right, -1)
    if function == "divide" and row is not None:
        with np.errstate(divide="ignore"):  # which `constant` refuses
            function, right = "multiply", builder.constant(builder.domains[right], 1 / row)
    if function == "divide":
        function, right = "multiply", _power(builder, builder.narrow(right), -1)
    return like.with_value(builder.combine(left, function, right))


def _swapped(function: str, call: TracedCall, input: Any, other: Any) -> TracedRows:
    return _pairwise(function, call, other, input)


def is_infinite(call: TracedCall, input: Symbol, other: object = math.inf) -> Infinite:
    """The comparison with which GCN finds the vertices that have no edges."""
    operation = call.builder.operations[input.value] if isinstance(input, TracedRows) else None
    is_power = isinstance(operation, Apply) and operation.function == "power"
    if not (
        is_power
        and isinstance(input, TracedRows)
        and isinstance(other, float)
        and other == math.inf
    ):
        raise Unsupported("it compares rows; use relu, clamp, maximum or minimum instead")
    return Infinite(input.value)


def _fill(call: TracedCall, input: TracedRows, mask: object, value: object) -> TracedRows:
    if not (
        isinstance(input, TracedRows) and mask == Infinite(input.value) and not array(value).any()
    ):
        raise Unsupported("it overwrites part of a tensor; build a new one with torch.cat instead")
    power = call.builder.operations[input.value]
    return input.with_value(call.builder.apply(power.input, "power", power.parameter))


# Functions of a whole row, or of each of its heads.


def _groups(input: TracedRows, dim: Any) -> Int64s:
    """The columns that each reduction along these axes takes: [groups, members]."""
    every = range(len(input.shape))
    axes = sorted(every if dim in (None, (), []) else {every[each] for each in np.ravel(dim)})
    if input.axis in axes:
        raise Unsupported(WHOLE_GRAPH)
    moved = np.moveaxis(input.columns, axes, range(-len(axes), 0))
    return moved.reshape(-1, math.prod(input.shape[axis] for axis in axes))


def _reduce(
    function: str,
    call: TracedCall,
    input: TracedRows,
    dim: Any = None,
    keepdim: bool = False,
    *,
    axis: Any = None,
    dtype: object = None,
) -> TracedRows:
    dim = axis if dim is None else dim
    builder, groups = call.builder, _groups(input, dim)
    factor = 1 / groups.shape[1] if function == "mean" else 1
    is_of_stack = isinstance(builder.operations[input.value], Select)
    if function in ("sum", "mean") and (np.diff(groups.ravel()) == 1).all() and not is_of_stack:
        value = builder.linear(input.value, np.eye(len(groups)).repeat(groups.shape[1], axis=1))
    else:
        members = [builder.select(input.value, columns) for columns in groups.T]
        value = builder.fold("add" if function in ("sum", "mean") else function, members)
    dropped = 0 if keepdim else sum(n % len(input.shape) < input.axis for n in np.ravel(dim))
    shape = tuple(leaves(call.result)[0].shape)
    return TracedRows(_scaled(builder, value, factor), shape, input.axis - dropped)


def _extreme(function: str, call: TracedCall, input: TracedRows, *args: Any, **kwargs: Any) -> Any:
    if isinstance(call.result, tuple):
        place = Refused("it uses where an extreme is; use only the extreme itself")
        return _reduce(function, call, input, *args, **kwargs), place
    if not args and not kwargs:
        raise Unsupported(WHOLE_GRAPH)
    return _pairwise(function, call, input, *args, **kwargs)


def _norm(
    call: TracedCall,
    input: TracedRows,
    p: Any = 2,
    dim: Any = None,
    keepdim: bool = False,
    **_: Any,
) -> TracedRows:
    _groups(input, dim)
    if p not in (2, "fro", None):
        raise Unsupported("only the norm with p=2 is served; use that")
    squares = input.with_value(_power(call.builder, input.value, 2))
    total = _reduce("sum", call, squares, dim, keepdim)
    return total.with_value(call.builder.apply(total.value, "power", 0.5))


def _by_group(
    call: TracedCall, input: TracedRows, dim: Any, function: str, epsilon: float = 0
) -> TracedRows:
    builder, groups = call.builder, _groups(input, dim)
    parts = [builder.normalize(builder.select(input.value, g), function, epsilon) for g in groups]
    return input.with_value(builder.select(builder.concatenate(parts), np.argsort(groups.ravel())))


def _softmax(
    function: str, call: TracedCall, input: TracedRows, dim: int | None = None, **_: Any
) -> TracedRows:
    implicit = 0 if len(input.shape) in (1, 3) else 1
    return _by_group(call, input, implicit if dim is None else dim, function)


def _normalize(
    call: TracedCall,
    input: TracedRows,
    p: float = 2,
    dim: int = 1,
    eps: float = 1e-12,
    out: None = None,
) -> TracedRows:
    if p == 2:
        return _by_group(call, input, dim, "l2", eps or _TINY)
    raise Unsupported("normalize is served with p=2; use that")


def _layer_norm(
    call: TracedCall,
    input: TracedRows,
    normalized_shape: Any,
    weight: Tensor | None = None,
    bias: Tensor | None = None,
    eps: float = 1e-5,
    function: str = "layer_norm",
) -> TracedRows:
    rows = _by_group(call, input, range(-np.size(normalized_shape), 0), function, eps or _TINY)
    return _scale_and_shift(call, rows, weight, bias)


def _rms_norm(
    call: TracedCall, input: TracedRows, normalized_shape: Any, weight: Any = None, *, eps: float
) -> TracedRows:
    return _layer_norm(call, input, normalized_shape, weight, None, eps, "rms_norm")


def _spread(
    function: str,
    call: TracedCall,
    input: TracedRows,
    dim: Any = None,
    unbiased: bool = True,
    keepdim: bool = False,
    correction: float | None = None,
) -> TracedRows:
    builder, groups = call.builder, _groups(input, None if isinstance(dim, bool) else dim)
    means = _reduce("mean", call, input, dim).value
    means = builder.select(means, np.argsort(groups.ravel()) // groups.shape[1])
    squares = _power(builder, builder.combine(input.value, "subtract", means), 2)
    total = _reduce("sum", call, input.with_value(squares), dim, keepdim)
    count = groups.shape[1] - (unbiased if correction is None else correction)
    variance = _scaled(builder, total.value, 1 / count if count else math.nan)
    return total.with_value(
        variance if function == "var" else builder.apply(variance, "power", 0.5)
    )


def _lstm(call: TracedCall, input: TracedRows, state: Any, weights: Any, *options: Any) -> Any:
    """Over a short sequence that each vertex has, as JumpingKnowledge's layers are."""
    has_biases, layers, _, _, is_two_way, is_batch_first = options
    if input.axis != int(not is_batch_first) or len(input.shape) != 3 or isinstance(state, Tensor):
        raise Unsupported(WHOLE_GRAPH)
    if layers > 1 or len(weights) != 4 + 4 * is_two_way or not has_biases:
        raise Unsupported("an LSTM is served with one layer, biases and no projection; use that")
    if any(array(each).any() for each in state):
        raise Unsupported("an LSTM is served from a state of zeros; give it none")
    builder, columns = call.builder, input.columns.squeeze(input.axis)
    steps = [builder.select(input.value, each) for each in columns]
    ways = [_recur(builder, steps, *map(array, weights[:4]))]
    if is_two_way:
        ways.append(_recur(builder, steps[::-1], *map(array, weights[4:]))[::-1])
    value = builder.concatenate([each for step in zip(*ways, strict=True) for each in step])
    last = Refused("it uses an LSTM's last state; take that from its outputs")
    return TracedRows(value, tuple(call.result[0].shape), input.axis), last, last


def _recur(builder: ProgramBuilder, steps: list[Value], *weights: Float64s) -> list[Value]:
    of_input, of_state, bias, other_bias = weights
    cell = builder.constant(builder.domains[steps[0]], np.zeros(of_state.shape[1]))
    outputs = [cell]
    for step in steps:
        joined, weight = builder.concatenate([step, outputs[-1]]), np.hstack([of_input, of_state])
        parts = zip(np.split(weight, 4), np.split(bias + other_bias, 4), strict=True)
        functions = ("sigmoid", "sigmoid", "tanh", "sigmoid")
        admit, keep, new, show = map(
            builder.apply, (builder.linear(joined, *x) for x in parts), functions
        )
        kept = builder.combine(keep, "multiply", cell)
        cell = builder.combine(kept, "add", builder.combine(admit, "multiply", new))
        outputs.append(builder.combine(show, "multiply", builder.apply(cell, "tanh")))
    return outputs[1:]


def _whole_graph(call: TracedCall, *args: Any, **kwargs: Any) -> TracedRows:
    raise Unsupported(WHOLE_GRAPH)


_SELU_ALPHA, _SELU_SCALE = 1.6732632423543772, 1.0507009873554805
_HANDLERS: dict[str, Callable[..., Any]] = {
    " ".join(CASTS) + " contiguous clone detach cpu data requires_grad as_tensor": _same,
    "dropout dropout1d alpha_dropout feature_alpha_dropout": _dropout,
    "view reshape flatten unflatten squeeze unsqueeze transpose t T mT permute movedim expand "
    "repeat repeat_interleave tile narrow select split chunk tensor_split unbind": rearrange,
    "cat concat concatenate stack hstack column_stack": _join,
    "view_as reshape_as expand_as": _shaped_as,
    "linear": _linear,
    "matmul rmatmul mm mv addmm einsum tensordot": _affine,
    "batch_norm": _batch_norm,
    **{name: _applying(name) for name in ("relu", "silu", "tanh", "sigmoid")},
    "leaky_relu": _each(lambda b, x, negative_slope=0.01: b.apply(x, "leaky_relu", negative_slope)),
    "gelu": _each(
        lambda b, x, approximate="": b.apply(x, "gelu" + "_tanh" * (approximate == "tanh"))
    ),
    "elu": _each(lambda b, x, alpha=1: _elu(b, x, alpha)),
    "celu": _each(lambda b, x, alpha=1: _elu(b, x, 1, 1 / alpha, alpha)),
    "selu": _each(lambda b, x: _elu(b, x, _SELU_ALPHA, 1, _SELU_SCALE)),
    "softplus": _each(_softplus),
    "log_sigmoid": _each(lambda b, x: _softplus(b, x, -1)),
    "mish": _each(lambda b, x: b.combine(x, "multiply", b.apply(_softplus(b, x), "tanh"))),
    "prelu": _prelu,
    "clamp clip clamp_min": _each(_clamp),
    "clamp_max": _each(lambda b, x, max: _clamp(b, x, None, max)),
    "hardtanh": _each(lambda b, x, min_val=-1, max_val=1: _clamp(b, x, min_val, max_val)),
    "relu6": _each(lambda b, x: _clamp(b, x, 0, 6)),
    "neg": _each(lambda b, x: _scaled(b, x, -1)),
    "abs": _each(lambda b, x: b.apply(b.apply(x, "leaky_relu", -1), "relu")),
    "pow": _each(_power),
    **{
        name: _each(partial(_power, exponent=exponent))
        for name, exponent in {"square": 2, "sqrt": 0.5, "rsqrt": -0.5, "reciprocal": -1}.items()
    },
    "log": _each(partial(_logarithm, shift=0)),
    "log1p": _each(partial(_logarithm, shift=1)),
    "add radd iadd": partial(_pairwise, "add"),
    "sub isub subtract": partial(_pairwise, "subtract"),
    "mul rmul imul multiply": partial(_pairwise, "multiply"),
    "div idiv truediv itruediv divide true_divide": partial(_pairwise, "divide"),
    "rsub": partial(_swapped, "subtract"),
    "rdiv rtruediv": partial(_swapped, "divide"),
    "maximum": partial(_pairwise, "max"),
    "minimum": partial(_pairwise, "min"),
    "isinf": is_infinite,
    "masked_fill setitem": _fill,
    **{name: partial(_reduce, name.removeprefix("a")) for name in ("sum", "mean", "amax", "amin")},
    **{name: partial(_extreme, name) for name in ("max", "min")},
    "norm": _norm,
    **{name: partial(_spread, name) for name in ("var", "std")},
    "lstm": _lstm,
    **{name: partial(_softmax, name) for name in ("softmax", "log_softmax")},
    "normalize": _normalize,
    "layer_norm": _layer_norm,
    "rms_norm": _rms_norm,
    "instance_norm": _whole_graph,
}
HANDLERS = {name: handler for names, handler in _HANDLERS.items() for name in names.split()}

"""The reference forward pass: a `Program` on a whole graph, plainly and in float64.

It shares no code with the engine, which `export`, the tests and the lab's oracle judge by it.
Beside each row it follows promise 3's m: the largest magnitude that went into that row.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from graphtide.model import program as ops
from graphtide.model.program import Program
from graphtide.protocol.arrays import Bools, Float64s, Floats, Int64s
from graphtide.protocol.schema import TYPE_SHIFT

TOLERANCE = 1e-5
PLAIN_MAGNITUDE = 8.0  # beyond this, the tolerance grows in proportion
_STD_CUTOFF = math.sqrt(1e-5)  # PyG's std is 0 up to here
_ROUNDING = 1e-7  # of a float32, relative


class ReferenceGraph(NamedTuple):
    """A graph in which each type's vertices are numbered from 0."""

    features: Sequence[Floats]  # for each type, [vertices, width]
    edges: Int64s  # [copies, 3]: src, dst and kind
    attributes: Float64s  # [copies, the widest kind's]; a narrower kind's come first
    counted: Bools | None = None  # [copies, 2]: whether each counts at its dst and at its src


class ReferenceRows(NamedTuple):
    """A value of a program: a row for each vertex of one type."""

    type: int
    rows: Float64s
    largest: Float64s  # m; infinite where the row depends on which side of a jump a number fell

    @property
    def tolerances(self) -> Float64s:
        """How far each row may be off."""
        return TOLERANCE * np.maximum(1, self.largest / PLAIN_MAGNITUDE)

    def without_products(self, limit: float) -> "ReferenceRows":
        """With an m that only the features' limit and these rows raise, unless it is infinite."""
        largest = np.minimum(self.largest, np.maximum(_magnitudes(self.rows), limit))
        return self._replace(largest=np.where(np.isinf(self.largest), np.inf, largest))


_Values = Mapping[int, ReferenceRows]


class _Arcs(NamedTuple):
    type: int  # of the receivers
    senders: Int64s
    receivers: Int64s
    attributes: Float64s


def forward(program: Program, graph: ReferenceGraph) -> list[ReferenceRows | None]:
    """Each type's embeddings, or None for a type that has none."""
    evaluate, values = evaluator(program), dict[int, ReferenceRows]()
    for number in range(len(program.operations)):
        values[number] = evaluate(graph, number, values)
    return [None if output is None else values[output] for output in program.outputs]


def evaluator(program: Program) -> Callable[[ReferenceGraph, int, _Values], ReferenceRows]:
    """A function that gives one operation's value on a graph, from those of its inputs."""
    unmeasured = _unmeasured(program)

    def evaluate(graph: ReferenceGraph, number: int, values: _Values) -> ReferenceRows:
        value = _evaluate(program, graph, program.operations[number], values)
        if number in unmeasured:
            return value
        return value._replace(largest=np.maximum(value.largest, _magnitudes(value.rows)))

    return evaluate


def embeddings(
    program: Program,
    features: Mapping[int, ArrayLike],
    edges: ArrayLike,
    attributes: ArrayLike | None,
    ids: ArrayLike,
    counted: Bools | None = None,
) -> tuple[Float64s, Float64s]:
    """The embeddings of `ids` and their tolerances, where all ids are the engine's.

    The others are as in a `ReferenceGraph`. Narrow types' embeddings are padded with zeros.
    """
    ids, edges = np.asarray(ids, np.int64), np.asarray(edges, np.int64).reshape(-1, 3)
    known = np.unique(np.concatenate([ids, np.fromiter(features, np.int64), *edges.T[:2]]))
    types = known >> TYPE_SHIFT if program.vertex_types else np.zeros_like(known)
    numbers = np.arange(len(known)) - np.searchsorted(types, types)
    widths = [each.width for each in program.vertex_types] or [program.width]
    tables = [np.zeros((np.sum(types == type), width)) for type, width in enumerate(widths)]
    for place, row in zip(np.searchsorted(known, list(features)), features.values(), strict=True):
        tables[types[place]][numbers[place]] = np.asarray(row)[: widths[types[place]]]
    edges = np.column_stack([numbers[np.searchsorted(known, edges[:, :2])], edges[:, 2]])
    if attributes is None or not len(edges):
        widest = max([program.attribute_width, *(t.attribute_width for t in program.edge_types)])
        attributes = np.zeros((len(edges), widest))
    outputs = forward(
        program, ReferenceGraph(tables, edges, np.asarray(attributes, np.float64), counted)
    )
    served = [output for output in outputs if output is not None]
    rows = np.zeros((len(known), max(output.rows.shape[1] for output in served)))
    tolerances = np.full(len(known), TOLERANCE)
    for output in served:
        rows[types == output.type, : output.rows.shape[1]] = output.rows
        tolerances[types == output.type] = output.tolerances
    places = np.searchsorted(known, ids)
    return rows[places], tolerances[places]


def inputs_of(operation: ops.Operation) -> Sequence[int]:
    match operation:
        case ops.InputFeatures() | ops.Constant():
            return ()
        case ops.Concatenate():
            return operation.inputs
        case ops.Combine():
            return operation.left, operation.right
        case ops.Attend():
            offered = (value for each in operation.sources for value in (each.key, each.value))
            return operation.query, *offered
    return () if operation.input is None else (operation.input,)


def multiplies_rows(program: Program) -> bool:
    """Whether it has a product of two values that are both computed from features."""
    counts = _counts(program)
    products = (x for x in program.operations if getattr(x, "function", None) == "multiply")
    return any(counts.isdisjoint(inputs_of(each)) for each in products)


def _counts(program: Program) -> set[int]:
    """The values that are computed from no features."""
    counts: set[int] = set()
    for number, operation in enumerate(program.operations):
        if counts.issuperset(inputs_of(operation)) and not isinstance(operation, ops.InputFeatures):
            counts.add(number)
    return counts


def _unmeasured(program: Program) -> set[int]:
    """The values that m leaves out: counts, and sums that are yet to be divided by one.

    It never leaves out an embedding, which is served as float32.
    """
    counts, undivided = _counts(program), set[int]()
    for operation in program.operations:
        inputs = set(inputs_of(operation))
        if isinstance(operation, ops.Combine) and operation.function == "multiply":
            for value in inputs - counts if inputs & counts else ():
                parts = {value}
                if isinstance(program.operations[value], ops.Combine):
                    parts.update(inputs_of(program.operations[value]))
                sums = {p for p in parts if isinstance(program.operations[p], ops.Aggregate)}
                undivided |= sums and sums | {value}
    return (counts | undivided) - {*program.outputs}


def _magnitudes(rows: Float64s) -> Float64s:
    largest: Float64s = np.abs(rows).max(axis=1, initial=0)
    return largest


def _evaluate(
    program: Program, graph: ReferenceGraph, operation: ops.Operation, values: _Values
) -> ReferenceRows:
    match operation:
        case ops.InputFeatures(type):
            rows = graph.features[type].astype(np.float64)
            return ReferenceRows(type, rows, np.zeros(len(rows)))
        case ops.Constant(type, row):
            count = len(graph.features[type])
            return ReferenceRows(type, np.tile(row, (count, 1)), np.zeros(count))
        case ops.Aggregate():
            return _aggregate(program, graph, operation, values)
        case ops.Attend():
            return _attend(program, graph, operation, values)
    inputs = [values[value] for value in inputs_of(operation)]
    assert len({each.type for each in inputs}) == 1, "an operation on rows keeps to one type"
    rows = _on_rows(operation, [each.rows for each in inputs])
    return ReferenceRows(inputs[0].type, rows, np.max([each.largest for each in inputs], axis=0))


def _on_rows(operation: ops.Operation, inputs: list[Float64s]) -> Any:
    match operation:
        case ops.Linear(_, weight, bias):
            return inputs[0] @ weight.T + bias
        case ops.Select(_, columns):
            return inputs[0][:, list(columns)]
        case ops.Apply(_, function, parameter):
            return _apply(function, inputs[0], parameter)
        case ops.Combine(_, _, function):
            names = {"max": "maximum", "min": "minimum"}
            return getattr(np, names.get(function, function))(*inputs)
        case ops.Normalize(_, function, epsilon):
            return _normalize(function, inputs[0], epsilon)
    return np.hstack(inputs)


def _apply(function: str, x: Float64s, parameter: float) -> Any:
    match function:
        case "relu":
            return np.maximum(x, 0)
        case "leaky_relu":
            return np.where(x > 0, x, parameter * x)
        case "elu":
            return np.where(x > 0, x, parameter * np.expm1(np.minimum(x, 0)))
        case "gelu":
            return x * np.vectorize(math.erfc, otypes=[float])(-x / math.sqrt(2)) / 2
        case "gelu_tanh":
            return x * (1 + np.tanh(math.sqrt(2 / math.pi) * (x + 0.044715 * x**3))) / 2
        case "silu":
            return x * _apply("sigmoid", x, 0)
        case "sigmoid":
            return np.exp(-np.logaddexp(0, -x))
        case "softplus":
            return np.where(x > 20, x, np.logaddexp(0, x))
        case "power":
            return np.where(x > 0, np.where(x > 0, x, 1) ** parameter, 0)
    return getattr(np, function)(x)


def _normalize(function: str, x: Float64s, epsilon: float) -> Any:
    if function == "l2":
        return x / np.maximum(np.linalg.norm(x, axis=1, keepdims=True), epsilon)
    if function in ("layer_norm", "rms_norm"):
        x = x - x.mean(axis=1, keepdims=True) if function == "layer_norm" else x
        return x / np.sqrt((x * x).mean(axis=1, keepdims=True) + epsilon)
    x = x - x.max(axis=1, keepdims=True)
    logarithms = x - np.log(np.exp(x).sum(axis=1, keepdims=True))
    return np.exp(logarithms) if function == "softmax" else logarithms


def _arcs(program: Program, graph: ReferenceGraph, relation: ops.Relation) -> _Arcs:
    src, dst, kinds = graph.edges.T
    chosen = np.full(len(src), True) if relation.kinds is None else np.isin(kinds, relation.kinds)
    type, is_loop = 0, src == dst
    if program.edge_types:
        edge_type = program.edge_types[relation.kinds[0] if relation.kinds else 0]
        receiver = edge_type.src if relation.direction == "reverse" else edge_type.dst
        type = [each.name for each in program.vertex_types].index(receiver)
        is_loop &= edge_type.src == edge_type.dst
    if relation.self_loops in ("never", "only"):
        chosen &= is_loop == (relation.self_loops == "only")
    along = chosen & (relation.direction != "reverse")
    against = chosen & (relation.direction != "forward")
    if relation.self_loops == "once":
        against &= ~(along & is_loop)
    if graph.counted is not None:
        along, against = along & graph.counted[:, 0], against & graph.counted[:, 1]
    return _Arcs(
        type,
        np.concatenate([src[along], dst[against]]),
        np.concatenate([dst[along], src[against]]),
        np.concatenate([graph.attributes[along], graph.attributes[against]]),
    )


def _reduce(function: np.ufunc, messages: Float64s, receivers: Int64s, count: int) -> Float64s:
    """The messages to each of `count` vertices, combined, and zeros where there are none."""
    order = np.argsort(receivers, kind="stable")
    reached, starts = np.unique(receivers[order], return_index=True)
    reduced = np.zeros((count, *messages.shape[1:]))
    reduced[reached] = function.reduceat(messages[order], starts)
    return reduced


def _mean(messages: Float64s, receivers: Int64s, count: int) -> Float64s:
    counts = np.maximum(np.bincount(receivers, minlength=count), 1)
    return _reduce(np.add, messages, receivers, count) / counts[:, None]


def _edge_term(weight: Float64s | None, attributes: Float64s) -> Any:
    return 0 if weight is None else attributes[:, : weight.shape[1]] @ weight.T


def _messages(operation: ops.Aggregate, arcs: _Arcs, values: _Values) -> tuple[Any, Float64s]:
    """The message along each arc, and the largest magnitude that went into it."""
    if operation.input is None:
        ones = np.ones((len(arcs.senders), 1))
        return ones if operation.message == "one" else arcs.attributes[:, :1], 0 * ones[:, 0]
    sent = values[operation.input]
    messages = sent.rows[arcs.senders]
    if operation.message == "weighted":
        messages = messages * arcs.attributes[:, :1]
    elif operation.message == "gine":
        messages = np.maximum(messages + _edge_term(operation.edge_weight, arcs.attributes), 0)
    return messages, np.maximum(sent.largest[arcs.senders], _magnitudes(messages))


def _aggregate(
    program: Program, graph: ReferenceGraph, operation: ops.Aggregate, values: _Values
) -> ReferenceRows:
    arcs = _arcs(program, graph, operation.relation)
    receivers, count = arcs.receivers, len(graph.features[arcs.type])
    messages, magnitudes = _messages(operation, arcs, values)
    largest = _reduce(np.maximum, magnitudes, receivers, count)
    functions: dict[str, np.ufunc] = {"sum": np.add, "max": np.maximum, "min": np.minimum}
    if function := functions.get(operation.aggregator):
        return ReferenceRows(arcs.type, _reduce(function, messages, receivers, count), largest)
    rows = _mean(messages, receivers, count)
    if operation.aggregator != "mean":
        rows = _mean((messages - rows[receivers]) ** 2, receivers, count)
    if operation.aggregator == "std":
        rows = np.sqrt(rows)
        distances = np.abs(rows - _STD_CUTOFF).min(axis=1)
        largest[distances < np.minimum(_ROUNDING * largest, _STD_CUTOFF / 2)] = np.inf
        rows[rows <= _STD_CUTOFF] = 0
    return ReferenceRows(arcs.type, rows, largest)


def _with_loops(arcs: _Arcs, count: int, attributes: Float64s | None) -> _Arcs:
    everyone, looped = np.arange(count), _mean(arcs.attributes, arcs.receivers, count)
    if attributes is not None:
        looped[:, : len(attributes)] = attributes
    senders, receivers = np.append(arcs.senders, everyone), np.append(arcs.receivers, everyone)
    return _Arcs(arcs.type, senders, receivers, np.vstack([arcs.attributes, looped]))


def _logits(operation: ops.Attend, queries: Float64s, keys: Float64s) -> Any:
    shape = len(keys), operation.heads, keys.shape[1] // operation.heads
    if operation.logit == "dot":
        return (queries * keys).reshape(shape).sum(axis=2)
    activated = _apply("leaky_relu", queries + keys, operation.slope).reshape(shape)
    return (activated * (1 if operation.vector is None else operation.vector)).sum(axis=2)


def _attend(
    program: Program, graph: ReferenceGraph, operation: ops.Attend, values: _Values
) -> ReferenceRows:
    query, parts = values[operation.query], []
    count = len(query.rows)
    for number, source in enumerate(operation.sources):
        arcs = _arcs(program, graph, source.relation)
        if operation.self_loop and number == 0:
            arcs = _with_loops(arcs, count, operation.loop_attributes)
        key, value = values[source.key], values[source.value]
        keys = key.rows[arcs.senders] + _edge_term(source.edge_key, arcs.attributes)
        offered = value.rows[arcs.senders] + _edge_term(source.edge_value, arcs.attributes)
        largest = np.maximum(key.largest, value.largest)[arcs.senders]
        logits = _logits(operation, query.rows[arcs.receivers], keys)
        parts.append((arcs.receivers, logits, offered, np.maximum(largest, _magnitudes(offered))))
    receivers, logits, offered, largest = map(np.concatenate, zip(*parts, strict=True))
    weights = np.exp(logits - _reduce(np.maximum, logits, receivers, count)[receivers])
    weights /= _reduce(np.add, weights, receivers, count)[receivers]
    messages = offered * np.repeat(weights, offered.shape[1] // operation.heads, axis=1)
    largest = np.maximum(query.largest, _reduce(np.maximum, largest, receivers, count))
    return ReferenceRows(query.type, _reduce(np.add, messages, receivers, count), largest)

"""Sending the narrower row, where a linear map and a smoothing over the graph may change places.

GCN maps a row and then smooths it, even if the map widens it. SGC smooths first, however wide the
features are. A smoothing is made of sums, and of factors such as degrees that scale a whole row.
"""

from collections import defaultdict

from graphtide.model.checking import inputs_of
from graphtide.model.program import Aggregate, Combine, Linear, Value
from graphtide.pyg.tracing.builder import Input, ProgramBuilder, with_inputs


def narrowed(builder: ProgramBuilder, outputs: list[Value]) -> list[Value]:
    """Values that equal the outputs."""
    values, operations = builder.needed_by(*outputs), builder.operations
    readers: dict[Value, set[Value | None]] = {value: set() for value in values}
    origins: dict[Value, Value] = {}
    smoothings: dict[Value, list[Value]] = defaultdict(list)  # by origin, which comes first
    for value in values:
        readers[value].update([None] * (value in outputs))
        for each in () if isinstance(operations[value], Input) else inputs_of(operations[value]):
            readers[each].add(value)
        found = {origins[each] for each in _carried(builder, value)}
        origins[value] = found.pop() if len(found) == 1 else value
        smoothings[origins[value]].append(value)
    moves = {}  # by the value that is computed in another way: its smoothing, and the map
    for origin, *steps in smoothings.values():
        is_closed = all(readers[step] <= {*steps} for step in steps[:-1])
        if is_closed and any(isinstance(operations[step], Aggregate) for step in steps):
            reader, *others = readers[steps[-1]]
            if _widens(operations[origin]) and readers[origin] <= {*steps}:
                moves[steps[-1]] = origin, steps
            elif reader is not None and not others and _narrows(operations[reader]):
                moves[reader] = origin, steps
    new: dict[Value, Value] = {}
    for value in values:
        new[value] = (
            _moved(builder, value, *moves[value], new)
            if value in moves
            else _again(builder, value, new, builder.widths[value])
        )
    return [new[output] for output in outputs]


def _carried(builder: ProgramBuilder, value: Value) -> list[Value]:
    """The inputs whose columns an operation keeps apart, and treats all alike and linearly."""
    match operation := builder.operations[value]:
        case Aggregate(_, int(input), "sum" | "mean", "row" | "weighted"):
            return [input]
        case Combine(left, right, "add"):
            return [left, right]
        case Combine(left, right, "multiply") if builder.widths[left] != builder.widths[right]:
            return [max(inputs_of(operation), key=builder.widths.__getitem__)]
    return []


def _widens(operation: object) -> bool:
    if not isinstance(operation, Linear) or operation.bias.any():
        return False
    return len(operation.weight) > len(operation.weight.T)


def _narrows(operation: object) -> bool:
    return isinstance(operation, Linear) and len(operation.weight) < len(operation.weight.T)


def _again(builder: ProgramBuilder, value: Value, new: dict[Value, Value], width: int) -> Value:
    return builder.add(with_inputs(builder.operations[value], new), builder.domains[value], width)


def _moved(
    builder: ProgramBuilder,
    value: Value,
    origin: Value,
    steps: list[Value],
    new: dict[Value, Value],
) -> Value:
    is_widening = value == steps[-1]
    linear = builder.operations[origin if is_widening else value]
    start = new[linear.input] if is_widening else builder.linear(new[origin], linear.weight)
    narrow = new | {origin: start}
    for step in steps:
        narrow[step] = _again(builder, step, narrow, builder.widths[start])
    if is_widening:
        return builder.linear(narrow[steps[-1]], linear.weight)
    return builder.with_constant(narrow[steps[-1]], "add", linear.bias)

"""Which layer does each gather, and which values each layer's input row holds.

A gather goes into the first layer that comes after its inputs and that it fits. A row then holds
what its layer sends, and *keeps* what later operations need besides. They can often work from one
of several values, so the narrowest is kept. A degree is not kept by a layer that can count it.
"""

from typing import NamedTuple

from graphtide.model.aggregation import AggregationPlan, fit_together
from graphtide.model.program import Aggregate, InputFeatures, Value
from graphtide.model.simplifying import Gather, ShapedProgram, inputs_of
from graphtide.protocol.errors import InvalidInput

MAX_LAYERS = 256  # lowering takes a time that grows with the square of them


class Stage(NamedTuple):
    """One layer, by the values that it gathers and those that are in its input row."""

    gathers: list[Value]
    plan: AggregationPlan
    kept: list[Value]

    @property
    def row(self) -> list[Value]:
        return [*self.plan.sent, *self.kept]


def schedule(graph: ShapedProgram) -> list[Stage]:
    """The layers in order."""
    layers, ready = _assign(graph)
    stages: list[Stage] = []
    targets = [output for output in graph.outputs if output is not None]
    for number in reversed(range(len(layers))):
        stages.insert(0, _stage(graph, layers[number], [at <= number for at in ready], targets))
        targets = stages[0].row
    return stages


def needed_for(graph: ShapedProgram, targets: list[Value], given: set[Value]) -> list[Value]:
    """In order, the targets and all that they are made of, back to the values that are given."""
    needed = set(targets)
    for value in reversed(range(len(graph.nodes))):
        if value in needed and value not in given:
            needed.update(inputs_of(graph.nodes[value]))
    return sorted(needed)


def _assign(graph: ShapedProgram) -> tuple[list[list[Value]], list[int]]:
    """Each layer's gathers, and for each value how many layers come before it is ready."""
    layers: list[list[Value]] = []
    ready, depths = [0] * len(graph.nodes), graph.depths()
    for depth in range(max(depths) + 1):
        values = [value for value, its in enumerate(depths) if its == depth]
        gathers = [value for value in values if isinstance(graph.nodes[value], Gather)]
        earliest = {each: _after(graph, each, ready) for each in gathers}
        # Those that only count go last, since they fit in with others and not the other way round.
        gathers.sort(key=lambda each: getattr(graph.nodes[each], "message", None) == "one")
        for batch in [gathers] if _fit(graph, gathers) else [[each] for each in gathers]:
            if batch:
                number = _place(graph, layers, batch, max(earliest[each] for each in batch))
                earliest.update(dict.fromkeys(batch, number + 1))
        for value in values:
            ready[value] = earliest[value] if value in earliest else _after(graph, value, ready)
    if not layers:
        raise InvalidInput("the model has no graph convolution")
    return layers, ready


def _after(graph: ShapedProgram, value: Value, ready: list[int]) -> int:
    return max((ready[each] for each in inputs_of(graph.nodes[value])), default=0)


def _place(
    graph: ShapedProgram, layers: list[list[Value]], gathers: list[Value], earliest: int
) -> int:
    for number in range(earliest, len(layers)):
        if _fit(graph, layers[number] + gathers):
            layers[number] += gathers
            return number
    if len(layers) == MAX_LAYERS:
        raise InvalidInput(f"the model needs more than {MAX_LAYERS} rounds of messages")
    layers.append(gathers)
    return len(layers) - 1


def _operations(graph: ShapedProgram, gathers: list[Value]) -> list[Gather]:
    return [node for each in gathers if isinstance(node := graph.nodes[each], Gather)]


def _fit(graph: ShapedProgram, gathers: list[Value]) -> bool:
    return fit_together(_operations(graph, gathers), [shape.width for shape in graph.shapes])


def _plan(graph: ShapedProgram, gathers: list[Value]) -> AggregationPlan:
    receivers = [graph.shapes[each].type for each in gathers]
    widths = [shape.width for shape in graph.shapes]
    return AggregationPlan(_operations(graph, gathers), receivers, widths)


def _stage(
    graph: ShapedProgram, gathers: list[Value], is_early: list[bool], targets: list[Value]
) -> Stage:
    early = {value for value, flag in enumerate(is_early) if flag}
    wanted = early.intersection(needed_for(graph, targets, early | {*gathers}))
    countable = [
        value
        for value in sorted(early)
        if isinstance(node := graph.nodes[value], Aggregate) and node.message == "one"
        if any(getattr(graph.nodes[each], "relation", None) == node.relation for each in gathers)
        if _fit(graph, [*gathers, value])
    ]
    free = {*_plan(graph, gathers).sent, *countable}
    kept = _narrowest(graph, sorted(early), wanted, free)
    needed = needed_for(graph, targets, {*gathers, *free, *kept})
    gathers = gathers + [value for value in countable if value in needed]
    return Stage(gathers, _plan(graph, gathers), [value for value in needed if value in kept])


def _narrowest(
    graph: ShapedProgram, early: list[Value], wanted: set[Value], free: set[Value]
) -> set[Value]:
    """Few columns from which, with the free values, the wanted ones follow. It chooses greedily."""
    present, cheapest = set(free), dict[Value, set[Value]]()
    for value in early:
        node, choice = graph.nodes[value], {value}
        if not isinstance(node, InputFeatures | Gather):
            sources = {source for each in inputs_of(node) for source in cheapest[each]} - present
            saved = graph.shapes[value].width - sum(graph.shapes[each].width for each in sources)
            are_features = all(isinstance(graph.nodes[each], InputFeatures) for each in sources)
            choice = sources if saved > 0 or (saved == 0 and are_features) else choice
        cheapest[value] = choice if value not in free else set()
        present |= cheapest[value] if value in wanted else set()
    return present - free

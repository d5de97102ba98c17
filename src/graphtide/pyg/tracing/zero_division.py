"""Proving that a division by 0 makes no difference to a model's embeddings.

Torch gives infinity there, and a program gives 0. The two agree again where the model sets the
infinity to 0, where no arc carries it, and where it is multiplied by a number that is then 0 too.
Torch may make NaN of that last, and so has no answer to differ from. Any other way to an embedding,
as through `clamp` or `tanh`, is refused.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cache

import numpy as np

from graphtide.model.checking import inputs_of
from graphtide.model.program import (
    Aggregate,
    Apply,
    Attend,
    Combine,
    Concatenate,
    Constant,
    Linear,
    Normalize,
    Relation,
    Select,
    Value,
)
from graphtide.pyg.tracing.builder import Input, Pole, ProgramBuilder, TracedArcs
from graphtide.pyg.tracing.messages import reverse

_NOT_ZERO_AT_ZERO = ("sigmoid", "softplus", "softmax", "log_softmax")


def poles_of(builder: ProgramBuilder, outputs: Iterable[Value]) -> list[Value]:
    return [x for x in builder.needed_by(*outputs) if isinstance(builder.operations[x], Pole)]


def reaches(builder: ProgramBuilder, pole: Value, outputs: list[Value]) -> bool:
    """Whether an output may differ from torch's where the pole's divisor is 0."""
    divisor = _Divisor(builder, pole)
    here, elsewhere = {pole}, set[Value]()  # values that differ at such a vertex, and at others
    for value in builder.needed_by(*outputs):
        operation = builder.operations[value]
        inputs = () if isinstance(operation, Input) else inputs_of(operation)
        if elsewhere.intersection(inputs) or here.intersection(divisor.sent_by(operation)):
            elsewhere.add(value)
        if isinstance(operation, Aggregate):
            inputs = ()
        elif isinstance(operation, Attend) and not operation.self_loop:
            inputs = (operation.query,)
        if here.intersection(inputs) and not (divisor.zeroes(value) or divisor.cancels(operation)):
            here.add(value)
    return not (here | elsewhere).isdisjoint(outputs)


class _Divisor:
    """What is known of a vertex at which any column of a pole's divisor is 0."""

    def __init__(self, builder: ProgramBuilder, pole: Value) -> None:
        self._builder, self._pole, value = builder, pole, builder.operations[pole].input
        self._by_column = [{*self._causes(value, each)} for each in range(builder.widths[value])]
        columns = Counter(each for each, _ in set.intersection(*self._by_column))
        self._zeros = {each for each, count in columns.items() if count == builder.widths[each]}
        degrees = (builder.operations[each] for each in self._zeros)
        self._degrees = [x for x in degrees if isinstance(x, Aggregate) and x.input is None]
        self.zeroes = cache(self._zeroes)

    def cancels(self, operation: object) -> bool:
        """Whether it multiplies each column of the pole by one that is 0 if that is infinite."""
        if not (isinstance(operation, Combine) and operation.function == "multiply"):
            return False
        return operation.right == self._pole and all(
            (operation.left, column) in zeros for column, zeros in enumerate(self._by_column)
        )

    def sent_by(self, operation: object) -> Iterator[Value]:
        """The vertex's values that this operation may carry along an arc."""
        if isinstance(operation, Aggregate) and operation.input is not None:
            if self._may_receive(_reversed(operation.relation), operation.message):
                yield operation.input
        elif isinstance(operation, Attend):
            for source in operation.sources:
                if self._may_receive(_reversed(source.relation)):
                    yield from (source.key, source.value)

    def _may_receive(self, relation: Relation, message: str = "row") -> bool:
        """Anything but zeros. Weights that are added up to a degree are never negative."""
        counted = ("one", "weight") if message in ("weight", "weighted") else ("one",)
        return not any(
            each.message in counted and _is_within(relation, each.relation)
            for each in self._degrees
        )

    def _causes(self, value: Value, column: int) -> Iterator[tuple[Value, int]]:
        """This column, and those that it is computed from which must be 0 if it is."""
        builder, operation = self._builder, self._builder.operations[value]
        yield value, (column := column % builder.widths[value])  # it may have been broadcast
        causes: Iterable[tuple[Value, int]] = ()
        match operation:
            case Select(inner, columns):
                causes = [(inner, columns[column])]
            case Apply(inner, "power", 0.5):
                causes = [(inner, column)]
            case Apply(inner, "relu" | "log1p" | "tanh") if builder.lower_bound(inner) >= 0:
                causes = [(inner, column)]
            case Combine(left, right, "multiply" | "min"):
                causes = [(left, column)] if left == right or builder.lower_bound(right) > 0 else []
            case Combine(left, right, "add" | "max"):
                if min(builder.lower_bound(left), builder.lower_bound(right)) >= 0:
                    causes = [(left, column), (right, column)]
            case Linear(inner, weight) if builder.lower_bound(value) >= 0:  # so it only adds up
                causes = [(inner, int(each)) for each in np.flatnonzero(weight[column])]
        for each in causes:
            yield from self._causes(*each)

    def _zeroes(self, value: Value) -> bool:
        """Whether the value is all zeros there, or NaN."""
        if value in self._zeros:
            return True
        match operation := self._builder.operations[value]:
            case Constant(_, row):
                return not np.any(row)
            case Aggregate(relation, message=message):
                return not self._may_receive(relation, message)
            case Attend(sources=sources, self_loop=False):
                return not any(self._may_receive(each.relation) for each in sources)
            case Combine(left, right, "multiply"):
                return self.zeroes(left) or self.zeroes(right)
            case Linear(inner, _, bias):
                return not bias.any() and self.zeroes(inner)
            case Apply(inner, function) | Normalize(inner, function):
                keeps_zero = function not in _NOT_ZERO_AT_ZERO and not isinstance(operation, Pole)
                return keeps_zero and self.zeroes(inner)
            case Combine() | Select() | Concatenate():
                return all(map(self.zeroes, inputs_of(operation)))
        return False


def _reversed(relation: Relation) -> Relation:
    return reverse(TracedArcs(relation, (0, 0))).relation


def _is_within(part: Relation, whole: Relation) -> bool:
    """Whether a vertex that an arc of the part reaches is reached by one of the whole."""
    has_kinds = whole.kinds is None or (part.kinds is not None and {*part.kinds} <= {*whole.kinds})
    has_loops = whole.self_loops in ("too", "once", part.self_loops)
    return has_kinds and has_loops and whole.direction in ("both", part.direction)

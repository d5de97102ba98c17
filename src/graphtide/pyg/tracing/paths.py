"""The way that a call takes through the model's own code.

The call that is translated is in float64 and has an edge_index. The user's may have another dtype,
or an adj_t. No trial can show that code which only one of them runs is right on every graph, so
there may be none: both must run the same instructions, give torch the same numbers, and get the
same answers.
"""

import math
from itertools import zip_longest
from types import CodeType, FrameType
from typing import NamedTuple


class Move(NamedTuple):
    """An instruction, or a call of torch that it makes."""

    code: CodeType
    line: int
    what: object
    numbers: tuple[float, ...] = ()
    answer: object = None  # unless it depends on the graph


class Path:
    """That of one call."""

    def __init__(self) -> None:
        self.moves: list[Move] = []

    def execute(self, frame: FrameType) -> None:
        self.moves.append(Move(frame.f_code, frame.f_lineno or 0, (frame.f_code, frame.f_lasti)))

    def call(self, name: str, numbers: tuple[float, ...]) -> None:
        if numbers:
            self.moves.append(self.moves[-1]._replace(what=name, numbers=numbers))

    def learn(self, name: str, answer: object) -> None:
        self.moves.append(self.moves[-1]._replace(what=name, numbers=(), answer=answer))

    def parting_from(self, other: "Path", rounding: float = 0) -> Move | None:
        """Where they first differ, if they do. Numbers may be apart by this share."""
        for place, (one, its) in enumerate(zip_longest(self.moves, other.moves)):
            if not (one and its and _are_alike(one, its, rounding)):
                last = self.moves[place - 1] if place else None
                is_a_branch = last and one and its and last.code == one.code == its.code
                return last if is_a_branch else one or its
        return None


def _are_alike(one: Move, other: Move, rounding: float) -> bool:
    if None not in (one.answer, other.answer) and one.answer != other.answer:
        return False
    return (one.what, len(one.numbers)) == (other.what, len(other.numbers)) and all(
        math.isclose(x, y, rel_tol=rounding) or (math.isnan(x) and math.isnan(y))
        for x, y in zip(one.numbers, other.numbers, strict=True)
    )

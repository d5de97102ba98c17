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

# Products that agree on random graphs agree on all, and they tell Python nothing.
_MULTIPLYING = {"mul", "matmul", "mm", "sparse_mm", "spmm", "view", "reshape", "unsqueeze"}


class Move(NamedTuple):
    """An instruction, or a call of torch that it makes."""

    code: CodeType
    line: int
    what: object
    numbers: tuple[float, ...] = ()
    answer: object = None  # unless it depends on the graph


class Path:
    """That of one call.

    PyG calls a layer's `message` for an edge_index, and its `message_and_aggregate` for an adj_t.
    Where it `may_fuse` so, either counts as one move, of sending its rows, if it only multiplies.
    """

    def __init__(self) -> None:
        self.moves: list[Move] = []
        self.may_fuse = False
        self._sending: tuple[FrameType, int] | None = None  # such a method, and its first move

    def enter(self, frame: FrameType) -> None:
        """PyG or torch has called the model's code."""
        if self.may_fuse and frame.f_code.co_name in ("message", "message_and_aggregate"):
            self._sending = frame, len(self.moves)

    def execute(self, frame: FrameType) -> None:
        self.moves.append(Move(frame.f_code, frame.f_lineno or 0, (frame.f_code, frame.f_lasti)))

    def call(self, name: str, numbers: tuple[float, ...]) -> None:
        if name not in _MULTIPLYING:
            self._sending = None
        if numbers:
            self.moves.append(self.moves[-1]._replace(what=name, numbers=numbers))

    def learn(self, name: str, answer: object) -> None:
        self.moves.append(self.moves[-1]._replace(what=name, numbers=(), answer=answer))

    def leave(self, frame: FrameType) -> None:
        if self._sending and self._sending[0] is frame:
            code, start, self._sending = frame.f_code, self._sending[1], None
            given = code.co_varnames[1 if code.co_name == "message" else 2 : code.co_argcount]
            rows = {name.removesuffix("_j") for name in given} - {"edge_weight"}
            is_usual = rows == {"x"}  # which PyG's own `message` sends, without a move
            self.moves[start:] = [] if is_usual else [Move(code, code.co_firstlineno, rows)]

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

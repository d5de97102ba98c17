"""Giving a name another meaning only where the tracing thread calls it.

A module's names are the same for every thread, and for every use. But Python asks each key of the
module's dictionary that has the name's hash whether it is that name, before it tries the builtins.
"""

import dis
import sys
import threading
from functools import lru_cache
from types import CodeType, FrameType


class CalledName(str):
    """A key that is found only by a call of this name, in the thread that has made the key."""

    __hash__ = str.__hash__

    def __init__(self, name: str) -> None:
        self._name, self._thread = name, threading.get_ident()

    def __eq__(self, other: object) -> bool:
        is_asked = self._thread == threading.get_ident() and self._name == other
        return is_asked and is_calling(sys._getframe(1))


def is_calling(frame: FrameType) -> bool:
    """Whether what it is looking up is about to be called."""
    return frame.f_lasti in _callees(frame.f_code)


@lru_cache(maxsize=1024)
def _callees(code: CodeType) -> set[int]:
    """The offsets of those lookups. A global's has a flag, and any other starts its call."""
    instructions = [(each, _start(each)) for each in dis.get_instructions(code)]
    calls = {start for each, start in instructions if each.opname.startswith("CALL")} - {None}
    return {
        each.offset
        for each, start in instructions
        if (each.opname == "LOAD_GLOBAL" and (each.arg or 0) & 1)
        or (each.opname in ("LOAD_NAME", "LOAD_ATTR", "LOAD_METHOD") and start in calls)
    }


def _start(instruction: dis.Instruction) -> tuple[int | None, int] | None:
    """Where in the source, if Python has kept that."""
    place = instruction.positions
    return None if not place or place.col_offset is None else (place.lineno, place.col_offset)

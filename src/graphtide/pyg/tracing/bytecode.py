"""What the gate needs to know of a function's instructions. It never reads the source."""

import dis
from functools import cached_property, lru_cache
from types import CodeType
from typing import Any

ATTRIBUTE_LOADS = ("LOAD_ATTR", "LOAD_METHOD")
_JUMPS = frozenset({*dis.hasjrel, *dis.hasjabs})
_NEVER_FALL_THROUGH = ("RETURN_", "RERAISE", "RAISE_VARARGS", "JUMP_FORWARD", "JUMP_BACKWARD")
# A `with` goes on only if its manager says so, and the gate allows none that does. The other is
# what `yield from` has since Python 3.12.
_PASSING_ERRORS_ON = ("WITH_EXCEPT_START", "CLEANUP_THROW")
_GIVING_RESULTS = ("RETURN_VALUE", "RETURN_CONST", "YIELD_VALUE")


class Bytecode:
    def __init__(self, code: CodeType) -> None:
        self.at: dict[int, dis.Instruction] = {}  # by offset. A prefix stands for what follows it.
        self._next: dict[int, dis.Instruction] = {}
        for each in reversed([*dis.get_instructions(code)]):
            following = next(reversed(self.at.values()), each)
            self.at[each.offset] = following if each.opname == "EXTENDED_ARG" else each
            self._next[each.offset] = following
        parsed: Any = dis.Bytecode(code)
        self._handlers = {
            offset: entry.target
            for entry in parsed.exception_entries
            for offset in range(entry.start, entry.end, 2)
        }
        self._catching = {x for x in {*self._handlers.values()} if self._may_give_a_result(x)}

    def after(self, instruction: dis.Instruction) -> dis.Instruction:
        return self._next[instruction.offset]

    def is_caught(self, offset: int) -> bool:
        """Whether it may go on after an error here, and does not only clean up or raise."""
        return self._handlers.get(offset) in self._catching

    def is_callee(self, offset: int) -> bool:
        """Whether this instruction looks up a global name in order to call it."""
        return offset in self._callees

    def user_of(self, load: dis.Instruction) -> dis.Instruction:
        """What takes `d` off the stack in `d[key]`, `d[key] = value` or `d.method(...)`.

        Where that is not plain to see, it is the instruction that loads `d`.
        """
        above, each = 0, self.after(load)  # on the stack
        while each.opcode not in _JUMPS and each.opname not in ("COPY", "SWAP"):
            if each.opname == "STORE_SUBSCR":
                return each if above == 1 else load
            above += dis.stack_effect(each.opcode, each.arg)
            if above < 1:
                return each if above == 0 else load
            each = self.after(each)
        return load

    @cached_property
    def _callees(self) -> set[int]:
        return {
            offset
            for offset, each in self.at.items()
            if each.opname == "LOAD_GLOBAL" and (each.arg or 0) & 1
            if self.after(each).opname not in ATTRIBUTE_LOADS
        }

    def _may_give_a_result(self, handler: int) -> bool:
        reached = [handler]
        for offset in reached:  # which grows
            each = self.at[offset]
            if each.opname in _GIVING_RESULTS:
                return True
            following = {self._handlers.get(each.offset, offset)}
            if each.opcode in _JUMPS:
                following.add(each.argval)
            if not each.opname.startswith(_NEVER_FALL_THROUGH + _PASSING_ERRORS_ON):
                following.add(self.after(each).offset)
            reached += following - {*reached}
        return False


bytecode_of = lru_cache(maxsize=1024)(Bytecode)


def is_method_load(instruction: dis.Instruction) -> bool:
    """Whether the attribute is loaded to be called. Since Python 3.12, only its text says so."""
    return instruction.opname == "LOAD_METHOD" or "NULL" in instruction.argrepr

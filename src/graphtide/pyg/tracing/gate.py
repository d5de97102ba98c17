"""Letting a model through only if its own code has one path in eval mode.

Export translates one call, so every other call must do the same. A call could differ by chance, by
the world outside, by what an earlier call left behind, by an error that it catches, or by the
graph. The gate watches each instruction that the model's own code executes, and stops at the first
that lets one of the first four in. `counts` and the tracer stop it for the graph's size and
numbers. Code that is not executed, such as that under `if self.training`, is free.

Torch and PyG are trusted. This is no sandbox: it catches honest code, not a hostile author.
"""

import dis
import gc
import linecache
import sys
import traceback
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterator
from functools import partial
from itertools import takewhile
from pathlib import PurePath
from types import (
    BuiltinMethodType,
    CodeType,
    FrameType,
    FunctionType,
    MethodType,
    MethodWrapperType,
    ModuleType,
)
from typing import Any, NamedTuple

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch_geometric.data import Data, HeteroData

from graphtide.pyg.tracing.allowed import forbidden, forbidden_call
from graphtide.pyg.tracing.authors import Author, author_of, is_generated, is_installed, module_of
from graphtide.pyg.tracing.bytecode import ATTRIBUTE_LOADS, bytecode_of, is_method_load
from graphtide.pyg.tracing.paths import Path
from graphtide.pyg.tracing.state import MISSING, SCALARS, State, attribute, items_of

REMEDY = (
    "Do that only `if self.training`, or name a method or submodule that gives the embeddings "
    "without it, with method="
)
DRAWS = "it draws random numbers even in eval mode"
_CATCHES = "it computes where it catches errors, so another graph may take another path"
_USES = "it uses {}, which is not known to give the same answer at every call"
_UNFOLLOWED = "it uses PyG's {}, which gives sizes of the graph as plain numbers, unlike a tensor"
_KEEPS = "it reads and changes {}, so a later call may take another path"
_WRITES = "it writes the {} variable {}, so a later call may take another path"
_GROWS = "it reads a {} that grows with each call, so a later call may take another path"
_UNWATCHED = "a debugger or another tracer took over while export was watching it"
# What these call is not the model's doing. The last two are torch's and PyG's tools.
_ASIDE = ("importlib._bootstrap", "logging", "warnings", "sympy", "jinja2")
_BOUND = (MethodType, BuiltinMethodType, MethodWrapperType)
_READING_ATTRIBUTES = ("getattr", "hasattr", "vars")
_OF_MEMORY = ("data_ptr", "const_data_ptr", "_cdata", "__array_interface__", "ctypes")
_APPENDING = ("append", "appendleft", "extend", "add", "update")
_OF_COLLECTIONS = ("collections", "collections.abc")
_OF_PYG = ("torch_geometric.utils", "torch_geometric.data")
_OF_TORCH = ("torch.overrides", "torch._tensor", "torch.functional")
_ANSWERING_THEIR_CALLER = ("graphtide.pyg.tracing", *_OF_TORCH, *_OF_PYG)


class Line(NamedTuple):
    """One of the model's own code."""

    code: CodeType
    number: int

    def __str__(self) -> str:
        file = self.code.co_filename
        place = f"{PurePath(file).name}, line {self.number}, in {self.code.co_name}"
        text = linecache.getline(file, self.number).strip()
        return f"{place}: {text}" if text else place


class Offence(BaseException):
    """Not an `Exception`, so that the model's handlers let it through."""

    def __init__(self, cause: str, line: Line | None) -> None:
        super().__init__(cause)
        self.cause, self.line = cause, line


class Gate:
    """Watches one call of a model, on this thread."""

    def __init__(self, model: torch.nn.Module, state: State) -> None:
        self.state, self.path = state, Path()
        self.offence: Offence | None = None  # the first, even if the model has swallowed it
        self.suspicion: str | None = None  # an offence, unless it is lifted within the instruction
        self._holders: list[object] = []  # all objects that the model's code has got hold of
        self._held: dict[int, object] = {}  # those too, and its tensors and containers
        self._asked: dict[tuple[str, bool], int] = {}  # of how many holders, for each name
        self._model = model
        self._printing = {
            getattr(getattr(stream, name, None), "__code__", None)
            for stream in (sys.stdout, sys.stderr)
            for name in ("write", "flush", "__getattr__")
        }

    def run(
        self, call: Callable[[], object], adopt: Callable[[dict[str, Any]], None], may_draw: bool
    ) -> object:
        """Raises `Offence`. A debugger or a coverage tool does not see the call.

        Each of the model's namespaces is given to `adopt` before any code runs in it.
        """
        self._adopt, self._may_draw = adopt, may_draw
        tracer, is_collecting = sys.gettrace(), gc.isenabled()
        for module in self._model.modules():
            self.hold(module, "its modules")
        changed = [name for name, each in _weights_of(self._model) if self.state.read(each)]
        _ask_for_instructions()
        gc.disable()  # or it would run other people's finalizers among the model's frames
        try:
            with _Draws(self):
                sys.settrace(self._on_call)
                try:
                    result = call()
                finally:
                    is_still_watching = sys.gettrace() == self._on_call
                    sys.settrace(tracer)
                    if self.offence or not is_still_watching:
                        raise self.offence or Offence(_UNWATCHED, None)
            if changed:  # by code that never names it, so there is no line to give
                raise Offence(_KEEPS.format(changed[0]), None)
        finally:
            grown = self.state.end_call()
            if is_collecting:
                gc.enable()
        if grown:
            raise Offence(_GROWS.format(type(grown[0]).__name__), None)
        return result

    def refuse(self, cause: str) -> Offence:
        """To be raised."""
        called = [*takewhile(lambda each: not _is_own(each), _frames_from(sys._getframe(1)))]
        if called and module_of(called[-1].f_globals).startswith(_OF_PYG):
            cause = f"by calling {called[-1].f_code.co_name}, {cause}"
        self.offence = self.offence or Offence(cause, own_line())
        return self.offence

    def require_uncaught(self) -> None:
        """Torch is about to compute, which may fail for one graph and not for another."""
        if any(bytecode_of(each.f_code).is_caught(each.f_lasti) for each in _own_frames()):
            raise self.refuse(_CATCHES)

    def note_a_draw(self) -> None:
        if not self._may_draw:
            raise self.refuse(DRAWS)

    def take(self, value: object, name: str) -> None:
        """The model's code has this at hand, under this name."""
        if found := forbidden(value):
            raise self._refuse_a_use(found)
        self.hold(value, name)

    def hold(self, value: Any, name: str) -> None:
        """It may reach this. An object does no harm until it or its attribute is called."""
        if type(value) in SCALARS or id(value) in self._held:
            return
        self._held[id(value)] = value
        if self.state.read(value):
            raise self.refuse(_KEEPS.format(name))
        kind, items = type(value), items_of(value)
        if issubclass(kind, Data | HeteroData):
            items = [each for store in value.stores for each in store._mapping.values()]
        elif issubclass(kind, partial):
            items = [value.args, value.keywords]
        elif kind in _BOUND and type(value.__self__) is not ModuleType:
            items = [value.__self__]
        if not issubclass(kind, torch.Tensor):
            self._holders.append(value)
        for item in items:
            (self.take if _runs_unseen(item) else self.hold)(item, name)

    def read_attribute(self, holder: object, name: str) -> object:
        """Returns its value, or `MISSING` if only running code would tell."""
        is_a_tensor = issubclass(type(holder), torch.Tensor)
        if name in _OF_MEMORY or (is_a_tensor and name == "__hash__"):
            raise self.refuse(_USES.format(name))
        if is_a_tensor and hasattr(torch.Tensor, name):
            return MISSING
        if self.state.read(holder, name):
            raise self.refuse(_KEEPS.format(f"the attribute {name}"))
        value = attribute(holder, name)
        is_computed = hasattr(type(value), "__get__") and not callable(value)
        return MISSING if is_computed and type(value) is not classmethod else value

    def read_any_attribute(self, name: str, is_called: bool) -> None:
        """Python does not show whose it is, so it may be that of anything within reach."""
        if name in _OF_MEMORY:
            raise self.refuse(_USES.format(name))
        start = self._asked.get((name, is_called), 0)
        self._asked[name, is_called] = len(self._holders)
        for holder in self._holders[start:]:
            value = attribute(holder, name)
            if value is not MISSING and (callable(value) or not is_called):
                value = self.read_attribute(holder, name)
                (self.take if _runs_unseen(value) else self.hold)(value, f"the attribute {name}")

    def _refuse_a_use(self, name: str) -> Offence:
        if (name := name.lstrip("_")).startswith("contextlib."):
            return self.refuse(_CATCHES)
        if kinds := {"EdgeIndex", "Index"} & {*name.split(".")}:
            return self.refuse(_UNFOLLOWED.format(*kinds))
        is_random = "random" in name.lower() or name.endswith(".Generator")
        return self.refuse(f"{DRAWS}, by {name}" if is_random else _USES.format(name))

    def _on_call(self, frame: FrameType, event: str, _: object) -> "_Watch | None":
        caller, namespace, code = frame.f_back, frame.f_globals, frame.f_code
        if namespace.get("__package__") == __package__:  # as most calls are, so this is for speed
            return None
        if author_of(namespace, code) is Author.MODEL:
            if self._is_aside(frame):
                return None
            if code.co_name == "__exit__":  # which may swallow an error
                raise self.refuse(_CATCHES)
            self._adopt(namespace)
            # Python 3.13 reports instructions only to a frame that has its function already.
            frame.f_trace = watch = _Watch(self, code)
            frame.f_trace_opcodes, frame.f_trace_lines = True, False
            return watch
        # `os.environ.get` is a method of every Mapping, and only what that calls is of `os`.
        while caller and module_of(caller.f_globals) in _OF_COLLECTIONS:
            caller = caller.f_back
        if caller and _is_own(caller):
            if (name := forbidden_call(namespace, code)) and not self._is_aside(frame):
                raise self._refuse_a_use(name)
        elif caller and module_of(namespace) == "random" and _is_by_a_library(caller):
            self.note_a_draw()  # as PyG does for negative samples
        return None

    def _is_aside(self, frame: FrameType) -> bool:
        """Whether it runs for an import, a log, a finalizer, or `print` in a notebook."""
        for each in _frames_from(frame):
            if _is_own(each) or each.f_code is Gate.run.__code__:
                break
            is_for_python = each.f_code.co_name == "__del__" or each.f_code in self._printing
            if is_for_python or _is_for_the_side(each):
                return True
        return False


class _Watch:
    """The trace function of one frame of the model's own code."""

    def __init__(self, gate: Gate, code: CodeType) -> None:
        self._gate, self._bytecode = gate, bytecode_of(code)
        self._top: object = MISSING  # of the stack, if the last instruction has loaded it by name
        self._prefixed: dis.Instruction | None = None

    def __call__(self, frame: FrameType, event: str, _: object) -> "_Watch":
        if self._gate.suspicion:
            raise self._gate.refuse(self._gate.suspicion)
        if event == "opcode":
            instruction, handled = self._bytecode.at[frame.f_lasti], self._prefixed
            # Python 3.11 reports only an instruction's prefix, and later ones report both.
            self._prefixed = None if instruction.offset == frame.f_lasti else instruction
            if instruction is not handled:
                self._gate.path.execute(frame)
                self._top = self._step(frame, instruction)
        return self

    def _step(self, frame: FrameType, instruction: dis.Instruction) -> object:
        """Judges what it is about to do. Returns what it will load, if that is known."""
        gate, operation, name = self._gate, instruction.opname, instruction.argval
        if operation in ("LOAD_GLOBAL", "LOAD_NAME"):
            if name in _READING_ATTRIBUTES and self._bytecode.is_callee(instruction.offset):
                return MISSING
            if gate.state.read_global(frame.f_globals, name):
                raise gate.refuse(_KEEPS.format(f"the global variable {name}"))
            scopes = [frame.f_locals] * (operation == "LOAD_NAME")
            scopes += [frame.f_globals, frame.f_builtins]
            return self._loaded(next((x[name] for x in scopes if name in x), MISSING), instruction)
        if "LOAD_FAST" in operation or operation == "LOAD_DEREF":
            *others, last = name if isinstance(name, tuple) else (name,)  # two, since Python 3.13
            for other in others:
                gate.take(frame.f_locals.get(other), other)
            is_new = operation.startswith("STORE") and last in others
            return self._loaded(MISSING if is_new else frame.f_locals.get(last), instruction)
        if operation in (*ATTRIBUTE_LOADS, "LOAD_SUPER_ATTR"):
            if self._top is not MISSING and operation in ATTRIBUTE_LOADS:
                return self._loaded(gate.read_attribute(self._top, name), instruction)
            gate.read_any_attribute(name, is_method_load(instruction))
        elif operation == "STORE_ATTR":
            gate.state.overwrite(self._top, name)
        elif operation in ("STORE_GLOBAL", "DELETE_GLOBAL"):
            raise gate.refuse(_WRITES.format("global", name))
        elif operation == "STORE_DEREF" and not _is_a_variable_of_this_call(name):
            raise gate.refuse(_WRITES.format("nonlocal", name))
        elif operation == "YIELD_VALUE" and self._bytecode.is_caught(instruction.offset):
            raise gate.refuse(_CATCHES)  # as a context manager that is made of a generator may
        return MISSING

    def _loaded(self, value: object, instruction: dis.Instruction) -> object:
        gate, following = self._gate, self._bytecode.after(instruction)
        used = following.argval if following.opname in ATTRIBUTE_LOADS else None
        if value is MISSING or (used and issubclass(type(value), ModuleType)):
            return value
        if type(value) in (list, set, dict, deque, OrderedDict, defaultdict):
            if used in _APPENDING:
                gate.state.touch(value)
                return value
            if used == "clear":
                gate.state.overwrite(value)
                return value
            user = self._bytecode.user_of(instruction)
            if user.opname == "STORE_SUBSCR":
                return value
            is_looked_up = user.opname == "BINARY_SUBSCR" or used == "setdefault"
            if is_looked_up and self._bytecode.after(user).argval == "append":
                # As a hook keeps each layer's results. It may be any of the lists.
                for each in (value, *items_of(value)):
                    gate.state.touch(each)
                if all(type(each) in (list, str, int) for each in items_of(value)):
                    return value
        gate.take(value, str(instruction.argval))
        return value


class _Draws(TorchDispatchMode):
    def __init__(self, gate: Gate) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._gate = gate

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if torch.Tag.nondeterministic_seeded in func.tags:
            given = {each.name: each.default_value for each in func._schema.arguments}
            given |= dict(zip(given, args, strict=False)) | (kwargs or {})
            # An LSTM, attention and RReLU have the tag too, for what they do in training.
            switches = (given.get(name) for name in ("train", "training", "dropout_p"))
            if False not in switches:
                self._gate.note_a_draw()
        return func(*args, **(kwargs or {}))


def stand_ins(gate: Gate) -> dict[str, Callable[..., Any]]:
    """For the builtins that read an attribute, which no instruction then names."""

    def taken(holder: object, name: str) -> str:
        gate.take(gate.read_attribute(holder, name), f"the attribute {name}")
        return name

    def has(holder: object, name: str) -> bool:
        gate.read_attribute(holder, name)
        return hasattr(holder, name)

    return {
        "getattr": lambda holder, name, *default: getattr(holder, taken(holder, name), *default),
        "vars": lambda holder: getattr(holder, taken(holder, "__dict__")),
        "hasattr": has,
    }


def is_asked_by_the_model() -> bool:
    """Whether its own code has made the current call, and not one of torch's or PyG's modules."""
    for frame in _frames_from(sys._getframe(1)):
        if frame.f_code is Gate.run.__code__ or _is_for_the_side(frame):
            break
        is_support = author_of(frame.f_globals, frame.f_code) is Author.SUPPORT
        module = module_of(frame.f_globals)
        if not (is_support or module == "torch" or module.startswith(_ANSWERING_THEIR_CALLER)):
            return _is_own(frame)
    return False


def is_computing_for_edges(count: int) -> bool:
    """Whether the model's code is in a step that PyG calls for a row for each of so many edges."""
    frame = next(_own_frames(), None)
    if not (frame and frame.f_back and _is_by_a_library(frame.f_back)):
        return False
    code = frame.f_code
    given = (frame.f_locals.get(name) for name in code.co_varnames[: code.co_argcount])
    with torch._C.DisableTorchFunction():
        has_them = any(isinstance(x, torch.Tensor) and x.shape[:1] == (count,) for x in given)
    return has_them and code.co_name in ("message", "edge_update")


def called_by_the_model() -> str | None:
    """The function of PyG's by which its code has made the current call of torch.

    It is empty if there is none between them, and None if the call is not for the model's code.
    """
    name = ""
    for frame in _frames_from(sys._getframe(1)):
        if _is_own(frame):
            return name
        if _is_for_the_side(frame):
            break
        if module_of(frame.f_globals).startswith("torch_geometric") or is_generated(
            module_of(frame.f_globals), frame.f_code.co_filename
        ):
            name = frame.f_code.co_name
    return None


def own_line() -> Line | None:
    """Where the model's code is now."""
    return _most_useful([(each, each.f_lineno) for each in _own_frames()])


def line_of(error: Exception) -> Line | None:
    """Where the model's code was when it met this error."""
    return _most_useful([x for x in traceback.walk_tb(error.__traceback__) if _is_own(x[0])][::-1])


def is_raised_by_the_model(error: BaseException | None) -> bool:
    """By its own code, as an `assert` is, and not by what that has called."""
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__ if error else None)]
    return bool(frames) and author_of(frames[-1].f_globals, frames[-1].f_code) is Author.MODEL


def _most_useful(places: list[tuple[FrameType, int]]) -> Line | None:
    """The first that is its author's, or else the first in a package."""
    lines = [Line(frame.f_code, number or 0) for frame, number in places]
    return min(lines, key=lambda each: is_installed(each.code.co_filename), default=None)


def _own_frames() -> Iterator[FrameType]:
    return filter(_is_own, _frames_from(sys._getframe(1)))


def _is_a_variable_of_this_call(name: str) -> bool:
    return any(name in each.f_code.co_cellvars for each in _own_frames())


def _weights_of(model: torch.nn.Module) -> Iterator[tuple[str, torch.Tensor]]:
    """And its buffers. An Embedding with a max_norm shortens its rows, and then leaves them."""
    for prefix, module in model.named_modules():
        if getattr(module, "max_norm", None) is None:
            yield from module.named_parameters(prefix, recurse=False)
            yield from module.named_buffers(prefix, recurse=False)


def _is_own(frame: FrameType) -> bool:
    return type(frame.f_trace) is _Watch


def _is_by_a_library(frame: FrameType) -> bool:
    return author_of(frame.f_globals, frame.f_code) is Author.LIBRARY


def _is_for_the_side(frame: FrameType) -> bool:
    is_support = author_of(frame.f_globals, frame.f_code) is Author.SUPPORT
    return is_support and module_of(frame.f_globals).startswith(_ASIDE)


def _frames_from(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _runs_unseen(value: object) -> bool:
    """Whether it can be called without a frame of Python's, by which the gate would judge it."""
    function = value.__func__ if type(value) is MethodType else value
    return callable(value) and type(function) is not FunctionType


def _ask_for_instructions() -> None:
    """Python 3.12 reports none unless some frame has asked before the tracer is set."""
    sys._getframe().f_trace_opcodes = True
    sys._getframe().f_trace_opcodes = False

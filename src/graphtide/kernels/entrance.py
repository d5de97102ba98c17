"""How one call from Python runs a kernel on many threads.

Turning Python's objects into a kernel's arguments takes the interpreter lock, so threads that each
made their own call would begin one after another. Instead, every kernel whose first argument is a
`Work` is given an *entrance*. If the work has a `job`, that leaves the arguments where the helpers
of `graphtide.kernels.crew` find them, with a function that calls the kernel on them. It opens the
job, runs the kernel itself, and closes the job, which waits for the helpers that have joined.

A job is an array of int64. See journal/one-call-for-all-threads.md.
"""

from functools import partial
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.callwrapper import PyCallWrapper
from numba.core.compiler import Compiler

OPEN, CLOSE, CREW = 0, 1, 2  # the addresses of two functions, and their argument
HELP, FRAME = 3, 4  # a helper calls `HELP(FRAME, its thread, where its result goes)`
OWN = 5  # and on, by argument: 0, or the address of a table with that of each thread's own value
MOST_ARGUMENTS = 27
RESULT_WORDS = 8

_WORD, _CODE = ir.IntType(64), ir.IntType(32)
_THREAD, _JOB = 3, 4  # fields of `Work`


class WithEntrance(Compiler):  # type: ignore[misc]
    """Numba's compiler, which gives such a kernel its entrance."""

    def __init__(self, *given: Any) -> None:
        super().__init__(*given)
        first, context = next(iter(self.state.args), None), self.state.targetctx
        if isinstance(first, types.BaseNamedTuple) and first.fields[_THREAD:] == ("thread", "job"):
            context.create_cpython_wrapper = partial(_wrap, context)  # the context is a copy


def _wrap(
    context: Any, library: Any, kernel: Any, env: Any, call_helper: Any, release_gil: bool
) -> None:
    _check(kernel)
    module = context.create_module("wrapper")
    entrance = _Entrance(context, module, kernel).define()
    PyCallWrapper(context, module, entrance, kernel, env, call_helper, release_gil).build()
    library.add_ir_module(module)


def _check(kernel: Any) -> None:
    result = kernel.restype
    parts = [*result] if isinstance(result, types.BaseTuple) else [result] * (result != types.none)
    are_plain = {*map(types.unliteral, parts)} <= {types.int64, types.float64, types.boolean}
    if not are_plain or len(parts) > RESULT_WORDS or len(kernel.argtypes) > MOST_ARGUMENTS:
        raise TypeError(f"{kernel.qualname} has too many arguments, or cannot return {result}")


class _Entrance:
    """Its *frame* has the arguments, and then the status and exception of a call that raised."""

    def __init__(self, context: Any, module: Any, kernel: Any) -> None:
        self._context, self._module, self._kernel = context, module, kernel
        self._type = context.call_conv.get_function_type(kernel.restype, kernel.argtypes)
        self._function = ir.Function(module, self._type, kernel.llvm_func_name)
        arguments = [context.get_value_type(each) for each in kernel.argtypes]
        self._frame = ir.LiteralStructType([*arguments, _CODE, self._type.args[1].pointee])

    def define(self) -> Any:
        """A function that is called as the kernel is."""
        function, builder = self._begin("enter", self._type)
        arguments = self._context.call_conv.decode_arguments(
            builder, self._kernel.argtypes, function
        )
        frame = cgutils.alloca_once(builder, self._frame)
        *places, status, exception = self._fields(builder, frame)
        for argument, place in zip(arguments, places, strict=True):
            builder.store(argument, place)
        builder.store(_CODE(0), status)
        job, frame = builder.extract_value(arguments[0], _JOB), builder.ptrtoint(frame, _WORD)
        is_shared, help = builder.icmp_signed("!=", job, _WORD(0)), self._define_help()
        with builder.if_then(is_shared):
            builder.store(builder.ptrtoint(help, _WORD), _word(builder, job, _WORD(HELP)))
            builder.store(frame, _word(builder, job, _WORD(FRAME)))
            _call(builder, job, OPEN)
        thread = builder.extract_value(arguments[0], _THREAD)
        own = builder.call(help, [frame, thread, builder.ptrtoint(function.args[0], _WORD)])
        with builder.if_then(is_shared):
            _call(builder, job, CLOSE)
        builder.store(builder.load(exception), function.args[1])
        status = builder.load(status)
        builder.ret(builder.select(builder.icmp_signed("!=", status, _CODE(0)), status, own))
        return function

    def _define_help(self) -> Any:
        function, builder = self._begin("help", ir.FunctionType(_CODE, [_WORD] * 3))
        function.attributes.add("noinline")  # or the kernel might be compiled twice
        frame, thread, result = function.args
        frame = builder.inttoptr(frame, self._frame.as_pointer())
        work, *places, status, exception = self._fields(builder, frame)
        work = builder.insert_value(builder.load(work), thread, _THREAD)
        job = builder.extract_value(work, _JOB)
        sources = [cgutils.alloca_once_value(builder, place) for place in places]
        with builder.if_then(builder.icmp_signed("!=", job, _WORD(0))):
            for number, (place, source) in enumerate(zip(places, sources, strict=True)):
                table = builder.load(_word(builder, job, _WORD(OWN + number)))
                with builder.if_then(builder.icmp_signed("!=", table, _WORD(0))):
                    own = builder.load(_word(builder, table, thread))
                    builder.store(builder.inttoptr(own, place.type), source)
        arguments = [work, *(builder.load(builder.load(source)) for source in sources)]
        context, kernel = self._context, self._kernel
        outcome, value = context.call_conv.call_function(
            builder, self._function, kernel.restype, kernel.argtypes, arguments
        )
        value = context.get_return_value(builder, kernel.restype, value)
        builder.store(value, builder.inttoptr(result, value.type.as_pointer()))
        with builder.if_then(outcome.is_error):
            builder.store(outcome.code, status)
            builder.store(outcome.excinfoptr, exception)
        builder.ret(outcome.code)
        return function

    def _begin(self, name: str, kind: Any) -> tuple[Any, Any]:
        function = ir.Function(self._module, kind, f"{name}.{self._kernel.llvm_func_name}")
        function.linkage = "internal"
        return function, ir.IRBuilder(function.append_basic_block())

    def _fields(self, builder: Any, frame: Any) -> list[Any]:
        return [cgutils.gep_inbounds(builder, frame, 0, i) for i in range(len(self._frame))]


def _word(builder: Any, address: Any, index: Any) -> Any:
    return builder.gep(builder.inttoptr(address, _WORD.as_pointer()), [index])


def _call(builder: Any, job: Any, which: int) -> None:
    address = builder.load(_word(builder, job, _WORD(which)))
    function = builder.inttoptr(address, ir.FunctionType(_CODE, [_WORD]).as_pointer())
    builder.call(function, [builder.load(_word(builder, job, _WORD(CREW)))])

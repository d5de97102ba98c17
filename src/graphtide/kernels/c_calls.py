"""Calling C from kernels. A call takes one or more integers, such as addresses, and returns one."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic


def c_call(name: str | None, result_bits: int = 32) -> Callable[..., int]:
    """A function of the C library. Without a name, the first argument is the function's address."""

    def declare(_: Any, *arguments: Any) -> Any:
        def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
            given = zip(cgutils.unpack_tuple(builder, args[0]), signature.args[0], strict=True)
            words = [context.cast(builder, value, kind, types.int64) for value, kind in given]
            passed = words if name else words[1:]
            kind = ir.FunctionType(ir.IntType(result_bits), [word.type for word in passed])
            if name:
                function = cgutils.get_or_insert_function(builder.module, kind, name)
            else:
                function = builder.inttoptr(words[0], kind.as_pointer())
            return builder.sext(builder.call(function, passed), ir.IntType(64))

        return types.int64(types.StarArgTuple.from_types(arguments)), emit

    return intrinsic(declare)  # type: ignore[no-any-return]

"""Attention's innermost loop: the first two digits of some plain values times their weights.

The sums must stay in registers. So they take all the lanes at once with AVX-512, and otherwise half
at a time, as in `graphtide.model.tiles`. They are integers, so that changes no bit.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from graphtide.kernels.lanes import CACHE_LINE_BYTES, LANES, ROUNDER, LanesType
from graphtide.model.aggregation import WORD_BITS
from graphtide.model.tiles import HAS_AVX512

SECOND_ROUNDER = ROUNDER / 2.0**WORD_BITS  # a whole number, so it can be added to `ROUNDER`

_AT_ONCE, _LINE = LANES if HAS_AVX512 else LANES // 2, CACHE_LINE_BYTES
_INT32, _INT64, _FLOAT64 = ir.IntType(32), ir.IntType(64), ir.DoubleType()
_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic


@_intrinsic
def sum_digits(_: Any, lists: Any, offset: Any, chosen: Any, example: Any) -> Any:
    """The wrapping sums of the bits of `attention._first_digits`, for the arcs of `chosen` bits.

    `lists` are the addresses of the arcs' rows, of rows to fetch meanwhile, and of their weights.
    The values lie `offset` bytes into a row, and have the type of `example`.
    """
    floats, words = ir.VectorType(_FLOAT64, _AT_ONCE), ir.VectorType(_INT64, _AT_ONCE)
    size, byte = example.bitwidth // 8, ir.IntType(8).as_pointer()

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        def read(address: Any, kind: Any, i: Any) -> Any:
            cell = builder.gep(builder.inttoptr(address, kind.as_pointer()), [i])
            return builder.load(cell, align=4)

        def call(name: str, result: Any, *given: Any) -> Any:
            kind = ir.FunctionType(result, [each.type for each in given])
            return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), given)

        def within(rows: Any, i: Any, start: int) -> Any:
            return builder.add(read(rows, _INT64, i), builder.add(args[1], _INT64(start)))

        def digits(i: Any, start: int) -> tuple[Any, Any]:
            rows, later, weights = cgutils.unpack_tuple(builder, args[0])
            for line in range(start + -start % _LINE, start + size * _AT_ONCE, _LINE):
                address = builder.inttoptr(within(later, i, line), byte)
                call("llvm.prefetch.p0", ir.VoidType(), address, *map(_INT32, (0, 3, 1)))
            values = read(within(rows, i, start), ir.VectorType(args[3].type, _AT_ONCE), _INT64(0))
            values = values if values.type == floats else builder.sitofp(values, floats)
            weight = builder.insert_element(floats(None), read(weights, _FLOAT64, i), _INT32(0))
            weight = builder.shuffle_vector(weight, weight, ir.VectorType(_INT32, _AT_ONCE)(None))
            product = f"llvm.fma.v{_AT_ONCE}f64", floats, values, weight
            first = call(*product, floats([ROUNDER] * _AT_ONCE))
            rest = builder.fsub(floats([ROUNDER + SECOND_ROUNDER] * _AT_ONCE), first)
            return first, call(*product, rest)

        def sums_from(start: int) -> list[Any]:
            sums = [cgutils.alloca_once_value(builder, words(None)) for _ in range(2)]
            left = cgutils.alloca_once_value(builder, args[2])
            test, body, end = (builder.append_basic_block() for _ in range(3))
            builder.branch(test)
            builder.position_at_end(test)
            builder.cbranch(
                builder.icmp_signed("!=", bits := builder.load(left), _INT64(0)), body, end
            )
            builder.position_at_end(body)
            found = digits(builder.cttz(bits, ir.IntType(1)(1)), start)
            for total, digit in zip(sums, found, strict=True):
                builder.store(
                    builder.add(builder.load(total), builder.bitcast(digit, words)), total
                )
            builder.store(builder.and_(bits, builder.sub(bits, _INT64(1))), left)
            builder.branch(test)
            builder.position_at_end(end)
            return [builder.load(each) for each in sums]

        parts = [sums_from(size * lane) for lane in range(0, LANES, _AT_ONCE)]
        order = ir.VectorType(_INT32, LANES)(list(range(LANES)))
        joined = [
            builder.shuffle_vector(*it, order) for it in zip(parts[0], parts[-1], strict=True)
        ]
        return context.make_tuple(builder, signature.return_type, joined)

    sums = types.UniTuple(LanesType(types.int64), 2)
    return sums(types.UniTuple(types.int64, 3), types.int64, types.int64, example), emit

"""The innermost loop of a matrix product: `LANES` columns of it, for a few rows at once.

Each number is one chain of multiply-adds in the order of the inputs. So the shape of a tile changes
no bit, and can follow the processor. The rows share each load of the weights, and their totals must
stay in registers: six rows take all the lanes at once with AVX-512, and otherwise half at a time.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils, config
from numba.extending import intrinsic

from graphtide.kernels.lanes import LANES

HAS_AVX512 = "+avx512f" in (config.CPU_FEATURES or binding.get_host_cpu_features().flatten())

_MOST_TOTALS = 6 * LANES if HAS_AVX512 else 3 * LANES
_INT32, _INT64, _FLOAT64 = ir.IntType(32), ir.IntType(64), ir.DoubleType()
_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic


@_intrinsic
def multiply_tile(_: Any, rows: Any, columns: Any, weights: Any, is_added: Any) -> Any:
    """Given the addresses of some `rows`, and the target, the source and the width in `columns`.

    `weights` is the address of the bias, which a row of lanes follows for each of the source's
    columns. If it `is_added`, the target stands in for the bias. A row may be given twice.
    """
    vector = ir.VectorType(_FLOAT64, LANES if len(rows) * LANES <= _MOST_TOTALS else LANES // 2)

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        def cell(address: Any, column: Any, kind: Any = vector) -> Any:
            number = builder.gep(builder.inttoptr(address, _FLOAT64.as_pointer()), [column])
            return builder.bitcast(number, kind.as_pointer())

        def splat(number: Any) -> Any:
            first = builder.insert_element(vector(None), number, _INT32(0))
            return builder.shuffle_vector(first, first, ir.VectorType(_INT32, vector.count)(None))

        addresses, (target, source, width) = (cgutils.unpack_tuple(builder, it) for it in args[:2])
        kind, name = ir.FunctionType(vector, [vector] * 3), f"llvm.fma.v{vector.count}f64"
        multiply_add = cgutils.get_or_insert_function(builder.module, kind, name)
        for lane in map(_INT64, range(0, LANES, vector.count)):
            targets = [cell(row, builder.add(target, lane)) for row in addresses]
            starts = (builder.select(args[3], each, cell(args[2], lane)) for each in targets)
            totals = [
                cgutils.alloca_once_value(builder, builder.load(it, align=8)) for it in starts
            ]
            with cgutils.for_range(builder, width) as loop:
                at = builder.mul(builder.add(loop.index, _INT64(1)), _INT64(LANES))
                lanes = builder.load(cell(args[2], builder.add(at, lane)), align=8)
                for row, total in zip(addresses, totals, strict=True):
                    number = builder.load(cell(row, builder.add(source, loop.index), _FLOAT64))
                    terms = splat(number), lanes, builder.load(total)
                    builder.store(builder.call(multiply_add, terms), total)
            for total, each in zip(totals, targets, strict=True):
                builder.store(builder.load(total), each, align=8)

    return types.void(rows, columns, types.int64, types.boolean), emit

"""Sixteen numbers as one value inside a kernel, and prefetching. All the tricks live here.

Numba vectorises a loop over a row only if it can prove that the arrays do not overlap, and keeps
no accumulator in registers across rows. So kernels say it outright: they `load` lanes, combine
them with ordinary operators, and `store` them. LLVM picks the instructions for the processor.
Integer lanes wrap on overflow. Rows are padded to a multiple of `LANES`, and nothing is checked.
"""

import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable
from numpy.typing import DTypeLike, NDArray

from graphtide.kernels.compiling import inline
from graphtide.protocol.arrays import Bytes, Floats

LANES = 16
CACHE_LINE_BYTES = 64
ROUNDER = 1.5 * 2.0**52  # a float64 of this size has no fraction, and room for 51 bits either way
BIAS = 1 << 51
STACK_NUMBERS = 17 * LANES
Lanes = Any  # such values exist only in compiled code

_INT32 = ir.IntType(32)
_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = intrinsic


def padded(width: int) -> int:
    """The width at which rows of `width` numbers are held."""
    return -(-width // LANES) * LANES


def aligned_zeros(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Zeros that start on a cache line. They take no memory until they are written."""
    return _aligned(np.zeros, shape, dtype)


def aligned_empty(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """An array that starts on a cache line, and is about to be filled."""
    return _aligned(np.empty, shape, dtype)


def _aligned(make: Callable[..., Bytes], shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    size = math.prod(shape) * np.dtype(dtype).itemsize
    raw = make(size + CACHE_LINE_BYTES, np.uint8)
    skip = -raw.ctypes.data % CACHE_LINE_BYTES
    return raw[skip : skip + size].view(dtype).reshape(shape)


class LanesType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any) -> None:
        self.dtype = dtype
        super().__init__(f"lanes({dtype})")


@register_model(LanesType)
class _LanesModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, lanes: LanesType) -> None:
        element = manager.lookup(lanes.dtype).get_value_type()
        super().__init__(manager, lanes, ir.VectorType(element, LANES))


def _address(context: Any, builder: Any, signature: Any, args: Any, dimensions: int) -> Any:
    """The address of `args[0][args[1]]`, or of `args[0][args[1], args[2]]`."""
    array = context.make_array(signature.args[0])(context, builder, args[0])
    offset = args[1]
    if dimensions == 2:
        width = builder.extract_value(array.shape, 1)
        offset = builder.add(builder.mul(offset, width), args[2])
    return builder.gep(array.data, [offset])


def _call(builder: Any, name: str, result: Any, args: Any) -> Any:
    kind = ir.FunctionType(result, [arg.type for arg in args])
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), args)


def _prefetch(builder: Any, byte: Any, locality: int = 2) -> None:
    hints = [_INT32(0), _INT32(locality), _INT32(1)]
    _call(builder, "llvm.prefetch.p0", ir.VoidType(), [byte, *hints])


@_intrinsic
def prefetch(_: Any, array: Any, offset: Any) -> Any:
    """Start fetching element `offset` of a flattened array. Any offset is harmless."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        address = _address(context, builder, signature, args, 1)
        _prefetch(builder, builder.bitcast(address, ir.IntType(8).as_pointer()))

    return types.void(array, types.int64), emit


@inline
def prefetch_row(rows: Any, row: int) -> None:
    """Start fetching every cache line of `rows[row]`."""
    prefetch_columns(rows, row, rows.shape[1])


@inline
def prefetch_columns(rows: Any, row: int, width: int) -> None:
    """The same, given the rows' width. If that is a constant, there is no loop."""
    column = 0
    while column < width:
        prefetch(rows, row * width + column)
        column += CACHE_LINE_BYTES // size_of(rows.dtype.type(0))


@_intrinsic
def load(_: Any, rows: Any, row: Any, column: Any) -> Any:
    """`rows[row, column : column + LANES]`."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        pointer = context.get_value_type(signature.return_type).as_pointer()
        address = _address(context, builder, signature, args, 2)
        return builder.load(builder.bitcast(address, pointer), align=4)

    return LanesType(rows.dtype)(rows, types.int64, types.int64), emit


@_intrinsic
def store(_: Any, rows: Any, row: Any, column: Any, lanes: Any) -> Any:
    """`rows[row, column : column + LANES] = lanes`."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        address = _address(context, builder, signature, args, 2)
        builder.store(args[3], builder.bitcast(address, args[3].type.as_pointer()), align=4)

    return types.void(rows, types.int64, types.int64, LanesType(rows.dtype)), emit


@inline
def address_of(rows: Any, row: int) -> int:
    """Where `rows[row]` is in memory, so that one loop can take rows from several arrays."""
    return np.int64(rows.ctypes.data) + row * rows.strides[0]  # type: ignore[no-any-return]


@_intrinsic
def load_at(_: Any, address: Any, column: Any, example: Any) -> Any:
    """As `load`, from the row at an address. It holds numbers of the type of `example`."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        row = builder.inttoptr(args[0], args[2].type.as_pointer())
        pointer = context.get_value_type(signature.return_type).as_pointer()
        return builder.load(builder.bitcast(builder.gep(row, [args[1]]), pointer), align=4)

    return LanesType(example)(types.int64, types.int64, example), emit


@_intrinsic
def load_words(_: Any, words: Any, at: Any, mask: Any) -> Any:
    """The uint32 from `words[at]` on, as int64 lanes. Only those of the mask are read."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        narrow = ir.VectorType(_INT32, LANES)
        given = [_bytes_at(context, builder, words, args, narrow), _INT32(4), args[2], narrow(None)]
        loaded = _call(builder, f"llvm.masked.load.v{LANES}i32.p0", narrow, given)
        return builder.zext(loaded, context.get_value_type(signature.return_type))

    return LanesType(types.int64)(words, types.int64, mask), emit


@_intrinsic
def store_at(_: Any, address: Any, column: Any, lanes: Any) -> Any:
    """As `store`, to the row at an address."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        cell = builder.gep(builder.inttoptr(args[0], args[2].type.element.as_pointer()), [args[1]])
        builder.store(args[2], builder.bitcast(cell, args[2].type.as_pointer()), align=4)

    return types.void(types.int64, types.int64, lanes), emit


@_intrinsic
def stream_at(_: Any, address: Any, column: Any, lanes: Any) -> Any:
    """As `store_at`, to whole cache lines, which go to memory without being fetched first.

    Other threads see them only after `finish_streaming`.
    """

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        cell = builder.gep(builder.inttoptr(args[0], args[2].type.element.as_pointer()), [args[1]])
        target = builder.bitcast(cell, args[2].type.as_pointer())
        stored = builder.store(args[2], target, align=CACHE_LINE_BYTES)
        stored.set_metadata("nontemporal", builder.module.add_metadata([_INT32(1)]))

    return types.void(types.int64, types.int64, lanes), emit


@_intrinsic
def finish_streaming(_: Any) -> Any:
    """Wait until all that this thread has streamed can be seen."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        if binding.get_process_triple().startswith("x86"):  # whose plain fence may not wait
            _call(builder, "llvm.x86.sse.sfence", ir.VoidType(), [])

    return types.void(), emit


@_intrinsic
def number_at(_: Any, address: Any, column: Any, example: Any) -> Any:
    """As `load_at`, for one number."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        row = builder.inttoptr(args[0], args[2].type.as_pointer())
        return builder.load(builder.gep(row, [args[1]]))

    return example(types.int64, types.int64, example), emit


@_intrinsic
def put_at(_: Any, address: Any, column: Any, number: Any) -> Any:
    """As `store_at`, for one number."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        row = builder.inttoptr(args[0], args[2].type.as_pointer())
        builder.store(args[2], builder.gep(row, [args[1]]))

    return types.void(types.int64, types.int64, number), emit


@_intrinsic
def stack_space(_: Any) -> Any:
    """The address of room for `STACK_NUMBERS` float64, until the calling function returns."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        space = cgutils.alloca_once(builder, ir.DoubleType(), STACK_NUMBERS)
        space.align = CACHE_LINE_BYTES
        return builder.ptrtoint(space, ir.IntType(64))

    return types.int64(), emit


@_intrinsic
def count_bits(_: Any, number: Any) -> Any:
    """How many bits of an int64 are set."""
    return types.int64(types.int64), lambda context, builder, signature, args: builder.ctpop(*args)


@_intrinsic
def on_stack(_: Any, number: Any) -> Any:
    """An array of one int64, which lasts until the calling function returns."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        array, word = context.make_array(signature.return_type)(context, builder), args[0].type
        data = cgutils.alloca_once_value(builder, args[0])
        context.populate_array(
            array, data=data, shape=[word(1)], strides=[word(8)], itemsize=8, meminfo=None
        )
        return array._getvalue()

    return types.int64[::1](types.int64), emit


@_intrinsic
def lane(_: Any, lanes: Any, number: Any) -> Any:
    """One of the lanes."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return builder.extract_element(*args)

    return lanes.dtype(lanes, types.int64), emit


@_intrinsic
def lane_numbers(_: Any) -> Any:
    """0, 1, 2 and so on."""
    numbers = ir.VectorType(ir.IntType(64), LANES)(list(range(LANES)))
    return LanesType(types.int64)(), lambda context, builder, signature, args: numbers


@inline
def first_lanes(count: int) -> Lanes:
    """A mask that is true in so many lanes, or in all."""
    return splat(count) > lane_numbers()


@_intrinsic
def size_of(_: Any, number: Any) -> Any:
    """How many bytes a number of this type takes, as a constant."""
    size = number.bitwidth // 8
    return types.int64(number), lambda context, builder, signature, args: ir.IntType(64)(size)


@_intrinsic
def prefetch_at(_: Any, address: Any) -> Any:
    """Start fetching the cache line at an address. Any address is harmless."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        _prefetch(builder, builder.inttoptr(args[0], ir.IntType(8).as_pointer()))

    return types.void(types.int64), emit


@_intrinsic
def prefetch_near(_: Any, address: Any) -> Any:
    """As `prefetch_at`, into the first level of the cache and not only the second."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        _prefetch(builder, builder.inttoptr(args[0], ir.IntType(8).as_pointer()), 3)

    return types.void(types.int64), emit


@_intrinsic
def splat(_: Any, number: Any) -> Any:
    """The number in every lane."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return _in_every_lane(builder, args[0])

    return LanesType(types.unliteral(number))(number), emit


@_intrinsic
def splat_like(_: Any, example: Any, number: Any) -> Any:
    """The number in every lane, with the type of `example`: another number, or lanes."""
    dtype = getattr(example, "dtype", example)

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return _in_every_lane(builder, context.cast(builder, args[1], types.float64, dtype))

    return LanesType(dtype)(example, types.float64), emit


def _in_every_lane(builder: Any, number: Any, lanes: int = LANES) -> Any:
    blank = ir.VectorType(number.type, lanes)(ir.Undefined)
    first = builder.insert_element(blank, number, _INT32(0))
    return builder.shuffle_vector(first, blank, ir.VectorType(_INT32, lanes)(None))


@_intrinsic
def convert(_: Any, lanes: Any, to: Any) -> Any:
    """The lanes as another NumPy type. Between floats and integers, the bits stay as they are."""
    instruction = {
        (types.float64, types.int64): "bitcast",
        (types.float64, types.float64): "bitcast",
        (types.int64, types.float64): "bitcast",
        (types.float32, types.int32): "bitcast",
        (types.int32, types.float32): "bitcast",
        (types.int32, types.int64): "sext",
        (types.int64, types.int32): "trunc",
        (types.float32, types.float64): "fpext",
        (types.float64, types.float32): "fptrunc",
    }[lanes.dtype, to.dtype]

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return getattr(builder, instruction)(args[0], context.get_value_type(signature.return_type))

    return LanesType(to.dtype)(lanes, to), emit


@_intrinsic
def bits_of(_: Any, lanes: Any) -> Any:
    """Float lanes as integers of the same size, with the same bits."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return builder.bitcast(args[0], context.get_value_type(signature.return_type))

    return LanesType(types.Integer.from_bitwidth(lanes.dtype.bitwidth))(lanes), emit


def _conversion(instruction: str, to: Any) -> Callable[..., Any]:
    def typed(_: Any, lanes: Any) -> Any:
        def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
            result = context.get_value_type(signature.return_type)
            return getattr(builder, instruction)(args[0], result)

        return LanesType(to)(lanes), emit

    typed.__name__ = instruction
    return _intrinsic(typed)


# Between int32 lanes and the same whole numbers as float64.
to_int32, from_int32 = _conversion("fptosi", types.int32), _conversion("sitofp", types.float64)


@_intrinsic
def multiply_add(_: Any, a: Any, b: Any, c: Any) -> Any:
    """`a * b + c` in float64, rounded once, so that every processor gives the same bits."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return _call(builder, f"llvm.fma.v{LANES}f64", args[0].type, args)

    return a(a, b, c), emit


@_intrinsic
def rounded(_: Any, lanes: Any) -> Any:
    """The nearest whole numbers to float64 lanes."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return _call(builder, f"llvm.rint.v{LANES}f64", args[0].type, args)

    return lanes(lanes), emit


@_intrinsic
def square_root(_: Any, lanes: Any) -> Any:
    """Of float64 lanes, correctly rounded."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return _call(builder, f"llvm.sqrt.v{LANES}f64", args[0].type, args)

    return lanes(lanes), emit


@_intrinsic
def where(_: Any, mask: Any, a: Any, b: Any) -> Any:
    """`a` in the lanes where `mask` is true, and `b` in the others."""
    return a(mask, a, b), lambda context, builder, signature, args: builder.select(*args)


@_intrinsic
def any_lane(_: Any, mask: Any) -> Any:
    """Whether `mask` is true in any lane."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        bits = builder.bitcast(args[0], ir.IntType(LANES))
        return builder.icmp_unsigned("!=", bits, bits.type(0))

    return types.boolean(mask), emit


@_intrinsic
def first_lane(_: Any, mask: Any) -> Any:
    """The first lane in which `mask` is true, or `LANES` if there is none."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        bits = builder.bitcast(args[0], ir.IntType(LANES))
        return builder.zext(builder.cttz(bits, ir.IntType(1)(0)), ir.IntType(64))

    return types.int64(mask), emit


@_intrinsic
def lane_bits(_: Any, mask: Any) -> Any:
    """A number with a bit set for each lane in which `mask` is true."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return builder.zext(builder.bitcast(args[0], ir.IntType(LANES)), ir.IntType(64))

    return types.int64(mask), emit


def _reduction(name: str) -> Callable[..., Any]:
    def typed(_: Any, lanes: Any) -> Any:
        def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
            result = _call(builder, f"llvm.vector.reduce.{name}.v{LANES}i32", _INT32, args)
            return builder.zext(result, ir.IntType(64))

        return types.int64(lanes), emit

    typed.__name__ = f"reduce_{name}"
    return _intrinsic(typed)


# Of int32 lanes, as a number below 2^32.
sum_of_lanes, union_of_lanes = _reduction("add"), _reduction("or")


def _halving(name: str, join: Callable[..., Any]) -> Callable[..., Any]:
    def typed(_: Any, lanes: Any) -> Any:
        def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
            (vector,) = args
            while (half := vector.type.count // 2) > 0:
                orders = (list(range(first, first + half)) for first in (0, half))
                masks = map(ir.VectorType(_INT32, half), orders)
                vector = join(builder, *(builder.shuffle_vector(vector, vector, m) for m in masks))
            return builder.extract_element(vector, _INT32(0))

        return lanes.dtype(lanes), emit

    typed.__name__ = name
    return _intrinsic(typed)


def _add(builder: Any, a: Any, b: Any) -> Any:
    return (builder.add if isinstance(a.type.element, ir.IntType) else builder.fadd)(a, b)


# In an order that is the same on every processor. The second is for floats only.
add_lanes = _halving("add_lanes", _add)
largest_lane = _halving(
    "largest_lane", lambda builder, a, b: builder.select(builder.fcmp_ordered(">", a, b), a, b)
)


def _bytes_at(context: Any, builder: Any, kind: Any, place: Any, unit: Any) -> Any:
    """The address of `place[0][place[1]]`, as that of a `unit`."""
    data = context.make_array(kind)(context, builder, place[0]).data
    return builder.bitcast(builder.gep(data, [place[1]]), unit.as_pointer())


@_intrinsic
def load_word(_: Any, data: Any, at: Any) -> Any:
    """The int64 in `data[at : at + 8]`."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        return builder.load(_bytes_at(context, builder, data, args, ir.IntType(64)), align=1)

    return types.int64(data, types.int64), emit


@_intrinsic
def store_word(_: Any, data: Any, at: Any, word: Any) -> Any:
    """Write an int64 to `data[at : at + 8]`."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        builder.store(args[2], _bytes_at(context, builder, data, args[:2], args[2].type), align=1)

    return types.void(data, types.int64, types.int64), emit


@_intrinsic
def move_items(_: Any, array: Any, source: Any, target: Any, count: Any) -> Any:
    """`array[target:][:count] = array[source:][:count]`, where the two may overlap."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        start, to = (_bytes_at(context, builder, array, (args[0], at), _INT32) for at in args[1:3])
        cgutils.raw_memmove(builder, to, start, args[3], array.dtype.bitwidth // 8)

    return types.void(array, types.int64, types.int64, types.int64), emit


@_intrinsic
def copy_line(_: Any, target: Any, to: Any, source: Any, at: Any) -> Any:
    """Copy `CACHE_LINE_BYTES` bytes from `source[at:]` to `target[to:]`."""

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> None:
        unit = ir.VectorType(_INT32, LANES)
        line = builder.load(_bytes_at(context, builder, source, args[2:], unit), align=1)
        builder.store(line, _bytes_at(context, builder, target, args[:2], unit), align=1)

    return types.void(target, types.int64, source, types.int64), emit


@_intrinsic
def load_fields(_: Any, data: Any, low: Any, high: Any, bits: Any, ranks: Any, mask: Any) -> Any:
    """Signed numbers of so many `bits`, one after another, into the int32 lanes of `mask`.

    Those of the lower eight lanes start at bit `low` of `data`, and the others at bit `high`.
    `ranks[byte]` counts the set bits below each bit that is set, and is -1 at the others. Eight
    lanes take two permutations with AVX2, where LLVM's own expand goes lane by lane.
    """
    octet = ir.VectorType(_INT32, 8)

    def permuted(builder: Any, words: Any, order: Any) -> Any:
        order, picked = builder.and_(order, octet([7] * 8)), octet(None)
        for lane in map(_INT32, range(8)):
            word = builder.extract_element(words, builder.extract_element(order, lane))
            picked = builder.insert_element(picked, word, lane)
        return picked

    def half(context: Any, builder: Any, args: Any, which: int) -> Any:
        first, number = args[1 + which], args[1].type
        at, byte = builder.lshr(first, number(3)), builder.lshr(args[5], number(8 * which))
        words = builder.load(_bytes_at(context, builder, data, (args[0], at), octet), align=1)
        row = builder.shl(builder.and_(byte, number(255)), number(3))
        order = builder.load(_bytes_at(context, builder, ranks, (args[4], row), octet), align=4)
        skipped, size = (
            _in_every_lane(builder, builder.trunc(each, _INT32), 8)
            for each in (builder.and_(first, number(7)), args[3])
        )
        # Each field is shifted so that it ends at the top of its lane, and then back down.
        ends = builder.add(builder.add(builder.mul(order, size), size), skipped)
        last = builder.ashr(builder.sub(ends, octet([1] * 8)), octet([5] * 8))
        upper = permuted(builder, words, last)
        lower = permuted(builder, words, builder.sub(last, octet([1] * 8)))
        fields = _call(builder, "llvm.fshl.v8i32", octet, [upper, lower, builder.neg(ends)])
        fields = builder.ashr(fields, builder.and_(builder.neg(size), octet([31] * 8)))
        return builder.select(builder.icmp_signed("<", order, octet(None)), octet(None), fields)

    def emit(context: Any, builder: Any, signature: Any, args: Any) -> Any:
        halves = [half(context, builder, args, which) for which in range(2)]
        return builder.shuffle_vector(*halves, ir.VectorType(_INT32, LANES)(list(range(LANES))))

    return LanesType(types.int32)(data, *[types.int64] * 3, ranks, types.int64), emit


@inline
def maximum(a: Lanes, b: Lanes) -> Lanes:
    """The larger value in each lane."""
    return where(a > b, a, b)


@inline
def minimum(a: Lanes, b: Lanes) -> Lanes:
    """The smaller value in each lane."""
    return where(b > a, a, b)


@inline
def absolute(lanes: Lanes) -> Lanes:
    """The magnitudes of float64 lanes."""
    return convert(convert(lanes, np.int64) & splat(2**63 - 1), np.float64)


@inline
def biased_fixed_point(lanes: Lanes, scale: float) -> Lanes:
    """`fixed_point` plus `BIAS`, which a long sum can take off once, at its end.

    Adding `ROUNDER` leaves the integer in a float64's low bits. Converting outright is one
    instruction only with AVX-512; elsewhere it goes lane by lane, and doubles the cost of a scan.
    """
    shifted = convert(multiply_add(lanes, splat(scale), splat(ROUNDER)), np.int64)
    return shifted & splat(2 * BIAS - 1)


@inline
def fixed_point(lanes: Lanes, scale: float) -> Lanes:
    """Float64 lanes as the nearest int64 multiples of 1 / `scale`, which must be under 2^51.

    Larger numbers give nonsense, but always the same nonsense, and no more than 2^51.
    """
    return biased_fixed_point(lanes, scale) - splat(BIAS)


@inline
def floating_point(lanes: Lanes) -> Lanes:
    """Int64 lanes under 2^51 as float64, by the same trick."""
    return convert(lanes + convert(splat(ROUNDER), np.int64), np.float64) - splat(ROUNDER)


@inline
def copy_row(source: Floats, source_row: int, target: Floats, target_row: int) -> None:
    """`target[target_row] = source[source_row]`."""
    for column in range(0, source.shape[1], LANES):
        store(target, target_row, column, load(source, source_row, column))


def _define(symbol: Any, emit: Callable[..., Any], result: Any = None) -> None:
    def infer(a: Any, b: Any) -> Any:
        return (result or a) if isinstance(a, LanesType) and a == b else None

    type_callable(symbol)(lambda context: infer)
    lower_builtin(symbol, LanesType, LanesType)(
        lambda context, builder, signature, args: emit(builder, signature.args[0].dtype, *args)
    )


def _arithmetic(name: str) -> Callable[..., Any]:
    def emit(builder: Any, dtype: Any, a: Any, b: Any) -> Any:
        return getattr(builder, f"f{name}" if isinstance(dtype, types.Float) else name)(a, b)

    return emit


def _comparison(sign: str) -> Callable[..., Any]:
    def emit(builder: Any, dtype: Any, a: Any, b: Any) -> Any:
        is_float = isinstance(dtype, types.Float)
        if is_float and sign == "!=":  # so that a NaN, which only damage can make, is overwritten
            return builder.fcmp_unordered(sign, a, b)
        return (builder.fcmp_ordered if is_float else builder.icmp_signed)(sign, a, b)

    return emit


_define(operator.add, _arithmetic("add"))
_define(operator.sub, _arithmetic("sub"))
_define(operator.mul, _arithmetic("mul"))
_define(operator.truediv, _arithmetic("div"))  # of floats only
_define(operator.and_, _arithmetic("and_"))
_define(operator.or_, _arithmetic("or_"))
_define(operator.xor, _arithmetic("xor"))
_define(operator.lshift, _arithmetic("shl"))
_define(operator.rshift, _arithmetic("ashr"))
_define(operator.gt, _comparison(">"), LanesType(types.boolean))
_define(operator.ge, _comparison(">="), LanesType(types.boolean))
_define(operator.eq, _comparison("=="), LanesType(types.boolean))
_define(operator.ne, _comparison("!="), LanesType(types.boolean))

"""HighwayHash with 64 bits (arXiv:1612.06257), the checksum of JetStream's files.

It is compiled by LLVM alone. Numba would add a second and 100 MB to a log node on loopback.
The state is four vectors, each of four 64-bit lanes, and takes in 32 bytes at a time.
"""

import ctypes
import functools
from collections.abc import Sequence
from typing import Any

from llvmlite import binding, ir

_PACKET_BYTES = 32
_FINAL_ROUNDS = 4
_FIRST_MUL0 = 0xDBE6D5D5FE4CCE2F, 0xA4093822299F31D0, 0x13198A2E03707344, 0x243F6A8885A308D3
_FIRST_MUL1 = 0x3BD39E10CB0EF593, 0xC0ACF169B5F18A8C, 0xBE5466CF34E90C6C, 0x452821E638D01377
_ZIPPER = 3, 12, 2, 5, 14, 1, 15, 0, 11, 4, 10, 13, 9, 6, 8, 7  # of the bytes of two lanes
_SWAPPED = 1, 0, 3, 2, 5, 4, 7, 6  # of the lanes' halves
_PERMUTED = 5, 4, 7, 6, 1, 0, 3, 2  # likewise

_I32, _I64 = ir.IntType(32), ir.IntType(64)
_LANES, _HALVES = ir.VectorType(_I64, 4), ir.VectorType(_I32, 8)


def highwayhash(key: bytes, *parts: bytes | memoryview) -> bytes:
    """Of the parts, joined, as JetStream stores it. The key has 32 bytes."""
    data = b"".join(parts)
    packets, left = divmod(len(data), _PACKET_BYTES)
    digest: int = _compiled()(key, data, packets, _padded(data[len(data) - left :]), left)
    return digest.to_bytes(8, "little")


def _padded(rest: bytes) -> bytes:
    """The packet that stands for the last 0 to 31 bytes."""
    words, odd = rest[: len(rest) & ~3], rest[len(rest) & ~3 :]
    if len(rest) >= 16:
        return words.ljust(28, b"\0") + rest[-4:]
    picked = bytes([odd[0], odd[len(odd) // 2], odd[-1]]) if odd else b""
    return words.ljust(16, b"\0") + picked.ljust(16, b"\0")


class _State:
    """Each method emits the instructions of one step."""

    def __init__(self, code: Any, key: Any) -> None:
        self._code = code
        self._v0, self._v1, self._mul0, self._mul1 = (code.alloca(_LANES) for _ in range(4))
        code.store(mul0 := _LANES(_FIRST_MUL0), self._mul0)
        code.store(mul1 := _LANES(_FIRST_MUL1), self._mul1)
        code.store(code.xor(mul0, key), self._v0)
        code.store(code.xor(mul1, self._shuffled(key, _SWAPPED)), self._v1)

    def take(self, packet: Any) -> None:
        code = self._code
        self._add(self._v1, code.add(code.load(self._mul0), packet))
        self._multiply_into(self._mul0, self._v1, self._v0)
        self._add(self._v0, code.load(self._mul1))
        self._multiply_into(self._mul1, self._v0, self._v1)
        zipper = [*_ZIPPER, *(16 + place for place in _ZIPPER)]
        self._add(self._v0, self._shuffled(code.load(self._v1), zipper))
        self._add(self._v1, self._shuffled(code.load(self._v0), zipper))

    def take_length(self, length: Any) -> None:
        """That of a last packet which is padded."""
        code = self._code
        lengths = self._shuffled(code.insert_element(_HALVES(None), length, _I32(0)), [0] * 8)
        self._add(self._v0, lengths)
        halves, by = code.bitcast(code.load(self._v1), _HALVES), code.bitcast(lengths, _HALVES)
        rotated = code.or_(code.shl(halves, by), code.lshr(halves, code.sub(_HALVES([32] * 8), by)))
        code.store(code.bitcast(rotated, _LANES), self._v1)

    def finish(self) -> Any:
        code = self._code
        for _ in range(_FINAL_ROUNDS):
            self.take(self._shuffled(code.load(self._v0), _PERMUTED))
        vectors = map(code.load, (self._v0, self._v1, self._mul0, self._mul1))
        return code.extract_element(functools.reduce(code.add, vectors), _I32(0))

    def _add(self, vector: Any, lanes: Any) -> None:
        self._code.store(self._code.add(self._code.load(vector), lanes), vector)

    def _multiply_into(self, vector: Any, low_of: Any, high_of: Any) -> None:
        code = self._code
        low = code.and_(code.load(low_of), _LANES([0xFFFFFFFF] * 4))
        high = code.lshr(code.load(high_of), _LANES([32] * 4))
        code.store(code.xor(code.load(vector), code.mul(low, high)), vector)

    def _shuffled(self, lanes: Any, order: Sequence[int]) -> Any:
        """Cut into as many pieces as `order` has places."""
        code, count = self._code, len(order)
        pieces = code.bitcast(lanes, ir.VectorType(ir.IntType(8 * _PACKET_BYTES // count), count))
        shuffled = code.shuffle_vector(pieces, pieces, ir.VectorType(_I32, count)(list(order)))
        return code.bitcast(shuffled, _LANES)


def _module() -> Any:
    module, pointer = ir.Module(), _LANES.as_pointer()
    signature = ir.FunctionType(_I64, [pointer, pointer, _I64, pointer, _I32])
    function = ir.Function(module, signature, "highwayhash")
    key, data, packets, padded, left = function.args
    entry, loop, body, end = (function.append_basic_block() for _ in range(4))
    code = ir.IRBuilder(entry)
    state = _State(code, code.load(key, align=1))
    code.branch(loop)

    code.position_at_end(loop)
    done = code.phi(_I64)
    done.add_incoming(_I64(0), entry)
    code.cbranch(code.icmp_unsigned("<", done, packets), body, end)

    code.position_at_end(body)
    state.take(code.load(code.gep(data, [done]), align=1))
    done.add_incoming(code.add(done, _I64(1)), body)
    code.branch(loop)

    code.position_at_end(end)
    with code.if_then(code.icmp_unsigned("!=", left, _I32(0))):
        state.take_length(left)
        state.take(code.load(padded, align=1))
    code.ret(state.finish())
    return module


@functools.cache
def _compiled() -> Any:
    binding.initialize_native_target()
    binding.initialize_native_asmprinter()
    machine = binding.Target.from_triple(binding.get_process_triple()).create_target_machine()
    engine = binding.create_mcjit_compiler(binding.parse_assembly(str(_module())), machine)
    engine.finalize_object()
    pointer, word = ctypes.c_char_p, ctypes.c_uint64
    signature = ctypes.CFUNCTYPE(word, pointer, pointer, word, pointer, ctypes.c_uint32)
    function: Any = signature(engine.get_function_address("highwayhash"))
    function.engine = engine  # which owns the code
    return function

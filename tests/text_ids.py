"""Ids that are text, for tests: some that are easily misread, and some that have one key."""

import itertools

ODD = ["007", "7", "NA", "NULL", "1e3", "nan", " a", "a", "a ", "A", "a\0", "\0", "#tag", "a/b"]
ODD += ['say "hi", twice', "é", "e\u0301", "日本", "12345678", "123456789", "x" * 255, "id", "src"]

_ODD_NUMBER, _MODULUS = 0x9E3779B97F4A7C15, 2**64


def documented_key(id: str) -> int:
    """As `graphtide.protocol.text_ids` describes it."""
    text = id.encode()
    total = sum(_term(text[at : at + 8], at // 8 + 1) for at in range(0, len(text), 8))
    return _mixed(total % _MODULUS) * _ODD_NUMBER % _MODULUS >> 16 << 8 | len(text)


def colliding(count: int, prefix: str = "c") -> list[str]:
    """Ids of 16 printable letters that have one key, with the hash at its full length."""
    inverse, found = pow(_ODD_NUMBER, -2, _MODULUS), []
    numbers = itertools.count()
    while len(found) < count:
        first = f"{prefix}{next(numbers):x}".ljust(8, "_")
        rest = _mixed(-_term(first.encode(), 1) * inverse % _MODULUS) * inverse % _MODULUS
        if (second := rest.to_bytes(8, "little")).isascii() and second.decode().isprintable():
            found.append(first + second.decode())
    return found


def _mixed(bits: int) -> int:
    return bits ^ bits >> 32


def _term(word: bytes, place: int) -> int:
    factor = pow(_ODD_NUMBER, place, _MODULUS)
    return _mixed(int.from_bytes(word, "little") * factor % _MODULUS) * factor

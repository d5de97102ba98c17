"""Reading a few fields of a flatbuffer, which is how Arrow describes its messages.

Nothing is verified: an offset that leads outside the bytes raises `struct.error`.
"""

import struct
from collections.abc import Iterator
from typing import NamedTuple


class FlatbufferTable(NamedTuple):
    """Fields are asked for by their numbers. One that is absent is 0, empty or None."""

    data: memoryview
    at: int

    def number(self, field: int, layout: str) -> int:
        at = self._place(field)
        return at and self._read(layout, at)

    def table(self, field: int) -> "FlatbufferTable | None":
        at = self._place(field)
        return FlatbufferTable(self.data, self._follow(at)) if at else None

    def length(self, field: int) -> int:
        """Of a string or a vector."""
        at = self._place(field)
        return at and self._read("<I", self._follow(at))

    def tables(self, field: int) -> Iterator["FlatbufferTable"]:
        return (FlatbufferTable(self.data, self._follow(at)) for at in self._elements(field, 4))

    def structs(self, field: int, layout: str) -> Iterator[tuple[int, ...]]:
        places = self._elements(field, struct.calcsize(layout))
        return (struct.unpack_from(layout, self.data, at) for at in places)

    def _elements(self, field: int, size: int) -> range:
        if not (length := self.length(field)):
            return range(0)
        first = self._follow(self._place(field)) + 4
        return range(first, first + size * length, size)

    def _place(self, field: int) -> int:
        slots, slot = self.at - self._read("<i", self.at), 4 + 2 * field
        offset = self._read("<H", slots + slot) if slot < self._read("<H", slots) else 0
        return offset and self.at + offset

    def _follow(self, at: int) -> int:
        return at + self._read("<I", at)

    def _read(self, layout: str, at: int) -> int:
        return int(struct.unpack_from(layout, self.data, at)[0])


def root(data: memoryview) -> FlatbufferTable:
    return FlatbufferTable(data, struct.unpack_from("<I", data)[0])

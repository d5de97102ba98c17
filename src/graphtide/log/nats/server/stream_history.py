"""Decoding what a stream's Raft group keeps: the state in its snapshot, and the changes since.

The bytes must have matched their checksums.
"""

import re
from collections.abc import Iterator
from io import BytesIO

import msgspec

from graphtide.log.nats.client.link import Message
from graphtide.log.nats.server.files import CHECKSUM_BYTES, ENTRY
from graphtide.log.nats.server.s2 import decompress, read_integer, read_varint

_LAST_ENTRY_BYTES, _MAGIC_BYTES, _SEQUENCE_AND_TIME_BYTES = 16, 2, 16
_RUN = b"\x21"  # of deleted sequences. Any other kind is a set of bitmaps.
_BITMAP_BYTES = 256
_APPEND, _PURGE, _COMPRESSED_APPEND = b"\0\x04", b"\0\x05", b"\0\x0e"
_HEAD_BYTES = 4096  # enough for a message's subjects and headers


class Purge(msgspec.Struct):
    """Drops the matching records before a sequence. The field names are NATS's."""

    seq: int = 0
    filter: str = ""


class _PurgeEntry(msgspec.Struct):
    request: Purge = msgspec.field(default_factory=Purge)


def sequences_in(snapshot: bytes) -> Iterator[int]:
    """Of the records that the stream held, given the file of a snapshot."""
    source = BytesIO(snapshot[_LAST_ENTRY_BYTES:-CHECKSUM_BYTES])
    source.read(read_integer(source, 4) + _MAGIC_BYTES)  # the peers come first
    _count, _bytes, start, last, _failed, _deleted = (read_varint(source) for _ in range(6))
    for first_deleted, count in sorted(_deleted_runs(source)):
        yield from range(start, min(first_deleted, last + 1))
        start = max(start, first_deleted + count)
    yield from range(max(start, 1), last + 1)


def _deleted_runs(source: BytesIO) -> Iterator[tuple[int, int]]:
    while kind := source.read(1):
        if kind == _RUN:
            yield read_varint(source), read_varint(source)
            continue
        _version, bitmaps, _size = (read_integer(source, size) for size in (1, 4, 4))
        for _ in range(bitmaps):
            base, bits, _height = (read_integer(source, size) for size in (8, _BITMAP_BYTES, 2))
            for run in re.finditer("1+", f"{bits:b}"[::-1]):
                yield base + run.start(), len(run[0])


def purges_in(entry: memoryview) -> Iterator[Purge]:
    """Given one entry of the Raft log."""
    return (_purge(data) for kind, data in _operations(entry) if kind == _PURGE)


def changes_in(entry: memoryview, whole_subject: str) -> Iterator[Message | Purge]:
    """Like `purges_in`, with the appends. Only those of one subject are sure to have their body."""
    for kind, data in _operations(entry):
        if kind == _PURGE:
            yield _purge(data)
        elif kind == _APPEND:
            yield _message(data)
        elif kind == _COMPRESSED_APPEND:
            head = _message(decompress(BytesIO(data), _HEAD_BYTES))
            is_wanted = head.subject == whole_subject
            yield _message(decompress(BytesIO(data), 1 << 32)) if is_wanted else head


def _operations(entry: memoryview) -> Iterator[tuple[bytes, memoryview]]:
    start = ENTRY.size + 2
    for _ in range(int.from_bytes(entry[ENTRY.size : start], "little")):
        end = start + 4 + int.from_bytes(entry[start : start + 4], "little")
        yield bytes(entry[start + 4 : start + 6]), entry[start + 6 : end]
        start = end


def _purge(data: memoryview) -> Purge:
    return msgspec.json.decode(data, type=_PurgeEntry).request


def _message(data: bytes | memoryview) -> Message:
    source = BytesIO(data[_SEQUENCE_AND_TIME_BYTES:])
    subject, _reply, headers, body = (source.read(read_integer(source, n)) for n in (2, 2, 2, 4))
    return Message(subject.decode(errors="replace"), "", headers, body)

"""Checking JetStream's blocks and Raft snapshots against the checksums that it keeps in them.

A running server appends to a block, replaces it, or cuts it back and appends again. So what was
read may end within a record, or be of two minds. Only a file that reads the same twice is judged.
"""

import hashlib
import re
from pathlib import Path

import numpy as np

from graphtide.log.nats.client.streams import BARE_SUBJECTS
from graphtide.log.nats.server.files import CHECKSUM_BYTES, GROUPS_FOLDER, HAS_HEADERS, RECORD
from graphtide.log.nats.server.highwayhash import highwayhash

_LONGEST_RECORD_BYTES = 32 << 20  # that the server would read
_HASHED_OF_HEAD = slice(4, 20)  # the sequence and the time
_HEADERS_LENGTH_BYTES = 4
_LAST_RECORDS_TRIED = 4
_END_OF_HEADERS = re.compile(rb"\r\n\r\n")
_BARE_SUBJECT = re.compile("|".join(map(re.escape, BARE_SUBJECTS)).encode())


def sound_length(path: Path, data: bytes, start: int = 0) -> int:
    """Of the whole records that match their checksums, given that those before `start` do."""
    key, view = _key(path), memoryview(data)
    if not _is_block(path):
        digest = highwayhash(key, view[:-CHECKSUM_BYTES])
        return len(data) if digest == view[-CHECKSUM_BYTES:] else 0
    is_raft_log = path.parents[2].name == GROUPS_FOLDER
    while (end := _end_of_record(data, start)) <= len(data) and _is_sound(key, view[start:end]):
        if is_raft_log and RECORD.unpack_from(data, start)[3]:  # its entries have no subject
            break
        start = end
    return start


def is_damage(path: Path, rest: bytes) -> bool:
    """Whether what follows the sound records is anything but the beginning of another."""
    end = _end_of_record(rest, 0)
    is_cut_short = _is_block(path) and len(rest) < end <= _LONGEST_RECORD_BYTES
    return not is_cut_short or _ends_with_a_record(_key(path), rest)


def _is_block(path: Path) -> bool:
    return path.suffix == ".blk"


def _key(path: Path) -> bytes:
    """From the name of the stream or the Raft group, and a block's number."""
    name = path.parents[1].name
    return hashlib.sha256((f"{name}-{path.stem}" if _is_block(path) else name).encode()).digest()


def _end_of_record(data: bytes, start: int) -> int:
    if start + RECORD.size > len(data):
        return start + RECORD.size
    length: int = RECORD.unpack_from(data, start)[0]
    return start + (length & ~HAS_HEADERS)


def _is_sound(key: bytes, record: memoryview) -> bool:
    """The checksum leaves out all three lengths."""
    if len(record) < RECORD.size + CHECKSUM_BYTES:
        return False
    length, _, _, subject_bytes = RECORD.unpack_from(record)
    subject_end = RECORD.size + subject_bytes
    body = subject_end + (_HEADERS_LENGTH_BYTES if length & HAS_HEADERS else 0)
    if body + CHECKSUM_BYTES > len(record):
        return False
    subject, message = record[RECORD.size : subject_end], record[body:-CHECKSUM_BYTES]
    digest = highwayhash(key, record[_HASHED_OF_HEAD], subject, message)
    return digest == record[-CHECKSUM_BYTES:] and _has_true_lengths(record, subject_end, body)


def _has_true_lengths(record: memoryview, subject_end: int, body: int) -> bool:
    """Either can change unseen by the checksum, but the bytes show where they should end.

    With headers, the checksum does cover the subject's length, by skipping what follows it.
    """
    if body > subject_end:
        headers_bytes = int.from_bytes(record[subject_end:body], "little")
        blank_line = _END_OF_HEADERS.search(record, body)
        return blank_line is not None and blank_line.end() == body + headers_bytes
    subject = _BARE_SUBJECT.match(record, RECORD.size)
    return subject is None or subject.end() == subject_end


def _ends_with_a_record(key: bytes, rest: bytes) -> bool:
    """Then no write has broken off, and the first one's length has gone bad."""
    places = max(0, len(rest) - RECORD.size)
    lengths = np.ndarray(places, "<u4", rest, strides=(1,)) & (HAS_HEADERS - 1)
    lengths += np.arange(places, dtype=np.uint32)
    starts = np.flatnonzero(lengths == len(rest))[-_LAST_RECORDS_TRIED:]
    return any(_is_sound(key, memoryview(rest)[start:]) for start in [0, *starts])

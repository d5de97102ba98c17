"""Reading JetStream's own files, and setting a Raft group's term.

The layouts are those of the release of nats-server that Graphtide pins, and a test compares what is
read here with what a real server says. Checksums are not verified here, but in `damage`.
Files may be read while the server runs, and so may end early, or vanish.
"""

import errno
import re
import struct
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from graphtide.log.nats.server.quorum import NO_ENTRY, NOBODY, EntryId, StoredGroup

GROUPS_FOLDER = "_js_"
RECORD = struct.Struct("<IQQH")  # length, sequence, time, length of the subject
CHECKSUM_BYTES = 8
HAS_HEADERS = 1 << 31  # in the length
ENTRY = struct.Struct("<8sQQQQ")  # leader, term, commit, and the term and index before it
_TERM = struct.Struct("<Q")  # which the vote follows
_TERM_FILE = "tav.idx"
_PEERS_FILE = "peers.idx"
_GROUP_SIZE_BYTES = 4  # with which that begins
_LEAST_GROUP_SIZE = 2  # as in the metadata's group, before an empty server has met the others
_SNAPSHOT_NAME = re.compile(r"snap\.(\d+)\.(\d+)")
_ABSURD_TERM = 1 << 48  # no elections lead there, and after 2^64 - 1 there could be none


class StoredRecord(NamedTuple):
    """One record of a block."""

    sequence: int  # with flags in its highest bits, if it is erased or a tombstone
    subject: memoryview
    body: memoryview  # headers included


class _Entry(NamedTuple):
    id: EntryId
    leader: bytes  # the id of the server that made it


def stored_groups(groups: Path) -> dict[str, StoredGroup]:
    """The Raft groups in that folder. A sound log never goes further than this says."""
    return {group.name: _stored_group(group) for group in groups.glob("*/")}


def checksummed_files(groups: Path) -> list[Path]:
    """The blocks and snapshots of all Raft groups."""
    logs = [block for group in groups.glob("*/") for block in blocks(group)]
    snapshots = groups.glob("*/snapshots/*")
    return [*logs, *(path for path in snapshots if _SNAPSHOT_NAME.fullmatch(path.name))]


def lacks_entries(group: Path, last_index: int) -> bool:
    """Whether any up to that one is neither in the log in that folder, nor in a snapshot.

    The snapshot is looked at after the log, since it is saved before the log is shortened.
    """
    logged = {record.sequence for block in blocks(group) for record in records_in(read(block))}
    covered = max((index for _, index in _snapshots(group)), default=0)
    return not all(index in logged for index in range(covered + 1, last_index + 1))


def newest_snapshot(group: Path) -> tuple[Path, int]:
    """Its file, which is missing if there is none, and the index of its last entry."""
    term, index = max(_snapshots(group), default=NO_ENTRY)
    return group / "snapshots" / f"snap.{term}.{index}", index


def last_sequences(block: Path) -> dict[bytes, int]:
    """By subject. Tombstones and erased records have none."""
    return {bytes(each.subject): each.sequence for each in records_in(read(block)) if each.subject}


def raise_terms(groups: Path, terms: Mapping[str, int]) -> None:
    """Move each group on to at least its term, with the vote spent. The server must be stopped.

    That also mends a damaged term. Nothing is synced, since it is done again before each start.
    """
    own = {name: group.term for name, group in stored_groups(groups).items()}
    for name in {*own, *terms}:
        (groups / name).mkdir(mode=0o700, parents=True, exist_ok=True)
        term = max(own.get(name, 0), terms.get(name, 0))
        (path := groups / name / _TERM_FILE).touch()
        with path.open("r+b") as file:  # in place, since the disk may just have filled
            file.truncate(file.write(_TERM.pack(term) + NOBODY))


def drop_lone_peer_lists(groups: Path) -> None:
    """Have the server make anew each list of peers by which it could lead with no vote but its own.

    That file has no checksum either. The server must be stopped.
    """
    for path in groups.glob(f"*/{_PEERS_FILE}"):
        if int.from_bytes(read(path)[:_GROUP_SIZE_BYTES], "little") < _LEAST_GROUP_SIZE:
            path.unlink()


def made_last_entry(group: Path, server: str) -> bool:
    """Whether the log in that folder ends with an entry that the server with this id has led."""
    last = _last_in_log(group)
    return last is not None and last.leader == server.encode()


def _read_term(group: Path) -> int:
    """The file has no checksum. One that is missing, short or absurd counts as 0."""
    data = read(group / _TERM_FILE)
    term: int = _TERM.unpack_from(data)[0] if len(data) >= _TERM.size else 0
    return term if term < _ABSURD_TERM else 0


def _stored_group(group: Path) -> StoredGroup:
    """The snapshot is looked at after the log, since it is saved before the log is shortened."""
    in_log = _last_in_log(group)
    last_entry = max([in_log.id if in_log else NO_ENTRY, *_snapshots(group)])
    return StoredGroup(max(_read_term(group), last_entry[0]), last_entry)


def _snapshots(group: Path) -> list[EntryId]:
    """The last entry of each."""
    names = (_SNAPSHOT_NAME.fullmatch(path.name) for path in group.glob("snapshots/*"))
    return [(int(name[1]), int(name[2])) for name in names if name]


def _last_in_log(group: Path) -> _Entry | None:
    return next(filter(None, map(_last_entry, reversed(blocks(group)))), None)


def _last_entry(block: Path) -> _Entry | None:
    last = None
    for record in records_in(read(block)):
        if len(record.body) >= ENTRY.size:
            leader, term, _, _, index_before = ENTRY.unpack_from(record.body)
            if record.sequence == index_before + 1 and term < _ABSURD_TERM:
                last = _Entry((term, record.sequence), leader)
    return last


def blocks(folder: Path) -> list[Path]:
    """Of a Raft log or a stream, oldest first."""
    numbered = (path for path in folder.glob("msgs/*.blk") if path.stem.isdigit())
    return sorted(numbered, key=lambda path: int(path.stem))


def records_in(block: bytes) -> Iterator[StoredRecord]:
    """Up to the first that is cut short, or makes no sense."""
    data, start = memoryview(block), 0
    while start + RECORD.size <= len(data):
        length, sequence, _, subject_bytes = RECORD.unpack_from(data, start)
        body, end = start + RECORD.size + subject_bytes, start + (length & ~HAS_HEADERS)
        if not body + CHECKSUM_BYTES <= end <= len(data):
            return
        yield StoredRecord(
            sequence, data[start + RECORD.size : body], data[body : end - CHECKSUM_BYTES]
        )
        start = end


def read(path: Path) -> bytes:
    """A file that the disk has lost is as good as empty."""
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.EIO):
            raise
        return b""

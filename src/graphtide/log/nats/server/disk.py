"""A log server's folder: JetStream's files, and a note of how far they had got.

The note shares the fate of the files: an old copy of the disk has an old note, and an empty disk
has none. It decides nothing: it is shown to an operator, and saving it times the disk.

The folder also holds a reserve: a file that only takes up room. It is deleted when the server could
not start otherwise, so that a log with a full disk can still be read, and can say why it refuses
writes.
"""

import contextlib
import errno
import os
import secrets
import shutil
import tempfile
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path

from graphtide.log.health import LEFT_FOR_LOG_BYTES, OVERFLOW_SUFFIX, DiskSpace, held_bytes
from graphtide.log.messages import checksum
from graphtide.log.nats.server import files
from graphtide.log.nats.server.accounts import ACCOUNT
from graphtide.log.nats.server.inventory import short_groups, stream_of
from graphtide.log.nats.server.quorum import META_GROUP, StoredGroup
from graphtide.log.nats.server.scrub import Scrubber
from graphtide.log.nats.server.settings import SYSTEM_ACCOUNT

TRUST_FILE = "trust-this-disk"
RESERVE_BYTES = 16 << 20
ROOM_TO_START_BYTES = 8 << 20
IN_FLIGHT_BYTES = 32 << 20  # allowed for what is stored after writes are first refused

# These files are empty, so that they need no room.
_SHORT_MARK = "short."  # followed by a Raft group
_KEEPER_MARK = "keeper."  # followed by a node's name, in hexadecimal


class LogDisk:
    """Whatever changes JetStream's own files needs the server to be stopped."""

    def __init__(self, folder: Path, snapshots: Path | None = None) -> None:
        self.folder = folder
        self._snapshots = snapshots
        self._reserve = folder / "reserve"
        self._streams = folder / "jetstream"
        self._groups = self._streams / SYSTEM_ACCOUNT / files.GROUPS_FOLDER
        self._note = folder / "progress"

    def read_progress(self) -> int:
        """What `save_progress` last saved, or 0 if that is missing or damaged."""
        if not (self._note.is_file() and self._streams.is_dir()):
            return 0
        text = self._note.read_bytes()
        number = text.partition(b" ")[0]
        return int(number) if number.isdigit() and text == _note_text(int(number)) else 0

    def save_progress(self, progress: int) -> None:
        """Overwrite the note in place: it fits in a sector, and needs no room on a full disk."""
        descriptor = os.open(self._note, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.ftruncate(descriptor, os.write(descriptor, _note_text(progress)))
            os.fsync(descriptor)  # as the server does, so that it takes as long
        finally:
            os.close(descriptor)

    def stored_groups(self) -> dict[str, StoredGroup]:
        return files.stored_groups(self._groups)

    def made_last_entry(self, group: str, server: str) -> bool:
        return files.made_last_entry(self._groups / group, server)

    def raise_terms(self, terms: Mapping[str, int]) -> None:
        files.raise_terms(self._groups, terms)

    def take_inventory(self) -> dict[str, str]:
        """The streams that have lost records, by Raft group. The server must be stopped.

        They are marked, since the server's next snapshot will no longer list those records.
        """
        for group in short_groups(self._groups, self._streams / ACCOUNT / "streams"):
            _mark(self._streams / f"{_SHORT_MARK}{group}")
        return self._marked_short()

    def mark_short(self, streams: Collection[str]) -> dict[str, str]:
        """Mark these streams and no others, and return them by Raft group."""
        for group in self._groups.glob("*/"):
            mark = self._streams / f"{_SHORT_MARK}{group.name}"
            if group.name != META_GROUP and {stream_of(group), group.name} & set(streams):
                _mark(mark)
            else:
                mark.unlink(missing_ok=True)
        return self._marked_short()

    def _marked_short(self) -> dict[str, str]:
        """A group whose stream is unknown stands for it."""
        groups = _marks(self._streams, _SHORT_MARK)
        return {group: stream_of(self._groups / group) or group for group in groups}

    def scrubber(self) -> Scrubber:
        return Scrubber(self._streams / ACCOUNT / "streams", self._groups)

    @contextlib.contextmanager
    def pinned(self) -> Iterator[Callable[[], bool]]:
        """Gives a test of whether the server's folder is still the one that it was at first."""
        self._streams.mkdir(mode=0o700, exist_ok=True)
        held = os.open(self._streams, os.O_PATH)  # so that no other folder gets its inode
        try:
            yield lambda: self._streams.exists() and self._streams.samefile(f"/dev/fd/{held}")
        finally:
            os.close(held)

    def space(self) -> DiskSpace:
        """Writes must stop while snapshots still fit, since only those let the log be trimmed."""
        # Twice, since both of the copies that make a snapshot count may be on this disk.
        next_bytes = 2 * _room_for_next_snapshot(self._snapshots) if self._snapshots else 0
        needed_bytes = LEFT_FOR_LOG_BYTES + IN_FLIGHT_BYTES + next_bytes
        own_bytes = held_bytes(self._snapshots) if self._snapshots else 0
        return DiskSpace(shutil.disk_usage(self.folder).free + own_bytes, needed_bytes)

    def log_bytes(self) -> int:
        """The room that `discard` would make."""
        return sum(size_bytes for _, size_bytes in _file_sizes(self._streams))

    def has_room_to_start(self) -> bool:
        """It tries, since the count of free bytes knows nothing of quotas or inodes."""
        try:
            with tempfile.TemporaryFile(dir=self.folder) as trial:
                os.posix_fallocate(trial.fileno(), 0, ROOM_TO_START_BYTES)
        except OSError as error:
            if not is_out_of_room(error):
                raise
            return False
        return True

    def is_full(self) -> bool:
        """Or so nearly that a write may just have failed."""
        return (
            shutil.disk_usage(self.folder).free < LEFT_FOR_LOG_BYTES or not self.has_room_to_start()
        )

    def keep_reserve(self) -> None:
        """Take the reserve, if it is missing and the disk has room to spare."""
        with contextlib.suppress(FileNotFoundError):
            if self._reserve.stat().st_size == RESERVE_BYTES:
                return
        if shutil.disk_usage(self.folder).free >= LEFT_FOR_LOG_BYTES + RESERVE_BYTES:
            try:
                with self._reserve.open("wb") as reserve:
                    os.posix_fallocate(reserve.fileno(), 0, RESERVE_BYTES)
            except OSError as error:
                if not is_out_of_room(error):
                    raise

    def release_reserve(self) -> None:
        self._reserve.unlink(missing_ok=True)

    def take_trust(self) -> bool:
        """Whether an operator has declared this disk current. It holds for one start."""
        mark = self.folder / TRUST_FILE
        if found := mark.exists():
            mark.unlink(missing_ok=True)
        return found

    def mark_keeper(self, node: str) -> bool:
        """Note that it may hold a shutdown record of this node. False if the disk is too full."""
        try:
            _mark(self._streams / f"{_KEEPER_MARK}{node.encode().hex()}")
        except OSError as error:
            if not is_out_of_room(error):
                raise
            return False
        return True

    def may_have_keeper(self, apart_from: Collection[str]) -> bool:
        """A disk that was emptied cannot tell."""
        others = {*_marks(self._streams, _KEEPER_MARK)} - {n.encode().hex() for n in apart_from}
        return bool(others) or not self._groups.exists()

    def forget_keepers(self) -> None:
        for mark in self._streams.glob(f"{_KEEPER_MARK}*"):
            mark.unlink()

    def force_check(self) -> None:
        """Drop what JetStream would believe unchecked, so that it verifies every record."""
        for summary in self._streams.rglob("index.db"):
            summary.unlink()
        files.drop_lone_peer_lists(self._groups)

    def drop_metadata(self) -> None:
        """Delete the Raft group that says which streams there are. It holds no records."""
        shutil.rmtree(self._groups / META_GROUP)

    def discard(self) -> None:
        """Empty the folder. A crash part of the way leaves it empty, not partly so."""
        doomed = self.folder / "discarded"
        self._note.unlink(missing_ok=True)
        if doomed.exists():
            shutil.rmtree(doomed)
        if self._streams.exists():
            shutil.rmtree(self._streams.rename(doomed))

    def set_aside(self) -> Path:
        """Empty the folder as far as the server knows, and return where its files now are."""
        self._note.unlink(missing_ok=True)
        return self._streams.rename(self.folder / f"another-log-{secrets.token_hex(4)}")


def is_out_of_room(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def _mark(path: Path) -> None:
    path.touch(0o600)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def _marks(folder: Path, prefix: str) -> list[str]:
    return [path.name.removeprefix(prefix) for path in folder.glob(f"{prefix}*")]


def _room_for_next_snapshot(folder: Path) -> int:
    """As much as the largest takes, less the room of its partition's other files.

    Those are either the next snapshot, which has claimed its room already, or about to be deleted.
    An overflow copy needs none: workers' stores can take the next one.
    """
    taken, largest = Counter[str](), Counter[str]()
    sizes = dict(_file_sizes(folder))
    for name, size_bytes in sizes.items():
        partition = name.partition("-t")[0]
        taken[partition] += size_bytes
        if not Path(name).suffix and name + OVERFLOW_SUFFIX not in sizes:
            largest[partition] = max(largest[partition], size_bytes)
    return max([0, *(2 * size_bytes - taken[each] for each, size_bytes in largest.items())])


def _file_sizes(folder: Path) -> list[tuple[str, int]]:
    sizes = []
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):  # it has just been deleted
                sizes.append((name, Path(parent, name).stat().st_size))
    return sizes


def _note_text(progress: int) -> bytes:
    number = b"%020d" % progress
    return b"%s %020d\n" % (number, checksum(number))

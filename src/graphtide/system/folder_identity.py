"""Telling a cluster's folder from a copy of it, which has the same addresses and tokens.

`up` makes an empty file in the folder, and records what no copy can be given: the folder's inode,
and when the kernel made that file. Renaming the folder keeps both, and so does a bind mount.
An image of the disk keeps both too. So `up` also records on which machine, and where, the disk is
mounted. That may differ only while the disk has stayed attached, as it has for a container.
Whether a folder that lacks them is a copy or was moved to another disk, only its owner knows.
"""

import ctypes
import os
import struct
from pathlib import Path
from typing import Self

import msgspec

from graphtide.protocol.errors import CopiedFolder
from graphtide.system.places import attachment_of, mounting_of

ORIGIN_FILE = "origin.json"
STAMPED_FILE = "stamp"

_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("I76xqI164x")  # which fields are known; the birth's seconds and nanoseconds


class FolderIdentity(msgspec.Struct, frozen=True, kw_only=True):
    """The part of `ORIGIN_FILE` that says which folder it was written in."""

    inode: int | None = None  # of the folder; `4293658` and earlier recorded none
    times_ns: tuple[int, ...] = ()  # of `STAMPED_FILE`; `7adf3aaf` and earlier recorded none
    mounting: str = ""  # at the last `up`, as is the next; 0.4.0 and earlier recorded neither
    attachment: str = ""

    def at(self, folder: Path) -> Self:
        """With the folder's present place."""
        return msgspec.structs.replace(
            self, mounting=mounting_of(folder), attachment=attachment_of(folder)
        )

    def is_from_elsewhere(self, folder: Path) -> bool:
        here = self.at(folder)
        return self.mounting not in ("", here.mounting) and self.attachment != here.attachment


class _Launched(msgspec.Struct):
    data: str  # the node's folder, `nodes/NAME` within the cluster's


def new_stamp(folder: Path) -> FolderIdentity:
    """The file is made anew, since a copy's may be a hard link to the original's."""
    (folder / STAMPED_FILE).unlink(missing_ok=True)
    (folder / STAMPED_FILE).touch(0o600)
    return FolderIdentity(inode=folder.stat().st_ino, times_ns=_times_ns(folder / STAMPED_FILE)).at(
        folder
    )


def is_copy(folder: Path, *, or_image: bool = True) -> bool:
    """False if it holds no cluster, as when only the access file was handed to a client."""
    try:
        stamp = msgspec.json.decode((folder / ORIGIN_FILE).read_bytes(), type=FolderIdentity)
    except (FileNotFoundError, NotADirectoryError):
        return False
    try:
        if stamp.inode is None:
            return not _is_where_it_last_ran(folder)
        if stamp.inode != folder.stat().st_ino or (or_image and stamp.is_from_elsewhere(folder)):
            return True
        return bool(stamp.times_ns) and {*stamp.times_ns}.isdisjoint(
            _times_ns(folder / STAMPED_FILE)
        )
    except FileNotFoundError:
        return True


def refuse_copy(folder: Path) -> None:
    """Raises `CopiedFolder`."""
    if is_copy(folder):
        raise CopiedFolder(
            f"{folder} is a copy of a cluster's folder, or was moved here from another disk, "
            "mount or machine, and still has the original's addresses and tokens. "
            f"Run `graphtide up --dir {folder}` "
            "with --copy to make it a cluster of its own, or with --moved if the original will "
            "never run again. To connect to the original, use a folder with only its client.json"
        )


def _times_ns(path: Path) -> tuple[int, ...]:
    """When it last changed, which every file system knows, and its birth if that is known.

    `chown -R` changes the first and not the second. Python has no call that gives the second.
    """
    found = ctypes.create_string_buffer(_STATX.size)
    if statx := getattr(ctypes.CDLL(None), "statx", None):
        statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, found)
    known, seconds, nanoseconds = _STATX.unpack(found.raw)
    birth_ns = seconds * 10**9 + nanoseconds if known & _STATX_BTIME else 0
    return tuple(filter(None, [path.stat().st_ctime_ns, birth_ns]))


def _is_where_it_last_ran(folder: Path) -> bool:
    """Releases up to `4293658` recorded nothing else about the folder."""
    plan = (folder / "cluster.run" / "log-0" / "plan.json").read_bytes()
    return Path(msgspec.json.decode(plan, type=_Launched).data).parent.parent == folder.resolve()

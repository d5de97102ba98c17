"""Whether a text file may still grow, and so how much of it can be read.

Half a last line has the same bytes as a whole one without a line end, and no update is ever undone.
So that line is read only if the file is *finished*: it is on a local disk and the kernel says that
nobody has it open for writing, or the user says so.
"""

import fcntl
import os
import re
import signal
import sys
from pathlib import Path
from typing import NamedTuple

from graphtide.connectors.files import STANDARD_INPUT
from graphtide.tables.parquet import MAGIC
from graphtide.tables.text_tables import ended_bytes

# File systems on which only this kernel can write.
LOCAL_DISKS = {
    *("bcachefs", "btrfs", "ext2", "ext3", "ext4", "f2fs", "jfs", "xfs", "zfs"),
    *("exfat", "hfsplus", "ntfs3", "vfat"),
    *("erofs", "iso9660", "overlay", "ramfs", "squashfs", "tmpfs"),
}


class Extent(NamedTuple):
    """What can be read of a file now. Two are equal only if it has not changed between them."""

    size_bytes: int | None = None  # None for all of it
    doubt: str = ""  # why it is not known to be finished
    leaves_a_line: bool = False
    version: tuple[int, ...] = ()


def extent_of(path: Path, is_finished: bool = False) -> Extent:
    """A pipe has none. Nor has a file that cannot be opened, which its reader will report."""
    if not (path.is_file() and os.access(path, os.R_OK)):
        return Extent()
    with path.open("rb") as file:
        if file.read(len(MAGIC)) == MAGIC:  # Parquet cannot be read before its end is written
            return Extent()
        doubt = "" if is_finished else _take_lease(file.fileno())
        status = os.fstat(file.fileno())
    size_bytes = ended_bytes(path, status.st_size) if doubt else status.st_size
    version = status.st_ino, status.st_mtime_ns
    return Extent(size_bytes, doubt, size_bytes < status.st_size, version)


def doubt_about_pipe(path: Path, is_finished: bool) -> str:
    """Why its last line may be half of one."""
    if given := redirected(path):
        return extent_of(given, is_finished).doubt
    return "" if is_finished else "the program that gave it may have been cut off"


def redirected(path: Path) -> Path | None:
    """The file that the shell gave as standard input, if the path means that."""
    if path != STANDARD_INPUT:
        return None
    return given if (given := Path(f"/dev/fd/{sys.stdin.fileno()}")).is_file() else None


def unended(name: object, doubt: str) -> str:
    """What the user is told of a last line that is left."""
    return (
        f"the last line of {name} has no line end, and {doubt}. Run the same command again once "
        "that line has ended, or with --finished if it is whole"
    )


def _take_lease(descriptor: int) -> str:
    """Keep writers out until the file is closed, or say why that cannot be done."""
    if (kind := _file_system(descriptor)) not in LOCAL_DISKS:
        return f"it is not on a local disk ({kind}), so another machine may be writing it"
    try:
        # A writer's `open` signals the lease's holder, by default with a signal that is fatal.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except BlockingIOError:
        return "a program is still writing it"
    except PermissionError:
        return "only its owner can tell whether a program is still writing it"
    except OSError as error:
        return f"this system cannot tell whether a program is still writing it ({error.strerror})"
    return ""


def _file_system(descriptor: int) -> str:
    [mount] = re.findall(r"mnt_id:\s*(\d+)", Path(f"/proc/self/fdinfo/{descriptor}").read_text())
    mounts = Path("/proc/self/mountinfo").read_text(errors="replace")
    found = re.search(rf"^{mount} .*? - (\S+)", mounts, re.MULTILINE)
    return found[1] if found else "unknown"

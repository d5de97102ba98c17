"""Where a folder is: on which machine, mounted where, and on which attached disk."""

import os
from pathlib import Path

SYS = Path("/sys")
BOOT_ID = "sys/kernel/random/boot_id"  # within /proc

_MACHINE_ID = Path("/etc/machine-id")


def mounting_of(folder: Path) -> str:
    """The machine, and where it has mounted the folder's file system. A reboot keeps both."""
    path = folder.resolve()
    mount_point = next(filter(os.path.ismount, (path, *path.parents)))
    return f"{unless_hidden(_MACHINE_ID)} {mount_point.as_uri()}"


def attachment_of(folder: Path) -> str:
    """The same in every container, until the machine reboots or the folder's disk is detached."""
    return f"{unless_hidden(Path('/proc', BOOT_ID))}/{folder.stat().st_dev}/{disk_count(folder)}"


def disk_count(folder: Path, system: Path = SYS) -> str:
    """How many disks the kernel had seen, with the folder's. Empty if it counts none, as on NFS."""
    number = folder.stat().st_dev
    device = system / "dev/block" / f"{os.major(number)}:{os.minor(number)}"
    # A partition has no count of its own.
    return unless_hidden(device / "diskseq") or unless_hidden(device / ".." / "diskseq")


def unless_hidden(path: Path) -> str:
    """Empty if there is no such file, or this process is confined and may not read it."""
    try:
        return path.read_text().strip()
    except OSError:
        return ""

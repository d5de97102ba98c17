"""What Linux offers a process: cgroups' limits, and children that die with their parent.

Supervisors use it, so it imports nothing large.
"""

import ctypes
import os
import secrets
import signal
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from graphtide.system.places import BOOT_ID, SYS, disk_count, unless_hidden

PROC = Path("/proc")


class Cgroup(NamedTuple):
    version: str  # the type of its file system: cgroup or cgroup2
    name: PurePosixPath
    folder: Path


def cgroup_of(process: Path, controller: str) -> tuple[str, PurePosixPath]:
    """The version that has this controller, and the cgroup there of a process in /proc."""
    unified = "/"
    listing = process / "cgroup"
    for line in listing.read_text().splitlines() if listing.exists() else []:
        _, controllers, name = line.split(":", 2)
        if controller in controllers.split(","):
            return "cgroup", PurePosixPath(name)
        unified = unified if controllers else name
    return "cgroup2", PurePosixPath(unified)


def own_cgroups(controller: str, proc: Path = PROC) -> Iterator[Cgroup]:
    """This process's, and those above it. A container has only some of them mounted."""
    version, own = cgroup_of(proc / "self", controller)
    for line in (proc / "self/mountinfo").read_text().splitlines():
        _, _, _, root, mount_point, *_, kind, _, options = line.split(" ")
        if kind == version and (kind == "cgroup2" or controller in options.split(",")):
            for name in (own, *own.parents):
                if name.is_relative_to(root):
                    yield Cgroup(kind, name, Path(mount_point, name.relative_to(root)))


_PR_SET_PDEATHSIG = 1


def die_with(parent: int) -> None:
    """Have the kernel kill this process when the thread of `parent` that started it ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def bound_to_this_process() -> Callable[[], None]:
    """A `preexec_fn`, by which the kernel kills the child when the thread that started it ends."""
    return partial(die_with, os.getpid())


def boot_id() -> str:
    """What all processes under this kernel share, in whichever container. Empty if it is hidden."""
    return unless_hidden(PROC / BOOT_ID)


def place_of(folder: Path, system: Path = SYS) -> str:
    """What no copy of the folder has, even on an image of its disk. A reboot changes it too.

    A device's number goes to whatever is attached next. But the kernel counts each disk that it has
    seen since its boot. Without that count, as on NFS, nothing shows that the disk is the one that
    was there before, and so each call gives a new place.
    """
    status, count = folder.stat(), disk_count(folder, system)
    if not (count and (boot := boot_id())):
        return secrets.token_hex(16)
    return f"{boot}/{status.st_dev}/{count}/{os.statvfs(folder).f_fsid}/{status.st_ino}"

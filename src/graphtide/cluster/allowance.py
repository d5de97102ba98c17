"""How many cores this process is allowed: by its affinity, and by its cgroups' CPU quotas."""

import math
import os
from collections.abc import Iterator
from pathlib import Path

THIS_PROCESS = Path("/proc/self")


def allowed_cores(cpus: int | None = None, process: Path = THIS_PROCESS) -> int:
    """At most `cpus`, which by default is how many this process may run on.

    A quota is rounded down: threads that exceed it are all stopped until the next period.
    """
    quotas = (_quota(folder) for folder in _cgroup_folders(process))
    return max(1, int(min([cpus or len(os.sched_getaffinity(0)), *quotas])))


def _cgroup_folders(process: Path) -> Iterator[Path]:
    """The process's own cgroups that can limit its CPU time, and their ancestors."""
    paths = {}  # by the type of the file system
    for line in _read(process / "cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or "cpu" in controllers.split(","):
            paths["cgroup" if controllers else "cgroup2"] = Path(path)
    for line in _read(process / "mountinfo").splitlines():
        _, _, _, root, mount_point, *_, kind, _, options = line.split(" ")
        if kind in paths and (kind == "cgroup2" or "cpu" in options.split(",")):
            # A container sees only its own part of the tree, which is then the mount's root.
            own = paths[kind].relative_to(root) if paths[kind].is_relative_to(root) else Path()
            yield from (Path(mount_point, each) for each in (own, *own.parents))


def _quota(folder: Path) -> float:
    """In cores. Version 2 of cgroups has one file for it, and version 1 has two."""
    names = "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"
    match [word for name in names for word in _read(folder / name).split()]:
        case [quota, period] if quota not in ("max", "-1"):
            return int(quota) / int(period)
    return math.inf


def _read(path: Path) -> str:
    """Empty if it is missing or hidden: most cgroups set no quota."""
    try:
        return path.read_text(errors="replace")
    except (FileNotFoundError, PermissionError):
        return ""

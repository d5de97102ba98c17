"""How many cores this process may use."""

import math
import os
from pathlib import Path

from graphtide.system.linux import PROC, own_cgroups


def allowed_cores(cpus: int | None = None, proc: Path = PROC) -> int:
    """At most `cpus`, which by default is how many this process may run on.

    A quota is rounded down: threads that exceed it are all stopped until the next period.
    """
    quotas = (_quota(cgroup.folder) for cgroup in own_cgroups("cpu", proc))
    return max(1, int(min([cpus or len(os.sched_getaffinity(0)), *quotas])))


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
        return path.read_text()
    except (FileNotFoundError, PermissionError):
        return ""

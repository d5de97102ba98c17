"""A wall clock for each node, which can be moved while it runs. It needs `cc`.

NATS's server is written in Go, and asks the kernel directly, so its clock stays where it is.
"""

import os
import struct
import subprocess
from pathlib import Path

_LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
static volatile long *shift;
static int (*real)(clockid_t, struct timespec *);
int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!real) {
        shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SHIFT"), O_RDONLY | O_CLOEXEC), 0);
        real = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int result = real(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *shift;
    return result;
}
int gettimeofday(struct timeval *restrict out, void *restrict zone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    *out = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return 0;
}
time_t time(time_t *out) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return out ? *out = now.tv_sec : now.tv_sec;
}
"""


def prefixes(folder: Path, nodes: list[str]) -> dict[str, list[str]]:
    """The command that each node must run under."""
    (clocks := folder / "clocks").mkdir()
    words = ["cc", "-shared", "-fPIC", "-o", f"{clocks}/shift.so", "-xc", "-"]
    subprocess.run(words, input=_LIBRARY, text=True, check=True)
    for node in nodes:
        (clocks / node).write_bytes(bytes(8))
    return {
        node: ["env", f"LD_PRELOAD={clocks}/shift.so", f"SHIFT={clocks}/{node}"] for node in nodes
    }


def move(folder: Path, node: str, seconds: int) -> None:
    """Set a node's clock so far from the machine's."""
    with (folder / "clocks" / node).open("r+b") as file:
        os.pwrite(file.fileno(), struct.pack("q", seconds), 0)

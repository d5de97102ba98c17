"""What can happen to a node's data folder. The folder itself stays, since it may be a mount."""

import errno
import fcntl
import os
import random
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from graphtide.protocol.errors import ClusterError

DISK_BYTES = 1 << 30
DAMAGES = ("flip", "truncate", "zero", "delete")
_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2  # ext4's: what was not synced is lost
_FREEZE, _THAW = 0xC0045877, 0xC0045878
_LOOP_MAJOR = 7


def mount_small_disk(folder: Path, size_bytes: int = DISK_BYTES) -> None:
    """Put the folder on a file system of its own, which can be filled. Only for a sandbox."""
    folder.mkdir(parents=True)
    call("mount", "-t", "tmpfs", "-o", f"size={size_bytes},mode=700", "none", folder)


def move_to_image(folder: Path, image: Path) -> None:
    """Put the folder, with all that it has, on an ext4 of its own. Only for a sandbox."""
    call("mkfs.ext4", "-q", "-m", "0", "-d", folder, image, "500M")
    wipe(folder)
    call("mount", "-o", "loop", image, folder)


def mount_again(folder: Path, image: Path) -> None:
    for _ in range(50):
        if not subprocess.run(["umount", folder], capture_output=True, check=False).returncode:
            return call("mount", "-o", "loop", image, folder)
        time.sleep(0.2)
    raise ClusterError(f"cannot unmount {folder}")


def shut_down(folder: Path) -> None:
    with _image(folder) as descriptor:
        fcntl.ioctl(descriptor, _SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))


@contextmanager
def frozen(folder: Path) -> Iterator[None]:
    with _image(folder) as descriptor:
        fcntl.ioctl(descriptor, _FREEZE, 0)
        try:
            yield
        finally:
            fcntl.ioctl(descriptor, _THAW, 0)


@contextmanager
def filled(folder: Path, spare_bytes: int) -> Iterator[Path]:
    """Yields the file that fills it."""
    if not folder.is_mount():
        raise ClusterError(f"{folder} needs a file system of its own")
    fill(filler := folder / "filler", spare_bytes)
    with filler.open("ab", buffering=0) as file, suppress(OSError):
        for _ in range(0 if spare_bytes else 10_000):  # ext4 has a little more than it says
            file.write(bytes(4096))
    try:
        yield filler
    finally:
        filler.unlink()


def fill(filler: Path, spare_bytes: int = 0) -> None:
    """Grow or shrink a file, so that its file system has only `spare_bytes` free."""
    with filler.open("ab") as file:
        try:
            while (excess := shutil.disk_usage(filler).free - spare_bytes) > 0:
                os.posix_fallocate(file.fileno(), filler.stat().st_size, min(excess, 16 << 20))
            file.truncate(max(0, filler.stat().st_size + excess))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def wipe(folder: Path) -> None:
    for entry in folder.iterdir():
        if entry.is_dir():
            shutil.rmtree(entry)
        else:
            entry.unlink()


def copy(source: Path, target: Path) -> None:
    shutil.copytree(source, target, symlinks=True, dirs_exist_ok=True)


def spoil(folder: Path, how: str, what: str) -> Iterator[str]:
    """Damage some files of one kind, and say what was done to each.

    `how` is one of `DAMAGES`, or "mixed", which takes a few or most of those that are not empty.
    """

    def is_wanted(name: str) -> bool:
        is_raft, is_stream = "/_js_/" in name, "/jetstream/" in name
        return {
            "blocks": is_stream and not is_raft and name.endswith(".blk"),
            "raft": is_raft,
            "meta": name.endswith((".inf", ".sum", ".idx", "progress")),
            "snapshots": not is_stream and not name.endswith(("progress", "reserve")),
            "any": not name.endswith("reserve"),
            "all": True,
        }[what]

    files = sorted(path for path in folder.rglob("*") if path.is_file() and is_wanted(str(path)))
    count = random.randint(1, len(files) or 1)
    if how == "mixed":
        files = [path for path in files if path.stat().st_size]
        count = 1 + int(random.choice([0.05, 0.3, 0.9]) * len(files))
    for path in random.sample(files, min(count, len(files))):
        damage = random.choice(["flip", *DAMAGES]) if how == "mixed" else how
        with suppress(FileNotFoundError), path.open("r+b") as file:
            size = file.seek(0, os.SEEK_END)
            at = random.randrange(size or 1)
            if damage == "delete":
                path.unlink()
            elif damage == "truncate":
                file.truncate(at)
            elif damage == "zero":
                os.pwrite(file.fileno(), bytes(min(4096, size - at)), at)
            elif size:
                byte = os.pread(file.fileno(), 1, at)[0] ^ 1 << random.randrange(8)
                os.pwrite(file.fileno(), bytes([byte]), at)
            yield f"{damage} {path.relative_to(folder)} at {at} of {size}"


def call(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)


@contextmanager
def _image(folder: Path) -> Iterator[int]:
    """A descriptor of one of this run's images, and never of the machine's own disk."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        if not folder.is_mount() or os.major(os.fstat(descriptor).st_dev) != _LOOP_MAJOR:
            raise ClusterError(f"{folder} is not an image of this run")
        yield descriptor
    finally:
        os.close(descriptor)

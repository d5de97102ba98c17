"""Writing files so that a crash or a power cut leaves them whole.

A draft is locked while it is in use. The kernel ends the lock with the process, so a draft that
can be locked has been abandoned, and the next one of the same name deletes it.
"""

import fcntl
import glob
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path


def write_private(path: Path, content: bytes) -> None:
    """Replace `path` atomically and durably with a file that only its owner can read.

    A file that is already right is left alone, so that a node can restart on a full disk.
    """
    if path.exists() and path.read_bytes() == content:
        return
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=".", delete=False) as draft:
        draft.write(content)
        draft.flush()
        os.fsync(draft.fileno())
    Path(draft.name).replace(path)
    sync(path.parent)


def fingerprint(folder: Path) -> list[tuple[str, list[str]]]:
    """The names of everything under a folder, to notice someone copying or removing it."""
    return sorted((parent, sorted(files)) for parent, _, files in os.walk(folder))


_SUFFIX_DIGITS = 8


@contextmanager
def draft_folder(target: Path) -> Iterator[Path]:
    """A new, hidden folder beside `target`. It is deleted afterwards, unless it was renamed."""
    _delete_abandoned(target)
    with ExitStack() as locks:
        draft = _new_draft(target, locks)
        try:
            yield draft
        finally:
            if draft.exists():
                shutil.rmtree(draft)


def _new_draft(target: Path, locks: ExitStack) -> Path:
    """Until it is locked, another process may take it for abandoned."""
    while True:
        draft = target.with_name(f".{target.name}.{secrets.token_hex(_SUFFIX_DIGITS // 2)}")
        draft.mkdir()
        with suppress(FileNotFoundError):
            locks.enter_context(_locked(draft))
        if draft.exists():
            return draft


def _delete_abandoned(target: Path) -> None:
    for draft in target.parent.glob(f".{glob.escape(target.name)}.{'[0-9a-f]' * _SUFFIX_DIGITS}"):
        # It may be in use, just finished, another user's, or not a folder.
        with suppress(OSError), _locked(draft, fcntl.LOCK_NB):
            shutil.rmtree(draft)


@contextmanager
def _locked(folder: Path, flags: int = 0) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | flags)
        yield
    finally:
        os.close(descriptor)


def sync(*paths: Path) -> None:
    """Flush each file or folder. After a rename, it is the folder that needs it."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

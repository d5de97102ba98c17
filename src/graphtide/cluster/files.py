"""Writing the small files that describe a cluster."""

import os
import tempfile
from pathlib import Path

from graphtide.log.durability import sync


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

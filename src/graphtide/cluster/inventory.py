"""Which files a backup has, so that a copy that is incomplete or damaged is not taken for it.

Files are known by their contents, since those that are divided among loaders may be renamed.
"""

from collections.abc import Iterable
from pathlib import Path

import xxhash

Inventory = dict[str, str]  # the digest of each file, by its path within the graph's folder

_READ_BYTES = 1 << 20
_REMEDY = 'Copy the backup again. If you changed it on purpose, take "files" out of backup.json'


def take_inventory(folder: Path, paths: Iterable[Path]) -> Inventory:
    return {path.relative_to(folder).as_posix(): _digest(path) for path in paths}


def discrepancy(listed: list[Inventory], found: list[Inventory]) -> str | None:
    """Why the files that loaders have found are not those that backups list, if any does."""
    if not listed:
        return None
    wanted = {digest: name for each in listed for name, digest in each.items()}
    seen: dict[str, str] = {}
    for name, digest in (file for each in found for file in each.items()):
        if digest not in wanted:
            return f"{name} is damaged, or is not one of the backup's files. {_REMEDY}"
        if digest in seen and name.startswith("edges/"):  # a vertex's row may come twice
            return f"the backup has a file twice, as {seen[digest]} and {name}. {_REMEDY}"
        seen[digest] = name
    if missing := sorted(name for digest, name in wanted.items() if digest not in seen):
        return f"the backup lacks {len(missing)} of its files, such as {missing[0]}. {_REMEDY}"
    return None


def _digest(path: Path) -> str:
    """Its folder counts too, since that names its type."""
    digest = xxhash.xxh3_64(f"{path.parent.name}/".encode())
    with path.open("rb") as file:
        while block := file.read(_READ_BYTES):
            digest.update(block)
    return digest.hexdigest()

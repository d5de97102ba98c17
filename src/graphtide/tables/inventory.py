"""Which files a backup or a saved graph has, so that a part of it is not taken for the whole.

Each Parquet file is marked in its footer, and a marked file is loaded only with a list that has it.
A backup's files are known by their contents, and it takes no others. A saved graph's are known by
their marks or else their names, since its owner may edit them and add more. Either kind may be
renamed within its table's folder, as when the files are divided among loaders.
"""

import re
import secrets
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePosixPath

import msgspec
import pyarrow.parquet as pq
import xxhash

from graphtide.protocol.errors import InvalidInput
from graphtide.tables.graph_folder import TABLES

BACKUP_LIST, SAVED_LIST = "backup.json", "saved.json"
BACKUP_MODEL = "model.safetensors"
MARK_KEY = b"graphtide.file"  # in a file's footer

_READ_BYTES = 1 << 20
_NAME_IN_OLD_BACKUP = re.compile(r"\d{5}\.parquet")
_OLD_BACKUP = "0.1.0"  # stands for the mark that its files lack
REMEDY = "Copy the folder again, or add --unchecked to load it as it is"


class FileList(msgspec.Struct, frozen=True, kw_only=True):
    """All of `SAVED_LIST`, and a part of `BACKUP_LIST`. Paths are within the graph's folder."""

    id: str = ""  # is in its files' marks. `7adf3aaf` and earlier marked none
    files: dict[str, str | None] | None = None  # each Parquet file's digest, unless it may change
    beside: dict[str, str] = {}  # the digests of the other files that are next to the list


class FoundFile(msgspec.Struct, frozen=True, array_like=True):
    name: str  # its path within the graph's folder
    mark: str
    digest: str


def new_list_id() -> str:
    return secrets.token_hex(8)


def mark_of(list_id: str, name: str) -> str:
    return f"{list_id}/{name}"


def list_files(folder: Path, list_id: str, *, may_change: bool) -> FileList:
    """Of a folder that has just been written."""
    paths = (path for table in TABLES for path in (folder / table).rglob("*.parquet"))
    names = sorted(path.relative_to(folder).as_posix() for path in paths)
    if may_change:
        return FileList(id=list_id, files=dict.fromkeys(names))
    beside = {path.name: _digest(path, "") for path in sorted(folder.iterdir()) if path.is_file()}
    with ThreadPoolExecutor() as threads:
        digests = threads.map(lambda name: _digest_in_table(folder / name), names)
    files = dict(zip(names, digests, strict=True))
    return FileList(id=list_id, files={**files}, beside=beside)


def find_list(folder: Path) -> Path | None:
    return next(filter(Path.exists, [folder / BACKUP_LIST, folder / SAVED_LIST]), None)


def read_list(folder: Path) -> FileList | None:
    """If it has one, once the files beside that are checked. Raises `InvalidInput`."""
    if (path := find_list(folder)) is None:
        return None
    try:
        listed = msgspec.json.decode(path.read_bytes(), type=FileList)
        for name, digest in listed.beside.items():
            if _digest(folder / name, "") != digest:
                raise InvalidInput(f"{folder / name} is damaged, or is another's. {REMEDY}")
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInput(f"cannot check {path}: {error}. {REMEDY}") from error
    if listed.files is None:
        raise InvalidInput(
            f"{path} lists no files, as those of older releases do not, so nothing shows that the "
            "backup is whole. Add --unchecked to load it as it is"
        )
    return listed


def take_inventory(folder: Path, paths: Iterable[Path], *, with_digests: bool) -> list[FoundFile]:
    """Of files that have been read once."""
    return [
        FoundFile(
            path.relative_to(folder).as_posix(),
            _mark_in(folder, path) if path.suffix == ".parquet" else "",
            _digest_in_table(path) if with_digests else "",
        )
        for path in paths
    ]


def discrepancy(lists: list[FileList], found: list[FoundFile]) -> str | None:
    """Why the files that all the loaders have found may not be loaded, if they may not."""
    if any(each != lists[0] for each in lists):
        return f"the loaders have different backups, or different saved graphs. {REMEDY}"
    if lists:
        return _difference(lists[0], found)
    if not found:
        return "the graph's folder has no rows. For an empty graph, leave --graph out"
    if marked := next((file.name for file in found if file.mark), None):
        return (
            f"{marked} is a part of a backup or a saved graph, whose {BACKUP_LIST} or "
            f"{SAVED_LIST} is missing. {REMEDY}"
        )
    return None


def _difference(listed: FileList, found: list[FoundFile]) -> str | None:
    files = listed.files or {}
    may_change = None in files.values()
    names = {digest or mark_of(listed.id, name): name for name, digest in files.items()}
    seen: dict[str, str] = {}  # by its name in the list, the one that a file has now
    for file in found:
        mark = "" if file.mark == _OLD_BACKUP else file.mark
        name = names.get(mark or mark_of(listed.id, file.name) if may_change else file.digest)
        if name is None and may_change and not mark:
            continue
        if name is None or PurePosixPath(name).parent != PurePosixPath(file.name).parent:
            return f"{file.name} is damaged, or does not belong with the other files. {REMEDY}"
        if name in seen and name.startswith("edges/"):  # a vertex's row may come twice
            return f"the graph has a file twice, as {seen[name]} and {file.name}. {REMEDY}"
        seen[name] = file.name
    if missing := sorted(files.keys() - seen.keys()):
        return f"the graph lacks {len(missing)} of its files, such as {missing[0]}. {REMEDY}"
    return None


def _mark_in(folder: Path, path: Path) -> str:
    """A file in a backup of 0.1.0 is known by its name, with our metadata or the backup's model."""
    metadata: dict[bytes, bytes] = pq.read_metadata(path).metadata or {}
    if MARK_KEY in metadata:
        return metadata[MARK_KEY].decode(errors="replace")
    has_our_keys = any(key.startswith(b"graphtide.") for key in metadata)
    is_ours = has_our_keys or (folder / BACKUP_MODEL).exists()
    return _OLD_BACKUP if is_ours and _NAME_IN_OLD_BACKUP.fullmatch(path.name) else ""


def _digest_in_table(path: Path) -> str:
    """Its folder counts too, since that names its type."""
    return _digest(path, f"{path.parent.name}/")


def _digest(path: Path, prefix: str) -> str:
    digest = xxhash.xxh3_64(prefix.encode())
    with path.open("rb") as file:
        while block := file.read(_READ_BYTES):
            digest.update(block)
    return digest.hexdigest()

"""A backup's manifest, and what a folder's manifest says to those who load it."""

from pathlib import Path
from typing import Annotated

import msgspec
import xxhash

from graphtide.metadata.loaded_files import Beginning
from graphtide.metadata.topology import (
    model_name,
)
from graphtide.model.files import stand_in, stored_conventions
from graphtide.protocol.conventions import Conventions
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import MAX_TIME, ClockMode
from graphtide.tables.inventory import (
    BACKUP_LIST,
    BACKUP_MODEL,
    REMEDY,
    FileList,
    read_list,
)

MANIFEST = BACKUP_LIST
MODEL = BACKUP_MODEL
_FORMAT = 2  # of `MANIFEST`. The first had no checksum


class BackupManifest(FileList, frozen=True, kw_only=True):
    """What `MANIFEST` holds."""

    format: int = 1
    position: int  # the backup has exactly the batches up to here
    model: str
    feature_limit: float
    tokens: tuple[str, ...] = ()  # fingerprints: of its cluster's, and those it was restored from
    log_urls: tuple[str, ...] = ()  # of its cluster
    clock: ClockMode | None = None  # if edges have times
    clock_ms: Annotated[int, msgspec.Meta(ge=0, le=MAX_TIME)] = 0  # at the position, since 1970
    loaded: tuple[Beginning, ...] = ()  # of its cluster, and of those it was restored from
    first_tables: str = ""  # as in its cluster's description
    text_ids: Conventions = ()  # which its model need not say
    checksum: str = ""  # of the file's bytes, with this left empty

    def encoded(self) -> bytes:
        def with_checksum(checksum: str) -> bytes:
            sealed = msgspec.structs.replace(self, format=_FORMAT, checksum=checksum)
            return msgspec.json.format(msgspec.json.encode(sealed)) + b"\n"

        return with_checksum(xxhash.xxh3_64_hexdigest(with_checksum("")))

    def is_whole(self, encoded: bytes) -> bool:
        """Whether the bytes that it was read from are as they were written, if that can be told."""
        if self.format == 1 and not self.checksum:
            return True
        unsealed = encoded.replace(self.checksum.encode(), b"")
        return self.checksum == xxhash.xxh3_64_hexdigest(unsealed)


def is_backup(folder: Path) -> bool:
    return (folder / MANIFEST).exists()


def conventions_of(folder: Path) -> Conventions:
    """If it is a backup, those of the model that it was serving. Older backups record no others."""
    model = trained_model_in(folder)
    return () if model is None else stored_conventions(model)


def trained_model_in(folder: Path) -> bytes | None:
    """If it is a backup, the model that it was serving, unless that was the stand-in."""
    if not (is_backup(folder) and (folder / MODEL).exists()):
        return None
    model = (folder / MODEL).read_bytes()
    return None if model == stand_in() else model


def loaded_before(folder: Path) -> tuple[Beginning, ...]:
    """If it is a backup, how the files begin that its edges were first loaded from."""
    manifest = manifest_in(folder)
    return manifest.loaded if manifest else ()


def text_ids_in(folder: Path) -> Conventions:
    """If it is a backup, whose ids are text."""
    manifest = manifest_in(folder)
    return manifest.text_ids if manifest else ()


def first_tables(folder: Path) -> str:
    """If it is a backup, the name of the tables that its writers began with."""
    manifest = manifest_in(folder)
    return manifest.first_tables if manifest else ""


def clock_in(folder: Path, *, is_mode_chosen: bool) -> int | None:
    """If it is a backup with times, its clock. Raises `InvalidInput` if the mode is in doubt."""
    manifest = manifest_in(folder)
    if manifest and manifest.clock == "manual" and not is_mode_chosen:
        raise InvalidInput(
            "the backup comes from a cluster with a manual clock: give --clock manual too, or "
            "--clock real to drop the edges that are too old by today"
        )
    return manifest.clock_ms if manifest and manifest.clock else None


def has_real_clock(folder: Path) -> bool:
    manifest = manifest_in(folder)
    return manifest is not None and manifest.clock == "real"


def files_listed_in(folder: Path) -> FileList | None:
    """As `read_list`, which covers neither the list itself, nor the model of `7adf3aaf`."""
    manifest, model = manifest_in(folder), folder / MODEL
    if manifest and not manifest.is_whole((folder / MANIFEST).read_bytes()):
        raise InvalidInput(f"{folder / MANIFEST} is damaged, or has been changed. {REMEDY}")
    listed = read_list(folder)
    if manifest and not (model.exists() and model_name(model.read_bytes()) == manifest.model):
        raise InvalidInput(f"{model} is missing, or is not the backup's own model: copy it again")
    return listed


def manifest_in(folder: Path) -> BackupManifest | None:
    try:
        return msgspec.json.decode((folder / MANIFEST).read_bytes(), type=BackupManifest)
    except FileNotFoundError:
        return None
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InvalidInput(f"cannot read {folder / MANIFEST}: {error}") from error

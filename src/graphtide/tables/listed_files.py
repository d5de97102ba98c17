"""A graph's files as they were when they were listed.

A file is opened several times, for its footer, each piece and its digest, and by several loaders.
If it is replaced in between, the rows that were read are those of no version of it.
"""

from collections.abc import Iterator
from pathlib import Path

from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Batch
from graphtide.tables.graph_files import FilePiece, find_pieces, read_piece
from graphtide.tables.graph_folder import children_on_disk, table_files

CHANGED = "the graph changed while it was being loaded"


class ListedFiles:
    """Raises `InvalidInput`, as `find_pieces` does."""

    def __init__(self, folder: Path, schema: Schema) -> None:
        is_there = folder.is_dir()  # or else `find_pieces` says so
        names = table_files(str(folder), children_on_disk(folder), schema) if is_there else []
        self._versions = {folder / name: _version(folder / name) for name in names}
        self._schema, self.pieces = schema, find_pieces(folder, schema)

    def read(self, piece: FilePiece) -> Iterator[Batch]:
        """For a reader that has no last read. Each batch is known to be of the listed version."""
        for batch in read_piece(piece, self._schema):
            self._require_unchanged(piece.path)
            yield batch
        self._require_unchanged(piece.path)

    def require_same(self) -> None:
        """Call it after the last read, and once all who share the files have listed them."""
        for path in {**self._versions, **dict.fromkeys(each.path for each in self.pieces)}:
            self._require_unchanged(path)

    def _require_unchanged(self, path: Path) -> None:
        if (found := _version(path)) is None or found != self._versions.get(path):
            raise InvalidInput(f"{CHANGED}: {path} was written, replaced or removed")


def _version(path: Path) -> tuple[Path, int, int, int] | None:
    """It has no inode, since mounts of buckets and shares may number theirs afresh."""
    try:
        found = path.stat()
    except FileNotFoundError:
        return None
    return path.resolve(), found.st_size, found.st_mtime_ns, found.st_ctime_ns

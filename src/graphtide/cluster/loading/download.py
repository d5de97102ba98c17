"""One loader's share of a graph that is in S3, copied to a folder of its own."""

from collections.abc import Callable
from functools import cache
from pathlib import Path

from graphtide.cluster import backup
from graphtide.cluster.backup_writers import WRITERS
from graphtide.cluster.graph_files import listing_of, share_of
from graphtide.cluster.graph_folder import COLUMNS_FILE, TABLES, other_data, table_files
from graphtide.cluster.inventory import SAVED_LIST
from graphtide.metadata.storage import Bucket
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.snapshots.stores.bucket import open_objects, talking_to_bucket

_BESIDE = (SAVED_LIST, backup.MANIFEST, backup.MODEL, WRITERS)
_RANGE_BYTES = 16 << 20  # so that no request outlasts its timeout


def download_share(
    graph: Bucket,
    schema: Schema,
    part: int,
    parts: int,
    folder: Path,
    stop_if_over: Callable[[], None],
) -> tuple[int, list[str]]:
    """Fetch one of `parts` runs of whole files. The first also gets those that describe a backup.

    Returns the `listing_of` the whole graph, and the `other_data` beside it.
    """
    objects = open_objects(graph)
    sizes: dict[str, int] = {}

    @cache
    def children(within: str) -> list[str]:
        found = objects.list_with_delimiter(within or None)
        sizes.update((each["path"], each["size"]) for each in found["objects"])
        folders = [f"{each}/" for each in found["common_prefixes"]]
        # An object may stand for a folder, under its name.
        paths = [each["path"] for each in found["objects"]]
        paths = [each for each in paths if sizes[each] or f"{each}/" not in (within, *folders)]
        return [each.removeprefix(within) for each in paths + folders]

    with talking_to_bucket():
        for table in TABLES:
            (folder / table).mkdir()
        files = [(path, sizes[path]) for path in table_files(graph.url, children, schema)]
        if not files:
            raise InvalidInput(f"{graph.url}: a graph needs vertices/*.parquet or edges/*.parquet")
        wanted = share_of(files, [size for _, size in files], part, parts)
        if part == 0:
            wanted += [(each, sizes[each]) for each in _BESIDE if each in sizes]
        if COLUMNS_FILE in sizes:
            wanted.append((COLUMNS_FILE, sizes[COLUMNS_FILE]))
        for path, size in wanted:
            (folder / path).parent.mkdir(exist_ok=True)
            with (folder / path).open("wb") as file:
                for start in range(0, size, _RANGE_BYTES):
                    stop_if_over()
                    end = min(start + _RANGE_BYTES, size)
                    file.write(objects.get_range(path, start=start, end=end))
        return listing_of(files), other_data(children)

"""One loader's share of a graph that is in S3, copied to a folder of its own."""

from collections.abc import Callable
from pathlib import Path

from graphtide.cluster import backup
from graphtide.cluster.graph_files import TABLES, data_files, listing_of, share_of
from graphtide.metadata.storage import Bucket
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.snapshots.stores.bucket import open_objects, talking_to_bucket

_RANGE_BYTES = 16 << 20  # so that no request outlasts its timeout


def download_share(
    graph: Bucket,
    schema: Schema,
    part: int,
    parts: int,
    folder: Path,
    stop_if_over: Callable[[], None],
) -> int:
    """Fetch one of `parts` runs of whole files. Returns the `listing_of` the whole graph.

    If that is a backup, the first part also gets the files that describe it.
    """
    objects = open_objects(graph)
    files: list[tuple[str, int]] = []
    with talking_to_bucket():
        for table in TABLES:
            (folder / table).mkdir()
            found = objects.list(table).collect()
            sizes = {each["path"].partition("/")[2]: each["size"] for each in found}
            listed = filter(None, sizes)  # "" marks the folder
            names = data_files(f"{graph.url}/{table}", listed, schema)
            files += [(f"{table}/{name}", sizes[name]) for name in names]
        if not files:
            raise InvalidInput(f"{graph.url}: a graph needs vertices/*.parquet or edges/*.parquet")
        wanted = share_of(files, [size for _, size in files], part, parts)
        if part == 0:
            beside = {
                each["path"]: each["size"] for each in objects.list_with_delimiter()["objects"]
            }
            wanted += [
                each for each in beside.items() if each[0] in (backup.MANIFEST, backup.MODEL)
            ]
        for path, size in wanted:
            (folder / path).parent.mkdir(exist_ok=True)
            with (folder / path).open("wb") as file:
                for start in range(0, size, _RANGE_BYTES):
                    stop_if_over()
                    end = min(start + _RANGE_BYTES, size)
                    file.write(objects.get_range(path, start=start, end=end))
    return listing_of(files)

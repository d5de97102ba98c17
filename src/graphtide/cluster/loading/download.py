"""One loader's share of a graph that is in S3, copied to a folder of its own.

Every range is of the version that was listed, and all the loaders must have listed the same ones.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from obstore.exceptions import PreconditionError

from graphtide.cluster.backup_writers import WRITERS
from graphtide.metadata.storage import Bucket
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.snapshots.stores.bucket import insist_on, open_objects, talking_to_bucket
from graphtide.snapshots.stores.retries import Lasting, RetryPolicy
from graphtide.tables import backups
from graphtide.tables.graph_files import listing_of, share_of
from graphtide.tables.graph_folder import COLUMNS_FILE, TABLES, other_data, table_files
from graphtide.tables.inventory import SAVED_LIST
from graphtide.tables.listed_files import CHANGED

if TYPE_CHECKING:
    from obstore import GetOptions, ObjectMeta

_BESIDE = (SAVED_LIST, backups.MANIFEST, backups.MODEL, WRITERS)
_RANGE_BYTES = 16 << 20  # so that no request outlasts its timeout
# Loaders that start together are throttled, and one that gives up ends the work of all.
_LEAST_OUTAGE_S, _LONGEST_OUTAGE_S = 30.0, 600.0

_Result = TypeVar("_Result")


class _ListedBucket:
    """Its methods raise `StorageError`, and whatever `stop_if_over` does."""

    def __init__(self, bucket: Bucket, stop_if_over: Callable[[], None]) -> None:
        with talking_to_bucket():
            self._objects = open_objects(bucket)
        self._url, self._stop_if_over = bucket.url, stop_if_over
        self._patience = RetryPolicy(_LEAST_OUTAGE_S, _LONGEST_OUTAGE_S)
        self.listed: dict[str, ObjectMeta] = {}

    def children(self, within: str) -> list[str]:
        found = self._ask(partial(self._objects.list_with_delimiter, within or None))
        self.listed |= {each["path"]: each for each in found["objects"]}
        folders = [f"{each}/" for each in found["common_prefixes"]]
        # An object may stand for a folder, under its name.
        sizes = {each["path"]: each["size"] for each in found["objects"]}
        paths = [each for each in sizes if sizes[each] or f"{each}/" not in (within, *folders)]
        return [each.removeprefix(within) for each in paths + folders]

    def ranges(self, path: str) -> Iterator[memoryview]:
        listed = self.listed[path]
        for start in range(0, listed["size"], _RANGE_BYTES):
            yield self._ask(partial(self._get_range, listed, start))

    def _get_range(self, listed: "ObjectMeta", start: int) -> memoryview:
        """The answer is checked too, since some stores ignore a condition."""
        options: GetOptions = {"range": (start, min(start + _RANGE_BYTES, listed["size"]))}
        if listed["e_tag"]:
            options["if_match"] = listed["e_tag"]
        with suppress(PreconditionError):
            answer = self._objects.get(listed["path"], options=options)
            # Where a listing has no tags, the first range settles the version.
            listed["e_tag"] = listed["e_tag"] or answer.meta["e_tag"]
            if _version(answer.meta) == _version(listed):
                return memoryview(answer.bytes())
        raise Lasting(f"{CHANGED}: {self._url.rstrip('/')}/{listed['path']} was replaced")

    def _ask(self, request: Callable[[], _Result]) -> _Result:
        def attempt() -> _Result:
            self._stop_if_over()
            return request()

        return insist_on(self._patience, attempt)


def _version(found: "ObjectMeta") -> tuple[str, int]:
    """Some stores quote a tag in only one of their answers."""
    return (found["e_tag"] or "").strip('"'), found["size"]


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
    bucket = _ListedBucket(graph, stop_if_over)
    children, listed = cache(bucket.children), bucket.listed
    for table in TABLES:
        (folder / table).mkdir()
    if not (files := table_files(graph.url, children, schema)):
        raise InvalidInput(f"{graph.url}: a graph needs vertices/*.parquet or edges/*.parquet")
    beside, for_all = ([x for x in some if x in listed] for some in (_BESIDE, [COLUMNS_FILE]))
    versions = [(path, _version(listed[path])) for path in (*files, *beside, *for_all)]
    listing = listing_of([(f"{path} {tag}", size) for path, (tag, size) in versions])
    own = share_of(files, [listed[path]["size"] for path in files], part, parts)
    for path in own + beside * (part == 0) + for_all:
        (folder / path).parent.mkdir(exist_ok=True)
        with (folder / path).open("wb") as file:
            file.writelines(bucket.ranges(path))
    return listing, other_data(children)

"""Which sources a cluster has followed, as its named writers show. No I/O.

Each source has a *record*: a name that never writes, and whose bookmark says whether the source
has edges. So it is kept, backed up and forgotten as any writer is, and outlasts the source's own
writers. A source of an earlier release has no record, and may have had edges.
"""

from collections.abc import Mapping

SOURCE_PREFIX = "source/"  # of a record's name
FILE_PREFIX = "ingest."  # of a file's writer
KAFKA_PREFIX = "kafka/"  # of a partition's writer
FILES = "files"  # all that `ingest` has read count as one source

HAS_EDGES, HAS_FEATURES = b"edges", b"features"

_CLAIM_PREFIX = "claim/"  # up to format 7, the bookmark of such a name held a source's writer


def followed_source(writer: str) -> str | None:
    """The source of a connector's writer: its slot, or the topic of its partition."""
    if writer.startswith(KAFKA_PREFIX):
        return writer.rpartition("/")[0]
    return writer if writer.startswith("postgres/") else None


def sources_of_edges(bookmarks: Mapping[str, bytes]) -> set[str]:
    """Takes the bookmarks of all named writers."""
    sources = set[str]()
    for name, bookmark in bookmarks.items():
        writer = bookmark.decode(errors="replace") if name.startswith(_CLAIM_PREFIX) else name
        if name.startswith(SOURCE_PREFIX):
            if bookmark == HAS_EDGES:
                sources.add(name.removeprefix(SOURCE_PREFIX))
        elif name.startswith(FILE_PREFIX):
            sources.add(FILES)
        elif (source := followed_source(writer)) and SOURCE_PREFIX + source not in bookmarks:
            sources.add(source)
    return sources

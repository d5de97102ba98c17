"""The name under which the cluster knows a topic. Its partitions' writers add their numbers.

It is `kafka/TOPIC`, whatever the group, so that a new `group.id` simply goes on. Releases up to log
format 7 used `kafka/GROUP/TOPIC`. A topic that one of them began keeps that name, so one bookmark
still decides between all its processes, and no crash can come between two steps of a renaming.
"""

from collections.abc import Callable
from functools import cache

from graphtide.connectors.kafka.memo import digest_of, read_memo, require_mapping
from graphtide.connectors.kafka.topics import Topics
from graphtide.connectors.mapping import Mapping, has_edges, keeps_state
from graphtide.connectors.sources import list_sources
from graphtide.connectors.streams import (
    Destination,
    OffsetBookmark,
    SourceError,
    another_source,
    bookmark_of,
    shortened,
)
from graphtide.log.messages import MAX_SOURCE_LENGTH, checksum


def name_topic(topic: str, mapping: Mapping, topics: Topics, destination: Destination) -> str:
    """Raises `SourceError` unless it is clear which bookmarks apply, and they fit the topic."""
    partitions = range(topics.confirm(topic))

    @cache
    def bookmarks(name: str) -> list[OffsetBookmark]:
        """Empty if another group took over, which it marked in the count of an offset."""
        found = list(filter(None, (bookmark_of(destination, f"{name}/{n}") for n in partitions)))
        return [] if any(each.first[1] for each in found) else found

    name = _choose(topic, mapping, topics.origin(topic), destination, bookmarks)
    for each in bookmarks(name):  # or a process that is given no such partition would not see it
        if each.origin != checksum(topics.origin(topic)):
            raise another_source(topic)
        require_mapping(topic, digest_of(mapping.sources[topic], destination.schema), each)
    return name


def _choose(
    topic: str,
    mapping: Mapping,
    origin: bytes,
    destination: Destination,
    bookmarks: Callable[[str], list[OffsetBookmark]],
) -> str:
    entries = mapping.sources[topic]
    plain = shortened(f"kafka/{entries[0].alias or topic}", MAX_SOURCE_LENGTH)
    if entries[0].alias or bookmarks(plain):
        return plain
    own = f"kafka/{mapping.settings['group.id']}/{topic}"
    digest = digest_of(entries, destination.schema)
    others: dict[str, bool] = {}  # each with whether it is known to have this mapping
    for name in set(list_sources(destination)) - {plain, own, *mapping.beside}:
        if name.startswith("kafka/") and name.endswith(f"/{topic}"):
            theirs = [each for each in bookmarks(name) if each.origin == checksum(origin)]
            digests = {read_memo(each.memo).mapping for each in theirs} - {b""}
            if digest in digests or (not digests and any(each.has_begun for each in theirs)):
                others[name] = digest in digests
    ours = bookmarks(own)
    if keeps_state(entries) and any(not read_memo(each.memo).mapping for each in ours):
        raise SourceError(
            f"an earlier release has followed Debezium's edges from {topic}, and kept no state. "
            "Follow the topic into an empty cluster, with a new group.id"
        )
    if not ours and list(others.values()) == [True]:
        return min(others)
    if others and has_edges(entries):
        advice = "" if ours else "To go on from there, start once with that group.id. "
        raise SourceError(
            f"another group has read {topic} under an earlier release, as {min(others)}, and may "
            f"have applied the same edges. {advice}If it has other edges, put its name in `beside`"
        )
    return own if ours else plain

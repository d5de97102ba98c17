"""Proving from a stopped server's own files that its streams still hold all their records.

A server drops damaged records as it starts, and as a leader it would have its followers drop them
too. But each stream's Raft snapshot lists the records that it held, and the Raft log has every
change since. So a listed record that is in no sound block, and that no change has removed, is lost.

Later records are replayed from the Raft log. A stream that only ends early is not judged, since a
follower's may: the server fetches the rest before it stands for election.
"""

import math
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from graphtide.log.nats.client.key_listing import DELETION_KEY, Deletion, key_hash
from graphtide.log.nats.client.link import Message
from graphtide.log.nats.client.streams import EXPECTED_HEADER, REGISTRY
from graphtide.log.nats.server import files
from graphtide.log.nats.server.damage import sound_length
from graphtide.log.nats.server.quorum import META_GROUP
from graphtide.log.nats.server.stream_history import Purge, changes_in, purges_in, sequences_in

_FLAGS = 3 << 62  # in the sequence of a tombstone, or of an erased record
_DELETION = f"{REGISTRY.name}.{DELETION_KEY}"


class _GroupSettings(msgspec.Struct):
    metadata: dict[str, str] = {}


def stream_of(group: Path) -> str:
    """The name of the stream whose Raft group has that folder. Empty if it does not say."""
    try:
        settings = msgspec.json.decode(files.read(group / "meta.inf"), type=_GroupSettings)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return ""
    return settings.metadata.get("stream", "")


def short_groups(groups: Path, streams: Path) -> list[str]:
    """The Raft groups whose streams have lost records."""
    folders = (group for group in groups.glob("*/") if group.name != META_GROUP)
    return [group.name for group in folders if _is_short(group, streams)]


def _is_short(group: Path, streams: Path) -> bool:
    """Without a sound snapshot, the server replays all of the Raft log, or complains of it."""
    path, index = files.newest_snapshot(group)
    if not sound_length(path, snapshot := files.read(path)):
        return False
    if not (name := stream_of(group)):
        return True
    missing, subjects, reached = set(sequences_in(snapshot)), set[str](), 0
    for record in _sound_records(streams / name):
        reached = max(reached, record.sequence & ~_FLAGS)
        if record.sequence in missing:
            missing.remove(record.sequence)
            subjects.add(str(record.subject, errors="replace"))
    if not (gone := [sequence for sequence in missing if sequence <= reached]):
        return False
    entries = (each.body for each in _sound_records(group) if index < each.sequence < 1 << 62)
    if name == REGISTRY.name:
        changes = (change for entry in entries for change in changes_in(entry, _DELETION))
        return len(gone) > _count_removed_keys(changes, subjects)
    return max(gone) >= max((each.seq for entry in entries for each in purges_in(entry)), default=0)


def _count_removed_keys(changes: Iterable[Message | Purge], present: set[str]) -> float:
    """How many of the snapshot's keys the changes replace or delete, apart from those `present`.

    A record that is gone has no name. So `Registry` says which keys are new, and which it deletes.
    """
    was_there: dict[int, bool] = {}  # by the first change of each key
    announced: list[Purge] = []
    for change in changes:
        if isinstance(change, Message):
            was_there.setdefault(key_hash(change.subject), change.header(EXPECTED_HEADER) != "0")
            if change.subject == _DELETION and (deletion := Deletion.decode(change.body)):
                announced.append(Purge(deletion.revision + 1, deletion.subjects))
                was_there = dict.fromkeys(deletion.keys, True) | was_there
        elif not change.filter.endswith(">"):
            was_there.setdefault(key_hash(change.filter), True)
        elif change not in announced:  # by an earlier release, or just before the snapshot
            return math.inf
    return sum(was_there[key] for key in was_there.keys() - map(key_hash, present))


def _sound_records(folder: Path) -> Iterator[files.StoredRecord]:
    """Those that a server would keep of a stream or a Raft log."""
    for block in files.blocks(folder):
        data = files.read(block)
        yield from files.records_in(data[: sound_length(block, data)])

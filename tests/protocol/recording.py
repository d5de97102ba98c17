"""What each format consists of, as lines of text, to compare with the files in `recorded/`.

A line holds only what another process would see: encoded names, places in arrays, tags, types, keys
and sample bytes. So renaming a class changes none, and nor does renaming a field that keeps its
encoded name. *Stored* lines outlive their release, and must stay in every format that opens them.
*Sent* lines matter only between running processes.

`python -m tests.protocol.recording` records the formats that have no file yet.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec import inspect

from graphtide.cluster import config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.loading import messages as loading
from graphtide.cluster.local import commands as local
from graphtide.cluster.ray.placement import WorkerPool
from graphtide.connectors import ingest
from graphtide.connectors.postgres.memo import SlotMemo
from graphtide.connectors.publish.sinks import SinkMarker
from graphtide.connectors.streams import OffsetBookmark
from graphtide.graph.adjacency import entries
from graphtide.graph.snapshot.pieces import Summary
from graphtide.graph.vertex_cut import SplitList
from graphtide.graph.widths import Widths
from graphtide.log import cuts, graph_outline, health, messages, registry
from graphtide.log.nats.client import key_listing, streams
from graphtide.log.nats.server.pings import Echo, Ping
from graphtide.log.nats.server.presence import Inquiry
from graphtide.log.nats.server.quorum import Presence
from graphtide.log.sequencer import checkpoints, state, timekeeping
from graphtide.metadata import (
    description,
    garbage,
    loaded_files,
    membership,
    relays,
    skipped,
    split_list,
    stores,
    topology,
    worker_faults,
)
from graphtide.metadata.worker_status import WorkerStatus
from graphtide.metadata.worker_totals import WindowTrace
from graphtide.node.exchange import link
from graphtide.node.relay.status import RelayStatus
from graphtide.node.store.status import StoreStatus
from graphtide.node.worker import audits, dumps, read_index
from graphtide.node.worker.assignments import rules, search
from graphtide.node.worker.stragglers import diagnosis
from graphtide.protocol import formats, reads, tokens, updates
from graphtide.protocol.access import ACCESS_FILE, Access
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.schema import EdgeType, KeepRule, Schema, VertexType
from graphtide.snapshots import catalogue, codec, copies, holds, manifest, ownership
from graphtide.snapshots.migration import FlatImage, decode_flat
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import Blob
from tests.graph.images import encode_flat

RECORDED = Path(__file__).with_name("recorded")
STORED, SENT = "stored", "sent"
REQUIRED = "required"

_IDS = np.array([0, 1, 77, 2**62])
_TYPED = Schema(
    2, 1e4, 1, (VertexType("a", 1, 1), VertexType("b", 2, 1)), (EdgeType("a", "to", "b", 1),)
)
_TOKEN = "a token that is no secret"


class Format(NamedTuple):
    """All that one number covers. Each part is a type for msgspec, or else a sample value."""

    name: str
    number: int
    oldest: int  # that it opens
    stored: dict[str, Any]
    sent: dict[str, Any]

    def file(self, number: int) -> Path:
        return RECORDED / f"{self.name}-{number}.txt"

    def lines(self) -> list[str]:
        parts = {f"{STORED} {label}": part for label, part in self.stored.items()}
        parts |= {f"{SENT} {label}": part for label, part in self.sent.items()}
        return sorted(line for path, part in parts.items() for line in describe(path, part))


def describe(path: str, part: Any) -> Iterator[str]:
    """A line for each value of a list of samples, or for each place in a type."""
    if isinstance(part, list):
        return (f"{path}: {each.hex() if isinstance(each, bytes) else each}" for each in part)
    return (f"{where}: {what}" for where, what, _ in walk(path, inspect.type_info(part)))


def walk(path: str, kind: inspect.Type) -> Iterator[tuple[str, str, type | None]]:
    """Each place in a type, a fact about it, and the class that it is decoded into, if any."""
    match kind:
        case inspect.UnionType():
            for member in kind.types:
                yield from walk(path, member)
        case inspect.StructType() | inspect.NamedTupleType() | inspect.DataclassType():
            yield from _walk_fields(path, kind)
        case inspect.EnumType():
            yield from ((path, repr(member.value), None) for member in kind.cls)
        case inspect.LiteralType():
            yield from ((path, repr(value), None) for value in kind.values)
        case inspect.CollectionType():
            yield from walk(f"{path}[]", kind.item_type)
        case inspect.TupleType():
            for place, item in enumerate(kind.item_types):
                yield from walk(f"{path}[{place}]", item)
        case inspect.DictType():
            yield from walk(f"{path}[key]", kind.key_type)
            yield from walk(f"{path}[value]", kind.value_type)
        case _:
            yield path, type(kind).__name__.removesuffix("Type").lower(), None


def _walk_fields(path: str, kind: Any) -> Iterator[tuple[str, str, type | None]]:
    is_array = isinstance(kind, inspect.NamedTupleType) or getattr(kind, "array_like", False)
    if getattr(kind, "tag", None) is not None:
        path += f"<{kind.tag_field}={kind.tag}>"
    yield path, "array" if is_array else "object", kind.cls
    for place, field in enumerate(kind.fields):
        inner = f"{path}.{place if is_array else field.encode_name}"
        if field.required:
            yield inner, REQUIRED, None
        yield from walk(inner, field.type)


# Fields of JSON objects that older formats stored, and that nothing needs now. Decoding skips them.
UNREAD = {"stored description.founded_s: float", "stored description.founding.followed[]: str"}


def incompatibilities(old: list[str], new: list[str]) -> list[str]:
    """Why what was stored by the `old` lines might be misread or refused by the `new`."""
    old, new = ([line for line in lines if line.startswith(STORED)] for lines in (old, new))
    places = {line.partition(": ")[0] for line in old}
    old = [line for line in old if line not in UNREAD]
    lost = [line for line in old if line not in new and not line.endswith(REQUIRED)]
    demanded = [
        line
        for line in new
        if line.endswith(REQUIRED) and line not in old and line.rpartition(".")[0] in places
    ]
    return lost + demanded


def _log() -> Format:
    stored = {
        "cut": messages.OrderRecord,
        "sequencer-state": state.SequencerState,
        "checkpoint": checkpoints.Checkpoint,
        "deletion": key_listing.Deletion,
        "log-start": cuts.LogStart,
        "description": description.Description,
        "identities": description.Identities,
        "member": membership.Member,
        "topology": topology.Topology,
        "manifest": manifest.Manifest,
        "uploads": ownership.Uploads,
        "store": stores.Store,
        "skipped": skipped.Skipped,
        "loaded file": loaded_files.Beginning,
        "applicant": rules.Applicant,
        "plan": rules.Plan,
        "bookmark": ingest.Bookmark,
        "offset bookmark": OffsetBookmark,
        "slot memo": SlotMemo,
        "sink marker": SinkMarker,
        "stream": [stream.name for stream in streams.STREAMS],
        "key": _registry_keys(),
        "sample": _stored_samples(),
    }
    sent = {
        "request": messages.Request,
        "answer": messages.SequencerAnswer,
        "health": health.HealthReport,
        "clock reading": timekeeping.Reading,
        "proxy refusal": streams.ProxyRefusal,
        "worker-status": WorkerStatus,
        "window-trace": WindowTrace,
        "relay-status": RelayStatus,
        "store-status": StoreStatus,
        "growth": health.Growth,
        "outline": graph_outline.PartitionOutline,
        "holdings": copies.Holdings,
        "hold": holds.Hold,
        "digest": audits._Announcement,
        "vitals": diagnosis.Vitals,
        "straggler": worker_faults.Fault,
        "dump-request": dumps.Begin | dumps.Fetch | dumps.Release,
        "dump-answer": dumps.Piece,
        "load-report": loading.Bulletin,
        "load-orders": loading.Orders,
    }
    return Format("log", formats.LOG_FORMAT, formats.OLDEST_LOG_FORMAT, stored, sent)


def _registry_keys() -> list[str]:
    return [
        *(description.DESCRIPTION_KEY, membership._MEMBERS_PREFIX, registry._DELETED_KEY),
        *(registry.BARRIER_KEY, cuts.CUT_KEY, cuts.LOG_START_KEY, checkpoints.CHECKPOINT_KEY),
        *(
            topology.TOPOLOGY_KEY,
            topology.MODELS_PREFIX,
            split_list.SPLIT_KEY,
            relays.RELAYS_PREFIX,
        ),
        *(catalogue.manifest_key(1, 2), stores._PREFIX, stores.RETIRED_KEY),
        *(search._RESERVATIONS_PREFIX, search._TAKEOVERS_PREFIX),
        *sorted(garbage._OF_REPLICAS),
        key_listing.DELETION_KEY,
        skipped.SKIPPED_KEY,
        loaded_files._key(1, 2),
        ownership.uploads_key(1, 2),
    ]


def _stored_samples() -> list[object]:
    features = np.arange(8, dtype=np.float32).reshape(4, 2)
    batch = updates.Updates(np.arange(4), _IDS, _IDS[::-1], np.arange(4), features)
    typed = updates.Updates([0, 2], [1, 2], [3, 0], None, features[:2], [0.5, 0], "b")
    timed = updates.Updates([0, 1, 4], _IDS[:3], _IDS[1:], time=["2026-01-31", None, None])
    keyed = Partitioner.seeded(1)
    return [
        updates.encode(updates.check(timed, Schema(2, keep=(KeepRule(latest=1),)))),
        updates.encode(updates.check(batch, updates.Schema(2))),
        updates.encode(updates.check(typed, _TYPED)),
        messages.checksum(b"sample"),
        topology.model_name(b"sample"),
        ingest.writer_name("sample"),
        state.SESSION_PREFIX,
        Blob(1, 2, 3, 4, 5).name,
        _packed_list().tobytes(),
        UNKEYED.owners(_IDS, 1000).tolist(),
        keyed.owners(_IDS, 1000).tolist(),
        keyed.fingerprint,
    ]


def _packed_list() -> np.ndarray:
    return SplitList(_IDS, _IDS[:1], 3, True).pack()


def _peers() -> Format:
    """The rounds are arrays that kernels pack, and are not recorded."""
    sent = {
        "presence": Presence | Ping | Echo | Inquiry,
        "read-index": read_index._Question | read_index._ReadIndex,
        "store-request": wire.Opening,
        "store-answer": wire.StoreReply,
        "store-part": wire.PartHeader,
        "header": [wire._HEADER.format, link.HEADER.format],
    }
    return Format("peer", formats.PEER_FORMAT, formats.PEER_FORMAT, {}, sent)


def _folder() -> Format:
    folder = ClusterFolder(Path("/"))
    files = folder.config_file, folder.origin_file, folder.pool_file, folder.stop_mark, folder.lock
    stored = {
        "config": config.ClusterConfig,
        "origin": local.Origin,
        "ray-workers": WorkerPool,
        "access": Access,
        "path": [*files, ACCESS_FILE, folder.data("node"), folder.run("node").claim],
        "token": [tokens.narrow(_TOKEN, role) for role in tokens.Role],
    }
    sent = {"nodes' formats": [f"log {formats.LOG_FORMAT}", f"peer {formats.PEER_FORMAT}"]}
    return Format("folder", formats.FOLDER_FORMAT, formats.OLDEST_FOLDER_FORMAT, stored, sent)


def _snapshots() -> Format:
    features = np.array([[0.5, -2.0]], np.float32)
    image = FlatImage(
        9, _IDS[2:3], features, np.array([2]), _IDS[:3], np.array([5, 6]), _packed_list()
    )
    typed = image._replace(features=features.T, attributes=features.T, type_widths=(2, 7))
    content, of_typed = (  # as they are understood now
        bytes(encode_flat(decode_flat(memoryview(encode_flat(each))))) for each in (image, typed)
    )
    summary = Summary(9, 4, typed.widths, 3, _IDS[1:3])
    timed = summary._replace(widths=Widths(2, has_times=True), clock=77)
    stored = {
        "sample": [content[:6] + content[8:]],  # all but the format's number
        "typed-sample": [of_typed[8:]],
        # Other pieces take kernels to make. `tests/graph/snapshot/test_snapshots.py` has a sample.
        "summary": [b"GTsnap\6\0" + summary.piece()[8:]],  # numbered as when it was first recorded
        "timed-summary": [bytes(timed.piece()[8:])],
        "entry": [f"{entries.TAG_BITS} bits of tag, {entries.COPY_BITS} of copies"],
    }
    return Format("snapshot", codec.SNAPSHOT_FORMAT, codec.OLDEST_SNAPSHOT_FORMAT, stored, {})


def _reads() -> Format:
    sent = {
        "sample": [
            reads.encode_greeting(_TOKEN, 1, 2),
            reads.encode_read(_IDS, 3, True, 5.0),
            reads.encode_watch(4),
            reads.encode_refusal("a reason"),
        ],
        "answer": [reads.ANSWER.format, reads.relayed_row(2).descr],
        "answer-kind": reads.Answer,
    }
    number = int(reads.FORMAT[3:])
    return Format("reads", number, number, {}, sent)


def all_formats() -> list[Format]:
    return [_log(), _peers(), _folder(), _snapshots(), _reads()]


if __name__ == "__main__":
    for each in all_formats():
        if not (file := each.file(each.number)).exists():
            file.write_text("".join(f"{line}\n" for line in each.lines()))
            print("recorded", file)

"""The wire format of *questions*: reads with `assuming`, stored edges and features, and the feed.

They have connections of their own to the port of reads, so no ordinary read waits behind one. The
greeting is that of reads, with `ASKS` added to the replica. A question is a `HEADER` and a body.
Its reply is a frame of reads, under the question's ticket, and replies come in any order.

A server keeps a question waiting for up to `HOLD_S`, and then says `LATER`. It sends a status now
and then while any is open. A question that needs the admin token has the proof in its body, so
that it is the worker that checks it, and a relay needs no rights.
"""

import hashlib
import struct
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.columns import refuse_rows
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import (
    MOST_WORDS,
    NO_WORDS,
    NamedIds,
    keys_in,
    row_words,
    word_counts,
)
from graphtide.protocol.tokens import Role, narrow, password
from graphtide.protocol.updates import MAX_BATCH_BYTES, Batch, Op

MAX_ASSUMED = 1000  # updates
MAX_FEATURED_ARCS = 10_000  # of a vertex whose features are assumed
MAX_QUESTION_IDS = 1024
MAX_QUESTION_BYTES = MAX_BATCH_BYTES + 8 * (2 + MOST_WORDS) * MAX_QUESTION_IDS
MAX_REPLY_BYTES = 32 << 20
HOLD_S = 0.5
ASKS = 1 << 31
PROOF_BYTES = 32
SHARDED = (
    "`assuming` needs whole copies, and this cluster's replicas have several workers each: "
    "`graphtide resize --workers 1` changes that"
)

# The body's bytes, the ticket, as `QueryRequest`, and the body's bytes again. A server that
# believed a damaged length would wait for the rest, and send statuses that keep its client waiting.
HEADER = struct.Struct("<IqBIqIqI")
_REPLY = struct.Struct("<BB6xqq")  # as `QueryReply`
_COUNT = struct.Struct("<II")  # of ids, and of the words that follow each
_EDGE_LIST = struct.Struct("<qqII")  # two fields, and how many ends and words follow
_ASSUMABLE = bytes([Op.ADD_EDGE, Op.SET_FEATURES])


class Topic(IntEnum):
    """What a question is about. Its body is some ids, and then what is said here."""

    ASSUMING = 0  # a batch. The reply has float32 [ids, width]
    EDGES = 1  # the limit, and the proof. The reply is an `EdgeList`
    FEATURES = 2  # the proof. The reply has float32 [ids, their type's width]
    PAGE = 3  # no ids, but a `PageRequest`, and the proof. The reply is a `FeedPage`


class QueryOutcome(IntEnum):
    """With any but the first, a reply's body is the reason."""

    DONE = 0
    LATER = 1  # ask again, or ask another
    INVALID = 2
    UNAUTHORIZED = 3
    TOO_COSTLY = 4


class QueryRequest(NamedTuple):
    """For a worker of one partition."""

    topic: int
    partition: int
    at_least: int
    body: bytes
    range: int = 0  # of one of its ids, which says what replica to ask first
    origin: int = 0  # by this a gateway or a relay tells apart those whom it asks for
    caller: int = 0  # not sent. By this a server tells its connections apart

    @property
    def lane(self) -> tuple[int, int, int]:
        """Lanes take turns, and so do the origins within one."""
        return self.caller, self.topic, len(self.body).bit_length() // 3

    def encode(self, ticket: int) -> bytes:
        size = len(self.body)
        return HEADER.pack(size, ticket, *self[:3], self.range, self.origin, size) + self.body


class QueryReply(NamedTuple):
    """`mark` is `STALE`, `UNPROVEN` or 0, and `clock` is the log's at the position."""

    outcome: int
    mark: int = 0
    position: int = 0
    clock: int = 0
    body: bytes = b""

    def encode(self) -> bytes:
        return _REPLY.pack(*self[:-1]) + self.body

    @staticmethod
    def decode(frame: bytes | memoryview) -> "QueryReply":
        """Its body is a copy, which arrays may be written to."""
        return QueryReply._make([*_REPLY.unpack_from(frame), bytearray(frame[_REPLY.size :])])

    @staticmethod
    def failure(outcome: QueryOutcome, reason: object) -> "QueryReply":
        return QueryReply(outcome, body=str(reason).encode())


class EdgeList(NamedTuple):
    """What one worker keeps of a vertex's edges."""

    total: int  # of their copies
    split_edition: int  # 0 unless others keep some too. All parts must be of one edition
    newest: NDArray[Any]  # of `edge_row`, as `newest_copies` leaves them
    ends: NamedIds = NamedIds(NO_WORDS)  # all that those have, in order, if any type has text

    def encode(self) -> bytes:
        header = _EDGE_LIST.pack(self.total, self.split_edition, *map(len, self.ends))
        return b"".join([header, *(each.tobytes() for each in (*self.ends, self.newest))])

    @staticmethod
    def decode(body: bytes, attribute_width: int) -> "EdgeList":
        total, split_edition, ends, words = _EDGE_LIST.unpack_from(body)
        named = np.frombuffer(body, np.int64, ends + words, _EDGE_LIST.size)
        rows = np.frombuffer(body, edge_row(attribute_width), offset=_EDGE_LIST.size + named.nbytes)
        return EdgeList(total, split_edition, rows, NamedIds(named[:ends], named[ends:]))


def edge_row(attribute_width: int) -> np.dtype[np.void]:
    """Some equal copies of an edge."""
    ends = [("src", "<i8"), ("dst", "<i8"), ("time", "<i8"), ("copies", "<i4"), ("kind", "u1")]
    return np.dtype([*ends, ("attributes", "<f4", (attribute_width,))])


def most_edges(schema: Schema) -> int:
    """That one call returns."""
    of_name = 8 * (2 + MOST_WORDS) * bool(schema.text_types)
    return MAX_REPLY_BYTES // (edge_row(schema.attribute_width).itemsize + of_name)


def newest_copies(rows: NDArray[Any], limit: int) -> NDArray[Any]:
    """The rows of up to so many copies, the newest first."""
    keys = (*rows["attributes"].T, *(rows[name] for name in ("kind", "dst", "src", "time")))
    rows = rows[np.lexsort(keys)[::-1]]
    rows["copies"] = np.diff(np.minimum(rows["copies"].cumsum(), limit), prepend=0)
    return rows.compress(rows["copies"] > 0)


def admin_proof(token: str) -> bytes:
    """Raises `Unauthorized` for a weaker token."""
    return hashlib.sha256(f"questions {password(narrow(token, Role.ADMIN))}".encode()).digest()


def encode_body(ids: Int64s, rest: bytes) -> bytes:
    return _COUNT.pack(len(ids), row_words(ids)) + ids.tobytes() + rest


def decode_body(body: bytes, schema: Schema) -> tuple[Int64s, bytes]:
    """The ids, which are of one type, and the rest. Raises `InvalidInput`."""
    count, words = _COUNT.unpack(body[: _COUNT.size].ljust(_COUNT.size))
    if not 0 < count <= min(MAX_QUESTION_IDS, (len(body) // 8 - 1) // (1 + words)):
        raise InvalidInput(f"a question has 1 to {MAX_QUESTION_IDS} ids")
    ids = np.frombuffer(body, np.int64, count * (1 + words), _COUNT.size)
    ids = ids.reshape(count, -1) if words else ids
    least, most = (extreme(keys_in(ids).tolist()) >> TYPE_SHIFT for extreme in (min, max))
    if least < 0 or (schema.is_typed and not least == most < len(schema.vertex_types)):
        raise InvalidInput("an id is negative, or the ids are not of one known type")
    if words or schema.text_types:
        counts = word_counts(keys_in(ids), schema)
        is_text = (least if schema.is_typed else most) in schema.text_types
        if is_text != bool(words) or not is_text <= counts.min() <= counts.max() <= words:
            raise InvalidInput("the ids are not text, or not integers, as those of their type are")
    return ids, body[_COUNT.size + ids.nbytes :]


def require_assumable(batch: Batch) -> None:
    """Raises `InvalidInput`."""
    if len(batch.op) > MAX_ASSUMED:
        raise InvalidInput(f"`assuming` takes up to {MAX_ASSUMED:,} rows, not {len(batch.op):,}")
    if batch.op.tobytes().translate(None, _ASSUMABLE):
        is_other = ~np.isin(batch.op, list(_ASSUMABLE))
        refuse_rows(is_other, "`assuming` can only add edges or set features")

"""What is said to the sequencer, what it answers, and the cuts that it appends. No I/O.

The log has a clock of its own: milliseconds that some sequencer has been active, carried by the
cuts as `clock_ms`. Sessions and commits expire by it, so no two machines' clocks are compared.
Edges expire by another, `time_ms`, which users see: see `graphtide.log.sequencer.timekeeping`.
"""

import secrets
from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated, NamedTuple

import msgspec
import xxhash

from graphtide.protocol.formats import LOG_FORMAT, with_log_format, without_log_format
from graphtide.protocol.schema import MAX_TIME, MIN_TIME, NO_TIME
from graphtide.protocol.table_names import NAME_LENGTH

# These name the format, so a client that stays connected through an upgrade is no longer heard.
WRITERS_SUBJECT = f"sequencer.{LOG_FORMAT}.writers"
READERS_SUBJECT = f"sequencer.{LOG_FORMAT}.readers"
NODES_SUBJECT = f"sequencer.{LOG_FORMAT}.nodes"  # apart, so that a writer can be denied it
HEARTBEAT_S = 0.1  # an active sequencer cuts at least this often
RECENT_STEP_S = 0.1  # between the moments in the answer to a `RecentPositionsQuery`
MAX_BATCHES_PER_RECORD = 256
MAX_INLINE_BYTES = 4 << 10
MAX_WRITER_LENGTH = 200
MAX_SOURCE_LENGTH = MAX_WRITER_LENGTH - 10  # leaves room for a prefix, or a partition's number
MAX_BOOKMARK_BYTES = 278
MAX_SOURCES = 1000  # of edges. Their names fit in one request, and in one answer.
MAX_PARTITIONS = 50_000  # of one source
MAX_STAMPED_NODES = 3
MAX_SEQUENCE = 2**63 - 1
ANY_ROOM = 2**62  # additions, while no worker has said how many it can take

Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_SEQUENCE)]
WriterName = Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_WRITER_LENGTH)]
SourceName = Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_SOURCE_LENGTH)]
BookmarkBytes = Annotated[bytes, msgspec.Meta(max_length=MAX_BOOKMARK_BYTES)]


def checksum(data: bytes) -> int:
    """63 bits that identify a record."""
    return xxhash.xxh3_64_intdigest(data) >> 1


class Identity(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The pair that a write is applied once under."""

    writer: WriterName
    sequence: Count


class Location(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where a record batch is stored, and how to know it."""

    shard: Count
    offset: Count
    checksum: Count
    size_bytes: Count


class EdgePrice(msgspec.Struct, frozen=True, array_like=True):
    """In additions, each of which may bring two new vertices. Edges that share ids bring fewer."""

    of_edge: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0
    of_id: Annotated[float, msgspec.Meta(ge=0, le=MAX_SEQUENCE)] = 0.0  # once in each batch

    @staticmethod
    def highest(prices: Sequence["EdgePrice"]) -> "EdgePrice":
        return EdgePrice(max(each.of_edge for each in prices), max(each.of_id for each in prices))


class Room(msgspec.Struct, frozen=True, array_like=True):
    """How many additions a worker can take after `position`: updates that add edges or features."""

    position: Count
    additions: Count
    reason: str  # the limit that it is nearest to, in words
    price: EdgePrice = EdgePrice()


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """The position at which a worker answers reads, and so do those that it speaks for."""

    replica: Count
    partition: Count
    position: Count
    workers: Count = 1  # itself included
    room: Room | None = None  # None until all of them have caught up


def least_room(reports: Sequence[Progress]) -> Room | None:
    """What all these workers have room for, if each has said."""
    rooms = [each.room for each in reports if each.room]
    if not rooms or len(rooms) < len(reports):
        return None
    least = min(rooms, key=lambda room: room.additions)
    price = EdgePrice.highest([room.price for room in rooms])
    return Room(min(room.position for room in rooms), least.additions, least.reason, price)


class Claim(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One batch of a record batch, and whose it is."""

    slot: Count
    identity: Identity
    # The log's clock was at least this when the call began. None if no other call has its identity.
    began_ms: Count | None = None
    is_bookmarked: bool = False  # only such a batch may use a name that has a bookmark
    tables: Annotated[str, msgspec.Meta(max_length=NAME_LENGTH)] = ""  # whose rows it has, if any


class Commit(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """Give positions to these batches of a stored record batch."""

    location: Location
    claims: Annotated[list[Claim], msgspec.Meta(min_length=1, max_length=MAX_BATCHES_PER_RECORD)]
    seen_ms: Count  # the log's clock, as the writer last heard it: shows how old this message is
    is_streamed: bool = False  # its writer is in no hurry, and has more to send


class InlineCommit(msgspec.Struct, frozen=True, array_like=True, tag=25):
    """Store this small batch together with other writers', and give it a position."""

    batch: Annotated[bytes, msgspec.Meta(max_length=MAX_INLINE_BYTES)]
    claim: Claim
    seen_ms: Count


class Withdraw(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """For each write that has not been applied, see to it that no call begun so far will."""

    identities: Annotated[
        list[Identity], msgspec.Meta(min_length=1, max_length=MAX_BATCHES_PER_RECORD)
    ]


class AdmissionQuery(msgspec.Struct, frozen=True, array_like=True, tag=2):
    """Are writes being accepted?"""


class Probe(msgspec.Struct, frozen=True, array_like=True, tag=3):
    """What is the newest position?"""

    progress: Progress | None


class RecentPositionsQuery(msgspec.Struct, frozen=True, array_like=True, tag=7):
    """Which position is the newest, which was one step ago, and so on for 2 s? One outcome each."""

    is_awaited: bool = True  # by a read. Otherwise it brings no cut forward


class Mark(msgspec.Struct, frozen=True, array_like=True, tag=4):
    """Audit one of `stripes` slices of the vertices."""

    stripe: Count
    stripes: Annotated[int, msgspec.Meta(ge=1, le=1 << 16)]

    def __post_init__(self) -> None:
        if self.stripe >= self.stripes:
            raise ValueError(f"there is no stripe {self.stripe} of {self.stripes}")


class Forget(msgspec.Struct, frozen=True, array_like=True, tag=5):
    """Drop what is remembered of a named writer."""

    writer: WriterName
    erase: bool  # leave no tombstone
    keeps_place: bool = False  # for a source's record: forget only that it is being followed


class MoveBookmark(msgspec.Struct, frozen=True, array_like=True, tag=6):
    """Set a named writer's bookmark to `new` if it is `old`. It is empty at first."""

    writer: WriterName
    old: BookmarkBytes
    new: BookmarkBytes
    is_import: bool = False  # from the registry; other moves wait until that is done
    # With this it moves only if that sequence has not been applied, and then it never will be.
    abandons: Count | None = None


class AddSources(msgspec.Struct, frozen=True, array_like=True, tag=20):
    """Record these sources, unless one is a new source of edges and there are others than `known`.

    Either way, the answer lists the sources of edges that there were.
    """

    sources: Annotated[dict[SourceName, bool], msgspec.Meta(max_length=MAX_SOURCES)]  # has edges
    known: list[WriterName]


class Inherit(msgspec.Struct, frozen=True, array_like=True, tag=21):
    """Take over some of the writers of a backup, and drop those that an earlier load has left."""

    load: Count  # the number of the layout that the graph is being loaded into
    writers: bytes  # an encoded sequencer state


class Advance(msgspec.Struct, frozen=True, array_like=True, tag=22):
    """Move a manual clock to this time, unless it is later. Either way this takes a position."""

    time_ms: Annotated[int, msgspec.Meta(ge=MIN_TIME, le=MAX_TIME)]


class FenceTables(msgspec.Struct, frozen=True, array_like=True, tag=23):
    """Accept no more rows of embedding tables until this layout has taken over, or is withdrawn."""

    layout: Count


class AcceptClock(msgspec.Struct, frozen=True, array_like=True, tag=24):
    """Follow the leap that holds a real clock at this time. Either way this takes a position."""

    held_ms: int  # so that a late copy of the request accepts no later leap


class NodeTime(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One log node's clocks. The monotonic one counts from the `boot`."""

    boot: WriterName
    monotonic_ms: int
    wall_ms: int


Stamp = dict[str, NodeTime]  # by node. See `graphtide.log.sequencer.source_lag`.
_Partition = Annotated[int, msgspec.Meta(ge=0, le=MAX_PARTITIONS)]


class SourceReport(msgspec.Struct, frozen=True, array_like=True, tag=40):
    """A connector follows this source. The log has all that some partitions had at the stamp."""

    source: SourceName
    stamp: Annotated[dict[WriterName, NodeTime], msgspec.Meta(max_length=MAX_STAMPED_NODES)] = {}
    partitions: _Partition = 0  # that it had then
    reached: Annotated[list[_Partition], msgspec.Meta(max_length=MAX_PARTITIONS)] = []


class SourceLag(msgspec.Struct, frozen=True):
    lag_s: float  # the log has all that the source had so long ago
    is_stopped: bool  # no connector reports on it


Request = (
    Commit | Withdraw | AdmissionQuery | Probe | RecentPositionsQuery | Mark | Forget | MoveBookmark
    | AddSources | Inherit | Advance | FenceTables | AcceptClock | InlineCommit | SourceReport
)  # fmt: skip


class Verdict(IntEnum):
    """What became of a request."""

    DONE = 0
    WAIT = 1  # the workers lag or have no room for it, or the log is full
    AGAIN = 2  # the commit is too old to be sure that its writer still wants it
    MISSING = 3  # the sequencer does not know that the batch is stored, intact and unused
    FORGOTTEN = 4  # the identity is too old to tell whether it was applied
    WITHDRAWN = 5  # of a claim: perhaps since its call began, which is then refused too
    NO_ROOM = 6  # for another writer's name, or for the tombstone of one
    TAKEN = 7  # a name is used either with a bookmark or without, and this is the other way
    PACED = 8  # its record batch has a place in the queue for the workers' time
    GIANT = 9  # it reaches so many arcs that it must wait for its turn among such batches
    AHEAD = 10  # it adds an edge whose time is too far beyond a real clock
    OTHER_TABLES = 11  # it has rows of other embedding tables than those that serve
    SWITCHING = 12  # it has rows of tables, and must wait until a rollout has switched those
    ANNOUNCED = 13  # it is an `AnnouncedBatch`: it has no position yet, but is sure to get one


class Outcome(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What became of a request, or of one claim of a commit."""

    verdict: Verdict
    position: int = 0  # of the write or the mark; for an enquiry or a probe, the newest
    bookmark: bytes = b""  # after a request to move it
    pause_ms: int = 0  # after which a claim that waits for its turn is to be made again
    tables: str = ""  # those that serve, if it named others


class SequencerUsage(msgspec.Struct, frozen=True):
    """How much a sequencer holds of each thing that has a limit."""

    names: int = 0
    sessions: int = 0
    runs: int = 0
    tombstones: int = 0
    withdrawals: int = 0
    queued_requests: int = 0  # when the cut was begun


class SequencerAnswer(msgspec.Struct, frozen=True, array_like=True):
    """Sent only after a cut that was made after the request arrived is on two disks."""

    outcomes: list[
        Outcome
    ]  # one for each claim, withdrawn write or step of a recap, or else just one
    clock_ms: int
    sequencer: str
    # for how long a stream of writes should fill a record batch; 0 if the log is quiet
    hold_s: float
    usage: SequencerUsage | None = None  # for an enquiry
    room: int = ANY_ROOM  # a write with more additions than this has to wait
    reason: str = ""  # why writes have to wait, or else what limits the room
    crash_looping: tuple[str, ...] = ()  # nodes
    writers: int = 0  # that have lately tried to commit, and so share the log
    is_full: bool = False  # the log has no room, even for record batches that are never committed
    relapsing: tuple[str, ...] = ()  # nodes whose workers keep dying, though they catch up
    sources: tuple[str, ...] = ()  # for `AddSources`
    share_bytes: int = ANY_ROOM  # how much a client may have stored and not yet committed
    time_ms: int = NO_TIME  # as in the cut
    latest_time_ms: int = NO_TIME  # that an edge may be added with, from now on, if that is known
    clock_errors_ms: dict[str, int] = {}  # by how much each log node with a wrong clock is ahead
    spare_bytes: int = 0  # a record batch of up to this size need not wait, though others must
    clock_leap_ms: int = 0  # how far the only machine's clock is ahead, if that holds the log's
    batch_bytes: int = ANY_ROOM  # a larger batch is more work than leaves the rows fresh
    source_lag_s: float = 0.0  # the greatest, for an enquiry or a recap
    source_lags: dict[str, SourceLag] = {}  # for an enquiry
    stamp: Stamp = {}  # for a `SourceReport`


class SequenceRun(msgspec.Struct, array_like=True, gc=False):
    """Consecutive sequences of one writer, at consecutive positions."""

    writer: str
    sequence: int  # the first
    count: int


class BatchPlacement(msgspec.Struct, frozen=True, array_like=True):
    """Batches of one record batch, at consecutive positions."""

    location: Location
    slots: list[int]


class AnnouncedBatch(msgspec.Struct, frozen=True, array_like=True):
    """A giant batch that has been accepted for good. Whoever leads will give it a position."""

    identity: Identity
    location: Location
    slot: int
    early_rows: bytes  # a bit for each of its updates of op 2 or 3: whether that may go early
    additions: int
    has_tables: bool  # whether it has rows of embedding tables
    tables: str = ""  # as in `Claim`


class EarlyRound(msgspec.Struct, frozen=True, array_like=True):
    """Some replicas apply the first announced batches' early rows, as one batch at `start`.

    They are then *ahead* of the log, until those batches have all been applied at their positions.
    """

    replicas: frozenset[int]
    batches: int  # how many
    start: int  # a tick's position. If further replicas join, it moves on to another
    end: int = 0  # the last of those batches' positions, in the cut that gives them


class OrderRecord(msgspec.Struct, frozen=True, array_like=True):
    """One record of the order stream. A mark or tick, then each batch, takes the next position."""

    index: int  # its sequence in the stream, so that a stray copy is not taken for a cut
    sequencer: str
    clock_ms: int  # higher than in the cut before
    start: int  # the newest position before this cut
    end: int  # and after it
    mark: Mark | None
    runs: list[SequenceRun]  # whose the batches are, in order
    placements: list[BatchPlacement]  # where they are, in order
    withdrawn: list[Identity]
    trim_offsets: list[int]  # for each shard: neither this cut nor a later one names a lower offset
    stored_bytes: int  # in the shards since the log began, committed or not
    backlog_bytes: int  # up to `end`, that no replica is known to have applied
    term_id: bytes = b""  # random, and new at each takeover, so no two terms make equal cuts
    forgotten: list[Forget] = []  # after the runs
    sessions_from_ms: int = 0  # after the runs, sessions last used before this expire early
    room: int = ANY_ROOM  # for additions after `end`
    bookmarks: dict[str, bytes] = {}  # by writer; before any is forgotten
    has_size_limits: bool = False  # before format 5, larger batches were acknowledged and applied
    previous_ms: int = 0  # the `clock_ms` of the cut before, which tells it from any other
    abandoned: dict[str, int] = {}  # by writer in `bookmarks`: no more sequences up to this apply
    inherited: Inherit | None = None  # before all else
    time_ms: int = NO_TIME  # at each of its positions, or at `start` if it has none
    has_tick: bool = False  # a position that only moves the clock. With a mark, it is the mark's
    fence: int = 0  # the highest layout of any `FenceTables` so far
    oldest_tables: int = 0  # no longer used
    pace_bytes_per_s: int = 0  # that the workers can apply, or 0 if that is not known
    backlog_additions: int = ANY_ROOM  # there are at most so many in `backlog_bytes`
    caught_up_epochs: dict[int, int] = {}  # by replica. Only restarts since make a crash loop
    accepted_lead_ms: int = 0  # what is left of a leap back that the operator has accepted
    acceptances: int = 0  # of leaps, so far
    is_overloaded: bool = False  # so the pace holds even while no replica has all its workers
    edge_price: EdgePrice = EdgePrice()  # that goes with `room`
    announced: list[AnnouncedBatch] = []  # all that have no position after this cut, oldest first
    early_round: EarlyRound | None = None  # in every cut from its start to its end
    source_reports: list[SourceReport] = []  # before the bookmarks
    tables: dict[str, list[int]] = {}  # the positions of the batches that have rows of each

    @property
    def first_batch(self) -> int:
        """The position of the first batch, if there is one."""
        return self.start + 1 + (self.mark is not None or self.has_tick)


class ReplyTo(NamedTuple):
    """Where the answer to a request goes, and what binds it to that request."""

    subject: str
    nonce: bytes
    parts: tuple["ReplyTo", ...] = ()  # instead, one for each claim of a commit that was packed


_CHECKSUM_BYTES = _NONCE_BYTES = 8
_cut_decoder = msgspec.msgpack.Decoder(OrderRecord)
_request_decoder = msgspec.msgpack.Decoder(Request)
_answer_decoder = msgspec.msgpack.Decoder(SequencerAnswer)


def _with_checksum(body: bytes) -> bytes:
    return checksum(body).to_bytes(_CHECKSUM_BYTES, "little") + body


def _checked(message: bytes) -> bytes:
    """The inverse of `_with_checksum`. Empty if the message is damaged."""
    body = message[_CHECKSUM_BYTES:]
    return body if checksum(body) == int.from_bytes(message[:_CHECKSUM_BYTES], "little") else b""


def encode_cut(cut: OrderRecord) -> bytes:
    """The cut as a record of the order stream."""
    return _with_checksum(with_log_format(msgspec.msgpack.encode(cut)))


def decode_cut(record: bytes, index: int) -> OrderRecord | None:
    """The cut that the record at `index` holds, or None for garbage. Raises `UnknownFormat`."""
    if not (body := _checked(record)):
        return None
    cut = _cut_decoder.decode(without_log_format("a cut in the log", body))
    return cut if cut.index == index else None


def subject_for(request: Request) -> str:
    """Where to send the request."""
    if isinstance(request, RecentPositionsQuery):
        return READERS_SUBJECT
    if isinstance(request, MoveBookmark) and request.is_import:
        return NODES_SUBJECT
    is_of_nodes = isinstance(request, Probe | Mark | Forget | Inherit | FenceTables | AcceptClock)
    return NODES_SUBJECT if is_of_nodes else WRITERS_SUBJECT


def encode_request(request: Request) -> bytes:
    """The request behind a checksum and a nonce, which its answer repeats."""
    return _with_checksum(secrets.token_bytes(_NONCE_BYTES) + msgspec.msgpack.encode(request))


def nonce_of(encoded_request: bytes) -> bytes:
    return encoded_request[_CHECKSUM_BYTES : _CHECKSUM_BYTES + _NONCE_BYTES]


def decode_request(subject: str, body: bytes) -> Request | None:
    """The request, or None if `body` is anything else, or does not belong on `subject`."""
    try:
        request: Request = _request_decoder.decode(_checked(body)[_NONCE_BYTES:])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    return request if subject_for(request) == subject else None


def encode_answer(answer: SequencerAnswer, nonce: bytes) -> bytes:
    """The answer to the request that had this nonce."""
    return _with_checksum(nonce + msgspec.msgpack.encode(answer))


def decode_answer(message: bytes, nonce: bytes) -> SequencerAnswer | None:
    """None if it is damaged, or if a damaged subject has brought it here from another request."""
    body = _checked(message)
    return _answer_decoder.decode(body[_NONCE_BYTES:]) if body[:_NONCE_BYTES] == nonce else None

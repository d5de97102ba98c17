"""The wire format of reads: little-endian frames on one TCP connection to a worker or a relay.

The client opens with a greeting, and is sent a status or a refusal. Then it sends requests.
Every answer carries a *pause*: how long the server asks each client to leave between its reads.
It is flagged *busy* while reads queue for the server, and clients then refuse what it cannot take.
A worker that has just returned flags it *warming*. Clients then read from others if they can, and
send it copies of those reads, from which its caches learn.

Every answer also carries the server's clock, and a read carries its *deadline* by that clock, so no
clocks need agree. Since an answer takes time to arrive, a deadline errs on the early side. A read
that is past it is answered without any rows, and a client that still wants them asks again.

TCP's checksum misses some damage, so an answer has two of its own. One is of its body, seeded with
that of the request as the server received it, which is seeded with that of the greeting. A status
has the greeting's for its seed. The other is of its header, so that no client waits for a length
that was damaged. A client that finds either wrong hangs up, and asks again.

To a worker:

- A *read* is a header and 1 to `MAX_IDS` ids. Reads are answered in order, and none ever waits.
  Ids that are text come as rows, each a key and its words, with up to `MAX_IDS` numbers in all.
- A *watch* is a header alone. It is answered with a status once the worker has published the
  position it names, or else at a heartbeat. A new watch replaces the last. An *eager* one also ends
  the worker's rest between two windows.

So a client that needs a later position waits on its own side, and costs the worker one integer.

To a relay, a read carries a *ticket* of the client's choosing. Its rows come back under that ticket
as their owners give them, each with its own position and mark. The last answer may leave some out.
An *eager* read is for the rows of whichever replica is ahead. While any read is open, the relay
also sends a status now and then. Its body lists the partitions that have a worker which the relay
cannot reach, as uint32. Every client is sent a status when that list changes.
"""

import hashlib
import hmac
import math
import struct
from enum import IntEnum

import numpy as np
import xxhash

from graphtide.protocol.arrays import Int64s
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.schema import NO_TIME
from graphtide.protocol.text_ids import row_words
from graphtide.protocol.tokens import Role, narrow, password

PROMISE_S = 2.0  # a row that may be further behind is marked
# Time daemons change a clock's rate by 0.05% as a rule. This allows for twenty times that.
CLOCK_RATE_SLACK = 0.01

MAX_IDS = 4096
ID_BYTES = 8
UNPUBLISHED = -1  # the position of a worker that has nothing to read yet
ANY_PARTITION = 2**32 - 1  # in a greeting to a relay
MAX_SILENCE_S = 1.0  # how long a healthy server may leave a request without any answer
BUSY_AFTER_S = 0.1  # of reads queueing all the time
STALE, BUSY, WARMING = 1, 2, 8  # an answer's flags
UNSURE = 2  # beside STALE in a relayed row: another replica may be fresh
UNPROVEN = 4  # in a relayed row: its worker's clock may have stood still unnoticed

FORMAT = b"GTr6"
GREETING = struct.Struct("<4s32sII")  # format, digest of the token, replica, partition
# Ids that follow, whether eager, position watched for or ticket, deadline.
REQUEST = struct.Struct("<I?xxxqd")
_READ = struct.Struct("<I?Bxxqd")  # the same, with how many words follow each id
# Kind, flags, pause in ms, bytes that follow, position or ticket, the log's clock at that position
# in ms, the server's clock in seconds, the checksum of the body, and that of all before it.
ANSWER = struct.Struct("<BBHIqqdQQ")
CHECKED_HEADER_BYTES = ANSWER.size - 8
REFUSAL = struct.Struct("<BBHIq")  # has no clock, so that every release can read the reason
MAX_REFUSAL_BYTES = 1024

_CHECKED_HEADER = struct.Struct(ANSWER.format[:-1])

read_checksum = xxhash.xxh64_intdigest  # of bytes and a seed. Kernels have `kernels.xxh64`


class Answer(IntEnum):
    """The kinds of frame that a server sends."""

    ROWS = 0  # float32 [ids, width] follows; nothing does if the position is UNPUBLISHED
    STATUS = 1
    REFUSED = 2  # the reason follows as text, and the server hangs up
    SOME_ROWS = 3  # from a relay: an array of `relayed_row` follows
    LAST_ROWS = 4  # the same, perhaps empty, and the ticket is done with
    EXPIRED = 5  # from a worker, in place of `ROWS`
    REPLY = 6  # to a question: see `graphtide.protocol.queries`


def relayed_row(width: int) -> np.dtype[np.void]:
    """A row as a relay sends it. `place` says which of the read's ids it is for."""
    about = [("position", "<i8"), ("clock", "<i8"), ("place", "<u2"), ("stale", "<u2")]
    return np.dtype([*about, ("embedding", "<f4", (width,))])


def token_digest(token: str, partitioner: Partitioner = UNKEYED) -> bytes:
    """What a greeting holds in place of the read token, so that greetings have one size."""
    secret = password(narrow(token, Role.READ)) + partitioner.fingerprint
    return hashlib.sha256(secret.encode()).digest()


def encode_greeting(
    token: str, replica: int, partition: int, partitioner: Partitioner = UNKEYED
) -> bytes:
    """It names the assignment and the cluster's key, so a reused address cannot give wrong rows."""
    return GREETING.pack(FORMAT, token_digest(token, partitioner), replica, partition)


def objection_to(greeting: bytes, accepted: bytes) -> str | None:
    """Why no server of this cluster would accept this greeting, if none would."""
    found_format, digest, _, _ = GREETING.unpack(greeting)
    if found_format != FORMAT:
        return "this is not Graphtide's read protocol, or not this version"
    if hmac.compare_digest(digest, accepted):
        return None
    return "the token is wrong, or this is another cluster"


def encode_answer_header(
    kind: Answer, flags: int, pause_ms: int, number: int, clock_s: float, body: bytes, seed: int
) -> bytes:
    """As the servers on an event loop send it, which have no clock of the log's to put in it."""
    about = kind, flags, pause_ms, len(body), number, NO_TIME, clock_s
    header = _CHECKED_HEADER.pack(*about, read_checksum(body, seed))
    return header + read_checksum(header).to_bytes(8, "little")


def encode_refusal(reason: str) -> bytes:
    text = reason.encode().ljust(ANSWER.size - REFUSAL.size)  # clients wait for a whole header
    return REFUSAL.pack(Answer.REFUSED, STALE, 0, len(text), UNPUBLISHED) + text


def encode_read(
    ids: Int64s, ticket: int = 0, eager: bool = False, deadline_s: float = math.inf
) -> bytes:
    """A request for the rows of `ids`, int64 [n]."""
    return _READ.pack(len(ids), eager, row_words(ids), ticket, deadline_s) + ids.tobytes()


def encode_watch(position: int, eager: bool = False) -> bytes:
    """A request for a status, once `position` is published."""
    return REQUEST.pack(0, eager, position, math.inf)

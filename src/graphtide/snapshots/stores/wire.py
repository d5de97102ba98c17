"""What a store and its clients say to each other: one request for each TCP connection.

    has:    request ->   <- reply
    room:   request ->   <- reply (a put would be accepted)
    get:    request ->   <- reply, a range of the blob's bytes
    put:    request ->   <- reply (there is room, and it has so many parts already)
            then for each further part:   its size, its bytes ->   <- reply (fsynced)

Sockets block, with a timeout, so every function here belongs in a thread.
"""

import math
import socket
import ssl
import struct
import threading
import time
from contextlib import suppress
from typing import Annotated, Literal, TypeVar

import msgspec

from graphtide.protocol.access import Address
from graphtide.protocol.formats import PEER_FORMAT
from graphtide.snapshots.stores.blobs import Blob, Natural, StorageError
from graphtide.snapshots.stores.parts import PART_BYTES
from graphtide.system.tls import as_client

Verb = Literal["has", "room", "get", "put"]

CHUNK_BYTES = 1 << 20

_HEADER = struct.Struct("<HH")  # the length that follows, and its format
_MAX_MESSAGE_BYTES = 4096
_Message = TypeVar("_Message", bound=msgspec.Struct)
_turn_at_decrypting = threading.Lock()


class Refusal(StorageError):
    """The other side answered, and said no."""


class BlobBusy(Refusal):
    """Another connection is sending that blob, or was until a moment ago."""


class Opening(msgspec.Struct, frozen=True):
    """The first message on a connection."""

    token: str


class StoreRequest(Opening, frozen=True):
    verb: Verb
    blob: Blob
    urgent: bool = False
    start: Natural = 0  # of the range to get
    end: Natural | None = None
    expected_bytes: Natural = 0  # the room that a put needs, if the blob has no size yet

    @property
    def room_bytes(self) -> int:
        return self.blob.size_bytes or self.expected_bytes


class PartHeader(msgspec.Struct, frozen=True):
    """A size of None says only that the sender is still there."""

    size_bytes: Annotated[int, msgspec.Meta(ge=0, le=PART_BYTES)] | None


class StoreReply(msgspec.Struct, frozen=True):
    refusal: str | None = None
    is_busy: bool = False
    parts: Natural = 0  # of the blob that is being put, that the store has fsynced


def send(connection: socket.socket, message: msgspec.Struct) -> None:
    body = msgspec.msgpack.encode(message)
    connection.sendall(_HEADER.pack(len(body), PEER_FORMAT) + body)


def receive(connection: socket.socket, kind: type[_Message]) -> _Message:
    """The next message. Raises `StorageError` if the bytes are anything else.

    The socket's timeout covers all of it, or a caller could stay for hours, byte by byte.
    """
    deadline_s = time.monotonic() + (connection.gettimeout() or math.inf)
    prefix = memoryview(bytearray(_HEADER.size))
    receive_into(connection, prefix, deadline_s)
    length, found_format = _HEADER.unpack(prefix)
    if found_format != PEER_FORMAT:
        raise StorageError(f"a message has format {found_format}, not {PEER_FORMAT}")
    if length > _MAX_MESSAGE_BYTES:
        raise StorageError(f"a message of {length:,} bytes is too long")
    body = memoryview(bytearray(length))
    receive_into(connection, body, deadline_s)
    try:
        return msgspec.msgpack.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise StorageError(f"not a {kind.__name__}: {error}") from error


def receive_into(
    connection: socket.socket, buffer: memoryview, deadline_s: float = math.inf
) -> None:
    """Fill the whole buffer."""
    while buffer:
        received = connection.recv_into(buffer)
        if not received:
            raise ConnectionError("the connection was closed early")
        buffer = buffer[received:]
        if buffer and time.monotonic() > deadline_s:
            raise TimeoutError("the bytes came too slowly")


def receive_until_broken(connection: socket.socket, buffer: memoryview) -> int:
    """Fill as much of the buffer as comes, and say how much. Raises only if nothing does."""
    receive_into(connection, buffer[:1])
    filled = 1
    with suppress(OSError):
        while filled < len(buffer) and (received := _receive_some(connection, buffer[filled:])):
            filled += received
    return filled


def _receive_some(connection: socket.socket, buffer: memoryview) -> int:
    """As `recv_into`, but with TLS it takes all that has come, and threads take turns at that.

    TLS gives 16 KiB for each call. Threads that pass the GIL around after each are slower together
    than one is alone.
    """
    filled, timeout_s = connection.recv_into(buffer), connection.gettimeout()
    if isinstance(connection, ssl.SSLSocket):
        connection.setblocking(False)
        with _turn_at_decrypting, suppress(ssl.SSLWantReadError):
            while filled < len(buffer) and (received := connection.recv_into(buffer[filled:])):
                filled += received
        connection.settimeout(timeout_s)
    return filled


def expect_consent(connection: socket.socket) -> StoreReply:
    """Take the next reply, and raise `Refusal` if it is one."""
    reply = receive(connection, StoreReply)
    if reply.refusal is not None:
        raise (BlobBusy if reply.is_busy else Refusal)(reply.refusal)
    return reply


def ask(address: Address, request: Opening, patience_s: float) -> socket.socket:
    """A connection on which the other side has agreed to the request.

    Any step on it raises `TimeoutError` if it takes longer than `patience_s`.
    """
    return ask_with_reply(address, request, patience_s)[0]


def ask_with_reply(
    address: Address, request: Opening, patience_s: float
) -> tuple[socket.socket, StoreReply]:
    connection = as_client(socket.create_connection(address, patience_s), request.token)
    try:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        send(connection, request)
        return connection, expect_consent(connection)
    except BaseException:
        connection.close()
        raise

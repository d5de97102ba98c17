"""A store's listening socket: serves `graphtide.snapshots.stores.wire` from a folder.

Each connection has a thread, and one part of memory while it is being answered. Only so many are
answered at once, and they are dropped when they stall, so a paused client holds nothing long.
"""

import hmac
import logging
import socket
import ssl
import threading
from typing import BinaryIO

from graphtide.node.listener import Caller, Listener
from graphtide.snapshots.stores import wire
from graphtide.snapshots.stores.blobs import StorageError
from graphtide.snapshots.stores.folder import Folder
from graphtide.snapshots.stores.intake import drop_from_cache
from graphtide.snapshots.stores.parts import PART_BYTES, count_parts, new_buffer
from graphtide.snapshots.stores.wire import BlobBusy, PartHeader, StoreReply, StoreRequest

_ANSWERS_AT_ONCE = 128
_TRANSFER_PATIENCE_S = 10.0

logger = logging.getLogger(__name__)


class StoreServer:
    def __init__(self, folder: Folder, token: str) -> None:
        self._folder = folder
        self._token = token
        self._places = threading.Semaphore(_ANSWERS_AT_ONCE)

    def serve(self, listener: Listener) -> None:
        listener.serve_in_threads(self._token, self._answer_or_refuse)

    def _answer_or_refuse(self, connection: socket.socket, caller: Caller) -> None:
        try:
            request = wire.receive(connection, StoreRequest)
            if not hmac.compare_digest(request.token.encode(), self._token.encode()):
                raise StorageError("the token is wrong")
            if not caller.admit():
                raise StorageError("it has too many clients")
            connection.settimeout(_TRANSFER_PATIENCE_S)
            with self._places:
                self._answer(connection, request)
        except (OSError, StorageError) as error:
            logger.log(caller.log_level, "refused a request: %s", error)
            wire.send(connection, StoreReply(str(error), is_busy=isinstance(error, BlobBusy)))

    def _answer(self, connection: socket.socket, request: StoreRequest) -> None:
        if request.verb == "put":
            self._put(connection, request)
        elif request.verb == "room":
            borrowed_bytes = self._folder.borrowed_bytes(request.blob, request.room_bytes)
            self._folder.expect_room(request.room_bytes, borrowed_bytes)
            wire.send(connection, StoreReply())
        elif request.verb == "has":
            self._folder.open(request.blob).close()
            wire.send(connection, StoreReply())
        else:
            self._get(connection, request)

    def _put(self, connection: socket.socket, request: StoreRequest) -> None:
        folder, blob, buffer = self._folder, request.blob, new_buffer(PART_BYTES)
        whole = next((each for each in folder.blobs() if each.begun == blob != each), None)
        if whole:  # the reply to its last part was lost
            wire.send(connection, StoreReply(parts=count_parts(whole)))
            return
        with folder.receiving(blob, request.room_bytes, urgent=request.urgent) as intake:
            while not intake.whole:
                wire.send(connection, StoreReply(parts=intake.parts))
                while (size_bytes := wire.receive(connection, PartHeader).size_bytes) is None:
                    pass
                wire.receive_into(connection, buffer[:size_bytes])
                folder.extend(intake, intake.parts * PART_BYTES + size_bytes)
                intake.add(buffer[:size_bytes])
        wire.send(connection, StoreReply(parts=intake.parts))

    def _get(self, connection: socket.socket, request: StoreRequest) -> None:
        blob = request.blob
        end = blob.size_bytes if request.end is None else min(request.end, blob.size_bytes)
        with self._folder.open_up_to(blob, end) as file:
            wire.send(connection, StoreReply())
            with self._folder.lending(blob):
                _send_range(connection, file, request.start, end)


def _send_range(connection: socket.socket, file: BinaryIO, start: int, end: int) -> None:
    if start >= end:
        return
    if isinstance(connection, ssl.SSLSocket):  # whose own `sendfile` goes 8 KiB at a time
        file.seek(start)
        while chunk := file.read(min(wire.CHUNK_BYTES, end - file.tell())):
            connection.sendall(chunk)
    else:
        connection.sendfile(file, start, end - start)
    drop_from_cache(file, range(start, end))

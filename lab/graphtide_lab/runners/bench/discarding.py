"""A store for snapshots that checks and discards them, for a disk that could not hold them.

It is as much of an S3 bucket as a cluster uses, on loopback. Each part of a blob is decrypted, with
the key from the cluster's log, and checked as it comes. Only the first blob is kept, and only until
the worker has started from it. So a worker that restarts can recover only from its own cache.

A worker replaces at once a snapshot of which it cannot read a part, and so would never stop saving.
So a part that was discarded reads as zeros with a sound check, which no restore takes for a graph.
"""

import asyncio
import os
import re
import socket
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import parse_qs, unquote, urlsplit
from xml.etree.ElementTree import fromstring
from xml.sax.saxutils import escape

import msgspec

from graphtide.cluster.config import load_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.log.connection import connected
from graphtide.log.registry import Registry
from graphtide.metadata.storage import Bucket
from graphtide.snapshots.ownership import Uploads, uploads_key
from graphtide.snapshots.stores.blobs import Blob
from graphtide.snapshots.stores.bucket import cipher
from graphtide.snapshots.stores.intake import drop_from_cache, write_at
from graphtide.snapshots.stores.parts import (
    CHECK_BYTES,
    PART_BYTES,
    is_last,
    is_sound,
    new_buffer,
    new_check,
)
from graphtide_lab.runners.bench.children import child, receive

_NAME = "discarded"
_LISTED = (
    "<Contents><Key>{}</Key><Size>{}</Size>"
    "<LastModified>2000-01-01T00:00:00.000Z</LastModified></Contents>"
)

WithKey = Callable[[Blob], Blob]


class Discarded(msgspec.Struct):
    """Of the blobs that arrived whole."""

    sound: int = 0
    corrupt: int = 0
    largest_bytes: int = 0


@dataclass
class _Arrival:
    """A blob that is coming in."""

    keyed: Blob
    is_sound: dict[int, bool] = field(default_factory=dict)  # by part
    size_bytes: int = 0  # once its last part has come

    @property
    def is_whole(self) -> bool:
        return self.size_bytes > 0 and len(self.is_sound) > self.size_bytes // PART_BYTES


class _Objects:
    def __init__(self, folder: Path, with_key: WithKey) -> None:
        self._with_key = with_key
        self.found = Discarded()
        self._folder = folder
        self._lock = threading.Lock()
        self._sizes: dict[str, int] = {}
        self._kept: dict[str, Path] = {}
        self._arrivals: dict[Blob, _Arrival] = {}

    def put(self, key: str, content: memoryview, scratch: memoryview) -> None:
        *_, name, offset = "", *key.split("/")
        blob = Blob.parse(name)
        with self._lock:
            if blob and blob not in self._arrivals:
                self._arrivals[blob] = _Arrival(self._with_key(blob))
            is_kept = blob is None or self.found.sound == 0
        path = self._folder / key.replace("/", "-")
        if is_kept:
            with path.open("wb", buffering=0) as file:
                write_at(file, 0, content)
                os.fdatasync(file.fileno())  # so that it can leave the page cache
                drop_from_cache(file, range(len(content)))
        if blob:
            self._check(self._arrivals[blob], int(offset), content, scratch)
        with self._lock:
            self._sizes[key] = len(content)
            if is_kept:
                self._kept[key] = path

    def _check(
        self, arrival: _Arrival, offset: int, content: memoryview, scratch: memoryview
    ) -> None:
        index = offset // PART_BYTES
        verdict = is_sound(arrival.keyed, index, cipher(arrival.keyed, offset, content, scratch))
        with self._lock:
            was_whole, arrival.is_sound[index] = arrival.is_whole, verdict
            if is_last(content):
                arrival.size_bytes = offset + len(content)
            if arrival.is_whole and not was_whole:
                self.found.sound += all(arrival.is_sound.values())
                self.found.corrupt += not all(arrival.is_sound.values())
                self.found.largest_bytes = max(self.found.largest_bytes, arrival.size_bytes)

    def blank(self, key: str, size_bytes: int) -> memoryview:
        """In place of a part that was discarded."""
        *_, name, offset = key.split("/")
        blob, part = Blob.parse(name), memoryview(bytearray(size_bytes))
        assert blob is not None
        keyed = self._arrivals[blob].keyed
        check = new_check(keyed, int(offset) // PART_BYTES)
        check.update(part[:-CHECK_BYTES])
        part[-CHECK_BYTES:] = check.digest()
        return cipher(keyed, int(offset), part, new_buffer(size_bytes))

    def size_of(self, key: str) -> int | None:
        return self._sizes.get(key)

    def path_of(self, key: str) -> Path | None:
        return self._kept.get(key)

    def delete(self, key: str) -> None:
        with self._lock:
            self._sizes.pop(key, None)
            if path := self._kept.pop(key, None):
                path.unlink()

    def discard_kept(self) -> None:
        with self._lock:
            while self._kept:
                self._kept.popitem()[1].unlink()

    def listing(self, prefix: str) -> bytes:
        with self._lock:
            found = sorted(each for each in self._sizes.items() if each[0].startswith(prefix))
        contents = "".join(_LISTED.format(escape(key), size) for key, size in found)
        return f"<ListBucketResult>{contents}</ListBucketResult>".encode()


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    objects: _Objects

    @property
    def _key(self) -> str:
        return unquote(urlsplit(self.path).path).removeprefix(f"/{_NAME}").lstrip("/")

    def setup(self) -> None:
        super().setup()
        # New memory for each part would cost more than filling it.
        self._buffer, self._scratch = new_buffer(PART_BYTES), new_buffer(PART_BYTES)

    def do_PUT(self) -> None:
        size_bytes = int(self.headers["Content-Length"])
        content = self._buffer[:size_bytes]
        if self.rfile.readinto(content) == size_bytes:  # or the sender has gone
            self.objects.put(self._key, content, self._scratch[:size_bytes])
            self._answer(HTTPStatus.OK)

    def do_GET(self) -> None:
        size_bytes, path = self.objects.size_of(self._key), self.objects.path_of(self._key)
        if not self._key:
            prefix = parse_qs(urlsplit(self.path).query).get("prefix", [""])[0]
            listing = self.objects.listing(prefix)
            self._answer(HTTPStatus.OK, len(listing))
            self.wfile.write(listing)
        elif size_bytes and (sample := re.fullmatch(r"bytes=0-(\d+)", self.headers["Range"] or "")):
            # A worker reads an object's beginning only to see that it is there.
            count = min(int(sample[1]) + 1, size_bytes)
            self._answer(HTTPStatus.PARTIAL_CONTENT, count, f"bytes 0-{count - 1}/{size_bytes}")
            self.wfile.write(bytes(count))
        elif size_bytes and path:
            with path.open("rb", buffering=0) as file:
                self._answer(HTTPStatus.OK, size_bytes)
                self.connection.sendfile(file)
                drop_from_cache(file, range(size_bytes))
        elif size_bytes and Blob.parse(["", *self._key.split("/")][-2]):
            self._answer(HTTPStatus.OK, size_bytes)
            self.wfile.write(self.objects.blank(self._key, size_bytes))
        else:
            self._answer(HTTPStatus.NOT_FOUND)

    def do_POST(self) -> None:
        """Delete a batch of objects."""
        request = self.rfile.read(int(self.headers["Content-Length"]))
        keys = [each.text or "" for each in fromstring(request).iterfind(".//{*}Key")]
        for key in keys:
            self.objects.delete(key)
        deleted = "".join(f"<Deleted><Key>{escape(key)}</Key></Deleted>" for key in keys)
        result = f"<DeleteResult>{deleted}</DeleteResult>".encode()
        self._answer(HTTPStatus.OK, len(result))
        self.wfile.write(result)

    def _answer(self, status: HTTPStatus, body_bytes: int = 0, content_range: str = "") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(body_bytes))
        if content_range:
            self.send_header("Content-Range", content_range)
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()

    def log_message(self, format: str, *args: Any) -> None:
        """Requests are not worth a line each."""


class DiscardingStore(NamedTuple):
    bucket: Bucket
    pipe: Connection

    def discard(self) -> Discarded:
        """Delete the first blob too, once the worker has started. Returns the findings so far."""
        self.pipe.send("discard")
        found: Discarded = receive(self.pipe)
        return found


def as_recorded(cluster: Path, blob: Blob) -> Blob:
    """With its key. A cluster records each upload before it sends the first byte."""

    async def ask() -> Blob:
        async with connected(load_config(ClusterFolder.at(cluster).config_file).access) as log:
            entry = await Registry(log).get(uploads_key(blob.layout, blob.partition))
        recorded = msgspec.json.decode(entry.value, type=Uploads).blobs if entry else ()
        return next((each for each in recorded if each.name == blob.name), blob)

    return asyncio.run(ask())


@contextmanager
def discarding_store(scratch: Path, with_key: WithKey) -> Iterator[DiscardingStore]:
    """In a process of its own, which has this one's cores and does not outlive the block."""
    with (
        tempfile.TemporaryDirectory(dir=scratch) as folder,
        child(_serve, Path(folder), with_key) as pipe,
    ):
        options = {
            "endpoint": f"http://127.0.0.1:{receive(pipe)}",
            "skip_signature": "true",  # so that no credentials are looked for
        }
        yield DiscardingStore(Bucket(f"s3://{_NAME}", options), pipe)


def _serve(pipe: Connection, folder: Path, with_key: WithKey) -> None:
    _Handler.objects = _Objects(folder, with_key)
    ThreadingHTTPServer.request_queue_size = socket.SOMAXCONN
    server = ThreadingHTTPServer(("127.0.0.1", 0), _Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    pipe.send(server.server_port)
    while pipe.recv():
        _Handler.objects.discard_kept()
        pipe.send(_Handler.objects.found)

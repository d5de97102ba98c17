"""A store for snapshots that checks and discards them, for a disk that could not hold them.

It is as much of an S3 bucket as a cluster uses, on loopback. A blob's name has its size and
checksum, and its parts are named by their offsets, so they are hashed in order as they come.
They are encrypted, and the key is taken from the cluster's log.
Only the first blob is kept, and only until the worker has started from it.
So a worker that restarts cannot recover.
"""

import asyncio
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
from xml.sax.saxutils import escape

import msgspec
import xxhash

from graphtide.cluster.config import load_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.log.connection import connected
from graphtide.log.registry import Registry
from graphtide.metadata.storage import Bucket
from graphtide.snapshots.ownership import Uploads, uploads_key
from graphtide.snapshots.stores.blobs import Blob
from graphtide.snapshots.stores.bucket import cipher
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
    """A blob that is coming in. Parts wait until those before them have been hashed."""

    keyed: Blob
    digest: xxhash.xxh3_64 = field(default_factory=xxhash.xxh3_64)
    hashed_bytes: int = 0
    waiting: dict[int, bytes] = field(default_factory=dict)


class _Objects:
    def __init__(self, folder: Path, with_key: WithKey) -> None:
        self._with_key = with_key
        self.found = Discarded()
        self._folder = folder
        self._lock = threading.Lock()
        self._sizes: dict[str, int] = {}
        self._kept: dict[str, Path] = {}
        self._arrivals: dict[Blob, _Arrival] = {}

    def put(self, key: str, content: bytes) -> None:
        *_, name, offset = "", *key.split("/")
        with self._lock:
            self._sizes[key] = len(content)
            if blob := Blob.parse(name):
                self._check(blob, int(offset), content)
            if blob is None or blob == next(iter(self._arrivals)):
                self._kept[key] = self._folder / key.replace("/", "-")
                self._kept[key].write_bytes(content)

    def _check(self, blob: Blob, offset: int, content: bytes) -> None:
        if blob not in self._arrivals:
            self._arrivals[blob] = _Arrival(self._with_key(blob))
        arrival = self._arrivals[blob]
        if offset < arrival.hashed_bytes:  # a repeat
            return
        arrival.waiting[offset] = content
        while part := arrival.waiting.pop(arrival.hashed_bytes, b""):
            arrival.digest.update(cipher(arrival.keyed, arrival.hashed_bytes, memoryview(part)))
            arrival.hashed_bytes += len(part)
        if arrival.hashed_bytes >= blob.size_bytes:
            found = arrival.hashed_bytes, arrival.digest.intdigest()
            self.found.sound += found == (blob.size_bytes, blob.checksum)
            self.found.corrupt += found != (blob.size_bytes, blob.checksum)
            self.found.largest_bytes = max(self.found.largest_bytes, blob.size_bytes)

    def get(self, key: str) -> bytes | None:
        with self._lock:
            return self._kept[key].read_bytes() if key in self._kept else None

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

    def do_PUT(self) -> None:
        content = self.rfile.read(size := int(self.headers["Content-Length"]))
        if len(content) == size:  # or the sender has gone
            self.objects.put(self._key, content)
            self._answer(HTTPStatus.OK)

    def do_GET(self) -> None:
        if not self._key:
            prefix = parse_qs(urlsplit(self.path).query).get("prefix", [""])[0]
            self._answer(HTTPStatus.OK, self.objects.listing(prefix))
        elif (content := self.objects.get(self._key)) is None:
            self._answer(HTTPStatus.NOT_FOUND)
        else:
            self._answer(HTTPStatus.OK, content)

    def do_DELETE(self) -> None:
        self.objects.delete(self._key)
        self._answer(HTTPStatus.NO_CONTENT)

    def _answer(self, status: HTTPStatus, body: bytes = b"") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        self.wfile.write(body)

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
            "disable_bulk_delete": "true",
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

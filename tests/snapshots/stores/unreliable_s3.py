"""A small S3 on loopback that refuses or delays whichever requests a test wants."""

import re
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

import xxhash

from graphtide.metadata.storage import Bucket

PAGE = 1000


class UnreliableS3(ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.objects: dict[str, bytes] = {}
        self.served = Counter[str]()  # by kind: PUT, GET, LIST or DELETE
        # Gives a status and an error's code, or None to serve the request. It may block.
        self.refusal: Callable[[str], tuple[int, str] | None] = lambda _: None
        self.unreadable: dict[str, tuple[int, str]] = {}  # likewise, for reads of these objects
        self.heeds_conditions = self.lists_tags = True
        endpoint = f"http://127.0.0.1:{self.server_port}"
        keys = {"aws_access_key_id": "tester", "aws_secret_access_key": "a-secret"}
        self.bucket = Bucket("s3://b", {"endpoint": endpoint, **keys})


@contextmanager
def unreliable_s3() -> Iterator[UnreliableS3]:
    with UnreliableS3() as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        yield server
        server.shutdown()


def _tag(content: bytes) -> str:
    return f'"{xxhash.xxh3_64_hexdigest(content)}"'


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: UnreliableS3

    def log_message(self, format: str, *args: object) -> None:
        """Requests are counted instead."""

    def do_GET(self) -> None:
        url, objects = urlsplit(self.path), self.server.objects
        query = dict(parse_qsl(url.query, keep_blank_values=True))
        key = unquote(url.path).removeprefix("/b/")
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        kind = "LIST" if "list-type" in query else "DELETE" if "delete" in query else self.command
        if refusal := self.server.refusal(kind) or self.server.unreadable.get(key):
            return self._answer(refusal[0], f"<Error><Code>{refusal[1]}</Code></Error>".encode())
        self.server.served[kind] += 1
        if kind == "PUT":
            objects[key] = body
            return self._answer(200, b"")
        if kind == "DELETE":
            return self._answer(200, self._delete(re.findall("<Key>(.*?)</Key>", body.decode())))
        if kind == "LIST":
            after = query.get("continuation-token", "")
            return self._answer(
                200, self._page(query.get("prefix", ""), after, "delimiter" in query)
            )
        return self._send(objects[key]) if key in objects else self._answer(404, b"")

    do_PUT = do_POST = do_GET

    def _send(self, content: bytes) -> None:
        tag = _tag(content)
        if self.server.heeds_conditions and self.headers.get("If-Match", tag) != tag:
            return self._answer(412, b"<Error><Code>PreconditionFailed</Code></Error>")
        if wanted := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            part = content[(first := int(wanted[1])) : int(wanted[2]) + 1]
            span = f"bytes {first}-{first + len(part) - 1}/{len(content)}"
            return self._answer(206, part, span, tag)
        return self._answer(200, content, tag=tag)

    def _delete(self, keys: list[str]) -> bytes:
        for key in keys:
            self.server.objects.pop(key, None)
        done = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return f"<DeleteResult>{done}</DeleteResult>".encode()

    def _page(self, prefix: str, after: str, is_one_level: bool) -> bytes:
        objects = dict(self.server.objects)
        keys = sorted(key for key in objects if key.startswith(prefix) and key > after)
        deeper = {key for key in keys if is_one_level and "/" in key.removeprefix(prefix)}
        folders = sorted({key[: key.index("/", len(prefix)) + 1] for key in deeper})
        keys = [key for key in keys if key not in deeper]
        rows = "".join(f"<CommonPrefixes><Prefix>{x}</Prefix></CommonPrefixes>" for x in folders)
        rows += "".join(
            f"<Contents><Key>{key}</Key><Size>{len(objects[key])}</Size>"
            + (f"<ETag>{_tag(objects[key])}</ETag>" if self.server.lists_tags else "")
            + "<LastModified>2000-01-01T00:00:00.000Z</LastModified></Contents>"
            for key in keys[:PAGE]
        )
        if len(keys) > PAGE:
            rows += f"<NextContinuationToken>{keys[PAGE - 1]}</NextContinuationToken>"
        return f"<ListBucketResult>{rows}</ListBucketResult>".encode()

    def _answer(self, status: int, body: bytes, content_range: str = "", tag: str = '"0"') -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", tag)
        self.send_header("Last-Modified", self.date_time_string())
        if content_range:
            self.send_header("Content-Range", content_range)
        self.end_headers()
        self.wfile.write(body)

"""How fast a snapshot's bytes are saved and fetched, with no graph to make or restore.

python -m graphtide_lab.micro.transfers stores|tls|bucket GB

The first two use two stores on the temporary folder's disk, and the last the discarding store.
Meanwhile a thread makes small synced writes to that disk, as the log does.
"""

import asyncio
import os
import resource
import sys
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from graphtide.metadata.stores import Store, StoreDirectory
from graphtide.node import tuning
from graphtide.node.listener import Listener
from graphtide.node.store.server import StoreServer
from graphtide.protocol.certificates import new_admin_token
from graphtide.snapshots.content import InParts
from graphtide.snapshots.own_disk import OwnDisk
from graphtide.snapshots.stores.blobs import Blob, Delivery, Storage
from graphtide.snapshots.stores.bucket import BucketClient
from graphtide.snapshots.stores.client import StoreClient
from graphtide.snapshots.stores.folder import Folder
from graphtide.snapshots.stores.parts import as_parts, stored_bytes
from graphtide_lab.runners.bench.children import child, receive
from graphtide_lab.runners.bench.discarding import discarding_store

_PIECE_BYTES = 1_000_000
_with_key = partial(replace, key="ab" * 16)


class _FixedDirectory(StoreDirectory):
    def __init__(self, stores: list[Store]) -> None:
        self._stores = stores

    async def ring(self, workers: int, size_bytes: int = 0) -> list[Store]:
        return self._stores

    async def find(self, names: Iterable[str]) -> list[Store]:
        return self._stores


def main(kind: str, gigabytes: float) -> None:
    tuning.keep_freed_memory()
    tuning.share_interpreter_promptly()
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as running:
        folder, storage = Path(scratch), _start(kind, Path(scratch), running)
        asyncio.run(_measure(storage, folder, round(gigabytes * 1e9 / _PIECE_BYTES)))


def _start(kind: str, folder: Path, running: ExitStack) -> Storage:
    if kind == "bucket":
        return BucketClient(running.enter_context(discarding_store(folder, _with_key)).bucket, "")
    token, stores = new_admin_token(is_encrypted=kind == "tls"), []
    for name in "ab":
        port = receive(running.enter_context(child(_serve, folder / name, token)))
        stores.append(Store(name, ("127.0.0.1", port), is_beside_log=True))
    return StoreClient(_FixedDirectory(stores), token)


def _serve(pipe: Connection, folder: Path, token: str) -> None:
    listener = Listener.at("store", "127.0.0.1", 0)
    pipe.send(listener.address[1])
    StoreServer(Folder(folder, reserve_bytes=0), token).serve(listener)


async def _measure(storage: Storage, folder: Path, pieces: int) -> None:
    piece = memoryview(np.random.default_rng().bytes(_PIECE_BYTES))
    blob = Blob(0, 0, 0, stored_bytes(pieces * len(piece)), 0, seed="7" * 16)
    blob = _with_key(blob) if isinstance(storage, BucketClient) else blob
    timed = partial(_timed, folder, blob.size_bytes)

    def read_through(content: InParts) -> None:
        for index in range(pieces):
            assert content.read(index * len(piece), len(piece))[-64:] == piece[-64:]

    with timed("save"):
        delivery = Delivery(is_urgent=False, near="", workers=1, expected_bytes=blob.size_bytes)
        stores = await storage.put(blob.begun, as_parts(blob, [piece] * pieces), delivery)
    reader = await storage.reader(blob, stores)
    with timed("fetch"):
        read_through(InParts(blob, reader.read, reader.close))
    if stores:
        local = OwnDisk(store=folder / stores[0]).find(blob, may_cache=False)
        with timed("own disk"):
            read_through(InParts(blob, partial(local.read, reader.read), reader.close))
    else:
        second = replace(blob, upload_id=1)
        with timed("discarded"):
            await storage.put(second.begun, as_parts(second, [piece] * pieces), delivery)


@contextmanager
def _timed(folder: Path, size_bytes: int, step: str) -> Iterator[None]:
    def sync_often() -> None:
        with (folder / "log").open("ab", buffering=0) as log:
            while not is_over.wait(0.01):
                began_s = time.monotonic()
                log.write(bytes(4096))
                os.fsync(log.fileno())
                syncs_s.append(time.monotonic() - began_s)

    def clocks() -> list[float]:
        servers_s = sum(sum(each.cpu_times()[:2]) for each in psutil.Process().children())
        return [time.monotonic(), time.process_time(), servers_s]

    syncs_s, is_over, before = [0.0], threading.Event(), clocks()
    threading.Thread(target=sync_often, daemon=True).start()
    yield
    is_over.set()
    took_s, own_s, servers_s = np.subtract(clocks(), before) * 1e9 / size_bytes
    p50, p99 = np.percentile(syncs_s, [50, 99]) * 1e3
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(
        f"{step:10}{1e3 / took_s:6.0f} MB/s; CPU for each GB {own_s:.2f} s, "
        f"servers {servers_s:.2f}; peak {peak_mib} MiB; "
        f"the log's sync p50 {p50:.1f} ms, p99 {p99:.1f}"
    )


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))

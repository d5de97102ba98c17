"""Real storage for tests: three store processes, or an S3 server."""

import asyncio
import contextlib
import shutil
import signal
import socket
import subprocess
import sys
import sysconfig
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
import pytest
from obstore.exceptions import BaseError
from obstore.store import S3Store

from graphtide.log.registry import Registry
from graphtide.metadata.storage import Bucket, Stores
from graphtide.metadata.stores import StoreDirectory
from graphtide.node.store.config import StoreConfig
from graphtide.snapshots.saving import Snapshots
from graphtide.snapshots.stores.blobs import StorageError, slices
from tests.log.rig import LogCluster, free_ports

STORES = (0, 1, 2)


def eventually(condition: Callable[[], object], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)


@dataclass(frozen=True)
class Bytes:
    """A `Source` that is no graph, which storage cannot tell."""

    position: int
    content: bytes = field(repr=False)

    @property
    def began(self) -> int:
        return self.position

    @property
    def expected_bytes(self) -> int:
        return len(self.content)

    def __iter__(self) -> Iterator[memoryview]:
        return slices([memoryview(self.content)], 1_000_003)


def random_source(position: int, entries: int = 700_000) -> Bytes:
    """The same for the same position. An entry is 8 bytes, so by default it has several chunks."""
    return Bytes(position, np.random.default_rng(position).bytes(8 * entries))


async def fetched(snapshots: Snapshots, partition: int) -> Bytes:
    snapshot, content = await snapshots.open(partition)
    whole = await asyncio.to_thread(content.read, 0, content.size_bytes)
    return Bytes(snapshot.position, bytes(whole))


async def loaded_from(snapshots: Snapshots, partition: int) -> Bytes:
    """Waits for a sound copy, as a worker does."""
    while True:
        with contextlib.suppress(StorageError):
            return await fetched(snapshots, partition)
        await asyncio.sleep(0.2)


def same(one: Bytes, other: Bytes) -> bool:
    """Keeps pytest from comparing megabytes line by line."""
    return one == other


class StoreCluster:
    """Stores that register in `log`, of which the first three start at once."""

    def __init__(self, folder: Path, log: LogCluster, count: int = len(STORES)) -> None:
        self.folders = [folder / f"store-{store}" for store in range(count)]
        self.storage = Stores()
        self.addresses = [("127.0.0.1", port) for port in free_ports(count)]
        self.processes: dict[int, subprocess.Popen] = {}
        self._log = log

    def __enter__(self) -> "StoreCluster":
        self.start(*STORES)
        self.await_registered(len(STORES))
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)

    def start(self, *stores: int, **options) -> None:
        """Start, or start again, and wait until they listen."""
        self.kill(*stores)
        addresses = self.addresses
        for store in stores:
            config = StoreConfig(
                **{"log_urls": self._log.urls, **options},
                token=self._log.token,
                folder=str(self.folders[store]),
                port=addresses[store][1],
                node=f"store-{store}",
            )
            path = self.folders[store].with_suffix(".json")
            path.write_bytes(msgspec.json.encode(config))
            with path.with_suffix(".log").open("ab") as output:
                command = [sys.executable, "-m", "graphtide.node.store", path]
                self.processes[store] = subprocess.Popen(command, stderr=output)
        eventually(lambda: all(_listens(addresses[store]) for store in stores))

    def await_registered(self, count: int) -> None:
        async def registered() -> int:
            async with self._log.connected() as log:
                return len(await StoreDirectory(Registry(log)).list_all())

        eventually(lambda: asyncio.run(registered()) >= count)

    def pause(self, store: int) -> None:
        self.processes[store].send_signal(signal.SIGSTOP)

    def resume(self, store: int) -> None:
        self.processes[store].send_signal(signal.SIGCONT)

    def kill(self, *stores: int) -> None:
        for store in stores:
            if process := self.processes.pop(store, None):
                process.kill()
                process.wait()

    def files(self, store: int, partition: int) -> list[Path]:
        return sorted(self.folders[store].glob(f"p{partition}-*"))


@contextlib.contextmanager
def s3_server(folder: Path) -> Iterator[Bucket]:
    """SeaweedFS, on loopback, with one empty bucket that needs credentials."""
    names = ("master", "volume", "filer", "s3", "admin")
    services = [f"{name}.port{end}" for name in names for end in ("", ".grpc")]
    ports = dict(zip(services, free_ports(len(services)), strict=True))
    command = [
        shutil.which("weed", path=sysconfig.get_path("scripts")),
        *("mini", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-bucket=graphs"),
        *("-master.telemetry=false", "-admin.ui=false", "-webdav=false"),
        *("-s3.port.iceberg=0", "-s3.port.lance=0"),
        *("-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"),
        *(f"-{service}={port}" for service, port in ports.items()),
    ]
    keys = {"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "a-secret-for-tests"}
    options = {name.lower(): value for name, value in keys.items()}
    bucket = Bucket(
        "s3://graphs/one", {**options, "endpoint": f"http://127.0.0.1:{ports['s3.port']}"}
    )
    with (folder / "s3.log").open("wb") as output:
        process = subprocess.Popen(command, cwd=folder, env=keys, stdout=output, stderr=output)
    try:
        eventually(lambda: _takes_objects(bucket))
        yield bucket
    finally:
        process.kill()
        process.wait()
        for name in names:  # it takes no option for where these go
            Path(f"/tmp/seaweedfs-{name}-grpc-{ports[f'{name}.port.grpc']}.sock").unlink(
                missing_ok=True
            )


def export_keys(bucket: Bucket, monkeypatch: pytest.MonkeyPatch) -> str:
    """Put the bucket's keys in the environment, and return the option that commands still need."""
    for name in ("aws_access_key_id", "aws_secret_access_key"):
        monkeypatch.setenv(name.upper(), bucket.options[name])
    return f"--s3-option=endpoint={bucket.options['endpoint']}"


def objects_of(bucket: Bucket) -> S3Store:
    return S3Store.from_url(
        bucket.url,
        config=bucket.options,
        client_options={"allow_http": True},
        retry_config={"max_retries": 0},
    )


def _takes_objects(bucket: Bucket) -> bool:
    try:
        objects_of(bucket).put("ready", b"?")
    except (BaseError, OSError):
        return False
    return True


def _listens(address: tuple[str, int]) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0

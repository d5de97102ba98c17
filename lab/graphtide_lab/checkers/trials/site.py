"""What trials share: a folder, a cluster in it, and short ways to ask things of that."""

import contextlib
import functools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from mmap import PAGESIZE
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import pyarrow.parquet as pq

import graphtide
from graphtide_lab.faults.cluster import Status, paused

TOP = Path(tempfile.mkdtemp(prefix="graphtide-trials-"))
DIR = TOP / "c"
GRAPHTIDE = [sys.executable, "-m", "graphtide"]
TRIALS: list[Callable[..., None]] = []

Raised = TypeVar("Raised", bound=BaseException)


def trial(function: Callable[..., None]) -> None:
    if function.__module__ == "__main__":  # and not of a group that only lends its helpers
        TRIALS.append(function)


def cli(verb: str, *words: object, dir: Path = DIR) -> subprocess.CompletedProcess[str]:
    line = list(map(str, [*GRAPHTIDE, *verb.split(), "--dir", dir, *words]))
    return subprocess.run(line, capture_output=True, text=True, timeout=400, check=False)


def ok(verb: str, *words: object, dir: Path = DIR) -> str:
    done = cli(verb, *words, dir=dir)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def start(verb: str, *words: object) -> subprocess.Popen[bytes]:
    line = list(map(str, [*GRAPHTIDE, verb, "--dir", DIR, *words]))
    return subprocess.Popen(line, stdout=subprocess.DEVNULL)


def status(folder: Path = DIR) -> Status:
    return dict(json.loads(cli("status", "--json", dir=folder).stdout))


def pids(role: str = "", folder: Path = DIR) -> list[int]:
    nodes = [node for node in status(folder)["nodes"] if not role or role in node["roles"]]
    return [pid for node in nodes for pid in node["pids"]]


def secret(role: str, folder: Path = DIR) -> str:
    return (folder / "tokens" / role).read_text().strip()


@contextlib.contextmanager
def another(name: str, *options: object) -> Iterator[tuple[Path, graphtide.Client]]:
    try:
        ok("up", "--cores", 1, *options, dir=TOP / name)
        with graphtide.connect(TOP / name) as client:
            yield TOP / name, client
    finally:
        cli("down", dir=TOP / name)


def raises(kind: type[Raised], call: Callable[..., object], /, *args: Any, **more: Any) -> Raised:
    try:
        found = call(*args, **more)
    except kind as error:
        return error
    raise AssertionError(f"no {kind.__name__}, but {found}")


def soon(is_done: Callable[[], object], seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not is_done():
        assert time.monotonic() < deadline, f"not within {seconds} s"
        time.sleep(0.5)


def edge(src: int, dst: int) -> graphtide.Updates:
    return graphtide.Updates([0], [src], [dst], [0], np.zeros((1, 16), np.float32))


def copies(src: int, dir: Path = DIR) -> list[int]:
    """Where the edges from this vertex lead, by a new backup."""
    shutil.rmtree(TOP / "b", ignore_errors=True)
    ok("backup", TOP / "b", dir=dir)
    table = pq.read_table(TOP / "b/edges")
    return sorted(table.filter(table["src"].to_numpy() == src)["dst"].to_pylist())


@functools.cache
def gateway_url() -> str:
    return str(status()["gateway_url"])


def http(
    path: str, body: Any = None, role: str | None = "write", kind: str = "application/json"
) -> tuple[int, bytes]:
    headers = {"Content-Type": kind} | ({"Authorization": f"Bearer {secret(role)}"} if role else {})
    body = json.dumps(body).encode() if isinstance(body, dict) else body
    request = urllib.request.Request(gateway_url() + path, body, headers)
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def metric(name: str) -> float:
    text = http("/metrics")[1].decode()
    return float(re.findall(rf"^graphtide_{re.escape(name)} (\S+)", text, re.MULTILINE)[0])


def follow(mapping: str, *options: object) -> tuple[Any, ...]:
    (TOP / "mapping.toml").write_text(mapping)
    return "ingest", "--follow", TOP / "mapping.toml", *options


def rot(pid: int, old: bytes, new: bytes) -> None:
    """Replace these bytes all over a process's own memory."""
    with paused([pid]), Path(f"/proc/{pid}/mem").open("r+b", buffering=0) as memory:
        for page in _resident_pages(pid):
            for each in re.finditer(re.escape(old), os.pread(memory.fileno(), PAGESIZE, page)):
                os.pwrite(memory.fileno(), new, page + each.start())


def main(*options: object) -> None:
    """Each trial is given a client with the write token."""
    try:
        ok("up", "--workers", 2, "--cores", 1, *options)
        gateway_url()
        with graphtide.connect(DIR, token=secret("write")) as client:
            failed = run_trials(lambda each: each(client))
    finally:
        cli("down")
        shutil.rmtree(TOP)
    sys.exit(failed)


def run_trials(call: Callable[[Callable[..., None]], None]) -> bool:
    """Those that the command line names, or else all. Returns whether any failed."""
    known, failed = {each.__name__: each for each in TRIALS}, False
    if unknown := set(sys.argv[1:]) - known.keys():
        sys.exit(f"no trial is called {min(unknown)}; choose from {', '.join(known)}")
    for name in sys.argv[1:] or known:
        try:
            call(known[name])
            print(f"{name}: held", flush=True)
        except Exception:  # noqa: BLE001
            failed = True
            print(f"{name}: FAILED\n{traceback.format_exc()[-1500:]}", flush=True)
    return failed


def _resident_pages(pid: int) -> Iterator[int]:
    maps = Path(f"/proc/{pid}/maps").read_text()
    with Path(f"/proc/{pid}/pagemap").open("rb") as table:
        for found in re.finditer(r"^(\w+)-(\w+) rw-p \w+ 00:00 ", maps, re.MULTILINE):
            first, end = (int(address, 16) // PAGESIZE for address in found.groups())
            entries = np.frombuffer(
                os.pread(table.fileno(), 8 * (end - first), 8 * first), np.int64
            )
            yield from ((first + np.flatnonzero(entries < 0)) * PAGESIZE).tolist()

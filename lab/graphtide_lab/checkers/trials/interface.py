"""What the client, the HTTP API and the commands accept and refuse."""

import asyncio
import json
import shutil
import stat
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import graphtide
from graphtide import Client
from graphtide_lab.checkers.trials import site
from graphtide_lab.checkers.trials.site import (
    DIR,
    TOP,
    cli,
    copies,
    edge,
    gateway_url,
    http,
    ok,
    raises,
    status,
    trial,
)
from graphtide_lab.runners.chaos.clients.gateway import ARROW, as_arrow
from graphtide_lab.workloads.checked.social import save_model


@trial
def too_old_and_gaps(c: Client) -> None:
    async def many() -> Any:
        async with graphtide.connect_async(DIR) as a:
            await a.write(edge(10, 0), writer="old", sequence=0)
            empty = graphtide.Updates([], [], [], [], np.zeros((0, 16)))
            for start in range(2, 20_000, 200):
                await asyncio.gather(
                    *(a.write(empty, writer="old", sequence=s) for s in range(start, start + 200))
                )

    asyncio.run(many())
    raises(graphtide.InvalidInput, c.write, edge(10, 0), writer="old", sequence=0)
    raises(graphtide.InvalidInput, c.write, edge(10, 1), writer="old", sequence=1)
    c.write(edge(10, 2), writer="old", sequence=20_001 - 8191)  # the oldest that must be remembered
    c.write(edge(10, 3), writer="old", sequence=29_000)
    late = c.write(edge(10, 4), writer="old", sequence=28_900)
    assert c.write(edge(10, 4), writer="old", sequence=28_900) == late
    assert copies(10) == [0, 3, 4], copies(10)


@trial
def forget(c: Client) -> None:
    c.write(edge(11, 0), writer="gone", sequence=5)
    ok("writers forget", "gone")
    raises(graphtide.InvalidInput, c.write, edge(11, 0), writer="gone", sequence=5)
    c.write(edge(11, 1), writer="gone", sequence=6)
    raises(graphtide.InvalidInput, c.write, edge(11, 0), writer="gone", sequence=5)
    assert copies(11) == [0, 1]


@trial
def sizes(c: Client) -> None:
    assert c.add_edges([], []) > 0
    most = 8_000_000 // 18
    c.remove_edges(np.full(most - 10, 12), np.arange(most - 10))
    raises(
        graphtide.InvalidInput, c.remove_edges, np.full(most + 30_000, 12), np.arange(most + 30_000)
    )
    assert len(c.read([]).positions) == 0
    ids = np.random.default_rng().integers(0, 200, 3_000_000)
    position = c.set_features(np.arange(200), np.random.default_rng().normal(size=(200, 16)))
    assert (
        c.read(ids, at_least=position).embeddings == c.read(np.arange(200)).embeddings[ids]
    ).all()


@trial
def invalid(c: Client) -> None:
    call: Any
    arguments: Any
    for call, arguments in (
        (c.add_edges, ([1, -1], [1, 1])),
        (c.add_edges, ([1, 2**63], [1, 1])),
        (c.add_edges, ([1, 1], [1, 1], [0, 256])),
        (c.set_features, ([1, 2], [[0] * 16, [1e4 + 0.01] * 16])),
        (c.set_features, ([1, 2], [[0] * 16, [np.nan] * 16])),
    ):
        print("   ", raises(graphtide.InvalidInput, call, *arguments))
    for call, arguments in (
        (c.write, (None,)),
        (c.read, ([1.5],)),
        (c.read, (["a"],)),
        (c.adopt, ("x",)),
    ):
        raises(graphtide.InvalidInput, call, *arguments)
    assert copies(1) == []


@trial
def at_least_and_close(c: Client) -> None:
    began = time.monotonic()
    raises(graphtide.Unavailable, c.read, [1], at_least=2**40, timeout=1)
    assert 0.95 < time.monotonic() - began < 2
    c.read([1], timeout=1)

    async def closing() -> None:
        a = await graphtide.connect_async(DIR)
        read = asyncio.ensure_future(a.read([1], at_least=2**40))
        writes = [asyncio.ensure_future(a.add_edges([13], [n])) for n in range(100)]
        await asyncio.sleep(0)
        await a.close()
        found = await asyncio.wait_for(asyncio.gather(read, *writes, return_exceptions=True), 1)
        assert isinstance(found[0], graphtide.Unavailable) and all(
            type(p) is int for p in found[1:]
        ), found

    asyncio.run(closing())
    assert copies(13) == list(range(100))


@trial
def threads(c: Client) -> None:
    found = []

    def work(number: int) -> None:
        for turn in range(40):
            position = c.add_edges([14], [number * 40 + turn])
            found.append((position, c.read([14], at_least=position).positions[0] >= position))

    pool = [threading.Thread(target=work, args=(n,)) for n in range(24)]
    for thread in pool:
        thread.start()
    for thread in pool:
        thread.join()
    assert len(set(found)) == 960 and all(is_own for _, is_own in found)
    assert copies(14) == list(range(960))


@trial
def http_limits_and_roles(c: Client) -> None:
    one = {"updates": [{"src": "15", "dst": str(2**63 - 1)}]}
    assert (
        http("/v1/write", one, role="read")[0] == 403
        and http("/v1/write", one, role=None)[0] == 401
    )
    for path in (
        "/",
        "/v1/status",
        "/metrics",
        "/metrics/workers",
        "/v1/log",
        "/v1/vertices/1",
        "/openapi.json",
    ):
        assert (http(path, role=None)[0], http(path, role="read")[0]) == (401, 200), path
    assert http("/healthz", role=None)[0] == http("/readyz", role=None)[0] == 200
    assert http("/v1/write", one, kind="text/csv")[0] == 415
    assert http("/v1/write?timeout=301", one)[0] == 400
    assert http(f"/v1/write?writer=h&sequence={2**63 - 1}", one)[0] in (200, 400)
    assert (
        http("/v1/write?writer=h2&sequence=1", json.dumps(one).encode().ljust(16_000_000))[0] == 200
    )
    assert http("/v1/read", {"ids": list(range(10_000))})[0] == 200
    assert http("/v1/read", {"ids": list(range(10_001))})[0] == 400
    for count, expected in ((100_000, 200), (100_001, 400)):
        assert (
            http("/v1/read", as_arrow(pa.table({"id": np.arange(count)})), kind=ARROW)[0]
            == expected
        )
    assert set(copies(15)) == {2**63 - 1}
    with graphtide.connect(DIR, token=(DIR / "tokens/read").read_text()) as reader:
        raises(graphtide.Unauthorized, reader.add_edges, [1], [2])
    raises(graphtide.Unauthorized, graphtide.connect, gateway_url(), token="admin-nonsense")


@trial
def loopback_and_files(c: Client) -> None:
    for pid in (pid for node in status()["nodes"] for pid in node["pids"]):
        for each in psutil.Process(pid).net_connections():
            assert each.laddr.ip.startswith("127."), (psutil.Process(pid).cmdline(), each)
    for path in (*(DIR / "tokens").iterdir(), DIR / "cluster.json", DIR / "client.json"):
        assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path


@trial
def never_imports_torch(c: Client) -> None:
    for pid in (pid for node in status()["nodes"] for pid in node["pids"]):
        assert "libtorch" not in Path(f"/proc/{pid}/maps").read_text()


@trial
def ingest_changes(c: Client) -> None:
    file, rows = TOP / "rows.jsonl", [json.dumps({"src": 16, "dst": n}) for n in range(10)]
    file.write_text("\n".join([*rows[:5], '{"src": 16, "dst": -1}', *rows[6:8]]) + "\n")
    done = cli("ingest", file, "--batch-rows", 2)
    assert done.returncode and "row" in done.stderr, done
    for count in (8, 10, 10):
        file.write_text("\n".join(rows[:count]) + "\n")
        ok("ingest", file, "--batch-rows", 3)
    file.write_text("\n".join([rows[1], *rows[1:], rows[0]]) + "\n")
    assert cli("ingest", file).returncode
    assert copies(16) == list(range(10))


@trial
def refusals(c: Client) -> None:
    save_model((8, 16, 16), TOP / "narrow.safetensors")
    assert cli("rollout", "--model", TOP / "narrow.safetensors").returncode
    assert cli("up", "--workers", 5).returncode
    assert status()["amiss"] is None


@trial
def restore_has_same_bits(c: Client) -> None:
    rng = np.random.default_rng()
    c.set_features(np.arange(1000, 9000), rng.normal(size=(8000, 16)))
    c.add_edges(rng.integers(1000, 9000, 80_000), 1000 + rng.zipf(1.3, 80_000) % 8000)
    ok("backup", TOP / "saved")
    later = (rng.integers(1000, 9000, 5000), 1000 + rng.zipf(1.3, 5000) % 8000)
    served = c.read(np.arange(9000), at_least=c.add_edges(*later)).embeddings
    model = TOP / "saved/model.safetensors"
    try:
        ok(
            "up",
            "--workers",
            3,
            "--cores",
            2,
            "--graph",
            TOP / "saved",
            "--model",
            model,
            dir=TOP / "r",
        )
        with graphtide.connect(TOP / "r") as other:
            assert (
                other.read(np.arange(9000), at_least=other.add_edges(*later)).embeddings == served
            ).all()
    finally:
        cli("down", dir=TOP / "r")


@trial
def bad_graph_is_not_loaded(c: Client) -> None:
    shutil.copytree(TOP / "saved", TOP / "bad")
    pq.write_table(
        pa.table({"src": [1], "dst": [-1], "kind": np.zeros(1, np.uint8)}),
        TOP / "bad/edges/z.parquet",
    )
    try:
        assert cli(
            "up", "--workers", 1, "--cores", 1, "--graph", TOP / "bad", dir=TOP / "x"
        ).returncode
        found = cli("status", "--json", dir=TOP / "x").stdout
        assert not found or not any(node["pids"] for node in json.loads(found)["nodes"])
    finally:
        cli("down", dir=TOP / "x")


@trial
def names_are_bounded(c: Client) -> None:
    async def many() -> Any:
        empty = graphtide.Updates([], [], [], [], np.zeros((0, 16)))
        async with graphtide.connect_async(DIR) as a:
            for start in range(0, 101_000, 1000):
                calls = (
                    a.write(empty, writer=f"n{n}", sequence=0) for n in range(start, start + 1000)
                )
                found = await asyncio.gather(*calls, return_exceptions=True)
            return found

    assert all(isinstance(each, graphtide.Overloaded) for each in asyncio.run(many()))
    c.write(edge(17, 0), writer="old", sequence=30_000), c.add_edges([17], [1])
    assert copies(17) == [0, 1]


@trial
def rotate_and_down(c: Client) -> None:
    first = c.write(edge(18, 0), writer="old", sequence=30_001)
    c.read([18], at_least=first)
    old, seen = (DIR / "tokens/write").read_text(), c.seen()
    ok("rotate-tokens")
    raises(graphtide.Unauthorized, graphtide.connect, DIR, token=old)
    with graphtide.connect(DIR, seen=seen) as new:
        assert new.write(edge(18, 0), writer="old", sequence=30_001) == first
        assert new.read([18]).positions[0] >= first and copies(18) == [0]
    pids = [pid for node in status()["nodes"] for pid in node["pids"]]
    ok("down")
    assert not [p for p in pids if psutil.pid_exists(p) and psutil.Process(p).status() != "zombie"]
    assert status()["amiss"]


if __name__ == "__main__":
    site.main()

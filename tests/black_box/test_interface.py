"""What the client, the HTTP API and the commands accept and refuse."""

import asyncio
import json
import signal
import stat
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pytest

import graphtide
from graphtide import AsyncClient
from graphtide_lab.faults.cluster import paused, send_signal, workers
from graphtide_lab.runners.chaos.clients.gateway import ARROW, as_arrow
from graphtide_lab.workloads.checked.social import save_model
from tests.black_box.clusters import (
    GRAPHTIDE,
    Cluster,
    edge,
    seconds_for,
)
from tests.cluster.waiting import eventually


def test_calls_may_be_empty_or_as_large_as_the_limit(cluster: Cluster) -> None:
    assert cluster.client.add_edges([], []) > 0
    most = 8_000_000 // 18
    cluster.client.remove_edges(np.full(most - 10, 12), np.arange(most - 10))
    with pytest.raises(graphtide.InvalidInput):
        cluster.client.remove_edges(np.full(most + 30000, 12), np.arange(most + 30000))
    assert len(cluster.client.read([]).positions) == 0
    ids = np.random.default_rng(0).integers(0, 200, 3_000_000)
    position = cluster.client.set_features(
        np.arange(200), np.random.default_rng(0).normal(size=(200, 16))
    )
    assert (
        cluster.client.read(ids, at_least=position).embeddings
        == cluster.client.read(np.arange(200)).embeddings[ids]
    ).all()


def test_invalid_input_is_refused_and_nothing_of_it_is_applied(cluster: Cluster) -> None:
    for call, arguments in (
        (cluster.client.add_edges, ([1, -1], [1, 1])),
        (cluster.client.add_edges, ([1, 2**63], [1, 1])),
        (cluster.client.add_edges, ([1, 1], [1, 1], [0, 256])),
        (cluster.client.set_features, ([1, 2], [[0] * 16, [1e4 + 0.01] * 16])),
        (cluster.client.set_features, ([1, 2], [[0] * 16, [np.nan] * 16])),
        (cluster.client.write, (None,)),
        (cluster.client.read, ([1.5],)),
        (cluster.client.read, (["a"],)),
        (cluster.client.adopt, ("x",)),
    ):
        with pytest.raises(graphtide.InvalidInput):
            call(*arguments)
    assert cluster.targets(1) == []


def test_threads_that_share_a_client_read_their_own_writes(cluster: Cluster) -> None:
    found = []

    def work(number: int) -> None:
        for turn in range(40):
            position = cluster.client.add_edges([14], [number * 40 + turn])
            found.append(
                (position, cluster.client.read([14], at_least=position).positions[0] >= position)
            )

    pool = [threading.Thread(target=work, args=(n,)) for n in range(24)]
    for thread in pool:
        thread.start()
    for thread in pool:
        thread.join()
    assert len(set(found)) == 960 and all(is_own for _, is_own in found)
    assert cluster.targets(14) == list(range(960))


def test_http_has_its_limits_and_roles(cluster: Cluster) -> None:
    one = {"updates": [{"src": "15", "dst": str(2**63 - 1)}]}
    assert (
        cluster.http("/v1/write", one, role="read")[0] == 403
        and cluster.http("/v1/write", one, role=None)[0] == 401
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
        assert (cluster.http(path, role=None)[0], cluster.http(path, role="read")[0]) == (
            401,
            200,
        ), path
    assert cluster.http("/healthz", role=None)[0] == cluster.http("/readyz", role=None)[0] == 200
    assert cluster.http("/v1/write", one, kind="text/csv")[0] == 415
    assert cluster.http("/v1/write?timeout=301", one)[0] == 400
    assert cluster.http(f"/v1/write?writer=h&sequence={2**63 - 1}", one)[0] in (200, 400)
    assert (
        cluster.http("/v1/write?writer=h2&sequence=1", json.dumps(one).encode().ljust(16_000_000))[
            0
        ]
        == 200
    )
    assert cluster.http("/v1/read", {"ids": list(range(10_000))})[0] == 200
    assert cluster.http("/v1/read", {"ids": list(range(10_001))})[0] == 400
    for count, expected in ((100_000, 200), (100_001, 400)):
        assert (
            cluster.http("/v1/read", as_arrow(pa.table({"id": np.arange(count)})), kind=ARROW)[0]
            == expected
        )
    assert set(cluster.targets(15)) == {2**63 - 1}
    with (
        graphtide.connect(
            cluster.folder, token=(cluster.folder / "tokens/read").read_text()
        ) as reader,
        pytest.raises(graphtide.Unauthorized),
    ):
        reader.add_edges([1], [2])
    with pytest.raises(graphtide.Unauthorized):
        graphtide.connect(cluster.gateway_url, token="admin-nonsense")


def test_every_socket_is_on_loopback_and_every_token_is_private(cluster: Cluster) -> None:
    for pid in cluster.pids():
        for each in psutil.Process(pid).net_connections():
            assert each.laddr.ip.startswith("127."), (psutil.Process(pid).cmdline(), each)
    for path in (
        *(cluster.folder / "tokens").iterdir(),
        cluster.folder / "cluster.json",
        cluster.folder / "client.json",
    ):
        assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path


def test_no_server_imports_torch(cluster: Cluster) -> None:
    for pid in cluster.pids():
        assert "libtorch" not in Path(f"/proc/{pid}/maps").read_text()


def test_another_width_or_number_of_workers_is_refused_and_harms_nothing(
    cluster: Cluster, tmp_path: Path
) -> None:
    save_model((8, 16, 16), tmp_path / "narrow.safetensors")
    assert cluster.run("rollout", "--model", tmp_path / "narrow.safetensors").returncode
    assert cluster.run("up", "--workers", 5).returncode
    assert cluster.status()["amiss"] is None


def test_readyz_needs_no_worker(cluster: Cluster) -> None:
    assert cluster.http("/readyz", role=None)[0] == 200
    with paused([worker["pid"] for worker in workers(cluster.status())]):
        time.sleep(3)
        assert (cluster.http("/readyz", role=None)[0], cluster.http("/healthz", role=None)[0]) == (
            200,
            200,
        )
    eventually(
        lambda: cluster.http("/readyz", role=None)[0] == 200 and not cluster.status()["amiss"]
    )


@pytest.mark.alone
def test_ready_waits_for_its_node_to_catch_up(own_cluster: Cluster) -> None:
    """A worker that has restarted answers `status`, and cannot catch up without its peer."""

    def is_ready(*words: str) -> bool:
        command = [
            *GRAPHTIDE,
            "ready",
            *words,
            "--log",
            urls,
            "--token",
            own_cluster.token("admin"),
        ]
        return not subprocess.run(command, capture_output=True).returncode

    urls = ",".join(own_cluster.status()["urls"])
    assert is_ready("--name", "worker-0") and not is_ready("--name", "nobody")
    worker, other = (n for n in own_cluster.status()["nodes"] if "worker" in n["roles"])
    with paused(other["pids"]):
        send_signal(worker["pids"][1:], signal.SIGKILL)
        eventually(lambda: any(w["node"] == worker["name"] for w in workers(own_cluster.status())))
        assert not is_ready("--name", worker["name"])
    eventually(lambda: is_ready("--name", worker["name"]))
    assert not own_cluster.client.read(np.arange(100), timeout=2).stale.any()


def test_down_ends_every_process_even_after_new_tokens(own_cluster: Cluster) -> None:
    first = own_cluster.client.write(edge(18, 0), writer="old", sequence=30_001)
    own_cluster.client.read([18], at_least=first)
    old, seen = (own_cluster.folder / "tokens/write").read_text(), own_cluster.client.seen()
    own_cluster.succeed("rotate-tokens")
    with pytest.raises(graphtide.Unauthorized):
        graphtide.connect(own_cluster.folder, token=old)
    with graphtide.connect(own_cluster.folder, seen=seen) as new:
        assert new.write(edge(18, 0), writer="old", sequence=30_001) == first
        assert new.read([18]).positions[0] >= first and own_cluster.targets(18) == [0]
    pids = own_cluster.pids()
    own_cluster.succeed("down")
    assert not [p for p in pids if psutil.pid_exists(p) and psutil.Process(p).status() != "zombie"]
    assert own_cluster.status()["amiss"]


@pytest.mark.alone
def test_a_read_that_waits_ends_at_its_timeout_or_when_the_client_closes(cluster: Cluster) -> None:
    began = time.monotonic()
    with pytest.raises(graphtide.Unavailable):
        cluster.client.read([1], at_least=2**40, timeout=1)
    assert 0.95 < time.monotonic() - began < 2
    cluster.client.read([1], timeout=1)

    async def closing() -> None:
        a = await graphtide.connect_async(cluster.folder)
        read = asyncio.ensure_future(a.read([1], at_least=2**40))
        writes = [asyncio.ensure_future(a.add_edges([13], [n])) for n in range(100)]
        await asyncio.sleep(0)
        await a.close()
        found = await asyncio.wait_for(asyncio.gather(read, *writes, return_exceptions=True), 1)
        assert isinstance(found[0], graphtide.Unavailable) and all(
            type(p) is int for p in found[1:]
        ), found

    asyncio.run(closing())
    assert cluster.targets(13) == list(range(100))


@pytest.mark.alone
def test_every_call_keeps_its_timeout(own_cluster: Cluster) -> None:
    """With every node paused. A timeout of 3 s is the planted error."""
    calls = {
        "write": (edge(50, 1),),
        "add_edges": ([50], [2]),
        "remove_edges": ([50], [2]),
        "set_features": ([50], np.ones((1, 16))),
        "remove_vertices": ([50],),
        "read": ([50],),
    }

    async def asynchronous(a: AsyncClient, name: str) -> float:
        began = time.monotonic()
        call = getattr(a, name)(*calls[name], timeout=1)
        [error] = await asyncio.gather(call, return_exceptions=True)
        assert isinstance(error, graphtide.Error), error
        return time.monotonic() - began

    async def all_of_them() -> tuple[list[float], float]:
        everyone = own_cluster.pids()
        async with graphtide.connect_async(own_cluster.folder) as a:
            with paused(everyone), ThreadPoolExecutor() as pool:
                usual = pool.submit(
                    seconds_for, pytest.raises, graphtide.Unavailable, own_cluster.client.read, [50]
                )
                took = [await asynchronous(a, name) for name in calls]
                for name, words in calls.items():
                    took.append(
                        seconds_for(
                            pytest.raises,
                            graphtide.Error,
                            getattr(own_cluster.client, name),
                            *words,
                            timeout=1,
                        )
                    )
                for target in (own_cluster.folder, own_cluster.gateway_url, status_urls):
                    more = {"token": token, "timeout": 1}
                    took.append(
                        seconds_for(
                            pytest.raises, graphtide.Error, graphtide.connect, target, **more
                        )
                    )
                assert (
                    seconds_for(
                        pytest.raises, graphtide.Error, own_cluster.client.read, [50], timeout=3
                    )
                    > 1.3
                )
                return took, usual.result()

    status_urls, token = (
        own_cluster.status()["urls"],
        (own_cluster.folder / "tokens/write").read_text(),
    )
    took, usual = asyncio.run(all_of_them())
    eventually(lambda: not own_cluster.status()["amiss"])
    assert max(took) < 1.3 and 29.5 < usual < 30.5

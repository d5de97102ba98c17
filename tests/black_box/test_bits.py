"""Neither the history nor the shape of a cluster changes a bit of any answer."""

import asyncio
import contextlib
from pathlib import Path

import numpy as np

import graphtide
from graphtide import AsyncClient
from tests.black_box.clusters import (
    Cluster,
    from_backup,
    running,
)


def test_a_restore_on_other_workers_has_the_same_bits(cluster: Cluster, tmp_path: Path) -> None:
    rng, client, ids = np.random.default_rng(0), cluster.client, np.arange(9000)
    client.set_features(np.arange(1000, 9000), rng.normal(size=(8000, 16)))
    client.add_edges(rng.integers(1000, 9000, 80_000), 1000 + rng.zipf(1.3, 80_000) % 8000)
    backup = cluster.new_backup()
    later = (rng.integers(1000, 9000, 5000), 1000 + rng.zipf(1.3, 5000) % 8000)
    served = client.read(ids, at_least=client.add_edges(*later)).embeddings
    with running(tmp_path / "other", "--workers", 3, "--cores", 2, *from_backup(backup)) as other:
        position = other.client.add_edges(*later)
        assert (other.client.read(ids, at_least=position).embeddings == served).all()


def test_history_and_shape_change_no_bit(cluster: Cluster, tmp_path: Path) -> None:
    """After 300,000 batches, each bit is as in clusters that begin from the backup."""
    ids, rng = 10**6 + np.arange(300), np.random.default_rng(0)

    async def churn(a: AsyncClient) -> None:
        saved = 0
        while saved < 1000:
            op = rng.choice(4, 6, p=[0.45, 0.35, 0.19, 0.01])
            rows = rng.normal(size=(6, 16)) * 10.0 ** rng.integers(-20, 4)
            src, dst = ids[rng.zipf(1.3, (2, 6)) % 300]
            with contextlib.suppress(graphtide.Overloaded):  # as on a busy machine
                await a.write(graphtide.Updates(op, src, dst, 0 * op, rows), timeout=120)
                saved += 1

    async def many() -> None:
        async with graphtide.connect_async(cluster.folder) as a:
            await asyncio.gather(*(churn(a) for _ in range(300)))

    asyncio.run(many())
    right = cluster.client.read(ids, at_least=cluster.client.add_edges([], [])).embeddings
    with running(tmp_path / "other", *from_backup(cluster.new_backup())) as restored:
        other = restored.client
        assert (other.read(ids).embeddings == right).all()
        for count, cores, replicas in ((1, 4, 1), (5, 1, 1), (2, 3, 2)):
            restored.succeed("resize", "--workers", count, "--cores", cores, "--replicas", replicas)
            assert all((other.read(ids).embeddings == right).all() for _ in range(20))
        planted = other.read(ids, at_least=other.add_edges(ids[:1], ids[1:2])).embeddings
        assert (planted != right).any()

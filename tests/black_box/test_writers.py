"""What the cluster remembers of writers, at the documented limits."""

import asyncio
import contextlib
import time
from typing import Any

import pytest

import graphtide
from graphtide import Client
from graphtide_lab.faults.cluster import paused
from tests.black_box.clusters import (
    NO_UPDATES,
    Cluster,
    edge,
)


def test_sequences_may_have_gaps_and_one_that_is_too_old_is_refused(cluster: Cluster) -> None:
    async def many() -> Any:
        async with graphtide.connect_async(cluster.folder) as a:
            await a.write(edge(10, 0), writer="old", sequence=0)
            for start in range(2, 20_000, 200):
                await asyncio.gather(
                    *(
                        a.write(NO_UPDATES, writer="old", sequence=s)
                        for s in range(start, start + 200)
                    )
                )

    asyncio.run(many())
    with pytest.raises(graphtide.InvalidInput):
        cluster.client.write(edge(10, 0), writer="old", sequence=0)
    with pytest.raises(graphtide.InvalidInput):
        cluster.client.write(edge(10, 1), writer="old", sequence=1)
    cluster.client.write(
        edge(10, 2), writer="old", sequence=20_001 - 8191
    )  # the oldest that must be remembered
    cluster.client.write(edge(10, 3), writer="old", sequence=29_000)
    late = cluster.client.write(edge(10, 4), writer="old", sequence=28_900)
    assert cluster.client.write(edge(10, 4), writer="old", sequence=28_900) == late
    assert cluster.targets(10) == [0, 3, 4], cluster.targets(10)


def test_a_forgotten_writer_may_go_on_but_not_back(cluster: Cluster) -> None:
    cluster.client.write(edge(11, 0), writer="gone", sequence=5)
    cluster.succeed("writers forget", "gone")
    with pytest.raises(graphtide.InvalidInput):
        cluster.client.write(edge(11, 0), writer="gone", sequence=5)
    cluster.client.write(edge(11, 1), writer="gone", sequence=6)
    with pytest.raises(graphtide.InvalidInput):
        cluster.client.write(edge(11, 0), writer="gone", sequence=5)
    assert cluster.targets(11) == [0, 1]


def test_a_new_name_past_the_limit_is_refused_and_known_writers_go_on(own_cluster: Cluster) -> None:
    async def many() -> Any:
        async with graphtide.connect_async(own_cluster.folder) as a:
            for start in range(0, 101_000, 1000):
                calls = (
                    a.write(NO_UPDATES, writer=f"n{n}", sequence=0)
                    for n in range(start, start + 1000)
                )
                found = await asyncio.gather(*calls, return_exceptions=True)
            return found

    own_cluster.client.write(NO_UPDATES, writer="old", sequence=0)
    assert all(isinstance(each, graphtide.Overloaded) for each in asyncio.run(many()))
    own_cluster.client.write(edge(17, 0), writer="old", sequence=30_000)
    own_cluster.client.add_edges([17], [1])
    assert own_cluster.targets(17) == [0, 1]


async def write_patiently(client: graphtide.AsyncClient, name: str) -> int:
    """A busy machine refuses some of a thousand writes at once."""
    while True:
        with contextlib.suppress(graphtide.Overloaded):
            return await client.write(NO_UPDATES, writer=name, sequence=0)


def test_sessions_are_bounded_and_an_expired_one_applies_nothing_twice(
    own_cluster: Cluster,
) -> None:
    """Each name that begins with `~` is a session. The first is expired early."""

    def session(client: Client, update: graphtide.Updates) -> dict[str, Any]:
        with pytest.raises(graphtide.OutcomeUnknown) as raised:
            client.write(update, timeout=0.5)
        return {"writer": raised.value.writer, "sequence": raised.value.sequence}

    async def many(stem: str) -> None:
        async with graphtide.connect_async(own_cluster.folder) as a:
            for first in range(0, 101_000, 1000):
                names = (f"{stem}-{n:016x}" for n in range(first, first + 1000))
                await asyncio.gather(*(write_patiently(a, name) for name in names))

    with (
        graphtide.connect(own_cluster.folder) as old,
        graphtide.connect(own_cluster.folder) as newer,
    ):
        old.add_edges([51], [0])
        with paused(own_cluster.pids("log")):
            pair = session(old, edge(51, 1))
        position = old.write(edge(51, 1), **pair)
        assert old.write(edge(51, 1), **pair) == position
        time.sleep(3)
        newer.add_edges([], [])
        with paused(own_cluster.pids("log")):
            stem = session(newer, NO_UPDATES)["writer"].partition("-")[0]
        with contextlib.suppress(graphtide.InvalidInput):  # the last begin after the early expiry
            asyncio.run(many(stem))
        time.sleep(3)
        assert 80_000 < own_cluster.metric("writer_sessions") <= 100_000
        with pytest.raises(graphtide.InvalidInput):
            old.write(edge(51, 1), **pair)
        old.add_edges([51], [2])
    assert own_cluster.targets(51) == [0, 1, 2]

"""What is made of a leader's answers about its followers."""

import asyncio
import itertools

from graphtide.log import stream_replicas
from graphtide.log.nats.client.streams import REGISTRY, NatsStream
from graphtide.log.stream_replicas import StreamHealth


def copies_reported(monkeypatch, answers):
    async def health(stream, _):
        return StreamHealth(stream.name, "log-0", next(answers), 0, 0, 0, {})

    monkeypatch.setattr(NatsStream, "health", health)
    monkeypatch.setattr(stream_replicas, "STREAMS", [REGISTRY])
    return asyncio.run(stream_replicas.stream_health(None))[REGISTRY.name].current_copies


def test_a_follower_that_is_behind_for_a_moment_counts_as_current(monkeypatch):
    monkeypatch.setattr(stream_replicas, "_CATCH_UP_S", 10.0)  # however slow this machine is
    assert copies_reported(monkeypatch, iter([2, 3])) == 3


def test_one_that_stays_behind_does_not(monkeypatch):
    assert copies_reported(monkeypatch, itertools.repeat(2)) == 2

"""A builder's calls to a loader that is overrun, with a clock that the test moves."""

import random
from types import SimpleNamespace

from graphtide.cluster.loading import shuffle


def test_a_builder_outlasts_a_loader_that_drops_it_for_two_minutes_and_leaves_it_room(monkeypatch):
    calls_s, pauses_s = [], []

    def now_s():
        return sum(calls_s) + sum(pauses_s)

    def drop_the_handshake(*_):
        if now_s() > 120:
            return ["rows"]
        calls_s.append(5)
        raise ConnectionError("EOF occurred in violation of protocol")

    monkeypatch.setattr(shuffle, "time", SimpleNamespace(monotonic=now_s, sleep=pauses_s.append))
    monkeypatch.setattr(random, "uniform", lambda least, most: (least + most) / 2)
    monkeypatch.setattr(shuffle, "_fetch", drop_the_handshake)
    assert shuffle.fetch(None, ("127.0.0.1", 1), None, lambda: None) == ["rows"]
    assert sum(pauses_s) >= sum(calls_s)

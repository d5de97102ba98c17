"""A timeout ends a step that has stopped getting further, and no other."""

import asyncio
from types import SimpleNamespace

import pytest

from graphtide.cluster import bootstrap, waiting
from graphtide.protocol.access import Access
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.tokens import new_token
from tests.log.rig import free_ports


def wait_through(fractions, monkeypatch):
    """Each fraction is seen 200 s after the last. Returns those that were reported."""
    reported = []

    async def step():
        while len(reported) < len(fractions):  # noqa: ASYNC110
            await asyncio.sleep(0)

    monkeypatch.setattr(waiting, "CHECK_INTERVAL_S", 0.001)
    monkeypatch.setattr(waiting, "time", SimpleNamespace(monotonic=lambda: 200 * len(reported)))
    patience = waiting.StepWaiter(300, lambda _, fraction: reported.append(fraction))
    patience.wait(step(), lambda: "loading", lambda: fractions[len(reported)])
    return reported


def test_a_step_that_makes_progress_outlasts_the_timeout(monkeypatch):
    fractions = [None, 0.1, 0.2, 0.3, 0.9]
    assert wait_through(fractions, monkeypatch) == fractions


def test_one_that_keeps_beginning_again_does_not(monkeypatch):
    with pytest.raises(ClusterError, match="gave up after 300 s of loading"):
        wait_through([0.1, 0.2, 0.1, 0.2, 0.1], monkeypatch)


@pytest.mark.timeout(60)
def test_a_log_that_is_gone_does_not_keep_a_command_asking_about_the_clock(monkeypatch):
    monkeypatch.setattr(bootstrap, "_CLOCK_ANSWER_S", 0.1)
    [port] = free_ports(1)
    assert bootstrap.why_clock_is_held(Access([f"127.0.0.1:{port}"], new_token())) is None

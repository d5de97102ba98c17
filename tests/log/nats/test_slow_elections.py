"""Whom a node calls to an election, and when, if every sync of both voters takes 0.2 s."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from graphtide.log.nats.server.elections import Steering
from graphtide.log.nats.server.quorum import Elections, SyncTimes
from graphtide.log.nats.server.votes import to_others
from tests.log.nats.test_quorum import running

SYNC_S = 0.2
OWN, OTHER = (replace(running(node, "c", "ab"), syncs=SyncTimes(SYNC_S, SYNC_S)) for node in "ab")

pytestmark = pytest.mark.xfail(
    strict=True, reason="journal/bugs/known_k24_slow_disks_stop_elections.md"
)


def test_an_election_is_given_the_time_that_the_disks_take_to_store_it():
    elections = Elections()
    assert elections.due(OWN, [OTHER], 0)
    assert not elections.due(OWN, [OTHER], 0.8 + 11 * SYNC_S)
    assert elections.due(OWN, [OTHER], 4)


def test_of_two_voters_that_would_tie_only_one_gets_the_first_call():
    called, steering = [], Steering()
    log = SimpleNamespace(publish=lambda subject, *_: called.append(subject))
    with steering.running(SimpleNamespace(), log):
        steering.steer(log, OWN, [OTHER], 0)
    assert [each for each in called if each.endswith(".order")] == [to_others("a") + "order"]

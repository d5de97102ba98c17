"""The real caller of elections, with slow voters that behave as nats-server's source says."""

import asyncio
import heapq
import random
from itertools import count
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from graphtide.log.connection import NoAnswer
from graphtide.log.nats.server.elections import Steering
from graphtide.log.nats.server.quorum import (
    ELECTION_S,
    Elections,
    RaftGroup,
    SyncTimes,
    slow_sync_s,
)
from graphtide.log.nats.server.raft import _VOTE_REQUEST, holdings, raft_groups
from graphtide.log.nats.server.votes import to_node
from tests.log.nats.test_quorum import running

SYNC_S = 0.2
OWN, OTHER = (replace(running(node, "c", "ab"), syncs=SyncTimes(SYNC_S, SYNC_S)) for node in "ab")
SEEDS = range(50)


class Election:
    """One group whose leader is gone. Storing a term or a vote takes a voter two syncs."""

    def __init__(self, seed, logs, sync_s, busy="", paused=""):
        """The `busy` answer no request. The `paused` vote, but never stand."""
        self.calls, self.now_s = 0, 0.0
        self._rng, self._sync_s, self._busy, self._paused = (
            random.Random(seed),
            sync_s,
            busy,
            paused,
        )
        self._events, self._order = [], count()
        self._voters = [
            SimpleNamespace(
                name=name,
                index=index,
                term=1 + seed,
                state="FOLLOWER",
                leader="gone",
                vote="",
                free_s=0,
                timer=None,
            )
            for name, index in zip("abc", logs, strict=False)
        ]

    def run(self):
        """Until one leads, or for a minute."""
        steering, log = Steering(), SimpleNamespace(publish=self._publish)
        with steering.running(SimpleNamespace(), log):
            self._steer(steering, log)
            while self.now_s < 60 and all(each.state != "LEADER" for each in self._voters):
                self.now_s, _, action = heapq.heappop(self._events)
                action()
        return self

    def _at(self, at_s, action, *arguments):
        heapq.heappush(self._events, (at_s, next(self._order), lambda: action(*arguments)))

    def _steer(self, steering, log):
        own, *peers = (
            replace(
                running(each.name, "", [voter.name for voter in self._voters]),
                groups={
                    "order": RaftGroup(each.name, each.state, each.term, each.index, 0, each.leader)
                },
                syncs=SyncTimes(self._sync_s, self._sync_s),
            )
            for each in self._voters
        )
        before = len(self._events)
        steering.steer(log, own, peers, self.now_s)
        self.calls += len(self._events) > before
        self._at(self.now_s + 0.1, self._steer, steering, log)

    def _publish(self, subject, body, *_):
        for voter in self._voters:
            if subject in (to_node(voter.name) + "order", "$NRG.V.order"):
                term, _, index, name = _VOTE_REQUEST.unpack(body)
                self._at(
                    self.now_s, self._ask, voter, term, index, name.strip(b"\0").decode(), None
                )

    def _store(self, voter, **changes):
        if any(getattr(voter, name) != value for name, value in changes.items()):
            vars(voter).update(changes)
            voter.free_s = max(voter.free_s, self.now_s) + 2 * self._sync_s

    def _ask(self, voter, term, index, name, candidate):
        if voter.name in self._busy or term < voter.term:
            return
        if voter.free_s > self.now_s:
            self._at(voter.free_s, self._ask, voter, term, index, name, candidate)
            return
        if is_new := term > voter.term:
            self._store(voter, term=term, vote="", state="FOLLOWER", leader="")
        if voter.vote in ("", name) and index >= voter.index:
            self._store(voter, vote=name)
            voter.timer = None
            self._at(max(voter.free_s, self.now_s), self._count, candidate, term)
        elif is_new:
            voter.timer = voter.free_s + self._rng.uniform(0.1, 0.8)
            self._at(voter.timer, self._stand, voter)

    def _stand(self, voter):
        if voter.timer == self.now_s and voter.name not in self._paused:
            self._store(voter, term=voter.term + 1, vote="", state="CANDIDATE")
            self._store(voter, vote=voter.name)
            for other in self._voters:
                if other is not voter:
                    self._at(
                        voter.free_s, self._ask, other, voter.term, voter.index, voter.name, voter
                    )

    def _count(self, candidate, term):
        if candidate and (candidate.state, candidate.term) == ("CANDIDATE", term):
            candidate.state = "LEADER"


@pytest.mark.parametrize("sync_s", [0.001, 0.04, 0.2, 0.4])
@pytest.mark.parametrize("logs", [(9, 9), (8, 9), (9, 9, 9), (9, 8, 8), (7, 8, 9)])
def test_one_call_gives_a_leader_however_slow_the_disks_are(logs, sync_s):
    for seed in SEEDS:
        election = Election(seed, logs, sync_s).run()
        assert election.calls == 1
        assert election.now_s <= 0.8 + (6 if sync_s > 0.05 else 10) * sync_s


@pytest.mark.parametrize(("sync_s", "limit_s"), [(0.001, 2.2), (0.04, 3), (0.2, 6.4)])
@pytest.mark.parametrize("logs", [(9, 9, 8), (9, 9, 9)])
def test_two_elect_a_leader_beside_a_third_that_has_returned_and_is_too_busy_to_vote(
    logs, sync_s, limit_s
):
    assert max(Election(seed, logs, sync_s, busy="c").run().now_s for seed in SEEDS) < limit_s


@pytest.mark.parametrize(("sync_s", "calls"), [(0.001, 1), (0.2, 2)])
def test_a_favourite_that_does_not_stand_is_passed_over(sync_s, calls):
    assert max(Election(seed, (9, 9), sync_s, paused="a").run().calls for seed in SEEDS) == calls


def test_an_election_is_given_the_time_that_the_disks_take_to_store_it():
    elections = Elections()
    assert elections.due(OWN, [OTHER], 0)
    assert not elections.due(OWN, [OTHER], 0.8 + 11 * SYNC_S)
    assert elections.due(OWN, [OTHER], 4)


def test_an_election_is_not_ended_on_the_strength_of_an_old_report():
    own, *peers = (running(node, "") for node in "abc")
    old = [replace(each, groups_age_s=1) for each in peers]
    elections = Elections()
    assert not elections.due(own, peers, 0)
    assert not elections.due(own, old, ELECTION_S + 0.9)
    assert elections.due(own, [peers[0], old[1]], ELECTION_S + 0.9)


@pytest.mark.parametrize("report", [raft_groups, holdings])
def test_a_server_is_given_the_time_that_slow_disks_hold_its_reports_up(report):
    async def request(_subject, _query, timeout_s):
        if timeout_s < 4:
            raise NoAnswer("timed out")
        return SimpleNamespace(body=b"{}")

    def ask(*nodes):
        return asyncio.run(report(SimpleNamespace(request=request), "a", slow_sync_s(nodes)))

    assert ask(OWN, OTHER, running("c", "c")) == {}
    with pytest.raises(NoAnswer):
        ask(OWN, running("b", "c"), running("c", "c"))

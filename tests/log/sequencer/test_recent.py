"""What a sequencer tells readers of the last 2 s."""

from graphtide.log.messages import HEARTBEAT_S, Mark, RecentPositionsQuery
from tests.log.sequencer.test_leader import new_leader


def cut_with(leader, request, now_s):
    leader.receive("reply", request, now_s)
    cut, [(_, answer)] = leader.propose(now_s)
    leader.confirm(cut, now_s)
    return cut, [each.position for each in answer.outcomes]


def test_a_recap_dates_each_position_and_a_successor_takes_all_before_it_to_be_old():
    leader = new_leader([])
    cuts = [cut_with(leader, Mark(0, 1), now_s)[0] for now_s in (1.0, 8.55, 9.75)]
    cut, positions = cut_with(leader, RecentPositionsQuery(), 10.0)
    assert positions == [3] * 3 + [2] * 12 + [1] * 5
    assert cut_with(new_leader([*cuts, cut], 10.1), RecentPositionsQuery(), 10.2)[1] == [3] * 20


def test_recaps_are_answered_soon_but_cannot_make_cuts_run_back_to_back():
    leader = new_leader([])
    cut_with(leader, RecentPositionsQuery(), 1.0)
    assert leader.due_s() == 1.0 + HEARTBEAT_S
    leader.receive("reply", RecentPositionsQuery(is_awaited=False), 1.001)
    assert leader.due_s() == 1.0 + HEARTBEAT_S
    leader.receive("reply", RecentPositionsQuery(), 1.001)
    assert leader.due_s() == 1.02

from graphtide.metadata.membership import Assignment
from graphtide.node.worker.config import WorkerConfig
from graphtide.node.worker.snapshots import REPLAY_RECORDS, TURNS, Pace, Schedule


def turns(
    assignment: Assignment, workers: int, started_s: int, interval_s: float = 64
) -> list[int]:
    schedule, taken = Schedule(Pace(interval_s), assignment, workers, started_s), []
    for now_s in range(started_s, 400):
        if schedule.is_due(now_s, 0, lag_s=0):
            schedule.restart(now_s, 0)
            taken.append(now_s)
    return taken


def test_a_snapshot_is_due_by_time_or_by_volume_since_the_last() -> None:
    schedule = Schedule(Pace(60), assignment=Assignment(0, 0), workers=4, now_s=0)
    schedule.restart(now_s=75, records=500)
    assert not schedule.is_due(134, 499 + REPLAY_RECORDS, lag_s=0)
    assert schedule.is_due(135, 500, lag_s=0)
    assert schedule.is_due(76, 500 + REPLAY_RECORDS, lag_s=0)


def test_few_workers_each_have_a_turn_of_their_own() -> None:
    taken = sorted(
        now_s for index in range(4) for now_s in turns(Assignment(0, index), 4, started_s=0)
    )
    assert taken == list(range(48, 400, 16))


def test_many_workers_share_a_few_turns_whenever_they_started() -> None:
    taken = {
        now_s for index in range(250) for now_s in turns(Assignment(0, index), 250, index, 120)
    }
    assert len({now_s % 120 for now_s in taken}) == TURNS


def test_replicas_do_not_save_one_partition_at_the_same_moment() -> None:
    first, second = (turns(Assignment(replica, 0), workers=1, started_s=0) for replica in range(2))
    assert (first[:2], second[:2]) == ([64, 128], [96, 160])


def test_a_lagging_worker_puts_a_snapshot_off_but_not_for_ever() -> None:
    schedule = Schedule(Pace(60), assignment=Assignment(0, 0), workers=1, now_s=0)
    assert not schedule.is_due(89, 0, lag_s=5)
    assert schedule.is_due(89, 0, lag_s=0.1)
    assert schedule.is_due(90, 0, lag_s=5)
    assert not schedule.is_due(1, 2 * REPLAY_RECORDS, lag_s=5)
    assert schedule.is_due(1, 3 * REPLAY_RECORDS, lag_s=5)


def saves_in_a_minute(records_per_s: int, size_bytes: int, lag_s: float = 0) -> int:
    """Of a worker with eight cores, whose turn by the clock does not come."""
    schedule, saves = Schedule(Pace(1000, cores=8), Assignment(0, 0), workers=1, now_s=0), 0
    schedule.size_bytes = size_bytes
    for now_s in range(61):
        if schedule.is_due(now_s, now_s * records_per_s, lag_s):
            schedule.restart(now_s, now_s * records_per_s)
            saves += 1
    return saves


def test_more_cores_may_have_more_to_replay() -> None:
    assert saves_in_a_minute(400_000, size_bytes=10**9) == 2


def test_however_much_is_written_saving_takes_only_its_share() -> None:
    assert saves_in_a_minute(3_000_000, size_bytes=10**6) == 15
    assert saves_in_a_minute(3_000_000, size_bytes=10**9) == 3
    assert saves_in_a_minute(30_000_000, size_bytes=10**9) == 3
    assert saves_in_a_minute(3_000_000, size_bytes=10**9, lag_s=5) == 1


def saves_in_an_hour(pace: Pace, cost_s: float, records_per_s: int = 0) -> list[int]:
    """When they began. Each lasts three times what it takes from the dataflow."""
    schedule, began, now_s = Schedule(pace, Assignment(0, 0), workers=1, now_s=0), [], 0
    while (now_s := now_s + 1) < 3600:
        if schedule.is_due(now_s, now_s * records_per_s, lag_s=0):
            began.append(now_s)
            now_s, schedule.cost_s = now_s + int(3 * cost_s), cost_s
            schedule.restart(now_s, now_s * records_per_s, began_s=began[-1])
    return began


def test_a_dear_save_is_rare_but_the_first_is_not_put_off() -> None:
    assert saves_in_an_hour(Pace(60), cost_s=1) == list(range(60, 3600, 60))
    assert saves_in_an_hour(Pace(60), cost_s=58) == [60, 960, 1860, 2760]
    assert saves_in_an_hour(Pace(60), cost_s=61, records_per_s=10**7) == [1, 916, 1831, 2746]


def test_an_interval_that_was_set_holds_whatever_a_save_costs() -> None:
    config = WorkerConfig(node="w", log_urls=[], token="", assignment=None, snapshot_interval_s=300)
    assert saves_in_an_hour(Pace.of(config), cost_s=58) == list(range(300, 3600, 300))

"""Which spares the placer starts and dismisses, from one heartbeat to the next."""

from graphtide.cluster.ray.placement import Machine, PlacedWorker, Size, WorkerPool
from graphtide.cluster.ray.spares import (
    HEARTBEATS_PER_TRY,
    MOST_TRIES,
    REMEMBERED_HEARTBEATS,
    RaySpares,
)
from graphtide.metadata.membership import Assignment
from graphtide.metadata.worker_faults import Fault
from graphtide.metadata.worker_status import WorkerStatus

SIZES = {0: Size(1)}
MACHINES = [Machine(host, "id", cpus=2) for host in "abcdef"]
CUT_OFF = Fault("cut off", True)


class Cluster:
    """Of one worker, which begins on machine `a`."""

    def __init__(self) -> None:
        self.pool, self.spares = WorkerPool([PlacedWorker("first", "a", 0)]), RaySpares()
        self.incarnation = "x"

    def beat(self, holder: str = "", fault: Fault | None = None, has_room: bool = True) -> str:
        """The worker on that host holds the assignment. Returns all workers' hosts afterwards."""
        pool, held = self.pool, Assignment(0, 0)
        statuses = [
            WorkerStatus(
                node=each.name, pid=1, incarnation=self.incarnation, assignment=held, fault=fault
            )
            for each in pool.workers
            if each.host == holder
        ]
        self.spares.note(statuses)
        surplus = self.spares.surplus(pool, SIZES, has_room)
        pool.keep_only({each.name for each in pool.workers} - surplus)
        if has_room:
            self.spares.place(pool, SIZES, MACHINES, [])
        return "".join(each.host for each in pool.workers)


def test_a_straggler_is_dismissed_only_once_a_spare_elsewhere_has_its_assignment() -> None:
    cluster = Cluster()
    assert [cluster.beat("a", CUT_OFF), cluster.beat(), cluster.beat("b")] == ["ab", "ab", "b"]


def test_a_worker_that_answers_only_now_and_then_has_a_spare_only_while_it_is_silent() -> None:
    cluster = Cluster()
    assert [cluster.beat(holder) for holder in ("a", "", "a", "", "", "a")] == [*"aaaa", "ab", "a"]


def test_the_spare_for_a_silent_worker_is_dismissed_once_that_has_restarted() -> None:
    cluster = Cluster()
    assert [cluster.beat(holder) for holder in ("a", "", "")] == ["a", "a", "ab"]
    cluster.incarnation = "y"
    assert cluster.beat("a") == "a"


def test_a_spare_is_started_for_one_that_asks_to_be_replaced_and_whose_answers_come_too_late() -> (
    None
):
    cluster = Cluster()
    cluster.beat("a")
    cluster.spares.note([], askers={"another"})
    assert cluster.beat("a") == "a"
    cluster.spares.note([], askers={"x"})
    assert cluster.beat("a") == "ab"


def test_no_spare_is_started_for_a_fault_that_no_machine_would_mend() -> None:
    assert Cluster().beat("a", Fault("starved", False)) == "a"


def test_spares_that_decline_are_few_and_stay_until_the_fault_has_long_passed() -> None:
    cluster = Cluster()
    for call in range(10 * HEARTBEATS_PER_TRY):
        hosts = cluster.beat("a", None if call % 3 else CUT_OFF)
    assert (hosts, cluster.pool.ever_placed) == ("abcd", MOST_TRIES)
    assert [cluster.beat("a") for _ in range(REMEMBERED_HEARTBEATS)][-1] == "a"


def test_a_spare_gives_way_to_a_worker_that_has_no_room() -> None:
    cluster = Cluster()
    cluster.beat("a", CUT_OFF)
    assert cluster.beat("a", CUT_OFF, has_room=False) == "a"

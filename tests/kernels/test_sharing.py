"""One call of a kernel, on many threads."""

import threading

import numpy as np
import pytest

from graphtide.kernels.atomics import fetch_add, peek
from graphtide.kernels.compiling import kernel
from graphtide.kernels.threads import PerThread, Pool, claims

PATIENCE_S = 60


@kernel
def _add_up(work, numbers, own):
    count = total = 0
    for some in claims(work):
        for i in some:
            count, total = count + 1, total + numbers[i]
            own[0] += 1
    return count, own[1] == work.thread, total / 2


@kernel
def _meet(work, arrived, failing):
    """It waits a while for as many threads as there are items."""
    fetch_add(arrived, 0, 1)
    for _ in range(1 << 28):
        if peek(arrived, 0) == work.count:
            break
    if work.thread == failing:
        raise ValueError("on that thread")
    return work.thread


def meet(pool, failing=-1):
    """No helper has to join a call, so it may take several."""
    for _ in range(200):
        threads = pool.share(pool.cores, 1, _meet, np.zeros(1, np.int64), failing)
        if len(threads) == pool.cores:
            break
    return sorted(threads)


def add_up(pool, own, count):
    counts, are_own, halves = zip(
        *pool.share(count, 3, _add_up, np.arange(count), own), strict=True
    )
    assert (sum(counts), all(are_own), sum(halves)) == (count, True, count * (count - 1) / 4)


def test_every_item_is_taken_once_while_tasks_share_their_work_too():
    pool, own = Pool(4), PerThread(np.array([0, thread]) for thread in range(4))
    for count in range(1, 2000):
        tasks = [pool.submit(lambda _: add_up(pool, own, 100)) for _ in range(count % 3)]
        add_up(pool, own, count)
        for task in tasks:
            task.result(PATIENCE_S)
    assert sum(each[0] for each in own) == sum(count + count % 3 * 100 for count in range(2000))


def test_a_thread_gets_the_item_that_has_replaced_its_own():
    pool, own = Pool(2), PerThread(np.array([0, thread]) for thread in range(2))
    add_up(pool, own, 100)
    own[:] = np.array([0, 0]), np.array([0, 1])
    add_up(pool, own, 50)
    assert own[0][0] + own[1][0] == 50


@pytest.mark.parametrize("thread", [0, 2])
def test_an_error_on_any_thread_reaches_the_caller(thread):
    pool = Pool(3)
    with pytest.raises(ValueError, match="on that thread"):
        meet(pool, thread)
    assert meet(pool) == [0, 1, 2]


def test_idle_or_replaced_helpers_leave_and_new_ones_come():
    threads = []

    def start(function):
        threads.append(threading.Thread(target=function))
        threads[-1].start()

    pool = Pool(3, start)
    for end in (pool.replace_helpers, lambda: None, pool.abandon):
        assert meet(pool) == [0, 1, 2]
        end()
        for each in threads:
            each.join(PATIENCE_S)
            assert not each.is_alive()
    assert len(threads) == 6

"""Real threads, interleaved as the processor likes, against one core and bit for bit."""

import sys
import threading
from concurrent.futures import CancelledError, ThreadPoolExecutor
from functools import cache
from queue import Queue

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.kernels.threads import Pool
from graphtide.model.files import load_model, save_chain, save_program, stand_in
from graphtide.model.steps import AggregateStep, Chain
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide_lab.runners.simulator.models import random_model
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import CACHES, churn
from tests.dataflow.test_simulated import shrink_pieces
from tests.programs import FAMILIES, WIDTH

IDS = np.arange(3000)
PATIENCE_S = 60


@pytest.fixture(autouse=True)
def switch_threads_often():
    interval = sys.getswitchinterval()
    sys.setswitchinterval(1e-5)
    yield
    sys.setswitchinterval(interval)


def on_one_core(model, stream, ids):
    """The batches, and the embeddings of the ids at every position."""
    replica, embeddings = Replica(model, 1, 0), []
    batches = [check(updates, model.schema) for updates in stream]
    for position in range(len(batches) + 1):
        replica.log.batches = batches[:position]
        replica.run_until_quiet()
        embeddings.append(replica.workers[0].read(ids)[1].view(np.int32))
    return batches, embeddings


def wrong_positions(replica, batches, ids, expected):
    """Run a window for each batch, while a thread for each worker reads without a pause."""
    has_ended, wrong = threading.Event(), set()
    owners = UNKEYED.owners(ids, len(replica.workers))

    def read(worker):
        position, rows = worker.read(ids[owners == worker.index])
        if not np.array_equal(rows.view(np.int32), expected[position][owners == worker.index]):
            wrong.add(position)
        return position

    def keep_reading(worker):
        positions = set()
        while not has_ended.is_set():
            positions.add(read(worker))
        return positions

    replica.run_until_quiet()
    with ThreadPoolExecutor(len(replica.workers)) as threads:
        readers = [threads.submit(keep_reading, worker) for worker in replica.workers]
        try:
            for batch in batches:
                replica.log.batches.append(batch)
                replica.run_until_quiet()
                assert set(map(read, replica.workers)) == {len(replica.log.batches)}
        finally:
            has_ended.set()
    assert all(len(reader.result()) > 3 for reader in readers)
    return wrong


@cache
def churned(model_seed):
    model = load_model(stand_in() if model_seed is None else random_model(16, model_seed, 2))
    return model, *on_one_core(model, churn(np.random.default_rng(4), IDS, 16, 20), IDS)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("workers", "cores", "model_seed", "tuning"),
    [
        (1, 2, None, Tuning(memo_bytes=0)),
        (1, 8, None, Tuning(hub_order=3, dense_fraction=1e9, memo_bytes=1 << 12)),
        (2, 3, None, Tuning(hub_order=4, dense_fraction=0.3, memo_bytes=0)),
        (3, 2, None, Tuning(hub_order=3, dense_fraction=1e9, most_direct=1)),
        (1, 5, 1, Tuning(hub_order=2, dense_fraction=1e9, memo_bytes=0)),
        (2, 4, 2, Tuning(hub_order=4, dense_fraction=1e9, memo_bytes=0)),
        (1, 3, None, Tuning(hub_order=4, dense_fraction=1e9, memo_bytes=0, cache=CACHES[1])),
        (2, 2, 1, Tuning(hub_order=4, dense_fraction=1e9, memo_bytes=0, cache=CACHES[2])),
    ],
)
def test_any_cores_and_workers_give_the_same_bits_while_they_are_read(
    monkeypatch, workers, cores, model_seed, tuning
):
    model, batches, expected = churned(model_seed)
    shrink_pieces(monkeypatch, slice_bytes=8000)
    replica = Replica(model, workers, 0, tuning, cores=cores)
    assert wrong_positions(replica, batches, IDS, expected) == set()


@pytest.mark.slow
def test_attention_gives_the_same_bits_while_it_is_read(monkeypatch):
    model = load_model(save_program(FAMILIES["gat with extreme logits"]()))
    batches, expected = on_one_core(model, churn(np.random.default_rng(4), IDS, WIDTH, 20), IDS)
    shrink_pieces(monkeypatch, slice_bytes=8000)
    replica = Replica(model, 2, 0, Tuning(hub_order=3, dense_fraction=1e9, memo_bytes=0), cores=2)
    assert wrong_positions(replica, batches, IDS, expected) == set()


@pytest.mark.slow
def test_a_worker_of_one_core_is_exact_while_it_is_read():
    model = load_model(stand_in())
    batches, expected = on_one_core(model, churn(np.random.default_rng(4), IDS, 16, 60), IDS)
    replica = Replica(model, 1, 1, Tuning(memo_bytes=0))
    assert wrong_positions(replica, batches, IDS, expected) == set()


def test_no_read_sees_a_row_that_is_half_written():
    """Two wide rows are read and overwritten all the time, so a read often meets the write."""
    random, width, pair = np.random.default_rng(0), 4096, np.arange(2)
    step = AggregateStep(random.uniform(-1, 1, (1, 2 * width)) / width, np.zeros(1), ("mean",))
    model, ids = load_model(save_chain(Chain(width, "forward", [step]))), np.tile(pair, 20)
    stream = [Updates([Op.ADD_EDGE], [0], [1])]
    for _ in range(400):
        rows = random.standard_normal((2, width), np.float32)
        stream.append(Updates(np.full(2, Op.SET_FEATURES), pair, features=rows))
    batches, expected = on_one_core(model, stream, ids)
    replica = Replica(model, 1, 0, Tuning(memo_bytes=0))
    assert wrong_positions(replica, batches, ids, expected) == set()


def test_a_task_divides_its_work_under_its_own_threads_number():
    pool, has_begun = Pool(3), threading.Event()

    def divide(thread):
        has_begun.set()
        return thread, pool.run([lambda number: (number, threading.get_ident())] * 50)

    future = pool.submit(divide)
    assert has_begun.wait(PATIENCE_S)
    thread, ran = future.result(PATIENCE_S)
    assert ran[0][0] == thread
    assert 0 not in dict(ran)


def test_a_new_epoch_ends_a_task_that_waits_for_one_that_is_dropped():
    starts = []
    pool, queued = Pool(2, starts.append), Queue()

    def wait_for_another(_):
        queued.put(other := pool.submit(lambda _: None))
        other.result(PATIENCE_S)

    future = pool.submit(wait_for_another)
    threading.Thread(target=starts[0]).start()
    queued.get(timeout=PATIENCE_S)
    pool.abandon()
    assert isinstance(future.exception(0), CancelledError)


def test_a_new_epoch_waits_for_the_tasks_that_have_begun_and_drops_the_others():
    pool, has_begun, may_end, ran = Pool(2), threading.Event(), threading.Event(), []
    worker = Worker(load_model(stand_in()), 0, 1, None, pool=pool)

    def slow(_):
        has_begun.set()
        may_end.wait(PATIENCE_S)
        ran.append("begun")

    pool.submit(slow)
    assert has_begun.wait(PATIENCE_S)
    pool.submit(lambda _: ran.append("queued"))
    with ThreadPoolExecutor(1) as thread:
        joining = thread.submit(next, worker.join(EmptyFeed()))
        while pool._queue and not joining.done():
            pass
        with pytest.raises(TimeoutError):
            joining.result(0.05)
        may_end.set()
    pool.run([lambda _: None] * 2)
    assert ran == ["begun"]

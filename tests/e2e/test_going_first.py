"""Half of the replicas apply a giant batch early, on real processes, whatever fails meanwhile."""

import asyncio
import contextlib
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from graphtide import Op, OutcomeUnknown, ReadResult, Updates
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.log.connection import connected
from graphtide.log.cuts import follow
from graphtide.log.messages import OrderRecord
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, PATIENCE_S, WIDTH, Rig, open_rig, send

STAR = int(IDS[5])  # a hub, so it goes early with the giant. The oracle knows only of this one
GIANT = 1 << 40


@pytest.fixture(scope="module", params=[1, 2], ids=["whole", "sharded"])
def rig(request, tmp_path_factory) -> Iterator[Rig]:
    with open_rig(tmp_path_factory.mktemp("first"), request.param, replicas=2) as rig:
        for _ in range(3):
            followers = GIANT + 1 + np.arange(350_000) % 50_000
            rig.client.add_edges(followers, np.full_like(followers, GIANT), timeout=PATIENCE_S)
        yield rig


def prepare(rig: Rig) -> None:
    def count_listed() -> int:
        workers = (node.worker for node in local.status(rig.folder).nodes if node.worker)
        return sum(len(each.largest_hubs.keys() & {GIANT, STAR}) for each in workers)

    local.up(rig.folder)
    rig.await_healthy()
    fans = np.append(IDS[6:40], 2 * GIANT + np.arange(3000))
    rig.write(Updates(np.full_like(fans, Op.ADD_EDGE), fans, np.full_like(fans, STAR)))
    eventually(lambda: count_listed() == 4)


def write_giant(rig: Rig, op: Op) -> int:
    rows = np.random.default_rng().uniform(-8, 8, (2, WIDTH)).astype(np.float32)
    ops, ids = [op, Op.SET_FEATURES], [STAR, GIANT]
    position = rig.client.write(Updates(ops, ids, features=rows), timeout=PATIENCE_S)
    rig.note(position, Updates(ops[:1], ids[:1], features=rows[:1]))
    return position


def await_cut(rig: Rig, position: int, is_wanted: Callable[[OrderRecord], object]) -> OrderRecord:
    async def find() -> OrderRecord:
        async with connected(resolve(rig.folder, None)) as log, asyncio.timeout(PATIENCE_S):
            cuts = follow(log, position, bool, 1 << 20)
            async with contextlib.aclosing(cuts):
                return await anext(c async for c in cuts if c.start >= position and is_wanted(c))

    return asyncio.run(find())


@contextlib.contextmanager
def reading(rig: Rig) -> Iterator[list[ReadResult]]:
    """All that is read while the block runs, which is then checked."""
    stop, results = threading.Event(), []

    def read() -> None:
        while not stop.wait(0.01):
            results.append(rig.read())

    with ThreadPoolExecutor(1) as pool:
        task = pool.submit(read)
        try:
            yield results
        finally:
            stop.set()
        task.result()
    rig.check([*results, rig.read(at_least=rig.position)])


def workers_of(rig: Rig) -> dict[int, list[str]]:
    found = {0: [], 1: []}
    for node in local.status(rig.folder).nodes:
        if node.worker and node.worker.assignment:
            found[node.worker.assignment.replica].append(node.name)
    return found


@pytest.mark.parametrize("op", [Op.SET_FEATURES, Op.REMOVE_VERTEX])
def test_no_read_is_marked_while_the_other_half_does_the_work(rig, op):
    prepare(rig)
    before = rig.position
    with reading(rig) as results:
        position = write_giant(rig, op)
        ending = await_cut(rig, before, lambda cut: cut.end >= position).early_round
        assert len(ending.replicas) == 1 and before < ending.start < ending.end == position
    assert not any(each.stale.any() for each in results)
    assert not rig.audit().findings


def test_a_timeout_does_not_withdraw_it(rig):
    prepare(rig)
    change = Updates([Op.SET_FEATURES], [GIANT], features=np.ones((1, WIDTH), np.float32))
    with rig.paused(workers_of(rig)[1][0]), pytest.raises(OutcomeUnknown):
        rig.client.write(change, writer="hasty", sequence=1, timeout=2.5)
    eventually(lambda: (rig.client.features([GIANT]).features == 1).all())


@pytest.mark.parametrize(
    ("victim", "blow"), [("first", "kill"), ("other", "kill"), ("first", "pause"), ("log", "kill")]
)
def test_a_fault_in_the_round_costs_no_exact_answer(rig, victim, blow):
    prepare(rig)
    workers, nodes = workers_of(rig), local.status(rig.folder).nodes
    pids = {node.name: node.pids for node in nodes}
    sequencer = next(node.name for node in nodes if "sequencer" in node.leads)
    with reading(rig), ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        watching = pool.submit(await_cut, rig, rig.position, lambda cut: cut.early_round)
        writing = pool.submit(write_giant, rig, Op.REMOVE_VERTEX)
        [first] = watching.result().early_round.replicas
        name = {"first": workers[first][0], "other": workers[1 - first][0], "log": sequencer}[
            victim
        ]
        send(pids[name], signal.SIGKILL if blow == "kill" else signal.SIGSTOP)
        stack.callback(send, pids[name], signal.SIGCONT)
        writing.result()
        rig.write()
    local.up(rig.folder)
    rig.await_healthy()
    rig.check_all_is_there()
    assert not rig.audit().findings

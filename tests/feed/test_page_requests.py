"""A worker's side of the feed: what it does when, and what it never shows."""

import asyncio
import time
from unittest.mock import Mock

import numpy as np
import pytest

from graphtide import InvalidInput, Op, Updates
from graphtide.dataflow.in_process import MemoryFeed, run_together
from graphtide.dataflow.worker import Worker
from graphtide.model.files import load_model, stand_in
from graphtide.node.worker import page_requests
from graphtide.node.worker.chores import Chores
from graphtide.protocol.pages import MAX_PAGE_BYTES, FeedPage, PageCursor, PageRequest
from graphtide.protocol.queries import QueryOutcome
from graphtide.protocol.updates import check
from tests.client.fakes import on_loop, until

COUNT = 100
SMALL = PageRequest(PageCursor(), 0, 720, serial=7)  # ten rows


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    """The first page may have to load its kernels."""
    monkeypatch.setattr(page_requests, "KEPT_FOR_S", 600)
    monkeypatch.setattr(page_requests, "LISTENING_S", 600)
    monkeypatch.setattr(page_requests, "_SWEEPING_S", 600)
    monkeypatch.setattr(page_requests, "_FOLLOWING_S", 600)


class Scene:
    def __init__(self):
        self.model, self.log = load_model(stand_in()), MemoryFeed()
        self.worker, self.replies = Worker(self.model, 0, 1, None), []
        run_together([self.worker.join(self.log)])
        self.write(np.arange(COUNT))
        self.chores = Chores(self.worker, Mock(take_due=lambda _: (0, 0)), lambda _: None)

    def write(self, ids):
        features = np.random.default_rng(self.log.end).normal(size=(len(ids), 16))
        self.log.append(
            check(Updates(Op.SET_FEATURES, ids, features=features), self.model.schema), 0
        )
        run_together([self.worker.window(self.log)])

    def ask(self, request, count=1):
        for more in range(count):
            asked = request._replace(
                serial=request.serial + more, follows=request.follows or more > 0
            )
            self.chores.pages.take(asked, 1, self.replies.append)

    def follow(self, request):
        """As a consumer does: it asks for the next page a moment after each has come."""

        def hear(reply):
            self.replies.append(reply)
            following = request._replace(serial=request.serial + 1, follows=True)
            asyncio.get_running_loop().call_later(0.02, self.follow, following)

        self.chores.pages.take(request, 1, hear)

    async def ids_from_chores(self, chores_s):
        await asyncio.to_thread(self.chores.work_until, time.monotonic() + chores_s)
        return {id for page in await self.pages_after(bool) for id in page}

    async def pages_after(self, chore, *arguments):
        chore(*arguments)
        await asyncio.sleep(0)
        replies, self.replies[:] = self.replies[:], []
        return [each.outcome or FeedPage.decode(each.body).live.ids.tolist() for each in replies]


@on_loop
async def test_with_no_time_for_chores_a_window_gives_one_page_and_a_rest_gives_none():
    (scene := Scene()).ask(SMALL, 4)
    chores = scene.chores
    assert await scene.pages_after(chores.work_until, 0) == [[*range(10)]]
    assert await scene.pages_after(chores.pause, 0) == []
    assert await scene.pages_after(chores.go_on_sweeping, time.monotonic() + 60) == []
    pages = await scene.pages_after(chores.work_until, time.monotonic() + 60)
    assert pages == np.arange(10, 40).reshape(3, 10).tolist()
    scene.ask(SMALL._replace(serial=11, follows=True))
    assert await scene.pages_after(chores.go_on_sweeping, time.monotonic() + 60) == [
        [*range(40, 50)]
    ]


@on_loop
async def test_all_that_a_window_named_come_before_a_snapshot_takes_the_time(monkeypatch):
    (scene := Scene()).follow(SMALL)
    scene.write(named := np.arange(60, COUNT))
    monkeypatch.setattr(Chores, "is_busy", True)
    given = await scene.ids_from_chores(60)
    assert {*named} <= given and len(given) < COUNT  # the sweep does not keep the snapshot waiting


@on_loop
async def test_a_stuck_consumer_with_named_vertices_leaves_a_snapshot_half(monkeypatch):
    (scene := Scene()).ask(SMALL)
    scene.write(np.arange(COUNT))
    monkeypatch.setattr(Chores, "is_busy", True)
    monkeypatch.setattr(scene.chores.pages, "wait", wait := Mock(wraps=lambda s: not s))
    scene.chores.work_until(time.monotonic() + 60)
    assert 0 < sum(call.args[0] for call in wait.call_args_list) <= 30


@on_loop
async def test_a_page_that_overruns_does_not_take_a_snapshots_time(monkeypatch):
    (scene := Scene()).ask(SMALL)
    clock = Mock(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr("graphtide.node.worker.chores.time", clock)
    monkeypatch.setattr(Chores, "is_busy", True)
    scene.chores.pages.answer_until = lambda *_: clock.monotonic.configure_mock(return_value=3.0)
    scene.chores._save_if_asked = save = Mock()
    scene.chores.work_until(2.0)
    save.assert_called_once_with(4.0)


@pytest.mark.xfail(strict=True, reason="journal/bugs/named_vertices_wait_for_spare_time.md")
@on_loop
async def test_named_vertices_come_though_windows_leave_no_time_to_spare():
    (scene := Scene()).follow(SMALL)
    scene.write(named := np.arange(60, COUNT))
    given = set()
    for _ in range(3):  # the longest healthy windows that fit in 2 s
        given |= await scene.ids_from_chores(0)
        await until(lambda: scene.chores.pages.wait(0))
    assert {*named} <= given


@on_loop
async def test_pages_do_not_shrink_to_their_fixed_cost_when_time_is_short(monkeypatch):
    scene, sizes = Scene(), []
    page, _ = scene.worker.page(SMALL, 1000)

    def make_page(request, most_cells):
        sizes.append(most_cells)
        clock.monotonic.return_value += 0.01 + most_cells / page_requests.FIRST_CELLS_PER_S
        return page, most_cells

    monkeypatch.setattr(page_requests, "time", clock := Mock(monotonic=Mock(return_value=1.0)))
    monkeypatch.setattr(scene.worker, "page", make_page)
    for _ in range(30):
        scene.ask(SMALL)
        scene.chores.pages.answer_until(0)
    assert sizes[-1] > sizes[0] / 2


@on_loop
async def test_no_request_follows_one_that_was_put_off(monkeypatch):
    scene = Scene()
    with monkeypatch.context() as patch:
        patch.setattr(page_requests, "KEPT_FOR_S", 0)
        scene.ask(SMALL)
    await until(lambda: scene.replies)
    scene.ask(SMALL._replace(serial=8, follows=True))
    outcomes = await scene.pages_after(scene.chores.work_until, time.monotonic() + 60)
    assert outcomes == [QueryOutcome.LATER] * 2


@on_loop
async def test_a_worker_that_is_ahead_of_the_log_gives_no_page():
    scene = Scene()
    scene.log.is_ahead_at = lambda _: True
    scene.write([3])
    scene.ask(SMALL)
    assert await scene.pages_after(scene.chores.work_until, 0) == [QueryOutcome.LATER]


@on_loop
async def test_named_vertices_are_listed_only_while_somebody_listens(monkeypatch):
    scene = Scene()
    scene.write([98])
    scene.ask(SMALL._replace(most_bytes=0))  # as a feed at another replica does
    scene.write([99])
    await asyncio.sleep(0)
    scene.replies.clear()
    scene.ask(SMALL)
    assert await scene.pages_after(scene.chores.work_until, 0) == [[*range(9), 99]]
    monkeypatch.setattr(page_requests, "AGING_S", 0)
    monkeypatch.setattr(page_requests, "LISTENING_S", 0)
    scene.chores.work_until(0)
    scene.write([97])
    assert scene.chores.pages.through_age_s() == 0
    scene.ask(SMALL)
    assert await scene.pages_after(scene.chores.work_until, 0) == [[*range(10)]]


@pytest.mark.parametrize(
    "body",
    [
        SMALL.encode()[1:],
        SMALL._replace(most_bytes=MAX_PAGE_BYTES + 1).encode(),
        SMALL._replace(cursor=PageCursor(number=-1)).encode(),
    ],
    ids=["short", "large", "negative"],
)
def test_a_bad_request_is_refused(body):
    with pytest.raises(InvalidInput):
        PageRequest.decode(body)

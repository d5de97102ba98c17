"""The exchange that opens a window. Every worker leaves it with the same plan.

Since each hears from all, it also tells a worker that every peer has ended the window before.
The same rounds carry the records of all that each worker offers, ahead of the plan.
"""

from collections.abc import Generator
from typing import NamedTuple

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.intake import Shares
from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.exchange.routing import Router
from graphtide.dataflow.exchange.tables import announcement, by_worker, scatter
from graphtide.dataflow.ports import ROUTINE_STRIPES, Audit, Feed
from graphtide.dataflow.recovery import RecoveryLevel
from graphtide.graph.vertex_cut import EDITS_SHIFT

_NO_MARK = Audit(-1, 0, 0)


class WorkerReport(NamedTuple):
    """What a worker tells the others of itself."""

    trust: RecoveryLevel
    is_dense: bool  # whether its last window ended with a dense pass
    ahead_at: int  # its graph's position, if that is ahead of the log there, or else -1
    dump_id: int
    dump_type: int  # of the vertices that it is for
    split_version: int  # of the newest split list that it knows
    split_edits: int  # of the one that it has routed by
    must_gather: bool  # the edges of vertices that are leaving that list
    intake_bytes: int  # these two are its `Intake`, for the next window
    intake_additions: int


class WindowPlan(NamedTuple):
    """What all workers have agreed to take in next."""

    end: int
    clock: int  # at the end, or `NO_TIME` if no feed knows it
    is_ahead: bool  # whether any graph then has rows of a later batch
    mark: Audit | None  # the last up to `end`
    is_behind: bool
    tops_up: bool  # whether to take in more before the layers run
    dump_id: int
    dump_type: int
    trusts: list[int]  # by worker
    split_versions: list[int]  # by worker
    routes_again: bool  # as some worker has yet to follow an edit of the split list
    gathers: bool  # only while all graphs are at one position
    intakes: list[list[int]]  # each field, by worker
    is_cut_short: bool  # by a worker's intake, so there is more to do at once


def agree(
    grid: Grid,
    feed: Feed,
    router: Router,
    shares: Shares,
    standing: WorkerReport,
    *,
    is_compared: bool,
) -> Generator[Round, None, WindowPlan]:
    """Go as far as the worker that has the least of its share of the log."""
    wanted, is_behind = _reach(feed, standing, is_compared=is_compared)
    reach = router.limit(feed, wanted, shares)
    mark = max((mark for mark in feed.marks() if mark.position <= reach), default=_NO_MARK)
    there = feed.clock_at(reach), feed.is_ahead_at(reach)
    own = announcement(grid, reach, *there, is_behind, reach < wanted, *mark, *standing)
    announced, *routed = yield from scatter(grid, own, *router.route(feed, reach))
    router.hold(*routed)
    reaches, clocks, ahead, behind, cut_short, *rest = by_worker(announced)
    marks, standings = rest[: len(mark)], rest[len(mark) :]
    trusts, dense, ahead_ats, dump_ids, dump_types, *of_splits = standings
    versions, edits, must_gather, *intakes = of_splits
    end = min(reaches)
    mark = Audit(*(column[reaches.index(end)] for column in marks))  # not all read the log
    return WindowPlan(
        end,
        max(clock for reach, clock in zip(reaches, clocks, strict=True) if reach == end),
        bool(ahead[reaches.index(end)]) or end in ahead_ats,
        None if mark == _NO_MARK else mark,
        is_behind=any(behind) or any(cut_short),
        tops_up=(all(dense) or min(trusts) < RecoveryLevel.EVERYTHING) and mark.position != end,
        dump_id=max(dump_ids),
        dump_type=dump_types[dump_ids.index(max(dump_ids))],
        trusts=trusts,
        split_versions=versions,
        routes_again=min(edits) < max(versions) >> EDITS_SHIFT,
        gathers=any(must_gather) and min(trusts) == RecoveryLevel.EVERYTHING,
        intakes=intakes,
        is_cut_short=any(cut_short),
    )


def _reach(feed: Feed, standing: WorkerReport, *, is_compared: bool) -> tuple[int, bool]:
    """How far this worker would go, and whether the log goes well beyond that.

    A window ends exactly at a mark, so that replicas can compare their digests. But what is cut off
    waits a whole window more, and a dense one takes long however little it takes in. So then, and
    if no other replica would compare, a routine audit is made wherever the window ends.
    """
    offer, marks = feed.offer(), feed.marks()
    is_costly = standing.is_dense or standing.trust < RecoveryLevel.EVERYTHING
    stops_at_all = is_compared and not is_costly
    stops = [mark.position for mark in marks if mark.stripes < ROUTINE_STRIPES or stops_at_all]
    reach = min([offer.position, *stops])
    return reach, offer.behind or reach < offer.position

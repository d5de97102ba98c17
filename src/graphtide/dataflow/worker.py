"""One worker's dataflow: the order of things in a window, and in recovery.

A window takes the replica from one position to another:

    route, and agree on its end -> apply to the graph -> expire -> each layer in turn -> publish

The graph is changed in one step, between rounds, and only by records beyond its position, so it is
right whenever a worker is interrupted. Everything else is derived. After `join`, the first
complete window sends the rows that a peer may lack (`recovery`), and scans every list. No delta is
ever replayed, so none can be applied twice or lost. Meanwhile the last view is still read.

A `ViewPublisher` keeps that view, and `WindowMemory` says when there is no room for it. The worker
calls them and the graph, and none of them calls it.

A feed may give rows of a giant batch before that has a position. The graph is then *ahead* of the
log, and is that of no position. Windows go on as ever. But every read, answer, snapshot, dump and
audit is labelled with a position, and takes that from `exact_position`, which then has none.
"""

from collections import deque
from collections.abc import Callable, Generator, Iterator, Sequence
from functools import partial
from itertools import compress
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.audit import StripeAudit
from graphtide.dataflow.budget import Budget, WindowMemory
from graphtide.dataflow.counters import Counters
from graphtide.dataflow.exchange.grid import MOST_DIRECT, Grid
from graphtide.dataflow.exchange.intake import ANY_AMOUNT, Shares
from graphtide.dataflow.exchange.large_batches import SlicingRouter
from graphtide.dataflow.exchange.rounds import Round, carrying
from graphtide.dataflow.exchange.tables import tell_all
from graphtide.dataflow.operators.blanks import blank_outputs
from graphtide.dataflow.operators.cache import CacheTuning
from graphtide.dataflow.operators.layer import build_layers
from graphtide.dataflow.ports import ALL_TYPES, NO_DUMP, Audit, AuditReport, EmptyFeed, Feed
from graphtide.dataflow.progress import WindowPlan, WorkerReport, agree
from graphtide.dataflow.recovery import RecoveryLevel, introduce_to_newcomers, newcomers
from graphtide.dataflow.repartition import Repartition
from graphtide.dataflow.serving.dump import Dump, Gathered, Sink
from graphtide.dataflow.serving.view import MEMO_BYTES
from graphtide.dataflow.serving.view_publisher import ViewPublisher
from graphtide.dataflow.split_latest import SplitLatest
from graphtide.dataflow.stripes import Stripes
from graphtide.dataflow.vertex_cuts import QUIET_WINDOWS, VertexCuts
from graphtide.dataflow.write_tally import WriteTally
from graphtide.graph.changes import Changes
from graphtide.graph.idle import idle_vertices, unseen_among
from graphtide.graph.partition import HUB_ORDER, Partition
from graphtide.graph.rows import VertexRows
from graphtide.graph.snapshot.restoring import restore
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.snapshot.writing import take_image
from graphtide.graph.vertex_cut import giant_length
from graphtide.graph.widths import Widths
from graphtide.kernels.threads import Pool
from graphtide.model.cost import cost_of, halvings_of_a_long_list
from graphtide.model.latest import limits_of
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.pages import FeedPage, PageRequest
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import are_additions

_AUDITS_KEPT = 16
_WHOLE_COPY_ORDER = 3


class Tuning(NamedTuple):
    """Thresholds that change the cost of an answer, never its bits."""

    hub_order: int | None = None  # by default, according to the width of the rows
    dense_fraction: float = 0.2
    memo_bytes: int = MEMO_BYTES  # for each core
    most_direct: int = MOST_DIRECT  # workers; the same for all of a replica
    giant_length: int | None = None  # by default, according to the number of workers
    quiet_windows: int = QUIET_WINDOWS
    hash_key: int | None = None  # of hubs' lists; by default, a secret one
    budget: Budget = Budget()  # to begin with
    cache: CacheTuning = CacheTuning()


class Start(NamedTuple):
    """A graph that is yet to be built. `fill` is given an empty one, and whom to tell how much of
    its work is done. If edges have times, it sets the graph's `clock`."""

    position: int
    fill: Callable[[Partition, Callable[[float], None]], None]


def hub_order_for(model: Model, *, is_whole: bool) -> int:
    """A read may fold any list but a hub's. With wide rows, only short ones are cheap.

    A whole copy has fewer hubs, so that it need not keep the last layer for vertices that only
    other copies are asked for: see journal/last-layer-in-slices.md. Not so if arcs have a payload,
    which makes a long list slow to search and copy.
    """
    halvings = halvings_of_a_long_list(cost_of(model).layers[-1].read_bytes)
    is_sliced = is_whole and not Widths.of(model.schema).payload
    order, limits = HUB_ORDER - halvings, limits_of(model)
    if limits and limits.longest <= 1 << order:  # no fold is long, whatever is stored
        return HUB_ORDER
    return order + _WHOLE_COPY_ORDER * is_sliced


class Worker:
    """Partition `index` of `workers`, from an image, a `Repartition`, a `Start` or an empty graph.

    Call `join` first, and again after any interruption. Then call `window` and `audit` by turns, in
    step with all. Those use the threads of `pool`, and `read` uses its caller's.
    """

    def __init__(
        self,
        model: Model,
        index: int,
        workers: int,
        start: Snapshot | Repartition | Start | None,
        tuning: Tuning | None = None,
        *,
        partitioner: Partitioner = UNKEYED,
        pool: Pool | None = None,
    ) -> None:
        tuning, pool = tuning or Tuning(), pool or Pool()
        self._patchwork = start.patchwork if isinstance(start, Repartition) else None
        hub_order = tuning.hub_order or hub_order_for(model, is_whole=workers == 1)
        caching = tuning.cache._replace(long_length=1 << hub_order_for(model, is_whole=False))
        self.index = index
        self.grid = Grid(index, workers, tuning.most_direct)
        self.graph = Partition(
            model.schema,
            workers,
            index,
            partitioner,
            pool=pool,
            hub_order=hub_order,
            hash_key=tuning.hash_key,
            encoder=model.encoder,
            limits=limits_of(model),
            category_tables=model.category_tables,
        )
        latest = self.graph.latest
        self._split_latest = SplitLatest(self.grid, self.graph, latest) if latest else None
        self.vertex_cuts = VertexCuts(
            self.grid,
            self.graph,
            tuning.giant_length or giant_length(workers),
            tuning.quiet_windows,
        )
        self.position = start.position if start else 0
        self.is_ahead = False  # at that position
        self._unrestored = start
        self.restored = 0.0  # the fraction of the graph that has been built
        self.counters = Counters()
        self.additions = 0  # of the updates that it took from the log
        self.tally = WriteTally(self.graph)
        self.audits: deque[AuditReport] = deque(maxlen=_AUDITS_KEPT)
        self._due_audit: Audit | None = None
        self._audit: StripeAudit | None = None  # waits for the next agreement
        self._is_refuted = False  # by an audit, which the peers have yet to hear of
        self._trust = RecoveryLevel.NOTHING
        self._failed_checks = 0  # that `_trust` takes account of
        self._changes = Changes()  # since the last window that every worker is known to have ended
        self.on_phase: Callable[[str], None] = lambda _: None  # told when a window's phase begins
        # An id and a type of vertex. Set it on any worker, and after the next window all have it.
        self.due_dump = NO_DUMP
        self.is_compared = True  # whether another replica has digests; any thread may set it
        self.budget = tuning.budget  # likewise
        self.is_cut_short = False  # whether the last window left some of the log for lack of memory
        self._log_readers, self._shares = workers, Shares.of([[0] * workers] * 2, workers, index)
        *blank_rows, blank_embeddings = blank_outputs(model)
        if self.graph.latest:  # its lists are not symmetric, and are cheap to fold
            caching = caching._replace(share=0)
        self.layers = build_layers(
            model, blank_rows, self.grid, self.graph, self.counters, tuning.dense_fraction, caching
        )
        memo_bytes = tuning.memo_bytes * pool.cores
        self.publisher = ViewPublisher(
            model, self.graph, self.layers, blank_embeddings, hub_order, memo_bytes
        )
        self.reader, self.pager = self.publisher.reader, self.publisher.pager
        self.publication = self.publisher.publication
        self.memory = WindowMemory(self.graph, self.layers, self.publisher)
        self._stripes = Stripes()
        self.replaying_readers = 1  # with whom it shares the log for a replay, itself included
        self._agreed_to = self.position  # the same on every worker; a graph may be ahead of it
        self._router = self._router_from([self.position] * workers)
        self._whole_at = self.position  # before which some graph is ahead, or in pieces

    @property
    def published(self) -> int | None:
        """The position that reads see, once there is one."""
        return self.reader.position

    @property
    def computed(self) -> int | None:
        """The position of the last view, be it read or not."""
        return self.publisher.computed

    @property
    def exact_position(self) -> int | None:
        """The position of which the graph is the log's, if it is of any."""
        return None if self.is_ahead else self.position

    @property
    def is_stranded(self) -> bool:
        """Whether it cannot recover until it has ceased to be ahead.

        A peer may have begun from another replica's snapshot, and so lack the early rows.
        """
        return self.is_ahead and self.recovering and self.graph.workers > 1

    @property
    def clock(self) -> int:
        """The log's, at `position`. It is `NO_TIME` if edges have no times."""
        return self.graph.clock if self.graph.widths.has_times else NO_TIME

    @property
    def recovering(self) -> bool:
        """Whether the next window to be published has to restore derived state."""
        return self._trust < RecoveryLevel.EVERYTHING

    def read(self, ids: Int64s) -> tuple[int, Float32s]:
        """The published position, and these owned ids' embeddings there. Any thread may call it.

        Ids that are text come as rows: see `graphtide.protocol.text_ids.to_rows`.
        """
        return self.reader.read(ids)

    def image(self) -> Snapshot:
        """A copy of the graph at its `exact_position`."""
        assert not isinstance(self._unrestored, Start | Repartition)
        assert self.exact_position is not None
        return self._unrestored or take_image(self.graph, self.exact_position)

    def embeddings(self) -> tuple[int, Int64s, Float32s]:
        """The published position, and the ids and embeddings of all live vertices there.

        Call it between windows, and not while recovering. It holds up no read.
        """
        dump = self.begin_dump(gathered := Gathered(self.reader.width))
        while not dump.has_ended:
            self.publisher.advance_dump()
        return dump.position, *gathered.whole()

    def begin_dump(
        self, sink: Sink | None = None, memory_bytes: int = ANY_AMOUNT, vertex_type: int = ALL_TYPES
    ) -> Dump:
        """As `embeddings`, by `ViewPublisher.advance_dump`, between which windows may run."""
        assert self.exact_position is not None
        sink = Gathered(self.reader.width) if sink is None else sink
        return self.publisher.begin_dump(self.exact_position, sink, memory_bytes, vertex_type)

    def page(self, request: PageRequest, most_cells: int) -> tuple[FeedPage, int] | None:
        """As `Pager.page`, between windows. None if the graph is not the one that is published."""
        view = self.publisher.view
        if self.recovering or view is None or self.exact_position is None:
            return None
        return self.pager.page(request, self.exact_position, view, most_cells)

    def join(self, feed: Feed) -> Iterator[Round]:
        """Begin an epoch: go back in the log to the graph that is furthest behind."""
        self.graph.pool.abandon()  # what was left of the interrupted round
        self._trust, self._due_audit, self._audit = (
            min(self._trust, RecoveryLevel.MIRRORS),
            None,
            None,
        )
        if self.counters.failed_checks > self._failed_checks:
            self._trust, self._failed_checks = RecoveryLevel.REFUTED, self.counters.failed_checks
        whole_at = self._patchwork.whole_at if self._patchwork else self.position
        graph, reads_log = self.graph, not isinstance(feed, EmptyFeed)
        own = (self.position, whole_at, reads_log, *self.budget.intake(self.graph))
        told = yield from tell_all(self.grid, *own, graph.vertex_count, *graph.hash_key)
        positions, wholes, log_readers, sizes, additions, *indexes = told
        self._log_readers = self.replaying_readers = max(1, sum(log_readers))
        if not graph.vertex_count:  # newcomers get as much again as survivors, who may need none
            readers = compress(indexes[0], log_readers)
            self.replaying_readers = max(1, list(readers).count(0))
        self._shares = Shares.of([sizes, additions], self._log_readers, self.index)
        graph.rekey(max(zip(*indexes, strict=True))[1:])  # a survivor's, whose index is not empty
        self._agreed_to, self._whole_at = min(positions), max(wholes)
        self._router = self._router_from(positions)
        feed.seek(self._agreed_to)
        # Only now, so that every worker's feed fills meanwhile.
        progress = partial(setattr, self, "restored")
        if isinstance(self._unrestored, Start | Repartition):
            self._unrestored.fill(self.graph, progress)
        elif self._unrestored:
            restore(self.graph, self._unrestored, progress)
        self._unrestored, self.restored = None, 1.0
        if self.position >= whole_at:
            self._patchwork = None

    def claim_memory(self) -> None:
        """Before the first window: touch what it will need, so that it waits for no fresh page."""
        self.memory.fit_caches(self.budget, may_shrink=not self.recovering)
        for layer in self.layers:
            layer.claim_memory()

    def window(self, feed: Feed) -> Iterator[Round]:
        """Take in as much of the log as every worker has ready. It may raise `Outdated`."""
        plan = yield from self._agree(feed)
        budget = self.budget  # which another thread may replace
        self.memory.fit_caches(budget, may_shrink=not self.recovering)
        self.memory.begin_window(budget)
        if self._trust is not RecoveryLevel.MIRRORS:
            # All have what they were sent, or will get every row.
            self._changes = Changes()
        is_idle = plan.end == self._agreed_to and not (self.recovering or plan.routes_again)
        if not is_idle:
            self.publication.end_quiet()
            self.on_phase("apply")
            plan = yield from self._follow_split_list(feed, plan)
        if plan.gathers:
            yield from self.vertex_cuts.gather()
        if is_idle:
            if self.graph.sweep.is_due:  # a snapshot or a dump has held it up
                self._sweep()
            return
        self._advance_graph(feed, plan)
        passed = plan.mark
        if plan.tops_up:
            # Those updates took a while to apply. Whatever arrived meanwhile costs little now,
            # and would otherwise wait for all of this window and all of the next.
            plan = yield from self._agree(feed)
            self.on_phase("apply")
            self._advance_graph(feed, plan)
            passed = plan.mark or passed
        if self.is_stranded or (self.recovering and (plan.is_behind or plan.end < self._whole_at)):
            self._end_replay_window()
            return
        yield from self._run_layers(newcomers(plan.trusts))
        self.on_phase("publish")
        self.vertex_cuts.survey(self._changes)
        if not self.recovering:  # or every vertex might seem to have changed
            self.tally.note_window(self._changes.touched)
        if self.recovering or self.publisher.view is None:
            self.pager.note_change()
        if self.graph.workers > 1:
            self.pager.note_peers(any(len(layer.rows.changed) for layer in self.layers))
        self._publish()
        self._sweep()
        if passed and self.exact_position is not None:
            self._due_audit = passed._replace(position=self.exact_position)

    @property
    def is_auditing(self) -> bool:
        """Whether an audit's report waits for the next window."""
        return self._audit is not None

    def audit(self) -> None:
        """Audit one stripe of the vertices, if the last window applied a request for that.

        The log carries such requests, so all workers audit at one position. They exchange their
        findings as the next window begins, and the report is then added to `audits`.
        """
        mark, self._due_audit = self._due_audit, None
        if mark:
            self.publication.end_quiet()  # since hubs' totals are added up again in place
            read = self.publisher.read_for_audit
            self._audit = StripeAudit(mark, self.graph, self.layers, read, self._stripes)
            if not self._audit.report.has_findings:
                self.publication.begin_quiet()
        if self._is_refuted or (self._audit and self._audit.report.has_findings):
            self._trust, self._is_refuted = RecoveryLevel.REFUTED, False

    def _agree(self, feed: Feed) -> Generator[Round, None, WindowPlan]:
        self.on_phase("route")
        is_dense = self.layers[-1].density.is_dense
        cuts, intake = self.vertex_cuts.announce(), self.budget.intake(self.graph)
        ahead_at = self.position if self.is_ahead else -1
        dump_id, dump_type = self.due_dump
        standing = WorkerReport(self._trust, is_dense, ahead_at, dump_id, dump_type, *cuts, *intake)
        audit, self._audit = self._audit, None
        agreeing = agree(
            self.grid, feed, self._router, self._shares, standing, is_compared=self.is_compared
        )
        plan = yield from carrying(agreeing, *(audit.exchanges() if audit else ()))
        if audit:
            self.audits.append(audit.report)
            self._is_refuted = (
                audit.report.has_findings and self._trust is not RecoveryLevel.REFUTED
            )
        self._trust, self.due_dump = self._trust.among(plan.trusts), (plan.dump_id, plan.dump_type)
        self._shares = Shares.of(plan.intakes, self._log_readers, self.index)
        self.is_cut_short = plan.is_cut_short
        return plan

    def _router_from(self, positions: Sequence[int]) -> SlicingRouter:
        router = SlicingRouter(self.graph, positions, self.counters)
        router.before_naming = self.publication.end_quiet
        return router

    def _follow_split_list(
        self, feed: Feed, plan: WindowPlan
    ) -> Generator[Round, None, WindowPlan]:
        is_symmetric = not self._patchwork
        yield from self.vertex_cuts.adopt(
            plan.split_versions, self._changes, is_symmetric=is_symmetric
        )
        if plan.routes_again:
            self._router.rewind(self._agreed_to)
            plan = yield from self._agree(feed)
            self.on_phase("apply")
        return plan

    def _advance_graph(self, feed: Feed, plan: WindowPlan) -> None:
        end = plan.end
        if end >= self.position:
            self.is_ahead = plan.is_ahead
        taken = (batches.between(self.position, end).updates.op for batches in feed.take(end))
        ops = np.frombuffer(b"".join(each.tobytes() for each in taken), np.uint8)  # with the GIL
        self.counters.updates += len(ops)
        for routed in self._router.release_in_parts(self.position, end):
            if not len(routed.records):
                continue
            self.vertex_cuts.note_removals(routed.records)
            if self._patchwork:
                self._patchwork.apply(self.graph, routed, self._changes)
            else:
                for _ in self.graph.apply_in_slices(*routed, self._changes):
                    self._keeps_view()
            self.counters.records += len(routed.records)
            self.tally.note_records(routed.records)
            self.pager.note_records(routed.records)
        for _ in self.graph.expire_in_slices(plan.clock, self._changes):
            self.pager.note_change()
            self._keeps_view()
        self.additions += int(np.count_nonzero(are_additions(ops)))
        self.counters.missed_removals = self.graph.missed_removals
        self.counters.too_old_edges = self.graph.too_old_edges
        self.counters.expired_edges = self.graph.expired_edges
        self._agreed_to, self.position = end, max(end, self.position)
        if self._patchwork and self.position >= self._patchwork.whole_at:
            self._patchwork = None

    def _end_replay_window(self) -> None:
        """Nothing is published, but a replay must not keep every vertex that has ever lived."""
        self._changes.forget_arcs()
        for layer in self.layers:
            layer.extend()  # now, so that what is measured of the memory includes their rows
        idle = idle_vertices(self.graph)
        self.publisher.release(unseen_among(self.graph, idle, is_symmetric=not self._patchwork))

    def _run_layers(self, new_workers: list[int]) -> Iterator[Round]:
        if self._trust is RecoveryLevel.MIRRORS:
            introduce_to_newcomers(self.graph, self._changes, new_workers)
        if self._trust is RecoveryLevel.REFUTED:
            self.graph.encode_again(self.graph.owned())
            if self.graph.latest:
                self.graph.latest.distrust()
        if self._split_latest and self.graph.split_ranks:
            yield from self._split_latest.agree(from_scratch=self.recovering)
        self.graph.classify(self._changes, from_scratch=self.recovering)
        for layer in self.layers:
            layer.extend()
        for number, layer in enumerate(self.layers, 1):
            self.on_phase(f"layer {number}")
            yield from layer.run(self._trust, self._changes)
            if layer.outputs and not self._keeps_view(layer.outputs, layer.deferred_count):
                yield from self._run_layers(new_workers)
                return

    def _keeps_view(self, rows: VertexRows | None = None, changing: int = 0) -> bool:
        """Before so many of these rows change. False if it has had to give up the readers' view.

        It then goes on as if it had just started: it keeps no old value, answers no read, and
        computes everything afresh. That is slow, but takes no memory. See `dataflow.reserve`.
        """
        if not self.memory.must_withdraw(rows, changing):
            return True
        self.memory.before_withdrawing()
        self._trust = min(self._trust, RecoveryLevel.NOTHING)
        self.publisher.withdraw()
        self.graph.withdraw(self._changes)
        return False

    def _publish(self) -> None:
        is_exact = self.exact_position is not None
        self.publisher.publish(self.position, self.clock, self._changes, is_exact=is_exact)
        self.counters.windows += 1
        self.counters.rebuilds += self._trust <= RecoveryLevel.NOTHING
        self.counters.resumptions += self._trust is RecoveryLevel.MIRRORS
        self._trust = RecoveryLevel.EVERYTHING
        self.publisher.settle(self._changes)

    def _sweep(self) -> None:
        self.publisher.release(idle_vertices(self.graph))
        self._count_holdings()

    def _count_holdings(self) -> None:
        graph, counters = self.graph, self.counters
        counters.vertices, counters.mirrors = (
            graph.owned_count,
            graph.vertex_count - graph.owned_count,
        )
        counters.arcs, counters.hubs = graph.arc_count, graph.hub_count
        counters.split = len(graph.split_owned)

"""Checks answers against an oracle, at the positions that they were tagged with.

The batches are made again from the seed, and applied in the order of the positions that their
writers were told. Up to 16 shares the oracle holds the graph, and checks every vertex. Above that,
and on the large rig, it holds the updates instead, and checks a sample.
"""

import os
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import islice
from multiprocessing.connection import Connection

import numpy as np

from graphtide import Op
from graphtide.model.files import read_program
from graphtide.protocol.arrays import Float32s, Float64s, Int32s
from graphtide_lab.checkers.chain_reference import TOLERANCE
from graphtide_lab.checkers.freshness import acknowledged_before, saved
from graphtide_lab.checkers.large_oracle import LargeGraph, LargeOracle
from graphtide_lab.checkers.latest_oracle import LatestOracle
from graphtide_lab.checkers.sampling_oracle import SamplingOracle
from graphtide_lab.checkers.sliced_oracle import SlicedOracle
from graphtide_lab.runners.bench.children import child, receive
from graphtide_lab.runners.bench.records import MOVED_CLOCK, Assumed, Rows, Table, select_rows
from graphtide_lab.runners.fleet.team import Team
from graphtide_lab.workloads.changes import Changes, concatenate, edge_changes, vertex_changes
from graphtide_lab.workloads.marketplace import Edges, Purpose
from graphtide_lab.workloads.requests import every_landmark, followers_and_others
from graphtide_lab.workloads.scenario import TICK_MS, Scenario
from graphtide_lab.workloads.writers import open_stream

MOST_SHARES_HELD = 16
SAMPLED_ROWS = 10_000  # at each position of a larger graph, besides the landmarks

_BATCHES_AT_ONCE = 800
_BATCHES_PER_MESSAGE = 50
_MESSAGES_AHEAD = 16  # so that batches go on being made while the oracle works
_FEWEST_SAMPLED, _ONE_SAMPLED_IN = 100, 500  # rows that are checked, of a model from a file

AnyOracle = LargeOracle | SamplingOracle | SlicedOracle


@dataclass
class Checked:
    """How many rows were compared with the oracle, and what was found."""

    positions: int = 0
    rows: int = 0
    wrong: int = 0
    largest_error: float = 0.0

    def compare(
        self, answers: Float32s, expected: Float64s, tolerances: Float64s | float = TOLERANCE
    ) -> None:
        """Count in the answers, [n, output width], of one more position."""
        errors = np.abs(expected - answers).max(axis=1)
        self.positions += 1
        self.rows += len(errors)
        self.wrong += int(np.count_nonzero(~(errors <= tolerances)))
        self.largest_error = max(self.largest_error, float(np.nan_to_num(errors, nan=1).max()))


class Replay:
    """The graph as the acknowledged writes made it. It moves only forwards."""

    def __init__(
        self,
        scenario: Scenario,
        oracle: AnyOracle,
        log: Table,
        batches: Iterator[Changes],
        ticks: dict[int, list[int]],
        moves: Table,
    ) -> None:
        self._moves = moves  # of the clock
        self._moved_after = acknowledged_before(np.append(log, moves), moves["began"])
        self._ticks = ticks  # of each writer's batches
        self._scenario = scenario
        self._oracle = oracle
        self._left = log  # the writes not yet applied, in order of position
        self._batches = batches  # theirs
        self._position = 0

    def check(self, rows: Rows, position: int, checked: Checked) -> None:
        """Compare the rows with the graph at `position`, and add the outcome to `checked`."""
        self._advance(position)
        if self._scenario.expires:
            self._expire(rows, position)
        if isinstance(self._oracle, LatestOracle | SlicedOracle):
            random = self._scenario.random(Purpose.SAMPLES, position)
            rows = thinned(rows, every_landmark(self._scenario), SAMPLED_ROWS, random)
        if isinstance(self._oracle, LargeOracle):
            checked.compare(rows.embeddings, self._oracle.embeddings(rows.numbers))
        elif isinstance(self._oracle, SlicedOracle):
            expected = self._oracle.embeddings(rows.numbers)
            assert expected is not None
            checked.compare(rows.embeddings, expected)
        else:
            rows = _some_of(rows, position)
            checked.compare(rows.embeddings, *self._oracle.reference(rows.numbers))

    def check_assumed(self, assumed: Assumed, position: int, checked: Checked) -> None:
        """As `check`, with the edges added for the while. The model must have no `keep`."""
        assert not self._scenario.market.has_times
        self._advance(position)
        self._oracle.apply(additions := assumed.additions)
        self.check(assumed.rows, position, checked)
        self._oracle.apply(additions._replace(op=np.full_like(additions.op, Op.REMOVE_EDGE)))

    def _advance(self, position: int) -> None:
        """Apply every batch up to `position`."""
        if position < self._position:
            raise ValueError(f"the replay is at {self._position}, past {position}")
        self._position = position
        count = int(np.searchsorted(self._left["position"], position, side="right"))
        writes = iter(self._left[:count][["writer", "batch"]].tolist())
        self._left, due = self._left[count:], islice(self._batches, count)
        while some := list(islice(due, _BATCHES_AT_ONCE)):
            if isinstance(self._oracle, LargeGraph) and self._scenario.market.has_times:
                ticks = [self._ticks[writer][batch] for writer, batch in islice(writes, len(some))]
                times = TICK_MS * np.array(ticks, np.int32).repeat([len(each.op) for each in some])
                self._oracle.apply(concatenate(some), times)
            else:
                self._oracle.apply(concatenate(some))

    def _expire(self, rows: Rows, position: int) -> None:
        """No stream that expires removes edges, so it does not matter when before now they went.

        A move of the clock that was retried may have taken effect before the position that it was
        told. But it came after every write that had been acknowledged when it began.
        """
        assert isinstance(self._oracle, LargeGraph)
        times = (1000 * self._moves["due"]).round().astype(np.int64)
        have_happened = np.isin(times, rows.clocks) & (self._moved_after < position)
        have_happened |= self._moves["position"] <= position
        if have_happened.any():
            self._oracle.expire(times[have_happened].max() - self._scenario.within_ms)


@contextmanager
def saved_batches(
    scenario: Scenario, writes: Table, ticks: dict[int, list[int]]
) -> Iterator[tuple[Table, Iterator[Changes]]]:
    """The saved writes in order of position, and their batches, made by a process per core."""
    log = saved(writes[writes["batch"] != MOVED_CLOCK])
    log = log[np.argsort(log["position"], kind="stable")]
    makers = min(len(ticks), len(os.sched_getaffinity(0)))
    with ExitStack() as children:
        batches = []
        for maker in range(makers):
            own_ticks = {writer: each for writer, each in ticks.items() if writer % makers == maker}
            order = log[log["writer"] % makers == maker][["writer", "batch"]].tolist()
            pipe = children.enter_context(child(_send_batches, scenario, own_ticks, order))
            batches.append(_receive_batches(pipe))
        yield log, (next(batches[writer % makers]) for writer in log["writer"].tolist())


def is_sampled(scenario: Scenario) -> bool:
    """Whether the stand-in's oracle checks only a sample, as where it cannot hold the graph."""
    is_large = (
        scenario.is_large or bool(scenario.flood) or scenario.market.shares > MOST_SHARES_HELD
    )
    return (is_large or bool(scenario.latest)) and not scenario.model_file


def quiet_vertices(scenario: Scenario) -> Int32s:
    """What to read and check once the writes have ended. No update has named some of them."""
    if not is_sampled(scenario):
        return np.arange(scenario.numbers, dtype=np.int32)
    return sampled_vertices(scenario)


def sampled_vertices(scenario: Scenario) -> Int32s:
    """The landmarks, followers of theirs, and others."""
    others = followers_and_others(scenario, scenario.random(Purpose.SAMPLES), SAMPLED_ROWS - 2)
    unnamed = np.array([scenario.numbers - 2, scenario.numbers - 1], np.int32)
    return np.concatenate([every_landmark(scenario), others, unnamed])


def loaded_oracle(scenario: Scenario, model_bytes: bytes) -> AnyOracle:
    """At position 0, with room for the vertices of this run and of those before it."""
    market, numbers = scenario.market, scenario.numbers
    if is_sampled(scenario) and not market.has_times:
        return SlicedOracle(Team(0, {}), model_bytes, market, numbers)
    oracle: LargeOracle | SamplingOracle
    if scenario.model_file:
        oracle = SamplingOracle(read_program(model_bytes), market, numbers)
    elif scenario.latest:
        oracle = LatestOracle(model_bytes, market.ids(np.arange(numbers)), scenario.latest)
    else:
        oracle = LargeOracle(model_bytes, numbers, market.has_times)
    for changes in _base_graph(scenario):
        edges = Edges(changes.src, changes.dst, changes.kind)
        oracle.apply(changes, market.times(edges) if market.has_times else None)
    return oracle


@contextmanager
def replaying(
    scenario: Scenario,
    model_bytes: bytes,
    writes: Table,
    ticks: dict[int, list[int]],
    oracle: AnyOracle | None = None,
) -> Iterator[Replay]:
    """A replay at position 0, or from where an earlier run's has left `oracle`."""
    with saved_batches(scenario, writes, ticks) as (log, batches):
        oracle = oracle or loaded_oracle(scenario, model_bytes)
        yield Replay(scenario, oracle, log, batches, ticks, writes[writes["batch"] == MOVED_CLOCK])


def check_samples(
    replay: Replay, samples: Iterable[Rows], assumed: Iterable[Assumed] = ()
) -> Checked:
    """From each sample, check all the rows at the position that most of them have."""
    chosen: list[tuple[int, Rows | Assumed]] = [
        (int(each.rows.positions[0]), each) for each in assumed
    ]
    for sample in samples:
        positions, counts = np.unique(sample.positions, return_counts=True)
        chosen.append((int(positions[np.argmax(counts)]), sample))
    checked = Checked()
    for position, each in sorted(chosen, key=lambda pair: pair[0]):
        if isinstance(each, Assumed):
            replay.check_assumed(each, position, checked)
        else:
            replay.check(select_rows(each, each.positions == position), position, checked)
    return checked


def thinned(rows: Rows, landmarks: Int32s, others: int, random: np.random.Generator) -> Rows:
    """An answer for each landmark that has one, and for so many other vertices."""
    distinct = random.permutation(np.unique(rows.numbers, return_index=True)[1])
    is_landmark = np.isin(rows.numbers[distinct], landmarks)
    return select_rows(rows, np.append(distinct[is_landmark], distinct[~is_landmark][:others]))


def _some_of(rows: Rows, seed: int) -> Rows:
    """Some at random, and the lowest number, which is a celebrity's if any is among them."""
    count = min(len(rows.numbers), _FEWEST_SAMPLED + len(rows.numbers) // _ONE_SAMPLED_IN)
    chosen = np.random.default_rng(seed).choice(len(rows.numbers), count, replace=False)
    return select_rows(rows, np.union1d(chosen, rows.numbers.argmin()))


def _send_batches(
    pipe: Connection, scenario: Scenario, ticks: dict[int, list[int]], order: list[tuple[int, int]]
) -> None:
    """Make some writers' batches again, and send those that were saved, in the log's `order`."""
    made = {
        writer: enumerate(map(open_stream(scenario, writer).batch, own_ticks))
        for writer, own_ticks in ticks.items()
    }
    were_saved = set(order)
    waiting: dict[tuple[int, int], Changes] = {}

    def take(writer: int, wanted: int) -> Changes:
        while (writer, wanted) not in waiting:
            batch, changes = next(made[writer])
            if (writer, batch) in were_saved:
                waiting[writer, batch] = changes
        return waiting.pop((writer, wanted))

    sender, sending = ThreadPoolExecutor(1), deque[Future[None]]()
    for start in range(0, len(order), _BATCHES_PER_MESSAGE):
        batches = [take(*each) for each in order[start : start + _BATCHES_PER_MESSAGE]]
        sizes = [(len(each.op), len(each.features)) for each in batches]
        sending.append(sender.submit(pipe.send, (concatenate(batches), sizes)))
        if len(sending) > _MESSAGES_AHEAD:
            sending.popleft().result()
    for each in sending:
        each.result()


def _receive_batches(pipe: Connection) -> Iterator[Changes]:
    """They come joined, since it takes several times as long to receive an array as to slice it."""
    while True:
        (op, src, dst, kind, features), sizes = receive(pipe)
        rows = feature_rows = slice(0, 0)
        for updates, with_features in sizes:
            rows = slice(rows.stop, rows.stop + updates)
            feature_rows = slice(feature_rows.stop, feature_rows.stop + with_features)
            yield Changes(op[rows], src[rows], dst[rows], kind[rows], features[feature_rows])


def _base_graph(scenario: Scenario) -> Iterator[Changes]:
    market = scenario.market
    for share in range(market.shares):
        numbers = np.arange(market.share_vertices, dtype=np.int32) + share * market.share_vertices
        yield vertex_changes(Op.SET_FEATURES, numbers, market.features(share))
        yield edge_changes(Op.ADD_EDGE, market.edges(share))

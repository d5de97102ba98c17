"""Bugs between the log and the graph, which must be refused before any answer is wrong.

Every other trial shows that the check raises no false alarm, since a mismatch fails the trial.
"""

import itertools
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from graphtide.dataflow.exchange import routing
from graphtide.dataflow.exchange.checksums import ChecksumMismatch
from graphtide.dataflow.exchange.routing import Routed, Router
from graphtide.dataflow.exchange.tables import Table
from graphtide.dataflow.ports import UNLIMITED
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.metadata.worker_status import WorkerStatus
from graphtide_lab.runners.simulator.trial import Trial, Violation
from tests.dataflow.test_repartition import resize
from tests.dataflow.test_simulated import DELTAS_ONLY, unsplitting

PLAIN = replace(DELTAS_ONLY, batches=20)
SETUPS = {
    "alone": lambda _: replace(PLAIN, workers=1),
    "plain": lambda _: PLAIN,
    "carriers": lambda _: replace(PLAIN, workers=5, tuning=Tuning(2, 0.0, most_direct=2)),
    "split": lambda _: replace(PLAIN, tuning=Tuning(2, 1e9, giant_length=16)),
    "unsplit": unsplitting,
    "crashes": lambda _: replace(PLAIN, crashes=8),
}


def deal_only_50_of_a_block(deal, work, addressed, _, *tables):
    """What a kernel from a poisoned cache once did."""
    deal(work, addressed, 50, *tables)


def send_an_update_to_the_wrong_owner(find_owners, batch, workers, *rest):
    owners = find_owners(batch, workers, *rest)
    owners[0, :1] = (owners[0, :1] + 1) % workers
    return owners


def leave_an_edge_to_neither_end(deal, addressed, *rest):
    addressed.owners[:, (addressed.owners < 0).any(axis=0)] = -1
    return deal(addressed, *rest)


def lose_a_removal(take_removals, *given):
    removals, *rest = take_removals(*given)
    return removals[1:], *rest


def keep_what_a_removal_undoes(take_removals, updates, positions, widths):
    return take_removals(updates, positions, widths)[0], *take_removals(
        updates, np.arange(len(positions)), widths
    )[1:]


def give_each_vertex_the_next_ones_features(sort, *given):
    records, features = sort(*given)
    return Routed(records, np.roll(features, 1, axis=0))


def flip_the_last_bit_of_a_feature(hold, router, records, features, removals):
    features.view(np.uint32)[-1:, -1] ^= 1
    hold(router, records, features, removals)


def leave_batches_out_of_order(_, parts, *__):
    return Routed(*map(np.concatenate, zip(*parts, strict=True)))


def take_in_records_twice(hold, router, *tables):
    hold(router, *tables)
    hold(router, *tables)


def drop_records_from_beyond_the_window(release, router, after, end):
    due = release(router, after, end)
    release(router, after, UNLIMITED)
    return due


def apply_records_from_beyond_the_window(release, router, after, end):
    return release(router, after, UNLIMITED)


def keep_back_the_last_batch(release, router, after, end):
    return release(router, after, end - 1)


def replay_what_a_graph_has_already(release, router, after, end):
    return release(router, 0, end)


def replay_to_nobody_while_a_graph_is_ahead(only_for, table, workers):
    return only_for(table, workers & workers.all())


def keep_records_that_are_routed_again(rewind, router, position):
    held = getattr(router, "_held", None)
    rewind(router, position)
    router._held = held or router._held


def plant(monkeypatch, owner, name, bug):
    right = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *given: bug(right, *given))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("owner", "name", "bug", "setup"),
    [
        *((routing, "_deal_blocks", deal_only_50_of_a_block, setup) for setup in SETUPS),
        (routing, "_owners", send_an_update_to_the_wrong_owner, "plain"),
        (routing, "_deal", leave_an_edge_to_neither_end, "split"),
        (routing, "take_removals", lose_a_removal, "carriers"),
        (routing, "take_removals", keep_what_a_removal_undoes, "plain"),
        (routing, "_merged", give_each_vertex_the_next_ones_features, "plain"),
        (routing, "_merged", leave_batches_out_of_order, "plain"),
        (Router, "hold", flip_the_last_bit_of_a_feature, "alone"),
        (Router, "hold", take_in_records_twice, "plain"),
        (Router, "release", drop_records_from_beyond_the_window, "plain"),
        (Router, "release", apply_records_from_beyond_the_window, "plain"),
        (Router, "release", keep_back_the_last_batch, "plain"),
        (Router, "release", replay_what_a_graph_has_already, "crashes"),
        (Table, "only_for", replay_to_nobody_while_a_graph_is_ahead, "crashes"),
        (Router, "rewind", keep_records_that_are_routed_again, "unsplit"),
    ],
)
def test_a_planted_bug_is_refused_before_any_answer_is_wrong(monkeypatch, owner, name, bug, setup):
    plant(monkeypatch, owner, name, bug)
    with pytest.raises(Violation) as raised:
        for seed in range(10):
            Trial(seed, SETUPS[setup](seed)).run()
    assert isinstance(raised.value.__cause__, ChecksumMismatch)


def test_so_is_one_while_a_replica_is_cut_from_snapshots_of_another_size(monkeypatch):
    def only_in_a_repartition(advance, worker, feed, end):
        with monkeypatch.context() as patch:
            if worker._patchwork:
                plant(patch, Router, "release", keep_back_the_last_batch)
            advance(worker, feed, end)

    plant(monkeypatch, Worker, "_advance_graph", only_in_a_repartition)
    with pytest.raises(Violation) as raised:
        for seed in range(10):
            resize(seed)
    assert isinstance(raised.value.__cause__, ChecksumMismatch)


class Rejoining(Trial):
    """As a node does, it ends the epoch when a window is refused."""

    def _step(self):
        try:
            self._observe(self.replica.step())
        except ChecksumMismatch:
            self.replica.new_epoch()


@pytest.mark.parametrize("setup", ["alone", "carriers", "split"])
def test_a_refused_window_is_read_again_and_reported(monkeypatch, setup):
    calls = itertools.count()

    def now_and_then(deal, work, addressed, block_size, *tables):
        # Each block is dealt twice: to count, and to write.
        deal(work, addressed, 1 if next(calls) // 2 % 7 == 3 else block_size, *tables)

    plant(monkeypatch, routing, "_deal_blocks", now_and_then)
    trial = Rejoining(0, SETUPS[setup](0))
    trial.run()
    status = partial(WorkerStatus, node="worker", pid=1, incarnation="")
    assert any(status(counters=each.counters).audit_failures for each in trial.replica.workers)

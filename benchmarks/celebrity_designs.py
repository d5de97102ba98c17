"""A one-off: what a row takes on the wire at Kestrelmart's size, and four ways to bear a celebrity.

    python benchmarks/celebrity_designs.py

Vertices are sampled by how often their rows are received, get real neighbours and one window's
changes, and go through the engine's update and packing. Recomputing at the receiver is prototyped
with the engine's kernels, and must give the sender's bits.
"""

import time
from types import SimpleNamespace

import numpy as np

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.exchange.packing import deal, pack
from graphtide.dataflow.operators import aggregators, scan
from graphtide.dataflow.operators.aggregators import TotalsTable
from graphtide.graph.lists import Lists
from graphtide.graph.rows import Rows, Versions, write_row
from graphtide.graph.spread import giant_length
from graphtide.lab.capacity.work import Demand, _degree_classes, work
from graphtide.model.compiling import kernel
from graphtide.model.files import load_model, stand_in
from graphtide.model.lanes import address_of
from graphtide.model.threads import Pool
from graphtide.model.update import GROUP, staging_space, update

KESTRELMART, WINDOW_S, NETWORK = Demand(300e6, 6e9, 1.5e6, 40e6, 16), 0.6, 250e6
FEATURE_RATE, EDGE_RATE = 0.12 * 1.5e6 / 300e6, 0.88 * 1.5e6 / 6e9
SAMPLES, MOST_NEIGHBOURS, DEGREE, FOLLOWING = 4000, 50_000, 24, 1 - 0.9**5
RANDOM, WEIGHTS = np.random.default_rng(0), load_model(stand_in()).layers[0]
STEP, SCALE, STAGED = WEIGHTS.output_step, WEIGHTS.aggregation.scales[0], staging_space(WEIGHTS)


def hidden(own, neighbours):
    mean = np.rint(neighbours.astype(float) * SCALE).sum(0) * (1 / (len(neighbours) * SCALE))
    STAGED[0, :48], row = np.r_[mean, neighbours.max(0), own], np.empty((1, 16), np.float32)
    update(WEIGHTS, np.zeros(1, np.int64), STAGED, row)
    return row[0]


def packed_bytes(old, new, step=STEP, is_whole=False):
    count, none = len(new), np.zeros((1, 1), np.int64)
    slots, ones = np.arange(1, count + 1, dtype=np.int32), np.ones((1, count), np.int32)
    graph = SimpleNamespace(worker=0, ids=np.arange(count), index=SimpleNamespace(hashes=slots))
    rows = Versions(new, old, slots, none[0], none, True)
    packed = pack(graph, rows, step, np.arange(count), np.full(count, is_whole), ones)
    return len(deal(packed, 1)[0][0]) / count


def former_bytes(rows):
    return 10 + 4 * np.count_nonzero(rows) / len(rows)


def sample_rows(degrees, events):
    """Old and new hidden rows of vertices with these degrees and mean numbers of changes."""
    rows = np.empty((2, len(degrees), 16), np.float32)
    for i, (whole, mean) in enumerate(zip(degrees, events, strict=True)):
        degree = int(min(whole, MOST_NEIGHBOURS))
        drawn = RANDOM.standard_normal((degree + 1, 16), np.float32)
        own = drawn[0]
        rows[0, i], changed = hidden(own, drawn[1:]), max(1, RANDOM.poisson(mean * degree / whole))
        drawn[1 : 1 + changed] = RANDOM.standard_normal((changed, 16))
        rows[1, i] = hidden(own, drawn[1:])
    return rows


def receipts(workers, *, has_grid=True):
    """By degree class: the rows that a worker receives if all change, itself and as a carrier."""
    (counts, degrees), grid = _degree_classes(KESTRELMART), Grid(0, workers)
    reach, groups = degrees.copy(), len(grid.groups)
    reach[0] *= 1 - (counts * degrees)[degrees > giant_length(workers)].sum() / KESTRELMART.edges
    own = counts * -np.expm1(-reach / workers)
    carried = counts * -np.expm1(-reach / groups) * (groups - 1) / workers
    return (own * (1 - 1 / len(grid.members)), carried) if has_grid else (own, 0 * own)


def steady(workers):
    """Bytes a second that each worker receives, before and now; and the buyers' rows a second."""
    (own, carried), degrees = receipts(workers), _degree_classes(KESTRELMART)[1]
    events = (FEATURE_RATE + degrees * (EDGE_RATE + FEATURE_RATE)) * WINDOW_S
    rates = (own + carried) * -np.expm1(-events) / WINDOW_S
    kinds = RANDOM.choice(len(rates), SAMPLES, p=rates / rates.sum())
    old, new = sample_rows(degrees[kinds], events[kinds])
    audiences, features = 4 * carried @ -np.expm1(-events) / WINDOW_S, (own + carried).sum()
    rest = audiences + 12e3 * 125 / workers * 2 * (1.88 * 24 + 0.12 * 64)
    before = former_bytes(new) * rates.sum() + 74 * features * FEATURE_RATE + rest
    now = packed_bytes(old, new) * rates.sum() + 73 * features * FEATURE_RATE + rest
    print(
        f"{workers} workers, steady: a hidden row took {former_bytes(new):.1f} bytes, and takes "
        f"{packed_bytes(old, new):.1f}; whole {packed_bytes(old, new, is_whole=True):.1f}, as bits "
        f"{packed_bytes(old, new, 0.0):.1f}. With features, audiences and records "
        f"{before / 1e6:.0f} MB/s, now {now / 1e6:.0f} ({now / before:.0%})"
    )
    return before, now, rates[0]


def field_bytes(differences):
    """Of each row of integers, coded as the engine does, but for a mask."""
    bits = np.log2(1 + np.abs(differences).max(axis=1)).astype(int) + 2
    return np.ceil(np.count_nonzero(differences, axis=1) * bits / 8)


def followers_bytes():
    """A follower's message in each design: for the celebrity's change, and for an ordinary one."""
    before = RANDOM.standard_normal((SAMPLES, DEGREE + 1, 16), np.float32)
    before[:, 1], after = RANDOM.standard_normal(16), before.copy()
    after[:, 1] = RANDOM.standard_normal(16)
    old, new = (np.array([hidden(it[0], it[1:]) for it in each]) for each in (before, after))
    maxima = np.count_nonzero(before[:, 1:].max(1) != after[:, 1:].max(1), axis=1)
    # The receiver moves the row by the mean's share, and by the maxima that it is sent, to within
    # a step. Lanes that were zero have no known value to start from.
    woken = np.count_nonzero((old == 0) & (new != 0), axis=1)
    predicted = 7 + 1 + (2 + 2.5 * maxima) * (maxima > 0) + 2 * (woken > 0) + 2.25 * woken
    predicted = predicted + np.count_nonzero(new, axis=1) * 3 / 8
    ordinary = before.copy()
    ordinary[:, 2] = RANDOM.standard_normal((SAMPLES, 16))
    moved = np.count_nonzero(before[:, 2:].max(1) != ordinary[:, 2:].max(1), axis=1)
    sums = field_bytes(np.rint((ordinary[:, 2] - before[:, 2]).astype(float) * SCALE))
    state = 7 + 1 + sums + (2 + 4 * moved) * (moved > 0)
    return former_bytes(new), packed_bytes(old, new), predicted.mean(), state.mean()


@kernel
def recompute(inputs, rest, celebrity, scratch, outputs):
    """Mirrors 1 on, from their totals without the celebrity."""
    weights, aggregation = inputs.weights, inputs.weights.aggregation
    for first in range(1, len(rest.counts) - GROUP + 1, GROUP):
        for i in range(GROUP):
            aggregators.clear(aggregation, scratch.totals, 0)
            aggregators.merge(scratch.totals, 0, rest, first + i)
            aggregators.change(aggregation, scratch.totals, 0, 0, 0, address_of(celebrity, 0), 1)
            own = address_of(inputs.versions.rows, first + i)
            scan.stage(weights, scratch.totals, 0, own, scratch, i)
        update(weights, scratch.counts, scratch.staged, scratch.outputs)
        for i in range(GROUP):
            write_row(outputs, 0, first + i, scratch.outputs, i)


def time_recomputing(count=GROUP * 8192 + 1):
    """Nanoseconds for each follower. Their state is read in order, which flatters it."""
    others = RANDOM.standard_normal((1024, DEGREE - 1, 16), np.float32)
    rest, which = TotalsTable(WEIGHTS.aggregation, count).totals, np.arange(count) % len(others)
    sums = np.rint(others.astype(float) * SCALE).sum(1).astype(np.int64)[which]
    rest.sums[:], rest.peaks[:] = np.hstack([sums & 2**32 - 1, sums >> 32]), others.max(1)[which]
    rest.counts[:] = DEGREE - 1
    features, outputs = (Rows(np.zeros(16, np.float32), Pool()) for _ in range(2))
    for rows in features, outputs:
        rows.extend_to(count)
    features.array[:] = RANDOM.standard_normal((count, 16))
    inputs = scan.Inputs(WEIGHTS, Lists(8, Pool(), 1).blocks, features.versions)
    scratch, times = scan.empty_scratch(WEIGHTS, 8, np.dtype(np.float32)), []
    for _ in range(6):
        outputs.publish()
        outputs.settle()
        celebrity, began = RANDOM.standard_normal((1, 16), np.float32), time.thread_time()
        recompute(inputs, rest, celebrity, scratch, outputs.versions)
        times.append(time.thread_time() - began)
    for i in range(1, 1000):
        sent = hidden(features.array[i], np.vstack([others[i], celebrity]))
        assert outputs.array[i].tobytes() == sent.tobytes()
    return min(times) / count * 1e9


def main():
    former, differences, predicted, state = followers_bytes()
    print(
        f"a follower: {former:.1f} bytes before, {differences:.1f} now, {predicted:.1f} predicted; "
        f"{state:.1f} to keep its aggregates current; {time_recomputing():.0f} ns to recompute"
    )
    for workers in 125, 250, 1000:
        before, now, buyers = steady(workers)
        own, carried = (each[0] / 10 for each in receipts(workers))
        direct = receipts(workers, has_grid=False)[0][0] / 10
        kept = direct * 10 * FOLLOWING
        print(
            f"  one change is {(own + carried) / 1e6:.2f}M rows, {direct / 1e6:.2f}M with no grid. "
            f"{kept / 1e6:.1f}M of {work(KESTRELMART, workers, WINDOW_S).mirrors / 1e6:.0f}M "
            f"mirrors follow someone: {kept * 196 / 2**30:.2f} GiB at 196 bytes"
        )
        for name, rate, burst in (
            ("before", before, former * (own + carried) + 4 * carried),
            ("differences", now, differences * (own + carried) + 4 * carried),
            ("predicted", now, predicted * (own + carried) + 4 * carried),
            ("recomputed", now + buyers * FOLLOWING * (state - differences), 0),
        ):
            print(
                f"  {name:12} {rate / 1e6:4.0f} MB/s, and {burst / 1e6:4.0f} MB for a change; a "
                f"window with one {(rate * WINDOW_S + burst) / NETWORK:.2f} s, with five "
                f"{(rate * WINDOW_S + 10 * FOLLOWING * burst) / NETWORK:.2f}"
            )


if __name__ == "__main__":
    main()

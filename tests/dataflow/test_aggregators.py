"""Every kind of aggregator: scans, deltas and merges give the same bits, and the right value."""

from fractions import Fraction
from functools import partial

import numba
import numpy as np
import pytest

from graphtide import InvalidInput
from graphtide.dataflow.operators import aggregators
from graphtide.dataflow.operators.aggregators import TotalsTable, runners_up
from graphtide.dataflow.operators.aggregators.messages import RUN, ArcMessage, Inbox
from graphtide.graph.adjacency.entries import COPY_BITS
from graphtide.kernels.lanes import LANES, aligned_zeros
from graphtide.model.aggregation import LIMB, AggregationPlan, fit_together
from graphtide.model.program import (
    Aggregate,
    Attend,
    AttentionSource,
    InputFeatures,
    Program,
    Relation,
    Select,
)
from graphtide.pyg import reference

MESSAGES, ROW_WIDTH, ATTRIBUTES, LIMIT = 3 * RUN + 5, 192, 3, 1e4
OWN = 2 * MESSAGES  # the receiver's row
SCANNED, OTHER, PART = range(3)
VALUE, KEY, QUERY = 1, 2, 3
COLUMNS = {VALUE: 67, KEY: 5, QUERY: 130}
ALL, EVEN, ODD = (Relation(kinds, "forward") for kinds in (None, (0,), (1,)))

compiled = partial(numba.njit, _nrt=False)
draw = np.random.default_rng(1).standard_normal


@compiled
def scan(aggregation, totals, row, own, inbox, count):
    aggregators.clear(aggregation, totals, row)
    aggregators.add(aggregation, totals, row, 0, own, inbox, range(count))


@compiled
def change(aggregation, totals, own, old, new, copies):
    return aggregators.change(aggregation, totals, OTHER, 0, own, old, new, copies)


@compiled
def rank(aggregation, rankings, gates, old, new, copies):
    if runners_up.passes_a_gate(aggregation, gates, OTHER, 0, old, new):
        runners_up.change(aggregation, rankings, OTHER, 0, old, new, copies)
        runners_up.raise_gates(aggregation, rankings, gates, OTHER, 0)


@compiled
def merge(aggregation, totals):
    aggregators.merge(aggregation, totals, OTHER, totals, PART)


@compiled
def finish(aggregation, totals, own, staged):
    return aggregators.finish(aggregation, totals, SCANNED, own, 0, staged, 0)


def address(array, row):
    return array.ctypes.data + array.strides[0] * row


class Messages:
    """Rows with ties, zeros and values of all sizes, and three rows of totals."""

    def __init__(self, operation, widths=(20, 0), sizes=(0, 1e-7, 1, LIMIT), **precision):
        self.operation, self.widths = operation, [ROW_WIDTH, widths[0], widths[1], widths[1]]
        self.random, shape = np.random.default_rng(0), (OWN + 2, ROW_WIDTH)
        values = self.random.uniform(-1, 1, shape) * self.random.choice(sizes, shape)
        values[:, ::4] = values[:, ::4].round(-3)
        self.plan = AggregationPlan([operation], [0], self.widths)
        self.aggregation = self._build(**precision)
        self.rows = aligned_zeros(shape, self.aggregation.row_type)
        self.rows += np.maximum(values, precision.get("identity", -np.inf)).astype(np.float32)
        self.attributes = self.random.uniform(-2, 2, (OWN, ATTRIBUTES)).astype(np.float32)
        self.totals, self.own = TotalsTable(self.aggregation, 3).totals, address(self.rows, OWN)

    def _build(self, identity=-np.inf, limbs=2, finest=2.0**30):
        identity = np.float64(identity) if self.plan.needs_float64 else identity
        identity = identity if isinstance(identity, np.floating) else np.float32(identity)
        scales, largest = finest / LIMB ** np.arange(limbs), self.plan.largest_message(LIMIT, 2)
        return self.plan.build(COLUMNS, identity, scales, largest, 2)

    def message(self, sender, arc):
        tag = 2 * (int(arc) % 2)
        offset = int(self.aggregation.offset_of[tag])
        row = 0 if sender is None else address(self.rows, int(sender)) + offset
        return ArcMessage(row, address(self.attributes, int(arc)), tag)

    def scan(self, row, senders, arcs=None):
        messages = list(map(self.message, senders, senders if arcs is None else arcs))
        rows, attributes, tags = np.array(messages + [(0, 0, 0)] * 2 * RUN).T.copy()
        inbox = Inbox(tags << COPY_BITS, rows, attributes)
        scan(self.aggregation, self.totals, row, self.own, inbox, len(senders))

    def change(self, arc, old, new, copies):
        old, new = self.message(old, arc), self.message(new, arc)
        return change(self.aggregation, self.totals, self.own, old, new, copies)

    def state(self, row):
        return [column[row].tobytes() for column in self.totals]

    def aggregate(self, count):
        self.scan(SCANNED, np.arange(count))
        staged = np.full((1, self.plan.staged_width + 1), np.nan)
        assert finish(self.aggregation, self.totals, self.own, staged) == self.plan.staged_width
        assert np.isnan(staged[0]).tolist() == [False] * self.plan.staged_width + [True]
        return staged[0, self.plan.staged_columns[0] :]

    def expected(self, count):
        selections = [
            Select(0, tuple(range(column, column + max(1, self.widths[value]))))
            for value, column in COLUMNS.items()
        ]
        program = Program(
            (InputFeatures(0), *selections, self.operation), (4,), ROW_WIDTH, ATTRIBUTES
        )
        senders = np.arange(count)
        edges = np.column_stack([senders, np.full(count, OWN), senders % 2])
        features, ids = dict(enumerate(self.rows)), np.array([OWN])
        return reference.embeddings(program, features, edges, self.attributes[:count], ids)[0][0]


def plain(aggregator, **precision):
    return partial(Messages, Aggregate(ALL, VALUE, aggregator), **precision)


def attention(logit, heads, width, sizes=(0, 1, 2), edges=False, finest=2.0**30, **options):
    """Two sources, of which only the first may use the edges' attributes."""
    keys, values = heads if logit == "gat" else heads * width, heads * width
    weights = [draw((each, ATTRIBUTES)) for each in (keys, values)] if edges else []
    sources = (AttentionSource(EVEN, KEY, VALUE, *weights), AttentionSource(ODD, KEY, VALUE))
    if options.get("self_loop"):
        sources = (AttentionSource(ALL, KEY, VALUE, *weights),)
    vector = draw((heads, width)) if logit == "gatv2" else None
    operation = Attend(QUERY, sources, heads, logit, 0.2, vector, **options)
    return partial(Messages, operation, (values, keys), sizes, finest=finest)


CASES = {
    **{name: plain(name) for name in ("sum", "mean", "max", "min", "var", "std")},
    "sum in one limb": plain("sum", limbs=1),
    "mean of float64": plain("mean", identity=np.float64(-np.inf), limbs=3, finest=2.0**60),
    "sum in many limbs": plain("sum", identity=np.float64(-np.inf), limbs=8, finest=2.0**230),
    "max after a relu": plain("max", identity=0.0),
    "count": partial(Messages, Aggregate(ALL, None, "sum", "one")),
    "weights": partial(Messages, Aggregate(ALL, None, "sum", "weight")),
    "weighted mean": partial(Messages, Aggregate(ALL, VALUE, "mean", "weighted")),
    "weighted min": partial(Messages, Aggregate(ALL, VALUE, "min", "weighted"), identity=0.0),
    "gine": partial(Messages, Aggregate(ALL, VALUE, "sum", "gine", draw((20, ATTRIBUTES)))),
    "gine max": partial(Messages, Aggregate(ALL, VALUE, "max", "gine", draw((20, 2)))),
    "gat": attention("gat", 4, 16, self_loop=True),
    "gat of many heads": attention("gat", 17, 3, edges=True),
    "gat across bins": attention("gat", 3, 5, (1, 40, 150), self_loop=True),
    "gat in many digits": attention("gat", 2, 17, (1, 40, 150), finest=2.0**90),
    "gat with a mean loop": attention("gat", 2, 4, edges=True, self_loop=True),
    "gatv2": attention("gatv2", 2, 20, edges=True),
    "gatv2 with a given loop": attention(
        "gatv2", 3, 2, edges=True, self_loop=True, loop_attributes=draw(ATTRIBUTES)
    ),
    "dot": attention("dot", 3, 7, edges=True),
    "dot with extreme logits": attention("dot", 2, 16, (0, LIMIT), self_loop=True),
}


@pytest.fixture(params=CASES)
def messages(request):
    return CASES[request.param]()


@pytest.mark.parametrize("count", [0, 1, MESSAGES])
def test_a_scan_gives_the_aggregate(messages, count):
    expected = messages.expected(count)
    assert messages.aggregate(count)[: len(expected)] == pytest.approx(expected, 1e-12, 1e-7)


def test_merged_parts_have_the_bits_of_one_scan(messages):
    messages.scan(SCANNED, np.arange(MESSAGES))
    for _ in range(5):
        messages.scan(OTHER, np.arange(0))
        for part in np.split(messages.random.permutation(MESSAGES), [1, 1, 2, 9, 9 + RUN, -1]):
            messages.scan(PART, part)
            merge(messages.aggregation, messages.totals)
        assert messages.state(OTHER) == messages.state(SCANNED)


def ranked_afresh(messages, held, is_lean):
    """The rankings and gates of these (sender, arc, copies), in row `OTHER`."""
    messages.scan(PART, np.arange(0))
    maxima = messages.totals.maxima
    maxima[OTHER] = maxima[PART]
    strips = maxima.reshape(3, maxima.shape[1] // LANES, LANES)
    others = strips.repeat(runners_up.OTHERS, axis=1).reshape(3, -1)
    others = np.zeros(strips.shape[:2], maxima.dtype) if is_lean else others
    rankings, gates = runners_up.Rankings(maxima, others, maxima.copy()), maxima.copy()
    for sender, arc, copies in held:
        delta = messages.message(None, arc), messages.message(sender, arc), copies
        rank(messages.aggregation, rankings, gates, *delta)
    return rankings, gates


@pytest.mark.parametrize("is_lean", [False, True], ids=["three places", "lean"])
def test_deltas_have_the_bits_of_a_scan_or_say_that_they_lost_them(messages, is_lean):
    random, totals, held, losses = messages.random, messages.totals, [], 0
    messages.scan(OTHER, np.arange(0))
    rankings, gates = ranked_afresh(messages, held, is_lean)
    for step in range(2 * MESSAGES):
        takes = held and random.random() < (0.3 if step < MESSAGES else 1)
        old, arc, copies = (
            held.pop(random.integers(len(held))) if takes else (None, step, 1 + step % 3)
        )
        new = step if old is None or random.random() < 0.3 else None
        held += [(new, arc, copies)] * (new is not None)
        says_lost = messages.change(arc, old, new, copies)
        senders, arcs, repeats = np.array(held, np.int64).reshape(-1, 3).T
        messages.scan(SCANNED, senders.repeat(repeats), arcs.repeat(repeats))
        delta = messages.message(old, arc), messages.message(new, arc), copies
        rank(messages.aggregation, rankings, gates, *delta)
        lost = gates[OTHER] > totals.maxima[OTHER]
        assert (totals.maxima[OTHER] == totals.maxima[SCANNED])[~lost].all()
        assert old is not None or not (says_lost or lost.any())
        if lost.any():
            (rankings, gates), losses = ranked_afresh(messages, held, is_lean), losses + 1
        if says_lost:
            assert messages.aggregation.attends
            assert messages.state(OTHER) != messages.state(SCANNED)
            totals.digits[OTHER] = totals.digits[SCANNED]
        assert messages.state(OTHER) == messages.state(SCANNED)
    assert losses > 0 or not messages.aggregation.extremes


@pytest.mark.parametrize("sign", [1, -1])
def test_a_sum_carries_beyond_its_low_word_and_back(sign):
    messages, copies = plain("sum", limbs=1, finest=2.0**36)(), 2**32 - 2
    messages.rows[1] = sign * LIMIT
    messages.scan(OTHER, [0])
    before = messages.state(OTHER)
    messages.change(1, None, 1, copies)
    for column in messages.totals:
        column[SCANNED] = column[OTHER]
    finish(messages.aggregation, messages.totals, messages.own, staged := np.zeros((1, 32)))
    expected = sign * LIMIT * copies + np.float64(messages.rows[0, COLUMNS[VALUE] :][:20])
    assert staged[0, :20] == pytest.approx(expected, rel=1e-15)
    messages.change(1, 1, None, copies)
    assert messages.state(OTHER) == before


def test_ordinary_logits_never_cost_a_hub_a_scan():
    messages = CASES["gat"]()
    messages.scan(OTHER, np.arange(MESSAGES))
    assert not any(messages.change(arc, arc, None, 1) for arc in range(MESSAGES))


def test_billions_of_faint_messages_add_up_beside_a_strong_one():
    """Each has 1e-10 of its weight, and is in the bin below."""
    messages, copies = attention("gat", 1, 1)(), 2**32 - 2
    messages.rows[:] = 0
    messages.rows[:2, COLUMNS[KEY]], messages.rows[:2, COLUMNS[VALUE]] = [12, -55], [-1, 9876.5]
    messages.scan(OTHER, [0])
    messages.change(1, None, 1, copies)
    messages.totals.digits[SCANNED] = messages.totals.digits[OTHER]
    finish(messages.aggregation, messages.totals, messages.own, staged := np.zeros((1, 32)))
    faint = copies * np.exp(-23)
    assert staged[0, 0] == pytest.approx((faint * 9876.5 - 1) / (faint + 1), abs=1e-9)


@pytest.mark.slow
def test_a_small_variance_of_large_messages_loses_nothing_to_cancellation():
    """Float64's own mean of squares would be off by 1e-8, a thousandth of PyG's cutoff."""
    messages = CASES["var"]()
    messages.rows[:] = 9999 + messages.random.integers(12, size=messages.rows.shape) / 1024
    columns = [list(map(Fraction, each)) for each in messages.rows[:MESSAGES, 67:87].T]
    exact = [sum((x - sum(each) / MESSAGES) ** 2 for x in each) / MESSAGES for each in columns]
    assert messages.aggregate(MESSAGES)[:20] == pytest.approx(np.float64(exact), rel=1e-14, abs=0)


def test_a_sum_of_weights_is_exact_however_small():
    messages = CASES["weights"]()
    messages.attributes[:3, 0] = 2, 1e-44, -2
    assert messages.aggregate(3)[0] == float(np.float32(1e-44))


@pytest.mark.parametrize(
    ("one", "other", "fits"),
    [
        (Aggregate(ALL, 1, "sum"), Aggregate(ALL, 1, "std"), True),
        (Aggregate(EVEN, 1, "sum"), Aggregate(ODD, 2, "max"), True),
        (Aggregate(ALL, 1, "sum", "weighted"), Aggregate(ALL, None, "sum", "one"), True),
        (Aggregate(ALL, 1, "sum"), Aggregate(ALL, 2, "sum"), False),
        (Aggregate(ALL, 1, "sum"), Aggregate(ODD, 1, "sum"), False),
        (Aggregate(EVEN, 1, "sum"), Aggregate(ODD, 1, "sum", "weighted"), False),
        (Aggregate(EVEN, 1, "sum"), Attend(1, (AttentionSource(ODD, 1, 1),), 1, "dot"), False),
        (*(Attend(1, (AttentionSource(each, 1, 1),), 2, "dot") for each in (EVEN, ODD)), True),
        (
            *(
                Attend(1, (AttentionSource(each, 1, 1),), n, "dot")
                for n, each in ((1, EVEN), (2, ODD))
            ),
            False,
        ),
    ],
)
def test_one_layer_has_one_kind_of_message_along_each_arc(one, other, fits):
    assert fit_together([one, other], [4, 4, 4]) == fits


@pytest.mark.parametrize(
    ("sources", "finest", "reason"),
    [
        ((AttentionSource(ALL, 1, 1), AttentionSource(ODD, 1, 1)), 1.0, "from two of its sources"),
        (
            (AttentionSource(EVEN, 1, 1, draw((4, 1))), AttentionSource(ODD, 1, 1)),
            1.0,
            "needs given attributes",
        ),
        ((AttentionSource(ALL, 1, 1),), 2.0**400, "range too widely"),
    ],
)
def test_attention_that_no_state_could_hold_is_refused(sources, finest, reason):
    with pytest.raises(InvalidInput, match=reason):
        Messages(Attend(1, sources, 1, "dot", self_loop=True), (4, 4), finest=finest)

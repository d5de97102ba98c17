"""Lowering: random programs are exact, rows are narrow, and no file takes a kernel too far."""

import copy
import json

import numpy as np
import pytest
import safetensors.numpy

from graphtide import InvalidInput, Updates
from graphtide.dataflow.in_process import OneAtATime, embed, run_together
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.kernels.lanes import LANES, padded
from graphtide.model import aggregation
from graphtide.model.files import load_model, read_program, save_program, stand_in
from graphtide.model.program import (
    Attend,
    AttentionSource,
    Constant,
    Linear,
    Program,
    Relation,
    Select,
)
from graphtide.model.update import Code, Instruction, Routine, empty_group
from graphtide.protocol.schema import TYPE_SHIFT, EdgeType, VertexType
from graphtide.protocol.updates import Batch, Op, check
from graphtide.pyg import reference
from tests import programs
from tests.programs import BOTH, FAMILIES, VERTEX_TYPES, Sketch

EDGE_TYPES = (
    EdgeType("buyer", "buys", "listing"),
    EdgeType("seller", "sells", "listing"),
    EdgeType("buyer", "knows", "buyer"),
)
ENDS = np.array([(0, 1), (2, 1), (0, 0)])
RELATIONS = [  # with the types that send and receive
    (Relation((0,), "forward"), 0, 1),
    (Relation((0,), "reverse"), 1, 0),
    (Relation((1,), "forward"), 2, 1),
    (Relation((1,), "reverse"), 1, 2),
    (Relation((2,), "both"), 0, 0),
    (Relation((2,), "forward", "never"), 0, 0),
]
FUNCTIONS = [
    "relu",
    "leaky_relu",
    "elu",
    "gelu",
    "gelu_tanh",
    "silu",
    "tanh",
    "sigmoid",
    "softplus",
]
NORMS = ["l2", "layer_norm", "rms_norm", "softmax", "log_softmax"]


def random_operation(s, values):
    """On recent values of one type, mostly, so that they chain, branch and join again."""
    random = s.random
    x, y = (values[-min(len(values), random.geometric(0.5))] for _ in range(2))
    width = s.widths[x]
    match random.integers(8):
        case 0:
            return s.linear(x, int(random.choice([1, 3, 16, 21, 40])))
        case 1:
            return s.add(Linear(x, np.diag(random.normal(size=width)), np.ones(width)), width)
        case 2:
            first = random.integers(width)
            columns = (*range(first, width), *random.integers(width, size=random.integers(3)))
            return s.add(Select(x, tuple(map(int, columns))), len(columns))
        case 3:
            return s.concatenate(x, y) if width < 40 else s.linear(x, 5)
        case 4:
            return s.apply(x, str(random.choice(FUNCTIONS)), random.uniform(-1, 2))
        case 5:
            return s.normalize(x, str(random.choice(NORMS)), 1e-3)
    y = y if s.widths[y] in (1, width) else s.linear(y, int(random.choice([1, width])))
    function = str(random.choice(["add", "add", "subtract", "multiply", "max", "min"]))
    return s.combine(y, function, x) if random.random() < 0.5 else s.combine(x, function, y)


def random_program(seed):
    s, is_typed = Sketch(seed), seed % 2 == 1
    widths = [width for _, width in VERTEX_TYPES] if is_typed else [[6, 16, 100][seed % 3]]
    values = [[s.features(width, type)] for type, width in enumerate(widths)]
    for type, some in enumerate(values):
        some.insert(0, s.add(Constant(type, s.random.normal(size=1)), 1))
    relations = RELATIONS if is_typed else RELATIONS[4:]
    for _ in range(1 + seed % 3):
        for some in values:
            some += [random_operation(s, some) for _ in range(s.random.integers(3))]
            some += [random_operation(s, some) for _ in range(s.random.integers(2))]
        sent = [some[-1] for some in values]
        for relation, sender, receiver in relations:
            aggregator = str(s.random.choice(["sum", "mean", "mean", "max", "min", "count"]))
            arguments = (
                (None, "sum", "one") if aggregator == "count" else (sent[sender], aggregator)
            )
            joined = s.concatenate(s.aggregate(relation, *arguments), values[receiver][-1])
            values[receiver].append(s.linear(joined, int(s.random.choice([4, 20, 40]))))
    for some in values:
        for _ in range(4):
            some.append(random_operation(s, some))
    outputs = tuple(s.concatenate(some[-1], some[len(some) // 2]) for some in values)
    return s.typed(outputs, EDGE_TYPES) if is_typed else s.plain(outputs[0])


def assert_exact(program, features, edges, attributes=None, at_most=np.inf):
    """Also for an id of each type that is not known."""
    model, count = load_model(save_program(program)), len(features)
    ids, rows = np.array(list(features)), [np.float32(row) for row in features.values()]
    batch = Batch(
        np.repeat(np.uint8([Op.SET_FEATURES, Op.ADD_EDGE]), [count, len(edges)]),
        np.append(ids, edges[:, 0]),
        np.append(0 * ids, edges[:, 1]),
        np.append(0 * ids, edges[:, 2]).astype(np.uint8),
        np.concatenate(rows) if program.vertex_types else np.array(rows),
        np.float32([] if attributes is None else attributes).ravel(),
    )
    ids = np.union1d(ids, [*edges[:, :2].ravel(), *(ids >> TYPE_SHIFT << TYPE_SHIFT | 999)])
    features = dict(zip(features, map(np.float64, rows), strict=True))
    expected, tolerances = reference.embeddings(program, features, edges, attributes, ids)
    assert (
        np.abs(embed(model, [batch], ids) - expected).max(axis=1) <= tolerances.clip(0, at_most)
    ).all()


def random_graph(program, random, size):
    widths = [each.width for each in program.vertex_types] or [program.width]
    features = {
        type << TYPE_SHIFT | number: random.uniform(-size, size, width)
        for type, width in enumerate(widths)
        for number in range(10)
    }
    kinds = random.integers(3, size=60)
    ends = random.integers(12, size=(60, 2)) | ENDS[kinds] * (len(widths) > 1) << TYPE_SHIFT
    return features, np.column_stack([ends, kinds])


@pytest.mark.slow
def test_random_graphs_of_operations_are_exact():
    for seed in range(150):
        program, random = random_program(seed), np.random.default_rng(seed)
        assert_exact(program, *random_graph(program, random, [1, 1e4, 1e-6][seed // 6 % 3]))


@pytest.mark.parametrize("size", [3, 1e4])
def test_every_function_of_a_row_is_exact(size):
    program = FAMILIES["functions"]()
    assert_exact(program, *random_graph(program, np.random.default_rng(0), size))


@pytest.mark.parametrize("size", [1e-45, 1e-30, 1, 1e4])
def test_gcn_is_exact_with_weights_of_any_size(size):
    """Half of the vertices have a loop of weight 0, so that their degrees are as small as that."""
    program, random = FAMILIES["weighted gcn"](), np.random.default_rng(0)
    features, edges = random_graph(program, random, 3)
    edges = np.vstack([edges, np.arange(6)[:, np.newaxis] * [1, 1, 0]])
    weights = np.float32(size * random.uniform(0.5, 1, len(edges)) * (edges[:, 0] != edges[:, 1]))
    assert_exact(program, features, edges, np.float64(weights)[:, np.newaxis], at_most=1e-5)


def test_a_heavy_edge_that_meets_the_row_of_a_tiny_degree_leaves_no_trace():
    """A hub's delta takes the new arc with the old row. Their product is beyond every bound."""
    program = FAMILIES["weighted gcn"]()
    model, ids = load_model(save_program(program)), np.arange(40)
    features = np.random.default_rng(0).uniform(-3, 3, (40, program.width))
    updates = [
        Updates(Op.SET_FEATURES, ids, features=features),
        Updates(Op.ADD_EDGE, ids, ids, attributes=np.zeros(40)),
        Updates(Op.ADD_EDGE, ids[1:], 0 * ids[1:], attributes=np.full(39, 1e-44)),
        Updates(Op.SET_FEATURES, ids, features=features),  # since a window takes up to two
        Updates(Op.ADD_EDGE, [5], [0], attributes=[1e4]),
    ]
    batches = [check(each, model.schema) for each in updates]
    worker = Worker(model, 0, 1, None, Tuning(hub_order=2, dense_fraction=1e9))
    run_together([worker.join(feed := OneAtATime(batches))])
    while worker.published != len(batches):
        run_together([worker.window(feed)])
    assert worker.counters.deltas > 0
    assert np.array_equal(worker.read(ids)[1], embed(model, batches, ids))


def test_only_a_degree_that_is_one_number_cancels():
    """Here one column's root meets the inverse root of another's."""
    s = Sketch()
    x = s.apply(s.features(2), "relu")
    inverse_root = s.apply(x, "power", -0.5)
    root = s.combine(inverse_root, "multiply", x)
    mixed = s.combine(s.add(Select(root, (1, 0)), 2), "multiply", inverse_root)
    program = s.plain(s.aggregate(BOTH, mixed, "mean"))
    assert_exact(program, {0: [1e4, 1e-30], 1: [1, 1]}, np.array([[0, 1, 0]]))


def test_a_sum_that_leads_to_the_cutoff_of_std_is_kept_much_finer():
    s = Sketch()
    mean = s.aggregate(BOTH, s.features(), "mean")
    first, _ = load_model(save_program(s.plain(s.aggregate(BOTH, mean, "std")))).layers
    assert first.aggregation.scales[0] >= 1e13


def test_a_large_embedding_that_is_made_of_a_degree_is_allowed_the_rounding_of_float32():
    s = Sketch()
    s.features()
    program = s.plain(s.linear(s.aggregate(BOTH, None, "sum", "one"), 8, scale=1000.0))
    assert_exact(program, *random_graph(program, s.random, 1))


def layers_of(program):
    """The widths of what each layer sends and of its whole row, and whether it has an encoder."""
    model = load_model(save_program(program))
    return [(each.sent_width, each.input_width) for each in model.layers], bool(model.encoder)


def test_wide_features_are_narrowed_once_and_not_kept():
    program = programs.sage(("mean",), width=768, hidden=128)
    assert layers_of(program) == ([(128, 256), (16, 16)], True)


def test_gin_narrows_wide_features_before_it_adds_them_up():
    s = Sketch()
    x = s.features(768)
    program = s.plain(s.linear(s.combine(s.aggregate(BOTH, x), "add", x), 32))
    assert layers_of(program) == ([(32, 32)], True)
    assert_exact(program, *random_graph(program, s.random, 3))


def test_a_map_is_not_moved_before_a_maximum_nor_if_it_widens():
    assert layers_of(programs.sage(("mean", "max"), width=96, hidden=32))[0] == [(96, 96), (32, 32)]
    assert layers_of(programs.sage(("mean",), width=16, hidden=64))[0][0] == (16, 16)


@pytest.mark.parametrize("size", [1, 1e4])
@pytest.mark.parametrize(
    ("options", "is_deferred"),
    [({}, True), ({"last": 70}, True), ({"last": 20}, False), ({"has_bias": True}, False)],
)
def test_the_last_map_of_a_gcn_follows_its_sum_unless_it_narrows(options, is_deferred, size):
    program = programs.gcn(**{"hidden": 40, "last": 40, "has_bias": False} | options)
    *_, hidden, last = load_model(save_program(program)).layers
    are_dense = [
        any(code == Code.DENSE and width == 40 for code, _, _, width, *_ in it.update.instructions)
        for it in (hidden, last)
    ]
    assert are_dense == [not is_deferred, is_deferred]
    assert_exact(program, *random_graph(program, np.random.default_rng(0), size))


@pytest.mark.parametrize("use", ["relu", "max", "skip", "columns", "constant"])
def test_a_map_stays_before_what_does_not_commute_with_it(use):
    s = Sketch()
    hidden = s.apply(s.linear(s.aggregate(BOTH, s.features(), "mean"), 32), "relu")
    mapped = s.linear(hidden, 32, has_bias=False)
    sent = s.combine(mapped, "multiply", s.linear(hidden, 32 if use == "columns" else 1))
    sent = s.apply(sent, "relu") if use == "relu" else sent
    sent = s.combine(sent, "add", s.constant(1)) if use == "constant" else sent
    total = s.aggregate(BOTH, sent, "max" if use == "max" else "mean")
    program = s.plain(s.concatenate(total, mapped) if use == "skip" else total)
    assert_exact(program, *random_graph(program, s.random, 1))


def test_the_keys_and_queries_of_a_gat_share_one_product():
    update = load_model(save_program(FAMILIES["packed gat"]())).layers[0].update
    products = [width for code, _, _, width, *_ in update.instructions if code == Code.DENSE]
    values = -(-update.instructions[-1][3] // LANES)  # which the last instruction packs
    assert np.count_nonzero(products) == values + 1


def test_an_update_stages_only_what_it_reads_of_its_own_row():
    for family, reads_it in (("sage", True), ("packed gat", False)):
        update = load_model(save_program(FAMILIES[family]())).layers[0].update
        assert update.read_width == update.input_width * reads_it


def test_a_degree_is_counted_again_and_not_carried():
    assert layers_of(programs.gcn(hidden=16)) == ([(0, 16), (16, 16), (16, 16)], False)


def test_skips_are_kept_but_not_sent():
    assert layers_of(programs.skips(hidden=32))[0] == [(32, 32), (32, 48)]


def test_the_stand_in_is_one_product_in_each_layer():
    model = load_model(save_program(read_program(stand_in())))
    codes = [each.update.instructions[:, 0].tolist() for each in model.layers]
    assert (codes, model.encoder) == ([[Code.DENSE, Code.RELU], [Code.DENSE]], None)


@pytest.mark.parametrize(
    ("function", "parameter", "reason"),
    [("log1p", 0, "-1 or less"), ("power", -1, "near 0"), ("power", 0.5, "root or a reciprocal")],
)
def test_a_function_that_an_aggregate_could_take_to_a_pole_is_refused(function, parameter, reason):
    s = Sketch()
    output = s.apply(s.aggregate(BOTH, s.features(), "mean"), function, parameter)
    with pytest.raises(InvalidInput, match=reason):
        load_model(save_program(s.plain(output)))


def places_in(description):
    """Each part of some JSON, as what holds it and its key there."""
    keys = description if isinstance(description, dict) else range(len(description))
    for key in keys:
        yield description, key
        if isinstance(description[key], dict | list):
            yield from places_in(description[key])


def mutants(content, random, count):
    tensors = safetensors.numpy.load(content)
    header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])
    original = json.loads(header["__metadata__"]["graphtide"])
    strange = [
        -1,
        0,
        1,
        2,
        3,
        17,
        255,
        256,
        2**31,
        2**70,
        1e308,
        1e-320,
        np.nan,
        None,
        [],
        "",
        True,
    ]
    for _ in range(count):
        description, changed = copy.deepcopy(original), dict(tensors)
        places = list(places_in(description))
        holder, key = places[random.integers(len(places))]
        if isinstance(holder[key], str) and holder[key] in tensors:
            old = tensors[holder[key]]
            choices = [old.T.copy(), old[:0], old[1:], old[np.newaxis], old * 1e300, old * 0]
            changed[holder[key]] = choices[random.integers(len(choices))]
        else:
            alike = [each[its] for each, its in places if its == key]
            choices = strange if random.random() < 0.4 else alike
            holder[key] = copy.deepcopy(choices[random.integers(len(choices))])
        yield safetensors.numpy.save(changed, {"graphtide": json.dumps(description)})


def assert_in_bounds(update):
    room = empty_group(update).staged.shape[1]
    assert update.own_column + update.input_width <= room
    for first, stop, result, width, packed in map(Routine._make, update.routines.tolist()):
        assert 0 <= first <= stop <= len(update.instructions) - packed
        assert 0 <= result <= room - LANES - width
        assert width <= update.output_width
    for does in map(Instruction._make, update.instructions.tolist()):
        is_product = does.code <= Code.DIAGONAL
        assert does.source > -LANES * (does.code == Code.DIAGONAL) - 1
        assert min(does.target, does.other, does.width, does.at) >= 0
        assert does.source + does.width + LANES <= room
        if does.code == Code.PACK:
            cells = padded(does.width) // 2
            assert max(does.target + 1, does.other) + cells <= update.output_width
        else:
            assert does.target + does.width * (not is_product) + LANES <= room
            assert does.other + does.width * (not is_product and not does.flag) + LANES <= room
        assert does.at + does.width * is_product < len(update.parameters)


@pytest.mark.slow
@pytest.mark.parametrize("family", FAMILIES)
def test_a_damaged_file_is_refused_or_stays_within_its_rows(family):
    accepted = 0
    for content in mutants(save_program(FAMILIES[family]()), np.random.default_rng(0), 80):
        try:
            model = load_model(content)
        except InvalidInput:
            continue
        accepted += 1
        for weights in model.layers:
            planned = weights.aggregation
            last_read = planned.offset_of.max() // planned.row_type.itemsize
            assert last_read + planned.row_width <= weights.sent_width <= weights.input_width
            assert_in_bounds(weights.update)
        if model.encoder:
            assert_in_bounds(model.encoder.update)
    assert 0 < accepted < 80


def test_hundreds_of_relations_are_not_compared_pair_by_pair(monkeypatch):
    calls, tags_of = [], aggregation.tags_of
    monkeypatch.setattr(aggregation, "tags_of", lambda it: calls.append(it) or tags_of(it))
    s = Sketch()
    x = s.features()
    means = [s.aggregate(Relation((kind,), "both"), x, "mean") for kind in range(200)]
    model = load_model(save_program(s.plain(s.linear(s.concatenate(*means), 4))))
    assert model.layers[0].aggregation.relations == 200
    assert len(calls) < 2000


def test_a_self_loop_may_have_more_attributes_than_attention_uses():
    s, width = Sketch(), LANES + 1
    x = s.linear(s.features(), 4)
    plain = AttentionSource(Relation((0,), "forward"), x, x)
    weighted = AttentionSource(Relation((1,), "forward"), x, x, s.matrix(4, 1))
    attend = Attend(x, (plain, weighted), 2, "dot", self_loop=True, loop_attributes=np.ones(width))
    types = (VertexType("user", s.widths[0], 4),)
    kinds = (EdgeType("user", "knows", "user", width), EdgeType("user", "pays", "user", 1))
    program = Program((*s.operations, attend), (x + 1,), vertex_types=types, edge_types=kinds)
    assert load_model(save_program(program)).output_width == 4

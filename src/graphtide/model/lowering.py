"""From a program to layers that all have one form, which `graphtide.model.weights` gives.

    checking -> simplifying -> scheduling -> precision -> assembling -> splitting

Whatever is done to one vertex's values joins the update of some layer, or else the encoder. So GCN
divides a row by the root of its vertex's degree before it is sent, and a change of degree travels
like any other change of a row. Its first layer sends nothing, and only counts.
"""

import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from msgspec import structs

from graphtide.kernels.compiling import uncompiled
from graphtide.kernels.lanes import LANES, padded
from graphtide.model.assembling import RowLayout, assemble, plain_layout
from graphtide.model.checking import feature_widths, schema_of, shapes_of
from graphtide.model.encoder import Encoder
from graphtide.model.packing import Packing, cells_of
from graphtide.model.precision import Precision, choose_precision
from graphtide.model.program import InputFeatures, Program, Value
from graphtide.model.scheduling import Stage, schedule
from graphtide.model.simplifying import Affine, ShapedProgram, simplify
from graphtide.model.splitting import (
    Patching,
    finest_steps,
    kept_sums,
    preactivations_of,
    split_update,
)
from graphtide.model.weights import Model, Weights
from graphtide.protocol.errors import InvalidInput

_WIDEST_STAGED = 1 << 19  # every thread has room for a group of such rows: a quarter of a GiB


def lower(program: Program, feature_limit: float) -> Model:
    """Raises `InvalidInput` if the program makes no sense, or could not be kept exact."""
    graph = simplify(program, shapes_of(program))
    stages = schedule(graph)
    precisions = choose_precision(graph, stages, feature_limit, [{}] * len(stages))
    layouts = [_lay_out(graph, s, p.value_step) for s, p in zip(stages, precisions, strict=True)]
    encoder = _encoder(program, graph, layouts[0], precisions[0])
    room = 4 * max(feature_widths(program)) * bool(encoder)
    for layout, precision in zip(layouts, precisions, strict=True):
        room += layout.width * np.dtype(precision.row_type).itemsize
    if any(patched := _preactivations(graph, stages, room)):
        precisions = choose_precision(graph, stages, feature_limit, [*map(finest_steps, patched)])
    for maps, precision in zip(patched, precisions, strict=True):
        for value in maps if precision.inner_step else ():
            graph.nodes[value] = structs.replace(maps[value], step=precision.inner_step)
    results = [[] if output is None else [output] for output in graph.outputs]
    output_widths = tuple(sum(graph.shapes[each].width for each in some) for some in results)
    following = [*layouts[1:], plain_layout(graph, results, padded(max(output_widths)))]
    steps = [*(precision.step for precision in precisions[1:]), 0.0]
    parts = zip(stages, precisions, layouts, following, steps, strict=True)
    layers, splits = zip(*(_layer(graph, *each, feature_limit) for each in parts), strict=True)
    patchings = _with_sums(splits, layers, room)
    schema, tables = schema_of(program, feature_limit), program.category_tables
    if any(np.abs(each.rows).max(initial=0) > feature_limit for each in tables):
        raise InvalidInput(f"a table has a number beyond the limit on features, {feature_limit:g}")
    return Model(layers, schema, output_widths, encoder, program.name, patchings, tables)


def _preactivations(
    graph: ShapedProgram, stages: list[Stage], room: int
) -> list[dict[Value, Affine]]:
    """Those to keep, by layer: the earliest that fit in so many bytes for a vertex."""
    chosen: list[dict[Value, Affine]] = []
    for stage, following in pairwise(stages):
        found = preactivations_of(graph, stage, following)
        size = 8 * padded(max((graph.shapes[each].width for each in found), default=0))
        chosen.append(found if size <= room else {})
        room -= size * (size <= room)
    return [*chosen, {}]


def _with_sums(
    splits: Sequence[Patching | None], layers: Sequence[Weights], room: int
) -> tuple[Patching | None, ...]:
    """The other hidden layers keep their sums, as far as those fit too."""
    chosen, room = list(splits), room - sum(8 * each.width for each in splits if each)
    for number, weights in enumerate(layers[:-1]):
        sums = None if chosen[number] else kept_sums(weights.aggregation)
        if sums and 8 * sums.width <= room:
            chosen[number], room = sums, room - 8 * sums.width
    return tuple(chosen)


def _lay_out(graph: ShapedProgram, stage: Stage, value_step: float) -> RowLayout:
    """An aggregator may read beyond a narrow value, so mirrors need those columns too."""
    types, plan = range(len(graph.outputs)), stage.plan
    values = [[each for each in stage.row if graph.shapes[each].type == type] for type in types]
    tails = dict.fromkeys(plan.values if value_step else (), 0)
    columns, sent_end, end = {}, 0, LANES
    for some in values:
        at, cells = 0, {each: uncompiled(cells_of)(graph.shapes[each].width) for each in some}
        for value in filter(plan.sent.__contains__, some):
            columns[value] = at
            at += cells[value] + 1 if value in tails else graph.shapes[value].width
            sent_end = max(sent_end, columns[value] + plan.width)
        for value in filter(tails.__contains__, some if value_step < math.inf else ()):
            tails[value], at = at, at + cells[value]
        sent_end = max(sent_end, at)
        for value in filter(stage.kept.__contains__, some):
            columns[value], at = at, at + graph.shapes[value].width
        end = max(end, sent_end, at)
    return RowLayout(values, columns, padded(sent_end), padded(end), Packing(value_step, tails))


def _layer(
    graph: ShapedProgram,
    stage: Stage,
    precision: Precision,
    layout: RowLayout,
    following: RowLayout,
    output_step: float,
    limit: float,
) -> tuple[Weights, Patching | None]:
    plan, identity = stage.plan, precision.row_type(precision.floor)
    numbers = identity, precision.scales, precision.largest, limit
    aggregation = plan.build(layout.columns, *numbers, layout.packing)
    own = range(plan.staged_width, plan.staged_width + layout.width)
    given = {value: own.start + column for value, column in layout.columns.items()}
    given.update(zip(stage.gathers, plan.staged_columns, strict=True))
    update = assemble(graph, given, following, own, output_step)
    if update.staged_width > _WIDEST_STAGED:
        raise InvalidInput(
            f"a layer of the model needs over {_WIDEST_STAGED:,} numbers for a vertex"
        )
    split = split_update(graph, stage, given, following, update)
    return Weights(aggregation, update, layout.sent_width), split


def _encoder(
    program: Program, graph: ShapedProgram, layout: RowLayout, precision: Precision
) -> Encoder | None:
    features = [value for value, node in enumerate(graph.nodes) if isinstance(node, InputFeatures)]
    is_plain = not program.vertex_types and precision.row_type == np.float32
    if is_plain and layout.values[0] == features and layout.width == padded(program.width):
        return None
    widths = feature_widths(program)
    own = range(padded(max(widths)))
    update = assemble(graph, dict.fromkeys(features, 0), layout, own, 0.0)
    return Encoder(update, widths, precision.row_type)

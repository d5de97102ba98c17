"""From a program to layers that all have one form, which `graphtide.model.weights` gives.

    checking -> simplifying -> scheduling -> precision -> assembling -> splitting

Whatever is done to one vertex's values joins the update of some layer, or else the encoder. So GCN
divides a row by the root of its vertex's degree before it is sent, and a change of degree travels
like any other change of a row. Its first layer sends nothing, and only counts.
"""

from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
from msgspec import structs

from graphtide.kernels.lanes import LANES, padded
from graphtide.model.assembling import assemble
from graphtide.model.checking import feature_widths, schema_of, shapes_of
from graphtide.model.encoder import Encoder
from graphtide.model.precision import Precision, choose_precision
from graphtide.model.program import InputFeatures, Program, Value
from graphtide.model.scheduling import Stage, schedule
from graphtide.model.simplifying import Affine, ShapedProgram, simplify
from graphtide.model.splitting import SplitUpdate, finest_steps, preactivations_of, split_update
from graphtide.model.weights import Model, Weights
from graphtide.protocol.errors import InvalidInput

_WIDEST_STAGED = 1 << 19  # every thread has room for a group of such rows: a quarter of a GiB


class _Layout(NamedTuple):
    """What a row holds."""

    values: list[list[Value]]  # side by side, for each type
    columns: dict[Value, int]
    sent_width: int
    width: int


def lower(program: Program, feature_limit: float) -> Model:
    """Raises `InvalidInput` if the program makes no sense, or could not be kept exact."""
    graph = simplify(program, shapes_of(program))
    stages = schedule(graph)
    precisions = choose_precision(graph, stages, feature_limit, [{}] * len(stages))
    layouts = [_lay_out(graph, stage) for stage in stages]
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
    following = [*layouts[1:], _Layout(results, {}, 0, padded(max(output_widths)))]
    steps = [*(precision.step for precision in precisions[1:]), 0.0]
    parts = zip(stages, precisions, layouts, following, steps, strict=True)
    layers, splits = zip(*(_layer(graph, *each, feature_limit) for each in parts), strict=True)
    schema, tables = schema_of(program, feature_limit), program.category_tables
    if any(np.abs(each.rows).max(initial=0) > feature_limit for each in tables):
        raise InvalidInput(f"a table has a number beyond the limit on features, {feature_limit:g}")
    return Model(layers, schema, output_widths, encoder, program.name, splits, tables)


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


def _lay_out(graph: ShapedProgram, stage: Stage) -> _Layout:
    """An aggregator may read beyond a narrow value, so mirrors need those columns too."""
    types, sent = range(len(graph.outputs)), stage.plan.sent
    values = [[each for each in stage.row if graph.shapes[each].type == type] for type in types]
    columns, ends = {}, {}
    for some in values:
        for value, end in zip(some, accumulate(graph.shapes[v].width for v in some), strict=True):
            columns[value], ends[value] = end - graph.shapes[value].width, end
    sent_width = padded(max((max(ends[v], columns[v] + stage.plan.width) for v in sent), default=0))
    return _Layout(values, columns, sent_width, padded(max(LANES, sent_width, *ends.values())))


def _layer(
    graph: ShapedProgram,
    stage: Stage,
    precision: Precision,
    layout: _Layout,
    following: _Layout,
    output_step: float,
    limit: float,
) -> tuple[Weights, SplitUpdate | None]:
    plan, identity = stage.plan, precision.row_type(precision.floor)
    aggregation = plan.build(layout.columns, identity, precision.scales, precision.largest, limit)
    own = range(plan.staged_width, plan.staged_width + layout.width)
    given = {value: own.start + column for value, column in layout.columns.items()}
    given.update(zip(stage.gathers, plan.staged_columns, strict=True))
    update = assemble(graph, given, following.values, own, following.width, output_step)
    if update.staged_width > _WIDEST_STAGED:
        raise InvalidInput(
            f"a layer of the model needs over {_WIDEST_STAGED:,} numbers for a vertex"
        )
    split = split_update(graph, stage, given, following.values, update)
    return Weights(aggregation, update, layout.sent_width), split


def _encoder(
    program: Program, graph: ShapedProgram, layout: _Layout, precision: Precision
) -> Encoder | None:
    features = [value for value, node in enumerate(graph.nodes) if isinstance(node, InputFeatures)]
    is_plain = not program.vertex_types and precision.row_type == np.float32
    if is_plain and layout.values[0] == features and layout.width == padded(program.width):
        return None
    widths = feature_widths(program)
    own = range(padded(max(widths)))
    update = assemble(graph, dict.fromkeys(features, 0), layout.values, own, layout.width, 0.0)
    return Encoder(update, widths, precision.row_type)

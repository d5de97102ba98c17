"""Splitting a hidden layer's update at its *pre-activation*, so that a change can patch that.

Where each type takes only one mean, and one linear map reads that and the vertex's own row, the
result of that map is linear in each neighbour's row. The update rounds it to a step, which
`graphtide.model.precision` pays for. So whoever knows it to well within that step can finish the
update with the same bits, however they came to know it: see `graphtide.dataflow.operators.patches`.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec import structs

from graphtide.kernels.lanes import LANES, aligned_zeros, padded
from graphtide.model.aggregation import Aggregation, tags_of
from graphtide.model.assembling import RowLayout, assemble, plain_layout
from graphtide.model.bounds import row_sums
from graphtide.model.program import Aggregate, Value
from graphtide.model.scheduling import Stage, needed_for
from graphtide.model.simplifying import Affine, ShapedProgram, inputs_of, substitute
from graphtide.model.update import UpdateProgram
from graphtide.protocol.arrays import Float64s, Int32s

_ROUNDING = 1.01 * 2.0**-53  # of one operation, with room for the products of such errors
_SPARE_TERMS = 16  # roundings in making one input of the map
_USUAL_SIZE, _USUAL_DOUBT = 4.0, 1 / 16  # with such inputs, at most so many patches may be in doubt
_NARROWEST = 2 * LANES  # a fold of one cache line for each arc is about as cheap as a patch
_FINEST_KEPT_SCALE = 2.0**54  # then a word holds sums of up to 64


class SplitUpdate(NamedTuple):
    """The update is `rest` of `linear`, rounded to multiples of `step`, plus `biases`."""

    linear: UpdateProgram  # from the staged row
    changes: UpdateProgram  # the same routines, and then each again for an own row of zeros
    biases: Float64s  # [types, width]
    rest: UpdateProgram  # from that, and then the own row
    images: UpdateProgram  # from a sender's row, to what `linear` makes of it for each type
    image_of: Int32s  # [tags]: the column of that
    step: float
    # For inputs of size 1, the most by which float64 is off:
    sum_error: float  # in one operation on a pre-activation
    map_error: float  # in `linear` or `images`


class Patching(NamedTuple):
    """A whole copy keeps so many words for a vertex: its pre-activation, or else its sums."""

    width: int
    split: SplitUpdate | None


def kept_sums(aggregation: Aggregation) -> Patching | None:
    """If they are all that a layer aggregates, and the usual ones fit one word each."""
    only_sums = aggregation.functions is None and not aggregation.extremes
    if not only_sums or aggregation.row_width < _NARROWEST or not 1 <= aggregation.limbs <= 2:
        return None
    width = aggregation.relations * aggregation.width
    return Patching(width, None) if aggregation.scales[0] <= _FINEST_KEPT_SCALE else None


def preactivations_of(graph: ShapedProgram, stage: Stage, following: Stage) -> dict[Value, Affine]:
    """One for each type that gathers, as a map of the staged row; or none at all."""
    readers, gathers = graph.readers(), [graph.nodes[each] for each in stage.gathers]
    means = [
        each
        for each in gathers
        if isinstance(each, Aggregate) and (each.aggregator, each.message) == ("mean", "row")
    ]
    if len(means) < len(gathers) or stage.plan.width < _NARROWEST:
        return {}
    found = {each for gather in stage.gathers for each in readers[gather]}
    maps = {each: node for each in found if each and isinstance(node := graph.nodes[each], Affine)}
    for value, affine in maps.items():
        for each in sorted({*inputs_of(affine)} - {*stage.row}):
            if isinstance(inner := graph.nodes[each], Affine):
                maps[value] = substitute(maps[value], each, inner, False)
    if (
        len({graph.shapes[each].type for each in maps}) < len(found)
        or len({graph.shapes[each].type for each in stage.gathers}) < len(means)
        or {*stage.gathers} & {*following.row}
        or any({*inputs_of(each)} - {*stage.gathers, *stage.row} for each in maps.values())
    ):
        return {}
    return maps


def finest_steps(maps: Mapping[Value, Affine]) -> dict[Value, float]:
    """With a finer one, too many patches would be in doubt."""
    doubt = 4 * _USUAL_SIZE * _errors([*maps.values()])[1] / _USUAL_DOUBT
    return {value: doubt * len(node.bias) for value, node in maps.items()}


def split_update(
    graph: ShapedProgram,
    stage: Stage,
    given: Mapping[Value, int],
    output: RowLayout,
    whole: UpdateProgram,
) -> Patching | None:
    """Of the update that `assemble` made of these, if that rounds a pre-activation."""
    results = output.values
    maps = {
        value: node
        for value in needed_for(graph, [each for some in results for each in some], {*given})
        if value not in given and isinstance(node := graph.nodes[value], Affine) and node.step
    }
    if not maps:
        return None
    width = padded(max(len(each.bias) for each in maps.values()))
    linear = ShapedProgram(list(graph.nodes), list(graph.shapes), graph.outputs)
    biases = aligned_zeros((len(results), width), np.float64)
    by_type: list[list[Value]] = [[] for _ in range(2 * len(results))]
    for value, node in maps.items():
        shape, of_means = graph.shapes[value], [b for b in node.blocks if b.input in stage.gathers]
        biases[shape.type, : shape.width] = node.bias
        for routine, blocks in ((shape.type, node.blocks), (len(results) + shape.type, of_means)):
            by_type[routine].append(len(linear.nodes))
            linear.nodes.append(Affine(np.zeros(shape.width), tuple(blocks)))
            linear.shapes.append(shape)
    own = range(whole.own_column, whole.own_column + whole.input_width)
    columns = {value: given[value] - own.start for value in stage.row}
    rest = {value: width + at for value, at in columns.items()} | dict.fromkeys(maps, 0)
    changes = assemble(linear, given, plain_layout(linear, by_type, width), own, 0.0)
    split = SplitUpdate(
        changes._replace(routines=changes.routines[: len(results)]),
        changes,
        biases,
        assemble(graph, rest, output, range(width, width + len(own)), whole.output_step),
        *_images(graph, stage, [*maps.values()], columns, width),
        next(iter(maps.values())).step,
        *_errors([*maps.values()]),
    )
    return Patching(width, split)


def _images(
    graph: ShapedProgram, stage: Stage, maps: list[Affine], columns: dict[Value, int], width: int
) -> tuple[UpdateProgram, Int32s]:
    nodes, shapes = list(graph.nodes), list(graph.shapes)
    by_type: list[list[Value]] = [[] for _ in graph.outputs]
    starts = []
    for gather in stage.gathers:
        mean = nodes[gather]
        assert isinstance(mean, Aggregate) and mean.input is not None
        blocks = [block for each in maps for block in each.blocks if block.input == gather]
        of_sender = by_type[shapes[mean.input].type]
        starts.append(tags_of(mean.relation) * len(of_sender) * width)
        of_sender.append(len(nodes))
        moved = tuple(structs.replace(block, input=mean.input) for block in blocks)
        nodes.append(Affine(np.zeros(width), moved))
        shapes.append(shapes[mean.input]._replace(width=width))
    sent = range(padded(max(columns[each] + shapes[each].width for each in stage.plan.sent)))
    extended, widest = ShapedProgram(nodes, shapes, graph.outputs), width * max(map(len, by_type))
    images = assemble(extended, columns, plain_layout(extended, by_type, widest), sent, 0.0)
    return images, np.sum(starts, 0, np.int32)


def _errors(maps: list[Affine]) -> tuple[float, float]:
    """Each term of a sum of products adds one rounding of a partial sum, which the gain bounds."""
    gain, terms = 1.0, 0
    for affine in maps:
        gains, counts = np.zeros((2, len(affine.bias)))
        for block in affine.blocks:
            gains[block.writes] += row_sums(np.abs(block.weight))
            counts[block.writes] += len(block.reads) if block.weight.ndim == 2 else 1
        gain, terms = max(gain, float(gains.max())), max(terms, int(counts.max()))
    return _ROUNDING * gain, _ROUNDING * gain * (terms + _SPARE_TERMS)

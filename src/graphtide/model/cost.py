"""What serving a model takes, in bytes and in arithmetic. `graphtide plan` puts prices on it."""

from typing import NamedTuple

from graphtide.kernels.lanes import CACHE_LINE_BYTES, LANES, padded
from graphtide.model.aggregation import Aggregation
from graphtide.model.update import Code, Instruction, Routine, UpdateProgram
from graphtide.model.weights import Model, Weights

STAND_IN_BYTES = 128  # of a vertex's rows, at the width for which loads are rated
UUID_BYTES = 36  # as text

# Publishing a float64 takes as long as about so many multiplications: journal/multiply-when-read.md
_PRICE_OF_AN_AGGREGATE = 64


class LayerCost(NamedTuple):
    """For the dearest type of vertex."""

    row_bytes: int  # that a vertex or a mirror holds
    sent_bytes: int  # of those, what travels to a mirror. 0 if the layer only counts
    read_bytes: int  # and what is fetched for each arc
    words: int  # that the aggregators work on for each arc
    multiplications: int  # of one update
    attends: bool  # then a change of a vertex's own row costs a scan of its arcs


class Cost(NamedTuple):
    """As text, it tells the person who exports a model what to expect."""

    layers: tuple[LayerCost, ...]
    feature_bytes: int  # that the owner holds beside its rows, if there is an encoder
    is_capped: bool = False  # `latest` limits every type of edge, so no vertex gathers many rows
    patched_bytes: int = 0  # of the sums or pre-activations that a whole copy keeps for a vertex
    entry_bytes: int = 0  # of a hub or a cached vertex, where the last layer publishes aggregates
    has_text_ids: bool = False

    @property
    def mirror_bytes(self) -> int:
        return sum(layer.row_bytes for layer in self.layers)

    @property
    def vertex_bytes(self) -> int:
        return self.mirror_bytes + self.feature_bytes

    def __str__(self) -> str:
        sent = ", ".join(f"{layer.sent_bytes:,}" for layer in self.layers)
        lines = [
            f"A vertex holds {self.vertex_bytes:,} bytes of rows, which is "
            f"{self.vertex_bytes / STAND_IN_BYTES:.1f} times as many as in GraphSAGE of width 16.",
            f"In a replica of several workers, a change to it sends {sent} bytes, layer by layer, "
            "to each worker that has one of its neighbours.",
        ]
        if self.patched_bytes:
            lines[0] += f" A whole copy keeps {self.patched_bytes:,} more, to patch them."
        if self.entry_bytes and not self.is_capped:
            lines[0] += f" One with many arcs takes {self.entry_bytes:,} more, in the last layer."
        if self.has_text_ids:
            lines[0] += f" Its id takes more if it is text: {name_bytes(UUID_BYTES)} for a UUID."
        if len(self.layers) > 2 and not self.is_capped:
            lines.append(
                f"It takes {len(self.layers)} rounds of messages, so where the graph has hubs, "
                "nearly every window is a pass over all of it."
            )
        elif self.layers[-1].attends and not self.is_capped:
            lines.append(
                "With attention, each change to a popular vertex reads all its neighbours again."
            )
        return "\n".join([*lines, "`graphtide plan --model FILE` projects the machines it needs."])


def cost_of(model: Model) -> Cost:
    """It is counted from the model's layers, and nothing is run."""
    feature_bytes = 4 * model.schema.width if model.encoder else 0
    is_capped = model.schema.has_times and all(rule.latest for rule in model.schema.keep)
    patched_bytes = sum(8 * each.width for each in model.patchings if each)
    layers, last = tuple(map(_layer_cost, model.layers)), model.layers[-1]
    words = last.aggregation.relations * layers[-1].words + 2 * last.update.own_column
    entry_bytes, has_text_ids = 8 * words * updates_on_reading(last), bool(model.schema.text_types)
    return Cost(layers, feature_bytes, is_capped, patched_bytes, entry_bytes, has_text_ids)


def name_bytes(text_bytes: int) -> int:
    """What a worker holds for an id that is text of this length: whole words, and their place."""
    return -(-text_bytes // 8) * 8 + 8 if text_bytes else 0


def halvings_of_a_long_list(read_bytes: int) -> int:
    """Beside narrow rows', given what the last layer fetches for each arc."""
    return (read_bytes >= 4 * CACHE_LINE_BYTES) + (read_bytes >= 8 * CACHE_LINE_BYTES)


def updates_on_reading(last: Weights) -> bool:
    """Whether it is cheaper to publish the hubs' aggregates than their embeddings.

    With attention, the update is little beside the scan that goes before it.
    """
    price = _PRICE_OF_AN_AGGREGATE * last.update.own_column
    return not last.aggregation.attends and _multiplications(last.update) >= price


def _layer_cost(weights: Weights) -> LayerCost:
    aggregation, size = weights.aggregation, weights.aggregation.row_type.itemsize
    return LayerCost(
        size * weights.input_width,
        size * weights.sent_width,
        CACHE_LINE_BYTES * aggregation.cache_lines,
        _words(aggregation),
        _multiplications(weights.update),
        aggregation.attends,
    )


def _words(aggregation: Aggregation) -> int:
    words, functions = len(aggregation.scales) + aggregation.extremes, aggregation.functions
    if functions is None:
        return words * aggregation.width
    if functions.heads:
        of_a_column = functions.first_moment.length + 2 * functions.attributes
        return of_a_column * functions.heads * padded(functions.value_width)
    digits = functions.first_moment.length + functions.second_moment.length
    return (words + digits) * aggregation.width


def _multiplications(update: UpdateProgram) -> int:
    instructions = map(Instruction._make, update.instructions.tolist())
    counts = [each.width * (LANES if each.code <= Code.DIAGONAL else 1) for each in instructions]
    routines = map(Routine._make, update.routines.tolist())
    return max(sum(counts[each.first : each.stop]) for each in routines)

"""What a cluster serves, as `graphtide status` and the status page tell people."""

from collections.abc import Iterator, Sequence
from typing import Literal

import msgspec

from graphtide.metadata.topology import STAND_IN_MODEL, Replica, Topology
from graphtide.metadata.worker_status import WorkerStatus
from graphtide.protocol.model_names import lapse_of
from graphtide.protocol.schema import Schema
from graphtide.protocol.type_names import triple

_LONGEST_TITLE = 60


class VertexTypeSummary(msgspec.Struct):
    """Its embeddings have width 0 if the model gives it none."""

    name: str
    feature_width: int
    embedding_width: int


class EdgeTypeSummary(msgspec.Struct):
    """`kind` is what a write names it by."""

    kind: tuple[str, str, str]
    attribute_width: int
    is_undirected: bool


class ModelSummary(msgspec.Struct):
    """The serving model, and the graph that it takes. With types, widths are the widest one's."""

    name: str
    description: str
    feature_width: int
    attribute_width: int
    vertex_types: list[VertexTypeSummary]
    edge_types: list[EdgeTypeSummary]


class ModelState(msgspec.Struct):
    """One of the models that can be read. It is down if some vertices have no row at all."""

    name: str  # that a read may give. A model that was never a candidate has only its file's
    model: str  # as in a read's result
    description: str
    is_default: bool
    state: Literal["fresh", "stale", "down"]
    position: int | None  # of the worst partition, in its best replica
    replicas: list[int]
    fresh_replicas: int


def model_states(topology: Topology | None, workers: Sequence[WorkerStatus]) -> list[ModelState]:
    """The one that serves, and then the candidates."""
    if topology is None or not topology.serving:
        return []
    answering = {x.assignment.key: x for x in workers if x.assignment and x.serving}
    sets = topology.serving, *topology.candidates.values()
    return [_state(each[0].name or topology.promoted, each, answering) for each in sets]


def _state(
    name: str, replicas: list[Replica], answering: dict[tuple[int, int], WorkerStatus]
) -> ModelState:
    first, numbers = replicas[0], [each.number for each in replicas]
    fresh = {key for key, each in answering.items() if each.gives_fresh_rows}
    copies = [{(number, at) for number in numbers} for at in range(first.workers)]
    best = [
        max((answering[key].published or 0 for key in keys & answering.keys()), default=-1)
        for keys in copies
    ]
    return ModelState(
        name or first.model,
        first.model,
        describe_model(first),
        first.state == "serving",
        "down" if min(best) < 0 else "fresh" if all(keys & fresh for keys in copies) else "stale",
        None if min(best) < 0 else min(best),
        numbers,
        sum(all((number, at) in fresh for at in range(first.workers)) for number in numbers),
    )


def lapse_warnings(topology: Topology | None) -> Iterator[str]:
    for name in topology.lapsed if topology else ():
        yield f"{lapse_of(name)}: roll it out again, or `graphtide retire` it"


def describe_model(replica: Replica) -> str:
    title = replica.title[:_LONGEST_TITLE] or "your model"
    widths = sorted(set(replica.type_widths) - {0}) or [replica.output_width]
    return (
        f"{'untrained GraphSAGE' if replica.model == STAND_IN_MODEL else title}, "
        f"embeddings of width {' and '.join(map(str, widths))}"
    )


def summarise_model(topology: Topology | None, schema: Schema | None) -> ModelSummary | None:
    """None until both are known, and a graph has been loaded."""
    if topology is None or schema is None or not topology.serving:
        return None
    replica = topology.serving[0]
    vertex_types = zip(schema.vertex_types, replica.type_widths, strict=True)
    return ModelSummary(
        replica.model,
        describe_model(replica),
        schema.width,
        schema.attribute_width,
        [VertexTypeSummary(each.name, each.width, width) for each, width in vertex_types],
        [EdgeTypeSummary(triple(e), e.attribute_width, e.is_undirected) for e in schema.edge_types],
    )

"""`graphtide.export`. A file is written only if the engine, given it, agrees with the model."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple, Unpack

import numpy as np
import torch

from graphtide.dataflow.in_process import embed
from graphtide.metadata.topology import MAX_MODEL_BYTES
from graphtide.model.cost import cost_of
from graphtide.model.files import read_program, save_program
from graphtide.model.lowering import lower
from graphtide.model.program import Program
from graphtide.model.weights import Model
from graphtide.node.compiler.on_demand import compiling_on_demand
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT, TYPE_SHIFT, KeepRule
from graphtide.protocol.table_names import NO_TABLES, tables_name
from graphtide.pyg.borrowing import exporting
from graphtide.pyg.layout import batches_of, remember
from graphtide.pyg.model_copy import require_equal
from graphtide.pyg.reference import ReferenceGraph
from graphtide.pyg.translation import ExportOptions, Translation, translate
from graphtide.system.cores import allowed_cores


class Exported(NamedTuple):
    """A model that the engine has been shown to serve exactly."""

    content: bytes  # of its file
    model: Model
    translation: Translation


def export(
    model: torch.nn.Module,
    path: str | os.PathLike[str],
    example: object = None,
    **options: Unpack[ExportOptions],
) -> None:
    """Write the file that a cluster needs to serve `model` in eval mode, and describe it.

    `example` is a `Data`, a `HeteroData`, or a tuple of the arguments of one call of the model.
    Raises `InvalidInput`, naming the module, the reason and what to do, if the model cannot be
    served exactly.

    `keep` says which edges count: a `graphtide.Keep`, or a dict of those by type of edge.
    `text_ids` is True if ids are text, such as UUIDs, or a list of the types whose ids are.
    `identity` names the integers that give each vertex a row of its own in an `Embedding`, such as
    "node_id", or the number of a column of x. It may be a list, or a dict by type of vertex. Any
    other integer is a category, and a rollout replaces its row only by that of the same category.
    The other options are seldom needed:

    `direction` is how edges carry messages, if the example does not show it: "both" ways, only
    "forward" from src to dst, or a dict of those by type of edge. For R-GCN it may be both ways
    with the "inverse" of kind k as relation k + num_relations / 2. With no example it is "both".
    `method` names what computes the embeddings, such as "encoder", if calling the model does not.
    `output` is the place or key of the embeddings, if that gives several results.
    `omit` names what the model is to be served without, such as "edge_weight".
    `width` is the number of features, if there is no example and the first module does not say.
    `feature_limit` is the cluster's, if that is not the default.
    """
    with only_invalid_input("export the model"):
        exported = checked(model, example, options, MAX_MODEL_BYTES)
        Path(path).write_bytes(exported.content)
        remember(example, exported.translation.layout.choices)
    lines = [*exported.translation.decisions, *str(cost_of(exported.model)).splitlines()]
    if (tables := tables_name(exported.model.schema)) != NO_TABLES:
        lines.append(f"tables: {tables}; after a rollout, writers of their rows give this name")
    print(f"Exported {type(model).__name__} to {path}", *lines, sep="\n  ")


@exporting()
def checked(
    model: torch.nn.Module, example: object, options: ExportOptions, most_bytes: float = np.inf
) -> Exported:
    """Translate a model, and hold the real dataflow to it on a trial and on the example."""
    translation = translate(model, example, **options)
    content, own = save_program(translation.program), translation.own
    if len(content) > most_bytes:
        raise InvalidInput(
            f"cannot export the model: its file would have {len(content):,} bytes, at 8 for each "
            f"weight and 16 for each category, and a cluster takes at most {most_bytes:,}. Make "
            "its layers narrower, or name with identity= the integers that are no category"
        )
    program, limit = read_program(content), options.get("feature_limit", DEFAULT_FEATURE_LIMIT)
    loaded = _loaded(model, program, limit)

    def fit_for(graph: ReferenceGraph) -> Model:
        """The example may be meant for a cluster with a higher limit. Trials have its integers."""
        largest = max(float(np.abs(x).max(initial=0)) for x in (*graph.features, graph.attributes))
        return loaded if largest <= limit else _loaded(model, program, largest)

    for graph, expected, keep, times in translation.expectations:
        served = _served(fit_for(graph), graph, keep, times)
        for each in expected:
            require_equal(served[each.type], each, "the model")
    graph = translation.layout.graph_of(own.trial.tensors, own.trial.used, own.trial.written)
    own.require_equal(_served(fit_for(graph), graph))
    return Exported(content, loaded, translation)


def _loaded(model: torch.nn.Module, program: Program, limit: float) -> Model:
    try:
        return lower(program, limit)
    except InvalidInput as error:
        raise InvalidInput(
            f"cannot export the model ({type(model).__name__}): {error}. A lower feature_limit=, "
            "a LayerNorm between layers, or fewer layers may bring it within bounds"
        ) from error


def _served(
    model: Model,
    graph: ReferenceGraph,
    keep: tuple[KeepRule, ...] = (),
    times: Int64s | None = None,
) -> dict[int, Float32s]:
    """The embeddings of each type that has any, with this `keep` in place of the model's."""
    model = model._replace(schema=model.schema._replace(keep=keep).without_text())
    widths = [each.output_width for each in model.schema.vertex_types] or [model.output_width]
    ids = {
        t: np.arange(len(x)) | t << TYPE_SHIFT for t, x in enumerate(graph.features) if widths[t]
    }
    batches = list(batches_of(graph, model.schema, times))
    with compiling_on_demand(model, allowed_cores()):
        served = embed(model, batches, np.concatenate([*ids.values()]))
    parts = np.split(served, np.cumsum([*map(len, ids.values())]))
    return {type: rows[:, : widths[type]] for type, rows in zip(ids, parts, strict=False)}


@contextmanager
def only_invalid_input(what: str) -> Iterator[None]:
    """A model is arbitrary code, and may fail in any way. The cause stays attached."""
    try:
        with torch.inference_mode(False):
            yield
    except InvalidInput:
        raise
    except Exception as error:
        raise InvalidInput(
            f"cannot {what}: {error!r}. Check the path and the options, that the model can be "
            "copied with copy.deepcopy, and that it can be called with the example"
        ) from error

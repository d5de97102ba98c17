"""`graphtide.save_graph`: an example as the folder that `graphtide up --graph` loads."""

import math
import os
from pathlib import Path
from typing import Unpack

import msgspec
import torch

from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema, VertexType
from graphtide.pyg import conventions
from graphtide.pyg.exporter import only_invalid_input
from graphtide.pyg.layout import FeatureLayout, batches_of, remembered
from graphtide.pyg.translation import ExportOptions, translate
from graphtide.pyg.vertex_ids import GivenIds, VertexIds
from graphtide.system.local_paths import require_local
from graphtide.tables.graph_files import TABLES, write_batch
from graphtide.tables.inventory import SAVED_LIST, list_files, new_list_id

_FILES = "saved-"


def save_graph(
    example: object,
    folder: str | os.PathLike[str],
    model: torch.nn.Module | None = None,
    *,
    ids: GivenIds | None = None,
    **options: Unpack[ExportOptions],
) -> None:
    """Write the example's features and edges, in place of any that were saved there before.

    A vertex's id is its row number, or that row of `ids`: text or integers, and with types a dict
    of those. The rows of a model's `Embedding` tables become features, so
    it follows what the last `export` with this example decided. If there was none in this process,
    pass the `model` and the same options; a model without tables needs only `direction`, `omit`
    and `keep`. With `keep`, each edge is saved with the example's `edge_time`, in Unix seconds.
    """
    require_local(folder)
    with only_invalid_input("save the graph"):
        own = VertexIds(ids)
        options["text_ids"] = own.with_text_ids(options.get("text_ids"))
        layout = (
            _layout(example, options)
            if model is None
            else translate(model, example, **options).layout
        )
        schema = _schema(layout)
        batches = list(batches_of(layout.graph(), schema, layout.times(), own))
        root, list_id = Path(folder), new_list_id()
        _clear(root)
        for number, batch in enumerate(batches):
            write_batch(root, f"{_FILES}{number:05}", batch, schema, list_id)
        listed = list_files(root, list_id, may_change=True)
        (root / SAVED_LIST).write_bytes(msgspec.json.format(msgspec.json.encode(listed)))


def _layout(example: object, options: ExportOptions) -> FeatureLayout:
    choices, omit = remembered(example), options.get("omit")
    if unused := sorted({*options} - {"direction", "omit", "keep", "identity", "text_ids"}):
        raise InvalidInput(f"{unused[0]} says how to export a model: pass model= too")
    if omit is not None:
        choices = choices._replace(omit={omit} if isinstance(omit, str) else omit)
    choices = choices._replace(direction=options.get("direction") or choices.direction)
    choices = choices._replace(keep=options.get("keep", choices.keep), text_ids=options["text_ids"])
    if choices.direction == "inverse" and not choices.kinds:
        raise InvalidInput('the direction "inverse" depends on the model: pass model= too')
    layout = FeatureLayout(example, choices)
    layout.require_unchanged_sources()
    for type in layout.example.counts:
        if not layout.widths(type) and not choices.names:
            raise InvalidInput(
                f"the example has no x of floats{f' for {type!r}' if type else ''}. If the model "
                "has an Embedding in its place, export it first, or pass model="
            )
    return layout


def _schema(layout: FeatureLayout) -> Schema:
    """With no limits: the cluster that loads the graph has its own."""
    widths = {type: sum(layout.widths(type).values()) for type in layout.example.counts}
    edges = map(layout.example.attribute_widths, layout.directions.written)
    types = tuple(VertexType(type, width, 0) for type, width in widths.items() if type is not None)
    widest = max(sum(each.values()) for each in edges)
    schema = Schema(max(widths.values()), math.inf, widest, types, layout.directions.edge_types())
    return schema._replace(keep=layout.rules).with_conventions(conventions.of_graph(layout))


def _clear(folder: Path) -> None:
    """Remove an earlier save, and nothing else."""
    paths = sorted((path for table in TABLES for path in (folder / table).rglob("*")), reverse=True)
    for path in paths:
        if path.is_file() and not path.match(f"{_FILES}*.parquet"):
            raise InvalidInput(f"{folder} already holds {path}: save into another folder")
    for path in paths:
        (path.unlink if path.is_file() else path.rmdir)()
    (folder / TABLES[0]).mkdir(parents=True, exist_ok=True)

"""A whole replay: from the files that it is given to the one that it writes.

Memory holds the graph, and 40 bytes for each query. Embeddings wait in a file beside the output.
"""

import os
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphtide.connectors.files import settled_choices
from graphtide.connectors.growing import Extent, doubt_about_pipe, extent_of, unended
from graphtide.connectors.listing import Listing
from graphtide.connectors.replay.events import merged
from graphtide.connectors.replay.graph import first_clock, starting_graph
from graphtide.connectors.replay.history import History
from graphtide.connectors.replay.queries import OUTPUT_KEY, read_queries, widths_of, write_answers
from graphtide.graph.naming import Naming
from graphtide.kernels.threads import Pool
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.system.files import draft_folder, sync
from graphtide.system.progress import Report
from graphtide.tables.column_choices import ColumnChoices


class ReplayInputs(NamedTuple):
    """All after `queries` are about the events."""

    graph: Path | None
    events: list[Path]
    queries: Path
    choices: ColumnChoices = ColumnChoices.of({}, (), has_moments=True)
    is_finished: bool = False
    is_listed_once: bool = False


def replay(model: Model, inputs: ReplayInputs, target: Path, cores: int, report: Report) -> int:
    """Returns how many queries there were. The target appears only once it is whole and right."""
    _check_names(inputs, target)
    try:
        with draft_folder(target) as draft:
            count = _replay(model, inputs, draft / target.name, Pool(cores), report)
            sync(draft / target.name)
            (draft / target.name).replace(target)
    except OSError as error:
        raise InvalidInput(f"cannot write {target}: {error}") from error
    return count


def _check_names(inputs: ReplayInputs, target: Path) -> None:
    events = Counter(each.resolve() for each in inputs.events)
    if repeated := [path for path, count in events.items() if count > 1]:
        raise InvalidInput(f"{repeated[0]} is among the events twice, which would double its edges")
    if target.resolve() in (*events, inputs.queries.resolve()):
        raise InvalidInput(f"{target} is one of the inputs: give another name for the output")
    # After `--events *.parquet`, a command that lacks its output ends with a file of events.
    if target.is_file() and target.stat().st_size and not _is_output(target):
        raise InvalidInput(
            f"{target} would be replaced, but it is not the output of an earlier replay. "
            "End the command with the name of a new file"
        )


def _is_output(path: Path) -> bool:
    with suppress(OSError, pa.ArrowException):
        return OUTPUT_KEY in (pq.read_metadata(path).metadata or {})
    return False


def _replay(model: Model, inputs: ReplayInputs, target: Path, pool: Pool, report: Report) -> int:
    schema, start, clock = model.schema, None, first_clock(model.schema)
    naming = Naming(schema)
    if inputs.graph:
        start, clock = starting_graph(inputs.graph, naming, partial(report, "loading the graph"))
    queries = read_queries(inputs.queries, naming, clock)
    widths_of(queries.ids, schema, model.output_width)
    choices = settled_choices(inputs.events, schema, inputs.choices.for_ids(schema))
    extents = _judged_extents(inputs, schema, choices)
    events = merged(inputs.events, schema, choices, inputs.is_listed_once, extents)
    order = queries.times.argsort(kind="stable")
    embeddings = _on_disk(target.with_name(f"{target.name}.rows"), len(order), model.output_width)
    report("loading kernels", None)
    history, done = History(model, start, clock, events, pool, naming=naming), 0
    for rows in history.answer(queries.ids[order], queries.times[order]):
        embeddings[order[done : done + len(rows)]] = rows
        report("replaying", (done := done + len(rows)) / len(order))
    for _ in events:  # one that is out of order may have been missed by a query
        report("checking the later events", None)
    report("writing", None)
    write_answers(inputs.queries, queries, embeddings, schema, target)
    return done


def _judged_extents(
    inputs: ReplayInputs, schema: Schema, choices: ColumnChoices
) -> dict[Path, Extent]:
    """Of the events. A replay cannot be resumed, so it leaves no line for later."""
    listing = Listing(schema, inputs.is_listed_once)
    extents = {x: extent_of(x, inputs.is_finished) for x in filter(Path.is_file, inputs.events)}
    for path, extent in extents.items():
        if extent.leaves_a_line:
            raise InvalidInput(unended(path, extent.doubt))
        listing.add_file(path, choices, extent)
    if listing.objection:
        raise InvalidInput(listing.objection)
    listing.judge()
    pipes = [each for each in inputs.events if each not in extents]
    return extents | {x: Extent(doubt=doubt_about_pipe(x, inputs.is_finished)) for x in pipes}


def _on_disk(path: Path, count: int, width: int) -> Float32s:
    with path.open("wb") as file:  # or else a full disk would end the process with a signal
        os.posix_fallocate(file.fileno(), 0, 4 * width * (count + 1))
    return np.memmap(path, np.float32, "r+", shape=(count + 1, width))[:count]

"""A text file whose last line has no end. It may be finished, or only half of that line is there.

While a program has it open for writing, that line is left for later. Otherwise it is applied, and
if it does grow, `ingest` puts the whole line in its place. A removal finds one certain copy only by
its time, so such a line's edge is never left to get its time from the cluster. If the line removes
or clears an edge, that is first looked up, so that it can be put back.
"""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil

from graphtide.connectors.files import InputBuffer
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import MAX_TYPED_ID, NO_TIME, Schema
from graphtide.protocol.text_tables import ended_bytes
from graphtide.protocol.updates import MAX_ID, Batch, Op, are_edges

_UNFINISHED = "a program is still writing it. Run the same command again later"


@contextmanager
def finished_bytes(
    path: Path, source: InputBuffer, written: Callable[[], set[str]]
) -> Iterator[int | None]:
    """If a line is being written, the size before it, and `InvalidInput` is raised afterwards."""
    size_bytes = source.unended_bytes
    is_unended = size_bytes and path.is_file()
    if not (is_unended and (str(path.resolve()) in written() or path.stat().st_size != size_bytes)):
        yield None
        return
    try:
        yield ended_bytes(path, size_bytes)
    except InvalidInput as error:
        raise InvalidInput(f"{error}. But {_UNFINISHED}") from error
    raise InvalidInput(f"{path} was applied but for its last line, which has no end: {_UNFINISHED}")


def needs_a_note(batch: Batch) -> bool:
    """Whether its last update can be undone, but only with more than its own line says."""
    op, time = batch.op[-1:].tolist(), batch.time[-1:].tolist()
    return ends_in_a_removal(batch) or (op, time) == ([Op.ADD_EDGE], [NO_TIME])


def ends_in_a_removal(batch: Batch) -> bool:
    return batch.op[-1:].tolist() in ([Op.REMOVE_EDGE], [Op.CLEAR_EDGES])


def with_last_time(batch: Batch, time: int) -> Batch:
    """The same batch if the time is `NO_TIME`."""
    return batch if time == NO_TIME else batch._replace(time=np.append(batch.time[:-1], time))


def undoing(half: Batch, has_removed: bool = False) -> list[Batch]:
    """What takes back the one update that half a line gave, if anything can."""
    if has_removed:
        return [half._replace(op=np.full_like(half.op, Op.ADD_EDGE))]
    is_addition = half.op.tolist() == [Op.ADD_EDGE]
    return [half._replace(op=np.full_like(half.op, Op.REMOVE_EDGE))] * is_addition


def leaves_a_trace(half: Batch, whole: Batch) -> bool:
    """Whether the graph may still be wrong after that, and then the whole line's update."""
    is_set_again = half.op[0] == whole.op[0] == Op.SET_FEATURES and half.src[0] == whole.src[0]
    return NO_TIME in half.time if undoing(half) else not is_set_again


def trace_of(half: Batch, schema: Schema, is_put_back: bool = False) -> str:
    """What the user must be told then, or if an edge that it removed `is_put_back`."""
    src, dst = (ids[0] & (MAX_TYPED_ID if schema.is_typed else MAX_ID) for ids in half[1:3])
    ids = f"src {src}" + f" and dst {dst}" * bool(are_edges(half.op)[0])
    if is_put_back:
        outcome = "That edge is put back: remove it if another writer has since asked to"
    elif undoing(half):
        outcome = (
            "It had no time, so the oldest such edge is removed in its place: check any that are "
            "left"
        )
    else:
        outcome = "That cannot be taken back: write again what it removed or replaced"
    return (
        f"it was applied when only half of it had been written, as {Op(half.op[0]).name.lower()} "
        f"with {ids}. {outcome}"
    )


def files_being_written() -> set[str]:
    """Programs of other users and machines cannot be seen."""
    lists = (each.info["open_files"] or () for each in psutil.process_iter(["open_files"]))
    return {x.path for files in lists for x in files if getattr(x, "flags", 0) & os.O_ACCMODE}

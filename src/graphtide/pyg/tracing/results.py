"""Which of the things that a model returns are its embeddings."""

from collections.abc import Sequence

from torch import Tensor

from graphtide.protocol.errors import InvalidInput
from graphtide.pyg.tracing.symbols import Refused, Rows, Symbol, Table, leaves
from graphtide.pyg.tracing.tracer import Note, Pick, Tracer

_NONE = (
    "its result is not a row for each vertex that is computed from the example. Name what gives "
    'the embeddings, such as method="encoder"'
)
_IN_PARTS = (
    "it computes its result from parts of its embeddings, and not as a decoder of pairs does. "
    "Compute that on all rows at once, with functions that are served, or name what gives the "
    'embeddings, such as method="encoder"'
)
_REORDERED = (
    "its result has a row for each vertex, which may be another vertex's. Return the rows in the "
    'order of x, or name what gives the embeddings, such as method="encoder"'
)
_SEVERAL = (
    "it has several results for each vertex, and one can be served. Choose it, such as with "
    'output=0, or name what gives the embeddings, such as method="encoder"'
)


def embeddings(
    tracer: Tracer, result: object, counts: Sequence[tuple[str | None, int]], is_random: bool
) -> list[Pick]:
    """What to serve for each type: one of the results, or what a decoder picks its rows from.

    `counts` has each type's name and size, which only in a random trial no other length equals by
    chance. Raises `InvalidInput` unless the choice is clear.
    """
    found, picked, refused, scores = list[Pick](), list[Pick](), list[Refused](), list[int]()
    sizes = {(count,) for _, count in counts}
    for tensor in (each for each in leaves(result) if isinstance(each, Tensor)):
        symbol, picks, is_pick, *_ = note = tracer.note_of(tensor) or Note(Symbol())
        rows = tracer.as_rows(tensor, symbol) if isinstance(symbol, Table) else symbol
        if isinstance(rows, Rows) and tracer.is_of_vertices(rows):
            found.append(Pick(rows, tensor))
        elif _is_decoded(note):
            picked += picks
            if is_pick and is_random and tensor.shape[:1] in sizes:  # it passes for embeddings
                refused += [Refused(_REORDERED) for pick in picks if pick.is_by_graph]
            if not (is_pick or any(pick.is_by_argument for pick in picks)):
                scores += tensor.shape[:1]
        elif isinstance(symbol, Refused) and (tensor is result or tensor.shape[:1] in sizes):
            refused.append(Refused(_IN_PARTS) if len(picks) > 1 else symbol)
    if is_random and not found and sizes & {(length,) for length in (*scores, sum(scores))}:
        refused.append(Refused(_IN_PARTS))
    if refused:
        is_one_of_several = found and isinstance(result, tuple | list)
        raise tracer.refusal(Refused(_SEVERAL) if is_one_of_several else refused[0])
    chosen = list({pick.rows.value: pick for pick in found or picked}.values())
    if not chosen or len({tracer.builder.domains[x.rows.value] for x in chosen}) < len(chosen):
        raise tracer.refusal(Refused(_SEVERAL if chosen else _NONE))
    if isinstance(result, dict):
        _check_keys(tracer, result, found, [name for name, _ in counts])
    return chosen


def picked_from(tracer: Tracer, result: object) -> list[Pick]:
    """What a decoder has picked rows from, for these results."""
    notes = filter(None, map(tracer.note_of, leaves(result)))
    return [pick for note in notes if _is_decoded(note) for pick in note.picks]


def _is_decoded(note: Note) -> bool:
    return note.is_pick or (note.is_paired and len(note.picks) > 1)


def _check_keys(
    tracer: Tracer, result: dict[object, object], found: list[Pick], names: list[str | None]
) -> None:
    for type, name in enumerate(names):
        given = (pick for pick in found if pick.tensor is result.get(name))
        if any(tracer.builder.domains[pick.rows.value] != type for pick in given):
            raise InvalidInput(
                f"cannot export {tracer.place}: its result for {name!r} has the rows of another "
                "type of vertex; return each type's rows under its own name"
            )

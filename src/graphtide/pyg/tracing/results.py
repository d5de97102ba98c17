"""Which of the things that a model returns are its embeddings."""

from collections.abc import Sequence
from dataclasses import replace

from torch import Tensor

from graphtide.protocol.errors import InvalidInput
from graphtide.pyg.tracing.picks import Pick
from graphtide.pyg.tracing.symbols import Refused, Symbol, TracedRows, TracedTable, leaves
from graphtide.pyg.tracing.tracer import Note, Tracer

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
    tracer: Tracer,
    result: object,
    counts: Sequence[tuple[str | None, int]],
    is_random: bool,
    is_resized: bool,
) -> list[Pick]:
    """What to serve for each type: one of the results, or what a decoder picks its rows from.

    The second holds only if the results are scores of pairs, or those rows as they are. `counts`
    has each type's name and size, which only in a random trial no other length equals by chance.
    A trial that `is_resized` has other sizes than the example, and so other ids in its arguments.
    Raises `InvalidInput` unless the choice is clear.
    """
    found, picked, refused, scores = list[Pick](), list[Pick](), list[Refused](), list[int]()
    sizes, others, has_scores = {(count,) for _, count in counts}, list[Refused](), False
    for tensor in (each for each in leaves(result) if isinstance(each, Tensor)):
        symbol, (picks, are_unchanged, _, are_scores), _ = tracer.note_of(tensor) or Note(Symbol())
        rows = tracer.as_rows(tensor, symbol) if isinstance(symbol, TracedTable) else symbol
        if isinstance(rows, TracedRows) and tracer.is_of_vertices(rows):
            found.append(Pick(rows, tensor))
        elif are_unchanged or are_scores:
            picked += picks
            has_scores |= are_scores
            if are_unchanged and any(
                _is_reordered(tensor, x, is_random, is_resized) for x in picks
            ):
                refused.append(Refused(_REORDERED))
            if not (are_unchanged or any(pick.is_by_argument for pick in picks)):
                scores += tensor.shape[:1]
        elif not isinstance(symbol, Refused):
            continue
        elif tensor is result or tensor.shape[:1] in sizes:
            refused.append(replace(symbol, reason=_IN_PARTS) if len(picks) > 1 else symbol)
        elif picks and tensor.dim() > 1:  # a head on some vertices, which must not be left out
            refused.append(replace(symbol, reason=_IN_PARTS))
        elif symbol.is_of_rows and tensor.dim():  # and not a loss
            others.append(symbol)
    if is_random and not found and sizes & {(length,) for length in (*scores, sum(scores))}:
        refused.append(Refused(_IN_PARTS))
    # A slice that is longer than the trial has all its rows here, and the rest are none.
    cut = [pick for pick in found if pick.tensor in tracer.sizes.cut]
    if not (len(found) > len(cut) or has_scores):
        refused += others
    if refused:
        is_one_of_several = found and isinstance(result, tuple | list)
        raise tracer.refusal(Refused(_SEVERAL) if is_one_of_several else refused[0])
    domains = tracer.builder.domains
    rest = [x for x in picked if domains[x.rows.value] in {domains[y.rows.value] for y in cut}]
    chosen = list({pick.rows.value: pick for pick in rest + found or picked}.values())
    if not chosen or len({domains[pick.rows.value] for pick in chosen}) < len(chosen):
        raise tracer.refusal(Refused(_SEVERAL if chosen else _NONE))
    if isinstance(result, dict):
        _check_keys(tracer, result, found, [name for name, _ in counts])
    return chosen


def _is_reordered(result: Tensor, pick: Pick, is_random: bool, is_resized: bool) -> bool:
    """Whether it passes for the embeddings, with a row for each vertex, and may be other rows."""
    if result.shape != pick.tensor.shape:
        return False
    if pick.is_by_graph and is_random:
        return True
    is_telling = not is_resized if pick.is_by_argument else not pick.is_by_graph
    return is_telling and not result.equal(pick.tensor)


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

"""Migrations of model files: what an earlier release exported wrongly is corrected on reading."""

from msgspec import structs

from graphtide.model.program import Aggregate, Apply, Combine, Operation, Program
from graphtide.protocol.conventions import migrated_conventions


def migrated(program: Program) -> Program:
    """Old exports of weighted GCN average a vertex's self loops, and should take the heaviest."""
    is_an_earlier_export = program.name and not program.conventions
    if not is_an_earlier_export:
        return structs.replace(
            program,
            conventions=migrated_conventions(program.conventions),
            # 0.9.0 wrote an empty list wherever it guessed at an identity, which says nothing.
            categories=tuple(x for x in program.categories if x.is_identity or x.digests.size),
        )
    known = dict(enumerate(program.operations))  # whose inputs have not been checked yet
    operations = (_heaviest_loop(each, known) or each for each in program.operations)
    return structs.replace(program, operations=tuple(operations))


def _heaviest_loop(mean: Operation, known: dict[int, Operation]) -> Aggregate | None:
    """If the operation is the weight of the self loops over their number."""
    if not (isinstance(mean, Combine) and mean.function == "multiply"):
        return None
    match known.get(mean.left), known.get(mean.right):
        case Aggregate(loops, None, "sum", "weight"), Apply(count, "power", -1):
            if loops.self_loops == "only" and known.get(count) == Aggregate(
                loops, None, "sum", "one"
            ):
                return Aggregate(loops, None, "max", "weight")
    return None

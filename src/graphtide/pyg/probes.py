"""Trials for what ordinary ones do not show: other sizes, a GPU, extreme numbers, and order."""

from itertools import chain, islice
from typing import Any

import numpy as np

from graphtide.model.files import save_program
from graphtide.model.program import Aggregate, Apply, Program
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.errors import InvalidInput
from graphtide.pyg import trials
from graphtide.pyg.subject import SIZES, Run, Subject
from graphtide.pyg.tracing.counts import Branch, is_guard
from graphtide.pyg.tracing.sizes import SPLITTING
from graphtide.pyg.tracing.symbols import Refused, leaves
from graphtide.pyg.tracing.tracer import ELSEWHERE, ROUNDED, Pick
from graphtide.pyg.trials import Trial

_MOST_WAYS = 64  # through the branches on sizes
# Of the tolerance, for terms that cancel. A trial's hubs have 2^9 edges, and a sum may have 2^32.
_MARGIN, _MARGIN_OF_A_SUM = 1e-3, 2.0**-23
_BY_ZERO = (
    "it divides by a number that may be 0, such as a sum of weights, and makes something finite of "
    "the infinity. Clamp the number before dividing, or set the infinity to 0, as GCN does"
)
_BRANCHES = (
    "what it computes depends on the size of the graph, by a comparison in {}. Do the same at "
    "every size, or branch only if self.training"
)
_BY_PIECE = (
    "what it computes depends on how many pieces a split or a loop over slices makes. Do the same "
    "to each piece, and join them in their order"
)
_CANCELS = (
    "its message multiplies differences between the two ends' rows. That is served term by term, "
    "and the terms are too large to cancel exactly. Use just the square of a difference, bound the "
    "rows with tanh, take a mean in place of a sum, or pass a lower feature_limit="
)


def probe(subject: Subject, program: Program, trial: Trial, run: Run, limit: float) -> None:
    """Raises `InvalidInput` if one of them tells the model from the program of this run."""
    _check_other_threads(subject, trial)
    _check_branches(subject, program, trial, run)
    _check_several_pieces(subject, program, trial, run)
    _check_on_a_gpu(subject, program, trial, run)
    _check_weights_of_zero(subject, program, run, limit)
    _check_terms_that_cancel(subject, program, run, limit)
    _check_order_of_loops(subject, program)


def _check_branches(subject: Subject, program: Program, trial: Trial, run: Run) -> None:
    """However its comparisons of sizes turn out, the model must do the same, or else raise."""
    content, guards, uses = save_program(program), set[frozenset[Branch]](), run.tracer.sizes.uses

    def other_branches(flipped: frozenset[Branch], is_affordable: bool = True) -> set[Branch]:
        """Those that the model meets on this way, which must give the same program."""
        try:
            other = subject.trace(trial, flipped=flipped)
            if is_affordable and save_program(subject.program(other)) == content:
                for branch, questions in other.tracer.sizes.uses.questions.items():
                    uses.questions.setdefault(branch, {}).update(questions)
                return other.tracer.sizes.uses.branches
        except InvalidInput as failure:
            if is_guard(failure.__cause__, flipped):
                guards.add(flipped)
                return set()
        names = " and ".join(sorted({each.site.code.co_name for each in flipped}))
        raise run.tracer.refusal(Refused(_BRANCHES.format(names)))

    branches = uses.branches
    if _is_the_same_without_edges(subject, program, trial, run):
        branches = {each for each in branches if not each.is_for_no_edges}
    settled, ways = uses.branches - branches, [frozenset([x]) for x in branches]
    for flipped in ways:  # which grows
        if not any(each <= flipped for each in guards):
            met = other_branches(flipped, len(ways) <= _MOST_WAYS) - settled
            ways += {flipped | {each} for each in met} - {*ways}
    # A loop or a helper asks several questions in one place, and their answers may differ.
    several = [[*each] for x, each in uses.questions.items() if x in branches and len(each) > 1]
    last = [each[-1] for each in several]  # which ends a search, such as `len(x) in range(1000)`
    for question in {*last, *islice(chain.from_iterable(several), _MOST_WAYS)}:
        other_branches(frozenset([question]))


def _check_other_threads(subject: Subject, trial: Trial) -> None:
    """Any other failure comes from the watching."""
    try:
        subject.trace(trial, watches_threads=True)
    except InvalidInput as failure:
        if ELSEWHERE in str(failure):
            raise


def _is_the_same_without_edges(subject: Subject, program: Program, trial: Trial, run: Run) -> bool:
    """Whether the model's short cuts for a list that is empty, if it has any, are right."""
    has_short_cuts = any(each.is_for_no_edges for each in run.tracer.sizes.uses.branches)
    if not has_short_cuts or any(place.leaf is None for place in run.places.values()):
        return False
    every = subject.directions.written
    for edge_types in {(*every,), *((each,) for each in every)}:
        empty = trials.without_edges(trial, subject.layout, edge_types)
        try:
            result = subject.invocation.chosen(subject.run_plainly(empty))
        except InvalidInput:
            return False
        if not _is_served(subject, program, empty, run, result):
            return False
    return True


def _is_served(subject: Subject, program: Program, trial: Trial, run: Run, result: object) -> bool:
    """Whether the program gives the embeddings that another call has, in the run's places."""
    results: Any = leaves(result)
    try:
        outputs = {
            type: Pick(pick.rows, results[run.places[type].leaf])
            for type, pick in run.outputs.items()
        }
        subject.check(program, trial, run._replace(outputs=outputs))
    except (InvalidInput, IndexError, TypeError, AttributeError):  # or its form is another
        return False
    return True


def _check_several_pieces(subject: Subject, program: Program, trial: Trial, run: Run) -> None:
    """Empty ones do not show their order, nor a loop that skips them."""
    are_returned = all(place.leaf is not None for place in run.places.values())
    if SPLITTING not in run.tracer.sizes.uses.branches or not are_returned:
        return
    try:
        _, result = subject.call(trial, splits_finely=True)
    except InvalidInput:  # it may rely on the size of a piece
        return
    if not _is_served(subject, program, trial, run, result):
        raise run.tracer.refusal(Refused(_BY_PIECE))


def _check_on_a_gpu(subject: Subject, program: Program, trial: Trial, run: Run) -> None:
    """A model that asks where it is, is told that too. There it may need what this lacks."""
    if not run.tracer.has_asked_for_device:
        return
    try:
        on_a_gpu = subject.trace(trial, is_on_a_gpu=True)
    except InvalidInput as failure:
        if ROUNDED in str(failure):
            raise
        return
    subject.check(program, trial, on_a_gpu)


def _check_weights_of_zero(subject: Subject, program: Program, run: Run, limit: float) -> None:
    """The program takes 1 / 0 for 0. That is right where the model masks it, or has no answer."""
    powers = (x for x in program.operations if isinstance(x, Apply) and x.function == "power")
    if any(each.parameter < 0 for each in powers) and run.tracer.builder.used_attributes:
        trial = subject.random_trial(SIZES[0], limit, "weightless")
        for own, rows in subject.outputs(program, trial):
            if not _is_within(np.where(np.isfinite(own), own - rows.rows, 0), rows.tolerances):
                raise run.tracer.refusal(Refused(_BY_ZERO))


def _check_terms_that_cancel(subject: Subject, program: Program, run: Run, limit: float) -> None:
    """The model never computes those terms, so the tolerance must not grow with them."""
    if run.tracer.builder.cancelling:
        is_summed = run.tracer.builder.sums_what_cancels
        margin = _MARGIN_OF_A_SUM if is_summed else _MARGIN
        trial = subject.random_trial(SIZES[0], limit, "crowded" if is_summed else "alike")
        for own, rows in subject.outputs(program, trial):
            tolerances = rows._replace(rows=own).without_products(limit).tolerances
            if not _is_within(own - rows.rows, margin * tolerances):
                raise run.tracer.refusal(Refused(_CANCELS))


def _check_order_of_loops(subject: Subject, program: Program) -> None:
    """Of a vertex's self loops, PyG's GCN takes the last, and ours the heaviest."""
    looped = {
        each.relation.kinds
        for each in program.operations
        if isinstance(each, Aggregate)
        if (each.message, each.relation.self_loops) == ("weight", "only")
    }
    for edge_type in subject.example.edge_types:
        if subject.directions.relation(edge_type).kinds in looped:
            vertices = subject.example.with_a_heavier_loop_than_the_last(edge_type)
            if len(vertices):
                raise InvalidInput(
                    f"cannot export the model: vertex {vertices[0]} of the example has several "
                    "self loops, of which PyG takes the last. A changing graph has no order, "
                    "so the heaviest is served. Keep one loop, or sort the edges by weight"
                )


def _is_within(errors: Float64s, tolerances: Float64s) -> bool:
    return bool((np.abs(errors) <= tolerances[:, None]).all())

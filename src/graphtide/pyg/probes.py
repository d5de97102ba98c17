"""Trials for what ordinary ones do not show: other sizes, a GPU, extreme numbers, and order."""

import random
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain, islice, product
from typing import Any

import numpy as np
import torch

from graphtide.model.files import save_program
from graphtide.model.program import Aggregate, Apply, Program
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.errors import InvalidInput
from graphtide.pyg import reference, trials
from graphtide.pyg.subject import SIZES, Run, Subject
from graphtide.pyg.tracing.chance import Draw, Luck, Origin
from graphtide.pyg.tracing.counts import SEVERAL_PIECES, Branch, Failure, Site, Uses, is_guard
from graphtide.pyg.tracing.lookups import Lookups
from graphtide.pyg.tracing.pairings import Pairings
from graphtide.pyg.tracing.results import picked_from
from graphtide.pyg.tracing.sizes import OF_SIZE, SPLITTING
from graphtide.pyg.tracing.small_pieces import SmallPieces
from graphtide.pyg.tracing.symbols import Refused, leaves
from graphtide.pyg.tracing.tracer import ELSEWHERE, ROUNDED, Pick, Tracer, is_of_rows
from graphtide.pyg.trials import Trial

_MOST_WAYS = 64  # through the branches on sizes
_MOST_PIECES = 2048  # that a model is given
_MOST_NOTABLE = 32  # numbers that its draws are made to be
_SKIPPED = 100_003  # draws, so that a loop of the model's meets no state twice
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
_SQUEEZED = "it computes something else on a graph with one edge. Tell squeeze which axis to drop"
_BY_CHANCE = (
    "what it computes depends on random numbers even in eval mode, if only seldom. Draw them only "
    "if self.training"
)
_CAUGHT = (
    "what it computes depends on whether a call fails, as it may for another graph, in {}. Let the "
    "error through, or compute the same after it"
)
_CANCELS = (
    "its message multiplies differences between the two ends' rows. That is served term by term, "
    "and the terms are too large to cancel exactly. Use just the square of a difference, bound the "
    "rows with tanh, take a mean in place of a sum, or pass a lower feature_limit="
)


def probe(subject: Subject, program: Program, trial: Trial, run: Run, limit: float) -> None:
    """Raises `InvalidInput` if one of them tells the model from the program of this run."""
    ways = []
    for way in chain([run], _other_ways(subject, program, trial, run)):
        ways.append(way)
        _check_other_threads(subject, trial, way)
        _check_several_pieces(subject, program, trial, way, limit)
        _check_caught_errors(subject, program, trial, way)
        _check_rare_draws(subject, program, trial, way, limit)
    for way in ways:  # last, since it is slow, and names no branch
        _check_late_pieces(subject, program, way, limit)
    _check_errors_without_edges(subject, program, trial, run)
    _check_a_lone_edge(subject, program, trial, run)
    if run.tracer.has_asked_for_device:
        _check_on_a_gpu(subject, program, trial, run, limit)
    _check_weights_of_zero(subject, program, run, limit)
    _check_terms_that_cancel(subject, program, run, limit)
    _check_order_of_loops(subject, program)


def _other_ways(subject: Subject, program: Program, trial: Trial, run: Run) -> Iterator[Run]:
    """A run for each other way that the model's comparisons of sizes may turn out.

    On each, the model must do the same, or else raise. If it asks for its device on any of them,
    that is noted in the first run's tracer.
    """
    content, guards, uses = save_program(program), set[frozenset[Branch]](), run.tracer.sizes.uses

    first = _questions_in(uses)

    def note_a_guard(flipped: frozenset[Branch], failed: Uses) -> None:
        """Another comparison may have raised, and only because the trial is small."""
        suspects = {*filter(None, [failed.last_comparison])} - flipped - settled
        if len(ways) < _MOST_WAYS // 2:
            met = _questions_in(failed) - first - flipped
            suspects |= {x for x in met if x._replace(operands=()) not in flipped | settled}
        ways.extend({flipped | {each} for each in suspects} - {*ways})
        if not suspects:
            guards.add(flipped)

    def is_guarded(flipped: frozenset[Branch], failed: Uses) -> bool:
        """Or else it has raised only because the trial has one piece."""
        note_a_guard(flipped, failed)
        pretences = {"flipped": flipped, "splits_finely": True, "is_lenient": True}
        has_split = SPLITTING in failed.branches - flipped
        return not has_split or _gives_no_other(subject, program, trial, run, **pretences)

    def traced(flipped: frozenset[Branch], is_affordable: bool = True) -> Run | None:
        try:
            other = subject.trace(trial, flipped=flipped)
            if is_affordable and save_program(subject.program(other)) == content:
                for branch, questions in other.tracer.sizes.uses.questions.items():
                    uses.questions.setdefault(branch, {}).update(questions)
                return other
        except InvalidInput as failure:
            failed = subject.last_tracer.sizes.uses
            if is_guard(failure.__cause__, flipped) and is_guarded(flipped, failed):
                return None
        finally:
            run.tracer.has_asked_for_device |= subject.last_tracer.has_asked_for_device
        names = " and ".join(sorted({each.site.code.co_name for each in flipped}))
        raise run.tracer.refusal(Refused(_BRANCHES.format(names)))

    branches = uses.branches
    if _is_the_same_without_edges(subject, program, trial, run):
        branches = {each for each in branches if not each.is_for_no_edges}
    settled, ways = uses.branches - branches, [frozenset([x]) for x in branches]
    for flipped in ways:  # which grows
        is_known = any(each <= flipped for each in guards)
        if not is_known and (other := traced(flipped, len(ways) <= _MOST_WAYS)):
            met = other.tracer.sizes.uses.branches - settled
            ways += {flipped | {each} for each in met} - {*ways}
            yield other
    # A loop or a helper asks several questions in one place, and their answers may differ.
    several = [[*each] for x, each in uses.questions.items() if x in branches and len(each) > 1]
    last = [each[-1] for each in several]  # which ends a search, such as `len(x) in range(1000)`
    for question in {*last, *islice(chain.from_iterable(several), _MOST_WAYS)}:
        if other := traced(frozenset([question])):
            yield other


def _questions_in(uses: Uses) -> set[Branch]:
    """Its comparisons, each with the numbers that it has compared."""
    return {each for each in chain.from_iterable(uses.questions.values()) if each.operands}


def _check_other_threads(subject: Subject, trial: Trial, run: Run) -> None:
    """Any other failure comes from the watching."""
    try:
        subject.trace(trial, watches_threads=True, flipped=run.tracer.sizes.uses.flipped)
    except InvalidInput as failure:
        if ELSEWHERE in str(failure):
            raise


def _is_the_same_without_edges(subject: Subject, program: Program, trial: Trial, run: Run) -> bool:
    """Whether the model's short cuts for a list that is empty, if it has any, are right."""
    has_short_cuts = any(each.is_for_no_edges for each in run.tracer.sizes.uses.branches)
    if not has_short_cuts or run.has_decoder:
        return False
    return all(_agreements_without_edges(subject, program, trial, run))


def _agreements_without_edges(
    subject: Subject, program: Program, trial: Trial, run: Run, kept: int = 0
) -> Iterator[bool | None]:
    """With none of each type, and none at all. It is None where the model has no answer."""
    every = subject.directions.written
    for edge_types in {(*every,), *((each,) for each in every)}:
        empty = trials.without_edges(trial, subject.layout, edge_types, kept)
        try:
            result = subject.invocation.chosen(subject.run_plainly(empty))
        except InvalidInput:
            result = None
        yield None if result is None else _is_served(subject, program, empty, run, result)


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


def _gives_the_same(
    subject: Subject, program: Program, trial: Trial, run: Run, tracer: Tracer, result: object
) -> bool:
    """As `_is_served`, but the embeddings may be only what a decoder picks its rows from."""
    if not run.has_decoder:
        return _is_served(subject, program, trial, run, result)
    expected = [each for each in reference.forward(program, subject.graph_of(trial)) if each]
    tensors = {id(each.tensor): each.tensor.numpy() for each in picked_from(tracer, result)}
    equal = np.array([[_is_equal(trial, x, rows) for rows in expected] for x in tensors.values()])
    return bool(tensors and equal.any(axis=0).all() and equal.any(axis=1).all())


def _is_equal(trial: Trial, own: Float64s, rows: reference.Rows) -> bool:
    (type, count), width = [*trial.counts.items()][rows.type], rows.rows.shape[1]
    return own.size == count * width and _is_within(
        own.reshape(count, width)[trial.used[type]] - rows.rows, rows.tolerances
    )


def _pretences_for_pieces(run: Run) -> dict[str, Any]:
    """Those that give it several on this way, or none if it does not split."""
    uses = run.tracer.sizes.uses
    if SPLITTING not in uses.branches or any(x.site == SPLITTING.site for x in uses.flipped):
        return {}
    # Only the same questions get the other answer, since those about pieces have other numbers.
    asked = (each for branch in uses.flipped for each in uses.questions.get(branch, [branch]))
    pretences = _pretences_of(run) | {"flipped": {*asked}}
    return pretences | {"splits_finely": True, "is_lenient": True}


def _check_several_pieces(
    subject: Subject, program: Program, trial: Trial, run: Run, limit: float
) -> None:
    """Empty ones do not show their order, nor a loop that skips them."""
    if not (pretences := _pretences_for_pieces(run)):
        return
    _check_a_lone_row(subject, program, trial, run, pretences)
    for each in _trials_with_pieces(subject, trial, run, limit):
        try:
            tracer, result = subject.call(each, **pretences)
        except InvalidInput:  # it may rely on the size of a piece
            continue
        has_split = SPLITTING in tracer.sizes.uses.branches
        if has_split and _gives_the_same(subject, program, each, run, tracer, result):
            return
        break
    raise run.tracer.refusal(Refused(_BY_PIECE))


def _check_a_lone_row(
    subject: Subject, program: Program, trial: Trial, run: Run, pretences: dict[str, Any]
) -> None:
    """A graph has two vertices at least, but its last piece may have one."""
    try:
        call = subject.call(trial, leaves_a_lone_row=True, **pretences)
    except InvalidInput:  # so it gives no other answer
        return
    if not _gives_the_same(subject, program, trial, run, *call):
        raise run.tracer.refusal(Refused(_BY_PIECE))


def _check_late_pieces(subject: Subject, program: Program, run: Run, limit: float) -> None:
    """The model may count them in ways that cannot be followed, as with `zip` or `n += 1`."""
    if not (pretences := _pretences_for_pieces(run)):
        return
    size = 2 * _MOST_PIECES
    while size > SIZES[0] and not subject.can_afford(run, size):
        size //= 2
    trial = subject.random_trial(size, limit)

    def gives_no_other(number: int) -> bool:
        pieces = SmallPieces(number)
        return _gives_no_other(subject, program, trial, run, small_pieces=pieces, **pretences)

    # If a few differ too, that comes from the watching, since those have been tried.
    if not gives_no_other(_MOST_PIECES) and gives_no_other(SEVERAL_PIECES):
        raise run.tracer.refusal(Refused(_BY_PIECE))


def _trials_with_pieces(subject: Subject, trial: Trial, run: Run, limit: float) -> Iterator[Trial]:
    """The trial, whose pieces are smaller than the model asks for, and then one where none are."""
    yield trial
    size = SEVERAL_PIECES * run.tracer.sizes.uses.longest_piece + 2
    if subject.can_afford(run, size):
        yield subject.random_trial(size, limit)


def _pretences_of(run: Run) -> dict[str, Any]:
    return {"flipped": run.tracer.sizes.uses.flipped, "is_on_a_gpu": run.tracer.is_on_a_gpu}


def _gives_no_other(
    subject: Subject, program: Program, trial: Trial, run: Run, **pretences: Any
) -> bool:
    """Whether the model gives the same embeddings, or none, on the run's way and with these."""
    try:
        tracer, result = subject.call(trial, only_compares=True, **_pretences_of(run) | pretences)
    except InvalidInput:
        return True
    notes = filter(None, map(tracer.note_of, leaves(result)))
    if result is None or (run.has_decoder and not any(is_of_rows(each.symbol) for each in notes)):
        return True
    return _gives_the_same(subject, program, trial, run, tracer, result)


def _embeds_no_other(
    subject: Subject, program: Program, trial: Trial, run: Run, **pretences: Any
) -> bool:
    """As `_gives_no_other`, but these may leave a decoder with no pairs, or make it give up.

    It must then pair the rows of nothing but the embeddings, except where it always does.
    """
    if not run.has_decoder:
        return _gives_no_other(subject, program, trial, run, **pretences)
    usual = _pretences_of(run) | {"only_compares": True}
    if _scores_other_rows(subject, program, trial, usual, usual | pretences):
        return False
    try:
        call = subject.call(trial, **usual | pretences)
    except InvalidInput:
        return True
    if call[1] is None or _gives_the_same(subject, program, trial, run, *call):
        return True
    others = partial(_other_pairings, subject, program, trial)
    if others(**usual | pretences) - others(**usual):
        return False
    return not picked_from(*subject.call(trial, is_lenient=True, **usual | pretences))


def _scores_other_rows(
    subject: Subject, program: Program, trial: Trial, usual: dict[str, Any], rare: dict[str, Any]
) -> bool:
    """Whether its rare result comes from a table that is not the embeddings, nor a usual one."""
    now, always = Lookups(trial.counts.values()), Lookups(trial.counts.values())
    try:
        if not (scored := now.scored_in(subject.call(trial, lookups=now, **rare)[1])):
            return False
        subject.call(trial, lookups=always, **usual)
    except InvalidInput:  # so it gives no answer to differ
        return False
    expected = [each for each in reference.forward(program, subject.graph_of(trial)) if each]
    return any(
        not any(_is_equal(trial, each.table.double().numpy(force=True), x) for x in expected)
        for each in scored
        if not any(map(each.is_like, always.found))
    )


def _other_pairings(
    subject: Subject, program: Program, trial: Trial, **pretences: Any
) -> Counter[tuple[Site, ...]]:
    """Where a call pairs rows that are not the embeddings, or returns them in their place."""
    counts = [*trial.counts.values()]
    expected = [each for each in reference.forward(program, subject.graph_of(trial)) if each]
    pairings = Pairings(counts, {(counts[each.type], each.rows.shape[1]) for each in expected})
    tracer, result = subject.call(trial, pairings=pairings, **pretences)
    for tensor in (x for x in leaves(result) if torch.is_tensor(x) and not tracer.is_picked(x)):
        note = tracer.note_of(tensor)
        pairings.note_a_result(tensor, note is not None and is_of_rows(note.symbol))
    return Counter(
        sites
        for sites, own in pairings.found
        if own is None
        or not any(_is_equal(trial, own.double().numpy(force=True), x) for x in expected)
    )


def _check_caught_errors(subject: Subject, program: Program, trial: Trial, run: Run) -> None:
    """Each call that may fail for another graph is made to, and a handler's branches are tried."""
    uses = run.tracer.sizes.uses
    gives_no_other = partial(_embeds_no_other, subject, program, trial, run)
    for sites, kinds in uses.attempts.items():
        for kind in kinds:
            failure = Failure(sites, kind("a length or an index is out of range, or out of bounds"))
            is_same = gives_no_other(failure=failure)
            met = subject.last_tracer.sizes.uses.branches - uses.branches
            others = (gives_no_other(failure=failure, flipped={*uses.flipped, x}) for x in met)
            if not (is_same and all(others)):
                raise run.tracer.refusal(Refused(_CAUGHT.format(sites[0].code.co_name)))


def _check_errors_without_edges(subject: Subject, program: Program, trial: Trial, run: Run) -> None:
    """Such as that of `edge_index.max()`, if the model may catch it."""
    attempts = [] if run.has_decoder else [*run.tracer.sizes.uses.attempts]
    if attempts and False in _agreements_without_edges(subject, program, trial, run):
        raise run.tracer.refusal(Refused(_CAUGHT.format(attempts[0][-1].code.co_name)))


def _check_a_lone_edge(subject: Subject, program: Program, trial: Trial, run: Run) -> None:
    """A `squeeze` then drops the axis of the edges."""
    is_needed = run.tracer.sizes.has_squeezed and not run.has_decoder
    if is_needed and False in _agreements_without_edges(subject, program, trial, run, kept=1):
        raise run.tracer.refusal(Refused(_SQUEEZED))


def _check_rare_draws(
    subject: Subject, program: Program, trial: Trial, run: Run, limit: float
) -> None:
    """Those that follow from a seed of the model's own are constants, and may matter."""
    minds_luck = partial(_minds_luck, subject, program, trial, run)
    if minds_luck(set()):
        seeded = _seeded_draws(subject, trial, run, limit)
        if not seeded or minds_luck(seeded):
            raise run.tracer.refusal(Refused(_BY_CHANCE))


def _minds_luck(
    subject: Subject, program: Program, trial: Trial, run: Run, seeded: set[Origin]
) -> bool:
    """All draws are made low, then high, then each the opposite of the others, and then notable."""
    draws, notable = set[Draw](), set[float]()

    def minds(luck: Luck) -> bool:
        is_same = _embeds_no_other(subject, program, trial, run, luck=luck)
        draws.update(luck.draws)
        notable.update(luck.notable)
        return bool(luck.draws) and not is_same

    if minds(Luck(False, (), seeded)) or (draws and minds(Luck(True, (), seeded))):
        return True
    contrary = product([*draws] if len(draws) > 1 else (), (False, True))
    if any(minds(Luck(is_high, [draw], seeded)) for draw, is_high in contrary):
        return True
    return any(minds(Luck(None, (), seeded, each)) for each in sorted(notable)[:_MOST_NOTABLE])


def _seeded_draws(subject: Subject, trial: Trial, run: Run, limit: float) -> set[Origin]:
    """Those that are the same in another call, on a graph of another size."""

    def origins(each: Trial) -> set[Origin]:
        luck = Luck(None)
        with suppress(InvalidInput):
            subject.call(each, only_compares=True, luck=luck, **_pretences_of(run))
        return luck.origins

    first = origins(trial)
    with _generators_moved_on():  # since a model that only puts a state back has no seed of its own
        return first & origins(subject.random_trial(SIZES[1], limit))


@contextmanager
def _generators_moved_on() -> Iterator[None]:
    """The shared ones of torch, Python and NumPy, which are the caller's and so are put back."""
    of_python, of_numpy = random.getstate(), np.random.get_state(legacy=False)
    try:
        with torch.random.fork_rng(devices=[]):
            torch.rand(_SKIPPED, device="cpu"), random.randbytes(8 * _SKIPPED)
            np.random.random(_SKIPPED)
            yield
    finally:
        random.setstate(of_python)
        np.random.set_state(of_numpy)


def _check_on_a_gpu(
    subject: Subject, program: Program, trial: Trial, run: Run, limit: float
) -> None:
    """A model that asks where it is, is told that too, on each way through its branches."""
    ways = [frozenset[Branch]()]
    for flipped in islice(ways, _MOST_WAYS):  # which grows
        if other := _traced_on_a_gpu(subject, program, trial, run, flipped):
            subject.check(program, trial, other)
            _check_several_pieces(subject, program, trial, other, limit)
            _check_late_pieces(subject, program, other, limit)
            _check_caught_errors(subject, program, trial, other)
            _check_rare_draws(subject, program, trial, other, limit)
            met = (each for each in other.tracer.sizes.uses.branches if not each.is_for_no_edges)
            ways += {flipped | {each} for each in met} - {*ways}


def _traced_on_a_gpu(
    subject: Subject, program: Program, trial: Trial, run: Run, flipped: frozenset[Branch]
) -> Run | None:
    """None if it needs what this machine lacks, or gets the same rows by what is not served."""
    try:
        return subject.trace(trial, flipped=flipped, is_on_a_gpu=True)
    except InvalidInput as failure:
        if ROUNDED in str(failure) or OF_SIZE in str(failure):
            raise
        if failure.__cause__ is None:  # the model did not raise
            call = subject.call(trial, flipped=flipped, is_on_a_gpu=True, is_lenient=True)
            if not _gives_the_same(subject, program, trial, run, *call):
                raise
        return None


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

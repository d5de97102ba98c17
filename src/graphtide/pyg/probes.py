"""Trials for what ordinary ones do not show: a GPU, the model's dtype, labels, extreme graphs."""

from collections.abc import Iterator
from itertools import repeat
from typing import Any

import numpy as np
import torch
from msgspec import Struct, structs
from torch import Tensor

from graphtide.model.program import Aggregate, Constant, InputFeatures, Program
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.errors import InvalidInput
from graphtide.pyg import calling, reference, trials
from graphtide.pyg.model_copy import SIZES, ModelCopy, TracedRun
from graphtide.pyg.reference import PLAIN_MAGNITUDE, TOLERANCE
from graphtide.pyg.tracing.builder import with_inputs
from graphtide.pyg.tracing.gate import Line, is_raised_by_the_model
from graphtide.pyg.tracing.paths import Path
from graphtide.pyg.tracing.picks import Pick
from graphtide.pyg.tracing.symbols import Refused, leaves
from graphtide.pyg.tracing.tracer import InvalidCall, Setting
from graphtide.pyg.tracing.zero_division import poles_of, reaches
from graphtide.pyg.trials import Trial

# Of the tolerance, for terms that cancel. A trial's hubs have 2^9 edges, and a sum may have 2^32.
_MARGIN, _MARGIN_OF_A_SUM = 1e-3, 2.0**-23
_USUAL_ROUNDING, _NOISE = 2.0**-54, 2.0**-46  # of float64, and what stands in for it; relative
_ROUNDING = 1e-6  # of a constant in float32, after a few operations
_MOST_QUESTIONS = 8  # since each combination of their answers is traced
_LAST_PLACES = 16  # by which a number that the model computes from its weights may be rounded
_BY_ZERO = (
    "it divides by a number that may be 0, such as a degree, and computes on with the infinity. "
    "Clamp the number before dividing, or set the infinity to 0, as GCN does"
)
_SQUEEZED = "it computes something else on a graph with one edge. Tell squeeze which axis to drop"
_BY_SETTING = (
    "it asks for its {}, and computes something else {}. Compute the same wherever it runs, or "
    "ask only if self.training"
)
_ON_A_GPU = _BY_SETTING.format("device", "on a GPU")
_IN_ITS_DTYPE = _BY_SETTING.format("dtype", "in its own than in the float64 that is served")
_BY_AN_ANSWER = (
    "it asks a question such as is_contiguous(), and {}. The answer may differ on another graph "
    "or machine, so compute the same whatever it is: contiguous() and cpu() need no question first"
)
_BY_PRECISION = (
    "its own code does something else in {} than in the float64 that is served. Do the same at any "
    "precision, or export model.double(), with any tensors that it makes in float64 too"
)
_BY_LABELS = (
    "its embeddings depend on the example's {}, which it would not be given. To serve it with "
    "that, pass a tuple of its arguments as the example. To serve it without, pass omit={}"
)
_CANCELS = (
    "its message multiplies differences between the two ends' rows. That is served term by term, "
    "and the terms are too large to cancel exactly. Use just the square of a difference, bound the "
    "rows with tanh, take a mean in place of a sum, or pass a lower feature_limit="
)


def probe(subject: ModelCopy, program: Program, trial: Trial, run: TracedRun, limit: float) -> None:
    """Raises `InvalidInput` if one of them tells the model from the program of this run."""
    paths = _check_other_settings(subject, program, trial, run)
    _check_its_precision(subject, program, trial, run, paths)
    _check_labels(subject, trial, run)
    _check_a_lone_edge(subject, program, trial, run)
    _check_divisions(subject, program, run, limit)
    _check_terms_that_cancel(subject, program, run, limit)
    _check_order_of_loops(subject, program)


def _check_other_settings(
    subject: ModelCopy, program: Program, trial: Trial, run: TracedRun
) -> dict[Setting, Path]:
    """The model is given each other answer to what it asks, and must yield the same program."""
    settings, asked = [Setting()], [run.tracer.asked]
    paths = {Setting(): run.tracer.path}
    for setting, questions in zip(settings, asked, strict=True):  # which both grow
        if len(questions.flipped) > _MOST_QUESTIONS:
            reason = f"asks over {_MOST_QUESTIONS} such questions"
            raise run.tracer.refusal(Refused(_BY_AN_ANSWER.format(reason)))
        for other in sorted({*_other_answers(setting, questions)} - {*settings}):
            try:
                traced = subject.trace(trial, setting=other)
            except InvalidCall as error:
                if other.is_on_a_gpu and not torch.cuda.is_available():
                    continue  # It needs a real one to go on, as for `torch.cuda.FloatTensor`.
                if other.flipped and is_raised_by_the_model(error.__cause__):
                    continue  # It asserts the answer, so it has no result for the other.
                raise
            if not _are_alike(subject.program(traced), program):
                raise run.tracer.refusal(Refused(_difference_in(other)))
            settings.append(other)
            asked.append(traced.tracer.asked)
            paths[other] = traced.tracer.path
    return paths


def _other_answers(setting: Setting, questions: Setting) -> Iterator[Setting]:
    """Those that differ in one answer. It may lead to other questions, which begin unflipped."""
    if questions.is_on_a_gpu:
        yield setting._replace(is_on_a_gpu=True)
    if questions.has_own_dtype:
        yield setting._replace(has_own_dtype=True)
    for number in questions.flipped[max(setting.flipped, default=-1) + 1 :]:
        yield setting._replace(flipped=(*setting.flipped, number))


def _difference_in(setting: Setting) -> str:
    if setting.flipped:
        return _BY_AN_ANSWER.format("computes something else for the other answer")
    return _ON_A_GPU if setting.is_on_a_gpu else _IN_ITS_DTYPE


def _check_its_precision(
    subject: ModelCopy, program: Program, trial: Trial, run: TracedRun, paths: dict[Setting, Path]
) -> None:
    """In its real dtype, it must take a path that was translated, and yield the same program."""
    dtype = calling.dtype_of(subject.original, subject.example)
    rounding = max(_LAST_PLACES * torch.finfo(dtype).eps, _ROUNDING)
    reason, choices = _BY_PRECISION.format(dtype), subject.layout.choices
    for is_on_a_gpu in {each.is_on_a_gpu for each in paths}:
        traced = subject.trace(trial, setting=Setting(is_on_a_gpu), widens=False)
        path = traced.tracer.path
        partings = [subject.parting(path, x, trial, its, rounding) for its, x in paths.items()]
        if all(partings) and (move := partings[-1]):
            raise run.tracer.refusal(Refused(reason, line=Line(move.code, move.line)))
        wide, narrow = map(_with_constants_in_place, (program, subject.program(traced)))
        if not _are_alike(wide, narrow, max(rounding, TOLERANCE)):
            raise run.tracer.refusal(Refused(reason))
    subject.layout.choices = choices  # whose tables are not rounded


def _with_constants_in_place(program: Program) -> tuple[object, ...]:
    """Its other operations. A program lists equal constants once, and rounding makes more equal."""
    operations, new = list[object](), dict[int, Any]()
    for value, each in enumerate(program.operations):
        new[value] = each if isinstance(each, Constant) else len(operations)
        if not isinstance(each, Constant):
            operations.append(with_inputs(each, new))
    return tuple(operations)


def _are_alike(one: Any, other: Any, rounding: float = _ROUNDING) -> bool:
    """Whether two programs differ only in constants, and by no more than this share."""
    if isinstance(one, Struct) and type(one) is type(other):
        return _are_alike(structs.astuple(one), structs.astuple(other), rounding)
    if isinstance(one, tuple) and isinstance(other, tuple):
        return len(one) == len(other) and all(map(_are_alike, one, other, repeat(rounding)))
    if isinstance(one, np.ndarray | float) and np.shape(one) == np.shape(other):
        # Small numbers of a matrix are what is left of large terms. A huge cap excuses no other.
        least = rounding * min(np.abs(one).max(initial=0), PLAIN_MAGNITUDE)
        return bool((np.isclose(one, other, rounding, 0) | np.isclose(one, other, 0, least)).all())
    return type(one) is type(other) and not isinstance(one, np.ndarray) and bool(one == other)


def _check_labels(subject: ModelCopy, trial: Trial, run: TracedRun) -> None:
    """They are left out, which is right if they are for a loss, and not if they are an input."""
    if not (labels := subject.optional_labels()):
        return
    try:
        results = [leaves(subject.run_with_labels(trial, labels, shift)) for shift in (0, 1)]
    except InvalidInput:  # so they lead to what only training can do
        return
    shapes = {pick.tensor.shape for pick in run.outputs.values()}
    for one, other in zip(*results, strict=False):
        if isinstance(one, Tensor) and one.shape in shapes and not one.equal(other):
            raise run.tracer.refusal(Refused(_BY_LABELS.format(" and ".join(labels), labels)))


def _check_a_lone_edge(subject: ModelCopy, program: Program, trial: Trial, run: TracedRun) -> None:
    """A `squeeze` then drops the axis of the edges. It is tried for each type, and for all."""
    if not run.tracer.sizes.has_squeezed or run.has_decoder:
        return
    every = subject.directions.written
    for edge_types in {(*every,), *((each,) for each in every)}:
        lone = trials.with_one_edge(trial, subject.layout, edge_types)
        try:
            result = subject.invocation.chosen(subject.run_plainly(lone))
        except InvalidInput:  # so it has no answer to differ
            continue
        if not _is_served(subject, program, lone, run, result):
            raise run.tracer.refusal(Refused(_SQUEEZED))


def _is_served(
    subject: ModelCopy, program: Program, trial: Trial, run: TracedRun, result: object
) -> bool:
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


def _check_divisions(subject: ModelCopy, program: Program, run: TracedRun, limit: float) -> None:
    """The program takes 1 / 0 for 0. Where that is not refused, torch has the same rows or NaN."""
    builder, outputs = run.tracer.builder, [pick.rows.value for pick in run.outputs.values()]
    poles = poles_of(builder, outputs)
    if any(reaches(builder, each, outputs) for each in poles):
        raise run.tracer.refusal(Refused(_BY_ZERO))
    if poles:
        trial = subject.random_trial(SIZES[0], limit, "isolating")
        subject.check(program, trial, subject.trace(trial))


def _check_terms_that_cancel(
    subject: ModelCopy, program: Program, run: TracedRun, limit: float
) -> None:
    """The model never computes those terms, so the tolerance must not grow with them.

    Only the program is run, since the model cannot be given other rows of tables or any integers.
    """
    if not run.tracer.builder.cancelling:
        return
    is_summed, random = run.tracer.builder.sums_what_cancels, np.random.default_rng(0)
    margin = _MARGIN_OF_A_SUM if is_summed else _MARGIN
    graph = subject.graph_of(
        subject.random_trial(SIZES[0], limit, "crowded" if is_summed else "alike")
    )
    for sign in (1, -1):
        features = [sign * trials.alike(random, each.shape, limit) for each in graph.features]
        for rows, errors in _rounding_errors(program, graph._replace(features=features), random):
            if not _is_within(errors, margin * rows.without_products(limit).tolerances):
                raise run.tracer.refusal(Refused(_CANCELS))


def _rounding_errors(
    program: Program, graph: reference.ReferenceGraph, random: np.random.Generator
) -> Iterator[tuple[reference.ReferenceRows, Float64s]]:
    """The embeddings, and how far float64 moves them, as measured by rounding far more coarsely."""
    evaluate, noisy = reference.evaluator(program), dict[int, reference.ReferenceRows]()
    for number, operation in enumerate(program.operations):
        value = evaluate(graph, number, noisy)
        noise = random.uniform(-_NOISE, _NOISE, value.rows.shape)
        is_exact = isinstance(operation, InputFeatures | Constant)
        noisy[number] = value if is_exact else value._replace(rows=value.rows * (1 + noise))
    for output, rows in zip(program.outputs, reference.forward(program, graph), strict=True):
        if output is not None and rows is not None:
            yield rows, (noisy[output].rows - rows.rows) * _USUAL_ROUNDING / _NOISE


def _check_order_of_loops(subject: ModelCopy, program: Program) -> None:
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

"""From a model and an example to a `Program` that is shown, by trial, to compute the same.

The program comes from tracing one trial. The reference then computes it on that trial, on one of
another size, and on the example, and must agree with the model's own forward pass on each.
All of those run a copy of the model. `own_output` runs the model itself.
"""

from collections.abc import Collection
from typing import NamedTuple, TypedDict

import numpy as np
import torch
from msgspec import structs
from torch_geometric.data import Data

from graphtide.model.program import Program
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.keep import Keeps
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT
from graphtide.pyg import calling, latest_trial, reference, trials
from graphtide.pyg.borrowing import borrowed, exporting
from graphtide.pyg.directions import Override
from graphtide.pyg.layout import Choices, FeatureLayout, Identity, TextTypes
from graphtide.pyg.model_copy import SIZES, Expectation, ModelCopy
from graphtide.pyg.own_output import OwnOutput
from graphtide.pyg.probes import probe

_MOST_NUMBERS = 5_000_000  # in the example's messages, for it to be a trial too


class ExportOptions(TypedDict, total=False):
    """The keywords of `export`, which `serve` and `save_graph` take too."""

    direction: Override
    method: str | None
    output: int | str | None
    width: int | None
    feature_limit: float
    omit: Collection[str]
    keep: Keeps | None
    identity: Identity
    text_ids: TextTypes


class Translation(NamedTuple):
    program: Program
    layout: FeatureLayout
    decisions: list[str]  # for people
    expectations: list[Expectation]  # that the engine has yet to meet
    own: OwnOutput


@exporting()
def translate(
    model: torch.nn.Module,
    example: object,
    *,
    direction: Override = None,
    method: str | None = None,
    output: int | str | None = None,
    width: int | None = None,
    feature_limit: float = DEFAULT_FEATURE_LIMIT,
    omit: Collection[str] = (),
    keep: Keeps | None = None,
    identity: Identity = (),
    text_ids: TextTypes = False,
) -> Translation:
    """Raises `InvalidInput` for whatever cannot be served exactly. `export` has the options."""
    if not isinstance(model, torch.nn.Module):
        raise InvalidInput(f"export takes the model itself and a path, not {type(model).__name__}")
    if not 0 < feature_limit < np.inf:
        raise InvalidInput(f"the feature limit must be positive and finite, not {feature_limit}")
    if isinstance(model, torch.jit.ScriptModule):
        raise InvalidInput("cannot export TorchScript: give export the model from before torch.jit")
    omit = {omit} if isinstance(omit, str) else set(omit)
    if example is None:
        if calling.lazy_weights(model):
            raise InvalidInput(
                "cannot export the model: it has weights that were never initialised; train it, "
                "or give export an example="
            )
        direction, width = direction or "both", width or calling.first_width(model)
    kinds = calling.kinds_of(model, direction == "inverse")
    if direction == "inverse" and kinds is None:
        raise InvalidInput('the direction "inverse" is for a model with R-GCN; pass "both"')
    called = calling.Method(model, method)
    choices = Choices(direction, called.names, omit, kinds or 0, keep=keep, identity=identity)
    choices = choices._replace(text_ids=text_ids)
    layout = FeatureLayout(
        _invented(width or 0, bool(kinds)) if example is None else example, choices
    )
    output = calling.usual_output(model, method) if output is None else output
    invocation = calling.Invocation(layout.example, called.name, output, omit, example is None)
    while True:
        try:
            _size_lazy_modules(model, layout, invocation)
            with borrowed(model):
                return _translation(ModelCopy(model, layout, invocation), feature_limit)
        except InvalidInput as failure:
            if not (fewer := invocation.without_what_it_rejects(failure.__cause__)):
                raise
            invocation = fewer


def _size_lazy_modules(
    model: torch.nn.Module, layout: FeatureLayout, invocation: calling.Invocation
) -> None:
    if calling.lazy_weights(model):
        with borrowed(model):
            subject = ModelCopy(model, layout, invocation)
            needs_sizes = subject.uses_lazy_weights()
        if needs_sizes:
            subject.initialise()


def _translation(subject: ModelCopy, limit: float) -> Translation:
    first, second = (subject.random_trial(size, limit) for size in SIZES)
    run = subject.trace_in_any_order(first)
    if subject.finds_plain_tables(run, first) or subject.has_named_new_kinds():
        return _translation(subject, limit)
    subject.check_attributes_are_used(run)
    program = subject.program(run)
    if subject.layout.choices.tables and not subject.keeps_counts:
        subject.keeps_counts = True  # or the rows that were looked up would be only a trial's
        return _translation(subject, limit)
    expectations = [subject.check(program, first, run)]
    if reference.multiplies_rows(program):  # which magnifies rounding most near the limit
        alike = subject.random_trial(SIZES[0], limit, "alike")
        outputs = subject.outputs(program, alike)
        rows = [each._replace(rows=own).without_products(limit) for own, each in outputs]
        finite = [each for each in rows if np.isfinite(each.rows).all()]
        expectations.append(Expectation(subject.graph_of(alike), finite))
    subject.check(program, second, subject.trace(second))
    probe(subject, program, first, run, limit)
    if subject.fits(run, _MOST_NUMBERS):
        trial = trials.the_example(subject.layout)
        subject.check(program, trial, subject.trace(trial, is_random=False))
    if any(rule.latest for rule in program.keep):
        expectations.append(latest_trial.expectation(subject, program, limit))
    own = OwnOutput(subject.original, subject.invocation, subject.own_trial(run, limit), run.places)
    if subject.keeps_counts:
        subject.check_when_doubled(program, limit)
    if reference.multiplies_rows(program):  # so its exactness rests on the trials near the limit
        program = structs.replace(program, feature_limit=float(limit))
    return Translation(program, subject.layout, list(subject.decisions(run)), expectations, own)


def _invented(width: int, has_kinds: bool) -> Data:
    """Only its form matters."""
    kinds = {"edge_type": torch.zeros(2, dtype=torch.int64)} if has_kinds else {}
    return Data(torch.zeros(3, width), torch.tensor([[0, 1], [1, 0]]), **kinds)

"""From a model and an example to a `Program` that is shown, by trial, to compute the same.

The program comes from tracing one trial. The reference then computes it on that trial, on one of
another size, and on the example, and must agree with the model's own forward pass on each.
"""

from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import islice, permutations
from typing import Any, NamedTuple, TypedDict, cast

import numpy as np
import torch
from torch import Tensor
from torch_geometric.data import Data

from graphtide.model.checking import relations_of, shapes_of
from graphtide.model.program import Aggregate, Attend, Program, Value
from graphtide.protocol.arrays import Float64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT, KINDS, VertexType
from graphtide.pyg import calling, conventions, reference, trials
from graphtide.pyg.directions import Override
from graphtide.pyg.example import ATTRIBUTES, Owner, Slot
from graphtide.pyg.layout import Choices, Layout
from graphtide.pyg.tracing.builder import Arcs, Attributes, Input
from graphtide.pyg.tracing.narrowing import narrowed
from graphtide.pyg.tracing.results import embeddings
from graphtide.pyg.tracing.symbols import Ids, Index, Kinds, Refused, Rows, Symbol, Table, leaves
from graphtide.pyg.tracing.tracer import Pick, Tracer
from graphtide.pyg.trials import Trial

_SIZES = (101, 59)  # of the random trials, in vertices of each type
_MOST_ORDERS = 24
_MOST_NUMBERS = 5_000_000  # in the example's messages, for it to be a trial too


class Options(TypedDict, total=False):
    """The keywords of `export`, which `serve` and `save_graph` take too."""

    direction: Override
    method: str | None
    output: int | str | None
    width: int | None
    feature_limit: float
    omit: Collection[str]


class Translation(NamedTuple):
    program: Program
    layout: Layout
    decisions: list[str]  # for people
    graph: reference.Graph  # a trial, on which the model's own results are `expected`
    expected: list[reference.Rows | None]


class _Run(NamedTuple):
    tracer: Tracer
    outputs: dict[int, Pick]  # by type
    has_decoder: bool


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
) -> Translation:
    """Raises `InvalidInput` for whatever cannot be served exactly. `export` has the options."""
    if not isinstance(model, torch.nn.Module):
        raise InvalidInput(f"export takes the model itself and a path, not {type(model).__name__}")
    if not 0 < feature_limit < np.inf:
        raise InvalidInput(f"the feature limit must be positive and finite, not {feature_limit}")
    if isinstance(model, torch.jit.ScriptModule):
        raise InvalidInput("cannot export TorchScript: give export the model from before torch.jit")
    model = getattr(model, "_orig_mod", model)  # from within torch.compile's wrapper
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
    choices = Choices(direction, calling.Method(model, method).names, omit, kinds or 0)
    layout = Layout(_invented(width or 0, bool(kinds)) if example is None else example, choices)
    subject = _Subject(model, layout, method, output, example is None)
    if subject.uses_lazy_weights():
        subject.initialise(model)
        subject = _Subject(model, layout, method, output, example is None)
    return subject.translate(feature_limit)


class _Subject:
    """A copy of a model, and how it is called."""

    def __init__(
        self,
        model: torch.nn.Module,
        layout: Layout,
        method: str | None,
        output: int | str | None,
        is_invented: bool,  # the example
    ) -> None:
        self._layout, self._output, self._is_invented = layout, output, is_invented
        self.example, self.directions = layout.example, layout.directions
        self._omit = {*layout.choices.omit}
        self._model = calling.for_inference(model, self.example.data)
        self._method = calling.Method(self._model, method)
        self._tables = [] if is_invented else list(calling.tables_of(self._model))
        self._order: Sequence[int] = ()  # in which types of equal size are offered a table
        self._size_by_tables()

    def translate(self, limit: float) -> Translation:
        first, second = (self._random_trial(size, limit) for size in _SIZES)
        run = self._trace_in_any_order(first)
        self._check_attributes_are_used(run)
        program = self._program(run)
        self._choose_loops(program)
        graph, expected = self._check(program, first, run)
        self._check(program, second, self._trace(second))
        if self._is_example_a_trial(run):
            trial = trials.the_example(self._layout)
            self._check(program, trial, self._trace(trial))
        if self._keeps_counts():
            self._check_when_doubled(program, limit)
        return Translation(program, self._layout, list(self._decisions(run)), graph, expected)

    def uses_lazy_weights(self) -> bool:
        """A trained model may still have some, in parts that are never called."""
        before = calling.lazy_weights(self._model)
        if before:
            self._run_plainly(self._random_trial(_SIZES[-1], DEFAULT_FEATURE_LIMIT))
        return calling.lazy_weights(self._model) < before

    def initialise(self, model: torch.nn.Module) -> None:
        """Size the lazy modules of the caller's own model, so that it is what gets exported."""
        modes, like = {each: each.training for each in model.modules()}, next(model.parameters())
        trial = self._random_trial(_SIZES[-1], DEFAULT_FEATURE_LIMIT)
        tensors = {
            slot: x.to(like.device, like.dtype if x.is_floating_point() else None)
            for slot, x in trials.as_matrices(self.example, trial).items()
        }
        method = calling.Method(model.eval(), self._method.name)
        try:
            with torch.no_grad():
                self._call(method, tensors, trial.counts, {})()
        finally:
            for module, is_training in modes.items():
                module.training = is_training
                calling.forget_graph(module)

    def _size_by_tables(self) -> None:
        """A table may have rows for vertices that no edge of the example mentions."""
        sizes = [len(table) for _, table, is_embedding in self._tables if is_embedding]
        for type, count in self.example.counts.items():
            fitting = [size for size in (*sizes, sum(sizes)) if size >= count]
            if fitting and not self.example.has_size(type):
                self.example.counts[type] = min(fitting)

    def _tables_of_vertices(self) -> list[Tensor]:
        counts = self.example.counts.values()
        return [x for _, x, is_embedding in self._tables if is_embedding or len(x) in counts]

    def _keeps_counts(self) -> bool:
        """Whether the model, as it is, may fit only as many vertices as the example has."""
        lacks_features = any(self.example.features(type) is None for type in self.example.counts)
        return lacks_features or bool(self._tables_of_vertices())

    def _check_when_doubled(self, program: Program, limit: float) -> None:
        """No other trial has shown that the number of vertices does not matter.

        This one comes last, since it leaves the copy of the model with tables of twice the rows.
        """
        for table in {id(each): each for each in self._tables_of_vertices()}.values():
            table.data = table.data.repeat(2, 1)
        trial, choices = self._random_trial(_SIZES[0], limit, 2), self._layout.choices
        try:
            run = self._trace(trial)
        except InvalidInput:
            return  # It has the number written into it, so that is one of its constants.
        tables = {
            type: {name: run.tracer.tables.get((number, name)) for name in choices.tables[type]}
            for number, type in enumerate(trial.counts)
            if type in choices.tables
        }
        if all(each is not None for each in leaves(tables)):
            self._layout.choices = choices._replace(tables=cast(Any, tables))
            self._check(program, trial, run)
            self._layout.choices = choices

    def _random_trial(self, size: int, limit: float, times: int = 1) -> Trial:
        example, times = self.example, times if self._keeps_counts() else 0
        kinds, seen = 1, example.tensors.get(Slot(None, "edge_type"))
        if seen is not None:
            kinds = self._layout.choices.kinds or min(seen.numpy().max(initial=0) + 1, KINDS)
        return trials.random_trial(example, self.directions, size, times, kinds, limit)

    def _is_example_a_trial(self, run: _Run) -> bool:
        """Not if it is large, or if the caller's directions make another graph of it."""
        example, widest = self.example, max(run.tracer.builder.widths)
        arcs = sum(
            example.tensors[Slot(each, "edge_index")].shape[1] for each in example.edge_types
        )
        is_large = (arcs + sum(example.counts.values())) * widest > _MOST_NUMBERS
        is_empty = self._is_invented or not all(example.counts.values())
        return not (is_empty or is_large) and self.directions.are_as_listed()

    def _call(
        self, method: calling.Method, tensors: Any, counts: Any, offered: dict[str, Tensor]
    ) -> Callable[[], object]:
        arguments = self.example.arguments(tensors, counts)
        if self.example.is_call:
            return method.with_arguments(arguments)
        if not method.parameters:
            return method.with_global(self.example.data, arguments[0])
        for name, tensor in offered.items():
            arguments[0][name] = tensor
        return method.with_data(arguments[0], self._omit, self._is_invented)

    def _tracer(self, trial: Trial) -> Tracer:
        counts = {type or "": count for type, count in trial.counts.items()}
        return Tracer(self._model, counts, self._order)

    def _run_plainly(self, trial: Trial) -> object:
        """In float64, and with an adj_t where the example has one."""
        tensors = trials.as_matrices(self.example, trial)
        return self._tracer(trial).run(self._call(self._method, tensors, trial.counts, {}))

    def _trace_in_any_order(self, trial: Trial) -> _Run:
        """Where types are equally large, only the edges tell which of them a table is for."""
        sizes, failures = list(trial.counts.values()), []
        tied = [type for type, size in enumerate(sizes) if self._tables and sizes.count(size) > 1]
        for order in [(), *islice(permutations(tied), _MOST_ORDERS if tied else 0)]:
            self._order = order
            try:
                return self._trace(trial)
            except InvalidInput as failure:
                failures.append(failure)
        raise failures[0]

    def _chosen(self, result: Any) -> object:
        try:
            return result if self._output is None else result[self._output]
        except (LookupError, TypeError) as error:
            raise InvalidInput(f"the model's result has no output={self._output!r}") from error

    def _trace(self, trial: Trial) -> _Run:
        tracer, offered = self._tracer(trial), {}
        tensors = {slot: tensor.clone() for slot, tensor in trial.tensors.items()}
        for slot, tensor in tensors.items():
            tracer.mark(tensor, self._symbol(tracer, trial, slot, tensor))
        for edge_type in self.example.matrices:
            if (weights := tensors.get(Slot(edge_type, "edge_weight"))) is not None:
                tracer.weights_of_matrices[id(tensors[Slot(edge_type, "edge_index")])] = weights
        for name, table, _ in self._tables:
            tracer.mark(table, Table(name))
        for name in {*ATTRIBUTES, *self._method.optional_names()} - self._omit:
            if self._is_invented and Slot(None, name) not in tensors:
                offered[name] = torch.ones_like(tensors[Slot(None, "edge_index")][0]).double()
                tracer.mark(offered[name], Refused(calling.not_served(name)))
        result = self._chosen(tracer.run(self._call(self._method, tensors, trial.counts, offered)))
        picks, has_decoder = embeddings(tracer, result, list(trial.counts.items()))
        outputs: Any = {tracer.builder.domains[pick.rows.value]: pick for pick in picks}
        if self.example.matrices:
            outputs = self._with_matrices(trial, result, outputs)
        return _Run(tracer, outputs, has_decoder)

    def _with_matrices(self, trial: Trial, traced: object, outputs: dict[int, Pick]) -> Any:
        """An adj_t is traced as an edge_index, so the model's own results take another run."""
        result = self._chosen(self._run_plainly(trial))
        own = dict(zip(map(id, leaves(traced)), leaves(result), strict=True))
        if not all(id(pick.tensor) in own for pick in outputs.values()):
            raise InvalidInput(
                "cannot export the model: its encoder cannot be found with an adj_t. Name it, such "
                'as with method="encoder", or give the example an edge_index'
            )
        return {type: Pick(pick.rows, own[id(pick.tensor)]) for type, pick in outputs.items()}

    def _symbol(self, tracer: Tracer, trial: Trial, slot: Slot, tensor: Tensor) -> Symbol:
        (owner, name), example, shape = slot, self.example, tuple(tensor.shape)
        types = list(example.counts)
        if owner in example.edge_types:
            src, dst = (types.index(type) for type in example.ends_of(owner))
            arcs = Arcs(
                self.directions.relation(owner), (src, dst), False, owner in example.matrices
            )
            widths = example.attribute_widths(owner)
            if name == "edge_index":
                return Index(arcs, (0, 1))
            if name == "edge_type" and owner is None:
                return Kinds(
                    arcs, lambda n: arcs._replace(relation=self.directions.relation(None, n))
                )
            if name in widths:
                start = 0 if name == ATTRIBUTES[0] else widths.get(ATTRIBUTES[0], 0)
                matrix = np.eye(widths[name], sum(widths.values()), start)
                return Rows(tracer.builder.add(Attributes(matrix, name), arcs, widths[name]), shape)
        if owner in types and shape[:1] == (trial.counts[owner],) and "label" not in name:
            if not tensor.is_floating_point():
                return Ids(types.index(owner), name)
            if name == "x":
                return Rows(
                    tracer.builder.add(Input(name), types.index(owner), tensor.shape[1:].numel()),
                    shape,
                )
        return Refused(
            f"it uses the example's {name}, which is not served. Make that part of x, edge_weight "
            "or edge_attr"
        )

    def _check_attributes_are_used(self, run: _Run) -> None:
        builder, directions = run.tracer.builder, self.directions
        used = {
            (domain.relation.kinds, builder.operations[value].name)
            for value in builder.used_attributes
            if isinstance(domain := builder.domains[value], Arcs)
        }
        for edge_type in directions.written:
            for name in self.example.attribute_widths(edge_type):
                if (directions.relation(edge_type).kinds, name) not in used:
                    owner = f" for {edge_type}" if edge_type else ""
                    raise InvalidInput(
                        f"cannot export {run.tracer.place}: the example has {name}{owner}, and no "
                        "message uses it. If the model is meant to ignore it, delete it from the "
                        f"example, or pass omit=[{name!r}]. If it takes it by another name, pass a "
                        "tuple of its arguments as the example"
                    )

    def _choose_tables(self, run: _Run, served: list[Value]) -> None:
        """Those that the embeddings are computed from become features."""
        builder, types = run.tracer.builder, list(self.example.counts)
        needed = {
            (builder.domains[value], operation.name)
            for value in builder.needed_by(*served)
            if isinstance(operation := builder.operations[value], Input)
        }
        tables: dict[Owner, dict[str, Float64s]] = {}
        for (type, name), table in run.tracer.tables.items():
            if (type, name) in needed:
                tables.setdefault(types[type], {})[name] = table
        without_x = {type for type in tables if (types.index(type), "x") not in needed}
        self._layout.choices = self._layout.choices._replace(tables=tables, without_x=without_x)

    def _choose_loops(self, program: Program) -> None:
        """Find the types of edge whose self loops only give GCN a weight."""
        uses = {(each.kinds, each.self_loops) for each in relations_of(program)}
        types = [
            each
            for each in self.directions.written
            if {use for kinds, use in uses if kinds == self.directions.relation(each).kinds}
            == {"never", "only"}
        ]
        self._layout.choices = self._layout.choices._replace(has_one_loop=types)

    def _program(self, run: _Run) -> Program:
        builder, example, types = run.tracer.builder, self.example, list(self.example.counts)
        served = narrowed(builder, [pick.rows.value for pick in run.outputs.values()])
        outputs = [*map(dict(zip(run.outputs, served, strict=True)).get, range(len(types)))]
        self._choose_tables(run, served)
        widths = [self._layout.widths(type) for type in types]
        operations, numbers = builder.emit(served, widths)
        if not any(isinstance(each, Aggregate | Attend) for each in operations):
            raise InvalidInput(
                f"cannot export {run.tracer.place}: it has no graph convolution, so its results "
                "do not depend on the graph. Name what has one with method="
            )
        vertex_types = tuple(
            VertexType(type, sum(parts.values()), 0 if output is None else builder.widths[output])
            for type, parts, output in zip(types, widths, outputs, strict=True)
        )
        program = Program(
            tuple(operations),
            tuple(None if value is None else numbers[value] for value in outputs),
            0 if example.is_typed else vertex_types[0].width,
            0 if example.is_typed else sum(example.attribute_widths(None).values()),
            vertex_types if example.is_typed else (),
            self.directions.edge_types(),
            self._model.__class__.__name__,
            conventions.of_model(self._layout),
        )
        shapes_of(program)
        return program

    def _check(
        self, program: Program, trial: Trial, run: _Run
    ) -> tuple[reference.Graph, list[reference.Rows | None]]:
        graph = self._layout.graph_of(trial.tensors, trial.used, trial.written)
        expected: list[reference.Rows | None] = []
        for used, rows in zip(trial.used.values(), reference.forward(program, graph), strict=True):
            if rows is not None:
                pick = run.outputs[rows.type]
                own = pick.tensor.movedim(pick.rows.axis, 0)[used].reshape(len(used), -1).numpy()
                if not np.isfinite(own).all():
                    raise InvalidInput(
                        f"cannot export {run.tracer.place}: on a trial graph, it gives numbers "
                        "that are not finite. Make it cope with vertices that have no edges, or "
                        "zeros for features, and give GCN no negative weights"
                    )
                computed, rows = rows.rows, rows._replace(rows=own)
                require_equal(computed, rows, run.tracer.place)
            expected.append(rows)
        return graph, expected

    def _decisions(self, run: _Run) -> Iterator[str]:
        if run.has_decoder:
            yield "served: the embeddings from which the model picks the vertices to score"
        elif self._method.name != "__call__":
            yield f"served: the result of {self._method.name}"
        yield from self.directions.describe()
        for edge_type in self.directions.written:
            if widths := self.example.attribute_widths(edge_type):
                yield f"attributes{f' of {edge_type}' if edge_type else ''}: {_listed(widths)}"
        for type in self._layout.choices.tables:
            widths = self._layout.widths(type)
            yield f"features{f' of {type!r}' if type else ''}: {_listed(widths)}"


def require_equal(computed: Any, expected: reference.Rows, place: str) -> None:
    """Raises `InvalidInput` unless the rows are within the promised tolerance."""
    errors = np.abs(computed - expected.rows) if computed.shape == expected.rows.shape else np.inf
    if not (errors <= expected.tolerances[:, None]).all():
        raise InvalidInput(
            f"cannot export {place}: on a trial graph, embeddings would differ from its own "
            f"forward pass by up to {np.max(errors):.2g}. Keep it from depending on chance, on the "
            "size of the graph or on the order of edges, and from magnifying rounding errors"
        )


def _invented(width: int, has_kinds: bool) -> Data:
    """Only its form matters."""
    kinds = {"edge_type": torch.zeros(2, dtype=torch.int64)} if has_kinds else {}
    return Data(torch.zeros(3, width), torch.tensor([[0, 1], [1, 0]]), **kinds)


def _listed(widths: dict[str, int]) -> str:
    return ", then ".join(f"{width} of {name}" for name, width in widths.items())

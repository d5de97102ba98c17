"""The copy of a model that is exported: tracing it on a trial, and comparing a program with it."""

import re
from collections.abc import Callable, Iterator, Sequence
from datetime import timedelta
from functools import partial
from itertools import islice, permutations
from typing import Any, NamedTuple, cast

import numpy as np
import torch
from torch import Tensor
from torch_geometric.nn import FastRGCNConv

from graphtide.model.checking import shapes_of
from graphtide.model.program import Aggregate, Attend, Program, Relation, Value
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT, KINDS, KeepRule, VertexType
from graphtide.pyg import calling, categories, conventions, reference, trials
from graphtide.pyg.borrowing import forget_graph, one_at_a_time
from graphtide.pyg.edge_times import COMPUTES_WITH_TIMES, EDGE_TIME
from graphtide.pyg.example import ATTRIBUTES, Owner, TensorSlot
from graphtide.pyg.layout import FeatureLayout, digest_of
from graphtide.pyg.own_output import OutputPlace
from graphtide.pyg.tracing.builder import DST, SRC, Attributes, Input, TracedArcs
from graphtide.pyg.tracing.counts import Count
from graphtide.pyg.tracing.gate import Line
from graphtide.pyg.tracing.graph_functions import OTHER_TYPE
from graphtide.pyg.tracing.integers import CHANGED
from graphtide.pyg.tracing.narrowing import narrowed
from graphtide.pyg.tracing.paths import Move, Path
from graphtide.pyg.tracing.picks import Pick
from graphtide.pyg.tracing.results import embeddings
from graphtide.pyg.tracing.state import State
from graphtide.pyg.tracing.symbols import (
    Ids,
    Kinds,
    Refused,
    Symbol,
    TracedIndex,
    TracedRows,
    TracedTable,
    leaves,
)
from graphtide.pyg.tracing.tracer import Setting, Tracer
from graphtide.pyg.trials import Trial

SIZES = (101, 59)  # of the random trials, in vertices of each type
_MOST_ORDERS = 24
_AS_IT_IS = Setting()
_MOST_OWN_NUMBERS = 1 << 25  # in the messages of what the model itself is run on
_BY_A_MATRIX = (
    "its own code does something else with an adj_t than with an edge_index, and only the latter "
    "can be translated. Only pass the adj_t on to PyG, with no message_and_aggregate of your own, "
    "or give the example an edge_index"
)


class TracedRun(NamedTuple):
    tracer: Tracer
    outputs: dict[int, Pick]  # by type
    places: dict[int, OutputPlace]  # of those, in the result

    @property
    def has_decoder(self) -> bool:
        """Whether some embeddings are not in the result, but only what is picked from them."""
        return any(place.leaf is None for place in self.places.values())


class Expectation(NamedTuple):
    """A trial's graph, and the model's results on it."""

    graph: reference.ReferenceGraph
    rows: list[reference.ReferenceRows]
    keep: tuple[KeepRule, ...] = ()  # the trial's own
    times: Int64s | None = None  # of the graph's edges


class ModelCopy:
    """A copy of a model, and how it is called."""

    def __init__(
        self, model: torch.nn.Module, layout: FeatureLayout, invocation: calling.Invocation
    ) -> None:
        self.original, self.layout, self.invocation = model, layout, invocation
        self.example, self.directions = layout.example, layout.directions
        self._model = calling.for_inference(model, self.example.data)
        self._tables = [] if invocation.is_invented else list(calling.tables_of(self._model))
        self._plain_tables: set[str] = set()  # that have proved to be of no vertices
        self._order: Sequence[int] = ()  # in which types of equal size are offered a table
        self._state = State()
        self._named_kinds: set[int] = set()  # by the model. The example may have no such edge yet
        self._tried_kinds: set[int] = set()  # that the last trial was made for
        self._relation: Callable[..., Relation] = self.directions.relation
        self._size_by_tables()
        # Whether the model, as it is, may fit only as many vertices as the example has.
        lacks_features = any(self.example.features(type) is None for type in self.example.counts)
        self.keeps_counts = lacks_features or bool(self._tables_of_vertices())

    def uses_lazy_weights(self) -> bool:
        """A trained model may still have some, in parts that are never called."""
        before = calling.lazy_weights(self._model)
        if before:
            self.run_plainly(self.random_trial(SIZES[-1], DEFAULT_FEATURE_LIMIT), may_draw=True)
        return calling.lazy_weights(self._model) < before

    def initialise(self) -> None:
        """Size the lazy modules of the caller's own model, so that it is what gets exported."""
        model, trial = self.original, self.random_trial(SIZES[-1], DEFAULT_FEATURE_LIMIT)
        modes = {each: each.training for each in model.modules()}
        tensors = calling.moved(trials.as_matrices(self.example, trial), model, self.example)
        try:
            with one_at_a_time, torch.no_grad(), calling.uncompiled():
                self.invocation.of(model.eval(), tensors, trial.counts)()
        finally:
            for module, is_training in modes.items():
                module.training = is_training
                forget_graph(module)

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

    def finds_plain_tables(self, run: TracedRun, trial: Trial) -> bool:
        """Whether more prove to be as long as the graph only by chance. Those will not grow."""
        taken = {part for _, name in run.tracer.tables for part in re.split(" and | again", name)}
        fitting = {name for name, table, _ in self._tables if len(table) in trial.counts.values()}
        found = fitting - taken - self._plain_tables
        self._plain_tables |= found
        return bool(found)

    def has_named_new_kinds(self) -> bool:
        """Since the last trial was made, which so had no edges of them."""
        return not self._named_kinds <= self._tried_kinds

    def check_when_doubled(self, program: Program, limit: float) -> None:
        """No other trial has shown that the number of vertices does not matter.

        This one comes last, since it leaves the copy of the model with tables of twice the rows.
        """
        for table in {id(each): each for each in self._tables_of_vertices()}.values():
            table.data = table.data.repeat(2, 1)
        trial, choices = self.random_trial(SIZES[0], limit, times=2), self.layout.choices
        try:
            run = self.trace(trial)
        except InvalidInput:
            return  # It has the number written into it, so that is one of its constants.
        tables = {
            type: {name: run.tracer.tables.get((number, name)) for name in choices.tables[type]}
            for number, type in enumerate(trial.counts)
            if type in choices.tables
        }
        if all(each is not None for each in leaves(tables)):
            self.layout.choices = choices._replace(tables=cast(Any, tables))
            self.check(program, trial, run)
            self.layout.choices = choices

    def random_trial(
        self, size: int, limit: float, style: trials.Style = "mixed", times: int = 1
    ) -> Trial:
        example, times = self.example, times if self.keeps_counts else 0
        kinds, seen = 1, example.tensors.get(TensorSlot(None, "edge_type"))
        if seen is not None:
            kinds = self.layout.choices.kinds or min(seen.numpy().max(initial=0) + 1, KINDS)
        named = () if self.layout.choices.kinds else self._named_kinds  # R-GCN takes no others
        self._tried_kinds = {*range(kinds), *self._named_kinds}
        every = np.array(sorted({*range(kinds), *named}))
        return trials.random_trial(example, self.directions, size, times, every, limit, style)

    def fits(self, run: TracedRun, numbers: int) -> bool:
        """Whether the example can be a trial, within so many numbers.

        It cannot if the caller's directions make another graph of it.
        """
        example = self.example
        indices = (example.tensors[TensorSlot(each, "edge_index")] for each in example.edge_types)
        rows = sum(index.shape[1] for index in indices) + sum(example.counts.values())
        is_small = rows * self._widest(run) <= numbers
        return self._has_a_graph() and is_small and self.directions.are_as_listed()

    def _has_a_graph(self) -> bool:
        return not self.invocation.is_invented and all(self.example.counts.values())

    def _widest(self, run: TracedRun) -> int:
        """The most numbers that the model holds for one vertex or edge, in one tensor."""
        fast = (each for each in self._model.modules() if isinstance(each, FastRGCNConv))
        return max([*run.tracer.builder.widths, *(x.in_channels_l * x.out_channels for x in fast)])

    def own_trial(self, run: TracedRun, limit: float) -> Trial:
        """The example, or as much of it as memory allows."""
        if self.fits(run, _MOST_OWN_NUMBERS):
            return trials.the_example(self.layout)
        if not self._has_a_graph():
            trial = self.random_trial(SIZES[0], min(limit, reference.PLAIN_MAGNITUDE))
            return trial._replace(used={type: np.arange(n) for type, n in trial.counts.items()})
        rows = _MOST_OWN_NUMBERS // self._widest(run) // 2
        return trials.part_of_the_example(self.layout, rows, self.keeps_counts)

    def _tracer(self, trial: Trial, setting: Setting, model: torch.nn.Module) -> Tracer:
        counts = {type or "": count for type, count in trial.counts.items()}
        dtype = calling.dtype_of(self.original, self.example)
        tracer = Tracer(model, counts, self._order, dtype, self._state, setting)
        tracer.widens = model is self._model
        tracer.knows_directions = self._relation == self.directions.relation
        return tracer

    def _run(self, tracer: Tracer, call: Callable[[], object], may_draw: bool = False) -> object:
        with calling.uncompiled():
            return tracer.run(call, self.invocation.advice, may_draw)

    def run_plainly(self, trial: Trial, may_draw: bool = False) -> object:
        """In float64, and with an adj_t where the example has one."""
        call = self.invocation.of(
            self._model, trials.as_matrices(self.example, trial), trial.counts
        )
        return self._run(self._tracer(trial, _AS_IT_IS, self._model), call, may_draw)

    def _run_beside(self, trial: Trial, traced: Tracer, setting: Setting) -> object:
        """With an adj_t, and along the path that the `traced` call with an edge_index has taken."""
        tensors = trials.as_matrices(self.example, trial)
        tracer = self._tracer(trial, setting, self._model)
        tracer.guard(x for (_, name), x in tensors.items() if name in ("x", "edge_index"))
        result = self._run(tracer, self.invocation.of(self._model, tensors, trial.counts))
        if move := self.parting(tracer.path, traced.path, trial, setting):
            raise tracer.refusal(Refused(_BY_A_MATRIX, line=Line(move.code, move.line)))
        return result

    def parting(
        self, path: Path, traced: Path, trial: Trial, setting: Setting, rounding: float = 0
    ) -> Move | None:
        """Where a call has left the path of the one that was traced on this trial."""
        if not path.parting_from(traced, rounding):
            return None
        # Only the first call runs a function that has an `lru_cache`.
        return path.parting_from(self._call(trial, setting)[0].path, rounding)

    def optional_labels(self) -> list[str]:
        return calling.Method(self._model, self.invocation.method).optional_labels(self.example)

    def run_with_labels(self, trial: Trial, labels: list[str], shift: int) -> object:
        """It is given these too, each moved on by so many vertices."""
        tensors = trials.as_matrices(self.example, trial)
        tensors |= {slot: x.roll(shift, 0) for slot, x in tensors.items() if slot.name in labels}
        call = self.invocation._replace(labels=labels).of(self._model, tensors, trial.counts)
        return self._run(self._tracer(trial, _AS_IT_IS, self._model), call)

    def trace_in_any_order(self, trial: Trial) -> TracedRun:
        """Where types are equally large, only the edges tell which of them a table is for."""
        sizes, failures = list(trial.counts.values()), []
        tied = [type for type, size in enumerate(sizes) if self._tables and sizes.count(size) > 1]
        for order in [(), *islice(permutations(tied), _MOST_ORDERS if tied else 0)]:
            self._order = order
            try:
                return self.trace(trial)
            except InvalidInput as failure:
                failures.append(failure)
        raise min(failures, key=lambda each: OTHER_TYPE in str(each))  # which blames the order

    def _call(self, trial: Trial, setting: Setting, widens: bool = True) -> tuple[Tracer, object]:
        """The tracer that has watched the model, and the result that is to be served."""
        model, tensors = self._model, {slot: x.clone() for slot, x in trial.tensors.items()}
        if not widens:  # so it rounds as the user's call does
            model = calling.for_inference(self.original, self.example.data, widens=False)
            tensors = calling.moved(tensors, model, self.example)
        tracer = self._tracer(trial, setting, model)
        for slot, tensor in tensors.items():
            tracer.mark(tensor, self._symbol(tracer, trial, slot, tensor))
        for edge_type in self.example.matrices:
            index = tensors[TensorSlot(edge_type, "edge_index")]
            ones = torch.ones(index.shape[1], dtype=calling.dtype_of(model, self.example))
            tracer.weights_of_matrices[id(index)] = tensors.get(
                TensorSlot(edge_type, "edge_weight"), ones
            )
        for name, table, _ in calling.tables_of(model):
            if self._tables and name not in self._plain_tables:
                tracer.mark(table, TracedTable(name))
        invocation, offered = self.invocation, self._offered(tensors)
        for name, tensor in offered.items():
            tracer.mark(tensor, Refused(calling.not_served(name)))
        counts = {
            type: Count(count, tracer.sizes.counts, True, owner=number)
            for number, (type, count) in enumerate(trial.counts.items())
        }
        call = invocation.of(model, tensors, counts, offered)
        return tracer, invocation.chosen(self._run(tracer, call))

    def _offered(self, tensors: dict[TensorSlot, Tensor]) -> dict[str, Tensor]:
        """Weights by each name that the model might take them by, if it came without an example."""
        if not self.invocation.is_invented:
            return {}
        optional = calling.Method(self._model, self.invocation.method).optional_names()
        names = {*ATTRIBUTES, *optional} - {*self.invocation.omit} - {x.name for x in tensors}
        x, edge_index = tensors[TensorSlot(None, "x")], tensors[TensorSlot(None, "edge_index")]
        return {name: x.new_ones(edge_index.shape[1]) for name in names}

    def trace(
        self,
        trial: Trial,
        is_random: bool = True,
        setting: Setting = _AS_IT_IS,
        widens: bool = True,
    ) -> TracedRun:
        tracer, result = self._call(trial, setting, widens)
        is_resized = trial.counts != self.example.counts
        picks = embeddings(tracer, result, list(trial.counts.items()), is_random, is_resized)
        outputs: Any = {tracer.builder.domains[pick.rows.value]: pick for pick in picks}
        numbers = {id(leaf): number for number, leaf in enumerate(leaves(result))}
        places = {
            t: OutputPlace(numbers.get(id(x.tensor)), x.rows.axis) for t, x in outputs.items()
        }
        if self.example.matrices and widens:
            own = self._run_beside(trial, tracer, setting) if is_random else self.run_plainly(trial)
            outputs = self._with_matrices(result, self.invocation.chosen(own), outputs)
        return TracedRun(tracer, outputs, places)

    def receiving_ends(self, trial: Trial) -> dict[Owner, set[int]]:
        """The rows of each edge_index at which the model aggregates.

        A program does not tell, where edges go both ways. So each list is traced as a directed one.
        """
        edge_types = self.example.edge_types

        def directed(edge_type: Owner, number: int | None = None) -> Relation:
            kind = edge_types.index(edge_type) if edge_type else number
            return Relation(None if kind is None else (kind,), "forward")

        self._relation = directed
        try:
            run = self.trace(trial)
        finally:
            self._relation = self.directions.relation
        builder, ends = run.tracer.builder, {each: set[int]() for each in edge_types}
        for value in builder.needed_by(*(pick.rows.value for pick in run.outputs.values())):
            if isinstance(operation := builder.operations[value], Aggregate | Attend):
                for source in operation.sources if isinstance(operation, Attend) else [operation]:
                    kinds, direction = source.relation.kinds, source.relation.direction
                    edge_type = edge_types[kinds[0]] if kinds and self.example.is_typed else None
                    ends[edge_type].add(DST if direction == "forward" else SRC)
        return ends

    def _with_matrices(self, traced: object, result: object, outputs: dict[int, Pick]) -> Any:
        """An adj_t is traced as an edge_index, so the model's own results take another run."""
        own = dict(zip(map(id, leaves(traced)), leaves(result), strict=True))
        if not all(id(pick.tensor) in own for pick in outputs.values()):
            raise InvalidInput(
                "cannot export the model: its encoder cannot be found with an adj_t. Name it, such "
                'as with method="encoder", or give the example an edge_index'
            )
        return {type: Pick(pick.rows, own[id(pick.tensor)]) for type, pick in outputs.items()}

    def _symbol(self, tracer: Tracer, trial: Trial, slot: TensorSlot, tensor: Tensor) -> Symbol:
        (owner, name), example, shape = slot, self.example, tuple(tensor.shape)
        types = list(example.counts)
        if owner in example.edge_types:
            src, dst = (types.index(type) for type in example.ends_of(owner))
            arcs = TracedArcs(self._relation(owner), (src, dst), False, owner in example.matrices)
            widths = example.attribute_widths(owner)
            if name == "edge_index":
                tracer.sizes.note_edges(tensor)
                return TracedIndex(arcs, (0, 1))
            if name == "edge_type" and owner is None:
                return Kinds(arcs, partial(self._of_kind, arcs))
            if name == EDGE_TIME:
                return Refused(COMPUTES_WITH_TIMES)
            if name in widths:
                start = 0 if name == ATTRIBUTES[0] else widths.get(ATTRIBUTES[0], 0)
                if not start and example.has_negative_weights(owner, name):
                    tracer.builder.signed.add(arcs.relation.kinds)
                matrix = np.eye(widths[name], sum(widths.values()), start)
                return TracedRows(
                    tracer.builder.add(Attributes(matrix, name), arcs, widths[name]), shape
                )
        if owner in types and shape[:1] == (trial.counts[owner],) and "label" not in name:
            type = types.index(owner)
            if name == "x":
                rows = TracedRows(
                    tracer.builder.add(Input(name), type, tensor.shape[1:].numel()), shape
                )
                columns = tuple(range(tensor.shape[1:].numel()))
                return rows if tensor.is_floating_point() else Ids(type, name, rows, columns)
            if not tensor.is_floating_point():
                return Ids(type, name)
        return Refused(
            f"it uses the example's {name}, which is not served. Make that part of x, edge_weight "
            "or edge_attr"
        )

    def _of_kind(self, arcs: TracedArcs, number: int) -> TracedArcs:
        relation = self._relation(None, number)
        self._named_kinds.update(kind for kind in relation.kinds or () if 0 <= kind < KINDS)
        return arcs._replace(relation=relation)

    def check_attributes_are_used(self, run: TracedRun) -> None:
        builder, directions = run.tracer.builder, self.directions
        used = {
            (domain.relation.kinds, builder.operations[value].name)
            for value in builder.used_attributes
            if isinstance(domain := builder.domains[value], TracedArcs)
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

    def _choose_tables(self, run: TracedRun, served: list[Value]) -> None:
        """Those that the embeddings are computed from become features."""
        builder, types = run.tracer.builder, list(self.example.counts)
        needed = {
            (builder.domains[value], operation.name)
            for value in builder.needed_by(*served)
            if isinstance(operation := builder.operations[value], Input)
        }
        tables: dict[Owner, dict[str, Float64s]] = {}
        made = {key: each for key, each in run.tracer.made_of_x.items() if key in needed}
        for type, name in sorted(run.tracer.tables, key=lambda key: key not in made):
            if (type, name) in needed:
                tables.setdefault(types[type], {})[name] = run.tracer.tables[type, name]
        with_x = {type for number, type in enumerate(types) if (number, "x") in needed}
        for type in (each for each, count in self.example.counts.items() if not count):
            if type in tables or (type in with_x and self.example.features(type) is None):
                raise InvalidInput(
                    f"the example has no vertices{f' of {type!r}' if type else ''}, and the model "
                    "makes their features of integers or of a table. Give it at least one"
                )
        for (type, _), ids in made.items():
            width = sum(run.tracer.tables[key].shape[1] for key in made if key[0] == type)
            passes_for_x = (
                width == self.example.tensors[TensorSlot(types[type], "x")].shape[1:].numel()
            )
            if not ids.is_widened if types[type] in with_x else passes_for_x:
                raise run.tracer.refusal(Refused(CHANGED))
        slots = [TensorSlot(types[type], name) for type, name in sorted(run.tracer.used_ids)]
        self.layout.choices = self.layout.choices._replace(
            tables=tables,
            with_x=with_x,
            made_of_x={(types[type], name): ids.steps for (type, name), ids in made.items()},
            lookups={(types[type], name): x for (type, name), x in run.tracer.lookups.items()},
            sources={x: digest_of(self.example.tensors[x]) for x in slots if x.owner in tables},
        )

    def program(self, run: TracedRun) -> Program:
        builder, example, types = run.tracer.builder, self.example, list(self.example.counts)
        served = narrowed(builder, [pick.rows.value for pick in run.outputs.values()])
        outputs = [*map(dict(zip(run.outputs, served, strict=True)).get, range(len(types)))]
        self._choose_tables(run, served)
        widths = [self.layout.widths(type) for type in types]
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
            conventions.of_model(self.layout, run.tracer.choices, not self.invocation.is_invented),
            self.layout.rules,
            categories=tuple(categories.of_model(self.layout, run.tracer.choices)),
            category_tables=tuple(categories.tables_of(self.layout, run.tracer.choices)),
        )
        shapes_of(program)
        return program

    def check(self, program: Program, trial: Trial, run: TracedRun) -> Expectation:
        expected = []
        for own, rows in self.outputs(program, trial, run):
            if not np.isfinite(own).all():
                raise InvalidInput(
                    f"cannot export {run.tracer.place}: on a trial graph, it gives numbers "
                    "that are not finite. Make it cope with vertices that have no edges, or "
                    "zeros for features, and give GCN no negative weights"
                )
            expected.append(rows._replace(rows=own))
            require_equal(rows.rows, expected[-1], run.tracer.place)
        return Expectation(self.graph_of(trial), expected)

    def graph_of(self, trial: Trial) -> reference.ReferenceGraph:
        return self.layout.graph_of(trial.tensors, trial.used, trial.written)

    def outputs(
        self, program: Program, trial: Trial, run: TracedRun | None = None
    ) -> Iterator[tuple[Float64s, reference.ReferenceRows]]:
        """For each type that has embeddings, the model's and the program's."""
        run = run or self.trace(trial)
        graph = self.graph_of(trial)
        for used, rows in zip(trial.used.values(), reference.forward(program, graph), strict=True):
            if rows is not None:
                pick = run.outputs[rows.type]
                own = pick.tensor.movedim(pick.rows.axis, 0)[used].reshape(len(used), -1)
                yield own.numpy(), rows

    def decisions(self, run: TracedRun) -> Iterator[str]:
        if run.has_decoder:
            yield "served: the embeddings from which the model picks the vertices to score"
        elif self.invocation.method != "__call__":
            yield f"served: the result of {self.invocation.method}"
        yield from self.directions.describe()
        for edge_type in self.directions.written:
            if widths := self.example.attribute_widths(edge_type):
                yield f"attributes{f' of {edge_type}' if edge_type else ''}: {_listed(widths)}"
        for edge_type, rule in zip(self.directions.written, self.layout.rules, strict=False):
            yield f"keep{f' of {edge_type}' if edge_type else ''}: {_kept(rule)}"
        for type in self.example.counts:
            widths = self.layout.widths(type)
            if widths and (
                type in self.layout.choices.tables or self.example.features(type) is None
            ):
                yield f"features{f' of {type!r}' if type else ''}: {_listed(widths)}"
        yield from categories.describe(self.layout, run.tracer.choices)


def require_equal(computed: Any, expected: reference.ReferenceRows, place: str) -> None:
    """Raises `InvalidInput` unless the rows are within the promised tolerance."""
    errors = np.abs(computed - expected.rows) if computed.shape == expected.rows.shape else np.inf
    if not (errors <= expected.tolerances[:, None]).all():
        raise InvalidInput(
            f"cannot export {place}: on a trial graph, embeddings would differ from its own "
            f"forward pass by up to {np.max(errors):.2g}. Keep it from depending on chance, on the "
            "size of the graph or on the order of edges, and from magnifying rounding errors"
        )


def _kept(rule: KeepRule) -> str:
    age = str(timedelta(milliseconds=rule.within_ms)).removesuffix(", 0:00:00")
    edges = f"the edges younger than {age}" if rule.within_ms else "all edges"
    return f"the latest {rule.latest:,} arcs into each vertex, of {edges}" if rule.latest else edges


def _listed(widths: dict[str, int]) -> str:
    return ", then ".join(f"{width} of {name}" for name, width in widths.items())

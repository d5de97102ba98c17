"""From what a model computes for each arc to aggregations that can be served.

A message is multiplied out into a sum of *terms*. Each is a product, column by column, of something
that the sender knows, something that the receiver knows, and something of the edge's. Whatever
depends on one end alone, however complicated, is computed once on that vertex. The receiver's
factor comes out of the aggregation, and the sender's is the row that is sent.
"""

from typing import Any, NamedTuple

import numpy as np
from msgspec import structs

from graphtide.model.checking import inputs_of
from graphtide.model.program import (
    Apply,
    Attend,
    AttentionSource,
    Combine,
    Concatenate,
    Constant,
    Linear,
    Select,
    Value,
)
from graphtide.protocol.arrays import Float64s, Int64s
from graphtide.pyg.tracing.builder import (
    DST,
    Attributes,
    Carry,
    Gather,
    ProgramBuilder,
    Softmax,
    TracedArcs,
    Unsupported,
    with_inputs,
)

_UNSERVABLE = (
    "its message mixes the sender's row, the receiver's and the edge's attributes in a way that "
    "cannot be kept up to date. A message may be any function of the sender's row, which may be "
    "multiplied by the edge's weight, be added to a linear map of its attributes under a ReLU, or "
    "be weighted by attention. Use such a convolution, and apply any other function to "
    "attributes before you write them"
)
_UNSERVABLE_LOGITS = (
    "its attention is not of a kind that can be served; use logits like those of GATConv, "
    "GATv2Conv or TransformerConv"
)


class _Columns(NamedTuple):
    """Some columns of a value of arcs that cannot be multiplied out."""

    value: Value
    columns: Int64s


class _Term(NamedTuple):
    """A product of those factors that it has. All are equally wide."""

    scale: Float64s
    sent: Value | None = None
    own: Value | None = None
    edge: Float64s | None = None  # a matrix, by which the attributes are multiplied
    loop: Value | None = None  # in place of `edge`, on the loops that the model has added
    rectified: _Columns | None = None
    attention: _Columns | None = None

    @property
    def factors(self) -> set[str]:
        return {name for name in self._fields[1:] if getattr(self, name) is not None}


class _Affine(NamedTuple):
    """The sum of a row of the sender's, one of the receiver's, and a map of the attributes."""

    sent: Value  # and any constant
    own: Value | None
    edge: Float64s | None


def aggregate(builder: ProgramBuilder, message: Value, end: int, aggregator: str) -> Value:
    """The aggregate of the messages along the arcs that have each vertex at this end."""
    domain = builder.domains[message]
    assert isinstance(domain, TracedArcs)
    parts = _parts(builder, message)
    builder.used_attributes |= {v for v in parts if isinstance(builder.operations[v], Attributes)}
    return _Aggregation(builder, domain, end).of(message, aggregator)


def on_the_heaviest_loop(builder: ProgramBuilder, value: Value) -> Value:
    """A value of self loops, for each vertex on its loop of the largest weight, or else 0."""
    loops = builder.domains[value]
    assert isinstance(loops, TracedArcs)
    expansion, parts = _Expansion(builder, loops, DST, is_on_loops=False), []
    has_any = builder.with_constant(builder.aggregate(loops, None, "sum", "one"), "min", 1)
    for term in expansion.terms(value):
        edge, factors = term.edge, [has_any]
        if not term.factors <= {"sent", "own", "edge"} or (edge is not None and edge[:, 1:].any()):
            raise Unsupported(
                "it keeps the attributes of a vertex's last self loop, and a changing graph has no "
                "order. Remove the self loops before adding them"
            )
        if edge is not None:
            term = term._replace(scale=term.scale * edge[:, 0])
            factors = [builder.aggregate(loops, None, "max", "weight")]
        factors.append(expansion.product(term, loops.types[DST]))
        factors += [] if term.own is None else [term.own]
        parts.append(builder.fold("multiply", factors))
    return builder.fold("add", parts)


def reverse(arcs: TracedArcs) -> TracedArcs:
    """The same arcs, from their dst to their src."""
    directions = {"forward": "reverse", "reverse": "forward", "both": "both"}
    relation = structs.replace(arcs.relation, direction=directions[arcs.relation.direction])
    return arcs._replace(relation=relation, types=arcs.types[::-1])


def depends_on_ends(builder: ProgramBuilder, value: Value) -> bool:
    """Whether it is computed from more than the attributes of edges."""
    if not isinstance(builder.domains[value], TracedArcs):
        return True
    return any(isinstance(builder.operations[x], Gather | Softmax) for x in _parts(builder, value))


def _parts(builder: ProgramBuilder, value: Value) -> set[Value]:
    """A value of arcs, and all values of arcs that it is computed from."""
    parts = {value}
    for part in range(value, -1, -1):
        if part in parts and not isinstance(builder.operations[part], Gather | Attributes):
            parts.update(inputs_of(builder.operations[part]))
    return parts


class _Expansion:
    """Multiplies out values of `arcs`: on the graph's own, or on the loops that were added."""

    def __init__(
        self, builder: ProgramBuilder, arcs: TracedArcs, end: int, is_on_loops: bool
    ) -> None:
        self._builder, self._arcs, self._end, self._is_on_loops = builder, arcs, end, is_on_loops
        self._sender = arcs.types[1 - end]

    def terms(self, value: Value, width: int | None = None) -> list[_Term]:
        known, key = self._builder.expansions, (value, self._arcs, self._end, self._is_on_loops)
        terms: list[_Term] = (
            known[key] if key in known else known.setdefault(key, self._terms(value))
        )
        is_broadcast = width not in (None, self._builder.widths[value])
        return (
            [self._select(t, np.zeros(width or 0, int)) for t in terms] if is_broadcast else terms
        )

    def affine(self, terms: list[_Term], reason: str = _UNSERVABLE) -> _Affine:
        builder = self._builder
        sent, own, edge = [builder.constant(self._sender, 0 * terms[0].scale)], [], []
        for term in terms:
            if term.factors <= {"sent", "loop"}:
                sent.append(self.product(term, self._sender))
            elif term.own is not None and term.factors == {"own"}:
                own.append(builder.with_constant(term.own, "multiply", term.scale))
            elif term.edge is not None and term.factors == {"edge"}:
                edge.append(term.edge * term.scale[:, None])
            else:
                raise Unsupported(reason)
        return _Affine(
            builder.fold("add", sent),
            builder.fold("add", own) if own else None,
            np.sum(edge, axis=0) if edge else None,
        )

    def product(self, term: _Term, type: int) -> Value:
        """The term's scale, times its factors that the sender knows."""
        factors = [each for each in (term.sent, term.loop) if each is not None]
        return self._builder.fold("multiply", [*factors, self._builder.constant(type, term.scale)])

    def _terms(self, value: Value) -> list[_Term]:
        width = self._builder.widths[value]
        ones, every = np.ones(width), np.arange(width)
        match operation := self._builder.operations[value]:
            case Constant(_, row):
                return [_Term(row)]
            case Gather(inner, end):
                return [_Term(ones, own=inner) if end == self._end else _Term(ones, sent=inner)]
            case Attributes(matrix):
                return [_Term(ones, edge=matrix)]
            case Carry(inner, fill) if self._is_on_loops:
                if fill is None:
                    raise Unsupported(_UNSERVABLE)
                return [_Term(ones, loop=fill)]
            case Carry(inner):
                return self.terms(inner)
            case Softmax(_, end) if (self._builder.domains[value], end) == (self._arcs, self._end):
                return [_Term(ones, attention=_Columns(value, every))]
            case Select(inner, columns):
                return [self._select(term, np.array(columns)) for term in self.terms(inner)]
            case Combine(left, right, "add" | "subtract" as function):
                sign = 1 if function == "add" else -1
                signed = [t._replace(scale=sign * t.scale) for t in self.terms(right, width)]
                return self.terms(left, width) + signed
            case Combine(left, right, "multiply"):
                lefts, rights = self.terms(left, width), self.terms(right, width)
                if _cancel(lefts, rights) or _cancel(rights, lefts):
                    self._builder.cancelling.add(value)
                return [self._multiply(one, other) for one in lefts for other in rights]
            case Linear(inner, weight, bias):
                terms = [self._linear(term, weight) for term in self.terms(inner)]
                return [*terms, _Term(bias)] if bias.any() else terms
            case Softmax():
                raise Unsupported(_UNSERVABLE_LOGITS)
        return self._at_one_end(value) or self._across_ends(value, operation)

    def _at_one_end(self, value: Value) -> list[_Term]:
        """The term of a function whose inputs all come from the same end, if they do."""
        builder, operation = self._builder, self._builder.operations[value]
        inputs = {each: self.terms(each) for each in inputs_of(operation)}
        factors = {name for terms in inputs.values() for term in terms for name in term.factors}
        if not (factors <= {"sent", "loop"} or factors == {"own"}):
            return []
        is_own = factors == {"own"}
        type = self._arcs.types[self._end] if is_own else self._sender
        moved = {
            each: builder.fold(
                "add", [self.product(t._replace(sent=t.own) if is_own else t, type) for t in terms]
            )
            for each, terms in inputs.items()
        }
        row = builder.add(with_inputs(operation, moved), type, builder.widths[value])
        ones = np.ones(builder.widths[value])
        return [_Term(ones, own=row) if is_own else _Term(ones, sent=row)]

    def _across_ends(self, value: Value, operation: Any) -> list[_Term]:
        width = self._builder.widths[value]
        if isinstance(operation, Apply) and operation.function == "relu":
            return [_Term(np.ones(width), rectified=_Columns(operation.input, np.arange(width)))]
        if not isinstance(operation, Concatenate):
            raise Unsupported(_UNSERVABLE)
        terms, start = [], 0
        for part in operation.inputs:
            placing = np.eye(width, self._builder.widths[part], -start)
            terms += [self._linear(term, placing) for term in self.terms(part)]
            start += self._builder.widths[part]
        return terms

    def _select(self, term: _Term, columns: Int64s) -> _Term:
        def select(factor: Any) -> Any:
            if isinstance(factor, _Columns):
                return factor._replace(columns=factor.columns[columns])
            if isinstance(factor, np.ndarray):
                return factor[columns]
            return None if factor is None else self._builder.select(factor, columns)

        return _Term._make(map(select, term))

    def _multiply(self, one: _Term, other: _Term) -> _Term:
        factors = {name: getattr(other, name) for name in other.factors}
        for name in one.factors & other.factors:
            if name not in ("sent", "own", "loop"):
                raise Unsupported(_UNSERVABLE)
            factors[name] = self._builder.combine(getattr(one, name), "multiply", factors[name])
        return one._replace(scale=one.scale * other.scale, **factors)

    def _linear(self, term: _Term, weight: Float64s) -> _Term:
        weight, ones = weight * term.scale, np.ones(len(weight))
        if not term.factors:
            return _Term(weight.sum(axis=1))
        if term.edge is not None and term.factors == {"edge"}:
            return _Term(ones, edge=weight @ term.edge)
        name, *others = term.factors
        if others or name not in ("sent", "own", "loop"):
            raise Unsupported(_UNSERVABLE)
        factor: dict[str, Any] = {name: self._builder.linear(getattr(term, name), weight)}
        return _Term(ones, **factor)


class _Aggregation:
    """Of messages along `arcs`, at one of their ends."""

    def __init__(self, builder: ProgramBuilder, arcs: TracedArcs, end: int) -> None:
        self._builder = builder
        self._arcs = arcs if end == DST else reverse(arcs)
        self._sender, self._receiver = self._arcs.types
        self._along = _Expansion(builder, arcs, end, is_on_loops=False)
        self._looped = _Expansion(builder, arcs, end, is_on_loops=True)

    def of(self, message: Value, aggregator: str) -> Value:
        if aggregator in ("sum", "mean") and (square := self._as_square(message)):
            return self._of_squares(*square, aggregator)
        builder, terms = self._builder, self._along.terms(message)
        if aggregator == "sum" and builder.cancelling & _parts(builder, message):
            builder.sums_what_cancels = True
        if any(term.attention for term in terms):
            if aggregator != "sum":
                raise Unsupported(f'it takes the {aggregator} of attention; use aggr="sum"')
            return self._attention(message, terms)
        if not self._arcs.has_loops:
            is_linear = aggregator in ("sum", "mean")
            return (self._linear if is_linear else self._selecting)(terms, aggregator)
        if aggregator in ("max", "min"):
            # No arcs give 0, which must not beat the loop.
            loop = self._linear([], "sum", self._looped.terms(message))
            alone = builder.with_constant(
                builder.with_constant(self._any(), "multiply", -1), "add", 1
            )
            others = self._selecting(terms, aggregator)
            others = builder.combine(others, "add", builder.combine(loop, "multiply", alone))
            return builder.combine(others, aggregator, loop)
        if aggregator in ("var", "std"):
            raise Unsupported(f"it takes a {aggregator} after adding self loops; add none")
        return self._with_loop(self._linear(terms, "sum", self._looped.terms(message)), aggregator)

    def _as_square(self, message: Value) -> tuple[Value, Float64s] | None:
        """A sum of the two ends' rows, and a factor, if the message is its square times that."""
        product = self._builder.operations[message]
        if not (isinstance(product, Combine) and product.function == "multiply"):
            return None
        if (factor := self._builder.row_of(product.right)) is not None:
            square = self._as_square(product.left)
            return square and (square[0], square[1] * factor)
        if product.left != product.right:
            return None
        factors = {tuple(term.factors) for term in self._along.terms(product.left)} - {()}
        return (product.left, np.ones(1)) if factors == {("sent",), ("own",)} else None

    def _of_squares(self, root: Value, factor: Float64s, aggregator: str) -> Value:
        """By the variance, which is exact. The terms of the square would cancel, and are not."""
        builder, count = self._builder, self._count()

        def squared(*parts: Value | None) -> Value:
            total = builder.fold("add", [each for each in parts if each is not None])
            return builder.combine(total, "multiply", total)

        sent, own, _ = self._along.affine(self._along.terms(root))
        of_mean = squared(builder.aggregate(self._arcs, sent, "mean"), own)
        mean = builder.combine(builder.aggregate(self._arcs, sent, "var"), "add", of_mean)
        is_summed = aggregator == "sum" or self._arcs.has_loops
        result = builder.combine(mean, "multiply", count if is_summed else self._any())
        if self._arcs.has_loops:
            loop = self._looped.affine(self._looped.terms(root))
            result = self._with_loop(
                builder.combine(result, "add", squared(loop.sent, loop.own)), aggregator
            )
        return builder.with_constant(result, "multiply", factor)

    def _with_loop(self, total: Value, aggregator: str) -> Value:
        """The sum or the mean, from a total that includes the loop which the model has added."""
        if aggregator == "sum":
            return total
        count = self._builder.with_constant(self._count(), "add", 1)
        return self._builder.combine(total, "multiply", self._builder.apply(count, "power", -1))

    def _count(self) -> Value:
        return self._builder.aggregate(self._arcs, None, "sum", "one")

    def _any(self) -> Value:
        """1 where an arc arrives, and 0 elsewhere."""
        return self._builder.with_constant(self._count(), "min", 1)

    def _linear(
        self, terms: list[_Term], aggregator: str, loops: list[_Term] | None = None
    ) -> Value:
        """A sum or a mean, term by term. Terms with one factor of the receiver's share it."""
        builder = self._builder
        by_own: dict[Value | None, list[Value]] = {}
        additive = [term for term in terms if term.factors in ({"sent"}, {"edge"})]
        if any(term.sent is not None for term in additive):
            by_own[None] = [self._additive(self._along.affine(additive), aggregator)]
            terms = [term for term in terms if term.factors not in ({"sent"}, {"edge"})]
        for term in terms:
            by_own.setdefault(term.own, []).append(self._one_term(term, aggregator))
        for term in loops or ():
            by_own.setdefault(term.own, []).append(self._on_loop(term))
        sums = {own: builder.fold("add", values) for own, values in by_own.items()}
        return builder.fold(
            "add",
            [v if own is None else builder.combine(v, "multiply", own) for own, v in sums.items()],
        )

    def _additive(self, message: _Affine, aggregator: str) -> Value:
        builder, arcs = self._builder, self._arcs
        if message.edge is None:
            return builder.aggregate(arcs, message.sent, aggregator)
        negated = builder.with_constant(message.sent, "multiply", -1)  # z = relu(z) - relu(-z)
        return builder.combine(
            builder.aggregate(arcs, message.sent, aggregator, "gine", message.edge),
            "subtract",
            builder.aggregate(arcs, negated, aggregator, "gine", -message.edge),
        )

    def _one_term(self, term: _Term, aggregator: str) -> Value:
        """The aggregate of a term, without its factor of the receiver's."""
        builder, arcs, factors = self._builder, self._arcs, term.factors - {"own"}
        scale = term.scale
        if term.edge is not None and not term.edge[:, 1:].any():
            scale, factors = scale * term.edge[:, 0], factors ^ {"edge", "weight"}
        is_degree = aggregator == "sum" and not builder.signed & {None, arcs.relation.kinds}
        if not factors:
            result = self._count() if aggregator == "sum" else self._any()
        elif factors == {"weight"} and is_degree and len(scale) == 1:
            result = builder.aggregate(arcs, None, "sum", "weight")
        elif factors <= {"sent", "weight"}:
            sent = self._along.product(term._replace(scale=scale), self._sender)
            kind = "weighted" if "weight" in factors else "row"
            return builder.aggregate(arcs, sent, aggregator, kind)
        elif term.rectified and factors == {"rectified"}:
            return self._rectified(term.rectified, scale, aggregator)
        else:
            raise Unsupported(_UNSERVABLE)
        return builder.with_constant(result, "multiply", scale)

    def _rectified(self, rectified: _Columns, scale: Float64s, aggregator: str) -> Value:
        builder, inner = self._builder, self._along.affine(self._along.terms(rectified.value))
        if inner.own is not None or (aggregator not in ("sum", "mean") and (scale != 1).any()):
            raise Unsupported(_UNSERVABLE)
        result = builder.aggregate(self._arcs, inner.sent, aggregator, "gine", inner.edge)
        return builder.with_constant(builder.select(result, rectified.columns), "multiply", scale)

    def _on_loop(self, term: _Term) -> Value:
        if not term.factors <= {"sent", "own", "loop"}:
            raise Unsupported(_UNSERVABLE)
        return self._looped.product(term, self._sender)

    def _selecting(self, terms: list[_Term], aggregator: str) -> Value:
        """A max, min, var or std. It cannot be taken term by term."""
        if len(terms) == 1 and terms[0].own is None:
            return self._one_term(terms[0], aggregator)
        builder, message = self._builder, self._along.affine(terms)
        if message.edge is not None:
            raise Unsupported(
                f"it takes the {aggregator} of rows to which attributes are added; use a sum or "
                "a mean, or GINEConv, or leave out edge_dim"
            )
        result = builder.aggregate(self._arcs, message.sent, aggregator)
        if message.own is None or aggregator in ("var", "std"):
            return result
        return builder.combine(result, "add", builder.combine(message.own, "multiply", self._any()))

    def _attention(self, message: Value, terms: list[_Term]) -> Value:
        builder, width = self._builder, len(terms[0].scale)
        softmax = next(term.attention.value for term in terms if term.attention)
        heads = builder.widths[softmax]
        by_head = np.repeat(np.arange(heads), width // heads)
        for each in (term.attention for term in terms):
            if not (each and each.value == softmax and np.array_equal(each.columns, by_head)):
                raise Unsupported(_UNSERVABLE)
        offer = self._along.affine([term._replace(attention=None) for term in terms])
        if offer.own is not None:
            raise Unsupported(_UNSERVABLE)
        keys, options = self._logits(builder.operations[softmax].input, heads)
        width_of_keys = builder.widths[keys.sent]
        query = builder.constant(self._receiver, np.zeros(width_of_keys))
        operation = Attend(
            query if keys.own is None else keys.own,
            (AttentionSource(self._arcs.relation, keys.sent, offer.sent, keys.edge, offer.edge),),
            heads,
            self_loop=self._arcs.has_loops,
            loop_attributes=self._loop_attributes(message),
            **options,
        )
        return builder.add(operation, self._receiver, width)

    def _logits(self, logits: Value, heads: int) -> tuple[_Affine, dict[str, Any]]:
        """The keys and, as their `own`, the query. A constant added to logits changes nothing."""
        builder, along = self._builder, self._along
        outer = builder.operations[builder.linear(logits, np.eye(heads))]
        if not isinstance(outer, Linear):
            raise Unsupported(_UNSERVABLE_LOGITS)
        inner, vector = builder.operations[outer.input], _by_head(outer.weight)
        if vector is not None and isinstance(inner, Apply) and inner.function.endswith("relu"):
            keys = along.affine(along.terms(inner.input), _UNSERVABLE_LOGITS)
            if vector.shape[1] == 1 and (vector == 1).all():
                return keys, {"logit": "gat", "slope": inner.parameter}
            return keys, {"logit": "gatv2", "slope": inner.parameter, "vector": vector}
        terms = along.terms(outer.input)
        query = terms[0].own
        if vector is None or query is None or any(term.own != query for term in terms):
            keys = along.affine(along.terms(logits), _UNSERVABLE_LOGITS)
            return keys, {"logit": "gat", "slope": 1.0}
        keys = along.affine([term._replace(own=None) for term in terms], _UNSERVABLE_LOGITS)
        return keys._replace(own=builder.with_constant(query, "multiply", vector)), {"logit": "dot"}

    def _loop_attributes(self, message: Value) -> Float64s | None:
        builder = self._builder
        for operation in (builder.operations[part] for part in _parts(builder, message)):
            if isinstance(operation, Carry) and operation.fill is not None:
                matrix = self._along.affine(self._along.terms(operation.input)).edge
                row = builder.row_of(operation.fill)
                if matrix is None or row is None:
                    raise Unsupported(_UNSERVABLE_LOGITS)
                return np.linalg.lstsq(matrix, row)[0].astype(np.float64)
        return None


def _cancel(difference: list[_Term], other: list[_Term]) -> bool:
    """Whether the terms of a product may be much larger than it is, and than either end's rows."""
    ends = {frozenset(term.factors & {"sent", "own"}) for term in difference} - {frozenset()}
    return len(ends) > 1 and any(term.factors & {"sent", "own"} for term in other)


def _by_head(weight: Float64s) -> Float64s | None:
    """[heads, the width of a head], if each output is computed from its own head alone."""
    heads, width = weight.shape
    if width % heads:
        return None
    blocks = weight.reshape(heads, heads, -1)
    vector: Float64s = blocks[np.arange(heads), np.arange(heads)]
    return vector if np.count_nonzero(vector) == np.count_nonzero(weight) else None

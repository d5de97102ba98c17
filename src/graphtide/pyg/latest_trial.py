"""The trial of `Keep(latest=k)`: the engine gets all edges, and the model only the arcs that count.

Which arcs count is decided at the vertex that aggregates them. So a model cannot be served if it
aggregates one list of edges at both ends, as by normalising with the senders' out-degrees.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from graphtide.model.program import Program
from graphtide.protocol.arrays import Bools, Float64s, Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import KeepRule
from graphtide.pyg import trials
from graphtide.pyg.example import Owner
from graphtide.pyg.model_copy import SIZES, Expectation, ModelCopy
from graphtide.pyg.tracing.builder import DST

_MOST = 3  # in place of k, so that most vertices of a trial have more arcs
_TIMES = 4  # so few that many arcs tie


class _Timed(NamedTuple):
    edges: Int64s
    attributes: Float64s
    times: Float64s


def expectation(subject: ModelCopy, program: Program, limit: float) -> Expectation:
    """Raises `InvalidInput` for a model that aggregates a limited list of edges at both ends."""
    directions, trial = subject.directions, subject.random_trial(SIZES[0], limit)
    rules = dict(zip(directions.written, program.keep, strict=True))
    random, ends = np.random.default_rng(0), subject.receiving_ends(trial)
    times = {
        edge_type: random.integers(_TIMES, size=len(edges))
        for edge_type, (edges, _) in trial.written.items()
    }
    tensors = dict(trial.tensors)
    for edge_type, (written, _, _) in directions.of.items():
        if rules[written].latest:
            edges, attributes = trial.written[written]
            timed = np.column_stack([attributes, times[written]])
            edges, timed = directions.listed(edge_type, edges, timed)
            arcs = _Timed(edges, timed[:, :-1], timed[:, -1])
            counts = _are_latest(arcs, _end(subject, edge_type, ends), _kinds(subject, edge_type))
            counted = arcs.edges[counts], arcs.attributes[counts]
            tensors |= trials.edge_tensors(subject.example, edge_type, *counted)
    # The reference sees all the edges, and gives only the tolerances.
    outputs = subject.outputs(program, trial._replace(tensors=tensors))
    rows = [each._replace(rows=own) for own, each in outputs]
    keep = tuple(KeepRule(0, _MOST * bool(rule.latest)) for rule in program.keep)
    return Expectation(subject.graph_of(trial), rows, keep, np.concatenate([*times.values()]))


def _end(subject: ModelCopy, edge_type: Owner, ends: Mapping[Owner, set[int]]) -> int:
    if len(ends[edge_type]) > 1:
        raise InvalidInput(
            f"cannot export the model ({type(subject.original).__name__}) with `latest`: it "
            f"aggregates {edge_type or 'its edges'} at both ends, as when it counts degrees by "
            "edge_index[0] and sends to edge_index[1]. Only an arc's receiver decides whether it "
            "counts. Count degrees at the receiver, as GCNConv does, give the reverse edges a type "
            "of their own, or limit these edges by `within` alone"
        )
    return min(ends[edge_type], default=DST)


def _kinds(subject: ModelCopy, edge_type: Owner) -> int:
    """From this edge_type on, arcs are the inverses of others."""
    directions = subject.directions
    return directions.inverse_kinds if directions.of[edge_type].way == "inverse" else 1 << 62


def _are_latest(arcs: _Timed, end: int, kinds: int) -> Bools:
    receivers, senders = arcs.edges[:, end], arcs.edges[:, 1 - end]
    is_inverse, kind = np.divmod(arcs.edges[:, 2], kinds)
    later = [-is_inverse, *arcs.attributes.T[::-1], kind, senders, arcs.times]
    order = np.lexsort([*(-column for column in later), receivers])
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(order)) - receivers[order].searchsorted(receivers[order])
    return ranks < _MOST

"""Which arcs count under `Keep(latest=k)`, by the documented rule. No code is the engine's.

Each stored copy is up to two arcs: *along* it, into its dst, and *against* it, into its src.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from functools import cache
from typing import Any

import numpy as np

from graphtide.model.program import Aggregate, Attend, Program
from graphtide.protocol.arrays import Bools
from graphtide_lab.checkers.oracle.stored_edges import Copy

ALONG, AGAINST = range(2)

# For a kind, a way and whether it is a self loop: the type of edge and its k, which is
# 0 if there is no limit. None if there is no such arc.
Rule = Callable[[int, int, bool], tuple[Hashable, int] | None]


def counted_arcs(copies: Sequence[Copy], rule: Rule) -> Bools:
    """[copies, 2]: whether the arc along each counts, and the arc against it."""
    rivals = defaultdict[tuple[int, Hashable, int], list[Any]](list)
    for place, (src, dst, kind, attributes, time) in enumerate(copies):
        for way, sender, receiver in ((ALONG, src, dst), (AGAINST, dst, src)):
            if limit := rule(kind, way, src == dst):
                rivals[receiver, *limit].append(
                    (time, sender, kind, attributes, way == ALONG, (place, way))
                )
    counted = np.zeros((len(copies), 2), np.bool_)
    for (*_, most), arcs in rivals.items():
        for arc in sorted(arcs)[-most:]:
            counted[arc[-1]] = True
    return counted


def rule_of(program: Program) -> Rule:
    """For a program with `keep`. An edge goes the ways that any of its operations follow it."""
    relations = [each.relation for each in program.operations if isinstance(each, Aggregate)]
    attending = [each for each in program.operations if isinstance(each, Attend)]
    relations += [source.relation for each in attending for source in each.sources]

    @cache
    def rule(kind: int, way: int, is_loop: bool) -> tuple[Hashable, int] | None:
        edges = program.edge_types[kind] if program.edge_types else None
        own = [x for x in relations if not edges or x.kinds is None or kind in x.kinds]
        if all(each.direction == ("reverse", "forward")[way] for each in own):
            return None
        topic = f"self loops of {edges[:3]!r}" if edges else "self loops"
        is_once = (topic, "counted once") in program.conventions
        if is_loop and way == AGAINST and (is_once or any(x.self_loops == "once" for x in own)):
            return None
        if not edges:
            return None, program.keep[0].latest
        is_reverse_type = way == AGAINST and bool(edges.reverse) and not edges.is_undirected
        return (kind, is_reverse_type), program.keep[kind].latest

    return rule

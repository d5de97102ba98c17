"""Which way an example's edges carry messages, and so which of them are saved and written."""

from collections.abc import Mapping
from typing import Any, Literal, NamedTuple

import numpy as np

from graphtide.model.program import Relation
from graphtide.protocol.arrays import Bools, Float64s, Int64s
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import KINDS, EdgeType
from graphtide.pyg.example import Example, Owner

Override = str | Mapping[Any, str] | None
_MEANINGS = {"undirected": "both", "directed": "forward", "reverse": "both"}
_MEANINGS |= {name: name for name in ("both", "forward", "inverse")}


class Direction(NamedTuple):
    """How one of the example's lists of edges is made of the edges that are written."""

    written: Owner  # the type under which they are written: its own, unless it is a reverse
    way: Literal["forward", "reverse", "both", "inverse"]
    has_loops_once: bool = False  # though its other edges are listed both ways


class Directions:
    """Those of all of an example's types of edge.

    With "inverse", an edge of kind k is listed reversed as kind k + `inverse_kinds`.
    Where edges have times, one is another's reverse only if their times are equal too.
    """

    def __init__(self, example: Example, override: Override, inverse_kinds: int = 0) -> None:
        self._example, self.inverse_kinds = example, inverse_kinds
        self._chosen = _chosen(example, override)
        self._differ_in_time: set[Owner] = set()  # or else they would be reverses
        self.of: dict[Owner, Direction] = {}
        for edge_type in sorted(example.edge_types, key=lambda each: self._base(each) is not None):
            self.of[edge_type] = self._decide(edge_type)
        self.written = [each for each in example.edge_types if self.of[each].written == each]
        if len(self.written) > KINDS:
            raise InvalidInput(f"the example has over {KINDS} types of edge: merge some")

    def relation(self, edge_type: Owner, number: int | None = None) -> Relation:
        """The arcs that the model sees, or in a plain graph those whose edge_type is `number`."""
        written, way, has_loops_once = self.of[edge_type]
        kinds = (self.written.index(written),) if self._example.is_typed else None
        if number is not None and way == "inverse":
            is_reversed, kind = divmod(number, self.inverse_kinds)
            return Relation((kind,), "reverse" if is_reversed else "forward")
        kinds = kinds if number is None else (number,)
        return Relation(
            kinds, "both" if way == "inverse" else way, "once" if has_loops_once else "too"
        )

    def edge_types(self) -> tuple[EdgeType, ...]:
        """For the schema of a typed graph."""
        reverses = {way.written: each[1] for each, way in self.of.items() if way.written != each}
        return tuple(
            EdgeType(
                each[0],
                each[1],
                each[2],
                sum(self._example.attribute_widths(each).values()),
                reverses.get(each, ""),
                self.of[each].way == "both",
            )
            for each in self.written
            if self._example.is_typed
        )

    def edges_to_write(self, edge_type: Owner) -> tuple[Int64s, Float64s]:
        """Each pair once, if the example lists it both ways."""
        (edges, attributes), keep = self._example.edges(edge_type), self._are_written(edge_type)
        if not ((edges[keep, 2] >= 0) & (edges[keep, 2] < KINDS)).all():
            raise InvalidInput(f"the example's edge_type must be from 0 to {KINDS - 1}")
        return edges[keep], attributes[keep]

    def times_to_write(self, edge_type: Owner) -> Int64s | None:
        """Those of `edges_to_write`, if the example has any."""
        times = self._example.times(edge_type)
        return None if times is None else times[self._are_written(edge_type)]

    def listed(
        self, edge_type: Owner, edges: Int64s, attributes: Float64s
    ) -> tuple[Int64s, Float64s]:
        """The edges that the model is given for these that are written."""
        _, way, has_loops_once = self.of[edge_type]
        reverses = edges[:, [1, 0, 2]]
        reverses[:, 2] += self.inverse_kinds * (way == "inverse")
        if way in ("forward", "reverse"):
            return edges if way == "forward" else reverses, attributes
        again = (edges[:, 0] != edges[:, 1]) | (not has_loops_once)
        return np.vstack([edges, reverses[again]]), np.vstack([attributes, attributes[again]])

    def are_as_listed(self) -> bool:
        """Whether the edges to write make the example's own lists, as they do unless overridden."""
        for edge_type, direction in self.of.items():
            edges, attributes = self.listed(edge_type, *self.edges_to_write(direction.written))
            if not _is_reverse((edges[:, [1, 0, 2]], attributes), self._example.edges(edge_type)):
                return False
        return True

    def describe(self) -> list[str]:
        """What was decided, a line for each type of edge."""
        return [self._describe(each) for each in self._example.edge_types]

    def _are_written(self, edge_type: Owner) -> Bools:
        (edges, attributes), direction = self._timed(edge_type), self.of[edge_type]
        if direction.way == "both":
            return _one_of_each_pair(edges, attributes, direction.has_loops_once)
        return (edges[:, 2] < self.inverse_kinds) | (direction.way != "inverse")

    def _timed(self, edge_type: Owner) -> tuple[Int64s, Float64s]:
        """The example's edges, with any times as one more attribute."""
        (edges, attributes), times = self._example.edges(edge_type), self._example.times(edge_type)
        return edges, attributes if times is None else np.column_stack([attributes, times])

    def _reverses(self, one: Owner, other: Owner) -> bool:
        """A reverse that has no times of its own gets the other's."""
        example = self._example
        if not _is_reverse(example.edges(one), example.edges(other)):
            return False
        are_timed = example.times(one) is not None and example.times(other) is not None
        if are_timed and not _is_reverse(self._timed(one), self._timed(other)):
            self._differ_in_time.add(one)
        return one not in self._differ_in_time

    def _is_symmetric(self, edge_type: Owner, is_paired: bool) -> bool:
        """No edges, or only self loops, show no direction. Then a `rev_` partner shows one."""
        src, dst, _ = self._example.edges(edge_type)[0].T
        return not (is_paired and (src == dst).all()) and self._reverses(edge_type, edge_type)

    def _describe(self, edge_type: Owner) -> str:
        written, way, has_loops_once = self.of[edge_type]
        text = {
            "forward": "directed, so messages go from src to dst",
            "inverse": f"the reverse of kind k is relation k + {self.inverse_kinds}; write only k",
            "both": "undirected; each pair is saved once, as first listed; a self loop counts "
            + ("once" if has_loops_once else "twice"),
        }.get(way)
        if written != edge_type:
            text = f"the reverse of {written}, which is kept for you and is not written"
        src, dst, _ = self._example.edges(edge_type)[0].T
        if (
            way == "both"
            and written == edge_type
            and edge_type not in self._chosen
            and (src == dst).all()
        ):
            text = (
                f'{text}; no edge shows its direction, so if it has one, pass direction="forward"'
            )
        if way == "forward" and edge_type in self._differ_in_time:
            text = f"{text}; every edge is listed both ways, but not with equal times"
        return f"{edge_type or 'edges'}: {text}"

    def _base(self, edge_type: Owner) -> Owner:
        """The type whose reverse this one is named as, if the example has it."""
        if edge_type is None or not edge_type[1].startswith("rev_"):
            return None
        base = edge_type[2], edge_type[1].removeprefix("rev_"), edge_type[0]
        return base if base in self._example.edge_types and self._base(base) is None else None

    def _decide(self, edge_type: Owner) -> Direction:
        example, base, chosen = self._example, self._base(edge_type), self._chosen.get(edge_type)
        if base is not None:
            chosen = chosen or self._chosen.get(base)
            is_alike = example.attribute_widths(base) == example.attribute_widths(edge_type)
            if chosen == "both" and not is_alike:
                raise InvalidInput(
                    f"{edge_type} cannot be the reverse of {base}: give both the same attributes"
                )
            if is_alike and (chosen == "both" if chosen else self._reverses(edge_type, base)):
                way = self.of[base]
                return way if way.way == "both" else Direction(base, "reverse")
            chosen = chosen and "forward"
        src, dst = example.ends_of(edge_type)
        partners = [each for each in example.edge_types if each and self._base(each) == edge_type]
        of_reverse = self._chosen.get(partners[0], chosen) if partners else None
        if chosen is None and of_reverse is None and example.is_sampled:
            raise InvalidInput(
                f"the example is a sampled batch, which does not show the direction of "
                f'{edge_type or "its edges"}: pass direction="both" or "forward", or a dict '
                "of those by type of edge"
            )
        if chosen == "inverse":
            return Direction(edge_type, "inverse")
        if of_reverse == "both":  # the other way is its partner's
            return Direction(edge_type, "forward")
        is_paired = base is not None or bool(partners)
        if src == dst and (
            chosen == "both" if chosen else self._is_symmetric(edge_type, is_paired)
        ):
            edges, attributes = self._timed(edge_type)
            is_loop = edges[:, 0] == edges[:, 1]
            copies = np.bincount(_groups(edges[is_loop], attributes[is_loop]))
            return Direction(edge_type, "both", bool((copies % 2).any()))
        return Direction(edge_type, "forward")


def _chosen(example: Example, override: Override) -> dict[Owner, str]:
    """The caller's choices, by type. A type may be named by its triple or by its name alone."""
    every = dict.fromkeys(example.edge_types, override) if override is not None else {}
    chosen: dict[Owner, str] = {}
    for name, way in (override if isinstance(override, Mapping) else every).items():
        types = [each for each in example.edge_types if name in (each, each and each[1])]
        if not types:
            raise InvalidInput(
                f"direction names {name!r}, and the example has {example.edge_types}"
            )
        if (
            not isinstance(way, str)
            or way not in _MEANINGS
            or (way == "inverse" and example.is_typed)
        ):
            raise InvalidInput(
                f'the direction must be "both", "forward" or, without types, "inverse", not {way!r}'
            )
        chosen |= dict.fromkeys(types, _MEANINGS[way])
    for src, name, dst in (each for each, way in chosen.items() if each and way == "both"):
        is_paired = name.startswith("rev_") or (dst, f"rev_{name}", src) in example.edge_types
        if src != dst and not is_paired and isinstance(override, Mapping):
            raise InvalidInput(
                f"{(src, name, dst)} joins two types, so it can go both ways only if the model "
                f"has rev_{name} too: apply ToUndirected before training"
            )
    return chosen


def _groups(edges: Int64s, attributes: Float64s) -> Int64s:
    """A number for each edge, from 0 up, that only equal edges share."""
    order = np.lexsort([*attributes.T, *edges.T])
    differs = (np.diff(edges[order], axis=0) != 0).any(axis=1)
    differs |= (np.diff(attributes[order], axis=0) != 0).any(axis=1)
    groups = np.zeros(len(edges), np.int64)
    groups[order[1:]] = np.cumsum(differs)
    return groups


def _is_reverse(one: tuple[Int64s, Float64s], other: tuple[Int64s, Float64s]) -> bool:
    count = len(one[0])
    if count != len(other[0]) or one[0][:, 0].sum() != other[0][:, 1].sum():
        return False
    groups = _groups(np.vstack([one[0][:, [1, 0, 2]], other[0]]), np.vstack([one[1], other[1]]))
    return np.array_equal(np.sort(groups[:count]), np.sort(groups[count:]))


def _one_of_each_pair(edges: Int64s, attributes: Float64s, has_loops_once: bool) -> Bools:
    """Of a pair's copies, those that are listed first: as many as go the commoner way."""
    groups = _groups(np.column_stack([np.sort(edges[:, :2]), edges[:, 2]]), attributes)
    slopes, copies = np.sign(edges[:, 1] - edges[:, 0]), np.bincount(groups)
    unpaired = np.abs(np.bincount(groups, np.where(slopes, slopes, has_loops_once)))
    order, ranks = np.argsort(groups, kind="stable"), np.empty_like(groups)
    ranks[order] = np.arange(len(order)) - (np.cumsum(copies) - copies)[groups[order]]
    keep: Bools = 2 * ranks < (copies + unpaired)[groups]
    return keep

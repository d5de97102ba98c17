"""An undirected edge list that has every edge both ways, as PyG's `edge_index` does.

The engine sends each undirected edge both ways itself, so such a list would count double. The rule
is that of `export`: a relation is *mirrored* only if every edge has its reverse, as often and with
the same kind, attributes and time. Where few pairs come in both orders, those are two edges of a
multigraph. Where most do but not all, the list could mean either, and is refused.

Both are told from a summary of fixed size, which can be added up across loaders.
"""

from collections.abc import Collection
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from graphtide.protocol import conventions as words
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.schema import KINDS, Schema
from graphtide.protocol.text_ids import places_of, word_counts
from graphtide.protocol.type_names import joined_name, triple
from graphtide.protocol.updates import Batch, Op, attribute_widths, concatenated, ends_of, take

_MODULUS = 1 << 64
_SAMPLED_PAIRS = 256


class Balance(msgspec.Struct, frozen=True):
    """Of some edges of one relation, without its self loops."""

    sum: int = 0  # of a hash of each, which is negated for its reverse
    # For the pairs with the lowest hashes: the rows with src < dst, less those with src > dst.
    surpluses: dict[int, int] = {}

    def __add__(self, other: "Balance") -> "Balance":
        ours, theirs = self.surpluses, other.surpluses
        sampled = sorted(ours.keys() | theirs.keys())[:_SAMPLED_PAIRS]
        surpluses = {pair: ours.get(pair, 0) + theirs.get(pair, 0) for pair in sampled}
        return Balance((self.sum + other.sum) % _MODULUS, surpluses)


Balances = dict[int, Balance]  # by the number of the edges' type, which is 0 in a plain graph


def balances_of(batch: Batch, schema: Schema) -> Balances:
    """Of the additions to each undirected relation. All kinds of a plain graph are one relation."""
    found: Balances = {}
    for relation in schema.undirected_kinds[: None if schema.is_typed else 1]:
        src, dst = _told_apart(batch, schema)
        is_counted = (batch.op == Op.ADD_EDGE) & (src != dst)
        if schema.is_typed:
            is_counted &= batch.kind == relation
        if is_counted.any():
            src, dst = src[is_counted], dst[is_counted]
            ends = _mixed(_mixed(np.minimum(src, dst)) + np.maximum(src, dst).view(np.uint64))
            pairs, signs = ends + batch.kind[is_counted], np.where(src < dst, 1, -1)
            hashes = _mixed(pairs + _copy_hashes(batch, schema)[is_counted])
            signed_sum = int((hashes * signs.view(np.uint64)).sum())
            found[relation] = Balance(signed_sum, _surpluses(pairs, signs))
    return found


def total(*parts: Balances) -> Balances:
    relations = {relation for part in parts for relation in part}
    return {
        each: sum((part[each] for part in parts if each in part), Balance()) for each in relations
    }


def mirrored(balances: Balances) -> list[int]:
    return sorted(relation for relation, balance in balances.items() if balance.sum == 0)


def doubt_about(balances: Balances, schema: Schema) -> str | None:
    """Why a list is refused, if most pairs of a relation are listed both ways, but not all."""
    for relation, balance in balances.items():
        surpluses = list(balance.surpluses.values())
        if balance.sum and 2 * surpluses.count(0) > len(surpluses):
            return (
                f"most {relation_name(relation, schema)} are listed both ways, but some lack a "
                f"reverse with the same attributes{' and time' * schema.has_times}. "
                "The model's are undirected, so those in both "
                "orders would count twice. List each pair once, or if each row is an edge of its "
                "own, add a column op that says add_edge"
            )
    return None


def objection_to(balances: Balances, literal: set[int], schema: Schema) -> str | None:
    """Why a graph is refused, given the relations that also have files with each edge once.

    Records do not say which file they came from, so a relation is folded whole or not.
    """
    mixed = [relation_name(each, schema) for each in mirrored(balances) if each in literal]
    if not mixed:
        return doubt_about(balances, schema)
    return (
        f"some files in {mixed[0]} list every edge both ways, and others list each once. "
        "In the former, keep only the rows with src <= dst"
    )


def relation_name(relation: int, schema: Schema) -> str:
    return f"edges/{joined_name(schema.edge_types[relation])}" if schema.is_typed else "edges"


def folded(edges: Batch, relations: Collection[int], schema: Schema) -> Batch:
    """The edges, with each pair of the mirrored relations only once."""
    if not relations:
        return edges
    is_reverse = _kinds_of(relations, schema).take(edges.kind) & (edges.src > edges.dst)
    return take(edges, np.flatnonzero(~is_reverse), schema)


def counts_loops_twice(relation: int, schema: Schema) -> bool:
    """If the model does, two self loops in a mirrored list are one edge, as `export` has it."""
    name = triple(schema.edge_types[relation]) if schema.is_typed else None
    return dict(schema.conventions).get(words.topic(words.SELF_LOOPS, name)) == words.TWICE


def are_halvable_loops(edges: Batch, schema: Schema) -> Bools:
    """Which are self loops that the model counts twice."""
    relations = [at for at in range(len(schema.edge_types) or 1) if counts_loops_twice(at, schema)]
    are_loops: Bools = edges.src == edges.dst
    return are_loops & _kinds_of(relations, schema).take(edges.kind)


def halved(loops: list[Batch], relations: Collection[int], schema: Schema) -> list[Batch]:
    """Given all such loops of some vertices: those, with half the copies in mirrored relations."""
    if not (loops and relations):
        return loops
    edges = concatenated(loops)
    identities = np.column_stack(
        [edges.src, edges.dst, edges.kind, _copy_hashes(edges, schema).view(np.int64)]
    )
    _, places, copies = np.unique(identities, axis=0, return_index=True, return_counts=True)
    are_loops = (edges.src == edges.dst).take(places)  # the others only had ends with one key
    copies -= copies // 2 * (are_loops & _kinds_of(relations, schema).take(edges.kind[places]))
    return [take(edges, places.repeat(copies), schema)]


def _told_apart(batch: Batch, schema: Schema) -> tuple[Int64s, Int64s]:
    """Its src and dst. Ids that are text may share a key, so their words count too."""
    if not len(batch.names):
        return batch.src, batch.dst
    widths = word_counts(keys := ends_of(batch).ids, schema)
    hashes = _mixed(_mixed(_columns(widths)) + batch.names.view(np.uint64))
    ends = keys + _sums(hashes, widths).view(np.int64)
    return ends[::2], ends[1::2]


def _kinds_of(relations: Collection[int], schema: Schema) -> Bools:
    return np.isin(np.arange(KINDS) * schema.is_typed, list(relations))


def _surpluses(pairs: NDArray[np.uint64], signs: Int64s) -> dict[int, int]:
    ordered = np.sort(pairs)
    sampled = ordered[np.append(True, ordered[1:] != ordered[:-1])][:_SAMPLED_PAIRS]
    is_sampled = pairs <= sampled[-1]
    surpluses = np.bincount(sampled.searchsorted(pairs[is_sampled]), signs[is_sampled])
    return dict(zip(sampled.tolist(), map(int, surpluses), strict=True))


def _copy_hashes(batch: Batch, schema: Schema) -> NDArray[np.uint64]:
    """Of what tells the copies of one edge apart."""
    hashes = _attribute_hashes(batch, schema)
    return _mixed(hashes) + _mixed(batch.time) if len(batch.time) else hashes


def _attribute_hashes(batch: Batch, schema: Schema) -> NDArray[np.uint64]:
    if not len(batch.attributes):
        return np.zeros(len(batch.op), np.uint64)
    widths = attribute_widths(batch, schema)
    bits = (batch.attributes + np.float32(0)).view(np.uint32).astype(np.int64)
    return _sums(_mixed(_columns(widths) + 1 << 32 | bits), widths)


def _columns(widths: Int64s) -> Int64s:
    """Of each number in rows of these widths."""
    return places_of(np.zeros_like(widths), widths)


def _sums(hashes: NDArray[np.uint64], widths: Int64s) -> NDArray[np.uint64]:
    """Of each such row."""
    sums, ends = np.concatenate([np.zeros(1, np.uint64), hashes.cumsum()]), np.cumsum(widths)
    return np.asarray(sums[ends] - sums[ends - widths])


def _mixed(numbers: Int64s | NDArray[np.uint64]) -> NDArray[Any]:
    """SplitMix64's output function."""
    bits = numbers.view(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    bits ^= bits >> np.uint64(31)
    return np.asarray(bits)

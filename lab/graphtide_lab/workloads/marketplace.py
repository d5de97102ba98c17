"""The base graph: buyers on one side, sellers and listings on the other, all a function of a seed.

Inside the benchmark a vertex goes by its *number*, counted from 0, so that plain arrays can be
indexed by it. The cluster sees only ids, which are scattered over 63 bits. Every sixth number is a
listing (sellers count as listings here), in order of falling degree after the five celebrities.
Every edge runs from a buyer to a listing, and is a function of its own number (see `numbering`).

The graph can be made in two kinds of part. A *chunk* has some buyers with all of their edges, and
suits loaders and oracles. A *share* has some listings with all of theirs, unless a listing is too
large for one share: then its edges are dealt among all of them.

For a model with types, buyers and listings are two types of vertex, and each kind a type of edge.
An edge's attributes follow from its ends and its kind, so a removal finds them again.
So does a loaded edge's time. A later edge has that of its tick, and a removal gives none.

Nothing here costs more than one share does, however many there are.
"""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cache, cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphtide import InvalidInput
from graphtide.protocol.arrays import Bytes, Float32s, Int32s, Int64s
from graphtide.protocol.schema import MAX_TYPED_ID, TYPE_SHIFT, Schema
from graphtide.protocol.type_names import folder_name
from graphtide.protocol.updates import MAX_ID
from graphtide.tables.arrow import embedding_column as as_lists
from graphtide_lab.workloads import numbering
from graphtide_lab.workloads.numbering import CELEBRITIES, FOLLOW, KINDS, LISTING_STRIDE
from graphtide_lab.workloads.uuids import as_uuids

SHARE_VERTICES = 300_000
SHARE_EDGES = 6_000_000
CELEBRITY_REACH = 25 / 300  # the fraction of all vertices that follow each
VERTEX_TYPES = ("buyer", "listing")
START = np.datetime64("2025-01-01", "ms")  # of the stream. Times here are milliseconds from it

_MOST_IN_ONE_SHARE = 1 / 8  # of a share's edges, the most that may be one listing's
_MOST_DEALT = 4096  # a bound on the listings that have more; 1,000 shares have 90
_LEAST_CHUNKS_PER_SHARE = 8
_FEATURE_TABLES, TABLE_BITS = 3, 12


class Purpose(IntEnum):
    """Keeps the random streams that one seed gives apart."""

    FEATURES = 0
    GIANTS = 1
    FILE_ORDER = 2
    UPDATES = 3
    FEATURE_CHANGES = 4
    SALES = 5
    READS = 6
    SAMPLES = 7
    ATTRIBUTES = 8
    TURNS = 9


class Edges(NamedTuple):
    """Equal-length columns, with vertices by number."""

    buyers: Int32s
    listings: Int32s
    kinds: Bytes


class Holding(NamedTuple):
    """The listings that a share has edges of, in rising order, and how many of each."""

    listings: Int32s
    degrees: Int64s


@dataclass(frozen=True)
class Marketplace:
    """A graph of `shares` shares. A `scale` below 1 shrinks each, for tests and the demo."""

    shares: int
    seed: int
    width: int = 16
    scale: float = 1.0
    attribute_width: int = 0
    edge_types: tuple[str, ...] = ()  # the name of each kind, if the graph has types
    has_times: bool = False
    history_ms: int = 20 * 86_400_000  # over which the loaded edges came
    has_text_ids: bool = False  # they are UUIDs, where they leave the lab

    @property
    def share_vertices(self) -> int:
        return round(SHARE_VERTICES * self.scale / LISTING_STRIDE) * LISTING_STRIDE

    @property
    def vertices(self) -> int:
        return self.shares * self.share_vertices

    @property
    def listings(self) -> int:
        return self.vertices // LISTING_STRIDE

    @property
    def edge_count(self) -> int:
        return self.vertices * SHARE_EDGES // SHARE_VERTICES

    @property
    def chunks(self) -> int:
        return 1 << self._shape.chunk_bits

    def random(self, purpose: Purpose, *keys: int) -> np.random.Generator:
        """A random stream that every process can make again."""
        return np.random.default_rng([self.seed, purpose, *keys])

    def ids(self, numbers: Int32s | Int64s) -> Int64s:
        """The engine's ids of these vertices. None collide."""
        ids = np.empty(len(numbers), np.int64)
        numbering.find_ids(self.seed, MAX_TYPED_ID if self.edge_types else MAX_ID, numbers, ids)
        if self.edge_types:
            ids |= self.types(numbers).astype(np.int64) << TYPE_SHIFT
        return ids

    def own_ids(self, numbers: Int32s | Int64s) -> Int64s:
        """The ids as clients name them, which is without their types."""
        return self.ids(numbers) & MAX_TYPED_ID if self.edge_types else self.ids(numbers)

    def types(self, numbers: Int32s | Int64s) -> Bytes:
        """Each vertex's place in `VERTEX_TYPES`, or 0 in a graph without types."""
        is_listing = (numbers % LISTING_STRIDE == 0) & bool(self.edge_types)
        return np.asarray(is_listing, np.uint8)

    def attributes(self, edges: Edges) -> Float32s:
        """Of each edge, [n, attribute width], all between 0.1 and 2."""
        mixed = edges.buyers.astype(np.int64) * 40_503 + edges.listings + edges.kinds
        return _attribute_table(self).take(mixed & ((1 << TABLE_BITS) - 1), axis=0)

    def times(self, edges: Edges) -> Int32s:
        """Of loaded edges, evenly over the history."""
        mixed = self.ids(edges.buyers) ^ self.ids(edges.listings + edges.kinds)
        return (-1 - mixed % self.history_ms).astype(np.int32)

    def first_edges(self, listings: Int32s) -> Int64s:
        """The number of the first loaded edge of each of these listings. Its others follow."""
        indexes = np.ravel(listings).astype(np.int64) // LISTING_STRIDE
        firsts = np.empty_like(indexes)
        numbering.find_first_edges(self._shape, indexes, firsts)
        return firsts.reshape(np.shape(listings))

    def degrees(self, listings: Int32s) -> Int64s:
        """The loaded degree of each of these listings."""
        return self.first_edges(listings + LISTING_STRIDE) - self.first_edges(listings)

    def numbered_edges(self, numbers: Int64s, salt: int = 0) -> Edges:
        """The edges with these numbers. Those from `edge_count` on differ for each salt."""
        count = len(numbers)
        edges = Edges(np.empty(count, np.int32), np.empty(count, np.int32), np.empty(count, "u1"))
        numbering.find_edges(self._shape, salt, numbers, *edges)
        return edges

    def chunk_edges(self, chunk: int) -> Edges:
        """All loaded edges of the chunk's buyers, in the order of their listings."""
        numbers = np.empty(-(-self.edge_count // self.chunks), np.int64)
        numbering.find_chunk_numbers(self._shape, chunk, numbers)
        return self.numbered_edges(numbers if numbers[-1] < self.edge_count else numbers[:-1])

    def chunk_buyers(self, chunk: int, population: int) -> Int32s:
        """The chunk's buyers among the first `population` numbers, in rising order."""
        buyers = population - -(-population // LISTING_STRIDE)
        return _buyer_numbers(np.arange(chunk, buyers, self.chunks, dtype=np.int32))

    def chunks_of(self, buyers: Int32s) -> tuple[Int32s, Int32s]:
        """Each buyer's chunk, and its place in `chunk_buyers`."""
        indexes = buyers - buyers // LISTING_STRIDE - 1
        return indexes & (self.chunks - 1), indexes >> self._shape.chunk_bits

    def features(self, share: int) -> Float32s:
        """The features, [share_vertices, width], of the share's run of consecutive numbers."""
        return self.features_of(np.arange(self.share_vertices) + share * self.share_vertices)

    def features_of(self, numbers: Int32s | Int64s) -> Float32s:
        """The loaded features, [n, width], of any vertices, so that nobody need store them.

        Each row is the sum of one from each of a few tables of normal values, picked by its id.
        """
        rows = self.features_from(self.ids(numbers))
        rows[numbers >= self.vertices] = 0
        return rows

    def features_from(self, codes: Int64s) -> Float32s:
        """The features, [n, width], whose rows of the tables these numbers' low bits pick."""
        rows = np.zeros((len(codes), self.width), np.float32)
        numbering.sum_table_rows(feature_tables(self), TABLE_BITS, codes, rows)
        return rows

    def holding(self, share: int) -> Holding:
        """Every `shares`-th listing from the `share`-th on, and a part of each that is dealt."""
        top = np.arange(min(self.listings, _MOST_DEALT), dtype=np.int32) * LISTING_STRIDE
        dealt = top[self.degrees(top) > self._most_in_one_share]
        own = np.arange(share, self.listings, self.shares, dtype=np.int32) * LISTING_STRIDE
        listings = np.union1d(own, dealt)
        degrees = self.degrees(listings)
        parts = (degrees + share) // self.shares
        return Holding(listings, np.where(degrees > self._most_in_one_share, parts, degrees))

    def edges(self, share: int) -> Edges:
        """The edges of the share's holding, grouped by listing."""
        own, parts = self.holding(share)
        whole, rest = np.divmod(degrees := self.degrees(own), self.shares)
        of_lower_shares = whole * share + np.maximum(0, rest + share - self.shares)
        firsts = self.first_edges(own) + (degrees > self._most_in_one_share) * of_lower_shares
        steps = np.arange(parts.sum())
        return self.numbered_edges(np.repeat(firsts - parts.cumsum() + parts, parts) + steps)

    def write_parquet(self, folder: Path, shares: Sequence[int] | None = None) -> None:
        """Write these shares, or all, as `--graph` takes them, with edges in no useful order."""
        for part in ("vertices", "edges"):
            (folder / part).mkdir(parents=True, exist_ok=True)
        shares = range(self.shares) if shares is None else shares
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(lambda share: self._write_share(folder, share), shares))

    @property
    def _most_in_one_share(self) -> float:
        return self.edge_count / self.shares * _MOST_IN_ONE_SHARE

    @cached_property
    def _shape(self) -> numbering.Shape:
        buyers, followers = self.vertices - self.listings, round(self.vertices * CELEBRITY_REACH)
        chunk_bits = (self.shares * _LEAST_CHUNKS_PER_SHARE - 1).bit_length()
        sizes = buyers, self.listings, self.edge_count, followers
        return numbering.Shape(self.seed, *sizes, chunk_bits)

    def _write_share(self, folder: Path, share: int) -> None:
        numbers = np.arange(self.share_vertices) + share * self.share_vertices
        features, edges = self.features(share), self.edges(share)
        order = self.random(Purpose.FILE_ORDER, share).permutation(len(edges.kinds))
        edges = Edges._make(column[order] for column in edges)
        tables = {
            "vertices": pa.table({"id": self._written(numbers), "features": as_lists(features)}),
            "edges": self._edge_table(edges),
        }
        if self.edge_types:
            vertices, all_edges = tables.pop("vertices"), tables.pop("edges").drop_columns("kind")
            for number, name in enumerate(VERTEX_TYPES):
                tables[f"vertices/{name}"] = vertices.filter(self.types(numbers) == number)
            for kind, name in enumerate(self.edge_types):
                within = folder_name((VERTEX_TYPES[0], name, VERTEX_TYPES[1]))
                tables[f"edges/{within}"] = all_edges.filter(edges.kinds == kind)
        for part, table in tables.items():
            (folder / part).mkdir(exist_ok=True)
            path = folder / part / f"share-{share:04}.parquet"
            pq.write_table(table, path, compression="none", use_dictionary=False)

    def _written(self, numbers: Int32s | Int64s) -> Int64s | pa.Array:
        ids = self.own_ids(numbers)
        return as_uuids(ids) if self.has_text_ids else ids

    def _edge_table(self, edges: Edges) -> pa.Table:
        ends = {"src": self._written(edges.buyers), "dst": self._written(edges.listings)}
        table = pa.table({**ends, "kind": edges.kinds})
        if self.has_times:
            table = table.append_column("time", pa.array(START + self.times(edges)))
        if self.attribute_width:
            return table.append_column("attributes", as_lists(self.attributes(edges)))
        return table


def fitted_to(market: Marketplace, schema: Schema) -> Marketplace:
    """The same graph, as a model takes it. Raises `InvalidInput` if its types are others."""
    ends = [(each.src, each.dst, each.attribute_width) for each in schema.edge_types]
    if schema.is_typed and (
        [each[:2] for each in schema.vertex_types]
        != [(name, schema.width) for name in VERTEX_TYPES]
        or ends != [(*VERTEX_TYPES, schema.attribute_width)] * len(KINDS)
    ):
        raise InvalidInput(
            "a model with types must have the marketplace's: buyer and listing, equally wide, and "
            "three types of edge from buyer to listing, with equally many attributes"
        )
    names = tuple(each.name for each in schema.edge_types)
    market = replace(market, width=schema.width, attribute_width=schema.attribute_width)
    return replace(market, edge_types=names, has_times=schema.has_times)


def draw_buyers(random: np.random.Generator, population: int, count: int) -> Int32s:
    """Buyers, who are all equally popular, from among the first `population` numbers."""
    buyers = population // LISTING_STRIDE * (LISTING_STRIDE - 1)
    return _buyer_numbers(random.integers(buyers, size=count, dtype=np.int32))


def allowed_kinds(kinds: Bytes, listings: Int32s) -> Bytes:
    """Changes and returns these kinds of edges to the listings: celebrities are only followed."""
    kinds[listings < CELEBRITIES * LISTING_STRIDE] = FOLLOW
    return kinds


def celebrities() -> Int32s:
    """The celebrities' numbers."""
    return np.arange(CELEBRITIES, dtype=np.int32) * LISTING_STRIDE


def listing_of_rank(rank: int) -> int:
    """The number of the listing with the `rank`-th highest degree, from 1, celebrities aside."""
    return (CELEBRITIES + rank - 1) * LISTING_STRIDE


@cache
def feature_tables(market: Marketplace) -> Float32s:
    shape = (_FEATURE_TABLES, 1 << TABLE_BITS, market.width)
    tables = market.random(Purpose.FEATURES).normal(0, _FEATURE_TABLES**-0.5, shape)
    return tables.astype(np.float32)


@cache
def _attribute_table(market: Marketplace) -> Float32s:
    shape = (1 << TABLE_BITS, market.attribute_width)
    return market.random(Purpose.ATTRIBUTES).uniform(0.1, 2, shape).astype(np.float32)


def _buyer_numbers(indexes: Int32s) -> Int32s:
    return indexes + indexes // (LISTING_STRIDE - 1) + 1

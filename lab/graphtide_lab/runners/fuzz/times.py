"""The decoders of questions, and those that differ with `keep`. Each function makes a target."""

from contextlib import suppress
from datetime import timedelta
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from graphtide.dataflow.in_process import MemoryFeed, run_together
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.gateway import arrow_streams, requests
from graphtide.graph.snapshot.snapshot import InMemory, Snapshot
from graphtide.graph.vertex_cut import Outdated, SplitList
from graphtide.model.files import load_model, stand_in
from graphtide.node.reads.query_connections import QuestionDesk
from graphtide.node.worker.answers import Answerer
from graphtide.protocol import queries, updates
from graphtide.protocol.errors import Error, InvalidInput
from graphtide.protocol.formats import UnknownFormat
from graphtide.protocol.keep import Keep
from graphtide.protocol.queries import QueryRequest, Topic
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Batch, Updates
from graphtide.snapshots import codec
from graphtide.tables.arrow import updates_from_table
from graphtide.tables.column_choices import NO_CHOICES
from graphtide.tables.json_updates import Update, updates_from_objects
from graphtide_lab.runners.fuzz import samples
from graphtide_lab.runners.fuzz.clients import is_a_batch
from graphtide_lab.runners.fuzz.mutation import Target
from graphtide_lab.runners.fuzz.nodes import resealed

_MODEL = load_model(stand_in(2, keep=Keep(timedelta(milliseconds=100), latest=3)))
_SCHEMA = _MODEL.schema
_EVERY_OP, _ADDITIONS = (0.6, 0.15, 0.15, 0.02, 0.08), (0.7, 0, 0.3, 0, 0)


def _batch(count: int, shares: tuple[float, ...] = _EVERY_OP) -> Batch:
    random = np.random.default_rng(count)
    src, dst, kind, time = random.integers([[8], [8], [2], [40]], size=(4, count))
    times = np.where(time < 10, NO_TIME, time).view("datetime64[ms]")
    columns = random.choice(len(shares), count, p=shares), src, dst, kind
    return updates.check(Updates(*columns, random.random((count, 2)), time=times), _SCHEMA)


class _Copy:
    """A lone worker, whose clock moves on with each batch."""

    def __init__(self, start: Snapshot | None = None) -> None:
        self.worker, self._feed = Worker(_MODEL, 0, 1, start, Tuning(hub_order=2)), MemoryFeed()
        self._feed.end = self.worker.position
        run_together([self.worker.join(self._feed)])

    def write(self, batch: Batch, step_ms: int = 1) -> None:
        self._feed.append(batch, self.worker.clock + step_ms)
        run_together([self.worker.window(self._feed)])
        self._feed.forget()
        samples.require_sound(self.worker.graph)


def timed_batch() -> Target:
    """As the sequencer looks at it, and then through a whole window."""
    copy = _Copy()

    def attempt(data: bytes) -> bool:
        times, _ = updates.times_in(data), updates.vertices_set_or_removed(data, data)
        try:
            batch = updates.decode(data, _SCHEMA)
        except InvalidInput:
            return False
        assert np.array_equal(times, np.where(batch.op <= 1, batch.time, NO_TIME))
        copy.write(batch)
        return True

    return Target([updates.encode(_batch(count)) for count in (1, 5, 20)], attempt)


def timed_snapshot() -> Target:
    """As `snapshot`, up to when most of its edges have expired."""
    (saved := _Copy()).write(_batch(40))

    def attempt(data: bytes) -> bool:
        try:
            copy = _Copy(codec.decode(InMemory(resealed(data)), SplitList(np.zeros(0, np.int64))))
        except (UnknownFormat, Outdated):
            return False
        if (copy.worker.position, copy.worker.clock) == (saved.worker.position, saved.worker.clock):
            copy.write(_batch(20), step_ms=120)
        return True

    return Target([b"".join(saved.worker.image().pieces())], attempt)


def question() -> Target:
    """Its topic, and then its body. Only one with the proof may see what is stored."""
    (copy := _Copy()).write(_batch(40))
    view: Any = SimpleNamespace(spare_bytes=0)
    answerer = Answerer(copy.worker, _MODEL, view, samples.TOKEN, QuestionDesk())
    proof = queries.admin_proof(samples.TOKEN)

    def attempt(data: bytes) -> bool:
        topic = int.from_bytes(data[:8], "little")
        with copy.worker.publication.visit() as base, suppress(Error):
            assert base is not None
            quickly, patiently = answerer._parse(QueryRequest(topic, 0, 0, data[8:]))
            assert topic == Topic.ASSUMING or data.endswith(proof)
            assert (quickly and quickly(base)) in (None, patiently(base))
            return True
        return False

    rests = [(Topic.ASSUMING, updates.encode(_batch(count, _ADDITIONS))) for count in (0, 1, 9)]
    rests += [(Topic.EDGES, (3).to_bytes(8, "little") + proof), (Topic.FEATURES, proof)]
    ids = np.array([1, 3, 77])
    seeds = [topic.to_bytes(8, "little") + queries.encode_body(ids, rest) for topic, rest in rests]
    return Target(seeds, attempt)


def timed_json_body() -> Target:
    rows = [Update(1, 0, 2, time="2026-01-31T12:00:00.25+01:00"), Update(1, "clear_edges", 2)]

    def decode(data: bytes) -> Updates:
        return updates_from_objects(requests.json(data, list[Update], max_values=1000), _SCHEMA)

    return Target([msgspec.json.encode(rows)], lambda it: is_a_batch(lambda: decode(it), _SCHEMA))


def timed_arrow_body() -> Target:
    kinds = pa.timestamp("ns", "UTC"), pa.timestamp("s"), pa.date32()
    times = [pa.array(["2026-01-31", None]), *(pa.array([20_000, None], each) for each in kinds)]
    tables = [pa.table({"op": [0, 1], "src": [1, 2], "dst": [3, 4], "time": t}) for t in times]

    def decode(data: bytes) -> Updates:
        return updates_from_table(
            arrow_streams.decode(data, 1000, NO_CHOICES.for_schema(_SCHEMA)), _SCHEMA
        )

    seeds = list(map(arrow_streams.encode, tables))
    return Target(seeds, lambda it: is_a_batch(lambda: decode(it), _SCHEMA))


TARGETS = [timed_batch, timed_snapshot, question, timed_json_body, timed_arrow_body]

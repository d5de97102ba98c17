"""Writing all embeddings, at one position, to a Parquet file, while the stream runs.

One replica's workers copy their embeddings after the same window (`node.worker.dumps`). The copies
are then fetched a piece at a time, so this process holds one row group at most. The file gets its
name only once it is whole. If a worker is lost with its copy, everything begins again.

A typed graph's file has a column `type`, and leaves out the types that have no embedding. If any
of the others has ids that are text, the integers of the rest are text too.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphtide.dataflow.ports import ALL_TYPES
from graphtide.log.connection import Log, NoAnswer
from graphtide.log.registry import Registry
from graphtide.log.sequencer_client import newest_position
from graphtide.metadata.description import read_description
from graphtide.metadata.membership import Assignment
from graphtide.metadata.topology import Replica, read_topology
from graphtide.node.worker.dumps import Answer, Begin, Fetch, Piece, Release, subject
from graphtide.protocol.arrays import Float32s
from graphtide.protocol.errors import InvalidInput, Unavailable
from graphtide.protocol.schema import TYPE_SHIFT, Schema
from graphtide.protocol.text_ids import NamedIds
from graphtide.protocol.type_names import embedding_width, vertex_type_number
from graphtide.system.files import draft_folder, sync
from graphtide.tables.arrow import embedding_column, id_column

ATTEMPTS = 4
ROW_GROUP_BYTES = 16 << 20

_REQUEST_S = 2.0
_POLL_S = 0.05
_answers: msgspec.msgpack.Decoder[Answer] = msgspec.msgpack.Decoder(Answer)

logger = logging.getLogger(__name__)


class DumpLimits(NamedTuple):
    timeout_s: float  # of each wait for a worker that makes no progress
    max_lag_s: float  # a replica that is further behind is not held up


class Dumped(NamedTuple):
    position: int
    model: str
    rows: int


class _Interrupted(Exception):
    """This attempt cannot succeed, but another may."""


class _Columns:
    """Turns the workers' ids and rows, which have the widest type's width, into the file's."""

    def __init__(self, replica: Replica, schema: Schema, only_type: str | None) -> None:
        self._names = pa.array([each.name for each in schema.vertex_types], pa.string())
        self._widths = np.array(replica.type_widths, np.int64)  # 0 for those that are left out
        self.vertex_type = ALL_TYPES
        if only_type is not None:
            number = self.vertex_type = vertex_type_number(only_type, schema)
            width = embedding_width(number, replica.type_widths, schema)
            self._widths = width * (np.arange(len(self._widths)) == number)
        widths = set(self._widths.tolist()) - {0} or {replica.output_width}
        embedding = pa.list_(pa.float32(), min(widths) if len(widths) == 1 else -1)
        self._graph = schema
        self._is_text = any(not schema.is_typed or self._widths[t] for t in schema.text_types)
        ids = pa.string() if self._is_text else pa.int64()
        named = [("type", pa.string())] if schema.is_typed else []
        self.schema = pa.schema([*named, ("id", ids), ("embedding", embedding)])

    def of(self, named: NamedIds, rows: Float32s) -> pa.RecordBatch:
        ids, own = named.ids, id_column(named, self._graph, is_text=self._is_text)
        if not len(self._names):
            return pa.record_batch([own, embedding_column(rows)], self.schema)
        widths = self._widths[ids >> TYPE_SHIFT]
        values = rows[np.arange(rows.shape[1]) < widths[:, None]]
        ids, ends = ids[widths > 0], np.append(0, widths[widths > 0].cumsum())
        lists = pa.ListArray.from_arrays(ends, values).cast(self.schema.field("embedding").type)
        names = self._names.take(ids >> TYPE_SHIFT)
        return pa.record_batch([names, own.filter(widths > 0), lists], self.schema)


async def dump(
    log: Log,
    path: Path,
    limits: DumpLimits,
    report: Callable[[float], None],
    only_type: str | None = None,
    model: str | None = None,
) -> Dumped:
    """The position covers all that was acknowledged before the call.

    Raises `Unavailable` once several attempts have each timed out.
    """
    try:
        with draft_folder(path) as draft:
            unfinished = draft / path.name
            dumped = await _attempt_patiently(log, unfinished, limits, report, only_type, model)
            sync(unfinished)
            unfinished.replace(path)
        sync(path.parent)
    except OSError as error:
        raise InvalidInput(f"cannot write {path}: {error}") from error
    return dumped


async def _attempt_patiently(
    log: Log,
    path: Path,
    limits: DumpLimits,
    report: Callable[[float], None],
    only_type: str | None,
    model: str | None,
) -> Dumped:
    for attempt in range(1, ATTEMPTS + 1):
        try:
            async with asyncio.timeout(limits.timeout_s):
                serving = (await read_topology(Registry(log))).named(model)
                schema = (await read_description(Registry(log))).schema
                at_least = await newest_position(log)
            replica = serving[-attempt % len(serving)]
            copies = _Copies(log, replica, _Columns(replica, schema, only_type), limits)
            return await _write(path, copies, at_least, report)
        except (_Interrupted, TimeoutError) as error:
            reason = str(error) or "the log does not answer"
            if attempt < ATTEMPTS:
                logger.warning("beginning again: %s", reason)
    raise Unavailable(f"no dump after {ATTEMPTS} attempts: {reason}")


class _Copies:
    """Those that one replica makes under one dump id."""

    def __init__(self, log: Log, replica: Replica, columns: _Columns, limits: DumpLimits) -> None:
        self.replica = replica
        self.columns = columns
        self.position: int | None = None  # known once there is a piece
        self.share = 0.0  # that has been fetched of the latest partition
        self._log = log
        self._limits = limits
        self._dump_id = secrets.randbits(62) + 1

    async def begin(self, at_least: int) -> None:
        max_lag_s = self._limits.max_lag_s
        request = Begin(self._dump_id, at_least, max_lag_s, self.columns.vertex_type)
        await self._insist(0, request, f"is silent, or over {max_lag_s:g} s behind (--max-lag)")

    async def pieces(self, partition: int) -> AsyncIterator[pa.RecordBatch]:
        row = 0
        while True:
            piece = await self._insist(partition, Fetch(self._dump_id, row), "has no copy")
            assert isinstance(piece, Piece)
            if self.position not in (None, piece.position):
                raise _Interrupted(f"replica {self.replica.number} was interrupted")
            self.position = piece.position
            ids = np.frombuffer(piece.ids, np.int64)
            rows = np.frombuffer(piece.embeddings, np.float32)
            named = NamedIds(ids, np.frombuffer(piece.words, np.int64))
            yield self.columns.of(named, rows.reshape(len(ids), self.replica.output_width))
            row += len(ids)
            self.share = row / piece.total_rows if row else 0.0
            if row == piece.total_rows:
                return

    def release(self) -> None:
        request = msgspec.msgpack.encode(Release(self._dump_id))
        for partition in range(self.replica.workers):
            self._log.publish(subject(Assignment(self.replica.number, partition)), request)

    async def _insist(self, partition: int, request: Begin | Fetch, otherwise: str) -> Piece | bool:
        """The first answer that is a piece, or True."""
        assignment, body = (
            Assignment(self.replica.number, partition),
            msgspec.msgpack.encode(request),
        )
        deadline_s, made = time.monotonic() + self._limits.timeout_s, 0.0
        while time.monotonic() < deadline_s:
            try:
                reply = await self._log.request(subject(assignment), body, _REQUEST_S)
                answer = _answers.decode(reply.body)
                if isinstance(answer, Piece) or answer is True:
                    return answer
                if isinstance(answer, str):
                    otherwise = f"gave up: {answer}"
                    break
                if answer > made:
                    deadline_s, made = time.monotonic() + self._limits.timeout_s, answer
            except NoAnswer as error:
                logger.debug("asking again: %s", error)
            await asyncio.sleep(_POLL_S)
        raise _Interrupted(f"replica {assignment.replica}, partition {partition} {otherwise}")


async def _write(
    path: Path, copies: _Copies, at_least: int, report: Callable[[float], None]
) -> Dumped:
    replica, schema, rows = copies.replica, copies.columns.schema, 0
    group: list[pa.RecordBatch] = []
    with pq.ParquetWriter(path, schema, compression="none", use_dictionary=["type"]) as file:
        try:
            await copies.begin(at_least)
            for partition in range(replica.workers):
                async for piece in copies.pieces(partition):
                    group.append(piece)
                    rows += len(piece)
                    if sum(each.nbytes for each in group) >= ROW_GROUP_BYTES:
                        await asyncio.to_thread(file.write_table, pa.Table.from_batches(group))
                        group.clear()
                        report((partition + copies.share) / replica.workers)
                report((partition + 1) / replica.workers)
        finally:
            copies.release()
        file.write_table(pa.Table.from_batches(group, file.schema))
        about = {"position": str(copies.position), "model": replica.model}
        file.add_key_value_metadata({f"graphtide.{key}": value for key, value in about.items()})
    assert copies.position is not None
    return Dumped(copies.position, replica.model, rows)

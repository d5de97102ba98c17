"""Which record batches a proxy stores: sound ones, while the log has room.

The sequencer refuses commits while the log is full, but a record batch is stored before it is
committed. So a writer that ignored refusals could fill the disks, if nothing stopped its appends.
A proxy therefore stores only `GRANT_BYTES` for each time that the sequencer says there is room.
"""

import asyncio
from collections.abc import Awaitable

from graphtide.log.connection import Log
from graphtide.log.messages import AdmissionQuery, checksum
from graphtide.log.nats.client.streams import PATIENCE_S, ProxyRefusal
from graphtide.log.record_batches import check_record_batch
from graphtide.log.sequencer_client import ask_until_answered
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema

GRANT_BYTES = 4 << 20  # three of these, each overdrawn by a record, fit in the room that disks keep

_RECORD_OVERHEAD_BYTES = 1 << 10


class Appends:
    """Keep `run` running."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._schema: Schema
        self._is_described = asyncio.Event()
        self._left_bytes = GRANT_BYTES
        self._reason = ""
        self._queue = asyncio.Lock()
        self._wants_grant = asyncio.Event()
        self._is_answered = asyncio.Event()

    async def refusal(self, record: bytes) -> ProxyRefusal | None:
        """Why it must not be stored, if so. It may have to wait for the sequencer, in turn."""
        await self._is_described.wait()
        try:
            check_record_batch(record, self._schema)
        except InvalidInput as error:
            return ProxyRefusal(str(error), checksum(record))
        async with self._queue:
            if self._left_bytes <= 0:
                self._is_answered.clear()
                self._wants_grant.set()
                await self._is_answered.wait()
            if self._left_bytes <= 0:
                return ProxyRefusal(self._reason)
            self._left_bytes -= len(record) + _RECORD_OVERHEAD_BYTES
            if self._left_bytes < GRANT_BYTES // 2:  # early, so that as a rule nobody waits
                self._wants_grant.set()
        return None

    async def run(self, schema: Awaitable[Schema | None]) -> None:
        """Never returns. Without a schema, no batch is ever taken."""
        if known := await schema:
            self._schema = known
            self._is_described.set()
        while True:
            await self._wants_grant.wait()
            answer = await ask_until_answered(self._log, AdmissionQuery(), PATIENCE_S)
            self._left_bytes, self._reason = 0 if answer.is_full else GRANT_BYTES, answer.reason
            self._wants_grant.clear()
            self._is_answered.set()

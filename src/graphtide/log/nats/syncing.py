"""Checking that someone else's servers sync a record to disk before they confirm it.

Only their system account can tell. A server that does not answer keeps its last verdict, so losing
one holds up no write.
"""

import asyncio

import msgspec

from graphtide.log.connection import Log
from graphtide.log.nats.raft import inspect_server
from graphtide.log.nats.setup import stream_health
from graphtide.log.rpc import if_answered


class _Settings(msgspec.Struct):
    sync_always: bool = False


class _JetStream(msgspec.Struct):
    config: _Settings


class _SettingsReport(msgspec.Struct):
    data: _JetStream | None = None  # None with an error


class SyncCheck:
    """`system` is a connection as `accounts.SYNC_USER`, which the servers may be refusing."""

    def __init__(self, log: Log, system: Log) -> None:
        self._log, self._system = log, system
        self._holders: set[str] = set()  # the servers that were last seen to confirm records
        self._syncs: dict[str, bool] = {}

    async def lacking(self) -> str:
        """Ask once, and say what the servers still need before a write is safe, if anything."""
        streams = [each for each in (await stream_health(self._log)).values() if each]
        current = {name for each in streams for name, is_so in each.is_current.items() if is_so}
        self._holders = current or self._holders
        await asyncio.gather(*map(self._ask, self._holders))
        if unsynced := [name for name in self._holders if self._syncs.get(name) is False]:
            return f"`sync_interval: always` on the NATS server {min(unsynced)}"
        if not self._holders or self._holders - self._syncs.keys():
            return (
                "word from the NATS servers that they sync, which needs all that "
                "`graphtide token --nats-accounts` prints in this release"
            )
        return ""

    async def _ask(self, name: str) -> None:
        answer = await if_answered(inspect_server(self._system, name, "JSZ"))
        if answer and (report := msgspec.json.decode(answer, type=_SettingsReport).data):
            self._syncs[name] = report.config.sync_always

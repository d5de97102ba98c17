"""The log's JetStream streams, and the few things that are done to them.

Every stream has three synced copies. An append is confirmed once two hold it. A read may come
from any copy, so what it returns was committed, but what it does not return may exist. The server
picks the copy at random, so while one is known to be unfit, reads are hedged.
"""

import asyncio
import base64
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import msgspec

from graphtide.log.connection import RETRY_PAUSE_S, Log, NoAnswer
from graphtide.log.nats.client.hedging import hedged
from graphtide.log.nats.client.link import Message

COPIES = 3
PATIENCE_S = 0.3  # before a small request is taken for lost
READ_PATIENCE_S = 0.1  # short: for a few seconds, a third of all reads go to a paused copy

_API_PATIENCE_S = 2.0
_WRONG_LAST_SEQUENCE = {10071, 10164}  # JetStream's error codes
_NO_SUCH_RECORD = 10037
SCAN_BYTES = 4 << 20
EXPECTED_HEADER = "Nats-Expected-Last-Subject-Sequence"


class Conflict(Exception):
    """A conditional append found something other than it expected, and did nothing."""


class AppendRefused(Exception):
    """A proxy did not pass an append on. Sending the same bytes again at once will not help."""

    def __init__(self, refusal: "ProxyRefusal") -> None:
        super().__init__(refusal.reason)
        self.refusal = refusal


class ProxyRefusal(msgspec.Struct, frozen=True):
    """What a proxy answers in place of a stream."""

    reason: str
    invalid_checksum: int | None = None  # of the bytes that it got, if they are at fault


class Record(NamedTuple):
    """A message as a stream holds it."""

    sequence: int
    subject: str
    message: Message


class StreamHealth(msgspec.Struct, frozen=True):
    """A stream, as its leader sees it."""

    name: str
    leader: str  # the name of a node
    current_copies: int
    first_sequence: int
    last_sequence: int
    size_bytes: int
    is_current: dict[str, bool]  # by the name of each node that should have a copy
    keys: int = 0


class _Refusal(msgspec.Struct):
    err_code: int = 0
    description: str = ""


class _Confirmation(msgspec.Struct):
    seq: int = 0
    error: _Refusal | None = None
    refused: ProxyRefusal | None = None


@dataclass(frozen=True)
class NatsStream:
    """A stream holds the subjects under its name, and its leader announces each new record."""

    name: str

    @property
    def announcements(self) -> str:
        """Where records are announced. Only servers may publish there."""
        return f"stored.{self.name}.>"

    async def create(self, log: Log) -> None:
        """Unless it exists. Raises `NoAnswer`."""
        settings = {
            "name": self.name,
            "subjects": [f"{self.name}.>"],
            "storage": "file",
            "num_replicas": COPIES,
            "allow_direct": True,
            "max_msgs_per_subject": 1 if self is REGISTRY else -1,
            "republish": {"src": f"{self.name}.>", "dest": self.announcements},
        }
        await self.call(log, "CREATE", settings)

    async def append(
        self,
        log: Log,
        key: str,
        body: bytes,
        headers: dict[str, str] | None = None,
        timeout_s: float = PATIENCE_S,
    ) -> int:
        """Try once, and return the sequence. Raises `NoAnswer`, `Conflict` or `AppendRefused`."""
        answer = await log.request(f"{self.name}.{key}", body, timeout_s, headers)
        confirmation = msgspec.json.decode(answer.body, type=_Confirmation)
        if confirmation.refused:
            raise AppendRefused(confirmation.refused)
        if confirmation.error is None:
            return confirmation.seq
        if confirmation.error.err_code in _WRONG_LAST_SEQUENCE:
            raise Conflict(confirmation.error.description)
        await asyncio.sleep(RETRY_PAUSE_S)
        raise NoAnswer(f"{self.name}: {confirmation.error.description}")

    async def get(self, log: Log, sequence: int, timeout_s: float = PATIENCE_S) -> Message | None:
        """One record from any copy, or None if that copy lacks it. Raises `NoAnswer`."""
        ask = partial(log.request, self.direct, b'{"seq":%d}' % sequence, timeout_s)
        answer = await (hedged(ask, timeout_s) if log.is_advised else ask())
        return None if answer.status else answer

    async def scan(
        self,
        log: Log,
        sequence: int,
        count: int,
        timeout_s: float = PATIENCE_S,
        max_bytes: int = SCAN_BYTES,
    ) -> list[Record]:
        """Up to `count` records of any one copy, from `sequence` on. Raises `NoAnswer`.

        The last is the one that reaches `max_bytes`.
        """
        query = {"seq": sequence, "batch": count, "max_bytes": max_bytes}
        return await self._read(log, query, timeout_s)

    async def scan_keys(
        self, log: Log, pattern: str, sequence: int, count: int, timeout_s: float
    ) -> tuple[list[Record], int]:
        """Like `scan`, for matching keys only. Also says how many more of them that copy has."""
        query = {"seq": sequence, "batch": count, "max_bytes": SCAN_BYTES}
        records = await self._read(
            log, query | {"next_by_subj": f"{self.name}.{pattern}"}, timeout_s
        )
        previous = 0
        for record in records:  # a server drops messages that a client is slow to take
            if record.message.header("Nats-Last-Sequence") != str(previous):
                raise NoAnswer(f"{self.name}: part of a scan was lost")
            previous = record.sequence
        return records, int(records[-1].message.header("Nats-Num-Pending")) if records else 0

    async def last_sequence(self, log: Log, pattern: str) -> int:
        """Of the leader's last record with a matching key, or 0. Raises `NoAnswer`."""
        query = {"last_by_subj": f"{self.name}.{pattern}"}
        result = await self.call(log, "MSG.GET", query, harmless=_NO_SUCH_RECORD)
        return int(result["message"]["seq"]) if "message" in result else 0

    async def latest(self, log: Log, keys: list[str], timeout_s: float) -> list[Record]:
        """The last record of each matching key, as of one moment of one copy. Raises `NoAnswer`."""
        query = {"multi_last": [f"{self.name}.{key}" for key in keys]}
        return await self._read(log, query, timeout_s)

    async def get_from_leader(self, log: Log, sequence: int) -> Message:
        """Like `get`, but slow, and from the leader's copy. Raises `NoAnswer` if it is missing."""
        found = (await self.call(log, "MSG.GET", {"seq": sequence}))["message"]
        headers, body = (base64.b64decode(found.get(part, "")) for part in ("hdrs", "data"))
        return Message(found["subject"], "", headers, body)

    async def trim(self, log: Log, sequence: int) -> None:
        """Drop the records before `sequence`. Raises `NoAnswer`."""
        if sequence > 1:  # JetStream would take 0 to mean everything
            await self.call(log, "PURGE", {"seq": sequence})

    async def delete(self, log: Log, pattern: str, sequence: int) -> None:
        """Drop the records with a matching key, up to `sequence`. Raises `NoAnswer`."""
        if sequence > 0:
            await self.call(log, "PURGE", {"filter": f"{self.name}.{pattern}", "seq": sequence + 1})

    async def keys(self, log: Log, pattern: str, timeout_s: float) -> tuple[str, int, list[str]]:
        """The leader, its last sequence, and up to 100,000 of its keys. Raises `NoAnswer`."""
        query = {"subjects_filter": f"{self.name}.{pattern}"}
        info = await self.call(log, "INFO", query, timeout_s=timeout_s)
        keys = [each.removeprefix(f"{self.name}.") for each in info["state"].get("subjects", {})]
        return info["cluster"].get("leader", ""), info["state"]["last_seq"], keys

    async def health(self, log: Log) -> StreamHealth:
        """Ask the leader. Raises `NoAnswer` if there is none."""
        info = await self.call(log, "INFO", {})
        state, cluster = info["state"], info["cluster"]
        if not cluster.get("leader"):
            raise NoAnswer(f"{self.name} has no leader")
        is_current = {each["name"]: each["current"] for each in cluster.get("replicas", [])}
        is_current[cluster["leader"]] = True
        extent = state["first_seq"], state["last_seq"], state["bytes"]
        copies, keys = sum(is_current.values()), state.get("num_subjects", 0)
        return StreamHealth(self.name, cluster["leader"], copies, *extent, is_current, keys)

    async def call(
        self,
        log: Log,
        verb: str,
        arguments: dict[str, Any],
        harmless: int | None = None,
        timeout_s: float = _API_PATIENCE_S,
    ) -> dict[str, Any]:
        """One call of JetStream's stream API. Raises `NoAnswer`, also for a harmful error."""
        subject = f"$JS.API.STREAM.{verb}.{self.name}"
        answer = await log.request(subject, msgspec.json.encode(arguments), timeout_s)
        result = msgspec.json.decode(answer.body, type=dict[str, Any])
        if "error" in result and result["error"].get("err_code", 0) != harmless:
            await asyncio.sleep(RETRY_PAUSE_S)
            raise NoAnswer(f"{subject}: {result['error'].get('description')}")
        return result

    @property
    def direct(self) -> str:
        """Where any copy can be asked for records."""
        return f"$JS.API.DIRECT.GET.{self.name}"

    async def _read(self, log: Log, query: dict[str, Any], timeout_s: float) -> list[Record]:
        body = msgspec.json.encode(query)
        ask = partial(log.request_many, self.direct, body, timeout_s, lambda each: each.status != 0)
        *found, _end = await (hedged(ask, timeout_s) if log.is_advised else ask())
        return [as_record(message) for message in found]


def as_record(message: Message) -> Record:
    """The record that a read returned, or that a leader announced."""
    return Record(int(message.header("Nats-Sequence")), message.header("Nats-Subject"), message)


SHARDS = tuple(NatsStream(f"shard{index}") for index in range(3))  # batches, in no order
ORDER = NatsStream("order")  # cuts
CHECKPOINTS = NatsStream("checkpoints")  # the sequencer's state, in parts
REGISTRY = NatsStream("registry")
STREAMS = (*SHARDS, ORDER, CHECKPOINTS, REGISTRY)

RECORD_BATCH_KEY, CUT_KEY, PART_KEY, BARRIER_KEY = "parcel", "cut", "part", "barrier"
# Those of the records that may have no headers. No other subject begins with one of these.
BARE_SUBJECTS = (
    *(f"{shard.name}.{RECORD_BATCH_KEY}" for shard in SHARDS),
    f"{ORDER.name}.{CUT_KEY}",
    f"{CHECKPOINTS.name}.{PART_KEY}",
    f"{REGISTRY.name}.{BARRIER_KEY}",
)

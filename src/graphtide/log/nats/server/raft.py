"""Looking into one NATS server's Raft groups, hurrying elections, and asking for handovers.

The answer to a request for votes that is made here reaches no server, and so is never counted.
"""

import asyncio
import struct
from collections.abc import Sequence
from itertools import cycle

import msgspec

from graphtide.log.connection import Log, NoAnswer
from graphtide.log.nats.client.streams import STREAMS
from graphtide.log.nats.server.accounts import ACCOUNT
from graphtide.log.nats.server.quorum import NOBODY, EntryId, Holding, RaftGroup, VoteRequest
from graphtide.log.nats.server.settings import SYSTEM_ACCOUNT, VOTE_REQUESTS

NO_REPLY = "_INBOX.nobody"

_VOTE_REQUEST = struct.Struct("<QQQ8s")  # term, last term, last index, candidate
_TO_ALL = f"{VOTE_REQUESTS}."
_PATIENCE_S = 1.0
_SYNCS_PER_REPORT = 25  # it takes the lock of each group and stream, and each may be held for two


class _RaftReport(msgspec.Struct):
    data: dict[str, dict[str, RaftGroup]] = {}  # by account, then by group


class _StreamDetail(msgspec.Struct):
    name: str
    state: Holding


class _AccountDetail(msgspec.Struct):
    stream_detail: list[_StreamDetail] = []


class _Storage(msgspec.Struct):
    account_details: list[_AccountDetail] = []


class _StorageReport(msgspec.Struct):
    data: _Storage = msgspec.field(default_factory=_Storage)


async def holdings(system: Log, node: str, sync_s: float = 0.0) -> dict[str, Holding]:
    """What the server called `node` holds of each stream. Raises `NoAnswer`."""
    answer = await inspect_server(system, node, "JSZ", sync_s, account=ACCOUNT, streams=True)
    accounts = msgspec.json.decode(answer, type=_StorageReport).data.account_details
    return {each.name: each.state for account in accounts for each in account.stream_detail}


async def raft_groups(system: Log, node: str, sync_s: float = 0.0) -> dict[str, RaftGroup]:
    """The working groups of the server called `node`. Raises `NoAnswer`."""
    groups: dict[str, RaftGroup] = {}
    for account in (SYSTEM_ACCOUNT, ACCOUNT):
        answer = await inspect_server(system, node, "RAFTZ", sync_s, account=account)
        groups |= msgspec.json.decode(answer, type=_RaftReport).data.get(account, {})
    return {name: group for name, group in groups.items() if group.state != "CLOSED"}


async def caught_up_nodes(system: Log, nodes: list[str]) -> set[str]:
    """The servers that hold all that any had applied when this was called, by their own account.

    A leader's account will not do: it takes a follower that has lost its disk for current, until
    it has something to send.
    """

    async def ask(asked: list[str]) -> dict[str, dict[str, RaftGroup]]:
        answers = await asyncio.gather(*(_groups_if_any(system, node) for node in asked))
        return {node: groups for node, groups in zip(asked, answers, strict=True) if groups}

    before = await ask(nodes)
    targets = [(name, each.applied) for groups in before.values() for name, each in groups.items()]
    return {
        node
        for node, groups in (await ask(list(before))).items()
        if all(name in groups and groups[name].holds(index) for name, index in targets)
    }


async def _groups_if_any(system: Log, node: str) -> dict[str, RaftGroup]:
    try:
        return await raft_groups(system, node)
    except NoAnswer:
        return {}


def call_election(system: Log, group: str, call: VoteRequest, prefix: str = _TO_ALL) -> None:
    """The subject's `prefix` decides which servers are asked: by default, all."""
    request = _VOTE_REQUEST.pack(call.term, *call.last_entry, call.candidate)
    system.publish(prefix + group, request, NO_REPLY)


def last_entry_of_candidate(request: bytes) -> EntryId:
    """Where the log ends that a request for votes speaks for."""
    _, term, index, _ = _VOTE_REQUEST.unpack_from(request)
    return term, index


def end_term(system: Log, group: str, term: int, prefix: str = _TO_ALL) -> None:
    """Have the leader step down, and nobody stand: all vote for a log that is longer than any."""
    call_election(system, group, VoteRequest(term + 1, (term + 1, 0)), prefix)


def put_off_standing(system: Log, group: str, view: RaftGroup, prefix: str) -> None:
    """A follower waits anew whenever it grants a vote, also one that it has cast before."""
    for candidate in filter(None, (view.leader.encode(), NOBODY)):
        call_election(system, group, VoteRequest(view.term, (view.term + 1, 0), candidate), prefix)


def hand_over_streams(log: Log, heirs: Sequence[str]) -> None:
    """Ask the leader of every stream to make way. That is JetStream's public API.

    Each stream has its own one of the `heirs`, so a request that comes late or twice moves nothing.
    """
    for stream, heir in zip(STREAMS, cycle(heirs)):
        log.publish(f"$JS.API.STREAM.LEADER.STEPDOWN.{stream.name}", _preferring(heir), NO_REPLY)


def hand_over_metadata(system: Log, heir: str) -> None:
    """Likewise for JetStream's own group. While that has no leader, no stream is handed over."""
    system.publish("$JS.API.META.LEADER.STEPDOWN", _preferring(heir), NO_REPLY)


def _preferring(node: str) -> bytes:
    return msgspec.json.encode({"placement": {"preferred": node}})


async def inspect_server(
    system: Log, node: str, report: str, sync_s: float = 0.0, **options: object
) -> bytes:
    """One of the reports of the server called `node`, as JSON. Raises `NoAnswer`.

    It waits longer for a server whose disk takes `sync_s` to sync.
    """
    query = msgspec.json.encode({"server_name": node, "exact_match": True, **options})
    timeout_s = _PATIENCE_S + _SYNCS_PER_REPORT * sync_s
    return (await system.request(f"$SYS.REQ.SERVER.PING.{report}", query, timeout_s)).body

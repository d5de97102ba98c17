"""Looking into one NATS server's Raft groups, hurrying elections, and asking for handovers.

A request for votes that is made here is for a candidate that does not exist, and so never leads.
"""

import asyncio
import struct
from collections.abc import Sequence
from itertools import cycle

import msgspec

from graphtide.log.connection import Log, NoAnswer
from graphtide.log.nats.server.accounts import ACCOUNT
from graphtide.log.nats.server.quorum import NOBODY, EntryId, Holding, RaftGroup
from graphtide.log.nats.server.settings import SYSTEM_ACCOUNT, VOTE_REQUESTS
from graphtide.log.nats.streams import STREAMS

NO_REPLY = "_INBOX.nobody"

_VOTE_REQUEST = struct.Struct("<QQQ8s")  # term, last term, last index, candidate
_PATIENCE_S = 1.0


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


async def holdings(system: Log, node: str) -> dict[str, Holding]:
    """What the server called `node` holds of each stream. Raises `NoAnswer`."""
    answer = await inspect_server(system, node, "JSZ", account=ACCOUNT, streams=True)
    accounts = msgspec.json.decode(answer, type=_StorageReport).data.account_details
    return {each.name: each.state for account in accounts for each in account.stream_detail}


async def raft_groups(system: Log, node: str) -> dict[str, RaftGroup]:
    """The working groups of the server called `node`. Raises `NoAnswer`."""
    groups: dict[str, RaftGroup] = {}
    for account in (SYSTEM_ACCOUNT, ACCOUNT):
        answer = await inspect_server(system, node, "RAFTZ", account=account)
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


def call_election(
    system: Log, group: str, term: int, last_entry: EntryId, prefix: str = f"{VOTE_REQUESTS}."
) -> None:
    """Ask for votes, as a candidate whose log ends at this term and index.

    Members who have more refuse, and soon stand themselves. The others grant it, and do not.
    The subject's `prefix` decides which servers are asked: by default, all.
    """
    request = _VOTE_REQUEST.pack(term, *last_entry, NOBODY)
    system.publish(prefix + group, request, NO_REPLY)


def last_entry_of_candidate(request: bytes) -> EntryId:
    """Where the log ends that a request for votes speaks for."""
    _, term, index, _ = _VOTE_REQUEST.unpack_from(request)
    return term, index


def end_term(system: Log, group: str, term: int) -> None:
    """Have the leader step down, and nobody stand: all vote for a log that is longer than any."""
    call_election(system, group, term + 1, (term + 1, 0))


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


async def inspect_server(system: Log, node: str, report: str, **options: object) -> bytes:
    """One of the reports of the server called `node`, as JSON. Raises `NoAnswer`."""
    query = msgspec.json.encode({"server_name": node, "exact_match": True, **options})
    return (await system.request(f"$SYS.REQ.SERVER.PING.{report}", query, _PATIENCE_S)).body

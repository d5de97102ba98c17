"""Carrying requests for votes between the servers, whose routes do not: see `rejoin`.

Each request passes the candidate's own node, and then the voter's. Either may find the candidate's
log too short. The request then still arrives, so that a server with a longer log stands at once,
but it has lost its reply subject, and so the vote is never counted. A request of a copy that
may not lead goes no further than its own node.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator

from graphtide.log.connection import Log
from graphtide.log.nats.client.link import Message
from graphtide.log.nats.server.raft import NO_REPLY, last_entry_of_candidate
from graphtide.log.nats.server.rejoin import RejoinGate
from graphtide.log.nats.server.settings import VOTE_REQUESTS

_RELAYED = "votes"  # followed by the node that sends it on, and the group
_CALLED = "calls"  # followed by the node that it is for, and the group


def to_node(node: str) -> str:
    """How the subject of a request begins, to reach only that node's server."""
    return f"{_CALLED}.{node.encode().hex()}."


class VoteRelay:
    """For one run of one server. `system` is a connection to that server alone."""

    def __init__(
        self, system: Log, node: str, gate: RejoinGate, may_lead: Callable[[str], bool]
    ) -> None:
        self._may_lead = may_lead
        self._system = system
        self._node = node
        self._prefix = f"{_RELAYED}.{node.encode().hex()}."
        self._gate = gate
        self._echoes = Counter[tuple[str, bytes]]()  # what was delivered is also heard here

    @contextlib.contextmanager
    def relaying(self) -> Iterator[None]:
        """For as long as the block runs."""
        with (
            self._system.subscription(f"{VOTE_REQUESTS}.*", self._send_on),
            self._system.subscription(f"{_RELAYED}.*.*", self._deliver),
            self._system.subscription(f"{to_node(self._node)}*", self._deliver),
        ):
            yield

    def _send_on(self, request: Message) -> None:
        if self._echoes[key := (_group(request), request.body)]:
            self._echoes -= Counter([key])
        elif self._may_lead(_group(request)):
            self._pass_to(self._prefix, request)

    def _deliver(self, request: Message) -> None:
        if not request.subject.startswith(self._prefix):
            self._echoes[_group(request), request.body] += 1
            self._pass_to(f"{VOTE_REQUESTS}.", request)

    def _pass_to(self, prefix: str, request: Message) -> None:
        group = _group(request)
        counts = self._gate.may_vote_for(group, last_entry_of_candidate(request.body))
        self._system.publish(prefix + group, request.body, request.reply if counts else NO_REPLY)


def _group(request: Message) -> str:
    return request.subject.rpartition(".")[2]

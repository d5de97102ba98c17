"""What workers and spares tell each other about stragglers, over the log's connection."""

import asyncio
import math
import time
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager

import msgspec

from graphtide.log.connection import MOST_PATIENCE_S, Log, Message
from graphtide.log.rpc import answering, if_answered, scatter_gather
from graphtide.metadata.membership import Member
from graphtide.metadata.worker_faults import Fault
from graphtide.node.worker.stragglers.diagnosis import Vitals
from graphtide.protocol.access import Address

ANSWER_TIMEOUT_S = 1.0
REQUEST_LIFE_S = 3.0

_KEPT_S = 60.0
_REQUESTS_SUBJECT = "workers.stragglers"
_SPARES_SUBJECT = "workers.spare-addresses"


def answering_with_vitals(
    log: Log, node: str, vitals: Callable[[], Vitals]
) -> AbstractContextManager[None]:
    return answering(log, _vitals_subject(node), lambda: msgspec.msgpack.encode(vitals()))


async def gather_vitals(log: Log, nodes: Iterable[str]) -> dict[str, Vitals]:
    """Of those that answer in time, by node. The asker's own slow link is not held against them."""
    wait_s = ANSWER_TIMEOUT_S + log.round_trip_s
    patience_s = wait_s + MOST_PATIENCE_S  # a request that timed out would move the connection
    questions = (log.request(_vitals_subject(node), b"", patience_s) for node in set(nodes))
    answers = await asyncio.gather(*(if_answered(each, wait_s) for each in questions))
    found = (msgspec.msgpack.decode(each.body, type=Vitals) for each in answers if each)
    return {vitals.node: vitals for vitals in found}


def _vitals_subject(node: str) -> str:
    return f"workers.vitals.{node.encode().hex()}"


def report_loss(log: Log, node: str, own_host: str) -> None:
    """Tell a peer that what is sent to it gets lost, which only the sender's kernel counts."""
    log.publish(_losses_subject(node), own_host.encode())


class ReportedLosses:
    """The hosts that have lately reported them to one worker."""

    def __init__(self) -> None:
        self._heard_s: dict[str, float] = {}

    def listening(self, log: Log, node: str) -> AbstractContextManager[None]:
        return log.subscription(_losses_subject(node), self._note)

    def hosts(self) -> set[str]:
        oldest_s = time.monotonic() - REQUEST_LIFE_S
        self._heard_s = {host: at_s for host, at_s in self._heard_s.items() if at_s >= oldest_s}
        return set(self._heard_s)

    def _note(self, message: Message) -> None:
        self._heard_s[message.body.decode(errors="replace")] = time.monotonic()


def _losses_subject(node: str) -> str:
    return f"workers.losses.{node.encode().hex()}"


def answering_as_spare(log: Log, address: Address) -> AbstractContextManager[None]:
    """Offer a TCP address against which workers can test their network."""
    return answering(log, _SPARES_SUBJECT, lambda: msgspec.msgpack.encode(address))


async def addresses_of_spares(log: Log) -> list[Address]:
    found: list[Address] = []

    def take(answer: bytes) -> bool:
        found.append(msgspec.msgpack.decode(answer, type=Address))
        return False

    await scatter_gather(log, [_SPARES_SUBJECT], take, ANSWER_TIMEOUT_S + log.round_trip_s)
    return found


def request_replacement(log: Log, incarnation: str, fault: Fault) -> None:
    """Tell the spares. It holds for `REQUEST_LIFE_S`."""
    log.publish(_REQUESTS_SUBJECT, msgspec.msgpack.encode((incarnation, fault)))


class ReplacementRequests:
    """Those that a spare has lately heard."""

    def __init__(self) -> None:
        self._heard: dict[str, tuple[Fault, float]] = {}  # by incarnation
        self._repeats: dict[str, int] = {}  # likewise, since `has_insisted` was first called

    def listening(self, log: Log) -> AbstractContextManager[None]:
        return log.subscription(_REQUESTS_SUBJECT, self._note)

    def fault_of(self, member: Member | None) -> Fault | None:
        """Why that worker is asking to be replaced, if it is."""
        fault, at_s = self._heard.get(member.incarnation if member else "", (None, -math.inf))
        return fault if time.monotonic() - at_s <= REQUEST_LIFE_S else None

    def askers(self) -> set[str]:
        """The incarnations that are asking."""
        oldest_s = time.monotonic() - REQUEST_LIFE_S
        return {key for key, (_, at_s) in self._heard.items() if at_s >= oldest_s}

    def has_insisted(self, member: Member) -> bool:
        """Whether that worker has looked again since the first such call, and has still asked.

        That takes two requests, since the first may come of a look that had begun already.
        """
        return self._repeats.setdefault(member.incarnation, 0) >= 2

    def last_cause(self, member: Member | None) -> str:
        """Why it last asked, or nothing if it never did."""
        heard = self._heard.get(member.incarnation if member else "")
        return heard[0].cause if heard else ""

    def _note(self, message: Message) -> None:
        incarnation, fault = msgspec.msgpack.decode(message.body, type=tuple[str, Fault])
        now_s = time.monotonic()
        self._heard = {key: e for key, e in self._heard.items() if now_s - e[1] < _KEPT_S}
        self._heard[incarnation] = fault, now_s
        self._repeats = {
            key: count + (key == incarnation)
            for key, count in self._repeats.items()
            if key in self._heard
        }

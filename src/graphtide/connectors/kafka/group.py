"""What all the partitions of a member of a consumer group share."""

import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from confluent_kafka import Message

from graphtide.connectors.kafka.compaction import GapReader
from graphtide.connectors.kafka.earlier_records import KeepAlive
from graphtide.connectors.kafka.state_copy import StateCopy
from graphtide.connectors.kafka.topics import Key, Topics
from graphtide.connectors.streams import Destination


@dataclass(frozen=True)
class ConsumerGroup:
    name: str
    destination: Destination
    sources: dict[str, str]  # by topic, the name that the cluster knows it by
    topics: Topics
    gaps: GapReader
    reread: Callable[[Key, int, int], Iterable[Message]]
    state: Path  # the folder for this cluster
    copies: dict[str, StateCopy]  # by topic. It is used only if that has a state.
    starts_at_committed: bool = False
    accepted_losses: frozenset[str] = frozenset()
    has_snapshot: bool = True
    needs_schemas: bool = True
    keep_alive: KeepAlive = lambda: None
    fetched_until: Callable[[Key], int] = lambda _: 0  # the member has all that it will get before
    now_s: Callable[[], float] = time.time

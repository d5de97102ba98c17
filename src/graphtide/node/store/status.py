"""What stores say about their ports when asked over the log's connection."""

import msgspec

from graphtide.log.connection import Log
from graphtide.log.questions import canvass
from graphtide.node.listener import Connections

CONNECTIONS_SUBJECT = "stores.connections"


async def gather_store_connections(log: Log, timeout_s: float) -> list[Connections]:
    """Those of each store that answers in time."""
    answers: list[Connections] = []

    def take(answer: bytes) -> bool:
        answers.append(msgspec.msgpack.decode(answer, type=Connections))
        return False

    await canvass(log, [CONNECTIONS_SUBJECT], take, timeout_s)
    return answers

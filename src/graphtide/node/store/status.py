"""What stores say about their ports and their nodes' disks when asked over the log's connection."""

import msgspec

from graphtide.log.connection import Log
from graphtide.log.rpc import scatter_gather
from graphtide.metadata.worker_totals import Connections

STATUS_SUBJECT = "stores.status"


class StoreStatus(msgspec.Struct):
    connections: Connections
    free_bytes: int  # on its disk
    upload_bytes: int  # in files that are not yet whole
    output_bytes: int  # in the file that its node's processes log to; 0 if that is a pipe


async def gather_store_status(log: Log, timeout_s: float) -> list[StoreStatus]:
    """That of each store that answers in time."""
    answers: list[StoreStatus] = []

    def take(answer: bytes) -> bool:
        answers.append(msgspec.msgpack.decode(answer, type=StoreStatus))
        return False

    await scatter_gather(log, [STATUS_SUBJECT], take, timeout_s)
    return answers

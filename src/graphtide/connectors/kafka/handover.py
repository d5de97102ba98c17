"""Keeping a group from going on in a partition that another group has taken over.

Its processes may still run, and they look at their claims only as they begin. So its bookmark is
marked, and they can no longer move that. The mark is the lowest bit of an offset's count.
"""

import msgspec

from graphtide.connectors.streams import Destination, OffsetBookmark, Stream
from graphtide.log.messages import Identity, Verdict
from graphtide.log.named_writers import move_bookmark

MARK = 1


def hand_over(destination: Destination, writer: str, offset: int) -> bool:
    """False if that group has already gone beyond `offset`."""

    def move(old: bytes, new: bytes) -> bytes:
        return destination.submit(move_bookmark(destination.sender.log, writer, old, new)).result()

    found = move(b"", b"")
    while found:
        theirs = msgspec.msgpack.decode(found, type=OffsetBookmark)
        if theirs.first[1] & MARK or theirs.end[0] > offset:
            return theirs.end[0] <= offset
        first = theirs.first[0], theirs.first[1] | MARK
        end = first if theirs.first == theirs.end else theirs.end
        marked = msgspec.structs.replace(theirs, first=first, end=end)
        found = move(found, msgspec.msgpack.encode(marked))
    return False


def is_finished(destination: Destination, writer: str, theirs: OffsetBookmark) -> bool:
    """Whether the batch that a group's bookmark names has been applied."""
    if theirs.first == theirs.end:
        return True
    question = destination.sender.withdraw(Identity(writer, theirs.sequence))
    return destination.submit(question).result() is Verdict.DONE


def is_handed_over(stream: Stream) -> bool:
    """For one that has just been opened."""
    return bool((stream.saved.first if stream.saved else stream.applied)[1] & MARK)

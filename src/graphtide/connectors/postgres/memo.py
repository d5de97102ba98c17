"""What a slot's bookmark remembers of the database, to tell whether it may still be followed."""

from enum import IntEnum

import msgspec

from graphtide.connectors.postgres.catalogue import ShapeChecksums
from graphtide.connectors.postgres.sums import NO_ROWS, Sums
from graphtide.connectors.streams import Stream

MOST_HELD = 127  # that a memo counts, in one byte
ALL_HELD = 2  # every row that was set aside as too far ahead is listed, or the user has said so


class Compared(IntEnum):
    """What the last comparison found, until the stream has reached the moment of it."""

    PASSED = 0
    EQUAL = 1
    ACCEPTED = 2  # a difference, which the sums no longer show


class SlotMemo(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """As of the bookmark's end. Bookmarks from before there were memos have only the defaults.

    A bookmark holds two of these, and then has only a byte to spare.
    """

    mapping: int = 0  # a checksum of its entries
    copy: int = 0  # the digest of the staged copy; until there is one, the claim on the slot's name
    shape: ShapeChecksums | None = None  # under which `rows` is known to be right
    rows: Sums = NO_ROWS
    commit_lsn: int = 0  # of the last transaction that changed a mapped table
    commit_us: int = 0
    xid: int = 0  # of the last that queries could not see yet, or else of that one
    compared: Compared = Compared.PASSED
    held: int = 0  # the total of `HeldTable`
    held_state: bool | int = False  # `ALL_HELD`, or whether 0.8.0 or 0.9.0 has looked for more


def memo_of(stream: Stream) -> SlotMemo:
    return msgspec.convert(stream.memo or (), SlotMemo)


def split_transactions(stream: Stream) -> list[tuple[int, ShapeChecksums | None]]:
    """The LSNs of those that may have been applied in part, each with its shape at the time."""
    ends = (stream.applied, stream.first_memo), (stream.bookmarked, stream.memo)
    return [
        (lsn, msgspec.convert(memo or (), SlotMemo).shape) for (lsn, count), memo in ends if count
    ]


def remember(stream: Stream, **fields: object) -> None:
    stream.memo = msgspec.structs.replace(memo_of(stream), **fields)

"""What `publish` needs of a store: a *sink* for one feed's rows, with a marker beside them.

The marker says whose rows they are, and counts the writes. Each write replaces it, and happens only
if it was as expected. So a publisher notices a store that has lost writes, and another publisher.
"""

import re
from collections.abc import Sequence
from contextlib import AbstractContextManager
from typing import NamedTuple, Protocol
from urllib.parse import unquote

import msgspec

from graphtide.client.feed.sent_rows import FeedChange
from graphtide.protocol.errors import Error, InvalidInput
from graphtide.protocol.pages import NEVER

UNREADABLE = (
    "--to has a URL that cannot be read. It is not shown, since it may hold a password. "
    "Within a part of a URL, write %25 for %, %40 for @ and %2F for /"
)


class SinkError(Error):
    """A store cannot be published to. The message says what to do."""


class SinkDown(SinkError):
    """Connecting again may be all that it takes."""


class SinkMarker(msgspec.Struct, frozen=True):
    """It is stored as JSON, for readers too."""

    cluster: str
    type: str
    generation: int  # higher for each publisher that takes over
    publisher: str = ""
    writes: int = 0
    model: str = ""
    through: int = NEVER

    def encode(self) -> str:
        return msgspec.json.encode(self).decode()

    @staticmethod
    def decode(text: str | bytes, where: str) -> "SinkMarker":
        try:
            return msgspec.json.decode(text, type=SinkMarker)
        except msgspec.DecodeError:
            raise SinkError(f"{where} holds something that Graphtide did not write") from None


class SinkRows(NamedTuple):
    """What a feed's rows are."""

    type: str
    has_text_ids: bool
    width: int

    @property
    def default_name(self) -> str:
        """Of a table or a topic."""
        return "graphtide_" + re.sub(r"\W", "_", self.type, flags=re.ASCII)


class Sink(Protocol):
    """Its methods are called inside `connected`."""

    name: str  # for messages. It has no password
    most_bytes: int  # of embeddings in one write

    def connected(self) -> AbstractContextManager[None]:
        """It turns the library's errors in its block into `SinkError`."""

    def marker(self) -> SinkMarker | None:
        """Raises `SinkError` if the place is in use for something else."""

    def claim(self, old: SinkMarker | None, new: SinkMarker) -> Sequence[int | str] | None:
        """Replace the marker, and return the ids that are held. None if it was not `old`."""

    def write(self, old: SinkMarker, new: SinkMarker, change: FeedChange) -> bool:
        """Likewise with some rows. It may change nothing at all, only to compare the marker."""


def take_option(url: str, name: str) -> tuple[str, str | None]:
    """The URL without this part of its query, and the value of that."""
    start, _, query = url.partition("?")
    if "@" in start.partition("://")[2].partition("/")[2] or re.search(r"^[^=]*@", query):
        raise InvalidInput(UNREADABLE)  # or a part of a password would pass for the host
    parts = query.split("&")
    own = [unquote(each.partition("=")[2]) for each in parts if each.startswith(f"{name}=")]
    rest = "&".join(each for each in parts if not each.startswith(f"{name}="))
    return f"{start}?{rest}" if rest else start, own[-1] if own else None

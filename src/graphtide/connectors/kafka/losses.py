"""Stops that a user may go past, once, by naming the very offset in `accept_loss`."""

import re

from graphtide.connectors.streams import SourceError

# A setting that is off by default. It gains only that a connector goes on with a graph which
# differs from its source, so turn it on only where a stop names it and a reload costs more than
# the difference. It names an offset, and what a record there shows, so it excuses no other loss.
# See journal/kafka-streams-by-topic.md.
ACCEPT_LOSS = "accept_loss"

_PLACE = re.compile(r"[\w.-]+/\d+/\d+(?:/[a-z]+)?")


class Loss(SourceError):
    """Some records, or some deletes, will never be read."""

    def __init__(self, reason: str, places: frozenset[str]) -> None:
        super().__init__(
            f"{reason}. To go on with a graph that may differ from its source, put "
            f'{ACCEPT_LOSS} = "{" ".join(sorted(places))}" in [kafka]'
        )
        self.reason, self.places = reason, places


def place_of(topic: str, partition: int, offset: int, cause: str = "") -> str:
    """Without a `cause`, it is that the record is missing."""
    return f"{topic}/{partition}/{offset}/{cause}".rstrip("/")


def places_in(setting: str) -> frozenset[str]:
    return frozenset(_PLACE.findall(setting))

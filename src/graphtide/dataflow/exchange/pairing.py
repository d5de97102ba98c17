"""Two exchanges for the rounds of one. A round waits for everyone, however little it carries."""

from collections.abc import Iterator
from itertools import zip_longest

import numpy as np

from graphtide.dataflow.ports import Round
from graphtide.protocol.arrays import Bytes

_DIVIDER = np.zeros(2, np.uint8)  # no exchange has a chunk of this length


def together(first: Iterator[Round], second: Iterator[Round]) -> Iterator[Round]:
    """The rounds of two exchanges on one grid, neither of which needs the other's result."""
    for one, other in zip_longest(first, second):
        yield _Pair(one, other) if one and other else one or other


class _Pair:
    """Two rounds among the same peers. A divider comes before the second's chunks, if any."""

    def __init__(self, first: Round, second: Round) -> None:
        self.peers = first.peers
        self._first, self._second = first, second
        self._divided: set[int] = set()

    def outgoing(self, peer: int) -> Iterator[Bytes]:
        yield from self._first.outgoing(peer)
        for number, chunk in enumerate(self._second.outgoing(peer)):
            if number == 0:
                yield _DIVIDER
            yield chunk

    def receive(self, peer: int, chunk: Bytes) -> None:
        if peer in self._divided:
            self._second.receive(peer, chunk)
        elif len(chunk) == len(_DIVIDER):
            self._divided.add(peer)
        else:
            self._first.receive(peer, chunk)

"""Waiting for descriptors. `select.select` fails in a process that has over 1,023 of them."""

import select
from collections.abc import Iterable
from typing import Protocol, TypeVar


class _HasDescriptor(Protocol):
    def fileno(self) -> int: ...


_Source = TypeVar("_Source", bound=int | _HasDescriptor)


def readable(sources: Iterable[_Source], timeout_s: float | None = None) -> list[_Source]:
    """Those that have something to read, or have ended, as soon as there are any."""
    by_descriptor = {each if isinstance(each, int) else each.fileno(): each for each in sources}
    poll = select.poll()
    for descriptor in by_descriptor:
        poll.register(descriptor, select.POLLIN)
    ready = poll.poll(None if timeout_s is None else 1000 * max(timeout_s, 0))
    return [by_descriptor[descriptor] for descriptor, _ in ready]

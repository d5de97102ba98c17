"""Stopping a command with a signal, wherever in its code that arrives.

Python raises the interrupt in whatever it is running. It drops one that is raised in a finalizer,
and a lock that was half taken, or a library whose callback it ends, raises another error for it.
"""

import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager

_AGAIN_S = 0.01


@contextmanager
def interrupted_by(*numbers: signal.Signals) -> Iterator[None]:
    """Each of these signals that is not ignored ends the block with `KeyboardInterrupt`."""
    arrived: list[int] = []
    report = sys.unraisablehook

    def interrupt(number: int, frame: object) -> None:
        arrived.append(number)
        raise KeyboardInterrupt

    def on_dropped(dropped: "sys.UnraisableHookArgs") -> None:
        if dropped.exc_type is KeyboardInterrupt:  # raised from here, it would be dropped again
            signal.signal(signal.SIGALRM, interrupt)
            signal.setitimer(signal.ITIMER_REAL, _AGAIN_S)
        else:
            report(dropped)

    for number in numbers:
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, interrupt)
    sys.unraisablehook = on_dropped
    try:
        yield
    except (RuntimeError, SystemError) as error:
        if arrived:
            raise KeyboardInterrupt from error
        raise
    finally:
        sys.unraisablehook = report

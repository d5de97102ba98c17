"""Ctrl-C at a chosen moment of a call."""

import itertools
import sys
from collections.abc import Callable


def _interrupt() -> None:
    raise KeyboardInterrupt


def is_interrupted(
    call: Callable[[], object], moment: int, handler: Callable[[], None] = _interrupt
) -> bool:
    """Python heeds a signal as a function begins, and after a builtin."""
    moments = itertools.count()

    def strike(_frame, event, _argument):
        if event in ("call", "c_return") and next(moments) == moment:
            handler()

    try:
        sys.setprofile(strike)
        call()
        sys.setprofile(None)
    except KeyboardInterrupt:
        return True
    return False

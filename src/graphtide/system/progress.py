"""How a long operation tells its caller how far it has got."""

from collections.abc import Callable

Report = Callable[[str, float | None], None]  # what is being done, and the fraction that is done


def report_nothing(activity: str, fraction: float | None) -> None:
    """The `Report` of a caller who shows no progress."""

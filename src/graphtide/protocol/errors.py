"""Every error that a caller is expected to handle. Anything else is a bug."""


class Error(Exception):
    """The base of all of Graphtide's errors."""


class InvalidInput(Error):
    """The input was refused, and nothing of it was applied."""


class InvalidRow(InvalidInput):
    """One row is at fault. It counts from 0."""

    def __init__(self, row: int, reason: str) -> None:
        super().__init__(row, reason)
        self.row = row
        self.reason = reason

    def __str__(self) -> str:
        return f"row {self.row}: {self.reason}"


class Overloaded(Error):
    """The write was certainly not applied, by any attempt. Try later."""


class OutcomeUnknown(Error):
    """A write timed out. Repeat it with this `writer` and `sequence` to apply it exactly once."""

    def __init__(self, writer: str, sequence: int) -> None:
        super().__init__(writer, sequence)
        self.writer = writer
        self.sequence = sequence
        self.reason = ""  # if more is known than that it timed out

    def __str__(self) -> str:
        reason = f" ({self.reason})" if self.reason else ""
        return (
            f"the write may or may not have been saved{reason}; repeat it with "
            f"writer={self.writer!r}, sequence={self.sequence}"
        )


class Unavailable(Error):
    """A read could not be answered in time."""


class Unconfirmed(OutcomeUnknown, Unavailable):
    """A request got no answer, and may yet take effect. Repeat it as it was: it has no writer."""

    def __init__(self, reason: str) -> None:
        super().__init__("", 0)
        self.args, self.reason = (reason,), reason

    def __str__(self) -> str:
        return f"{self.reason}, and the request may or may not take effect"


class Unauthorized(Error):
    """The credentials are missing or wrong."""


class AnotherCluster(Unauthorized):
    """The addresses lead to a cluster other than the one that was connected to, or to two."""

    def __str__(self) -> str:
        return (
            "another cluster with the same token answers at these addresses. If it has replaced "
            "the first, whose positions do not hold in it, switch off the old log nodes and "
            "connect again"
        )


class CopiedFolder(InvalidInput):
    """A cluster's folder is a copy, or was moved to another disk, and has not been told which."""


class ClusterError(Error):
    """A cluster could not be started, inspected or stopped. The message says what to do."""

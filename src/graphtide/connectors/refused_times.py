"""Keeping a record refused after the clock has caught up with its time. No I/O.

Every other verdict depends on the record alone. This one must be remembered, or else a record that
is read again after a crash could be both applied and among the dead letters.
"""

Offset = tuple[int, int]  # the source's own number, and a count of the records that share it
Refusal = tuple[Offset, int]  # no record up to this offset may have this time, or a later one
Refusals = tuple[Refusal, ...]

# A refusal covers later records too, until the cluster has accepted its time for this long.
# So a bookmark needs only a few, even if every record is close to the limit.
_SHARED_FOR_MS = 60_000


def is_refused(refusals: Refusals, offset: Offset, time: int, latest_time: int) -> bool:
    """`latest_time` is the latest that the cluster accepts."""
    return time > latest_time or any(
        time >= least and (offset <= last or _is_shared(least, latest_time))
        for last, least in refusals
    )


def with_refusal(refusals: Refusals, offset: Offset, time: int, latest_time: int) -> Refusals:
    if any(offset <= last and time >= least for last, least in refusals):
        return refusals
    if refusals and _is_shared(least := refusals[-1][1], latest_time):
        return *refusals[:-1], (offset, min(time, least))
    return *refusals, (offset, time)


def still_needed(refusals: Refusals, first: Offset) -> Refusals:
    """When no record before `first` will be read again."""
    return tuple((last, least) for last, least in refusals if last >= first)


def _is_shared(least: int, latest_time: int) -> bool:
    return latest_time < least + _SHARED_FOR_MS

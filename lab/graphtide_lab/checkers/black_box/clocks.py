"""The rules on the clock, and on what else a graph with times answers. `exact` judges expiry."""

import itertools
from collections import Counter
from collections.abc import Iterator

import numpy as np
import pyarrow.parquet as pq

from graphtide_lab.checkers.black_box.answers import FRESH_S
from graphtide_lab.checkers.black_box.case import Case, rule

SLOWEST_MS = 1000
ROUNDING_MS = 5  # between the record's monotonic clock and the wall's


@rule(needs="stamps")
def one_clock_at_each_position(case: Case) -> Iterator[str]:
    """In rows, stamps and backups, from whichever replica, and before and after any replay."""
    counts = Counter(position for position, _ in case.clock_readings)
    case.figures["clocks seen"] = len(counts)
    return (f"the clock has {n} values at {position}" for position, n in counts.items() if n > 1)


@rule(needs="stamps")
def clock_never_goes_back(case: Case) -> Iterator[str]:
    for (before, was), (after, now) in itertools.pairwise(sorted(case.clock_readings)):
        if now < was:
            yield f"the clock went back by {was - now} ms between {before} and {after}"


@rule(needs="stamps")
def clock_is_real(case: Case) -> Iterator[str]:
    """It is never ahead, nor a second behind the sending of a batch, whatever one node's shows.

    While nobody writes, an unmarked row's is at most that and 2 s behind.
    """
    if case.scenario.has_manual_clock:
        return
    for (position, clock), seen in case.clock_readings.items():
        if (ahead := clock - case.wall_ms(seen)) > ROUNDING_MS:
            yield f"at {position} it was {ahead} ms ahead, {case.during(seen)}"
    lags = [
        (case.wall_ms(began) - case.clocks.bounds(case.saved[key].position)[1], began)
        for key, _, began in case.record.sent
        if key in case.saved
    ]
    case.figures["clock behind a write, ms"] = max(lags)[0]
    yield from (f"{lag} ms behind, {case.during(at)}" for lag, at in lags if lag > SLOWEST_MS)
    for each in (each for each in case.episodes if each.fault == "pause_writers"):
        reads = (read for read in case.record.reads if each.began < read.began < each.over)
        fresh = ((r.began, r.clocks) for r in reads if r.clocks is not None and not r.stale.any())
        lag = max((case.wall_ms(began) - clocks.min() for began, clocks in fresh), default=0)
        case.figures["clock behind an idle read, ms"] = int(lag)
        if lag > SLOWEST_MS + 1000 * FRESH_S:
            yield f"{lag} ms behind, while nobody wrote"


@rule(needs="winder")
def clock_is_manual(case: Case) -> Iterator[str]:
    """It starts at the latest loaded time, and shows only what it was told, from that position."""
    loaded = pq.read_table(case.folder / "graph" / "edges")["time"].to_numpy()  # ballast too
    start, told = int(loaded.astype(np.int64).max()), dict[int, float]()
    for note in case.noted("advancing"):
        told.setdefault(int(note.text), note.ended)
    for (position, clock), seen in case.clock_readings.items():
        if clock != start and not (position and told.get(clock, np.inf) < seen):
            yield f"at {position} it showed {clock}, which nobody had asked for"
    for note in case.noted("advanced"):
        position, time = map(int, note.text.split())
        if case.clocks.bounds(position)[1] < time:
            yield f"at {position} it had not been advanced to {time}"
    case.figures["advances"] = len(case.noted("advanced"))


@rule(needs="scorer")
def scores_events(case: Case) -> Iterator[str]:
    """`assuming` is refused only by shards, or for a large vertex. `exact` judges the answers."""
    has_shards = "--workers 1 " not in case.scenario.up or case.scenario.has("resize")
    for text in {note.text for note in case.noted("not assumed")}:
        if "10,000" not in text and not (has_shards and "workers" in text):
            yield text


@rule(needs="inspector")
def lists_what_is_stored(case: Case) -> Iterator[str]:
    """`edges` gives each copy once, the newest first, and `features` what was set."""
    graph = case.timed_graph()
    for each in sorted(case.record.listings, key=lambda each: each.position):
        graph.advance(each.position)
        what = f"vertex {each.vertex} at {each.position}"
        if each.position < each.at_least:
            yield f"{what} is behind {each.at_least}"
        if each.values.ndim == 1:
            if (each.values != graph.features[each.vertex]).any():
                yield f"{what} has the wrong features"
        elif not graph.has_doubts:
            tables = each.values, *graph.edges_of(each.vertex)
            listed, sure, possible = (Counter(map(tuple, table.tolist())) for table in tables)
            if not sure <= listed <= possible or (np.diff(each.values[:, -1]) > 0).any():
                yield f"{what} lacks {[*sure - listed][:3]}, and has {[*listed - possible][:3]}"
    case.figures["listings"] = len(case.record.listings)

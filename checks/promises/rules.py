"""The promises that hold on any machine, however slow. Each rule yields its violations."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property

import numpy as np

from checks.promises import reference
from checks.promises.clients.readers import MOVED_BY
from checks.promises.record import Held, Read, Record, Rows

TOLERANCE = 1e-5  # flat, since no value here passes 8
FRESH_S = 2.0


class Case:
    """A record, what the reference makes of its end, and how much each rule has looked at."""

    def __init__(self, record: Record) -> None:
        self.record, self.counts = record, Counter[str]()
        self.largest_error = 0.0
        self.last_rows: dict[str, np.ndarray] = {}

    @cached_property
    def ending(self) -> reference.Ending:
        return reference.ending(self.record)

    @cached_property
    def tallies(self) -> Counter[tuple[int, int]]:
        """How often the last backup has each batch's own edge."""
        ends, workload = np.sort(self.record.backup_edges[:, :2]), self.record.workload
        is_tally = (workload.tallies <= ends[:, 0]) & (ends[:, 1] < workload.beacons)
        return Counter(map(tuple, ends[is_tally].tolist()))

    def by_pyg(self, model: str) -> np.ndarray:
        from checks.promises.models import whole_graph  # torch is slow to import

        if model not in self.last_rows:
            parts = self.record.weights[model], self.ending.features, self.ending.arcs
            self.last_rows[model] = whole_graph(self.record.workload.configuration, *parts)
        return self.last_rows[model]


Rule = Callable[[Case], Iterator[str]]


def describe(read: Read) -> str:
    return f"{read.client}'s read from {read.began:.3f} to {read.ended:.3f}"


def saved(case: Case) -> Iterator[str]:
    for position, batch in case.record.saved:
        case.counts["saved"] += 1
        if not case.tallies[case.record.workload.tally(batch)]:
            yield f"{batch} was acknowledged at {position}, and is lost"


def once(case: Case) -> Iterator[str]:
    first = {batch: position for position, batch in case.record.saved}
    for write in case.record.acknowledged:
        case.counts["once"] += 1
        if write.position != first[write.batch]:
            yield f"{write.batch} got {first[write.batch]}, and then {write.position}"
    for batch in first:
        if (count := case.tallies[case.record.workload.tally(batch)]) > 1:
            yield f"{batch} was applied {count} times"


def refused(case: Case) -> Iterator[str]:
    """A refusal says that no attempt so far was applied."""
    record = case.record
    first = {batch: position for position, batch in record.saved}
    refusals = [write for write in record.writes if write.outcome == "Overloaded"]
    for write, highest in zip(
        refusals, record.highest_before([w.began for w in refusals]), strict=True
    ):
        case.counts["refused"] += 1
        if write.batch not in first and case.tallies[record.workload.tally(write.batch)]:
            yield f"{write.batch} was refused, and applied"
        if first.get(write.batch, np.inf) <= highest:
            yield f"{write.batch} was refused at {write.ended:.3f}, when it had been applied"


def ordered(case: Case) -> Iterator[str]:
    record, began = case.record, defaultdict(lambda: np.inf)
    for write in record.writes:
        began[write.batch] = min(began[write.batch], write.began)
    highest, previous = record.highest_before([began[batch] for _, batch in record.saved]), 0
    for (position, batch), before in zip(record.saved, highest, strict=True):
        case.counts["ordered"] += 1
        if position <= max(before, previous):
            yield f"{batch} got {position}, which is taken or below the earlier {before}"
        previous = position


def same_graph(case: Case) -> Iterator[str]:
    """The last backup has exactly the edges and features that the saved batches leave."""

    def canonical(edges: np.ndarray) -> np.ndarray:
        edges = np.column_stack([np.sort(edges[:, :2]), edges[:, 2:]])
        return edges[np.lexsort(edges.T)]

    found, wanted = canonical(case.record.backup_edges), canonical(case.ending.edges)
    case.counts["same_graph"] += len(wanted)
    if not np.array_equal(found, wanted):
        yield f"the backup's {len(found)} edges are not the reference's {len(wanted)}"
    if len(wrong := np.flatnonzero((case.record.backup_features != case.ending.features).any(1))):
        yield f"{len(wrong)} vertices have other features, such as {wrong[0]}"


def exact(case: Case) -> Iterator[str]:
    """Every row that was kept whole, of reads and of the feed."""
    record, given = case.record, defaultdict(list)
    sources = [(describe(read), read.rows) for read in record.answered]
    sources += [(f"the feed at {change.ended:.3f}", change.rows) for change in record.changes]
    for source, rows in sources:
        counts = record.batches_up_to(rows.positions[: len(rows.embeddings)])
        for count in np.unique(counts).tolist():
            places = np.flatnonzero(counts == count)
            given[count, rows.model].append(
                (source, rows.vertices[places], rows.embeddings[places])
            )
    questions = [
        reference.Question(*key, np.unique(np.concatenate([each[1] for each in some])).astype(int))
        for key, some in given.items()
    ]
    for question, right in zip(questions, reference.answers(record, questions), strict=True):
        for source, vertices, found in given[question.batches, question.model]:
            errors = np.abs(found - right[question.vertices.searchsorted(vertices)]).max(axis=1)
            case.counts["exact"] += len(errors)
            case.largest_error = max(case.largest_error, errors.max())
            if len(wrong := vertices[~(errors <= TOLERANCE)]):
                yield f"{source}: {wrong[:5]} at batch {question.batches}, by {errors.max():.2g}"


def exact_at_the_end(case: Case) -> Iterator[str]:
    """A dump has every live vertex, as PyG computes it in float64."""
    yield from _holds_all(
        case, "dump", lambda found, right: np.abs(found - right).max(1) <= TOLERANCE
    )


def monotonic(case: Case) -> Iterator[str]:
    streams = defaultdict(list)
    for read in case.record.answered:
        streams[read.client, read.asked_model] += [
            (read.began, False, read),
            (read.ended, True, read),
        ]
    for events in streams.values():
        seen = np.zeros(case.record.workload.count, np.int64)
        for _, has_ended, read in sorted(events, key=lambda event: event[:2]):
            if has_ended:
                case.counts["monotonic"] += len(read.stale)
                np.maximum.at(seen, read.rows.vertices, read.rows.positions)
            elif (back := (seen[read.rows.vertices] - read.rows.positions).max()) > 0:
                yield f"{describe(read)} went back by {back}"


def own_writes(case: Case) -> Iterator[str]:
    for read in (read for read in case.record.answered if read.at_least):
        case.counts["own_writes"] += len(read.stale)
        if read.rows.positions.min() < read.at_least:
            yield f"{describe(read)} is at {read.rows.positions.min()}, below {read.at_least}"


def fresh_or_marked(case: Case) -> Iterator[str]:
    reads = case.record.answered
    for read, due in zip(
        reads, case.record.highest_before([r.began - FRESH_S for r in reads]), strict=True
    ):
        unmarked = read.rows.positions[~read.stale]
        case.counts["fresh_or_marked"] += len(unmarked)
        if (unmarked < due).any():
            yield f"{describe(read)} is at {unmarked.min()}, unmarked, when {due} was due"


def same_bits(case: Case) -> Iterator[str]:
    """Rows of one model and vertex after the same batches, whichever replica or route gave them."""
    record, by_model = case.record, defaultdict(list[Rows])
    for each in [*record.answered, *record.changes]:
        by_model[each.rows.model].append(each.rows)
    for model, some in by_model.items():
        keys = np.concatenate([record.batches_up_to(r.positions) << 32 | r.vertices for r in some])
        digests = np.concatenate([rows.digests for rows in some])[order := keys.argsort()]
        is_repeat = np.diff(keys := keys[order]) == 0
        case.counts["same_bits"] += int(is_repeat.sum())
        for key in keys[1:][is_repeat & (digests[1:] != digests[:-1])].tolist():
            yield f"vertex {key & 0xFFFFFFFF} of {model} has two values after {key >> 32} batches"


def right_model(case: Case) -> Iterator[str]:
    """A name gives its own model. The default is a promoted one, and never an earlier one."""
    digests, events = list(case.record.weights), defaultdict(list)
    for read in case.record.answered:
        case.counts["right_model"] += 1
        number = digests.index(read.rows.model)
        if read.asked_model is None:
            events[read.client] += [(read.began, False, number), (read.ended, True, number)]
        if (
            read.asked_model != f"candidate-{number}"
            if read.asked_model
            else number and not number % 2
        ):
            yield f"{describe(read)} asked for {read.asked_model}, and got model {number}"
    for client, some in events.items():
        newest = 0
        for at, has_ended, number in sorted(some):
            if not has_ended and number < newest:
                yield f"{client} went back from model {newest} to {number} at {at:.3f}"
            newest = max(newest, number * has_ended)


def feed_monotonic(case: Case) -> Iterator[str]:
    seen = np.zeros(case.record.workload.count, np.int64)
    for change in case.record.changes:
        vertices, positions = change.rows.vertices, change.rows.positions
        case.counts["feed_monotonic"] += len(vertices)
        if (positions < seen[vertices]).any():
            yield f"the feed went back at {change.ended:.3f}"
        if len(np.unique(np.append(vertices, change.removed))) < len(vertices) + len(
            change.removed
        ):
            yield f"the feed named a vertex twice at {change.ended:.3f}"
        seen[vertices] = positions


def feed_through(case: Case) -> Iterator[str]:
    """Once `through` has passed a beacon's new features, the feed has sent them."""
    record, sent = case.record, np.zeros(case.record.workload.count, np.int64)
    due = [
        (position, batch) for position, batch in reversed(record.saved) if batch.writer == "probe"
    ]
    for change in record.changes:
        sent[change.rows.vertices] = change.rows.positions
        while due and due[-1][0] <= change.through:
            position, batch = due.pop()
            case.counts["feed_through"] += 1
            if sent[record.workload.beacon(batch)] < position:
                yield f"the feed is through {change.through}, and lacks {batch} at {position}"


def feed_converges(case: Case) -> Iterator[str]:
    def is_near(found: np.ndarray, right: np.ndarray) -> np.ndarray:
        slack = TOLERANCE * np.sqrt(found.shape[1])
        return (
            np.linalg.norm(found - right, axis=1)
            <= MOVED_BY * np.linalg.norm(found, axis=1) + slack
        )

    if case.record.workload.configuration.has_feed:
        yield from _holds_all(case, "feed", is_near)


def nothing_else(case: Case) -> Iterator[str]:
    """No crash, failed audit, hang, or error that a right call should not get."""
    record = case.record
    yield from (note.text for note in record.notes if note.kind == "problem")
    case.counts["nothing_else"] += len(record.writes) + len(record.reads)
    for write in record.writes:
        others = ("ConnectionError", "Unavailable") if write.batch.writer == "http" else ()
        if write.outcome not in ("saved", "Overloaded", "OutcomeUnknown", *others):
            yield f"{write.batch} got {write.outcome}: {write.message}"
    for read in record.reads:
        is_retired = read.asked_model and not int(read.asked_model[-1]) % 2
        allowed = "Unavailable", "ConnectionError", *(["InvalidInput"] if is_retired else [])
        if read.error and not read.error.startswith(allowed):
            yield f"{describe(read)} got {read.error}"


def _holds_all(case: Case, source: str, is_near: Callable) -> Iterator[str]:
    held: Held | None = next((each for each in case.record.held if each.source == source), None)
    if held is None or held.position < case.record.saved[-1][0]:
        yield f"the {source} did not reach the last batch"
        return
    case.counts["exact_at_the_end" if source == "dump" else "feed_converges"] += len(held.vertices)
    if not np.array_equal(np.sort(held.vertices), live := np.flatnonzero(case.ending.live)):
        yield f"the {source} differs from the live vertices in {np.setxor1d(held.vertices, live)}"
    if len(
        wrong := held.vertices[~is_near(held.embeddings, case.by_pyg(held.model)[held.vertices])]
    ):
        yield f"the {source} has {len(wrong)} wrong rows, such as {wrong[:5]}"


RULES: list[Rule] = [
    *(saved, once, refused, ordered, same_graph, exact, exact_at_the_end, monotonic, own_writes),
    *(fresh_or_marked, same_bits, right_model, feed_monotonic, feed_through, feed_converges),
    nothing_else,
]

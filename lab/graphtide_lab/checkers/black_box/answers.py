"""The rules on what clients were told. They hold however slow the machine is.

They assume only what the promises say. In particular positions may have gaps, and a write whose
outcome was unknown counts from the position that repeating it returned.
"""

import multiprocessing
import os
import re
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np

from graphtide_lab.checkers.black_box.case import Case, model_name, rule
from graphtide_lab.checkers.black_box.oracle import Graph, load_model
from graphtide_lab.checkers.black_box.record import NEW_CONNECTION, Answer, Handover
from graphtide_lab.workloads.checked.batches import Batch

FRESH_S = 2.0
SMALL_READERS = ("ranker", "search", "views", "forking")  # these never ask for 1,024 ids at once
REFUSED = "overloaded with reads"
RESTARTS_GATEWAY = re.compile(r"(kill\w*|outage|wipe) gateway|everything|down_")
POSITIONS_PER_PROCESS = 150  # fewer do not pay for starting one
MOST_PROCESSES = 8
MOST_UNKNOWN = 0.05  # the share of positions whose graph may depend on a clock that nobody saw
UNKNOWN_IN_AN_OUTAGE = 20  # positions, which even a short run may have

# A position and a model's name, with the vertices and the rows of each read that gave those, and
# what it assumed. A read that assumed something is alone in its group, by a number of its own.
Group = tuple[tuple[int, str, int], list[tuple[np.ndarray, np.ndarray, Batch | None]]]


@rule()
def order(case: Case) -> Iterator[str]:
    """Positions are unique and follow real time, and no read holds a batch not yet sent."""
    holders = {(a.position, a.key) for a in case.record.answers if a.outcome == "saved"}
    for position, count in Counter([0, *(position for position, _ in holders)]).items():
        if count > 1:
            yield f"{count} batches have position {position}"
    shown = [(read.ended, read.positions.max()) for read in case.record.reads]
    shown += [(a.ended, a.position) for a in case.record.answers if a.outcome == "saved"]
    times, positions = zip(*sorted([(-np.inf, 0), *shown]), strict=True)
    ended, highest = np.array(times), np.maximum.accumulate(positions)
    for key, _, began in case.record.sent:
        known = highest[np.searchsorted(ended, began) - 1]
        if key in case.saved and case.saved[key].position <= known:
            yield f"{key} got {case.saved[key].position}, though {known} was known when it was sent"


@rule()
def saved(case: Case) -> Iterator[str]:
    """The last backup is exactly the acknowledged batches, each once."""
    if not (case.folder / "backup").exists():
        yield "there is no backup"
        return
    expected = case.graph()
    expected.advance(max(case.log[-1][0], case.about_backup("backup")["position"]))
    yield from case.backup("backup").differences(expected)


@rule()
def once(case: Case) -> Iterator[str]:
    """A repeat gets the first position. `saved` and `exact` show that it applied nothing."""
    for answer in case.record.answers:
        if answer.outcome == "saved" and answer.position != case.saved[answer.key].position:
            yield f"{answer.key} got {case.saved[answer.key].position} and {answer.position}"


@rule()
def exact(case: Case) -> Iterator[str]:
    """Every row, marked or not, at its position, and from the model that it should be."""
    changes = (
        ("rolling out", "rolled out", False),
        ("adding a candidate", "added a candidate", True),
    )
    for begun, done, is_named in changes:
        reads = [read for read in case.record.reads if (read.client == "challenger") == is_named]
        for note in case.noted(done):
            name = model_name(case.folder / note.text)
            until = min((n.ended for n in case.noted(begun, note.ended)), default=np.inf)
            for read in reads:
                if note.ended < read.began and read.ended < until and read.model != name:
                    yield f"{case.describe(read)} has the old model"
    for note in case.noted("added a candidate"):
        name = model_name(case.folder / note.text)
        until = min((n.ended for n in case.noted("rolling out", note.ended)), default=np.inf)
        for read in case.record.reads:
            if read.client != "challenger" and read.ended < until and read.model == name:
                yield f"{case.describe(read)} has the candidate's model"
    rows = defaultdict(list)
    for number, read in enumerate(case.record.reads, 1):
        for position in np.unique(read.positions):
            at = read.positions == position
            group = int(position), read.model, number if read.assumed else 0
            rows[group].append((read.vertices[at], read.embeddings[at], read.assumed))
    groups = sorted(rows.items())
    cores = min(len(os.sched_getaffinity(0)), MOST_PROCESSES)
    count = min(cores, 1 + len(groups) // POSITIONS_PER_PROCESS)
    is_typed = case.scenario.workload == "typed"
    compare = partial(_compare, case.graph(), case.models, is_typed)
    if count == 1:
        found = [compare(groups)]
    else:
        with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool:
            found = list(pool.map(compare, [groups[part::count] for part in range(count)]))
    violations, worst, flat, unknown = zip(*found, strict=True)
    case.figures["positions read"] = len(groups)
    case.figures["positions not judged, for an unknown clock"] = sum(unknown)
    case.figures["rows held to 1e-5"] = sum(flat)
    case.figures["largest share of the tolerance"] = round(max(worst), 3)
    yield from sorted(chain(*violations))
    if sum(unknown) > max(UNKNOWN_IN_AN_OUTAGE, MOST_UNKNOWN * len(groups)):
        yield f"{sum(unknown)} of {len(groups)} positions could not be judged"


@rule()
def monotonic(case: Case) -> Iterator[str]:
    """No read gives less than `at_least`, or than its client, or a token it took, had seen."""
    seen: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(case.vertex_count, np.int64))
    tokens: dict[Handover, np.ndarray] = {}
    spans: list[tuple[float, float, Any]] = [(r.began, r.ended, r) for r in case.record.reads]
    spans += [(each.taken, each.adopted, each) for each in case.record.handovers]
    steps = [(began, False, event) for began, _, event in spans]
    steps += [(ended, True, event) for _, ended, event in spans]
    for _, ends, event in sorted(steps, key=lambda step: step[:2]):
        if isinstance(event, Handover) and ends:
            seen[event.receiver] = np.maximum(seen[event.receiver], tokens.pop(event))
        elif isinstance(event, Handover):
            tokens[event] = seen[event.giver].copy()
        elif ends:
            np.maximum.at(seen[event.client], event.vertices, event.positions)
        else:
            least = np.maximum(seen[event.client][event.vertices], event.at_least)
            for at in np.flatnonzero(event.positions < least)[:1]:
                yield f"{case.describe(event)} went from {least[at]} to {event.positions[at]}"


@rule(needs="gets")
def gateway_is_monotonic(case: Case) -> Iterator[str]:
    """Also without `seen`, and on any connection, but not across a restart.

    A restarted gateway's first answer must come on a new connection. So a read may go back only if
    one was opened since the last read, and that gap meets the episode of a fault that restarts it.
    """
    opened = [note.ended for note in case.noted(NEW_CONNECTION)]
    restarts = [each for each in case.episodes if RESTARTS_GATEWAY.search(each.fault)]
    seen, last, excused = np.zeros(case.vertex_count, np.int64), -np.inf, 0
    reads = [read for read in case.record.reads if read.client.startswith("gets")]
    for read in sorted(reads, key=lambda read: read.began):
        has_connected = bisect(opened, last) < bisect(opened, read.ended)
        if has_connected and any(e.began < read.ended and last < e.until for e in restarts):
            seen[:], excused = 0, excused + 1
        if (read.positions < seen[read.vertices]).any():
            yield f"{case.describe(read)} went back"
        seen[read.vertices], last = read.positions, read.ended
    case.figures["gateway reads that might go back"] = f"{excused} of {len(reads)}"


@rule()
def fresh(case: Case) -> Iterator[str]:
    """An unmarked row has all that was acknowledged 2 s earlier, and a dump all before it."""
    oldest = 0.0
    for read in case.record.reads:
        if read.stale.all():
            continue
        position = read.positions[~read.stale].min()
        first_missing = np.searchsorted(case.highest, position, side="right")
        if first_missing < len(case.times):
            age = read.began - case.times[first_missing]
            oldest = max(oldest, age)
            if age > FRESH_S:
                yield f"{case.describe(read)} has an unmarked row at {position}, {age:.3f} s old"
        if read.client == "dumps" and position < case.acknowledged_before(read.began):
            yield f"{case.describe(read)} lacks a batch that was acknowledged before it"
    case.figures["oldest unmarked row, s"] = round(float(oldest), 3)


@rule()
def nothing_silent(case: Case) -> Iterator[str]:
    """Each outcome is known and true. `saved` and `exact` show that no refusal was applied."""
    outcomes = defaultdict(set)
    for answer in case.record.answers:
        if answer.outcome != "OutcomeUnknown" and not _may_differ(case, answer):
            outcomes[answer.key].add(answer.outcome)
    for key, batch, _ in case.record.sent:
        is_valid = case.workload.is_valid(batch)
        if outcomes[key] not in ([{"saved"}, {"Overloaded"}] if is_valid else [{"InvalidInput"}]):
            found = " and ".join(sorted(outcomes[key])) or "no outcome"
            yield f"{key}, {'a valid' if is_valid else 'an invalid'} batch, got {found}"


@rule()
def converges(case: Case) -> Iterator[str]:
    """Every vertex is read unmarked at the last position, so that it is judged there."""
    is_read = np.zeros(case.vertex_count, bool)
    for read in case.record.reads:
        if read.began > case.times[-1]:
            is_read[read.vertices[~read.stale & (read.positions >= case.highest[-1])]] = True
    if missed := (~is_read).sum():
        yield f"{missed} vertices were never read fresh at the last position, {case.highest[-1]}"


@rule()
def spares_small_readers(case: Case) -> Iterator[str]:
    """A client with at most 1,024 ids in flight is never refused for an overload of reads."""
    for failure in case.record.failed_reads:
        if REFUSED in failure.reason and failure.client.startswith(SMALL_READERS):
            yield f"{case.describe(failure)}: {failure.reason}"


@rule(needs="dumps")
def whole_dumps(case: Case) -> Iterator[str]:
    """A dump has each vertex with an edge or features once, and no other."""
    graph, dumps = case.graph(), [read for read in case.record.reads if read.client == "dumps"]
    for dump in sorted(dumps, key=lambda read: read.positions[0]):
        graph.advance(dump.positions[0])
        times = np.bincount(dump.vertices, minlength=case.vertex_count)
        for vertex in np.flatnonzero(times != graph.is_present())[: int(graph.is_known)]:
            yield f"{case.describe(dump)} has vertex {vertex} {times[vertex]} times"
    case.figures["dumps"] = len(dumps)


@rule(needs="events")
def oracle_agrees_with_pyg(case: Case) -> Iterator[str]:
    """A check of the check. For a typed run, PyG is the oracle."""
    graph, some = case.graph(), np.arange(0, case.vertex_count, 97)
    graph.advance(case.log[len(case.log) // 2][0])
    for path in case.models.values() if case.scenario.workload != "typed" else []:
        error = np.abs(graph.embed(load_model(path), some)[0] - graph.with_pyg(path)[some])
        if not error.max() < 1e-9:
            yield f"the oracle is {error.max()} from PyG"


def _may_differ(case: Case, answer: Answer) -> bool:
    """Residents' pairs may be sent again after a refusal, and long after they were saved.

    So one may be refused until it is saved, and be too old to recognise afterwards.
    """
    if not answer.key[0].startswith("resident") or answer.key not in case.saved:
        return False
    was_saved = case.saved[answer.key].ended < answer.began
    return answer.outcome == ("InvalidInput" if was_saved else "Overloaded")


def _compare(
    graph: Graph,
    models: dict[str, Path],
    is_typed: bool,
    groups: list[Group],
) -> tuple[list[str], float, int, int]:
    """Returns the violations, the largest share of a tolerance, and how many of those were 1e-5.

    The last number counts the groups that could not be judged.
    """
    references = {name: _reference(path, is_typed) for name, path in models.items()}
    violations, worst, flat, unknown = [], 0.0, 0, 0
    for (position, model, _), rows in groups:
        *columns, (assumed, *_) = zip(*rows, strict=True)
        vertices, served = map(np.concatenate, columns)
        graph.advance(position)
        if not graph.is_known:
            unknown += 1
            continue
        expected, tolerances = references[model](
            graph.assuming(assumed) if assumed else graph, vertices
        )
        errors = np.nan_to_num(np.abs(served - expected).max(axis=1), nan=np.inf)
        at = np.argmax(errors / tolerances)
        worst = max(worst, float(errors[at] / tolerances[at]))
        flat += int((tolerances == 1e-5).sum())
        if wrong := (errors > tolerances).sum():
            violations.append(
                f"at {position}, {wrong} of {len(vertices)} rows are wrong: vertex {vertices[at]} "
                f"by {errors[at]:.3g}, where {tolerances[at]:.3g} is allowed"
                + ", assuming an event"
                * bool(assumed)
            )
    return violations, worst, flat, unknown


def _reference(model: Path, is_typed: bool) -> Any:
    """A function from a graph and vertices to their rows and tolerances."""
    if not is_typed:
        layers = load_model(model)
        return lambda graph, vertices: graph.embed(layers, vertices)
    from graphtide_lab.workloads.checked import typed_model

    return partial(typed_model.embed, typed_model.load(model.parent))

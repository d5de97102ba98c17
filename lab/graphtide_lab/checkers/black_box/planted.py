"""Errors that are planted in the record of a real run, to show that the judge can fail.

Each changes one thing, and each rule that it names must then find more than it did.
"""

import copy
import json
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from graphtide_lab.checkers.black_box import timing
from graphtide_lab.checkers.black_box.answers import REFUSED
from graphtide_lab.checkers.black_box.case import RULES, Case
from graphtide_lab.checkers.black_box.judge import judged_rules
from graphtide_lab.checkers.black_box.record import (
    NEW_CONNECTION,
    Answer,
    Event,
    FailedRead,
    Fault,
    Note,
    Read,
    Record,
    Sent,
)
from graphtide_lab.workloads.checked import timed, typed, unrecorded
from graphtide_lab.workloads.checked.batches import ADD, CLEAR, REMOVE, REMOVE_VERTEX, Batch, join

Change = Callable[[Case, Record], object]  # of the record, given the case as it was


class Error(NamedTuple):
    name: str
    rules: tuple[str, ...]
    change: Change


ERRORS: list[Error] = []


def plant(folder: Path) -> Iterator[tuple[str, str, str | None]]:
    """Each error that fits the run, a rule, and what that found, or None if it missed the error.

    Only some reads from the middle, a dump and the last read are kept, to save time.
    """
    record = Record.load(folder)
    reads = sorted(record.reads, key=lambda read: read.began)
    dumps = [read for read in reads if read.client == "dumps"]
    middle = [read for read in reads[len(reads) // 2 :] if read.positions.min() > 0]
    if (whole := Case(folder, record)).scenario.keep:  # only other reads tell a dump's clock
        known, at = whole.clock_readings, {dump.positions[0] for dump in dumps}
        record.notes += [
            Note("stamp", f"{p} {c}", seen) for (p, c), seen in known.items() if p in at
        ]
        dumps = [dump for dump in dumps if dump.positions[0] in dict(known.keys())]
    record.reads = [*middle[:-1][:100], *dumps[:1], reads[-1]]
    case = Case(folder, record)
    before = {name: set(RULES[name].violations(case)) for name in judged_rules(case)}
    for name, rules, change in [*ERRORS, *_errors_that_fit(case)]:
        if before.keys() >= set(rules):
            changed = record.plus([])
            changed.reads = copy.deepcopy(record.reads)
            change(case, changed)
            spoilt = Case(folder, changed)
            for rule in rules:
                found = set(RULES[rule].violations(spoilt)) - before[rule]
                yield name, rule, min(found, default=None)


def _breaks(*rules: str) -> Callable[[Change], Change]:
    def register(change: Change) -> Change:
        ERRORS.append(Error(change.__name__, rules, change))
        return change

    return register


@_breaks("saved", "exact", "order")
def lose_a_batch(case: Case, record: Record) -> None:
    """One more batch is acknowledged, which the cluster never had."""
    sent, answer = _early_batch(case)
    record.sent.append(sent._replace(key=("lost", 0)))
    record.answers.append(answer._replace(key=("lost", 0)))


@_breaks("saved", "exact")
def apply_a_refused_batch(case: Case, record: Record) -> None:
    key = _early_batch(case)[0].key
    record.answers = [
        a._replace(outcome="Overloaded") if a.key == key else a for a in record.answers
    ]


@_breaks("nothing_silent")
def refuse_and_acknowledge(case: Case, record: Record) -> None:
    record.answers.append(_later(_early_batch(case)[1])._replace(outcome="Overloaded"))


@_breaks("once")
def repeat_at_another_position(case: Case, record: Record) -> None:
    answer = _early_batch(case)[1]
    record.answers.append(_later(answer)._replace(position=answer.position + 1))


@_breaks("order")
def send_after_a_later_position(case: Case, record: Record) -> None:
    sent = _early_batch(case)[0]
    record.sent = [s._replace(began=s.began + 60) if s is sent else s for s in record.sent]


@_breaks("exact")
def nudge_one_number(case: Case, record: Record) -> None:
    """By 2e-5, in the last vertex, whose tolerance is always 1e-5."""
    read = record.reads[-1]
    read.embeddings[np.argmax(read.vertices), 0] += 2e-5


@_breaks("exact")
def return_nan(case: Case, record: Record) -> None:
    record.reads[-1].embeddings[0, 0] = np.nan


@_breaks("exact", "converges")
def tag_one_position_early(case: Case, record: Record) -> None:
    record.reads[-1].positions[:] = case.highest[-1] - 1


@_breaks("exact")
def swap_two_rows(case: Case, record: Record) -> None:
    """As a read path would that mixed up its answers."""
    rows = record.reads[-1].embeddings
    rows[[100, 101]] = rows[[101, 100]]


@_breaks("exact")
def serve_half_a_window(case: Case, record: Record) -> None:
    """One row is as it was some positions earlier, and has the tag of the others."""
    last = record.reads[-1]
    earlier = [read for read in record.reads[:-1] if read.model == last.model] or record.reads
    early = max(earlier, key=lambda read: len(read.vertices))
    width = min(early.embeddings.shape[1], last.embeddings.shape[1])
    old, new = early.embeddings[:, :width], last.embeddings[:, :width]
    most_changed = np.abs(new[early.vertices] - old).max(axis=1).argmax()
    new[early.vertices[most_changed]] = old[most_changed]


@_breaks("monotonic")
def go_backwards(case: Case, record: Record) -> None:
    read = record.reads[0]
    record.reads.append(_repeated(read, 0.001)._replace(positions=read.positions - 1, at_least=0))


@_breaks("gateway_is_monotonic")
def go_backwards_on_another_connection(case: Case, record: Record) -> None:
    read = record.reads[0]._replace(client="gets", began=0, ended=0)
    record.reads += [
        read,
        _repeated(read, 1)._replace(client="gets-1", positions=read.positions - 1),
    ]


@_breaks("monotonic")
def ignore_at_least(case: Case, record: Record) -> None:
    read = record.reads[0]
    record.reads[0] = read._replace(at_least=read.positions.max() + 1)


@_breaks("fresh")
def leave_an_old_row_unmarked(case: Case, record: Record) -> None:
    """A row is served again, 2.01 s after the first acknowledgement that it lacks."""
    read = record.reads[0]
    lacked = min(a.ended for a in case.saved.values() if a.position > read.positions.min())
    late = _repeated(read, lacked + 2.01 - read.ended)
    record.reads.append(late._replace(client="late", stale=np.zeros_like(read.stale)))


@_breaks("spares_small_readers")
def refuse_a_small_reader(case: Case, record: Record) -> None:
    record.failed_reads.append(FailedRead("ranker", 0, 0, 1, f"partition 0 is {REFUSED}"))


@_breaks("honours_timeouts")
def outlast_a_timeout(case: Case, record: Record) -> None:
    record.failed_reads.append(FailedRead("watcher", 0, 2.1, 1))


@_breaks("whole_dumps")
def leave_a_vertex_out_of_a_dump(case: Case, record: Record) -> None:
    dump = next(read for read in record.reads if read.client == "dumps")
    record.reads.append(dump._replace(vertices=dump.vertices[1:]))


def _errors_that_fit(case: Case) -> Iterator[Error]:
    early = case.record.sent[0].began - 1000
    for rule, topic, text in (
        ("trims_behind_snapshots", "trimmed", "101 100"),
        ("guests_get_nothing", "breach", "it heard order.cut"),
        ("keeps_replicas_apart", "placed", json.dumps([{"a": [0, 1], "b": [0]}, ["b"]])),
        ("woken_clients_go_on", "woken", "nobody"),
        ("ray_replaces_in_time", "replaced", "25.1"),
    ):
        yield _added(f"{topic} {text}", rule, Note(topic, text, early))
    held = Answer("steady", early, early + 3.1, 30, ("planted", 0), "Overloaded")
    yield _added("a write is held for 3.1 s", "refuses_promptly", held)
    for each in [e for e in case.episodes if e.fault.startswith("move_clock")][:1]:
        yield _added("a failed read", "clocks_do_nothing", _failure("watcher", each.began + 2))
    lost = [each for each in case.episodes if timing.LOST_LEADER.search(each.fault)]
    single = [each for each in lost if not timing.MANY.search(each.fault)]
    for rule, seconds, judged in (
        ("fails_over_in_2_s", 2.6, lost),
        ("writes_wait_under_4_s", 4.1, single),
    ):
        if judged:
            began = min(judged, key=partial(timing.wait, case)).began
            yield Error(f"no answer for {seconds} s", (rule,), partial(_delay, began, seconds))
    yield from _errors_of_recovery(case)
    if case.noted("source holds"):
        yield from _errors_of_sources(case)
    if case.scenario.workload == "typed":
        yield from _errors_of_types()
    if case.scenario.keep:
        yield from _errors_of_times(case)


def _errors_of_recovery(case: Case) -> Iterator[Error]:
    """Each is a last fault that is added to the record, with its error."""
    at = case.noted("stopping")[0].ended + 1000

    def after(fault: str, name: str, rule: str, *events: Event) -> Error:
        common = Fault(fault, at, at + 1, at + 2, at + 3), Note("stopping", "", at + 60)
        return _added(f"{name} after {fault}", rule, *common, *events)

    for rule, fault, seconds in (
        ("restarts_in_time", "kill worker", 11.1),
        ("restarts_in_time", "wipe worker", 31.1),
        ("well_after_30_s", "nothing", 32.1),
    ):
        yield after(fault, "a late failure", rule, _failure("watcher", at + seconds))
    read = case.record.reads[-1]._replace(client="gets", began=at + 5, ended=at + 5.1)
    back = _repeated(read, 1)._replace(positions=read.positions - 1)
    for fault, opened in ("kill gateway", at + 4), ("pause gateway", at + 6):
        note = Note(NEW_CONNECTION, "", opened)
        yield after(fault, "a read goes back", "gateway_is_monotonic", note, read, back)
    twice = Note("away", "a", at + 3), Note("away", "b", at + 5)
    lost = _failure("prober", at + 4), _failure("prober", at + 6)
    yield after("outage_in_turn", "two owners", "spares_other_partitions", *twice, *lost)
    cut = Note("in force", "", at + 3), Note("in force no more", "", at + 9)
    sent = Sent(("planted", 0), case.record.sent[0].batch, at + 4)
    answer = Answer("planted", at + 4, at + 5, 5, sent.key, "saved", 2**60)
    yield after("maroon order", "an acknowledgement", "deposed_saves_nothing", *cut, sent, answer)


def _errors_of_sources(case: Case) -> Iterator[Error]:
    backup = case.folder / "backup"
    for name in unrecorded.FIRST_ID:
        edges, features = unrecorded.edges_in(backup, name), unrecorded.features_in(backup, name)
        edges[next(iter(edges))] += 1
        note = Note("source holds", f"{name} {unrecorded.digest(edges, features)}", 0)
        yield _added(f"one more edge in {name}", "follows_once", note)
    fewer = str(int(case.noted("postgres begins")[0].text) - 20)
    yield _added("half a transaction", "follows_once", Note("postgres begins", fewer, 0))


def _errors_of_types() -> Iterator[Error]:
    follows, movies = typed.CODES[typed.FOLLOWS], typed.CROWD["movie"]

    def remove_the_copy_one_bit_away(batch: Batch) -> Batch:
        is_chosen = (batch.op == REMOVE) & (batch.kind < typed.CODES[typed.DESCRIBES][0])
        return batch._replace(kind=batch.kind ^ is_chosen)

    def change_a_weight(batch: Batch) -> Batch:
        is_chosen = (batch.op == ADD) & (batch.kind == follows[20])
        return batch._replace(kind=np.where(is_chosen, follows[22], batch.kind))

    def remove_the_user_instead_of_the_movie(batch: Batch) -> Batch:
        is_chosen = (batch.op == REMOVE_VERTEX) & np.isin(batch.src, movies)
        return batch._replace(src=batch.src - movies[0] * is_chosen)

    def answer_with_another_type(case: Case, record: Record) -> None:
        rows = record.reads[-1].embeddings
        rows[movies[7], :4] = rows[typed.CROWD["tag"][7], :4]

    for each in remove_the_copy_one_bit_away, change_a_weight, remove_the_user_instead_of_the_movie:
        yield Error(each.__name__, ("saved", "exact"), partial(_rewrite, each))
    yield Error("answer_with_another_type", ("exact",), answer_with_another_type)


def _errors_of_times(case: Case) -> Iterator[Error]:
    def clear_only_one_copy(batch: Batch) -> Batch:
        return batch._replace(op=np.where(batch.op == CLEAR, REMOVE, batch.op))

    def remove_another_than_the_oldest(batch: Batch) -> Batch:
        is_chosen = (batch.op == REMOVE) & (batch.time == 0)
        return batch._replace(time=np.where(is_chosen, batch.time.max(), batch.time))

    def expire_a_step_early(batch: Batch) -> Batch:
        return batch._replace(time=batch.time + timed.STEP_MS * (batch.time > 0))

    def shift_clocks(by_ms: int, case: Case, record: Record) -> None:
        for at, note in enumerate(record.notes):
            if note.topic == "stamp":
                position, clock = map(int, note.text.split())
                record.notes[at] = note._replace(text=f"{position} {clock + by_ms}")
        timed_reads = ((read, read.clocks) for read in record.reads if read.clocks is not None)
        record.reads = [read._replace(clocks=clocks + by_ms) for read, clocks in timed_reads]

    def ignore_what_was_assumed(case: Case, record: Record) -> None:
        assert isinstance(case.workload, timed.TimedWorkload)
        event = join([case.workload.event() for _ in range(5)], case.workload.width)
        record.reads[-1] = record.reads[-1]._replace(assumed=event)

    def list_a_copy_twice(case: Case, record: Record) -> None:
        lists = [each for each in record.listings if each.values.ndim == 2 and len(each.values)]
        record.listings += [e._replace(values=e.values[[0, *range(len(e.values))]]) for e in lists]

    for each in clear_only_one_copy, remove_another_than_the_oldest, expire_a_step_early:
        yield Error(each.__name__, ("exact", "lists_what_is_stored"), partial(_rewrite, each))
    yield Error("ignore_what_was_assumed", ("exact",), ignore_what_was_assumed)
    yield Error("list_a_copy_twice", ("lists_what_is_stored",), list_a_copy_twice)
    rule = "clock_is_manual" if case.scenario.has_manual_clock else "clock_is_real"
    for by_ms in -1510, 1510:
        yield Error(f"clocks are off by {by_ms} ms", (rule, "exact"), partial(shift_clocks, by_ms))
    position, clock = max(case.clock_readings)
    for rule, topic, text in (
        ("one_clock_at_each_position", "stamp", f"{position} {clock + 1}"),
        ("clock_never_goes_back", "stamp", f"{position + 1} {clock - 1}"),
        ("scores_events", "not assumed", "not today"),
    ):
        yield _added(f"{topic} {text}", rule, Note(topic, text, 0))


def _added(name: str, rule: str, *events: Event) -> Error:
    return Error(name, (rule,), lambda _, record: vars(record).update(vars(record.plus(events))))


def _rewrite(change: Callable[[Batch], Batch], case: Case, record: Record) -> None:
    """One writer seems to have sent something other than what the cluster applied."""
    record.sent = [
        sent._replace(batch=change(sent.batch)) if sent.key[0] == "orders" else sent
        for sent in record.sent
    ]


def _delay(began: float, seconds: float, case: Case, record: Record) -> None:
    record.answers = [
        a._replace(ended=began + seconds) if 0 < a.ended - began < seconds else a
        for a in record.answers
    ]


def _failure(client: str, ended: float) -> FailedRead:
    return FailedRead(client, ended - 1, ended, 1)


def _early_batch(case: Case) -> tuple[Sent, Answer]:
    writers = "orders", "resident-0"
    saved = [s for s in case.record.sent if s.key[0] in writers and s.key in case.saved]
    sent = saved[20]
    if case.scenario.keep:  # that one's edges may have expired before the reads that are kept
        first_read = case.record.reads[0].positions.min()
        sent = min(saved, key=lambda each: abs(case.saved[each.key].position - first_read))
    return sent, case.saved[sent.key]


def _later(answer: Answer) -> Answer:
    return answer._replace(began=answer.ended + 1, ended=answer.ended + 1)


def _repeated(read: Read, after: float) -> Read:
    return read._replace(began=read.ended + after, ended=read.ended + after + 0.001)

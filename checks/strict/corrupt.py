"""Show that the stricter rules can fail: python -m checks.strict.corrupt FOLDER

Each error is planted in a record, and its rule must then find more than it did. The last three
need a record of `connectors`.
"""

import json
import sys
from collections.abc import Iterator
from pathlib import Path

from checks.independent.record import Answer, Note, Record, Sent
from checks.strict import sources
from checks.strict.checker import LOST_LEADER, Checker, Episode


def _with(record: Record, *notes: Note) -> Record:
    return Record(record.sent, record.answers, record.reads, record.forks, [*record.notes, *notes])


def _errors(checker: Checker) -> Iterator[tuple[str, str, Record]]:
    record, early = checker.record, checker.episodes[0].start - 1
    held = {"a": [0, 1], "b": [0]}
    for rule, topic, text in (
        ("refuses_promptly", "held", "3.10 the workers are behind"),
        ("trims_behind_snapshots", "trimmed", "101 100"),
        ("guests_get_nothing", "breach", "it heard order.cut"),
        ("keeps_replicas_apart", "placed", json.dumps([held, ["b"]])),
        ("woken_clients_go_on", "woken", "nobody"),
        ("ray_replaces_in_time", "replaced", "25.1"),
    ):
        yield rule, f"{topic} {text}", _with(record, Note(topic, text, early))

    yield from _errors_of_recovery(checker)
    lost = [each for each in checker.episodes if LOST_LEADER.search(each.fault)]
    if lost:
        yield from _late_answers(checker, min(lost, key=lambda e: checker._wait(e.began, e.until)))
    if checker._noted("source holds"):
        yield from _errors_of_sources(checker)


def _errors_of_recovery(checker: Checker) -> Iterator[tuple[str, str, Record]]:
    """Each is a last fault that is added to the record, with its error."""
    at = checker._noted("stopping")[0].ended + 100

    def after(fault: str, *notes: tuple[str, str, float]) -> Record:
        common = [("quiet over", "", 0), ("fault", fault, 1), ("fault over", "", 2)]
        every = [*common, *notes, ("stopping", "", 60)]
        record = _with(checker.record, *(Note(topic, text, at + s) for topic, text, s in every))
        record.notes = [n for n in record.notes if n.topic != "stopping" or n.ended > at]
        return record

    for each in [e for e in checker.episodes if e.fault.startswith("move_clock")][:1]:
        failure = Note("unavailable", "lone", each.began + 2)
        yield "clocks_do_nothing", "a failed read", _with(checker.record, failure)
    for rule, fault, seconds in (
        ("restarts_in_time", "kill worker", 11.1),
        ("restarts_in_time", "wipe worker", 31.1),
        ("well_after_30_s", "nothing", 32.1),
    ):
        yield rule, f"a late failure after {fault}", after(fault, ("unavailable", "lone", seconds))
    twice = [("away", "a", 3), ("unread", "99", 4), ("away", "b", 5), ("unread", "99", 6)]
    yield "spares_other_partitions", "a vertex with two owners", after("outage_in_turn", *twice)
    record = after("maroon order", ("in force", "", 3), ("in force no more", "", 9))
    record.sent = [*record.sent, Sent(("planted", 0), record.sent[0].batch, at + 4)]
    record.answers = [*record.answers, Answer(("planted", 0), "saved", 2**60, at + 5)]
    yield "deposed_saves_nothing", "an acknowledgement", record


def _late_answers(checker: Checker, each: Episode) -> Iterator[tuple[str, str, Record]]:
    record = checker.record
    for rule, seconds in (("fails_over_in_2_s", 2.6), ("writes_wait_under_4_s", 4.1)):
        late = _with(record)
        late.answers = [
            a._replace(ended=each.began + seconds) if 0 < a.ended - each.began < seconds else a
            for a in record.answers
        ]
        yield rule, f"no answer for {seconds} s", late


def _errors_of_sources(checker: Checker) -> Iterator[tuple[str, str, Record]]:
    backup = checker.folder / "backup"
    for name in sources.FIRST_ID:
        edges, features = sources.edges_in(backup, name), sources.features_in(backup, name)
        edges[next(iter(edges))] += 1
        note = Note("source holds", f"{name} {sources.digest(edges, features)}", 0)
        yield "follows_once", f"one more edge in {name}", _with(checker.record, note)
    note = Note("postgres begins", str(sources.FOLLOWS - 20), 0)
    yield "follows_once", "half a transaction", _with(checker.record, note)


def main(folder: Path) -> int:
    checker, missed = Checker(folder, Record.load(folder)), 0
    for rule, error, record in _errors(checker):
        found = set(getattr(Checker(folder, record), rule)()) - set(getattr(checker, rule)())
        print(f"{rule}, {error}: {min(found, default='MISSED')}")
        missed += not found
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))

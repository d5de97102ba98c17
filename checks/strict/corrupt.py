"""Show that the stricter rules can fail: python -m checks.strict.corrupt FOLDER

Each error is planted in a record, and its rule must then find more than it did. The last three
need a record of `connectors`.
"""

import json
import sys
from collections.abc import Iterator
from pathlib import Path

from checks.independent.record import Note, Record
from checks.strict import sources
from checks.strict.checker import LOST_LEADER, Checker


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
    ):
        yield rule, f"{topic} {text}", _with(record, Note(topic, text, early))

    lost = [each for each in checker.episodes if LOST_LEADER.search(each.fault)]
    each = min(lost, key=lambda each: checker._wait(each.began, each.until))
    for rule, seconds in (("fails_over_in_2_s", 2.6), ("writes_wait_under_4_s", 4.1)):
        late = _with(record)
        late.answers = [
            a._replace(ended=each.began + seconds) if 0 < a.ended - each.began < seconds else a
            for a in record.answers
        ]
        yield rule, f"no answer for {seconds} s", late

    if checker._noted("source holds"):
        yield from _errors_of_sources(checker)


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

"""The test of the judge: each function spoils a copy of a right record, and a rule must notice."""

from collections.abc import Callable, Iterator
from dataclasses import replace

import numpy as np

from checks.promises import rules, timing
from checks.promises.record import Note, Read, Record
from checks.promises.rules import Case, Rule

Plant = tuple[str, Rule, dict[str, object]]  # what it is, who must catch it, and the changed fields


def are_all_caught(case: Case) -> bool:
    record, missed, count = case.record, [], 0
    plants = [*_of_writes(record), *_of_reads(record), *_of_the_end(record), *_of_time(record)]
    for name, rule, fields in plants + (list(_of_the_feed(record)) if record.changes else []):
        spoiled = Case(replace(record, **fields))
        spoiled.ending, spoiled.last_rows = case.ending, case.last_rows
        known = set(rule(case)) if rule in timing.RULES else set()
        count += 1
        if not any(violation not in known for violation in rule(spoiled)):
            missed.append(name)
    print(f"Planted faults: {count - len(missed)} of {count} caught. {missed or ''}")
    return not missed


def _with(entries: list, old: object, new: object) -> list:
    return [new if entry is old else entry for entry in entries]


def _middle(entries: list, condition: Callable = bool):
    some = [entry for entry in entries if condition(entry)]
    return some[len(some) // 2]


def _changed(entry, **fields: object):
    return entry._replace(rows=entry.rows._replace(**fields))


def _of_writes(record: Record) -> Iterator[Plant]:
    write, edges = _middle(record.acknowledged), record.backup_edges
    is_its = (np.sort(edges[:, :2]) == record.workload.tally(write.batch)).all(axis=1)
    others = [each for each in record.writes if each.batch != write.batch]
    yield "a lost batch", rules.saved, {"backup_edges": edges[~is_its]}
    yield "a batch applied twice", rules.once, {"backup_edges": np.vstack([edges, edges[is_its]])}
    again = write._replace(position=write.position + 1, ended=write.ended + 1)
    yield "a repeat with a new position", rules.once, {"writes": [*record.writes, again]}
    refusal = write._replace(outcome="Overloaded")
    yield "a refused batch applied", rules.refused, {"writes": [*others, refusal]}
    late = refusal._replace(began=write.ended + 1)
    yield "a refusal of a saved batch", rules.refused, {"writes": [*record.writes, late]}
    late = write._replace(began=write.ended + 60, ended=write.ended + 61)
    yield "a late batch ordered early", rules.ordered, {"writes": [*others, late]}
    yield "a lost edge", rules.same_graph, {"backup_edges": edges[1:]}
    features = record.backup_features.copy()
    features[7, 0] += 1e-6
    yield "a changed feature", rules.same_graph, {"backup_features": features}


def _of_reads(record: Record) -> Iterator[Plant]:
    def instead(old: Read, new: Read) -> dict[str, object]:
        return {"reads": _with(record.reads, old, new)}

    early = [r for r in record.answered if r.client == "bulk-0" and len(r.rows.embeddings)][10]
    nudged = early.rows.embeddings.copy()
    nudged[3, 5] += 2e-5
    yield (
        "an error of 2e-5",
        rules.exact,
        {"reads": [_changed(early, embeddings=nudged)], "changes": []},
    )
    last = [b for p, b in record.saved if p <= early.rows.positions.min() and b.writer == "bulk-1"][
        -1
    ]
    without = [write for write in record.writes if write.batch != last]
    yield (
        "rows with a batch too many",
        rules.exact,
        {"reads": [early], "changes": [], "writes": without},
    )
    read = _middle(record.answered, lambda r: r.client == "bulk-0" and not r.stale.any())
    back = _changed(read, positions=read.rows.positions - 1)._replace(
        began=read.ended + 1e-6, ended=read.ended + 1
    )
    yield "a step back", rules.monotonic, {"reads": [read, back]}
    high = read._replace(at_least=read.rows.positions.min() + 1)
    yield "a write not read", rules.own_writes, instead(read, high)
    due = record.highest_before(read.began - rules.FRESH_S)
    old = _changed(read, positions=np.full(len(read.stale), due - 1))
    yield "an old row unmarked", rules.fresh_or_marked, instead(read, old)
    last = next(r for r in record.answered if r.client == "replica-1")
    digests = last.rows.digests.copy()
    digests[9] ^= 1
    pair = [r for r in record.answered if r.client == "replica-0"] + [
        _changed(last, digests=digests)
    ]
    yield "a replica's bit", rules.same_bits, {"reads": pair, "changes": []}
    yield (
        "another model",
        rules.right_model,
        instead(read, read._replace(asked_model="candidate-9")),
    )
    yield "a wrong error", rules.nothing_else, instead(read, read._replace(error="Unauthorized"))
    yield "a crash", rules.nothing_else, {"notes": [Note("problem", "a crash", 0)]}


def _of_the_end(record: Record) -> Iterator[Plant]:
    for held in record.held:
        rule = rules.feed_converges if held.source == "feed" else rules.exact_at_the_end
        fewer = held._replace(vertices=held.vertices[1:], embeddings=held.embeddings[1:])
        yield f"a vertex missing from the {held.source}", rule, {"held": [fewer]}
        rows = held.embeddings.copy()
        rows[5] += 0.03 * rows[5] if held.source == "feed" else 2e-5
        yield f"a wrong row in the {held.source}", rule, {"held": [held._replace(embeddings=rows)]}


def _of_the_feed(record: Record) -> Iterator[Plant]:
    change = _middle(record.changes, lambda each: len(each.rows.vertices))
    back = _changed(change, positions=change.rows.positions - 1)
    yield "a step back in the feed", rules.feed_monotonic, {"changes": [change, back]}
    ahead = change._replace(through=record.saved[-1][0])
    yield (
        "a `through` too high",
        rules.feed_through,
        {"changes": _with(record.changes, change, ahead)},
    )
    late = [each._replace(ended=each.ended + 3) for each in record.changes]
    yield "a slow feed", timing.feed_is_prompt, {"changes": late}


def _of_time(record: Record) -> Iterator[Plant]:
    calm = record.episodes[0]
    read = _middle(
        record.answered, lambda r: r.client == "probe" and calm.began < r.began < calm.over
    )
    marked = {"reads": [read._replace(stale=np.ones_like(read.stale))]}
    yield "a mark in the calm", timing.calm_is_fresh, marked
    yield (
        "a mark for one copy",
        timing.a_lost_copy_is_hidden,
        marked | {"episodes": [calm._replace(fault="kill worker")]},
    )
    writes = [write for write in record.writes if not calm.began < write.ended < calm.began + 5]
    yield "a gap in writes", timing.writes_go_on, {"writes": writes}
    yield (
        "a timeout passed",
        timing.timeouts_hold,
        {"reads": [read._replace(ended=read.began + 60)]},
    )

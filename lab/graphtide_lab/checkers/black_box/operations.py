"""The rules on what an operator sees: health, commands, connectors, and who may do what."""

import itertools
import json
import re
from collections import Counter
from collections.abc import Iterator

import pyarrow.parquet as pq

from graphtide_lab.checkers.black_box.case import Case, rule
from graphtide_lab.workloads.checked import unrecorded

# Faults that may cost any worker its assignment.
_SEVERAL = re.compile("all_workers|twice|everything|volley|resize|rollout|rot |maroon")


@rule()
def recovers(case: Case) -> Iterator[str]:
    """`status` became healthy, no self-check failed, `verify` passed, and every client finished."""
    return (note.text for note in case.noted("problem"))


@rule()
def nothing_crashes(case: Case) -> Iterator[str]:
    """No node's output has a crash, a failed audit, or a peer's message that failed its check."""
    return case.log_lines(r'"critical"|Traceback|status -(4|6|7|8|11);|leaving epoch \d+: a ')


@rule(needs="watcher")
def nothing_exits(case: Case) -> Iterator[str]:
    """No program gives up by itself, with an error."""
    return (line[:400] for line in case.log_lines(r"status [12];|panic:"))


@rule(needs="watcher")
def healthy_is_true(case: Case) -> Iterator[str]:
    """No log node finds old damage after `status` has called its copy verified."""
    for at, message in case.logged(r"copy of the log is damaged|discarding this copy"):
        for each in case.episodes:
            if each.whole < at < each.until:
                yield f"{at - each.whole:.1f} s after healthy, following {each.fault}: {message}"


@rule(needs="watcher")
def evicts_only_victims(case: Case) -> Iterator[str]:
    takeover = re.compile(r"taking over .* from .*?((worker|spare)[-\d]+)")
    for at, message in case.logged(takeover.pattern):
        found, each = takeover.search(message), case.episode_at(at)
        if found and each:
            named = [*each.fault.split(), *(n.text for n in case.noted("victim", each.start, at))]
            if found[1] in named or _SEVERAL.search(each.fault):
                continue
        yield f"{case.during(at)}: {message[:150]}"


@rule()
def deposed_saves_nothing(case: Case) -> Iterator[str]:
    """No batch that is sent to a marooned log node is acknowledged. `fresh` judges the rows."""
    for each in case.episodes:
        if each.fault.startswith("maroon"):
            [start], [end] = (
                case.noted(topic, each.start, each.until)
                for topic in ("in force", "in force no more")
            )
            for key, _, began in case.record.sent:
                if key in case.saved and start.ended < began < case.saved[key].ended < end.ended:
                    yield f"{case.during(began)}: {key} was sent, and acknowledged"


@rule()
def trims_behind_snapshots(case: Case) -> Iterator[str]:
    for note in case.noted("trimmed"):
        trimmed, held_at = map(int, note.text.split())
        if trimmed > held_at:
            yield f"trimmed to {trimmed}, though no snapshot after {held_at} could count"
        case.figures["trimmed, and held at"] = note.text


@rule()
def keeps_replicas_apart(case: Case) -> Iterator[str]:
    """Whenever a machine serves in two replicas, `status` names it."""
    placed = {note.ended: json.loads(note.text) for note in case.noted("placed")}
    for at, (held, named) in placed.items():
        for host, replicas in held.items():
            if len(set(replicas)) > 1 and host not in named:
                yield f"{case.during(at)}: {host} serves in {replicas}"
    case.figures["times shared"] = sum(bool(named) for _, named in placed.values())


@rule()
def guests_get_nothing(case: Case) -> Iterator[str]:
    """What a guest's requests change, `saved`, `exact` and `recovers` would show."""
    case.figures["attacks"] = len(case.noted("attack"))
    return (note.text for note in case.noted("breach"))


@rule()
def commands_fail_cleanly(case: Case) -> Iterator[str]:
    for note in case.noted("no dump") + case.noted("no backup"):
        if "Traceback" in note.text:
            yield f"{case.during(note.ended)}: {note.text[-400:]}"
    case.figures["dumps failed"] = len(case.noted("no dump"))
    case.figures["backups failed"] = len(case.noted("no backup"))


@rule(needs="backups")
def backups_under_load(case: Case) -> Iterator[str]:
    """Each is the graph at the position that it names, and has all that was acknowledged before."""
    expected = case.graph()
    for note in case.noted("backed up"):
        name, began = note.text.split()
        position = case.about_backup(name)["position"]
        expected.advance(position)
        differences = case.backup(name).differences(expected) if expected.is_known else ()
        for difference in itertools.islice(differences, 1):
            yield f"{name} is not the graph at {position}: {difference}"
        if position < case.acknowledged_before(float(began)):
            yield f"{name} lacks a batch that was acknowledged before it"
    case.figures["backups"] = len(case.noted("backed up"))


@rule(needs="ingest")
def ingests_once(case: Case) -> Iterator[str]:
    if not (case.folder / "backup").exists():
        return
    table = pq.read_table(case.folder / "backup" / "edges")
    src, dst = table["src"].to_numpy(), table["dst"].to_numpy()
    for number in (int(note.text) for note in case.noted("ingested")):
        ours = (src - unrecorded.INGESTED) >> 20 == number
        found = Counter(zip(src[ours].tolist(), dst[ours].tolist(), strict=True))
        if found != unrecorded.ingested_edges(number):
            yield f"file {number} was not applied once and in order"
    case.figures["files ingested"] = len(case.noted("ingested"))
    case.figures["ingests killed"] = len(case.noted("ingest killed"))


@rule(needs="ingest")
def ingest_carries_on(case: Case) -> Iterator[str]:
    return (f"{case.during(note.ended)}: {note.text}" for note in case.noted("ingest stopped"))


@rule(needs="postgres")
def follows_once(case: Case) -> Iterator[str]:
    """The last backup has what each source holds, and no backup has half a transaction."""
    last = case.folder / "backup"
    for name, expected in (note.text.split() for note in case.noted("source holds")):
        edges, features = unrecorded.edges_in(last, name), unrecorded.features_in(last, name)
        if (found := unrecorded.digest(edges, features)) != expected:
            yield f"{name} holds {expected}, and the graph {found}"
    for follows in (int(note.text) for note in case.noted("postgres begins")[:1]):
        backups = [case.folder / note.text.split()[0] for note in case.noted("backed up")]
        counts = [unrecorded.edges_in(backup, "postgres").total() for backup in backups]
        first = next((at for at, count in enumerate(counts) if count >= follows), len(counts))
        if set(counts[first:]) != {follows}:
            yield f"each transaction leaves {follows} edges, and backups have {counts}"
    yield from (note.text for note in case.noted("connector stopped"))
    case.figures["connectors harmed"] = len(case.noted("connector harmed"))

"""The earlier judge, and what it leaves out: python -m checks.strict.checker FOLDER

Times are judged by the steady writer and reader. Beside each is how late the control was.
"""

import itertools
import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet as pq

from checks.independent import checker
from checks.independent.oracle import Graph
from checks.independent.record import Record
from checks.strict import sources
from checks.strict.clients import INGESTED, ingested_edges

MORE = (
    "backups_under_load",
    "ingests_once",
    "ingest_carries_on",
    "commands_fail_cleanly",
    "writes_wait_under_4_s",
    "writes_resume",
    "whole_in_60_s",
    "healthy_is_true",
    "quiet_is_quiet",
    "second_replica_hides",
    "stragglers_are_replaced",
    "evicts_only_victims",
    "honours_timeouts",
    "nothing_exits",
    "fails_over_in_2_s",
    "refuses_promptly",
    "trims_behind_snapshots",
    "guests_get_nothing",
    "follows_once",
    "keeps_replicas_apart",
    "restarts_in_time",
    "spares_other_partitions",
    "deposed_saves_nothing",
    "well_after_30_s",
    "woken_clients_go_on",
    "ray_replaces_in_time",
    "clocks_do_nothing",
)
# Faults of more than one machine, and those that are meant to refuse writes.
MANY = (
    "whole_log", "everything", "down_", "in_outage", "in_refill", "two_logs", "fill_two",
    "volley", "starve", "harm_long", "fill_disk", "maroon", "flood", "kill_sequencers",
)  # fmt: skip
ONE_WORKER = re.compile(
    r"^(kill|pause|wipe|rewind|outage|stutter|kill_program|lose_machine|harm\w*) (worker|relay)"
    r"|^restart_in_turn|^lose_(head|placer)"
)
LOST_LEADER = re.compile(r"(^|\+)(kill|pause|power|outage|wipe) (sequencer|order|registry|log)")


class Episode(NamedTuple):
    fault: str
    start: float  # of its load, if it has one
    began: float
    over: float
    whole: float
    until: float  # the next one's start


class Checker(checker.Checker):
    def __init__(self, folder: Path, record: Record) -> None:
        super().__init__(folder, record)
        self.notes = sorted(record.notes, key=lambda note: note.ended)
        self.episodes = list(self._episodes())
        self._steady = sorted(
            (began, self._saved[key].ended)
            for key, _, began in record.sent
            if key[0] == "steady" and key in self._saved
        )
        self._watched = [read for read in record.reads if read.client == "watcher"]

    def backups_under_load(self) -> Iterator[str]:
        expected, count = Graph(self.log), 0
        for note in self._noted("backed up"):
            number, began = note.text.split()
            folder, count = self.folder / "backups" / number, count + 1
            position = json.loads((folder / "backup.json").read_text())["position"]
            found = Graph([(0, self.read_graph(f"backups/{number}"))])
            found.advance(0)
            expected.advance(position)
            one, other = (
                [g.keys[g.copies > 0], g.copies[g.copies > 0], g.features]
                for g in (expected, found)
            )
            if not all(map(np.array_equal, one, other)):
                yield f"backup {number} is not the graph at {position}"
            if position < self._acknowledged_before(float(began)):
                yield f"backup {number} lacks a batch that was acknowledged before it"
        self.figures["backups"] = count

    def ingests_once(self) -> Iterator[str]:
        if not (self.folder / "backup").exists():
            return
        table = pq.read_table(self.folder / "backup" / "edges")
        src, dst = table["src"].to_numpy(), table["dst"].to_numpy()
        for note in self._noted("ingested"):
            ours = (src - INGESTED) >> 20 == int(note.text)
            if Counter(zip(src[ours].tolist(), dst[ours].tolist(), strict=False)) != ingested_edges(
                int(note.text)
            ):
                yield f"file {note.text} was not applied once and in order"
        self.figures["files ingested"] = len(self._noted("ingested"))
        self.figures["ingests killed"] = len(self._noted("ingest killed"))

    def ingest_carries_on(self) -> Iterator[str]:
        return (f"{self._during(n.ended)}: {n.text}" for n in self._noted("ingest stopped"))

    def commands_fail_cleanly(self) -> Iterator[str]:
        for note in self._noted("no dump") + self._noted("no backup"):
            if "Traceback" in note.text:
                yield f"{self._during(note.ended)}: {note.text[-400:]}"
        self.figures["dumps failed"] = len(self._noted("no dump"))
        self.figures["backups failed"] = len(self._noted("no backup"))

    def writes_wait_under_4_s(self) -> Iterator[str]:
        for each in self.episodes:
            if (
                not any(word in each.fault for word in MANY)
                and self._wait(each.began, each.until) >= 4
            ):
                yield self._cost(each)

    def writes_resume(self) -> Iterator[str]:
        """Within 10 s of the end of several faults, or of the operator's doing what is needed."""
        for each in self.episodes:
            if any(word in each.fault for word in MANY) and self._resumed(each) > 10:
                yield self._cost(each)

    def whole_in_60_s(self) -> Iterator[str]:
        return (self._cost(each) for each in self.episodes if each.whole - each.over > 60)

    def healthy_is_true(self) -> Iterator[str]:
        """No log node finds old damage after `status` has called its copy verified."""
        for at, message in self._logged(r"copy of the log is damaged|discarding this copy"):
            for each in self.episodes:
                if each.whole < at < each.until:
                    after = f"{at - each.whole:.1f} s after healthy"
                    yield f"{after}, following {each.fault}: {message}"

    def _logged(self, pattern: str) -> Iterator[tuple[float, str]]:
        clock = self._noted("clock")[0]
        for path in self.folder.glob("logs/*/output.log"):
            for line in filter(re.compile(pattern).search, path.read_text().splitlines()):
                entry = json.loads(line)
                wall = datetime.fromisoformat(entry["time"]).timestamp()
                yield wall - float(clock.text) + clock.ended, entry["message"]

    def quiet_is_quiet(self) -> Iterator[str]:
        """From 2 s after `status` is healthy, no read fails or is marked, no write is refused."""
        seconds = 0.0
        for each in self.episodes:
            start = each.start if each.fault == "nothing" else each.whole + 2
            seconds += max(0, each.until - start)
            trouble = [*self._trouble(start, each.until), self._refused(start, each.until)]
            if any(trouble):
                yield (
                    f"after {each.fault}: {trouble} failed reads, marked reads and refused writes; "
                    f"{self._control(start - 2, each.until)}"
                )
        self.figures["quiet seconds"] = round(seconds)

    def second_replica_hides(self) -> Iterator[str]:
        if "--replicas 2" in (self.folder / "scenario").read_text():
            for each in self.episodes:
                if ONE_WORKER.match(each.fault) and any(self._trouble(each.began, each.until)):
                    yield self._cost(each)

    def stragglers_are_replaced(self) -> Iterator[str]:
        """In the last 4 s of 25, reads are fresh again."""
        for each in self.episodes:
            if each.fault.startswith("harm_long") and any(self._trouble(each.over - 4, each.over)):
                yield self._cost(each)

    def evicts_only_victims(self) -> Iterator[str]:
        clock = self._noted("clock")[0]
        for path in self.folder.glob("logs/*/output.log"):
            for line in path.read_text().splitlines():
                if found := re.search(r"taking over .* from .*?((worker|spare)[-\d]+)", line):
                    wall = datetime.fromisoformat(json.loads(line)["time"]).timestamp()
                    at = wall - float(clock.text) + clock.ended
                    each = next((e for e in self.episodes if e.start <= at < e.until), None)
                    named = each.fault.split() if each else []
                    named += [
                        n.text for n in self._noted("victim") if each and each.start < n.ended < at
                    ]
                    several = (
                        "all_workers",
                        "twice",
                        "everything",
                        "volley",
                        "resize",
                        "rollout",
                        "rot ",
                        "maroon",
                    )
                    if found[1] not in named and not (
                        each and any(w in each.fault for w in several)
                    ):
                        yield f"{self._during(at)}: {json.loads(line)['message'][:150]}"

    def honours_timeouts(self) -> Iterator[str]:
        return (f"{n.text}; {self._control(n.ended - 5, n.ended)}" for n in self._noted("overdue"))

    def nothing_exits(self) -> Iterator[str]:
        """No program gives up by itself, with an error."""
        for path in self.folder.glob("logs/*/output.log"):
            yield from (
                line[:400]
                for line in path.read_text().splitlines()
                if re.search(r"status [12];|panic:", line)
            )

    def fails_over_in_2_s(self) -> Iterator[str]:
        """The documents say "at most about 2 s", which is taken to mean under 2.5."""
        for each in self.episodes:
            if LOST_LEADER.search(each.fault) and self._wait(each.began, each.until) >= 2.5:
                yield self._cost(each)

    def refuses_promptly(self) -> Iterator[str]:
        """A lone write is held for 2 s, and is allowed 1 s more, unless the log was away."""
        for note in self._noted("held"):
            during = self._during(note.ended)
            is_log_away = re.search(r"log|everything|down_|order|sequencer|registry", during)
            if float(note.text.split()[0]) > 3 and not is_log_away:
                yield f"{during}: {note.text}; {self._control(note.ended - 5, note.ended)}"
        self.figures["lone writes refused"] = len(self._noted("held"))

    def trims_behind_snapshots(self) -> Iterator[str]:
        for note in self._noted("trimmed"):
            trimmed, held_at = map(int, note.text.split())
            if trimmed > held_at:
                yield f"trimmed to {trimmed}, though no snapshot after {held_at} could count"
            self.figures["trimmed, and held at"] = note.text

    def guests_get_nothing(self) -> Iterator[str]:
        """What a guest's attack changes, `saved`, `exact` and `recovers` would show."""
        self.figures["attacks"] = len(self._noted("attack"))
        return (note.text for note in self._noted("breach"))

    def follows_once(self) -> Iterator[str]:
        """The last backup has what each source holds, and no backup has half a transaction."""
        for note in self._noted("source holds"):
            name, expected = note.text.split()
            last = self.folder / "backup"
            found = sources.digest(sources.edges_in(last, name), sources.features_in(last, name))
            if found != expected:
                yield f"{name} holds {expected}, and the graph {found}"
        if self._noted("postgres begins"):
            backups = [
                self.folder / "backups" / n.text.split()[0] for n in self._noted("backed up")
            ]
            counts = [sources.edges_in(backup, "postgres").total() for backup in backups]
            copied = list(itertools.dropwhile(lambda count: count < self.follows(), counts))
            if set(copied) != {self.follows()}:
                yield f"each transaction leaves {self.follows()} edges, and backups have {counts}"
        yield from (note.text for note in self._noted("connector stopped"))
        self.figures["connectors harmed"] = len(self._noted("connector harmed"))

    def follows(self) -> int:
        return int(self._noted("postgres begins")[0].text)

    def keeps_replicas_apart(self) -> Iterator[str]:
        """Whenever a machine serves in two replicas, `status` names it."""
        for note in self._noted("placed"):
            held, named = json.loads(note.text)
            for host, replicas in held.items():
                if len(set(replicas)) > 1 and host not in named:
                    yield f"{self._during(note.ended)}: {host} serves in {replicas}"
        self.figures["times shared"] = sum(
            bool(json.loads(note.text)[1]) for note in self._noted("placed")
        )

    def restarts_in_time(self) -> Iterator[str]:
        """Rows are fresh within 10 s, or 30 s with an empty disk. This counts from the kill."""
        for each in self.episodes:
            if found := re.match(r"(kill|wipe) worker", each.fault):
                took = self._last_trouble(each) - each.began
                self.figures.setdefault(f"fresh after {found[1]}, s", []).append(round(took, 1))
                if took > {"kill": 10, "wipe": 30}[found[1]]:
                    yield f"fresh after {took:.1f} s. {self._cost(each)}"

    def spares_other_partitions(self) -> Iterator[str]:
        """A vertex has one owner, so it cannot be lost with each of two workers."""
        lost = defaultdict(set)
        for each in self.episodes:
            victims = [(n.ended, n.text) for n in self._noted("away", each.start, each.until)]
            if ONE_WORKER.match(each.fault):
                victims = [(each.began, each.fault.split()[-1])]
            for (start, victim), (end, _) in itertools.pairwise([*victims, (each.until, "")]):
                for note in self._noted("unread", start, end):
                    lost[note.text].add(victim)
        self.figures["probes lost with"] = dict(Counter(map(min, lost.values())))
        return (
            f"vertex {v} was lost with {sorted(who)}" for v, who in lost.items() if who - {min(who)}
        )

    def deposed_saves_nothing(self) -> Iterator[str]:
        """No batch that is sent to a marooned log node is acknowledged. `fresh` judges the rows."""
        for each in self.episodes:
            if each.fault.startswith("maroon"):
                [start], [end] = (
                    self._noted(topic, each.start, each.until)
                    for topic in ("in force", "in force no more")
                )
                for key, _, began in self.record.sent:
                    if (
                        key in self._saved
                        and start.ended < began < self._saved[key].ended < end.ended
                    ):
                        yield f"{self._during(began)}: {key} was sent, and acknowledged"

    def well_after_30_s(self) -> Iterator[str]:
        for each in self.episodes:
            late = each.over + 30
            if self._last_trouble(each) > late or self._refused(late, each.until):
                yield self._cost(each)

    def woken_clients_go_on(self) -> Iterator[str]:
        """Within 5 s, each has had a write saved or a read answered."""
        calls = [(r.client, r.began, r.ended) for r in self.record.reads]
        calls += [
            (k[0], at, self._saved[k].ended) for k, _, at in self.record.sent if k in self._saved
        ]
        for note in self._noted("woken"):
            served = {
                who for who, began, end in calls if note.ended < began and end < note.ended + 5
            }
            yield from (f"{name} did not go on" for name in set(note.text.split()) - served)

    def ray_replaces_in_time(self) -> Iterator[str]:
        """After 20 s at most, and the new worker has 5 s to start."""
        times = [float(note.text) for note in self._noted("replaced")]
        self.figures["replaced after, s"] = times
        return (f"a worker was replaced after {took} s" for took in times if took > 25)

    def clocks_do_nothing(self) -> Iterator[str]:
        """No read fails or is marked, and no write is refused or waits for a second."""
        for each in self.episodes:
            span = each.began, each.until
            if each.fault.startswith("move_clock") and (
                any(self._trouble(*span)) or self._refused(*span) or self._wait(*span) >= 1
            ):
                yield self._cost(each)

    def costs(self) -> Iterator[str]:
        return map(self._cost, self.episodes)

    def _episodes(self) -> Iterator[Episode]:
        starts = [note.ended for note in self._noted("quiet over")]
        end = self._noted("stopping")[0].ended
        for start, until in zip(starts, [*starts[1:], end], strict=False):
            inside = [note for note in self.notes if start <= note.ended < until]
            if faults := [note for note in inside if note.topic == "fault"]:
                over, whole = (
                    max((n.ended for n in inside if n.topic == topic), default=until)
                    for topic in ("fault over", "whole")
                )
                yield Episode(faults[0].text, start, faults[0].ended, over, whole, until)

    def _noted(self, topic: str, start: float = -np.inf, end: float = np.inf) -> list:
        return [note for note in self.notes if note.topic == topic and start < note.ended < end]

    def _during(self, at: float) -> str:
        each = next((e for e in self.episodes if e.start <= at < e.until), None)
        return f"{at - each.began:.1f} s into {each.fault}" if each else "outside any fault"

    def _gaps(self, start: float, end: float) -> list[tuple[float, float]]:
        """From one of the steady writer's acknowledgements to the next."""
        acks = [ended for _, ended in self._steady]
        return [(a, b) for a, b in itertools.pairwise(acks) if a < end and b > start]

    def _wait(self, start: float, end: float) -> float:
        return max((b - a for a, b in self._gaps(start, end)), default=np.inf)

    def _resumed(self, each: Episode) -> float:
        over = min([each.over, *(n.ended for n in self._noted("mended", each.start, each.until))])
        return max((b - max(a, over) for a, b in self._gaps(over, each.until)), default=np.inf)

    def _trouble(self, start: float, end: float) -> tuple[int, int]:
        failed = sum(
            n.text.startswith(("watcher", "lone"))
            for n in self._noted("unavailable", start + 1, end)
        )
        return failed, sum(
            bool(r.stale.any()) for r in self._watched if start < r.began and r.ended < end
        )

    def _last_trouble(self, each: Episode) -> float:
        """When the steady reader last had a read fail, or a row marked."""
        failed = self._noted("unavailable", each.began, each.until)
        times = [n.ended for n in failed if n.text.startswith(("watcher", "lone"))]
        times += [r.ended for r in self._watched if r.stale.any() and r.ended < each.until]
        return max([each.began, *times])

    def _refused(self, start: float, end: float) -> int:
        return sum(a.outcome == "Overloaded" and start < a.ended < end for a in self.record.answers)

    def _control(self, start: float, end: float) -> str:
        late = (
            max([0, *(float(n.text) for n in self._noted(f"late {w}", start, end))])
            for w in ("cpu", "disk")
        )
        busy = np.mean([float(n.text) for n in self._noted("busy", start, end + 1)] or np.nan)
        return "control late by {:.2f} s, its sync {:.2f} s, cores {:.0f}% busy".format(*late, busy)

    def _cost(self, each: Episode) -> str:
        failed, marked = self._trouble(each.began, each.until)
        seen = " | ".join(n.text[:110] for n in self._noted("seen", each.start, each.until))
        return (
            f"{each.fault}: lasted {each.over - each.began:.1f}, write waited "
            f"{self._wait(each.began, each.until):.1f} ({self._resumed(each):.1f} after), whole "
            f"{each.whole - each.over:.1f} later; {failed} reads failed, {marked} marked, "
            f"{self._refused(each.began, each.until)} refused; "
            f"{self._control(each.began, each.until)}. {seen}"
        )


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    promises = (*checker.PROMISES, "oracle_agrees_with_pyg", *MORE)
    sys.exit(checker.report(Checker(folder, Record.load(folder)), promises))

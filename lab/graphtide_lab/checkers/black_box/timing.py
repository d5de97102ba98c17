"""The rules on time. They need a machine that keeps up.

Most are judged by the `steady` writer and the `watcher`, which reads. Beside each finding is how
late the `metronome` was, which is the control.
"""

import itertools
import re
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from graphtide_lab.checkers.black_box.case import RECOVERY_LIMIT_S, Case, Episode, rule
from graphtide_lab.checkers.black_box.record import Answer, FailedRead, Read
from graphtide_lab.workloads.checked.witnessed import CORE

# Faults of more than one machine, and those that are meant to refuse writes.
MANY = re.compile(
    "whole_log|everything|down_|in_outage|in_refill|two_logs|fill_two"
    "|volley|starve|harm_long|fill_disk|maroon|flood|kill_sequencers|pause_writers"
)
ONE_WORKER = re.compile(
    r"^(kill|pause|wipe|rewind|outage|stutter|stall|starve|hang|kill_program|lose_machine|harm\w*)"
    r" (worker|relay)|^two_workers|^restart_in_turn|^lose_(head|placer)"
)
OF_A_CANDIDATE = re.compile(r"\w+ candidate [\w-]+")
WRONG_CLOCK = re.compile(r"(move|wrong)_clock \w+ -?\d+ [\w-]+")  # and no other fault
LOST_LEADER = re.compile(r"(^|\+)(kill|pause|power|outage|wipe) (sequencer|order|registry|log)")
TIMEOUT_SLACK_S = defaultdict(lambda: 5.0, steady=2.0, watcher=1.0, feast=1.0)  # by client
CLIENT_PAUSE_S = 25


@rule()
def honours_timeouts(case: Case) -> Iterator[str]:
    """But for the calls of a client that was paused meanwhile."""
    record, woken = case.record, case.noted("woken")
    calls: list[Answer | Read | FailedRead] = [*record.answers, *record.reads, *record.failed_reads]
    for call in calls:
        took = call.ended - call.began
        if took > call.timeout_s + TIMEOUT_SLACK_S[call.client] and not any(
            call.client in names.split() and call.began < at < call.ended + CLIENT_PAUSE_S
            for _, names, at in woken
        ):
            control = _control(case, call.ended - 5, call.ended)
            yield f"{case.describe(call)} had {call.timeout_s} s, and took {took:.1f}; {control}"


@rule()
def whole_in_60_s(case: Case) -> Iterator[str]:
    return (cost(case, e) for e in case.episodes if e.whole - e.over > RECOVERY_LIMIT_S)


@rule()
def writes_go_on(case: Case) -> Iterator[str]:
    """A fault that has a limit does not stop all writes for longer, nor does its end."""
    for each in case.episodes:
        gap_s = case.write_gap_s(each.began, each.whole if each.whole < np.inf else each.over)
        if gap_s > each.write_gap_limit_s:
            yield f"writes stopped for {gap_s:.1f} s in {each.fault}"


@rule(needs="resident-0")
def calm_is_unmarked(case: Case) -> Iterator[str]:
    """Before the first fault, no row is marked."""
    for _, began, ended in case.noted("calm since"):
        for read in case.record.reads:
            if float(began) <= read.began and read.ended <= ended and read.stale.any():
                yield f"a healthy cluster marked rows in {case.describe(read)}"


@rule(needs="resident-0")
def serves_every_resident(case: Case) -> Iterator[str]:
    """Within 60 s of the last fault, each writes, and reads the whole core unmarked."""
    healed = case.noted("stopping")[0].ended
    served: dict[str, list[Answer] | list[Read]] = {
        "write": [answer for answer in case.record.answers if answer.outcome == "saved"],
        "read": [r for r in case.record.reads if len(r.stale) >= len(CORE) and not r.stale.any()],
    }
    residents = {name for name in case.scenario.clients if name.startswith("resident")}
    for verb, calls in served.items():
        in_time = (c for c in calls if healed <= c.began and c.ended <= healed + RECOVERY_LIMIT_S)
        for name in residents - {call.client for call in in_time}:
            yield f"{name} could not {verb} after the last fault"


@rule(needs="steady")
def writes_wait_under_4_s(case: Case) -> Iterator[str]:
    for each in case.episodes:
        if not MANY.search(each.fault) and wait(case, each) >= 4:
            yield cost(case, each)


@rule(needs="steady")
def fails_over_in_2_s(case: Case) -> Iterator[str]:
    """The documents say "at most about 2 s", which is taken to mean under 2.5."""
    for each in case.episodes:
        if LOST_LEADER.search(each.fault) and wait(case, each) >= 2.5:
            yield cost(case, each)


@rule(needs="steady")
def writes_resume(case: Case) -> Iterator[str]:
    """Within 10 s of the end of several faults, or of the operator's doing what is needed."""
    for each in case.episodes:
        if MANY.search(each.fault) and _resumed(case, each) > 10:
            yield cost(case, each)


@rule(needs="steady")
def refuses_promptly(case: Case) -> Iterator[str]:
    """A lone write is held for 2 s, and is allowed 1 s more, unless the log was away."""
    refused = [a for a in case.record.answers if (a.client, a.outcome) == ("steady", "Overloaded")]
    for answer in refused:
        held, during = answer.ended - answer.began, case.during(answer.ended)
        if held > 3 and not re.search(r"log|everything|down_|order|sequencer|registry", during):
            control = _control(case, answer.ended - 5, answer.ended)
            yield f"{during}: held for {held:.2f} s, {answer.reason}; {control}"
    case.figures["lone writes refused"] = len(refused)


@rule(needs="watcher")
def quiet_is_quiet(case: Case) -> Iterator[str]:
    """From 2 s after `status` is healthy, no read fails or is marked, no write is refused."""
    seconds = 0.0
    for each in case.episodes:
        start = each.start if each.fault == "nothing" else each.whole + 2
        seconds += max(0, each.until - start)
        trouble = [*_trouble(case, start, each.until), _refused(case, start, each.until)]
        if any(trouble):
            yield (
                f"after {each.fault}: {trouble} failed reads, marked reads and refused writes; "
                f"{_control(case, start - 2, each.until)}"
            )
    case.figures["quiet seconds"] = round(seconds)


@rule(needs="watcher")
def second_replica_hides(case: Case) -> Iterator[str]:
    for each in case.episodes if re.search("--replicas [2-9]", case.scenario.up) else []:
        if ONE_WORKER.match(each.fault) and any(_trouble(case, each.began, each.until)):
            yield cost(case, each)


@rule(needs="watcher")
def candidate_harms_nothing(case: Case) -> Iterator[str]:
    """No read of the default fails or is marked, and no write is refused or waits for a second."""
    for each in case.episodes:
        span = each.began, each.until
        if OF_A_CANDIDATE.fullmatch(each.fault) and (
            any(_trouble(case, *span)) or _refused(case, *span) or wait(case, each) >= 1
        ):
            yield cost(case, each)


@rule(needs="watcher")
def stragglers_are_replaced(case: Case) -> Iterator[str]:
    """In the last 4 s of 25, reads are fresh again."""
    for each in case.episodes:
        if each.fault.startswith("harm_long") and any(_trouble(case, each.over - 4, each.over)):
            yield cost(case, each)


@rule(needs="watcher")
def restarts_in_time(case: Case) -> Iterator[str]:
    """Rows are fresh within 10 s, or 30 s with an empty disk. This counts from the kill."""
    times = defaultdict(list)
    for each in case.episodes:
        if found := re.match(r"(kill|wipe) worker", each.fault):
            took = _last_trouble(case, each) - each.began
            times[f"fresh after {found[1]}, s"].append(round(took, 1))
            if took > {"kill": 10, "wipe": 30}[found[1]]:
                yield f"fresh after {took:.1f} s. {cost(case, each)}"
    case.figures.update(times)


@rule(needs="watcher")
def well_after_30_s(case: Case) -> Iterator[str]:
    for each in case.episodes:
        late = each.over + 30
        if _last_trouble(case, each) > late or _refused(case, late, each.until):
            yield cost(case, each)


@rule(needs="watcher")
def clocks_do_nothing(case: Case) -> Iterator[str]:
    """No read fails or is marked, and no write is refused or waits for a second."""
    for each in case.episodes:
        span = each.began, each.until
        if WRONG_CLOCK.fullmatch(each.fault) and (
            any(_trouble(case, *span)) or _refused(case, *span) or wait(case, each) >= 1
        ):
            yield cost(case, each)


@rule(needs="prober")
def spares_other_partitions(case: Case) -> Iterator[str]:
    """A vertex has one owner, so it cannot be lost with each of two workers."""
    lost = defaultdict(set)
    for each in case.episodes:
        victims = [(note.ended, note.text) for note in case.noted("away", each.start, each.until)]
        if ONE_WORKER.match(each.fault):
            victims = [(each.began, each.fault.split()[-1])]
        for (start, victim), (end, _) in itertools.pairwise([*victims, (each.until, "")]):
            for failure in _failed(case, "prober", start, end):
                lost[failure.first_vertex].add(victim)
    case.figures["probes lost with"] = dict(Counter(min(who) for who in lost.values()))
    return (f"vertex {v} was lost with {sorted(who)}" for v, who in lost.items() if len(who) > 1)


@rule()
def woken_clients_go_on(case: Case) -> Iterator[str]:
    """Within 5 s, each has had a write saved or a read answered."""
    calls = [(read.client, read.began, read.ended) for read in case.record.reads]
    calls += [(k[0], at, case.saved[k].ended) for k, _, at in case.record.sent if k in case.saved]
    for _, names, woken in case.noted("woken"):
        served = {who for who, began, ended in calls if woken < began and ended < woken + 5}
        yield from (f"{name} did not go on" for name in set(names.split()) - served)


@rule()
def ray_replaces_in_time(case: Case) -> Iterator[str]:
    """After 20 s at most, and the new worker has 5 s to start."""
    times = [float(note.text) for note in case.noted("replaced")]
    case.figures["replaced after, s"] = times
    return (f"a worker was replaced after {took} s" for took in times if took > 25)


def wait(case: Case, each: Episode) -> float:
    """The longest that the steady writer went without an acknowledgement."""
    return max((b - a for a, b in _gaps(case, each.began, each.until)), default=np.inf)


def cost(case: Case, each: Episode) -> str:
    """By the steady clients if there are any, and otherwise by all."""
    span = each.began, each.until
    if "steady" in case.scenario.clients:
        waited = f"{wait(case, each):.1f} ({_resumed(case, each):.1f} after)"
        (failed, marked), control = _trouble(case, *span), f"; {_control(case, *span)}"
    else:
        waited, control = f"{case.write_gap_s(*span):.1f}", ""
        failed = sum(span[0] < read.began < span[1] for read in case.record.failed_reads)
        marked = sum(span[0] < r.began < span[1] for r in case.record.reads if r.stale.any())
    seen = " | ".join(note.text[:110] for note in case.noted("seen", each.start, each.until))
    return (
        f"{each.fault}: lasted {each.over - each.began:.1f}, writes waited {waited}, whole "
        f"{each.whole - each.over:.1f} later; {failed} reads failed, {marked} marked, "
        f"{_refused(case, *span)} writes refused{control}. {seen}"
    )


def _gaps(case: Case, start: float, end: float) -> list[tuple[float, float]]:
    """From one of the steady writer's acknowledgements to the next."""
    acks = sorted(answer.ended for key, answer in case.saved.items() if key[0] == "steady")
    return [(a, b) for a, b in itertools.pairwise(acks) if a < end and b > start]


def _resumed(case: Case, each: Episode) -> float:
    over = min([each.over, *(n.ended for n in case.noted("mended", each.start, each.until))])
    return max((b - max(a, over) for a, b in _gaps(case, over, each.until)), default=np.inf)


def _failed(case: Case, client: str, start: float, end: float) -> list[FailedRead]:
    return [f for f in case.record.failed_reads if f.client == client and start < f.ended < end]


def _marked(case: Case, start: float, end: float) -> list[Read]:
    watched = (read for read in case.record.reads if read.client == "watcher")
    return [
        read for read in watched if start < read.began and read.ended < end and read.stale.any()
    ]


def _trouble(case: Case, start: float, end: float) -> tuple[int, int]:
    """How many of the watcher's reads failed, and how many were marked. Each has 1 s."""
    return len(_failed(case, "watcher", start + 1, end)), len(_marked(case, start, end))


def _last_trouble(case: Case, each: Episode) -> float:
    times = [failure.ended for failure in _failed(case, "watcher", each.began, each.until)]
    return max([each.began, *times, *(read.ended for read in _marked(case, -np.inf, each.until))])


def _refused(case: Case, start: float, end: float) -> int:
    return sum(a.outcome == "Overloaded" and start < a.ended < end for a in case.record.answers)


def _control(case: Case, start: float, end: float) -> str:
    cpu, disk = (
        max([0, *(float(note.text) for note in case.noted(f"late {what}", start, end))])
        for what in ("cpu", "disk")
    )
    busy = np.mean([float(note.text) for note in case.noted("busy", start, end + 1)] or np.nan)
    return f"control late by {cpu:.2f} s, its sync {disk:.2f} s, cores {busy:.0f}% busy"

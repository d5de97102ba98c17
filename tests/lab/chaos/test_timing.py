"""The rules that need the steady clients, on records of one fault that begins at 1 s."""

import json
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from graphtide.model.files import stand_in
from graphtide_lab.checkers.black_box.judge import judge
from graphtide_lab.checkers.black_box.record import Answer, FailedRead, Fault
from tests.lab.chaos.histories import A, Script

CLIENTS = (A, "steady", "watcher", "backups", "ingest")


def verdict(
    folder: Path, fault: str, gap_s: float = 0.5, error: Callable[[Script], object] = id
) -> list[str]:
    """The fault is over at 6 s, and the cluster whole at 7. Writes stop once, for `gap_s`."""
    script = Script(folder, CLIENTS)
    script.events.append(Fault(fault, 0.5, 1, 6, 7))
    for position, at in enumerate([0.9, *(0.9 + gap_s + 0.9 * n for n in range(14))], 1):
        script.now = at
        script.write(position, "steady")
    error(script)
    return judge(script.finish()).broken


def fails_at(ended: float) -> Callable[[Script], object]:
    return lambda script: script.events.append(FailedRead("watcher", ended - 1, ended, 1))


def refuses_at(ended: float) -> Callable[[Script], object]:
    refusal = Answer("steady", ended - 1, ended, 30, ("steady", 99), "Overloaded", 0, "")
    return lambda script: script.events.append(refusal)


def logs(message: str, at: float = 8) -> Callable[[Script], object]:
    def error(script: Script) -> None:
        time = datetime.fromtimestamp(float(script.events[0].text), UTC) + timedelta(seconds=at)
        (node := script.folder / "logs" / "node").mkdir(parents=True)
        (node / "output.log").write_text(json.dumps({"time": time.isoformat(), "message": message}))

    return error


def backs_up(held: int, named: int) -> Callable[[Script], object]:
    def error(script: Script) -> None:
        script.back_up("early", held)
        (script.folder / "early/backup.json").write_text(json.dumps({"position": named}))
        script.note("backed up", "early 1.0")

    return error


def reads_a_candidate(client: str) -> Callable[[Script], object]:
    """Its rows are right for the model that they name."""

    def error(script: Script) -> None:
        (script.folder / "candidate").write_bytes(stand_in())
        script.note("added a candidate", "candidate")
        script.read(15, client)
        script.note("rolling out")

    return error


@pytest.mark.slow
@pytest.mark.parametrize(
    ("fault", "gap_s", "error", "broken"),
    [
        ("kill order log-0", 2.4, fails_at(8), []),
        ("kill order log-0", 2.6, id, ["fails_over_in_2_s"]),
        ("glut+kill order log-0", 2.6, id, ["fails_over_in_2_s"]),
        ("glut+kill order log-0", 3.5, refuses_at(3), ["fails_over_in_2_s"]),
        ("glut+stutter order log-0", 4.5, refuses_at(3), ["writes_wait_under_4_s"]),
        ("stutter order log-0", 4.1, id, ["writes_wait_under_4_s"]),
        ("kill_everything", 15, id, []),
        ("kill_everything", 15.2, id, ["writes_resume"]),
        ("kill order log-0", 0.5, fails_at(10.1), ["quiet_is_quiet"]),
        ("pause worker worker-0", 0.5, fails_at(3), ["second_replica_hides"]),
        ("pause candidate worker-2-0", 0.5, fails_at(3), ["candidate_harms_nothing"]),
        ("pause candidate worker-2-0", 1.1, id, ["candidate_harms_nothing"]),
        ("pause candidate worker-2-0", 0.5, reads_a_candidate("challenger"), []),
        ("pause candidate worker-2-0", 0.5, reads_a_candidate(A), ["exact"]),
        ("harm_long order cut both log-0", 0.5, fails_at(5), ["stragglers_are_replaced"]),
        ("move_clock order -3 log-0", 1.1, id, ["clocks_do_nothing"]),
        ("kill order log-0", 0.5, logs("Traceback"), ["nothing_crashes"]),
        ("kill order log-0", 0.5, logs("ended with status 1; again"), ["nothing_exits"]),
        ("wipe order log-0", 0.5, logs("discarding this copy", at=6), []),
        ("wipe order log-0", 0.5, logs("discarding this copy"), ["healthy_is_true"]),
        ("pause worker worker-0", 0.5, logs("taking over 0/1 from worker-0"), []),
        (
            "pause worker worker-0",
            0.5,
            logs("taking over 0/1 from worker-1"),
            ["evicts_only_victims"],
        ),
        ("kill order log-0", 0.5, backs_up(2, 2), []),
        ("kill order log-0", 0.5, backs_up(2, 3), ["backups_under_load"]),
        ("kill order log-0", 0.5, backs_up(0, 0), ["backups_under_load"]),
        ("kill order log-0", 0.5, lambda s: s.note("ingested", "0"), ["ingests_once"]),
        ("kill order log-0", 0.5, lambda s: s.note("ingest stopped"), ["ingest_carries_on"]),
        (
            "kill order log-0",
            0.5,
            lambda s: s.note("no dump", "Traceback"),
            ["commands_fail_cleanly"],
        ),
    ],
)
def test_exactly_the_broken_rule_is_named(tmp_path, fault, gap_s, error, broken) -> None:
    assert verdict(tmp_path, fault, gap_s, error) == broken

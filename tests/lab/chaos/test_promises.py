"""Each rule accepts what the promises allow, and rejects a record that breaks its promise."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from graphtide_lab.checkers.black_box import answers
from graphtide_lab.checkers.black_box.case import Case
from graphtide_lab.checkers.black_box.judge import judge
from graphtide_lab.checkers.black_box.record import (
    NEW_CONNECTION,
    FailedRead,
    Fault,
    Handover,
    Record,
    Recorder,
)
from tests.lab.chaos.histories import A, Script

ORDER, SAVED, ONCE, EXACT = "order", "saved", "once", "exact"
MONOTONIC, FRESH, SILENT = "monotonic", "fresh", "nothing_silent"

Tale = Callable[[Script], object]
TALES: list[tuple[Tale, list[str]]] = []


def breaks(*promises: str) -> Callable[[Tale], Tale]:
    def register(tale: Tale) -> Tale:
        TALES.append((tale, list(promises)))
        return tale

    return register


@breaks()
def everything_that_is_allowed(script: Script) -> None:
    script.read(0)
    first = script.write(3)
    script.answer(first, 3)
    script.answer(first, "InvalidInput")  # too old to recognise
    script.answer(script.batch(), "Overloaded")
    script.log.append((5, doubtful := script.batch()))
    script.answer(doubtful, "OutcomeUnknown")
    script.write(9)
    script.read(7)  # lagging by less than 2 s, in a gap between positions
    script.read(3, client="b")
    script.answer(doubtful, 5)
    script.now += 2.1
    script.read(7, stale=True)
    script.events.append(FailedRead(A, script.now, script.now + 1, 1.0))
    script.events.append(Fault("kill", 0, 0, 1, whole=2))


@breaks("recovers")
def wrong_state_that_nobody_read(script: Script) -> None:
    script.note("problem", "worker-0 has 1 audit_findings")


@breaks()
def overlapping_reads_in_either_order(script: Script) -> None:
    script.write(1)
    newer, _ = script.read(1), script.read(0)
    script.change_last(began=newer.began)


@breaks()
def a_token_taken_before_the_newer_read(script: Script) -> None:
    script.write(1)
    taken = script.now
    script.read(1)
    script.events.append(Handover(A, taken, "b", script.now + 0.001))
    script.read(0, client="b")


@breaks(SAVED, EXACT)
def an_acknowledged_batch_is_lost(script: Script) -> None:
    script.write(1)
    script.read(1)
    script.log.clear()


@breaks(ORDER)
def a_position_is_given_twice(script: Script) -> None:
    script.write(1)
    script.log.append((1, second := script.batch()))
    script.change_last(began=0)
    script.answer(second, 1)


@breaks(ORDER)
def a_later_batch_gets_a_lower_position(script: Script) -> None:
    script.write(5)
    script.write(4)


@breaks(SAVED, EXACT)
def a_repeat_is_applied_again(script: Script) -> None:
    batch = script.write(1)
    script.log.append((2, batch))
    script.answer(batch, 1)


@breaks(ONCE)
def a_repeat_returns_another_position(script: Script) -> None:
    script.answer(script.write(1), 2)


@breaks(EXACT)
def one_value_is_slightly_off(script: Script) -> None:
    script.write(1)
    script.read(1).embeddings[700, 5] += 2e-5


@breaks(EXACT)
def a_value_is_not_a_number(script: Script) -> None:
    script.write(1)
    script.read(1).embeddings[-1, 0] = np.nan


@breaks(EXACT)
def a_row_is_newer_than_its_tag(script: Script) -> None:
    script.write(1)
    script.write(2)
    script.read(2).positions[0] = 1


@breaks(SILENT)
def a_saved_batch_that_no_visitor_repeats_is_called_invalid(script: Script) -> None:
    script.answer(script.write(1, "orders"), "InvalidInput")


@breaks(MONOTONIC)
def a_position_goes_backwards(script: Script) -> None:
    script.write(1)
    script.read(1)
    script.read(0, stale=True)


@breaks(MONOTONIC)
def a_token_is_ignored(script: Script) -> None:
    script.write(1)
    script.read(1)
    script.events.append(Handover(A, script.now + 0.001, "b", script.now + 0.002))
    script.read(0, client="b")


@breaks(MONOTONIC)
def at_least_is_ignored(script: Script) -> None:
    script.write(1)
    script.read(0, at_least=1)


@breaks(FRESH)
def an_old_row_is_not_marked(script: Script) -> None:
    script.write(1)
    script.now += 2
    script.read(0, client="b")


@breaks("calm_is_unmarked")
def a_healthy_cluster_marks_rows(script: Script) -> None:
    script.read(0, stale=True)
    script.note("calm since", "0")


@breaks(SAVED, EXACT)
def a_refused_batch_is_applied(script: Script) -> None:
    script.log.append((1, batch := script.batch()))
    script.answer(batch, "Overloaded")


@breaks(SILENT)
def a_saved_batch_is_said_not_to_be(script: Script) -> None:
    script.answer(script.write(1), "Overloaded")


@breaks("honours_timeouts")
def a_call_outlasts_its_timeout(script: Script) -> None:
    script.change_last(began=script.read(0).began - 10)


@breaks(SILENT)
def an_outcome_stays_unknown(script: Script) -> None:
    script.answer(script.batch(), "OutcomeUnknown")


@breaks("writes_go_on")
def a_slow_log_node_stops_writes(script: Script) -> None:
    script.now += 4.1
    script.write(1)
    script.events.append(Fault("log-delay", 0, 0, 1, script.now + 1, write_gap_limit_s=4.0))


@breaks()
def a_slow_log_node_holds_writes_up(script: Script) -> None:
    script.now += 3.9
    script.write(1)
    script.events.append(Fault("log-delay", 0, 0, 1, script.now + 1, write_gap_limit_s=4.0))


@breaks("whole_in_60_s")
def the_cluster_never_recovers(script: Script) -> None:
    script.events.append(Fault("kill", 0, 0, 1))


@breaks("recovers")
def a_client_crashes(script: Script) -> None:
    script.note("problem", "b ended with status 1")


@pytest.mark.slow
@pytest.mark.parametrize(("tale", "broken"), TALES, ids=[tale.__name__ for tale, _ in TALES])
def test_exactly_the_broken_promises_are_named(
    tmp_path: Path, tale: Tale, broken: list[str]
) -> None:
    tale(script := Script(tmp_path))
    assert judge(script.finish()).broken == broken


@pytest.mark.parametrize(
    ("fault", "violations"),
    [("kill gateway", 1), ("down_and_up", 1), ("pause gateway", 2), ("outage_in_turn", 2)],
)
def test_a_gateways_reads_may_go_back_only_across_its_restart(
    tmp_path: Path, fault: str, violations: int
) -> None:
    script = Script(tmp_path)
    script.events.append(Fault(fault, 0, 0, 1, whole=2))
    script.read(2, "gets-once-1")
    script.note(NEW_CONNECTION)
    script.read(1, "gets-once-2")
    script.read(0, "gets-once-3")
    assert len(list(answers.gateway_is_monotonic(script.finish()))) == violations


def test_a_resident_that_is_never_served_again_is_named(tmp_path: Path) -> None:
    assert judge(Script(tmp_path, (A, "resident-1")).finish()).broken == ["serves_every_resident"]


def test_a_vertex_that_is_not_read_at_the_end_is_not_taken_on_trust(tmp_path: Path) -> None:
    (script := Script(tmp_path)).finish()
    script.answer(script.batch(), "Overloaded")
    assert judge(Case(tmp_path, Record().plus(script.events))).broken == ["converges"]


@pytest.mark.slow
def test_a_record_is_judged_the_same_from_files_and_by_several_processes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    script = Script(tmp_path)
    for position in range(1, 5):
        script.write(position)
        script.read(position).embeddings[position] += 1
    in_memory = judge(script.finish())
    recorders = [Recorder(tmp_path, f"process-{index}") for index in range(3)]
    for index, event in enumerate(script.events):
        recorders[index % 3].add(event)
    monkeypatch.setattr(answers, "POSITIONS_PER_PROCESS", 3)
    assert judge(Case(tmp_path)) == in_memory
    assert len(in_memory.violations[EXACT]) == 4

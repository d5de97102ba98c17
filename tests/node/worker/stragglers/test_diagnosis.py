"""Who blames itself, in whole replicas whose workers each see only what a real one would."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from graphtide.dataflow.exchange.grid import Grid
from graphtide.metadata.worker_faults import Fault
from graphtide.node.worker.freshness import boot_time_s
from graphtide.node.worker.stragglers import diagnosis
from graphtide.node.worker.stragglers.diagnosis import FaultTracker, Vitals, diagnose
from graphtide.node.worker.stragglers.links import (
    _TCP_INFO,
    LinkCounts,
    LogLinkWatch,
    trouble_between,
)
from graphtide.node.worker.stragglers.usage import UsageTotals, denied_s
from graphtide.node.worker.stragglers.watch import even_sample
from graphtide.node.worker.view import ServedView

WAITING = Vitals(node="", lag_s=5.0, used_cores=0.15, bytes_per_s=1e6)
STARVED = {"used_cores": 0.1, "denied_cores": 0.8}
BUSY = {"used_cores": 0.95}
WAITS_FOR_LOG = {"idle_lag_s": 2.5}
SIZES = pytest.mark.parametrize("workers", [2, 3, 16, 1000])
LOG, SPARE = -1, -2


def blamed(workers, changes=None, is_bad=lambda *_: False, trouble="cut off"):
    """The faults, by partition. `is_bad` says which links are, given the set of their ends."""
    outsiders = [LOG, SPARE] if workers == 2 else [LOG]
    bad, vitals, faults = [], [], {}
    for index in range(workers):
        linked = [*Grid(index, workers).peers, *outsiders]
        bad.append([peer for peer in linked if is_bad({index, peer})])
        links = {"links": len(linked), "bad_links": len(bad[index])}
        links["link_trouble"] = trouble if bad[index] else None
        links["log_trouble"] = trouble if LOG in bad[index] else None
        vitals.append(replace(WAITING, node=f"w{index}", **links, **(changes or {}).get(index, {})))
    for index, own in enumerate(vitals):
        far_ends = even_sample([vitals[peer] for peer in bad[index] if peer >= 0])
        witnesses = even_sample(vitals[index + 1 :] + vitals[:index])
        if fault := diagnose(own, far_ends, witnesses):
            faults[index] = fault
    return faults


@SIZES
@pytest.mark.parametrize("trouble", ["cut off", "lossy", "delayed"])
def test_only_the_worker_with_a_bad_network_is_blamed(workers, trouble):
    def is_bad(ends):
        return 1 in ends and LOG not in ends

    assert blamed(workers, is_bad=is_bad, trouble=trouble) == {1: Fault(trouble, True)}


@pytest.mark.parametrize("workers", [1, 2, 16, 1000])
@pytest.mark.parametrize("trouble", ["lossy", "delayed"])
def test_a_worker_that_alone_waits_for_the_log_over_bad_links_is_blamed(workers, trouble):
    def is_bad(ends):
        return ends == {0, LOG}

    assert blamed(workers, {0: WAITS_FOR_LOG}, is_bad, trouble) == {0: Fault(trouble, True)}
    assert blamed(workers, {}, is_bad, trouble) == {}  # it has fetched more than it can apply


@SIZES
def test_bad_links_to_the_log_are_no_fault_if_others_have_them_or_wait_too(workers):
    assert blamed(workers, {0: WAITS_FOR_LOG}, lambda ends: LOG in ends, "lossy") == {}
    all_wait = dict.fromkeys(range(workers), WAITS_FOR_LOG)
    assert blamed(workers, all_wait, lambda ends: ends == {0, LOG}, "lossy") == {}


def test_one_bad_server_is_not_held_against_a_workers_links_to_the_log():
    class Connection:
        def __init__(self, round_trip_us):
            self._counts = (LinkCounts(0, 0, round_trip_us, 0, sent) for sent in (10, 11))

        def getsockopt(self, *_):
            return _TCP_INFO.pack(*next(self._counts))

    def trouble(*round_trips_us):
        watch, connections = LogLinkWatch(), list(map(Connection, round_trips_us))
        return [watch.trouble(connections, now_s) for now_s in (0, 1)][-1]

    assert trouble(800_000, 800_000, 800_000) == "delayed"
    assert trouble(800_000, 500, 500) is trouble(500, 800_000, 800_000) is trouble() is None


def test_a_few_machines_that_are_cut_off_together_are_all_blamed():
    rack = set(range(100, 104))
    assert blamed(1000, is_bad=lambda ends: len(ends & rack) == 1).keys() == rack


@SIZES
def test_one_cut_link_is_named_and_only_one_end_is_replaced(workers):
    assert blamed(workers, is_bad=lambda ends: ends == {0, 1}) == {
        0: Fault("cut off", False, peer="w1"),
        1: Fault("cut off", True, peer="w0"),
    }


@SIZES
def test_only_the_starved_worker_is_blamed_and_it_is_not_replaced(workers):
    [(index, fault)] = blamed(workers, {1: STARVED}).items()
    assert (index, fault.cause, fault.is_replaceable) == (1, "starved", False)


@pytest.mark.parametrize("workers", [2, 16])
@pytest.mark.parametrize("trouble", [STARVED, BUSY])
def test_nobody_is_blamed_while_the_log_gives_no_read_indexes(workers, trouble):
    changes = {index: {"read_index_age_s": 5.0} for index in range(workers)}
    assert blamed(workers, changes | {0: changes[0] | trouble}) == {}


@SIZES
def test_waiting_for_the_log_is_an_excuse_only_if_the_others_wait_too(workers):
    waiting = {"idle_lag_s": 5.0}
    assert blamed(workers, dict.fromkeys(range(workers), waiting) | {1: STARVED}) == {}
    assert blamed(workers, {1: STARVED | waiting | {"read_index_age_s": 5.0}}).keys() == {1}


def test_a_worker_tells_its_own_lag_from_the_logs():
    view, now_s = ServedView(), boot_time_s()
    view.worker = SimpleNamespace(published=7)
    view.record_read_index(now_s - 50, 7)
    view.record_read_index(now_s - 20, 9)
    assert view.lags(fetched=9) == pytest.approx((50, 20, 0), abs=5)
    assert view.lags(fetched=7) == pytest.approx((50, 20, 50), abs=5)


@SIZES
def test_trouble_that_all_have_is_nobodys_fault(workers):
    for trouble in STARVED, BUSY:
        assert blamed(workers, dict.fromkeys(range(workers), trouble)) == {}
    assert blamed(workers, is_bad=lambda _: True, trouble="delayed") == {}
    assert blamed(workers, is_bad=lambda ends: LOG in ends, trouble="lossy") == {}


@SIZES
def test_a_worker_that_is_slow_because_of_its_data_is_not_blamed(workers):
    assert blamed(workers, {1: BUSY}) == {}
    assert blamed(workers, {1: {"bytes_per_s": 2e8}}, lambda e: 1 in e, "delayed") == {}


def test_a_few_congested_links_replace_nobody():
    congested = [{1, 2}, {1, 3}, {1, 4}]
    assert blamed(16, {}, congested.__contains__, "lossy") == {1: Fault("lossy", False)}


def test_nobody_is_blamed_while_the_replica_keeps_up_or_for_peers_that_are_down():
    assert blamed(3, {1: {**STARVED, "lag_s": 1.8}}) == {}
    assert blamed(3, {1: {"lag_s": 0.5}}, lambda ends: 1 in ends) == {}
    lonely = replace(WAITING, bad_links=2, link_trouble="cut off")
    assert diagnose(lonely, [], []) is None
    assert diagnose(lonely, [WAITING], [WAITING]) is None  # they have come back


def course(faults, takeovers=None, lag_s=5.0, workers=8):
    """With a diagnosis each second: the seconds in which it is named, and in which it asks.

    The replica is fresh in a second whose diagnosis is `WELL`.
    """
    verdict, named, asked = FaultTracker(workers, 0.0), [], []
    for second, fault in enumerate(faults):
        if cause := (takeovers or {}).get(second):
            verdict.note_takeover(cause, second)
        noted = (None, 0.1) if fault is WELL else (fault, lag_s)
        verdict.note(*noted, second)
        named += [second] * bool(verdict.fault)
        asked += [second] * verdict.wants_replacing
    return named, asked


LOSSY, WELL = Fault("lossy", True), object()


def test_a_fault_has_to_last_and_to_make_rows_stale():
    assert course([LOSSY] * 7 + [WELL]) == ([2, 3, 4, 5, 6], [5, 6])
    assert course([LOSSY, LOSSY, WELL] * 10) == ([], [])
    assert course([LOSSY, LOSSY, None] * 10) == ([], [])
    assert course([LOSSY] * 7, lag_s=1.5) == ([2, 3, 4, 5, 6], [])
    assert course([Fault("starved", False)] * 7) == ([2, 3, 4, 5, 6], [])
    assert course([LOSSY] * 16, workers=1000)[1] == [15]


def test_a_missed_diagnosis_only_puts_the_verdict_off():
    assert course([LOSSY] * 4 + [None] + [LOSSY] * 4) == ([2, 3, 4, 5, 6, 7, 8], [8])


def test_after_a_takeover_that_did_not_help_nobody_is_replaced_for_the_same_cause():
    assert course([LOSSY] * 400, {0: "lossy"})[1][0] == diagnosis.PROBATION_S
    assert course([LOSSY] * 6, {0: "hung"})[1] == [5]
    assert course([WELL] * 6 + [LOSSY] * 6, {0: "lossy"})[1] == [11]
    assert course([Fault("cut off", True)] * 6, {0: "cut off"})[1] == [5]
    assert course([LOSSY] * 8, {6: "lossy"})[1] == [5, 6, 7]  # one of a rack, which was asking


def test_what_the_kernels_counts_mean():
    before = LinkCounts(0, 0, 500, 10, 1000)
    assert trouble_between(before, LinkCounts(1, 0, 40_000, 15, 2000)) is None
    assert trouble_between(before, LinkCounts(0, 0, 500, 15, 1050)) == "lossy"
    assert trouble_between(before, LinkCounts(0, 0, 300_000, 10, 1010)) == "delayed"
    assert (
        trouble_between(before, LinkCounts(0, 0, 300_000, 10, 1000)) is None
    )  # an old measurement
    assert trouble_between(before, LinkCounts(0, 3, 500, 10, 1000)) == "cut off"


def test_segments_that_were_resent_only_because_the_peer_was_busy_were_not_lost():
    before, after = LinkCounts(0, 0, 500, 10, 1000, 5), LinkCounts(0, 0, 500, 15, 1050, 10)
    assert trouble_between(before, after) is None
    assert trouble_between(before, after, is_to_log=True) == "lossy"


def test_waiting_behind_a_workers_own_reads_is_not_starvation():
    behind_reads = UsageTotals(3, 0, 3, 0.5, 2.5, 0, 0)
    assert denied_s(behind_reads) == 0
    assert denied_s(behind_reads._replace(process_ran=0.5)) == 2.5
    assert denied_s(UsageTotals(3, 0, 8, 8, 0, 16, 0)) == 16  # eight cores, on a crowded host

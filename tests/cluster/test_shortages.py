"""What `status`, the page and the metrics say of a cluster that does less than it is asked to."""

from dataclasses import replace

import msgspec
import pytest

from graphtide.cli.display import print_status
from graphtide.cluster import status
from graphtide.gateway.metrics import ReplicaTotals
from graphtide.gateway.overview import overview
from graphtide.log.sequencer.admission import BEHIND
from graphtide.metadata.worker_totals import CpuUse
from graphtide.protocol.access import Access
from tests.gateway.samples import healthy_sample
from tests.gateway.test_overview import scrape

HELD_BACK = {"accepts_writes": False, "reason": BEHIND}
BUSY = CpuUse(windows=0.9, reads=0.1, short=["windows"])


def sample_with(of_sequencer: dict, of_worker: dict):
    sample = healthy_sample(2, 1, 1.0)
    workers = [sample.workers[0], msgspec.structs.replace(sample.workers[1], **of_worker)]
    sequencer = msgspec.structs.replace(sample.sequencer, **of_sequencer)
    return replace(sample, sequencer=sequencer, workers=workers)


@pytest.fixture
def printed(monkeypatch, capsys):
    def lines(sample) -> list[str]:
        async def ask(*_):
            return status.Answers(sequencer=sample.sequencer, workers=sample.workers)

        monkeypatch.setattr(status, "_connect_and_ask", ask)
        monkeypatch.setattr(status, "_amiss", lambda *_: None)
        print_status(status.survey(Access([], "")))
        return capsys.readouterr().out.splitlines()

    return lines


@pytest.mark.parametrize(
    ("of_sequencer", "of_worker", "resource", "evidence"),
    [
        (HELD_BACK, {"cpu": BUSY}, "cores for windows", "worker-0-1 has 1, and spends 0.9 on"),
        ({}, {"cpu": BUSY, "stale": True}, "cores for windows", "worker-0-1"),
        ({}, {"cpu": CpuUse(reads=0.8, short=["reads"])}, "cores for reads", "0.8 on reads"),
        ({}, {"cache_fraction": 0.4}, "memory", "caches of worker-0-1 have 40%"),
        ({"room": 0}, {"room": 0, "fullness": {"memory": 0.96}}, "memory", "worker-0-1 is at 96%"),
        ({"accepts_writes": False, "is_full": True, "reason": "low"}, {}, "room in the log", "low"),
    ],
)
def test_every_view_says_what_is_short(printed, of_sequencer, of_worker, resource, evidence):
    sample = sample_with(of_sequencer, of_worker)
    [short] = overview(sample, None).short
    assert (short.resource, evidence in short.evidence) == (resource, True)
    first, *others = printed(sample)
    assert first.endswith(f"short of {resource}")
    assert ("healthy" in first) == (not of_sequencer)
    assert f"short of {resource}: {short.evidence}" in others
    gauges = {
        key[1]: at for key, at in scrape(sample, ReplicaTotals()).items() if key[0] == "short"
    }
    assert (len(gauges), gauges[resource], sum(gauges.values())) == (4, 1, 1)


def test_busy_windows_are_no_shortage_while_they_keep_up(printed):
    assert printed(sample_with({}, {"cpu": BUSY}))[0].endswith(", healthy")


def test_the_costliest_writes_are_of_all_workers_together(printed):
    sample = healthy_sample(2, 1, 1.0)
    sample.workers[0].timings.write_costs_s = {"edges": 2.9, "features of [b]items": 1.1}
    sample.workers[1].timings.write_costs_s = {"features of [b]items": 6.0}
    assert printed(sample)[1:3] == [
        "features of [b]items: 71% of the windows' time",
        "edges: 29% of the windows' time",
    ]
    assert scrape(sample, ReplicaTotals())["write_cost_ratio", "edges"] == 0.29

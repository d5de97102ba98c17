"""A command that dies before any of its steps is finished by its repeat. Replicas are sharded."""

import asyncio
import itertools
import signal

import pytest

from graphtide.client.target import resolve
from graphtide.cluster import bootstrap, replacement
from graphtide.cluster.local import commands as local
from graphtide.cluster.local.nodes import LocalNodes
from graphtide.cluster.replacement import Wish
from tests.cluster.candidates.trial import Trial, open_trial
from tests.e2e.rig import send
from tests.sandboxed_rig import PATIENCE


class Killed(Exception):
    pass


def run_dying_ever_later(trial: Trial, wish: Wish, monkeypatch: pytest.MonkeyPatch) -> int:
    """Each run dies one step later than the last. Returns how many did."""
    change, fit, deaths = replacement.change_topology, LocalNodes.fit, 0

    def step() -> None:
        if next(steps) == deaths:
            raise Killed

    async def change_and_die(*arguments):
        topology = await change(*arguments)
        step()
        return topology

    def fit_and_die(*arguments):
        fit(*arguments)
        step()

    with monkeypatch.context() as patch:
        patch.setattr(replacement, "change_topology", change_and_die)
        patch.setattr(LocalNodes, "fit", fit_and_die)
        patch.setattr(replacement, "FAREWELL_S", 1.0)
        patch.setattr(replacement._Replacement, "withdraw", lambda _: asyncio.sleep(0))
        while True:
            steps = itertools.count()
            try:
                local.replace(trial.folder, wish)
            except Killed:
                deaths += 1
            else:
                return deaths
            topology = bootstrap.ask_topology(resolve(trial.folder, None), PATIENCE)
            if wish.retire and not topology.leaving:  # it had only to say that it was done
                return deaths


def test_rollout_promote_and_retire(tmp_path, monkeypatch):
    def workers() -> int:
        return sum(each.roles == ["worker"] for each in local.status(trial.folder).nodes)

    def rollout(training, name: str) -> Wish:
        return Wish(model=training.model.read_bytes(), graph=training.graph, name=name)

    with open_trial(tmp_path, "--workers=2") as trial:
        old, new, third = trial.trainings
        with trial.busy(None, rows_of=(old,)):
            assert run_dying_ever_later(trial, rollout(new, "b"), monkeypatch) > 2
            local.replace(trial.folder, rollout(third, "c"))
        with trial.busy(None, "b", "c", rows_of=(old, new, third)):
            log = next(
                each for each in local.status(trial.folder).nodes if "sequencer" in each.leads
            )
            send(log.pids + trial.pids("c")[:2], signal.SIGKILL)
            assert workers() == 6
        with trial.busy(None, "b", "c", rows_of=(new, third)):
            assert run_dying_ever_later(trial, Wish(promote="b"), monkeypatch) > 2
        assert trial.models_of(None, "b", "c") == [new.name, new.name, third.name]
        with trial.busy(None, "b", rows_of=(new,)):
            assert run_dying_ever_later(trial, Wish(retire="c"), monkeypatch) > 2
        assert trial.models_of(None, "b") == [new.name, new.name]
        assert (workers(), list(trial.states())) == (2, ["b"])

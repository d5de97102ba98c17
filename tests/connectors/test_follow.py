"""A mapping must fit the model that serves, which a rollout can change. No server runs."""

from contextlib import nullcontext
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from graphtide.connectors import follow
from graphtide.connectors.mapping import Mapping
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import KeepRule
from tests.connectors.envelopes import FOLLOWS, Make, dsts, put
from tests.protocol import schemas

ALL, LATEST = KeepRule(), KeepRule(latest=1)


@pytest.mark.parametrize("rows_before", [0, 1], ids=["new", "running"])
def test_edges_need_a_time_once_a_rollout_limits_them(
    make: Make, monkeypatch: pytest.MonkeyPatch, rows_before: int
) -> None:
    first = SimpleNamespace(schema=schemas.TYPED._replace(keep=(ALL, LATEST, ALL)))
    scene = make(replace(FOLLOWS, kind=schemas.FOLLOWS), schema=first.schema)
    replica = SimpleNamespace(keep=() if rows_before else (LATEST, LATEST, ALL))

    def follow_two_rows() -> None:
        assert rows_before, "it has started"
        for pk in 1, 2:
            put(scene, pk, pk)
            scene.follow()
            replica.keep = LATEST, LATEST, ALL
        pytest.fail("it has gone on")

    for name, stand_in in {
        "read_description": AsyncMock(return_value=first),
        "read_topology": AsyncMock(return_value=SimpleNamespace(serving=[replica])),
        "open_destination": lambda *_: nullcontext(scene.destination),
        "_connector": lambda *_: SimpleNamespace(follow=follow_two_rows),
    }.items():
        monkeypatch.setattr(follow, name, stand_in)
    with pytest.raises(InvalidInput, match="name the column of each row's `time`"):
        follow.follow(None, "", Mapping("kafka", {}, {"t": scene.entries}), follow.FollowOptions(1))
    assert len(dsts(scene)) == rows_before

"""Workers make their giants known, and changes to those take turns, whichever way they come in."""

import json
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from urllib.request import Request, urlopen

import numpy as np
import pytest

from graphtide import Op, Overloaded, Updates
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from tests.cluster.test_commands import start, succeed
from tests.cluster.waiting import eventually
from tests.e2e.rig import IDS, PATIENCE_S, WIDTH, Rig, open_rig

GIANT = int(IDS[5])


def known_degree(rig: Rig) -> int:
    workers = (node.worker for node in local.status(rig.folder).nodes if node.worker)
    return max((each.largest_hubs.get(GIANT, 0) for each in workers), default=0)


def test_a_giant_of_a_sharded_replica_waits_for_the_one_before_it(tmp_path: Path) -> None:
    update = {"op": "set_features", "src": str(GIANT), "features": [2.0] * WIDTH}
    (lines := tmp_path / "giant.jsonl").write_text(json.dumps(update) + "\n")
    with open_rig(tmp_path) as rig, ThreadPoolExecutor() as callers:
        for _ in range(3):
            followers = np.arange(350_000) % 50_000 + 1
            rig.write(Updates(np.zeros_like(followers), followers, np.full_like(followers, GIANT)))
        eventually(lambda: known_degree(rig) > 1_000_000)
        rig.check_all_is_there()
        url = f"{local.status(rig.folder).gateway_url}/v1/write"
        headers = {
            "Authorization": f"Bearer {resolve(rig.folder, None).token}",
            "Content-Type": "application/json",
        }
        change = Updates([Op.SET_FEATURES], [GIANT], features=np.full((1, WIDTH), 2, np.float32))
        with rig.paused("worker-1"):
            rig.write(change)
            request = Request(url, json.dumps({"updates": [update]}).encode(), headers)
            posting = callers.submit(lambda: urlopen(request, timeout=PATIENCE_S).read())
            ingesting = callers.submit(succeed, start("ingest", lines, "--dir", rig.folder))
            with pytest.raises(Overloaded, match="one at a time"):
                rig.client.remove_vertices([GIANT], timeout=3)
            rig.write(Updates([Op.ADD_EDGE], [1], [GIANT]))
            assert not wait([posting, ingesting], timeout=0).done
        assert int(json.loads(posting.result())["position"]) > rig.position
        ingesting.result()
        rig.write()
        rig.check_all_is_there()

"""A whole copy that was killed comes back, while the other serves."""

from pathlib import Path

import pytest

from graphtide.cluster.local import commands as local
from tests.cluster.waiting import eventually
from tests.e2e.rig import open_rig
from tests.e2e.test_going_first import reading


@pytest.mark.alone  # on crowded cores the log has outages, which rightly mark rows
def test_no_read_is_marked_or_fails_while_copies_return_by_turns(tmp_path: Path) -> None:
    with open_rig(tmp_path, workers=1, replicas=2, snapshot_interval_s=1.0) as rig:
        client = rig.client._client

        def has_its_slice_back(replica: int) -> bool:
            replicas = client.follower.reader._route.direct._partitions[0]
            last_range = replicas._ranges_in_slice * (replica + 1) - 1
            return replicas._best(last_range, 0) is replicas.links.get(replica, False)

        with reading(rig) as results, rig.streaming():
            for name in ("worker-0", "worker-1"):
                before = rig.worker(name)
                assert before.assignment is not None
                rig.kill(name)
                local.up(rig.folder)
                assert rig.worker(name).incarnation != before.incarnation
                eventually(lambda before=before: has_its_slice_back(before.assignment.replica))
        assert results and not any(each.stale.any() for each in results)

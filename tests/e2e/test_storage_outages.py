"""A whole copy whose bucket refuses it for a while."""

import os
import signal

import numpy as np

import graphtide
from graphtide.cluster.local import commands as local
from graphtide.metadata.storage import Bucket
from tests.cluster.waiting import eventually
from tests.snapshots.stores.servers import export_keys
from tests.snapshots.stores.unreliable_s3 import unreliable_s3


def test_failing_saves_are_named_while_they_matter_and_a_restart_needs_no_bucket(
    tmp_path, monkeypatch
):
    def is_healthy_at(position: int) -> bool:
        found = local.status(folder)
        return found.amiss is None and found.snapshots[0].position >= position

    def names_the_refusal() -> bool:
        found = local.status(folder)
        return bool(found.amiss) and any("AccessDenied" in each for each in found.warnings)

    def worker_pid() -> int | None:
        return next((node.worker.pid for node in local.status(folder).nodes if node.worker), None)

    def refuse(*kinds: str) -> None:
        s3.refusal = lambda kind: (403, "AccessDenied") if kind in kinds else None

    folder = tmp_path / "cluster"
    with unreliable_s3() as s3:
        export_keys(s3.bucket, monkeypatch)
        keyless = Bucket(s3.bucket.url, {"endpoint": s3.bucket.options["endpoint"]})
        options = local.ClusterOptions(workers=1, cores=1, snapshot_interval_s=1, bucket=keyless)
        with local.running(folder, options), graphtide.connect(folder) as client:
            # The snapshot vanishes, cannot be replaced, and comes back. No save is then needed.
            refuse("PUT")
            hidden, s3.objects = s3.objects, {}
            eventually(names_the_refusal)
            s3.objects = hidden
            eventually(lambda: is_healthy_at(0))

            position = client.add_edges([1], [2], timeout=60)
            before = client.read([1], at_least=position, timeout=60).embeddings
            eventually(names_the_refusal)
            refuse()
            eventually(lambda: is_healthy_at(position))
            assert 0 <= local.status(folder).snapshots[0].age_s < 120

            refuse("GET", "LIST")
            os.kill(killed := eventually(worker_pid), signal.SIGKILL)
            eventually(lambda: worker_pid() not in (None, killed))
            after = client.read([1], at_least=position, timeout=120).embeddings
            assert np.array_equal(after, before)

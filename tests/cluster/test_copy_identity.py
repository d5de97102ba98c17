"""A copy of a stopped cluster's folder, where both keep their snapshots in one place in S3."""

import shutil

from graphtide.cluster.local import commands as local
from graphtide.cluster.local.options import ClusterOptions
from tests.cluster.test_commands import Expected, write_graph
from tests.cluster.test_replacing import trimmed_position
from tests.cluster.waiting import eventually
from tests.snapshots.stores.servers import objects_of, s3_server
from tests.snapshots.test_twins import is_on_a_counted_disk


def test_a_copy_that_runs_on_leaves_the_original_its_snapshots(tmp_path):
    def objects() -> set[str]:
        return {each["path"] for each in objects_of(bucket).list("0").collect()}

    original, copy, expected = tmp_path / "original", tmp_path / "copy", Expected()
    with s3_server(tmp_path) as bucket:
        graph = write_graph(tmp_path / "graph")
        options = ClusterOptions(
            workers=1, cores=1, graph=graph, bucket=bucket, snapshot_interval_s=1
        )
        with local.running(original, options):
            before = objects()
        shutil.copytree(original, copy)
        with local.running(copy, arrival=local.Arrival.COPY):
            expected.check_and_write(copy)
            eventually(lambda: trimmed_position(copy) >= expected.position)
        assert before and before < objects()

        before = objects()
        moved = original.rename(tmp_path / "moved")
        original.symlink_to(moved)  # which keeps its ports reserved
        with local.running(moved):
            assert objects() == before if is_on_a_counted_disk(moved) else objects() > before

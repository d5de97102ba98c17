"""After a restore, sending everything again doubles nothing and loses nothing."""

import asyncio
import itertools
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput, Updates
from graphtide.cluster.backup_writers import (
    drop_earlier_writers,
    read_writers,
    restore_writers,
    save_writers,
)
from graphtide.log.named_writers import list_writers
from graphtide.log.registry import Registry
from graphtide.log.sequencer.state import SequencerState, Writer
from graphtide.metadata.topology import Topology, change_topology
from tests.cluster.waiting import eventually
from tests.connectors.following import graph_of, restored_from, writers_in
from tests.e2e.rig import Rig, open_rig
from tests.log.rig import LogCluster

FILE, CLIENT, ROWS = 10**6, 10**6 + 1, 20_000
IDS = range(FILE, CLIENT + 1)


def ingest(rig: Rig, file: Path, *words: str) -> subprocess.Popen:
    command = [sys.executable, "-m", "graphtide", "ingest", "--dir", rig.folder, file]
    return subprocess.Popen([*command, "--writer", "file", *words])


def write(rig: Rig, sequence: int, writer: str = "client") -> int:
    return rig.client.write(
        Updates([0], [CLIENT], [sequence], [0]), writer=writer, sequence=sequence
    )


def test_a_backup_that_is_taken_among_writes_knows_exactly_which_it_holds(tmp_path: Path) -> None:
    file, stop = tmp_path / "edges.parquet", threading.Event()
    pq.write_table(pa.table({"src": [FILE] * ROWS, "dst": range(ROWS)}), file)
    with open_rig(tmp_path / "old", workers=1) as rig, ThreadPoolExecutor() as pool:
        sequences = itertools.takewhile(lambda _: not stop.is_set(), itertools.count())
        writing = pool.submit(lambda: [write(rig, each) for each in sequences])
        slow = ingest(rig, file, "--rate", "300", "--batch-rows", "3")
        try:
            eventually(lambda: (FILE, 0, 0) in graph_of(rig, IDS).edges)
            with restored_from(rig, tmp_path, after_backup=stop.set) as restored:
                held, sent = graph_of(restored, IDS).edges, len(writing.result())
                assert (FILE, ROWS - 1, 0) not in held and (CLIENT, 0, 0) in held
                for sequence in range(sent + 1):
                    assert (write(restored, sequence) == 0) == ((CLIENT, sequence, 0) in held)
                assert ingest(restored, file).wait() == 0
                rows = [(FILE, n, 0) for n in range(ROWS)]
                rows += [(CLIENT, n, 0) for n in range(sent + 1)]
                assert graph_of(restored, IDS).edges == Counter(rows)
                [files_writer] = writers_in(restored) - {"client"}
                with pytest.raises(InvalidInput, match="belongs to `graphtide ingest`"):
                    write(restored, 0, files_writer)
        finally:
            stop.set()
            slow.kill()
            slow.wait()


def test_the_writers_of_a_restore_that_did_not_finish_are_not_left_to_the_next_load(
    tmp_path: Path,
) -> None:
    save_writers(tmp_path, SequencerState([], active_writers={"w": Writer(bookmark=b"1")}))

    async def names_after_each_load(cluster: LogCluster) -> list[list[str]]:
        found = []
        async with asyncio.timeout(60), cluster.connected() as log:
            for load in range(2):
                await change_topology(Registry(log), Topology.with_load_begun)
                await drop_earlier_writers(Registry(log), load)
                await restore_writers(Registry(log), 0, read_writers(tmp_path))  # at last, too late
                found.append([each.name for each in await list_writers(log)])
        return found

    with LogCluster(tmp_path / "log") as cluster:
        assert asyncio.run(names_after_each_load(cluster)) == [["w"], []]

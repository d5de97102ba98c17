import asyncio
import itertools
import pickle
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from graphtide import InvalidInput
from graphtide.cluster.loading import builder, coordinator, loader, report, shuffle
from graphtide.cluster.loading.checked_rows import CheckedRows, RowTable
from graphtide.cluster.loading.load import Load
from graphtide.cluster.loading.messages import LoadFailure
from graphtide.cluster.loading.pool import processes
from graphtide.dataflow.exchange.routing import route
from graphtide.graph import loading as graph_loading
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.graph.snapshot.pieces import PieceKind, edges_in, kind_of, words_of
from graphtide.graph.snapshot.restoring import restore
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.snapshot.writing import take_image
from graphtide.log.registry import Registry
from graphtide.metadata.description import Description, Founding, Loaded, read_description
from graphtide.metadata.split_list import extend_split_list, read_split_list
from graphtide.metadata.topology import Design, Topology, current_topology, model_name
from graphtide.model.files import stand_in
from graphtide.protocol.access import Access
from graphtide.protocol.conventions import DIRECTED, EDGES
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.schema import KeepRule, Schema
from graphtide.protocol.tokens import Role, narrow, token_fingerprint
from graphtide.protocol.updates import Batch, Updates, check
from graphtide.snapshots.migration import FlatImage
from graphtide.snapshots.saving import Snapshots, open_storage
from graphtide.tables import backups
from graphtide.tables.graph_files import find_pieces, fingerprint, write_batch
from graphtide.tables.inventory import list_files
from tests.graph.images import flat, restored
from tests.keys import PARTITIONER
from tests.log.rig import LogCluster
from tests.snapshots.stores.servers import (
    StoreCluster,
    eventually,
    export_keys,
    objects_of,
    s3_server,
)

SCHEMA = Schema(width=16)
WORKERS = 3
DESIGN = Design(1, WORKERS, "a model", 4)


@pytest.fixture
def cluster(tmp_path):
    with LogCluster(tmp_path, sequencers=False) as log, StoreCluster(tmp_path, log) as stores:
        description = Description(schema=SCHEMA, storage=stores.storage, partitioner=PARTITIONER)
        yield log, stores, Load(Access(list(log.urls), log.token), description, DESIGN, id)


def write_graph(folder: Path, seed: int) -> tuple[dict[int, list[float]], Counter]:
    """Two files of each kind, with repeated vertices and edges. Returns the features and arcs."""
    random = np.random.default_rng(seed)
    ids = random.integers(2**63, size=200)
    features, arcs = {}, Counter()
    for table in ("vertices", "edges"):
        (folder / table).mkdir(parents=True)
    for name in ("a.parquet", "b.parquet"):
        some, rows = random.choice(ids, 150), random.standard_normal((150, 16), np.float32)
        lists = pa.FixedSizeListArray.from_arrays(rows.ravel(), 16)
        pq.write_table(pa.table({"id": some, "features": lists}), folder / "vertices" / name)
        features |= dict(zip(some.tolist(), rows.tolist(), strict=True))
        (src, dst), kind = random.choice(ids, (2, 70_000)), random.integers(3, size=70_000)
        pq.write_table(pa.table({"src": src, "dst": dst, "kind": kind}), folder / "edges" / name)
        tags = 512 * (src == dst) + 2 * kind
        arcs.update(zip(src.tolist(), dst.tolist(), (tags + 1).tolist(), strict=True))
        arcs.update(zip(dst.tolist(), src.tolist(), tags.tolist(), strict=True))
    return features, arcs


def contents(images: list[FlatImage]) -> tuple[dict[int, list[float]], Counter]:
    features, arcs = {}, Counter()
    for partition, image in enumerate(images):
        assert image.position == 0
        assert (PARTITIONER.owners(image.vertex_ids, len(images)) == partition).all()
        rows = zip(image.vertex_ids.tolist(), image.features.tolist(), strict=True)
        features |= {vertex: row for vertex, row in rows if any(row)}
        vertices = np.repeat(image.vertex_ids, image.lengths).tolist()
        for vertex, entry in zip(vertices, image.entries.tolist(), strict=True):
            neighbour = int(image.neighbour_ids[entry >> NUMBER_SHIFT])
            arcs[vertex, neighbour, entry >> COPY_BITS & TAG_MASK] += entry & MAX_COPIES
    return features, arcs


def all_of(image: Snapshot, like: Partition) -> FlatImage:
    """It must have no edge that the split list assigns elsewhere, which restoring would drop."""
    graph, width = restored(image, like), like.widths.payload
    pieces = (words_of(each) for each in image.pieces() if kind_of(each) is PieceKind.EDGES)
    copies = sum(arcs.copies.sum() for words in pieces for arcs in edges_in(words, width))
    assert 2 * copies == graph.arc_count
    found = flat(graph)
    order = PARTITIONER.scramble(found.vertex_ids).tolist()
    assert like.workers == 1 or order == sorted(set(order))
    return found


def snapshots(log: LogCluster, load: Load) -> list[FlatImage] | None:
    """What workers would start from."""

    async def fetch():
        async with asyncio.timeout(60), log.connected() as connection:
            registry = Registry(connection)
            for layout in (await current_topology(registry)).layouts:
                storage = open_storage(registry, load.description.storage, log.token)
                source = Snapshots(registry, layout, storage, PARTITIONER)
                schema, workers = load.description.schema, layout.workers
                graphs = (Partition(schema, workers, at, PARTITIONER) for at in range(workers))
                return [all_of(await source.load(each.worker), each) for each in graphs]
        return None

    return asyncio.run(fetch())


def test_without_a_graph_every_partition_gets_an_empty_snapshot(cluster):
    log, _, load = cluster
    load.from_nothing()
    assert [image.features.shape for image in snapshots(log, load)] == [(0, 16)] * WORKERS


def test_after_a_broken_and_a_killed_load_only_the_next_one_counts(cluster, tmp_path):
    log, stores, load = cluster
    scratch = tmp_path / "scratch"
    scratch.mkdir()

    write_graph(tmp_path / "broken", seed=1)
    bad = pa.table({"src": [1, 2], "dst": [3, -4], "kind": [0, 0]})
    pq.write_table(bad, tmp_path / "broken" / "edges" / "c.parquet")
    with pytest.raises(InvalidInput, match=r"c.parquet: row 1: dst is -4"):
        load.from_folder(tmp_path / "broken", scratch)
    assert not list(scratch.iterdir())
    assert snapshots(log, load) is None

    write_graph(tmp_path / "killed", seed=2)
    script = f"""
import pickle
from pathlib import PosixPath
pickle.loads({pickle.dumps(load)!r}).from_folder({tmp_path / "killed"!r}, {scratch!r})
"""
    stores.pause(1)
    stores.pause(2)  # so that it gets no further than one copy of a partition
    with subprocess.Popen([sys.executable, "-c", script]) as process:
        try:
            eventually(lambda: stores.files(0, partition=0), timeout_s=300)
            children = psutil.Process(process.pid).children()
        finally:
            process.kill()
    stores.start(1, 2)
    assert children
    eventually(lambda: not any(map(is_alive, children)))
    assert snapshots(log, load) is None

    with (
        patch.object(Topology, "with_first_replicas", side_effect=EOFError),
        pytest.raises(EOFError),
    ):
        load.from_folder(tmp_path / "killed", scratch)
    assert snapshots(log, load) is None  # though every partition is stored

    expected = write_graph(tmp_path / "good", seed=3)
    fractions: list[float] = []
    load._replace(progress=fractions.append).from_folder(tmp_path / "good", scratch)
    assert fractions == sorted(fractions)
    assert len(set(fractions)) > 2 and fractions[-1] == 1
    assert not list(scratch.iterdir())
    eventually(lambda: len(stores.files(0, partition=0)) == 1)
    stores.kill(1)
    assert contents(snapshots(log, load)) == expected


def load_with_threads(load: Load, folder: Path) -> None:
    part = loader.LoaderPart(0, folder, True, "127.0.0.1", folder.parent, threads=3)
    with ThreadPoolExecutor(1) as thread:
        loading = thread.submit(loader.load_part, load.access, part, timeout_s=300)
        load.from_loaders(1, timeout_s=300)
        loading.result()


def test_chunks_whose_transfers_break_are_loaded_exactly_once(cluster, tmp_path, monkeypatch):
    def send_or_break(connection, message):
        if message == shuffle._Segment(0) and next(answers) % 4 == 0:
            raise ConnectionResetError
        send(connection, message)

    log, _, load = cluster
    answers, send = itertools.count(), shuffle.wire.send
    monkeypatch.setattr(shuffle.wire, "send", send_or_break)
    expected = write_graph(tmp_path / "graph", seed=7)
    monkeypatch.setattr(builder, "_CHUNK_BYTES", 200_000)
    monkeypatch.setattr(
        builder.PartitionBuilder, "own_part", None
    )  # so that a lone loader fetches too
    monkeypatch.setattr("graphtide.cluster.loading.spill._JOINED_BYTES", 1)
    load_with_threads(load, tmp_path / "graph")
    assert next(answers) > 4
    assert contents(snapshots(log, load)) == expected


def test_wide_features_are_loaded_though_mirrors_have_no_room_for_them(cluster, tmp_path):
    log, _, load = cluster
    schema, ids = Schema(width=40), np.arange(100)
    rows = np.random.default_rng(0).random((200, 40), np.float32)
    updates = Updates([2] * 100 + [0] * 100, np.tile(ids, 2), np.tile(ids + 1, 2), features=rows)
    write_batch(tmp_path / "graph", "a", check(updates, schema), schema)
    load = load._replace(description=msgspec.structs.replace(load.description, schema=schema))
    load_with_threads(load, tmp_path / "graph")
    features, arcs = contents(snapshots(log, load))
    assert features == dict(enumerate(rows[:100].tolist()))
    assert arcs == {arc: 1 for i in range(100) for arc in ((i, i + 1, 1), (i + 1, i, 0))}


def test_a_whole_copy_is_read_again_from_files_that_must_not_change(cluster, tmp_path, monkeypatch):
    def change_kinds(*arguments):
        edges = pq.read_table(path := tmp_path / "changing/edges/b.parquet")
        pq.write_table(edges.set_column(2, "kind", edges["kind"][::-1]), path)
        return build(*arguments)

    log, _, load = cluster
    load, build = load._replace(design=DESIGN._replace(workers=1)), builder.PartitionBuilder.build
    monkeypatch.setattr(builder, "_CHUNK_BYTES", 200_000)
    monkeypatch.delattr(CheckedRows, "write")  # it needs no scratch file
    write_graph(tmp_path / "changing", seed=8)
    refused = pytest.raises(ClusterError, match=r"changed while .*b\.parquet has other rows")
    with patch.object(builder.PartitionBuilder, "build", change_kinds), refused:
        load_with_threads(load, tmp_path / "changing")
    assert snapshots(log, load) is None
    expected = write_graph(tmp_path / "graph", seed=7)
    load_with_threads(load, tmp_path / "graph")
    assert contents(snapshots(log, load)) == expected


@pytest.mark.parametrize("change", ["written", "replaced", "relinked"])
def test_a_file_that_changes_between_two_reads_fails_the_load(cluster, tmp_path, change):
    def read_then_change(piece, schema):
        yield from read_piece(piece, schema)
        if change == "written":
            link.write_text("src,dst\n3,4\n5,6\n")
        elif change == "replaced":
            new.replace(old)
        else:
            link.unlink()
            link.symlink_to(new)

    log, _, load = cluster
    old, new, link = tmp_path / "old", tmp_path / "new", tmp_path / "graph/edges/a.csv"
    old.write_text("src,dst\n1,2\n")
    new.write_text("src,dst\n3,4\n")
    shutil.copystat(old, new)
    link.parent.mkdir(parents=True)
    link.symlink_to(old)
    read_piece, refused = loader.read_piece, pytest.raises(InvalidInput, match=r"changed .*a.csv")
    with patch.object(loader, "read_piece", read_then_change), refused:
        load_with_threads(load, tmp_path / "graph")
    assert snapshots(log, load) is None


@contextmanager
def loaders(load: Load, folders: list[Path | str], *options: str):
    """The `load` command, for each of the folders."""
    access = ["--log", ",".join(load.access.urls), "--token", load.access.token]
    command = [sys.executable, "-m", "graphtide", "load", *access, *options]
    started = [
        subprocess.Popen([*command, f"--part={part}", f"--graph={folder}"], stderr=subprocess.PIPE)
        for part, folder in enumerate(folders)
    ]
    try:
        yield started
    finally:
        for process in started:
            process.kill()
            process.communicate()


def test_loaders_with_files_of_their_own_leave_a_giant_with_its_followers(cluster, tmp_path):
    log, _, load = cluster
    load = load._replace(design=DESIGN._replace(workers=17))
    folders, giant = [tmp_path / str(part) for part in range(3)], 7
    features, arcs = {}, Counter()
    for part, folder in enumerate(folders):  # no loader has enough followers to call it a giant
        own_features, own_arcs = write_graph(folder, seed=part // 2)
        for path in (folder / "edges").iterdir():  # the same rows, but no copy of another's file
            pq.write_table(pq.read_table(path), path, row_group_size=60_000 + part)
        features, arcs = features | own_features, arcs + own_arcs
        followers = np.arange(100_000) + 100_000 * (part + 1)
        table = {"src": followers, "dst": np.full(100_000, giant), "kind": followers * 0}
        pq.write_table(pa.table(table), folder / "edges" / "followers.parquet")
        arcs.update((follower, giant, 1) for follower in followers.tolist())

    twice = [folders[0], folders[0], folders[1]]
    with loaders(load, twice), pytest.raises(ClusterError, match="same files: add --shared"):
        load.from_loaders(3, timeout_s=300)
    with loaders(load, folders) as started:
        load.from_loaders(3, timeout_s=300)
        assert [process.wait(120) for process in started] == [0, 0, 0]
    images = snapshots(log, load)
    assert [image.split_ids.tolist() for image in images] == [[giant]] * 17
    assert contents(images) == (features, arcs)


def test_the_giants_of_a_failed_load_are_not_split_in_the_next(cluster, tmp_path):
    """In a typed graph they may be of no type, and every snapshot would then count as damaged."""
    log, _, load = cluster

    async def ask(question, *arguments):
        async with log.connected() as connection:
            return await question(Registry(connection), *arguments)

    asyncio.run(ask(extend_split_list, np.array([2**62])))
    expected = write_graph(tmp_path / "graph", seed=0)
    load.from_folder(tmp_path / "graph", tmp_path)
    images = snapshots(log, load)
    assert [image.split_ids.tolist() for image in images] == [[]] * WORKERS
    assert asyncio.run(ask(read_split_list)).ids.tolist() == []
    assert contents(images) == expected


def test_loaders_may_have_a_file_of_vertices_in_common_but_none_of_edges(cluster, tmp_path):
    log, _, load = cluster
    folders = [tmp_path / "whole", tmp_path / "cut short"]
    expected = write_graph(folders[0], seed=5)
    shutil.copytree(folders[0], folders[1])
    (folders[1] / "edges/a.parquet").unlink()
    with loaders(load, folders), pytest.raises(ClusterError, match=r"give b\.parquet to only one"):
        load.from_loaders(2, timeout_s=300)
    (folders[1] / "edges/b.parquet").unlink()
    with loaders(load, folders):
        load.from_loaders(2, timeout_s=300)
    assert contents(snapshots(log, load)) == expected


def test_a_list_with_every_edge_both_ways_is_loaded_once_and_reported(cluster, tmp_path):
    log, _, load = cluster
    folder, schema = tmp_path / "graph", SCHEMA._replace(undirected_kinds=tuple(range(256)))
    (folder / "edges").mkdir(parents=True)
    (folder / "edges/forth.txt").write_text("1 2\n1 2\n5 3\n")
    (folder / "edges/back.txt").write_text("2 1\n2 1\n3 5\n")
    (folder / "vertices").mkdir()
    (folder / "labels.csv").touch()
    founding = Founding(WORKERS, 1, graph=fingerprint(find_pieces(folder, schema)))
    wanted = msgspec.structs.replace(load.description, schema=schema, founding=founding)
    load._replace(description=wanted).from_folder(folder, tmp_path)

    arcs = {(1, 2, 1): 2, (2, 1, 0): 2, (3, 5, 1): 1, (5, 3, 0): 1}
    assert contents(snapshots(log, load)) == ({}, arcs)
    assert asyncio.run(report.loaded_by(load.access)) == Loaded(0, 6, ("edges",), ("labels.csv",))
    asyncio.run(report.require_graph(load.access, folder))
    (folder / "edges/more.txt").write_text("7 8\n")
    with pytest.raises(ClusterError, match="has changed since this cluster loaded it"):
        asyncio.run(report.require_graph(load.access, folder))


def test_a_list_with_most_edges_both_ways_is_refused(cluster, tmp_path):
    _, _, load = cluster
    folder, schema = tmp_path / "graph", SCHEMA._replace(undirected_kinds=tuple(range(256)))
    (folder / "edges").mkdir(parents=True)
    (folder / "edges/0.txt").write_text("1 2\n2 1\n3 5\n5 3\n7 8\n")
    wanted = msgspec.structs.replace(load.description, schema=schema)
    with pytest.raises(InvalidInput, match="most edges are listed both ways"):
        load._replace(description=wanted).from_folder(folder, tmp_path)


def test_loaders_share_a_graph_in_s3(cluster, tmp_path, monkeypatch):
    log, _, load = cluster
    expected = write_graph(tmp_path / "graph", seed=4)
    with s3_server(tmp_path) as bucket:
        for path in (tmp_path / "graph").glob("*/*"):
            objects_of(bucket).put(f"{path.parent.name}/{path.name}", path.read_bytes())
        with loaders(load, [bucket.url] * 3, export_keys(bucket, monkeypatch)):
            load.from_loaders(3, timeout_s=300)
    assert contents(snapshots(log, load)) == expected


@pytest.mark.parametrize("is_in_s3", [False, True])
def test_loaders_heed_what_a_backup_says_of_itself(cluster, tmp_path, monkeypatch, is_in_s3):
    async def used_tokens():
        async with asyncio.timeout(60), log.connected() as connection:
            return (await read_description(Registry(connection))).founding.used_tokens

    def restore(**described):
        description = msgspec.structs.replace(load.description, **described)
        with loaders(load, [source] * 2, option):
            load._replace(description=description).from_loaders(2, timeout_s=300)

    log, _, load = cluster
    model = stand_in(8)  # which takes edges as undirected
    write_backup(source := tmp_path / "backup", model, tokens=("earlier",))
    with ExitStack() as stack:
        option = "--shared"
        if is_in_s3:
            bucket = stack.enter_context(s3_server(tmp_path))
            for path in source.rglob("*.*"):
                objects_of(bucket).put(str(path.relative_to(source)), path.read_bytes())
            source, option = bucket.url, export_keys(bucket, monkeypatch)
        with pytest.raises(InvalidInput, match="It is a backup"):
            restore(schema=SCHEMA._replace(conventions=((EDGES, DIRECTED),)))
        restore(founding=Founding(WORKERS, 1, loaders=2))
    assert asyncio.run(used_tokens()) == ("earlier",)


def write_backup(
    folder: Path, model: bytes | None = None, **origin: object
) -> tuple[dict[int, list[float]], Counter]:
    """Its files have no marks, like those of `7adf3aaf`."""
    expected, model = write_graph(folder, seed=4), model or stand_in()
    files = list_files(folder, "", may_change=False).files
    manifest = backups.BackupManifest(
        position=1, model=model_name(model), feature_limit=9, files=files, **origin
    )
    (folder / backups.MANIFEST).write_bytes(msgspec.json.encode(manifest))
    (folder / backups.MODEL).write_bytes(model)
    return expected


def test_a_backup_is_not_restored_under_a_token_that_it_has_had(cluster, tmp_path):
    log, _, load = cluster
    used = token_fingerprint(narrow(load.access.token, Role.WRITE))
    write_backup(folder := tmp_path / "backup", tokens=(used, "a later one"))
    with pytest.raises(InvalidInput, match="needs new tokens"):
        load._replace(is_checked=False).from_folder(folder, tmp_path)
    assert snapshots(log, load) is None


def test_a_backup_is_restored_only_with_all_its_files_and_no_others(cluster, tmp_path):
    def restore():
        part = loader.LoaderPart(0, folder, True, "127.0.0.1", tmp_path)
        with ThreadPoolExecutor(1) as thread:
            thread.submit(loader.load_part, load.access, part, timeout_s=300)
            load.from_loaders(1, timeout_s=300)

    log, _, load = cluster
    expected = write_backup(folder := tmp_path / "backup")
    write_graph(other := tmp_path / "other", seed=5)
    (other / "model").write_bytes(stand_in(seed=1))
    for source, name, reason in [
        (folder / "edges/a.parquet", "edges/c.parquet", r"twice, as edges/a\.parquet and edges/c"),
        (other / "edges/a.parquet", "edges/c.parquet", r"edges/c\.parquet is damaged, or does not"),
        (other / "model", backups.MODEL, "is not the backup's own model"),
    ]:
        shutil.copy(source, folder / name)
        with pytest.raises(InvalidInput, match=reason):
            restore()
        (folder / name).unlink()
    (folder / backups.MODEL).write_bytes(stand_in())
    moved = {path: path.rename(tmp_path / path.parent.name) for path in folder.glob("*/b.parquet")}
    with pytest.raises(InvalidInput, match=r"lacks 2 of its files, such as edges/b\.parquet"):
        restore()
    assert snapshots(log, load) is None
    for path, unfinished in moved.items():
        unfinished.rename(path)
    restore()
    assert contents(snapshots(log, load)) == expected


def test_a_backup_with_none_of_its_files_is_not_an_empty_graph(cluster, tmp_path):
    write_backup(folder := tmp_path / "backup")
    for path in folder.glob("*/*"):
        path.unlink()
    with pytest.raises(InvalidInput, match="lacks 4 of its files"):
        cluster[-1].from_folder(folder, tmp_path)
    (folder / backups.MANIFEST).unlink()
    with pytest.raises(InvalidInput, match="has no rows"):
        cluster[-1].from_folder(folder, tmp_path)


def test_a_backup_that_has_no_list_of_its_files_is_not_restored_without_one(cluster, tmp_path):
    write_backup(folder := tmp_path / "backup")
    manifest = msgspec.json.decode((folder / backups.MANIFEST).read_bytes())
    del manifest["files"]  # as earlier releases wrote it
    (folder / backups.MANIFEST).write_bytes(msgspec.json.encode(manifest))
    (folder / "edges/b.parquet").unlink()
    with pytest.raises(InvalidInput, match="--unchecked"):
        cluster[-1].from_folder(folder, tmp_path)
    cluster[-1]._replace(is_checked=False).from_folder(folder, tmp_path)
    assert snapshots(cluster[0], cluster[-1])


def test_the_loaders_of_a_divided_backup_must_have_all_of_it_between_them(cluster, tmp_path):
    log, _, load = cluster
    folders = [tmp_path / "first", tmp_path / "second"]
    expected = write_backup(folders[0])
    shutil.copytree(folders[0] / "vertices", folders[1] / "vertices")
    (folders[1] / "edges").mkdir()
    mislaid = (folders[0] / "edges/b.parquet").rename(tmp_path / "mislaid")
    with loaders(load, folders), pytest.raises(InvalidInput, match="lacks 1 of its files"):
        load.from_loaders(2, timeout_s=300)
    mislaid.rename(folders[1] / "edges/a.parquet")
    with loaders(load, folders):
        load.from_loaders(2, timeout_s=300)
    assert contents(snapshots(log, load)) == expected


def test_the_cluster_records_the_conventions_that_only_its_loaders_see(cluster, tmp_path):
    async def recorded():
        async with asyncio.timeout(60), log.connected() as connection:
            return (await read_description(Registry(connection))).schema.conventions

    log, _, load = cluster
    directed = SCHEMA._replace(conventions=((EDGES, DIRECTED),))
    write_batch(tmp_path / "saved", "a", check(Updates(0, [1], [2]), SCHEMA), directed)
    with loaders(load, [tmp_path / "saved"] * 2, "--shared"):
        load.from_loaders(2, timeout_s=300)
    assert asyncio.run(recorded()) == directed.conventions


def test_loaders_do_not_put_the_stand_in_in_place_of_a_backups_model(cluster, tmp_path):
    def restore(model):
        write_backup(source := tmp_path / model_name(model), model)
        with loaders(load, [source] * 2, "--shared"):
            load._replace(is_model_chosen=False).from_loaders(2, timeout_s=300)

    _, _, load = cluster
    with pytest.raises(InvalidInput, match="untrained stand-in"):
        restore(stand_in(seed=1))
    restore(stand_in())


def test_files_in_s3_that_would_be_passed_over_are_refused(cluster, tmp_path, monkeypatch):
    """Some engines name their files without the suffix. That must not give a graph of no edges."""
    log, _, load = cluster
    write_graph(tmp_path / "graph", seed=4)
    with s3_server(tmp_path) as bucket:
        for path in (tmp_path / "graph").glob("*/*"):
            name = path.stem if path.parent.name == "edges" else path.name
            objects_of(bucket).put(f"{path.parent.name}/{name}", path.read_bytes())
        refused = pytest.raises(InvalidInput, match=r"edges/a: only \.parquet files")
        with loaders(load, [bucket.url], export_keys(bucket, monkeypatch)), refused:
            load.from_loaders(1, timeout_s=300)
    assert snapshots(log, load) is None


def test_loaders_that_share_a_graph_must_see_the_same_files(cluster, tmp_path):
    """Or they would divide it differently, and rows would be lost or doubled."""
    log, _, load = cluster
    folders = [tmp_path / "whole", tmp_path / "still-being-copied"]
    for folder in folders:
        write_graph(folder, seed=5)
    (folders[1] / "edges" / "b.parquet").unlink()
    with loaders(load, folders, "--shared"), pytest.raises(ClusterError, match="different files"):
        load.from_loaders(2, timeout_s=300)
    assert snapshots(log, load) is None


@pytest.mark.parametrize("reason", ["a bad row", "the coordinator gives up"])
def test_a_loader_that_comes_late_hears_that_the_load_has_failed(
    cluster, tmp_path, monkeypatch, reason
):
    def check(standing):
        standings.append(standing)
        if reason == "a bad row":
            standing.failure = LoadFailure(reason)
        else:
            raise ClusterError(reason)

    _, _, load = cluster
    monkeypatch.setattr(coordinator, "_FAREWELL_S", 120, raising=False)
    part, standings = loader.LoaderPart(0, tmp_path, True, "127.0.0.1", tmp_path), []
    with ThreadPoolExecutor(1) as thread:
        loading = thread.submit(load._from_loaders, 1, check)
        eventually(lambda: standings)
        time.sleep(1)
        with pytest.raises(ClusterError, match=reason):
            loader.load_part(load.access, part, timeout_s=30)
        with pytest.raises(ClusterError, match=reason):
            loading.result(60)  # it has nobody else to wait for


def test_a_loader_whose_part_another_has_loaded_does_not_succeed(cluster, tmp_path, monkeypatch):
    """It has its orders, but the load ends before the coordinator hears from it again."""

    def let_the_other_finish(log, origin):
        monkeypatch.undo()
        with loaders(load, [tmp_path / "earlier"]):
            loading.result(300)

    _, _, load = cluster
    write_graph(tmp_path / "earlier", seed=1)
    write_graph(tmp_path / "later", seed=2)
    monkeypatch.setattr(loader, "bind", let_the_other_finish)
    part = loader.LoaderPart(0, tmp_path / "later", False, "127.0.0.1", tmp_path)
    with ThreadPoolExecutor(1) as thread:
        loading = thread.submit(load.from_loaders, 1, 300)
        with pytest.raises(ClusterError, match="without this one's files"):
            loader.load_part(load.access, part, timeout_s=300)


@pytest.mark.parametrize("step", ["reading", "fetching"])
def test_a_failed_loader_stops_its_threads_and_waits_for_them(cluster, tmp_path, monkeypatch, step):
    """One that is left inside Arrow aborts the process as it ends."""
    _, _, load = cluster
    write_graph(tmp_path / "graph", seed=6)
    is_busy, is_test_over, read_piece = threading.Event(), threading.Event(), loader.read_piece

    def read_without_end(piece, schema):
        batch = next(read_piece(piece, schema))
        while not is_test_over.wait(0.05):
            is_busy.set()
            yield batch

    def refuse(*_):
        is_busy.set()
        raise ConnectionRefusedError

    def fail_if(event):
        if event.is_set():
            raise ClusterError("planted")

    monkeypatch.setattr(loader, "bulletin_interval_s", lambda _: fail_if(is_busy) or 0.05)
    if step == "reading":
        monkeypatch.setattr(loader, "read_piece", read_without_end)
    monkeypatch.setattr(shuffle, "_fetch", refuse)
    monkeypatch.setattr(
        builder.PartitionBuilder, "own_part", None
    )  # so that a lone loader fetches too
    part = loader.LoaderPart(0, tmp_path / "graph", True, "127.0.0.1", tmp_path)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(load._from_loaders, 1, lambda _: fail_if(is_test_over))
        before = set(threading.enumerate())
        try:
            with pytest.raises(ClusterError, match="planted"):
                loader.load_part(load.access, part, timeout_s=300)
            assert not set(threading.enumerate()) - before
        finally:
            is_test_over.set()


def test_a_scratch_file_takes_36_bytes_for_each_edge(tmp_path):
    ends, zeros = np.arange(10_000), np.zeros(10_000, np.uint8)
    with (tmp_path / "scratch").open("wb") as file:
        CheckedRows(file, SCHEMA, 50, PARTITIONER).write(
            RowTable.EDGES, [Batch(zeros, ends, ends + 1, zeros, np.zeros((0, 16), "f4"))]
        )
        assert file.tell() == pytest.approx(36 * len(ends), rel=0.02)


@pytest.mark.slow
def test_more_copies_of_an_edge_than_an_entry_can_count():
    copies = MAX_COPIES + 5
    ends, zeros = np.full(copies, 3), np.zeros(copies, np.uint8)
    batch = Batch(zeros, ends, ends + 1, zeros, np.zeros((0, 16), np.float32))
    graph_loading.load(built := Partition(16), graph_loading.GraphSource([], [[batch].copy]))
    assert contents([flat(built)]) == ({}, {(3, 4, 1): copies, (4, 3, 0): copies})
    graph = Partition(16)
    restore(graph, take_image(built, 0))
    graph.apply(
        *route(Batch(zeros[1:] + 1, ends[1:], ends[1:] + 1, zeros[1:], batch.features), 1)[0]
    )
    assert contents([flat(graph)]) == ({}, {(3, 4, 1): 1, (4, 3, 0): 1})


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def load_in_little_memory(access: Access, part: loader.LoaderPart) -> None:
    pa.set_memory_pool(pa.system_memory_pool())  # the default reserves gigabytes of addresses
    loader.MAX_GROWTH_BYTES = 200_000_000
    loader.load_part(access, part, timeout_s=300)


def test_a_small_file_that_stands_for_much_more_meets_a_cap(cluster, tmp_path):
    """Each op refers to the one before. It is 400 MB, so that a lack of the cap does no harm."""
    _, _, load = cluster
    (folder := tmp_path / "graph" / "edges").mkdir(parents=True)
    rows = pa.table({"op": ["x" * 200_000] * 20, "src": range(20), "dst": range(20)})
    encoding = {"use_dictionary": False, "column_encoding": {"op": "DELTA_BYTE_ARRAY"}}
    pq.write_table(pa.concat_tables([rows] * 100), folder / "0.parquet", **encoding)
    part = loader.LoaderPart(0, folder.parent, True, "127.0.0.1", tmp_path)
    with processes(1) as pool:
        pool.submit(load_in_little_memory, load.access, part)
        with pytest.raises(InvalidInput, match=r"0.parquet: .*(memory|alloc)"):
            load.from_loaders(1, timeout_s=300)


def test_a_real_clock_drops_old_edges_stamps_those_without_a_time_and_refuses_far_ones(
    cluster, tmp_path
):
    log, _, load = cluster
    schema, noon_ms = SCHEMA._replace(keep=(KeepRule(3_600_000),)), 43_200_000
    described = msgspec.structs.replace(load.description, schema=schema, start_clock=noon_ms)
    load, file = load._replace(description=described), tmp_path / "graph" / "edges" / "a.csv"
    file.parent.mkdir(parents=True)
    file.write_text("src,dst,time\n1,2,1970-01-02T12:01\n")
    with pytest.raises(InvalidInput, match=r"a.csv: the time 1970-01-02T12:01.* over a day ahead"):
        load_with_threads(load, tmp_path / "graph")
    file.write_text("src,dst,time\n1,2,1970-01-01T11:00\n1,3,1970-01-01T11:01\n1,4,\n")
    load_with_threads(load, tmp_path / "graph")
    assert set(contents(snapshots(log, load))[1]) == {(1, 3, 1), (3, 1, 0), (1, 4, 1), (4, 1, 0)}


def test_builders_ask_many_loaders_in_different_orders_and_the_last_row_still_wins(
    cluster, tmp_path, monkeypatch
):
    def noted_fetch(self, graph, naming, request, part):
        asked.setdefault(request.table, {}).setdefault(graph.worker, []).append(part)
        return fetch(self, graph, naming, request, part)

    log, _, load = cluster
    asked, fetch, features, arcs = {}, builder.PartitionBuilder._fetch, {}, Counter()
    monkeypatch.setattr(builder.PartitionBuilder, "_fetch", noted_fetch)
    monkeypatch.setattr(builder, "_FETCHES_AT_ONCE", 1)
    with ThreadPoolExecutor(WORKERS) as threads:
        for number in range(WORKERS):
            own_features, own_arcs = write_graph(folder := tmp_path / f"part-{number}", number)
            repeated = {vertex: [number + 1.0] * 16 for vertex in range(30)}
            table = pa.table({"id": list(repeated), "features": list(repeated.values())})
            pq.write_table(table, folder / "vertices" / "c.parquet")
            features, arcs = features | own_features | repeated, arcs + own_arcs
            part = loader.LoaderPart(number, folder, False, "127.0.0.1", tmp_path, threads=1)
            threads.submit(loader.load_part, load.access, part, timeout_s=300)
        load.from_loaders(WORKERS, timeout_s=300)
    assert [len({parts[0] for parts in each.values()}) > 1 for each in asked.values()] == [True] * 2
    assert contents(snapshots(log, load)) == (features, arcs)

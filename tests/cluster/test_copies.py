"""A copy of a cluster's folder is refused until its owner says whether it is a copy or a move."""

import json
import os
import random
import shutil
import tempfile
import time
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

import graphtide
from graphtide.client.target import resolve
from graphtide.cluster import bootstrap, waiting
from graphtide.cluster.config import load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import ports
from graphtide.cluster.local.commands import Arrival
from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.programs import supervised
from graphtide.protocol.errors import ClusterError, CopiedFolder
from graphtide.system import folder_identity, places
from tests.cluster.test_commands import Expected, refusal, write_graph
from tests.cluster.waiting import eventually


def test_a_copy_takes_no_write_that_is_meant_for_the_original(tmp_path):
    original, copy = tmp_path / "original", tmp_path / "copy"
    in_original, in_copy = Expected(), Expected()
    options = ClusterOptions(
        graph=write_graph(tmp_path / "graph"), workers=1, snapshot_interval_s=1
    )
    with local.running(original, options):
        stayed = graphtide.connect(original)
    with stayed:
        shutil.copytree(original, copy)
        inherited = list(copy.glob("nodes/*/snapshots/p*"))
        with local.running(original):
            with pytest.raises(CopiedFolder):
                graphtide.connect(copy)
            with pytest.raises(ClusterError, match="is using this cluster's port"):
                local.up(copy, arrival=Arrival.MOVED)
            with local.running(copy, arrival=Arrival.COPY):
                in_original.write(stayed)
                in_copy.check_and_write(copy)
                in_original.check(stayed)
                with graphtide.connect(copy) as client:
                    assert client.cluster_identity != stayed.cluster_identity
                eventually(lambda: inherited and not any(map(Path.exists, inherited)))
                local.down(original)
                assert local.status(original).amiss
                with pytest.raises(graphtide.OutcomeUnknown):
                    stayed.remove_vertices([1], timeout=1)


@pytest.fixture
def shop(tmp_path, monkeypatch) -> Path:
    """A cluster on which `up` does all that it does to the folder, and starts no node."""

    def start(folder, config, origin, *_):
        folder.origin_file.write_bytes(msgspec.json.encode(replace(origin, loaded=True)))
        local._write_credentials(folder, config)

    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(ports, "_is_free", lambda _: True)
    monkeypatch.setattr(local, "_start", start)
    monkeypatch.setattr(local, "_end_replacement", lambda *_: None)
    monkeypatch.setattr(
        bootstrap, "checked_model", lambda *_, **__: bootstrap.model_or_stand_in(None)
    )
    monkeypatch.setattr(waiting.StepWaiter, "wait", lambda _, step, __: step.close())
    local.up(tmp_path / "shop", ClusterOptions(relays=1))
    return tmp_path / "shop"


def copy_of(folder: Path, name: str, **options) -> Path:
    time.sleep(0.02)  # a file's times are only as fine as the kernel's tick, and `up` takes seconds
    return shutil.copytree(folder, folder.with_name(name), **options)


def amend_origin(folder: Path, **fields) -> None:
    origin = folder / "origin.json"
    origin.write_text(json.dumps(json.loads(origin.read_text()) | fields))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("has_birth_times", [True, False])
def test_no_two_folders_ever_lead_to_one_cluster(shop, monkeypatch, has_birth_times, seed):
    """Names are used again, and so are the inodes of folders that were deleted."""
    if not has_birth_times:
        monkeypatch.setattr(folder_identity, "_STATX_BTIME", 0)
        local.up(shop.rename(shop.with_name("a")), arrival=Arrival.COPY)
        shop.with_name("a").rename(shop)
    dice, names = random.Random(seed), [shop.with_name(name) for name in ("shop", "a", "b", "c")]
    leads_to = {shop: resolve(shop, None)}  # None for a folder that is to be refused
    for _ in range(30):
        folder = dice.choice(sorted(leads_to))
        other = dice.choice([name for name in names if name != folder])
        step = dice.choice(["cp", "mv", "mv to another disk", "up"])
        if step == "up":
            local.up(folder, arrival=None if leads_to[folder] else Arrival.COPY)
            leads_to[folder] = leads_to[folder] or resolve(folder, None)
        else:
            shutil.rmtree(other, ignore_errors=True)
            folder.rename(other) if step == "mv" else copy_of(folder, other.name)
            leads_to[other] = None if step == "cp" else leads_to.pop(folder)
        if step == "mv to another disk":
            shutil.rmtree(folder)
            with pytest.raises(CopiedFolder):
                local.up(other)
            if leads_to[other]:
                local.up(other, local.ClusterOptions(unchecked=True), arrival=Arrival.MOVED)
        for each, access in leads_to.items():
            assert (
                folder_identity.is_copy(each) if access is None else resolve(each, None) == access
            )
        clusters = list(filter(None, leads_to.values()))
        assert len({each.token for each in clusters}) == len(clusters)


def test_files_that_were_moved_from_under_a_running_cluster_are_refused(shop):
    moved = copy_of(shop, "moved")
    (moved / "stopped").unlink(missing_ok=True)
    with pytest.raises(ClusterError, match="lack any writes that it acknowledged meanwhile"):
        local.up(moved, arrival=Arrival.MOVED)
    assert folder_identity.is_copy(moved)
    local.up(moved, local.ClusterOptions(unchecked=True), arrival=Arrival.MOVED)
    assert resolve(moved, None) == resolve(shop, None)


def test_so_they_are_if_an_earlier_copy_has_left_its_mark_of_having_stopped(shop):
    local.up(shop)
    (moved := copy_of(shop, "moved")).joinpath("stopped").touch()
    with pytest.raises(ClusterError, match="lack any writes that it acknowledged meanwhile"):
        local.up(moved, arrival=Arrival.MOVED)
    local.down(shop)
    local.up(copy_of(shop, "after down"), arrival=Arrival.MOVED)


def test_every_command_refuses_a_copy(shop):
    trial = copy_of(shop, "trial")
    for command in "up", "status", "down", "rotate-tokens", "verify", "writers list", "backup b":
        assert "with --copy to make it" in refusal(*command.split(), "--dir", trial)
    with pytest.raises(CopiedFolder):
        graphtide.connect(trial, token="given")
    local.up(trial, arrival=Arrival.COPY)
    own, original = (load_config(each / "cluster.json") for each in (trial, shop))
    assert own.token != original.token and len(own.ports - original.ports) == len(own.nodes)


def test_a_copy_with_the_originals_inode_is_refused(shop):
    """As when each is the root of a volume."""
    trial = copy_of(shop, "trial")
    amend_origin(trial, inode=trial.stat().st_ino)
    assert folder_identity.is_copy(trial)


@pytest.mark.parametrize("arrival", list(Arrival))
def test_an_image_of_the_disk_is_refused_where_it_is_mounted_elsewhere(shop, monkeypatch, arrival):
    """It keeps the folder's inode and times."""
    original = resolve(shop, None)
    monkeypatch.setattr(places, "disk_count", lambda _: "a later one")
    monkeypatch.setattr(os.path, "ismount", lambda path: path == shop.parent)
    with pytest.raises(CopiedFolder):
        local.up(shop)
    local.up(shop, arrival=arrival)
    assert (resolve(shop, None) == original) == (arrival is Arrival.MOVED)


def test_an_image_of_the_disk_is_refused_on_another_machine(shop, monkeypatch):
    (other := shop.with_name("machine-id")).write_text("another")
    monkeypatch.setattr(places, "_MACHINE_ID", other)
    monkeypatch.setattr(places, "BOOT_ID", other)
    assert folder_identity.is_copy(shop)


def test_a_reboot_and_then_a_mount_in_a_container_make_no_copy(shop, monkeypatch):
    monkeypatch.setattr(places, "BOOT_ID", "version")
    local.up(shop)
    monkeypatch.setattr(os.path, "ismount", lambda path: path == shop)
    assert not folder_identity.is_copy(shop)


def test_a_clone_of_the_whole_machine_is_like_a_reboot_until_it_is_declared(shop, monkeypatch):
    """An assumption: journal/bugs/known_k04_disk_image_takes_the_originals_writes.md."""
    original = resolve(shop, None)
    monkeypatch.setattr(places, "BOOT_ID", "version")
    assert not folder_identity.is_copy(shop)
    local.up(shop, arrival=Arrival.COPY)
    assert resolve(shop, None).token != original.token


def test_a_change_of_mode_makes_no_copy_where_births_are_known(shop):
    time.sleep(0.02)
    (shop / "stamp").chmod(0o640)
    assert folder_identity.is_copy(shop) == (len(folder_identity._times_ns(shop / "stamp")) == 1)


def test_an_access_file_that_was_handed_out_leads_to_the_cluster(shop):
    handed = copy_of(shop / "tokens", "handed")
    shutil.copy(shop / "client.json", handed)
    assert resolve(handed, None) == resolve(shop, None)


def test_a_copy_that_cannot_be_a_cluster_of_its_own_stays_refused(shop, monkeypatch):
    linked, torn = copy_of(shop, "linked", copy_function=os.link), copy_of(shop, "torn")
    config, on_ray = load_config(shop / "cluster.json"), copy_of(shop, "on-ray")
    save_config(replace(config, ray="auto"), on_ray / "cluster.json")
    monkeypatch.setattr(ports, "_is_free", lambda port: port not in config.ports)
    for folder, reason in (linked, "hard links"), (torn, "has stopped"), (on_ray, "on Ray"):
        with pytest.raises(ClusterError, match=reason):
            local.up(folder, arrival=Arrival.COPY)
        assert folder_identity.is_copy(folder)
    with pytest.raises(ClusterError, match="needs a cluster's folder"):
        local.up(shop.with_name("mistyped"), arrival=Arrival.MOVED)


@pytest.mark.parametrize("lacks", [{"times_ns": []}, {"times_ns": [], "inode": None}])
def test_an_earlier_releases_folder_opens_where_it_is_and_its_copy_does_not(shop, lacks):
    folder, access = ClusterFolder.at(shop), resolve(shop, None)
    supervised("log-0", folder.run("log-0"), folder.data("log-0"), {})
    amend_origin(shop, **lacks)
    with pytest.raises(CopiedFolder):
        local.up(copy_of(shop, "trial"))
    local.up(shop)
    assert resolve(shop.rename(shop.with_name("renamed")), None) == access


@pytest.mark.parametrize("name", ["nodes", "nodes/log-0/log", "tokens"])
def test_a_copy_that_shares_data_with_the_original_through_a_link_is_refused(shop, name):
    (shop / name).mkdir(parents=True, exist_ok=True)
    (shop / name).symlink_to((shop / name).rename(shop.with_name("volume")))
    with pytest.raises(ClusterError, match=f"{name} is a link out of the folder"):
        local.up(copy_of(shop, "linked", symlinks=True), arrival=Arrival.COPY)
    local.up(whole := copy_of(shop, "whole"), arrival=Arrival.COPY)
    assert resolve(whole, None) != resolve(shop, None)

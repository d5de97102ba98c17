"""A copy of a cluster's folder gets an address of its own, and a folder that was moved keeps it."""

import shutil
import tempfile
from pathlib import Path

import pytest

import graphtide
from graphtide.cluster.config import ClusterConfig, load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import copies, ports
from graphtide.cluster.local.options import Options
from graphtide.cluster.programs import supervised
from tests.cluster.test_commands import Expected, write_graph


def test_a_copy_takes_no_write_that_is_meant_for_the_original(tmp_path):
    original, copy = tmp_path / "original", tmp_path / "copy"
    in_original, in_copy = Expected(), Expected()
    with local.running(original, Options(graph=write_graph(tmp_path / "graph"), workers=1)):
        stayed = graphtide.connect(original)
    with stayed:
        shutil.copytree(original, copy)
        with local.running(copy):
            assert local.status(original).amiss
            with local.running(original):
                in_original.write(stayed)
                in_copy.check_and_write(copy)
                in_original.check(stayed)


def start(path: Path) -> ClusterConfig:
    """What `up` does to a folder, short of running its nodes."""
    folder = ClusterFolder.at(path)
    copies.leave_original_its_address(folder)
    config = load_config(folder.config_file)
    ports.keep_ports(folder.config_file, config.ports)
    for name in config.names:
        supervised(name, folder.run(name), folder.data(name), {})
    return config


def create(path: Path) -> ClusterConfig:
    folder, options = ClusterFolder.at(path), Options(relays=1)
    path.mkdir()
    with ports.reserve_ports(folder.config_file, options.node_count) as reserved:
        save_config(options.lay_out(reserved), folder.config_file)
    return start(path)


def are_apart(one: ClusterConfig, other: ClusterConfig) -> bool:
    return one.token != other.token and not one.ports & other.ports


@pytest.fixture
def shop(tmp_path, monkeypatch) -> Path:
    """Has reservations of its own, so the machine's other clusters may be on its ports."""
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(ports, "_is_free", lambda _: True)
    return tmp_path / "shop"


@pytest.mark.parametrize("lost", ["the reservations", "the run folder"])
def test_a_copy_is_known_without(shop, lost):
    original = create(shop)
    trial = shutil.copytree(shop, shop.with_name("trial"))
    (trial / "client.json").touch()
    shutil.rmtree(trial / "cluster.run" if "run" in lost else ports.reservations_folder())
    own = start(trial)
    assert are_apart(own, original) and len(own.ports) == len(own.nodes)
    assert not (trial / "client.json").exists()
    assert (start(shop), start(trial)) == (original, own)


@pytest.mark.parametrize("left", ["nothing", "a link", "another cluster"])
def test_a_folder_that_was_moved_to_another_disk_keeps_its_address(shop, left):
    before = create(shop)
    moved = shutil.copytree(shop, shop.with_name("moved"))
    shutil.rmtree(shop)
    if left == "a link":
        shop.symlink_to(moved)
    elif left == "another cluster":
        create(shop)
    assert start(moved) == before


def test_a_copy_that_is_put_in_the_originals_place_takes_its_address(shop):
    before = create(shop)
    aside = shop.rename(shop.with_name("aside"))
    shutil.copytree(aside, shop)
    assert start(shop) == before
    assert are_apart(start(aside), before)


def test_a_moved_original_keeps_its_address_once_its_copy_has_rotated_the_tokens(shop):
    original = create(shop)
    renamed = shop.rename(shop.with_name("renamed"))
    trial = shutil.copytree(renamed, shop.with_name("trial"))
    save_config(original.with_new_token(), trial / "cluster.json")
    start(trial)
    assert start(renamed) == original


@pytest.mark.xfail(
    strict=True, reason="journal/bugs/copy_of_a_folder_takes_the_originals_writes.md"
)
def test_a_copy_is_known_though_the_original_was_moved_since_it_last_ran(shop):
    original = create(shop)
    renamed = shop.rename(shop.with_name("renamed"))
    assert are_apart(start(shutil.copytree(renamed, shop.with_name("trial"))), original)

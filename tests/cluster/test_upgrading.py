"""A cluster of an older format opens, and then shuts its old release out.

These tests only imitate that release. `python -m graphtide_lab.runners.upgrade` runs a real one.
"""

import asyncio
import json
import socket
from functools import partial
from pathlib import Path

import msgspec
import pytest
from typer.testing import CliRunner

import graphtide
from graphtide.cli.main import app
from graphtide.cluster import bootstrap
from graphtide.cluster.config import load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import processes
from graphtide.cluster.local.options import ClusterOptions
from graphtide.log.connection import NoAnswer, connected
from graphtide.log.messages import AdmissionQuery
from graphtide.log.registry import Registry
from graphtide.protocol import reads
from graphtide.protocol.access import Access
from graphtide.protocol.formats import FOLDER_FORMAT, LOG_FORMAT, NotUpgraded, format_of
from graphtide.protocol.partition import UNKEYED, Partitioner
from tests.cluster.waiting import eventually


async def set_log_format(access: Access, number: int) -> None:
    async with connected(access) as log:
        description = json.loads(await Registry(log).constant("description"))
        await Registry(log).put(
            "description", json.dumps(description | {"format": number}).encode()
        )
    for url in access.urls:  # no copy of an older cluster has a newer format
        async with connected(Access([url], access.token)) as log:
            while format_of(await Registry(log).constant("description")) != number:
                pass


async def log_format(access: Access) -> int:
    async with connected(access) as log:
        entry = await Registry(log).get("description")
        assert entry
        return format_of(entry.value)


async def enquire_as_formats_1_and_2_did(access: Access) -> None:
    async with connected(access) as log:
        await log.request("sequencer.writers", msgspec.msgpack.encode(AdmissionQuery()), 1.0)


def test_an_older_cluster_is_refused_until_it_is_restarted_and_that_raises_its_formats(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    folder = ClusterFolder.at(tmp_path)
    with local.running(tmp_path, ClusterOptions(workers=1, cores=1)):
        config = load_config(folder.config_file)
        with graphtide.connect(tmp_path) as client:
            position = client.add_edges([1], [2])
            before = client.read([1, 2], at_least=position).embeddings
        asyncio.run(set_log_format(config.access, 1))
        save_config(msgspec.structs.replace(config, format=1), folder.config_file)

        for refused in graphtide.connect, local.status, local.up, local.rotate_tokens:
            with pytest.raises(NotUpgraded):
                refused(tmp_path)
        with monkeypatch.context() as slow_log, pytest.raises(NotUpgraded):
            slow_log.setattr("graphtide.metadata.description.RETRY_PAUSE_S", 0.2)
            local.status(tmp_path)
        result = CliRunner().invoke(app, ["writers", "list", "--dir", str(tmp_path)])
        assert isinstance(result.exception, NotUpgraded)
        assert all(processes.is_running(folder.run(name)) for name in config.names)

        local.down(tmp_path)
        local.up(tmp_path)
        assert load_config(folder.config_file).format == FOLDER_FORMAT > 1
        assert asyncio.run(log_format(config.access)) == LOG_FORMAT
        with pytest.raises(NoAnswer):
            asyncio.run(enquire_as_formats_1_and_2_did(config.access))
        with graphtide.connect(tmp_path) as client:
            assert (client.read([1, 2], at_least=position).embeddings == before).all()


@pytest.mark.parametrize("identity", ["", "0123456789abcdef"], ids=["old", "new"])
def test_a_reader_that_names_no_cluster_is_not_served_even_by_one_that_is_as_old(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, identity: str
) -> None:
    def is_served(node: str, partition: int, partitioner: Partitioner) -> bool:
        with socket.create_connection(("127.0.0.1", config.node(node).port), 60) as connection:
            connection.sendall(reads.encode_greeting(config.token, 0, partition, partitioner))
            return connection.recv(1)[0] == reads.Answer.STATUS

    monkeypatch.setattr(bootstrap, "new_identity", lambda: identity)
    key = Partitioner.seeded(1)
    with local.running(tmp_path, ClusterOptions(workers=1, cores=1, relays=1, partitioner=key)):
        config = load_config(ClusterFolder.at(tmp_path).config_file)
        for server in ("worker-0", 0), ("relay-0", reads.ANY_PARTITION):
            eventually(partial(is_served, *server, key))
            assert not is_served(*server, UNKEYED)

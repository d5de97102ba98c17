"""Hosts and ports as text, and sockets for either family."""

import asyncio
import contextlib
import socket

from graphtide.cli import parsing
from graphtide.cluster.config import Placement
from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.settings import GATEWAY, LOG_NAMES, log_addresses
from graphtide.node.exchange import rendezvous
from graphtide.node.worker.stragglers.links import is_out_of_reach
from graphtide.protocol.tokens import new_token


def newest_loopback() -> str:
    """A container may have no IPv6."""
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return "::1"
    return "127.0.0.2"


def test_an_option_takes_addresses_in_brackets():
    found = parsing.addresses("a, b:1,[::1],[fd00::2]:3", 9)
    assert found == [("a", 9), ("b", 1), ("::1", 9), ("fd00::2", 3)]


def test_a_clusters_urls_can_be_read_again():
    options = ClusterOptions(
        workers=1, placements=dict.fromkeys((*LOG_NAMES, GATEWAY), Placement("::1"))
    )
    config = options.lay_out(range(1, 1 + options.node_count))
    assert log_addresses(config.access) == [("::1", node.port) for node in config.log_nodes]
    assert config.gateway_url == f"http://[::1]:{config.gateway.port}"


def test_workers_probe_and_meet_each_other(monkeypatch):
    monkeypatch.setattr(rendezvous, "_connect_locally", lambda _: None)  # as on two machines
    host, token = newest_loopback(), new_token()

    async def meet() -> None:
        first, second = (rendezvous.Rendezvous(host, 0, token) for _ in range(2))
        listening = asyncio.create_task(first.listen())
        assert not await is_out_of_reach((host, first.port))
        ours, theirs = await asyncio.gather(
            first.meet(1, 0, {1: (host, second.port)}), second.meet(1, 1, {0: (host, first.port)})
        )
        listening.cancel()
        for connection in ours[1], theirs[0]:
            connection.close()

    asyncio.run(asyncio.wait_for(meet(), 60))

"""The addresses that a log server is given for its peers."""

import json

import pytest

from graphtide.log.config import ServerConfig
from graphtide.log.connection import address_of
from graphtide.log.nats.server.settings import server_settings
from tests.log.rig import TOKEN


@pytest.mark.parametrize("host", ["127.0.0.2", "::1"])
def test_a_route_names_its_peer(host):
    config = ServerConfig(
        node="log-0", token=TOKEN, folder="", host=host, port=1, route_port=2, peers=((host, 3),)
    )
    [route] = json.loads(server_settings(config, "route", None))["cluster"]["routes"]
    assert address_of(route) == (host, 3)

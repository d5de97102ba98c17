"""The process that runs a log node's server, for `graphtide.log.server`."""

import asyncio
from pathlib import Path

from graphtide.log.config import ServerConfig
from graphtide.log.server import serve
from graphtide.node.json_logging import log_as_json
from graphtide.node.linux import bound_to_this_process, place_of
from graphtide.node.listener import raise_descriptor_limit
from graphtide.node.startup import read_config


def main() -> None:
    """Run the server that the file named on the command line describes."""
    config = read_config(ServerConfig)
    log_as_json(config.node, "logserver")
    run(config)


def run(config: ServerConfig) -> None:
    """Never returns. The server dies with the calling thread."""
    Path(config.folder).mkdir(parents=True, exist_ok=True)
    raise_descriptor_limit()  # the scrubber keeps the blocks open
    asyncio.run(serve(config, place_of(Path(config.folder)), bound_to_this_process()))

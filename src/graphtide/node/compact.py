"""Three of a log node's programs in one process: `python -m graphtide.node.compact CONFIG.json...`.

They are the same programs, so the promises are the same. But they share an interpreter lock, and
if one fails they all restart, which to the other nodes is a crash of this one. The proxy is
not among them, so that nothing a guest sends can take that lock from the node's heartbeats.
"""

import threading
from threading import Thread

from graphtide.log.config import ServerConfig
from graphtide.node.json_logging import log_as_json
from graphtide.node.logserver import process as logserver
from graphtide.node.sequencer import process as sequencer
from graphtide.node.sequencer.config import SequencerConfig
from graphtide.node.startup import crash, read_config
from graphtide.node.store import process as store
from graphtide.node.store.config import StoreConfig
from graphtide.node.tuning import keep_freed_memory


def main() -> None:
    """The files are those of the log server, the sequencer and the store."""
    server = read_config(ServerConfig, 1)
    keep_freed_memory()  # for the sequencer
    log_as_json(server.node, "compact")
    threading.excepthook = lambda failure: crash("a thread failed", failure.exc_value)
    Thread(target=sequencer.run, args=[read_config(SequencerConfig, 2)], daemon=True).start()
    Thread(target=store.run, args=[read_config(StoreConfig, 3)], daemon=True).start()
    logserver.run(server)


if __name__ == "__main__":
    main()

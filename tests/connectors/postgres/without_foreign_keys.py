"""`graphtide`, but `remove_vertex` needs no foreign keys, so a test may drop a unique index."""

from graphtide.__main__ import main as run_command
from graphtide.connectors.postgres import catalogue

if __name__ == "__main__":
    catalogue.removable_ends = lambda *_: []
    run_command()

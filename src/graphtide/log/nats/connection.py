"""The former place of `graphtide.log.connection`, until its last importer has moved."""

from graphtide.log.connection import Log, connected

__all__ = ["Log", "connected"]

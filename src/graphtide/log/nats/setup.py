"""Until its last importer has moved."""

from graphtide.log.copies import create_streams

__all__ = ["create_streams"]

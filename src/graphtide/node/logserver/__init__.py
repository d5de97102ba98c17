"""The process that runs a log node's server."""

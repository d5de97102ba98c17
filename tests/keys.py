"""A partitioning key for the tests that need to know which worker owns an id."""

from graphtide.protocol.partition import Partitioner

PARTITIONER = Partitioner.seeded(0)

"""A client's schema is that of the model which serves."""

from unittest.mock import Mock

from graphtide.client.asynchronous import AsyncClient
from graphtide.client.read.directory import _replica_set
from graphtide.metadata.topology import Design, Topology
from graphtide.protocol.access import Access
from graphtide.protocol.schema import KeepRule, Schema
from tests.keys import PARTITIONER


def test_keep_follows_a_rollout_and_outlasts_a_resize():
    old, new, session = (KeepRule(latest=2),), (KeepRule(latest=5),), Mock()
    topology = Topology().with_load_begun().with_first_replicas(Design(1, 1, "old", 4), 0)
    session.follower.reader.replica_set = _replica_set(topology.serving, PARTITIONER)
    client = AsyncClient(Access([], "token"), Mock(schema=Schema(4, keep=old)), session)
    assert client.schema.keep == old
    for change in ({"model": "new", "keep": new}, {"workers": 2}):
        joining = topology.with_successors(Design.of(topology.serving)._replace(**change))
        topology = joining.handed_over(joining.in_state("joining")).without("retiring")
        session.follower.reader.replica_set = _replica_set(topology.serving, PARTITIONER)
        assert client.schema.keep == new

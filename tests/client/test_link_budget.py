"""How fast a client of a large cluster links to its workers."""

import numpy as np

from graphtide.client.read.link_budget import LinkBudget


def test_links_are_added_at_a_steady_rate_and_an_idle_client_saves_none_up():
    budget, partitions = LinkBudget(940), np.arange(940).repeat(2)
    allowed = [budget.take(partitions, now_s).sum() // 2 for now_s in (5, 5, 5.5, 6, 600)]
    assert allowed == [32, 32, 48, 64, 96]

import numpy as np

from graphtide.client.feed.slots import IntegerSlots


def test_integers_are_found_as_in_a_dict_while_they_come_and_go():
    random, table, column, expected = np.random.default_rng(0), IntegerSlots(), np.full(600, -1), {}
    ids = np.concatenate([np.arange(300), np.arange(1, 300) << 54, [2**63 - 1]])
    for _ in range(300):
        some = random.permutation(ids)[: random.choice([0, 1, 30, 600])]
        slots = table.find(some, column)
        assert slots.tolist() == [expected.get(each, -1) for each in some.tolist()]
        column[slots[slots >= 0]] = -1
        new = random.permutation(np.flatnonzero(column < 0))[: np.count_nonzero(slots < 0)]
        column[new] = some[slots < 0]
        table.add(new, column)
        expected = {id: slot for slot, id in enumerate(column.tolist()) if id >= 0}
    assert len(table._table) <= 4096

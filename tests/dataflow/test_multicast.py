import numpy as np

from graphtide.dataflow.exchange.multicast import _Order


def order_for(*audiences: int) -> _Order:
    return _Order(np.arange(len(audiences)), np.array(audiences, np.int32))


def test_rows_that_most_members_need_are_common_if_they_are_most_of_the_order() -> None:
    common, others = order_for(0b1111, 0b0001, 0b0111).split(members=4)
    assert (common.numbers.tolist(), others.numbers.tolist()) == ([0, 2], [1])


def test_an_order_with_few_common_rows_is_not_copied() -> None:
    order = order_for(0b1111, 0b0001)
    common, others = order.split(members=4)
    assert len(common.numbers) == 0 and others is order

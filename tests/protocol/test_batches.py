"""Batches that are decoded together are those that would be decoded one by one."""

import numpy as np
import pytest

from graphtide.protocol.batches import Batches
from graphtide.protocol.errors import InvalidInput
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Updates, check, pack

POSITIONS = [3, 4, 7, 9]


def drawn(schema: Schema, ops: list[int]):
    random, count = np.random.default_rng(len(ops)), len(ops)
    attributes = random.random((count, 2)) if schema.attribute_width else None
    columns = random.integers(200, size=(3, count))
    return check(
        Updates(np.array(ops, int), *columns, random.random((count, 3)), attributes), schema
    )


def packed(batches) -> list[tuple[int, bytes]]:
    return [(position, pack(batch)) for position, batch in batches]


@pytest.mark.parametrize("schema", [Schema(3), Schema(3, attribute_width=2)])
def test_they_can_be_cut_at_any_position_and_joined_again(schema):
    batches = [drawn(schema, ops) for ops in ([2, 0, 3], [], [1], [0, 2, 2, 1, 0])]
    given = list(zip(POSITIONS, batches, strict=True))
    together = Batches.decode(POSITIONS, list(map(pack, batches)), schema, True)
    assert packed(together) == packed(Batches.of(given)) == packed(given)
    assert together.ends.tolist() == [3, 3, 4, 9]
    for position in range(11):
        early, late = together.between(0, position), together.between(position, 99)
        assert packed(late) == [each for each in packed(given) if each[0] > position]
        assert packed(Batches.join([early, late])) == packed(given)


@pytest.mark.parametrize("column", ["features", "attributes"])
def test_one_record_cannot_make_up_for_what_another_lacks(column):
    schema = Schema(3, attribute_width=2)
    one, other = drawn(schema, [2, 0]), drawn(schema, [3])
    swapped = [a._replace(**{column: getattr(b, column)}) for a, b in ((one, other), (other, one))]
    with pytest.raises(InvalidInput, match="do not match"):
        Batches.decode([1, 2], list(map(pack, swapped)), schema, True)

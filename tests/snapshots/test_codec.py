import numpy as np
import pytest

from graphtide.graph.image import Image
from graphtide.protocol.formats import UnknownFormat
from graphtide.snapshots.codec import SNAPSHOT_FORMAT, decode, encode


def random_image(position: int, entries: int = 700_000) -> Image:
    """Not a valid graph, but the same for the same position."""
    random = np.random.default_rng(position)
    ids, lengths, neighbours, packed = (random.integers(2**63, size=n) for n in (7, 7, 11, entries))
    return Image(
        position, ids, random.random((7, 3), np.float32), lengths, neighbours, packed, ids[:3]
    )


def same(one: Image, other: Image) -> bool:
    return all(np.array_equal(*fields) for fields in zip(one, other, strict=True))


NONE = np.zeros(0, np.int64)


@pytest.mark.parametrize(
    "image", [random_image(2**40), Image(0, NONE, np.zeros((0, 5), np.float32), NONE, NONE, NONE)]
)
def test_an_image_comes_back_the_same_and_fit_for_kernels(image):
    back = decode(memoryview(bytearray().join(encode(image))))
    assert same(back, image)
    assert all(array.flags.carray for array in back[1:-1])


def test_encoding_copies_nothing():
    image = random_image(1)
    pieces = encode(image)
    for array in image[1:-2]:
        assert any(np.shares_memory(np.asarray(piece), array) for piece in pieces)


def test_the_format_of_earlier_releases_is_read_but_no_longer_written():
    image = random_image(1)
    content = bytearray().join(encode(image))
    assert content[6] > 3
    content[6] = 3
    assert same(decode(memoryview(content)), image)


def test_another_version_is_refused():
    content = bytearray().join(encode(random_image(1)))
    content[6] = SNAPSHOT_FORMAT + 1
    with pytest.raises(UnknownFormat):
        decode(memoryview(content))

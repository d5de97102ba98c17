"""A partition of the graph at one position, as flat arrays: what a snapshot holds."""

from typing import NamedTuple, Self

import numpy as np

from graphtide.graph.arcs import NO_ATTRIBUTES
from graphtide.graph.vertex_cut import Outdated, SplitList, are_among
from graphtide.graph.widths import Widths
from graphtide.protocol.arrays import Float32s, Int64s


class Image(NamedTuple):
    """Only what cannot be derived. The arrays are copies, which nothing changes afterwards."""

    position: int
    vertex_ids: Int64s  # [vertices], those that the partition owns
    features: Float32s  # of each in turn, as in `graphtide.graph.widths`
    lengths: Int64s  # [vertices], how many of `entries` belong to each
    neighbour_ids: Int64s  # [neighbours], which `entries` refer to by index
    entries: Int64s  # [sum of lengths], packed as in `graphtide.graph.entries`
    # The split list as it was known, packed. Edges that it assigns elsewhere may be missing.
    split_ids: Int64s = np.zeros(0, np.int64)
    attributes: Float32s = NO_ATTRIBUTES  # [entries, width]
    type_widths: tuple[int, ...] = ()  # of features

    @property
    def widths(self) -> Widths:
        """Those of the graph, as far as an image needs them."""
        return Widths(self.features.shape[1], self.type_widths, self.attributes.shape[1])

    def lacks_edges_for(self, listed: SplitList) -> bool:
        """Whether a later split list assigns edges here that the image does not have."""
        lacking = SplitList.unpack(self.split_ids).lacking(listed)
        return len(lacking) > 0 and bool(are_among(self.vertex_ids, lacking).any())

    def may_be_saved(self, listed: SplitList) -> bool:
        """Whether it has all that the current list assigns here, whoever leaves that or stays."""
        return not any(map(self.lacks_edges_for, (listed, listed.without_leaving())))

    def under(self, listed: SplitList) -> Self:
        """The same image, to be restored under a later split list. Raises `Outdated`."""
        if self.lacks_edges_for(listed):
            raise Outdated(f"the snapshot at {self.position} predates a change of the split list")
        is_gathered = self.may_be_saved(listed)
        return self._replace(split_ids=listed._replace(is_gathered=is_gathered).pack())

"""The sizes that a partition cannot exceed, however much memory it has."""

MAX_NEIGHBOURS = 400_000_000  # cells of one list. A few copies of an edge take one each
MAX_DEGREE = 1 << 32  # beyond which sums may not be exact

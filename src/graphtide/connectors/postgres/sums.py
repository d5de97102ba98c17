"""Sums of the checksums of rows. Each table has its own, as far as a bookmark has room."""

Sums = tuple[int, ...]

LANES = 6  # further tables share them
NO_ROWS: Sums = (0,) * LANES

_MODULUS = 2**32


def added(sums: Sums, lane: int, amount: int) -> Sums:
    return (*sums[:lane], (sums[lane] + amount) % _MODULUS, *sums[lane + 1 :])


def differences(sums: Sums, others: Sums) -> dict[int, int]:
    """By lane, for those that have one."""
    pairs = enumerate(zip(sums, others, strict=True))
    return {lane: (a - b) % _MODULUS for lane, (a, b) in pairs if a != b}

# `direction="both"` merged a type with its reverse

**How it showed.** `follows` and `rev_follows` both became undirected, so followers and followed were mixed.

**Found by.** The review of `4293658`.

**Cause.** Within one type of vertex, "both" did not ask whether the type had a partner.

**Fix.** A type whose partner is kept as its reverse is directed.

**Test.** `test_both_ways_keeps_a_reverse_within_one_type_as_the_reverse` in `tests/pyg/test_own_output.py`.

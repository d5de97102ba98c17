# An embedding too large for float32 was served as the largest float32

**How it showed.** Fourteen sums along 2^16 copies of an edge gave 3.4e38, where the exact result was 2.7e71. Nothing told it from a true value.

**Found by.** The review of `7adf3aaf`. The documents admitted it.

**Why such models are not refused.** A batch is acknowledged before it is applied, so a refusal must go by the worst case: every feature at the limit, and 2^32 edges at every vertex.
These are the bounds on the outputs of PyG's own models, untrained, at width 64 and the default limit. Float32 ends at 3.4e38.

| GraphSAGE, 3 layers | the same with sums | GIN, 2 layers | 3 | 5, as in its paper |
|---|---|---|---|---|
| 2e6 | 3e34 | 2e25 | 7e35 | 7e56 |

So a refusal would turn away ordinary GINs, and stop clusters that already serve one.

**Fix.** No finite float32 is within the tolerance of such a number, so no answer of that type can keep promise 3. The result is now rounded as IEEE 754 has it,
to infinity, which is also what torch gives. Hidden rows are not affected: they are float32 only where they provably fit.

**Test.** `test_only_embeddings_that_float32_cannot_hold_overflow` and `test_the_deepest_sums_that_are_accepted_are_exact`.

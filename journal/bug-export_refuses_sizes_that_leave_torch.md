# Export refuses a size that leaves torch, even where that does no harm (open)

**How it showed.** `np.ones((len(x), 1))`, `[row] * len(x)`, `torch.tensor(range(len(x)))` and `torch.FloatTensor(len(x), 4)` are
refused. `4293658` served such models rightly. No answer is wrong, and `torch.ones` or `torch.arange` does the same.

**Found by.** A tester of the models.

**Cause.** Python and NumPy take the size as a plain number, which cannot be followed.

**What was tried.** [The other harmless uses](bug-export_refuses_harmless_sizes.md) are served again. Text is tested by giving it
a far larger number, but these would allocate that much. Accepting them after trials of a few sizes would let
`len(range(0, len(x), 10**6))` through, and that is a wrong answer.

**Test.** `test_a_size_may_shape_an_array_of_numpys` in `tests/pyg/test_decisions.py`, which is expected to fail.

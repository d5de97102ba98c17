# A copy that stalled after it had been verified was never replaced

**How it showed.** By reading, and after the losses of the old gate, when a sound node was not a
copy again within 60 s.

**Found by.** The author of the new gate.

**Cause.** A copy was compared only with the first holdings that its node had heard of.

**Fix.** Whenever it has reached what both peers held, it aims at what they hold now. Standing still
for 15 s short of that is damage, unless the server is cut off.

**Test.** `test_a_copy_that_stalls_after_it_was_whole_is_damaged_unless_it_is_cut_off` in
`tests/log/nats/test_inspection.py`.

# A resize that began before its spares were up could use a machine that serves

**How it showed.** A machine that serves has a spare too. `resize` begins, and a free machine is started a second later. The new replica went
to the machine that serves, and stayed there, while the free one was idle. Switching off the old machines then cost another recovery.

**Found by.** A review of the limits that the journal admits. A tester of the fixes for stragglers showed it on real nodes.

**Cause.** The plan was made from the workers that applied within 1.5 s, and a machine's place in it never changed.

**Fix.** A machine that serves is let off if a free one applies before it has begun. After that, a spare on a free machine tests itself and
takes the assignment over, while nobody reads from the new replica. Once the new workers are fresh, the command waits for such moves, and then
closes the plan, so that none comes with the handover. It counts a worker as fresh only if that still holds its assignment.

**Test.** `test_a_free_machine_that_applies_late_is_preferred_to_one_that_serves_and_has_not_begun` in
`tests/node/worker/assignments/test_rules.py`, and `test_a_late_spare_takes_a_new_assignment_from_a_machine_that_serves_until_the_handover`
in `test_search.py` beside it. `tests/cluster/test_late_spares.py` has the command's part.

**Cost.** A move makes the new replica catch up again. A spare that could move and declines delays the handover by 10 s. The registry gains
the key `plans.N.closed`.

# A resize that begins before its spares are up can use a machine that serves

**Open.**

**How it shows.** A machine that serves has a spare too. `resize` begins, and a free machine is started a second later. The new replica goes
to the machine that serves, and stays there, while the free one is idle. Switching off the old machines then costs another recovery. Wait
until `status` lists the new spares before you resize.

**Found by.** A review of the limits that the journal admits. A tester of the fixes for stragglers showed it on real nodes.

**Cause.** The plan is made from the workers that apply within 1.5 s, and a machine's place in it never changes.

**What is left to try.** Nothing was tried. A plan could be revised for machines that have taken no assignment yet. That helps only for a
moment. After it, the assignment would have to move, as those of a machine in two replicas do, before the old replicas retire.

**Test.** `test_a_free_machine_that_applies_late_is_preferred_to_one_that_serves_and_has_not_begun` in
`tests/node/worker/assignments/test_rules.py` is expected to fail.

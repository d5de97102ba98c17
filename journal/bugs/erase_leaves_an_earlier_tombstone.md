# `--erase` left an earlier tombstone

**How it showed.** A name that had once been forgotten could not start again from sequence 0 after `writers forget
--erase`. If it had not come back since, the command did not know it.

**Found by.** The review of `4293658`.

**Cause.** Erasing only added no tombstone. Nothing could remove one, and the command looked only among the remembered
names.

**Fix.** Erasing removes the name's tombstone, and the command accepts a name that has nothing else.

**Test.** `test_erasing_a_name_removes_its_earlier_tombstone_and_no_other` in `tests/log/sequencer/test_state.py`, and
`test_a_name_that_was_forgotten_can_still_be_erased` in `tests/node/sequencer/test_limits.py`.

# Registry keys that came and went made a log node discard a sound copy

**How it showed.** Three real log servers were paused and killed while keys were set and deleted about once a second. In 200 s a node said five
times that it `lacks records of registry`, and was refilled. Sixteen resizes under such faults did not show it: they change keys more slowly.

**Found by.** The author of the check for rot. A tester of the log confirmed it.

**Cause.** A node compared its count of keys with a peer's at the two ends of 3 s. They are never counted at one moment, so where the count fell
and rose again, both of its own could be low and both of the peer's high.

**Fix.** Every count that is seen in between is compared too. Where counts only rise or only fall, nothing changes.

**Test.** `test_keys_that_come_and_go_between_two_checks_make_no_holes`.

**Cost.** None.

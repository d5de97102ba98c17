# A `trust-this-disk` made during the 315 s wait was kept for a later start

**Found by.** The tester of damaged disks, by reading. No release has it.

**How it showed.** A log node waited for its shutdown record to expire, and an operator created the file. A peer then returned the record, so the node started without the file.
With the third node away, the file stayed, and would have vouched for the disk at the next start. We reproduced the leftover file, and did not try to lose data with it.

**Cause.** [The wait](record_outlives_a_trusted_start.md) put off taking the file, and [an unused one](unused_trust_stays_in_force.md) was deleted only while all three servers ran.

**Fix.** A node that has put off taking the file deletes it as soon as it may start, and says so.
Deleting it before every start of the server would also remove one that was made to give up lost records.

**Test.** `test_trust_that_a_returned_record_made_needless_is_not_kept_for_a_later_start` in `tests/log/nats/test_shutdown.py`, on real servers.

**Cost.** If the node then asks for the file for another reason, the operator creates it again.

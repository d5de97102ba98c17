# A named giant batch was refused because another write had been

**How it showed.** A giant batch with a writer, a sequence and a timeout of 120 s waited for its turn. Another writer's batch was refused. 10 to 20 s later, the first got
`Overloaded: another attempt of this write was refused`, which was untrue. It was not applied.

**Found by.** The tester of the log.

**Cause.** A call that began before a withdrawal of its identity must never be applied. The sequencer remembers whose each withdrawal was for only 10 s, and then keeps one time for all.
Every named call that had begun before that time was refused.

**Fix.** An answer that tells a call to wait proves that its identity had not been withdrawn since it began. So its later claims carry the log's time as it was heard before that request, in place of the call's beginning.
A withdrawal of its own has a later time, and still ends it. Remembering withdrawals for longer would only move the limit, and needs memory when the log is most overloaded.

**Test.** `test_only_a_refusal_of_its_own_identity_ends_a_named_giants_wait` in `tests/log/test_waiting_writes.py`.

**Cost.** None, and no format changes. A named call that gets no answer at all for over 10 s can still be refused needlessly, and may be repeated.

# After a lost log machine, the sequencers deposed each other for minutes (eased, and open)

**How it showed.** 200 writers sent 10,000 batches a second to log machines of 2 cores that were nearly full. One was destroyed, and later replaced. The sequencer then changed every few seconds for three minutes,
acknowledgements took up to 118 s, and 915,000 writes were refused. For a part of that time [a disk was short of room too](copy_on_a_log_node_stops_writes.md).

**Found by.** [The rehearsal for whole copies](../runs/whole-copies.md).

**Cause.** The backlog kept the sequencer busy for over 0.5 s, so a standby took over. A new sequencer knows of no stored record batch, so every writer stored its backlog again, and the new one was as slow.
A sequencer whose append was late also moved to another server, and lost what was on its way. And each refused write sent a withdrawal of its own.

**Fix.** A batch costs the sequencer [two fifths of what it did](../slow-acknowledgements.md). One that has been replaced while it ran waits 2 s longer before it takes over, for the next 10 s.
It does not leave a server that is announcing records. Up to 256 withdrawals share a request.

Afterwards 9,600 batches a second went through the loss of the sequencer's machine of 2 cores with no failure, and a longest wait of 2.5 s. Those were other machines, with batches of one update and no workers.
So that shows the four changes together, and not against the old code. `micro.crowded_log` showed the takeovers on one machine, but its runs varied too much there to tell the changes apart.

**Test.** `test_a_run_of_claims_is_decided_as_they_would_be_one_by_one`, and `tests/node/sequencer/test_takeovers.py`.

**What is left.** A standby judges by silence alone, and is wary for only 10 s. So while a backlog keeps cuts a second apart, each sequencer that was replaced takes over again 10 s later, and renews that backlog.
`test_one_that_was_replaced_for_being_slow_does_not_depose_an_equally_slow_one` shows that decision, and is expected to fail. It does not show the outage, which we could not provoke on one machine.

**What to try.** A standby could wait for a multiple of the longest gap between recent cuts, and a new sequencer could learn of stored batches while it stands by.
The first slows the failover from a sequencer that was slow and then died. Neither is built, since we have no run in which to judge them.

**Cost.** If the sequencer dies within 10 s after both others were replaced, writes wait 2 s longer.

# After a lost log machine, the sequencers deposed each other for minutes

**How it showed.** 200 writers sent 10,000 batches a second to log machines of 2 cores that were nearly full. One was destroyed, and later replaced. The sequencer then changed every few seconds for three minutes,
acknowledgements took up to 118 s, and 915,000 writes were refused. For a part of that time [a disk was short of room too](copy_on_a_log_node_stops_writes.md).

**Found by.** [The rehearsal for whole copies](../runs/whole-copies.md).

**Cause.** The backlog kept the sequencer busy for over 0.5 s, so a standby took over. A new sequencer knows of no stored record batch, so every writer stored its backlog again, and the new one was as slow.
A sequencer whose append was late also moved to another server, and lost what was on its way. And each refused write sent a withdrawal of its own.

**A first easing.** A batch costs the sequencer [two fifths of what it did](../slow-acknowledgements.md). One that has been replaced while it ran waits 2 s longer before it takes over, for the next 10 s.
It does not leave a server that is announcing records. Up to 256 withdrawals share a request.

Afterwards 9,600 batches a second went through the loss of the sequencer's machine of 2 cores with no failure, and a longest wait of 2.5 s. Those were other machines, with batches of one update and no workers.
So that shows the four changes together, and not against the old code. `micro.crowded_log` (in commit `61a93650`) showed the takeovers on one machine, but its runs varied too much there to tell the changes apart.

That was not enough. A standby still judged by a fixed silence, and was wary for only 10 s. So while a backlog kept cuts a second apart, each sequencer that had been replaced took over again 10 s later.

**Fix.** Silence is measured against the log's own pace, in `log/sequencer/takeover.py`. Every sequencer remembers the gaps between the last 100 cuts, whoever made them, and waits about three times the third longest.
A needless takeover is itself a long gap, so patience grows until the takeovers end. The two longest gaps are ignored, since one lost node may cause them. The memory counts cuts and not seconds, so it cannot run out while the log is slow.
A sequencer whose node the others find gone or unfit is still replaced at once.

We paused whichever sequencer was active for 1 s in every 1.3 s, for a minute. In 0.6.0 there were 12 takeovers, two every 12 s to the end. Now there were three, all in the first 6 s.
That stands in for the backlog. We have not repeated the outage on real machines.

A standby could also learn of stored batches, so that a takeover cost the writers nothing. But every byte written would then go to three sequencers.

**Test.** `tests/node/sequencer/test_takeovers.py`, and `test_a_run_of_claims_is_decided_as_they_would_be_one_by_one`.

**Cost.** If only the sequencer's process hangs, within 100 cuts of a slow spell, writes wait about three of those gaps, and at most 16 s. Within 10 s after both others were replaced, they wait at least 2.5 s.

# The rule on a gateway's order was off after its faults

**A bug of the checker, and not of the product.** `gateway_is_monotonic` forgot all that had been read, at every read from a gateway's fault until the next fault.
It did so after pauses too, and after `outage_in_turn` and `restart_in_turn`, none of which restarts a gateway.

**Found by.** The check of 0.4.0's promises. The fix and its figures come from the refused 0.5.0.

**Fix.** A restarted gateway's first answer must come on a new connection, so the reader notes each that it opens. A read may go back only if one was opened since the last read,
and that gap meets the episode of a fault that restarts the gateway. In one run with `kill`, `pause` and `kill_program` of a gateway of two processes, and `down_and_up`,
the old rule excused 432 of 574 reads. The new one excuses 14, and the promise held. That is more than the three restarts, since the reader reopens its five connections one by one.

Older records have no such notes, so judging one again excuses nothing.

**Test.** `test_a_gateways_reads_may_go_back_only_across_its_restart`. `chaos plant` plants a read that goes back after a restart, and one after a pause.

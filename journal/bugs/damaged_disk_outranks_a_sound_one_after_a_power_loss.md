# After a power loss, a damaged disk outranked a sound one

**How it showed.** All three log nodes died, one a moment early, and a Raft log on another lost its
end. Those two started first and elected each other. 13 to 17 acknowledged writes were gone.

**Found by.** The review of `4293658`.

**Cause.** The node with the lowest note of progress waited. The note was up to 0.4 s old, summed up
all streams, and said nothing of the files beside it.

**Fix.** The note decides nothing. All three servers start, and in each Raft group only the longest
log can be elected: see [the gate](../votes-and-floors.md). Logs are compared by their own last
entries.

**Test.** `test_after_a_power_loss_a_cut_raft_log_loses_to_a_sound_one_whatever_the_notes_say` in
`tests/log/nats/test_wrong_disks.py`.

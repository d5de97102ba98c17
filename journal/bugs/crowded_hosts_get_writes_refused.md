# Crowded hosts get writes refused that are not the cause (open)

**How it showed.** On two replicas of 240, a fifth of 15,000 updates a second were refused. The same fleet had saved 102,000.

**Found by.** [The run on 500 machines](../runs/a-thousand-nodes.md).

**Cause.** The sequencer fits a fixed time and a time for each byte to a replica's windows. The fixed time cannot exceed the shortest of the last six. So a stall that only some windows have is put down to their bytes, and the pace falls.
A window of over 2.7 s also stops all but small writes, whatever the reason.

**Not tried.** Workers could report the CPU time of their slowest member, and the sequencer could price bytes by that. But a worker that has half a core does need fewer writes, and one whose host stops it does not, and its counters show both as stolen time.
A pace that is too high makes rows stale in every real overload, so we left it as it is.

**Test.** `tests/log/sequencer/test_crowded_hosts.py` is a strict expected failure. It has the real sequencer, and two modelled replicas whose windows stall for a random second.

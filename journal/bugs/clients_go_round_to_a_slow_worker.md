# Clients went round their relays to a worker that was only slow (fixed, but for stale rows outside a crowd)

**How it showed.** On 500 machines the clients' machines filled up whenever some workers were slow or stale. Reads then left up to 35 s late.

**Found by.** [The run on 500 machines](../runs/a-thousand-nodes.md).

**Cause.** A client guessed that its relays were cut off, from either of two signs. One was that they had brought no row of a partition for 0.4 s, which a slow worker causes too.
The other was a stale row while another replica had not yet said that it was stale, which is so whenever all go stale together. Each guess linked every client to all workers of that partition, for good.

**The 963 reads that failed when a machine was destroyed** were not reads of that machine. 929 timed out on one of the 12 load machines, and 3 on another. The first one's cores were all busy or stolen for 45 s from the fault, its clients' CPU time and memory rose, and its reads left up to 25 s late.
We infer that it was making detours: with one replica fewer, the others were more often stale together. The last 31 were refused as overloaded, on a third machine. A relay said that it was busy while any of its 160 workers did, and a starved worker says so however little it is asked.

**Fix.**

- A relay lists in its status the partitions that have a worker which it cannot reach, or which has been silent for a second. Missing rows take a detour only for those, or if the relay itself is silent.
- In a crowd the same goes for stale rows. A small cluster still asks for a second opinion at once: a relay cannot tell so soon whether a replica is cut off. We thought that the links cost little there, but [320 workers with 30 relays](../runs/a-fleet-that-holds.md) count as small. That is open, and the case `no crowd` is a strict expected failure.
- A relay passes on that a worker is busy only if over 1,024 of its own ids queue there, and no other replica stands in. That is the rule of a client that reads directly.
- A relay no longer keeps to the pause of a worker that it only watches. One lagging worker of any replica doubled the pause for all its reads.

**Test.** The last four in `tests/client/test_relays.py`, and the last in `test_overload.py`. All failed before, but for the one with a silent link, which guards what must still work.

**Cost.** If every relay is paused, or its links lose all packets, reads go round after about 1.2 s instead of 0.5. A lone relay whose links are only thin is no longer gone round.

**On one machine,** 12 clients read from four replicas of four workers through four relays, as a crowd. Each second, six workers drawn at random were stopped for 0.7 s.
In 40 s the clients made 136 links to workers before the fix, and none after it. That is one run of each. No read failed in either.

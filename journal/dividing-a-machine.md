# Dividing a machine

**The problem.** A worker now uses many cores, so something must say how many: by default, after a restart, during
a resize, and on Ray. This entry compares designs by reasoning. Nothing in it was timed.

**When the default is worked out.** Storing a number when the cluster is made is simplest. But then a folder that
moves to a smaller machine keeps too many threads, and `resize --workers 2` turns one worker of eight cores into
two of eight. So the folder stores "automatic", and each start of a node divides what is allowed at that moment.
A folder that stores nothing is from before, and means one core.

**During a resize** the old and the new workers run together. Dividing among all that are listed would leave the new
ones with too few threads once the old have gone. So each set divides the whole machine, and is oversubscribed
until the handover. Pinning follows the same rule.

**Where the number is kept.** `resize --cores 4` changes neither the partitions nor the model, so the replicas' design
would have been equal, and nothing would have happened. Restarting workers in place would interrupt a lone replica.
So cores are part of a replica's record in the registry. A resize that is killed then carries on with the right
number, and Ray's placer reads it there.

**On Ray** all workers get the same number: the most with which they fit. Giving each whatever its machine has would
gain nothing, since a replica goes at the pace of its slowest worker.

**Quotas are rounded down.** Threads that use up a cgroup's quota are all stopped until its next period, usually
100 ms, and so is the thread that answers reads.

**What it does not do.** Workers that `graphtide node` starts on one machine do not know of each other, and each
takes all of it unless told `--cores`.

**The soak keeps two workers**, though the benchmark has one. Its first worker is never restarted, so that a leak
shows, and with only that one no worker would ever be killed.

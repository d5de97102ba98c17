# A log node comes back with the wrong disk

"A node that comes back with an old or empty disk catches up before it votes." We tried what
JetStream 2.15.1 does by itself, with real servers, and built what was missing around it.
The gate described here has since been [replaced](votes-and-floors.md), and most of what is "not covered" has been.

| the disk is | JetStream alone | now |
|---|---|---|
| empty | Safe by its source: an empty voter counts only if all three vote. It refills. | The same, behind the rejoin gate below. |
| an old copy | **Lost 50 acknowledged writes**, and gave position 51 out a second time. | Waits at the rejoin gate. |
| damaged, in a Raft log or a metadata file | Mends it, or complains in its output. | A complaint empties the disk. |
| damaged, in a stream's older blocks | **Says nothing, and serves a log with holes** as a current copy. | Found by comparing with the peers, and emptied. |
| full | By its source, it switches storage off until it is restarted. | Restarted when there is room. |

## The old disk

The test: stop C, write through A and B, pause A, give B its earlier disk, and start B and C. They are
a majority, and neither knows better. Raft assumes that disks do not do this.

| way | verdict |
|---|---|
| count starts, and have the peers remember the count | Not built. It misses a copy taken and restored within one start. |
| empty the disk at every start | Not built. Each restart would copy the whole log, and leave two copies meanwhile. |
| **start only when the vote cannot matter** | Chosen. |

Nothing on a disk shows that it is old, so we stopped trying to detect it. If the two other servers
have a leader in every group, and both have applied what that leader held after we stopped, then all
that we ever confirmed is on both, and no vote of ours can lose it. That costs about a second.

After a full stop someone has to go first. Each disk carries a note of how far it had got, which an
old copy takes back with it, and the disk with the lowest note waits for the other two. Nodes tell
each other all this in signed UDP datagrams, because their servers are not running. We thought of a
server without storage as the meeting place, but in NATS's source a cluster that starts with such a
member shrinks its quorum.

**The price:** a server does not start while another log node cannot be heard. With one node gone for
good, a restart of a second stops the log until an operator creates `trust-this-disk` in its folder.
That is two failures at once, and it cannot be told from the test above.

**Not covered:** if both peers are up for 30 s and cannot agree, the third joins anyway, since one of
them must have lost its disk too. And a copy less than a second old can outrank a true disk after a
full stop, because the note is written only that often.

## The damaged disk

Our first experiment flipped, truncated, overwrote or deleted five classes of files, and all 20
cases passed, twice. That was misleading. The servers had been killed early, so their Raft logs
still held everything, and replaying those mended the streams.

With a clean stop first, which drops the Raft log, and several blocks in each stream, **10 of 16**
cases left a server that ran on with records missing: 61 of 97 left in one shard, say. It logged
nothing and reported no lost data, even when made to verify every block. Readers get past that, since
they ask again and check sequences and checksums. But the log would have had two copies while
showing three.

So each node compares what it holds with both peers. They are never seen at the same moment, so it
compares numbers that cannot fall, 3 s apart. The 10 cases were then all found, and all 16 ended with
equal copies. A disk is emptied only when the rejoin gate has shown that both peers hold everything.

For those few seconds the damaged copy answers a third of all reads. For the registry, where "no
such key" is an answer that callers act on, absence is believed only after twelve reads.

**Not covered:** a block that rots while its server runs is noticed at that server's next start, or
is trimmed first.

## Those few seconds lost data

An independent check damaged the three disks in turn, each as soon as `up` had said "healthy", with no
snapshot after the first. `up` returned after 4 to 8 s, and the comparison above came up to 10 s after a
start. So all three copies were damaged at once, and the cluster never healed.

It looked like a stuck catch-up, since `shard0` had no leader for 30 s. But that ended by itself. What
`up` went on waiting for was the catalogue, whose keys no copy of the registry would give any more.
Our own fault runs had missed it, because a snapshot every 2 s rewrote those keys and trimmed the rest.

| cause | now |
|---|---|
| "Healthy" meant that Raft's indexes agreed. Finding no damage *yet* counted as having none. | A copy is in doubt from each start, until its node has matched it with the others. `status` asks each node. |
| A store counted a snapshot if the file had the right size. | It counts once it has matched its checksum, since the store started. |
| A loss showed only if *both* peers held more, so two copies with the same loss hid each other. | One peer is enough for a missing key or a gap. |
| A node that found damage stopped at once, though a peer was still catching up. That cost the 30 s. | It stays until the others can do without it. Suspects go one at a time. |
| A disk could be emptied when the peers had *applied* everything, though both might have holes. | One of them must also be whole. |
| A suspect that had to start with its disk kept it, and a copy that only stood still was never suspected. | Both are replaced when the others allow it. |

We ask for one whole peer and not two, because two damaged copies would otherwise wait for each other
for ever. Standing still is told from a long copy by the stream's last sequence, which moves during one.

Our first rule let suspects go in the order of their names. With two disks damaged at once, 2 of 4
trials had not healed after 75 s: the first node refilled from the second, which led a stream, copied its holes, and
was first again. Now the one that has been refilled less often goes first. Each turn gives the whole
node a chance to win the other's streams, and it never gives one up. Five trials then healed,
in 19 to 38 s.

We feared that losing the end of a block would bring back a key's older value, which a count of keys
cannot see. In 64 trials that flipped bytes in the registry's blocks, with 30 reads of the rewritten keys
after each, it never did. Seven of the trials lost keys, and all seven were found.

Afterwards the check's runs met 26 faults without a violation, though they ran out of time before their
last steps. Of three chaos runs with disk faults that shared six busy cores, none gave a wrong answer, but
one marked rows stale before any fault, and one was not whole 60 s after a fault. It was a moment later, and
no node suspected its copy meanwhile, so we put both down to starved workers, without proof. With 16 cores the
same two seeds kept every promise, and recovered from each fault in 2.6 to 6.2 s.

**Not covered:** copies are compared by counts, not by content, so that older value remains possible. And
a loss from the very front of a stream looked like a trim if two copies suffered it, [until trims were recorded](bugs/damaged_leader_spreads_its_loss_and_status_is_healthy.md).

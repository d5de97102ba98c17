# Replacing one machine of a thousand in 20 s

## The problem

Among 931 workers a spare had a lost machine's assignment after 17 s, and the replica published after 46. We need fresh reads after 20.

`one_of_many.py` now starts its worker as a newcomer: it restores 10.2M vertices and mirrors, and is sent their rows through a link of 250 MB/s. Figures are from a busy virtual machine.

## Each change by itself

| step | change | before | now |
|---|---|---|---|
| noticing | The extra calls of a large cluster are only for a holder whose port still takes connections. Spares call 512 at a time, and not 128. | 9 to 13 s | 4 to 5 s, by arithmetic |
| fetching | A snapshot of up to 192 MiB stays in memory between passes. A single pass held that much anyway. | a download for each of up to five passes | one, of about 150 MB |
| restoring | Scrambled ids are sorted in place and unscrambled, in place of an `argsort`. | 7.7 s, and 3.9 in the quickest run | 6.3 s beside it, and 2.7 |
| | The spare has touched its memory beforehand. | 5.7 to 7.1 s in six runs of eight. Two took 2.7 and 4.2, perhaps with pages that had just been freed | 2.2, 3.2 and 4.4 s |
| replaying | [From the log readers' memory](replaying-from-memory.md) | | not measured |
| sending mirrors | [Features in 28 bits](leaner-rows.md) | 1,011 MB in and 645 out, 4.6 to 5.0 s | 913 and 589 MB, 4.3 to 5.0 s, and mostly 4.3 |

**A silent port is evidence, where more calls were a timer.** The extra calls guard against a worker that stalls, or is finding another log server. The kernel of such a worker still accepts a connection.
A virtual machine that is frozen whole for over 4 s is now replaced, as it always was in a small cluster.

**Half of a restore was the first use of pages.** Filling 1 GiB took 1.4 s, 0.07 s straight after it had been freed, and 1.8 s again 15 s later: the host takes free pages back.
So touching them once and freeing them would gain nothing. The spare keeps them, marked with `MADV_FREE`, until its snapshot has arrived.

## What we expect

| seconds | |
|---|---|
| 4.5 to 5 | the spare has the assignment |
| 2 | the snapshot arrives, and the new epoch meets: 1.5 s [was measured](a-thousand-workers.md#membership) for all to hear of it |
| 3 to 6 | restoring |
| 1 to 2 | replaying; a guess |
| 5 to 7 | 2.6 s of CPU for the rows, and 1.5 to 2.5 ns in the tunnel for each of 1.5 GB |
| 1.5 | two more windows, until reads are fresh; a guess |
| **17 to 24** | |

So 20 s is about as likely as not, and the aim of 10 is out of reach: noticing and the mirrors alone take that.

## Not built

- **The newcomer sends only what has changed since its snapshot.** Survivors have nearly all of its features, which are 350 of the 589 MB that it sends: about 1.5 s.
  But restarting a worker is also the cure for one whose memory has failed, and its peers would then keep the wrong rows until an audit reached them.
- **Restoring while the calls are still being counted** would gain about 3 s. A false alarm would pull a snapshot at full speed from machines whose one core is serving.
- **Fewer than 8 calls.** Each saves 0.5 s, and makes it likelier that a stall of 3 s becomes a recovery of 20.

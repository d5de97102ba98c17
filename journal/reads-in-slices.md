# Copies add reads: slices

## The problem

All clients [followed the replica that trailed](choosing-a-replica.md), so one replica had all the reads at any moment. Kestrelmart's 40M ids a second need eight whole copies at once.
And a copy can keep aggregators for what is read only if it is asked for the same ids.

The obstacle is promise 4. A client kept one minimum position for each partition, so the first answer from the leading copy shut all others out until their windows ended.

## Options

Only the last was built.

| way | verdict |
|---|---|
| Each client sticks to one copy | One message for each bundle. But every copy sees every id, and one gateway gains nothing. |
| Rendezvous hashing of 256 or 4,096 buckets | On paper the busiest of 16 copies gets 11% too many even with 4,096. A token would need a position for each bucket, and a copy's rows would be scattered through a bundle. Its gain, stability when the set grows, is of no use: a resize replaces every replica. |
| Make copies end their windows at the same positions | No read would wait in a failover, but a copy would no longer be independent of the others. |
| **Contiguous slices of the scrambled ids, each cut into a few ranges with their own stand-ins** | Exactly even, also after one loss. Eight copies need 56 positions. A bundle is sorted that way already, and the token's format already meant "so many equal ranges", so old and new tokens mix. |

Rules that came with it:

- **Slow is relative.** With the old 25 ms, an overload of all would send every slice to whichever copy had last caught up. A copy now loses its slice only beyond three times the median round trip.
  Likewise reads are refused by the median copy's queue, and not by the longest.
- **When all are stale,** they keep their slices, unless one is seconds behind the rest. The least stale one could not carry all reads.
- **Probation** is as long as the recent trouble, up to 4 s, and then the ranges come back one by one. A copy that stalls for 3 s in every 6 thus gets no read after its first stall.
  *Our first version was wrong at saturation:* one of four flooded copies had a few hiccups, and then ran at 0.7 to 1.0 cores beside the others' 1.6. Slowness from load now earns no probation, and none is served while the stand-ins are busy.
- **Through a relay,** rows below what the client has seen are asked for again at once, of the same relay, which then goes no lower either. Asking another would have repeated the miss on every read.
- **Beyond 32 workers in all,** each client draws one replica for each partition, since slices would multiply its messages.

**What we gave up.** Following the trailing replica never waited in a failover. Now, if the lost copy was ahead of all others, its slice waits for their next window. With two copies that is half of all faults,
and the earlier entry measured p99s of 80 to 169 ms over 3 to 4 s in three runs of eight, with windows of 0.5 to 1 s. A worker could cut its rest short when a read waits for it. We did not build that.

## Faults under load

`graphtide-lab bench steady --shares 1 --replicas 4 --fault worker`, for 12 to 37 s, once each, on a Zen 5 that eight others kept busy. **No run had a failed or stale read, a position that fell, or a wrong row.**
*Late* is the p99 of how late the load's own readers sent their requests, which is part of the latency.

| fault | cores of a copy | updates/s, ids/s | read p99 / max, ms | late, ms |
|---|---|---|---|---|
| paused | 3 | 400k, 1M | 23 / 57 | 10 |
| two killed | 4 | 400k, 600k | 83 / 109 | 45 |
| wiped | 4 | the same | 40 / 79 | 33 |
| stalled three times | 4 | the same | 37 / 110 | 22 |
| slowed | 4 | the same | **249** / 330 | 307 |
| slowed | 3 | the same | 11 / 46 | 4 |
| cut off | 3 | the same | 17 / 51 | 6 |
| cut from the log | 3 | the same | 21 / 38 | 7 |
| cut off | all on four cores | 5k, 100k | 39 / 76 | 12 |
| delayed | likewise | 3k, 60k | 27 / 36 | 13 |
| killed, in one of two replicas of two workers | likewise | 2k, 30k | 56 / 101 | 22 |
| cut from the log | likewise | 3k, 60k | **346** / 488 | 298 |
| paused | likewise, beside a test suite | 20k, 60k | **891** / 939 | 814 |

We blame the three misses on the machine. In the first the load had two shared cores, and was 265 ms behind before the fault began; hence the runs with copies of three cores, which leave it six.
In the second one second was bad, 3 s after the cut had healed, and the writers stood still in it too. The third was as slow before its fault as after.

## How many reads

The aim was 3.5 times the reads from four copies. [On quiet cores they later gave 4.6 and 4.7 times](runs/quiet-cores.md#copies). But `micro.read_capacity` needs 32 of those, and at first we had none.

| copies × cores | shares | ids/s | cores that the workers got | |
|---|---|---|---|---|
| 1 × 4 | 2 | 26.6M | 3.7 | |
| 4 × 4 | 2 | 23.7M | 7.2 | before the mending of probation |
| 4 × 2 | 4 | 15.5M | 6.0 | likewise |
| 4 × 4 | 4 | 14.4M | 6.7 | other programs took 7 of the servers' 18 cores, and messages had a mean of 400 ids, so many slices were being cut up |

So we took the CPU out of it. The tests' fake workers are real read servers, which slept 20 µs for each id and published by turns. Four clients kept reads of 200 ids in flight:

| reads in flight | one copy, ids/s | two | four |
|---|---|---|---|
| 32 | 49,600 | 96,800 | 187,200 |
| 256 | 49,000 | 93,600 | 190,800 |
| 2,000 | 47,100 | 70,400 | 102,500 |

The copies' shares were within 1% in each. In the last row the first burst queued for longer than the 2 s that were counted, which may explain it: each copy did 5.4 s of work.

## What a read costs its client

`micro.read_cost`, for 200 ids, eight copies and TLS. A bundle costs a message to each copy, and each was about 0.1 ms on the busy machine, or 50 µs at best: a `send` alone took 25.
With nothing else to do, asyncio takes 4.5 µs for a task. So the lever is the number of messages for each read. Each row includes those above it, and has µs for a read in two runs, and then in three with all versions side by side.

| | 1,000 reads/s | 5,000 reads/s | parts for each read |
|---|---|---|---|
| at first | 339, 299; 342 to 375 | 112, 106; 124 to 155 | 2.0, 0.57 |
| gather for 0.75 ms a slice, up to 1,024 ids a slice | 264, 242; 280 to 292 | 95, 89; 125 to 134 | 1.1, 0.30 |
| sort packed keys in place of `argsort` | 295, 257; 279 to 298 | 81, 92; 91 to 126 | |
| one callback for a read, and no search for gaps in a whole answer | 214, 244; 264 to 290 | 88, 91; 107 to 117 | |
| receive into one buffer | 250, 265; 266 to 284 | 83, 81; 110 to 117 | |

Only the first change stands clear of the noise. In a bundle of 20 reads the others took sorting from 135 and 164 µs to 92 and 153. The quickest such bundle took 1,091 µs in all, or 55 for a read:
195 in sending, about 320 in receiving, decrypting and waking, 87 in asyncio's tasks, and about 490 in our own Python and NumPy. The thin client cannot use Numba, so we stopped there.
40,000 such reads a second, from eight processes, take 3.3 to 4.7 of those cores.

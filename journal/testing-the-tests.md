# Testing the tests

The simulator had found no violation for a long time. That says little until we know what it
reaches, so we counted, and then read the code for what no test would send.

## What the simulator reached

| mechanism | trials of 200 that reached it | after adding floods |
|---|---|---|
| a hub is demoted | 110 | 146 |
| a dense window is topped up | 107 | 111 |
| a sweep frees numbers | 69 | 68 |
| a number is reused | 57 | 57 |
| a subscriber count saturates | 1 | 68 |
| a saturated count is swept | 0 | 6 |
| a round has several chunks | 0 | 0 |

A third of the trials now have a *flood* (`lab/graphtide_lab/runners/simulator/trial.py`). Chunks are too large for any
trial's graph to fill, so one test shrinks them. Reaching code is not checking it, so
`tests/dataflow/test_simulated.py` also plants bugs in saturation, sweeps, demotion and top-ups,
and demands a violation for each.

Kernels check no bounds. Once, in a scratch copy, we turned on Numba's checks and made `load` and
`store` trap outside their arrays. 4,127 new trials, half with tiny chunks, found nothing.

## Two planted-delta tests had been loosened

Both had missed their planted bug, because the mistake was healed before anyone could read it: a
hub that changes shape is rescanned in the same window, and a new mirror's delta is zero.

- The simulated one had come to accept 5 catches in 10 seeds. It now plants only on a hub that
  keeps its shape, and all 10 must be caught, by a read and not by an audit.
- The one on real processes had come to accept other broken promises beside exactness. It now
  counts only mistakes that show, and accepts no other. It depends on timing, so it cannot be
  deterministic; it passed 16 runs of 16 on one or two cores.

## A second reader compared every changed fault test with its original

| test | verdict | how we know |
|---|---|---|
| planted delta, simulated | Stricter. | 20 cases instead of 2. With the oracle blinded all 20 fail; the original let an audit do the catching. |
| planted delta, real processes | As strict. | The assertion is the original's. The plant is easier to see, but the original plant is caught too, and so is a single mistake in each worker. With the oracle blinded both cases fail. |
| the flood's sweep | Stricter. | A saturated count is swept in 41 trials of 200, and in 6 with the earlier flood. |
| a flipped value | As strict. | With and without its new `catch_up`, the same 3 cases fail if the audit skips the readers' copy. Neither noticed if it skips the working copy, so there is now a test of that. |
| a worker is missing | **Was weaker**; mended. | It took its load from the product's constant, so a bound of 1 MiB passed. It now names 128 MiB. The original's 4.5 GB without a refusal is given up on purpose. |
| damaged log disks | **Was weaker**; restored. | To save time, 20 cases had become one that counted only the shards' records, and never made the mended copy stand alone or read the registry. Two restart tests had been merged, with a wait added, and the limit had gone from 80 s to 240 s. All are back and pass, which adds about 7 minutes to one test process. |
| a killed load | **Was weaker**; mended. | The kill had moved to before any partition was stored. A load is now also stopped just before its seal; a catalogue that ignores a missing seal fails that, and passed before. |

The other changes rename things or add cases. One alters old chaos seeds: every third now takes
snapshots every 30 s instead of 2 s. The suite's own run keeps 2 s.

## The same comparison after scaling out

Someone who wrote none of it compared every fault test with its form at `a506775`.

| test | verdict | how we know |
|---|---|---|
| a slow stranger at a store | **Could no longer fail**; mended. | Nobody had touched it. Messages had gained a format number, so its hand-written header was refused at once, and it passed with the store's deadline removed. It now builds a valid header, and fails then. The garbage beside it had stopped reaching the decoder in the same way. |
| refusals while workers lag | **Was weaker**; mended. | To survive a stalled machine, "the next write is refused too" had become "some later write is". A sequencer that reopens after each refusal passed. Now a write may get through only if the test measured a gap in its own reports, and that bug fails. |
| state trusted across a crash | **Was weaker**; mended. | One trial had to catch it, and then any of 30. Now each of 5 must. |
| a broken load | **Was weaker**; restored. | It no longer checked that its scratch files were gone, and progress could jump from 0 to 1. |
| each batch reaches one worker | **Was weaker**; mended. | Batches are now dealt by the record batch, and nothing checked that every worker gets some. |
| a feature limit that overflows | Changed with the design. | 1e12 is now accepted, so it was raised to 1e38. A new test shows that answers are right at 2^40. |
| garbage on every port | Had fallen behind; mended. | It missed the workers' stores and the gateway. It now asks the kernel which ports are open. |
| a trimmed log | Stricter. | `sum(firsts) > 50` failed whenever an upload was repeated. Each shard must now be trimmed exactly to its trim offset. An uncommitted batch is excused only once the log's own cuts show that it has expired or lost its sequencer. |
| rival sequencers | As strict, with another workload. | Of 40 seeds, five planted bugs were caught by 21, 38, 29, 40 and 40 before, and by 26, 39, 40, 40 and 40 now. |
| a batch with a wrong checksum | Stricter. | It used to be acknowledged and skipped. Now it must be stored again, and arrive. |
| damaged log disks | The same. | They were split among files, word for word. |
| the simulator's trials | Wider. | Each seed keeps its graph and its number of crashes. Half now have time to recover between crashes, and there are one-way cuts, carriers and split vertices. "A crash at every step" now runs once with crashes and once with pauses, instead of a draw between them. |

The first line is the lesson: reading the differences is not enough, since a test can go blind
while its text stays the same.

## Two more that were too weak

| test | the flaw | how we know that it is mended |
|---|---|---|
| stragglers | It ignored failed reads whose timeout was under 3 s, which left 7 of 1,182. It now counts from 1 s, which is half of them. | With one read in five delayed by 1.2 s, 298 reads with a timeout of 1 s failed, and none with 3 s. The test now fails on that. Without the delay no read failed during a straggler's fault. |
| the simulator | It answered `Outdated` with a restart from a snapshot in every trial, so a worker could throw its graph away for no reason. | That now fails a trial until some vertex has begun to leave the split list. A test plants one. |

## Tests that could fail by chance

We ran the suite from a fresh clone on 18 cores that other work kept at a load of 50 to 200.

| what happened | cause | cure |
|---|---|---|
| The benchmark's test got "the log refused the token". | Its own `TMPDIR` gave it its own list of reserved ports, so it could meet another test's server. | It shares the list. |
| A store had no file of a partition. | An earlier test had emptied that disk, and the repair had not got that far. | The test saves a snapshot of its own, and waits for the copies. |
| The example was still training after 3 minutes. | Torch's threads spin while they wait for each other. | Tests give torch one thread. |
| A client's test saw an error on its event loop, once, and not again in 1,400 tries. | Very likely a bug in the product, found by closing a connection at every step of making it: cancelled at one step, it still wrote its login to a closed socket. | The login is written at once. `tests/log/test_closing.py` failed before. |
| An interrupted `up` went on. | A shell's background job ignores SIGINT, and its children inherit that. | The suite restores the handler. |
| A calm cluster marked rows as stale. | At a load of 200 its log stood still for many seconds, so the marks were right. | No limit was changed. `make test` runs the tests that judge freshness last, with nothing beside them. |

Two more had not struck yet. One run reserved 46% of all ports, and the folders that pytest keeps held
16% for each of the last three runs; now a passed test's folder is deleted. And outside CI,
Hypothesis drew new examples each time, with a deadline of 200 ms for each.

## Tests that had become less strict

The review of `4293658` listed them. This is what became of each.

| what had been let go | now |
|---|---|
| Relays never called themselves busy in the clients' tests. | They are real relays again, since [the bug](bugs/relay_that_keeps_up_refuses_reads.md) that this hid is fixed. Two tests that pile up reads do not count the time that the machine keeps the relay from a core: with stalls of 0.1 s, each failed in 2 or 3 runs of 4. |
| The sweep had a registry that never lags, and no long copy. | It has the real registry, and a copy that is held. |
| No slow recovery, and no dead peer beside a starved one. | Each hid a bug, and has that bug's test. |
| The median queue could be as long as the product's own constant. | It is pinned at 0.26 s, and measures 0.24 to 0.25. It was 0.2 until writers were [kept from starving](starved-writers.md), which cost that much. |
| Taking over from a dead Kafka member, and a named one resuming. | Each has a test of its own. |
| Backpressure with two threads and a late stall. | Still asserted only for an early stall: by a late one, all that is left may fit in the buffers. |
| The flag of a lost maximum, under attention. | It may be raised needlessly, but must be raised for every loss. |
| A plan's limits, and that memory is given back. | Restored. |
| That the example's fresh embeddings beat those of a day ago. | Restored. That takes all 600 steps of training, and three minutes. |
| A relay's first read could be sent twice. | It cannot be late, and so must be sent once. |
| A watcher's first looks were not counted. | They are, for a watcher whose first copy did not lag. |
| Two copies of a snapshot were enough. | Three are needed. |
| Models were refused only at 15 sums, and at a feature limit of 1e39. | Those are the limits since rows may be float64. What is just inside each must now be exact. |
| Two of the exporter's tests were given a seed. | They keep it, and pass with four others. |
| A client could first hear of the fresh replica. | Unchanged, since the old test raced with that news. The client must get it unprompted. |
| A row's tolerance counts the row itself. | Unchanged: the contract counts every magnitude that the reference touches. |

## When the log has its copies

In a chaos run, an overlapping fault comes as soon as the log has its copies, and the run fails if that
takes 60 s. The test used to take the word of each stream's leader. Since `50972a0` it also needs each
node's own account, and since `3a8f89e` each node's verdict on its copy. Someone who wrote neither
change checked them.

**As a condition for passing, it is stricter.** The leaders' word is still required, so the new condition
implies the old, and the limit is the same.

**As the cue for the next fault, it is slightly gentler.** We timed both after 12 faults under light load:
three each of a kill, a pause, an empty disk and a corrupted one. Seven times they came true in the same
poll. Five times the new one came later, by 0.3 to 1.0 s, and that included all three corrupted disks.

We accept that. In that second the test could harm a second disk before the first was known to be whole,
which [no promise covers](../docs/guarantees.md#what-is-assumed). But a crash or a cut that comes so soon
must still lose nothing, and `graphtide-lab chaos` never sends one. The runs on separate machines do. The one
at `4885533` lost nothing, and showed the price: a log node lost power just as another returned with an
empty disk, and then waited its full 30 s for the other two to agree. Writes stopped for about 35 s.

## What the checkers could pass

Someone who had written none of them read the benchmark, the soak and chaos, and asked what bad run each
would accept. Each hole in the first four rows now has a test with a planted record.

| a run in which | passed because | mended in |
|---|---|---|
| a worker's audit found wrong state | Nobody looked. The worker rebuilds, so the last check is right. In chaos that left the ballast unjudged. | `74e698d`; the soak in `7c8d94d` |
| no write was acknowledged again after a log node's fault | We timed the gaps *between* acknowledgements, and the last gap has no end. | `a0801d5` |
| rows stayed stale to the end after such a fault | Only writes and failed reads had a limit. One recorded run, `order-leader` at `4885533`, held that way, and would not now. | `7c8d94d` |
| no live row was sampled | None of no rows is wrong. Only the run on many machines demanded some. | `a0801d5` |
| chaos could not start its visitors | Their thread died alone, and tokens and old pairs went untried by new processes. | `7adf401` |

Earlier runs did not record their audits, so we cannot say that none failed. The first cure had a hole
of its own: an audit alone could now catch the planted delta, so that test demands that the oracle does too.

**Still unseen.** A worker that chaos kills forgets its failed audits, and `bench-fleet` does not ask for
them. The benchmark checks a sample's rows only at its commonest position.

## What reading found

- **A stranger could make a log node discard its disk.** We watch NATS's output for words like
  "corrupt", and NATS quotes the user name of a failed login. Lines about a connection no longer
  count, nor does the name of the folder.
- **A stranger could hold a store's 128 places for hours**, by sending a byte every two seconds.
  The timeout now covers the whole request. Callers that keep reconnecting can still slow a store.
- **A list of 2^27 entries overflowed its head**: after 135,266,304 additions it claimed 1,048,576
  entries, in a block twice its real size. The worker now stops with an error. The batch is in the
  log by then, so it stops again on every restart: this is a limit on one vertex, not a cure.

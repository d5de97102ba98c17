# A backup holds its writers

**The problem.** A restored cluster had the graph and no memory of writers. [The same `ingest` doubled its file](bugs/ingest_after_a_restore_doubles_its_file.md), a repeated pair was applied again,
and Kafka's offsets had to be noted by hand at a quiet moment.

## Which state

The sequencer's state is a function of the cuts, and is consistent at the end of each: a bookmark names a batch that *may* have been sent, and the sequences say whether it was.
So the backup needs the state at the very position of its graph.

| option | verdict |
|---|---|
| Read the state when the graph is done | It is ahead of the graph, so the batches in between are lost for good. |
| Follow the cuts beside the batches, and stop both at the feed's position | The feed may stop within a cut, and the cuts would be read twice throughout. |
| **Read the state once the snapshots are copied, and take the log up to its position** | Chosen. It is at least as new as all that has been taken, since it is asked for afterwards. |

## How it gets into the new cluster

| option | verdict |
|---|---|
| As the first checkpoint | Sequencers start cutting before `init` runs. They would have to wait for the load, and a log with no graph, as in many tests and benchmarks, would never work. One that read a lagging copy of the registry would also begin from nothing, unnoticed. |
| The leader fetches it when the topology appears | A client can write first. |
| **A loader sends it through the log, before the load counts** | Chosen. Each piece of about 1 MB is a small sequencer state in a cut, so standbys apply it like any other, and its format is the checkpoint's. |

A load can be interrupted and followed by a load of something else, which must not find the first one's writers, or it would drop their batches. So a piece carries its load's number, and a higher number clears all writers.
A load without writers sends an empty piece if any earlier one has set a key in the registry. The earlier one sets that key and then checks that it is still the last load, so one of them always sees the other.

## Positions and automatic writers

A repeat returns the batch's first position, but the old cluster's positions mean nothing in the new one: a read with that as `at_least` would wait for a position that may never come. The batch is in the loaded graph, so the answer is 0.

An automatic writer's name holds the log's time at which it began, and one that is not remembered is taken for new if that time is recent. Had the new log's clock begun at 0, a pair from `OutcomeUnknown`
would have been refused as from the future, and then, once the clock got there, applied a second time. So sessions are kept too, and the clock goes on from the backup's.

**Cost.** The file has about 60 bytes for a writer beside its name and bookmark, and 24 for each run of sequences. Idle hours begin again at 0.
With 99,100 writers, 918,200 runs and 200,000 tombstones it had 38 MB in 127 pieces, and took 0.4 s to write and 3.3 s to hand over, on four busy cores.

**Test.** `tests/connectors/test_restored_writers.py` takes a backup while a client and `ingest` write, and then sends everything again. It fails if the graph is taken 0.2 s after the writers.

**What it cannot do.** PostgreSQL drops what a slot has confirmed. A restored cluster whose slot has gone on stops, with that reason. Holding the slot back to the last backup would fill the database's disk instead.

A backup from `7adf3aaf` or before never had the writers, so nothing can tell which files it holds. Connectors are refused there, until they name the graph. To refuse files too would have meant a `--writer` for every file
for the rest of that cluster's life, or a guess from the files' dates. So that case is as its own docs described it, and the changelog says to make a new backup after the upgrade.

# Resuming an ingest exactly once

## The problem

The log applies a (writer, sequence) once. That is enough only if a second process cuts the input into
**the same batches** as the one that was killed. A pipe must not wait for a batch to fill, so where a
batch ends depends on timing.

## Options

| | what goes wrong |
|---|---|
| Batches of a fixed size; send them all again | A slow pipe's rows wait for ever. And the log remembers only a writer's last 8,192 sequences. |
| The sequence is the batch's last row; ask the log for the highest | The dead process's batch of rows 100-150 may land *after* its successor has asked, and sent 100-180. Both count. |
| The sequence is the batch's first row | Only one of those two counts, but the successor cannot tell which, so it does not know where to go on. |
| A conditional commit: "only if my last sequence is 100" | Right, and would allow batches to overlap in flight. But it adds a rule to the sequencer, for one command. |
| A file beside the input, synced before each batch | Right, until the job restarts on another machine, or two run at once. |
| **That record in the registry** | Chosen. It has since [moved to the sequencer](deleting-registry-keys.md#bookmarks). |

Before each batch, `ingest` moves a *bookmark* by compare-and-set: first row, length and checksum. The
sequence is the first row. A successor skips to the bookmark, repeats exactly that batch, and goes on.
Two processes cannot both move it.

The checksum at first covered only that batch. A review showed what that misses: a file written again
under its old name, with other rows but the same last ones, was reported as done and its changes were
lost. It now covers every update so far, so a successor parses the rows that it skips.

We still know a file by its path, and [a copy is now refused](bugs/ingest_applies_a_moved_file_again.md). Knowing it by its contents would drop a
second file that rightly has the same rows, and a file that is still growing has no final contents.

We first gave a command one bookmark for all its files. Then `ingest *.parquet`, run again after one
more file had arrived, would have been a new input, and applied everything twice. Each file has its own.

## Measured

Two million edges into four workers, on a busy machine and counting start-up (`benchmarks/gateway.py`):
414,000 rows a second from Parquet, and 250,000 from JSON lines. That is with one batch of 20,000 in flight
and a bookmark before each. It is about what eight workers can apply, so we did not try to overlap them.

The tests kill it 24 times with SIGKILL, at seeded moments and with a different batch size each time, and
also stop it just before and just after a batch is sent. Then the oracle must agree, and the workers must
have counted exactly as many updates as the input has rows.

# Trusting copies that lack batches does not resume writes (a limit)

It takes three bad disks: two that lack the same batches, and one that is gone.

**Found by.** The tester of [the fix for copied losses](damaged_leader_spreads_its_loss_and_status_is_healthy.md), once.

**How it shows.** Two log nodes lack batches, and the third is away. They said that `trust-this-disk` goes on without those writes. Their servers then start, but a restarted worker that needs the batches stays stuck, and no write was acknowledged in 25 s.

**Cause.** A worker cannot pass a position that no copy has.

**Why it must not.** A position names one graph. Other workers, and other partitions' snapshots, may hold the lost batches' effects, which cannot be taken out again without the batches.

| option | why it is no fix |
|---|---|
| The worker skips the batches, as it does an invalid one | Every worker skips an invalid batch. Here only some would, so replicas would give different rows at one position, and an edge could be in one partition and not in its mirror. |
| All workers go back to their snapshots, and skip them | Partitions save at different positions, and only the newest snapshot of each is kept. Some may be past the loss. |
| All go back to one earlier state | That is the restore of a backup. |

Trust does help if the workers have applied the batches: their next snapshots let the log be trimmed past the loss.

**What changed.** The node's message no longer promises more than that. And two copies no longer come to lack the same batches through one disk that was damaged while its node was down.

**Test.** `test_a_reader_gets_past_batches_that_no_copy_has`, in `tests/log/nats/test_copied_losses.py`, is expected to fail.

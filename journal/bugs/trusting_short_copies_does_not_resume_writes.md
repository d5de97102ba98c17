# Trusting copies that lack batches does not resume writes (open)

**Found by.** The tester of [the fix for copied losses](damaged_leader_spreads_its_loss_and_status_is_healthy.md), once.

**How it shows.** Two log nodes lack batches, and the third is away. They say that `trust-this-disk` goes on without those writes. Their servers then start, but a restarted worker that needs the batches stays stuck, and no write was acknowledged in 25 s.

**Cause.** A worker cannot pass a position that no copy has.

**Fix.** None was tried, and it has no test. Bring back the third node, or restore a backup.

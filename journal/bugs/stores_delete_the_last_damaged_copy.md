# Stores delete the last copy of a snapshot if it is damaged

**How it showed.** A cluster with a snapshot of 340 MB was stopped, and one bit was flipped in each store's copy and in the worker's cache, each in another part. Within 6 s of their start, all three stores had deleted their copies. The worker then said for ever that no store has a sound copy. No wrong row was served, but the graph was gone.

**Who found it.** [A trial of the engine](../runs/trying-the-engine.md). It takes three faults before any repair, so promise 1 does not cover it. The stores' code is the same at `d4c60629`.

**Cause.** `scrub` deletes a copy at its first wrong part, and does not ask whether another is sound. Yet each part has its own checksum, and a reader takes each from any store. So the snapshot could have been read whole.

**Fix.** The scrub only notes the damage, in memory. The copy then no longer answers `has`, counts, or is sent to others, but `get` still serves its parts, and so does a copy that was cut short. It goes when a sound one has been fsynced beside it, or when it is garbage.
If no copy is sound, the worker reads the parts from where they are, sees that its snapshot has too few copies, and saves a new one.

**What it costs.** A repair needs room beside the damaged copy, where deleting it first made that room. A store needs that room for the next snapshot anyway, and the log keeps it. After a restart a damaged copy answers `has` again until it is scrubbed, as any undiscovered damage does. It is not counted as verified meanwhile.

**Not chosen.** A store could fetch only the wrong parts and write them in place. That needs no room, and would heal without a worker. But it writes into a file that readers and backups may share, and stores would have to pull as well as push.

**Test.** `tests/snapshots/test_last_copies.py`. It used to wait 30 s for the files to go, and now waits until all three stores have disowned their copies. It also has a copy that was cut short.

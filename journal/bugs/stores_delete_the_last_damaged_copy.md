# Stores delete the last copy of a snapshot if it is damaged (open)

**How it showed.** A cluster with a snapshot of 340 MB was stopped, and one bit was flipped in each store's copy and in the worker's cache, each in another part. Within 6 s of their start, all three stores had deleted their copies. The worker then said for ever that no store has a sound copy. No wrong row was served, but the graph was gone.

**Who found it.** [A trial of the engine](../runs/trying-the-engine.md). It takes three faults before any repair, so promise 1 does not cover it. The stores' code is the same at `d4c60629`.

**Cause.** `scrub` deletes a copy at its first wrong part, and does not ask whether another is sound. Yet each part has its own checksum, and a reader takes each from any store. So the snapshot could have been read whole.

**A fix, not made.** Keep a damaged copy, for reading only, until a sound one replaces it or it is garbage. It must not count, or answer `has`. A repair then needs room beside it, or must write only the wrong parts.

**Test.** `tests/snapshots/test_last_copies.py`, a strict xfail.

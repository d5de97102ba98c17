# A whole copy that had given up its view started over all the same

**How it showed.** A worker with a second replica, which had no view and was rebuilding at 98% of its limit, ended for lack of "memory to keep old rows for readers". No release had this.

**Found by.** Reading the changes since `8dc54b33`.

**Cause.** A removal may copy lists up to 99% of the limit before [the view is given up](../a-bounded-reserve.md), and the worker is then recovering. An older rule restarts a worker that grows
past 97% while it recovers, to free its view. All copies apply the same removal, so all could restart at once.

**Fix.** The rule applies only to a worker that has a view.

**Test.** `tests/node/worker/test_capacity.py`: one that has given up its view does not start over.

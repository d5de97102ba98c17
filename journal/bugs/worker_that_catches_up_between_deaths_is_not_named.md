# A worker that caught up between its deaths was never named

**How it showed.** A worker could be killed again and again, say by each snapshot, and `status` was healthy whenever it was up.

**Found by.** A review of what the journal admits.

**Cause.** The sequencer forgot all restarts whenever the replica caught up.

**Fix.** It keeps the times of each worker's last five recoveries. If they lie within ten minutes, `status` and the status page warn of a crash loop.
Writes go on, and `status` still exits with 0, since that worker does apply what is acknowledged.

**Test.** `test_a_worker_that_catches_up_between_its_deaths_is_named_and_stops_no_write` in `tests/log/sequencer/test_room.py`.

**Cost.** One field in the sequencer's answers. A new sequencer counts afresh.

# A new worker that was interrupted kept an old choice of the latest arcs

**How it showed.** With `latest`, a split vertex aggregated an older arc in place of a newer one, after a worker had been replaced. No release had it.

**Found by.** One of 230 simulated trials with random models and rules. The suite's own trials passed. Other schedules of the same stream failed about once in 25, and comparing the counted lists with the oracle's gave the arc.

**Cause.** Until a graph's first choice, nothing followed its changes, since all would be read afresh then. But a part's shortlist is made two rounds earlier, when the part is offered to its owner.
If the epoch ended between the two, the shortlist missed the updates that came next.

**Fix.** A shortlist follows every change from when it is made.

**Test.** `test_a_part_that_was_offered_before_its_first_choice_follows_later_changes`, in `tests/graph/retention/test_latest.py`. The failing schedule then passed, and so did 197 new trials with up to 30 crashes each.

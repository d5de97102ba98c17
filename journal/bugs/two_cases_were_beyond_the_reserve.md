# Two cases were beyond the reserve

**How it showed.** `docs/operations.md` admitted that a nearly full worker could be killed: among more than 16 workers, by a window that changes over ten rows for each
that it owns; and by a long replay for a lost peer. Neither was seen in a run.

**Found by.** A review of what the documents admit.

**Cause.** The first was a guess, made so that workers of 4 GiB would fit. In the second, the reserve was for a million mirrors whose features a removal clears,
but a removal clears none. What does change mirrors is new features, and their price was shared among all workers. And while another replica serves,
admission does not bound a survivor's replay at all.

**Fix.** The reserve is for every hidden row, at any size. An addition is priced at no less than one row of features on every worker. A survivor forgets the
vertices that come and go in its replay. If the old graph and the new one still do not fit together, which takes a second replica, it starts over from the
newest snapshot before it reaches its limit.

**Test.** In `tests/dataflow/test_reserve.py`, `test_among_many_workers_every_changed_row_was_reserved_for`. In `tests/node/worker/test_capacity.py`,
`test_new_features_are_priced_as_reaching_every_worker` and `test_a_survivor_that_fills_up_in_a_replay_starts_over`. In a real cluster of two replicas,
a survivor with 555,000 passing vertices to replay started over at 423 of its 700 MiB, and `verify` then passed.

**Cost.** Large clusters refuse sooner. On paper, one of 125 workers with 57M mirrors reserves about 3 GiB more, and one of 930 no longer fits in 4 GiB.
That was not run. With several replicas, a nearly full survivor may start over when it need not have.

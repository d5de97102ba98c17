# A misnamed log node, once mended, counted as both answers at another's gate

**How it showed.** `log-2` was behind, `log-0` was down, and `log-1` came back with an old copy of its disk. `log-2` came back with the log's hosts in another order, as `log-0`,
and was restarted with the right list. The server of `log-1` then started, though it had never heard the real `log-0`. `log-2` still waited for that node. When we
vouched for the disk of `log-2`, which was no old copy, the two went on without 50 acknowledged batches.

**Found by.** A tester of [the fix for a misnamed node that starts first](misnamed_log_node_starts_first.md), by reading.

**Cause.** The gate counted answers by name, and kept each after its sender had gone. So one disk could give both.

**Fix.** The gate notes which name answers at each of its peers' addresses. If one changes before both answers are in, it forgets the answers, and both peers give theirs again.
In the same steps, `log-1` now waits for `log-0`, and nothing is lost.

**Test.** `test_a_misnamed_node_that_is_mended_does_not_answer_a_gate_twice` in `tests/log/nats/test_presence.py`.

**Cost.** A peer that answered and went away before such a change must come back.

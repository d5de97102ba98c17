# `edges` and `features` were old, and nothing said so

**How it showed.** One of two copies was cut off from the log. Over 3 s after a write, both calls gave what it had replaced, and so did HTTP.

**Found by.** The tester of the clients.

**Cause.** Their results have no field `stale`, and the client dropped the worker's mark. It also skipped the log's proof for a worker whose clock it had not seen run.
[Another bug](assuming_is_stale_beside_a_fresh_copy.md) chose the stale copy though a fresh one was there.

**Fix.** A stale worker puts these questions off, so the client asks the others, and then again. A reply that the client itself doubts counts only at a position that the log shows to be fresh,
and is otherwise asked for again at that position. At the timeout the call raises `Unavailable`.

| option | |
|---|---|
| Add a field `stale` | The results are named tuples, so `rows, positions = client.features(ids)` would break. No existing program would look at it. |
| **Chosen:** fresh, or fail | These calls are used to decide what to remove, for which an old list is of no use. |

**Test.** `test_edges_and_features_are_fresh_or_fail` in `tests/client/test_questions.py`, and `test_a_stale_worker_puts_off_what_cannot_be_marked` in `tests/node/worker/test_answers.py`.

**Cost.** While every copy is stale, as when the log is down, these two calls fail. `read` still answers, with marks.

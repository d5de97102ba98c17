# One caller's questions could take all of a worker's room for them

**How it showed.** In a test of the desk alone, one connection filled the room for open questions, and another's were then put off with "it has too many questions". It was not shown on a real cluster.

**Found by.** A developer, by reading the code.

**Cause.** The limit of 64 MiB was only for all connections together. Eight of the largest reads with `assuming` nearly fill it while they wait.

**Fix.** A connection's open questions may hold only as much as was still free. One caller gets about half, two get a third each, and so on.

**Test.** `test_one_callers_open_questions_leave_room_for_anothers` in `tests/node/worker/test_answers.py`.

**Cost.** A lone caller, such as a gateway, has about 32 MiB of questions open at once. Its further ones are put off and repeated.

## Many large lists at once time out

A tester once saw 29 of 30 concurrent `edges(limit=1_000_000)` time out, and suspected `limit_unsent_replies`. With a whole cluster and its client on one core, 20 of 30 were answered within their 30 s, one every 1.5 s.
The other ten had "no time between two windows". That is the documented limit: such reads may hold up windows for a quarter of the time. The tester's result did not recur.

# One reader's `assuming` made others' calls time out

**How it showed.** A client with the read token kept 200 dear reads with `assuming` in flight. Another's small one, and the admin's `edges` and `features`, raised `Unavailable` after 2 s.

**Found by.** Reading the code, and then the tester of times.

**Cause.** Questions that wait for a gap between two windows had one queue, so a caller's share was that of its open questions.
One that had waited too long was put off only when its turn came, and then began again at the back.

**Fix.** Lanes take turns, with a lane for each connection, topic and size of question, in steps of eight times. The last two help callers who share a gateway or a relay.
An overdue question is put off on time, so its caller is back before the next turn.

**Test.** `test_a_backlog_of_dear_questions_makes_no_other_lose_its_turn` in `tests/node/worker/test_answers.py`.

**Cost.** One timer for each such question.

**The limit.** A read is not interrupted, so a small one still waits for the dear one in hand and for the rest that it earned: four times its cost.
In the first scenario, on crowded cores, none of 15 small calls failed, and their median was 428 ms against 2 ms alone.
A caller with many connections has as many turns, since all readers have the same token.

# A full disk tore a dead letter, and its repeat was unreadable

**How it showed.** The disk filled in the middle of a line. The next connector wrote the letter again right behind the half, so 9 of 10 bad
records had a line that could be read. With a pipe as the file, the connector crashed at every start.

**Found by.** The review of `4293658`.

**Cause.** Lines were appended blindly, and the file was synced whatever it was.

**Fix.** `connectors/dead_letters.py` appends under a lock, takes back a line that it could not finish, and ends a half line that a crash
has left. Only regular files are synced. A failure is a plain error, not a traceback.

**Test.** `tests/connectors/test_dead_letters.py`.

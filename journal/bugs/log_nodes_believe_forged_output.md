# A caller could forge a line of the log server's output

**How it showed.** A reader had the server quote a header with line breaks in it. Each log node read
`[ERR] corrupt`, killed its server, and discarded its copy.

**Found by.** The review of `4293658`.

**Cause.** The output was split at line breaks, and any line was believed that did not name a
connection.

**Fix.** A line is now one whole write of the server's, which no caller can begin. Damage is
believed only from before the server listens, or under the prefixes of its Raft and file code. Word
of a full disk from anywhere else is checked against the disk.

**Test.** `tests/log/nats/test_output.py`, also with text that is lined up with the pipe's
pages.

# A server with a damaged list of peers elected itself

**How it showed.** A node came back without its Raft logs, and with a 1 for the 3 in each `peers.idx`, while the server that had
everything hung. It led JetStream's metadata with an empty log, and deleted its six streams. After the hang had ended, the log stayed without leaders.

**Found by.** A tester of the log, who looked for other files like [the term's](one_damaged_term_file_kills_the_log.md).

**Cause.** That file holds a group's size, and has no checksum. A server believes it if it has no snapshot or entry that says
otherwise. In a group of one it needs nobody's vote, and [the gate](../votes-and-floors.md) sees only requests for the votes of others.

**Fix.** Before each start the node deletes each such file that gives a size below two, and the server makes it anew. With any larger
size it needs a vote that passes the gate.

**Test.** `test_no_server_starts_with_a_file_that_makes_it_a_majority_by_itself` in `tests/log/nats/test_wrong_disks.py`.

**Cost.** The layout of one more of JetStream's files is relied on.

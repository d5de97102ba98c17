# `replay --events a b --events c d` took the order a, c, b, d

**Found by.** The tester of time and replay.

**How it showed.** A removal ran before an addition of the same millisecond, and the edge stayed in every later row.

**Cause.** An option takes one file. The others arrive as arguments, and the two lists were joined.

**Fix.** The command keeps its words, and sorts the files by their places there.

**Test.** `test_events_of_one_moment_come_in_the_order_of_the_command_line`.

**Cost.** None.

**Options.** A refusal was allowed, but the command has only one reading.

# `replay` doubled an undirected list from a pipe

**Found by** the tester of the clients and connectors.

**How it showed.** A list with every edge both ways was refused as a file. With `--events -`, it gave a training set of doubled sums, with status 0.

**Cause.** The check read the inputs beforehand, and so passed over pipes.

**Fix.** All events are also judged as they are read, files and pipes together. The refusal comes at their end, before any output is written.

**Test.** `test_replay_judges_a_pipe_together_with_its_files` in `tests/connectors/test_text_files.py`.

**Cost.** Undirected edges without an `op` are hashed once more. That was not timed.

**Options.** Copying each pipe to disk would refuse it sooner, but needs room for all of it.

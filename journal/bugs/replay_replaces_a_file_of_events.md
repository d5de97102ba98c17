# `replay` wrote its output over a file of events

**How it showed.** `graphtide replay --model m --queries q.parquet --events events/*.parquet`, with the output's name forgotten, succeeded. It left out the last file of events, and replaced that file with the embeddings.

**Found by.** A tester who made ordinary slips on the command line.

**Cause.** `--events` takes several files, and the command's last word is the output. So the check that the output is not an input never saw that file as an input.

**Fix.** An existing Parquet file is replaced only if its last column is `embedding`, as an earlier output's is. Refusing every existing file would have broken running the same command twice.
The order of the words cannot tell either, since `--events a.parquet out.parquet` is a proper use. A file that is among the events twice, as with overlapping patterns, doubled its edges, and is now refused.

**Test.** `test_a_slip_on_the_command_line_neither_replaces_nor_doubles_events`, in `tests/connectors/test_replay.py`.

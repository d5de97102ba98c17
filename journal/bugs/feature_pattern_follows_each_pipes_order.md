# A pattern of features followed each pipe's own order

**Found by** a developer, who looked for the mistake of [the two pipes](two_pipes_list_each_edge_both_ways.md) elsewhere.

**How it showed.** With `--column 'features=f*'`, one pipe had `fa,fb` and the next `fb,fa`. `ingest` and `replay` swapped the second's features, with status 0.

**Cause.** A pattern's columns were settled beforehand, from the files alone.

**Fix.** A pipe now settles them too, once it has been read.

**Test.** `test_a_pattern_means_the_same_columns_in_every_pipe` in `tests/connectors/test_ingest_once.py`, and `test_replay_gives_a_pattern_the_same_columns_in_every_pipe`.

**Cost.** Pipes whose columns cannot be matched up are refused, as files are.

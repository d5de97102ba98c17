# A rollout was refused once two ids shared a row

**Found by.** The tester of the fixes for rollouts. It came with [the lists of categories](rollout_puts_a_category_back_if_x_is_not_stored.md), and no release has it.

**How it showed.** A table was looked up by an id. In the next training, two new vertices shared the row for unknown ids. Nothing had been written.
`rollout --graph` was refused, and said to export again, which changed nothing.

**Cause.** A file listed nothing for ids, just as a file from 0.8.0 lists nothing for categories. So the serving model's file was taken for an old one.

**Fix.** A file has an empty list for ids, and for a table that is used whole. If either file has one, the rows are replaced, as they are between two files with ids.

**Test.** `test_ids_roll_out_though_two_share_a_row_in_one_training` in `tests/pyg/test_integer_features.py`.

**Cost.** 0.8.0 now refuses nearly every new file with a table, and such a model has another name than 0.8.0's export of it.
If two vertices share a row in both trainings, the ids count as categories, so a vertex whose number has changed needs `--unchecked`.

**Options and wrong guesses.**

| design | why not |
|---|---|
| List ids too | It takes 16 bytes for each vertex, and refuses a mean that was written for a new vertex. |
| Compare only if both files have lists | It would undo written categories in the first rollout after an upgrade. |

**Later.** Since 0.10.0 an identity is [declared](../declared-identities.md), and a file that does not say what chooses its rows is refused. The guesses above are gone.

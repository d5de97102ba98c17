# A rollout put the example's integer features back over written ones

**How it showed.** Cards had counts as an integer `x`, and an `Embedding`. A write of nine chargebacks was acknowledged. After `rollout --graph` of a retrained model, the card had the counts of the training's graph again.
By the same cause, so would an `x` that was cast column by column, and what `one_hot` made of one.

**Found by.** The tester of the models.

**Cause.** The tracer kept each cast of an integer `x` as one more table. The file called it one unless it was the type's only part, and a rollout replaces every table.

**Fix.** An integer `x` is traced as the same rows as one of floats (`pyg/tracing/integers.py`), and recorded as `x`. What a program cannot compute from it, such as a `one_hot`, is a third kind of part.
That is named by a digest of the steps that made it, and not of the example's numbers, so a rollout needs no new rows for it, and still refuses a model that makes something else.

Older files say "2 of a table, then 4 of a table", which two real tables would too.
- In the folder of such a model, a part that is whole at every vertex is taken for `x`, and is kept. If it is the type's only part, it may be a frozen table, so the rollout asks for a new export.
- A new model takes over such a cluster if the parts have the same widths, and the stored columns that it calls `x` are whole at every vertex. The rollout reads them all anyway.
- A new file whose parts are all tables says so, and is never judged by its numbers.
- "x itself" is migrated to `x` in models, Parquet files and the cluster's description.

**Test.** `test_a_rollout_keeps_the_integers_that_were_written` and the four after it, in `tests/pyg/test_integer_features.py`.

**Cost.** A model that uses only some columns of an integer `x` now stores them all, as with floats. A cluster whose columns 0.4.0 put in another order keeps them, and takes no new export.

**Options.** Refusing every old file with only tables was simpler, but would have refused the usual recommender's backups. Rewriting a new model to read an old cluster's order would change the file's digest,
by which clients name it. Computing `one_hot` and lookups by category inside the program would let writers send only `x`, but would change the documented rows of such models.

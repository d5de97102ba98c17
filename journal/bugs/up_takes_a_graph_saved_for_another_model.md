# `up` took a graph that was saved for another model

**How it showed.** `export`, `save_graph` and `up` all succeeded, and nearly every row was wrong. It took only a sampled batch as
the example, or an attribute added to the example in between.

**Found by.** The review of `4293658`.

**Cause.** `export` and `save_graph` each decide direction, self loops, reverses and tables from an example, and nothing recorded
what they had decided.

**Fix.** The model's file, each Parquet file and the cluster's description record these conventions (`protocol/conventions.py`).
`up`, `init`, loaders and a restore refuse a difference, and say how to mend it. A record is silent where it makes no difference,
or is not known. An older model's are read from its operations, and an older backup's from its model.

**Test.** `tests/pyg/test_conventions.py`.

**Cost.** Older releases cannot read a newly exported model.

# A backup to `s3://` was written to the local disk

**How it showed.** `graphtide backup s3://BUCKET/PREFIX` said that it had written the graph there. The bucket got nothing, and the current folder got one called `s3:`. A trial restore from the same place succeeded.

**Found by.** The tester of the operator's tools.

**Cause.** The command took its argument for a path, and made the missing parents. So did `--dir`, `--state` and `save_graph`.

**Fix.** Every command, and `save_graph`, refuses a URL where it takes a path. Writing backups to a bucket would be a new feature. A first version looked at the parser's own types, which differ between releases of Typer.

**Test.** `test_a_url_is_not_taken_for_a_local_path` in `tests/cli/test_options.py`, and `test_a_graph_is_not_saved_in_a_folder_that_is_named_after_a_url`.

**Cost.** A relative path whose first folder is like `s3:` must be given in full.

# A backup that was only partly copied was restored without a word

**How it showed.** Copies of a backup lacked one file of edges, lacked `vertices/`, or had a file of edges a second time under another name. `up --graph`
said "Serving" for each, and the embeddings were wrong.

**Found by.** A tester of backups and restores.

**Cause.** Restoring is loading, which takes whatever files are there. Their pages have checksums, but nothing said which files there should be. The model has no checksum either.

**Fix.** `backup.json` lists a digest of each file. Each loader reports those of the files that it has read, and nothing is saved unless together they are the list's.
So the files may still be divided among loaders, and renamed. The model beside `backup.json` must be the one that it names.

**What that left open.** A backup from an earlier release had no list, and nor had a copy that lacked `backup.json` itself. Those were loaded like any folder of Parquet files.

**Second fix.** [Each file is marked in its footer](../copies-and-restores.md), and a marked file loads only with its list. A `backup.json` without a list needs `--unchecked`.
The list covers the model and the writers too, and `save_graph` writes one as well. An earlier release's backup that has also lost `backup.json` is plain Parquet, and nothing can tell.

**Test.** `tests/cluster/test_inventory.py`, and `test_a_backup_is_restored_only_with_all_its_files_and_no_others` and the three after it in `tests/cluster/loading/test_loading.py`.

**Cost.** A backup reads its files once more, and so do loaders, unless they share a folder that is no backup. Whoever changes a backup's files on purpose must say `--unchecked`.

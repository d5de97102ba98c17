# A backup that was only partly copied was restored without a word (partly open)

**How it showed.** Copies of a backup lacked one file of edges, lacked `vertices/`, or had a file of edges a second time under another name. `up --graph`
said "Serving" for each, and the embeddings were wrong.

**Found by.** A tester of backups and restores.

**Cause.** Restoring is loading, which takes whatever files are there. Their pages have checksums, but nothing said which files there should be. The model has no checksum either.

**Fix.** `backup.json` lists a digest of each file. Each loader reports those of the files that it has read, and nothing is saved unless together they are the list's.
So the files may still be divided among loaders, and renamed. The model beside `backup.json` must be the one that it names.

**Still open.** A backup from an earlier release has no list, and nor has a copy that lacks `backup.json` itself. Those are loaded as before, like any folder of Parquet files.
Without its last file, such a folder is also the whole backup of a smaller graph, so to refuse the one would refuse the other. Its test is expected to fail.

**Test.** `test_a_backup_is_restored_only_with_all_its_files_and_no_others`, and the two after it, in `tests/cluster/loading/test_loading.py`.

**Cost.** A backup reads its files once more, and so do loaders, unless they share a folder that has no list. A bulletin has two more fields. Earlier releases ignore the list.
Whoever changes a backup's files on purpose must take the list out.

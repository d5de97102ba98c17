# A path with `..` gave `ingest` the wrong type

**How it showed.** From `edges/user__likes__movie`, `ingest ../user__blocks__movie/2.parquet` added `likes` edges. From `vertices/user`, a file of movies overwrote users' features. Both succeeded.

**Found by.** A tester of the clients and connectors.

**Cause.** The search for a type's folder [further up](ingest_takes_other_type_folders_as_the_only_type.md) went through the path as it was typed, so the folder that `..` leaves counted as a parent. That fix brought it in.

**Fix.** The path is resolved up to its last `..`. Links beyond that are not followed, since a file in a graph's folder may be a link into a store.

**Test.** `test_a_folder_that_the_path_leaves_again_gives_no_type` in `tests/connectors/test_files.py`.

**Cost.** None.

# A file that was moved or copied was applied again

**How it showed.** The documents admitted it: a file was known only by its path, so a copy added a second copy of each edge.

**Found by.** The review of `4293658`.

**Cause.** Nothing in the cluster led from a file's content to its bookmark.

**Fix.** A file gets an alias, named for a sample of its bytes, that points to its writer. A new path with that sample is read up to that
writer's bookmark. If the checksums agree, it is refused. It is not passed over, because the same updates may be meant twice: `--writer`
says so. A file that was ingested by an older release gets its alias when it is next ingested.

**Test.** `test_a_file_that_was_moved_or_copied_is_not_applied_again`.

**Cost.** A file takes two of the 100,000 names, and up to three more requests. Equal files under different paths need a `--writer`.

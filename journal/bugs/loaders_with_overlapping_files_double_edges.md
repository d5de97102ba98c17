# Loaders with a file in common loaded its edges twice

**How it showed.** One loader had two files, and another had a copy of one of them. The load succeeded.

**Found by.** The review of `4293658`.

**Cause.** A loader had one fingerprint for all its files, so only equal sets were refused.

**Fix.** Each file of edges has its own, which is sent once, and the refusal names the file. Files of vertices may be shared,
since a row that comes twice changes nothing.

**Test.** `test_loaders_may_have_a_file_of_vertices_in_common_but_none_of_edges` in `tests/cluster/loading/test_loading.py`.

**Cost.** Two loaders can no longer add the same edges on purpose from files with the same bytes. One loader can.

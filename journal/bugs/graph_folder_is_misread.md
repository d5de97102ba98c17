# `--graph` loaded a Delta table's dead files, and passed over a misnamed table

**How it showed.** Deleted edges came back and the others doubled, since `_delta_log/` was taken for a marker. `nodes/` beside `edges/` gave a graph without features. Run again with more files in the folder, `up --graph` loaded nothing and said nothing.

**Found by.** A review of the release.

**Cause.** Every name that began with `_` or `.` was passed over, nothing beside the two tables was looked at, and `up` compared only the folder's path.

**Fix.** Within a table each name is data or a known marker, or is refused. `up` prints what it loaded, and compares the files' fingerprint. See [the design](../reading-other-tools-files.md).

**Test.** `tests/cluster/test_graph_folder.py`, and `test_a_list_with_every_edge_both_ways_is_loaded_once_and_reported`.

**Cost.** An unknown file within a table now stops the load.

# Removals below a plain subfolder were added

**Found by** the tester of the clients and connectors.

**How it showed.** The rows of `op=remove_edge/2026/01/31/part.csv` became second copies, with status 0. So did those below `_change_type=delete/HIVE_UNION_SUBDIR_1/`.

**Cause.** The search for a partition's folders stopped at the first name without `=`.

**Fix.** Every folder of the path is now searched for a [plain mark](folder_of_a_jobs_settings_stops_ingest.md) of deletion. A row that would be added below one is refused, unless `--ignore` names that column.

**Test.** `test_a_plain_folder_does_not_hide_a_mark_of_deletion` in `tests/connectors/test_text_files.py`.

**Cost.** Files below an unrelated folder such as `mode=delete/` need `--ignore mode`.

**Options.** Such a folder may lie outside the data set, so taking its value could remove edges by mistake. For that reason a distant `kind=3/` or date is still not used.

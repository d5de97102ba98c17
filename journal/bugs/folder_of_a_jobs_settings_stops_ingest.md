# A folder named for a job's settings stopped ingest

**Found by** the tester of the fixes to files and connectors, before 0.8.0 was released.

**How it showed.** Ordinary files far below `remove_self_loops=True/`, `exclude_deleted=true/`, `op=export/` or `action=upsert/` were refused. 0.7.0 read them.

**Cause.** [A fix](ingest_adds_removals_below_a_plain_subfolder.md) applied all the rules for columns to folders that may lie outside the data set.

**Fix.** Those rules apply to such a folder only if its value is a word for a delete or one of our removing ops, its whole name is a flag such as `is_deleted`, or it is a tool's column such as `_change_type`.

**Test.** `test_a_distant_folder_of_settings_marks_no_deletion` in `tests/connectors/test_text_files.py`.

**Cost.** As in 0.7.0, a distant `op=u/` or `user_deleted=true/` is passed over. `mode=delete/` still needs `--ignore mode`.

**Options.** Undoing the whole fix would add removals as edges again.

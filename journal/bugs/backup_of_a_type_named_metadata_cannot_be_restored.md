# A backup with a vertex type named `metadata` could not be restored

**Found by.** The tester of the operator's tools.

**How it showed.** `up --graph` said that `vertices` is an Iceberg table.

**Cause.** The types' folders were judged by the rules for unknown names, and Iceberg has a folder `metadata/`. Other names could pass for an unfinished job, or for a file without rows, which was skipped.

**Fix.** A folder that has a type's name is that type's. Only the others are judged.

**Test.** `test_a_types_folder_is_read_whatever_its_name`.

**Cost.** None. A real Iceberg table there is still refused, for its other files.

**Options.** Escaping the name would not have helped the backups that exist.

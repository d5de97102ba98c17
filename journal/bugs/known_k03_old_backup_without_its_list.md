# A backup of 0.1.0 that had lost its list was restored in silence

**No fix** if it has lost its model too and is from a build with log format 4 or lower, or its files were renamed. That a folder without a list is whole is [an assumption](../../docs/guarantees.md#what-is-assumed). Any other such backup is refused.

**How it showed.** Without `backup.json`, such a backup loaded like any graph, whatever other files were missing.

**Found by.** The review of 0.4.0. [An earlier entry](partly_copied_backup_is_restored.md) had said that nothing could tell.

**Cause.** Its files have no mark.

**Fix.** They do have names of five digits, which `save_graph` never gives. Since `32cb6ec` they have our metadata, and every backup has `model.safetensors`. The name and either of those count as a mark.

**Why the rest has no fix.** What is then left is, byte for byte, a graph that a user could have written, and that must load. A gap in the numbers of its files proves nothing either: a user may number files freely, and losing the last leaves no gap.

**Test.** `test_an_unmarked_backup_that_has_lost_its_list_is_refused`, and `test_a_folder_with_no_list_and_no_trace_of_a_backup_is_taken_as_whole`.

**Cost.** A user's own graph with such names and a `model.safetensors` in its folder needs `--unchecked`.

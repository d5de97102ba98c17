# A file of the log that was emptied or deleted under a running server left `healthy` true

**How it showed.** A Raft snapshot was cut to nothing, or a stream's block was deleted. `status` went on counting three copies.

**Found by.** A tester of [the check for rot](block_rots_in_a_running_server.md).

**Cause.** An empty file had no bytes that could fail a checksum, and a block that was gone was taken to have been trimmed.

**Fix.** A snapshot needs a checksum. When a block vanishes, the scrubber reads it once more through its own descriptor, and asks the server whether it still counts any of those records.
The registry has gaps, so there it asks the log whether any is still its key's entry.

Raft's own files come and go all the time. So every 5 s, each group's log and snapshot must between them hold all entries that the server has applied.
Only a gap that three looks in a row find counts. A file of terms or peers that is missing is made anew at each start.

**Test.** `test_a_raft_snapshot_that_is_cut_to_nothing_is_found`, `test_a_block_that_is_deleted_under_a_running_server_is_replaced`,
`test_a_raft_file_that_is_deleted_under_a_running_server_is_replaced`, and `test_a_block_amid_the_registrys_gaps_may_go_only_once_its_keys_have`.

**Cost.** Each trim that drops blocks has one of them read again, for each stream. A block of the registry that goes costs a read of each of its keys.
The Raft logs are read once more every 5 s.

# A new source of edges names the others

**The problem.** A connector finds its place by the name of its slot or topic. Under another name it begins again, and each row gets a second edge.
Up to `7adf3aaf` the cluster tried to recognise the same rows: a stream took *claims* on hashes of its table's id, name, columns, column numbers and edge type, with aliases for
partitions and spellings, receipts for streams that had all their claims, and lists of streams that had none. That was 182 lines of `claims.py`, 122 of `table_claims.py`, and more
in the sequencer and the backup. Each round of testing found another name that it missed: [a renamed column](bugs/connector_claims_miss_other_names.md), a detached partition,
a topic that holds a table's rows, a mirrored topic, and [a graph that `up --graph` had loaded from the same tables](bugs/slot_copies_on_top_of_a_loaded_graph.md).
The last three cannot be recognised by any name.

**The rule.** A new source of edges is refused if the graph may have edges from anywhere else, until its mapping lists those in `beside`. It needs no knowledge of tables.

## Where the list is kept

| option | verdict |
|---|---|
| The registry | A connector has only the write token, which cannot write there. |
| Numbered bookmarks, `source/0`, `source/1` and so on, each taken by compare-and-set | Needs no new request. But an admin who forgets one leaves a hole that hides the rest, and each leader must still copy old streams into it. |
| List the sources, then take a name | Two connectors both pass the listing. Taking first and listing afterwards refuses both, and a crash in between leaves a source that passes as known. |
| No records: a source is any stream with a bookmark | Old clusters need no migration. But sources of features would have to be named, a first copy that failed would count, and forgetting a writer would forget its edges. |
| **One request, `AddSources`, and a record for each source** | Chosen. |

The request holds the list that the connector has seen, and the sequencer refuses it if there is a source beyond that list. So it is a compare-and-set on the whole list, and the rule itself stays
in the connector. A record is a name with only a bookmark, `source/NAME`. So checkpoints, backups, the limit on names and `writers forget` needed no change.

Nothing is migrated. A stream that has a bookmark and no record is from an earlier release, and counts as a source of edges. So does the writer that an old claim names.
That is why a source of features takes a record too. The sequencer looks at all names for each cut in which someone asks, which took 48 to 56 ms at the limit of 100,000.

## Choices

- **Files count,** as one source, `files`. To dump a table, `ingest` it and then follow it doubles every edge, just as `up --graph` does. `ingest` of a file is not itself checked, since it has no mapping to answer in.
- **Clients' writes do not count.** Nearly every cluster has some, so every mapping would have the line, and it would say nothing.
- **A slot is checked twice:** before it is made, since a slot keeps the server's log, and atomically once its copy is staged. The loser of a race drops its slot. A copy that stops at a bad row leaves no source of edges behind.
- **A slot that is about to copy is checked even if it is known.** If an admin has erased its writer, it must name itself.
- **A cluster without a record of its founding** (before log format 5) counts as loaded.

**What users lose.** A second connector needs one more line, and so does the first on a loaded graph. A wrong line doubles edges, as `apply_again` did.

**Test.** `tests/connectors/postgres/test_identity.py` is a state machine over a real server and real clusters: it renames the table or a column, takes a new slot, forgets the writer, restores and upgrades.
The suite runs one history, and 7 random ones passed. It fails if the rule is taken out, if a backup holds no writers, and if streams without a record are not counted.
Its first form missed that last fault: it ran the old slot after every step, which gave it a record. So did its second, since after a restore the graph alone was enough for a refusal. Now its mappings name the graph. Its upgrade only removes the record, so the real one was tried by hand too. A slot and a file of `7adf3aaf` went on
from their bookmarks, and a new slot was refused, also once the old one's writer and record had been forgotten.

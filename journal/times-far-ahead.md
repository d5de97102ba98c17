# A connector's verdict on a time

**The problem.** Up to 0.9.0 a connector set a record aside if its time was over a day ahead of the cluster's clock. So the verdict depended on when the record was read.
A record is read again after a crash, a restore, or the loss of Debezium's state, and by then its time may be allowed. Its owner, who had sent it again, then got the edge twice.

| option | result |
|---|---|
| Bookmark the limit before the dead letter is written | Survives a crash. [A restore puts the bookmark back](bugs/restore_applies_a_dead_letter_after_all.md). |
| Also search the dead-letter file at each start | Took three more fixes, and fails when the file is rotated or on another machine. |
| Rebuild Debezium's state by guessing which rows were refused, until the sum fits | Held up to 100,000 rows in memory, and [failed if the lag had varied](bugs/debezium_stops_though_nothing_is_lost.md). |
| Judge by Kafka's timestamp | Producers often set it from the same wrong time, and PostgreSQL's first copy has none. |
| **Apply any time before 2200** | Chosen. Every reading of a record has one verdict, so nothing is remembered. |

**Why 2200.** The refusal exists to catch a wrong unit. Today's time in milliseconds, read as seconds, is after the year 50,000.
The price is that a row with a wrong year, such as 2062 for 2026, is applied, and counts until then. Its update or delete removes it.

**What had to follow.**

- The sequencer does not judge the times of a writer that has a bookmark. `ingest` is one, and refuses a file's times itself before it bookmarks them.
- A backup can hold such edges, and a real clock refused to load it. The first version of this change missed that. The coordinator now judges, since only one loader may see that the graph is a backup.
- A bookmark of 0.9.0 may hold a limit for records that were set aside but not yet passed. It is upheld until they are.
- Under a manual clock, earlier releases applied times up to 9999. So the removal of an old row is always sent, and Debezium's state is also rebuilt without any limit.

**What was given up.** Old dead-letter files are no longer read, and the refusals of earlier releases are no longer guessed. The changelog says what that means for an old backup and for a lost state.
Speed was not measured. A record's time now takes no request to the sequencer.

# PostgreSQL: foreign keys in place of lists, and a publication that blocks nothing

None of these choices was made for speed, and no speed was measured.

## Rows that outlive their vertex

`remove_vertex` takes all of a vertex's edges. If a row of one remained, its later delete took another row's equal edge. Two releases listed such rows, by their key and then by their edge.
Each list failed on a migration or a move between partitions, since the slot sends the same bytes for a row that moved and one that was replaced.

| option | outcome |
|---|---|
| A better identity for listed rows | There is none that a migration cannot change. |
| Never remove edges | Drops what the setting promises for edges that clients wrote. |
| **Require a validated foreign key on each mapped end** | The server makes such rows impossible, and the search for them is deleted. |

The keys are part of the tables' shape, by the ids of the transactions that made, validated or enabled them. So a key that was dropped and made again while the connector was stopped is noticed.
The first rule was that, until the stream had passed that comparison, every deleted vertex lost only its features. That left the edges that clients had written, even for a delete that came after the new key, and even while the connector ran.
The order of transactions' ids cannot mend that, since a migration may get its id long before its lock. So if a key is newer than the slot's oldest transaction, the survey also counts the rows that named each vertex at the end of its delete.
A vertex with none is removed. One with some loses only its features, and its mapped edges go with their rows. Edges from other writers stay, so each such vertex is logged. Stopping there was the other option, but nothing that the user could do would supply the missing fact.

Counting every trigger of a key would make each new partition look like a new key. So only a trigger that was altered after its own constraint counts.

## Old slots with times

Releases up to 0.6.0 set rows aside and kept no list. A memo of 0.8.0 or 0.9.0 does not say which release began its slot, and the cluster does not record which made it.
The age of `SLOT_held` would be one more guess. So every earlier slot with a `time` asks once, unless its cluster began empty with a manual clock, which refuses no time.
The answer has its own setting, since a slot may need an `accept_difference` at the same start.

## The publication

The server checks a table's replica identity at each `UPDATE`, and not when a column or partition is added. So no check at the start is enough.

| option | outcome |
|---|---|
| Check only at the start | A later virtual column, or a partition without a key, breaks the application. |
| The connector watches, and cures | Fails for up to half a second, or for as long as it is stopped, and needs the owner's rights. Kept for roles that are no superuser. |
| **An event trigger cures within the migration** | No statement fails. It needs a superuser once, and leaves a function in the database. |
| An event trigger that refuses the migration | That makes one of the user's statements fail too. |
| Decode with `test_decoding`, which needs no publication | Would close the class for every role. It needs a new decoder, and an existing slot cannot change its plugin. Not built. |

One query gives the cures, for both the trigger and the connector. It alters a table only if that table's statements would otherwise fail.

The first trigger failed these trials, on versions 15 and 18:

| trial | what happened | now |
|---|---|---|
| A migration under `session_replication_role = replica`, within `CREATE SCHEMA`, or before `CREATE PUBLICATION` | It did not fire, and `UPDATE`s failed. | It fires always, for every command. |
| Then a role with no rights made a temporary table | That ran the cure. It hung behind a reader, or held an exclusive lock on the application's table. | It cures only tables that the transaction has locked. |
| Attaching 1,000 partitions at once | Each cure fired the next, and the stack ran out after 419 to 475, in 5.6 to 6.4 s. | A loop cures all in 1.8 s. |
| A generated column, on a table that another publication has too (version 18) | `UPDATE`s failed because of the full identity that the connector had asked for. | The table goes back to its primary key. |

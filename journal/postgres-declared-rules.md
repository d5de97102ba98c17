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
Until the stream has passed that comparison, a deleted vertex loses only its features, if a key is newer than the slot's oldest transaction. Its mapped edges then go with their rows, which is right whether or not the key was there.
Edges from other writers stay, so each such vertex is logged. Stopping there was the other option, but nothing that the user could do would supply the missing fact.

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

# Identities, tables and new vertices in a rollout are declared

## The problem

`rollout --graph` replaces the rows of a model's embedding tables. It had to answer three questions that its inputs do not answer, and it guessed at each.

| question | the guess up to 0.9.0 | how it failed |
|---|---|---|
| Is the integer that chooses a row a vertex's identity, or a category that may have been written since? | It is an identity if no two vertices share it. For old files, shared rows were compared. | [A small type](bugs/rollout_undoes_a_category_if_one_training_has_no_shared_row.md) and [old files](bugs/rollout_of_old_files_undoes_a_category_beside_x.md) lost written categories. [A merged account](bugs/old_files_rollout_is_refused_once_an_id_moves_to_a_shared_row.md) was refused. |
| Which training are a writer's rows from? | The one that served when it connected. | [A restarted writer](bugs/known_k06_new_weights_meet_old_rows.md) put old rows under new weights. |
| Is a vertex that only the folder has new, or was it removed? | It is new. | Removed vertices came back. |

In each case the good and the bad input are the same bytes, so each further guess only moved the failure.

## The decision

Each default is the answer whose mistake is a refusal or a message. The user can declare the other.

- **Every integer is a category.** The file lists each category's row, and a stored row is replaced only by a row of the same category. `identity=` names the integers that are not. A row is an identity's only if every integer that went into it is declared, so the tracer follows which tensors were mixed.
  A table that is used whole has no integer, and needs no declaration.
- **One file's declaration is enough.** So the first rollout after an upgrade needs only the new export, if the table is by identity.
- **A file that does not say is refused** before the graph is copied. 0.9.0 wrote an empty list for its guess, and reading the file drops that.
- **Every writer names the cluster's first tables** unless it is given others. Parquet metadata that records the serving tables counts as giving them, since `save_graph` or `backup` wrote it together with the rows.
  Rows in `assuming` pass no sequencer, so the client holds them to the replicas that it asks.
- **A vertex is in the cluster if it has features or an edge,** as for `dump`. Any other gets a row only with `--add-vertices`.

## Options

| design | why not |
|---|---|
| Refuse any export with a lookup until each integer is declared one way or the other | It stops every program with an `Embedding`, even under `serve`, which has no rollout. An undeclared identity rolls out anyway while only the table's own rows are written. |
| Take `node_id` and `n_id` for identities by name | It is one more guess. |
| Require both files to declare an identity | The serving model would have to be exported and rolled out once more, only to repeat what the new file says. |
| Name tables only in `connect` | A process that writes for two models would need two clients. So each call takes `tables=` too. |
| Let a client ask for "whatever serves" | That is the old guess with a switch. |
| Give a row only to vertices that have features | A new vertex often has only edges until the next training, and is the usual reason to retrain. |

## Costs

An undeclared identity adds 16 bytes for each vertex to the model's file. The rollout looks up both ends of every edge in a hash table of the folder's ids. That was not timed.

Zeros are both the row of `padding_idx` and that of a vertex without features. At first they were always replaced, which undid a written padding category: a row was 0.3 from PyG's, and not marked.
Now they are a category if the serving file lists one with that row. So a new vertex of such a table stops a rollout until `--unchecked` is given. So does a row that two categories shared and no longer share, as bags under `max` can.
A file of 0.9.0 does not list unused padding for a bag, or for a table of over 65,536 rows. So new files say that they list it, and while an older one serves, zeros may be a category: replacing them is refused.

Whether a stored `x` alone chooses a row was also guessed, from the folder's rows. With an offset for each vertex, a vertex got another's row, 1.2 from PyG's.
Now the tracer has a list of functions that treat each vertex alike and by itself. Any other makes the integer a category that is not stored. The file says "and by nothing else", which 0.9.0's do not.

A writer that names the new tables and sends old numbers is believed. Nothing can tell those from numbers of the new training.

# What `ingest` is told, in place of what it guessed

## The problem

Three bugs stayed open through four releases, since in each the good and the bad input have the same bytes:

- `remove_vertex,1` is a finished file, or [half of one that removes 12](bugs/half_a_line_is_undone_by_removing_an_older_edge.md).
- A file of edges that the graph has is [a mistake](bugs/known_k12_ingest_doubles_a_loaded_graph.md), or [repeat purchases](bugs/repeat_purchases_are_refused.md).
- The start of a list that has each undirected edge both ways can be a list that has each once.

We had answered with undoing, with a sample of 32 edges, and by stopping a stream late. Each gave both wrong answers and wrong refusals.

## Who is writing the file

| option | result |
|---|---|
| List every process's open files, as before | It misses other users, other containers and other machines, and takes what it cannot see for finished. |
| Wait to see whether the file grows | A timer. Not tried. |
| **Take a read lease** | Chosen. Linux refuses one while anybody has the file open for writing, and the size is read while it is held. |

Only the owner or root may take a lease, so anybody else gives `--finished`. A lease says nothing of other machines, so the file system must also be of a listed local kind. Neither case was run for real: the test empties that list.
A writer's `open` signals the holder with SIGIO, which ends a process. We ask for SIGURG instead, which is ignored.

A pipe with a `--writer` leaves its unended line, since a later run can give the rest. One without cannot be continued, so nothing of it is applied until `--finished`. We tried two other rules.
Taking a pipe's end for the file's end made half a row of a producer that was cut off. Applying the whole lines of a redirected file doubled them in the second run, which the message asked for.

## A line that grows all the same

A program can close a file within a line, and earlier releases applied such lines from any disk.

| option | result |
|---|---|
| Say that the file differs | The only way on is a new `--writer`, which doubles every row. |
| Go on, and fail once | A loop that retries hides the failure, and we tell people to retry. |
| **Stop every time, until `--accept-grown-line`** | Chosen. The message names the update that was applied. |

If the bookmarked batch was never applied, it is abandoned and nobody is asked. If 0.9.0 was killed before it sent its undoing, the half is still in the graph, and the same question is asked.

## `--set`

Each op 0 gets an op 4 just before it, so no batch ends between the two, and repeats and reversed pairs need no memory. A batch has at most half as many rows.

| resuming with the other flag | result |
|---|---|
| Ignore the difference | `--set` on a file that was doubled would do nothing, and report success. |
| Note the flag in the bookmark, and refuse | Safe, but it refuses that same obvious remedy. |
| **Give `--set` a writer's name of its own** | Chosen. It begins at the first row, and the bookmark's format stays. |

Only `remove_edge` does more when it is repeated. So a file that has one is not begun again, and its copies are still refused. Finding that out costs one more reading of the file, which was not timed.

## Lists of undirected edges

Edges without an `op` are applied only once every input of the command has been read to its end. While writing that rule we found two more holes.
The check ended at a bad row and let the rows before it through. And a long file that had each pair once hid a short one that had them both ways, so each input is now also judged alone.
A later trial found a third: one JSON line with an edge's `op` exempted all the others. Now each line speaks for itself, at the cost of reading a file with ops twice.
A stream is refused before its first row, and not at its first edge. The cost is that a live stream of only features needs `--listed-once` too.

We did not add an option that folds a stream which has both ways. Where a model counts self loops twice, folding must remember each loop across batches and restarts. `--set` or a filter on `src <= dst` serves instead.

Piped JSON lines are still judged whole if they come at once, so that `echo` works. Timing there chooses between a full judgement and a refusal, and never changes the graph that a successful run gives.

A replay writes nothing until it has read all its events, so its pipes are judged whole, at their end.

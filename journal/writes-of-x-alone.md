# Writes of `x` alone

**The problem.** A row of features is `x` and then the vertex's rows of embedding tables, and a write replaced all of it. So every writer had to hold the
current training's rows. A team that tried 0.9.0 needed five steps for each retraining, and one slip served rows that were off by 1.14.

## How a batch says it

| option | |
|---|---|
| A sixth op, with narrow rows | It saves the tables' bytes in the log. But the width of a row follows from its op and type in about 30 places: routing, checksums, spills, overlays, connectors. Not built. |
| The client reads the row, and writes all of it | It races with other writers and with a rollout, and needs the admin token. |
| **A whole row, with one particular NaN in the columns that were left out** | Chosen. Everything between the client and the vertex's owner is unchanged. A write costs the log what it did before. |

Only that one bit pattern is accepted. Earlier releases passed over a stored batch with any NaN, and a replay must pass over the same ones.
A caller who sends that very NaN is refused, since the limit is checked before the columns are filled.
Readers of the log accept it in any column, so that their verdict does not depend on their model.

## Categories

If a column of `x` chooses a table's row, keeping the row would be wrong once the category changes.

| option | |
|---|---|
| A lookup in the model's program, and no stored row | The cleanest. But a vertex that was never set would have category 0's row, where 0.9.0 has zeros, and a row that a program wrote would be ignored. |
| Store a mark that means "look it up" | Snapshots, backups and `features` would all hold something that is no number. |
| **The owner looks it up when the write is applied** | Chosen. The model's file has the table. A backup, which applies the log with no model, is given the tables too. |

Our first rule was to look up on every such write. That would zero the row that a program had written for a new vertex whose id is in `x` and beyond the table.
So the row is looked up only if the category has changed, or the row is zeros.

A category that the table lacks gets zeros, and is not refused: a new category is in the database before any model is trained on it. A rollout looks up every vertex, whatever its folder has.

The table is in the file only if export can prove which row each value of `x` chooses: a plain `Embedding`, given one column plus a constant. The example cannot prove it,
since `clamp(max=4)` is the identity on an example whose categories end at 2. For any other model, writes of `x` alone are refused before they are acknowledged.

## What is left

- A model that uses `x` only to look rows up does not store `x`, so it takes no such writes. Storing it would change the width of the row for programs of 0.9.0.
- Clients know only the cluster's first model. So a cluster that began with a 0.9.0 file that has categories in `x` takes no such writes until it is restored with a new file.
- A connector's deletion that sets zeros also zeros the tables' rows, as it did.

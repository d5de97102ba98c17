# Reading the files that other tools write

## The problem

We read the columns and the files that we knew, and passed over the rest. Scripts showed four wrong answers from that: deletes that became additions,
a Delta table's dead files, a table in `nodes/`, and an undirected list that was doubled. Earlier rounds had each added one name to a list of things to refuse.

## Marks of deletion

| option | verdict |
|---|---|
| A list of tools' column names | Never complete: each tool has its own, and users rename them. |
| Refuse every unknown column | Complete, but breaks the promise that a timestamp or a note never stops a file. |
| Apply the deletes | An update needs the old row, which most feeds lack, and a delete needs the copy's attributes. A guess would be a new wrong answer. |
| **Judge the words in a name, and then the cells** | Chosen. |

A column that is plainly a marker may hold only what is known to mean "exists", so a tool's unknown code is refused. Every other column of text is watched for
whole cells such as `delete`. The only list that must be extended is that of names for free text, and a gap in it causes a refusal and no wrong answer.
Judging cells, and not only names, lets a full load whose `__deleted` is always false pass. The rule is about one cell, so that it does not depend on how rows are batched,
and serves single Kafka records too. That is why "all the values are I, U or D" was not used, and why a column `x` that holds `D` still passes.

## A graph's folder

Within a table, the names that hold no rows are listed, and all others are refused. Following Delta's log was rejected: deletion vectors, column mapping and checkpoints need
its own library, and Iceberg and Hudi one more each. Refusing all data beside the tables was rejected too, since people keep labels and event streams there. It is refused
if it is named like a table, or if a table is absent, and is otherwise named in the output.

## Undirected lists

| option | verdict |
|---|---|
| Merge every pair that occurs in both orders | Wrong for a multigraph: two people who follow each other are two edges. |
| Refuse | Safe, but PyG's own `edge_index` is the commonest input. Chosen for `ingest`, which applies a row before it has seen the next file. |
| **Fold only if the whole relation is symmetric** | Chosen for `--graph`. It is the rule that `export` applies to its example. |

Symmetry is a sum of 64-bit hashes, negated for the reverse order, so loaders add theirs up with no further pass or memory. Builders then drop the records with `src > dst`.
Our own files are never folded, so a backup restores exactly.

At first a list that was symmetric but for one row was loaded as it was, which doubled all its other pairs. A filter, a lost row or a weight that was rounded in two ways is enough for that.

| option for such a list | verdict |
|---|---|
| Keep the larger of the two directions' counts for each pair | Likely what is meant, but a guess, and it needs a threshold below which pairs are two edges. |
| Refuse if most *rows* have a reverse | A dense multigraph, with hundreds of copies of each pair, has that by chance. |
| **Refuse if most *pairs* come equally often in both orders** | Chosen. Independent directions are seldom equal. Attributes are left out of the pair, so that rounding is noticed. |

The share is taken from the 256 pairs with the lowest hashes. Such samples merge exactly, so the verdict does not depend on how the rows are divided.

## Text

PyArrow reads every cell as text, and the casts are those that any other table gets. With its inference of types, a late row could contradict the first block, and ids with gaps would become floats.
A wrong guess: `7.0`, `7.00` and so on were all taken for 7, until variants with separators of thousands showed that `7.000` may be 7,000.

## What it costs

Reading and checking 2 million random edges on one core, in ns of CPU time for each edge. Three runs each, on a machine that was busy with other work.

| input | runs |
|---|---|
| Parquet | 45, 48, 51 |
| the same, with the sum for an undirected model | 83, 109, 90 |
| Parquet with an unused column of three words | 124, 161, 144 |
| Parquet with an unused column of 19-digit text | 228, 243, 201 |
| CSV | 181, 182, 193 |
| an edge list with spaces | 247, 274, 280 |

That made a wide table much slower than before, when no unused column was read. So Parquet's columns of few values are now matched through their dictionaries, and text of over 32 bytes a row
is not read unless it is named like a marker. Dropping the watch on other names would have been quicker still, but would add the deletes of a column that its writer had named freely.
For a million edges, in ns for each, as the best of three runs on a busy machine:

| unused columns | before any was watched | at first | now |
|---|---|---|---|
| five of four words each | 51 | 354 | 130 |
| `status`, `is_deleted` and `deleted_at` | 62 | 246 | 93 |
| three of four words, two keys and a payload of 200 bytes | 35 | 708 | 70 |

A table in memory still costs about 50 ns for each cell of watched text. The run with CSV above was made before [the pass for stray quotes](bugs/stray_quote_hides_rows.md).
Unused columns of numbers or times are still not read. One text file is read by one loader.

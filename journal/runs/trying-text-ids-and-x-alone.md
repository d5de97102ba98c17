# Trying ids that are text, and writes of `x` alone

The references were PyG in float64 and plain Python. The ids were 50 odd texts (`007`, `NA`, `null`, `#tag`, spaces, quotes, 255 bytes, a combining accent, a UUID in both cases),
6 with NUL or line ends, and groups of 3, 6 and 40 that were made to share their whole key.

## What was tried

| | how much | found |
|---|---|---|
| `serve`, two types with text and one with integers, `latest=2` with `within`, mostly tied times, all five ops | 400 steps: 86,616 rows, 401 batches of `assuming`, 1,604 calls of `edges` | nothing |
| The same on two replicas, through Python, Arrow, HTTP, and Parquet, JSON lines and CSV files. Three kills of one worker, one of both, `down` and `up`, four dumps, a backup and its restore | 80 steps: 17,800 rows, 82 batches of `assuming` | nothing |
| `replay` of those events, with queries in three formats | 5,280 rows each | the cluster's bits |
| `x` alone beside whole rows, with two categories (one with padding, one with an offset), unknown categories, a table by identity, removals and `assuming`, in `serve` and `replay` | 22,048 updates, 12,500 rows | nothing |
| Rollouts of tables for a category and for identity, of 4,000 vertices, while Python, HTTP, a pipe and PostgreSQL wrote `x` alone. Once with text on two replicas, and once with integers on two and then three workers. All workers were killed once, and one command with a worker. Then a backup was restored, written to and rolled out | 10 rollouts, 35,000 rounds of four writes, 2,645 reads of all vertices | nothing. Both ran on four crowded cores: two writes got `Overloaded` before the first rollout, and the slowest took 5.3 s. In an earlier run by itself it took 0.3 s |
| PostgreSQL with `uuid` beside `text`, `varchar`, LATIN1 and a collation that ignores case; changed keys, cascades and a killed connector | 5 databases, 2,200 statements each | nothing. `char(n)` keeps its padding, which the manual now says |
| Forms of a column | 31 of text, 11 of UUIDs, 17 bad or empty ones | 1, 6 and 7 below |
| Text files, undirected lists, `--set`, `ingest` killed twice | 21 small files, 4 graphs, 60,000 rows | 2 to 5 below |

## What was found

All are mended, and have tests in `tests/protocol/test_text_ids.py`, or for the last in `tests/pyg/test_exporter.py`.

1. **Wrong id.** In a frame, Arrow took any text of 16 bytes below a `uuid.UUID` for another UUID. UUIDs are now made text first.
2. **Loss.** `--graph` read text files of vertices by the rules for integers. So `#tag` and `%20` were dropped as comments, and `null` was refused.
3. **Loss.** Whether an undirected list has its edges both ways was judged by keys. So `a,x` and `x,b` were folded into one edge if `a` and `b` shared a key. The judgement now also hashes the words, to 64 bits.
   That hash has no secret either, like that for integers.
4. **Wrong ids.** With `--no-header`, `auth0|17 sku-1` was split at the bar. A first line with two kinds of separator is now refused, so `New York,b` needs a header too.
5. **An edge that was not meant.** A header that came again, as in joined files, was an edge from `src` to `dst`. It is refused.
6. A frame whose column had integers for one type and text for another was refused.
7. HTTP refused Arrow's UUID type.
8. A category in an `x` of floats, as in `table(x[:, 2].long())`, was refused for an `IndexError` in the user's line. It is still refused, but for its cause.

## What is left

- In a graph that has both sorts of id, `replay` reads an integer in a JSON query as text, where its type has text. This was seen in the source, and not run.
- A row that PostgreSQL deletes loses its row of a table by identity too, and a later `x` alone does not bring that back. The rollouts above therefore had no deletes.
- Not tried: Kafka, Feast, S3, TLS, loads by several machines, rollouts of a model with types, and large graphs.

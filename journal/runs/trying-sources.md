# Trying sources

Real clusters and connectors, with PostgreSQL 15 and 18 and the tests' Kafka broker. The machine was crowded, so no time was judged.

## Row filters

One table of two partitions had 19 columns, and 112 filters, each with its own kind of edge. Each was compared with `SELECT ... WHERE`, after the first copy, and again after 1,000 random changes and five kills.

| found | now |
|---|---|
| The copy never ended. It kept empty groups of rows, which doubled with each filter. | It drops them at once. |
| A collation that ignores case, `is null` on a composite, a date against a time of day, a `timestamp` against an offset, and a literal finer than a microsecond all differed from SQL in silence. | Refused. The database reads each quoted literal, and must get the same value. That also refuses a misspelt label of an enum. |
| A year BC or after 9999 made a bad record, whose later change could take another row's edge. The first and last moments that Python has were taken for infinities. | All are ordered as in SQL. |
| Two entries split a Debezium topic's vertices by `where`, and the second zeroed what the first had set. On a plain topic, a bad row lost the last good features. | A vertex is zeroed only if no entry admits its row. |
| A filter on large values could make a block of 10,000 rows pass the 2 GB that Arrow parses. This was read in the code, and not run at that size. | A block also ends at 32 MB. |

Afterwards, 100 filters agreed both times. They left out the forms that are now refused, and five on floats that differ by design: numbers compare as they are printed, and SQL compares their bits.

Vertices had eight histories: with a key, a partial index, no index, or partitions by the filter's column, and with one entry or two. All 24 comparisons agreed, through kills, rewrites and TOASTed values.

The manual's story ran with UUIDs, types, and a role that owns nothing. The first `deleted_at` stopped the connector with its advice, filters were added one by one, and six comparisons with PyG were within 1e-6.

## The first copy

- 331 cells went through both the copy and the stream: 168 with text ids and 163 with integers, among ids, kinds, times, attributes and features. The graphs were equal, and deleting the rows left nothing. A row that is bad for two entries may have two dead letters in the stream, and has one in the copy.
- Six copies of 300,000 to 600,000 rows met 22 kills of the connector while the tables changed, four of them after a crash of the database or the cluster. Some of those kills came after the copy had ended. Five more were begun by 0.9.0, which finished one before its kill, and this release finished the rest. Every graph equalled its tables, and the dead letters had as many distinct rows as were bad.

## `source_lag`

14,715 reads were checked against a record of commits, and of what the log held afterwards. They came from an old and a new client, with no ids, with `assuming`, and over HTTP as JSON and Arrow.
The connector, the database, the sequencers and the whole cluster were killed and paused, the broker was paused, and one transaction had 300,000 rows. Once a source had first caught up, no read's bound was too small.

In 22 more states the lag was small, or rightly grew: idle sources, open and prepared transactions, a standby's takeover, and Kafka's committed and aborted transactions. After a restore it was unknown, and `status` degraded.

## Open

- **A new source's lag counts from when it is first followed,** [by design](../source-lag.md). So early in a first copy a read may show 0.5 s, while the graph has none of the rows. The manual now says so.
- **A filter cannot be added within a transaction that was split.** If the first soft delete comes after 8 MB of it, the connector stops, and then refuses the filter that it has advised. The sums would cover edges, but not the changes of vertices that were set aside before the bookmark. It has a strict xfail.
- `status` stays healthy for 30 s if the database, or one of a topic's two connectors, is lost. Only the silence of all connectors shows after 5 s.

Not tried: Feast, relays, a real Kafka or Debezium, a failover of the database, and a killed broker.

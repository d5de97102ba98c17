# PostgreSQL's first copy, by columns

**The problem.** The copy took 17 µs of the connector's CPU for an edge with a time, in Python, one row at a time. The aim was 500,000 rows a second.

All figures are from `python -m graphtide_lab.micro.first_copy`. PostgreSQL 18, three log nodes, a worker and the connector shared 4 cores of a Zen 5 whose 32 had a load of about 50. No quiet run was made.

| 1M rows, by turns | before, rows/s | after | a bare COPY | the connector's CPU for a row, µs |
|---|---|---|---|---|
| integers, with times | 51,000 and 52,000 | 332,000 and 259,000 | 1.5M to 1.8M | 17 to 2.2 |
| UUIDs, with times | 38,000 | 193,000 and 194,000 | 1.4M to 2.0M | 18 to 3.0 |
| 16 features, 250,000 rows | not run | 122,000 | 491,000 | 5.0 |
| 128 features, 125,000 rows | not run | 29,000 | 64,000 | 19 |

**So the aim was not reached there.** Each "after" includes 0.3 to 0.5 s in which Arrow imports pandas, where that is installed.

## The design

COPY gives the same text as the replication stream, and the sums in old bookmarks are of that text. So Arrow parses CSV into columns of text, and casts those. A cast takes only the usual forms.
If it fails, the rows are divided by 16 until at most 64 are left, and the stream's own code judges those. A bad row therefore has the same verdict and message either way.

The bookmark that names the staged copy reserves a sequence for each of its batches, so eight are in flight.

## Each step

Single runs of 2M rows, under the profiler.

| | staging, µs a row | applying |
|---|---|---|
| integers: a list of libpq's lines, joined | 3.9 | 1.6 |
| each line added to one buffer at once. We think that the lines had kept the garbage collector busy | 1.45 | |
| batches of 100,000 rows and not 20,000. Replaced by the last row | | 0.8 |
| UUIDs with times, after those | 2.75 | 3.1, and 5.0 in the next run |
| inserts in a thread, and no second hashing of the ids | 2.1 | |
| eight batches in flight | | 2.6 |

## What lost

- **More threads.** With one thread that converts, staging without its inserts took 1.0 to 1.2 µs for integers and 1.6 for UUIDs. With three it took 1.2 to 1.3 and 1.7 to 2.3. Too much holds the interpreter lock.
- **Arrays of `real` as hexadecimal bits,** in the commit "Copy arrays of real as their bits". At width 128 it gave 28,700 rows a second against 28,600. At 16 it gave 176,000, on four times as many rows as the 122,000 above. Rows with a NaN also got another checksum.
- **Checksums joined in Arrow, and two threads that convert,** in the commit "Join the first copy's checksummed rows in Arrow". Checksums are half of the conversion, and this took them from 0.75 µs a row to 0.53. In a script that only staged, 1M UUID edges then took 1.35 to 1.9 s in place of 1.5 to 2.1. In the connector, 1.5M took 3.0 to 3.2 s against 2.8 to 3.3, and three whole copies were slower in each turn: 167,000 to 187,000 rows a second against 184,000 to 229,000. We did not find why the two differ.
- **Parsing on a thread of its own,** and **a shorter switch interval,** gained nothing in that script. With no conversion it took 0.5 to 0.7 s, so conversion is the limit.
- **Keeping freed memory** cut the page faults of staging from 87,000 to 11,000, but its time only from 3.05 s to 2.97 on average, which is within the noise.

One part of that commit stays. The process that has staged a copy no longer has the server hash all of it again, which took 0.11 µs a row. Each batch is still checked as it is fetched.
The test of kills and a zombie then timed out once, in a resumed copy, which this does not change. The machine's load was over 100, and kernels were being compiled. It passed in a second run.

## What stands in the way

The two phases cannot overlap, since nothing may be applied until all is staged.

- **Staging** is one process. libpq hands over a row at a time (0.5 µs), and each row is hashed by itself (0.3). Parsing takes 0.3. The server needs 0.6 µs, and 16 µs to print 128 numbers. The next step is several processes, each with a range of the table's pages.
- **Applying** was short of cores. For 2M UUID edges the log's processes took 9 s of CPU, the worker 4.9 and the connector 1.3, in 5.3 s. Such an edge is 106 bytes, so at 500,000 a second the log alone needs over two cores.

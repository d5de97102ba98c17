# Scanning all hubs from their senders' side

## The problem

With GCN, or with 5% of edits to popular items, nearly every hidden row changes in every window. The last layer then scans all hubs: 20M arcs at 8 shares, from only 2M rows.
For `sage-128` with such edits, the scans took 3,100 ms of the 5,900 of a window and its reads. They fetch 10 GB to read 1 GB of rows.

## The options

| option | |
|---|---|
| Sort a block of senders' arcs by hub | A block that fits the second cache has 10,000 arcs to 3,500 hubs, so the hubs' sums would move 700 bytes for each arc. Not built. |
| Scan a hub only when it is read | Readers cannot read a hashed list, and hubs are read in nearly every window. Not built. |
| **Add each row to its hubs, 16 columns at a time** | The sums of 9,300 hubs are then 1.2 MB, and stay near the core. The arcs are listed once, at 4 bytes each. |

## What it gained

CPU times on four cores of a busy Zen 5, by turns in one process, three times each. The bits are the same.

| | ms |
|---|---|
| the ordinary scan | 1,524 to 1,659 |
| **adding the strips,** after about 195 ms to list the arcs | 463 to 476 |
| the same, with each hub's sums fetched 12 arcs ahead | 427 to 477 |
| with the next rows fetched between the additions | 398 to 475; with hints that they are used once, 362 to 431 |
| only fetching the rows | 137 to 148 |
| only the additions | 336 to 364 |

We kept the simplest. An addition takes about 8 cycles, where 3 or 4 should do, so the sums probably do not stay in the second cache.

The ordinary scan has since become [up to twice as fast](multiply-when-read.md#what-each-change-gained). So we compared the whole passes again by turns, five times each:

| rows | ordinary, ms | transposed, ms |
|---|---|---|
| 128 float32 | 802 to 897 | 652 to 753 |
| 128 float64, as with tripled weights | 2,462 to 2,635 | 667 to 776 |
| GCN's 64 float64, in two limbs | 689 to 723 | 675 to 761 |

It stays for the second row. For GCN it is now a draw.

## Limits

- It needs plain sums of rows of at least 256 bytes, which all relations read from the same columns, and no `latest`. Senders must have four arcs to hubs on average.
- Beyond 32,768 hubs and relations, or about 28 shares, the sums of a strip would not stay in any cache, and hubs are scanned as before. Taking only the largest would extend that.
- It takes 5 bytes for each arc of a hub, and 3 strips for each core. A worker reserves that.
- For deltas it would be a draw, on paper: 260,000 senders have only 7 arcs to hubs each, and need both their rows.
